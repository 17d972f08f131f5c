//! Whether a cluster of release 0.1 has cards. Its key then has to [prove itself](client::KeyFit::Unproven), as it left no fingerprint.
//!
//! That release kept its notes about clearing files as cards too, with any number in the place of the account. Most of those
//! numbers are hashes or times, and so name no account. The small ones are under IDs that follow from another note.

use std::collections::{HashMap, HashSet};

use xxhash_rust::xxh3::xxh3_128;

/// More rows than this are taken for cards, so that a large cluster need not be read to its end.
const MOST_NOTES: usize = 1 << 20;

/// What the shards have, which are shown to it in any order.
#[derive(Debug, Default)]
pub(crate) struct Census {
    /// By ID, the account of each card or note.
    rows: HashMap<u128, u64>,
    accounts: Vec<u64>,
}

impl Census {
    pub fn count(&mut self, shard: &legacy::Ledger) {
        self.rows.extend(shard.cards().take(MOST_NOTES + 1).map(|it| (it.id, it.account)));
        if !self.is_settled() {
            self.accounts.extend(shard.accounts().map(|it| it.number));
        }
    }

    /// Whether no further shard can change the answer.
    pub fn is_settled(&self) -> bool {
        self.rows.len() > MOST_NOTES
    }

    pub fn has_cards(mut self) -> bool {
        if self.is_settled() {
            return true;
        }
        self.accounts.sort_unstable();
        let (linked, notes): (Vec<_>, Vec<_>) =
            self.rows.into_iter().partition(|(_, account)| self.accounts.binary_search(account).is_ok());
        let mut cards: HashSet<_> = linked.into_iter().map(|(id, _)| id).collect();
        let mut small_notes = notes.into_iter().flat_map(|(id, value)| small_notes_after(id, value));
        while !cards.is_empty()
            && let Some(id) = small_notes.next()
        {
            cards.remove(&id);
        }
        !cards.is_empty()
    }
}

/// The IDs of the parts of a file's name, if `value` stands for a file, and of the sets of a batch's rows, if `id` is a batch's.
fn small_notes_after(id: u128, value: u64) -> impl Iterator<Item = u128> {
    let name = (0..8).map(move |index| format!("clearing part of name {value:016x} {index}"));
    let set = move |set| (0..16).map(move |index| format!("clearing {set} {id:032x} {index}"));
    name.chain(["left out", "completed", "declined"].into_iter().flat_map(set))
        .map(|it| xxh3_128(it.as_bytes()))
}
