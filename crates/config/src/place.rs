//! Which processes fail together, as the protocol is told it, and where each keeps the folders of its members.

use std::path::PathBuf;

use types::{Digest, MemberId, NodeId, Place};

use crate::{Address, Cluster};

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

    /// Every member that `process` could be.
    pub fn possible_members(&self, process: NodeId) -> impl Iterator<Item = MemberId> + use<> {
        let grid = self.grid;
        let replicas =
            grid.shard_ids().filter_map(move |shard| Some((shard, grid.replica_id(process, shard)?)));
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
        let is_here = |address: &&Address| [host, machine].contains(&address.host());
        Place {
            machine: number(machine) as u32,
            host: number(host) as u32,
            zone: number(&config.zone) as u16,
            is_with_arbiter: !is_stand_in && self.arbiter.addresses().iter().all(is_here),
        }
    }

    /// The machine of the arbiter, or of each member of etcd, as [`Place`] numbers them. A clock counts once for each
    /// machine (Rule 5).
    pub fn arbiter_machines(&self) -> Vec<u32> {
        let names = self.arbiter.etcd().map(|etcd| etcd.members.iter().map(|member| &*member.name).collect());
        let machines = self.arbiter.addresses().into_iter().zip(names.unwrap_or(vec!["arbiter"]));
        let machines: Vec<_> = machines.map(|(address, name)| self.machine_at(address, name)).collect();
        // A shard that has only one machine, with the arbiter on it, could otherwise never serve.
        let is_beside = |process| machines.iter().all(|&it| it == self.place_of(process).machine);
        let is_confined =
            |shard| (self.grid.replicas_of(shard) | self.grid.spare_ids()).iter().all(is_beside);
        if self.grid.shard_ids().any(is_confined) {
            machines.iter().map(|it| !it).collect()
        } else {
            machines
        }
    }

    /// The machine of a process that is no node, and listens at `address`.
    fn machine_at(&self, address: &Address, name: &str) -> u32 {
        if address.is_loopback() {
            return number(name) as u32;
        }
        let is_there =
            |&process: &NodeId| self.node(process).addresses().any(|(_, it)| it.host() == address.host());
        let neighbour = (self.grid.nodes() | self.grid.spare_ids()).iter().find(is_there);
        neighbour.map_or(number(address.host()) as u32, |process| self.place_of(process).machine)
    }
}

fn number(name: &str) -> u64 {
    Digest::default().then(name.as_bytes()).0
}
