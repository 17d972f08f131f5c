//! Faults that destroy data, and the assumption that they must respect.
//!
//! The promises hold as long as some replica of each shard in the last epoch keeps a good disk. So a disk is harmed
//! only while a peer's is good. It then counts as bad until a process that started later has been admitted,
//! since only recovery reads everything. That is not quite enough: the good peer may be evicted afterward,
//! by a swap that is already on its way. A run in which the last good replica slips away like that ends there.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use storage::{DiskSnapshot, Done, FileKind, Job, MemoryDisk, Recovery};
use types::{NodeId, NodeSet, Slot};

use super::World;
use crate::Trace;
use crate::failure::{Halt, Step};
use crate::fault::Fault;

const SNAPSHOTS_KEPT: usize = 8;

/// A disk's past.
#[derive(Default)]
pub struct Wear {
    /// When it was first and last harmed since it was known to be good.
    harmed: Option<(Duration, Duration)>,
    /// Whether it ever was. If not, a node that finds damage is wrong.
    pub was_ever_harmed: bool,
    /// Oldest first.
    snapshots: Vec<DiskSnapshot>,
}

impl Wear {
    /// The process that `started` then has become a member.
    pub fn note_admitted(&mut self, started: Duration) {
        // It has the whole log in memory, so only harm done since it started still counts.
        self.harmed = self
            .harmed
            .filter(|(_, last)| *last > started)
            .map(|(first, last)| (if first > started { first } else { last }, last));
    }
}

impl World {
    /// The members of the same shard as `node`, itself included.
    pub fn member_replicas(&self, node: NodeId) -> NodeSet {
        self.members_of(self.grid().shard_of(node))
    }

    /// Whether a peer in the last epoch has a good disk.
    pub(super) fn may_harm(&self, node: NodeId) -> bool {
        self.member_replicas(node)
            .without(node)
            .iter()
            .any(|replica| self.hosts[replica].wear.harmed.is_none())
    }

    /// Whether the shard could do without `node`'s memory.
    pub(super) fn may_crash(&self, node: NodeId) -> bool {
        let wear = &self.hosts[node].wear;
        wear.harmed.is_none() || !self.member_replicas(node).contains(node) || self.may_harm(node)
    }

    /// Ends the run if a shard's log is neither on a good disk of its last epoch nor in such a replica's memory.
    pub(super) fn check_assumption(&self) -> Step {
        let has_log = |replica: NodeId| {
            let host = &self.hosts[replica];
            host.wear
                .harmed
                .is_none_or(|(first, _)| host.process.as_ref().is_some_and(|it| it.started < first))
        };
        let is_safe = |member| self.member_replicas(member).iter().any(has_log);
        if self.members().iter().all(is_safe) { Ok(()) } else { Err(Halt::BeyondAssumption) }
    }

    /// The disk itself, for a scenario that harms it in a way of its own.
    pub fn disk(&self, node: NodeId) -> &MemoryDisk {
        &self.hosts[node].disk
    }

    /// Remembers the disk as it is, to roll it back to.
    pub fn photograph_disk(&mut self, node: NodeId) {
        let host = &mut self.hosts[node];
        if host.wear.snapshots.len() == SNAPSHOTS_KEPT {
            host.wear.snapshots.remove(self.rng.random_range(0..SNAPSHOTS_KEPT));
        }
        host.wear.snapshots.push(host.disk.snapshot());
    }

    /// Harms the disk, and counts it as bad. For a wipe or a rollback the process must be down.
    pub(super) fn harm(&mut self, node: NodeId, fault: Fault) {
        let kind = self.rng.weighted(&[
            (4, FileKind::Log),
            (3, FileKind::Part),
            (1, FileKind::Manifest),
            (1, FileKind::Identity),
        ]);
        self.say_of(Trace::Events, node, format_args!("HARMED: {fault:?} ({kind:?})"));
        let host = &mut self.hosts[node];
        let first = host.wear.harmed.map_or(self.now, |(first, _)| first);
        (host.wear.harmed, host.wear.was_ever_harmed) = (Some((first, self.now)), true);
        match fault {
            Fault::Corruption => drop(host.disk.flip_bit(kind)),
            // Nothing but a restart would ever miss the log of a process that has it open.
            Fault::LostFile if kind == FileKind::Log && host.process.is_some() => {}
            Fault::LostFile => drop(host.disk.remove_file(kind)),
            Fault::Rollback if let Some(past) = host.wear.snapshots.choose(&mut self.rng) => {
                host.disk.restore(past)
            }
            _ => host.disk.wipe(),
        }
        if self.parameters.tuning.feed_bytes > 0 && matches!(fault, Fault::Corruption | Fault::LostFile) {
            self.harm_feed(node);
        }
    }

    /// Flips a bit in a file of the node's feed, or loses the file. No answer rests on those files.
    pub(super) fn harm_feed(&mut self, node: NodeId) {
        let loses_file = self.rng.one_in(4);
        self.say_of(Trace::Events, node, format_args!("HARMED: the feed (a file is lost: {loses_file})"));
        let host = &mut self.hosts[node];
        host.wear.was_ever_harmed = true;
        _ = if loses_file {
            host.disk.remove_file(FileKind::Feed)
        } else {
            host.disk.flip_bit(FileKind::Feed)
        };
    }

    /// Harms the disk of a node that is down, in a way that the node can tell, whatever the assumption says.
    pub fn ruin_disk(&mut self, node: NodeId) {
        let kind = self.rng.weighted(&[(6, FileKind::Log), (1, FileKind::Part), (1, FileKind::Manifest)]);
        let fault = self.rng.weighted(&[
            (4, Fault::Corruption),
            (1, Fault::LostFile),
            (1, Fault::Wipe),
            (2, Fault::Rollback),
        ]);
        self.say_of(Trace::Events, node, format_args!("RUINED: {fault:?} ({kind:?})"));
        self.hosts[node].wear.was_ever_harmed = true;
        let host = &self.hosts[node];
        let cut = self.configuration_of(node).last_cut().slot;
        let is_ruined = match fault {
            Fault::Corruption => host.disk.flip_bit(kind),
            Fault::LostFile => host.disk.remove_file(kind),
            Fault::Rollback => {
                let past = host
                    .wear
                    .snapshots
                    .iter()
                    .rfind(|past| self.end_of_log(node, past).is_none_or(|end| end < cut));
                past.map(|past| host.disk.restore(past)).is_some()
            }
            _ => false,
        };
        if !is_ruined {
            host.disk.wipe();
        }
    }

    /// Whether the node could come back from its own disk, if it stopped now.
    pub fn could_recover(&self, node: NodeId) -> bool {
        self.end_of_log(node, &self.hosts[node].disk.snapshot()).is_some()
    }

    /// `None` if the disk is blank or damaged.
    fn end_of_log(&self, node: NodeId, snapshot: &DiskSnapshot) -> Option<Slot> {
        let disk = MemoryDisk::new(0);
        disk.restore(snapshot);
        match self.open_store(node, disk).and_then(|store| store.run(Job::Recover)) {
            Ok(Done::Recovered(Recovery::Intact(recovered))) => Some(recovered.log.end().slot),
            _ => None,
        }
    }
}
