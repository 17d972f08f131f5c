//! Durations, counted in buckets. It is plain data, so the core thread records without taking a lock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The bounds double this many times, to about 8 s.
const DOUBLINGS: usize = 19;
/// Each doubling is divided evenly into this many buckets, so a bound is at most an eighth too high.
const STEPS: usize = 8;
/// The first bucket, the doublings, and one without a bound.
const BUCKETS: usize = 1 + DOUBLINGS * STEPS + 1;
const FIRST_BOUND_MICROS: u64 = 16;

/// How long something took, each time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    counts: Vec<u64>,
    total: Duration,
}

impl Default for Histogram {
    fn default() -> Self {
        Self { counts: vec![0; BUCKETS], total: Duration::ZERO }
    }
}

fn bucket_of(span: Duration) -> usize {
    let below = (span.as_micros() as u64).saturating_sub(1);
    let Some(doubling) = (below / FIRST_BOUND_MICROS).checked_ilog2() else { return 0 };
    let start = FIRST_BOUND_MICROS << doubling;
    let step = (below - start) / (start / STEPS as u64);
    (1 + doubling as usize * STEPS + step as usize).min(BUCKETS - 1)
}

/// A bucket's upper bound in seconds.
fn bound_of(bucket: usize) -> f64 {
    let start = (FIRST_BOUND_MICROS << (bucket / STEPS)) as f64;
    let micros = start * (1.0 + (bucket % STEPS) as f64 / STEPS as f64);
    if bucket == BUCKETS - 1 { f64::INFINITY } else { micros / 1e6 }
}

impl Histogram {
    pub(crate) fn record(&mut self, span: Duration) {
        self.counts[bucket_of(span)] += 1;
        self.total += span;
    }

    /// Adds what another histogram recorded between two of its states.
    pub fn add_growth(&mut self, before: &Self, after: &Self) {
        for (count, (before, after)) in self.counts.iter_mut().zip(before.counts.iter().zip(&after.counts)) {
            *count += after - before;
        }
        self.total += after.total - before.total;
    }

    /// How many durations it holds.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Their sum.
    pub fn total(&self) -> Duration {
        self.total
    }

    /// A bound, in seconds, that this share of the durations did not pass. Zero if there are none.
    pub fn quantile(&self, share: f64) -> f64 {
        let (rank, mut seen) = ((share * self.count() as f64).ceil() as u64, 0);
        let holds_rank = |count: &u64| {
            seen += count;
            seen >= rank.max(1)
        };
        self.counts.iter().position(holds_rank).map_or(0.0, bound_of)
    }

    /// Coarse buckets whose bounds double: each one's upper bound in seconds, and its count. The last bound is
    /// infinite.
    pub(crate) fn doublings(&self) -> Vec<(f64, u64)> {
        let (first, rest) = self.counts.split_at(1);
        let counts = [first].into_iter().chain(rest.chunks(STEPS)).map(|counts| counts.iter().sum());
        (0..BUCKETS).step_by(STEPS).chain([BUCKETS - 1]).map(bound_of).zip(counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_micros(spans: impl IntoIterator<Item = u64>) -> Histogram {
        let mut histogram = Histogram::default();
        spans.into_iter().for_each(|micros| histogram.record(Duration::from_micros(micros)));
        histogram
    }

    #[test]
    fn a_duration_falls_in_the_first_bucket_whose_bound_it_does_not_pass() {
        let histogram = of_micros([0, 16, 17, 1_024, 1_025, 60_000_000]);
        let used: Vec<_> = histogram.doublings().into_iter().filter(|&(_, count)| count > 0).collect();
        assert_eq!(used, [(16e-6, 2), (32e-6, 1), (1_024e-6, 1), (2_048e-6, 1), (f64::INFINITY, 1)]);
    }

    #[test]
    fn quantiles_of_a_span_leave_out_what_came_before_it() {
        let mut span = Histogram::default();
        assert_eq!(span.quantile(0.5), 0.0);
        span.add_growth(&of_micros([9_000]), &of_micros((1..=1_100).chain([9_000])));
        assert_eq!([0.5, 0.9, 1.0].map(|share| span.quantile(share)), [576e-6, 1_024e-6, 1_152e-6]);
    }
}
