//! Reading a whole run, or one account's rows of it.
//!
//! A bucket is far away, so each step first works out all the bytes that it needs, and fetches them together. Each step
//! has a bound of its own, whatever sizes the file claims.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;
use client::feed::{Change, FeedPosition};
use place::{Place, Tail, Version};
use types::{AccountId, Malformed, RequestId, UnixTime};

use super::PAGE_ROWS;
use super::checksums::{Checksums, Opened};
use super::columns::{self, ACCOUNT, COLUMNS, ID, Key, PLACE, SLOT, TIME};
use super::metadata::{self, Group, Location};
use super::page::Page;
use crate::deadline::Deadline;
use crate::entry::Entry;
use crate::error::damaged;
use crate::manifest::Sieve;
use crate::{ArchiveError, Result};

/// Enough for the footer and the checksums of a run of the usual size.
const TAIL_GUESS_BYTES: u64 = 96 << 10;
/// Enough for those of a run of 100 million changes.
const MOST_TAIL_BYTES: usize = 8 << 20;
/// A whole group of the longest changes takes about 60 MB.
const MOST_FETCHED_BYTES: u64 = 96 << 20;
/// How many changes one account may have under one ID. A request and its reversals are a handful.
pub const MOST_NAMESAKES: usize = 1 << 16;

const TOO_SHORT: &str = "it is shorter than its ending says";
const TOO_LARGE: &str = "a part of it is larger than any writer makes it";

/// Which of an account's rows are wanted.
#[derive(Clone, Debug)]
pub enum Filter {
    /// All with this ID.
    Id(RequestId),
    /// The last so many within both bounds, of those that the sieve keeps.
    Latest { before: FeedPosition, times: Range<UnixTime>, count: usize, sieve: Sieve },
}

impl Filter {
    /// The columns that it looks at.
    fn columns(&self) -> &'static [usize] {
        match self {
            Self::Id(_) => &[ACCOUNT, ID],
            Self::Latest { .. } => &[ACCOUNT, SLOT, PLACE, TIME],
        }
    }

    fn takes(&self, change: &Change) -> bool {
        match self {
            Self::Id(id) => change.id == *id,
            Self::Latest { before, times, sieve, .. } => {
                change.position < *before && times.contains(&change.time) && sieve.keeps(change)
            }
        }
    }

    fn most(&self) -> usize {
        if let Self::Latest { count, .. } = self { *count } else { usize::MAX }
    }
}

/// A run whose footer has been read.
#[derive(Debug)]
pub struct Table {
    place: Place,
    name: String,
    version: Version,
    checksums: Checksums,
    groups: Vec<Group>,
    tail_bytes: usize,
    is_checked: bool,
}

impl Table {
    /// The file of `run`. A repair may have taken out of it what `sieve` does not keep.
    pub fn of(place: &Place, run: &Entry, sieve: &Sieve) -> Result<Self> {
        // The staged copy goes only when the published one is there.
        let mut tables = run.staged_as.iter().chain([&run.name]).map(|name| Self::open(place, name));
        let table =
            tables.find_map(Result::transpose).ok_or_else(|| ArchiveError::Missing(run.name.clone()))??;
        let fits = table.records() == run.extent.records || !sieve.keeps_all();
        if fits { Ok(table) } else { Err(ArchiveError::Replaced(run.name.clone())) }
    }

    /// `None` if there is no such file.
    pub fn open(place: &Place, name: &str) -> Result<Option<Self>> {
        let mut length = TAIL_GUESS_BYTES;
        while let Some(Tail { bytes, version }) = place.read_tail(name, Some(length))? {
            match Checksums::open(&bytes).map_err(damaged(name))? {
                Opened::Short(_) if (bytes.len() as u64) < length => return Err(damaged(name)(TOO_SHORT)),
                Opened::Short(needed) if needed > MOST_TAIL_BYTES => return Err(damaged(name)(TOO_LARGE)),
                Opened::Short(needed) => length = needed as u64,
                Opened::Sound(checksums, footer) => {
                    let groups = metadata::groups(&footer).map_err(damaged(name))?;
                    let (place, name, tail_bytes) = (place.clone(), name.into(), bytes.len());
                    return Ok(Some(Self {
                        place,
                        name,
                        version,
                        checksums,
                        groups,
                        tail_bytes,
                        is_checked: true,
                    }));
                }
            }
        }
        Ok(None)
    }

    /// How many changes it has.
    pub fn records(&self) -> u64 {
        self.groups.iter().map(|group| group.rows as u64).sum()
    }

    /// How much was read to open it. Its memory is in proportion to that.
    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// The rows of `account` that `filter` takes, newest first.
    pub fn find(&self, account: AccountId, filter: &Filter, deadline: Deadline) -> Result<Vec<Change>> {
        let mut found = Vec::new();
        for group in self.groups.iter().rev().filter(|group| may_have(group, account)) {
            deadline.check()?;
            let index = self.read_index(group)?;
            // A busy account fills many pages, and its newest usually suffice. Twice as many are read each time, as a bucket is far away.
            let (mut left, mut length) = (self.rows_of(&index, account, deadline)?, PAGE_ROWS);
            while !left.is_empty() && found.len() < filter.most() {
                let rows = left.end.saturating_sub(length).max(left.start)..left.end;
                (left.end, length) = (rows.start, length * 2);
                let keys = self.read(&index, filter.columns().iter().copied(), rows.clone(), deadline)?;
                let wanted =
                    rows.zip(keys).rev().filter(|(_, key)| key.account == account && filter.takes(key));
                let wanted: Vec<_> = wanted.map(|(row, _)| row).take(filter.most() - found.len()).collect();
                if found.len() + wanted.len() > MOST_NAMESAKES {
                    return Err(ArchiveError::TooMany);
                }
                for adjacent in wanted.chunk_by(|row, next| *row == next + 1) {
                    let rows = adjacent[adjacent.len() - 1]..adjacent[0] + 1;
                    found.extend(self.read(&index, 0..group.chunks.len(), rows, deadline)?.into_iter().rev());
                }
            }
            if found.len() == filter.most() {
                break;
            }
        }
        Ok(found)
    }

    /// The rows of a group that can have `account`. Most runs have none, so only that column is read, and only where the index cannot tell.
    fn rows_of(&self, index: &Index, account: AccountId, deadline: Deadline) -> Result<Range<usize>> {
        let near = index.rows_near(account).map_err(damaged(&self.name))?;
        if near.len() > PAGE_ROWS {
            return Ok(near);
        }
        let rows = self.read(index, [ACCOUNT].into_iter(), near.clone(), deadline)?;
        let start = rows.partition_point(|row| row.account < account);
        Ok(near.start + start..near.start + rows.partition_point(|row| row.account <= account))
    }

    /// Gives every row to `take`, sorted by account, with only one group in memory at a time.
    pub fn for_each(&self, mut take: impl FnMut(Change)) -> Result<()> {
        for group in &self.groups {
            let rows =
                self.read(&self.read_index(group)?, 0..group.chunks.len(), 0..group.rows, Deadline::NEVER)?;
            rows.into_iter().for_each(&mut take);
        }
        Ok(())
    }

    /// Every row, unless there are more than the `most` that its caller has memory for.
    pub fn read_all(&self, most: usize) -> Result<Vec<Change>> {
        if self.records() > most as u64 {
            return Err(ArchiveError::TooLong(self.name.clone()));
        }
        let mut changes = Vec::with_capacity(self.records() as usize);
        self.for_each(|change| changes.push(change)).map(|()| changes)
    }

    /// The `key` of every row, whatever the checksums say. Any of them may be wrong.
    pub fn salvage(mut self, key: &Key) -> Result<Vec<[u64; 3]>> {
        self.is_checked = false;
        let mut keys = Vec::new();
        for group in &self.groups {
            let (index, columns) = (self.read_index(group)?, key.columns.iter().copied());
            keys.extend(self.read(&index, columns, 0..group.rows, Deadline::NEVER)?.iter().map(key.of));
        }
        Ok(keys)
    }

    /// Some rows, in which only `columns` are filled in.
    fn read(
        &self,
        index: &Index,
        columns: impl Iterator<Item = usize> + Clone,
        rows: Range<usize>,
        deadline: Deadline,
    ) -> Result<Vec<Change>> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let pages: Vec<_> = columns
            .clone()
            .map(|column| index.pages_of(column))
            .collect::<Result<_, _>>()
            .map_err(damaged(&self.name))?;
        let fetched = self.fetch(pages.iter().flat_map(|pages| pages.byte_ranges(&rows)))?;
        let mut changes = vec![columns::blank(); rows.len()];
        for (column, pages) in columns.zip(pages) {
            let open = |bytes: &_| Page::open(fetched.get(bytes)?, index.group.chunks[column].is_compressed);
            let dictionary = pages.dictionary.as_ref().map(open);
            let dictionary = dictionary.transpose().map_err(damaged(&self.name))?;
            let words = dictionary.as_ref().map_or(Ok(Vec::new()), |it| it.words(&COLUMNS[column]));
            let words = words.map_err(damaged(&self.name))?;
            for page in pages.with(&rows) {
                deadline.check()?;
                let (start, end) = (rows.start.max(page.rows.start), rows.end.min(page.rows.end));
                let [of_page, of_changes] =
                    [page.rows.start, rows.start].map(|first| start - first..end - first);
                let (rows, changes) = ((page.rows.len(), of_page), &mut changes[of_changes]);
                let filled =
                    open(&page.bytes).and_then(|it| it.fill(&COLUMNS[column], &words, rows, changes));
                filled.map_err(damaged(&self.name))?;
            }
        }
        Ok(changes)
    }

    fn read_index<'a>(&self, group: &'a Group) -> Result<Index<'a>> {
        let bounds = &group.chunks[ACCOUNT].column_index;
        let offsets = group.chunks.iter().map(|chunk| &chunk.offset_index);
        let fetched = self.fetch([bounds].into_iter().chain(offsets).cloned())?;
        Ok(Index { group, fetched, pages: group.chunks.iter().map(|_| OnceCell::new()).collect() })
    }

    fn fetch(&self, wanted: impl IntoIterator<Item = Range<u64>>) -> Result<Fetched> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for range in wanted.into_iter().filter(|it| !it.is_empty()) {
            let blocks = self.checksums.blocks_of(&range).map_err(damaged(&self.name))?;
            match ranges.last_mut().filter(|last| (last.start..=last.end).contains(&blocks.start)) {
                Some(last) => last.end = last.end.max(blocks.end),
                None => ranges.push(blocks),
            }
        }
        if ranges.iter().map(|range| range.end - range.start).sum::<u64>() > MOST_FETCHED_BYTES {
            return Err(damaged(&self.name)(TOO_LARGE));
        }
        let parts = self.place.read_ranges(&self.name, &self.version, &ranges)?;
        let parts = parts.ok_or_else(|| ArchiveError::Missing(self.name.clone()))?;
        let parts: Vec<_> = ranges.iter().map(|range| range.start).zip(parts).collect();
        parts
            .iter()
            .filter(|_| self.is_checked)
            .try_for_each(|(start, bytes)| self.checksums.check(*start, bytes))
            .map_err(damaged(&self.name))?;
        Ok(Fetched(parts))
    }
}

fn may_have(group: &Group, account: AccountId) -> bool {
    let [least, greatest] = group.chunks[ACCOUNT].bounds;
    least.is_none_or(|it| it <= account) && greatest.is_none_or(|it| account <= it)
}

/// The page index of one row group. A column's part is parsed when it is first needed.
struct Index<'a> {
    group: &'a Group,
    fetched: Fetched,
    /// By column.
    pages: Vec<OnceCell<Result<Pages, Malformed>>>,
}

/// Where one column of a group is.
struct Pages {
    dictionary: Option<Range<u64>>,
    all: Vec<Location>,
}

impl Index<'_> {
    /// The rows of the pages that can have `account`.
    fn rows_near(&self, account: AccountId) -> Result<Range<usize>, Malformed> {
        let accounts = metadata::accounts(self.fetched.get(&self.group.chunks[ACCOUNT].column_index)?)?;
        let pages = &self.pages_of(ACCOUNT)?.all;
        if accounts.len() != pages.len() {
            return Err(Malformed("its page index is not whole"));
        }
        let start = accounts.partition_point(|&[_, last]| last < account);
        let end = accounts.partition_point(|&[first, _]| first <= account);
        let first_row = |page: usize| pages.get(page).map_or(self.group.rows, |it| it.rows.start);
        Ok(first_row(start)..first_row(end))
    }

    fn pages_of(&self, column: usize) -> Result<&Pages, Malformed> {
        let chunk = &self.group.chunks[column];
        let parse = || {
            let all = metadata::locations(self.fetched.get(&chunk.offset_index)?, self.group.rows)?;
            Ok(Pages { dictionary: chunk.dictionary.map(|start| start..all[0].bytes.start), all })
        };
        self.pages[column].get_or_init(parse).as_ref().map_err(|&error| error)
    }
}

impl Pages {
    fn with(&self, rows: &Range<usize>) -> impl Iterator<Item = &Location> {
        self.all.iter().filter(|page| page.rows.start < rows.end && rows.start < page.rows.end)
    }

    fn byte_ranges(&self, rows: &Range<usize>) -> impl Iterator<Item = Range<u64>> {
        self.dictionary.clone().into_iter().chain(self.with(rows).map(|it| it.bytes.clone()))
    }
}

/// Parts of a file, each with its offset.
struct Fetched(Vec<(u64, Bytes)>);

impl Fetched {
    fn get(&self, range: &Range<u64>) -> Result<&[u8], Malformed> {
        let found = self.0.iter().find_map(|(start, bytes)| {
            bytes.get(range.start.checked_sub(*start)? as usize..range.end.checked_sub(*start)? as usize)
        });
        found.ok_or(Malformed("a page is not where the index says"))
    }
}
