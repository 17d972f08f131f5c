//! Hash tables that grow a segment at a time (extendible hashing), out of one pool of segments.
//!
//! A table is a directory from the first bits of a hash to a segment, which is a small array of cache lines.
//! A cell holds a value and as much of its hash as fits beside it, so a full segment splits in two without
//! looking at any key, in microseconds. There is never a rehash of a whole table, and as all segments have
//! one size, recycling them leaves no holes.
//!
//! Nothing is removed from a table until all of it is, and a segment splits exactly when it is overfull. So
//! the number of segments depends on which keys a table has and not on their order. A table that is rebuilt
//! from a checkpoint therefore runs out of room at the same command as the one that was there all along.

use zerocopy::{FromBytes, IntoBytes};

use crate::region::{Address, Region};
use crate::{Memory, OutOfMemory};

/// How many bits deeper a directory may be than a balanced one. Only keys that were made to collide go
/// further, and they are turned away before the directory eats the memory.
const DEPTH_SLACK: u32 = 6;
const GROUP_CELLS: usize = 8;
/// How many cache lines to prefetch for a search, which may run on past a full group.
pub const SEARCH_LINES: usize = 2;

/// A key's hash, made slightly uneven.
///
/// Even hashes fill all segments together, which then all split together, and the table swings between full
/// and half empty. Here the low end is twice as dense as the high end, so splits come at a steady rate and
/// the table stays about 60% full at any size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(u64);

impl KeyHash {
    pub const MIN: Self = Self(0);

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

/// The cell where a key that was not found can go, for as long as its table does not change.
#[derive(Clone, Copy, Debug)]
pub struct Vacancy {
    segment: usize,
    group: usize,
}

/// What it takes to add one more key to a table.
#[derive(Clone, Copy, Debug, Default)]
pub struct Growth {
    pub segments: usize,
    /// The keys collide so much that the table should not take it. A loader must all the same: keys that are
    /// balanced in the end need not be on the way there.
    pub is_lopsided: bool,
}

/// One cache line of cells, filled from the front. What does not fit goes to the next group.
///
/// A cell is zero, or the first bits of a hash followed by a value plus one. All cells are looked at every
/// time, which is cheaper than a branch that cannot be predicted.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes)]
#[repr(C, align(64))]
struct Group([u64; GROUP_CELLS]);

impl Group {
    #[inline]
    fn is_full(&self) -> bool {
        self.0[GROUP_CELLS - 1] != 0
    }

    /// Where the next cell goes, if it is not full.
    #[inline]
    fn first_empty(&self) -> usize {
        [4, 2, 1].into_iter().fold(0, |place, step| place + step * usize::from(self.0[place + step - 1] != 0))
    }

    /// A bit for each cell that differs from `hash` only within `value_mask`.
    #[inline]
    fn matches(&self, hash: u64, value_mask: u64) -> u32 {
        self.0.iter().rfold(0, |bits, cell| bits << 1 | u32::from(cell ^ hash <= value_mask))
    }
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
    groups: Region<Group>,
    heads: Region<Head>,
    segment_groups: usize,
    value_bits: u32,
    value_mask: u64,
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
        let value_bits = value_limit.max(1).ilog2() + 1;
        let segment_groups = segment_cells / GROUP_CELLS;
        Ok(Self {
            groups: Region::new(segments * segment_groups, memory)?,
            heads: Region::new(segments, memory)?,
            segment_groups,
            value_bits,
            value_mask: (1 << value_bits) - 1,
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
        self.groups.expect(segments.saturating_mul(self.segment_groups));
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

    /// Where a search for the key starts.
    #[inline]
    pub fn address_of(&self, table: &Table, hash: KeyHash) -> Address {
        Address::of(&self.groups[table.segment_of(hash.0) * self.segment_groups + self.home_of(hash.0)])
    }

    /// Shows `is_wanted` each value that may belong to the key, and returns the first that it wants, or else
    /// where the search ended.
    #[inline(always)]
    pub fn search(
        &self,
        table: &Table,
        hash: KeyHash,
        mut is_wanted: impl FnMut(usize) -> bool,
    ) -> Result<usize, Vacancy> {
        let segment = table.segment_of(hash.0);
        let (groups, mut place) = (self.groups_of(segment), self.home_of(hash.0));
        loop {
            let group = &groups[place];
            let mut matches = group.matches(hash.0, self.value_mask);
            while matches != 0 {
                let cell = group.0[matches.trailing_zeros() as usize];
                if let Some(value) = ((cell & self.value_mask) as usize).checked_sub(1)
                    && is_wanted(value)
                {
                    return Ok(value);
                }
                matches &= matches - 1;
            }
            if !group.is_full() {
                return Err(Vacancy { segment, group: place });
            }
            place = (place + 1) & (groups.len() - 1);
        }
    }

    /// Whether the vacancy can be filled without a split.
    #[inline]
    pub fn can_fill(&self, vacancy: Vacancy) -> bool {
        !self.is_full(vacancy.segment)
    }

    /// Adds a value without searching again.
    #[inline]
    pub fn fill(&mut self, table: &mut Table, vacancy: Vacancy, hash: KeyHash, value: usize) {
        self.put(vacancy, self.cell(hash, value));
        table.values += 1;
    }

    /// What inserting the key would take. `None` if no amount of splitting makes room.
    #[inline]
    pub fn growth(&self, table: &Table, hash: KeyHash) -> Option<Growth> {
        let segment = table.segment_of(hash.0);
        if self.is_full(segment) {
            self.growth_by_splitting(table, segment, hash)
        } else {
            Some(Growth::default())
        }
    }

    #[cold]
    fn growth_by_splitting(&self, table: &Table, segment: usize, hash: KeyHash) -> Option<Growth> {
        let cells = self.groups_of(segment).iter().flat_map(|group| &group.0);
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
        self.fill(table, self.vacancy(table.segment_of(hash.0), hash.0), hash, value);
    }

    #[inline]
    fn cell(&self, hash: KeyHash, value: usize) -> u64 {
        hash.0 & !self.value_mask | (value as u64 + 1)
    }

    #[inline]
    fn vacancy(&self, segment: usize, hash: u64) -> Vacancy {
        let (groups, mut group) = (self.groups_of(segment), self.home_of(hash));
        while groups[group].is_full() {
            group = (group + 1) & (groups.len() - 1);
        }
        Vacancy { segment, group }
    }

    #[inline]
    fn put(&mut self, Vacancy { segment, group }: Vacancy, cell: u64) {
        let group = &mut self.groups[segment * self.segment_groups + group];
        group.0[group.first_empty()] = cell;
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

        let mut moving = std::mem::take(&mut self.moving);
        let mut count = 0;
        for group in self.groups_of_mut(lower) {
            moving[count..count + GROUP_CELLS].copy_from_slice(&group.0);
            count += group.first_empty() + usize::from(group.is_full());
            *group = Group::default();
        }
        self.heads[lower] = Head { depth: depth + 1, ..Head::default() };
        for &cell in &moving[..count] {
            let segment = [lower, upper as usize][(cell << depth >> 63) as usize];
            self.put(self.vacancy(segment, cell), cell);
        }
        self.moving = moving;
    }

    fn take_segment(&mut self, depth: u16) -> u32 {
        let head = Head { depth, ..Head::default() };
        self.used_segments += 1;
        if self.used_segments > self.heads.len() {
            self.heads.push(head);
            self.groups.grow_to(self.used_segments * self.segment_groups);
            return self.used_segments as u32 - 1;
        }
        let segment = self.last_recycled as usize;
        self.last_recycled = std::mem::replace(&mut self.heads[segment], head).next_recycled;
        self.groups_of_mut(segment).fill(Group::default());
        segment as u32
    }

    /// One cell in eight stays empty, so that searches end soon.
    #[inline]
    fn is_full(&self, segment: usize) -> bool {
        usize::from(self.heads[segment].values) == self.segment_groups * (GROUP_CELLS - 1)
    }

    #[inline]
    fn groups_of(&self, segment: usize) -> &[Group] {
        &self.groups[segment * self.segment_groups..][..self.segment_groups]
    }

    #[inline]
    fn groups_of_mut(&mut self, segment: usize) -> &mut [Group] {
        &mut self.groups[segment * self.segment_groups..][..self.segment_groups]
    }

    /// The group where a search starts. It comes from the last bits that a cell keeps; the directory uses the first.
    #[inline]
    fn home_of(&self, hash: u64) -> usize {
        (hash >> self.value_bits) as usize & (self.segment_groups - 1)
    }
}

/// The greatest power of two that is at most `value`, or `least`, and at most `most`.
pub fn power_of_two_within(value: usize, least: usize, most: usize) -> usize {
    1 << value.clamp(least, most).ilog2()
}
