//! Finds stored responses: one hash table for each range of ID time.
//!
//! Almost every request has an ID made just now, so the one or two tables in use stay in the cache, and the
//! horizon frees a whole table at a time.
//!
//! A table takes a segment at least, and a gateway whose clock is fast would open one for every bucket of
//! the next minute. So a bucket gets its table only when it has enough IDs, and until then they are *strays*
//! in one shared tree. That depends on how many IDs it has and not on their order, as a loader needs.

use types::cache::Address;
use types::{AccountId, Budgets, HashKey, Malformed, RequestId};

use crate::index::{Index, KeyHash, Table, Vacancy, power_of_two_within};
use crate::region::prefetch_batch;
use crate::undo::{Array, Map, UndoStep, Value};
use crate::{Memory, OutOfMemory};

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
    #[inline]
    pub fn hashed(account: AccountId, id: RequestId, hash: u64) -> Self {
        Self { account, id, hash: KeyHash::from_even(hash) }
    }

    #[inline]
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
    /// As in [`crate::index::Growth`].
    pub is_lopsided: bool,
}

impl std::iter::Sum for Need {
    fn sum<I: Iterator<Item = Self>>(needs: I) -> Self {
        let none = Self { bytes: 0, is_lopsided: false };
        needs.fold(none, |sum, need| Self {
            bytes: sum.bytes + need.bytes,
            is_lopsided: sum.is_lopsided || need.is_lopsided,
        })
    }
}

pub struct Buckets {
    budget: usize,
    strays: Map<Stray, ()>,
    /// How many each bucket has, if any.
    stray_counts: Map<Bucket, usize>,
    strays_in_bucket: usize,
    index: Index,
    segment_bytes: usize,
    width_bits: u32,
    tables: Array<Vec<Table>>,
    vacant: Value<Vec<usize>>,
    /// Each bucket's place in `tables`.
    places: Map<Bucket, usize>,
    /// The same for the buckets that were last written to, without a walk through the tree.
    recent: [Option<(Bucket, usize)>; RECENT],
    count: Value<u64>,
}

impl Buckets {
    /// The smallest budget that works.
    pub const LEAST_BYTES: usize = LEAST_SEGMENTS * (LEAST_CELLS * size_of::<u64>() + SEGMENT_OVERHEAD);

    pub fn new(
        budget: usize,
        offset_limit: usize,
        window_millis: usize,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        let segment_cells = power_of_two_within(budget / 2048, LEAST_CELLS, 512);
        let segment_bytes = segment_cells * size_of::<u64>() + SEGMENT_OVERHEAD;
        let segments = budget / segment_bytes;
        let most_segments = (segments + 1) * Budgets::MOST_GROWTH as usize;
        // Narrow buckets stay in the cache and follow the horizon closely, but each takes a segment at least.
        let buckets_in_window = (segments / 4).clamp(4, 8192);
        Ok(Self {
            budget,
            strays: Map::new(),
            stray_counts: Map::new(),
            strays_in_bucket: segment_cells / CELLS_PER_STRAY,
            index: Index::new(most_segments, segment_cells, offset_limit, memory)?,
            segment_bytes,
            width_bits: (window_millis / buckets_in_window).min(1 << 32).next_power_of_two().ilog2(),
            tables: Array::new(Vec::new()),
            vacant: Value::default(),
            places: Map::new(),
            recent: [None; RECENT],
            count: Value::new(0),
        })
    }

    pub fn set_budget(&mut self, budget: usize) {
        self.budget = budget;
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self {
            strays,
            stray_counts,
            index,
            tables,
            vacant,
            places,
            recent,
            count,
            budget: _,
            strays_in_bucket: _,
            segment_bytes: _,
            width_bits: _,
        } = self;
        strays.undo_step(undo_step);
        stray_counts.undo_step(undo_step);
        index.undo_step(undo_step);
        tables.undo_step(undo_step);
        vacant.undo_step(undo_step);
        places.undo_step(undo_step);
        count.undo_step(undo_step);
        if undo_step == UndoStep::Undo {
            *recent = [None; RECENT];
        }
    }

    pub fn count(&self) -> u64 {
        *self.count
    }

    pub fn used_bytes(&self) -> u64 {
        (self.index.used_segments() * self.segment_bytes + self.strays.len() * STRAY_BYTES) as u64
    }

    pub fn budget(&self) -> usize {
        self.budget
    }

    /// What the buckets take that have `millis` or a later time.
    pub fn bytes_from(&self, millis: u64) -> usize {
        let kept = self.bucket_of(millis)..;
        let segments: usize =
            self.places.range(kept.clone()).map(|(_, &place)| self.tables[place].segments()).sum();
        let strays: usize = self.stray_counts.range(kept).map(|(_, count)| count).sum();
        segments * self.segment_bytes + strays * STRAY_BYTES
    }

    /// The first millisecond of the bucket of `millis`.
    pub fn start_of(&self, millis: u64) -> u64 {
        self.bucket_of(millis).0 << self.width_bits
    }

    /// Has about this much memory warmed.
    pub fn expect(&mut self, bytes: usize) {
        self.index.expect(bytes / self.segment_bytes);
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

    #[inline]
    fn bucket_of(&self, millis: u64) -> Bucket {
        Bucket(millis >> self.width_bits)
    }

    #[inline]
    fn recent_place(&self, bucket: Bucket) -> Option<usize> {
        self.recent[bucket.0 as usize % RECENT]
            .filter(|&(recent, _)| recent == bucket)
            .map(|(_, place)| place)
    }

    #[inline]
    fn place_of(&self, key: &RequestKey) -> Option<usize> {
        let bucket = self.bucket_of(key.id.millis());
        self.recent_place(bucket).or_else(|| self.places.get(&bucket).copied())
    }

    /// The strays of the key's bucket.
    #[cold]
    fn strays_beside(&self, key: &RequestKey) -> impl Iterator<Item = &Stray> {
        let bucket = self.bucket_of(key.id.millis());
        self.strays
            .range(Stray::start_of(bucket)..)
            .map(|(stray, ())| stray)
            .take_while(move |stray| stray.bucket == bucket)
    }

    /// Where the search for a key starts, if its bucket is a recent one.
    #[inline]
    pub fn address_of(&self, key: &RequestKey) -> Address {
        let place = self.recent_place(self.bucket_of(key.id.millis()));
        place.map_or_else(Address::default, |place| self.index.address_of(&self.tables[place], key.hash))
    }

    /// Shows `visit` the offset of every stored response that may have this key. Returns where one more can go, if that
    /// takes no memory.
    #[inline]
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
    #[inline]
    pub fn fill(&mut self, vacancy: Vacancy, key: &RequestKey, offset: usize) {
        self.index.fill(vacancy, key.hash, offset);
        *self.count += 1;
    }

    /// What inserting the key would take. `None` if nothing makes space for it.
    #[inline]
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

    #[inline]
    pub fn has_space_for(&self, need: Need) -> bool {
        self.used_bytes() as usize + need.bytes <= self.budget
    }

    /// There must be space for the key's [`Self::need`].
    #[inline]
    pub fn insert(&mut self, key: &RequestKey, offset: usize) {
        let bucket = self.bucket_of(key.id.millis());
        *self.count += 1;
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
    #[cold]
    fn open_table(&mut self, bucket: Bucket) -> usize {
        let mut table = self.index.new_table();
        let of_bucket = Stray::start_of(bucket)..Stray::start_of(Bucket(bucket.0 + 1));
        for (stray, ()) in self.strays.extract(of_bucket) {
            self.index.insert(&mut table, stray.hash, stray.offset);
        }
        self.stray_counts.remove(bucket);
        let place = self.vacant.pop().unwrap_or(self.tables.len());
        self.tables.grow_to(place + 1);
        *self.tables.edit(place) = table;
        self.places.insert(bucket, place);
        place
    }

    /// Takes a batch of keys from a checkpoint, each with its stored response's offset.
    pub fn load(&mut self, batch: &mut Vec<(RequestKey, usize)>) -> Result<(), Malformed> {
        prefetch_batch(&*batch, |(key, _)| self.address_of(key));
        for (key, offset) in batch.drain(..) {
            if let Some(vacancy) = self.visit_candidates(&key, |_| ()) {
                self.fill(vacancy, &key, offset);
            } else if self.need(&key).is_some_and(|need| self.has_space_for(need)) {
                self.insert(&key, offset);
            } else {
                return Err(Malformed("the checkpoint's IDs do not fit in id_memory"));
            }
        }
        Ok(())
    }

    /// Drops every bucket that ends by `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        let first_kept = self.bucket_of(millis);
        for (bucket, place) in self.places.extract(..first_kept) {
            self.recent[bucket.0 as usize % RECENT].take_if(|(recent, _)| *recent == bucket);
            let table = std::mem::take(self.tables.edit(place));
            *self.count -= self.index.recycle(table);
            self.vacant.push(place);
        }
        *self.count -= self.strays.extract(..Stray::start_of(first_kept)).count() as u64;
        self.stray_counts.extract(..first_kept).for_each(drop);
    }
}
