//! Finds stored responses: one hash table for each range of ID time.
//!
//! Almost every request has an ID made just now, so the one or two tables in use stay in the cache, and the
//! horizon frees a whole table at a time.
//!
//! A table takes a segment at least, and a gateway whose clock is fast would open one for every bucket of
//! the next minute. So a bucket gets its table only when it has enough IDs, and until then they are *strays*
//! in one shared tree. That depends on how many IDs it has and not on their order, as a loader needs.

use crate::types::{AccountId, Budgets, HashKey, Malformed, RequestId};

use crate::ledger::array::Array;
use crate::ledger::index::{Index, KeyHash, Table, Vacancy, power_of_two_within};
use std::collections::BTreeMap;

/// What a segment is charged besides its cells: its header, its places in a directory, and a bucket's own
/// bookkeeping, since at a low rate each bucket has just one segment.
const SEGMENT_OVERHEAD: usize = 160;
/// What a stray is charged, in a tree whose nodes are half full.
const STRAY_BYTES: usize = 56;
/// A bucket may have one stray for this many cells of a segment, so they always cost less than its table.
const CELLS_PER_STRAY: usize = 16;
/// Strays are on the heap, and the pool of segments never gives memory back. So beyond this part of the
/// budget they are forgotten as soon as they may be.
const STRAYS_PART_OF_BUDGET: usize = 8;
const LEAST_CELLS: usize = 16;
const LEAST_SEGMENTS: usize = 8;
const RECENT: usize = 256;

/// The name of a request, with its hash. An original and its reversal have the same.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestKey {
    pub account: AccountId,
    pub id: RequestId,
    hash: KeyHash,
}

impl RequestKey {
    pub fn new(hash_key: &HashKey, account: AccountId, id: RequestId) -> Self {
        let words = [account.0, id.0 as u64, (id.0 >> 64) as u64];
        Self { account, id, hash: KeyHash::of(hash_key, words) }
    }
}

/// A time in milliseconds, less its last bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Bucket(u64);

/// A key whose bucket has no table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Stray {
    bucket: Bucket,
    hash: KeyHash,
    offset: usize,
}

impl Stray {
    /// Sorts before all of the bucket's strays, and after those of earlier buckets.
    fn start_of(bucket: Bucket) -> Self {
        Self { bucket, hash: KeyHash::MIN, offset: 0 }
    }
}

/// What it takes to add a key.
#[derive(Clone, Copy)]
pub struct Need {
    bytes: usize,
    /// As in [`crate::ledger::index::Growth`].
    pub is_lopsided: bool,
}

pub struct Buckets {
    budget: usize,
    strays: BTreeMap<Stray, ()>,
    /// How many each bucket has, if any.
    stray_counts: BTreeMap<Bucket, usize>,
    strays_in_bucket: usize,
    index: Index,
    segment_bytes: usize,
    width_bits: u32,
    tables: Array<Table>,
    vacant: Vec<usize>,
    /// Each bucket's place in `tables`.
    places: BTreeMap<Bucket, usize>,
    /// The same for the buckets that were last written to, without a walk through the tree.
    recent: [Option<(Bucket, usize)>; RECENT],
    count: u64,
}

impl Buckets {
    /// The smallest budget that works.
    pub const LEAST_BYTES: usize = LEAST_SEGMENTS * (LEAST_CELLS * size_of::<u64>() + SEGMENT_OVERHEAD);

    pub fn new(budget: usize, offset_limit: usize, window_millis: usize) -> Self {
        let segment_cells = power_of_two_within(budget / 2048, LEAST_CELLS, 512);
        let segment_bytes = segment_cells * size_of::<u64>() + SEGMENT_OVERHEAD;
        let segments = budget / segment_bytes;
        let most_segments = (segments + 1) * Budgets::MOST_GROWTH as usize;
        // Narrow buckets stay in the cache and follow the horizon closely, but each takes a segment at least.
        let buckets_in_window = (segments / 4).clamp(4, 8192);
        Self {
            budget,
            strays: BTreeMap::new(),
            stray_counts: BTreeMap::new(),
            strays_in_bucket: segment_cells / CELLS_PER_STRAY,
            index: Index::new(most_segments, segment_cells, offset_limit),
            segment_bytes,
            width_bits: (window_millis / buckets_in_window).min(1 << 32).next_power_of_two().ilog2(),
            tables: Array::new(usize::MAX),
            vacant: Default::default(),
            places: BTreeMap::new(),
            recent: [None; RECENT],
            count: 0,
        }
    }

    pub fn set_budget(&mut self, budget: usize) {
        self.budget = budget;
    }

    pub fn used_bytes(&self) -> u64 {
        (self.index.used_segments() * self.segment_bytes + self.strays.len() * STRAY_BYTES) as u64
    }

    /// The first millisecond of the bucket after that of `millis`.
    pub fn end_of(&self, millis: u64) -> u64 {
        (self.bucket_of(millis).0 + 1) << self.width_bits
    }

    /// A millisecond of the oldest bucket.
    pub fn oldest(&self) -> Option<u64> {
        let firsts =
            [self.places.keys().next().copied(), self.strays.keys().next().map(|stray| stray.bucket)];
        firsts.into_iter().flatten().min().map(|bucket| bucket.0 << self.width_bits)
    }

    /// If there are more strays than there should be: a millisecond of the oldest bucket.
    pub fn surplus(&self) -> Option<u64> {
        self.oldest().filter(|_| self.strays.len() * STRAY_BYTES > self.budget / STRAYS_PART_OF_BUDGET)
    }

    fn bucket_of(&self, millis: u64) -> Bucket {
        Bucket(millis >> self.width_bits)
    }

    fn recent_place(&self, bucket: Bucket) -> Option<usize> {
        self.recent[bucket.0 as usize % RECENT]
            .filter(|&(recent, _)| recent == bucket)
            .map(|(_, place)| place)
    }

    fn place_of(&self, key: &RequestKey) -> Option<usize> {
        let bucket = self.bucket_of(key.id.millis());
        self.recent_place(bucket).or_else(|| self.places.get(&bucket).copied())
    }

    /// The strays of the key's bucket.
    fn strays_beside(&self, key: &RequestKey) -> impl Iterator<Item = &Stray> {
        let bucket = self.bucket_of(key.id.millis());
        self.strays
            .range(Stray::start_of(bucket)..)
            .map(|(stray, ())| stray)
            .take_while(move |stray| stray.bucket == bucket)
    }

    /// Shows `visit` the offset of every stored response that may have this key. Returns where one more can go, if that
    /// takes no memory.
    pub fn visit_candidates(&self, key: &RequestKey, mut visit: impl FnMut(usize)) -> Option<Vacancy> {
        let Some(place) = self.place_of(key) else {
            self.strays_beside(key)
                .filter(|stray| stray.hash == key.hash)
                .for_each(|stray| visit(stray.offset));
            return None;
        };
        let visit_all = |offset| {
            visit(offset);
            false
        };
        let vacancy = self.index.search(&self.tables[place], key.hash, visit_all).err()?;
        self.index.can_fill(vacancy).then_some(vacancy)
    }

    /// Inserts a key where its search ended.
    pub fn fill(&mut self, vacancy: Vacancy, key: &RequestKey, offset: usize) {
        self.index.fill(vacancy, key.hash, offset);
        self.count += 1;
    }

    /// What inserting the key would take. `None` if nothing makes space for it.
    pub fn need(&self, key: &RequestKey) -> Option<Need> {
        let Some(place) = self.place_of(key) else {
            let strays = self.strays_beside(key).count();
            let bytes = if strays < self.strays_in_bucket {
                STRAY_BYTES
            } else {
                self.segment_bytes - strays * STRAY_BYTES
            };
            return Some(Need { bytes, is_lopsided: false });
        };
        let growth = self.index.growth(&self.tables[place], key.hash)?;
        Some(Need { bytes: growth.segments * self.segment_bytes, is_lopsided: growth.is_lopsided })
    }

    pub fn has_space_for(&self, need: Need) -> bool {
        self.used_bytes() as usize + need.bytes <= self.budget
    }

    /// There must be space for the key's [`Self::need`].
    pub fn insert(&mut self, key: &RequestKey, offset: usize) {
        let bucket = self.bucket_of(key.id.millis());
        self.count += 1;
        let place = match self.place_of(key) {
            Some(place) => place,
            None if self.strays_beside(key).count() == self.strays_in_bucket => self.open_table(bucket),
            None => {
                self.strays.insert(Stray { bucket, hash: key.hash, offset }, ());
                self.stray_counts.insert(bucket, self.stray_counts.get(&bucket).map_or(1, |count| count + 1));
                return;
            }
        };
        self.recent[bucket.0 as usize % RECENT] = Some((bucket, place));
        self.index.insert(self.tables.edit(place), key.hash, offset);
    }

    /// Moves the bucket's strays into a new table, and returns its place.
    fn open_table(&mut self, bucket: Bucket) -> usize {
        let mut table = self.index.new_table();
        let of_bucket = Stray::start_of(bucket)..Stray::start_of(Bucket(bucket.0 + 1));
        for (stray, ()) in self.strays.extract_if(of_bucket, |_, _| true) {
            self.index.insert(&mut table, stray.hash, stray.offset);
        }
        self.stray_counts.remove(&bucket);
        let place = self.vacant.pop().unwrap_or(self.tables.len());
        self.tables.grow_to(place + 1);
        *self.tables.edit(place) = table;
        self.places.insert(bucket, place);
        place
    }

    /// Takes a key from a checkpoint, with its stored response's offset.
    pub fn load(&mut self, key: RequestKey, offset: usize) -> Result<(), Malformed> {
        if let Some(vacancy) = self.visit_candidates(&key, |_| ()) {
            self.fill(vacancy, &key, offset);
        } else if self.need(&key).is_some_and(|need| self.has_space_for(need)) {
            self.insert(&key, offset);
        } else {
            return Err(Malformed("the checkpoint's IDs do not fit in id_memory"));
        }
        Ok(())
    }

    /// Drops every bucket that ends by `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        let first_kept = self.bucket_of(millis);
        for (bucket, place) in self.places.extract_if(..first_kept, |_, _| true) {
            self.recent[bucket.0 as usize % RECENT].take_if(|(recent, _)| *recent == bucket);
            let table = std::mem::take(self.tables.edit(place));
            self.count -= self.index.recycle(table);
            self.vacant.push(place);
        }
        self.count -= self.strays.extract_if(..Stray::start_of(first_kept), |_, _| true).count() as u64;
        self.stray_counts.extract_if(..first_kept, |_, _| true).for_each(drop);
    }
}
