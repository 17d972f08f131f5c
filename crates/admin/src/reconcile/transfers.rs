//! Pairing the steps of transfers, which come in any order.
//!
//! Up to any slot, a transfer either has moved nothing in sum, or is in transit (Rule 25). Only an accepted loss leaves a third kind.

use std::collections::BTreeMap;

use archive::Change;
use types::{Kind, Outcome, Transfer};

/// Those of a transfer's three steps that are known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Steps {
    /// Whether the payer was debited.
    pub has_debit: bool,
    /// The verdict, as the payee's shard has it.
    pub delivery: Option<Outcome>,
    /// The verdict, as the payer's shard has it.
    pub end: Option<Outcome>,
    /// What they have added to the posted balances of both accounts together.
    pub posted: i128,
}

impl Steps {
    /// `None` if `change` is no step of a transfer that was debited.
    pub(super) fn of(change: &Change) -> Option<(Transfer, Self)> {
        let (transfer, outcome) = (change.transfer()?, change.outcome);
        let steps = Self { posted: change.posted_change.into(), ..Self::default() };
        match change.kind {
            Kind::DELIVER => Some((transfer, Self { delivery: Some(outcome), ..steps })),
            Kind::SETTLE => Some((transfer, Self { end: Some(outcome), ..steps })),
            _ => (outcome == Outcome::OK).then_some((transfer, Self { has_debit: true, ..steps })),
        }
    }

    /// Whether the cluster will finish it by itself.
    pub(super) fn is_in_transit(&self) -> bool {
        self.has_debit && self.end.is_none() && self.posted < 0
    }
}

/// It keeps a transfer only until it has met all its steps.
#[derive(Clone, Debug, Default)]
pub(super) struct Pairing(BTreeMap<Transfer, Steps>);

impl Pairing {
    pub fn add(&mut self, transfer: Transfer, more: Steps) {
        let known = self.0.remove(&transfer).unwrap_or_default();
        let steps = Steps {
            has_debit: known.has_debit || more.has_debit,
            delivery: known.delivery.or(more.delivery),
            end: known.end.or(more.end),
            posted: known.posted + more.posted,
        };
        if !(steps.has_debit && steps.delivery.is_some() && steps.end.is_some() && steps.posted == 0) {
            self.0.insert(transfer, steps);
        }
    }

    pub fn add_all(&mut self, other: Self) {
        other.0.into_iter().for_each(|(transfer, steps)| self.add(transfer, steps));
    }

    /// Those of which it has yet to meet a step, or whose steps do not sum to nothing, oldest first.
    pub fn unfinished(&self) -> impl Iterator<Item = Transfer> {
        self.0.keys().copied()
    }

    /// Those whose steps do not sum to nothing, oldest first.
    pub fn unbalanced(&self) -> impl Iterator<Item = (Transfer, Steps)> {
        self.0.iter().filter(|(_, steps)| steps.posted != 0).map(|(&transfer, &steps)| (transfer, steps))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEBIT: Steps = Steps { has_debit: true, delivery: None, end: None, posted: -5 };
    const CREDIT: Steps = Steps { has_debit: false, delivery: Some(Outcome::OK), end: None, posted: 5 };
    const DECLINE: Steps = Steps { delivery: Some(Outcome::PAYEE_CLOSED), posted: 0, ..CREDIT };
    const END: Steps = Steps { has_debit: false, delivery: None, end: Some(Outcome::OK), posted: 0 };
    const RETURN: Steps = Steps { end: Some(Outcome::PAYEE_CLOSED), posted: 5, ..END };
    const LOST: Steps = Steps { end: Some(Outcome::VERDICT_LOST), ..END };

    #[test]
    fn only_steps_that_have_made_or_lost_money_are_left_whatever_their_order() {
        let cases: [(&[Steps], _); 12] = [
            (&[DEBIT, CREDIT, END], None),
            (&[DEBIT, DECLINE, RETURN], None),
            (&[DEBIT, CREDIT], None),
            (&[DEBIT, RETURN], None),
            (&[DEBIT, CREDIT, LOST], None),
            (&[DEBIT], Some((-5, true))),
            (&[DEBIT, DECLINE], Some((-5, true))),
            (&[CREDIT], Some((5, false))),
            (&[DEBIT, END], Some((-5, false))),
            (&[DEBIT, DECLINE, LOST], Some((-5, false))),
            (&[DEBIT, CREDIT, RETURN], Some((5, false))),
            (&[DEBIT, CREDIT, END, CREDIT], Some((5, false))),
        ];
        for (steps, expected) in cases {
            for first in 0..steps.len() {
                let mut pairing = Pairing::default();
                let order = steps[first..].iter().chain(&steps[..first]);
                order.for_each(|&it| pairing.add(Transfer::default(), it));
                let left = pairing.unbalanced().next().map(|(_, it)| (it.posted, it.is_in_transit()));
                assert_eq!(left, expected, "{steps:?} from {first}");
            }
        }
    }
}
