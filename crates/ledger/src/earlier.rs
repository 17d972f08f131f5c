//! What plain requests have decided under one account and ID, by the word of the idempotency table or of an archive.

use types::planted::Bug;
use types::{Approval, Capture, Kind, Late, Outcome, RequestId};

use crate::annex::Day;
use crate::idempotency::{Detail, StoredResponse};

#[derive(Default)]
pub struct Earlier {
    pub is_reversed: bool,
    /// The kind of the request that has the ID as its own. An archive tells it only if there is anything to give back.
    pub original: Option<Kind>,
    /// Of a debit, its amount is what reversals have left.
    pub approval: Option<Approval>,
    /// The approval's amount before those reversals, as far as that is known.
    pub whole: u64,
    /// The day against whose cap the approval counts.
    pub day: Day,
    /// The least that a reversal leaves, whether or not the debit has come.
    pub leaving: Option<u64>,
    /// Whether it is known that no request has had this ID, or has named it as its hold.
    pub is_new: bool,
}

impl Earlier {
    /// `all` are the stored responses under the ID.
    pub fn stored(all: &[StoredResponse]) -> Self {
        let day_of = |stored: &StoredResponse| stored.detail.unwrap_or_default().day.0;
        let reversals = all.iter().filter(|it| it.kind.counts_as_reversal(it.outcome, day_of(it)));
        let leaving = reversals.map(|reversal| reversal.terms).min();
        let restated = all.iter().find(|stored| stored.kind == StoredResponse::RESTATEMENT);
        let stands = |stored: &&StoredResponse| stored.outcome == Outcome::OK || restated.is_some();
        let approved = all.iter().filter(|stored| stored.is_original()).find(stands);
        let Detail { day, hold, .. } = approved.and_then(|it| it.detail).unwrap_or_default();
        let approval = approved.map(|stored| {
            let is_reduced = stored.kind.is_debit() && !Bug::ForgetPartialReversal.is_planted();
            let most = leaving.filter(|_| is_reduced).unwrap_or(u64::MAX);
            Approval { kind: stored.kind, amount: restated.unwrap_or(stored).amount().min(most), hold }
        });
        let is_reversed = all.iter().any(|stored| stored.kind == Kind::REVERSE);
        let original = all.iter().find(|stored| stored.is_original()).map(|stored| stored.kind);
        let whole = approved.map_or(0, StoredResponse::amount);
        Self { is_reversed, original, approval, whole, day, leaving, is_new: all.is_empty() }
    }

    /// Whether `all` have a [lost part](Kind::is_lost_part).
    pub fn has_lost_part(all: &[StoredResponse]) -> bool {
        all.iter().any(|it| it.kind.is_lost_part(it.outcome, it.detail.unwrap_or_default().day.0))
    }

    pub fn archived(late: &Late) -> Self {
        let &Late { is_reversed, approval, cap_day, leaving, .. } = late;
        Self {
            is_reversed,
            original: approval.map(|it| it.kind),
            approval,
            whole: approval.map_or(0, |it| it.amount),
            day: Day(cap_day),
            leaving: (leaving > 0).then_some(leaving),
            is_new: false,
        }
    }

    /// What the reversals that came first leave of a new request.
    pub fn left_of(&self, kind: Kind, amount: u64) -> u64 {
        self.leaving.filter(|_| kind.is_debit()).map_or(amount, |leaving| amount.min(leaving))
    }

    /// The hold that the approval has posted money for, and what is left of that money.
    pub fn capture(&self) -> Option<(RequestId, Capture)> {
        let Approval { kind, amount, hold } = self.approval.filter(|it| it.kind.captures())?;
        (hold != RequestId::default()).then_some((hold, Capture { amount, is_refund: !kind.is_debit() }))
    }
}
