//! Keeping each request on the disk once.
//!
//! Most of a page of the idempotency table repeats the log. So where the log is long enough, the page's file leaves that out, and
//! *rests* on the log. One rule keeps that safe: the log overwrites nothing that a file rests on. Nearly always the page is forgotten,
//! and its file removed, before the ring comes round. If not, as when traffic has thinned or a joiner still wants an old checkpoint,
//! the file is made whole first.

use std::collections::{BTreeMap, BTreeSet};

use ledger::PageSpan;
use storage::{Job, Log, LogPosition, LogRead, PartId};
use types::Slot;

use crate::context::Context;

/// Files are made whole once the ring is within this part of reaching them. A small ring must still have space for any entry.
const MARGIN_PART_OF_RING: u64 = 16;
const LEAST_MARGIN_BYTES: u64 = 64 << 20;
/// The most of the log that must be read for one page.
const MOST_BYTES_UNDER_PAGE: u64 = 8 << 20;
const JOBS_IN_FLIGHT: usize = 3;

/// The files that rest on a replica's log, whichever checkpoint they belong to.
pub struct RestingParts {
    /// By the position from which each needs the log.
    waiting: BTreeSet<(LogPosition, PartId)>,
    being_made_whole: BTreeMap<PartId, LogPosition>,
}

fn margin(log: &Log) -> u64 {
    (log.capacity() / MARGIN_PART_OF_RING).max(LEAST_MARGIN_BYTES).min(log.capacity() / 2)
}

impl RestingParts {
    pub fn new(parts: Vec<(LogPosition, PartId)>) -> Self {
        Self { waiting: parts.into_iter().collect(), being_made_whole: BTreeMap::new() }
    }

    /// The entries that a page of the checkpoint at `slot` should rest on, unless it is likely to outlast them. Its file stays
    /// for about `lag_bytes` of the log after the page is forgotten.
    pub fn plan(cx: &Context, log: &Log, page: PageSpan, slot: Slot, lag_bytes: u64) -> Option<LogRead> {
        let read = log.plan_read_of(*page.slots.start()..=slot.min(*page.slots.end()))?;
        let life_bytes = ((read.bytes() as f64 / page.share_of_table) as u64).saturating_add(lag_bytes);
        let laps = life_bytes.div_ceil(log.capacity() - margin(log));
        (read.bytes() <= MOST_BYTES_UNDER_PAGE && laps <= cx.config.tuning.resting_laps.into())
            .then_some(read)
    }

    pub fn add(&mut self, from: LogPosition, id: PartId) {
        self.waiting.insert((from, id));
    }

    pub fn all(&self) -> BTreeSet<PartId> {
        self.waiting.iter().map(|(_, id)| *id).chain(self.being_made_whole()).collect()
    }

    /// From where they need the log.
    pub fn oldest(&self) -> Option<LogPosition> {
        self.being_made_whole.values().copied().chain(self.waiting.first().map(|(from, _)| *from)).min()
    }

    /// How near the ring is to reaching one, from 0 at the margin to 1.
    pub fn pressure(&self, log: &Log) -> f64 {
        self.oldest().map_or(0.0, |from| (1.0 - log.room_before(from) as f64 / margin(log) as f64).max(0.0))
    }

    /// Those that may not be removed just now.
    pub fn being_made_whole(&self) -> impl ExactSizeIterator<Item = PartId> {
        self.being_made_whole.keys().copied()
    }

    /// Begins to make those whole that the ring will soon reach.
    pub fn make_way(&mut self, cx: &mut Context, log: &Log) {
        while self.being_made_whole.len() < JOBS_IN_FLIGHT
            && let Some(&(from, id)) =
                self.waiting.first().filter(|(it, _)| log.room_before(*it) < margin(log))
        {
            self.waiting.pop_first();
            self.being_made_whole.insert(id, from);
            cx.run(Job::MakeWhole(id));
        }
    }

    /// If that has failed, the log is of no more use to the file either.
    pub fn handle_made_whole(&mut self, id: PartId) {
        self.being_made_whole.remove(&id);
    }

    /// These files are durably whole, or nothing will read them again.
    pub fn forget(&mut self, files: &BTreeSet<PartId>) {
        self.waiting.retain(|(_, id)| !files.contains(id));
    }
}
