//! Rule 5: two replicas and three voters, whose wall clocks all step together, and which restart or are suspended at any moment.
//!
//! The decisions are the shipped [`SteadyTime`], [`Denial`] and [`VoterClock`]. [`State::watch`] joins them as `LeapGuard::watch`
//! does. Either replica may commit alone, and may not hear the other, which is the worst case for the rule.

use std::fmt;
use std::time::Duration;

use protocol::clock::dated::{ClocksHeard, Denial, SteadyTime};
use stateright::{Model, Property};
use types::planted::Bug;
use types::time_count::{LEAP_WAIT, MAX_LEAP};
use types::{Incarnation, MachineTime, Moment, UnixTime, VoterClock};

pub const NO_LEAP: &str = "ledger time follows no short leap that a peer or most voters have seen";
pub const TRUE_TIME: &str = "right clocks are followed at once, unless every host was suspended";
pub const LASTING_LEAP: &str = "a leap that has lasted is followed";

/// Processes 0 and 1 are the replicas, and the others the voters.
const REPLICAS: usize = 2;
const VOTERS: usize = 3;
const DAWN: UnixTime = UnixTime(1 << 60);
const SECOND: Duration = Duration::from_secs(1);
const OUTAGE: Duration = Duration::from_secs(3_600);
/// How far the wall clocks step: by less than a leap, or by eight days.
const STEPS: [Duration; 2] = [Duration::from_secs(9), Duration::from_secs(691_200)];
const STEP_BACK: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy, Debug)]
pub struct Leaps {
    /// How many steps of a run may be other than [`Step::Watch`].
    pub events: u8,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests can plant one"))]
    pub bug: Option<Bug>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    steady: SteadyTime<usize>,
    denial: Denial<usize>,
    /// Whether it has heard, during this leap, most voters from before it.
    was_warned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
    voters: [VoterClock; VOTERS],
    clocks: [(Incarnation, Moment); REPLICAS + VOTERS],
    true_time: UnixTime,
    /// How far ahead every wall clock is.
    error: Duration,
    /// Whether they are all behind instead.
    is_behind: bool,
    committed: UnixTime,
    events: u8,
    past: Past,
}

/// What the promises need to know of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Past {
    /// Which voters have started since the clocks were last right.
    started_in_leap: [bool; VOTERS],
    /// Whether a leap has lasted, or a replica has started in one that nobody could tell it of.
    may_leap: bool,
    /// Whether the present leap has lasted, with no restart or suspension in the run.
    must_leap: bool,
    has_suspension: bool,
    has_restart: bool,
    were_all_suspended: bool,
    has_leapt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A replica reads the clocks, and commits a slot if it may.
    Watch {
        replica: usize,
        hears_peer: bool,
    },
    Pass(Duration),
    SetClocksAhead(Duration),
    SetClocksBack,
    SetClocksRight,
    Restart(usize),
    /// So many processes, from the first on, are suspended for an hour without their kernels' knowledge.
    Suspend(usize),
}

impl Leaps {
    pub const SUITE: [Self; 1] = [Self { events: 4, bug: None }];
}

impl State {
    fn wall(&self) -> UnixTime {
        if self.is_behind {
            UnixTime(self.true_time.0 - STEP_BACK.as_nanos() as u64)
        } else {
            self.true_time + self.error
        }
    }

    fn are_clocks_right(&self) -> bool {
        self.wall() == self.true_time
    }

    fn ask_voters(&mut self) -> [MachineTime; VOTERS] {
        let wall = self.wall();
        std::array::from_fn(|it| self.voters[it].tell(it as u32, self.clocks[REPLICAS + it].1, wall))
    }

    /// Returns whether replica `me`, which has run for `ran` since it last looked, may close a slot at the wall clocks' time.
    fn watch(&mut self, me: usize, hears_peer: bool, ran: Duration) -> bool {
        let (most, voters, peer) = (self.wall(), self.ask_voters(), self.replicas[1 - me].clone());
        let (Replica { steady, denial, was_warned }, awake) = (&mut self.replicas[me], self.clocks[me].1);
        let is_told = hears_peer && (peer.denial.denies_leap() || denial.denies_leap());
        let told = peer.denial.count().filter(|_| is_told);
        let are_voters_new = 2 * self.past.started_in_leap.iter().filter(|it| **it).count() > VOTERS;
        *was_warned = !self.error.is_zero() && (*was_warned || !are_voters_new);
        self.past.may_leap |= denial.count().or(told).is_none() && !*was_warned && !self.error.is_zero();

        steady.hear(me, most, Moment(0));
        steady.run(ran, most);
        if steady.time().is_none() {
            steady.reach(self.committed);
            denial.check_against_log(steady);
        }
        steady.follow(self.committed, true);
        let is_uncontradicted = steady.limit(true).is_some_and(|it| most <= it);
        let replicas =
            (0..REPLICAS).filter(|&it| it == me || hears_peer).map(|it| (it, self.clocks[it], most));
        let of_voter = |it: &MachineTime| Some((REPLICAS + it.machine as usize, it.monotonic?, it.time));
        let heard = ClocksHeard { awake, most, is_uncontradicted, steady, told, voters: &voters };
        denial.watch(&heard, || replicas.clone().chain(voters.iter().filter_map(of_voter)));
        is_uncontradicted && denial.seen().is_none_or(|seen| most <= seen + MAX_LEAP)
    }

    /// Running replicas look at the clocks in every slot. One that has just started may have heard nobody yet.
    fn watch_if_running(&mut self, replica: usize, ran: Duration) {
        if self.replicas[replica].steady.time().is_some() {
            self.watch(replica, false, ran);
        }
    }

    fn pass(&mut self, span: Duration, suspended: usize) {
        self.past.may_leap |= span >= LEAP_WAIT && !self.error.is_zero();
        self.past.must_leap |= span >= LEAP_WAIT && !self.is_behind;
        self.true_time = self.true_time + span;
        self.clocks[suspended..].iter_mut().for_each(|(_, monotonic)| *monotonic = *monotonic + span);
        (0..REPLICAS)
            .for_each(|it| self.watch_if_running(it, if it < suspended { Duration::ZERO } else { span }));
    }

    fn set_error(&mut self, error: Duration, is_behind: bool) {
        (self.error, self.is_behind, self.past.must_leap) = (error, is_behind, false);
        self.past.started_in_leap = self.past.started_in_leap.map(|it| it && !self.are_clocks_right());
        self.pass(SECOND, 0);
    }

    fn restart(&mut self, process: usize) {
        let life = Incarnation(self.clocks[process].0.0 + 1);
        (self.clocks[process], self.past.has_restart) = ((life, Moment(0)), true);
        match process.checked_sub(REPLICAS) {
            None => self.replicas[process] = Replica::default(),
            Some(voter) => {
                self.voters[voter] = VoterClock::start(life, Moment(0), self.wall());
                self.past.started_in_leap[voter] = !self.are_clocks_right();
            }
        }
    }

    /// A step of less than a leap is believed by a replica that starts, so each start may add one. The rest allows for slow crystals.
    fn most_lead(&self) -> Duration {
        let restarts: u64 = self.clocks[..REPLICAS].iter().map(|(life, _)| life.0).sum();
        MAX_LEAP * (1 + restarts as u32) + SECOND * 2 + (self.true_time - DAWN) / 4_000
    }

    /// Whether both replicas may close slots once they have heard each other.
    fn will_serve(&self) -> bool {
        let mut state = self.clone();
        let rounds = [0, 1, 0, 1, 0, 1].map(|it| state.watch(it, true, Duration::ZERO));
        rounds.ends_with(&[true; REPLICAS])
    }
}

impl Model for Leaps {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut young = State {
            replicas: Default::default(),
            voters: [VoterClock::start(Incarnation(0), Moment(0), DAWN); VOTERS],
            clocks: Default::default(),
            true_time: DAWN,
            error: Duration::ZERO,
            is_behind: false,
            committed: DAWN,
            events: 0,
            past: Past::default(),
        };
        (0..REPLICAS).for_each(|it| _ = young.watch(it, true, Duration::ZERO));
        let mut old = young.clone();
        old.pass(OUTAGE, 0);
        vec![young, old]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for hears_peer in [true, false] {
            steps.extend((0..REPLICAS).map(|replica| Step::Watch { replica, hears_peer }));
        }
        if state.events < self.events {
            steps.extend(STEPS.map(Step::SetClocksAhead));
            steps.extend((!state.is_behind).then_some(Step::SetClocksBack));
            steps.extend((!state.are_clocks_right()).then_some(Step::SetClocksRight));
            steps.push(Step::Pass(LEAP_WAIT));
            // The last voter is like the others.
            steps.extend((0..REPLICAS + VOTERS - 1).map(Step::Restart));
            steps.extend([1, REPLICAS + VOTERS - 1, REPLICAS + VOTERS].map(Step::Suspend));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut next = state.clone();
        next.events += u8::from(!matches!(step, Step::Watch { .. }));
        match step {
            Step::Watch { replica, hears_peer } => {
                if next.watch(replica, hears_peer, Duration::ZERO) {
                    next.committed = next.committed.max(next.wall());
                    next.past.has_leapt |= next.error > next.most_lead();
                }
            }
            Step::Pass(span) => next.pass(span, 0),
            Step::SetClocksAhead(step) => next.set_error(next.error + step, false),
            Step::SetClocksBack => next.set_error(Duration::ZERO, true),
            Step::SetClocksRight => next.set_error(Duration::ZERO, false),
            Step::Restart(process) => next.restart(process),
            Step::Suspend(count) => {
                next.past.has_suspension = true;
                next.past.were_all_suspended |= count == REPLICAS + VOTERS;
                next.pass(OUTAGE, count);
                next.pass(SECOND, 0);
            }
        }
        next.past.must_leap &= !next.past.has_suspension && !next.past.has_restart;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LEAP, |_, state: &State| state.past.may_leap || !state.past.has_leapt),
            Property::always(TRUE_TIME, |_, state: &State| {
                !state.are_clocks_right() || state.past.were_all_suspended || state.will_serve()
            }),
            Property::always(LASTING_LEAP, |_, state: &State| !state.past.must_leap || state.will_serve()),
            Property::sometimes("a leap", |_, state: &State| state.past.has_leapt),
            Property::sometimes("a denial on the voters' word", |_, state: &State| {
                state.replicas.iter().all(|it| it.denial.denies_leap() && it.denial.count().is_none())
            }),
        ]
    }
}

impl fmt::Display for Leaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rule 5, events={}", self.events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;
    use crate::tests::{assert_kept, broken_promise};

    const SMALL: Leaps = Leaps { events: 3, bug: None };

    #[test]
    fn only_a_leap_that_lasts_is_followed() {
        assert_kept("Rule 5", search(SMALL, 1), &["a leap", "a denial on the voters' word"]);
    }

    #[test]
    fn each_way_past_the_denial_is_caught() {
        for bug in [Bug::VotersDenyNoLeap, Bug::CountFromLastCommit] {
            assert_eq!(broken_promise(search(Leaps { bug: Some(bug), ..SMALL }, 1)), NO_LEAP);
        }
    }
}
