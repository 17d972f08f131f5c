//! One whole message, as it lies in a stream: its length as a `u32`, its type, and its fields.

use super::message::{ANSWERS, REQUESTS};
use super::{Item, MAX_MESSAGE_BYTES, Tag};
use crate::{Answer, Malformed, Reader, Request};

pub(super) const LENGTH_BYTES: usize = size_of::<u32>();

/// A whole message with its length, for code that carries messages without reading them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Framed<'a>(pub(super) &'a [u8]);

impl<'a> Framed<'a> {
    /// What comes before the fields.
    pub const OVERHEAD_BYTES: usize = LENGTH_BYTES + 1;

    /// Takes the first message off `bytes`, if all of it is there.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        Ok(bytes.split_off(..bytes_needed(bytes)?).map(Self))
    }

    /// All its bytes.
    #[inline]
    pub fn whole(self) -> &'a [u8] {
        self.0
    }

    /// Its type and its fields, which is what a decoder takes.
    #[inline]
    pub fn message(self) -> &'a [u8] {
        &self.0[LENGTH_BYTES..]
    }

    /// Its type.
    #[inline]
    pub fn kind(self) -> u8 {
        self.0[LENGTH_BYTES]
    }

    /// What follows its type.
    #[inline]
    pub fn fields(self) -> &'a [u8] {
        &self.0[Self::OVERHEAD_BYTES..]
    }

    /// Whether it contains requests or answers.
    #[inline]
    pub fn is_batch(self) -> bool {
        matches!(self.kind(), REQUESTS | ANSWERS)
    }

    /// Of some `items` of this batch, how many bytes can be taken within `limit` without cutting one.
    #[inline]
    pub fn whole_items(self, items: &'a [u8], limit: usize) -> usize {
        match items.get(..limit) {
            None => items.len(),
            Some(start) if self.kind() == REQUESTS => whole_items::<Request<'_>>(start),
            Some(start) => whole_items::<Answer<'_>>(start),
        }
    }
}

fn whole_items<'a, T: Item<'a>>(start: &'a [u8]) -> usize {
    let (mut reader, mut length) = (Reader::new(start), 0);
    while reader.bytes(size_of::<Tag>()).is_ok() && T::read(&mut reader).is_ok() {
        length = start.len() - reader.rest().len();
    }
    length
}

/// How long the message that begins with `start` is, as far as that can be told yet.
#[inline]
pub(super) fn bytes_needed(start: &[u8]) -> Result<usize, Malformed> {
    match start.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
        None => Ok(LENGTH_BYTES),
        Some(length @ 1..=MAX_MESSAGE_BYTES) => Ok(LENGTH_BYTES + length),
        Some(_) => Err(Malformed("a message's length is not between 1 and 65,536")),
    }
}
