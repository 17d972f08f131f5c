//! One file of the index.
//!
//! ```text
//! file:   blocks | for each block its first key u64 and its end u32 | how many blocks u32 | version u8 | checksum u64
//! block:  rows | checksum u64
//! ```
//!
//! The last checksum covers all that follows the blocks. Each is an XXH3-64 that the file's name seeds, and a block's also its offset. So damage can
//! neither change a row nor hide one, and neither can another file in this one's place.

use std::mem;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use client::feed::Change;
use place::{Place, Tail, Version};
use types::{Malformed, Reader};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Key;
use super::row::{Head, Row};
use crate::deadline::Deadline;
use crate::entry::{Entry, Extent, Role, Span};
use crate::error::damaged;
use crate::manifest::Sieve;
use crate::{ArchiveError, Result};

const VERSION: u8 = 1;
/// The least that a lookup reads of a file. Half of it would double the directories, which lookups keep in memory.
const BLOCK_BYTES: usize = 2 << 10;
const MOST_BLOCK_BYTES: u32 = 64 << 10;
const MOST_FILE_BYTES: usize = 64 << 20;
const MOST_BLOCKS: usize = MOST_FILE_BYTES / BLOCK_BYTES + 2;
const LISTING_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;
const ENDING_BYTES: usize = 5 + CHECKSUM_BYTES;
/// How many blocks are fetched together.
pub const BLOCKS_AT_ONCE: usize = 256;

/// Where new files go.
pub trait Store {
    /// How many rows a file gets.
    fn file_rows(&self) -> u64;
    /// The generation of what is written.
    fn generation(&self) -> u32;
    fn new_name(&self, ending: &str) -> String;
    fn store(&self, name: &str, bytes: Bytes) -> Result<()>;
}

/// Turns rows, in the order of their keys, into files.
pub struct Builder<'a, S> {
    store: &'a S,
    files: Vec<Entry>,
    name: String,
    bytes: Vec<u8>,
    directory: Vec<u8>,
    /// Where the open block begins, and its last row.
    block: Option<(usize, Head)>,
    extent: Option<Extent>,
}

impl<'a, S: Store> Builder<'a, S> {
    pub fn new(store: &'a S) -> Self {
        let (files, bytes, directory, block, extent) = Default::default();
        Self { store, files, name: store.new_name("index"), bytes, directory, block, extent }
    }

    #[inline]
    pub(super) fn push(&mut self, row: Row) -> Result<()> {
        let Head { key, slot, time, .. } = row.head;
        let (start, before) = self.block.unwrap_or_else(|| {
            self.directory.extend(key.0.to_le_bytes());
            (self.bytes.len(), Head { key, ..Head::default() })
        });
        row.encode(&before, &mut self.bytes);
        self.block = Some((start, row.head));
        let extent = self.extent.get_or_insert(Extent { records: 0, ..Extent::at(slot, time) });
        extent.records += 1;
        (extent.slots, extent.times) =
            (extent.slots.join(Span(slot, slot)), extent.times.join(Span(time, time)));
        extent.id_millis.get_or_insert(Span(key.millis(), 0)).1 = key.millis();
        if extent.records >= self.store.file_rows() || self.bytes.len() >= MOST_FILE_BYTES {
            return self.close_file();
        }
        if self.bytes.len() - start >= BLOCK_BYTES {
            self.close_block();
        }
        Ok(())
    }

    /// Has a whole file follow the rows so far.
    pub(super) fn push_file(&mut self, file: Entry) -> Result<()> {
        self.close_file().map(|()| self.files.push(file))
    }

    pub fn finish(mut self) -> Result<Vec<Entry>> {
        self.close_file().map(|()| self.files)
    }

    fn close_block(&mut self) {
        let Some((start, _)) = self.block.take() else { return };
        let checksum = xxh3_64_with_seed(&self.bytes[start..], seed_of(&self.name) ^ start as u64);
        self.bytes.extend(checksum.to_le_bytes());
        self.directory.extend((self.bytes.len() as u32).to_le_bytes());
    }

    fn close_file(&mut self) -> Result<()> {
        self.close_block();
        let Some(extent) = self.extent.take() else { return Ok(()) };
        let (mut bytes, mut tail) = (mem::take(&mut self.bytes), mem::take(&mut self.directory));
        let name = mem::replace(&mut self.name, self.store.new_name("index"));
        tail.extend(((tail.len() / LISTING_BYTES) as u32).to_le_bytes());
        tail.push(VERSION);
        tail.extend(xxh3_64_with_seed(&tail, seed_of(&name)).to_le_bytes());
        bytes.extend(tail);
        self.store.store(&name, bytes.into())?;
        self.files.push(Entry::new(name, Role::Index, extent, self.store.generation()));
        Ok(())
    }
}

fn seed_of(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// What comes before the checksum at the end of `bytes`, if that is right.
fn checked(bytes: &[u8], seed: u64) -> Result<&[u8], Malformed> {
    let (rest, checksum) = bytes.split_last_chunk().ok_or(Malformed("it is too short"))?;
    let is_right = xxh3_64_with_seed(rest, seed) == u64::from_le_bytes(*checksum);
    if is_right { Ok(rest) } else { Err(Malformed("a checksum is wrong")) }
}

/// A file whose directory has been read.
#[derive(Debug)]
pub struct IndexFile {
    place: Place,
    pub(super) name: String,
    version: Version,
    first_keys: Vec<Key>,
    ends: Vec<u32>,
}

/// The rows of a block whose checksum is right.
#[derive(Default)]
pub(super) struct Block {
    bytes: Bytes,
    read: usize,
    last: Head,
}

impl Block {
    #[inline]
    pub fn next_row(&mut self) -> Result<Option<Row<'_>>, Malformed> {
        let mut reader = Reader::new(&self.bytes[self.read..]);
        if reader.is_empty() {
            return Ok(None);
        }
        let row = Row::decode(&self.last, &mut reader)?;
        (self.read, self.last) = (self.bytes.len() - reader.rest().len(), row.head);
        Ok(Some(row))
    }

    /// The row that came last, whose body has this `length`.
    #[inline]
    pub fn last_row(&self, length: usize) -> Row<'_> {
        Row { head: self.last, body: &self.bytes[self.read - length..self.read] }
    }
}

impl IndexFile {
    pub fn open(place: &Place, entry: &Entry) -> Result<Self> {
        let name = &entry.name;
        let read = |blocks: usize| {
            let length = blocks.min(MOST_BLOCKS) * LISTING_BYTES + ENDING_BYTES;
            place.read_tail(name, Some(length as u64))?.ok_or_else(|| ArchiveError::Missing(name.clone()))
        };
        // Enough for rows of the usual size.
        let mut tail = read(entry.extent.records as usize / 40 + 2)?;
        let ending =
            tail.bytes.last_chunk::<ENDING_BYTES>().ok_or_else(|| damaged(name)("it is too short"))?;
        let blocks = Reader::new(ending).u32().map_err(damaged(name))? as usize;
        let length = blocks * LISTING_BYTES + ENDING_BYTES;
        if tail.bytes.len() < length {
            tail = read(blocks)?;
        }
        let Tail { bytes, version } = tail;
        let start = bytes.len().checked_sub(length).ok_or_else(|| damaged(name)("it is too short"))?;
        let (first_keys, ends) = directory(&bytes[start..], seed_of(name)).map_err(damaged(name))?;
        Ok(Self { place: place.clone(), name: name.clone(), version, first_keys, ends })
    }

    pub fn memory_bytes(&self) -> usize {
        self.ends.len() * LISTING_BYTES
    }

    pub(super) fn blocks(&self) -> usize {
        self.ends.len()
    }

    fn blocks_with(&self, keys: &RangeInclusive<Key>) -> Range<usize> {
        // The rows of a key may begin in the block before the first that begins with it.
        let start = self.first_keys.partition_point(|first| first < keys.start()).saturating_sub(1);
        start..self.first_keys.partition_point(|first| first <= keys.end())
    }

    /// Shows `take` the rows that have one of `keys`, which are sorted, each with the index of the first such key.
    pub fn find(
        &self,
        keys: &[Key],
        sieve: &Sieve,
        deadline: Deadline,
        mut take: impl FnMut(usize, Change) -> Result<()>,
    ) -> Result<()> {
        let mut wanted: Vec<usize> = Vec::new();
        for &key in keys {
            let Range { start, end } = self.blocks_with(&(key..=key));
            wanted.extend(wanted.last().map_or(start, |&last| start.max(last + 1))..end);
        }
        for some in wanted.chunks(BLOCKS_AT_ONCE) {
            deadline.check()?;
            for (&number, mut block) in some.iter().zip(self.read(some)?) {
                let mut next = keys.partition_point(|&key| key < self.first_keys[number]);
                let limit = self.first_keys.get(number + 1).copied().unwrap_or(Key(u64::MAX));
                while keys.get(next).is_some_and(|&key| key <= limit)
                    && let Some(row) = block.next_row().map_err(damaged(&self.name))?
                {
                    next += keys[next..].iter().take_while(|&&key| key < row.head.key).count();
                    if keys.get(next) == Some(&row.head.key) {
                        let change = row.change().map_err(damaged(&self.name))?;
                        sieve.keeps(&change).then(|| take(next, change)).transpose()?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Shows `take` every row.
    pub fn for_each(&self, mut take: impl FnMut(Change)) -> Result<()> {
        self.for_each_row(|_, change| take(change))
    }

    /// The same with their keys.
    pub fn for_each_row(&self, take: impl FnMut(Key, Change)) -> Result<()> {
        self.for_each_within(&(Key(0)..=Key(u64::MAX)), Deadline::NEVER, take)
    }

    /// The same for the rows with these `keys`.
    pub fn for_each_within(
        &self,
        keys: &RangeInclusive<Key>,
        deadline: Deadline,
        mut take: impl FnMut(Key, Change),
    ) -> Result<()> {
        for some in Vec::from_iter(self.blocks_with(keys)).chunks(BLOCKS_AT_ONCE) {
            deadline.check()?;
            for mut block in self.read(some)? {
                while let Some(row) = block.next_row().map_err(damaged(&self.name))? {
                    if keys.contains(&row.head.key) {
                        take(row.head.key, row.change().map_err(damaged(&self.name))?);
                    }
                }
            }
        }
        Ok(())
    }

    /// The blocks with these `numbers`, which are sorted. Neighbours are fetched as one range.
    pub(super) fn read(&self, numbers: &[usize]) -> Result<Vec<Block>> {
        let start_of = |number: usize| number.checked_sub(1).map_or(0, |before| u64::from(self.ends[before]));
        let neighbours = || numbers.chunk_by(|one, next| one + 1 == *next);
        let range_of = |some: &[usize]| start_of(some[0])..start_of(some[some.len() - 1] + 1);
        let ranges: Vec<Range<u64>> = neighbours().map(range_of).collect();
        let parts = self.place.read_ranges(&self.name, &self.version, &ranges)?;
        let parts = parts.ok_or_else(|| ArchiveError::Missing(self.name.clone()))?;
        let (seed, mut blocks) = (seed_of(&self.name), Vec::with_capacity(numbers.len()));
        for (some, mut part) in neighbours().zip(parts) {
            for &number in some {
                let start = start_of(number);
                let mut bytes = part.split_to(part.len().min((start_of(number + 1) - start) as usize));
                bytes.truncate(checked(&bytes, seed ^ start).map_err(damaged(&self.name))?.len());
                blocks.push(Block {
                    bytes,
                    read: 0,
                    last: Head { key: self.first_keys[number], ..Head::default() },
                });
            }
        }
        Ok(blocks)
    }
}

/// The blocks' first keys, and their ends.
fn directory(tail: &[u8], seed: u64) -> Result<(Vec<Key>, Vec<u32>), Malformed> {
    let tail = checked(tail, seed)?;
    if tail.last() != Some(&VERSION) {
        return Err(Malformed("it has a version that this release does not know"));
    }
    let listing = |bytes: &[u8; LISTING_BYTES]| {
        let mut reader = Reader::new(bytes);
        Ok((Key(reader.u64()?), reader.u32()?))
    };
    let (first_keys, ends): (Vec<Key>, Vec<u32>) =
        tail.as_chunks().0.iter().map(listing).collect::<Result<_, _>>()?;
    let mut starts_and_ends = [0].iter().chain(&ends).zip(&ends);
    let is_sound = first_keys.is_sorted()
        && starts_and_ends.all(|(&start, &end)| start < end && end - start <= MOST_BLOCK_BYTES);
    if is_sound { Ok((first_keys, ends)) } else { Err(Malformed("its blocks are out of order")) }
}
