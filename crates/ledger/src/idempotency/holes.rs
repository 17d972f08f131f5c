//! Forgetting IDs that are far ahead of ledger time.
//!
//! While a [gap](crate::Calendar::gap) is open, payments come with the wall clocks' time, which the horizon may not reach for hours. So if
//! memory is full and the horizon cannot move, the table forgets IDs that are *spent*: over a minute beyond ledger time, and either a retry
//! window behind the wall clocks or over a minute beyond them. It keeps their range as a *hole*, in which any ID is too old.
//!
//! Every forgotten ID is thus behind the horizon or in a hole, and no clock has a part in applying an ID at most once. A hole costs
//! nothing if ledger time jumps over it, as it does after an outage. After a false leap, ledger time comes to it in the end, and IDs
//! are refused for as long as it is wide. So holes are made only where IDs were.

use std::ops::Range;

use types::RequestId;

use super::IdempotencyTable;

/// Holes are joined if only spent time lies between them, and that is no more than this,
const LEAST_MILLIS_BETWEEN: u64 = 60_000;
/// or if more pairs than this could be joined. The nearest go first.
const MOST_APART: usize = 16;

/// No ID has a later time.
const END_OF_MILLIS: u64 = 1 << 48;

/// Unix milliseconds, in whole buckets. They are in order, and no two touch.
#[derive(Clone, Default, Hash)]
pub struct Holes(Vec<Range<u64>>);

impl Holes {
    pub fn as_slice(&self) -> &[Range<u64>] {
        &self.0
    }

    #[inline(always)]
    pub fn has(&self, millis: u64) -> bool {
        self.0.iter().any(|hole| hole.contains(&millis))
    }

    pub fn meets(&self, range: &Range<u64>) -> bool {
        self.0.iter().any(|hole| !common(hole, range).is_empty())
    }

    fn covers(&self, range: &Range<u64>) -> bool {
        range.is_empty() || self.0.iter().any(|hole| common(hole, range) == *range)
    }

    fn add(&mut self, mut new: Range<u64>) {
        let Range { start, end } = new;
        for hole in self.0.extract_if(.., |hole| hole.start <= end && start <= hole.end) {
            new = new.start.min(hole.start)..new.end.max(hole.end);
        }
        self.0.insert(self.0.partition_point(|hole| hole.start < new.start), new);
    }

    /// What lies between two holes that should be one.
    fn to_join(&self, spent: &[Range<u64>]) -> Option<Range<u64>> {
        let between = self.0.windows(2).map(|pair| pair[0].end..pair[1].start);
        let joinable = between.filter(|it| spent.iter().any(|spent| common(spent, it) == *it));
        let are_many = joinable.clone().count() > MOST_APART;
        let nearest = joinable.min_by_key(|it| it.end - it.start);
        nearest.filter(|it| are_many || it.end - it.start <= LEAST_MILLIS_BETWEEN)
    }
}

fn common(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// Where the IDs of one page lie, as a few ranges of Unix milliseconds. Gateways whose clocks are days apart may share a page, and
/// the days between their IDs must not become a hole.
#[derive(Clone, Copy, Default)]
pub struct Spans {
    /// The first millisecond and the last of each, in order. One more fits for a moment.
    all: [[u64; 2]; Self::MOST + 1],
    count: usize,
}

impl Spans {
    const MOST: usize = 4;

    pub fn add(&mut self, millis: u64) {
        let at = self.all[..self.count].partition_point(|&[_, last]| last < millis);
        if at < self.count && self.all[at][0] <= millis {
            return;
        }
        self.all.copy_within(at..self.count, at + 1);
        (self.all[at], self.count) = ([millis; 2], self.count + 1);
        if self.count > Self::MOST {
            let distance = |&at: &usize| self.all[at + 1][0] - self.all[at][1];
            let nearest = (0..Self::MOST).min_by_key(distance).expect("there are several");
            self.all[nearest + 1][0] = self.all[nearest][0];
            self.all.copy_within(nearest + 1.., nearest);
            self.count -= 1;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.all[..self.count].iter().map(|&[first, last]| first..last + 1)
    }
}

impl IdempotencyTable {
    pub fn holes(&self) -> &[Range<u64>] {
        self.holes.as_slice()
    }

    /// No ID that it has or has had is from after this millisecond, which is a minute beyond `now_millis` at least.
    pub fn newest_id_millis(&self, now_millis: u64) -> u64 {
        let newest = self.pages.newest_millis().max(self.holes().last().map_or(0, |hole| hole.end - 1));
        newest.max(now_millis + RequestId::MOST_MILLIS_AHEAD)
    }

    /// The whole buckets whose IDs are spent. There are none while slots tell the time.
    pub(super) fn spent(&self, now_millis: u64) -> [Range<u64>; 2] {
        let Some(wall) = self.wall_millis else { return Default::default() };
        let beyond = |millis: u64| self.buckets.end_of(millis + RequestId::MOST_MILLIS_AHEAD);
        let (far, kept) = (beyond(now_millis), wall.saturating_sub(self.retry_window_millis));
        [far..self.buckets.start_of(kept).max(far), beyond(wall).max(far)..u64::MAX]
    }

    /// For a table whose oldest page or bucket must stay. Returns whether it has forgotten anything.
    pub(super) fn forget_spent(&mut self, now_millis: u64) -> bool {
        // A page that ends in a hole may have IDs that only the horizon can take.
        let furthest = self.buckets.start_of(now_millis.saturating_sub(self.retry_window_millis));
        if !self.holes().is_empty() && furthest > self.horizon_millis() {
            self.move_horizon(furthest);
            return true;
        } else if self.forget_pages_in_holes() {
            return true;
        }
        let spent = self.spent(now_millis);
        let spans = spent.iter().flat_map(|it| self.pages.spans_of_full(it.clone()));
        let mut parts = spans.flat_map(|span| spent.each_ref().map(|it| common(it, &span)));
        let oldest = parts.find(|part| !self.holes.covers(part));
        drop(parts);
        let Some(oldest) = oldest else { return false };
        self.make_hole(oldest);
        while let Some(between) = self.holes.to_join(&spent) {
            self.make_hole(between);
        }
        true
    }

    /// Forgets these IDs, and the others of their buckets.
    pub fn make_hole(&mut self, Range { start, end }: Range<u64>) {
        if start.max(self.horizon_millis()) < end && end <= END_OF_MILLIS {
            let hole = self.buckets.start_of(start)..self.buckets.end_of(end - 1);
            self.buckets.forget(hole.clone());
            self.holes.change(|it| it.add(hole));
            self.forget_pages_in_holes();
        }
    }

    /// For a horizon that has moved.
    pub(super) fn end_passed_holes(&mut self) {
        let horizon = self.horizon_millis();
        if self.holes().first().is_some_and(|hole| hole.end <= horizon) {
            self.holes.change(|it| it.0.retain(|hole| hole.end > horizon));
        }
        self.forget_pages_in_holes();
    }

    /// Returns whether there were any.
    fn forget_pages_in_holes(&mut self) -> bool {
        let (holes, horizon, before) = (&*self.holes, self.horizon_millis(), self.pages.live_bytes());
        for hole in holes.as_slice() {
            self.pages.forget_if(hole.clone(), |span| holes.covers(&(span.start.max(horizon)..span.end)));
        }
        self.pages.live_bytes() < before
    }
}
