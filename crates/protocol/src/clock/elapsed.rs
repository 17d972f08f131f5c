//! Telling a leap of all wall clocks from time that has passed (Rule 5).
//!
//! One bad time server can put every wall clock ahead at once, and then none contradicts the leap. But no monotonic clock has
//! seen that time pass. A suspended machine's has not either, so one clock that has is enough to bear a leap out, and one that
//! all deny is only put off.

use std::collections::BTreeMap;

use types::{Incarnation, Moment, UnixTime};

use super::steady_time::{GAINS_ONE_IN, MAX_LEAP};

/// The time that each monotonic clock has seen come. `S` names a source of readings.
pub struct Elapsed<S> {
    /// The latest reading of each, and that time.
    clocks: BTreeMap<S, (Incarnation, Moment, UnixTime)>,
    since: UnixTime,
}

impl<S: Ord> Elapsed<S> {
    /// Begins to count, at a `time` that is believed.
    pub fn since(time: UnixTime) -> Self {
        Self { clocks: BTreeMap::new(), since: time }
    }

    /// The latest time that any has seen.
    pub fn furthest(&self) -> UnixTime {
        self.clocks.values().map(|&(.., seen)| seen).max().unwrap_or(self.since)
    }

    /// Takes both clocks of one life of a process. Ledger time is known to have come as far as `steady`.
    ///
    /// A process that has just started has seen nothing pass, so a restart bears out no leap.
    pub fn hear(
        &mut self,
        source: S,
        (life, monotonic): (Incarnation, Moment),
        wall: UnixTime,
        steady: UnixTime,
    ) {
        let seen = match self.clocks.get(&source).filter(|(earlier, ..)| *earlier == life) {
            Some(&(_, then, _)) if monotonic <= then => return,
            Some(&(_, then, seen)) => seen + (monotonic - then) + (monotonic - then) / GAINS_ONE_IN,
            None => self.furthest(),
        };
        // A wall clock keeps a fast crystal in check, unless it has been set far back.
        let seen = if steady - wall > MAX_LEAP { seen } else { seen.min(wall) }.max(steady);
        self.clocks.insert(source, (life, monotonic, seen));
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
            elapsed.hear(source, (Incarnation(life), Moment(time(monotonic).0)), time(wall), time(1_000));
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
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (0, 1, 105, 100), (0, 1, 106, 1_101)]), 1_101);
    }

    #[test]
    fn a_process_that_starts_during_a_leap_bears_nothing_out() {
        assert_eq!(furthest(&[(0, 1, 5, 1_000), (0, 2, 900, 9_000), (0, 2, 901, 9_001)]), 1_001);
    }
}
