//! Finding the rows of earlier files in the ledger's history, since the `fingerprints` have only a sample of them.
//!
//! What counts as a repeat is the same as there. A posting's ID tells which row it was, and which rows were next to it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use client::feed::Change;
use types::{AccountId, EncodedAnnotations, Kind, Outcome, RequestId, RowId, UnixTime};
use xxhash_rust::xxh3::xxh3_128;

use super::fingerprints::{RUN_ROWS, SHORT_FILE_ROWS, hash_of};
use super::marker::Marker;
use super::rows::without_leading_zeros;
use super::{Row, RowType};
use crate::bulk::Line;

const SERIALS: u64 = RowId::SERIALS;

/// Stands for all that a row and its posting have in common.
type Key = u64;

#[derive(Clone, Copy)]
struct Sought {
    line: Line,
    key: Key,
    is_unique: bool,
}

/// A file's rows, and the postings of other files that are like them.
pub struct Repeats {
    digest: u128,
    /// One for each row.
    rows: Vec<Option<Sought>>,
    keys: HashSet<Key>,
    accounts: BTreeSet<AccountId>,
    /// By the time and the serial number in their IDs.
    postings: HashMap<(u64, u64), Key>,
    reversed: HashSet<(u64, u64)>,
    /// When [that marker](Marker::of_first_long_file) was written, if history has shown it.
    pub first_long_file: Option<UnixTime>,
}

impl Repeats {
    /// For the file with this `digest`.
    pub fn new(digest: u128) -> Self {
        let (rows, keys, accounts, postings, reversed) = Default::default();
        Self { digest, rows, keys, accounts, postings, reversed, first_long_file: None }
    }

    /// Takes the file's next row, which is `None` if it cannot be posted. A row that ends a hold is left to the `completions`.
    pub fn add(&mut self, line: Line, row: Option<(&Row, AccountId)>) {
        let row = row.filter(|(row, _)| row.hold.is_none() || row.row_type == RowType::Partial);
        let sought = row.map(|(row, account)| {
            let key = key_of(account, row.amount, row.tag(), row.hold, &row.annotations);
            self.keys.insert(key);
            self.accounts.insert(account);
            Sought { line, key, is_unique: row.hashes.is_unique }
        });
        self.rows.push(sought);
    }

    /// Whether no row is to be looked for.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Those that the rows are for.
    pub fn accounts(&self) -> Vec<AccountId> {
        self.accounts.iter().copied().collect()
    }

    /// Takes a change from the history. They may come in any order, and more than once.
    pub fn see(&mut self, change: &Change) {
        if (change.kind, change.outcome) == (Kind::LINK_CARD, Outcome::OK)
            && change.account == Marker::of_first_long_file().0.key()
        {
            self.first_long_file = Some(change.time);
        }
        let is_posting = matches!(change.kind, Kind::POST | Kind::POST_PART | Kind::POST_REFUND);
        if change.outcome != Outcome::OK || !(is_posting || change.kind == Kind::REVERSE) {
            return;
        }
        let Some(RowId { serial, tag }) = RowId::of(change.id) else { return };
        let key =
            key_of(change.account, change.amount.cast_unsigned(), tag, change.hold, &change.annotations);
        if !is_posting {
            self.reversed.insert((change.id.millis(), serial));
        } else if self.keys.contains(&key) && !self.is_own(serial, key) {
            self.postings.insert((change.id.millis(), serial), key);
        }
    }

    /// An accepted loss can leave rows of a file that does not seem to have been begun.
    fn is_own(&self, serial: u64, key: Key) -> bool {
        let index = serial.wrapping_sub(RowId::new(self.digest, 0, 0).serial) % SERIALS;
        self.rows.iter().skip(index as usize).step_by(SERIALS as usize).flatten().any(|row| row.key == key)
    }

    /// The rows that another file has posted, by their indexes.
    pub fn repeated(mut self) -> BTreeMap<u64, Line> {
        self.postings.retain(|name, _| !self.reversed.contains(name));
        let run_from = |&(millis, serial): &(u64, u64)| {
            run_of(|offset| self.postings.get(&(millis, (serial + offset as u64) % SERIALS)).copied())
        };
        let runs: HashSet<_> = self.postings.keys().filter_map(run_from).collect();
        let keys: HashSet<_> = self.postings.values().collect();
        let is_short = self.rows.len() as u64 <= SHORT_FILE_ROWS;
        let begins_run = |first: usize| {
            run_of(|offset| Some(self.rows.get(first + offset)?.as_ref()?.key))
                .is_some_and(|run| runs.contains(&run))
        };
        let repeated = self.rows.iter().enumerate().filter_map(|(index, &row)| {
            let Sought { line, is_unique, .. } = row.filter(|row| keys.contains(&row.key))?;
            let is_in_run = (index.saturating_sub(RUN_ROWS - 1)..=index).any(begins_run);
            (is_unique || is_short || is_in_run).then_some((index as u64, line))
        });
        repeated.collect()
    }
}

/// The keys of a run of rows, if each has one.
fn run_of(key_at: impl Fn(usize) -> Option<Key>) -> Option<Vec<Key>> {
    (0..RUN_ROWS).map(key_at).collect()
}

/// The tag is short, so the references that the history has in full are compared too.
fn key_of(
    account: AccountId,
    amount: u64,
    tag: u32,
    hold: Option<RequestId>,
    annotations: &EncodedAnnotations,
) -> Key {
    let retrieval_number = xxh3_128(without_leading_zeros(annotations.get().retrieval_number.as_bytes()));
    let words = [account.0.into(), amount.into(), tag.into(), hold.unwrap_or_default().0, retrieval_number];
    hash_of("posting", &words) as Key
}
