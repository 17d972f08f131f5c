//! Hash tables that grow a segment at a time (extendible hashing), out of one pool of segments.
//!
//! A table is a directory from the first bits of a hash to a segment, which is a small open-addressed array.
//! A cell holds a value and as much of its hash as fits beside it, so a full segment splits in two without
//! looking at any key, in microseconds. There is never a rehash of a whole table, and as all segments have
//! one size, recycling them leaves no holes.
//!
//! Nothing is removed from a table until all of it is, and a segment splits exactly when it is overfull. So
//! the number of segments depends on which keys a table has and not on their order. A table that is rebuilt
//! from a checkpoint therefore runs out of room at the same command as the one that was there all along.

use zerocopy::{FromBytes, IntoBytes};

use crate::region::{Region, prefetch};
use crate::{Memory, OutOfMemory};

/// How many bits deeper a directory may be than a balanced one. Only keys that were made to collide go
/// further, and they are turned away before the directory eats the memory.
const DEPTH_SLACK: u32 = 6;
const CELLS_IN_CACHE_LINE: usize = 8;

/// A key's hash, made slightly uneven.
///
/// Even hashes fill all segments together, which then all split together, and the table swings between full
/// and half empty. Here the low end is twice as dense as the high end, so splits come at a steady rate and
/// the table stays about 60% full at any size.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        let even = xxhash_rust::xxh3::xxh3_64(key);
        let square = ((u128::from(even) * u128::from(even)) >> 64) as u64;
        Self(even / 3 * 2 + square / 3)
    }
}

/// One hash table. Its cells are in the [`Index`] that made it.
#[derive(Default)]
pub struct Table {
    directory: Vec<u32>,
    segments: usize,
    values: u64,
}

impl Table {
    pub fn values(&self) -> u64 {
        self.values
    }

    #[inline]
    fn place_of(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.directory.len() as u128) >> 64) as usize
    }

    #[inline]
    fn segment_of(&self, hash: u64) -> usize {
        self.directory[self.place_of(hash)] as usize
    }
}

/// What it takes to add one more key to a table.
#[derive(Clone, Copy, Debug, Default)]
pub struct Growth {
    pub segments: usize,
    /// The keys collide so much that the table should not take it. A loader must all the same: keys that are
    /// balanced in the end need not be on the way there.
    pub is_lopsided: bool,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes)]
#[repr(C)]
struct Head {
    values: u16,
    /// How many first bits of their hashes its values share.
    depth: u16,
    /// While it is recycled: the segment that was recycled before it.
    next_recycled: u32,
}

/// The pool of segments, and the operations on tables that are made of them.
pub struct Index {
    /// Zero, or the first bits of a hash followed by a value plus one.
    cells: Region<u64>,
    heads: Region<Head>,
    segment_cells: usize,
    value_bits: u32,
    used_segments: usize,
    last_recycled: u32,
    moving: Vec<u64>,
}

impl Index {
    /// A pool of `segments`, each of `segment_cells` (a power of two), for values below `value_limit`.
    pub fn new(
        segments: usize,
        segment_cells: usize,
        value_limit: usize,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        Ok(Self {
            cells: Region::new(segments * segment_cells, memory)?,
            heads: Region::new(segments, memory)?,
            segment_cells,
            value_bits: value_limit.max(1).ilog2() + 1,
            used_segments: 0,
            last_recycled: 0,
            moving: vec![0; segment_cells],
        })
    }

    pub fn used_segments(&self) -> usize {
        self.used_segments
    }

    pub fn free_segments(&self) -> usize {
        self.heads.capacity() - self.used_segments
    }

    /// Has memory warmed for this many segments.
    pub fn expect(&mut self, segments: usize) {
        self.cells.expect(segments.saturating_mul(self.segment_cells));
    }

    /// An empty table. It takes one segment.
    pub fn new_table(&mut self) -> Table {
        Table { directory: vec![self.take_segment(0)], segments: 1, values: 0 }
    }

    pub fn recycle(&mut self, table: Table) {
        for places in table.directory.chunk_by(|left, right| left == right) {
            self.heads[places[0] as usize].next_recycled = self.last_recycled;
            self.last_recycled = places[0];
        }
        self.used_segments -= table.segments;
    }

    #[inline]
    pub fn prefetch(&self, table: &Table, hash: KeyHash) {
        let (cells, home) = (self.cells_of(table.segment_of(hash.0)), self.home_of(hash.0));
        prefetch(&cells[home]);
        prefetch(&cells[(home + CELLS_IN_CACHE_LINE - 1) & (self.segment_cells - 1)]);
    }

    /// Every value that may belong to the key. The caller compares the keys themselves.
    #[inline]
    pub fn candidates(&self, table: &Table, hash: KeyHash) -> impl Iterator<Item = usize> {
        let (cells, home) = (self.cells_of(table.segment_of(hash.0)), self.home_of(hash.0));
        let value_mask = self.value_mask();
        (home..)
            .map(move |place| cells[place & (cells.len() - 1)])
            .take_while(|&cell| cell != 0)
            .filter(move |cell| cell ^ hash.0 <= value_mask)
            .map(move |cell| (cell & value_mask) as usize - 1)
    }

    /// What inserting the key would take. `None` if no amount of splitting makes room.
    #[inline]
    pub fn growth(&self, table: &Table, hash: KeyHash) -> Option<Growth> {
        let segment = table.segment_of(hash.0);
        if !self.is_full(segment) {
            return Some(Growth::default());
        }
        let cells = self.cells_of(segment).iter();
        let differing = cells.fold(0, |bits, &cell| bits | if cell == 0 { 0 } else { cell ^ hash.0 });
        let depth = differing.leading_zeros() + 1;
        let deepest = (u64::BITS - self.value_bits).min(self.heads.capacity().ilog2() + DEPTH_SLACK);
        (depth <= deepest).then(|| Growth {
            segments: depth as usize - usize::from(self.heads[segment].depth),
            is_lopsided: depth > table.segments.ilog2() + DEPTH_SLACK,
        })
    }

    /// Adds a value. The pool must have the segments that [`Self::growth`] names.
    #[inline]
    pub fn insert(&mut self, table: &mut Table, hash: KeyHash, value: usize) {
        while self.is_full(table.segment_of(hash.0)) {
            self.split(table, hash.0);
        }
        self.place(table.segment_of(hash.0), hash.0 & !self.value_mask() | (value as u64 + 1));
        table.values += 1;
    }

    #[inline]
    fn place(&mut self, segment: usize, cell: u64) {
        let mut place = self.home_of(cell);
        let cells = &mut self.cells[segment * self.segment_cells..][..self.segment_cells];
        while cells[place] != 0 {
            place = (place + 1) & (cells.len() - 1);
        }
        cells[place] = cell;
        self.heads[segment].values += 1;
    }

    /// Splits the segment of `hash` by the next bit of its hashes.
    #[cold]
    fn split(&mut self, table: &mut Table, hash: u64) {
        let lower = table.segment_of(hash);
        let depth = self.heads[lower].depth;
        if table.directory.len() == 1 << depth {
            table.directory = table.directory.iter().flat_map(|&segment| [segment; 2]).collect();
        }
        let upper = self.take_segment(depth + 1);
        let places = table.directory.len() >> depth;
        let first = table.place_of(hash) & !(places - 1);
        table.directory[first + places / 2..first + places].fill(upper);
        table.segments += 1;

        let mut count = 0;
        for cell in &mut self.cells[lower * self.segment_cells..][..self.segment_cells] {
            self.moving[count] = std::mem::take(cell);
            count += usize::from(self.moving[count] != 0);
        }
        self.heads[lower] = Head { depth: depth + 1, ..Head::default() };
        for moved in 0..count {
            let cell = self.moving[moved];
            self.place([lower, upper as usize][(cell << depth >> 63) as usize], cell);
        }
    }

    fn take_segment(&mut self, depth: u16) -> u32 {
        let head = Head { depth, ..Head::default() };
        self.used_segments += 1;
        if self.used_segments > self.heads.len() {
            self.heads.push(head);
            self.cells.grow_to(self.used_segments * self.segment_cells);
            return self.used_segments as u32 - 1;
        }
        let segment = self.last_recycled as usize;
        self.last_recycled = std::mem::replace(&mut self.heads[segment], head).next_recycled;
        self.cells[segment * self.segment_cells..][..self.segment_cells].fill(0);
        segment as u32
    }

    #[inline]
    fn is_full(&self, segment: usize) -> bool {
        usize::from(self.heads[segment].values) == self.segment_cells / 8 * 7
    }

    #[inline]
    fn cells_of(&self, segment: usize) -> &[u64] {
        &self.cells[segment * self.segment_cells..][..self.segment_cells]
    }

    /// Where probing starts. It comes from the last bits that a cell keeps; the directory uses the first.
    #[inline]
    fn home_of(&self, hash: u64) -> usize {
        (hash >> self.value_bits) as usize & (self.segment_cells - 1)
    }

    #[inline]
    fn value_mask(&self) -> u64 {
        (1 << self.value_bits) - 1
    }
}

/// The greatest power of two that is at most `value`, or `least`, and at most `most`.
pub fn power_of_two_within(value: usize, least: usize, most: usize) -> usize {
    1 << value.clamp(least, most).ilog2()
}
