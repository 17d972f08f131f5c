//! The rows that share a marker, and what the ledger keeps about them.
//!
//! Every run must come to the same end for each row, since a row that one run reports as declined will be posted from
//! another file. The ledger sees to that for the rows that it is sent, by their IDs. A row with an unknown card is never sent,
//! nor is one whose purchase has been completed, and either can change at any time. So the run that claims the batch also notes which rows are left out.

use std::collections::BTreeSet;

use anyhow::ensure;
use types::{AccountId, CheckedRow, Outcome, RequestId, RowId};
use xxhash_rust::xxh3::xxh3_128;

use super::completions::{Completion, Completions};
use super::marker::{Marker, Markers};
use super::poster::Item;
use super::report::{DECLINED_BEFORE, DISPUTED, DONE_BEFORE, Entry, POSTED_BEFORE, UNCHECKED};
use super::row_set::RowSet;
use super::rows::Terms;
use super::{Flaw, Poster, Row, RowType, now};
use crate::bulk::Line;

/// The names of a batch's sets of rows.
const LEFT_OUT: &str = "left out";
const COMPLETED: &str = "completed";
const DECLINED: &str = "declined";
/// The marker's value has the time in so many low bits, and above them the mask of the rows that are left out.
const TIME_BITS: u32 = 48;

pub struct Batch {
    pub digest: u128,
    /// Whether an earlier version began the file, under the digest of its text.
    pub has_text_digest: bool,
    /// How many rows come before it.
    pub first_row: u64,
    pub rows: Vec<(Line, Result<Row, Flaw>)>,
    /// What this run has found about its rows.
    pub completions: Completions,
    /// How far it has searched for that.
    pub checked: CheckedRow,
    /// The rows, by their indexes in the file, whose holds are expected to have ended.
    pub without_holds: BTreeSet<u64>,
}

/// Where a batch stands.
pub enum Stage {
    /// Each row has had its answer. The entries are the report's, if `is_reported`.
    Done { entries: Vec<Entry>, is_reported: bool },
    /// Some of its rows may have been sent.
    Open { claim: Box<Claim>, markers: Vec<Marker> },
}

/// What every run does with an open batch.
#[derive(Default)]
pub struct Claim {
    /// That of its markers, once it stands.
    value: u64,
    millis: u64,
    left_out: RowSet,
    /// Those of them whose money has moved already.
    completed: RowSet,
    /// Those of which an accepted loss has left no word whether they were left out.
    unsure: RowSet,
    accounts: Vec<Option<AccountId>>,
}

impl Batch {
    pub fn marker(&self) -> Marker {
        Marker::of_batch(self.digest, self.first_row)
    }

    /// Every version must agree on this.
    pub fn id(&self, millis: u64, index: usize) -> RequestId {
        let place = self.first_row + index as u64;
        if self.has_text_digest {
            let name = [self.digest, place.into()].map(u128::to_le_bytes);
            return RequestId::new(millis, xxh3_128(name.as_flattened()));
        }
        RowId::new(self.digest, place, self.rows[index].1.as_ref().map_or(0, Row::tag)).at(millis)
    }

    /// What their receipts would say of the rows that can have one.
    pub fn rows_with_holds(&self) -> impl Iterator<Item = RowId> {
        let rows = (self.first_row..)
            .zip(&self.rows)
            .filter_map(|(index, (_, row))| Some((index, row.as_ref().ok()?)));
        rows.filter(|(_, row)| row.hold.is_some())
            .map(|(index, row)| RowId::new(self.digest, index, row.tag()))
    }

    /// Claims it for the present time, unless some run has.
    pub fn begin(&self, reported: Option<Vec<Entry>>, poster: &mut Poster) -> anyhow::Result<Stage> {
        let standing = poster.standing_of(self)?;
        if let Some(marked) = standing.marked.filter(|marked| marked.is_done) {
            return self.recall(millis_in(marked.value), reported, poster);
        }
        let own = self.own_claim(poster.accounts_of(self)?);
        let (batch, ledger) = (self.marker(), &mut poster.sender);
        let value = standing.claim(u64::from(own.left_out.mask()) << TIME_BITS | own.millis, ledger)?;
        if !standing.has_copies {
            own.completed.claim(mask_in(value), batch, COMPLETED, ledger)?;
            own.left_out.claim(mask_in(value), batch, LEFT_OUT, ledger)?;
        }
        let markers = standing.claim_copies(value, ledger)?;
        let mut claim = self.read_claim(value, own.accounts, ledger)?;
        // The run that claimed it may have found a card that was linked just after we looked.
        if claim.left_out != own.left_out {
            claim.accounts = poster.accounts_of(self)?;
        }
        Ok(Stage::Open { claim: claim.into(), markers })
    }

    /// The claim that stands, whose marker has this `value`.
    fn read_claim(
        &self,
        value: u64,
        accounts: Vec<Option<AccountId>>,
        ledger: &mut impl Markers,
    ) -> anyhow::Result<Claim> {
        let (batch, mask) = (self.marker(), mask_in(value));
        // A batch has declined rows and is open if an accepted loss has undone some of it.
        let left_out = RowSet::read(batch, DECLINED, ledger)?;
        let mut claim = Claim { value, millis: millis_in(value), left_out, accounts, ..Claim::default() };
        if mask != 0 {
            claim.left_out = left_out.with(RowSet::read(batch, LEFT_OUT, ledger)?);
            claim.completed = RowSet::read(batch, COMPLETED, ledger)?;
            claim.unsure = RowSet::missing(mask, batch, LEFT_OUT, ledger)?;
        }
        Ok(claim)
    }

    /// What this run would claim.
    fn own_claim(&self, accounts: Vec<Option<AccountId>>) -> Claim {
        let (unknown, indexes) = (self.unknown_cards(&accounts), 0..self.rows.len());
        Claim {
            value: 0,
            millis: now().millis(),
            left_out: RowSet::of(
                indexes.clone().map(|it| unknown.contains(it) || self.completion(it).is_some()),
            ),
            completed: RowSet::of(indexes.map(|it| self.completion(it) == Some(Completion::Same))),
            unsure: RowSet::default(),
            accounts,
        }
    }

    fn completion(&self, index: usize) -> Option<Completion> {
        self.completions.get(&(self.first_row + index as u64)).copied().filter(|found| found.holds_back())
    }

    /// What would become of its rows. It changes nothing.
    pub fn rehearse(&self, poster: &mut Poster) -> anyhow::Result<Vec<Entry>> {
        let (standing, accounts) = (poster.standing_of(self)?, poster.accounts_of(self)?);
        let (batch, ledger) = (self.marker(), &mut poster.sender);
        let claim = match standing.marked {
            None => self.own_claim(accounts),
            Some(marked) if marked.is_done => {
                return Ok(self.done_entries(millis_in(marked.value), RowSet::read(batch, DECLINED, ledger)?));
            }
            Some(marked) => self.read_claim(marked.value, accounts, ledger)?,
        };
        self.decide(&claim, |items| poster.rehearse(items))
    }

    /// `None` if another file has posted rows since this one was checked.
    pub fn post(&self, claim: &Claim, poster: &mut Poster) -> anyhow::Result<Option<Vec<Entry>>> {
        let mut has_turn = true;
        let entries =
            self.decide(claim, |items| poster.post(self.digest, items).map(|has_kept| has_turn = has_kept))?;
        let matched = (self.first_row..).zip(&entries).filter(|(_, entry)| entry.result == POSTED_BEFORE);
        let has_turn = has_turn && poster.leave_receipts(matched.map(|(index, _)| index), self.checked)?;
        if has_turn {
            let posted =
                (self.first_row..).zip(&entries).filter(|(_, it)| !it.is_declined() && !it.is_in_doubt());
            poster.end_holds(posted.map(|(index, _)| index))?;
        }
        Ok(has_turn.then_some(entries))
    }

    /// Fails if an accepted loss has taken its `claim`, since another run would then give the rows other IDs.
    pub fn confirm_claim(&self, claim: &Claim, ledger: &mut impl Markers) -> anyhow::Result<()> {
        let stands = ledger.read(self.marker())?.is_some_and(|marked| marked.value == claim.value);
        ensure!(stands, "a shard has given up some of what this run has done; run this again");
        Ok(())
    }

    /// Writes its `claim` and its `markers` again. An accepted loss may have taken them while this run went on to post rows,
    /// which the next run would then post under other IDs.
    pub fn claim_again(
        &self,
        claim: &Claim,
        markers: &[Marker],
        ledger: &mut impl Markers,
    ) -> anyhow::Result<()> {
        ledger.claim_all(&markers.iter().map(|&marker| (marker, claim.value)).collect::<Vec<_>>())?;
        let known = mask_in(claim.value) & !claim.unsure.mask();
        claim.completed.claim(known, self.marker(), COMPLETED, ledger)?;
        claim.left_out.claim(known, self.marker(), LEFT_OUT, ledger).map(drop)
    }

    /// Notes which of its rows are `declined`, and says whether it may now be finished. After an accepted loss the ledger may
    /// have fewer of them, for good. It then stays open, so that no run calls the others done.
    pub fn note_declines(&self, declined: &RowSet, ledger: &mut impl Markers) -> anyhow::Result<bool> {
        Ok(declined.claim(declined.mask(), self.marker(), DECLINED, ledger)? == *declined)
    }

    /// A report may be of another cluster, or of rows that a restore has lost, so it counts only if the ledger agrees.
    fn recall(
        &self,
        millis: u64,
        reported: Option<Vec<Entry>>,
        poster: &mut Poster,
    ) -> anyhow::Result<Stage> {
        let declined = RowSet::read(self.marker(), DECLINED, &mut poster.sender)?;
        // Earlier versions noted no declines, so the report may know of more.
        let agrees = |(index, entry): (usize, &Entry)| {
            entry.id() == self.id(millis, index)
                && !entry.is_in_doubt()
                && (entry.is_declined() == declined.contains(index)
                    || self.has_text_digest && entry.is_declined())
        };
        Ok(match reported.filter(|entries| entries.iter().enumerate().all(agrees)) {
            Some(entries) => Stage::Done { entries, is_reported: true },
            None => Stage::Done { entries: self.done_entries(millis, declined), is_reported: false },
        })
    }

    /// Not even the declined rows are sent again, since they may have been corrected and posted in another file.
    fn done_entries(&self, millis: u64, declined: RowSet) -> Vec<Entry> {
        let mut entries = self.blank_entries(millis);
        for (index, entry) in entries.iter_mut().enumerate().filter(|(_, entry)| entry.is_in_doubt()) {
            entry.result = if declined.contains(index) { DECLINED_BEFORE } else { DONE_BEFORE }.into();
        }
        entries
    }

    /// The entries that `send` makes of the rows that are not left out. A row whose card has lost its link may have been
    /// posted before that, so it stays in doubt.
    fn decide(
        &self,
        claim: &Claim,
        send: impl FnOnce(Vec<Item>) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Entry>> {
        let (mut entries, mut items) = (self.blank_entries(claim.millis), Vec::new());
        for (index, ((_, row), entry)) in self.rows.iter().zip(&mut entries).enumerate() {
            match (row, claim.accounts[index]) {
                _ if claim.left_out.contains(index) => entry.result = self.why_left_out(index, claim),
                (Ok(row), Some(account)) if !claim.unsure.contains(index) => {
                    entry.account = Some(account.0);
                    let (held_back, index) = (self.completion(index), self.first_row + index as u64);
                    let checked =
                        self.completions.get(&index).map_or(self.checked, |it| it.amend(self.checked));
                    items.push(Item {
                        index,
                        row,
                        account,
                        terms: self.terms_of(index, row),
                        checked,
                        held_back,
                        entry,
                    });
                }
                _ => {}
            }
        }
        send(items)?;
        Ok(entries)
    }

    /// A purchase whose hold was open when the file was checked may have been completed since.
    fn terms_of(&self, index: u64, row: &Row) -> Terms {
        match row.hold {
            _ if self.has_text_digest || row.row_type == RowType::Partial => Terms::Plain,
            None => Terms::Plain,
            Some(_) if row.row_type == RowType::Refund || self.without_holds.contains(&index) => Terms::Final,
            Some(_) => Terms::FinalIfOpen,
        }
    }

    fn why_left_out(&self, index: usize, claim: &Claim) -> String {
        match self.completion(index) {
            Some(Completion::Same) if claim.completed.contains(index) => POSTED_BEFORE.into(),
            _ if claim.accounts[index].is_none() => Outcome::UNKNOWN_CARD.to_string(),
            Some(Completion::Disputed) => DISPUTED.into(),
            Some(Completion::Unchecked) => UNCHECKED.into(),
            _ => DECLINED_BEFORE.into(),
        }
    }

    fn unknown_cards(&self, accounts: &[Option<AccountId>]) -> RowSet {
        RowSet::of(self.rows.iter().zip(accounts).map(|((_, row), account)| row.is_ok() && account.is_none()))
    }

    /// Each well-formed row is in doubt.
    fn blank_entries(&self, millis: u64) -> Vec<Entry> {
        let entry = |(index, (line, row)): (_, &(_, _))| Entry::new(*line, self.id(millis, index), row);
        self.rows.iter().enumerate().map(entry).collect()
    }
}

fn mask_in(value: u64) -> u16 {
    (value >> TIME_BITS) as u16
}

fn millis_in(value: u64) -> u64 {
    value & ((1 << TIME_BITS) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clear::BATCH_ROWS;

    #[test]
    fn ids_and_markers_are_the_same_in_every_version() {
        let batch = Batch {
            digest: 7,
            has_text_digest: true,
            first_row: 2 * BATCH_ROWS as u64,
            rows: Vec::new(),
            completions: Completions::new(),
            checked: CheckedRow::default(),
            without_holds: BTreeSet::new(),
        };
        let names = [batch.id(1, 3).0, batch.marker().0.0, Marker::of_name("monday.csv").0.0];
        assert_eq!(
            names,
            [0x1519baaf461585b056973, 0xeb67370fa92753cb9b52a69a0d671c8, 0x416f059d01c040d822dd1c525d4aa4fe]
        );
    }
}
