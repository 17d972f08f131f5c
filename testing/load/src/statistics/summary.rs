//! The figures of a whole run, and of any span of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::tally::{Figures, Tally, worst_p99_ms};
use super::{TICK, TICKS_PER_SECOND, Tick};

/// Every latency of a run, kept so that any part of it can be summed up afterwards.
#[derive(Clone, Debug, Default)]
pub struct Timeline(pub(super) Vec<Tally>);

/// The figures of a part of a run. [`Summary`] explains each.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Span {
    /// Its rates are over the whole span, even if the run ended within it.
    #[serde(flatten)]
    pub figures: Figures,
    /// The worst `p99_ms` of any ten consecutive seconds.
    pub worst_10s_p99_ms: f64,
    /// The tool's own lateness, at the 99th percentile.
    pub late_p99_ms: f64,
    /// The same, at worst.
    pub late_max_ms: f64,
}

impl Span {
    pub(super) fn of(seconds: &[Tally], length: Duration) -> Self {
        let whole = Tally::sum(seconds);
        Self {
            figures: whole.figures(length, length),
            worst_10s_p99_ms: worst_p99_ms(seconds),
            late_p99_ms: whole.late_ms(990),
            late_max_ms: whole.late_ms(1000),
        }
    }
}

impl Timeline {
    /// The requests that were due between these times from the start, widened to whole [`TICK`]s.
    pub fn span(&self, times: Range<Duration>) -> Span {
        let first = (times.start.as_nanos() / TICK.as_nanos()) as usize;
        let count = (times.end.as_nanos().div_ceil(TICK.as_nanos()) as usize).saturating_sub(first);
        let ticks = self.0.get(first..self.0.len().min(first + count)).unwrap_or_default();
        let seconds: Vec<_> = ticks.chunks(TICKS_PER_SECOND).map(Tally::sum).collect();
        Span::of(&seconds, TICK * count as u32)
    }
}

/// The figures of a whole run. They cover the load itself: neither settling nor the final reads.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// Over the whole run.
    #[serde(flatten)]
    pub figures: Figures,
    /// How many requests were due.
    pub offered: u64,
    /// How many were decided.
    pub decided: u64,
    /// How many got each outcome, by its name.
    pub outcomes: BTreeMap<String, u64>,
    /// The worst `p99_ms` of any ten consecutive seconds.
    pub worst_10s_p99_ms: f64,
    /// How long after they were due the tool itself sent requests, at the 99th percentile. Latencies include it.
    pub late_p99_ms: f64,
    /// The same, at worst.
    pub late_max_ms: f64,
    /// The Unix time from which the trace or the traffic counts.
    pub started_ns: u64,
    /// How long the requests took to offer.
    pub duration_s: f64,
    /// Each second from the start. Its rates are plain counts, even if the run ended partway through it.
    pub seconds: Vec<Figures>,
    /// Each step, if the load had several. They are widened to whole seconds.
    pub steps: Vec<Span>,
    /// Each [`TICK`] from the start, in brief: the time line of a failover.
    pub each_100ms: Vec<Tick>,
    /// Each [`TICK`] from the start, in full. A load in parts does not have this, nor the next.
    #[serde(skip)]
    pub ticks: Vec<Figures>,
    /// For the figures of any other span.
    #[serde(skip)]
    pub timeline: Timeline,
}
