//! What a lookup needs of a run's footer and page index. The fields' numbers are those of `parquet.thrift`.

use std::ops::Range;

use types::{AccountId, Malformed, Reader};

use super::columns::{COLUMNS, EARLIER_COLUMNS};
use super::thrift::Value;
use super::{GROUP_ROWS, PAGE_ROWS};

/// No writer makes so many of one column in one group.
const MOST_PAGES: usize = 8 * GROUP_ROWS / PAGE_ROWS;
const OTHER_COLUMNS: Malformed = Malformed("it has other columns");

/// A row group. It has some rows, and all the columns of its format.
#[derive(Debug, Default)]
pub struct Group {
    pub rows: usize,
    pub chunks: Vec<Chunk>,
}

/// One column of a group.
#[derive(Debug, Default)]
pub struct Chunk {
    pub is_compressed: bool,
    /// Where its dictionary begins, which ends at its first page.
    pub dictionary: Option<u64>,
    /// The least value and the greatest, which mean something only for accounts.
    pub bounds: [Option<AccountId>; 2],
    /// Where its pages are listed.
    pub offset_index: Range<u64>,
    /// Where their bounds are.
    pub column_index: Range<u64>,
}

/// Where a page is, and which rows of its group it has.
#[derive(Debug)]
pub struct Location {
    pub bytes: Range<u64>,
    pub rows: Range<usize>,
}

/// The groups that a footer lists.
pub fn groups(footer: &[u8]) -> Result<Vec<Group>, Malformed> {
    let (mut names, mut groups) = (Vec::new(), Vec::new());
    Value::structure(&mut Reader::new(footer)).fields(|number, field| match number {
        2 => field.list(1 + COLUMNS.len(), name).map(|it| names = it),
        4 => field.list(usize::MAX, group).map(|it| groups = it),
        _ => field.skip(),
    })?;
    // The schema's root comes first.
    let names = names.get(1..).unwrap_or_default();
    let is_ours = (names.len() == COLUMNS.len() || EARLIER_COLUMNS.contains(&names.len()))
        && names.iter().zip(COLUMNS).all(|(name, column)| *name == column.name.as_bytes())
        && groups.iter().all(|group| group.chunks.len() == names.len());
    if is_ours { Ok(groups) } else { Err(OTHER_COLUMNS) }
}

fn name<'a>(element: Value<'_, 'a>) -> Result<&'a [u8], Malformed> {
    let mut name = &[][..];
    element.fields(|number, field| match number {
        4 => field.binary().map(|it| name = it),
        _ => field.skip(),
    })?;
    Ok(name)
}

fn group(value: Value) -> Result<Group, Malformed> {
    let mut group = Group::default();
    value.fields(|number, field| match number {
        1 => field.list(COLUMNS.len(), chunk).map(|it| group.chunks = it),
        3 => field.number().map(|it| group.rows = it as usize),
        _ => field.skip(),
    })?;
    let is_sound = (1..=GROUP_ROWS).contains(&group.rows) && group.chunks.len() >= EARLIER_COLUMNS[0];
    if is_sound { Ok(group) } else { Err(Malformed("a row group has a size that no writer gives it")) }
}

fn chunk(value: Value) -> Result<Chunk, Malformed> {
    let (mut chunk, mut indexes) = (Chunk::default(), [0; 4]);
    value.fields(|number, field| match number {
        3 => describe(&mut chunk, field),
        4..=7 => field.number().map(|it| indexes[number as usize - 4] = it),
        _ => field.skip(),
    })?;
    let [offset_index, column_index] = [0, 2].map(|at| indexes[at]..indexes[at] + indexes[at + 1]);
    if offset_index.is_empty() {
        return Err(Malformed("it has no page index"));
    }
    Ok(Chunk { offset_index, column_index, ..chunk })
}

fn describe(chunk: &mut Chunk, metadata: Value) -> Result<(), Malformed> {
    metadata.fields(|number, field| match number {
        4 => field.number().map(|codec| chunk.is_compressed = codec != 0),
        11 => field.number().map(|offset| chunk.dictionary = Some(offset)),
        12 => field.fields(|number, statistic| match number {
            5 => account(statistic).map(|it| chunk.bounds[1] = Some(it)),
            6 => account(statistic).map(|it| chunk.bounds[0] = Some(it)),
            _ => statistic.skip(),
        }),
        _ => field.skip(),
    })
}

fn account(bound: Value) -> Result<AccountId, Malformed> {
    Reader::new(bound.binary()?).u64().map(AccountId)
}

/// The first account and the last of each page of that column.
pub fn accounts(column_index: &[u8]) -> Result<Vec<[AccountId; 2]>, Malformed> {
    let (mut first, mut last) = (Vec::new(), Vec::new());
    Value::structure(&mut Reader::new(column_index)).fields(|number, field| match number {
        2 => field.list(MOST_PAGES, account).map(|it| first = it),
        3 => field.list(MOST_PAGES, account).map(|it| last = it),
        _ => field.skip(),
    })?;
    Ok(first.into_iter().zip(last).map(Into::into).collect())
}

/// The pages of a chunk. They follow each other in the file, and have each of the group's `rows` once.
pub fn locations(offset_index: &[u8], rows: usize) -> Result<Vec<Location>, Malformed> {
    let mut listed = Vec::new();
    Value::structure(&mut Reader::new(offset_index)).fields(|number, field| match number {
        1 => field.list(MOST_PAGES, offset_size_and_first_row).map(|it| listed = it),
        _ => field.skip(),
    })?;
    let ends = listed.iter().skip(1).map(|&[.., first_row]| first_row as usize).chain([rows]);
    let locate = |(&[offset, size, first_row], end): (&[u64; 3], usize)| Location {
        bytes: offset..offset + size,
        rows: first_row as usize..end,
    };
    let pages: Vec<_> = listed.iter().zip(ends).map(locate).collect();
    let is_sound = pages.first().is_some_and(|first| first.rows.start == 0)
        && pages.iter().all(|page| !page.rows.is_empty())
        && pages.is_sorted_by(|one, next| one.bytes.end == next.bytes.start);
    if is_sound { Ok(pages) } else { Err(Malformed("its pages are out of order")) }
}

fn offset_size_and_first_row(location: Value) -> Result<[u64; 3], Malformed> {
    let mut numbers = [0; 3];
    location.fields(|number, field| match number {
        1..=3 => field.number().map(|it| numbers[number as usize - 1] = it),
        _ => field.skip(),
    })?;
    Ok(numbers)
}
