//! The errors that a scenario has put on slot clocks, from which the history checker learns when they were out of bounds.
//!
//! Only a skew counts, with its drift and jitter. A broken clock source does not, because the node corrects that itself.

use std::ops::Range;
use std::time::Duration;

use check::ClockFault;
use types::NodeId;
use types::fault_injection::ClockFaults;

/// By the histories' own clock. A step of the host's wall clock would move an excuse away from the requests that it is for.
pub fn unix_nanos() -> u64 {
    load::history_time().0
}

/// How wrong one clock was, for a time.
struct ClockError {
    during_ns: Range<u64>,
    least_micros: i64,
    most_micros: i64,
}

#[derive(Default)]
pub struct ClockErrors(Vec<(NodeId, ClockError)>);

impl ClockErrors {
    /// The node took up `faults`, in place of any others, at some time in `change_ns`.
    pub fn set(&mut self, node: NodeId, faults: ClockFaults, change_ns: Range<u64>) {
        for (_, error) in self.0.iter_mut().filter(|(whose, _)| *whose == node) {
            error.during_ns.end = error.during_ns.end.min(change_ns.end);
        }
        let drift = i64::from(faults.drift_limit_micros.unwrap_or(0)) * i64::from(faults.drift_ppm.signum());
        let jitter = i64::from(faults.jitter_micros);
        let least_micros = faults.skew_micros + drift.min(0) - jitter;
        let most_micros = faults.skew_micros + drift.max(0) + jitter;
        if (least_micros, most_micros) != (0, 0) {
            self.0
                .push((node, ClockError { during_ns: change_ns.start..u64::MAX, least_micros, most_micros }));
        }
    }

    /// The node starts again, with no faults.
    pub fn clear(&mut self, node: NodeId) {
        self.set(node, ClockFaults::default(), 0..unix_nanos());
    }

    /// Each time in which one clock was more than `skew_bound` ahead of another.
    ///
    /// Only one request of a misplaced pair need have met the wrong clock, so the time is widened by the skew.
    pub fn beyond(&self, skew_bound: Duration) -> Vec<ClockFault> {
        let right = ClockError { during_ns: 0..u64::MAX, least_micros: 0, most_micros: 0 };
        let errors = || self.0.iter().map(|(node, error)| (Some(*node), error)).chain([(None, &right)]);
        let pairs = errors().flat_map(|ahead| errors().map(move |behind| (ahead, behind)));
        let fault_of = |((one, ahead), (other, behind)): ((_, &ClockError), (_, &ClockError))| {
            let skew = Duration::from_micros((ahead.most_micros - behind.least_micros).try_into().ok()?);
            let start = ahead.during_ns.start.max(behind.during_ns.start);
            let end = ahead.during_ns.end.min(behind.during_ns.end);
            let margin = skew.as_nanos() as u64;
            let during_ns = start.saturating_sub(margin)..end.saturating_add(margin);
            (one != other && start < end && skew > skew_bound).then_some(ClockFault { during_ns, skew })
        };
        pairs.filter_map(fault_of).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_in_which_two_clocks_are_beyond_the_bound_is_declared() {
        const SECOND: u64 = 1_000_000_000;
        let mut errors = ClockErrors::default();
        for (node, skew_micros, at) in [(0, 400, 1), (1, -400, 2), (0, 0, 3), (1, 0, 4)] {
            errors.set(
                NodeId(node),
                ClockFaults { skew_micros, ..ClockFaults::default() },
                at * SECOND..at * SECOND,
            );
        }
        let fault = ClockFault {
            during_ns: 2 * SECOND - 800_000..3 * SECOND + 800_000,
            skew: Duration::from_micros(800),
        };
        assert_eq!(errors.beyond(Duration::from_micros(500)), [fault]);
        assert_eq!(errors.beyond(Duration::from_micros(800)), []);
    }
}
