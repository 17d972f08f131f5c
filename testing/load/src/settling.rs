//! The requests whose outcome is unknown, and when each is tried again.
//!
//! A stall at a high rate leaves millions of them. Were all retried at once, they would wait in the nodes' queues
//! beyond their deadlines, come back unknown and be retried again, for ever. So only a window of them is being
//! settled at a time, and one keeps its place there until it is settled.

use std::collections::VecDeque;
use std::time::Duration;

use types::{Class, UnixTime};

use crate::history::{Exchange, Phase};
use crate::trace::Arrival;

const WINDOW: usize = 8192;
/// A refused attempt is repeated after this, so that an outage does not fill the history with them.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Settling {
    /// Those with no place in the window yet, oldest first.
    backlog: VecDeque<Arrival>,
    /// Those between two attempts, each with the time of its next, soonest first.
    resting: VecDeque<(UnixTime, Arrival)>,
    in_flight: usize,
}

impl Settling {
    /// How many have no attempt in flight.
    pub fn waiting(&self) -> usize {
        self.backlog.len() + self.resting.len()
    }

    /// Learns how any attempt ended.
    #[inline]
    pub fn handle_end(&mut self, exchange: &Exchange) {
        self.in_flight -= usize::from(exchange.phase == Phase::Settling);
        if exchange.needs_settling() {
            match (exchange.phase, exchange.outcome.class()) {
                (Phase::Load, _) => self.backlog.push_back(exchange.arrival),
                (_, Class::Unknown) => self.resting.push_front((UnixTime(0), exchange.arrival)),
                _ => self.resting.push_back((exchange.answered + PAUSE, exchange.arrival)),
            }
        }
    }

    /// The next request to send again.
    pub fn poll_due(&mut self, now: UnixTime) -> Option<Arrival> {
        let rested = self.resting.pop_front_if(|(time, _)| *time <= now).map(|(_, arrival)| arrival);
        let arrival = rested.or_else(|| self.has_space().then(|| self.backlog.pop_front())?)?;
        self.in_flight += 1;
        Some(arrival)
    }

    /// When `poll_due`, once it has been drained, next has something without an attempt having ended.
    pub fn next_due(&self) -> Option<UnixTime> {
        self.resting.front().map(|&(time, _)| time)
    }

    fn has_space(&self) -> bool {
        self.in_flight + self.resting.len() < WINDOW
    }
}

#[cfg(test)]
mod tests {
    use types::Outcome;

    use super::*;
    use crate::history::tests::exchange;
    use crate::trace::tests::arrival;

    #[test]
    fn only_a_settled_request_makes_space_for_another() {
        let mut settling = Settling::default();
        (0..3 * WINDOW as u64)
            .for_each(|at| settling.handle_end(&exchange(arrival(at), 0, Outcome::UNKNOWN)));
        let mut end = |outcome: Option<Outcome>, now| {
            let ended = outcome
                .map(|outcome| Exchange { phase: Phase::Settling, ..exchange(arrival(0), 0, outcome) });
            ended.iter().for_each(|ended| settling.handle_end(ended));
            std::iter::from_fn(|| settling.poll_due(now)).collect::<Vec<_>>()
        };
        let start = UnixTime(0);
        assert_eq!(end(None, start).len(), WINDOW);
        assert_eq!(end(Some(Outcome::UNKNOWN), start), [arrival(0)]);
        assert_eq!(end(Some(Outcome::OVERLOADED), start), []);
        assert_eq!(end(None, start + PAUSE), [arrival(0)]);
        assert_eq!(end(Some(Outcome::OK), start), [arrival(WINDOW as u64)]);
    }
}
