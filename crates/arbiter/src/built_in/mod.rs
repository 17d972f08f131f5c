//! The built-in arbiter: one process, with the record in one file.

mod client;
mod folder;
mod message;
mod server;

pub(crate) use client::BuiltIn;
use config::Cluster;
pub use server::serve;
use types::Record;

use crate::ArbiterError;

pub(crate) fn initialize(cluster: &Cluster, record: Record) -> Result<(), ArbiterError> {
    let mut folder = folder::Folder::open(&cluster.arbiter.data_dir, cluster.id)?;
    match folder.record() {
        None => folder.store(record),
        Some(stored) => Err(ArbiterError::Exists(stored.epoch)),
    }
}
