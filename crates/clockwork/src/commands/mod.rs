//! One module for each command.

pub mod arbiter;
pub mod backup;
#[cfg(feature = "rigs")]
pub mod bench;
#[cfg(feature = "rigs")]
pub mod bench_edge;
pub mod certificate;
pub mod change;
pub mod completions;
#[cfg(feature = "rigs")]
pub mod demo;
pub mod dev;
pub mod doctor;
pub mod edge;
#[cfg(feature = "rigs")]
pub mod fault;
pub mod feed;
pub mod import;
pub mod init;
pub mod inspect;
pub mod node;
pub mod recover;
pub mod request;
pub mod restore;
pub mod status;
