//! Runs of tagged requests and answers.

use std::marker::PhantomData;

use super::message::{ANSWERS, REQUESTS};
use crate::{Answer, Malformed, Outcome, Position, Reader, Request, Slot};

/// Pairs an answer with its request on one connection. The gateway chooses it and the node returns it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub u32);

/// What a batch can contain: requests or answers.
pub trait Item<'a>: Sized {
    /// The type of the message that carries such items.
    const MESSAGE: u8;

    /// How many bytes `write` appends.
    fn size(&self) -> usize;

    /// Appends the item to `out`.
    fn write(&self, out: &mut Vec<u8>);

    /// Takes one item from `reader`.
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed>;
}

impl<'a> Item<'a> for Request<'a> {
    const MESSAGE: u8 = REQUESTS;

    #[inline]
    fn size(&self) -> usize {
        self.encoded_len()
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }

    #[inline]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Self::decode(reader)
    }
}

const ANSWER_HEADER_BYTES: usize = 27;

/// `outcome u8 | payload length u16 | slot u64 | place u64 | balance i64 | payload`.
impl<'a> Item<'a> for Answer<'a> {
    const MESSAGE: u8 = ANSWERS;

    #[inline]
    fn size(&self) -> usize {
        ANSWER_HEADER_BYTES + self.payload.len()
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        let length = u16::try_from(self.payload.len()).expect("an answer's payload is at most a profile");
        let mut head = [0; ANSWER_HEADER_BYTES];
        head[0] = self.outcome.0;
        head[1..3].copy_from_slice(&length.to_le_bytes());
        head[3..11].copy_from_slice(&self.position.slot.0.to_le_bytes());
        head[11..19].copy_from_slice(&self.position.place.to_le_bytes());
        head[19..].copy_from_slice(&self.balance.to_le_bytes());
        out.extend_from_slice(&head);
        if !self.payload.is_empty() {
            out.extend_from_slice(self.payload);
        }
    }

    #[inline]
    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let mut head = Reader::new(reader.bytes(ANSWER_HEADER_BYTES)?);
        let (outcome, length) = (Outcome(head.u8()?), head.u16()?);
        Ok(Self {
            outcome,
            position: Position { slot: Slot(head.u64()?), place: head.u64()? },
            balance: head.i64()?,
            payload: reader.bytes(length.into())?,
        })
    }
}

/// The tagged items of one message. All were checked when it was made, so a batch counts whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch<'a, T> {
    bytes: &'a [u8],
    count: usize,
    item: PhantomData<T>,
}

impl<'a, T: Item<'a>> Batch<'a, T> {
    pub(super) fn new(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let mut count = 0;
        while !reader.is_empty() {
            reader.u32()?;
            T::read(&mut reader)?;
            count += 1;
        }
        Ok(Self { bytes, count, item: PhantomData })
    }

    pub(super) fn bytes(&self) -> &'a [u8] {
        self.bytes
    }
}

impl<'a, T: Item<'a>> Iterator for Batch<'a, T> {
    type Item = (Tag, T);

    #[inline]
    fn next(&mut self) -> Option<(Tag, T)> {
        self.count = self.count.checked_sub(1)?;
        let mut reader = Reader::new(self.bytes);
        // Taken as a pair out of a `Result`, they would be copied through memory, which stalls the processor.
        let (Ok(tag), Ok(item)) = (reader.u32(), T::read(&mut reader)) else {
            unreachable!("the batch was checked when it was made");
        };
        self.bytes = reader.rest();
        Some((Tag(tag), item))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl<'a, T: Item<'a>> ExactSizeIterator for Batch<'a, T> {}
