//! The built-in arbiter: one process, with each shard's configuration in a file.

mod client;
mod folder;
mod message;
mod server;
mod write_probe;

pub(crate) use client::BuiltIn;
pub(crate) use folder::Folder;
pub use server::serve;
