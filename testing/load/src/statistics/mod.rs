//! Counts and latencies.
//!
//! A request belongs to the moment when it was due, and its latency runs from then, so a tool that falls behind
//! makes the figures worse and never better. A refusal or an unknown is a latency without end.

mod latencies;
mod measurements;
mod summary;
mod tally;

use std::time::Duration;

use types::{Class, Kind, Outcome, UnixTime};

pub use self::latencies::MISSED_MS;
pub(crate) use self::measurements::Measurements;
pub use self::measurements::Tick;
pub use self::summary::{Span, Summary, Timeline};
pub use self::tally::Figures;
use self::tally::Tally;
use crate::history::{Exchange, Phase};

/// The step of a time line.
pub const TICK: Duration = Duration::from_millis(100);

const TICKS_PER_SECOND: usize = (1000 / TICK.as_millis()) as usize;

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

/// The tallies of a load that is running, one for each [`TICK`].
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
                tick.latencies.record(exchange.answered.0 - due.0);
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
