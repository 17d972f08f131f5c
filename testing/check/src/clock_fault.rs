//! The one excuse in the test of real time.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use crate::Terms;

/// A time in which a run had put the cluster's slot clocks further apart than their skew bound.
///
/// Positions on different shards may then disagree with real time (Rule 14). A pair of requests is excused only if
/// they have different shards and accounts, the answer to one and the sending of the other both lie in this time, and the
/// two are no further apart than the clocks were.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClockFault {
    /// Unix nanoseconds, on the history's clock.
    pub during_ns: Range<u64>,
    /// The most that the fault put between two clocks.
    pub skew: Duration,
}

impl ClockFault {
    /// Whether a request to another shard that was sent at `sent_ns` may be placed before one answered at `answered_ns`.
    pub(crate) fn explains(&self, answered_ns: u64, sent_ns: u64, terms: &Terms) -> bool {
        let gap = Duration::from_nanos(sent_ns.saturating_sub(answered_ns));
        self.during_ns.contains(&answered_ns)
            && self.during_ns.contains(&sent_ns)
            && gap <= self.skew + terms.clock_error
    }
}

impl FromStr for ClockFault {
    type Err = &'static str;

    /// `FROM,UNTIL,SKEW`, all in milliseconds.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let nanos = |millis: &str| millis.parse::<u64>().ok()?.checked_mul(1_000_000);
        match text.split(',').map(nanos).collect::<Vec<_>>()[..] {
            [Some(from), Some(until), Some(skew)] if from < until => {
                Ok(Self { during_ns: from..until, skew: Duration::from_nanos(skew) })
            }
            _ => Err("give the start and a later end as Unix milliseconds, and the skew in milliseconds"),
        }
    }
}
