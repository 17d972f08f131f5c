//! How far outages may have left ledger time behind.
//!
//! After an outage that half of a shard's machines shared, its ledger waits before it believes the time that has passed. A history
//! shows an outage as a time in which a shard decided nothing although a request was waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Class, Record};

const TICK_NS: u64 = 100_000_000;
/// A ledger counts a step of up to 5 s as time. The last entry may be that of an idle shard, and so somewhat earlier.
const SHORTEST_TICKS: u64 = 40;
/// A request that has taken this long has waited for something.
const WAITING_NS: u64 = 1_000_000_000;

/// The sum of the outages of the shard that had most: a value for [`Terms::ledger_time_lag`](crate::Terms::ledger_time_lag).
pub fn lag_from_outages(histories: &[&[Record]]) -> Duration {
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
    let outages_in = |ticks: &BTreeSet<u64>| -> u64 {
        let silences =
            ticks.iter().zip(ticks.iter().skip(1)).filter(|&(from, until)| until - from > SHORTEST_TICKS);
        let outages = silences.filter(|&(from, until)| waiting.range(from + 1..*until).next().is_some());
        outages.map(|(from, until)| until - from).sum()
    };
    Duration::from_nanos(TICK_NS * decided.values().map(outages_in).max().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Outcome;

    #[test]
    fn only_a_long_silence_in_which_somebody_waited_is_an_outage() {
        let lag = |answers: &[(u64, u8)]| {
            let record = |&(second, outcome): &(u64, u8)| {
                let at = second * 1_000_000_000;
                Record { sent_ns: at, answered_ns: at, outcome: Outcome(outcome), ..Record::default() }
            };
            lag_from_outages(&[&Vec::from_iter(answers.iter().map(record))]).as_secs()
        };
        assert_eq!(lag(&[(1, 1), (3, 0), (9, 1), (12, 64), (15, 1)]), 14);
        assert_eq!([lag(&[(1, 1), (9, 1)]), lag(&[(1, 1), (2, 0), (4, 1)])], [0, 0]);
    }
}
