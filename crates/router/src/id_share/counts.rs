//! Counting the IDs that a shard may still have to keep.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use types::{IdRoom, Moment, Request, RequestId};

use crate::RouterConfig;

/// An ID is counted for so many whole periods after its own.
const PERIODS_IN_A_LIFE: u32 = 3;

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

/// The number of a span of time in which IDs are counted together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Period(u32);

impl Period {
    pub fn length(config: &RouterConfig) -> Duration {
        longest_life(config) / PERIODS_IN_A_LIFE
    }

    #[inline]
    pub fn at(now: Moment, config: &RouterConfig) -> Self {
        Self((u128::from(now.0) * u128::from(PERIODS_IN_A_LIFE) / longest_life(config).as_nanos()) as u32)
    }
}

/// A period's number and the bytes of its IDs, for each of the latest in turn. Only one thread at a time may add to it.
///
/// It gives them as a count of plain payments that would take as much.
#[derive(Debug, Default)]
pub struct Counts([(AtomicU32, AtomicU64); PERIODS_IN_A_LIFE as usize + 1]);

impl Counts {
    #[inline]
    pub fn add(&self, Period(now): Period, bytes: u64) {
        let (period, count) = &self.0[now as usize % self.0.len()];
        let earlier = if period.load(Relaxed) == now { count.load(Relaxed) } else { 0 };
        count.store(earlier.saturating_add(bytes), Relaxed);
        period.store(now, Relaxed);
    }

    /// The count of the period that was so many `ago`.
    pub fn in_period(&self, Period(now): Period, ago: u32) -> u64 {
        let Some(wanted) = now.checked_sub(ago) else { return 0 };
        let (period, count) = &self.0[wanted as usize % self.0.len()];
        if period.load(Relaxed) == wanted { count.load(Relaxed) / IdRoom::BYTES_FOR_AN_ID } else { 0 }
    }

    pub fn recent(&self, Period(now): Period) -> u64 {
        let recent =
            self.0.iter().filter(|(period, _)| now.saturating_sub(period.load(Relaxed)) <= PERIODS_IN_A_LIFE);
        recent.map(|(_, count)| count.load(Relaxed)).sum::<u64>() / IdRoom::BYTES_FOR_AN_ID
    }
}
