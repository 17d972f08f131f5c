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

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The versions of the cluster file, in order. Each process takes up a later one at any time, or never.
    pub files: &'static [File],
    pub has_stranger: bool,
    /// Two processes that share a machine.
    pub pair: Option<(ReplicaId, ReplicaId)>,
    /// Processes that share a site, if the cluster has sites. Each of the others has one of its own.
    pub site: &'static [ReplicaId],
    /// The last epoch. A run begins in epoch 1, with every replica a member.
    pub epochs: u8,
    /// How often a process starts again.
    pub restarts: u8,
    /// How many disks may be emptied, or be given up.
    pub losses: u8,
    /// How many disks may go back.
    pub old_disks: u8,
    /// Whether the holder of a place may be overdue.
    pub replaces: bool,
    /// Whether the operator may give up a disk whose process runs on.
    pub gives_up: bool,
    /// Whether the operator may accept a loss while the old members run (Rule 20).
    pub accepts_loss: bool,
}

impl Bounds {
    /// The fewest epochs in which an accepted loss can fork the shard.
    pub const fn least(files: &'static [File]) -> Self {
        Self {
            files,
            has_stranger: false,
            pair: None,
            site: &[],
            epochs: 3,
            restarts: 0,
            losses: 0,
            old_disks: 0,
            replaces: false,
            gives_up: false,
            accepts_loss: true,
        }
    }

    /// For walks.
    pub const fn deep(files: &'static [File]) -> Self {
        Self { epochs: 30, restarts: 12, replaces: true, ..Self::least(files) }
    }

    /// Every process that some version of the file has.
    pub fn processes(&self) -> ReplicaSet {
        let stranger = ReplicaSet::only(STRANGER).filter(|_| self.has_stranger);
        self.files.iter().fold(stranger, |all, file| all | file.grid().home_nodes_and_spares(SHARD))
    }

    pub fn place(&self, node: ReplicaId) -> Place {
        let machine = |process| self.pair.filter(|pair| pair.1 == process).map_or(process, |pair| pair.0);
        let own = machine(node.as_replica());
        let zone = if self.site.contains(&own) { self.site[0] } else { own };
        Place { machine: own.0.into(), host: own.0.into(), zone: zone.0.into() }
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
        let Self { epochs, restarts, losses, old_disks, .. } = self;
        let files: Vec<_> = self.files.iter().map(|it| format!("{}+{}", it.replicas, it.spares)).collect();

        write!(f, "Rule 20, files of {}, {epochs} epochs, ", files.join(" to "))?;
        write!(f, "{restarts} restarts, {losses} lost disks, {old_disks} old disks")?;
        let options = [
            self.has_stranger.then(|| "another shard's node".to_owned()),
            self.pair.map(|(first, second)| format!("{} beside {}", name(second), name(first))),
            (!self.site.is_empty())
                .then(|| format!("a site of {}", names(self.site.iter().copied().collect()))),
            self.replaces.then(|| "replacement".to_owned()),
            self.gives_up.then(|| "give-up".to_owned()),
            self.accepts_loss.then(|| "accept-loss".to_owned()),
        ];
        options.into_iter().flatten().try_for_each(|option| write!(f, ", {option}"))
    }
}
