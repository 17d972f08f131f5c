//! How far outages may have left ledger time behind.
//!
//! After an outage that half of a shard's machines shared, its ledger waits before it believes the time that has passed. A history
//! shows an outage as a time in which a shard decided nothing although a request was waiting. Only whoever made the faults knows
//! whether it was shared.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Class, Record};

const TICK_NS: u64 = 100_000_000;
/// A ledger counts a step of up to 5 s as time. The last entry may be that of an idle shard, and so somewhat earlier.
const SHORTEST_TICKS: u64 = 40;
/// A request that has taken this long has waited for something.
const WAITING_NS: u64 = 1_000_000_000;

/// How long after half of an outage's length it may still show: answers come late, and others' outages may come between.
const MARGIN_NS: u64 = 5_000_000_000;

/// The times in which ledger time may be behind, each with by how much. They hold for every shard, as a child inherits its parent's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outages([Lag; 8]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Lag {
    from_ns: u64,
    until_ns: u64,
    behind_ns: u64,
}

impl Outages {
    /// Those that these histories show, and that include one of the moments at which half of a shard's machines were away.
    pub fn of(histories: &[&[Record]], half_away_at_ns: &[u64]) -> Self {
        let (mut lags, mut last) = ([Lag::default(); 8], 0);
        let is_shared = |&(from_ns, end_ns): &(u64, u64)| {
            half_away_at_ns.iter().any(|at| (from_ns..end_ns + TICK_NS).contains(at))
        };
        for (from_ns, end_ns) in silences_in(histories).into_iter().filter(is_shared) {
            last += usize::from(
                from_ns > lags[last].until_ns && lags[last].until_ns > 0 && last + 1 < lags.len(),
            );
            let lag = &mut lags[last];
            lag.from_ns = if lag.until_ns == 0 { from_ns } else { lag.from_ns };
            lag.behind_ns += end_ns - from_ns;
            lag.until_ns = end_ns + lag.behind_ns / 2 + MARGIN_NS;
        }
        Self(lags)
    }

    /// How far they may have left ledger time behind for a request that was under way in this time.
    pub(crate) fn lag(&self, sent_ns: u64, answered_ns: u64) -> Duration {
        let covering = self.0.iter().filter(|it| it.from_ns <= answered_ns && sent_ns <= it.until_ns);
        Duration::from_nanos(covering.map(|it| it.behind_ns).max().unwrap_or(0))
    }
}

/// The start and the end of each, in order. Those of several shards that overlap count as one.
fn silences_in(histories: &[&[Record]]) -> Vec<(u64, u64)> {
    let (mut decided, mut waiting) = (BTreeMap::<u64, BTreeSet<u64>>::new(), BTreeSet::new());
    for record in histories.iter().copied().flatten() {
        let is_decided = record.class() == Class::Decided;
        if is_decided {
            decided.entry(record.place >> 32).or_default().insert(record.answered_ns / TICK_NS);
        }
        if !is_decided || record.answered_ns.saturating_sub(record.sent_ns) > WAITING_NS {
            waiting.insert(record.sent_ns.midpoint(record.answered_ns) / TICK_NS);
        }
    }
    let steps = decided.values().flat_map(|ticks| ticks.iter().copied().zip(ticks.iter().copied().skip(1)));
    let is_outage = |&(from, until): &(u64, u64)| {
        until - from > SHORTEST_TICKS && waiting.range(from + 1..until).next().is_some()
    };
    let mut silences =
        Vec::from_iter(steps.filter(is_outage).map(|(from, until)| (from * TICK_NS, until * TICK_NS)));
    silences.sort_unstable();
    silences.dedup_by(|later, earlier| {
        let overlaps = later.0 < earlier.1;
        earlier.1 = if overlaps { earlier.1.max(later.1) } else { earlier.1 };
        overlaps
    });
    silences
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Outcome;

    #[test]
    fn only_a_long_and_shared_silence_in_which_somebody_waited_is_an_outage() {
        let lag_if_away_at = |seconds: &[u64], answers: &[(u64, u8)]| {
            let record = |&(second, outcome): &(u64, u8)| {
                let at = second * 1_000_000_000;
                Record { sent_ns: at, answered_ns: at, outcome: Outcome(outcome), ..Record::default() }
            };
            let away_at_ns = Vec::from_iter(seconds.iter().map(|it| it * 1_000_000_000));
            let outages = Outages::of(&[&Vec::from_iter(answers.iter().map(record))], &away_at_ns);
            [0, 10, 26, 28]
                .map(|second| outages.lag(second * 1_000_000_000, second * 1_000_000_000).as_secs())
        };
        let (lag, two_silences) =
            (|answers| lag_if_away_at(&[3, 12], answers), [(1, 1), (3, 0), (9, 1), (12, 64), (15, 1)]);
        assert_eq!(lag(&two_silences), [0, 14, 14, 0]);
        assert_eq!(lag_if_away_at(&[3], &two_silences), [0, 8, 0, 0]);
        assert_eq!(lag_if_away_at(&[0, 16], &two_silences), [0; 4]);
        assert_eq!([lag(&[(1, 1), (9, 1)]), lag(&[(1, 1), (2, 0), (4, 1)])], [[0; 4]; 2]);
    }
}
