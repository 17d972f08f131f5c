//! One page of one column, in the encodings that the writer uses.
//!
//! How many values there are is known from the page index, so no count in the page itself decides how much memory is taken.

use std::borrow::Cow;
use std::iter::repeat_n;
use std::ops::Range;

use client::feed::Change;
use types::{Malformed, Reader, RequestId};

use super::columns::{Column, Field};
use super::thrift::{Value, signed_varint, varint};

/// A page of the longest texts takes 130 KB, and a dictionary of every category 260 KB.
const MOST_PAGE_BYTES: usize = 1 << 20;
const WRONG: Malformed = Malformed("a page makes no sense");

// The encodings, by their numbers in `parquet.thrift`.
const PLAIN: u64 = 0;
const DELTA_BINARY_PACKED: u64 = 5;
const RLE_DICTIONARY: u64 = 8;

/// A page of data or a dictionary, after decompression.
pub struct Page<'a> {
    /// Its rows, or its words.
    count: usize,
    encoding: u64,
    body: Cow<'a, [u8]>,
}

impl<'a> Page<'a> {
    /// `bytes` are its header and its body.
    pub fn open(bytes: &'a [u8], is_compressed: bool) -> Result<Self, Malformed> {
        let (mut reader, mut count, mut encoding) = (Reader::new(bytes), 0, PLAIN);
        Value::structure(&mut reader).fields(|number, field| match number {
            5 | 7 => field.fields(|number, field| match number {
                1 => field.number().map(|it| count = it as usize),
                2 => field.number().map(|it| encoding = it),
                _ => field.skip(),
            }),
            _ => field.skip(),
        })?;
        let stored = reader.rest();
        let length = if is_compressed { snap::raw::decompress_len(stored).ok() } else { Some(stored.len()) };
        length.filter(|&it| it <= MOST_PAGE_BYTES).ok_or(WRONG)?;
        let body = match is_compressed {
            true => snap::raw::Decoder::new().decompress_vec(stored).or(Err(WRONG))?.into(),
            false => stored.into(),
        };
        Ok(Self { count, encoding, body })
    }

    /// Those of a dictionary.
    pub fn words(&self, column: &Column) -> Result<Vec<&[u8]>, Malformed> {
        plain(&mut Reader::new(&self.body), column, self.count)
    }

    /// Puts the values of the `wanted` ones of its `rows` into as many `changes`.
    pub fn fill(
        &self,
        column: &Column,
        dictionary: &[&[u8]],
        (rows, wanted): (usize, Range<usize>),
        changes: &mut [Change],
    ) -> Result<(), Malformed> {
        let mut reader = Reader::new(&self.body);
        if self.count != rows {
            return Err(WRONG);
        }
        let mut is_present = vec![1; wanted.end];
        if column.is_optional() {
            let length = reader.u32()? as usize;
            is_present = runs(&mut Reader::new(reader.bytes(length)?), 1, wanted.end)?;
        }
        let count = |rows: &[u64]| rows.iter().filter(|&&it| it != 0).count();
        let (skipped, total) = (count(&is_present[..wanted.start]), count(&is_present));
        let changes = changes.iter_mut().zip(&is_present[wanted]).filter(|(_, it)| **it != 0).map(|it| it.0);
        let filled = match self.encoding {
            _ if skipped == total => Some(()),
            DELTA_BINARY_PACKED => (changes.zip(&deltas(&mut reader, total)?[skipped..]))
                .try_for_each(|(change, number)| set(column, change, &number.to_le_bytes())),
            PLAIN => (changes.zip(&plain(&mut reader, column, total)?[skipped..]))
                .try_for_each(|(change, value)| set(column, change, value)),
            RLE_DICTIONARY => {
                let width = reader.u8()?;
                (changes.zip(&runs(&mut reader, width, total)?[skipped..]))
                    .try_for_each(|(change, &word)| set(column, change, dictionary.get(word as usize)?))
            }
            _ => None,
        };
        filled.ok_or(Malformed("it has a value that this release does not know"))
    }
}

/// `value` is in the plain encoding, without a length.
#[inline]
fn set(column: &Column, change: &mut Change, value: &[u8]) -> Option<()> {
    match column.field {
        Field::Number(_, set) => set(change, i64::from_le_bytes(value.try_into().ok()?)),
        Field::Rare(_, set) => set(change, u64::from_le_bytes(value.try_into().ok()?)),
        Field::Account(_) => {}
        Field::Code(_, set) => set(change, u32::from_le_bytes(value.try_into().ok()?).try_into().ok()?),
        Field::Name(_, set) => set(change, str::from_utf8(value).ok()?)?,
        Field::Text(_, set) => set(change, str::from_utf8(value).ok()?),
        Field::Bytes(_, set) => set(change, value)?,
        Field::Id(_, set) => set(change, RequestId(u128::from_be_bytes(value.try_into().ok()?))),
    }
    Some(())
}

fn plain<'a>(reader: &mut Reader<'a>, column: &Column, count: usize) -> Result<Vec<&'a [u8]>, Malformed> {
    let value = |_| {
        let length = match column.field {
            Field::Number(..) | Field::Rare(..) | Field::Account(_) => size_of::<i64>(),
            Field::Code(..) => size_of::<i32>(),
            Field::Id(..) => size_of::<RequestId>(),
            Field::Name(..) | Field::Text(..) | Field::Bytes(..) => reader.u32()? as usize,
        };
        // No writer makes a longer one, and it would be copied for each row that refers to it.
        if length > u8::MAX.into() { Err(WRONG) } else { reader.bytes(length) }
    };
    (0..count).map(value).collect()
}

/// The first `count` of some numbers of `width` bits, which come in runs: of one number repeated, or of eight at a time.
fn runs(reader: &mut Reader, width: u8, count: usize) -> Result<Vec<u64>, Malformed> {
    let mut numbers = Vec::with_capacity(count);
    while numbers.len() < count {
        let (head, missing) = (varint(reader)? as usize, count - numbers.len());
        let length = (head >> 1).min(missing);
        if head & 1 == 1 {
            numbers.extend(unpack(reader, width, missing.min(length * 8))?);
        } else {
            numbers.extend(unpack(reader, width, 1)?.flat_map(|number| repeat_n(number, length)));
        }
    }
    Ok(numbers)
}

/// The first `count` of some numbers that are kept as differences. Each block has its least, and each part of it a width for the rest.
fn deltas(reader: &mut Reader, count: usize) -> Result<Vec<i64>, Malformed> {
    let (in_block, parts, total) = (varint(reader)?, varint(reader)?, varint(reader)?);
    let in_part = in_block.checked_div(parts).filter(|&it| it > 0 && total >= count as u64).ok_or(WRONG)?;
    let (mut last, mut numbers) = (signed_varint(reader)?, Vec::with_capacity(count));
    numbers.push(last);
    while numbers.len() < count {
        let least = signed_varint(reader)?;
        for &width in reader.bytes(parts as usize)? {
            let wanted = (count - numbers.len()).min(in_part as usize);
            if wanted == 0 {
                break;
            }
            numbers.extend(unpack(reader, width, wanted)?.map(|rest| {
                last = last.wrapping_add(least).wrapping_add(rest.cast_signed());
                last
            }));
        }
    }
    Ok(numbers)
}

/// So many numbers of `width` bits each, the lowest bit first.
fn unpack<'a>(
    reader: &mut Reader<'a>,
    width: u8,
    count: usize,
) -> Result<impl Iterator<Item = u64> + use<'a>, Malformed> {
    let width = Some(usize::from(width)).filter(|&it| it <= u64::BITS as usize).ok_or(WRONG)?;
    let mut bytes = reader.bytes((count * width).div_ceil(8))?.iter();
    let (mut waiting, mut bits) = (0u128, 0);
    Ok((0..count).map(move |_| {
        while bits < width {
            waiting |= u128::from(*bytes.next().expect("all their bytes were taken")) << bits;
            bits += 8;
        }
        let number = waiting & ((1 << width) - 1);
        (waiting, bits) = (waiting >> width, bits - width);
        number as u64
    }))
}
