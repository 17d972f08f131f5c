//! The layout of one page: `stream u8 | origin | stored responses`.
//!
//! The index names only the *block* of the page in which a stored response begins, which takes fewer bits than its offset. The first
//! in each block has its place in the log, so that reading can begin there.

use std::ops::{Range, RangeInclusive};

use types::{Malformed, Outcome, Reader, RequestId, Slot};

use super::stored_response::{Framed, Origin, StoredResponse};
use super::streams::Stream;

pub const HEADER_BYTES: usize = 1 + Origin::BYTES;
/// About 22 payments.
pub const BLOCK_BYTES: usize = 512;

/// Appends to a page.
#[derive(Clone, Copy, Default)]
pub struct PageWriter {
    pub origin: Origin,
    pub length: usize,
    /// The place that the next stored response need not give, unless it begins at `block_end` or later.
    next: Framed,
    block_end: usize,
}

impl PageWriter {
    /// Writes the header.
    pub fn begin(stream: Stream, origin: Origin, page: &mut [u8]) -> Self {
        page[0] = stream.0;
        origin.encode(&mut page[1..HEADER_BYTES]);
        Self { origin, length: HEADER_BYTES, ..Self::default() }
    }

    /// The slots of its first stored response and of its last.
    pub fn slots(&self) -> RangeInclusive<Slot> {
        Slot(self.origin.slot)..=self.next.slot
    }

    /// Whether the next stored response is the first of its block.
    #[inline(always)]
    pub fn begins_block(&self) -> bool {
        self.length >= self.block_end
    }

    /// The page must have the [space](StoredResponse::space_for).
    #[inline(always)]
    pub fn append(&mut self, stored_response: &StoredResponse, page: &mut [u8]) {
        let has_place = self.begins_block() || stored_response.framed != self.next;
        let out = &mut page[self.length..][..StoredResponse::space_for(stored_response.kind)];
        let length = stored_response.encode_with_place(has_place, self.origin, out);
        self.pass(stored_response.framed, length);
    }

    /// Appends the `response` for each of these `indexes`, as far as they begin in the block of the last, which they follow in its
    /// frame. Returns the next index.
    #[inline(always)]
    pub fn fill_block(
        &mut self,
        indexes: Range<usize>,
        mut response: impl FnMut(usize) -> StoredResponse,
        page: &mut [u8],
    ) -> usize {
        let (Self { origin, mut length, block_end, .. }, mut index) = (*self, indexes.start);
        while index < indexes.end && length < block_end {
            let stored_response = response(index);
            let out = &mut page[length..][..StoredResponse::space_for(stored_response.kind)];
            length = length.wrapping_add(stored_response.encode_with_place(false, origin, out));
            index += 1;
        }
        self.next.index += (index - indexes.start) as u32;
        self.length = length;
        index
    }

    /// Goes on behind a stored response that is there already.
    #[inline(always)]
    pub fn pass(&mut self, framed: Framed, length: usize) {
        self.block_end = (self.length | (BLOCK_BYTES - 1)) + 1;
        (self.next, self.length) = (framed.next(), self.length + length);
    }
}

/// Reads stored responses, from the first of a block on.
pub struct PageReader<'a> {
    pub origin: Origin,
    next: Framed,
    reader: Reader<'a>,
}

impl<'a> PageReader<'a> {
    /// At the start of a page.
    pub fn open(page: &'a [u8]) -> Result<(Stream, Self), Malformed> {
        let mut reader = Reader::new(page);
        let stream = Some(Stream(reader.u8()?)).filter(|it| usize::from(it.0) < Stream::MOST);
        let origin = Origin::decode(&mut reader)?;
        Ok((stream.ok_or(Malformed("a page's stream is unknown"))?, Self::within(origin, reader.rest())))
    }

    pub fn within(origin: Origin, rest: &'a [u8]) -> Self {
        Self { origin, next: Framed::default(), reader: Reader::new(rest) }
    }

    #[inline(always)]
    pub fn rest(&self) -> &'a [u8] {
        self.reader.rest()
    }

    /// The outcome and the balance of the next, if it is a plain authorization that came right after the last. It may decline any.
    #[inline(always)]
    pub fn skim_payment(&mut self) -> Option<(Outcome, i64)> {
        let (outcome, balance, length) = StoredResponse::skim_payment(self.rest())?;
        (self.reader, self.next) = (Reader::new(&self.rest()[length..]), self.next.next());
        Some((outcome, balance))
    }

    /// Passes over the next if it surely has another ID and is of a usual form, and returns whether it did.
    #[inline(always)]
    pub fn skip_other_than(&mut self, id: RequestId) -> bool {
        !StoredResponse::may_have_id(self.rest(), id) && (self.skim_payment().is_some() || (types::trial!("SKIM", 1) == 1 && self.skim()))
    }

    #[inline(always)]
    fn skim(&mut self) -> bool {
        let mut reader = Reader::new(self.rest());
        let framed = StoredResponse::skim_at(self.next, self.origin, &mut reader);
        framed.inspect(|it| (self.reader, self.next) = (reader, it.next())).is_some()
    }

    #[inline(always)]
    pub fn read(&mut self) -> Result<StoredResponse, Malformed> {
        let stored_response = StoredResponse::decode_at(self.next, self.origin, &mut self.reader)?;
        self.next = stored_response.framed.next();
        Ok(stored_response)
    }
}
