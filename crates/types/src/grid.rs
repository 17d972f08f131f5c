//! The shape of a cluster: replicas by shards, the routers in front of them, and the spares beside them.
//!
//! A shard begins on its *home* nodes. Any of those may be replaced by a spare, and then becomes a spare itself. So that a
//! shard can name everyone who may ever serve it in one byte, shards form *pools* of eight, and a node serves only its own pool.
//!
//! The grid has only the *first* shards, with which the cluster began. A split makes a *child*, whose number is higher. A child
//! has no home nodes, so spares have all its places. Which children exist is in the shards' configurations.

use std::fmt;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{NodeSet, ReplicaSet, ShardSet};

/// Tells one cluster from another. Drawn at random by `init`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One life of a node. It is random, because a counter on a disk that was rolled back would repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl $name {
            /// Its place in a list.
            #[inline]
            pub fn index(self) -> usize {
                self.0.into()
            }
        }
    };
}

id! {
    /// A part of the accounts, with replicas and epochs of its own.
    ShardId(u16)
}
id! {
    /// Who a process is to one shard. It is also the number of a replica's sequencer.
    ///
    /// | Number | Who |
    /// | --- | --- |
    /// | 0 to 7 | The shard's home nodes: the `1` of `r1s0`. In a child they stand for places that nobody has yet. |
    /// | 8 to 63 | The nodes of the pool's other shards, eight numbers for each |
    /// | 64 to 127 | The spares |
    /// | 128 to 255 | The same processes again, as witnesses |
    ReplicaId(u8)
}
id! {
    /// A process of the cluster. A node, which has a replica and a built-in router, is `replica * shards + shard`, by the
    /// shards that the cluster began with. Gateways know these numbers, so they never change.
    /// Routers that run on their own come after all nodes that there can be, and spares after those.
    NodeId(u16)
}

impl ReplicaId {
    /// No number is as high as this.
    pub const LIMIT: usize = 256;
    const FIRST_SPARE: u8 = 64;
    const WITNESS: u8 = 128;

    /// Whether it names a witness, which has only a stretch of the log.
    pub fn is_witness(self) -> bool {
        self.0 >= Self::WITNESS
    }

    /// The same process as a witness.
    pub fn as_witness(self) -> Self {
        Self(self.0 | Self::WITNESS)
    }

    /// The same process as a replica.
    pub fn as_replica(self) -> Self {
        Self(self.0 & !Self::WITNESS)
    }

    /// Whether its process began as a spare. It then has this number in every shard.
    pub fn is_spare(self) -> bool {
        self.as_replica().0 >= Self::FIRST_SPARE
    }

    /// Whether it is a replica on one of the shard's home nodes.
    pub fn is_home(self) -> bool {
        self.index() < Grid::MAX_REPLICAS
    }

    /// The name of its process, such as `r1s0` or `spare2`, if it is of `shard`.
    pub fn process_name(self, shard: ShardId) -> String {
        match self.locate(shard) {
            Origin::Node { set, home } => format!("r{set}s{}", home.0),
            Origin::Spare(number) => format!("spare{number}"),
        }
    }

    fn locate(self, shard: ShardId) -> Origin {
        let Self(number) = self.as_replica();
        if let Some(spare) = number.checked_sub(Self::FIRST_SPARE) {
            return Origin::Spare(spare.into());
        }
        let (steps, set) = (number / Grid::MAX_REPLICAS as u8, number % Grid::MAX_REPLICAS as u8);
        let within_pool = (shard.0 % Grid::POOL_SHARDS + u16::from(steps)) % Grid::POOL_SHARDS;
        Origin::Node { set, home: ShardId(shard.0 - shard.0 % Grid::POOL_SHARDS + within_pool) }
    }
}

/// What a process was when the cluster was made.
enum Origin {
    Node { set: u8, home: ShardId },
    Spare(u16),
}

/// One part that a process plays: a replica or a witness of one shard. Each has a folder of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId {
    /// The shard.
    pub shard: ShardId,
    /// Who it is to that shard.
    pub replica: ReplicaId,
}

/// Where a process runs. The numbers mean nothing, except that equal ones fail together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// Its machine.
    pub machine: u32,
    /// The host in its address. A process that has been moved has another, and perhaps another disk.
    pub host: u32,
    /// That machine's zone.
    pub zone: u16,
}

impl Place {
    /// How many copies processes in these `places` make: one for each machine. If the cluster `spans_sites`, those of a single
    /// site stay short of the `wanted` number (Rule 22).
    pub fn copies(places: impl Iterator<Item = Self>, wanted: usize, spans_sites: bool) -> usize {
        let (machines, zones): (BTreeSet<_>, BTreeSet<_>) = places.map(|it| (it.machine, it.zone)).unzip();
        let is_confined = spans_sites && wanted > 1 && zones.len() == 1;
        if is_confined { machines.len().min(wanted - 1) } else { machines.len() }
    }

    /// For a cluster on one machine, where each process stands in for a machine of its own.
    pub fn of_its_own(process: NodeId) -> Self {
        Self { machine: process.0.into(), host: process.0.into(), zone: process.0 }
    }
}

impl NodeId {
    /// No process has a number as high as this.
    pub const LIMIT: usize = Self::FIRST_SPARE as usize + Grid::MAX_SPARES;
    const FIRST_SPARE: u16 = (Grid::MAX_NODES + Grid::MAX_ROUTERS) as u16;

    /// The router that runs on its own as `router{number}`.
    pub fn router(number: u16) -> Self {
        Self(Grid::MAX_NODES as u16 + number)
    }

    /// Its number, if it is a router that runs on its own.
    pub fn router_number(self) -> Option<u16> {
        self.0.checked_sub(Grid::MAX_NODES as u16).filter(|_| !self.is_spare())
    }

    /// Whether it is a router that runs on its own.
    pub fn is_router(self) -> bool {
        self.router_number().is_some()
    }

    /// The spare that runs as `spare{number}`.
    pub fn spare(number: u16) -> Self {
        Self(Self::FIRST_SPARE + number)
    }

    /// Its number, if it is a spare.
    pub fn spare_number(self) -> Option<u16> {
        self.0.checked_sub(Self::FIRST_SPARE)
    }

    /// Whether it began as a spare. It may since have become a replica.
    pub fn is_spare(self) -> bool {
        self.spare_number().is_some()
    }

    /// Whether it began as a replica, and so has a home shard.
    pub fn is_node(self) -> bool {
        self.index() < Grid::MAX_NODES
    }
}

/// Where gateways can reach a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryPoints {
    /// The cluster's shape.
    pub grid: Grid,
    /// A `host:port` for each of [`Grid::entry_points`]. Those of routers may be followed by those of all nodes and spares, which a
    /// gateway then uses until the first router runs.
    pub addresses: Vec<String>,
    /// Those in the gateway's own site, if it has one.
    pub near: NodeSet,
}

impl From<(Grid, Vec<String>)> for EntryPoints {
    fn from((grid, addresses): (Grid, Vec<String>)) -> Self {
        Self { grid, addresses, near: NodeSet::EMPTY }
    }
}

/// How many replicas, shards, routers and spares a cluster has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid {
    /// The replicas of each shard.
    pub replicas: u8,
    /// The shards that the cluster began with. A split does not change this number.
    pub shards: u16,
    /// Routers that run on their own. With none, gateways use those that are built into the nodes.
    pub routers: u16,
    /// Processes that begin with a disk and no shard.
    pub spares: u16,
}

impl Grid {
    /// The most replicas of one shard.
    pub const MAX_REPLICAS: usize = 8;
    /// The most shards. Each has at least 32 buckets of accounts, so that all are of about one size.
    pub const MAX_SHARDS: usize = 512;
    /// The most nodes. Only the size of a [`NodeSet`] depends on it.
    pub const MAX_NODES: usize = 1_024;
    /// The most routers that run on their own. The same goes for it.
    pub const MAX_ROUTERS: usize = 512;
    /// The most spares, which is as many as a [`ReplicaId`] can name. It limits how far splits can grow a cluster.
    pub const MAX_SPARES: usize = 64;
    /// The most nodes that run in one process.
    pub const MAX_NEIGHBOURS: usize = 64;
    /// How many shards share their machines.
    pub const POOL_SHARDS: u16 = 8;
    /// A pool has at least this many spares, if the cluster does. Pools share them when there are too few to go round.
    const POOL_SPARES: u16 = 4;

    /// A grid with no spares, whose only routers are those in its nodes.
    pub const fn new(replicas: u8, shards: u16) -> Self {
        Self { replicas, shards, routers: 0, spares: 0 }
    }

    /// How many nodes it has.
    pub fn size(self) -> usize {
        usize::from(self.replicas) * usize::from(self.shards)
    }

    /// Every node.
    pub fn nodes(self) -> NodeSet {
        (0..self.size()).map(|index| NodeId(index as u16)).collect()
    }

    /// Every router that runs on its own.
    pub fn router_ids(self) -> NodeSet {
        (0..self.routers).map(NodeId::router).collect()
    }

    /// Every spare.
    pub fn spare_ids(self) -> NodeSet {
        (0..self.spares).map(NodeId::spare).collect()
    }

    /// Every node, every router that runs on its own, and every spare.
    pub fn processes(self) -> NodeSet {
        self.nodes() | self.router_ids() | self.spare_ids()
    }

    /// The processes that have a disk, and so may have a replica: every node and every spare.
    pub fn with_disks(self) -> NodeSet {
        self.nodes() | self.spare_ids()
    }

    /// The processes that gateways should connect to. A spare takes them only once it has become a replica.
    pub fn entry_points(self) -> NodeSet {
        if self.routers == 0 { self.with_disks() } else { self.router_ids() }
    }

    /// Whether `process` is one of them.
    pub fn is_entry_point(self, process: NodeId) -> bool {
        self.routers == 0 || process.is_router()
    }

    /// About how many routers send requests to one replica. Each router prefers one replica of every shard.
    pub fn routers_of_a_replica(self) -> usize {
        if self.routers == 0 {
            self.shards.into()
        } else {
            self.routers.div_ceil(self.replicas.into()).into()
        }
    }

    /// Whether `shard` comes from a split, if it exists.
    pub fn is_child(self, shard: ShardId) -> bool {
        shard.0 >= self.shards
    }

    /// The shards that the cluster began with. It may have more by now.
    pub fn first_shards(self) -> impl Iterator<Item = ShardId> + Clone {
        (0..self.shards).map(ShardId)
    }

    /// Those of the first shards for which `keep` holds.
    pub fn first_shards_where(self, mut keep: impl FnMut(ShardId) -> bool) -> ShardSet {
        self.first_shards().filter(|&shard| keep(shard)).collect()
    }

    /// The number of each replica set. In one of the first shards they are also those of its [homes](Self::homes).
    pub fn replica_ids(self) -> ReplicaSet {
        (0..self.replicas).map(ReplicaId).collect()
    }

    /// The replicas that `shard` has on home nodes. A child has none.
    pub fn homes(self, shard: ShardId) -> ReplicaSet {
        if self.is_child(shard) { ReplicaSet::EMPTY } else { self.replica_ids() }
    }

    /// The process that is this replica or witness of `shard`, unless the number is of a home node that a child lacks.
    pub fn process(self, replica: ReplicaId, shard: ShardId) -> Option<NodeId> {
        let is_nobody = matches!(replica.locate(shard), Origin::Node { home, .. } if self.is_child(home));
        (!is_nobody).then(|| self.node(replica, shard))
    }

    /// The same, for one that is among the [candidates](Self::candidates) or a first shard's home node.
    pub fn node(self, replica: ReplicaId, shard: ShardId) -> NodeId {
        match replica.locate(shard) {
            Origin::Node { set, home } => NodeId(u16::from(set) * self.shards + home.0),
            Origin::Spare(number) => NodeId::spare(number),
        }
    }

    /// Who `process` would be as a replica of `shard`, if it could ever be one. The grid need not have it yet.
    pub fn replica_id(self, process: NodeId, shard: ShardId) -> Option<ReplicaId> {
        if shard.index() >= Self::MAX_SHARDS {
            return None;
        }
        if let Some(number) = process.spare_number() {
            return (usize::from(number) < Self::MAX_SPARES)
                .then(|| ReplicaId(ReplicaId::FIRST_SPARE + number as u8));
        }
        let (set, home) = process.is_node().then(|| (self.replica_of(process), self.shard_of(process)))?;
        let steps = (home.0.wrapping_sub(shard.0) % Self::POOL_SHARDS) as u8;
        (set.is_home() && Self::pool_of(home) == Self::pool_of(shard))
            .then(|| ReplicaId(steps * Self::MAX_REPLICAS as u8 + set.0))
    }

    /// The same shards with as many replicas and spares as they could be given.
    pub fn at_its_largest(self) -> Self {
        let replicas = (Self::MAX_NODES / usize::from(self.shards)).min(Self::MAX_REPLICAS) as u8;
        Self { replicas, spares: Self::MAX_SPARES as u16, ..self }
    }

    /// Every process of the grid that could be a replica of `shard`. The same could be its witnesses.
    pub fn candidates(self, shard: ShardId) -> ReplicaSet {
        let exists = |replica: &ReplicaId| match replica.locate(shard) {
            Origin::Node { set, home } => set < self.replicas && home.0 < self.shards,
            Origin::Spare(number) => number < self.spares,
        };
        (0..ReplicaId::WITNESS).map(ReplicaId).filter(exists).collect()
    }

    /// Whether `process` stands by for `shard` while it is a spare.
    pub fn stands_by_for(self, process: NodeId, shard: ShardId) -> bool {
        let groups = (self.spares / Self::POOL_SPARES).clamp(1, self.shards.div_ceil(Self::POOL_SHARDS));
        match process.spare_number() {
            Some(number) => number % groups == Self::pool_of(shard) % groups,
            None => self.replica_id(process, shard).is_some(),
        }
    }

    /// Those of `shards` that `process` stands by for while it is a spare.
    pub fn shards_served_by(self, process: NodeId, shards: impl IntoIterator<Item = ShardId>) -> ShardSet {
        shards.into_iter().filter(|&shard| self.stands_by_for(process, shard)).collect()
    }

    /// The spares that stand by for `shard`.
    pub fn spares_of(self, shard: ShardId) -> NodeSet {
        self.spare_ids().filter(|spare| self.stands_by_for(spare, shard))
    }

    /// Who the home nodes and the spares of `shard` would be as its replicas.
    pub fn home_nodes_and_spares(self, shard: ShardId) -> ReplicaSet {
        let spares = self.spares_of(shard).iter().filter_map(|spare| self.replica_id(spare, shard));
        self.homes(shard) | spares.collect()
    }

    /// Every process that may have a replica of `shard` by now, the likeliest first.
    pub fn search_order(self, shard: ShardId) -> Vec<NodeId> {
        let (home, spares) = (self.home_nodes(shard), self.spares_of(shard));
        // A node leaves its home only after a spare has taken its place there.
        let others =
            (self.nodes_of(shard, self.candidates(shard)) - home - spares).filter(|_| self.spares > 0);
        home.iter().chain(spares.iter()).chain(others.iter()).collect()
    }

    /// The number of the pool that `shard` is in.
    pub fn pool_of(shard: ShardId) -> u16 {
        shard.0 / Self::POOL_SHARDS
    }

    /// The replica that `process` is at home, if it is a node.
    pub fn home_member(self, process: NodeId) -> Option<MemberId> {
        process
            .is_node()
            .then(|| MemberId { shard: self.shard_of(process), replica: self.replica_of(process) })
    }

    /// Which of its home shard's replicas `node` is. It must be neither a router nor a spare.
    pub fn replica_of(self, node: NodeId) -> ReplicaId {
        debug_assert!(node.is_node(), "only a node has a home");
        ReplicaId(u8::try_from(node.0 / self.shards).unwrap_or(u8::MAX))
    }

    /// The home shard of `node`, which must be neither a router nor a spare.
    pub fn shard_of(self, node: NodeId) -> ShardId {
        debug_assert!(node.is_node(), "only a node has a home");
        ShardId(node.0 % self.shards)
    }

    /// The replica of each shard that the router in `process` prefers. For a node that is the one in its own replica
    /// set, which is the nearest.
    pub fn home_of(self, process: NodeId) -> ReplicaId {
        let by_number = |number| ReplicaId((number % u16::from(self.replicas)) as u8);
        process.router_number().or(process.spare_number()).map_or_else(|| self.replica_of(process), by_number)
    }

    /// The place of `node` in the order `r0s0`, `r1s0`, `r0s1`, ..., in which neighbours are on different machines. Spares
    /// come last.
    pub fn rank_of(self, node: NodeId) -> usize {
        let of_node = |home: MemberId| home.shard.index() * usize::from(self.replicas) + home.replica.index();
        self.home_member(node).map_or(node.index(), of_node)
    }

    /// The nodes that are these replicas of `shard`.
    pub fn nodes_of(self, shard: ShardId, replicas: ReplicaSet) -> NodeSet {
        replicas.iter().filter_map(|replica| self.process(replica, shard)).collect()
    }

    /// The nodes that `shard` began on. A child has none.
    pub fn home_nodes(self, shard: ShardId) -> NodeSet {
        self.nodes_of(shard, self.homes(shard))
    }

    /// The name that people use, such as `r1s0`, `router3` or `spare0`.
    pub fn name(self, process: NodeId) -> String {
        match (process.router_number(), process.spare_number()) {
            (Some(number), _) => format!("router{number}"),
            (_, Some(number)) => format!("spare{number}"),
            _ => format!("r{}s{}", process.0 / self.shards, self.shard_of(process).0),
        }
    }

    /// The process with this name, if the grid has one.
    pub fn find(self, name: &str) -> Option<NodeId> {
        let below = |digits: &str, limit: u16| digits.parse().ok().filter(|&number| number < limit);
        let process = if let Some(number) = name.strip_prefix("router") {
            NodeId::router(below(number, self.routers)?)
        } else if let Some(number) = name.strip_prefix("spare") {
            NodeId::spare(below(number, self.spares)?)
        } else {
            let (set, shard) = name.strip_prefix('r')?.split_once('s')?;
            self.node(ReplicaId(below(set, self.replicas.into())? as u8), ShardId(below(shard, self.shards)?))
        };
        (self.name(process) == name).then_some(process)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_process_is_found_by_its_name_and_by_no_other() {
        let grid = Grid { replicas: 3, shards: 300, routers: 500, spares: 64 };
        assert_eq!(grid.processes().len(), 1_464);
        assert!(grid.processes().iter().all(|process| grid.find(&grid.name(process)) == Some(process)));
        for name in ["r3s0", "r0s300", "router500", "spare64", "r01s0", "router+1", "r0", ""] {
            assert_eq!(grid.find(name), None, "{name}");
        }
    }

    #[test]
    fn a_shard_knows_each_process_that_may_serve_it_by_one_number() {
        let grid = Grid { replicas: 3, shards: 21, routers: 2, spares: 9 };
        for shard in (0..40).map(ShardId) {
            let servers = grid.processes().filter(|process| grid.replica_id(process, shard).is_some());
            assert_eq!(grid.nodes_of(shard, grid.candidates(shard)), servers);
            for replica in grid.candidates(shard).iter() {
                let process = grid.node(replica.as_witness(), shard);
                assert_eq!(grid.replica_id(process, shard), Some(replica));
                assert_eq!(replica.process_name(shard), grid.name(process));
            }
            assert!(grid.spares_of(shard).len() >= Grid::POOL_SPARES.into());
            assert_eq!(grid.search_order(shard).into_iter().collect::<NodeSet>(), servers);
        }
    }

    #[test]
    fn a_child_has_no_home_nodes_and_is_looked_for_on_the_spares() {
        let (grid, child) = (Grid { replicas: 2, shards: 2, routers: 0, spares: 3 }, ShardId(2));
        assert_eq!(grid.home_nodes(child) | grid.nodes_of(child, grid.replica_ids()), NodeSet::EMPTY);
        assert_eq!(grid.nodes_of(child, grid.home_nodes_and_spares(child)), grid.spare_ids());
        assert_eq!(grid.search_order(child)[..3], [0, 1, 2].map(NodeId::spare));
        assert_eq!(grid.replica_id(NodeId::spare(0), ShardId(Grid::MAX_SHARDS as u16)), None);
    }
}
