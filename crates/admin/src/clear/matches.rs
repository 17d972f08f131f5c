//! Which row each posting of a 0200, a 0220 or a capture stands for.
//!
//! Several rows can seem to be one posting: two equal refunds of a purchase, or two purchases with one retrieval or trace
//! number. But it has moved the money of only one. So the first row takes it, and says so in the ledger's history, where
//! later files look. That *receipt* is a `close_hold` which names the posting, under an ID like the row's. A posting is no
//! hold, so it is declined and changes nothing. A `marker` would do as well, but would take an account's memory for good.

use std::collections::{BTreeMap, BTreeSet};

use archive::Purchase;
use client::feed::Change;
use edge::Order;
use types::{AccountId, Instruction, Kind, Outcome, RequestId, RowId};

use super::completions::Suspect;

/// The posting that a row has taken.
#[derive(Clone, Copy, Debug)]
pub struct Match {
    account: AccountId,
    posting: RequestId,
    row_id: RowId,
}

impl Match {
    /// It may be sent any number of times.
    pub fn receipt(self, millis: u64) -> Order {
        Order::instruct(self.account, self.row_id.at(millis), Instruction::CloseHold(self.posting))
    }
}

/// A hold that a final row is to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HoldLeft {
    pub account: AccountId,
    pub id: RequestId,
    /// Whether a card network's message has quoted it, and history lacks its own 0100, which may yet come.
    pub is_awaited: bool,
}

/// Those of one file.
#[derive(Debug, Default)]
pub struct Matches {
    /// By the rows' indexes.
    by_row: BTreeMap<u64, Match>,
    rows: BTreeMap<(AccountId, RequestId), u64>,
    /// The rows of the batches that are done, of which only receipts tell.
    done_rows: BTreeSet<RowId>,
    /// The others that have been looked up.
    open_rows: BTreeSet<RowId>,
    /// See [`Self::note_holds_left`].
    holds_left: BTreeMap<u64, BTreeSet<HoldLeft>>,
}

impl Matches {
    pub fn of_row(&self, index: u64) -> Option<Match> {
        self.by_row.get(&index).copied()
    }

    /// Notes the holds that a final `row` is to end, and that its own request cannot. A capture leaves the rest of its hold, or all
    /// of it if it is declined, and a hold may have been placed after the posting that the row has taken. Or the row may name a
    /// lost copy of the 0100 of its `purchase`, or an increment whose name the hold no longer has.
    pub fn note_holds_left(&mut self, row: &Suspect, purchase: &Purchase, changes: &[Change]) {
        let taken = self.of_row(row.index).map(|it| it.posting);
        let quotes_its_hold = |it: &&Change| match it.kind {
            // A row that names a capture may be that of one shipment of several.
            Kind::CAPTURE if it.outcome == Outcome::OK => {
                Some(it.id) == taken && (it.hold == Some(row.names[0]) || !it.id.has_name_of(row.names[1]))
            }
            Kind::CAPTURE => it.id == row.names[1],
            Kind::INCREASE_HOLD | Kind::OVERRULE_HOLD => it.id == row.names[0] && it.hold != Some(it.id),
            _ => false,
        };
        let since_taken = changes.iter().skip_while(|it| Some(it.id) != taken);
        let is_its_hold =
            |it: &&Change| it.kind.opens_hold() && it.outcome == Outcome::OK && it.id == row.names[0];
        let holds = changes.iter().filter(quotes_its_hold).chain(since_taken.filter(is_its_hold));
        // The row of a sale has the fields of an 0100 too, and a terminal may use a trace number again.
        let is_lost = !changes.iter().any(|it| {
            row.names.contains(&it.id) || it.id.has_name_of(row.names[1]) && row.names[1] != row.names[0]
        });
        let is_its_copy = |it: &&Change| {
            is_lost
                && it.kind.opens_hold()
                && it.outcome == Outcome::OK
                && it.id.has_name_of(row.names[0])
                && it.amount.cast_unsigned() == row.amount
                && purchase.has(it)
        };
        for change in holds.chain(changes.iter().filter(is_its_copy)) {
            let Some(id) = change.hold else { continue };
            // The ledger takes no ID from the future, and a message may quote any time.
            let is_awaited = id.has_whole_second()
                && id.millis() <= change.id.millis()
                && !changes.iter().any(|it| it.id == id && it.kind.opens_hold());
            self.holds_left.entry(row.index).or_default().insert(HoldLeft {
                account: row.account,
                id,
                is_awaited,
            });
        }
    }

    pub fn holds_left_by(&self, index: u64) -> impl Iterator<Item = HoldLeft> {
        self.holds_left.get(&index).into_iter().flatten().copied()
    }

    /// Lets a resumed run come to the same end as the first.
    pub fn note_done_rows(&mut self, rows: impl Iterator<Item = RowId>) {
        self.done_rows.extend(rows);
    }

    pub fn note_open_row(&mut self, row: &Suspect) {
        self.open_rows.insert(row.row_id);
    }

    /// Whether the `posting` is another row of this file. A run that had not stopped would have posted both.
    pub fn is_another_row(&self, row: &Suspect, posting: RequestId) -> bool {
        RowId::of(posting).is_some_and(|it| {
            it != row.row_id && (self.done_rows.contains(&it) || self.open_rows.contains(&it))
        })
    }

    /// Whether another row of this file has taken the `posting`.
    pub fn is_of_another_row(&self, row: &Suspect, posting: RequestId, changes: &[Change]) -> bool {
        self.rows.get(&(row.account, posting)).is_some_and(|&index| index != row.index)
            || first_receipt(posting, changes)
                .is_some_and(|it| it != row.row_id && self.done_rows.contains(&it))
    }

    /// Gives the `row` one of the `postings` that no other has, by this file or by the receipts among its account's `changes`.
    /// False if there is none.
    pub fn take(
        &mut self,
        row: &Suspect,
        postings: impl Iterator<Item = RequestId>,
        changes: &[Change],
    ) -> bool {
        let is_free = |&posting: &RequestId| {
            !self.is_of_another_row(row, posting, changes)
                && first_receipt(posting, changes).is_none_or(|taker| taker == row.row_id)
        };
        let own = self.of_row(row.index).map(|it| it.posting);
        let is_new = |&posting: &RequestId| (first_receipt(posting, changes).is_none(), Some(posting) != own);
        let Some(posting) = postings.filter(is_free).min_by_key(is_new) else { return false };
        let &Suspect { index, account, row_id, .. } = row;
        if let Some(before) = self.by_row.insert(index, Match { account, posting, row_id }) {
            self.rows.remove(&(before.account, before.posting));
        }
        self.rows.insert((account, posting), index);
        true
    }
}

/// Whether the `posting` is no row, and no earlier file has taken it for one, by the `changes` of its account.
pub fn lacks_a_row(posting: RequestId, changes: &[Change]) -> bool {
    RowId::of(posting).is_none() && first_receipt(posting, changes).is_none()
}

/// The row that has taken the `posting`, by the `changes` of its account.
///
/// Two files that run at once may both leave a receipt. The first counts, and the other file sees it when it is checked again.
fn first_receipt(posting: RequestId, changes: &[Change]) -> Option<RowId> {
    let about_it = changes.iter().filter(|it| (it.kind, it.hold) == (Kind::CLOSE_HOLD, Some(posting)));
    about_it.map(|it| it.id).find_map(RowId::of)
}
