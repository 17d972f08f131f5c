//! Which processes fail together, as the protocol is told it, and where each keeps the folders of its members.

use std::collections::BTreeMap;
use std::path::PathBuf;

use types::{Digest, Grid, MemberId, NodeId, NodeSet, Place, ShardId};

use crate::{Cluster, VoterConfig};

/// Where in its `data_dir` a process keeps every member but its home replica.
pub const MEMBERS_FOLDER: &str = "members";

impl Cluster {
    /// The folder of `member` in the `data_dir` of `process`. A node's home replica has that folder itself, and every other
    /// member one such as `members/s3-witness`.
    pub fn folder_of(&self, process: NodeId, member: MemberId) -> PathBuf {
        let data_dir = &self.node(process).data_dir;
        if self.grid.home_member(process) == Some(member) {
            return data_dir.clone();
        }
        let part = if member.replica.is_witness() { "witness" } else { "replica" };
        data_dir.join(format!("{MEMBERS_FOLDER}/s{}-{part}", member.shard.0))
    }

    /// Every member that `process` could be, in the first shards or in any child.
    pub fn possible_members(&self, process: NodeId) -> impl Iterator<Item = MemberId> + use<> {
        let grid = self.grid;
        let shards = (0..Grid::MAX_SHARDS as u16).map(ShardId);
        let replicas = shards.filter_map(move |shard| Some((shard, grid.replica_id(process, shard)?)));
        replicas.flat_map(|(shard, id)| [id, id.as_witness()].map(|replica| MemberId { shard, replica }))
    }

    /// Where `process` runs.
    ///
    /// Each process works this out once, from the file as it was then. So the numbers are hashes of names, which no later
    /// change to the file disturbs, and hosts are compared as they are written, since name servers may disagree.
    pub fn place_of(&self, process: NodeId) -> Place {
        let config = self.node(process);
        let (host, is_stand_in) = (config.frames.host(), config.frames.is_loopback());
        // On loopback there is only one machine, and each process stands in for one of its own.
        let machine = config.machine.as_deref().unwrap_or(if is_stand_in { &config.name } else { host });
        Place {
            machine: number(machine) as u32,
            host: number(host) as u32,
            zone: number(&config.zone) as u16,
        }
    }

    /// The same for one of the `nodes` of a process. Even on loopback, these fail together.
    pub fn place_among(&self, nodes: NodeSet, node: NodeId) -> Place {
        Place { machine: self.place_of(nodes.iter().next().unwrap_or(node)).machine, ..self.place_of(node) }
    }

    /// Whether two nodes can run in one process. Of one replica set they are of different shards, and on one machine the protocol
    /// makes neither a witness or a recruit beside the other.
    pub fn may_be_neighbours(&self, first: NodeId, second: NodeId) -> bool {
        let home = |node: NodeId| {
            let config = self.node(node);
            let host = (!config.frames.is_loopback()).then(|| config.frames.host());
            node.is_node()
                .then(|| (self.grid.replica_of(node), config.machine.as_deref().or(host), &config.zone))
        };
        first == second || home(first).is_some_and(|it| Some(it) == home(second))
    }

    /// All nodes, by the process that they share unless the operator wants one for each: those of a replica set on one host.
    pub fn neighbourhoods(&self) -> Vec<NodeSet> {
        let mut by_host = BTreeMap::<_, Vec<NodeSet>>::new();
        for node in self.grid.nodes().iter() {
            let processes =
                by_host.entry((self.grid.replica_of(node), self.node(node).frames.host())).or_default();
            let fits = |nodes: &&mut NodeSet| {
                nodes.len() < Grid::MAX_NEIGHBOURS && nodes.iter().all(|it| self.may_be_neighbours(it, node))
            };
            match processes.iter_mut().find(fits) {
                Some(nodes) => *nodes = nodes.with(node),
                None => processes.push(NodeSet::only(node)),
            }
        }
        let mut all: Vec<_> = by_host.into_values().flatten().collect();
        all.sort_by_key(|nodes| nodes.iter().next());
        all
    }

    /// The machine of `voter`, as [`Place`] numbers them. A clock counts once for each machine (Rule 5).
    pub fn voter_machine(&self, voter: &VoterConfig) -> u32 {
        let machine = machine_of(voter);
        // A shard that has only one machine, with every voter on it, could otherwise never serve.
        let is_beside = |process| self.place_of(process).machine == machine;
        let is_confined = |shard| (self.grid.home_nodes(shard) | self.grid.spare_ids()).iter().all(is_beside);
        let are_together = self.voters.iter().all(|it| machine_of(it) == machine);
        if are_together && self.grid.first_shards().any(is_confined) { !machine } else { machine }
    }
}

fn machine_of(VoterConfig { machine, address, name, .. }: &VoterConfig) -> u32 {
    number(machine.as_deref().unwrap_or(if address.is_loopback() { name } else { address.host() })) as u32
}

fn number(name: &str) -> u64 {
    Digest::default().then(name.as_bytes()).0
}
