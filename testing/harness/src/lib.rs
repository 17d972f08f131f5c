//! A whole cluster of real processes on this machine, for `dev`, `demo` and every test that needs one.
//!
//! A [`LocalCluster`] owns a folder, a set of loopback ports and the processes that it starts. No process
//! outlives it, however its owner ends. The folder stays, and can be resumed.
//!
//! With the feature `rigs`, the module `rig` adds faults, load and checks, for chaos runs, benchmarks and tests.

#[cfg(feature = "rigs")]
pub mod bench;
#[cfg(feature = "rigs")]
pub mod chaos;
mod cluster;
mod edge;
mod hash_keys;
mod layout;
mod ports;
#[cfg(feature = "rigs")]
pub mod rig;
mod serving;
mod sizes;
mod spawner;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

pub use cluster::{LocalCluster, Process};
pub use edge::LocalEdge;
pub use hash_keys::new_hash_key;
#[cfg(feature = "rigs")]
pub use hash_keys::{HASH_KEY_VARIABLE, next_cluster_number};
pub use layout::Layout;
pub use ports::free_voter_addresses;

/// Why a local cluster could not be laid out or run.
#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    /// The settings make no cluster.
    #[error(transparent)]
    Config(#[from] config::ConfigError),
    /// The configuration could not be created.
    #[error(transparent)]
    Arbiter(#[from] arbiter::ArbiterError),
    /// The certificates could not be made.
    #[error(transparent)]
    Certificates(#[from] tls::TrustError),
    /// A file or a folder could not be used.
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    /// Another owner has the folder.
    #[error("another process is running the cluster in {0}; stop it, or choose another folder")]
    InUse(PathBuf),
    /// The folder has a cluster already.
    #[error("{0} already holds a cluster; resume it, or choose an empty folder")]
    Exists(PathBuf),
    /// An override would change what the configuration has fixed.
    #[error(
        "the cluster in {0} keeps the grid and the sizes that it began with; use a new folder for others"
    )]
    Fixed(PathBuf),
    /// Too many ports are taken.
    #[error("cannot find enough free ports on 127.0.0.1; stop some other clusters")]
    NoPorts,
    /// A process could not be started.
    #[error("cannot start {0}: {1}")]
    Start(PathBuf, io::Error),
    /// A process that was waited for has ended, as the text says.
    #[error("{0}")]
    Ended(String),
    /// The time ran out, and the text says what was still in the way.
    #[error("the cluster does not serve after {0:?}: {1}")]
    NotServing(Duration, String),
}
