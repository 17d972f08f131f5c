//! One module for each command.

pub mod arbiter;
pub mod archive;
pub mod backup;
#[cfg(feature = "rigs")]
pub mod bench;
#[cfg(feature = "rigs")]
pub mod bench_edge;
#[cfg(feature = "rigs")]
pub mod bench_scale;
#[cfg(feature = "rigs")]
pub mod bench_transfers;
pub mod certificate;
pub mod change;
pub mod clear;
pub mod completions;
#[cfg(feature = "rigs")]
pub mod demo;
pub mod dev;
pub mod doctor;
pub mod edge;
pub mod exceptions;
mod expire;
#[cfg(feature = "rigs")]
pub mod fault;
pub mod feed;
pub mod import;
pub mod init;
pub mod inspect;
pub mod lookup;
pub mod migrate;
pub mod node;
pub mod reconcile;
pub mod recover;
pub mod request;
pub mod resolve;
pub mod restore;
pub mod status;
mod succession;
