//! Messages in a stream of bytes: each is preceded by its length, as a `u32`.

use super::framed::{LENGTH_BYTES, bytes_needed};
use super::{Framed, Item, MAX_MESSAGE_BYTES, Tag};
use crate::Malformed;
use crate::cache::Address;

/// Cuts a stream into messages. It copies only a message that arrives in pieces.
#[derive(Debug, Default)]
pub struct Inbox {
    partial: Vec<u8>,
}

impl Inbox {
    /// The memory that it takes.
    pub fn capacity(&self) -> usize {
        self.partial.capacity()
    }

    /// Gives back the memory that is not in use.
    pub fn shrink(&mut self) {
        self.partial.shrink_to_fit();
    }

    /// Calls `each` for every message that `bytes` completes. After an error the stream is of no more use.
    pub fn receive<E: From<Malformed>>(
        &mut self,
        bytes: &[u8],
        mut each: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.receive_framed(bytes, |framed| each(framed.message()))
    }

    /// As [`Self::receive`], but each message keeps its length.
    pub fn receive_framed<E: From<Malformed>>(
        &mut self,
        mut bytes: &[u8],
        mut each: impl FnMut(Framed<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        while !self.partial.is_empty() {
            let missing = bytes_needed(&self.partial)? - self.partial.len();
            if missing == 0 {
                each(Framed(&self.partial))?;
                self.partial.clear();
            } else if bytes.is_empty() {
                return Ok(());
            } else {
                let (taken, rest) = bytes.split_at(missing.min(bytes.len()));
                self.partial.extend_from_slice(taken);
                bytes = rest;
            }
        }
        while let Some(framed) = Framed::take(&mut bytes)? {
            each(framed)?;
        }
        self.partial.extend_from_slice(bytes);
        Ok(())
    }
}

/// Messages that wait to be written. Its owner bounds it, by the length of [`Outbox::unsent`].
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    sent: usize,
    /// Where the last message starts, for as long as none of it has been sent.
    last: Option<usize>,
}

impl Outbox {
    /// What an empty outbox keeps, so that one burst does not hold on to its memory for good.
    const KEPT_BYTES: usize = 4 * MAX_MESSAGE_BYTES;

    /// Adds a request or an answer, to the last message if it can.
    #[inline(always)]
    pub fn push<'a, T: Item<'a>>(&mut self, tag: Tag, item: &T) {
        let grown = self.bytes.len() + size_of::<Tag>() + item.size();
        let open = self.last.filter(|start| {
            let body = start + LENGTH_BYTES;
            self.bytes[body] == T::MESSAGE && grown - body <= MAX_MESSAGE_BYTES
        });
        let start = open.unwrap_or_else(|| self.begin(T::MESSAGE));
        self.bytes.extend_from_slice(&tag.0.to_le_bytes());
        item.write(&mut self.bytes);
        self.set_length(start);
    }

    /// Adds whole messages, as another outbox wrote them.
    #[inline]
    pub fn push_framed(&mut self, messages: &[u8]) {
        self.bytes.extend_from_slice(messages);
        self.last = None;
    }

    /// Adds a message of the type `message`.
    #[inline]
    pub fn push_message(&mut self, message: u8, fields: &[&[u8]]) {
        let start = self.begin(message);
        for field in fields {
            self.bytes.extend_from_slice(field);
        }
        self.set_length(start);
    }

    /// Starts to fetch the memory that a short message takes.
    #[inline]
    pub fn prefetch(&self) {
        const LINES: usize = 3;
        if self.bytes.capacity() > 0 {
            (0..LINES).for_each(|line| Address::of(self.unsent()).lines_on(line).prefetch());
        }
    }

    /// What to write next.
    #[inline]
    pub fn unsent(&self) -> &[u8] {
        &self.bytes[self.sent..]
    }

    /// Drops the first `count` unsent bytes, which have been written.
    pub fn mark_sent(&mut self, count: usize) {
        self.sent += count;
        self.last = None;
        // Moving no more than was sent keeps the cost of a long backlog linear.
        if self.sent >= self.unsent().len() {
            self.bytes.drain(..self.sent);
            self.sent = 0;
        }
        if self.bytes.is_empty() {
            self.bytes.shrink_to(Self::KEPT_BYTES);
        }
    }

    /// The memory that it takes.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// Gives back the memory that is not in use.
    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
    }

    #[inline]
    fn begin(&mut self, message: u8) -> usize {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0, 0, 0, 0, message]);
        self.last = Some(start);
        start
    }

    #[inline]
    fn set_length(&mut self, start: usize) {
        let (length, body) = self.bytes[start..].split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&(body.len() as u32).to_le_bytes());
    }
}
