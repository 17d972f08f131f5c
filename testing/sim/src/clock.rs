//! True time, which only the simulator knows, and each machine's idea of it.

use std::time::Duration;

use rand::Rng;
use types::fault_injection::{ClockFaults, HostClock};
use types::{Moment, UnixTime};

use crate::random_source::RandomSource;

/// The true Unix time at which every run begins.
const DAWN: UnixTime = UnixTime(1_800_000_000_000_000_000);

const MILLION: i128 = 1_000_000;

/// The true Unix time, `now` into a run.
pub fn true_time(now: Duration) -> UnixTime {
    DAWN + now
}

/// How many nanoseconds `reading` is ahead of the true time.
pub fn lead(reading: UnixTime, now: Duration) -> i64 {
    reading.0 as i64 - true_time(now).0 as i64
}

/// One machine's clocks. Both run off the same imperfect crystal.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Moment,
    drift_ppm: i64,
    /// How many nanoseconds ahead the wall clock was set.
    wall_offset: i64,
    /// And by how many it has been stepped since.
    pub wall_step: i64,
    /// When the monotonic clock stood still.
    stood_still_at: Duration,
    stood_still_for: Duration,
    /// Whether the kernel suspended the machine itself. A hypervisor may do so without its knowledge.
    pub knows_of_standstill: bool,
    faults: HostClock,
}

impl Clock {
    /// A clock in good order, whose wall time is up to some tens of milliseconds off.
    pub fn draw(rng: &mut RandomSource) -> Self {
        Self {
            origin: Moment(rng.spread(1..=1 << 50) - 1),
            drift_ppm: rng.random_range(-100..=100),
            wall_offset: rng.signed(1_000..=40_000_000),
            wall_step: 0,
            stood_still_at: Duration::ZERO,
            stood_still_for: Duration::ZERO,
            knows_of_standstill: false,
            faults: HostClock::default(),
        }
    }

    /// Takes away the error with which the wall clock was set.
    pub fn set_exactly(&mut self) {
        self.wall_offset = 0;
    }

    /// Has the monotonic clock miss `span` from `now` on. It happens at most once in a run.
    pub fn stand_still(&mut self, now: Duration, span: Duration) {
        (self.stood_still_at, self.stood_still_for) = (now, span);
    }

    /// Makes the monotonic clock jump and drift as `faults` say, and perhaps the wall clock with it.
    pub fn set_faults(&mut self, faults: ClockFaults, now: Duration) {
        self.faults.set(faults, self.sound_monotonic(now));
    }

    /// What the crystal counts in `span`.
    fn counted(&self, span: Duration) -> Duration {
        let nanos = span.as_nanos() as i64;
        Duration::from_nanos((nanos + nanos * self.drift_ppm / MILLION as i64) as u64)
    }

    pub fn monotonic(&self, now: Duration) -> Moment {
        self.faults.monotonic(self.sound_monotonic(now))
    }

    fn sound_monotonic(&self, now: Duration) -> Moment {
        self.origin + self.counted(now - self.missed(now))
    }

    fn missed(&self, now: Duration) -> Duration {
        now.saturating_sub(self.stood_still_at).min(self.stood_still_for)
    }

    /// What the kernel knows the monotonic clock to have missed.
    pub fn slept(&self, now: Duration) -> Duration {
        if self.knows_of_standstill { self.missed(now) } else { Duration::ZERO }
    }

    pub fn wall(&self, now: Duration) -> UnixTime {
        let wall = (DAWN + self.counted(now)).0.saturating_add_signed(self.wall_offset + self.wall_step);
        self.faults.wall(self.sound_monotonic(now), UnixTime(wall))
    }

    /// A true time by which the monotonic clock has just reached `moment`.
    pub fn when(&self, moment: Moment) -> Duration {
        let moment = self.faults.when(moment);
        let nanos =
            (moment - self.origin).as_nanos() as i128 * MILLION / (MILLION + i128::from(self.drift_ppm));
        // This division and the one in `counted` may each lose a nanosecond.
        let running = Duration::from_nanos(nanos.min(i64::MAX.into()) as u64 + 2);
        if running > self.stood_still_at { running + self.stood_still_for } else { running }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleeper_never_wakes_before_its_deadline() {
        let mut rng = RandomSource::new(1);
        for _ in 0..10_000 {
            let clock = Clock::draw(&mut rng);
            let deadline = clock.origin + Duration::from_nanos(rng.spread(1..=1 << 40));
            let woken = clock.monotonic(clock.when(deadline));
            assert!(woken >= deadline && woken - deadline < Duration::from_nanos(5));
        }
    }
}
