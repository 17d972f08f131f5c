//! A rule that could replace the guesses of Rule 14. It is not built: see `journal/decisions/eras.md`.
//!
//! A jump of the slots is an *era* that the voters decide, and that is used only once every lease on the one before has run out. A member
//! answers under a lease, counted from when it asked. Without one it goes on only if it has had no *break*, which is a long gap between two of
//! its iterations. So a pause needs no step of its own: it is time in which a shard does not iterate.

use std::fmt;

use stateright::{Model, Property};

const IN_ORDER: &str =
    "no shard that reaches the voters, or that has had a break, answers in an era that another has left";

/// In ticks, as are all times here.
const LONGEST_GAP: u8 = 2;
const RENEW_EVERY: u8 = 2;
const LEASE: u8 = LONGEST_GAP + RENEW_EVERY;

/// A part of the rule that is left out. Each must break the promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    LeaseCountsFromReply,
    NewEraIsUsedAtOnce,
    WakerServesOn,
    LeaseOutlastsOnlyAGap,
}

#[derive(Clone, Copy, Debug)]
pub struct Eras {
    ticks: u8,
    starts: u8,
    flaw: Option<Flaw>,
}

/// What the voters have decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    era: u8,
    begins_at: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    record: Record,
    /// A cold start knows the slots of no earlier era.
    first_era: u8,
    lease_ends_at: u8,
    asked_at: u8,
    /// The reply that is on its way, which is none if the call has failed.
    reply: Option<Option<Record>>,
    iterated_at: u8,
    has_had_break: bool,
    /// Whether a call has failed since its last lease began.
    is_cut_off: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: u8,
    record: Record,
    shards: [Option<Member>; 2],
    answered_era: u8,
    is_out_of_order: bool,
    has_answered_without_lease: bool,
    starts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    Iterate { shard: usize, reaches_voters: bool },
    Stop(usize),
    ColdStart(usize),
}

impl Eras {
    pub const SUITE: [Self; 1] = [Self { ticks: 9, starts: 2, flaw: None }];

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn lease(&self) -> u8 {
        if self.has(Flaw::LeaseOutlastsOnlyAGap) { LONGEST_GAP + 1 } else { LEASE }
    }

    /// Takes the reply that has come, and asks again if that is due. Returns the era in which it answers, if any.
    fn iterate(&self, member: &mut Member, now: u8, voters: Option<Record>) -> Option<u8> {
        member.has_had_break |= now - std::mem::replace(&mut member.iterated_at, now) > LONGEST_GAP;
        match member.reply.take_if(|_| member.asked_at < now) {
            Some(Some(record)) => {
                let from = if self.has(Flaw::LeaseCountsFromReply) { now } else { member.asked_at };
                (member.record, member.lease_ends_at) = (record, from + self.lease());
                if now < member.lease_ends_at {
                    (member.has_had_break, member.is_cut_off) = (false, false);
                }
            }
            Some(None) => member.is_cut_off = true,
            None => {}
        }
        if member.reply.is_none() && now - member.asked_at >= RENEW_EVERY {
            (member.asked_at, member.reply) = (now, Some(voters));
        }
        let may_answer = now < member.lease_ends_at || !member.has_had_break || self.has(Flaw::WakerServesOn);
        let era = member.record.era - u8::from(now < member.record.begins_at);
        (may_answer && era >= member.first_era).then_some(era)
    }
}

impl Model for Eras {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            shards: [Some(Member { lease_ends_at: self.lease(), ..Member::default() }); 2],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.now < self.ticks).then_some(Step::Tick));
        for (shard, member) in state.shards.iter().enumerate() {
            if member.is_some() {
                steps.extend([true, false].map(|reaches_voters| Step::Iterate { shard, reaches_voters }));
            }
            if state.starts < self.starts {
                steps.push(if member.is_some() { Step::Stop(shard) } else { Step::ColdStart(shard) });
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, now) = (*state, state.now);
        match step {
            Step::Tick => next.now += 1,
            Step::Stop(shard) => next.shards[shard] = None,
            Step::ColdStart(shard) => {
                // Shards that start together share the era that has yet to begin.
                if state.record.begins_at <= now {
                    let wait = if self.has(Flaw::NewEraIsUsedAtOnce) { 0 } else { self.lease() };
                    next.record = Record { era: state.record.era + 1, begins_at: now + wait };
                }
                next.starts += 1;
                next.shards[shard] = Some(Member {
                    record: next.record,
                    first_era: next.record.era,
                    lease_ends_at: now + self.lease(),
                    asked_at: now,
                    iterated_at: now,
                    ..Member::default()
                });
            }
            Step::Iterate { shard, reaches_voters } => {
                let member = next.shards[shard].as_mut()?;
                if let Some(era) = self.iterate(member, now, reaches_voters.then_some(state.record)) {
                    // That is the exception for partitions, which the guarantees state.
                    let is_excused = member.is_cut_off && !member.has_had_break;
                    next.is_out_of_order |= era < state.answered_era && !is_excused;
                    next.answered_era = era.max(state.answered_era);
                    next.has_answered_without_lease |= now >= member.lease_ends_at;
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, state: &State| !state.is_out_of_order),
            Property::sometimes("a shard that serves through an outage of the voters", |_, state: &State| {
                state.has_answered_without_lease
            }),
            Property::sometimes("an answer in a new era", |_, state: &State| state.answered_era > 0),
        ]
    }
}

impl fmt::Display for Eras {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "eras on a lease, with {} cold starts in {} ticks", self.starts, self.ticks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;

    const SMALL: Eras = Eras { ticks: 7, starts: 1, flaw: None };

    #[test]
    fn no_pause_breaks_the_order() {
        let found = search(SMALL, 1);
        assert_eq!((found.broken, found.witnessed.len()), (None, 2));
    }

    #[test]
    fn each_part_of_the_rule_is_needed() {
        use Flaw::*;
        for flaw in [LeaseCountsFromReply, NewEraIsUsedAtOnce, WakerServesOn, LeaseOutlastsOnlyAGap] {
            let broken = search(Eras { flaw: Some(flaw), ..SMALL }, 1).broken.map(|it| it.0);
            assert_eq!(broken, Some(IN_ORDER), "{flaw:?}");
        }
    }
}
