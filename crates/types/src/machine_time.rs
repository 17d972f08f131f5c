//! What a voter says of the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time_count::{LeapWait, MAX_LEAP, TimeCount};
use crate::{Incarnation, Moment, UnixTime};

/// How many counts a voter keeps besides its first.
const FALLBACKS: usize = 3;

/// A reading of one machine's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineTime {
    /// The machine, as in [`Place`](crate::Place).
    pub machine: u32,
    /// A time that its clock had reached.
    pub time: UnixTime,
    /// How long before the call it was read, at most. A call ends with its quorum, so a far voter's reading is an earlier one.
    pub age: Duration,
    /// The voter's life, and its monotonic clock at the same instant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monotonic: Option<(Incarnation, Moment)>,
    /// How far that clock bears its wall clock out. It counts only while slots tell the date, before version 17.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<VoterCount>,
    /// For how long its wall clock had been [steady](crate::Steadiness). Release 0.4 does not say.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub steady_for: Duration,
}

/// The time that a voter has seen pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoterCount {
    /// Its wall clock has made no leap.
    Unbroken {
        /// Where the count began.
        since: UnixTime,
    },
    /// It has made one, which has yet to last. These counts deny it. The others matter only if a log shows that the first is wrong.
    Leapt([Option<BrokenCount>; 1 + FALLBACKS]),
}

/// A count that its wall clock has left behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BrokenCount {
    /// The count now.
    pub seen: UnixTime,
    /// The last count before the leap.
    pub from: UnixTime,
}

impl MachineTime {
    /// No older reading is passed on.
    pub const MAX_AGE: Duration = Duration::from_secs(3);

    /// A reading that was made during the call.
    pub fn fresh(machine: u32, time: UnixTime) -> Self {
        Self { machine, time, age: Duration::ZERO, monotonic: None, count: None, steady_for: Duration::ZERO }
    }
}

/// A count from one reading of a wall clock, which may have been wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Count {
    time: TimeCount,
    last_unbroken: UnixTime,
}

impl Count {
    fn start(monotonic: Moment, wall: UnixTime) -> Self {
        Self { time: TimeCount { monotonic, wall, seen: wall }, last_unbroken: wall }
    }

    fn advance(&mut self, monotonic: Moment, wall: UnixTime) {
        self.time.advance(monotonic, wall);
        if self.broken_by(wall).is_none() {
            self.last_unbroken = self.time.seen;
        }
    }

    fn broken_by(&self, wall: UnixTime) -> Option<BrokenCount> {
        let seen = self.time.seen;
        (wall - seen > MAX_LEAP).then_some(BrokenCount { seen, from: self.last_unbroken })
    }

    fn agrees_with(&self, other: &Self) -> bool {
        (self.time.seen - other.time.seen).max(other.time.seen - self.time.seen) <= MAX_LEAP
    }
}

/// The clocks of one life of a voter. It counts the time that passes for the nodes that start later (Rule 5).
///
/// A voter cannot tell on which side of a step its wall clock was right. So it counts on from both, and a node's log decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VoterClock {
    life: Incarnation,
    count: Count,
    /// The counts from the other times that the wall clock has shown since a leap last lasted.
    fallbacks: [Option<Count>; FALLBACKS],
    wait: LeapWait,
    /// The same for a step back.
    wait_behind: LeapWait,
    began: UnixTime,
}

impl VoterClock {
    /// Begins to count from what the wall clock shows.
    pub fn start(life: Incarnation, monotonic: Moment, wall: UnixTime) -> Self {
        Self {
            life,
            count: Count::start(monotonic, wall),
            fallbacks: [None; FALLBACKS],
            wait: LeapWait::default(),
            wait_behind: LeapWait::default(),
            began: wall,
        }
    }

    /// Keeps `count` unless one like it is kept. The newest makes room, as the oldest are from before the trouble.
    fn keep(&mut self, count: Count) {
        if !self.fallbacks.iter().flatten().chain([&self.count]).any(|it| it.agrees_with(&count)) {
            let free = self.fallbacks.iter().position(Option::is_none);
            self.fallbacks[free.unwrap_or(FALLBACKS - 1)] = Some(count);
        }
    }

    /// What the voter says when its `machine` has these readings.
    pub fn tell(&mut self, machine: u32, monotonic: Moment, wall: UnixTime) -> MachineTime {
        self.fallbacks
            .iter_mut()
            .flatten()
            .chain([&mut self.count])
            .for_each(|it| it.advance(monotonic, wall));
        self.wait.note(monotonic, wall - self.count.time.seen);
        self.wait_behind.note(monotonic, self.count.time.seen - wall);
        let (former, afresh) = (self.count, Self::start(self.life, monotonic, wall));
        if self.wait.is_over(monotonic) {
            *self = afresh;
        } else if wall < self.began || self.wait_behind.is_over(monotonic) {
            // The count may have begun on a clock that was ahead, and would then deny no leap up to there.
            *self = Self { fallbacks: self.fallbacks, ..afresh };
            self.keep(former);
        } else {
            self.keep(afresh.count);
        }
        let count = match self.count.broken_by(wall) {
            None => VoterCount::Unbroken { since: self.began },
            first => {
                let mut counts = [first; 1 + FALLBACKS];
                counts[1..].copy_from_slice(&self.fallbacks.map(|it| it?.broken_by(wall)));
                VoterCount::Leapt(counts)
            }
        };
        MachineTime {
            monotonic: Some((self.life, monotonic)),
            count: Some(count),
            ..MachineTime::fresh(machine, wall)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The count with which a voter denies a leap after these readings of its monotonic and wall clocks, all in seconds.
    fn word(readings: &[(u64, u64)]) -> Option<u64> {
        const SECOND: u64 = 1_000_000_000;
        let clocks = |&(monotonic, wall): &(u64, u64)| (Moment(monotonic * SECOND), UnixTime(wall * SECOND));
        let (monotonic, wall) = clocks(&readings[0]);
        let mut clock = VoterClock::start(Incarnation(1), monotonic, wall);
        let told: Vec<_> = readings.iter().map(clocks).map(|it| clock.tell(0, it.0, it.1)).collect();
        let VoterCount::Leapt(counts) = told.last()?.count? else { return None };
        Some(counts[0]?.seen.0 / SECOND)
    }

    #[test]
    fn a_voter_denies_a_leap_until_it_has_lasted() {
        assert_eq!(word(&[(5, 1_000), (6, 9_001), (304, 9_299)]), Some(1_300));
        assert_eq!(word(&[(5, 1_000), (6, 9_001), (306, 9_301)]), None);
    }

    #[test]
    fn a_voter_that_started_ahead_and_was_set_right_denies_the_next_leap() {
        assert_eq!(word(&[(5, 9_000), (6, 1_001), (7, 9_002)]), Some(1_002));
        let late = [(5, 1_100), (1_005, 2_100), (1_006, 2_001), (1_306, 2_301), (1_307, 2_402)];
        assert_eq!(word(&late), Some(2_302));
    }

    #[test]
    fn a_short_step_back_and_its_end_are_no_leap() {
        assert_eq!(word(&[(5, 1_000), (1_005, 2_000), (1_006, 1_901), (1_007, 2_002)]), None);
    }

    #[test]
    fn a_second_leap_does_not_end_with_the_wait_for_the_first() {
        assert_eq!(word(&[(5, 1_000), (6, 1_101), (306, 9_301)]), Some(1_302));
        assert_eq!(word(&[(5, 1_000), (6, 1_101), (306, 1_401), (307, 1_502)]), Some(1_402));
    }
}
