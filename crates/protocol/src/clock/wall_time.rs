//! What most machines' wall clocks say, which every frame carries into the log (Rule 5).
//!
//! Each machine that is heard counts once, by its newest word: a replica's, a witness's, a standby's or a voter's. A reading is carried
//! forward only by the time that this process has seen pass, and only for [`MAX_LEAD`]. That includes stalls of up to [`TOLERANCE`], or
//! a busy host would hold time back. So a jump of its own clocks moves another machine's word by no more than that.

use std::time::Duration;

use types::planted::Bug;
use types::{MachineTime, Moment, RequestId, UnixTime};

use super::hearing::{Hearing, RECENT_FOR};
use super::{MAX_LEAD, TOLERANCE, reached_by_most};

/// No frame logs a time that is further than this behind what most machines show. So an ID of the present is never too far ahead of it.
const SLOWEST: Duration = Duration::from_millis(RequestId::MOST_MILLIS_AHEAD / 2);

/// What one process has said of its machine's wall clock.
#[derive(Clone, Copy, Debug)]
pub struct Word {
    /// Whose clock it is.
    pub machine: u32,
    /// The clock has come at least this far.
    pub time: UnixTime,
    /// How much older the reading was than the call that brought it.
    pub age: Duration,
    /// For how long it had been steady.
    pub steady_for: Duration,
}

impl Word {
    /// All that a node hears, the newest first. Its own clock has been `steady_for` so long, and it `ran_for` so long with no stall of over [`TOLERANCE`].
    pub(super) fn all(hearing: Hearing<'_>, steady_for: Duration, ran_for: Duration) -> Vec<Self> {
        let Hearing { now, cx, peers, arbiter, .. } = hearing;
        let own = Word { machine: cx.config.place.machine, time: now.wall, age: Duration::ZERO, steady_for };
        if Bug::TrustOneClock.is_planted() {
            return [0, 1].map(|machine| Word { machine, steady_for: Duration::MAX, ..own }).into();
        }
        let carried = |heard_at, by_monotonic: Moment| {
            let by_monotonic = now.monotonic - by_monotonic;
            if Bug::CarryReadingsForward.is_planted() {
                return by_monotonic;
            }
            let seen = by_monotonic.min(ran_for).min(steady_for);
            cx.since(heard_at)
                .max(if Bug::StallsAreNoTime.is_planted() { Duration::ZERO } else { seen })
                .min(MAX_LEAD)
        };
        let of_peer = |node| {
            let ((machine, reading), (heard_at, steady_for)) =
                (hearing.wall_of(node)?, peers.steadiness_of(node)?);
            let time = reading.time + carried(heard_at, reading.heard_at);
            Some((cx.since(heard_at), Word { machine, time, age: Duration::ZERO, steady_for }))
        };
        let others = peers.alive().filter(|node| node.as_replica() != cx.me().as_replica());
        let mut words = vec![(Duration::ZERO, own)];
        words.extend(others.iter().filter_map(of_peer));

        // Readings from before a suspension must not outvote the machines that are heard now, if no newer ones are to be had.
        let are_superseded = !arbiter.is_in_touch()
            && !arbiter.has_told_time_within(now, RECENT_FOR)
            && words.iter().any(|(_, it)| it.machine != own.machine);
        let recent =
            arbiter.latest_walls().filter(|&(came_at, _)| cx.since(came_at) < MAX_LEAD && !are_superseded);
        if let Some((came_at, readings)) = recent {
            let apart = if Bug::CountArbitersMachineTwice.is_planted() { u32::MAX } else { 0 };
            words.extend(arbiter.latest_clocks().iter().zip(readings).map(|(it, (_, reading))| {
                let (time, age) =
                    (it.time + carried(came_at, reading.heard_at), it.age.min(MachineTime::MAX_AGE));
                (
                    cx.since(came_at) + age,
                    Word { machine: it.machine ^ apart, time, age, steady_for: it.steady_for },
                )
            }));
        }
        words.sort_by_key(|&(since, _)| since);
        words.into_iter().map(|(_, word)| word).collect()
    }

    fn has_reached(&self, time: UnixTime) -> bool {
        time - self.time <= self.age + TOLERANCE
    }
}

/// The word of at least two machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WallTime {
    /// The time that most of them have reached.
    pub time: UnixTime,
    /// For how long most have been [steady](types::Steadiness). One that has not reached `time` counts as zero.
    pub vouched: Duration,
    /// Whether every clock that is heard agrees with `time`.
    pub is_unanimous: bool,
}

impl WallTime {
    /// A machine's time is its first word. One machine's word is never enough.
    pub fn by_machine(words: &[Word]) -> Option<Self> {
        let machines: Vec<_> = first_words(words).collect();
        let time = reached_by_most(machines.iter().map(|it| it.time)).filter(|_| machines.len() > 1)?;
        let is_unanimous = machines.iter().all(|it| it.has_reached(time) && it.time - time <= TOLERANCE);
        Some(Self { time, vouched: vouched_for(time, words), is_unanimous })
    }

    /// The times of those `words` that are somewhat short of this one. Most machines have reached these too, and more may vouch for them.
    pub fn earlier(self, words: &[Word]) -> impl Iterator<Item = Self> {
        let is_slow = move |it: &&Word| !it.has_reached(self.time) && self.time - it.time <= SLOWEST;
        words.iter().filter(is_slow).map(move |it| Self {
            time: it.time,
            vouched: vouched_for(it.time, words),
            ..self
        })
    }
}

fn first_words(words: &[Word]) -> impl Iterator<Item = &Word> {
    let is_first =
        |&(index, word): &(usize, &Word)| words[..index].iter().all(|it| it.machine != word.machine);
    words.iter().enumerate().filter(is_first).map(|(_, word)| word)
}

/// Any of a machine's processes may vouch for it, as the others may have restarted.
fn vouched_for(time: UnixTime, words: &[Word]) -> Duration {
    let vouches = |it: &&Word| it.has_reached(time) || Bug::AnySteadyClockVouches.is_planted();
    let steady_for = |first: &Word| {
        let of_machine = words.iter().filter(|it| it.machine == first.machine);
        of_machine.filter(vouches).map(|it| it.steady_for).max().unwrap_or_default()
    };
    let steady: Vec<_> = first_words(words).map(steady_for).collect();
    reached_by_most(steady.iter().copied()).filter(|_| !Bug::NobodyVouches.is_planted()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a machine, its time and how long it has been steady. So is the result, in seconds.
    fn heard(words: &[(u32, u64, u64)]) -> Option<(u64, u64)> {
        let word = |&(machine, time, steady_for): &(u32, u64, u64)| Word {
            machine,
            time: UnixTime(0) + Duration::from_secs(time),
            age: Duration::ZERO,
            steady_for: Duration::from_secs(steady_for),
        };
        let wall = WallTime::by_machine(&words.iter().map(word).collect::<Vec<_>>())?;
        Some((wall.time.millis() / 1_000, wall.vouched.as_secs()))
    }

    #[test]
    fn the_time_takes_most_machines_and_at_least_two() {
        assert_eq!([heard(&[(0, 100, 9)]), heard(&[(0, 100, 9), (0, 100, 9)])], [None; 2]);
        assert_eq!(heard(&[(0, 9_000, 0), (1, 100, 0)]), Some((100, 0)));
        assert_eq!(heard(&[(0, 5, 0), (1, 100, 0), (2, 9_000, 0), (2, 9_000, 0)]), Some((100, 0)));
    }

    #[test]
    fn machines_that_ran_through_an_outage_vouch_for_it_if_they_are_most() {
        assert_eq!(
            heard(&[(0, 100, 1), (1, 100, 2), (2, 100, 70), (3, 100, 80), (4, 100, 90)]),
            Some((100, 70))
        );
        assert_eq!(heard(&[(0, 100, 1), (1, 100, 2), (2, 100, 70), (3, 100, 80)]), Some((100, 2)));
        assert_eq!(heard(&[(0, 100, 1), (1, 100, 2), (0, 100, 70), (1, 100, 80)]), Some((100, 70)));
    }

    #[test]
    fn right_clocks_do_not_vouch_for_the_leap_of_others() {
        assert_eq!(heard(&[(0, 9_000, 1), (1, 9_000, 9_999), (2, 100, 9_999)]), Some((9_000, 1)));
    }
}
