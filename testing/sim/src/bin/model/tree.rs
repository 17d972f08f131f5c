//! Every entry that was ever made. Each follows one other, so a whole log is named by its last entry, exactly
//! as a running digest names it.

use types::{Digest, Epoch, Point, ReplicaSet, Slot};

/// A log: the number of its last entry, counting from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u8);

impl Log {
    pub const EMPTY: Self = Self(0);

    /// The log that ends at a point which [`Tree::point`] gave out.
    pub fn at(point: Point) -> Self {
        Self(point.digest.0 as u8)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub follows: Log,
    pub epoch: Epoch,
    pub slot: Slot,
    /// The shard's members in that epoch.
    pub replicas: ReplicaSet,
    pub confirmed: ReplicaSet,
    pub was_applied: bool,
    /// Whether its command was sent after one with a later position had been answered.
    pub is_out_of_order: bool,
    /// Whether the operator was told that it may be lost, and no cut has since kept it.
    pub is_given_up: bool,
}

impl Entry {
    /// A sequencer answers a little later than this, if at all, so the promises are checked for more than they cover.
    pub fn is_answered(&self) -> bool {
        self.confirmed == self.replicas
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tree(Vec<Entry>);

impl Tree {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, entry: Entry) -> Log {
        self.0.push(entry);
        Log(self.0.len() as u8)
    }

    /// Each entry, and the log that it ends.
    pub fn iter(&self) -> impl Iterator<Item = (Log, &Entry)> + Clone {
        (1..).map(Log).zip(&self.0)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Log, &mut Entry)> {
        (1..).map(Log).zip(&mut self.0)
    }

    pub fn last_of(&self, log: Log) -> Option<&Entry> {
        self.0.get(usize::from(log.0).checked_sub(1)?)
    }

    pub fn last_of_mut(&mut self, log: Log) -> &mut Entry {
        &mut self.0[usize::from(log.0) - 1]
    }

    pub fn slot(&self, log: Log) -> Slot {
        self.last_of(log).map_or(Slot(0), |entry| entry.slot)
    }

    pub fn epoch(&self, log: Log) -> Epoch {
        self.last_of(log).map_or(Epoch(0), |entry| entry.epoch)
    }

    pub fn point(&self, log: Log) -> Point {
        Point { slot: self.slot(log), digest: Digest(log.0.into()) }
    }

    /// `log` and all its beginnings, longest first, down to the empty one.
    pub fn beginnings(&self, log: Log) -> impl Iterator<Item = Log> {
        std::iter::successors(Some(log), |&log| self.last_of(log).map(|entry| entry.follows))
    }

    pub fn begins_with(&self, log: Log, beginning: Log) -> bool {
        self.beginnings(log).any(|shorter| shorter == beginning)
    }

    /// As much of `log` as lies within `slot`.
    pub fn up_to(&self, log: Log, slot: Slot) -> Log {
        self.beginnings(log).find(|&shorter| self.slot(shorter) <= slot).unwrap_or(Log::EMPTY)
    }

    /// `log` up to and including its first entry after `slot`, if it has one.
    pub fn first_after(&self, log: Log, slot: Slot) -> Option<Log> {
        self.beginnings(log).take_while(|&shorter| self.slot(shorter) > slot).last()
    }
}
