//! A machine's disk, which has a data folder for each part that its process may play (Rule 19).

use std::collections::BTreeMap;
use std::ops::Index;

use storage::{Disk, DiskSnapshot, MemoryDisk};
use types::{MemberId, NodeId, ShardId};

use crate::parameters::Parameters;

/// Every folder of one disk at one moment.
pub type Snapshot = BTreeMap<MemberId, DiskSnapshot>;

/// A folder that has not been made yet, or has been erased, is an empty one here.
pub struct Folders(BTreeMap<MemberId, MemoryDisk>);

impl Folders {
    pub fn new(parameters: &Parameters, process: NodeId, seed: u64) -> Self {
        let (grid, shards) = (parameters.grid, (0..parameters.most_shards() as u16).map(ShardId));
        let may_serve =
            |shard| grid.stands_by_for(process, shard) || (grid.is_child(shard) && process.is_spare());
        let shards = shards.filter(|&it| grid.spares > 0 && may_serve(it));
        let others = shards.flat_map(|shard| {
            let replica = grid.replica_id(process, shard).expect("it serves the shard");
            [replica, replica.as_witness()].map(|replica| MemberId { shard, replica })
        });
        let members = grid.home_member(process).into_iter().chain(others);
        Self(members.zip(0..).map(|(member, number)| (member, MemoryDisk::new(seed ^ number))).collect())
    }

    pub fn all(&self) -> impl Iterator<Item = &MemoryDisk> {
        self.0.values()
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.0.keys().copied()
    }

    /// The folders that a process finds when it starts.
    pub fn in_use(&self) -> Vec<MemberId> {
        let has_identity =
            |folder: &MemoryDisk| folder.list("").is_ok_and(|names| names.iter().any(|it| it == "identity"));
        self.members().filter(|&member| has_identity(&self[member])).collect()
    }

    pub fn snapshot(&self) -> Snapshot {
        self.0.iter().map(|(&member, folder)| (member, folder.snapshot())).collect()
    }

    pub fn restore(&self, past: &Snapshot) {
        self.0.iter().for_each(|(member, folder)| folder.restore(&past[member]));
    }

    pub fn wipe(&self) {
        self.all().for_each(MemoryDisk::wipe);
    }
}

impl Index<MemberId> for Folders {
    type Output = MemoryDisk;

    fn index(&self, member: MemberId) -> &MemoryDisk {
        self.0.get(&member).unwrap_or_else(|| panic!("this process can never be {member:?}"))
    }
}

/// A folder of its own with these contents, so that reading it changes nothing in the run.
pub fn copy_of(snapshot: &DiskSnapshot) -> MemoryDisk {
    let folder = MemoryDisk::new(0);
    folder.restore(snapshot);
    folder
}
