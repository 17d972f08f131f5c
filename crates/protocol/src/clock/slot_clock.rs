//! The slot clock: the host's monotonic clock, steered so that the members' slots begin together.
//!
//! It reads ledger time, whatever the epoch. Wall clocks differ by far more than a slot, so they cannot align slots.
//! Instead each node steps to the median of the machines' slot clocks, and all are pulled gently toward the wall
//! clocks. A step in either direction is safe, because a slot is closed only once and only within the limit.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, UnixTime};

use super::{Estimate, TOLERANCE, difference, reached_by_most, shifted};

/// The pull toward the wall clocks is as strong as would close the gap in this time. A clock that runs 8% fast
/// thus stays 0.3 s ahead.
const PULL_TIME: Duration = Duration::from_secs(4);
/// A slot clock that is further than this behind the wall clocks is wrong. It is set to them instead of being pulled.
const WRONG_BEHIND: Duration = Duration::from_secs(1);
/// The same for one that is ahead. This is more, because a clock that is set back closes no slot until it has
/// made up the step, and a leap second should not cause that.
const WRONG_AHEAD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct SlotClock {
    /// A moment, and what the clock read then.
    anchor: (Moment, UnixTime),
}

impl SlotClock {
    pub fn set(&mut self, now: Moment, time: UnixTime) {
        self.anchor = (now, time);
    }

    pub fn time(&self, now: Moment) -> UnixTime {
        self.anchor.1 + (now - self.anchor.0)
    }

    /// Corrects the clock, once in each `period`. `others` has one slot clock for each machine, this one's included.
    pub fn steer(&mut self, now: Moment, period: Duration, others: &[Estimate], walls: Estimate) {
        let own = self.time(now);
        let is_plausible =
            |time: UnixTime| walls.earliest - time <= WRONG_BEHIND && time - walls.latest <= WRONG_AHEAD;
        // A reading that may have been delayed pulls only as far as the delay cannot explain.
        let votes = others.iter().map(|other| other.nearest(own)).filter(|&time| is_plausible(time));
        if Bug::FollowFastestClock.is_planted() && is_plausible(own) {
            return self.set(now, votes.fold(own, UnixTime::max));
        }
        let Some(median) = median(votes, walls).or(is_plausible(own).then_some(own)) else {
            return self.set(now, walls.earliest);
        };
        let gap = i128::from(difference(walls.nearest(median).0, median.0));
        let pull = gap * period.min(PULL_TIME).as_nanos() as i128 / PULL_TIME.as_nanos() as i128;
        self.set(now, shifted(median, pull as i64));
    }
}

/// Between the middle two of an even number, all nodes must choose alike although their views of the wall clocks
/// differ a little. So they take the earlier, unless it has clearly fallen behind.
fn median(times: impl Iterator<Item = UnixTime> + Clone, walls: Estimate) -> Option<UnixTime> {
    let earlier = reached_by_most(times.clone())?;
    let later = reached_by_most(times.chain([UnixTime(u64::MAX)]))?;
    Some(shifted(walls.earliest, -(TOLERANCE.as_nanos() as i64)).clamp(earlier, later))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: UnixTime = UnixTime(1_800_000_000_000_000_000);
    const WALLS: Estimate = Estimate { earliest: NOON, latest: NOON };
    const DAY: i64 = 86_400_000;

    fn lead(millis: i64) -> UnixTime {
        shifted(NOON, millis * 1_000_000)
    }

    /// The lead over the wall clocks, in whole milliseconds, of the first of these clocks once it has been steered.
    fn steered(leads: &[i64]) -> i64 {
        let others: Vec<_> =
            leads.iter().map(|&it| Estimate { earliest: lead(it), latest: lead(it) }).collect();
        let mut clock = SlotClock { anchor: (Moment(0), lead(leads[0])) };
        clock.steer(Moment(0), Duration::ZERO, &others, WALLS);
        difference(clock.time(Moment(0)).0, NOON.0) / 1_000_000
    }

    #[test]
    fn a_clock_goes_to_the_median_and_never_to_the_fastest() {
        assert_eq!([steered(&[0, 10, 900]), steered(&[900, 0, 10])], [10, 10]);
        assert_eq!([steered(&[0, 900]), steered(&[900, 0])], [0, 0]);
    }

    #[test]
    fn of_two_clocks_the_slower_drags_the_other_no_further_than_the_tolerance() {
        assert_eq!([steered(&[0, -900]), steered(&[-900, 0])], [-250, -250]);
    }

    #[test]
    fn a_clock_that_the_wall_clocks_contradict_is_not_followed_and_corrects_itself() {
        assert_eq!(
            [steered(&[7, -DAY]), steered(&[DAY, 7]), steered(&[DAY]), steered(&[-DAY])],
            [7, 7, 0, 0]
        );
    }

    #[test]
    fn a_lone_clock_that_runs_fast_stays_near_the_wall_clocks() {
        let (mut clock, period) = (SlotClock { anchor: (Moment(0), NOON) }, Duration::from_millis(1));
        for millis in 0..60_000 {
            let (now, wall) = (Moment(millis as u64 * 1_080_000), lead(millis));
            clock.steer(now, period, &[], Estimate { earliest: wall, latest: wall });
            assert!(clock.time(now) - wall < Duration::from_millis(330));
        }
    }
}
