//! Telling a leap of all wall clocks from time that has passed (Rule 5).
//!
//! One bad time server can put every wall clock ahead at once, and then none contradicts the leap. But no monotonic clock has
//! seen that time pass. A suspended machine's has not either, so one clock that has is enough to bear a leap out, and one that
//! all deny is only put off.

use std::collections::BTreeMap;

use types::time_count::TimeCount;
use types::{Incarnation, Moment, UnixTime};

/// The time that each monotonic clock has seen come. `S` names a source of readings.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Elapsed<S> {
    counts: BTreeMap<S, (Incarnation, TimeCount)>,
    /// A time that is known to have come.
    since: UnixTime,
}

impl<S: Ord> Elapsed<S> {
    /// Begins to count, at a `time` that is believed.
    pub fn since(time: UnixTime) -> Self {
        Self { counts: BTreeMap::new(), since: time }
    }

    /// Takes it that `time` has come.
    pub fn reach(&mut self, time: UnixTime) {
        self.since = self.since.max(time);
    }

    /// The latest time that any has seen.
    pub fn furthest(&self) -> UnixTime {
        self.counts.values().map(|(_, it)| it.seen).fold(self.since, UnixTime::max)
    }

    /// Takes both clocks of one life of a process.
    ///
    /// A process that has just started has seen nothing pass, so a restart bears out no leap.
    pub fn hear(&mut self, source: S, (life, monotonic): (Incarnation, Moment), wall: UnixTime) {
        let mut count = match self.counts.get(&source) {
            Some(&(last, count)) if last == life => count,
            _ => TimeCount { monotonic, wall, seen: self.furthest().min(wall) },
        };
        count.advance(monotonic, wall);
        count.seen = count.seen.max(self.since.min(count.wall));
        self.counts.insert(source, (life, count));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each reading is a source, its life, and its two clocks in seconds. The count begins at 1,000 s.
    fn furthest(readings: &[(u8, u64, u64, u64)]) -> u64 {
        let time = |seconds| UnixTime(0) + Duration::from_secs(seconds);
        let mut elapsed = Elapsed::since(time(1_000));
        for &(source, life, monotonic, wall) in readings {
            elapsed.hear(source, (Incarnation(life), Moment(time(monotonic).0)), time(wall));
        }
        (elapsed.furthest() - UnixTime(0)).as_secs()
    }

    #[test]
    fn one_clock_that_ran_bears_out_what_a_suspended_one_denies() {
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (1, 1, 7, 1_000), (0, 1, 6, 2_000)]), 1_001);
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (1, 1, 7, 1_000), (1, 1, 1_007, 2_000)]), 2_000);
    }

    #[test]
    fn a_clock_that_was_set_back_for_a_while_makes_no_leap_when_it_is_set_right() {
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (0, 1, 6, 1), (0, 1, 105, 100), (0, 1, 106, 1_101)]), 1_099);
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (0, 1, 6, 981), (0, 1, 19, 994), (0, 1, 20, 1_015)]), 1_014);
    }

    #[test]
    fn a_clock_that_is_far_behind_gains_nothing() {
        let seen = furthest(&[(0, 1, 5, 1_000), (0, 1, 6, 1), (0, 1, 86_405, 86_400)]);
        assert!((87_300..=87_400).contains(&seen), "{seen}");
    }

    #[test]
    fn a_jump_of_a_monotonic_clock_bears_out_no_later_leap() {
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (0, 1, 9_000, 1_001), (0, 1, 9_001, 5_000)]), 1_002);
    }

    #[test]
    fn a_process_that_starts_during_a_leap_bears_nothing_out() {
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (0, 2, 900, 9_000), (0, 2, 901, 9_001)]), 1_001);
    }
}
