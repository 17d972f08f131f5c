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
const STEPS_IN_A_LIFE: u32 = 24;
/// An ID that is ahead by this part of the retry window is still timely for the ledger, which allows twice as much.
const TIMELY_PART: u64 = 64;
const BYTES_BITS: u32 = 40;
const MOST_BYTES: u64 = (1 << BYTES_BITS) - 1;

/// How long a shard may have to keep an ID, even one from the future.
pub fn longest_life(config: &RouterConfig) -> Duration {
    config.retry_window + Duration::from_millis(RequestId::MOST_MILLIS_AHEAD)
}

/// How much of the memory `request` counts for. An ID from the future is kept longer, and so counts for more.
///
/// `ledger_millis` is zero while the ledger's time is not known.
#[inline]
pub fn bytes_to_count(request: &Request, ledger_millis: u64, config: &RouterConfig) -> u64 {
    let (bytes, lead) = (IdRoom::bytes_for(request), request.id.millis().saturating_sub(ledger_millis));
    if lead == 0 || ledger_millis == 0 {
        return bytes;
    }
    bytes + bytes * lead.min(RequestId::MOST_MILLIS_AHEAD) / (config.retry_window.as_millis() as u64).max(1)
}

/// Whether the shard may keep the ID of `request` among those from the future, whose pages stay for the longest life.
#[inline]
pub fn may_be_early(request: &Request, ledger_millis: u64, config: &RouterConfig) -> bool {
    request.id.millis() > ledger_millis + config.retry_window.as_millis() as u64 / TIMELY_PART
}

/// A span of time in which IDs are counted together, and how far it has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Period {
    pub(super) number: u32,
    step: u64,
    /// The last step in which the shard may keep an ID that comes now, if that is timely and if it is early.
    last_steps: [u64; 2],
}

impl Period {
    pub fn length(config: &RouterConfig) -> Duration {
        longest_life(config) / PERIODS_IN_A_LIFE
    }

    #[inline]
    pub fn at(now: Moment, config: &RouterConfig) -> Self {
        let longest = longest_life(config);
        // Rounded up, so that a life never reaches over more steps than there are cells.
        let step = (longest.as_nanos() as u64).div_ceil(STEPS_IN_A_LIFE.into());
        let step_of = |moment: Moment| moment.0 / step;
        Self {
            number: (u128::from(now.0) * u128::from(PERIODS_IN_A_LIFE) / longest.as_nanos()) as u32,
            step: step_of(now),
            // The shard forgets whole pages and buckets, and so may keep an ID for a step longer.
            last_steps: [config.retry_window, longest].map(|life| step_of(now + life) + 1),
        }
    }
}

/// What a sender has sent, and how much of that the shard may still keep. Only one thread at a time may add to it.
#[derive(Debug, Default)]
pub struct Sent {
    pub by_period: Counts,
    /// By the last step in which they may be kept: `step << BYTES_BITS | bytes`. A router has one for each holder, thread and shard.
    kept: [AtomicU64; STEPS_IN_A_LIFE as usize + 2],
}

impl Sent {
    #[inline]
    pub fn add(&self, now: Period, bytes: u64, is_early: bool) {
        self.by_period.add(now, bytes);
        let last = now.last_steps[usize::from(is_early)];
        let cell = &self.kept[last as usize % self.kept.len()];
        let earlier = bytes_until(last, cell);
        cell.store(last << BYTES_BITS | earlier.saturating_add(bytes).min(MOST_BYTES), Relaxed);
    }

    /// As a count of plain payments that would take as much.
    pub fn kept(&self, now: Period) -> u64 {
        let of_step = |step| bytes_until(step, &self.kept[step as usize % self.kept.len()]);
        (now.step..now.step + self.kept.len() as u64).map(of_step).sum::<u64>() / IdRoom::BYTES_FOR_AN_ID
    }

    pub fn is_empty(&self, now: Period) -> bool {
        self.by_period.recent(now) == 0 && self.kept(now) == 0
    }
}

/// What a `cell` has, unless that is of another step than the `last`.
#[inline]
fn bytes_until(last: u64, cell: &AtomicU64) -> u64 {
    let packed = cell.load(Relaxed);
    if packed & !MOST_BYTES == last << BYTES_BITS { packed & MOST_BYTES } else { 0 }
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
