//! Rule V8: who loses a seat for silence, with the shipped [`Voter`] and [`Attendance`].
//!
//! The stewards survey in turn. Between any two surveys, a fault may begin or end: one direction of a link is cut, or a voter
//! cannot call out, cannot be called, or is paused. A survey's replies come one by one, in the order of the voters or in reverse, and
//! the steward judges after each. A change of seats is chosen at once, since [the chain's model](super) has what else can become of it.
//! A run ends with its first drop.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use register::{Ask, Attendance, ChainState, DiskId, Record, Report, Request, Tag, Voter};
use stateright::{Model, Property};
use types::planted::Bug;

use super::{CHAIN, Shared, clock, seat};

/// A bit for each of the surveys in a row that a voter must miss to be dropped.
const LONG_MISSED: u8 = 0b111;
/// Lasting faults have had all their effects after so many surveys by each steward.
const ROUNDS_TO_SETTLE: usize = 9;

const MISSED_BY_MOST: &str = "a voter is dropped only once most have long missed it";
const REACHED_BY_NONE: &str = "no voter that stays and replies has lately reached one that is dropped";
const DROPPED_IN_TIME: &str = "a voter that nobody reaches is dropped, if most reach all the rest";

#[derive(Clone, Copy, Debug)]
pub struct Seats {
    voters: usize,
    /// How often a fault may begin or end.
    changes: u8,
    /// They do so within so many surveys by each steward.
    rounds: usize,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests can plant one"))]
    bug: Option<Bug>,
}

impl Seats {
    const SMALL: Self = Self { voters: 3, changes: 2, rounds: 4, bug: None };
    pub const SUITE: [Self; 4] = [
        Self { changes: 3, rounds: 6, ..Self::SMALL },
        Self { voters: 4, rounds: 6, ..Self::SMALL },
        Self { voters: 5, rounds: 5, ..Self::SMALL },
        Self { voters: 5, changes: 3, rounds: 0, ..Self::SMALL },
    ];
}

impl fmt::Display for Seats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rule V8, {} voters, {} changes in {} rounds", self.voters, self.changes, self.rounds)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fault {
    Cut {
        from: usize,
        to: usize,
    },
    /// Its steward reaches only its own voter.
    Mute(usize),
    /// Not even that.
    StewardHangs(usize),
    Deaf(usize),
    Paused(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Toggle(Fault),
    Survey,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    voters: Vec<Shared<Voter>>,
    stewards: Vec<Shared<Attendance>>,
    faults: BTreeSet<Fault>,
    /// A bit for each of the first one's last turns in which it truly did not reach the second. The lowest is the latest.
    missed: Vec<Vec<u8>>,
    is_reversed: bool,
    changes: u8,
    surveys: usize,
    dropped: Vec<usize>,
}

impl State {
    fn reaches(&self, from: usize, to: usize) -> bool {
        let of_link =
            [Fault::Cut { from, to }, Fault::Mute(from), Fault::Deaf(to)].into_iter().filter(|_| from != to);
        let mut obstacles =
            of_link.chain([Fault::StewardHangs(from), Fault::Paused(from), Fault::Paused(to)]);
        !obstacles.any(|it| self.faults.contains(&it))
    }

    /// A voter hears of its steward's survey only with the next, so its word may be that much out of date.
    fn has_long_missed(&self, from: usize, to: usize) -> bool {
        [0, 1].into_iter().any(|age| self.missed[from][to] >> age & LONG_MISSED == LONG_MISSED)
    }

    fn all(&self) -> std::ops::Range<usize> {
        0..self.voters.len()
    }

    fn are_most(&self, test: impl Fn(usize) -> bool) -> bool {
        2 * self.all().filter(|&it| test(it)).count() > self.voters.len()
    }

    /// `Steward::survey`, and `Steward::handle` for each reply.
    fn survey(&mut self, from: usize) {
        let record = self.voters[from].1.record(CHAIN).expect("each begins with it").clone();
        let mut steward = (*self.stewards[from].1).clone();
        steward.end_survey(&Vec::from_iter(&record.seats));
        let tag = Tag { asker: record.seats[from].life.incarnation, step: 0 };
        let request =
            Request { misses: steward.misses().clone(), ..Request::new(tag, CHAIN, None, None, Ask::Survey) };
        for turn in self.all() {
            let to = if self.is_reversed { self.voters.len() - 1 - turn } else { turn };
            if !self.reaches(from, to) {
                continue;
            }
            let mut voter = (*self.voters[to].1).clone();
            let reply = voter.handle(&request, clock());
            self.voters[to] = Shared::new(voter);
            steward.hear(&reply.from);
            steward.take_report(Report {
                seat: reply.from,
                ranks: [(CHAIN, record.rank)].into(),
                contacts: reply.contacts,
            });
            let seats = steward.seats_for(&record);
            if self.dropped.is_empty() && !steward.misses_own_voter() {
                self.dropped = self.all().filter(|&it| !seats.contains(&record.seats[it])).collect();
            }
        }
        self.stewards[from] = Shared::new(steward);
    }
}

impl Model for Seats {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let seats: Vec<_> = (0..self.voters).map(|voter| seat(voter, 0, DiskId(0))).collect();
        let stored = ChainState::holding(Record::first(CHAIN, vec![0].into(), 1, seats.clone()));
        let state = |is_reversed| State {
            voters: seats.iter().map(|it| Shared::new(Voter::new(it.clone(), [stored.clone()]))).collect(),
            stewards: seats
                .iter()
                .map(|it| Shared::new(Attendance::new(it.clone(), Duration::ZERO)))
                .collect(),
            faults: BTreeSet::new(),
            missed: vec![vec![0; self.voters]; self.voters],
            is_reversed,
            changes: 0,
            surveys: 0,
            dropped: Vec::new(),
        };
        vec![state(false), state(true)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let round = state.surveys / self.voters;
        if !state.dropped.is_empty() || round == self.rounds + ROUNDS_TO_SETTLE {
            return;
        }
        steps.push(Step::Survey);
        for from in
            state.all().filter(|_| state.surveys <= self.rounds * self.voters && state.changes < self.changes)
        {
            let cuts = state.all().filter(|&to| to != from).map(|to| Fault::Cut { from, to });
            let own = [Fault::Mute, Fault::StewardHangs, Fault::Deaf, Fault::Paused].map(|fault| fault(from));
            steps.extend(cuts.chain(own).map(Step::Toggle));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut next = state.clone();
        match step {
            Step::Toggle(fault) => {
                next.changes += 1;
                next.faults = &state.faults ^ &[fault].into();
            }
            Step::Survey => {
                let from = state.surveys % self.voters;
                next.surveys += 1;
                for (to, missed) in next.missed[from].iter_mut().enumerate() {
                    *missed = (*missed << 1 | u8::from(!state.reaches(from, to))) & (LONG_MISSED << 1 | 1);
                }
                if !state.faults.contains(&Fault::Paused(from)) {
                    next.survey(from);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MISSED_BY_MOST, |_, it: &State| {
                it.dropped.iter().all(|&gone| it.are_most(|voter| it.has_long_missed(voter, gone)))
            }),
            Property::always(REACHED_BY_NONE, |_, it: &State| {
                let replies = |&voter: &usize| {
                    !it.dropped.contains(&voter) && it.reaches((it.surveys - 1) % it.voters.len(), voter)
                };
                it.dropped
                    .iter()
                    .all(|&gone| it.all().filter(replies).all(|voter| it.has_long_missed(voter, gone)))
            }),
            Property::always(DROPPED_IN_TIME, |bounds: &Self, it: &State| {
                let is_lost = |voter| it.all().all(|from| from == voter || !it.reaches(from, voter));
                let is_sound =
                    |from| !is_lost(from) && it.all().all(|to| is_lost(to) || it.reaches(from, to));
                let has_settled = it.surveys == (bounds.rounds + ROUNDS_TO_SETTLE) * bounds.voters;
                !(has_settled && it.dropped.is_empty() && it.all().any(is_lost) && it.are_most(is_sound))
            }),
            Property::sometimes("a voter is dropped", |_, it: &State| !it.dropped.is_empty()),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;
    use crate::tests::{assert_kept, broken_promise};

    const FIVE: Seats = Seats { voters: 5, rounds: 0, ..Seats::SMALL };

    #[test]
    fn the_silent_are_dropped_and_no_others() {
        for bounds in [Seats::SMALL, FIVE] {
            assert_kept(&bounds.to_string(), search(bounds, 1), &["a voter is dropped"]);
        }
    }

    #[test]
    fn a_mere_majority_drops_a_voter_that_another_reaches() {
        let bounds = Seats { bug: Some(Bug::MostVotersDropOne), changes: 3, ..FIVE };
        assert_eq!(broken_promise(search(bounds, 1)), REACHED_BY_NONE);
    }
}
