//! What can go wrong, and what to do about it.

use std::io;
use std::path::PathBuf;

use config::Address;
use net::NetError;
use register::{Chain, VoterId};
use tls::TrustError;
use types::{ClusterId, Epoch, WrongRelease};

/// Why a voter could not be run, or the voters could not be asked.
#[derive(Debug, thiserror::Error)]
pub enum ArbiterError {
    /// Too few voters replied. The text says what is wrong with each.
    #[error(
        "cannot reach the arbiter: too few of its voters count ({0}); see that `clockwork arbiter` runs for each"
    )]
    NoQuorum(String),
    /// A chain cannot begin without every voter.
    #[error(
        "this needs every voter of the cluster file ({0}); start them all with `clockwork arbiter`, and run it again"
    )]
    NotEveryVoter(String),
    /// A call to one voter failed.
    #[error("cannot reach {0} at {1}: {2}; see that `clockwork arbiter` runs there")]
    Unreachable(VoterId, Address, NetError),
    /// The cluster file has no voter of this number.
    #[error("the cluster file has no voter {0}")]
    NoSuchVoter(VoterId),
    /// The voter does not restart, for this reason.
    #[error("{0} refused: {1}")]
    Refused(VoterId, String),
    /// Some record does not name a voter's running life.
    #[error("{0} does not count in every record yet ({1}); see `clockwork status`")]
    NotNamed(VoterId, String),
    /// A voter cannot be done without.
    #[error("the record of {1} would have too few voters without {0}; add another voter first")]
    TooFewVoters(VoterId, Chain),
    /// There is a configuration already, of this epoch.
    #[error("the arbiter already has a configuration, of epoch {0}, and it was left as it is")]
    Exists(Epoch),
    /// The voters have no record of the cluster.
    #[error("the voters have no record of the cluster; see `clockwork status`")]
    NotBegun,
    /// Every number that a shard can have is taken.
    #[error("a cluster can have no more than {} shards", types::Grid::MAX_SHARDS)]
    NoShardNumber,
    /// A record's value is not what its chain is for.
    #[error("the arbiter's record of {0} cannot be read; run the release that wrote it")]
    Unreadable(Chain),
    /// This program does not speak the cluster's version.
    #[error(transparent)]
    WrongRelease(#[from] WrongRelease),
    /// Its certificate cannot be used.
    #[error(transparent)]
    Certificate(#[from] TrustError),
    /// Its port could not be opened.
    #[error("cannot listen on {0}: {1}; free that port, or change it under [voters] in the cluster file")]
    Listen(Address, io::Error),
    /// Another process holds its folder.
    #[error("another process is using {0}; stop it first, as one folder can have only one arbiter")]
    InUse(PathBuf),
    /// Its folder holds another cluster's log.
    #[error("{0} belongs to cluster {1}; use that cluster's file, or give this arbiter another data_dir")]
    OtherCluster(PathBuf, ClusterId),
    /// Its folder holds another voter's log.
    #[error("{0} belongs to {1}; give this voter its own folder, or an empty one")]
    OtherVoter(PathBuf, VoterId),
    /// Its log was written by another release.
    #[error("{0} has format {1}, but this release knows only format {ours}; run the release that wrote it", ours = crate::log::FORMAT)]
    OtherFormat(PathBuf, u32),
    /// A read, a write or a sync failed.
    #[error("cannot keep the voter's log in {0}: {1}; repair the disk or its permissions, then start again")]
    Disk(PathBuf, io::Error),
}
