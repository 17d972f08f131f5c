//! Rule 14 across cold starts: two shards stop, start and pause in any order, while the wall clocks step and the voters come and go.
//!
//! The guess is the shipped [`beyond`]. A step of time is a second, a shard is one process, and the voters are one disk. A shard that runs
//! answers in every slot. Nobody hears a process that is no member, which is the worst case for the rule. A shard wakes only while it
//! can ask the voters or the other shard. Without that the promise does not hold, which one of the flaws shows.

use std::fmt;
use std::time::Duration;

use protocol::clock::guess::{Trace, after_pause, beyond};
use register::timing::MARK_EVERY;
use stateright::{Model, Property};
use types::{SlotMark, UnixTime};

const IN_ORDER: &str = "no shard begins below a slot in which another has answered";

const SECOND: Duration = Duration::from_secs(1);
const IDLE_ENTRY: Duration = Duration::from_secs(4);
const START: UnixTime = UnixTime(1_000_000_000_000);

/// A part of the rule that is left out. Each must break the promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    OwnLogAlone,
    MarkOnlyInSwaps,
    MarkOnlyInReads,
    MarkWithoutWall,
    NearMarkOfSwapIsDropped,
    /// A clock that has passed a mark takes it for its own, however long ago the voters last replied.
    AnyPassedMarkIsOwn,
    WakerIgnoresMark,
    WakerIgnoresPassedMark,
    WakerKeepsGuessToItself,
    WakesWithNobodyToAsk,
}

#[derive(Clone, Copy, Debug)]
pub struct ColdStarts {
    seconds: u8,
    starts: u8,
    pauses: u8,
    /// Either the wall clocks may be set back and a running shard's slots may jump, or the shards may run without the voters. With both,
    /// nothing would be left to say how far the slots have come.
    has_wrong_clocks: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Life {
    Down,
    /// With its slot clock, and whether it has read the voters in this second.
    Waiting(UnixTime, bool),
    Member(UnixTime),
    /// With its slot clock, and what that showed when the pause began.
    Paused(UnixTime, UnixTime),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    wall: UnixTime,
    lives: [Life; 2],
    /// Each shard's last entry.
    logs: [SlotMark; 2],
    /// The voters' mark in memory, and on their disks.
    told: SlotMark,
    kept: SlotMark,
    voters_are_up: bool,
    answered: UnixTime,
    is_in_order: bool,
    seconds: u8,
    starts: u8,
    pauses: u8,
    has_clock_fault: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Second,
    Start(usize),
    Read(usize),
    Swap(usize),
    Stop(usize),
    Pause(usize),
    Wake(usize),
    StopVoters,
    StartVoters,
    SetWallClocks(i64),
    /// The members' slot clocks jump, and the voters have the mark before anything stops.
    JumpSlots,
}

impl ColdStarts {
    pub const SUITE: [Self; 4] = [
        Self::new(9, 3, true),
        Self::new(9, 4, false),
        Self::with_pauses(5, true),
        Self::with_pauses(7, false),
    ];

    const fn new(seconds: u8, starts: u8, has_wrong_clocks: bool) -> Self {
        Self { seconds, starts, pauses: 0, has_wrong_clocks, flaw: None }
    }

    const fn with_pauses(seconds: u8, has_wrong_clocks: bool) -> Self {
        Self { pauses: 2, ..Self::new(seconds, 3, has_wrong_clocks) }
    }

    fn lacks(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn guess(&self, state: &State, shard: usize, own: UnixTime, mark: Option<SlotMark>) -> UnixTime {
        let lead_of = |it: Trace| if self.lacks(Flaw::MarkWithoutWall) { 0 } else { it.lead };
        let mark = mark.filter(|_| !self.lacks(Flaw::OwnLogAlone)).map(Trace::from);
        let traces =
            mark.map(|it| Trace { lead: lead_of(it), ..it }).into_iter().chain([state.logs[shard].into()]);
        beyond(traces, Some(state.wall), |used| used - own).unwrap_or(own)
    }

    /// Returns the time at which a shard goes on after a pause.
    fn wake(&self, state: &mut State, own: UnixTime, paused_at: UnixTime) -> UnixTime {
        if let Some(time) = state.members_time() {
            return time;
        }
        let is_ignored = !state.voters_are_up
            || self.lacks(Flaw::WakerIgnoresMark)
            || (self.lacks(Flaw::WakerIgnoresPassedMark) && state.told.time <= own);
        let guess = after_pause(state.told, paused_at, Some(state.wall), |used| used - own);
        let Some(guess) = guess.filter(|_| !is_ignored) else { return own };
        if !self.lacks(Flaw::WakerKeepsGuessToItself) {
            state.tell(guess, MARK_EVERY);
            state.kept = state.told;
        }
        guess
    }

    fn pass_second(&self, state: &mut State) {
        // A member's mark comes just too late for this second, and that of the last is synced.
        state.kept = state.told;
        if let Some(time) = state.members_time().filter(|_| !self.lacks(Flaw::MarkOnlyInSwaps)) {
            state.tell(time, MARK_EVERY);
        }
        (state.wall, state.seconds) = (state.wall + SECOND, state.seconds + 1);
        for (life, log) in state.lives.iter_mut().zip(&mut state.logs) {
            match *life {
                Life::Down => {}
                Life::Waiting(time, _) => *life = Life::Waiting(time + SECOND, false),
                Life::Paused(time, since) => *life = Life::Paused(time + SECOND, since),
                Life::Member(time) => {
                    if time - log.time >= IDLE_ENTRY {
                        *log = SlotMark { time, wall: UnixTime(state.wall.0 - SECOND.as_nanos() as u64) };
                    }
                    *life = Life::Member(time + SECOND);
                }
            }
        }
    }
}

impl State {
    fn members_time(&self) -> Option<UnixTime> {
        self.lives.iter().find_map(|life| if let Life::Member(time) = *life { Some(time) } else { None })
    }

    fn tell(&mut self, time: UnixTime, least_rise: Duration) {
        if self.voters_are_up && time - self.told.time >= least_rise {
            self.told = SlotMark { time, wall: self.wall };
        }
    }
}

impl Model for ColdStarts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mark = SlotMark { time: START, wall: START };
        vec![State {
            wall: START,
            lives: [Life::Member(START); 2],
            logs: [mark; 2],
            told: mark,
            kept: mark,
            voters_are_up: true,
            answered: START,
            is_in_order: true,
            seconds: 0,
            starts: 0,
            pauses: 0,
            has_clock_fault: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (runs, is_up) = (state.members_time().is_some(), state.voters_are_up);
        if state.seconds < self.seconds && (is_up || !runs || !self.has_wrong_clocks) {
            steps.push(Step::Second);
        }
        // Voters that restart again and again before they have synced are as good as down.
        steps.extend((!is_up && (!runs || !self.has_wrong_clocks)).then_some(Step::StartVoters));
        steps.extend(is_up.then_some(Step::StopVoters));
        if self.has_wrong_clocks && !state.has_clock_fault {
            steps.extend([-60, -3, 60].map(Step::SetWallClocks));
            steps.extend((runs && is_up).then_some(Step::JumpSlots));
        }
        for (shard, life) in state.lives.into_iter().enumerate() {
            match life {
                Life::Down => steps.extend((state.starts < self.starts).then_some(Step::Start(shard))),
                Life::Waiting(..) if is_up => steps.extend([Step::Read(shard), Step::Swap(shard)]),
                Life::Waiting(..) => {}
                Life::Member(_) => {
                    steps.push(Step::Stop(shard));
                    steps.extend((state.pauses < self.pauses).then_some(Step::Pause(shard)));
                }
                Life::Paused(..) => {
                    let may_wake = is_up || runs || self.lacks(Flaw::WakesWithNobodyToAsk);
                    steps.extend(may_wake.then_some(Step::Wake(shard)));
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Second => self.pass_second(&mut next),
            Step::Start(shard) => {
                next.lives[shard] = Life::Waiting(self.guess(state, shard, state.wall, None), false);
                next.starts += 1;
            }
            Step::Read(shard) | Step::Swap(shard) => {
                let Life::Waiting(own, is_soon) = state.lives[shard] else { return None };
                let is_own = state.told.time <= own && (is_soon || self.lacks(Flaw::AnyPassedMarkIsOwn));
                let guess = self.guess(state, shard, own, Some(state.told).filter(|_| !is_own));
                // A swap follows a read, and a member is followed if there is one.
                let time = state.members_time().unwrap_or(guess);
                next.lives[shard] = Life::Waiting(time, true);
                if step == Step::Swap(shard) {
                    (next.lives[shard], next.is_in_order) = (Life::Member(time), time >= state.answered);
                    if !self.lacks(Flaw::MarkOnlyInReads) {
                        next.tell(
                            time,
                            if self.lacks(Flaw::NearMarkOfSwapIsDropped) { MARK_EVERY } else { SECOND },
                        );
                    }
                    next.kept = next.told;
                }
            }
            Step::Stop(shard) => next.lives[shard] = Life::Down,
            Step::Pause(shard) => {
                let Life::Member(time) = state.lives[shard] else { return None };
                (next.lives[shard], next.pauses) = (Life::Paused(time, time), state.pauses + 1);
            }
            Step::Wake(shard) => {
                let Life::Paused(own, paused_at) = state.lives[shard] else { return None };
                let time = self.wake(&mut next, own, paused_at);
                (next.lives[shard], next.is_in_order) = (Life::Member(time), time >= state.answered);
            }
            Step::StopVoters => (next.voters_are_up, next.told) = (false, state.kept),
            Step::StartVoters => next.voters_are_up = true,
            Step::SetWallClocks(seconds) => {
                next.wall = UnixTime(state.wall.0.saturating_add_signed(seconds * 1_000_000_000));
                next.has_clock_fault = true;
            }
            Step::JumpSlots => {
                let time = state.members_time()? + SECOND * 30;
                next.lives =
                    state.lives.map(|it| if let Life::Member(_) = it { Life::Member(time) } else { it });
                next.tell(time, MARK_EVERY);
                (next.kept, next.has_clock_fault) = (next.told, true);
            }
        }
        next.answered = next.answered.max(next.members_time().unwrap_or_default());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, state: &State| state.is_in_order),
            Property::sometimes("three guesses that one shard has missed", |_, state: &State| {
                state.lives[1] == Life::Down
                    && state.answered - state.logs[1].time >= SECOND * 30
                    && !state.has_clock_fault
            }),
        ]
    }
}

impl fmt::Display for ColdStarts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fault = if self.has_wrong_clocks { "wrong clocks" } else { "shards that run without the voters" };
        write!(
            f,
            "Rule 14, {} starts and {} pauses in {} s, with {fault}",
            self.starts, self.pauses, self.seconds
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;

    #[test]
    fn no_cold_start_reuses_another_shards_slots() {
        for has_wrong_clocks in [true, false] {
            let found = search(ColdStarts::new(3, 3, has_wrong_clocks), 1);
            assert_eq!((found.broken, found.witnessed.len()), (None, 1));
        }
    }

    #[test]
    fn no_shard_that_wakes_reuses_them() {
        for has_wrong_clocks in [true, false] {
            assert_eq!(search(ColdStarts::with_pauses(2, has_wrong_clocks), 1).broken, None);
        }
    }

    #[test]
    fn each_part_of_the_waking_is_needed() {
        for (flaw, seconds, starts, pauses) in [
            (Flaw::WakerIgnoresMark, 1, 1, 1),
            (Flaw::WakerIgnoresPassedMark, 12, 1, 1),
            (Flaw::WakerKeepsGuessToItself, 2, 2, 1),
            (Flaw::WakesWithNobodyToAsk, 1, 1, 1),
        ] {
            let sound = ColdStarts { pauses, ..ColdStarts::new(seconds, starts, false) };
            let broken =
                [None, Some(flaw)].map(|flaw| search(ColdStarts { flaw, ..sound }, 1).broken.map(|it| it.0));
            assert_eq!(broken, [None, Some(IN_ORDER)], "{flaw:?}");
        }
    }

    #[test]
    fn each_part_of_the_rule_is_needed() {
        for (flaw, has_wrong_clocks) in [
            (Flaw::OwnLogAlone, false),
            (Flaw::MarkOnlyInSwaps, true),
            (Flaw::MarkOnlyInReads, false),
            (Flaw::MarkWithoutWall, false),
            (Flaw::NearMarkOfSwapIsDropped, false),
            (Flaw::AnyPassedMarkIsOwn, true),
        ] {
            let model = ColdStarts { flaw: Some(flaw), ..ColdStarts::SUITE[usize::from(!has_wrong_clocks)] };
            assert_eq!(search(model, 1).broken.map(|it| it.0), Some(IN_ORDER), "{flaw:?}");
        }
    }
}
