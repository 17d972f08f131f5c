//! Finds stored responses: one hash table for each range of ID time.
//!
//! Almost every request has an ID made just now, so the one or two tables in use stay in the cache, and the
//! horizon frees a whole table at a time.
//!
//! A table has a least size, and a gateway whose clock is fast would open one for every bucket of the next minute. So a bucket
//! gets its table only when it has enough IDs, and until then they are *strays* in one shared tree.
//!
//! A bucket is charged by how many IDs it has, and not by what its table happens to take. So a ledger that was loaded runs out of
//! space at the same command as one that was there all along.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use types::{AccountId, HashKey, HashUse, RequestId};

use super::pages::Block;
use super::tables::{Home, KeyHash, Table, Tables};
use crate::region::BATCH;
use crate::undo::{Map, Saved, UndoStep, Value};
use crate::{Memory, OutOfMemory};

/// What an ID is charged. It takes 6.1 bytes in a table that is full.
const ID_BYTES: usize = 7;
/// A bucket's first IDs are charged this much more: for the tree while they are strays, and then for the table's least size.
const FIRST_ID_BYTES: usize = 25;
const FIRST_IDS: usize = 24;
/// The first IDs of a retry window's buckets take at most this part of the budget.
const FIRST_IDS_PART_OF_BUDGET: usize = 16;
const FIRST_IDS_PART_OF_SMALL_BUDGET: usize = 5;
/// Strays are on the heap, and the pool of tables never gives memory back. So beyond this part of the
/// budget they are forgotten as soon as they may be.
const STRAYS_PART_OF_BUDGET: usize = 2;
/// What a new table is expected to get follows the last few buckets.
const BUCKETS_IN_AVERAGE: usize = 3;

/// The name of a request, with its hash. An original and its reversal have the same.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestKey {
    pub account: AccountId,
    pub id: RequestId,
    pub(super) hash: KeyHash,
}

impl RequestKey {
    #[inline]
    pub fn new(hash_key: &HashKey, account: AccountId, id: RequestId) -> Self {
        Self::hashed(account, id, hash_key.hash_words(HashUse::Table, Self::words(account, id)))
    }

    #[inline(always)]
    fn words(account: AccountId, id: RequestId) -> [u64; 3] {
        [account.0, id.0 as u64, (id.0 >> 64) as u64]
    }

    /// The same, where that hash is already known.
    #[inline(always)]
    pub fn hashed(account: AccountId, id: RequestId, hash: u64) -> Self {
        Self { account, id, hash: KeyHash::of(hash) }
    }
}

/// A time in milliseconds, less its last bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Bucket(u64);

/// A key whose bucket has no table: its bucket, its hash and its block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Stray(u128);

impl Stray {
    fn new(bucket: Bucket, hash: KeyHash, block: Block) -> Self {
        Self((u128::from(bucket.0) << KeyHash::BITS | u128::from(hash.0)) << u32::BITS | u128::from(block.0))
    }

    /// Sorts before all of the bucket's strays, and after those of earlier buckets.
    fn start_of(bucket: Bucket) -> Self {
        Self::new(bucket, KeyHash(0), Block(0))
    }

    fn all_of(bucket: Bucket) -> std::ops::RangeInclusive<Self> {
        Self::start_of(bucket)..=Self::new(bucket, KeyHash::of(u64::MAX), Block(u32::MAX))
    }
}

/// Where a key can go, for as long as its bucket does not change.
pub struct Vacancy {
    place: usize,
    home: Home,
}

/// Where the search for a key starts: the place of its table, and a line.
#[derive(Clone, Copy)]
pub struct Spot {
    place: usize,
    line: usize,
}

impl Spot {
    /// That of a stray.
    pub const NONE: Self = Self { place: usize::MAX, line: usize::MAX };
}

#[derive(Clone, Copy, Default)]
struct Totals {
    /// The earlier buckets are forgotten.
    first_kept: Bucket,
    ids: usize,
    /// Those that are among the first of their buckets.
    first_ids: usize,
    strays: usize,
}

pub struct Buckets {
    budget: usize,
    width_bits: u32,
    totals: Value<Totals>,
    strays: Map<Stray, ()>,
    /// How many each bucket has, if any.
    stray_counts: Map<Bucket, u8>,
    pool: Tables,
    tables: Vec<Option<(Bucket, Table)>>,
    vacant: Vec<usize>,
    /// Each bucket's place in `tables`. A forgotten one stays for as long as an undo could bring it back.
    places: BTreeMap<Bucket, usize>,
    /// A guess at the same by a bucket's last bits, without a walk through the tree.
    likely_places: Vec<u32>,
    /// For undoing: the table and the line of each insertion, and what was kept as each entry began.
    inserted: Saved<Spot>,
    first_kept_before: VecDeque<Bucket>,
    /// For each entry that can be undone, the tables that its holes have taken out of `places`.
    holed: VecDeque<Vec<(Bucket, usize)>>,
    /// How many IDs have come since a table was opened, and how many usually come between two.
    ids_since_opening: usize,
    usual_ids: usize,
}

impl Buckets {
    /// The smallest budget that works.
    pub const LEAST_BYTES: usize = 2 * FIRST_IDS * (ID_BYTES + FIRST_ID_BYTES);

    pub fn new(
        budget: usize,
        block_limit: usize,
        window_millis: usize,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        // Narrow buckets stay in the cache and follow the horizon closely.
        let within = |part: usize| budget / part / (FIRST_IDS * FIRST_ID_BYTES);
        let in_window = within(FIRST_IDS_PART_OF_BUDGET)
            .clamp(within(FIRST_IDS_PART_OF_SMALL_BUDGET).clamp(8, 128), 8192);
        Ok(Self {
            budget,
            width_bits: (window_millis / in_window).min(1 << 32).next_power_of_two().ilog2(),
            totals: Value::default(),
            strays: Map::new(),
            stray_counts: Map::new(),
            pool: Tables::new(budget, block_limit, memory)?,
            tables: Vec::new(),
            vacant: Vec::new(),
            places: BTreeMap::new(),
            likely_places: vec![0; 2 * in_window.next_power_of_two()],
            inserted: Saved::default(),
            first_kept_before: VecDeque::new(),
            holed: VecDeque::new(),
            ids_since_opening: 0,
            usual_ids: 0,
        })
    }

    pub fn set_budget(&mut self, budget: usize) {
        self.budget = budget;
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        match undo_step {
            UndoStep::Begin => {
                self.first_kept_before.push_back(self.totals.first_kept);
                self.holed.push_back(Vec::new());
            }
            UndoStep::Keep => {
                self.first_kept_before.pop_front();
                self.holed.pop_front().into_iter().flatten().for_each(|(_, place)| self.close_table(place));
            }
            UndoStep::Undo => {
                self.first_kept_before.pop_back();
                self.places.extend(self.holed.pop_back().into_iter().flatten());
            }
        }
        self.totals.undo_step(undo_step);
        self.strays.undo_step(undo_step);
        self.stray_counts.undo_step(undo_step);
        for Spot { place, line } in self.inserted.undo_step(undo_step).into_iter().rev() {
            let (_, table) = self.tables[place].as_mut().expect("a table stays while an undo may need it");
            self.pool.take_back(table, line);
            if table.keys() == 0 {
                self.close_table(place);
            }
        }
        self.close_forgotten_tables();
    }

    pub fn count(&self) -> u64 {
        self.totals.ids as u64
    }

    #[inline(always)]
    pub fn used_bytes(&self) -> usize {
        charge(self.totals.ids, self.totals.first_ids)
    }

    pub fn budget(&self) -> usize {
        self.budget
    }

    /// What the buckets take that end within these milliseconds.
    pub fn bytes_in(&self, millis: Range<u64>) -> usize {
        let (ids, first_ids) = self.ids_in(self.kept_in(millis));
        charge(ids, first_ids)
    }

    fn kept_in(&self, Range { start, end }: Range<u64>) -> Range<Bucket> {
        self.bucket_of(start).max(self.totals.first_kept)..self.bucket_of(end).max(self.totals.first_kept)
    }

    /// How many IDs these buckets have, and how many of those are among their first.
    fn ids_in(&self, buckets: Range<Bucket>) -> (usize, usize) {
        let tables = self.places.range(buckets.clone()).filter_map(|(_, &place)| self.tables[place].as_ref());
        let strays = self.stray_counts.range(buckets).map(|(_, &count)| usize::from(count));
        (tables.map(|(_, table)| table.keys()).chain(strays))
            .fold((0, 0), |(ids, first_ids), count| (ids + count, first_ids + count.min(FIRST_IDS)))
    }

    /// The first millisecond of the bucket of `millis`.
    pub fn start_of(&self, millis: u64) -> u64 {
        self.bucket_of(millis).0 << self.width_bits
    }

    /// Has about this much memory warmed.
    pub fn expect(&mut self, bytes: usize) {
        self.pool.expect(bytes);
    }

    /// The first millisecond of the bucket after that of `millis`.
    pub fn end_of(&self, millis: u64) -> u64 {
        (self.bucket_of(millis).0 + 1) << self.width_bits
    }

    /// A millisecond of the oldest bucket.
    pub fn oldest(&self) -> Option<u64> {
        let with_table = self.places.range(self.totals.first_kept..).next().map(|(bucket, _)| bucket);
        with_table.into_iter().chain(self.stray_counts.keys().next()).min().map(|it| it.0 << self.width_bits)
    }

    /// If there are more strays than there should be: a millisecond of the oldest bucket.
    pub fn surplus(&self) -> Option<u64> {
        let is_too_many = self.totals.strays * charge(1, 1) > self.budget / STRAYS_PART_OF_BUDGET;
        self.oldest().filter(|_| is_too_many)
    }

    #[inline(always)]
    fn bucket_of(&self, millis: u64) -> Bucket {
        Bucket(millis.wrapping_shr(self.width_bits))
    }

    #[inline(always)]
    fn guess_for(&self, bucket: Bucket) -> usize {
        bucket.0 as usize & self.likely_places.len().wrapping_sub(1)
    }

    /// The table of the key's bucket and its place, unless the bucket's IDs are strays.
    #[inline(always)]
    fn table_of(&self, key: &RequestKey) -> Option<(usize, &Table)> {
        let bucket = self.bucket_of(key.id.millis());
        let place = self.likely_places[self.guess_for(bucket)] as usize;
        match self.tables.get(place) {
            Some(Some((found, table))) if *found == bucket => Some((place, table)),
            _ => self.unlikely_table_of(bucket),
        }
    }

    #[cold]
    fn unlikely_table_of(&self, bucket: Bucket) -> Option<(usize, &Table)> {
        let &place = self.places.get(&bucket)?;
        self.tables[place].as_ref().map(|(_, table)| (place, table))
    }

    /// It prefetches what a search reads.
    #[inline(always)]
    pub fn spot_of(&self, key: &RequestKey) -> Spot {
        self.table_of(key)
            .map_or(Spot::NONE, |(place, table)| Spot { place, line: self.pool.line_of(table, key.hash) })
    }

    /// False if the key with this spot has a table, and surely is not in it.
    #[inline(always)]
    pub fn may_have(&self, Spot { place, line }: Spot, hash: KeyHash) -> bool {
        let Some(Some((_, table))) = self.tables.get(place) else { return true };
        self.pool.may_lead_to(table, line, hash)
    }

    /// Shows `visit` each block that may have that key. Returns whether it has a table, and there was none.
    pub fn visit(&self, spot: Spot, hash: KeyHash, mut visit: impl FnMut(Block)) -> bool {
        let Some(Some((_, table))) = self.tables.get(spot.place) else { return false };
        let mut is_absent = true;
        self.pool.visit(table, hash, |block| {
            is_absent = false;
            visit(block);
        });
        is_absent
    }

    /// Adds the keys with these `hashes`, whose buckets have tables. There must be space. If a table has gained a level since
    /// their `spots` were worked out, a few more go into the last one, where a search finds them too.
    #[inline(never)]
    pub fn insert_run(&mut self, spots: &[Spot], hashes: &[u64], blocks: &[Block]) {
        self.count_inserted(spots.len());
        for ((&Spot { place, line }, &hash), &block) in spots.iter().zip(hashes).zip(blocks) {
            self.insert_at(place, Some(self.pool.home_in(line)), KeyHash::of(hash), block);
        }
    }

    #[inline(always)]
    fn count_inserted(&mut self, ids: usize) {
        self.totals.ids += ids;
        self.ids_since_opening += ids;
    }

    /// Where the key can go, if its table surely does not have it, and there is space for it.
    #[inline(always)]
    pub fn vacancy_for_new(&self, key: &RequestKey) -> Option<Vacancy> {
        let (place, table) = self.table_of(key).filter(|_| self.has_space_for(ID_BYTES))?;
        Some(Vacancy { place, home: self.pool.home_for_new(table, key.hash)? })
    }

    /// Every block that may have a stored response with this key, once.
    #[inline]
    pub fn blocks_of(&self, key: &RequestKey) -> Vec<Block> {
        let mut blocks = Vec::new();
        if self.bucket_of(key.id.millis()) < self.totals.first_kept {
            return blocks;
        } else if let Some((_, table)) = self.table_of(key) {
            self.pool.visit(table, key.hash, |block| blocks.push(block));
        } else {
            let with = |block| Stray::new(self.bucket_of(key.id.millis()), key.hash, Block(block));
            blocks
                .extend(self.strays.range(with(0)..=with(u32::MAX)).map(|(stray, ())| Block(stray.0 as u32)));
        }
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }

    /// Whether the key can be added with no thought of forgetting.
    #[inline]
    pub fn takes_at_once(&self, key: &RequestKey) -> bool {
        self.table_of(key).is_some() && self.has_space_for(ID_BYTES)
    }

    /// What the key would be charged.
    pub fn bytes_for(&self, key: &RequestKey) -> usize {
        let is_first = self.table_of(key).is_none() && self.strays_beside(key) < FIRST_IDS;
        charge(1, is_first.into())
    }

    fn strays_beside(&self, key: &RequestKey) -> usize {
        self.stray_counts.get(&self.bucket_of(key.id.millis())).map_or(0, |&count| count.into())
    }

    #[inline(always)]
    pub fn has_space_for(&self, bytes: usize) -> bool {
        self.used_bytes() + bytes <= self.budget
    }

    /// How many more it takes whose buckets have tables.
    #[inline(always)]
    pub fn space_for_ids(&self) -> usize {
        self.budget.saturating_sub(self.used_bytes()) / ID_BYTES
    }

    /// There must be space for the key.
    #[inline(always)]
    pub fn insert(&mut self, vacancy: Option<Vacancy>, key: &RequestKey, block: Block) {
        self.count_inserted(1);
        match vacancy {
            Some(Vacancy { place, home }) => self.insert_at(place, Some(home), key.hash, block),
            None => self.insert_anywhere(&{ *key }, block),
        }
    }

    /// Takes a batch of keys from a checkpoint, each with its stored response's block.
    pub fn load(&mut self, hash_key: &HashKey, batch: &[(AccountId, RequestId, Block)]) {
        let (mut words, mut hashes) = ([[0; BATCH]; 3], [0; BATCH]);
        for (row, (account, id, _)) in batch.iter().enumerate() {
            [words[0][row], words[1][row], words[2][row]] = RequestKey::words(*account, *id);
        }
        hash_key.hash_columns(HashUse::Table, words.each_ref().map(|column| &column[..]), &mut hashes);
        let keys = (batch.iter().zip(&hashes))
            .map(|(&(account, id, block), &hash)| (RequestKey::hashed(account, id, hash), block));
        keys.clone().for_each(|(key, _)| _ = self.spot_of(&key));
        for (key, block) in keys {
            let vacancy = |(place, table)| Vacancy { place, home: self.pool.home(table, key.hash) };
            self.insert(self.table_of(&key).map(vacancy), &key, block);
        }
    }

    #[inline(always)]
    fn insert_at(&mut self, place: usize, home: Option<Home>, hash: KeyHash, block: Block) {
        let (_, table) = self.tables[place].as_mut().expect("a bucket's place has its table");
        let home = home.unwrap_or_else(|| self.pool.home(table, hash));
        let line = self.pool.insert(table, home, hash, block);
        self.inserted.save(|| Spot { place, line });
    }

    #[inline(never)]
    fn insert_anywhere(&mut self, key: &RequestKey, block: Block) {
        if let Some((place, _)) = self.table_of(key) {
            return self.insert_at(place, None, key.hash, block);
        }
        let (bucket, strays) = (self.bucket_of(key.id.millis()), self.strays_beside(key));
        if strays == FIRST_IDS {
            let place = self.open_table(bucket);
            return self.insert_at(place, None, key.hash, block);
        }
        self.strays.insert(Stray::new(bucket, key.hash, block), ());
        self.stray_counts.insert(bucket, strays as u8 + 1);
        self.totals.first_ids += 1;
        self.totals.strays += 1;
    }

    /// Moves the bucket's strays into a new table, and returns its place.
    ///
    /// However the gateways' clocks differ, a bucket gets about as many IDs in the end as come between two openings.
    #[cold]
    fn open_table(&mut self, bucket: Bucket) -> usize {
        let lately = std::mem::take(&mut self.ids_since_opening);
        self.usual_ids = (self.usual_ids * (BUCKETS_IN_AVERAGE - 1) + lately) / BUCKETS_IN_AVERAGE;
        let affordable = (self.budget / 2).saturating_sub(self.pool.unfilled_bytes()) / ID_BYTES;
        let mut table = Table::default();
        self.pool.add_level(&mut table, (self.usual_ids + self.usual_ids / 8).min(affordable));
        let place = self.vacant.pop().unwrap_or(self.tables.len());
        self.tables.resize_with(self.tables.len().max(place + 1), || None);
        self.tables[place] = Some((bucket, table));
        self.places.insert(bucket, place);
        let guess = self.guess_for(bucket);
        self.likely_places[guess] = place as u32;
        self.stray_counts.remove(bucket);
        self.totals.strays -= FIRST_IDS;
        // Stored responses with one key in one block share a stray, and the table must count them all.
        let strays = Vec::from_iter(self.strays.extract(Stray::all_of(bucket)));
        for (Stray(stray), ()) in strays.into_iter().cycle().take(FIRST_IDS) {
            self.insert_at(place, None, KeyHash::of((stray >> 16) as u64), Block(stray as u32));
        }
        place
    }

    fn close_table(&mut self, place: usize) {
        let (bucket, table) = self.tables[place].take().expect("a table is closed once");
        self.pool.recycle(table);
        self.places.remove(&bucket);
        self.vacant.push(place);
    }

    fn close_forgotten_tables(&mut self) {
        let first_needed = *self.first_kept_before.front().unwrap_or(&self.totals.first_kept);
        while let Some((_, &place)) = self.places.first_key_value().filter(|(it, _)| **it < first_needed) {
            self.close_table(place);
        }
    }

    /// Drops every bucket that ends by `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        let buckets = self.kept_in(0..millis);
        self.totals.first_kept = buckets.end;
        self.discharge(buckets);
        self.close_forgotten_tables();
    }

    /// Drops the buckets of a hole. The caller asks for none of their keys from now on.
    pub fn forget(&mut self, millis: Range<u64>) {
        let buckets = self.kept_in(millis);
        self.discharge(buckets.clone());
        let tables = Vec::from_iter(self.places.extract_if(buckets, |_, _| true));
        match self.holed.back_mut() {
            Some(holed) => holed.extend(tables),
            None => tables.into_iter().for_each(|(_, place)| self.close_table(place)),
        }
    }

    /// Takes these buckets out of the totals, and drops their strays.
    fn discharge(&mut self, buckets: Range<Bucket>) {
        let ((ids, first_ids), totals) = (self.ids_in(buckets.clone()), &mut *self.totals);
        (totals.ids, totals.first_ids) = (totals.ids - ids, totals.first_ids - first_ids);
        self.strays.extract(Stray::start_of(buckets.start)..Stray::start_of(buckets.end)).for_each(drop);
        totals.strays -= self.stray_counts.extract(buckets).map(|(_, it)| usize::from(it)).sum::<usize>();
    }
}

#[inline(always)]
fn charge(ids: usize, first_ids: usize) -> usize {
    ids.wrapping_mul(ID_BYTES) + first_ids.wrapping_mul(FIRST_ID_BYTES)
}
