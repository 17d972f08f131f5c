//! The built-in arbiter: one process, with the configuration in one file.

mod client;
mod folder;
mod message;
mod server;

pub(crate) use client::BuiltIn;
use config::Cluster;
pub use server::serve;
use types::Configuration;

use crate::ArbiterError;

pub(crate) fn initialize(cluster: &Cluster, configuration: Configuration) -> Result<(), ArbiterError> {
    let mut folder = folder::Folder::open(&cluster.arbiter.data_dir, cluster.id)?;
    match folder.configuration() {
        None => folder.store(configuration),
        Some(stored) => Err(ArbiterError::Exists(stored.epoch)),
    }
}
