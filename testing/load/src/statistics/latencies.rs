//! A histogram of latencies, in which whatever was never answered comes last.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Stands for a percentile that falls on a refusal or an unknown. It is a number, so that it fails any limit
/// that it is compared with.
pub const MISSED_MS: f64 = 1e9;
/// Steps of 4 µs keep a tick's histogram to a few kilobytes.
const GRAIN_NS: u64 = 4096;

/// Spans of time, kept to within 1%, and rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "PackedLatencies", from = "PackedLatencies")]
pub(super) struct Latencies {
    nanoseconds: Histogram<u64>,
    pub longest_ns: u64,
}

/// Only the steps that were recorded, each as its distance from the one before, in grains, and its count.
#[derive(Serialize, Deserialize)]
struct PackedLatencies {
    steps: Vec<(u32, u64)>,
    longest_ns: u64,
}

impl From<Latencies> for PackedLatencies {
    fn from(Latencies { nanoseconds, longest_ns }: Latencies) -> Self {
        let steps = nanoseconds.iter_recorded().scan(0, |before, step| {
            let grains = step.value_iterated_to() / GRAIN_NS;
            Some(((grains - std::mem::replace(before, grains)) as u32, step.count_at_value()))
        });
        Self { steps: steps.collect(), longest_ns }
    }
}

impl From<PackedLatencies> for Latencies {
    fn from(PackedLatencies { steps, longest_ns }: PackedLatencies) -> Self {
        let (mut latencies, mut nanoseconds) = (Self { longest_ns, ..Self::default() }, 0_u64);
        for (distance, count) in steps {
            nanoseconds = nanoseconds.saturating_add(u64::from(distance) * GRAIN_NS);
            latencies.nanoseconds.record_n(nanoseconds, count).expect("the histogram grows as needed");
        }
        latencies
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let mut nanoseconds =
            Histogram::new_with_bounds(GRAIN_NS, 2 * GRAIN_NS, 2).expect("the bounds are valid");
        nanoseconds.auto(true);
        Self { nanoseconds, longest_ns: 0 }
    }
}

impl Latencies {
    #[inline]
    pub fn record(&mut self, nanoseconds: u64) {
        self.nanoseconds.record(nanoseconds).expect("the histogram grows as needed");
        self.longest_ns = self.longest_ns.max(nanoseconds);
    }

    pub fn count(&self) -> u64 {
        self.nanoseconds.len()
    }

    pub fn add(&mut self, other: &Self) {
        self.nanoseconds.add(&other.nanoseconds).expect("the histogram grows as needed");
        self.longest_ns = self.longest_ns.max(other.longest_ns);
    }

    /// The latency that `thousandths` of `requests` kept within. Those that were never recorded missed.
    pub fn percentile_ms(&self, thousandths: u64, requests: u64) -> f64 {
        let rank = (requests * thousandths).div_ceil(1000);
        if rank == 0 {
            return 0.0;
        }
        let mut seen = 0;
        let step = self.nanoseconds.iter_recorded().find(|step| {
            seen += step.count_at_value();
            seen >= rank
        });
        step.map_or(MISSED_MS, |step| step.value_iterated_to().min(self.longest_ns) as f64 / 1e6)
    }
}
