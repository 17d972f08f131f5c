//! Thrift's compact protocol, in which Parquet describes its files. Nothing here allocates.

use types::{Malformed, Reader};

const WRONG: Malformed = Malformed("its metadata makes no sense");
/// Parquet's structures go about eight deep.
const MOST_DEPTH: u8 = 16;

// The types of values.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I64: u8 = 6;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// The next value of a reader. It must be read or skipped before the one after it.
pub struct Value<'r, 'a> {
    reader: &'r mut Reader<'a>,
    kind: u8,
    depth: u8,
}

impl<'r, 'a> Value<'r, 'a> {
    /// The structure with which `reader` goes on.
    pub fn structure(reader: &'r mut Reader<'a>) -> Self {
        Self { reader, kind: STRUCT, depth: 0 }
    }

    /// No number that we read may be negative.
    pub fn number(self) -> Result<u64, Malformed> {
        self.expect((I16..=I64).contains(&self.kind))?;
        signed_varint(self.reader)?.try_into().or(Err(WRONG))
    }

    pub fn binary(self) -> Result<&'a [u8], Malformed> {
        self.expect(self.kind == BINARY)?;
        let length = varint(self.reader)?;
        self.reader.bytes(length as usize)
    }

    /// Shows `take` each field of a structure, with its number.
    pub fn fields(
        self,
        mut take: impl FnMut(i64, Value<'_, 'a>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.expect(self.kind == STRUCT)?;
        let mut number = 0i64;
        loop {
            let head = self.reader.u8()?;
            number = match head >> 4 {
                _ if head == 0 => return Ok(()),
                0 => signed_varint(self.reader)?,
                step => number.saturating_add(step.into()),
            };
            take(number, Value { reader: self.reader, kind: head & 0xf, depth: self.depth + 1 })?;
        }
    }

    /// Shows `take` each item of a list, which may have the `most`.
    pub fn items(
        self,
        most: usize,
        mut take: impl FnMut(Value<'_, 'a>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.expect(self.kind == LIST)?;
        let head = self.reader.u8()?;
        let count = if head >> 4 == 0xf { varint(self.reader)? } else { (head >> 4).into() };
        self.expect(count <= most as u64)?;
        // In a list a boolean takes a byte, so each item brings the reader nearer to its end.
        let kind = if matches!(head & 0xf, TRUE | FALSE) { BYTE } else { head & 0xf };
        (0..count).try_for_each(|_| take(Value { reader: self.reader, kind, depth: self.depth + 1 }))
    }

    /// What `read` makes of each item of such a list.
    pub fn list<T>(
        self,
        most: usize,
        read: impl Fn(Value<'_, 'a>) -> Result<T, Malformed>,
    ) -> Result<Vec<T>, Malformed> {
        let mut list = Vec::new();
        self.items(most, |item| read(item).map(|it| list.push(it))).map(|()| list)
    }

    pub fn skip(self) -> Result<(), Malformed> {
        match self.kind {
            TRUE | FALSE => Ok(()),
            BYTE => self.reader.u8().map(drop),
            I16..=I64 => varint(self.reader).map(drop),
            BINARY => self.binary().map(drop),
            LIST => self.items(usize::MAX, |item| item.skip()),
            _ => self.fields(|_, field| field.skip()),
        }
    }

    fn expect(&self, holds: bool) -> Result<(), Malformed> {
        if holds && self.depth <= MOST_DEPTH { Ok(()) } else { Err(WRONG) }
    }
}

/// Seven bits in each byte, the lowest first.
#[inline(always)]
pub fn varint(reader: &mut Reader) -> Result<u64, Malformed> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = reader.u8()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Malformed("a number is too long"))
}

/// The same, with the sign in the lowest bit.
#[inline]
pub fn signed_varint(reader: &mut Reader) -> Result<i64, Malformed> {
    varint(reader).map(|it| (it >> 1).cast_signed() ^ -(it & 1).cast_signed())
}
