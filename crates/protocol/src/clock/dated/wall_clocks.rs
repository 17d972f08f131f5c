//! The evidence: the latest reading of each machine's wall clock.

use std::collections::BTreeMap;

use types::planted::Bug;
use types::{Moment, UnixTime};

use crate::clock::{Estimate, MAX_LEAD, Reading, reached_by_most};

/// One machine's word is never enough.
const LEAST_MACHINES: usize = 2;

/// The wall clocks that a node hears, its own machine's among them. `M` names a machine.
pub struct WallClocks<M> {
    latest: BTreeMap<M, Reading>,
}

impl<M: Copy + Ord> WallClocks<M> {
    pub fn new() -> Self {
        Self { latest: BTreeMap::new() }
    }

    /// Takes a machine's latest reading, in place of whatever it said before.
    pub fn hear(&mut self, machine: M, reading: Reading) {
        self.latest.insert(machine, reading);
    }

    /// Forgets the machines that are no longer heard, or their old readings would outvote the others. One that is
    /// needed to make up two stays, so that a short silence stops nothing.
    pub fn forget_silent(&mut self, is_silent: impl Fn(M) -> bool) {
        while self.latest.len() > LEAST_MACHINES {
            let silent = self.latest.iter().filter(|&(&machine, _)| is_silent(machine));
            let Some((&oldest, _)) = silent.min_by_key(|(_, reading)| reading.heard_at) else { return };
            self.latest.remove(&oldest);
        }
    }

    /// The latest time that a slot may have. No slot is allowed until two machines have been heard.
    pub fn limit(&self) -> Option<UnixTime> {
        let readings = self.latest.values();
        let heard = if Bug::CarryReadingsForward.is_planted() {
            self.estimate(readings.map(|reading| reading.heard_at).max()?)?.earliest
        } else {
            reached_by_most(readings.map(|reading| reading.time))?
        };
        (self.latest.len() >= LEAST_MACHINES).then_some(heard + MAX_LEAD)
    }

    /// The time that most of the clocks are thought to have reached at `now`. It is no evidence.
    pub fn estimate(&self, now: Moment) -> Option<Estimate> {
        let estimates = self.latest.values().map(|reading| reading.estimate(now));
        Some(Estimate {
            earliest: reached_by_most(estimates.clone().map(|estimate| estimate.earliest))?,
            latest: reached_by_most(estimates.map(|estimate| estimate.latest))?,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn time(seconds: u64) -> UnixTime {
        UnixTime(0) + Duration::from_secs(seconds)
    }

    fn said(seconds: u64, heard_at: u64) -> Reading {
        Reading { time: time(seconds), heard_at: Moment(time(heard_at).0), uncertainty: Duration::ZERO }
    }

    fn clocks(seconds: &[u64]) -> WallClocks<usize> {
        let mut clocks = WallClocks::new();
        seconds.iter().enumerate().for_each(|(machine, &seconds)| clocks.hear(machine, said(seconds, 0)));
        clocks
    }

    #[test]
    fn the_limit_takes_most_machines_and_at_least_two() {
        assert_eq!(clocks(&[100]).limit(), None);
        assert_eq!(clocks(&[100, 9_000]).limit(), Some(time(105)));
        assert_eq!(clocks(&[5, 100, 9_000]).limit(), Some(time(105)));
        assert_eq!(clocks(&[99, 100, 9_000, 9_000]).limit(), Some(time(105)));
    }

    #[test]
    fn the_local_clock_does_not_carry_a_reading_forward() {
        let mut clocks = clocks(&[100, 100]);
        clocks.hear(0, said(9_000, 8_900));
        assert_eq!(clocks.limit(), Some(time(105)));
    }

    #[test]
    fn only_the_latest_reading_of_a_machine_counts() {
        let mut clocks = clocks(&[9_000, 9_000]);
        clocks.hear(1, said(100, 1));
        assert_eq!(clocks.limit(), Some(time(105)));
    }

    #[test]
    fn silent_machines_are_forgotten_but_for_the_newest_that_makes_up_two() {
        let mut clocks = clocks(&[100, 100, 100, 100]);
        clocks.hear(0, said(200, 100));
        clocks.hear(2, said(150, 50));
        assert_eq!(clocks.limit(), Some(time(105)));
        clocks.forget_silent(|machine| machine != 0);
        assert_eq!(clocks.limit(), Some(time(155)));
    }
}
