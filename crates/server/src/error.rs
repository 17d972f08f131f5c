//! Why a node does not start, or does not go on.

use std::io;
use std::path::PathBuf;

use config::Address;
use protocol::Fatal;
use storage::StoreError;
use tls::TrustError;
use types::WrongRelease;

/// Why a node does not start, or does not go on. The process must end.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A port could not be opened.
    #[error(
        "cannot listen on {address} ({cause}); stop whatever has that port, or change this node's `{key}` \
         in the cluster file"
    )]
    Listen {
        /// The address's key in the cluster file.
        key: &'static str,
        /// The address.
        address: Address,
        /// What the operating system said.
        cause: io::Error,
    },
    /// The ledger may grow larger than the machine.
    #[error(
        "account_memory and id_memory come to {} MiB with a quarter for indexes, but this machine or container \
         has {} MiB; use a larger one, or create the cluster with more shards or smaller budgets",
        .needed >> 20,
        .available >> 20
    )]
    TooLittleMemory {
        /// What the ledger can come to, in bytes.
        needed: u64,
        /// What the process may use, in bytes.
        available: u64,
    },
    /// A thread or a descriptor was refused.
    #[error(
        "cannot set up the node's threads and sockets ({0}); raise the limits on processes and open files"
    )]
    Resources(io::Error),
    /// The node's certificate cannot be used.
    #[error(transparent)]
    Certificate(#[from] TrustError),
    /// The data folder is not this node's to use, or its disk failed (Rule 11).
    #[error(transparent)]
    Store(#[from] StoreError),
    /// This program does not speak the cluster's version.
    #[error(transparent)]
    WrongRelease(#[from] WrongRelease),
    /// The file that keeps older programs out of the data folder cannot be read or written.
    #[error(
        "cannot keep the version in use in {path} ({cause}); repair the disk, or remove that file if it is garbled"
    )]
    VersionFile {
        /// The file.
        path: PathBuf,
        /// What went wrong.
        cause: io::Error,
    },
    /// The process may open too few files for all its nodes.
    #[error(
        "these nodes need {needed} open files together; raise that limit, or start a process for each node"
    )]
    TooFewDescriptors {
        /// For all of them.
        needed: usize,
    },
    /// One of the nodes that share the process has failed.
    #[error("{name}: {cause}")]
    OfNode {
        /// The node.
        name: String,
        /// Its failure.
        cause: Box<Self>,
    },
    /// The protocol will not go on.
    #[error(transparent)]
    Protocol(#[from] Fatal),
}
