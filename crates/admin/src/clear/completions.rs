//! Finding the rows whose money has moved already, by a 0200, a 0220, a capture or an earlier file.
//!
//! The ledger forgets a hold that has ended, and cannot tell one that was posted from one that expired. So unless a row's hold is
//! still open and untouched, the `history` of its account decides. Where that is not to be had, the row is not posted.

use std::collections::{BTreeMap, BTreeSet};

use archive::{Posted, Purchase, Span};
use client::feed::Change;
use types::{AccountId, CheckedRow, FollowUp, Kind, Outcome, RequestId, RowId, Slot, Statement};

use super::history::Since;
use super::matches::{Matches, lacks_a_row};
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
#[derive(Clone, Debug)]
pub struct Suspect {
    /// How many rows come before it.
    pub index: u64,
    pub row_id: RowId,
    pub account: AccountId,
    /// The ID of the hold that it names, and the ID that a 0200 with the same fields has. The third is that under which an earlier
    /// release posted the 0220 of a declined 0200.
    pub names: [RequestId; 3],
    row_type: RowType,
    pub amount: u64,
    pub retrieval_number: Box<str>,
    /// Statements do not list pending refunds. If they add up to enough, its own may be among them.
    may_be_pending: bool,
}

impl Suspect {
    /// `None` unless the row names a hold that the account's `statement` does not show as open and untouched.
    pub fn of(
        digest: u128,
        index: u64,
        row: &Row,
        account: AccountId,
        statement: &Statement,
    ) -> Option<Self> {
        let is_untouched = statement.holds.iter().any(|open| Some(open.id) == row.hold && open.captured == 0);
        // A refund that names its purchase leaves that hold untouched.
        let is_refund = row.row_type == RowType::Refund;
        let may_be_pending = is_refund && (is_untouched || statement.pending_refunds >= row.amount);
        let suspect = Self::regardless(digest, index, row, account).filter(|_| is_refund || !is_untouched)?;
        Some(Self { may_be_pending, ..suspect })
    }

    /// `None` only if the row names no hold. `digest` is that of its file.
    pub fn regardless(digest: u128, index: u64, row: &Row, account: AccountId) -> Option<Self> {
        let (&Row { row_type, amount, .. }, hold) = (row, row.hold?);
        let names = [hold, row.financial_id.unwrap_or(hold), row.former_id.unwrap_or(hold)];
        let row_id = RowId::new(digest, index, row.tag());
        let retrieval_number = row.annotations.get().retrieval_number.into();
        Some(Self {
            index,
            row_id,
            account,
            names,
            row_type,
            amount,
            retrieval_number,
            may_be_pending: false,
        })
    }

    /// Takes the posting that is surely its own, if there is one. Such rows come before those that are linked by less.
    pub fn take_quoted(&self, changes: &[Change], matches: &mut Matches) {
        self.take_one_of(
            &self.postings_of(&Purchase::quoting(self.names, changes), changes),
            changes,
            matches,
        );
    }

    /// The time from which history must be known. A message that the `changes` do not have may be a repeat, a day after its original.
    fn first_millis(&self, changes: &[Change]) -> u64 {
        let [name, ..] = self.names;
        let may_be_repeat = name.has_whole_second() && !changes.iter().any(|it| self.names.contains(&it.id));
        name.millis().saturating_sub(if may_be_repeat { FollowUp::FAR_REPEAT_MILLIS } else { 0 })
    }

    /// Whether the `changes` have its authorization, and nothing had overtaken that. One from before a gap shows nothing.
    fn begins_among(&self, changes: &[Change], since: Since) -> bool {
        let mut own = changes.iter().filter(|it| self.names.contains(&it.id) && since.includes(it.time));
        own.any(|it| it.kind.opens_hold() && it.outcome != Outcome::ALREADY_REVERSED)
    }

    /// What `changes` of its account say, in the feed's order. They are whole only `since` some time.
    pub fn judge(&self, changes: &[Change], since: Since, matches: &mut Matches) -> Option<Completion> {
        let purchase = self.purchase(Span::Near, changes);
        let found = self.find(&purchase, changes, since, matches);
        if self.row_type == RowType::Purchase {
            matches.note_holds_left(self, &purchase, changes);
        }
        found
    }

    fn find(
        &self,
        purchase: &Purchase,
        changes: &[Change],
        since: Since,
        matches: &mut Matches,
    ) -> Option<Completion> {
        let postings = self.candidates(purchase, changes, matches);
        if self.take_one_of(&postings, changes, matches) {
            Some(Completion::Same)
        } else if self.may_be_among(&postings) {
            Some(Completion::Disputed)
        } else if let Some(found) = self.judge_far_repeats(changes, matches) {
            Some(found)
        } else if self.has_unquoting_completion(purchase, changes, matches) {
            Some(Completion::Disputed)
        } else if since.covers(self.first_millis(changes)) || self.begins_among(changes, since) {
            let is_quotable = |it: &Change| {
                matches!(it.kind, Kind::INCREASE_HOLD | Kind::OVERRULE_HOLD) && purchase.has(it)
            };
            changes.iter().any(is_quotable).then_some(Completion::OtherNames)
        } else {
            Some(if self.may_be_pending { Completion::LeftToLedger } else { Completion::Unchecked })
        }
    }

    /// A repeat may be days later than its original. But a terminal may use a trace number again within that time, so only
    /// the retrieval number makes sure that such a posting is this row's.
    fn judge_far_repeats(&self, changes: &[Change], matches: &mut Matches) -> Option<Completion> {
        let mut postings = self.candidates(&self.purchase(Span::Far, changes), changes, matches);
        let has_its_number = |it: &Posted| {
            Purchase::quoting([it.id], changes).has_number(&self.retrieval_number, changes) == Some(true)
        };
        // Many a card pays one price at one terminal every day, and the purchase of the day before has had its own row.
        postings.retain(|it| {
            (it.amount == self.amount.into() && lacks_a_row(it.id, changes)) || has_its_number(it)
        });
        let sure: Vec<_> = postings.iter().copied().filter(has_its_number).collect();
        if self.take_one_of(&sure, changes, matches) {
            return Some(Completion::Same);
        }
        self.may_be_among(&postings).then_some(Completion::Disputed)
    }

    /// Whether a later posting has its amount and its retrieval number, but neither a hold nor a row of its own. That may be its
    /// completion, which found no hold to end, or another sale of a terminal that uses one number again. If the row
    /// names what never arrived, that may have been an increment, so a posting with an earlier hold counts too.
    fn has_unquoting_completion(&self, purchase: &Purchase, changes: &[Change], matches: &Matches) -> bool {
        let mut numbers = purchase.numbers(changes);
        numbers.extend(Purchase::significant(&self.retrieval_number));
        let is_like_it = |change: &&Change| {
            change.posted_change != 0
                && change.id.millis() >= self.names[0].millis()
                && Purchase::number_of(change).is_some_and(|number| numbers.contains(number))
        };
        let alike: BTreeSet<_> = changes.iter().filter(is_like_it).map(|it| it.id).collect();
        let is_lost =
            self.names[0].has_whole_second() && !changes.iter().any(|it| self.names.contains(&it.id));
        let has_hold = |posting: RequestId| {
            let theirs = Purchase::quoting([posting], changes);
            let may_have_increased = |hold: &Change| is_lost && hold.id.millis() <= self.names[0].millis();
            changes.iter().any(|it| it.kind.opens_hold() && theirs.has(it) && !may_have_increased(it))
        };
        // The last three each take a pass over the changes, so they come after all that is cheap.
        self.postings_of(&Purchase::quoting(alike.iter().copied(), changes), changes).iter().any(|it| {
            alike.contains(&it.id)
                && self.is_same_and_final(it)
                && !matches.is_of_another_row(self, it.id, changes)
                && lacks_a_row(it.id, changes)
                && !has_hold(it.id)
        })
    }

    fn purchase(&self, span: Span, changes: &[Change]) -> Purchase {
        Purchase::named(&self.names, &self.retrieval_number, span, changes)
    }

    fn postings_of(&self, purchase: &Purchase, changes: &[Change]) -> Vec<Posted> {
        purchase.postings(changes, self.row_type == RowType::Refund)
    }

    /// The postings of `purchase`, but for this file's other rows, and those that only a number links to it, and that have a row of their own in this file.
    fn candidates(&self, purchase: &Purchase, changes: &[Change], matches: &Matches) -> Vec<Posted> {
        let quoted = self.postings_of(&Purchase::quoting(self.names, changes), changes);
        let mut postings = self.postings_of(purchase, changes);
        postings.retain(|it| !matches.is_another_row(self, it.id));
        postings.retain(|it| {
            quoted.iter().any(|own| own.id == it.id) || !matches.is_of_another_row(self, it.id, changes)
        });
        postings
    }

    /// Whether one of the `postings` is this very row, and no other's.
    fn take_one_of(&self, postings: &[Posted], changes: &[Change], matches: &mut Matches) -> bool {
        // A capture leaves the rest of its hold, as a `partial` row does.
        let is_its_capture = |posting: &Posted| {
            (self.row_type, posting.amount) == (RowType::Partial, self.amount.into())
                && changes.iter().any(|it| (it.id, it.kind) == (posting.id, Kind::CAPTURE))
        };
        let same = postings
            .iter()
            .filter(|it| RowId::of(it.id).is_none() && (self.is_same_and_final(it) || is_its_capture(it)));
        matches.take(self, same.map(|it| it.id), changes)
    }

    fn is_same_and_final(&self, posting: &Posted) -> bool {
        posting.amount == self.amount.into() && posting.is_final && self.row_type != RowType::Partial
    }

    fn may_be_among(&self, postings: &[Posted]) -> bool {
        let (by_files, by_others): (Vec<&Posted>, Vec<_>) =
            postings.iter().partition(|it| RowId::of(it.id).is_some());
        by_files.iter().any(|it| self.is_same_and_final(it))
            || by_others.iter().any(|it| it.is_final || it.amount == self.amount.into())
            || by_others.iter().map(|it| it.amount).sum::<i128>() == self.amount.into()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use client::feed::FeedPosition;
    use types::{Annotations, EncodedAnnotations};

    use super::*;

    const HOLD: RequestId = RequestId(1);
    /// What five seconds add to an ID.
    const LATER: u128 = 5_000 << 80;
    const FINANCIAL: RequestId = RequestId(2);

    pub fn change(kind: Kind, id: u128, hold: Option<RequestId>, posted_change: i64) -> Change {
        Change {
            terms: 0,
            cap_day: 0,
            detail: None,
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

    fn suspect(row_type: RowType) -> Suspect {
        Suspect {
            index: 0,
            row_id: RowId::new(0, 0, 0),
            retrieval_number: "".into(),
            account: AccountId(1),
            names: [HOLD, FINANCIAL, FINANCIAL],
            row_type,
            amount: 46,
            may_be_pending: false,
        }
    }

    /// What it takes to judge one row beside so many other `purchases`, each of which has a change of these `kinds`.
    fn comparisons(purchases: u64, kinds: &[Kind]) -> u64 {
        let mut changes = Vec::new();
        for (purchase, &kind) in (1..=purchases).flat_map(|it| kinds.iter().map(move |kind| (it, kind))) {
            let (slot, number) = (changes.len() as u64 + 1, purchase.to_string());
            let annotations = Annotations { retrieval_number: &number, ..Annotations::default() };
            let posted = if kind == Kind::POST { -46 } else { 0 };
            changes.push(Change {
                position: FeedPosition::start_of(Slot(slot)),
                annotations: EncodedAnnotations::new(&annotations),
                ..change(kind, LATER + 16 * u128::from(slot), None, posted)
            });
        }
        let before = Purchase::comparisons();
        assert_eq!(suspect(RowType::Purchase).judge(&changes, Since::EVER, &mut Matches::default()), None);
        Purchase::comparisons() - before
    }

    #[test]
    fn an_authorization_from_before_a_gap_does_not_show_that_nothing_has_been_posted() {
        let time = types::UnixTime(1 << 60);
        let changes = [Change { time, ..change(Kind::PLACE_HOLD, HOLD.0, Some(HOLD), 0) }];
        let judge = |since| suspect(RowType::Purchase).judge(&changes, Since(since), &mut Matches::default());
        assert_eq!([time, types::UnixTime(time.0 + 1)].map(judge), [None, Some(Completion::Unchecked)]);
    }

    #[test]
    fn a_row_knows_the_advice_that_an_earlier_release_posted_under_an_id_of_its_own() {
        let text = "account,amount,sent_at,trace\n1,46,0102030405,7";
        let mut rows = crate::clear::Rows::new(text.as_bytes(), None, types::UnixTime(1 << 60)).unwrap();
        rows.advance().unwrap();
        let suspect = Suspect::regardless(0, 0, &rows.row().unwrap(), AccountId(1)).unwrap();
        let name = xxhash_rust::xxh3::xxh3_128(b"022000000700000000000");
        let advice = change(Kind::POST, RequestId::new(suspect.names[0].millis(), name).0, None, -46);
        assert_eq!(suspect.judge(&[advice], Since::EVER, &mut Matches::default()), Some(Completion::Same));
    }

    #[test]
    fn the_row_of_a_hold_is_not_taken_for_an_earlier_sale_with_its_trace_number() {
        let names = [HOLD, FINANCIAL, FINANCIAL].map(|it| RequestId(it.0 + LATER));
        let changes = [
            change(Kind::AUTHORIZE, FINANCIAL.0, None, -46),
            change(Kind::PLACE_HOLD, names[0].0, Some(names[0]), 0),
        ];
        let row = Suspect { names, ..suspect(RowType::Purchase) };
        assert_eq!(row.judge(&changes, Since::EVER, &mut Matches::default()), None);
    }

    #[test]
    fn a_row_takes_no_pass_for_each_posting_with_a_retrieval_number() {
        assert!(comparisons(400, &[Kind::POST]) <= 2 * comparisons(200, &[Kind::POST]));
    }

    #[test]
    fn a_row_takes_no_pass_for_each_hold_that_a_completion_has_ended() {
        let kinds = [Kind::PLACE_HOLD, Kind::END_PURCHASE];
        assert!(comparisons(400, &kinds) <= 2 * comparisons(200, &kinds));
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
            let suspect = suspect(row_type);
            assert_eq!(
                suspect.judge(&changes, Since::EVER, &mut Matches::default()),
                expected,
                "{row_type:?} after {changes:?}"
            );
            assert_eq!(
                suspect.judge(&[], Since::NEVER, &mut Matches::default()),
                Some(Completion::Unchecked)
            );
        }
    }
}
