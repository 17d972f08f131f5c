//! The arbiter keeps one record, and lets exactly one successor replace it.
//!
//! Two replicas cannot tell a dead peer from a cut cable. Each may propose to go on alone, and the arbiter's
//! compare-and-swap lets one of them win. It holds no balances and is asked only when the members change.
//!
//! A forgotten swap would let two records claim one epoch. So nothing is shown before it is on disk, and a
//! record that is lost stays [missing](ArbiterReply::Missing) until an operator creates one.

mod client;
mod folder;
mod message;
mod server;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use config::{Address, Cluster};
use net::NetError;
pub use server::serve;
use trust::{Credentials, TrustError};
use wire::{ArbiterReply, ArbiterRequest, ClusterId, Epoch, Record};

/// A call that takes longer is given up as [`ArbiterReply::Unreachable`].
pub const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Whoever keeps a cluster's record. Every method blocks for at most [`CALL_TIMEOUT`], and reconnects.
pub trait Arbiter: Send {
    /// Reads or swaps, for a node.
    fn call(&mut self, request: &ArbiterRequest) -> ArbiterReply;

    /// Reads, for an operator, who also wants to know why it failed.
    fn report(&mut self) -> Result<Report, ArbiterError>;

    /// Stores `record` if there is none. It succeeds also if that very record is already there.
    fn create(&mut self, record: &Record) -> Result<(), ArbiterError>;
}

/// What an arbiter tells an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The record, unless it is missing.
    pub record: Option<Record>,
    /// The process that keeps it.
    pub pid: u32,
}

/// The arbiter that the cluster file names. Nothing is sent until the first call.
pub fn connect(cluster: &Cluster, credentials: Credentials) -> Box<dyn Arbiter> {
    Box::new(client::BuiltIn::new(cluster, credentials))
}

/// Creates a new cluster's record in the built-in arbiter's folder on this machine, before that runs.
pub fn initialize(cluster: &Cluster) -> Result<(), ArbiterError> {
    let mut folder = folder::Folder::open(&cluster.arbiter.data_dir, cluster.id)?;
    match folder.record() {
        None => folder.store(Record::genesis(cluster.id, cluster.settings)),
        Some(stored) => Err(ArbiterError::Exists(stored.epoch)),
    }
}

/// The whole rule of an arbiter: the record that `request` puts in place of `stored`, if any.
pub fn decide<'a>(stored: &Record, request: &'a ArbiterRequest) -> Option<&'a Record> {
    match request {
        ArbiterRequest::Read => None,
        ArbiterRequest::Swap(next) => {
            (next.cluster == stored.cluster && next.epoch == stored.epoch.next()).then_some(next)
        }
    }
}

/// Why the arbiter could not be run, or asked.
#[derive(Debug, thiserror::Error)]
pub enum ArbiterError {
    /// A call failed.
    #[error("cannot reach the arbiter at {0}: {1}; see that `clockwork arbiter` runs there")]
    Unreachable(Address, NetError),
    /// There is a record already, of this epoch.
    #[error("the arbiter already has a record, of epoch {0}, and it was left as it is")]
    Exists(Epoch),
    /// Its certificate cannot be used.
    #[error(transparent)]
    Certificate(#[from] TrustError),
    /// Its port could not be opened.
    #[error("cannot listen on {0}: {1}; free that port, or change arbiter.address in the cluster file")]
    Listen(Address, io::Error),
    /// Another process holds its folder.
    #[error("another process is using {0}; stop it first, as one folder can have only one arbiter")]
    InUse(PathBuf),
    /// Its folder holds another cluster's record.
    #[error("{0} belongs to cluster {1}; use that cluster's file, or give this arbiter another data_dir")]
    OtherCluster(PathBuf, ClusterId),
    /// Its record was written by a later release.
    #[error("{0} has format {1}, which this release cannot read; run the release that wrote it")]
    OtherFormat(PathBuf, u32),
    /// A read, a write or a sync failed.
    #[error("cannot keep the record in {0}: {1}; repair the disk or its permissions, then start again")]
    Disk(PathBuf, io::Error),
}
