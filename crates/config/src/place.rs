//! Which processes fail together, as the protocol is told it, and where each keeps the folders of its members.

use std::path::PathBuf;

use types::{Digest, Grid, MemberId, NodeId, Place, ShardId};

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
