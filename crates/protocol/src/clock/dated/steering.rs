//! Steering a slot clock that tells the date.
//!
//! Wall clocks differ by far more than a slot, so they cannot align slots.
//! Instead each node steps to the median of the machines' slot clocks, and all are pulled gently toward the wall
//! clocks. A step in either direction is safe, because a slot is closed only once and only within the limit.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, UnixTime};

use crate::clock::slot_clock::{DRIFT_PPM, SlotClock, follow, middle};
use crate::clock::{Estimate, TOLERANCE, difference, shifted};

/// The pull toward the wall clocks is as strong as would close the gap in this time. A clock that runs 8% fast
/// thus stays 0.3 s ahead.
const PULL_TIME: Duration = Duration::from_secs(4);
/// Sound wall clocks differ by up to this much, so within it each shard is pulled its own way.
const WALLS_DIFFER_BY: Duration = Duration::from_millis(125);
/// There the pull is no stronger than this many parts in a million, like a crystal's error. Shards hear each other's
/// clocks only now and then, and a stronger one would part them by more than the skew bound in between (Rule 14).
const GENTLE_PULL_PPM: i128 = 100;
/// Shards that are further behind make up for it at this rate. That happens with no fault at all, when a lone replica has
/// set its clock by an arbiter that tells only whole seconds, so it must not part them either.
const CATCH_UP_PPM: i128 = DRIFT_PPM as i128;
/// Shards that are ahead by up to this much, as after a leap second, lose it at that rate too. Only what lies beyond is pulled hard,
/// or clocks that run fast would have to be set back again and again.
const PATIENT_LEAD: Duration = Duration::from_millis(2_500);
/// A slot clock that is further than this behind the wall clocks is wrong. It is set to them instead of being pulled.
const WRONG_BEHIND: Duration = Duration::from_secs(1);
/// The same for one that is ahead. This is more, because a clock that is set back closes no slot until it has
/// made up the step, and a leap second should not cause that.
const WRONG_AHEAD: Duration = Duration::from_secs(3);
/// Within this time every pacer has heard of a step, and has been heard again.
const STEP_SPREADS_IN: Duration = Duration::from_secs(1);

/// A clock that gives way to other shards in a tie runs slower by one part in this many.
const GIVE_WAY_BY: u32 = 8;

/// The slot clocks that a node steers by, one for each machine. Its own may be among them.
#[derive(Clone, Copy)]
pub struct Pacers<'a> {
    /// Those that all shards steer by.
    pub all: &'a [Estimate],
    /// Those of its own shard's members.
    pub own_shard: &'a [Estimate],
    /// Whether `all` has any others.
    pub include_other_shards: bool,
    /// Whether `all` has any of its own shard.
    pub include_own_shard: bool,
    /// Whether the cluster has other shards, heard or not.
    pub has_other_shards: bool,
}

#[derive(Default)]
pub struct Steering {
    /// Until then it is taking part in a step of all shards to the wall clocks.
    steps_until: Moment,
}

impl Steering {
    /// Corrects the clock, once in each `period`.
    pub fn steer(
        &mut self,
        clock: &mut SlotClock,
        now: Moment,
        period: Duration,
        pacers: Pacers<'_>,
        walls: Estimate,
    ) {
        let own = clock.time(now);
        let longest_lag = self.longest_lag(now, own, pacers, walls);
        let is_plausible =
            |time: UnixTime| walls.earliest - time <= longest_lag && time - walls.latest <= WRONG_AHEAD;
        if Bug::FollowFastestClock.is_planted() && is_plausible(own) {
            return clock.set(now, pacers.all.iter().map(|it| it.nearest(own)).fold(own, UnixTime::max));
        }
        // A reading that may have been delayed pulls only as far as the delay cannot explain.
        let middle_of = |clocks: &[Estimate]| {
            middle(clocks.iter().map(|it| it.nearest(own)).filter(|&time| is_plausible(time)))
        };
        let here = middle_of(pacers.own_shard).map(|middle| choose(middle, walls));
        let median = if pacers.include_other_shards {
            middle_of(pacers.all).map(|all| give_way(all, here, period))
        } else {
            middle_of(pacers.all).map(|all| choose(all, walls))
        };
        let Some(median) = median.or(is_plausible(own).then_some(own)) else {
            return clock.set(now, walls.earliest);
        };
        let is_shared = pacers.include_other_shards
            || (pacers.has_other_shards && !Bug::HurryWhenOtherShardsAreSilent.is_planted());
        let gap = difference(walls.nearest(median).0, median.0);
        // A pull toward its own wall clocks would keep a follower at the very edge of what its pacers' readings allow. Those edges
        // add up along a branch of the tree.
        let is_follower = pacers.include_other_shards && !pacers.include_own_shard;
        let is_drawn_by_walls = !is_follower || Duration::from_nanos(gap.unsigned_abs()) > WALLS_DIFFER_BY;
        // No other pacer holds back a sole one that runs fast.
        let is_patient =
            is_shared && (gap > 0 || (pacers.all.len() > 1 && !Bug::HurryBackToWalls.is_planted()));
        let to_walls = if is_drawn_by_walls { pull(gap, period, is_patient) } else { 0 };
        let to_pacers = if is_follower { follow(pacers.all, median, period) } else { 0 };
        clock.set(now, shifted(median, to_walls + to_pacers));
    }

    /// How far a slot clock may be behind the wall clocks.
    ///
    /// Each shard hears other wall clocks, so a lag near [`WRONG_BEHIND`] is too long for only some. If those stepped alone,
    /// the shards would be a second apart until the rest had crept up. So the pacers step first, and one takes all with it.
    fn longest_lag(&mut self, now: Moment, own: UnixTime, pacers: Pacers<'_>, walls: Estimate) -> Duration {
        if !pacers.include_other_shards {
            return WRONG_BEHIND;
        }
        let nearly_wrong = WRONG_BEHIND - TOLERANCE;
        let has_pacer_stepped = pacers.all.iter().any(|it| walls.agrees_with(it.earliest));
        if has_pacer_stepped && walls.earliest - own > nearly_wrong {
            self.steps_until = now + STEP_SPREADS_IN;
        }
        if now < self.steps_until && !Bug::StayBehindAnotherShardsStep.is_planted() {
            nearly_wrong
        } else if pacers.include_own_shard || Bug::StepBeforePacers.is_planted() {
            WRONG_BEHIND
        } else {
            WRONG_BEHIND + TOLERANCE
        }
    }
}

/// For the clock that all follow while there is no member: makes up at once for being far behind.
pub fn catch_up(clock: &mut SlotClock, now: Moment, walls: Estimate) {
    if walls.earliest - clock.time(now) > WALLS_DIFFER_BY {
        clock.set(now, walls.earliest);
    }
}

/// How many nanoseconds a clock that is `gap` behind the wall clocks moves toward them in one `period`. A time that
/// is shared with other shards `is_patient` even while they are silent, since they go on at the slow rate.
fn pull(gap: i64, period: Duration, is_patient: bool) -> i64 {
    let hard = |gap: i128| gap * period.min(PULL_TIME).as_nanos() as i128 / PULL_TIME.as_nanos() as i128;
    let (pull, excess) = (hard(gap.into()), (-i128::from(gap) - PATIENT_LEAD.as_nanos() as i128).max(0));
    let most_ppm = if Duration::from_nanos(gap.unsigned_abs()) <= WALLS_DIFFER_BY {
        Some(GENTLE_PULL_PPM)
    } else {
        is_patient.then_some(CATCH_UP_PPM)
    };
    let most = most_ppm
        .filter(|_| !Bug::PullHardTowardWalls.is_planted())
        .map(|ppm| period.as_nanos() as i128 * ppm / 1_000_000 + hard(excess));
    most.map_or(pull, |most| pull.clamp(-most, most)) as i64
}

/// Between the middle two of `all` shards' clocks, every shard takes the earlier, whatever its own wall clocks say. But
/// half of the pacers may be one shard that is wrong, and a step back from `here` would stall this one. So it only slows.
fn give_way(all: Estimate, here: Option<UnixTime>, period: Duration) -> UnixTime {
    let slowed = here.map(|here| shifted(all.nearest(here), -((period / GIVE_WAY_BY).as_nanos() as i64)));
    slowed
        .filter(|_| !Bug::StepBackInATie.is_planted())
        .map_or(all.earliest, |slowed| slowed.max(all.earliest))
}

/// Between the middle two of an even number, a shard's nodes must choose alike although their views of the wall clocks
/// differ a little. So they take the earlier, unless it has clearly fallen behind.
fn choose(middle: Estimate, walls: Estimate) -> UnixTime {
    middle.nearest(shifted(walls.earliest, -(TOLERANCE.as_nanos() as i64)))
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

    fn only_shard(all: &[Estimate]) -> Pacers<'_> {
        Pacers {
            all,
            own_shard: all,
            include_other_shards: false,
            include_own_shard: true,
            has_other_shards: false,
        }
    }

    /// The lead over the wall clocks, in whole milliseconds, of the first of these clocks once it has been steered.
    fn steered(leads: &[i64]) -> i64 {
        let others: Vec<_> =
            leads.iter().map(|&it| Estimate { earliest: lead(it), latest: lead(it) }).collect();
        let mut clock = SlotClock::default();
        clock.set(Moment(0), lead(leads[0]));
        Steering::default().steer(&mut clock, Moment(0), Duration::ZERO, only_shard(&others), WALLS);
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
        let (mut clock, period) = (SlotClock::default(), Duration::from_millis(1));
        clock.set(Moment(0), NOON);
        for millis in 0..60_000 {
            let (now, wall) = (Moment(millis as u64 * 1_080_000), lead(millis));
            Steering::default().steer(
                &mut clock,
                now,
                period,
                only_shard(&[]),
                Estimate { earliest: wall, latest: wall },
            );
            assert!(clock.time(now) - wall < Duration::from_millis(330));
        }
    }
}
