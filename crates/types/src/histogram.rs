//! Durations, counted in buckets. Recording takes no lock and allocates nothing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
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
    /// Notes one duration.
    pub fn record(&mut self, span: Duration) {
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

    /// How many durations it contains.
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

    /// Upper bounds in seconds, each with the number of durations that did not pass it. The last is infinite.
    pub fn cumulative(&self, resolution: Resolution) -> impl Iterator<Item = (f64, u64)> {
        let step = match resolution {
            Resolution::Coarse => STEPS,
            Resolution::Fine => STEPS / 4,
        };
        let buckets = (0..BUCKETS - 1).step_by(step).chain([BUCKETS - 1]);
        buckets.map(|bucket| (bound_of(bucket), self.counts[..=bucket].iter().sum()))
    }
}

/// How many of a histogram's bounds are published. Each costs Prometheus a series.
#[derive(Clone, Copy, Debug)]
pub enum Resolution {
    /// One for each doubling.
    Coarse,
    /// Four for each doubling.
    Fine,
}

/// A histogram that several threads add to, and none waits for.
#[derive(Debug)]
pub struct SharedHistogram {
    counts: [AtomicU64; BUCKETS],
    total_micros: AtomicU64,
}

impl Default for SharedHistogram {
    fn default() -> Self {
        Self { counts: [const { AtomicU64::new(0) }; BUCKETS], total_micros: AtomicU64::new(0) }
    }
}

impl SharedHistogram {
    /// Notes that `count` things each took `span`.
    pub fn record(&self, span: Duration, count: u64) {
        self.counts[bucket_of(span)].fetch_add(count, Relaxed);
        self.total_micros.fetch_add(span.as_micros() as u64 * count, Relaxed);
    }

    /// The same but faster, for a histogram in which no other thread records.
    #[inline]
    pub fn record_alone(&self, span: Duration, count: u64) {
        let add = |cell: &AtomicU64, more| cell.store(cell.load(Relaxed).wrapping_add(more), Relaxed);
        add(&self.counts[bucket_of(span)], count);
        add(&self.total_micros, span.as_micros() as u64 * count);
    }

    /// What it contains now.
    pub fn snapshot(&self) -> Histogram {
        Histogram {
            counts: self.counts.iter().map(|count| count.load(Relaxed)).collect(),
            total: Duration::from_micros(self.total_micros.load(Relaxed)),
        }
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
        let used = |resolution| {
            let mut bounds: Vec<_> = histogram.cumulative(resolution).collect();
            bounds.dedup_by_key(|&mut (_, count)| count);
            bounds
        };
        let rest = (f64::INFINITY, 6);
        assert_eq!(used(Resolution::Coarse), [(16e-6, 2), (32e-6, 3), (1_024e-6, 4), (2_048e-6, 5), rest]);
        assert_eq!(used(Resolution::Fine), [(16e-6, 2), (20e-6, 3), (1_024e-6, 4), (1_280e-6, 5), rest]);
    }

    #[test]
    fn a_shared_histogram_weighs_a_duration_by_its_count() {
        let shared = SharedHistogram::default();
        shared.record(Duration::from_micros(700), 3);
        assert_eq!(shared.snapshot(), of_micros([700; 3]));
    }

    #[test]
    fn quantiles_of_a_span_leave_out_what_came_before_it() {
        let mut span = Histogram::default();
        assert_eq!(span.quantile(0.5), 0.0);
        span.add_growth(&of_micros([9_000]), &of_micros((1..=1_100).chain([9_000])));
        assert_eq!([0.5, 0.9, 1.0].map(|share| span.quantile(share)), [576e-6, 1_024e-6, 1_152e-6]);
    }
}
