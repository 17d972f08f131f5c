//! The arbiter keeps one configuration for each shard, and lets exactly one successor replace it.
//!
//! Two replicas cannot tell a dead peer from a cut cable. Each may propose to go on alone, and the arbiter's
//! compare-and-swap lets one of them win. It keeps no balances and is asked only when a shard's members change.
//! No shard's swap waits for another's.
//!
//! A forgotten swap would let two configurations claim one epoch. So nothing is shown before it is on disk. A disk may go
//! back all the same, so an arbiter that has restarted is [in doubt](ArbiterReply::InDoubt), and grants no swap until the shard's
//! nodes or an operator have caught it up (Rule 21).

mod built_in;
mod part;
mod stored;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

pub use built_in::serve;
use config::{Address, Cluster};
use net::NetError;
use tls::{Credentials, TrustError};
use types::{
    ArbiterReply, ArbiterRequest, ClusterId, Configuration, Doubt, Epoch, Grid, HashKey, MachineTime, ShardId,
};

/// A call that takes longer is given up as [`ArbiterReply::Unreachable`].
pub const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// For this long after a write has failed, a read does not try again. One that succeeded says nothing of the next.
const PROBE_LASTS: Duration = Duration::from_millis(250);

/// Whoever keeps a cluster's configurations. Every method reconnects by itself. After an error a change may still have
/// been made, or may be made later.
pub trait Arbiter: Send {
    /// Reads or swaps, within [`CALL_TIMEOUT`].
    fn ask(&mut self, request: &ArbiterRequest) -> Result<Report, ArbiterError>;

    /// Stores `configuration` if its shard has none.
    fn offer(&mut self, configuration: &Configuration) -> Result<Report, ArbiterError>;

    /// From now on, does between calls whatever makes the next one quick. This may itself take as long as a call.
    fn keep_warm(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Reads one shard's configuration.
    fn report(&mut self, shard: ShardId) -> Result<Report, ArbiterError> {
        self.ask(&ArbiterRequest::Read(shard))
    }

    /// Reads each shard's configuration in turn.
    fn report_all(&mut self, grid: Grid) -> Result<Vec<Report>, ArbiterError> {
        grid.shard_ids().map(|shard| self.report(shard)).collect()
    }

    /// Offers `configuration`, and fails unless that very one is then there.
    fn create(&mut self, configuration: &Configuration) -> Result<(), ArbiterError> {
        match self.offer(configuration)?.configuration {
            Some(stored) if stored != *configuration => Err(ArbiterError::Exists(stored.epoch)),
            _ => Ok(()),
        }
    }

    /// Gives each shard that has no configuration that of an empty shard. It may be interrupted, repeated, or run
    /// twice at once: `hash_key` is used only if no shard has a key yet.
    fn create_missing(&mut self, cluster: &Cluster, hash_key: HashKey) -> Result<(), ArbiterError> {
        let reports = self.report_all(cluster.grid)?;
        let first = reports.iter().find_map(|report| report.configuration.as_ref());
        let mut hash_key = first.map_or(hash_key, |first| first.hash_key);
        for (shard, report) in cluster.grid.shard_ids().zip(&reports) {
            if report.configuration.is_none() {
                let offered =
                    self.offer(&Configuration::genesis(cluster.id, shard, cluster.settings, hash_key))?;
                hash_key = offered.configuration.map_or(hash_key, |stored| stored.hash_key);
            }
        }
        Ok(())
    }
}

/// What an arbiter had stored after a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The shard's configuration, unless it is missing.
    pub configuration: Option<Configuration>,
    /// Present while that may not be the newest, and always if it is missing.
    pub doubt: Option<Doubt>,
    /// The wall clock of the machine that replied, and then those of etcd's other members that were heard of late.
    pub clocks: Vec<MachineTime>,
    /// Whether a read has found that a swap could not be written.
    pub is_full: bool,
    /// The built-in arbiter's process.
    pub pid: Option<u32>,
}

impl From<Report> for ArbiterReply {
    fn from(Report { configuration, doubt, clocks, is_full, .. }: Report) -> Self {
        match (configuration, doubt) {
            (stored, Some(doubt)) => Self::InDoubt { doubt, stored, clocks },
            (Some(configuration), None) => Self::Current { configuration, clocks, is_full },
            (None, None) => Self::Unreachable,
        }
    }
}

/// The arbiter that the cluster file names. Nothing is sent until the first call. Somebody else's etcd has
/// certificates of its own, and no use for `credentials`.
pub fn connect(cluster: &Cluster, credentials: Credentials) -> Box<dyn Arbiter> {
    Box::new(built_in::BuiltIn::new(cluster, &cluster.voters[0], credentials))
}

/// Creates a new cluster's configurations, as [`Arbiter::create_missing`] does: in etcd, or in the built-in arbiter's
/// folder on this machine before that runs.
pub fn initialize(cluster: &Cluster, hash_key: HashKey) -> Result<(), ArbiterError> {
    before_first_start(cluster)?.create_missing(cluster, hash_key)
}

/// The same for a cluster that does not start empty.
pub fn initialize_with(cluster: &Cluster, configurations: &[Configuration]) -> Result<(), ArbiterError> {
    let mut arbiter = before_first_start(cluster)?;
    configurations.iter().try_for_each(|configuration| arbiter.create(configuration))
}

fn before_first_start(cluster: &Cluster) -> Result<Box<dyn Arbiter>, ArbiterError> {
    Ok(Box::new(built_in::Folder::open(&cluster.voters[0].data_dir, cluster.id, cluster.grid)?))
}

/// The whole rule of an arbiter: the configuration that `request` puts in place of `stored`, if any. That also ends the `doubt`.
pub fn decide<'a>(
    stored: Option<&Configuration>,
    doubt: Option<Doubt>,
    request: &'a ArbiterRequest,
) -> Option<&'a Configuration> {
    match request {
        ArbiterRequest::Read(_) => None,
        ArbiterRequest::Swap(next) => (doubt.is_none() && next.succeeds(stored?)).then_some(next),
        ArbiterRequest::CatchUp(ended, newest) => {
            let is_no_older = |it: &Configuration| it.cluster == newest.cluster && it.epoch <= newest.epoch;
            (doubt == Some(*ended) && stored.is_none_or(is_no_older)).then_some(newest)
        }
    }
}

/// Why the arbiter could not be run, or asked.
#[derive(Debug, thiserror::Error)]
pub enum ArbiterError {
    /// A call failed.
    #[error("cannot reach the arbiter at {0}: {1}; see that `clockwork arbiter` runs there")]
    Unreachable(Address, NetError),
    /// There is a configuration already, of this epoch.
    #[error("the arbiter already has a configuration, of epoch {0}, and it was left as it is")]
    Exists(Epoch),
    /// Its certificate cannot be used.
    #[error(transparent)]
    Certificate(#[from] TrustError),
    /// Its port could not be opened.
    #[error("cannot listen on {0}: {1}; free that port, or change it in [arbiter] in the cluster file")]
    Listen(Address, io::Error),
    /// Another process holds its folder.
    #[error("another process is using {0}; stop it first, as one folder can have only one arbiter")]
    InUse(PathBuf),
    /// Its folder holds another cluster's configuration.
    #[error("{0} belongs to cluster {1}; use that cluster's file, or give this arbiter another data_dir")]
    OtherCluster(PathBuf, ClusterId),
    /// The configuration in this file, or under this key of etcd, was written by another release.
    #[error("{0} has format {1}, but this release knows only format {ours}; run the release that wrote it", ours = stored::FORMAT)]
    OtherFormat(String, u32),
    /// A read, a write or a sync failed.
    #[error(
        "cannot keep the configuration in {0}: {1}; repair the disk or its permissions, then start again"
    )]
    Disk(PathBuf, io::Error),
}
