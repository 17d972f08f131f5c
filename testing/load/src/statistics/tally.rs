//! The counts and latencies of one span of time, and the figures that come of them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::TICK;
use super::latencies::Latencies;

const WINDOW_SECONDS: usize = 10;

/// What became of the requests that were due in some span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    /// Requests that were due.
    pub offered_per_s: f64,
    /// Those that were decided, sooner or later.
    pub decided_per_s: f64,
    /// Authorizations among them that were answered `ok`, retries included.
    pub approved_per_s: f64,
    /// Decided answers that *arrived* in the span, whenever they were due. A stall shows here as a gap.
    pub answered_per_s: f64,
    /// How many were refused.
    pub refused: u64,
    /// How many had no answer by their deadline.
    pub unknown: u64,
    /// The median latency, or [`MISSED_MS`](crate::MISSED_MS).
    pub p50_ms: f64,
    /// The 99th percentile, or [`MISSED_MS`](crate::MISSED_MS).
    pub p99_ms: f64,
    /// The 99.9th percentile, or [`MISSED_MS`](crate::MISSED_MS).
    pub p999_ms: f64,
    /// The longest latency, or [`MISSED_MS`](crate::MISSED_MS) if anything was refused or unknown.
    pub max_ms: f64,
    /// The longest latency of a decided answer.
    pub max_decided_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    /// Of the decided requests.
    pub latencies: Latencies,
    /// Of all, from when they were due until they were sent.
    pub lateness: Latencies,
    pub approved: u64,
    pub answered: u64,
    pub refused: u64,
    pub unknown: u64,
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.latencies.add(&other.latencies);
        self.lateness.add(&other.lateness);
        self.approved += other.approved;
        self.answered += other.answered;
        self.refused += other.refused;
        self.unknown += other.unknown;
    }

    pub fn sum(parts: &[Tally]) -> Self {
        let mut sum = Self::default();
        parts.iter().for_each(|part| sum.add(part));
        sum
    }

    pub fn late_ms(&self, thousandths: u64) -> f64 {
        self.lateness.percentile_ms(thousandths, self.lateness.count())
    }

    pub fn figures(&self, offering: Duration, deciding: Duration) -> Figures {
        let decided = self.latencies.count();
        let offered = decided + self.refused + self.unknown;
        let rate =
            |count: u64, span: Duration| if span.is_zero() { 0.0 } else { count as f64 / span.as_secs_f64() };
        Figures {
            offered_per_s: rate(offered, offering),
            decided_per_s: rate(decided, deciding),
            approved_per_s: rate(self.approved, deciding),
            answered_per_s: rate(self.answered, deciding),
            refused: self.refused,
            unknown: self.unknown,
            p50_ms: self.latencies.percentile_ms(500, offered),
            p99_ms: self.latencies.percentile_ms(990, offered),
            p999_ms: self.latencies.percentile_ms(999, offered),
            max_ms: self.latencies.percentile_ms(1000, offered),
            max_decided_ms: self.latencies.longest_ns as f64 / 1e6,
        }
    }
}

pub(super) fn worst_p99_ms(seconds: &[Tally]) -> f64 {
    let windows = seconds.windows(WINDOW_SECONDS.min(seconds.len()).max(1));
    windows.map(|window| Tally::sum(window).figures(TICK, TICK).p99_ms).fold(0.0, f64::max)
}
