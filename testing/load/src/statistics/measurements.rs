//! The statistics of a finished run, in a form that is small, and that adds up over the parts of a load.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use types::Outcome;

use super::tally::{Tally, worst_p99_ms};
use super::{Span, Statistics, Summary, TICKS_PER_SECOND};

const SECOND: Duration = Duration::from_secs(1);

/// One [`TICK`](super::TICK) of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tick {
    /// The longest latency of a decided answer, among the requests that were due in it.
    pub max_decided_ms: f64,
    /// How many of those were refused or unknown.
    pub missed: u64,
    /// How many decided answers arrived in it.
    pub answered: u64,
}

impl Tick {
    fn of(tally: &Tally) -> Self {
        let max_decided_ms = tally.latencies.longest_ns as f64 / 1e6;
        Self { max_decided_ms, missed: tally.refused + tally.unknown, answered: tally.answered }
    }

    fn add(&mut self, other: &Self) {
        self.max_decided_ms = self.max_decided_ms.max(other.max_decided_ms);
        self.missed += other.missed;
        self.answered += other.answered;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Measurements {
    started_ns: u64,
    seconds: Vec<Tally>,
    ticks: Vec<Tick>,
    outcomes: BTreeMap<String, u64>,
    /// These three count from the start.
    last_due: Duration,
    last_sent: Duration,
    last_decided: Duration,
}

impl Statistics {
    pub fn measurements(&self) -> Measurements {
        let outcomes = (0..=u8::MAX).map(Outcome).zip(self.outcomes).filter(|&(_, count)| count > 0);
        Measurements {
            started_ns: self.start.0,
            seconds: self.ticks.chunks(TICKS_PER_SECOND).map(Tally::sum).collect(),
            ticks: self.ticks.iter().map(Tick::of).collect(),
            outcomes: outcomes.map(|(outcome, count)| (outcome.to_string(), count)).collect(),
            last_due: self.last_due - self.start,
            last_sent: self.last_sent - self.start,
            last_decided: self.last_decided - self.start,
        }
    }
}

impl Measurements {
    pub fn started_ns(&self) -> u64 {
        self.started_ns
    }

    /// Adds those of another part, which had the same start.
    pub fn merge(&mut self, other: &Self) {
        add_each(&mut self.seconds, &other.seconds, Tally::add);
        add_each(&mut self.ticks, &other.ticks, Tick::add);
        for (outcome, count) in &other.outcomes {
            *self.outcomes.entry(outcome.clone()).or_default() += count;
        }
        self.last_due = self.last_due.max(other.last_due);
        self.last_sent = self.last_sent.max(other.last_sent);
        self.last_decided = self.last_decided.max(other.last_decided);
    }

    /// `steps` are how long each was meant to last, as far as is known. Rates are taken over the time that
    /// sending or deciding really took, if that was longer.
    pub fn summary(&self, steps: &[Duration]) -> Summary {
        let offering = self.last_sent.max(steps.iter().sum());
        let whole = Tally::sum(&self.seconds);
        let decided = whole.latencies.count();
        // The last answers spill into a second in which nothing was due.
        let seconds = self.seconds_between(Duration::ZERO, self.last_due + Duration::from_nanos(1));
        let spans = steps.iter().filter(|_| steps.len() > 1).scan(Duration::ZERO, |end, &length| {
            *end += length;
            let seconds = self.seconds_between(*end - length, *end);
            Some(Span::of(seconds, length.max(SECOND * seconds.len() as u32)))
        });
        Summary {
            figures: whole.figures(offering, offering.max(self.last_decided)),
            offered: decided + whole.refused + whole.unknown,
            decided,
            outcomes: self.outcomes.clone(),
            worst_10s_p99_ms: worst_p99_ms(seconds),
            late_p99_ms: whole.late_ms(990),
            late_max_ms: whole.late_ms(1000),
            started_ns: self.started_ns,
            duration_s: offering.as_secs_f64(),
            seconds: seconds.iter().map(|second| second.figures(SECOND, SECOND)).collect(),
            steps: spans.collect(),
            each_100ms: self.ticks.clone(),
            ..Summary::default()
        }
    }

    fn seconds_between(&self, from: Duration, to: Duration) -> &[Tally] {
        let end = (to.as_nanos().div_ceil(SECOND.as_nanos()) as usize).min(self.seconds.len());
        self.seconds.get(from.as_secs() as usize..end).unwrap_or_default()
    }
}

fn add_each<T: Default>(sums: &mut Vec<T>, others: &[T], add: fn(&mut T, &T)) {
    sums.resize_with(sums.len().max(others.len()), T::default);
    sums.iter_mut().zip(others).for_each(|(sum, other)| add(sum, other));
}
