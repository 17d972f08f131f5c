//! What the arbiter has on its disk, which may go back, and whether it is in doubt of that (Rule 21).

use rand::seq::IndexedRandom;
use types::{ArbiterReply, ArbiterRequest, Configuration, Doubt, MachineTime, ShardId};

use super::{Roles, World};
use crate::Trace;
use crate::failure::{Halt, Step, demand};

type Disk = Vec<Option<Configuration>>;

pub struct ArbiterMemory {
    disk: Disk,
    doubts: Vec<Option<Doubt>>,
    starts: u64,
    /// Every earlier state of the disk, oldest first.
    pasts: Vec<Disk>,
    saved: Disk,
    /// Whether the disk has gone back since the arbiter was last sure of every shard.
    is_harmed: bool,
    pub was_ever_harmed: bool,
    /// Whether a shard has gone on without a configuration that was stored, and never answered.
    pub has_dropped_an_epoch: bool,
}

/// What an arbiter finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ArbiterDisk {
    Intact,
    /// As it was at `save-arbiter`.
    Saved,
    /// As it was at any earlier time.
    Old,
    Empty,
}

impl ArbiterMemory {
    pub fn new(configurations: &[Configuration]) -> Self {
        let disk: Disk = configurations.iter().cloned().map(Some).collect();
        Self {
            doubts: vec![Some(Doubt([0; 8])); disk.len()],
            starts: 0,
            pasts: vec![disk.clone()],
            saved: disk.clone(),
            disk,
            is_harmed: false,
            was_ever_harmed: false,
            has_dropped_an_epoch: false,
        }
    }

    pub fn is_harmed(&self) -> bool {
        self.is_harmed
    }

    pub fn has_configuration(&self, shard: ShardId) -> bool {
        self.disk[shard.index()].is_some()
    }

    /// Returns the configuration that `request` has put in place, if any.
    pub fn decide<'a>(&mut self, request: &'a ArbiterRequest, is_full: bool) -> Option<&'a Configuration> {
        let shard = request.shard().index();
        let stored = self.disk[shard].as_ref();
        let new = match request {
            ArbiterRequest::Read(_) => None,
            ArbiterRequest::Swap(next) => {
                (self.doubts[shard].is_none() && next.succeeds(stored?)).then_some(next)
            }
            ArbiterRequest::CatchUp(ended, newest) => (self.doubts[shard] == Some(*ended)
                && stored.is_none_or(|it| it.epoch <= newest.epoch))
            .then_some(newest),
        }
        .filter(|&new| !is_full || Some(new) == stored)?;
        // A large cluster has many pasts, each of many shards.
        if self.pasts.len() * self.disk.len() < 1_024 {
            self.pasts.push(self.disk.clone());
        }
        (self.disk[shard], self.doubts[shard]) = (Some(new.clone()), None);
        self.is_harmed &= self.doubts.iter().any(Option::is_some);
        Some(new)
    }

    pub fn reply(&self, shard: ShardId, clocks: Vec<MachineTime>, is_full: bool) -> ArbiterReply {
        let (configuration, doubt) = (self.disk[shard.index()].clone(), self.doubts[shard.index()]);
        match (configuration, doubt) {
            (stored, Some(doubt)) => ArbiterReply::InDoubt { doubt, stored, clocks },
            (Some(configuration), None) => ArbiterReply::Current { configuration, clocks, is_full },
            (None, None) => ArbiterReply::Unreachable,
        }
    }
}

impl World {
    /// What `recover rebuild-configuration` does for a cluster that has never run.
    pub fn end_first_doubt(&mut self) {
        self.arbiter.memory.doubts.fill(None);
    }

    pub fn save_arbiter(&mut self) {
        self.arbiter.memory.saved = self.arbiter.memory.disk.clone();
    }

    pub fn restart_arbiter(&mut self, disk: ArbiterDisk) {
        self.say(Trace::Events, format_args!("ARBITER: restarts with its disk {disk:?}"));
        let memory = &mut self.arbiter.memory;
        match disk {
            ArbiterDisk::Intact => {}
            ArbiterDisk::Saved => memory.disk = memory.saved.clone(),
            ArbiterDisk::Old => memory.disk = memory.pasts.choose(&mut self.rng).expect("it began").clone(),
            ArbiterDisk::Empty => memory.disk.fill(None),
        }
        memory.is_harmed |= disk != ArbiterDisk::Intact;
        memory.was_ever_harmed |= memory.is_harmed;
        memory.starts += 1;
        memory.doubts.fill(Some(Doubt(memory.starts.to_le_bytes())));
    }

    /// The arbiter is sure of `new`. That may go back behind an epoch that it had stored, but only if that has answered nothing.
    pub(super) fn follow_arbiter(&mut self, new: &Configuration) -> Step {
        let (shard, newest) = (new.shard.index(), self.configuration(new.shard));
        if new == newest {
            return Ok(());
        }
        if new.epoch == newest.epoch.next() && new.succeeds(newest) {
            return self.store_configuration(new.clone());
        }
        let has_answered = self.checker.copies[shard].has_answered_after(new.epoch);
        demand!(
            !has_answered,
            Membership,
            "the arbiter has gone back to epoch {}, although a later one has answered",
            new.epoch
        );
        // A node that has adopted the dropped epoch stops for an operator, whom only a script has.
        if !newest.succeeds(new) || !self.is_scripted {
            return Err(Halt::BeyondAssumption);
        }
        self.say(Trace::Events, format_args!("ARBITER: back to {}", self.describe_configuration(new)));
        self.checker.forget_after(new);
        self.arbiter.roles[shard] = Roles::new(self.grid(), new);
        self.arbiter.configurations[shard] = new.clone();
        self.arbiter.memory.has_dropped_an_epoch = true;
        Ok(())
    }
}
