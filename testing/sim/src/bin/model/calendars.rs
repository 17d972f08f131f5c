//! Rule 5 with a calendar: every order of a few steps, jumps, restarts and outages on three machines.
//!
//! The decisions are the shipped [`Steadiness`], [`WallTime`] and [`Calendar`]. Time passes in seconds, each of which has an entry unless
//! the shard is down. Every machine is heard at once, so delays are left to the simulator.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use ledger::Calendar;
use protocol::clock::{WallTime, Word};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{Clocks, Digest, Entry, Epoch, Moment, Slot, Steadiness, UnixTime};

const MACHINES: usize = 3;
const SECOND: Duration = Duration::from_secs(1);
const DAWN: UnixTime = UnixTime(1_800_000_000_000_000_000);
/// How wrong a wall clock may be set, in seconds.
const ERRORS: [i64; 4] = [0, 6, 3_600, -4];
/// Short enough for a step of the slots to count as time.
const JUMP: Duration = Duration::from_secs(4);
const OUTAGE_SECONDS: u32 = 8;

const NOT_EARLY: &str = "ledger time leads by at most twice as long as most clocks have been wrong";
const NOT_LATE: &str =
    "with right clocks, a lag ends after half its size and a lead after one and a half times";
const VOUCHED: &str = "an outage that most machines ran through makes nothing late";

#[derive(Clone, Copy)]
pub struct Calendars {
    events: u8,
    seconds: u32,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests plant one"))]
    bug: Option<Bug>,
}

impl Calendars {
    pub const SUITE: [Self; 1] = [Self { events: 3, seconds: 24, bug: None }];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Machine {
    monotonic: Moment,
    error: i64,
    steadiness: Steadiness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Hashed(Calendar);

impl Hash for Hashed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0.time, self.0.wall, self.0.slot_time, self.0.gap().map(|it| it.closes_in)).hash(state);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    machines: [Machine; MACHINES],
    true_time: UnixTime,
    slot_time: UnixTime,
    /// For how long the slot clock has run unbroken.
    ran: Duration,
    calendar: Hashed,
    events: u8,
    /// For how long most wall clocks have been wrong.
    wrong_for: Duration,
    /// When ledger time must be right, if the clocks are and nothing more happens.
    right_by: Option<UnixTime>,
    /// Whether no clock has been touched, and the first machine alone has restarted.
    have_most_run: bool,
}

/// The numbers are of machines, counted from the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Serve,
    SetWallClocks(usize, i64),
    /// Their monotonic and wall clocks jump together, and the slots go along.
    Jump(usize),
    /// The shard is down for a while, and their processes start afresh at its end.
    Outage(usize),
}

impl State {
    fn wall(&self, machine: usize) -> UnixTime {
        UnixTime(self.true_time.0.saturating_add_signed(self.machines[machine].error * 1_000_000_000))
    }

    fn observe(&mut self) {
        for index in 0..MACHINES {
            let (wall, machine) = (self.wall(index), &mut self.machines[index]);
            machine.steadiness.observe(machine.monotonic, Duration::ZERO, wall);
        }
    }

    fn pass_a_second(&mut self) {
        for _ in 0..SECOND.div_duration_f64(Steadiness::LOOK_EVERY) as u32 {
            self.true_time = self.true_time + Steadiness::LOOK_EVERY;
            self.machines.iter_mut().for_each(|it| it.monotonic = it.monotonic + Steadiness::LOOK_EVERY);
            self.observe();
        }
        (self.slot_time, self.ran) = (self.slot_time + SECOND, self.ran + SECOND);
        if 2 * self.machines.iter().filter(|it| it.error != 0).count() > MACHINES {
            self.wrong_for += SECOND;
        }
    }

    fn log_an_entry(&mut self) {
        let word = |it: usize| Word {
            machine: it as u32,
            time: self.wall(it),
            age: Duration::ZERO,
            steady_for: self.machines[it].steadiness.steady_for(),
        };
        let WallTime { time: wall, vouched, .. } =
            WallTime::by_machine(&[0, 1, 2].map(word)).expect("three are heard");
        let clocks = Clocks { wall, ran: self.ran, vouched, is_accepted: false, enforces_window: false };
        self.calendar = after(Some(self.calendar.0), self.slot_time, clocks);
    }

    fn lead(&self) -> Duration {
        self.calendar.0.time - self.true_time
    }

    fn lag(&self) -> Duration {
        self.true_time - self.calendar.0.time
    }
}

fn after(before: Option<Calendar>, slot_time: UnixTime, clocks: Clocks) -> Hashed {
    let mut body = Vec::new();
    Entry::push_clocks(&mut body, &clocks);
    let entry = Entry::new(Digest::default(), Epoch(1), Slot(slot_time.millis()), slot_time, body.into());
    Hashed(Calendar::after(before, &entry).expect("the entry has clocks"))
}

impl Model for Calendars {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let steadiness = Steadiness::new(Moment(0), Duration::ZERO, DAWN);
        let mut state = State {
            machines: [Machine { monotonic: Moment(0), error: 0, steadiness }; MACHINES],
            true_time: DAWN,
            slot_time: DAWN,
            ran: Duration::ZERO,
            calendar: after(None, DAWN, Clocks::accepted(DAWN)),
            events: 0,
            wrong_for: Duration::ZERO,
            right_by: None,
            have_most_run: true,
        };
        // Machines that have long been steady could vouch for the most.
        for _ in 0..3_600 {
            state.pass_a_second();
        }
        state.log_an_entry();
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.true_time - DAWN >= SECOND * (3_600 + self.seconds) {
            return;
        }
        steps.push(Step::Serve);
        for machines in (1..=MACHINES).filter(|_| state.events < self.events) {
            steps.extend(ERRORS.map(|error| Step::SetWallClocks(machines, error)));
            steps.extend([Step::Jump(machines), Step::Outage(machines)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut next = state.clone();
        match step {
            Step::Serve => next.pass_a_second(),
            Step::SetWallClocks(machines, error) => {
                next.machines[..machines].iter_mut().for_each(|it| it.error = error)
            }
            Step::Jump(machines) => {
                for it in &mut next.machines[..machines] {
                    (it.monotonic, it.error) = (it.monotonic + JUMP, it.error + JUMP.as_secs() as i64);
                }
                next.slot_time = next.slot_time + JUMP;
                next.ran = if Bug::JumpsCountAsTime.is_planted() { next.ran + JUMP } else { Duration::ZERO };
            }
            Step::Outage(machines) => {
                (0..OUTAGE_SECONDS).for_each(|_| next.pass_a_second());
                for index in 0..machines {
                    let (wall, machine) = (next.wall(index), &mut next.machines[index]);
                    machine.steadiness = Steadiness::new(machine.monotonic, Duration::ZERO, wall);
                }
                next.ran = Duration::ZERO;
            }
        }
        next.observe();
        next.log_an_entry();
        if step != Step::Serve {
            let are_right = next.machines.iter().all(|it| it.error == 0);
            next.right_by =
                are_right.then(|| next.true_time + (next.lag() / 2).max(next.lead() * 3 / 2) + SECOND);
            next.have_most_run &= step == Step::Outage(1);
            next.events += 1;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_EARLY, |_, state: &State| state.lead() <= 2 * state.wrong_for),
            Property::always(NOT_LATE, |_, state: &State| {
                state.right_by.is_none_or(|it| state.true_time < it)
                    || state.calendar.0.time == state.true_time
            }),
            Property::always(VOUCHED, |_, state: &State| !state.have_most_run || state.lag().is_zero()),
            Property::sometimes("a leap that is believed", |_, state: &State| state.lead() > JUMP),
            Property::sometimes("an outage that is not", |_, state: &State| {
                state.lag() >= SECOND * OUTAGE_SECONDS
            }),
        ]
    }
}

impl fmt::Display for Calendars {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rule 5 with a calendar, events={}, seconds={}", self.events, self.seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;
    use crate::tests::{assert_kept, broken_promise};

    const SMALL: Calendars = Calendars { events: 2, seconds: 16, bug: None };

    #[test]
    fn ledger_time_keeps_its_bounds() {
        assert_kept("Rule 5", search(SMALL, 1), &["a leap that is believed", "an outage that is not"]);
    }

    #[test]
    fn each_part_of_the_rule_is_needed() {
        for (bug, promise) in [(Bug::JumpsCountAsTime, NOT_EARLY), (Bug::NobodyVouches, VOUCHED)] {
            assert_eq!(broken_promise(search(Calendars { bug: Some(bug), ..SMALL }, 1)), promise);
        }
    }
}
