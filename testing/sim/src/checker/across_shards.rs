//! The test of real time across shards, with the one excuse that Rule 14 allows.
//!
//! Say that one request was answered before another was sent to a different shard, and yet has the later position. That
//! is excused only if a clock of the first shard, before the answer, was further than the skew bound ahead of what a
//! clock of the second shard showed *after* the other request was sent. So those very shards' clocks were out of bounds
//! at that very time, in that direction, and by enough to explain it.
//!
//! Those clocks are steered by the code under test, so bad steering would excuse itself. The run must therefore also have
//! had a fault that can part clocks, in force at the time or so recently that steering could not yet have made up for it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use types::{Class, Position, ShardId, UnixTime};

use super::history::Attempt;
use super::slot_clocks::SlotClocks;
use crate::failure::{Step, demand};

/// A decided request.
struct Placed<'a> {
    /// The attempt that was decided first.
    attempt: &'a Attempt,
    /// When the first attempt that may have landed was sent.
    sent: Duration,
    answered: Duration,
    /// The lowest and the highest reading of its shard's clocks between those two.
    readings: OnceCell<Option<(UnixTime, UnixTime)>>,
    /// Until when the faults before its answer can explain clocks that are apart.
    steered_back: OnceCell<Option<Duration>>,
}

impl Placed<'_> {
    fn shard(&self) -> ShardId {
        self.attempt.shard
    }

    fn readings(&self, clocks: &SlotClocks) -> Option<(UnixTime, UnixTime)> {
        let during = || clocks.during(self.shard(), self.sent..=self.answered);
        *self.readings.get_or_init(|| during().min().zip(during().max()))
    }
}

/// Fails unless each pair of requests that is out of order has the excuse.
pub fn check(place: &str, attempts: &[Attempt], clocks: &SlotClocks) -> Step {
    let order = decided_requests(attempts);
    // For each request, the latest send among it and all that are placed before it.
    let mut latest_sends = Vec::with_capacity(order.len());
    for (index, first) in order.iter().enumerate() {
        let suspects = latest_sends.partition_point(|&sent| sent <= first.answered)..index;
        for second in order[suspects].iter().filter(|second| second.sent > first.answered) {
            let readings = first.readings(clocks).zip(second.readings(clocks));
            let skew = readings.map(|((_, highest), (lowest, _))| highest - lowest);
            demand!(
                first.shard() != second.shard() && skew > Some(clocks.skew_bound),
                History,
                "{place}: the second was sent after the first was answered, but is placed before it, although the \
                 clocks explain only {skew:?}\n  {}\n  {}",
                first.attempt,
                second.attempt
            );
            let steered_back = *second.steered_back.get_or_init(|| clocks.steered_back_by(second.answered));
            demand!(
                steered_back >= Some(first.sent),
                Skew,
                "{place}: clocks that were {skew:?} apart put the second before the first, although faults explain that \
                 only until {steered_back:?}\n  {}\n  {}",
                first.attempt,
                second.attempt
            );
        }
        latest_sends.push(latest_sends.last().map_or(first.sent, |&latest| first.sent.max(latest)));
    }
    Ok(())
}

/// In the order of their positions.
fn decided_requests(attempts: &[Attempt]) -> Vec<Placed<'_>> {
    let (mut first_sends, mut order) = (BTreeMap::new(), BTreeMap::<Position, Placed>::new());
    for attempt in attempts.iter().filter(|attempt| attempt.outcome.class() != Class::Refused) {
        // Attempts are in the order of sending. Each read is a request of its own.
        let sent = if attempt.ask.is_read() {
            attempt.sent
        } else {
            *first_sends.entry(attempt.ask.identity()).or_insert(attempt.sent)
        };
        let Some(answered) = attempt.answered.filter(|_| attempt.is_decided()) else { continue };
        if order.get(&attempt.position).is_none_or(|known| answered < known.answered) {
            let (readings, steered_back) = Default::default();
            order.insert(attempt.position, Placed { attempt, sent, answered, readings, steered_back });
        }
    }
    order.into_values().collect()
}
