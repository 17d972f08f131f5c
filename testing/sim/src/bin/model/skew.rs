//! Rule 14: two requests, and two shards of two sequencers each, whose clocks run forward at any speeds.
//!
//! It is written after `Sequencer` and `Node::release_answers`, whose own tests hold them to the same two conditions. A
//! sequencer may close any slot at any time, and messages take no time, which is the worst case for the rule.

use std::fmt;
use std::time::Duration;

use stateright::{Model, Property};
use types::{Position, ReplicaId, Schedule, ShardId, Slot, UnixTime};

pub const WITHIN_A_SHARD: &str = "positions on one shard follow real time, whatever the clocks do";
pub const ACROSS_SHARDS: &str =
    "positions on two shards follow real time while the clocks are within the bound";

/// Sequencers 0 and 1 are the first shard's.
const SEQUENCERS: usize = 4;
/// Time is counted in ticks.
const SLOT_TICKS: u64 = 2;
const LAST_SLOT: u64 = 4;
/// Late enough for an answer from the slot before the last, with the largest bound.
const LAST_TICK: u64 = 11;

/// A mistake in the part that is modelled. Each must break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A command may go into any slot that is still open.
    PlaceBeforeArrival,
    /// An answer waits for the end of its slot, but not for the skew bound.
    ReleaseAtSlotEnd,
    /// An answer does not wait for the other sequencer to close its slot.
    AnswerBeforeAllClose,
}

#[derive(Clone, Copy, Debug)]
pub struct Skew {
    /// The skew bound, in ticks.
    pub bound: u64,
    /// How far the clocks really get from each other.
    pub skew: u64,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Unsent,
    Queued { sequencer: usize, not_before: Slot },
    Framed { sequencer: usize, slot: Slot, is_answered: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    clocks: [u64; SEQUENCERS],
    closed: [Slot; SEQUENCERS],
    /// The second is sent once the first is answered. Requests that overlap may have any order.
    requests: [Request; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick(usize),
    /// The next request reaches this sequencer.
    Arrive(usize),
    /// A sequencer closes the slots up to this one, and puts its request there if it may.
    Close(usize, Slot),
    Answer,
}

impl Skew {
    /// A bound of less than a slot, one of more, and one that the clocks exceed.
    pub const SUITE: [Self; 3] = [Self::new(1, 1), Self::new(3, 3), Self::new(1, 4)];

    const fn new(bound: u64, skew: u64) -> Self {
        Self { bound, skew, flaw: None }
    }

    fn slot_at(tick: u64) -> Slot {
        Schedule::new(Duration::from_nanos(SLOT_TICKS), 0).slot_at(UnixTime(tick))
    }

    fn may_answer(&self, state: &State, sequencer: usize, slot: Slot) -> bool {
        let wait = if self.flaw == Some(Flaw::ReleaseAtSlotEnd) { 0 } else { self.bound };
        let is_committed =
            state.closed[sequencer ^ 1] >= slot || self.flaw == Some(Flaw::AnswerBeforeAllClose);
        is_committed && slot < Self::slot_at(state.clocks[sequencer].saturating_sub(wait))
    }
}

impl State {
    fn current(&self) -> usize {
        usize::from(matches!(self.requests[0], Request::Framed { is_answered: true, .. }))
    }

    /// Once both have positions: whether they are on one shard, and whether they are in order.
    fn verdict(&self) -> Option<(bool, bool)> {
        let place = |request| {
            let Request::Framed { sequencer, slot, .. } = request else { return None };
            let (shard, replica) = (ShardId(sequencer as u16 / 2), ReplicaId(sequencer as u8 % 2));
            Some((shard, Position::new(slot, shard, replica, 0)))
        };
        let (first, second) = (place(self.requests[0])?, place(self.requests[1])?);
        Some((first.0 == second.0, first.1 < second.1))
    }
}

impl Model for Skew {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { clocks: [0; SEQUENCERS], closed: [Slot(0); SEQUENCERS], requests: [Request::Unsent; 2] }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let slowest = state.clocks.into_iter().min().unwrap_or_default();
        let may_tick = |&it: &usize| state.clocks[it] < LAST_TICK.min(slowest + self.skew);
        steps.extend((0..SEQUENCERS).filter(may_tick).map(Step::Tick));
        // Slots are closed only when a request needs it. To close more could only place the second request later.
        match state.requests[state.current()] {
            Request::Unsent => steps.extend((0..SEQUENCERS).map(Step::Arrive)),
            Request::Queued { sequencer, not_before } => {
                let slots = not_before.max(state.closed[sequencer].next()).0..=LAST_SLOT;
                steps.extend(slots.map(|slot| Step::Close(sequencer, Slot(slot))));
            }
            Request::Framed { sequencer, slot, .. } if state.current() == 0 => {
                steps.push(Step::Close(sequencer ^ 1, slot));
                steps.extend(self.may_answer(state, sequencer, slot).then_some(Step::Answer));
            }
            Request::Framed { .. } => {}
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match (step, &mut next.requests[state.current()]) {
            (Step::Tick(sequencer), _) => next.clocks[sequencer] += 1,
            (Step::Arrive(sequencer), request) => {
                let tick =
                    if self.flaw == Some(Flaw::PlaceBeforeArrival) { 0 } else { state.clocks[sequencer] };
                *request = Request::Queued { sequencer, not_before: Self::slot_at(tick) };
            }
            (Step::Close(sequencer, slot), request) => {
                next.closed[sequencer] = slot;
                if matches!(request, Request::Queued { .. }) {
                    *request = Request::Framed { sequencer, slot, is_answered: false };
                }
            }
            (Step::Answer, Request::Framed { is_answered, .. }) => *is_answered = true,
            (Step::Answer, _) => unreachable!("only a framed request is answered"),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WITHIN_A_SHARD, |_, state: &State| state.verdict() != Some((true, false))),
            Property::always(ACROSS_SHARDS, |model: &Self, state: &State| {
                model.skew > model.bound || state.verdict() != Some((false, false))
            }),
            Property::sometimes("later request elsewhere", |_, state: &State| {
                state.verdict() == Some((false, true))
            }),
            Property::sometimes("overtaking", |_, state: &State| state.verdict() == Some((false, false))),
        ]
    }
}

impl fmt::Display for Skew {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rule 14, slot={SLOT_TICKS},bound={},skew={}", self.bound, self.skew)
    }
}
