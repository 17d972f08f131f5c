//! What was decided earlier under a request's account and ID, by the word of the idempotency table or of an archive.

use crate::types::{Approval, FollowUps, Kind, Late, Outcome, RequestId, Reversal};

use crate::ledger::annex::Day;
use crate::ledger::idempotency::{Detail, StoredResponse};

#[derive(Default)]
pub struct Earlier {
    pub is_reversed: bool,
    /// Its amount is what was approved, before any reversal.
    pub approval: Option<Approval>,
    /// The day against whose cap the approval counts.
    pub day: Day,
    pub follow_ups: FollowUps,
    /// The increase that an advice with this ID has quoted, and stands for.
    pub stands_for: Option<RequestId>,
    /// Whether an advice with another name has placed this hold, and its own reversal has ended it.
    pub is_vacated: bool,
    /// Whether a repeat has been given this ID. An archive does not know it.
    pub is_repeated: bool,
    reversals: Vec<Reversal>,
    archived_standing: Option<u64>,
}

impl Earlier {
    /// The kind and the outcome of the note that a hold [is vacated](Self::is_vacated). No request has them.
    pub const VACANCY: (Kind, Outcome) = (Kind::DECLINE_HOLD, Outcome::ALREADY_REVERSED);

    /// `all` are the stored responses under the ID.
    pub fn stored(original: Option<StoredResponse>, all: &[StoredResponse]) -> Self {
        let mut earlier = Self::default();
        for stored in all.iter().filter(|stored| !stored.kind.is_late()) {
            let Detail { stated, hold, .. } = stored.detail.unwrap_or_default();
            earlier.is_reversed |= stored.kind == Kind::REVERSE;
            earlier.is_vacated |= (stored.kind, stored.outcome) == Self::VACANCY;
            if stored.kind == Kind::OVERRULE_HOLD
                && stored.outcome != Outcome::OK
                && hold != RequestId::default()
            {
                earlier.stands_for = earlier.stands_for.max(Some(hold));
            }
            if !stored.kind.is_reversal() {
                earlier.follow_ups.add(stored.kind, stored.outcome, stated, Some(hold));
                continue;
            }
            // Before the third rules a partial reversal stated nothing, and had no effect if it came first.
            let is_kept = stated > 0 && stored.outcome == Outcome::NOTHING_TO_REVERSE;
            if is_kept || stored.outcome == Outcome::OK {
                let replaced = if stated > 0 { stated } else { u64::MAX };
                earlier.reversals.push(Reversal { leaving: stored.terms, replaced });
            }
        }
        let original = original.filter(|original| original.outcome == Outcome::OK);
        let Detail { amount, day, hold, .. } = original.and_then(|it| it.detail).unwrap_or_default();
        let approval = original.map(|StoredResponse { kind, terms, .. }| Approval {
            kind,
            amount: if matches!(kind, Kind::AUTHORIZE | Kind::CREDIT) { terms } else { amount },
            hold,
        });
        let stands_for = earlier.stands_for.or(earlier.follow_ups.stands_for());
        Self { approval: earlier.follow_ups.overruling().or(approval), day, stands_for, ..earlier }
    }

    /// An archive gives what stands of a debit, and what all its partial reversals leave. Earlier releases gave only
    /// the one that leaves least, from which the debit's first amount is guessed.
    pub fn archived(late: &Late) -> Self {
        let Late { is_reversed, mut approval, follow_ups, cap_day, .. } = *late;
        let FollowUps { leaving, replaced, .. } = follow_ups;
        let part = Reversal::archived(leaving, replaced);
        let archived_standing = approval.map(|it| it.amount);
        let was_reduced = |it: &&mut Approval| {
            it.kind.is_debit() && (1..it.amount).contains(&leaving) && replaced > leaving
        };
        if let Some(debit) = approval.as_mut().filter(was_reduced) {
            debit.amount = debit.amount.saturating_add(replaced - leaving);
        }
        let reversals = Vec::from_iter((leaving > 0).then_some(part));
        Self {
            is_reversed,
            approval,
            day: Day(cap_day),
            follow_ups,
            stands_for: follow_ups.stands_for(),
            is_vacated: late.is_vacated,
            is_repeated: false,
            reversals,
            archived_standing,
        }
    }

    /// The hold that the approval has added to, if it is of an increase or of an advice that quoted a hold.
    pub fn increased(&self) -> Option<RequestId> {
        self.approval.filter(|it| it.kind == Kind::INCREASE_HOLD).map(|it| it.hold)
    }

    /// The hold that an increase has named, also if it was declined.
    pub fn named_hold(&self) -> Option<RequestId> {
        let is_increase = self.follow_ups.original == Some(Kind::INCREASE_HOLD);
        self.increased()
            .or(Some(self.follow_ups.hold).filter(|&it| is_increase && it != RequestId::default()))
    }

    /// Whether it is an increase that was declined before the third rules, and has had no advice since.
    pub fn is_unnamed_increase(&self) -> bool {
        self.follow_ups.original == Some(Kind::INCREASE_HOLD) && self.named_hold().is_none()
    }

    /// What a hold came to by the word of the partial reversals that have overtaken it, and left it their cap.
    pub fn replaced_by_cap(&self) -> Option<u64> {
        let stated = || self.reversals.iter().filter(|it| it.replaced != u64::MAX);
        let has_left_it = stated().any(|it| it.leaving == self.follow_ups.cap);
        stated().map(|it| it.replaced).max().filter(|_| has_left_it)
    }

    /// The ID under which a request of this kind belongs instead: what undoes or completes an advice is about its increase.
    pub fn redirects(&self, kind: Kind) -> Option<RequestId> {
        self.stands_for.filter(|_| kind.goes_to_quoted_increase())
    }

    /// The approval, less what reversals have given back of a debit.
    pub fn standing(&self) -> Option<Approval> {
        let approval @ Approval { kind, amount, .. } = self.approval?;
        let is_whole = !kind.is_debit();
        let stored_standing = if is_whole { amount } else { self.left_of(kind, amount) };
        Some(Approval { amount: self.archived_standing.unwrap_or(stored_standing), ..approval })
    }

    /// What is to be left of the approval after one more reversal.
    pub fn left_after(&self, reversal: Reversal) -> u64 {
        let Some(debit) = self.approval.filter(|it| it.kind.is_debit()) else { return reversal.leaving };
        if self.follow_ups.counts_this_reversal {
            return self.follow_ups.leaving;
        }
        let reversals = [&self.reversals[..], &[reversal]].concat();
        Self { reversals, ..*self }.left_of(debit.kind, debit.amount)
    }

    /// What the reversals leave of a debit of this kind and amount, in whichever order they came.
    pub fn left_of(&self, kind: Kind, amount: u64) -> u64 {
        Reversal::left_of(&self.reversals, kind, amount)
    }

    /// Whether a request of this kind and amount was undone before it arrived.
    pub fn stops(&self, kind: Kind, amount: u64) -> bool {
        let FollowUps { is_refund_reversed, is_ended, declined, .. } = self.follow_ups;
        (self.is_reversed && kind.is_reversible())
            || (is_refund_reversed
                && matches!(kind, Kind::CREDIT | Kind::POST_REFUND | Kind::AUTHORIZE_REFUND))
            || ((is_ended || declined == amount) && (kind.opens_hold() || kind == Kind::INCREASE_HOLD))
    }
}
