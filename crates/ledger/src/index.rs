//! Hash tables that grow a segment at a time (extendible hashing), out of one pool of segments.
//!
//! A table is a directory from the first bits of a hash to a segment, which is a small array of cache lines.
//! A cell holds a value and as much of its hash as fits beside it, so a full segment splits in two without
//! looking at any key, in microseconds. There is never a rehash of a whole table, and as all segments have
//! one size, recycling them leaves no holes.
//!
//! Nothing is removed from a table until all of it is, and a segment splits exactly when it is overfull. So
//! the number of segments depends on which keys a table has and not on their order. A table that is rebuilt
//! from a checkpoint therefore runs out of space at the same command as the one that was there all along.

use types::HashKey;
use types::cache::Address;
use zerocopy::{FromBytes, IntoBytes};

use crate::group::{GROUP_CELLS, Group};
use crate::region::Region;
use crate::undo::{Array, UndoStep, Value};
use crate::{Memory, OutOfMemory, hashing};

/// How many bits deeper a directory may be than a balanced one. Only keys that were made to collide go
/// further, and they are turned away before the directory eats the memory.
const DEPTH_SLACK: u32 = 6;

/// A key's hash, made slightly uneven.
///
/// Even hashes fill all segments together, which then all split together, and the table swings between full
/// and half empty. Here the low end is twice as dense as the high end, so splits come at a steady rate and
/// the table stays about 60% full at any size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(u64);

impl KeyHash {
    pub const MIN: Self = Self(0);

    #[inline(always)]
    pub fn of<const N: usize>(hash_key: &HashKey, key: [u64; N]) -> Self {
        Self::from_even(hashing::for_table(hash_key, key))
    }

    #[inline(always)]
    pub fn from_even(even: u64) -> Self {
        let square = ((u128::from(even) * u128::from(even)) >> 64) as u64;
        Self(even - (even - square) / 3)
    }
}

/// One hash table. Its cells are in the [`Index`] that made it.
#[derive(Clone, Default)]
pub struct Table {
    directory: Vec<u32>,
    segments: usize,
}

impl Table {
    pub fn segments(&self) -> usize {
        self.segments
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
    groups: Array<Region<Group>>,
    heads: Array<Region<Head>>,
    /// A segment has two to the power of this many groups.
    group_bits: u32,
    /// A cell is the first bits of a hash, a value, and a one. These many bits are not the hash's.
    value_bits: u32,
    hash_mask: u64,
    used_segments: Value<usize>,
    last_recycled: Value<u32>,
    /// For a split: the segment's cells, and how many each group of its two halves has so far.
    moving: Vec<u64>,
    taken: Vec<u8>,
}

impl Index {
    /// A pool of `segments`, each of `segment_cells` (a power of two), for values below `value_limit`.
    pub fn new(
        segments: usize,
        segment_cells: usize,
        value_limit: usize,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        let value_bits = value_limit.max(1).ilog2() + 2;
        let segment_groups = segment_cells / GROUP_CELLS;
        Ok(Self {
            groups: Array::new(Region::new(segments * segment_groups, memory)?),
            heads: Array::new(Region::new(segments, memory)?),
            group_bits: segment_groups.ilog2(),
            value_bits,
            hash_mask: u64::MAX << value_bits,
            used_segments: Value::new(0),
            last_recycled: Value::new(0),
            moving: vec![0; segment_cells],
            taken: vec![0; 2 * segment_groups],
        })
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self {
            groups,
            heads,
            used_segments,
            last_recycled,
            group_bits: _,
            value_bits: _,
            hash_mask: _,
            moving: _,
            taken: _,
        } = self;
        groups.undo_step(undo_step);
        heads.undo_step(undo_step);
        used_segments.undo_step(undo_step);
        last_recycled.undo_step(undo_step);
    }

    pub fn used_segments(&self) -> usize {
        *self.used_segments
    }

    /// Has memory warmed for this many segments.
    pub fn expect(&mut self, segments: usize) {
        self.groups.expect(segments.saturating_mul(self.segment_groups()));
    }

    /// An empty table. It takes one segment.
    pub fn new_table(&mut self) -> Table {
        Table { directory: vec![self.take_segment(0)], segments: 1 }
    }

    /// Returns how many values it had.
    pub fn recycle(&mut self, table: Table) -> u64 {
        let mut values = 0;
        for places in table.directory.chunk_by(|left, right| left == right) {
            let head = self.heads.edit(places[0] as usize);
            head.next_recycled = std::mem::replace(&mut *self.last_recycled, places[0]);
            values += u64::from(head.values);
        }
        *self.used_segments -= table.segments;
        values
    }

    /// Where a search for the key starts.
    #[inline]
    pub fn address_of(&self, table: &Table, hash: KeyHash) -> Address {
        Address::of(&self.groups[self.home_of(table, hash)])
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
        let mut place = self.home_of(table, hash);
        loop {
            let group = &self.groups[place];
            let mut matches = group.matches(hash.0, self.hash_mask);
            while matches != 0 {
                let cell = group.get(matches.trailing_zeros() as usize % GROUP_CELLS);
                let value = ((cell & !self.hash_mask) >> 1) as usize;
                if cell != 0 && (cell ^ hash.0) & self.hash_mask == 0 && is_wanted(value) {
                    return Ok(value);
                }
                matches &= matches - 1;
            }
            if !group.is_full() {
                return Err(Vacancy { group: place });
            }
            place = self.group_after(place);
        }
    }

    /// Whether the vacancy can be filled without a split.
    #[inline]
    pub fn can_fill(&self, vacancy: Vacancy) -> bool {
        !self.is_full(vacancy.group >> self.group_bits)
    }

    /// Adds a value without searching again.
    #[inline]
    pub fn fill(&mut self, vacancy: Vacancy, hash: KeyHash, value: usize) {
        let group = self.groups.edit(vacancy.group);
        group.set(group.taken(), hash.0 & self.hash_mask | (value as u64) << 1 | 1);
        self.heads.edit(vacancy.group >> self.group_bits).values += 1;
    }

    /// What inserting the key would take. `None` if no amount of splitting makes space.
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
        let cells = self.groups[self.groups_of(segment)].iter().flat_map(Group::cells);
        // No cell can differ sooner than in the first bit that the segment's hashes need not share.
        let shared = u32::from(self.heads[segment].depth);
        let mut agreed = u64::BITS;
        for cell in cells {
            agreed = agreed.min((cell ^ hash.0).leading_zeros());
            if agreed == shared {
                break;
            }
        }
        let depth = agreed + 1;
        let deepest = (u64::BITS - self.value_bits).min(self.heads.capacity().ilog2() + DEPTH_SLACK);
        (depth <= deepest).then(|| Growth {
            segments: (depth - shared) as usize,
            is_lopsided: depth > table.segments.ilog2() + DEPTH_SLACK,
        })
    }

    /// Adds a value. The pool must have the segments that [`Self::growth`] names.
    #[inline]
    pub fn insert(&mut self, table: &mut Table, hash: KeyHash, value: usize) {
        while self.is_full(table.segment_of(hash.0)) {
            self.split(table, hash.0);
        }
        let mut group = self.home_of(table, hash);
        while self.groups[group].is_full() {
            group = self.group_after(group);
        }
        self.fill(Vacancy { group }, hash, value);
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
        self.heads.edit(lower).depth += 1;
        self.share_out([lower, upper as usize], depth);
    }

    /// Divides the first segment's cells between the two, by the bit of their hashes that follows `depth`.
    ///
    /// Every value is moved about twice in its life. Counting beside the groups is much faster than reading
    /// a group back just after writing to it.
    fn share_out(&mut self, halves: [usize; 2], depth: u16) {
        let (group_bits, value_bits) = (self.group_bits, self.value_bits);
        // The upper half was the last to be edited, so in this order it is not saved twice.
        let [upper, lower] = self.groups.edit_spans([self.groups_of(halves[1]), self.groups_of(halves[0])]);
        let (groups, moving, taken) = ([lower, upper], &mut self.moving[..], &mut self.taken[..]);
        let mut count = 0;
        for group in &mut *groups[0] {
            moving[count..count + GROUP_CELLS].copy_from_slice(&group.to_array());
            count += group.taken();
            *group = Group::default();
        }
        taken.fill(0);
        let (last_group, mut in_upper) = ((1 << group_bits) - 1, 0);
        for &cell in &moving[..count] {
            let half = (cell << depth >> 63) as usize;
            let mut group = (cell >> value_bits) as usize & last_group;
            while usize::from(taken[2 * group + half]) >= GROUP_CELLS {
                group = (group + 1) & last_group;
            }
            groups[half][group].set(taken[2 * group + half].into(), cell);
            taken[2 * group + half] += 1;
            in_upper += half;
        }
        self.heads.edit(halves[0]).values = (count - in_upper) as u16;
        self.heads.edit(halves[1]).values = in_upper as u16;
    }

    fn take_segment(&mut self, depth: u16) -> u32 {
        let head = Head { depth, ..Head::default() };
        *self.used_segments += 1;
        if *self.used_segments > self.heads.len() {
            self.heads.push(head);
            self.groups.grow_to(*self.used_segments << self.group_bits);
            return *self.used_segments as u32 - 1;
        }
        let segment = *self.last_recycled as usize;
        *self.last_recycled = std::mem::replace(self.heads.edit(segment), head).next_recycled;
        let groups = self.groups_of(segment);
        self.groups.edit_span(groups).fill(Group::default());
        segment as u32
    }

    /// One cell in eight stays empty, so that searches end soon.
    #[inline]
    fn is_full(&self, segment: usize) -> bool {
        usize::from(self.heads[segment].values) == (GROUP_CELLS - 1) << self.group_bits
    }

    #[inline]
    fn segment_groups(&self) -> usize {
        1 << self.group_bits
    }

    fn groups_of(&self, segment: usize) -> std::ops::Range<usize> {
        segment << self.group_bits..(segment + 1) << self.group_bits
    }

    /// The group where a search starts. The directory uses the first bits of the hash, and this the last that
    /// a cell keeps.
    #[inline]
    fn home_of(&self, table: &Table, hash: KeyHash) -> usize {
        table.segment_of(hash.0) << self.group_bits
            | (hash.0 >> self.value_bits) as usize & (self.segment_groups() - 1)
    }

    /// Where a search goes on from a full group. It wraps round within the segment.
    #[inline]
    fn group_after(&self, group: usize) -> usize {
        let last = self.segment_groups() - 1;
        group & !last | (group + 1) & last
    }
}

/// The greatest power of two that is at most `value`, or `least`, and at most `most`.
pub fn power_of_two_within(value: usize, least: usize, most: usize) -> usize {
    1 << value.clamp(least, most).ilog2()
}
