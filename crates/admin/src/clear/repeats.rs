//! Finding the rows of earlier files in the ledger's history, since the `fingerprints` have only a sample of them.
//!
//! What counts as a repeat is the same as there. A posting's ID tells which row it was, and which rows were next to it.
//! The IDs of the first release that cleared files tell nothing, so its rows are known only by their retrieval numbers.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use archive::Purchase;
use client::feed::Change;
use types::{AccountId, EncodedAnnotations, Kind, Outcome, RequestId, RowId, Slot, UnixTime};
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
    /// The slot of the backup that the cluster was restored from. Only a restore leads here from such a release.
    pub restored_from: Option<Slot>,
    /// The rows that such a release may have posted, by their keys without a tag.
    untagged: HashMap<Key, (u64, Line)>,
    untagged_postings: HashMap<RequestId, Key>,
    untagged_reversals: HashSet<RequestId>,
    /// When [that marker](Marker::of_first_long_file) was written, if history has shown it.
    pub first_long_file: Option<UnixTime>,
}

impl Repeats {
    /// For the file with this `digest`.
    pub fn new(digest: u128) -> Self {
        let (rows, keys, accounts, postings, reversed) = Default::default();
        let (untagged, untagged_postings, untagged_reversals) = Default::default();
        Self {
            digest,
            rows,
            keys,
            accounts,
            postings,
            reversed,
            restored_from: None,
            untagged,
            untagged_postings,
            untagged_reversals,
            first_long_file: None,
        }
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

    /// Has the row that was added last looked for without its tag too. A note is the operator's word that it is another purchase.
    pub fn add_untagged(&mut self, row: &Row, account: AccountId) {
        let has_number = Purchase::significant(row.annotations.get().retrieval_number).is_some();
        if let Some(Some(sought)) = self.rows.last().filter(|_| has_number && !row.has_own_note) {
            let key = key_of(
                account,
                row.amount,
                tag_of(row.row_type == RowType::Refund),
                row.hold,
                &row.annotations,
            );
            self.untagged.entry(key).or_insert((self.rows.len() as u64 - 1, sought.line));
        }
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
        let Some(RowId { serial, tag }) = RowId::of(change.id) else { return self.see_untagged(change) };
        let key =
            key_of(change.account, change.amount.cast_unsigned(), tag, change.hold, &change.annotations);
        if !is_posting {
            self.reversed.insert((change.id.millis(), serial));
        } else if self.keys.contains(&key) && !self.is_own(serial, key) {
            self.postings.insert((change.id.millis(), serial), key);
        }
    }

    fn see_untagged(&mut self, change: &Change) {
        if change.id.has_whole_second() || self.untagged.is_empty() {
            return;
        }
        let tag = tag_of(change.kind == Kind::POST_REFUND);
        let key =
            key_of(change.account, change.amount.cast_unsigned(), tag, change.hold, &change.annotations);
        if change.kind == Kind::REVERSE {
            self.untagged_reversals.extend(self.accounts.contains(&change.account).then_some(change.id));
        } else if Some(change.position.slot) <= self.restored_from && self.untagged.contains_key(&key) {
            self.untagged_postings.insert(change.id, key);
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
        let untagged = self.untagged_postings.iter().filter(|(id, _)| !self.untagged_reversals.contains(id));
        repeated.chain(untagged.map(|(_, key)| self.untagged[key])).collect()
    }
}

/// Stands in for the tag of a posting that has none.
fn tag_of(is_refund: bool) -> u32 {
    is_refund.into()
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

#[cfg(test)]
mod tests {
    use types::Annotations;

    use super::*;
    use crate::clear::Rows;
    use crate::clear::completions::tests::change;

    fn is_repeated(fields: &str, changes: &[Change]) -> bool {
        let text = format!("account,amount,type,retrieval_number,note\n1,{fields}");
        let mut rows = Rows::new(text.as_bytes(), None, UnixTime(0)).unwrap();
        let (line, row, mut repeats) =
            (rows.advance().unwrap().unwrap(), rows.row().unwrap(), Repeats::new(0));
        repeats.restored_from = Some(Slot(1));
        repeats.add(line, Some((&row, AccountId(1))));
        repeats.add_untagged(&row, AccountId(1));
        changes.iter().for_each(|change| repeats.see(change));
        !repeats.repeated().is_empty()
    }

    #[test]
    fn a_row_that_the_first_release_posted_is_known_by_its_retrieval_number() {
        let annotations =
            EncodedAnnotations::new(&Annotations { retrieval_number: "7", ..Annotations::default() });
        let id = RequestId::new(1_001, 1).0;
        let changes = [
            Change { annotations, ..change(Kind::POST, id, None, -25) },
            change(Kind::REVERSE, id, None, 25),
        ];
        assert!(is_repeated("25,,007,", &changes[..1]));
        assert!(!is_repeated("25,,7,", &changes));
        let position = client::feed::FeedPosition::start_of(Slot(2));
        assert!(
            !is_repeated("25,,7,", &[Change { position, ..changes[0].clone() }]),
            "a gateway's, since the restore"
        );
        for other in ["26,,7,", "25,refund,7,", "25,,8,", "25,,7,again"] {
            assert!(!is_repeated(other, &changes[..1]), "{other}");
        }
    }

    /// It is expected to fail. journal/bugs/postings-from-before-an-upgrade-are-not-known.md says why.
    #[test]
    #[should_panic = "the row is missed"]
    fn a_row_that_the_first_release_posted_is_known_without_a_retrieval_number() {
        let posting = change(Kind::POST, RequestId::new(1_001, 1).0, None, -25);
        assert!(is_repeated("25,,,", &[posting]), "the row is missed");
    }
}
