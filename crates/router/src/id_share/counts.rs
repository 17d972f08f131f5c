//! Counting the IDs that a shard may still have to keep.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use types::{IdRoom, Moment, Request, RequestId};

use crate::RouterConfig;

/// An ID is counted for so many whole periods after its own.
const PERIODS_IN_A_LIFE: u32 = 3;
/// What the shard still keeps is counted in finer steps. With whole periods, a steady sender would seem to have twice what it has, and
/// so more than a flood that has just begun.
const STEPS_IN_A_WINDOW: u64 = 16;
/// Early IDs are counted for the longest life, which has steps of its own.
const STEPS_IN_A_LIFE: u64 = 24;
const EARLY_CELLS: usize = STEPS_IN_A_LIFE as usize + 2;
/// An ID that is ahead by this part of the retry window is still timely for the ledger, which allows twice as much.
const TIMELY_PART: u64 = 64;
const BYTES_BITS: u32 = 40;
const MOST_BYTES: u64 = (1 << BYTES_BITS) - 1;

/// How long a shard may have to keep an ID, even one from the future.
pub fn longest_life(config: &RouterConfig) -> Duration {
    config.retry_window + Duration::from_millis(RequestId::MOST_MILLIS_AHEAD)
}

/// What a request's ID takes of the memory, and for how long.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    bytes: u64,
    /// What it counts for in a sender's pace. An ID from the future is kept longer, and so counts for more.
    pub weight: u64,
    /// How far it is ahead, if the shard may keep it in the pages of those from the future. Otherwise zero.
    early_by_millis: u64,
}

impl Footprint {
    /// `ledger_millis` is zero while the ledger's time is not known.
    #[inline(always)]
    pub fn of(request: &Request, ledger_millis: u64, config: &RouterConfig) -> Self {
        let (bytes, window) = (IdRoom::bytes_for(request), (config.retry_window.as_millis() as u64).max(1));
        let lead = request.id.millis().saturating_sub(ledger_millis).min(RequestId::MOST_MILLIS_AHEAD);
        Self {
            bytes,
            weight: if lead == 0 || ledger_millis == 0 { bytes } else { bytes + bytes * lead / window },
            early_by_millis: if lead > window / TIMELY_PART { lead } else { 0 },
        }
    }
}

/// A span of time in which IDs are counted together, and how far it has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub(super) number: u32,
    now: Moment,
    /// Until when the shard may keep an ID that comes now and is not ahead.
    kept_until: Moment,
    timely_step: u64,
    early_step: u64,
    early_step_nanos: u64,
    /// Rounded down.
    early_steps_in_a_window: usize,
}

impl Period {
    pub fn length(config: &RouterConfig) -> Duration {
        longest_life(config) / PERIODS_IN_A_LIFE
    }

    #[inline]
    pub fn at(now: Moment, config: &RouterConfig) -> Self {
        let (longest, window) =
            (longest_life(config).as_nanos() as u64, config.retry_window.as_nanos() as u64);
        // Rounded up, so that a life never reaches over more steps than there are cells.
        let timely_step_nanos = window.div_ceil(STEPS_IN_A_WINDOW).max(1);
        let early_step_nanos = longest.div_ceil(STEPS_IN_A_LIFE);
        Self {
            number: (u128::from(now.0) * u128::from(PERIODS_IN_A_LIFE) / u128::from(longest)) as u32,
            now,
            // The shard forgets whole pages and buckets, and so may keep an ID for a step longer.
            kept_until: now + Duration::from_nanos(window + timely_step_nanos),
            timely_step: now.0 / timely_step_nanos,
            early_step: now.0 / early_step_nanos,
            early_step_nanos,
            early_steps_in_a_window: (window / early_step_nanos) as usize,
        }
    }
}

/// What a sender has sent, and how much of that the shard may still keep. Only one thread at a time may add to it.
///
/// A router has one for each holder, thread and shard.
#[derive(Debug, Default)]
pub struct Sent {
    pub by_period: Counts,
    /// By the step in which they came. There is a cell for the step that has just begun, and one as the shard may be a step late.
    timely: [StepBytes; STEPS_IN_A_WINDOW as usize + 2],
    /// Likewise, and each with the moment until which the shard may keep the newest of them, as they may all share its page.
    early: [(StepBytes, AtomicU64); EARLY_CELLS],
}

impl Sent {
    #[inline(always)]
    pub fn add(&self, now: Period, Footprint { bytes, weight, early_by_millis }: Footprint) {
        self.by_period.add(now, weight);
        if early_by_millis > 0 {
            let lead = Duration::from_millis(early_by_millis);
            let (cell, until) = &self.early[now.early_step as usize % self.early.len()];
            until.store(until.load(Relaxed).max((now.kept_until + lead).0), Relaxed);
            cell.add(now.early_step, bytes);
        } else {
            self.timely[now.timely_step as usize % self.timely.len()].add(now.timely_step, bytes);
        }
    }

    /// Makes this, to which no thread adds yet, a copy of `other`.
    pub fn copy_from(&self, other: &Self) {
        let copy = |to: &AtomicU64, from: &AtomicU64| to.store(from.load(Relaxed), Relaxed);
        for (to, from) in self.by_period.0.iter().zip(&other.by_period.0) {
            to.0.store(from.0.load(Relaxed), Relaxed);
            copy(&to.1, &from.1);
        }
        self.timely.iter().zip(&other.timely).for_each(|(to, from)| copy(&to.0, &from.0));
        for (to, from) in self.early.iter().zip(&other.early) {
            copy(&to.0.0, &from.0.0);
            copy(&to.1, &from.1);
        }
    }

    /// As a count of plain payments that would take as much.
    pub fn kept(&self, now: Period) -> u64 {
        let steps = (0..=now.timely_step).rev().take(self.timely.len());
        let timely: u64 = steps.map(|step| self.timely[step as usize % self.timely.len()].of(step)).sum();
        (timely + self.early_bytes(now)) / IdRoom::BYTES_FOR_AN_ID
    }

    /// An early ID is needed until its own time is a retry window old. But one that is further ahead, and that came through another
    /// router, may keep its page for the longest life. Counting all for that long would make a steady sender with a fast clock seem to
    /// have far more than it has. So a sender is taken to have at least what it sent in the busiest window of that life: for a steady
    /// one that adds nothing, and a flood does not pass for a newcomer while its IDs may still be there.
    fn early_bytes(&self, now: Period) -> u64 {
        let (mut by_age, mut needed) = ([0; EARLY_CELLS], 0);
        for (bytes, step) in by_age.iter_mut().zip((0..=now.early_step).rev()) {
            let (cell, until) = &self.early[step as usize % self.early.len()];
            *bytes = cell.of(step);
            if *bytes > 0 {
                // They came in the course of a step, and go in the course of one. It may be a large part of a short window.
                let left = until.load(Relaxed).saturating_sub(now.now.0).min(now.early_step_nanos);
                needed += (u128::from(*bytes) * u128::from(left) / u128::from(now.early_step_nanos)) as u64;
            }
        }
        if now.early_steps_in_a_window == 0 || by_age == [0; EARLY_CELLS] {
            return needed;
        }
        by_age.windows(now.early_steps_in_a_window).map(|it| it.iter().sum()).fold(needed, u64::max)
    }

    pub fn is_empty(&self, now: Period) -> bool {
        self.by_period.recent(now) == 0 && self.kept(now) == 0
    }
}

/// The bytes of the IDs that came in one step: `step << BYTES_BITS | bytes`.
#[derive(Debug, Default)]
struct StepBytes(AtomicU64);

impl StepBytes {
    #[inline]
    fn add(&self, step: u64, bytes: u64) {
        self.0.store(step << BYTES_BITS | self.of(step).saturating_add(bytes).min(MOST_BYTES), Relaxed);
    }

    /// Nothing, if they are of another step.
    #[inline]
    fn of(&self, step: u64) -> u64 {
        let packed = self.0.load(Relaxed);
        if packed & !MOST_BYTES == step << BYTES_BITS { packed & MOST_BYTES } else { 0 }
    }
}

/// A period's number and the bytes of its IDs, for each of the latest in turn. Only one thread at a time may add to it.
///
/// It gives them as a count of plain payments that would take as much.
#[derive(Debug, Default)]
pub struct Counts([(AtomicU32, AtomicU64); PERIODS_IN_A_LIFE as usize + 1]);

impl Counts {
    #[inline]
    pub fn add(&self, Period { number: now, .. }: Period, bytes: u64) {
        let (period, count) = &self.0[now as usize % self.0.len()];
        let earlier = if period.load(Relaxed) == now { count.load(Relaxed) } else { 0 };
        count.store(earlier.saturating_add(bytes), Relaxed);
        period.store(now, Relaxed);
    }

    /// The count of the period that was so many `ago`.
    pub fn in_period(&self, Period { number: now, .. }: Period, ago: u32) -> u64 {
        let Some(wanted) = now.checked_sub(ago) else { return 0 };
        let (period, count) = &self.0[wanted as usize % self.0.len()];
        if period.load(Relaxed) == wanted { count.load(Relaxed) / IdRoom::BYTES_FOR_AN_ID } else { 0 }
    }

    pub fn recent(&self, Period { number: now, .. }: Period) -> u64 {
        let recent =
            self.0.iter().filter(|(period, _)| now.saturating_sub(period.load(Relaxed)) <= PERIODS_IN_A_LIFE);
        recent.map(|(_, count)| count.load(Relaxed)).sum::<u64>() / IdRoom::BYTES_FOR_AN_ID
    }
}
