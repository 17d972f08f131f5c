//! Checks that the positions of all accounts make one order, which agrees with real time.
//!
//! A request took effect between the earliest send of an attempt that may have landed and its earliest decided
//! answer. Walking the order, no request may have been answered before an earlier one was sent; so it is enough
//! to keep the latest send seen so far. If a [`ClockFault`] explains that one, it explains every earlier send too, and all
//! that is left is to look at the latest send to the same shard, and to the same account.

use std::collections::HashMap;

use crate::{Class, ClockFault, Position, Promise, Record, Report, Terms};

/// A decided request, and the span of real time in which it took effect.
#[derive(Clone, Copy)]
pub(crate) struct Placed<'a> {
    pub position: Position,
    pub sent_ns: u64,
    pub answered_ns: u64,
    /// The attempt that was decided first.
    pub record: &'a Record,
    /// Whether an attempt was refused before `sent_ns`. That is a likely reason for too early a position.
    was_refused_first: bool,
}

impl<'a> Placed<'a> {
    pub fn new(first: &'a Record, attempts: impl Iterator<Item = &'a Record>) -> Self {
        let (mut sent_ns, mut refused_ns) = (first.sent_ns, u64::MAX);
        for attempt in attempts.filter(|attempt| attempt.asks_the_same_as(first)) {
            let earliest = if attempt.class() == Class::Refused { &mut refused_ns } else { &mut sent_ns };
            *earliest = attempt.sent_ns.min(*earliest);
        }
        let was_refused_first = refused_ns < sent_ns;
        Self {
            position: first.position(),
            sent_ns,
            answered_ns: first.answered_ns,
            record: first,
            was_refused_first,
        }
    }

    /// An account has one shard, but the check does not take the positions' word for that.
    fn groups(&self) -> [Group; 2] {
        [Group::Shard(self.position.place >> 32), Group::Account(self.record.account)]
    }
}

/// Requests whose order follows real time whatever the clocks do.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    Shard(u64),
    Account(u64),
}

/// The requests come in the order of their positions.
pub(crate) fn check<'a>(
    order: impl Iterator<Item = &'a Placed<'a>>,
    terms: &Terms,
    faults: &[ClockFault],
    report: &mut Report,
) {
    let (mut previous, mut last_sent) = (None::<&Placed>, None::<&Placed>);
    // Of the requests that were sent during a fault.
    let mut last_sent_in = HashMap::<Group, &Placed>::new();

    for next in order {
        let is_overtaking = |other: &&Placed| terms.surely_before(next.answered_ns, other.sent_ns);
        let mut overtaker = last_sent.filter(is_overtaking);
        if overtaker
            .is_some_and(|it| faults.iter().any(|fault| fault.explains(next.answered_ns, it.sent_ns, terms)))
        {
            let in_group = next.groups().map(|group| last_sent_in.get(&group).copied());
            overtaker = in_group.into_iter().flatten().find(is_overtaking);
            report.excused += u64::from(overtaker.is_none());
        }
        if let Some(previous) = previous.replace(next).filter(|it| it.position == next.position) {
            report.breach(
                Promise::OneOrder,
                "two requests have one position",
                [previous.record, next.record],
            );
        } else if let Some(overtaker) = overtaker {
            report_overtaking(next, overtaker, report);
            // One misplaced request would otherwise be reported against everything that it overtook.
            last_sent = None;
        }
        if last_sent.is_none_or(|it| next.sent_ns > it.sent_ns) {
            last_sent = Some(next);
        }
        if faults.iter().any(|fault| fault.during_ns.contains(&next.sent_ns)) {
            for group in next.groups() {
                let latest = last_sent_in.entry(group).or_insert(next);
                *latest = std::cmp::max_by_key(*latest, next, |it| it.sent_ns);
            }
        }
    }
}

fn report_overtaking(first: &Placed, second: &Placed, report: &mut Report) {
    let (promise, what) = if second.was_refused_first {
        (Promise::RefusalsHaveNoEffect, "the second has a position from when it had only been refused")
    } else {
        (Promise::RealTime, "the second was sent after the first was answered, but is placed before it")
    };
    report.breach(promise, what, [first.record, second.record]);
}
