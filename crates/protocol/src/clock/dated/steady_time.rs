//! Telling a leap of ledger time from its ordinary running (Rule 5).
//!
//! Two clocks that are a week ahead look just like a week's outage, and a leap cannot be taken back. So a majority is not
//! enough for one: any clock that is heard can forbid it. But one wrong clock must not stop a shard that merely runs on, and
//! an idle shard logs nothing that would show how far it has run.
//!
//! The *steady time* is how far ledger time is known to have come: by running on, or by a leap that was committed and that
//! no clock contradicts. Leaps are measured from there and not from the last slot, so small ones add up. A clock that is
//! well behind it is known to be wrong, and has no say.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::time_count::{GAINS_ONE_IN, MAX_LEAP};
use types::{Moment, UnixTime};

/// A clock that is further behind the steady time has no say. It is more than [`MAX_LEAP`] and the age of a reading,
/// so that no step which is allowed can silence the clocks that it went against.
const KNOWN_WRONG: Duration = Duration::from_secs(12);

/// `S` names a source of readings. All [`Moment`]s count the time for which this process has run.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SteadyTime<S> {
    /// Unknown until the node has been a member, or has heard one.
    time: Option<UnixTime>,
    /// The latest reading of each clock, and when it was last heard.
    heard: BTreeMap<S, (UnixTime, Moment)>,
}

impl<S> Default for SteadyTime<S> {
    fn default() -> Self {
        Self { time: None, heard: BTreeMap::new() }
    }
}

impl<S: Copy + Ord> SteadyTime<S> {
    /// How far ledger time is known to have come.
    pub fn time(&self) -> Option<UnixTime> {
        self.time
    }

    /// Takes it that ledger time has come as far as `time`.
    pub fn reach(&mut self, time: UnixTime) {
        self.time = self.time.max(Some(time));
    }

    /// Takes a clock's latest reading.
    pub fn hear(&mut self, source: S, reading: UnixTime, now: Moment) {
        self.heard.insert(source, (reading, now));
    }

    pub(crate) fn forget_silent_for(&mut self, span: Duration, now: Moment) {
        self.heard.retain(|_, &mut (_, heard_at)| now - heard_at < span);
    }

    /// Whether a clock that shows `reading` may be right.
    pub fn has_say(&self, reading: UnixTime) -> bool {
        self.time.is_none_or(|time| time - reading <= KNOWN_WRONG) || Bug::HeedClockBehindLedger.is_planted()
    }

    pub(crate) fn hears_wrong_clock(&self) -> bool {
        self.heard.values().any(|&(reading, _)| !self.has_say(reading))
    }

    /// The earliest of the clocks that have a say.
    pub fn earliest(&self) -> Option<(UnixTime, S)> {
        let readings = self.heard.iter().map(|(&source, &(reading, _))| (reading, source));
        readings.filter(|&(reading, _)| self.has_say(reading)).min()
    }

    /// The latest of the readings and the steady time itself.
    pub fn latest(&self) -> Option<UnixTime> {
        self.heard.values().map(|&(reading, _)| reading).chain(self.time).max()
    }

    /// How far `time` is beyond the steady time.
    pub fn gap_to(&self, time: UnixTime) -> Duration {
        self.time.map_or(Duration::ZERO, |steady| time - steady)
    }

    /// Runs on for `elapsed`, but not past what `most` clocks show. It stands still while they ask for a leap, or waiting
    /// would be enough to wear down the clock that forbids it.
    pub fn run(&mut self, elapsed: Duration, most: UnixTime) {
        if let Some(time) = self.time.filter(|&time| most - time <= MAX_LEAP) {
            self.reach(most.min(time + elapsed + elapsed / GAINS_ONE_IN));
        }
    }

    /// Follows the log as far as every clock agrees. `has_heard_all` says that no clock is still to be asked.
    pub fn follow(&mut self, committed: UnixTime, has_heard_all: bool) {
        if self.time.is_none() {
            return;
        }
        let agreed = self.earliest().map(|(reading, _)| reading).filter(|_| has_heard_all);
        let agreed = if Bug::ForgetSmallLeaps.is_planted() { Some(committed) } else { agreed };
        let leapt_from = UnixTime(committed.0.saturating_sub(MAX_LEAP.as_nanos() as u64));
        self.reach(agreed.unwrap_or(leapt_from).clamp(leapt_from, committed));
    }

    /// The latest time that a slot may have, as far as leaps go.
    pub fn limit(&self, has_heard_all: bool) -> Option<UnixTime> {
        let agreed = self.earliest().map(|(reading, _)| reading).filter(|_| has_heard_all);
        Some(self.time?.max(agreed.unwrap_or_default()) + MAX_LEAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(seconds: u64) -> UnixTime {
        UnixTime(0) + Duration::from_secs(seconds)
    }

    /// The steady time is 1,000 s.
    fn hearing(readings: &[u64]) -> SteadyTime<usize> {
        let mut steady = SteadyTime::default();
        steady.reach(time(1_000));
        readings.iter().enumerate().for_each(|(source, &it)| steady.hear(source, time(it), Moment(0)));
        steady
    }

    #[test]
    fn a_leap_takes_every_clock_that_has_a_say() {
        assert_eq!(hearing(&[9_000, 9_000, 9_000]).limit(true), Some(time(9_010)));
        assert_eq!(hearing(&[9_000, 9_000, 9_000]).limit(false), Some(time(1_010)));
        assert_eq!(hearing(&[9_000, 9_000, 1_001]).limit(true), Some(time(1_011)));
        assert_eq!(hearing(&[9_000, 9_000, 900]).limit(true), Some(time(9_010)));
    }

    #[test]
    fn waiting_does_not_wear_down_the_clock_that_forbids_a_leap() {
        let mut steady = hearing(&[900_000, 900_000, 1_000]);
        steady.run(Duration::from_secs(3_600), time(900_000));
        assert_eq!(steady.limit(true), Some(time(1_010)));
    }

    #[test]
    fn a_clock_that_stands_still_never_stops_time_from_running_on() {
        let mut steady = hearing(&[1_000]);
        for second in 1_001..2_000 {
            steady.hear(1, time(second), Moment(0));
            steady.run(Duration::from_secs(1), time(second));
            assert_eq!(steady.limit(true), Some(time(second + 10)));
        }
    }
}
