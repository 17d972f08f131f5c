//! Counts and waits.
//!
//! A request belongs to the moment when it was due, and its wait runs from then, so a tool that falls behind
//! makes the figures worse and never better. A refusal or an unknown is a wait without end.

mod measurements;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use wire::{Class, Kind, Outcome, UnixTime};

pub(crate) use self::measurements::Measurements;
pub use self::measurements::Tick;
use crate::history::{Exchange, Phase};

/// Stands for a percentile that falls on a refusal or an unknown. It is a number, so that it fails any limit
/// that it is compared with.
pub const MISSED_MS: f64 = 1e9;
/// The step of a time line.
pub const TICK: Duration = Duration::from_millis(100);

const TICKS_PER_SECOND: usize = (1000 / TICK.as_millis()) as usize;
const WINDOW_SECONDS: usize = 10;
/// Steps of 4 µs keep a tick's histogram to a few kilobytes.
const GRAIN_NS: u64 = 4096;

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
    /// The median wait, or [`MISSED_MS`].
    pub p50_ms: f64,
    /// The 99th percentile, or [`MISSED_MS`].
    pub p99_ms: f64,
    /// The 99.9th percentile, or [`MISSED_MS`].
    pub p999_ms: f64,
    /// The longest wait, or [`MISSED_MS`] if anything was refused or unknown.
    pub max_ms: f64,
    /// The longest wait for a decided answer.
    pub max_decided_ms: f64,
}

/// Counts of the requests that have ended so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// All of them.
    pub offered: u64,
    /// Those with a position.
    pub decided: u64,
    /// Authorizations answered `ok`.
    pub approved: u64,
    /// Those that had no effect.
    pub refused: u64,
    /// Those with no answer by the deadline.
    pub unknown: u64,
}

/// Spans of time, kept to within 1%, and rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "PackedWaits", from = "PackedWaits")]
struct Waits {
    nanoseconds: Histogram<u64>,
    longest_ns: u64,
}

/// Only the steps that were recorded, each as its distance from the one before, in grains, and its count.
#[derive(Serialize, Deserialize)]
struct PackedWaits {
    steps: Vec<(u32, u64)>,
    longest_ns: u64,
}

impl From<Waits> for PackedWaits {
    fn from(Waits { nanoseconds, longest_ns }: Waits) -> Self {
        let steps = nanoseconds.iter_recorded().scan(0, |before, step| {
            let grains = step.value_iterated_to() / GRAIN_NS;
            Some(((grains - std::mem::replace(before, grains)) as u32, step.count_at_value()))
        });
        Self { steps: steps.collect(), longest_ns }
    }
}

impl From<PackedWaits> for Waits {
    fn from(PackedWaits { steps, longest_ns }: PackedWaits) -> Self {
        let (mut waits, mut nanoseconds) = (Self { longest_ns, ..Self::default() }, 0_u64);
        for (distance, count) in steps {
            nanoseconds = nanoseconds.saturating_add(u64::from(distance) * GRAIN_NS);
            waits.nanoseconds.record_n(nanoseconds, count).expect("the histogram grows as needed");
        }
        waits
    }
}

impl Default for Waits {
    fn default() -> Self {
        let mut nanoseconds =
            Histogram::new_with_bounds(GRAIN_NS, 2 * GRAIN_NS, 2).expect("the bounds are valid");
        nanoseconds.auto(true);
        Self { nanoseconds, longest_ns: 0 }
    }
}

impl Waits {
    #[inline]
    fn record(&mut self, nanoseconds: u64) {
        self.nanoseconds.record(nanoseconds).expect("the histogram grows as needed");
        self.longest_ns = self.longest_ns.max(nanoseconds);
    }

    fn add(&mut self, other: &Self) {
        self.nanoseconds.add(&other.nanoseconds).expect("the histogram grows as needed");
        self.longest_ns = self.longest_ns.max(other.longest_ns);
    }

    /// The wait that `thousandths` of `requests` kept within. Those that were never recorded missed.
    fn percentile_ms(&self, thousandths: u64, requests: u64) -> f64 {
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tally {
    /// Of the decided requests.
    waits: Waits,
    /// Of all, from when they were due until they were sent.
    lateness: Waits,
    approved: u64,
    answered: u64,
    refused: u64,
    unknown: u64,
}

impl Tally {
    fn add(&mut self, other: &Self) {
        self.waits.add(&other.waits);
        self.lateness.add(&other.lateness);
        self.approved += other.approved;
        self.answered += other.answered;
        self.refused += other.refused;
        self.unknown += other.unknown;
    }

    fn sum(parts: &[Tally]) -> Self {
        let mut sum = Self::default();
        parts.iter().for_each(|part| sum.add(part));
        sum
    }

    fn late_ms(&self, thousandths: u64) -> f64 {
        self.lateness.percentile_ms(thousandths, self.lateness.nanoseconds.len())
    }

    fn figures(&self, offering: Duration, deciding: Duration) -> Figures {
        let decided = self.waits.nanoseconds.len();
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
            p50_ms: self.waits.percentile_ms(500, offered),
            p99_ms: self.waits.percentile_ms(990, offered),
            p999_ms: self.waits.percentile_ms(999, offered),
            max_ms: self.waits.percentile_ms(1000, offered),
            max_decided_ms: self.waits.longest_ns as f64 / 1e6,
        }
    }
}

fn worst_p99_ms(seconds: &[Tally]) -> f64 {
    let windows = seconds.windows(WINDOW_SECONDS.min(seconds.len()).max(1));
    windows.map(|window| Tally::sum(window).figures(TICK, TICK).p99_ms).fold(0.0, f64::max)
}

/// Every wait of a run, kept so that any part of it can be summed up afterwards.
#[derive(Clone, Debug, Default)]
pub struct Timeline(Vec<Tally>);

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
    fn of(seconds: &[Tally], length: Duration) -> Self {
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
    /// How long after they were due the tool itself sent requests, at the 99th percentile. Waits include it.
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

pub(crate) struct Statistics {
    start: UnixTime,
    ticks: Vec<Tally>,
    outcomes: [u64; 256],
    counts: Counts,
    last_due: UnixTime,
    last_sent: UnixTime,
    last_decided: UnixTime,
}

impl Statistics {
    pub fn new(start: UnixTime) -> Self {
        let (ticks, counts) = Default::default();
        let (last_due, last_sent, last_decided) = (start, start, start);
        Self { start, ticks, outcomes: [0; 256], counts, last_due, last_sent, last_decided }
    }

    #[inline]
    pub fn note(&mut self, exchange: &Exchange) {
        if exchange.phase != Phase::Load {
            return;
        }
        let due = UnixTime(exchange.arrival.at_ns);
        self.counts.offered += 1;
        self.outcomes[usize::from(exchange.outcome.0)] += 1;
        self.tick_at(due).lateness.record(exchange.sent.0 - due.0);
        self.last_due = self.last_due.max(due);
        self.last_sent = self.last_sent.max(exchange.sent);
        match exchange.outcome.class() {
            Class::Decided => {
                let approved = exchange.outcome == Outcome::OK && exchange.arrival.kind == Kind::AUTHORIZE;
                self.counts.decided += 1;
                self.counts.approved += u64::from(approved);
                self.last_decided = self.last_decided.max(exchange.answered);
                self.tick_at(exchange.answered).answered += 1;
                let tick = self.tick_at(due);
                tick.approved += u64::from(approved);
                tick.waits.record(exchange.answered.0 - due.0);
            }
            Class::Refused => {
                self.counts.refused += 1;
                self.tick_at(due).refused += 1;
            }
            Class::Unknown => {
                self.counts.unknown += 1;
                self.tick_at(due).unknown += 1;
            }
        }
    }

    #[inline]
    fn tick_index(&self, time: UnixTime) -> usize {
        ((time.0 - self.start.0) / TICK.as_nanos() as u64) as usize
    }

    #[inline]
    fn tick_at(&mut self, time: UnixTime) -> &mut Tally {
        let index = self.tick_index(time);
        if index >= self.ticks.len() {
            self.ticks.resize_with(index + 1, Tally::default);
        }
        &mut self.ticks[index]
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// See [`Measurements::summary`].
    pub fn summary(self, steps: &[Duration]) -> Summary {
        let brief = self.measurements().summary(steps);
        let ticks = self.ticks.iter().map(|tick| tick.figures(TICK, TICK)).collect();
        Summary { ticks, timeline: Timeline(self.ticks), ..brief }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::tests::exchange;
    use crate::trace::tests::arrival;

    const MILLISECOND: u64 = 1_000_000;

    /// One request in each millisecond, changed by `change`. Unchanged, it is approved in 2 ms.
    fn summarize(seconds: u64, change: impl Fn(u64, &mut Exchange)) -> Summary {
        let mut statistics = Statistics::new(UnixTime(0));
        for number in 0..seconds * 1000 {
            let mut exchange = exchange(arrival(number * MILLISECOND), 2 * MILLISECOND, Outcome::OK);
            change(number, &mut exchange);
            statistics.note(&exchange);
        }
        statistics.summary(&[Duration::from_secs(seconds)])
    }

    #[test]
    fn a_quick_refusal_or_unknown_is_a_miss_at_every_percentile_that_it_reaches() {
        for outcome in [Outcome::OVERLOADED, Outcome::UNKNOWN] {
            let missing = |misses: u64| {
                let summary = summarize(1, |number, exchange| {
                    exchange.outcome = if number < misses { outcome } else { Outcome::OK };
                });
                let Figures { p50_ms, p99_ms, p999_ms, max_ms, .. } = summary.figures;
                [p50_ms, p99_ms, p999_ms, max_ms]
            };
            assert_eq!(missing(0), [2.0; 4]);
            assert_eq!(missing(1), [2.0, 2.0, 2.0, MISSED_MS]);
            assert_eq!(missing(10), [2.0, 2.0, MISSED_MS, MISSED_MS]);
            assert_eq!(missing(11), [2.0, MISSED_MS, MISSED_MS, MISSED_MS]);
            assert_eq!(missing(501), [MISSED_MS; 4]);
        }
    }

    #[test]
    fn a_tool_that_falls_behind_lengthens_the_waits_and_lowers_the_rates() {
        let summary = summarize(1, |number, exchange| {
            exchange.sent = UnixTime(2 * number * MILLISECOND);
            exchange.answered = exchange.sent;
        });
        assert!((499.0..505.0).contains(&summary.figures.p50_ms));
        assert!((500.0..501.0).contains(&summary.figures.decided_per_s));
        assert_eq!(summary.late_max_ms, 999.0);
    }

    #[test]
    fn a_stall_shows_in_its_tick_its_second_and_its_window_though_not_overall() {
        let summary = summarize(30, |number, exchange| {
            if (15_000..15_200).contains(&number) {
                exchange.answered = UnixTime(15_200 * MILLISECOND);
            }
        });
        assert!(summary.figures.p99_ms < 2.1);
        assert!((100.0..102.0).contains(&summary.worst_10s_p99_ms));
        assert_eq!(summary.seconds.len(), 30);
        assert_eq!((summary.seconds[14].max_ms, summary.seconds[15].max_ms), (2.0, 200.0));
        assert_eq!((summary.ticks[151].decided_per_s, summary.ticks[151].answered_per_s), (1000.0, 0.0));
        let span = |from, to| summary.timeline.span(Duration::from_millis(from)..Duration::from_millis(to));
        assert_eq!(span(0, 15_000).figures.max_ms, 2.0);
        assert_eq!(
            (span(15_150, 15_160).figures.max_ms, span(15_150, 15_160).figures.offered_per_s),
            (100.0, 1000.0)
        );
        assert_eq!(span(40_000, 50_000).figures, Figures::default());
    }

    #[test]
    fn settling_does_not_turn_an_unknown_into_a_success() {
        let summary = summarize(1, |_, exchange| exchange.phase = Phase::Settling);
        assert_eq!((summary.decided, summary.figures), (0, Figures::default()));
    }
}
