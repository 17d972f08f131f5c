//! The figures of a run.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::Args;
use crate::schedule::SECOND_NS;

/// What one thread's gateways have seen.
#[derive(Debug, Default)]
pub struct Tally {
    pub offered: u64,
    pub cores: f64,
    /// The waits in microseconds, for each 10 s.
    waits: BTreeMap<u64, Histogram<u64>>,
}

fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("it can keep two digits")
}

impl Tally {
    #[inline]
    pub fn note(&mut self, since_ns: u64, wait_ns: u64) {
        *self.waits.entry(since_ns / (10 * SECOND_NS)).or_insert_with(histogram) += wait_ns / 1_000;
    }
}

/// A wait runs from when its request was due, and one without an answer is longer than any other.
#[derive(Debug, Serialize)]
pub struct Report {
    seed: u32,
    pub offered_per_s: f64,
    pub unanswered: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    worst_p99_over_10_s_ms: f64,
    server_cores: f64,
    load_cores: f64,
    steal_s: f64,
}

impl Report {
    pub fn new(args: &Args, tallies: Vec<Tally>, server_cores: f64, steal_s: f64) -> Self {
        let (mut all, mut spans) = (histogram(), BTreeMap::new());
        for (&span, waits) in tallies.iter().flat_map(|tally| &tally.waits) {
            *spans.entry(span).or_insert_with(histogram) += waits;
            all += waits;
        }
        let offered: u64 = tallies.iter().map(|tally| tally.offered).sum();
        let percentile = |share: f64| match share * offered as f64 / all.len() as f64 {
            share @ ..=1.0 => all.value_at_quantile(share) as f64 / 1e3,
            _ => load::MISSED_MS,
        };
        let worst = spans.values().map(|waits| waits.value_at_quantile(0.99)).max().unwrap_or_default();
        let [server_cores, load_cores, steal_s] =
            [server_cores, tallies.iter().map(|it| it.cores).sum(), steal_s]
                .map(|it| (it * 100.0).round() / 100.0);
        Self {
            seed: args.seed,
            offered_per_s: (offered / args.seconds) as f64,
            unanswered: offered - all.len(),
            p50_ms: percentile(0.5),
            p99_ms: percentile(0.99),
            p999_ms: percentile(0.999),
            worst_p99_over_10_s_ms: worst as f64 / 1e3,
            server_cores,
            load_cores,
            steal_s,
        }
    }
}
