//! Which shards a cluster has now, and who serves them. Its file has only those that it began with.

use std::collections::BTreeMap;

use arbiter::{Arbiter, ArbiterError, Report};
use config::Cluster;
use tls::{Role, TrustError};
use types::{Configuration, Grid, NodeSet, ShardId, ShardMap, ShardSet};

use super::Lineup;
use super::survey::survey;

/// The newest configuration of each shard that could be had.
#[derive(Debug)]
pub struct Shards {
    /// What a quorum of the voters has of every shard, in their order.
    pub recorded: Result<Vec<Report>, ArbiterError>,
    grid: Grid,
    newest: BTreeMap<ShardId, Configuration>,
}

impl Shards {
    /// Asks the voters, with the operator's certificate. If they cannot show every shard, it asks every replica too.
    pub fn learn(cluster: &Cluster) -> Result<Self, TrustError> {
        Ok(Self::learn_from(
            cluster,
            &mut arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?),
        ))
    }

    /// The same, for one who asks again and again.
    pub fn learn_from(cluster: &Cluster, arbiter: &mut Arbiter) -> Self {
        let reports = arbiter.report_every_shard();
        let confirmed = reports.values().flatten().filter_map(|it| it.configuration.clone());
        let mut found: Vec<_> = confirmed.collect();
        if found.len() < reports.len() {
            found.extend(reports.keys().filter_map(|&shard| arbiter.last_shown(shard)));
            let told = survey(cluster.grid.with_disks(), |it| super::configuration(cluster, it).ok()?);
            found.extend(told.into_iter().filter_map(|(_, configuration)| configuration));
        }
        let mut newest = BTreeMap::<ShardId, Configuration>::new();
        for it in found.iter().chain(found.iter().flat_map(|it| &it.children)) {
            if !it.is_reservation() && newest.get(&it.shard).is_none_or(|known| known.epoch < it.epoch) {
                newest.insert(it.shard, it.clone());
            }
        }
        Self { recorded: reports.into_values().collect(), grid: cluster.grid, newest }
    }

    /// Every shard, even one whose configuration nobody has shown.
    pub fn ids(&self) -> ShardSet {
        self.grid.first_shards().chain(self.newest.keys().copied()).collect()
    }

    /// The configuration of `shard`.
    pub fn configuration(&self, shard: ShardId) -> Option<&Configuration> {
        self.newest.get(&shard)
    }

    /// All of them, in the order of their shards.
    pub fn configurations(&self) -> impl Iterator<Item = &Configuration> {
        self.newest.values()
    }

    /// Who has which part in `shard`.
    pub fn lineup(&self, shard: ShardId) -> Option<Lineup> {
        self.configuration(shard).map(|it| Lineup::recorded(it, self.grid))
    }

    /// The processes of the cluster file that have a replica of `shard`, or should have.
    pub fn replicas(&self, shard: ShardId) -> NodeSet {
        self.lineup(shard).map_or(self.grid.home_nodes(shard), |it| it.roster) & self.grid.with_disks()
    }

    /// Which shard has each account.
    pub fn map(&self) -> Option<ShardMap> {
        let splits = self.configurations().filter_map(Configuration::origin);
        Some(self.configurations().next()?.shard_map().with(splits))
    }
}
