//! An account's changes by time, a page at a time.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Instant;

use client::feed::{Change, FeedPosition};
use types::{AccountId, Slot, UnixTime};

use crate::entry::{Entry, Extent, Visited};
use crate::lookup::THREADS;
use crate::table::Filter;
use crate::{Coverage, Result, View};

/// A page ends after about this many runs, however few changes it has found, so that every call is bounded.
const RUNS_FOR_A_PAGE: usize = 256;

/// Which of an account's changes are wanted.
#[derive(Clone, Debug)]
pub struct Query {
    times: Range<UnixTime>,
    before: FeedPosition,
    limit: usize,
}

impl Query {
    /// At most `limit` changes, or 100, with times `from` one on and `until` just before another. `before` is the
    /// previous page's [`next`](Transactions::next).
    pub fn new(
        from: Option<UnixTime>,
        until: Option<UnixTime>,
        before: Option<FeedPosition>,
        limit: Option<usize>,
    ) -> Result<Self, &'static str> {
        Ok(Self {
            times: from.unwrap_or_default()..until.unwrap_or(UnixTime(u64::MAX)),
            before: before.unwrap_or(FeedPosition::start_of(Slot::NEVER)),
            limit: Some(limit.unwrap_or(100))
                .filter(|it| (1..=1_000).contains(it))
                .ok_or("it must be from 1 to 1000")?,
        })
    }
}

/// One page of an account's changes.
#[derive(Clone, Debug)]
pub struct Transactions {
    /// Newest first. There may be fewer than the limit, or none, although another page follows.
    pub changes: Vec<Change>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<FeedPosition>,
    /// What the archive had.
    pub coverage: Coverage,
}

impl View<'_> {
    /// One page of an account's changes, which says that it has this `coverage`.
    ///
    /// Runs have different shards, and so overlap. They are read by their last slots, and what has been found is sure to be the newest only
    /// as far as it lies after all that are left.
    pub fn transactions(
        &self,
        account: AccountId,
        query: &Query,
        coverage: Coverage,
    ) -> Result<Transactions> {
        let &Query { ref times, before, limit } = query;
        let is_wanted = |Extent { slots, times: span, .. }: &Extent| {
            FeedPosition::start_of(slots.0) < before && span.0 < times.end && times.start <= span.1
        };
        let mut runs = NewestFirst::new(self, is_wanted);
        let (began, mut changes, mut searched) = (Instant::now(), Vec::new(), 0);
        let next = loop {
            // Each wave waits for its slowest run, so a quiet account gets ever longer ones.
            let length = searched.clamp(THREADS, RUNS_FOR_A_PAGE / 2);
            let wave: Vec<_> = runs.by_ref().take(length).collect::<Result<_>>()?;
            searched += wave.len();
            let find = |run: &Entry| {
                // One more than fits tells whether another page follows.
                let (times, count, sieve) = (times.clone(), limit + 1, self.manifest.sieve(run));
                self.find_in_run(run, account, &Filter::Latest { before, times, count, sieve })
            };
            changes.extend(self.archive.in_parallel(&wave, find)?.into_iter().flatten());
            changes.sort_by_key(|change| Reverse(change.position));
            changes.truncate(limit + 1);
            let unread = runs.end().map(|last| FeedPosition::start_of(last.next()));
            let sure = changes.partition_point(|change| Some(change.position) >= unread);
            let is_spent = searched >= RUNS_FOR_A_PAGE || began.elapsed() >= self.archive.patience;
            if sure > limit {
                changes.truncate(limit);
                break changes.last().map(|last| last.position);
            } else if unread.is_none_or(|unread| is_spent && unread < before) {
                changes.truncate(sure);
                break unread;
            }
        };
        Ok(Transactions { changes, next, coverage })
    }
}

/// The runs that are wanted, by their last slots. Pages are read as they are reached.
pub(crate) struct NewestFirst<'a, F> {
    view: &'a View<'a>,
    is_wanted: F,
    /// The newest comes last.
    left: Vec<Entry>,
    visited: Visited,
}

impl<'a, F: Fn(&Extent) -> bool> NewestFirst<'a, F> {
    pub fn new(view: &'a View<'a>, is_wanted: F) -> Self {
        let mut runs = Self { view, is_wanted, left: Vec::new(), visited: Visited::default() };
        runs.add(&view.manifest.runs);
        runs
    }

    fn add(&mut self, entries: &[Entry]) {
        let is_wanted =
            |entry: &&Entry| (self.is_wanted)(&entry.extent) && !self.view.manifest.has_expired(entry);
        self.left.extend(entries.iter().filter(is_wanted).cloned());
        self.left.sort_by_key(|entry| entry.extent.slots.1);
    }

    /// The last slot of those that are left.
    fn end(&self) -> Option<Slot> {
        self.left.last().map(|entry| entry.extent.slots.1)
    }
}

impl<F: Fn(&Extent) -> bool> Iterator for NewestFirst<'_, F> {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Result<Entry>> {
        while let Some(page) = self.left.pop_if(|entry| entry.level() > 0) {
            match self.view.read_page(&page, &mut self.visited) {
                Ok(listed) => self.add(&listed),
                Err(error) => return Some(Err(error)),
            }
        }
        self.left.pop().map(Ok)
    }
}
