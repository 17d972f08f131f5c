//! What the edge's benchmark found.

use std::fmt;

use check::{Class, Record};
use procfs::process::Process;
use serde::Serialize;

/// The figures of one run. The latencies are those of the decided requests.
#[derive(Debug, Serialize)]
pub struct Report {
    offered_per_s: u32,
    decided_per_s: f64,
    undecided: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    edge_cores: f64,
    /// Whether every promise was kept.
    pub is_clean: bool,
    check: String,
}

impl Report {
    pub(super) fn new(
        offered_per_s: u32,
        load: &[Record],
        edge_seconds: f64,
        verdict: &check::Report,
    ) -> Self {
        let decided = load.iter().filter(|record| record.class() == Class::Decided);
        let mut latencies: Vec<_> = decided.map(|record| record.answered_ns - record.at_ns).collect();
        latencies.sort_unstable();

        let first_due = load.iter().map(|record| record.at_ns).min().unwrap_or_default();
        let last_answer = load.iter().map(|record| record.answered_ns).max().unwrap_or_default();
        let seconds = (last_answer - first_due) as f64 / 1e9;
        Self {
            offered_per_s,
            decided_per_s: latencies.len() as f64 / seconds,
            undecided: load.len() - latencies.len(),
            p50_ms: latency_ms(&latencies, 50),
            p99_ms: latency_ms(&latencies, 99),
            max_ms: latency_ms(&latencies, 100),
            edge_cores: edge_seconds / seconds,
            is_clean: verdict.is_clean(),
            check: verdict.to_string(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, decided_per_s, undecided, p50_ms, p99_ms, max_ms, edge_cores, .. } = self;
        writeln!(f, "offered  {offered_per_s}/s")?;
        writeln!(f, "decided  {decided_per_s:.0}/s, and {undecided} refused or unknown")?;
        writeln!(f, "latency    p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, longest {max_ms:.1} ms")?;
        write!(f, "edge     {edge_cores:.2} cores\n{}", self.check)
    }
}

/// A percentile of `sorted` nanoseconds.
pub(in crate::bench) fn latency_ms(sorted: &[u64], percent: usize) -> f64 {
    sorted.get(sorted.len().saturating_sub(1) * percent / 100).map_or(f64::NAN, |&ns| ns as f64 / 1e6)
}

/// The processor time that a process has used so far.
pub(super) fn processor_seconds(pid: u32) -> anyhow::Result<f64> {
    let stat = Process::new(pid.cast_signed())?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}
