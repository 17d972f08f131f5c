//! Reading a whole run, or one account's rows of it.
//!
//! A bucket is far away, so each step first works out all the bytes that it needs, and fetches them together.

use std::ops::Range;
use std::sync::Arc;

use bytes::buf::Reader;
use bytes::{Buf, Bytes};
use client::feed::{Change, FeedPosition};
use parquet::basic::Type;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArrayType, DataType, FixedLenByteArrayType, Int32Type, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::{ChunkReader, Length, SerializedPageReader};
use parquet::file::statistics::Statistics;
use place::{Place, Tail, Version};
use types::{AccountId, RequestId, UnixTime};

use super::checksums::{Checksums, Opened};
use super::columns::{self, ACCOUNT, COLUMNS, Field, ID, PLACE, SLOT, TIME};
use crate::error::damaged;
use crate::{ArchiveError, Result};

/// Enough for the footer and the checksums of a run of the usual size.
const TAIL_GUESS_BYTES: u64 = 96 << 10;

/// How many rows a pass over a whole run decodes together.
const ROWS_AT_ONCE: usize = 1 << 15;

const TOO_SHORT: &str = "it is shorter than its ending says";

type Parsed<T> = Result<T, ParquetError>;

/// Which of an account's rows are wanted.
#[derive(Clone, Debug)]
pub enum Filter {
    /// All with this ID.
    Id(RequestId),
    /// All that [have the name](RequestId::has_name_of) of this ID.
    Name(RequestId),
    /// The last so many within both bounds.
    Latest { before: FeedPosition, times: Range<UnixTime>, count: usize },
}

impl Filter {
    /// The columns that it looks at.
    fn columns(&self) -> &'static [usize] {
        match self {
            Self::Id(_) | Self::Name(_) => &[ACCOUNT, ID],
            Self::Latest { .. } => &[ACCOUNT, SLOT, PLACE, TIME],
        }
    }

    fn takes(&self, change: &Change) -> bool {
        match self {
            Self::Id(id) => change.id == *id,
            Self::Name(id) => change.id.has_name_of(*id),
            Self::Latest { before, times, .. } => change.position < *before && times.contains(&change.time),
        }
    }

    /// The same, for a run from whose rows some must then be left out.
    pub fn without_limit(&self) -> Self {
        match self.clone() {
            Self::Latest { before, times, .. } => Self::Latest { before, times, count: usize::MAX },
            by_id => by_id,
        }
    }

    fn most(&self) -> usize {
        if let Self::Latest { count, .. } = self { *count } else { usize::MAX }
    }
}

/// Every change of the run `name`, sorted by account.
pub fn decode(name: &str, file: Bytes) -> Result<Vec<Change>> {
    let Opened::Sound(checksums, footer) = Checksums::open(&file).map_err(damaged(name))? else {
        return Err(damaged(name)(TOO_SHORT));
    };
    let body = Arc::new(Fetched(vec![(0, checksums.body_of(&file).map_err(damaged(name))?)]));
    let mut changes = Vec::new();
    for group in parse_footer(&footer).map_err(damaged(name))?.row_groups() {
        let chunk = |column| Chunk { group, column, pages: None, rows: 0..group.num_rows() as usize };
        let chunks: Vec<_> = (0..group.num_columns()).map(chunk).collect();
        changes.extend(read_rows(&body, &chunks).map_err(damaged(name))?);
    }
    Ok(changes)
}

fn parse_footer(footer: &Bytes) -> Parsed<ParquetMetaData> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(footer)?;
    let names = footer.file_metadata().schema_descr().columns().iter().map(|column| column.name());
    let are_first = |count| names.clone().eq(COLUMNS.iter().take(count).map(|column| column.name));
    if are_first(COLUMNS.len()) || are_first(columns::EARLIER_COLUMNS) {
        Ok(footer)
    } else {
        Err(flaw("it has other columns"))
    }
}

fn flaw(what: &str) -> ParquetError {
    ParquetError::General(what.into())
}

/// A run whose footer has been read.
#[derive(Debug)]
pub struct Table {
    place: Place,
    name: String,
    version: Version,
    checksums: Checksums,
    footer: ParquetMetaData,
}

impl Table {
    /// `None` if there is no such file.
    pub fn open(place: &Place, name: &str) -> Result<Option<Self>> {
        let mut length = TAIL_GUESS_BYTES;
        while let Some(Tail { bytes, version }) = place.read_tail(name, Some(length))? {
            match Checksums::open(&bytes).map_err(damaged(name))? {
                Opened::Short(_) if (bytes.len() as u64) < length => return Err(damaged(name)(TOO_SHORT)),
                Opened::Short(needed) => length = needed as u64,
                Opened::Sound(checksums, footer) => {
                    let footer = parse_footer(&footer).map_err(damaged(name))?;
                    return Ok(Some(Self {
                        place: place.clone(),
                        name: name.into(),
                        version,
                        checksums,
                        footer,
                    }));
                }
            }
        }
        Ok(None)
    }

    /// How many changes it has.
    pub fn records(&self) -> u64 {
        self.footer.file_metadata().num_rows().cast_unsigned()
    }

    /// The rows of `account` that `filter` takes, newest first.
    pub fn find(&self, account: AccountId, filter: &Filter) -> Result<Vec<Change>> {
        let mut found = Vec::new();
        for group in self.footer.row_groups().iter().rev().filter(|group| may_have(group, account)) {
            let index = self.read_index(group)?;
            let rows = index.rows_near(account);
            // Most runs have nothing, so the other columns wait until these have shown that this one does.
            let keys = self.read(&index, filter.columns().iter().copied(), rows.clone())?;
            let wanted = rows.zip(&keys).rev().filter(|(_, key)| key.account == account && filter.takes(key));
            let wanted: Vec<_> = wanted.map(|(row, _)| row).take(filter.most() - found.len()).collect();
            for adjacent in wanted.chunk_by(|row, next| *row == next + 1) {
                let rows = adjacent[adjacent.len() - 1]..adjacent[0] + 1;
                found.extend(self.read(&index, 0..group.num_columns(), rows)?.into_iter().rev());
            }
            if found.len() == filter.most() {
                break;
            }
        }
        Ok(found)
    }

    /// Shows every row to `take`, with only a few in memory at a time.
    pub fn for_each(&self, mut take: impl FnMut(&Change)) -> Result<()> {
        for group in self.footer.row_groups() {
            let (index, rows) = (self.read_index(group)?, group.num_rows() as usize);
            for first in (0..rows).step_by(ROWS_AT_ONCE) {
                self.read(&index, 0..group.num_columns(), first..rows.min(first + ROWS_AT_ONCE))?
                    .iter()
                    .for_each(&mut take);
            }
        }
        Ok(())
    }

    /// Some rows, in which only `columns` are filled in.
    fn read(
        &self,
        index: &Index,
        columns: impl Iterator<Item = usize>,
        rows: Range<usize>,
    ) -> Result<Vec<Change>> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let chunk = |column| Chunk {
            group: index.group,
            column,
            pages: Some(&index.pages[column]),
            rows: rows.clone(),
        };
        let chunks: Vec<_> = columns.map(chunk).collect();
        read_rows(&self.fetch(chunks.iter().flat_map(Chunk::byte_ranges))?, &chunks)
            .map_err(damaged(&self.name))
    }

    fn read_index<'a>(&self, group: &'a RowGroupMetaData) -> Result<Index<'a>> {
        let offsets: Option<Vec<_>> =
            group.columns().iter().map(|chunk| chunk.offset_index_range()).collect();
        let (offsets, bounds) = Option::zip(offsets, group.column(ACCOUNT).column_index_range())
            .ok_or_else(|| damaged(&self.name)("it has no page index"))?;
        let fetched = self.fetch([bounds.clone(), offsets[0].start..offsets[offsets.len() - 1].end])?;
        let part = |range: &Range<u64>| fetched.get_bytes(range.start, (range.end - range.start) as usize);
        let parse = || {
            let ColumnIndexMetaData::INT64(bounds) = decode_column_index(&part(&bounds)?, Type::INT64)?
            else {
                return Err(flaw("its accounts are no numbers"));
            };
            let pairs = bounds.min_values().iter().zip(bounds.max_values());
            let accounts =
                pairs.map(|(min, max)| [min, max].map(|it| AccountId(it.cast_unsigned()))).collect();
            let pages =
                offsets.iter().map(|range| Ok(decode_offset_index(&part(range)?)?.page_locations().clone()));
            Ok(Index { group, accounts, pages: pages.collect::<Parsed<_>>()? })
        };
        parse().map_err(damaged(&self.name))
    }

    fn fetch(&self, wanted: impl IntoIterator<Item = Range<u64>>) -> Result<Arc<Fetched>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for blocks in wanted.into_iter().filter(|it| !it.is_empty()).map(|it| self.checksums.blocks_of(&it)) {
            match ranges.last_mut().filter(|last| (last.start..=last.end).contains(&blocks.start)) {
                Some(last) => last.end = last.end.max(blocks.end),
                None => ranges.push(blocks),
            }
        }
        let parts = self.place.read_ranges(&self.name, &self.version, &ranges)?;
        let parts = parts.ok_or_else(|| ArchiveError::Missing(self.name.clone()))?;
        let parts: Vec<_> = ranges.iter().map(|range| range.start).zip(parts).collect();
        parts
            .iter()
            .try_for_each(|(start, bytes)| self.checksums.check(*start, bytes))
            .map_err(damaged(&self.name))?;
        Ok(Arc::new(Fetched(parts)))
    }
}

fn may_have(group: &RowGroupMetaData, account: AccountId) -> bool {
    let Some(Statistics::Int64(bounds)) = group.column(ACCOUNT).statistics() else { return true };
    bounds.min_opt().is_none_or(|min| min.cast_unsigned() <= account.0)
        && bounds.max_opt().is_none_or(|max| account.0 <= max.cast_unsigned())
}

/// The page index of one row group.
struct Index<'a> {
    group: &'a RowGroupMetaData,
    /// The first account and the last of each page of that column.
    accounts: Vec<[AccountId; 2]>,
    /// By column.
    pages: Vec<Vec<PageLocation>>,
}

impl Index<'_> {
    /// The rows of the pages that can have `account`.
    fn rows_near(&self, account: AccountId) -> Range<usize> {
        let start = self.accounts.partition_point(|&[_, last]| last < account);
        let end = self.accounts.partition_point(|&[first, _]| first <= account);
        let first_row = |page: usize| {
            self.pages[ACCOUNT].get(page).map_or(self.group.num_rows(), |it| it.first_row_index) as usize
        };
        first_row(start)..first_row(end)
    }
}

/// Some rows of one column of one row group.
struct Chunk<'a> {
    group: &'a RowGroupMetaData,
    column: usize,
    pages: Option<&'a Vec<PageLocation>>,
    rows: Range<usize>,
}

impl Chunk<'_> {
    /// Those of the dictionary, which may be empty, and of the pages that have the rows.
    fn byte_ranges(&self) -> [Range<u64>; 2] {
        let (start, length) = self.group.column(self.column).byte_range();
        let pages = self.pages.map_or(&[][..], Vec::as_slice);
        let offset = |page: usize| pages.get(page).map_or(start + length, |page| page.offset as u64);
        let begun_by = |row: usize| pages.partition_point(|page| page.first_row_index as usize <= row);
        [
            start..offset(0),
            offset(begun_by(self.rows.start).saturating_sub(1))..offset(begun_by(self.rows.end - 1)),
        ]
    }

    /// Puts the rows' values into `changes`.
    fn fill(&self, changes: &mut [Change], fetched: &Arc<Fetched>) -> Parsed<()> {
        match COLUMNS[self.column].field {
            Field::Number(_, set) => self.set_each::<Int64Type>(changes, fetched, |change, value| {
                set(change, value);
                Some(())
            }),
            Field::Rare(_, set) => self.set_each::<Int64Type>(changes, fetched, |change, value| {
                set(change, value.cast_unsigned());
                Some(())
            }),
            Field::Code(_, set) => self.set_each::<Int32Type>(changes, fetched, |change, code| {
                code.try_into().ok().map(|code| set(change, code))
            }),
            Field::Text(_, set) => self.set_each::<ByteArrayType>(changes, fetched, |change, text| {
                text.as_utf8().ok().map(|text| set(change, text))
            }),
            Field::Name(_, set) => self.set_each::<ByteArrayType>(changes, fetched, |change, name| {
                set(change, name.as_utf8().ok()?)
            }),
            Field::Id(_, set) => self.set_each::<FixedLenByteArrayType>(changes, fetched, |change, id| {
                id.data().try_into().ok().map(|bytes| set(change, RequestId(u128::from_be_bytes(bytes))))
            }),
        }
    }

    fn set_each<T: DataType>(
        &self,
        changes: &mut [Change],
        fetched: &Arc<Fetched>,
        set: impl Fn(&mut Change, T::T) -> Option<()>,
    ) -> Parsed<()> {
        let (metadata, total) = (self.group.column(self.column), self.group.num_rows() as usize);
        let pages = SerializedPageReader::new(fetched.clone(), metadata, total, self.pages.cloned())?;
        let mut reader = ColumnReaderImpl::<T>::new(metadata.column_descr_ptr(), Box::new(pages));
        reader.skip_records(self.rows.start)?;
        let (mut is_present, mut values) = (Vec::new(), Vec::new());
        if reader.read_records(changes.len(), Some(&mut is_present), None, &mut values)?.0 < changes.len() {
            return Err(flaw("a column ends too early"));
        }
        // A required column says nothing of it.
        is_present.resize(changes.len(), 1);
        let present = changes.iter_mut().zip(is_present).filter(|(_, is_present)| *is_present > 0);
        let filled = present.zip(values).try_for_each(|((change, _), value)| set(change, value));
        filled.ok_or_else(|| flaw("it has a value that this release does not know"))
    }
}

/// Reads the same rows of several columns.
fn read_rows(fetched: &Arc<Fetched>, chunks: &[Chunk]) -> Parsed<Vec<Change>> {
    let mut changes = vec![columns::blank(); chunks[0].rows.len()];
    chunks.iter().try_for_each(|chunk| chunk.fill(&mut changes, fetched))?;
    Ok(changes)
}

/// Parts of a file, each with its offset, in the guise of the file.
struct Fetched(Vec<(u64, Bytes)>);

impl Fetched {
    fn rest_at(&self, offset: u64, least: usize) -> Parsed<Bytes> {
        let rest = self.0.iter().find_map(|(start, bytes)| {
            let skipped = usize::try_from(offset.checked_sub(*start)?).ok()?;
            (skipped.checked_add(least)? <= bytes.len()).then(|| bytes.slice(skipped..))
        });
        rest.ok_or_else(|| flaw("a page is not where the index says"))
    }
}

impl Length for Fetched {
    fn len(&self) -> u64 {
        self.0.iter().map(|(start, bytes)| start + bytes.len() as u64).max().unwrap_or(0)
    }
}

impl ChunkReader for Fetched {
    type T = Reader<Bytes>;

    fn get_read(&self, start: u64) -> Parsed<Self::T> {
        self.rest_at(start, 1).map(Buf::reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Parsed<Bytes> {
        self.rest_at(start, length).map(|rest| rest.slice(..length))
    }
}
