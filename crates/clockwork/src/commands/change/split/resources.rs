//! What a split has to work with: the spares, the room on their machines, and the state of the shards to be split.

use std::collections::BTreeMap;

use config::Cluster;
use server::admin::{self, Shards, Space};
use types::{Buckets, Budgets, Configuration, NodeId, NodeSet, ShardId, ShardSet, Slot};

use crate::survey::survey;

#[derive(Clone)]
pub struct Resources {
    pub parents: BTreeMap<ShardId, Parent>,
    /// The processes that have a replica, or are recruited for one.
    pub replicas: NodeSet,
    /// Those of them that may soon be spares again: they are recruited to replace a replica, or have lost their place.
    pub passing: NodeSet,
    /// The processes whose witnesses some shard relies on.
    pub witnesses: NodeSet,
    /// The spares that do not answer.
    pub silent: NodeSet,
    /// Those that found their machines too small for a replica when they started.
    pub small: NodeSet,
    /// What each spare has that answers.
    pub space: BTreeMap<NodeId, Space>,
    /// For how many children of earlier splits, decided or not, each has yet to make a witness's log.
    pub logs_to_come: BTreeMap<NodeId, usize>,
}

/// A shard that is to be split.
#[derive(Clone, Copy)]
pub struct Parent {
    pub buckets: Buckets,
    pub replicas: NodeSet,
    /// Whether all of those serve, and it relies on no other disk.
    pub is_whole: bool,
    /// What its ledger takes now. Each new replica begins with all of it.
    pub taken: Budgets,
}

impl Resources {
    /// `ordered` are the children that other commands have asked for first.
    pub fn survey(cluster: &Cluster, shards: &Shards, parents: ShardSet, ordered: ShardSet) -> Self {
        let grid = cluster.grid;
        let of_parents: NodeSet = parents.iter().flat_map(|it| shards.replicas(it).iter()).collect();
        let reports = survey(grid.spare_ids() | of_parents, |it| admin::process_status(cluster, it).ok());
        let reports: BTreeMap<_, _> =
            reports.into_iter().filter_map(|(it, report)| Some((it, report?))).collect();
        let status_of = |process| reports.get(&process)?.status.as_ref();
        let in_any_shard = |part: &dyn Fn(&Configuration) -> _| -> NodeSet {
            shards.configurations().flat_map(|it| grid.nodes_of(it.shard, part(it)).iter()).collect()
        };
        let recruits = in_any_shard(&|it| it.recruits.values().copied().collect());
        let placed = in_any_shard(&|it| it.roster(grid.replicas) | it.split_recruits()) - recruits;
        let replicas = placed | recruits | grid.spare_ids().filter(|it| status_of(it).is_some());
        let parent = |configuration: &Configuration| {
            let replicas = shards.replicas(configuration.shard);
            let ledger = replicas.iter().find_map(|it| status_of(it)?.ledger.clone()).unwrap_or_default();
            let all_serve = replicas.iter().all(|it| reports.get(&it).is_some_and(|it| it.is_serving));
            Parent {
                buckets: configuration.buckets(),
                replicas,
                is_whole: all_serve && configuration.is_whole() && !configuration.needs_lease(),
                taken: Budgets { account_memory: ledger.account_bytes, id_memory: ledger.id_bytes },
            }
        };
        let silent = grid.spare_ids().filter(|it| !reports.contains_key(&it));
        let space = survey(grid.spare_ids() - silent, |it| admin::space(cluster, it).ok());
        let unborn = shards.configurations().filter_map(|it| Some(it.splitting.as_ref()?.child));
        let children = ordered | unborn.chain(shards.ids().iter().filter(|&it| grid.is_child(it))).collect();
        let logs_to_come = reports.iter().filter(|(it, _)| it.is_spare()).map(|(&spare, report)| {
            let made = report.witnesses.iter().filter(|it| it.durable.slot > Slot(0)).map(|it| it.shard);
            let missing = (children - made.collect()).iter();
            (spare, missing.filter(|&child| grid.spares_of(child).contains(spare)).count())
        });
        Self {
            parents: shards
                .configurations()
                .filter(|it| parents.contains(it.shard))
                .map(|it| (it.shard, parent(it)))
                .collect(),
            replicas: replicas & grid.with_disks(),
            passing: replicas - placed,
            witnesses: in_any_shard(&|it| it.listed().witnesses()),
            silent: silent | space.iter().filter(|(_, space)| space.is_none()).map(|it| it.0).collect(),
            small: grid.spare_ids().filter(|it| reports.get(&it).is_some_and(|it| !it.has_room)),
            logs_to_come: logs_to_come.collect(),
            space: space.into_iter().filter_map(|(it, space)| Some((it, space?))).collect(),
        }
    }

    /// What there would be if every process that is down came back, and no other split took more.
    pub fn at_best(&self) -> Self {
        Self {
            parents: self
                .parents
                .iter()
                .map(|(&shard, &it)| (shard, Parent { is_whole: true, ..it }))
                .collect(),
            replicas: self.replicas - self.passing,
            witnesses: NodeSet::EMPTY,
            silent: NodeSet::EMPTY,
            logs_to_come: BTreeMap::new(),
            ..self.clone()
        }
    }
}
