//! The cluster that a search of [`Changes`](super::Changes) runs on, and what may happen to it.

use std::fmt;

use types::{Grid, Place, ReplicaId, ReplicaSet};

use crate::model::SHARD;

/// A version of the cluster file. As in any real cluster, its `min_copies` is its number of replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct File {
    pub replicas: u8,
    pub spares: u8,
}

/// A file with so many replicas and spares.
pub const fn file(replicas: u8, spares: u8) -> File {
    File { replicas, spares }
}

impl File {
    pub fn grid(self) -> Grid {
        Grid { spares: self.spares.into(), ..Grid::new(self.replicas, 2) }
    }

    /// Whether a process with this file would talk with `node`.
    pub fn has(self, node: ReplicaId) -> bool {
        match node.as_replica() {
            STRANGER => true,
            process if process.is_home() => process.0 < self.replicas,
            process => process.0 - SPARE_0.0 < self.spares,
        }
    }
}

pub const REPLICA_1: ReplicaId = ReplicaId(1);
pub const SPARE_0: ReplicaId = ReplicaId(64);
pub const SPARE_1: ReplicaId = ReplicaId(65);
/// A node of another shard, which stands by although no cluster file names it as a spare.
pub const STRANGER: ReplicaId = ReplicaId(8);

/// What the operator does before giving up a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GiveUp {
    /// Its machine is turned off, and can come back only blank.
    TurnedOff,
    /// Nothing, but every process that has not read the arbiter since is frozen.
    Frozen,
    /// Nothing, so it may only be cut off.
    #[cfg_attr(not(test), expect(dead_code, reason = "it is a known issue, which a test shows"))]
    CutOff,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The versions of the cluster file, in order. Each process takes up a later one at any time, or never.
    pub files: &'static [File],
    pub has_stranger: bool,
    /// Two processes that share a machine.
    pub pair: Option<(ReplicaId, ReplicaId)>,
    /// The process whose disk and file may go back as part of the arbiter's failure.
    pub beside_arbiter: Option<ReplicaId>,
    /// Whether the cluster file gives that process a machine of its own all the same.
    pub hides_it: bool,
    /// The last epoch. A run begins in epoch 1, with every replica a member.
    pub epochs: u8,
    /// How often the arbiter starts again, with its own disk, an old one or none.
    pub starts: u8,
    /// How often a process starts again.
    pub restarts: u8,
    /// How many other disks may be emptied, or be given up.
    pub losses: u8,
    /// How many other disks may go back.
    pub old_disks: u8,
    /// Whether the holder of a place may be overdue.
    pub replaces: bool,
    pub gives_up: Option<GiveUp>,
    /// Whether the operator may accept a loss while the old members run (Rule 20).
    pub accepts_loss: bool,
}

impl Bounds {
    /// The fewest faults that can make an arbiter forget an answer.
    pub const fn least(files: &'static [File]) -> Self {
        Self {
            files,
            has_stranger: false,
            pair: None,
            beside_arbiter: None,
            hides_it: false,
            epochs: 2,
            starts: 1,
            restarts: 0,
            losses: 0,
            old_disks: 0,
            replaces: false,
            gives_up: None,
            accepts_loss: false,
        }
    }

    /// For walks.
    pub const fn deep(files: &'static [File]) -> Self {
        Self { epochs: 30, starts: 8, restarts: 12, replaces: true, ..Self::least(files) }
    }

    /// Every process that some version of the file has.
    pub fn processes(&self) -> ReplicaSet {
        let stranger = ReplicaSet::only(STRANGER).filter(|_| self.has_stranger);
        self.files.iter().fold(stranger, |all, file| all | file.grid().home_nodes_and_spares(SHARD))
    }

    pub fn place(&self, node: ReplicaId) -> Place {
        let machine = |process| self.pair.filter(|pair| pair.1 == process).map_or(process, |pair| pair.0);
        let own = machine(node.as_replica());
        let is_with_arbiter = self.beside_arbiter.map(machine) == Some(own) && !self.hides_it;
        Place { machine: own.0.into(), host: own.0.into(), zone: own.0.into(), is_with_arbiter }
    }
}

pub fn name(node: ReplicaId) -> String {
    let process = node.as_replica().process_name(SHARD);
    if node.is_witness() { format!("{process}/w") } else { process }
}

pub fn names(nodes: ReplicaSet) -> String {
    nodes.iter().map(name).collect::<Vec<_>>().join(" ")
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epochs, starts, restarts, losses, old_disks, .. } = self;
        let files: Vec<_> = self.files.iter().map(|it| format!("{}+{}", it.replicas, it.spares)).collect();
        let (rule, files) = (if self.accepts_loss { 20 } else { 21 }, files.join(" to "));
        write!(f, "Rule {rule}, files of {files}, {epochs} epochs, {starts} starts of the arbiter, ")?;
        write!(f, "{restarts} restarts, {losses} lost disks, {old_disks} old disks")?;
        let hidden = if self.hides_it { " unsaid" } else { "" };
        let options = [
            self.has_stranger.then(|| "another shard's node".to_owned()),
            self.pair.map(|(first, second)| format!("{} beside {}", name(second), name(first))),
            self.beside_arbiter.map(|it| format!("{} beside the arbiter{hidden}", name(it))),
            self.replaces.then(|| "replacement".to_owned()),
            self.gives_up.map(|how| format!("give-up ({how:?})")),
        ];
        options.into_iter().flatten().try_for_each(|option| write!(f, ", {option}"))
    }
}
