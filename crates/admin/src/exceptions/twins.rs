//! Exceptions that have different keys, but that one choice would end.
//!
//! A key covers how its event was written down: `clear` and an edge record an unknown card under different accounts, and a row need not name its
//! currency. A shard keeps a choice by the event alone. Whoever dismisses one line of the list as the copy of another must not lose both. So where
//! each would end the other, they are one line. Where only one would end the other, its dismissal waits.

use std::collections::BTreeMap;

use types::{AccountId, ExceptionKey, Outcome};

use super::{Case, Cases};

impl Case {
    /// Whether an account may take both for one event.
    pub(super) fn may_be(&self, other: &Self) -> bool {
        let event = |it: &Self| (it.sent.purchase, it.sent.exception.event, it.sent.exception.note_digest());
        let currency = |it: &Self| it.sent.currency().filter(|_| !it.sent.exception.event.is_full_reversal());
        let may_mean = |it: &Self, named: &Self| {
            currency(it).is_none() && named.sent.exception.reason != Outcome::OTHER_CURRENCY
        };
        event(self) == event(other)
            && (currency(self) == currency(other) || may_mean(self, other) || may_mean(other, self))
    }
}

impl Cases {
    /// Has one stand for all the open exceptions of an event on one card, or on one account. Any that outlasts it is listed afterward.
    pub(super) fn join_twins(&mut self) {
        let mut waiting =
            Vec::from_iter(self.0.values_mut().filter(|it| it.is_open && it.resolution.is_none()));
        // The key of `clear` is in its report.
        waiting.sort_by_key(|it| {
            (it.sent.exception.reason == Outcome::FORBIDDEN, it.sent.account != AccountId(0), it.first_seen)
        });
        let mut listed = BTreeMap::<_, Vec<&mut Case>>::new();
        for case in waiting {
            let (sent, exception) = (&case.sent, &case.sent.exception);
            let holder = exception.card.ok_or(sent.account);
            let alike = (
                holder,
                sent.purchase,
                exception.event.amount,
                exception.event.digest,
                exception.note_digest(),
            );
            let alike = listed.entry(alike).or_default();
            match alike.iter_mut().find(|it| it.may_be(case)) {
                Some(first) => (first.copies, case.listed_as) = (first.copies + case.copies, Some(first.key)),
                None => alike.push(case),
            }
        }
    }

    /// The listed exception of the same event on a card, which the dismissal of this one on its account would drop too.
    pub(super) fn twin_on_a_card(&self, case: &Case) -> Option<ExceptionKey> {
        let mut on_cards = self.0.values().filter(|it| it.is_open && it.sent.exception.card.is_some());
        let twin =
            on_cards.find(|it| it.may_be(case) && (it.account.is_none() || it.account == case.account))?;
        Some(twin.listed_as.unwrap_or(twin.key))
    }
}
