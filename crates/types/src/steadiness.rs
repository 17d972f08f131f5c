//! For how long one machine's wall clock has kept pace with the time that a process saw pass (Rule 5).
//!
//! That is what tells an outage from a leap. Machines that ran through an outage have seen all of it pass, whereas a wall clock that
//! has just leapt has been steady for no time at all. A long pause ends the count too, since the process cannot tell it from a jump
//! of both clocks.

use std::time::Duration;

use crate::{Moment, UnixTime};

/// The two clocks may part by this much.
const TOLERANCE_NANOS: u128 = 500_000_000;
/// They may also drift apart by one part in this many, which is more than a time daemon slews.
const SLEW_ONE_IN: u128 = 8;

/// A restart that takes longer ends the count, as a long pause does.
const LONGEST_RESTART: Duration = Duration::from_secs(5);

/// One process's count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Steadiness {
    monotonic: Moment,
    slept: Duration,
    wall: UnixTime,
    /// What the wall clock has gained, less what slewing explains. So small steps add up.
    gained_nanos: i128,
    steady_for: Duration,
}

impl Steadiness {
    /// A process must [look](Self::observe) this often. Of a longer silence, only twice this counts as seen.
    pub const LOOK_EVERY: Duration = Duration::from_millis(250);

    /// A count that begins at these readings. The host knows that it has `slept` for so long, which `monotonic` has missed.
    pub fn new(monotonic: Moment, slept: Duration, wall: UnixTime) -> Self {
        Self { monotonic, slept, wall, gained_nanos: 0, steady_for: Duration::ZERO }
    }

    /// Takes over the count of an earlier process of the same boot, which last looked `unseen` ago. It was `steady_for` so long then, with a clock
    /// that showed `wall`.
    pub fn inherit(&mut self, wall: UnixTime, steady_for: Duration, unseen: Duration) {
        let gained = (wall + unseen).0.abs_diff(self.wall.0);
        if unseen <= LONGEST_RESTART && u128::from(gained) <= TOLERANCE_NANOS {
            self.steady_for = steady_for + unseen;
        }
    }

    /// Takes the next readings.
    pub fn observe(&mut self, monotonic: Moment, slept: Duration, wall: UnixTime) {
        let seen = (monotonic - self.monotonic).min(Self::LOOK_EVERY * 2) + slept.saturating_sub(self.slept);
        let gained =
            self.gained_nanos + i128::from(wall.0) - i128::from(self.wall.0) - seen.as_nanos() as i128;
        let slew = (seen.min(Self::LOOK_EVERY * 2).as_nanos() / SLEW_ONE_IN) as i128;
        let (gained_nanos, steady_for) = (gained - gained.clamp(-slew, slew), self.steady_for + seen);
        *self = Self::new(monotonic, slept, wall);
        if gained_nanos.unsigned_abs() <= TOLERANCE_NANOS {
            (self.gained_nanos, self.steady_for) = (gained_nanos, steady_for);
        }
    }

    /// The count, as of the last readings.
    pub fn steady_for(&self) -> Duration {
        self.steady_for
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The count in milliseconds after so many steps of each kind: by how much the monotonic clock, the sleep and the wall clock grow.
    fn count(steps: &[(usize, [i64; 3])]) -> u128 {
        let (mut clocks, nanos) = ([0, 0, 1_000_000_000], |millis: i64| millis as u64 * 1_000_000);
        let mut count = Steadiness::new(Moment(0), Duration::ZERO, UnixTime(nanos(clocks[2])));
        for step in steps.iter().flat_map(|&(times, step)| std::iter::repeat_n(step, times)) {
            clocks = [0, 1, 2].map(|it| clocks[it] + step[it]);
            let [monotonic, slept, wall] = clocks.map(nanos);
            count.observe(Moment(monotonic), Duration::from_nanos(slept), UnixTime(wall));
        }
        count.steady_for().as_millis()
    }

    const MINUTE: (usize, [i64; 3]) = (600, [100, 0, 100]);

    #[test]
    fn slewing_and_a_sleep_that_the_host_knows_of_are_steady() {
        assert_eq!(count(&[MINUTE, (600, [100, 0, 108]), (600, [100, 0, 92])]), 180_000);
        assert_eq!(count(&[MINUTE, (1, [0, 3_600_000, 3_600_000])]), 3_660_000);
    }

    #[test]
    fn a_step_either_way_ends_the_count_and_so_does_a_jump_of_both_clocks() {
        for step in [[100, 0, 2_000], [100, 0, -2_000], [2_000, 0, 2_000], [0, 60_000, 62_000]] {
            assert_eq!(count(&[MINUTE, (1, step), (10, [100, 0, 100])]), 1_000, "{step:?}");
        }
    }

    #[test]
    fn a_jump_of_the_monotonic_clock_adds_next_to_nothing() {
        assert_eq!(count(&[MINUTE, (1, [86_400_000, 0, 100])]), 60_500);
    }

    #[test]
    fn a_quick_restart_keeps_the_count_unless_the_wall_clock_was_stepped_meanwhile() {
        let after = |unseen, by_wall| {
            let (then, seconds) = (UnixTime(1 << 60), Duration::from_secs);
            let mut count = Steadiness::new(Moment(0), Duration::ZERO, then + seconds(by_wall));
            count.inherit(then, seconds(60), seconds(unseen));
            count.steady_for().as_secs()
        };
        assert_eq!([after(2, 2), after(2, 3), after(2, 0), after(6, 6)], [62, 0, 0, 0]);
    }

    #[test]
    fn small_steps_add_up() {
        assert_eq!(count(&[MINUTE, (2, [100, 0, 400])]), 0);
    }
}
