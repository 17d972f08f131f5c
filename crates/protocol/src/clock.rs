//! The slot clock: the host's monotonic clock, steered so that the members' slots begin together.
//!
//! It reads ledger time. Each member sets it as it begins an epoch, from readings that are always a little
//! old, so the clock that is furthest ahead is the best one, and the others follow it. On top of that they all
//! slew toward what most of the wall clocks say. The order of commands depends on none of this: a clock that is
//! wrong makes lanes wait for each other.

use std::time::Duration;

use wire::{Moment, UnixTime};

use crate::Now;

/// The slot clock slews by at most one part in this many.
const SLEW: i64 = 200;
/// For this long after first hearing a member, a node follows it in steps of any size.
const FREE_STEPS: Duration = Duration::from_secs(1);
/// A slot clock that leads the wall clocks by more than this has run ahead.
const MAX_LEAD: Duration = Duration::from_millis(20);
/// However wrong the clock layer is, the schedule stays this close to the steered clock. Otherwise a lone
/// survivor's fault could carry ledger time, which never comes back, hours ahead (Rule 5).
const MAX_ERROR_NANOS: i64 = 1_000_000_000;

/// `later - earlier` in nanoseconds, for readings that may come from anyone.
pub fn difference(later: u64, earlier: u64) -> i64 {
    // A quarter of the range leaves room to add a few of these up.
    (i128::from(later) - i128::from(earlier)).clamp((i64::MIN / 4).into(), (i64::MAX / 4).into()) as i64
}

pub fn shifted(time: UnixTime, nanos: i64) -> UnixTime {
    UnixTime(time.0.saturating_add_signed(nanos))
}

/// What the machines' wall clocks say. With two machines these are the two clocks; with more, the middle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Walls {
    /// Most of the clocks say that it is at least this late.
    pub earliest: UnixTime,
    /// Most say that it is no later than this.
    pub latest: UnixTime,
}

impl Walls {
    /// From one reading for each machine.
    pub fn of(readings: &mut [UnixTime]) -> Self {
        readings.sort_unstable();
        Self { earliest: readings[(readings.len() - 1) / 2], latest: readings[readings.len() / 2] }
    }

    /// The time nearest to `time` that most clocks do not contradict.
    pub fn nearest(self, time: UnixTime) -> UnixTime {
        time.clamp(self.earliest, self.latest)
    }
}

#[derive(Default)]
pub struct SlotClock {
    /// A moment, and what the steered clock read then.
    anchor: (Moment, UnixTime),
    /// When a member of this epoch was first heard.
    following_since: Option<Moment>,
    /// How far it may still step forward, once its steps are no longer free.
    allowance: i64,
    /// Whether it has run ahead of what most wall clocks say.
    is_ahead: bool,
}

impl SlotClock {
    pub fn set(&mut self, now: Now, time: UnixTime) {
        *self = Self { anchor: (now.monotonic, time), ..Self::default() };
    }

    pub fn steered(&self, now: Now) -> UnixTime {
        self.anchor.1 + (now.monotonic - self.anchor.0)
    }

    /// What the clock shows behind the clock layer.
    pub fn reading(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error)
    }

    /// The time by which slots are closed.
    pub fn schedule_time(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error.clamp(-MAX_ERROR_NANOS, MAX_ERROR_NANOS))
    }

    /// Steps toward a member's clock that is at `theirs` or later. A member follows only slowly once the
    /// epoch is under way, so that a clock that runs away is left behind as skewed instead of taking all along.
    pub fn follow(&mut self, now: Now, awake: Moment, theirs: UnixTime, is_member: bool) {
        let since = *self.following_since.get_or_insert(awake);
        let mut step = difference(theirs.0, self.steered(now).0).max(0);
        if is_member && awake - since > FREE_STEPS {
            step = step.min(self.allowance);
            self.allowance -= step;
        }
        self.anchor.1 = shifted(self.anchor.1, step);
    }

    /// Once a slot: slews toward the wall clocks. A joiner has nobody who follows it, so it lets its clock
    /// run slow instead, slower than the members ever slew, and relies on following.
    pub fn slew(&mut self, now: Now, slot: Duration, walls: Walls, is_member: bool) {
        let (steered, most) = (self.steered(now), slot.as_nanos() as i64 / SLEW);
        let toward_walls = difference(walls.nearest(steered).0, steered.0).clamp(-most, most);
        self.anchor = (now.monotonic, shifted(steered, if is_member { toward_walls } else { -4 * most }));
        // It is saved up over a run of losses, or members that slew in opposite directions would drift apart.
        self.allowance = (self.allowance + 4 * most).min(64 * most);
        self.is_ahead = steered - walls.latest > MAX_LEAD;
    }

    /// Whether to follow a member only as far as its reading goes, with nothing added for the way. That way is
    /// taken to be half the round trip. Where paths differ by direction, the guesses round a ring of three nodes
    /// can add up to more than the truth, and the three would leapfrog for ever.
    pub fn is_ahead(&self) -> bool {
        self.is_ahead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;
    const SLOT: Duration = Duration::from_millis(1);

    fn at(nanos: u64) -> Now {
        Now { monotonic: Moment(nanos), wall: UnixTime(0), slot_clock_error: 0 }
    }

    fn walls(seconds: &[u64]) -> Walls {
        Walls::of(&mut seconds.iter().map(|s| UnixTime(s * SECOND)).collect::<Vec<_>>())
    }

    #[test]
    fn one_wall_clock_cannot_move_ledger_time() {
        let time = UnixTime(100 * SECOND);
        assert_eq!(walls(&[100, 9_000]).nearest(time), time);
        assert_eq!(walls(&[5, 100]).nearest(time), time);
        assert_eq!(walls(&[5, 200, 9_000]).nearest(time), UnixTime(200 * SECOND));
    }

    #[test]
    fn a_late_starter_steps_at_once_but_a_runaway_is_followed_only_slowly() {
        let mut clock = SlotClock::default();
        clock.set(at(0), UnixTime(100 * SECOND));
        clock.follow(at(0), Moment(0), UnixTime(103 * SECOND), true);
        assert_eq!(clock.steered(at(0)), UnixTime(103 * SECOND));

        let later = at(2 * SECOND);
        clock.slew(later, SLOT, walls(&[105]), true);
        clock.follow(later, later.monotonic, UnixTime(900 * SECOND), true);
        clock.follow(later, later.monotonic, UnixTime(900 * SECOND), true);
        assert_eq!(clock.steered(later), UnixTime(105 * SECOND + 20_000));
    }
}
