//! Which process plays which part, according to the arbiter. With spares, that changes during a run.

use std::collections::BTreeMap;

use types::{Configuration, Grid, MemberId, NodeId, NodeSet, ReplicaSet, ShardId, Slot};

use super::World;

/// The processes that one configuration names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Roles {
    pub shard: ShardId,
    /// The members that are replicas.
    pub replicas: NodeSet,
    pub witnesses: NodeSet,
    pub retired: NodeSet,
    /// Those that have a replica set's place, whether they are members or not.
    pub holders: NodeSet,
    pub recruits: NodeSet,
}

impl Roles {
    pub fn new(grid: Grid, configuration: &Configuration) -> Self {
        let (shard, members) = (configuration.shard, configuration.member_set());
        let processes = |ids: ReplicaSet| grid.nodes_of(shard, ids);
        Self {
            shard,
            replicas: processes(members.replicas()),
            witnesses: processes(members.witnesses()),
            retired: processes(configuration.relied_on() - members),
            holders: processes((0..grid.replicas).map(|set| configuration.holder_of(set)).collect()),
            recruits: processes(
                configuration.recruits.values().copied().collect::<ReplicaSet>()
                    | configuration.split_recruits(),
            ),
        }
    }

    pub fn members(&self) -> NodeSet {
        self.replicas | self.witnesses
    }

    pub fn all(&self) -> NodeSet {
        self.members() | self.retired | self.holders | self.recruits
    }

    /// Whether every place has its replica, and the shard needs nobody else.
    pub fn is_whole(&self) -> bool {
        self.replicas == self.holders && (self.witnesses | self.retired | self.recruits).is_empty()
    }
}

/// The name of a member's process, and the part that it plays unless that is its home replica.
pub fn name_of_member(grid: Grid, MemberId { shard, replica }: MemberId) -> String {
    let process = replica.process_name(shard);
    let part = if replica.is_witness() { "witness" } else { "replica" };
    match grid.shards {
        _ if replica.is_home() => process,
        1 if shard.0 == 0 => format!("{process} as {part}"),
        _ => format!("{process} as {part} of shard {}", shard.0),
    }
}

impl World {
    /// What the arbiter has for `shard`.
    pub fn configuration(&self, shard: ShardId) -> &Configuration {
        &self.arbiter.configurations[shard.index()]
    }

    /// The same for the shard of `node`.
    pub fn configuration_of(&self, node: NodeId) -> &Configuration {
        self.configuration(self.shard_of(node))
    }

    pub fn roles(&self, shard: ShardId) -> &Roles {
        &self.arbiter.roles[shard.index()]
    }

    /// The processes that have some role in any shard.
    pub fn in_any_shard(&self, role: impl Fn(&Roles) -> NodeSet) -> NodeSet {
        self.arbiter.roles.iter().fold(NodeSet::EMPTY, |found, roles| found | role(roles))
    }

    /// The replicas that are members, in all shards.
    pub fn members(&self) -> NodeSet {
        self.in_any_shard(|roles| roles.replicas)
    }

    /// The processes that have a replica's place. Until one is replaced, these are the grid's nodes.
    pub fn holders(&self) -> NodeSet {
        self.in_any_shard(|roles| roles.holders)
    }

    /// The processes that have a disk and no such place.
    pub fn standbys(&self) -> NodeSet {
        self.machines() - self.holders()
    }

    /// The processes that have a disk.
    pub fn machines(&self) -> NodeSet {
        self.grid().nodes() | self.grid().spare_ids()
    }

    /// The shard in which `node` has a replica's place or is recruited for one. Failing that, its home shard or the first.
    pub fn shard_of(&self, node: NodeId) -> ShardId {
        let home = self.grid().home_member(node).map_or(ShardId(0), |home| home.shard);
        let has_place = |roles: &&Roles| roles.holders.contains(node) || roles.recruits.contains(node);
        let mut roles = std::iter::once(self.roles(home)).chain(&self.arbiter.roles);
        roles.find(has_place).map_or(home, |roles| roles.shard)
    }

    /// Who `node` is as a replica of that shard.
    pub fn as_replica(&self, node: NodeId) -> MemberId {
        let shard = self.shard_of(node);
        MemberId { shard, replica: self.grid().replica_id(node, shard).expect("it has a disk") }
    }

    pub fn process_of(&self, member: MemberId) -> NodeId {
        self.grid().node(member.replica, member.shard)
    }

    /// The members of the shard of `node`, replicas and witnesses.
    pub fn members_with(&self, node: NodeId) -> NodeSet {
        self.roles(self.shard_of(node)).members()
    }

    /// Where each listed witness's stretch of the log begins.
    pub fn bases(&self) -> BTreeMap<MemberId, Slot> {
        let configurations = self.arbiter.configurations.iter();
        configurations
            .flat_map(|it| {
                it.bases.iter().map(|(&replica, &base)| (MemberId { shard: it.shard, replica }, base))
            })
            .collect()
    }

    pub fn are_shards_whole(&self) -> bool {
        self.arbiter.roles.iter().all(Roles::is_whole)
    }
}
