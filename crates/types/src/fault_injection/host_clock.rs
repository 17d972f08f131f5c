//! A host's monotonic clock that jumps or runs at the wrong rate, as a bad clock source or time daemon makes it.
//!
//! Unlike the slot clock's error, this comes before everything that the protocol does with time.

use std::time::Duration;

use crate::{Moment, UnixTime};

use crate::fault_injection::ClockFaults;

const MILLION: i128 = 1_000_000;

/// Turns readings of a host's sound clocks into those of its faulty ones. The default changes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostClock {
    /// When the faults were last set, by the sound monotonic clock.
    set_at: Moment,
    /// How many nanoseconds the monotonic clock was ahead just after that.
    error: i64,
    drift_ppm: i32,
    /// The part of the error that the wall clock does not share, if it shares any.
    unshared: Option<i64>,
}

impl HostClock {
    /// Makes the jump, and changes the rate. A monotonic clock never goes back, so it keeps what it has gained.
    /// The wall clock is right again as soon as it no longer follows.
    pub fn set(&mut self, faults: ClockFaults, now: Moment) {
        let so_far = self.error_at(now);
        *self = Self {
            set_at: now,
            error: so_far.saturating_add_unsigned(faults.monotonic_jump_millis.saturating_mul(1_000_000)),
            drift_ppm: faults.monotonic_drift_ppm,
            unshared: faults.wall_follows.then(|| self.unshared.unwrap_or(so_far)),
        };
    }

    fn error_at(&self, now: Moment) -> i64 {
        let drift = (now - self.set_at).as_nanos() as i128 * i128::from(self.drift_ppm) / MILLION;
        self.error.saturating_add(drift as i64)
    }

    /// The faulty monotonic clock, when the sound one shows `now`.
    pub fn monotonic(&self, now: Moment) -> Moment {
        Moment(now.0.saturating_add_signed(self.error_at(now)))
    }

    /// The faulty wall clock, when the sound ones show `now` and `wall`.
    pub fn wall(&self, now: Moment, wall: UnixTime) -> UnixTime {
        let error = self.unshared.map_or(0, |unshared| self.error_at(now).saturating_sub(unshared));
        UnixTime(wall.0.saturating_add_signed(error))
    }

    /// What the sound monotonic clock shows once the faulty one has reached `moment`.
    pub fn when(&self, moment: Moment) -> Moment {
        let counted = (moment - self.monotonic(self.set_at)).as_nanos() * MILLION as u128;
        let rate = (MILLION + i128::from(self.drift_ppm)) as u128;
        Moment(self.set_at.0.saturating_add(counted.div_ceil(rate).try_into().unwrap_or(u64::MAX))) + ROUNDING
    }
}

/// The drift is rounded to a whole nanosecond.
const ROUNDING: Duration = Duration::from_nanos(1);

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    #[test]
    fn the_monotonic_clock_keeps_what_it_gained_and_the_wall_clock_does_not() {
        let (mut clock, none) = (HostClock::default(), ClockFaults::default());
        let faults = ClockFaults {
            monotonic_jump_millis: 7_000,
            monotonic_drift_ppm: 500_000,
            wall_follows: true,
            ..none
        };
        clock.set(faults, Moment(SECOND));
        assert_eq!(clock.monotonic(Moment(3 * SECOND)), Moment(11 * SECOND));
        assert_eq!(clock.wall(Moment(3 * SECOND), UnixTime(100 * SECOND)), UnixTime(108 * SECOND));
        assert_eq!(clock.when(Moment(11 * SECOND)), Moment(3 * SECOND) + ROUNDING);
        clock.set(none, Moment(3 * SECOND));
        assert_eq!(clock.monotonic(Moment(4 * SECOND)), Moment(12 * SECOND));
        assert_eq!(clock.wall(Moment(4 * SECOND), UnixTime(101 * SECOND)), UnixTime(101 * SECOND));
    }
}
