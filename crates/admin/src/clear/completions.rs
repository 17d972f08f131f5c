//! Finding the rows whose money has moved already, by a 0200, a 0220, a capture or an earlier file.
//!
//! The ledger forgets a hold that has ended, and cannot tell one that was posted from one that expired. So unless a row's hold is
//! still open and untouched, the `history` of its account decides. Where that is not to be had, the row is not posted.

use std::collections::BTreeMap;

use archive::{Posted, Purchase};
use client::feed::Change;
use types::{AccountId, CheckedRow, Kind, RequestId, RowId, Slot, Statement};

use super::{Row, RowType};

/// What stands in the way of a row, or makes its request differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    /// Its very amount has been posted.
    Same,
    /// Something has been posted that may be this row, or a part of it.
    Disputed,
    /// The history does not reach back to its authorization.
    Unchecked,
    /// Likewise, but the account's statement does not rule out that the ledger can tell.
    LeftToLedger,
    /// Nothing has been posted, but a completion may yet come that quotes an increment or an advice.
    OtherNames,
}

impl Completion {
    /// Whether the row is not to be posted.
    pub fn holds_back(self) -> bool {
        !matches!(self, Self::LeftToLedger | Self::OtherNames)
    }

    /// What the request of the row says. One that is held back may still be sent, for the answer that an earlier run got.
    pub fn amend(self, checked: CheckedRow) -> CheckedRow {
        match self {
            Self::Same | Self::Disputed | Self::Unchecked => CheckedRow { files_before: Slot(0), ..checked },
            Self::LeftToLedger => CheckedRow { completions_before: Slot(0), ..checked },
            Self::OtherNames => CheckedRow { has_other_names: true, ..checked },
        }
    }
}

/// Rows by their indexes in the file.
pub type Completions = BTreeMap<u64, Completion>;

/// A row whose authorization may have been completed.
#[derive(Clone, Copy, Debug)]
pub struct Suspect {
    /// How many rows come before it.
    pub index: u64,
    pub account: AccountId,
    /// The ID of the hold that it names, and the ID that a 0200 with the same fields has.
    pub names: [RequestId; 2],
    row_type: RowType,
    amount: u64,
    /// Statements do not list pending refunds. If they add up to enough, its own may be among them.
    may_be_pending: bool,
}

impl Suspect {
    /// `None` unless the row names a hold that the account's `statement` does not show as open and untouched.
    pub fn of(index: u64, row: &Row, account: AccountId, statement: &Statement) -> Option<Self> {
        let is_untouched = statement.holds.iter().any(|open| Some(open.id) == row.hold && open.captured == 0);
        // A refund that names its purchase leaves that hold untouched.
        let is_refund = row.row_type == RowType::Refund;
        let may_be_pending = is_refund && (is_untouched || statement.pending_refunds >= row.amount);
        let suspect = Self::regardless(index, row, account).filter(|_| is_refund || !is_untouched)?;
        Some(Self { may_be_pending, ..suspect })
    }

    /// `None` only if the row names no hold.
    pub fn regardless(index: u64, row: &Row, account: AccountId) -> Option<Self> {
        let (&Row { row_type, amount, .. }, hold) = (row, row.hold?);
        let names = [hold, row.financial_id.unwrap_or(hold)];
        Some(Self { index, account, names, row_type, amount, may_be_pending: false })
    }

    /// What `changes` of its account say, in the feed's order. They are all since its authorization, if that `is_covered`.
    pub fn judge(&self, changes: &[Change], is_covered: bool) -> Option<Completion> {
        let purchase = Purchase::named(&self.names, changes);
        let postings = purchase.postings(changes, self.row_type == RowType::Refund);
        let (by_files, by_others): (Vec<_>, Vec<_>) =
            postings.into_iter().partition(|it| RowId::of(it.id).is_some());
        let is_same = |it: &Posted| it.amount == self.amount.into();
        let is_same_and_final = |it: &Posted| is_same(it) && it.is_final && self.row_type != RowType::Partial;
        let sum: i128 = by_others.iter().map(|it| it.amount).sum();
        if by_others.iter().any(is_same_and_final) {
            Some(Completion::Same)
        } else if by_files.iter().any(is_same_and_final)
            || by_others.iter().any(|it| it.is_final || is_same(it))
            || sum == self.amount.into()
        {
            Some(Completion::Disputed)
        } else if is_covered || changes.iter().any(|it| self.names.contains(&it.id) && it.kind.opens_hold()) {
            let is_quotable = |it: &Change| {
                matches!(it.kind, Kind::INCREASE_HOLD | Kind::OVERRULE_HOLD) && purchase.has(it)
            };
            changes.iter().any(is_quotable).then_some(Completion::OtherNames)
        } else {
            Some(if self.may_be_pending { Completion::LeftToLedger } else { Completion::Unchecked })
        }
    }
}

#[cfg(test)]
mod tests {
    use client::feed::FeedPosition;
    use types::Outcome;

    use super::*;

    const HOLD: RequestId = RequestId(1);
    /// What five seconds add to an ID.
    const LATER: u128 = 5_000 << 80;
    const FINANCIAL: RequestId = RequestId(2);

    fn change(kind: Kind, id: u128, hold: Option<RequestId>, posted_change: i64) -> Change {
        Change {
            terms: 0,
            cap_day: 0,
            position: FeedPosition::start_of(Slot(1)),
            time: Default::default(),
            account: AccountId(1),
            id: RequestId(id),
            kind,
            outcome: Outcome::OK,
            amount: posted_change.abs(),
            available_change: 0,
            posted_change,
            arrears_change: 0,
            balance: 0,
            hold,
            annotations: Default::default(),
        }
    }

    #[test]
    fn a_row_is_held_back_if_its_money_has_moved_or_may_have() {
        use Completion::{Disputed, Same};
        use RowType::{Partial, Purchase, Refund};
        let post = |amount| change(Kind::POST, 7, Some(HOLD), amount);
        let part = |amount| change(Kind::POST_PART, 8, Some(HOLD), amount);
        let advice = change(Kind::FORCE_HOLD, 9, Some(HOLD), 0);
        for (row_type, changes, expected) in [
            (Purchase, vec![], None),
            (Purchase, vec![post(-46)], Some(Same)),
            (Purchase, vec![change(Kind::AUTHORIZE, FINANCIAL.0, None, -46)], Some(Same)),
            (Purchase, vec![advice, change(Kind::POST, 7, Some(RequestId(9)), -46)], Some(Same)),
            (Purchase, vec![change(Kind::POST, 7, Some(RequestId(9)), -46)], None),
            (Purchase, vec![post(-46), change(Kind::REVERSE, 7, None, 46)], None),
            (Purchase, vec![change(Kind::AUTHORIZE, FINANCIAL.0 + LATER, None, -46)], Some(Same)),
            (Purchase, vec![change(Kind::POST, 7, Some(RequestId(HOLD.0 + LATER)), -46)], Some(Same)),
            (
                Purchase,
                vec![
                    change(Kind::PLACE_HOLD, HOLD.0, None, 0),
                    change(Kind::AUTHORIZE, HOLD.0 + LATER, None, -46),
                ],
                None,
            ),
            (Purchase, vec![post(-40)], Some(Disputed)),
            (Purchase, vec![part(-20)], None),
            (Partial, vec![part(-46)], Some(Disputed)),
            (Refund, vec![post(-46)], None),
            (Refund, vec![change(Kind::POST_REFUND, 7, Some(HOLD), 46)], Some(Same)),
        ] {
            let names = [HOLD, FINANCIAL];
            let suspect = Suspect {
                index: 0,
                account: AccountId(1),
                names,
                row_type,
                amount: 46,
                may_be_pending: false,
            };
            assert_eq!(suspect.judge(&changes, true), expected, "{row_type:?} after {changes:?}");
            assert_eq!(suspect.judge(&[], false), Some(Completion::Unchecked));
        }
    }
}
