//! Hash tables that tell in which block of the pages a key may be, in about six bytes a key.
//!
//! A cell is a block's number and a few bits of the hash. That is too few to move it, so a table is never rehashed. It is made
//! for as many keys as are expected, and gets a further *level* if more come. A search looks at about one cache line in each.
//!
//! Nothing here decides an answer: the pages confirm every match, and memory is charged by the key. So replicas may lay their
//! tables out differently.

use types::cache::Address;
use wide::i16x8;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use super::pages::Block;
use crate::region::Region;
use crate::{Memory, OutOfMemory};

const LINE_CELLS: usize = 12;
/// Levels are made of segments, which all have one size, so that recycling them leaves no holes.
const SEGMENT_LINES: usize = 8;
const SEGMENT_BYTES: usize = SEGMENT_LINES * size_of::<Line>();
/// One cell in eight stays empty, so that searches end soon.
const SEGMENT_KEYS: usize = SEGMENT_LINES * LINE_CELLS / 8 * 7;
/// Clearing this many segments takes about a slot. A larger level has the rest cleared ahead.
const MOST_CLEARED_AT_ONCE: usize = (2_usize << 20).div_ceil(SEGMENT_KEYS);
/// A large table grows by at least one part in so many. Were its levels of one size, a sender that gave all IDs one time could
/// make a search as long as `id_memory` is large.
const PARTS_OF_LEAST_GROWTH: usize = 4;
/// So many bits of a block's number lie apart. Any others share a word with the hash.
const LOW_BITS: u32 = 24;
/// Address space for the tables that are forgotten, but that an undo may still bring back.
const SLACK_BYTES: usize = 64 << 20;

/// One cache line of cells, filled from the front.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C, align(64))]
struct Line {
    /// Bits of the hash, and under them the first bits of the block's number.
    tags: [i16; LINE_CELLS],
    taken: u16,
    /// A bit for each sixteenth of the hashes: whether one of them found this line full, and went on to the next.
    passed: u16,
    lows: [[u8; 3]; LINE_CELLS],
}

impl Line {
    /// A bit for each cell whose tag agrees with `tag` within `mask`.
    #[inline(always)]
    fn matches(&self, tag: i16, mask: i16) -> u32 {
        let from = |first: usize| self.agreeing(first, tag, mask).to_bitmask() << first;
        (from(0) | from(LINE_CELLS - 8)) & !u32::MAX.wrapping_shl(self.taken.into())
    }

    /// Whether a search for the hash must look closer. Empty cells agree too seldom to be worth leaving out.
    #[inline(always)]
    fn may_lead_to(&self, hash: KeyHash, mask: i16) -> bool {
        let agreeing = self.agreeing(0, hash.tag(), mask) | self.agreeing(LINE_CELLS - 8, hash.tag(), mask);
        agreeing.any() | (self.passed & hash.passing_bit() != 0)
    }

    /// For eight cells from the `first`.
    #[inline(always)]
    fn agreeing(&self, first: usize, tag: i16, mask: i16) -> i16x8 {
        let tags = i16x8::from_slice_unaligned(&self.tags[first..]);
        (tags & i16x8::splat(mask)).simd_eq(i16x8::splat(tag & mask))
    }

    fn block(&self, cell: usize, tag_mask: i16) -> Block {
        let [a, b, c] = self.lows[cell];
        Block(u32::from_le_bytes([a, b, c, (self.tags[cell] & !tag_mask) as u8]))
    }
}

/// The bits of a key's hash that the tables use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(pub u64);

impl KeyHash {
    pub const BITS: u32 = 48;

    #[inline(always)]
    pub fn of(hash: u64) -> Self {
        Self(hash >> (u64::BITS - Self::BITS))
    }

    #[inline(always)]
    fn home_among(self, lines: usize) -> usize {
        ((self.0 >> 16).wrapping_mul(lines as u64) >> 32) as usize
    }

    #[inline(always)]
    fn passing_bit(self) -> u16 {
        1 << (self.0 >> 16 & 15)
    }

    #[inline(always)]
    fn tag(self) -> i16 {
        self.0 as i16
    }
}

/// The numbers of its segments.
#[derive(Default)]
struct Level(Box<[u32]>);

impl Level {
    #[inline(always)]
    fn lines(&self) -> usize {
        self.0.len().wrapping_mul(SEGMENT_LINES)
    }

    /// The place in the pool of its line with this rank.
    #[inline(always)]
    fn line(&self, rank: usize) -> usize {
        self.0[rank / SEGMENT_LINES] as usize * SEGMENT_LINES + rank % SEGMENT_LINES
    }

    /// The line that a key tries first.
    #[inline(always)]
    fn home(&self, hash: KeyHash) -> usize {
        self.line(hash.home_among(self.lines()))
    }

    /// The lines that it tries next, in order.
    #[inline(always)]
    fn beyond_home(&self, hash: KeyHash) -> impl Iterator<Item = usize> {
        let home = hash.home_among(self.lines());
        (home + 1..home + self.lines()).map(|rank| self.line(rank.checked_sub(self.lines()).unwrap_or(rank)))
    }
}

/// One hash table. Its cells are in the [`Tables`] that made it.
#[derive(Default)]
pub struct Table {
    newest: Level,
    keys: usize,
    /// How many keys all its levels take.
    capacity: usize,
    full: Vec<Level>,
}

impl Table {
    #[inline(always)]
    pub fn keys(&self) -> usize {
        self.keys
    }
}

/// The line that a key tries first, and its next cell, for as long as the table does not change.
#[derive(Clone, Copy)]
pub struct Home {
    line: usize,
    cell: usize,
}

/// The pool of segments, and the operations on tables that are made of them.
pub struct Tables {
    lines: Region<Line>,
    recycled: Vec<u32>,
    /// Segments that are ready for a large table's next level.
    cleared: Vec<u32>,
    most_cleared_at_once: usize,
    /// The bits of a tag that are the hash's.
    tag_mask: i16,
    keys: usize,
}

impl Tables {
    /// For tables that are charged `budget` at first, and for blocks up to `block_limit`.
    pub fn new(budget: usize, block_limit: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        // Levels may be half empty, and half a budget may be waiting for keys that were expected in vain.
        let most_bytes = 3 * budget * types::Budgets::MOST_GROWTH as usize + SLACK_BYTES;
        let [most, likely] = [most_bytes, budget].map(|bytes| bytes / size_of::<Line>());
        Ok(Self {
            lines: Region::likely_to_reach(likely, most, memory)?,
            recycled: Vec::new(),
            cleared: Vec::new(),
            most_cleared_at_once: MOST_CLEARED_AT_ONCE,
            tag_mask: -1 << (block_limit.ilog2() + 1).saturating_sub(LOW_BITS),
            keys: 0,
        })
    }

    /// Has about this much memory warmed.
    pub fn expect(&mut self, bytes: usize) {
        self.lines.expect(bytes / size_of::<Line>());
    }

    /// The memory that tables have, and that no key has taken yet.
    pub fn unfilled_bytes(&self) -> usize {
        let segments = self.lines.len() / SEGMENT_LINES - self.recycled.len();
        (segments - self.keys / SEGMENT_KEYS) * SEGMENT_BYTES
    }

    /// Makes space in the table for about so many more `keys`.
    #[cold]
    pub fn add_level(&mut self, table: &mut Table, keys: usize) {
        let wanted = keys.max(1).div_ceil(SEGMENT_KEYS);
        let mut level = self.clear(wanted.min(self.most_cleared_at_once));
        level.extend(self.cleared.drain(self.cleared.len().saturating_sub(wanted - level.len())..));
        table.capacity += level.len() * SEGMENT_KEYS;
        let last = std::mem::replace(&mut table.newest, Level(level.into()));
        table.full.extend(Some(last).filter(|last| !last.0.is_empty()));
    }

    /// Takes so many segments from the pool, and empties them.
    fn clear(&mut self, segments: usize) -> Vec<u32> {
        let mut level = self.recycled.split_off(self.recycled.len().saturating_sub(segments));
        let (used, lacking) = (self.lines.len() / SEGMENT_LINES, segments - level.len());
        self.lines.grow_to((used + lacking) * SEGMENT_LINES);
        level.extend((used..used + lacking).map(|it| u32::try_from(it).expect("a pool is under 2 TiB")));
        // Fresh memory is cleared too, as that brings it into the cache faster than the keys would.
        for &segment in &level {
            self.lines[segment as usize * SEGMENT_LINES..][..SEGMENT_LINES].zero();
        }
        level
    }

    /// Prepares one segment of a large table's next level. Enough keys find their home full for that to be ready in time.
    fn clear_ahead(&mut self, table: &Table) {
        if self.most_cleared_at_once + self.cleared.len() < table.keys / PARTS_OF_LEAST_GROWTH / SEGMENT_KEYS
        {
            let segment = self.clear(1);
            self.cleared.extend(segment);
        }
    }

    pub fn recycle(&mut self, table: Table) {
        self.keys -= table.keys;
        let needed = (self.keys / PARTS_OF_LEAST_GROWTH / SEGMENT_KEYS).min(self.cleared.len());
        self.recycled.extend(self.cleared.drain(needed..));
        table.full.iter().chain([&table.newest]).for_each(|level| self.recycled.extend(&level.0));
    }

    /// The line that the key tries first. It prefetches all that a search is likely to read.
    #[inline(always)]
    pub fn line_of(&self, table: &Table, hash: KeyHash) -> usize {
        let (line, first) = (table.newest.home(hash), Address::of(&*self.lines));
        first.lines_on(line).prefetch();
        for level in &table.full {
            first.lines_on(level.home(hash)).prefetch();
        }
        line
    }

    /// False if the table surely lacks the key, whose home is in this `line`.
    #[inline(always)]
    pub fn may_lead_to(&self, table: &Table, line: usize, hash: KeyHash) -> bool {
        let mut may_have = self.lines[line].may_lead_to(hash, self.tag_mask);
        for level in &table.full {
            may_have |= self.lines[level.home(hash)].may_lead_to(hash, self.tag_mask);
        }
        may_have
    }

    /// The key's home in the newest level, unless the table may have the key.
    #[inline(always)]
    pub fn home_for_new(&self, table: &Table, hash: KeyHash) -> Option<Home> {
        let (home, mut has_match) = (self.home(table, hash), false);
        if self.may_lead_to(table, home.line, hash) {
            self.visit(table, hash, |_| has_match = true);
        }
        (!has_match).then_some(home)
    }

    #[inline(always)]
    pub fn home(&self, table: &Table, hash: KeyHash) -> Home {
        self.home_in(table.newest.home(hash))
    }

    #[inline(always)]
    pub fn home_in(&self, line: usize) -> Home {
        Home { line, cell: self.lines[line].taken.into() }
    }

    /// Shows `visit` each block that may have the key.
    pub fn visit(&self, table: &Table, hash: KeyHash, mut visit: impl FnMut(Block)) {
        table.full.iter().chain([&table.newest]).for_each(|level| self.visit_level(level, hash, &mut visit));
    }

    #[inline(never)]
    fn visit_level(&self, level: &Level, hash: KeyHash, mut visit: impl FnMut(Block)) {
        let mut goes_on_from = |place: usize| {
            let line = &self.lines[place];
            let mut matches = line.matches(hash.tag(), self.tag_mask);
            while matches != 0 {
                visit(line.block(matches.trailing_zeros() as usize, self.tag_mask));
                matches &= matches - 1;
            }
            line.passed & hash.passing_bit() != 0
        };
        _ = goes_on_from(level.home(hash)) && level.beyond_home(hash).all(goes_on_from);
    }

    /// Returns the line that has taken the key.
    #[inline(always)]
    pub fn insert(&mut self, table: &mut Table, home: Home, hash: KeyHash, block: Block) -> usize {
        let is_free = home.cell < LINE_CELLS && table.keys < table.capacity;
        let Home { line: place, cell } = if is_free { home } else { self.find_cell(table, hash) };
        (table.keys, self.keys) = (table.keys.wrapping_add(1), self.keys.wrapping_add(1));
        let (line, bytes) = (&mut self.lines[place], block.0.to_le_bytes());
        line.tags[cell] = hash.tag() & self.tag_mask | i16::from(bytes[3]);
        line.lows[cell].copy_from_slice(&bytes[..3]);
        line.taken = cell as u16 + 1;
        place
    }

    /// An empty cell for a key whose home or table is full.
    #[cold]
    fn find_cell(&mut self, table: &mut Table, hash: KeyHash) -> Home {
        if table.keys == table.capacity {
            // The first guess is seldom short by much. Once it has been, the table doubles.
            self.add_level(table, if table.full.is_empty() { table.keys / 2 } else { table.keys });
        }
        self.clear_ahead(table);
        let (mut line, mut further) = (table.newest.home(hash), table.newest.beyond_home(hash));
        while usize::from(self.lines[line].taken) == LINE_CELLS {
            self.lines[line].passed |= hash.passing_bit();
            line = further.next().expect("a level is never full");
        }
        Home { line, cell: self.lines[line].taken.into() }
    }

    /// Undoes the table's latest insertion, which was into this `line`.
    pub fn take_back(&mut self, table: &mut Table, line: usize) {
        self.lines[line].taken -= 1;
        (table.keys, self.keys) = (table.keys - 1, self.keys - 1);
        if table.capacity - table.keys == table.newest.0.len() * SEGMENT_KEYS {
            let emptied = std::mem::replace(&mut table.newest, table.full.pop().unwrap_or_default());
            self.recycled.extend(&emptied.0);
            table.capacity = table.keys;
        }
    }
}

#[cfg(test)]
mod tests {
    use types::Digest;

    use super::*;

    /// At a scale of 1 to 1,000, these are two billion IDs with one time. Levels of one size would be about 1,000.
    #[test]
    fn a_search_of_a_crowded_table_reads_few_levels_and_finds_every_key() {
        const KEYS: u32 = 2_000_000;
        let mut pool = Tables::new(16 << 20, KEYS as usize, &Memory::default()).unwrap();
        pool.most_cleared_at_once /= 1_000;
        let (mut table, hash_of) =
            (Table::default(), |key: u32| KeyHash::of(Digest(0).then(&key.to_le_bytes()).0));
        pool.add_level(&mut table, 1);
        for key in 0..KEYS {
            let (home, lines) = (pool.home(&table, hash_of(key)), pool.lines.len());
            pool.insert(&mut table, home, hash_of(key), Block(key));
            assert!(pool.lines.len() - lines <= (pool.most_cleared_at_once + 1) * SEGMENT_LINES);
            assert!(key < KEYS / 10 || pool.unfilled_bytes() < pool.lines.len() * size_of::<Line>() / 4);
        }
        assert!(table.full.len() < 40, "{}", table.full.len());
        for key in (0..KEYS).step_by(97) {
            let mut is_found = false;
            pool.visit(&table, hash_of(key), |block| is_found |= block == Block(key));
            assert!(is_found, "{key}");
        }
        pool.recycle(table);
        assert_eq!(pool.unfilled_bytes(), 0);
    }
}
