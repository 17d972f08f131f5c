//! Durations, counted in buckets. It is plain data, so the core thread records without taking a lock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKETS: usize = 20;

/// The upper bound of the first bucket. Each of the others has twice the bound of the one before.
const FIRST_BOUND_MICROS: u64 = 16;

/// How long something took, each time since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    counts: [u64; BUCKETS],
    total: Duration,
}

impl Histogram {
    pub(crate) fn record(&mut self, span: Duration) {
        let multiple = (span.as_micros() as u64).div_ceil(FIRST_BOUND_MICROS);
        let bucket = multiple.next_power_of_two().ilog2() as usize;
        self.counts[bucket.min(BUCKETS - 1)] += 1;
        self.total += span;
    }

    /// How many durations it holds.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Their sum.
    pub fn total(&self) -> Duration {
        self.total
    }

    /// Each bucket's upper bound in seconds, and its count. The last bound is infinite.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let bounds = (0..BUCKETS - 1).map(|bucket| (FIRST_BOUND_MICROS << bucket) as f64 / 1e6);
        bounds.chain([f64::INFINITY]).zip(self.counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_falls_in_the_first_bucket_whose_bound_it_does_not_pass() {
        let mut histogram = Histogram::default();
        for micros in [0, 16, 17, 1_024, 1_025, 60_000_000] {
            histogram.record(Duration::from_micros(micros));
        }
        let used: Vec<_> = histogram.buckets().into_iter().filter(|&(_, count)| count > 0).collect();
        assert_eq!(used, [(16e-6, 2), (32e-6, 1), (1_024e-6, 1), (2_048e-6, 1), (f64::INFINITY, 1)]);
    }
}
