//! An operator's calls that begin chains (Rule V6). Each may be interrupted, repeated, or run twice at once.

use bytes::Bytes;
use config::Cluster;
use register::{Call, Chain, Outcome, tolerance, value_of};
use types::{Configuration, HashKey, ShardId, tagged};

use super::folders::Folders;
use super::{Arbiter, Proposers, Report, configuration_of};
use crate::timing::{OPERATOR_TIMEOUT, wall_clock};
use crate::{ArbiterError, CALL_TIMEOUT, ClusterRecord};

/// As [`Arbiter::create_missing`], but in the folders of all the voters, which must be on this machine and must not run.
pub fn initialize(cluster: &Cluster, hash_key: HashKey) -> Result<(), ArbiterError> {
    in_folders(cluster, |proposers| proposers.create_missing(cluster, hash_key))
}

/// The same for [`Arbiter::begin`].
pub fn initialize_with(cluster: &Cluster, configurations: &[Configuration]) -> Result<(), ArbiterError> {
    in_folders(cluster, |proposers| proposers.begin(configurations))
}

fn in_folders(
    cluster: &Cluster,
    work: impl FnOnce(&mut Proposers) -> Result<(), ArbiterError>,
) -> Result<(), ArbiterError> {
    let (folders, failures) = Folders::open(cluster)?;
    // The file may be another until the command that calls this has ended.
    let outcome = work(&mut Proposers::new(&Cluster { file: None, ..cluster.clone() }, Box::new(folders)));
    failures.try_recv().map_or(outcome, Err)
}

impl Arbiter {
    /// Gives each shard that has no configuration that of an empty shard. `hash_key` is used only if no shard has a key yet.
    pub fn create_missing(&mut self, cluster: &Cluster, hash_key: HashKey) -> Result<(), ArbiterError> {
        self.proposers.create_missing(cluster, hash_key)
    }

    /// Begins a cluster whose shards have these configurations. It fails if one of them has another history already.
    pub fn begin(&mut self, configurations: &[Configuration]) -> Result<(), ArbiterError> {
        self.proposers.begin(configurations)
    }

    /// Gives these shards new chains on the voters of the cluster file, and the cluster too if its chain has no quorum. A shard
    /// that has a quorum, and that configuration or a later one, is left alone.
    pub fn rebuild(&mut self, configurations: &[Configuration]) -> Result<(), ArbiterError> {
        let (proposers, time) = (&mut self.proposers, wall_clock());
        let f = proposers.f();
        let calls = configurations.iter().map(|it| (Chain::Shard(it.shard), Call::rebuild(it, f, time)));
        let outcomes = proposers.found_all(calls.collect())?;
        // Whatever some voter still has of the cluster's record is better than a new one, unless a shard has a later version.
        _ = proposers.call(Chain::Cluster, Call::Read, CALL_TIMEOUT);
        let reports = proposers.report_every_shard();
        let stored: Vec<_> = reports.into_values().filter_map(|it| it.ok()?.configuration).collect();
        let newest = stored.iter().map(|it| it.version).max();
        let value = proposers
            .latest(Chain::Cluster)
            .filter(|it| it.versions().map(|it| it.version_in_use) >= newest)
            .map_or_else(|| proposers.first_value(&stored), |it| it.value.clone());
        proposers.found_all(vec![(Chain::Cluster, Call::rebuild_cluster(value, f, time))])?;
        ensure_stored(configurations, outcomes)
    }
}

impl Proposers {
    pub(super) fn f(&self) -> u8 {
        tolerance(self.cluster().voters.len(), self.cluster().grid.replicas)
    }

    fn first_value(&self, configurations: &[Configuration]) -> Bytes {
        let version = configurations.iter().map(|it| it.version).max().unwrap_or_default().once_migrated();
        tagged::encode(&ClusterRecord::first(self.cluster().grid, version)).into()
    }

    /// Only the proposer knows that a first record has been chosen, until a read has shown it to a quorum.
    pub(super) fn found_all(&mut self, calls: Vec<(Chain, Call)>) -> Result<Vec<Outcome>, ArbiterError> {
        let reads = calls.iter().map(|&(chain, _)| (chain, Call::Read)).collect();
        for outcome in self.call_all(calls, OPERATOR_TIMEOUT) {
            if let Err(ArbiterError::NoQuorum(voters)) = outcome {
                return Err(ArbiterError::NotEveryVoter(voters));
            }
        }
        self.call_all(reads, OPERATOR_TIMEOUT).into_iter().collect()
    }

    fn begin_shards(&mut self, configurations: &[Configuration]) -> Result<Vec<Outcome>, ArbiterError> {
        let begin =
            |it: &Configuration| (Chain::Shard(it.shard), Call::Begin { value: value_of(it), f: self.f() });
        self.found_all(configurations.iter().map(begin).collect())
    }

    fn begin_cluster(&mut self, configurations: &[Configuration]) -> Result<(), ArbiterError> {
        self.found_all(vec![(
            Chain::Cluster,
            Call::Begin { value: self.first_value(configurations), f: self.f() },
        )])
        .map(drop)
    }

    fn begin(&mut self, configurations: &[Configuration]) -> Result<(), ArbiterError> {
        ensure_stored(configurations, self.begin_shards(configurations)?)?;
        self.begin_cluster(configurations)
    }

    /// One shard begins first, and the others take its key, so that rival commands agree on one.
    fn create_missing(&mut self, cluster: &Cluster, hash_key: HashKey) -> Result<(), ArbiterError> {
        let genesis = |shard, key| Configuration::genesis(cluster.id, shard, cluster.settings, key);
        let key_of = |report: Result<Report, _>| Some(report.ok()?.configuration?.hash_key);
        let key =
            self.report_each(cluster.grid.first_shards()).into_iter().find_map(key_of).unwrap_or(hash_key);
        let first = self.begin_shards(&[genesis(ShardId(0), key)])?.remove(0);
        let first = configuration_of(&first)?.ok_or(ArbiterError::Unreadable(Chain::Shard(ShardId(0))))?;
        let key = first.hash_key;
        self.begin_shards(
            &cluster.grid.first_shards().skip(1).map(|it| genesis(it, key)).collect::<Vec<_>>(),
        )?;
        self.begin_cluster(&[first])
    }
}

/// A shard may have gone on already from the configuration that it was given.
fn ensure_stored(given: &[Configuration], outcomes: Vec<Outcome>) -> Result<(), ArbiterError> {
    for (given, outcome) in given.iter().zip(outcomes) {
        let stored =
            configuration_of(&outcome)?.expect("a proposer that knows a record never finds it missing");
        if stored.fingerprint() != given.fingerprint() && !stored.succeeds(given) {
            return Err(ArbiterError::Exists(stored.epoch));
        }
    }
    Ok(())
}
