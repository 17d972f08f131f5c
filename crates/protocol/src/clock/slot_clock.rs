//! The slot clock: the host's monotonic clock, steered so that the members' slots begin together (Rule 14).
//!
//! It tells no date, and no wall clock steers it. Each node steps to the median of its pacers. Clocks that are far apart meet at the
//! later one, since a step forward only wastes slots, whereas a member that stepped back would have to wait for those it had closed.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, UnixTime};

use super::{Estimate, difference, reached_by_most, shifted};

/// Clocks that are further apart than this meet at the later one.
pub const FAR: Duration = Duration::from_millis(50);
/// No jump goes beyond this, in the year 2408. So slots never run out, whatever a clock has shown.
const LAST_JUMP: UnixTime = UnixTime(u64::MAX / 4 * 3);
/// Sound slot clocks that are not steered part by less than this many parts in a million.
pub const DRIFT_PPM: u32 = 1_000;
/// A follower is drawn toward its pacers as strongly as would close the gap in this time.
const FOLLOW_TIME: Duration = Duration::from_millis(250);
/// That goes only by readings that are this sharp, since a long queue may be on either way.
const SHARP: Duration = Duration::from_millis(1);
/// And only by so many together that one wrong clock is not their median.
const FEWEST_SHARP: usize = 3;

/// The slot clocks that a node steers by. Its own may be among them.
#[derive(Clone, Copy)]
pub struct Pacers<'a> {
    /// Those that all shards steer by.
    pub all: &'a [Estimate],
    /// Those of other members that it hears.
    pub others: &'a [Estimate],
    /// Whether `all` has none of its own shard.
    pub is_follower: bool,
    /// Whether the node closes slots by its clock, and others follow that.
    pub is_followed: bool,
}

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

    /// How far it would jump to reach `time`.
    pub fn short_of(&self, now: Moment, time: UnixTime) -> Duration {
        time.min(LAST_JUMP) - self.time(now)
    }

    /// Moves the clock on to `time`, if it is short of that.
    pub fn reach(&mut self, now: Moment, time: UnixTime) {
        self.set(now, self.time(now) + self.short_of(now, time));
    }

    /// Corrects the clock, once in each `period`.
    pub fn steer(&mut self, now: Moment, period: Duration, pacers: Pacers<'_>) {
        // A reading that may have been delayed pulls only as far as the delay cannot explain.
        let own = self.time(now);
        let Some(furthest) = pacers.all.iter().chain(pacers.others).map(|it| it.nearest(own)).max() else {
            return;
        };
        if furthest - own > FAR {
            return self.reach(now, furthest);
        }
        if own - furthest > FAR && !pacers.is_followed && !Bug::JoinerClockNeverStepsBack.is_planted() {
            return self.set(now, furthest);
        }
        // Those that are far behind are about to come here.
        let near = pacers.all.iter().map(|it| it.nearest(own)).filter(|&time| own - time <= FAR);
        let Some(Estimate { latest: median, .. }) = middle(near) else { return };
        let to_pacers = if pacers.is_follower { follow(pacers.all, median, period) } else { 0 };
        self.set(now, shifted(median, to_pacers));
    }
}

/// In this time, a clock that is not steered may move by half of `skew_bound`.
pub fn time_to_part(skew_bound: Duration) -> Duration {
    skew_bound * (1_000_000 / 2 / DRIFT_PPM)
}

/// How many nanoseconds a clock that shows `time` moves in one `period` toward what its `pacers` most likely show.
pub fn follow(pacers: &[Estimate], time: UnixTime, period: Duration) -> i64 {
    let sharp = pacers.iter().filter(|it| it.latest - it.earliest <= SHARP);
    // A pacer tells of the quickest recent way to it, so most of a reading's delay was on the way back.
    let likely = middle(sharp.clone().map(|it| it.earliest + (it.latest - it.earliest) * 3 / 4));
    let Some(likely) = likely.filter(|_| sharp.count() >= FEWEST_SHARP) else { return 0 };
    let most = SHARP.as_nanos() as i64;
    let gap = difference(likely.nearest(time).0, time.0).clamp(-most, most);
    (gap as f64 * period.div_duration_f64(FOLLOW_TIME).min(1.0)) as i64
}

/// The middle one of these times, or the middle two.
pub fn middle(times: impl Iterator<Item = UnixTime> + Clone) -> Option<Estimate> {
    Some(Estimate {
        earliest: reached_by_most(times.clone())?,
        latest: reached_by_most(times.chain([UnixTime(u64::MAX)]))?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: UnixTime = UnixTime(1_800_000_000_000_000_000);
    const DAY: i64 = 86_400_000;

    /// What a clock that shows `own` does once it has been steered by these `pacers`, all in milliseconds from noon.
    fn steered(own: i64, is_followed: bool, pacers: &[i64]) -> i64 {
        let time = |millis: i64| shifted(NOON, millis.saturating_mul(1_000_000));
        let all: Vec<_> =
            pacers.iter().map(|&it| Estimate { earliest: time(it), latest: time(it) }).collect();
        let mut clock = SlotClock { anchor: (Moment(0), time(own)) };
        clock.steer(
            Moment(0),
            Duration::ZERO,
            Pacers { all: &all, others: &[], is_follower: false, is_followed },
        );
        clock.time(Moment(0)).millis() as i64 - NOON.millis() as i64
    }

    #[test]
    fn a_clock_goes_to_the_median_and_to_the_later_in_a_tie() {
        assert_eq!([0, 10, 40].map(|own| steered(own, true, &[0, 10, 40])), [10; 3]);
        assert_eq!([0, 40].map(|own| steered(own, true, &[0, 40])), [40; 2]);
    }

    #[test]
    fn members_that_are_far_apart_meet_at_the_later_clock() {
        assert_eq!([0, 10, DAY].map(|own| steered(own, true, &[0, 10, DAY])), [DAY; 3]);
        assert_eq!(steered(DAY, true, &[0, 10, 20]), DAY);
    }

    #[test]
    fn a_clock_that_nobody_follows_comes_back_to_the_members() {
        assert_eq!([DAY, -DAY].map(|own| steered(own, false, &[0, 10])), [10; 2]);
    }

    #[test]
    fn no_jump_uses_up_the_slots() {
        let mut clock = SlotClock::default();
        clock.reach(Moment(0), UnixTime(u64::MAX));
        assert!(UnixTime(u64::MAX) - clock.time(Moment(0)) > Duration::from_secs(100 * 365 * 86_400));
    }
}
