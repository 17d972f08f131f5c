//! The table's part in a batch, and in its runs of authorizations.
//!
//! All IDs of a batch are searched for at once, so that their cache misses overlap. One that was absent then is still new when its
//! turn comes, unless it is among those that have been [added since](Lately).

use std::ops::Range;

use types::{AccountId, HashKey, HashUse, Kind, RequestId};

use super::buckets::Spot;
use super::streams::Stream;
use super::tables::KeyHash;
use super::{IdempotencyTable, RequestKey, StoredResponse};
use crate::region::{BATCH, Picked};

/// One value for each command of a batch.
type Column<T> = [T; BATCH];

/// The IDs of a batch.
pub struct Ids {
    pub count: usize,
    pub halves: [Column<u64>; 2],
    hashes: Column<u64>,
    spots: Column<Spot>,
    /// Whether it was timely, and surely not in the table.
    are_new: Column<bool>,
}

impl Ids {
    pub fn new() -> Self {
        Self { count: 0, halves: [[0; _]; _], hashes: [0; _], spots: [Spot::NONE; _], are_new: [false; _] }
    }

    #[inline(always)]
    pub fn key(&self, account: u64, index: usize) -> RequestKey {
        let id = u128::from(self.halves[1][index]) << 64 | u128::from(self.halves[0][index]);
        RequestKey::hashed(AccountId(account), RequestId(id), self.hashes[index])
    }

    /// If so, a search for a first answer is most likely in vain.
    pub fn was_new(&self, index: usize) -> bool {
        self.are_new[index]
    }

    #[inline(always)]
    fn hash(&self, index: usize) -> KeyHash {
        KeyHash::of(self.hashes[index])
    }
}

/// A bit is set for each key that has been added since the latest search of a batch. Many share one.
pub struct Lately([u32; Self::WORDS]);

impl Lately {
    /// About one key in 500 is then taken for an earlier one of its batch.
    const WORDS: usize = 8 * BATCH;
    pub const NONE: Self = Self([0; _]);

    /// Returns whether it surely was not there.
    #[inline(always)]
    pub fn add(&mut self, hash: KeyHash) -> bool {
        let (word, bit) = (&mut self.0[(hash.0 >> 5) as usize % Self::WORDS], 1 << (hash.0 % 32));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

impl IdempotencyTable {
    /// Searches for the `ids` of these `accounts`, and brings into the cache what finding or adding them takes.
    #[inline(never)]
    pub fn look_up(&mut self, hash_key: &HashKey, accounts: &Column<u64>, ids: &mut Ids, now_millis: u64) {
        let [low, high] = &ids.halves;
        hash_key.hash_columns(HashUse::Table, [accounts, low, high], &mut ids.hashes[..ids.count]);
        let (count, usual) = (ids.count.min(BATCH), self.usual_millis(now_millis));
        self.lately = Lately::NONE;
        for index in 0..count {
            let key = ids.key(0, index);
            ids.spots[index] = self.buckets.spot_of(&key);
            ids.are_new[index] = usual.contains(&key.id.millis());
        }
        let mut doubtful = Picked::default();
        for index in 0..count {
            doubtful.push_if(self.buckets.may_have(ids.spots[index], ids.hash(index)), index);
        }
        for index in doubtful.iter() {
            ids.are_new[index] &=
                self.buckets.visit(ids.spots[index], ids.hash(index), |block| self.pages.prefetch(block));
        }
    }

    /// The Unix milliseconds of the IDs that a run may have. Nothing that an entry does can make the table forget any of them.
    fn usual_millis(&self, now_millis: u64) -> Range<u64> {
        let timely = self.streams.timely(now_millis);
        let oldest = now_millis.saturating_sub(self.retry_window_millis).max(self.horizon_millis());
        let usual =
            oldest.max(*timely.start())..(now_millis + RequestId::MOST_MILLIS_AHEAD).min(*timely.end());
        if self.holes.meets(&usual) { 0..0 } else { usual }
    }

    /// How many IDs a run may have, so that they all fit as things are.
    #[inline(always)]
    pub fn space_for_run(&self) -> usize {
        let bytes = self.pages.space_in(Stream::TIMELY);
        self.buckets.space_for_ids().min(bytes / StoredResponse::space_for(Kind::AUTHORIZE))
    }

    /// Whether this one is surely new. It says so only once.
    #[inline(always)]
    pub fn claim_in_run(&mut self, ids: &Ids, index: usize) -> bool {
        ids.are_new[index] && self.lately.add(ids.hash(index))
    }

    /// Remembers the `response` to each command of a `run`.
    #[inline(always)]
    pub fn remember_run(&mut self, ids: &Ids, run: Range<usize>, response: impl Fn(usize) -> StoredResponse) {
        if !run.is_empty() {
            let blocks = &mut self.run_blocks;
            self.pages.append_run(run.clone(), response, blocks);
            self.buckets.insert_run(&ids.spots[run.clone()], &ids.hashes[run.clone()], &blocks[run.clone()]);
            self.gauge.count_ids(run.len());
        }
    }
}
