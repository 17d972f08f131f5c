//! The digests of results that a log keeps beside its entries, until a committed entry records them (Rule 4).
//!
//! A pledge is written in its entry's batch or a later one, and a trim voids it with its entry. It is no part of the log's digest,
//! so two copies of one log may have different pledges.

use std::collections::VecDeque;

use types::{Decided, Entry, Slot};

/// Oldest first.
#[derive(Debug, Default)]
pub(super) struct Pledges {
    live: VecDeque<Decided>,
    /// Those up to this slot are in a batch.
    written: Slot,
}

impl Pledges {
    pub fn add(&mut self, pledges: impl IntoIterator<Item = Decided>) {
        for pledge in pledges {
            if pledge.slot > self.last() {
                self.live.push_back(pledge);
            }
        }
    }

    /// The slot of the last one, even if that has been recorded.
    pub fn last(&self) -> Slot {
        self.live.back().map_or(self.written, |it| it.slot)
    }

    pub fn written(&self) -> Slot {
        self.written
    }

    pub fn after(&self, slot: Slot) -> impl ExactSizeIterator<Item = Decided> {
        self.live.range(self.live.partition_point(|it| it.slot <= slot)..).copied()
    }

    pub fn unwritten(&self) -> usize {
        self.after(self.written).len()
    }

    /// Those for the next batch.
    pub fn write(&mut self) -> Vec<Decided> {
        let pledges = self.after(self.written).collect();
        self.written = self.last();
        pledges
    }

    pub fn trim(&mut self, keep: Slot) {
        while self.live.pop_back_if(|it| it.slot > keep).is_some() {}
        self.written = self.written.min(keep);
    }

    pub fn forget_recorded_by(&mut self, committed: &Entry) {
        let recorded = committed.recorded().last().map_or(Slot(0), |it| it.slot);
        while self.live.pop_front_if(|it| it.slot <= recorded).is_some() {}
    }
}
