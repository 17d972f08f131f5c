//! Dividing the feed into runs, with no I/O and no clock but the ledger's.
//!
//! Changes stay in memory until they are published. Meanwhile each [`flush`](Batcher::flush) puts the newest in a
//! *recent* run, for lookups. A busy feed fills a file between two flushes, and then nothing is written twice.

use std::sync::Arc;
use std::time::Duration;

use client::feed::{Change, Progress};
use types::{Lineage, SECONDS_IN_A_DAY, Slot, UnixTime};

use crate::manifest::Span;

/// A recent run with fewer changes is written again with the next ones, which spares lookups a file.
const SMALL_RECORDS: usize = 1 << 15;

/// When a file is published.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// With this many changes. A file ends with a whole slot, so it may get a few more.
    pub records: usize,
    /// When its first change is this old.
    pub age: Duration,
}

impl Limits {
    /// How many changes the writer reads back into its memory at once. A forged file may claim any number.
    pub(super) fn most_to_read(self) -> usize {
        self.records.max(Self::default().records).saturating_mul(2)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { records: 2_000_000, age: Duration::from_secs(60) }
    }
}

/// One step for the archive: a run, unless nothing has changed, and how far the archive is complete with it.
#[derive(Debug)]
pub struct Batch {
    /// In the order of their slots. They begin with the first change of a recent run, or with a new one.
    pub(super) parts: Vec<Arc<Vec<Change>>>,
    pub(super) is_to_be_published: bool,
    pub(super) progress: Progress,
    /// By shard, which history that is. `None` leaves it as it was.
    pub(super) lineages: Option<Vec<Lineage>>,
    /// The slots in which a shard may have had another history, as far as this step has shown that.
    pub(super) given_up: Vec<Span<Slot>>,
}

/// What has come from the feed, and has yet to be published.
#[derive(Debug)]
pub struct Batcher {
    limits: Limits,
    /// These are in recent runs.
    flushed: Vec<Arc<Vec<Change>>>,
    /// Where in `flushed` the last run begins, if it is small. Otherwise the end.
    small_run: usize,
    unflushed: Vec<Change>,
    /// The ledger time of the first of all these.
    began: Option<UnixTime>,
    progress: Progress,
}

impl Batcher {
    /// Goes on from an archive that has these `recent` runs.
    pub(super) fn new(limits: Limits, recent: Vec<Vec<Change>>, progress: Progress) -> Self {
        let began = recent.iter().flatten().map(|change| change.time).min();
        let flushed: Vec<_> = recent.into_iter().map(Arc::new).collect();
        Self { limits, small_run: flushed.len(), flushed, unflushed: Vec::new(), began, progress }
    }

    /// Takes the feed's next changes, which are all up to `progress`. Returns the files that they complete.
    pub fn add(&mut self, changes: &[Change], progress: Progress) -> Vec<Batch> {
        let mut batches = Vec::new();
        for slot in changes.chunk_by(|one, next| one.position.slot == next.position.slot) {
            let time = slot[0].time;
            if self.began.is_some_and(|began| day_of(began) != day_of(time)) {
                batches.push(self.publish());
            }
            self.began.get_or_insert(time);
            self.unflushed.extend_from_slice(slot);
            self.progress = Progress { slot: slot[0].position.slot, time };
            if count(&self.flushed) + self.unflushed.len() >= self.limits.records {
                batches.push(self.publish());
            }
        }
        self.progress = self.progress.max(progress);
        batches
    }

    /// Makes all that has come visible to lookups.
    pub fn flush(&mut self) -> Batch {
        if self.began.is_some_and(|began| self.progress.time - began >= self.limits.age) {
            return self.publish();
        }
        let parts = if self.close_part() { self.flushed[self.small_run..].to_vec() } else { Vec::new() };
        if count(&parts) >= SMALL_RECORDS {
            self.small_run = self.flushed.len();
        }
        self.batch(parts, false)
    }

    /// Makes all that has come visible to queries too.
    pub fn publish(&mut self) -> Batch {
        self.close_part();
        (self.small_run, self.began) = (0, None);
        let parts = std::mem::take(&mut self.flushed);
        self.batch(parts, true)
    }

    fn batch(&self, parts: Vec<Arc<Vec<Change>>>, is_to_be_published: bool) -> Batch {
        Batch { parts, is_to_be_published, progress: self.progress, lineages: None, given_up: Vec::new() }
    }

    /// Returns whether anything was unflushed.
    fn close_part(&mut self) -> bool {
        if self.unflushed.is_empty() {
            return false;
        }
        // The next part is likely to be as long, and growing to that would copy it several times.
        let next = Vec::with_capacity(self.unflushed.len() + self.unflushed.len() / 16);
        self.flushed.push(Arc::new(std::mem::replace(&mut self.unflushed, next)));
        true
    }
}

fn count(parts: &[Arc<Vec<Change>>]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

fn day_of(time: UnixTime) -> u64 {
    time.millis() / 1_000 / u64::from(SECONDS_IN_A_DAY)
}
