//! Checks that the positions of all accounts make one order, which agrees with real time.
//!
//! A request took effect between the earliest send of an attempt that may have landed and its earliest decided
//! answer. Walking the order, no request may have been answered before an earlier one was sent; so it is enough
//! to keep the latest send seen so far.

use crate::{Class, Position, Promise, Record, Report, Terms};

/// A decided request, and the stretch of real time in which it took effect.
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
}

/// The requests come in the order of their positions.
pub(crate) fn check<'a>(mut order: impl Iterator<Item = &'a Placed<'a>>, terms: &Terms, report: &mut Report) {
    let Some(mut previous) = order.next() else { return };
    let mut last_sent = previous;

    for next in order {
        if next.position == previous.position {
            report.breach(
                Promise::OneOrder,
                "two requests have one position",
                [previous.record, next.record],
            );
        } else if terms.surely_before(next.answered_ns, last_sent.sent_ns) {
            let (promise, what) = if last_sent.was_refused_first {
                (
                    Promise::RefusalsHaveNoEffect,
                    "the second has a position from when it had only been refused",
                )
            } else {
                (
                    Promise::RealTime,
                    "the second was sent after the first was answered, but is placed before it",
                )
            };
            report.breach(promise, what, [next.record, last_sent.record]);
            // One misplaced request would otherwise be reported against everything that it overtook.
            last_sent = next;
        }
        if next.sent_ns > last_sent.sent_ns {
            last_sent = next;
        }
        previous = next;
    }
}
