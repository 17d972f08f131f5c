//! The receiving half of a link.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use types::{Malformed, Slot};

use super::{Closed, Message};

/// How many closings can wait for their commands. Beyond that the newest stands for those just before it.
const MAX_WAITING: usize = 64;

/// No message is longer. The commands of a slot take at most 16 MiB, and this is room for the digests of four million entries.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// About what it takes to keep a piece, besides its bytes.
const PIECE_OVERHEAD_BYTES: usize = 64;
/// The pieces behind a gap may take so many windows of memory. Only pieces that overlap many times, or that are far
/// smaller than a command, take more. Those are dropped, as if they had been lost.
const WINDOWS_OF_EARLY_PIECES: usize = 4;

#[derive(Default)]
pub struct Incoming {
    /// The bytes just before `received` that have not been delivered.
    ready: Vec<u8>,
    received: u64,
    /// Pieces behind a gap, by offset.
    early: BTreeMap<u64, Vec<u8>>,
    /// The memory that they take.
    early_bytes: usize,
    /// How far the sender says it has sent.
    sent: u64,
    waiting: VecDeque<Closed>,
    closed: Slot,
}

impl Incoming {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn undelivered_bytes(&self) -> usize {
        self.ready.len()
    }

    pub fn add(&mut self, offset: u64, bytes: &[u8], window: usize) {
        if offset > self.received {
            let has_space = self.early_bytes + memory_for(bytes) <= WINDOWS_OF_EARLY_PIECES * window;
            if has_space && bytes.len() > self.early.get(&offset).map_or(0, Vec::len) {
                self.early_bytes += memory_for(bytes);
                self.early_bytes -=
                    self.early.insert(offset, bytes.to_vec()).as_deref().map_or(0, memory_for);
            }
            return;
        }
        self.append(offset, bytes);
        while let Some(piece) = self.early.first_entry().filter(|piece| *piece.key() <= self.received) {
            let (offset, bytes) = piece.remove_entry();
            self.early_bytes -= memory_for(&bytes);
            self.append(offset, &bytes);
        }
    }

    fn append(&mut self, offset: u64, bytes: &[u8]) {
        if let Some(new @ [_, ..]) = bytes.get((self.received - offset) as usize..) {
            self.ready.extend_from_slice(new);
            self.received += new.len() as u64;
        }
    }

    /// Takes in a heartbeat's word on what has been sent and closed.
    pub fn expect(&mut self, sent: u64, closed: Closed) {
        self.sent = self.sent.max(sent);
        let full = self.waiting.len() == MAX_WAITING;
        self.waiting.pop_back_if(|last| full || last.offset == closed.offset);
        self.waiting.push_back(closed);
    }

    /// What was sent and has not arrived, lowest first.
    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        let pieces = self.early.iter().map(|(&offset, bytes)| offset..offset + bytes.len() as u64);
        let mut covered = self.received;
        pieces.chain(std::iter::once(self.sent..self.sent)).filter_map(move |piece| {
            let gap = covered..piece.start.min(self.sent);
            covered = covered.max(piece.end);
            (!gap.is_empty()).then_some(gap)
        })
    }

    pub fn deliver(&mut self, mut handle: impl FnMut(Message<'_>)) -> Result<Slot, Malformed> {
        let mut delivered = 0;
        while let Some((message, length)) = Message::decode(&self.ready[delivered..])? {
            if let Message::Commands(slot, _) = message {
                // A sequencer sends a slot's commands only as it closes it.
                self.closed = self.closed.max(slot);
            }
            handle(message);
            delivered += length;
        }
        self.ready.drain(..delivered);
        if self.ready.len() > MAX_MESSAGE_BYTES {
            return Err(Malformed("a link carries a message that is too long"));
        }
        while let Some(closed) = self.waiting.pop_front_if(|closed| closed.offset <= self.received) {
            self.closed = self.closed.max(closed.slot);
        }
        Ok(self.closed)
    }
}

fn memory_for(piece: &[u8]) -> usize {
    piece.len() + PIECE_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_never_ends_is_an_error_long_before_its_stated_length() {
        let (piece, mut incoming) = (vec![0xff; 1 << 20], Incoming::default());
        let refused = (0..=MAX_MESSAGE_BYTES / piece.len()).any(|_| {
            incoming.add(incoming.received(), &piece, piece.len());
            incoming.deliver(|message| panic!("{message:?}")).is_err()
        });
        assert!(refused && incoming.ready.len() > MAX_MESSAGE_BYTES);
    }

    #[test]
    fn pieces_at_every_offset_take_little_more_than_the_window_and_the_stream_still_arrives() {
        const WINDOW: usize = 64 << 10;
        let (stream, mut incoming) =
            (Vec::from_iter((0..WINDOW).map(|at| (at % 251) as u8)), Incoming::default());
        for (offset, piece) in (0..).zip(stream.windows(1_000)).skip(1) {
            incoming.add(offset, piece, WINDOW);
        }
        assert!(incoming.early.values().map(Vec::len).sum::<usize>() <= 4 * WINDOW);
        for (offset, piece) in (0..).step_by(1_000).zip(stream.chunks(1_000)) {
            incoming.add(offset, piece, WINDOW);
        }
        assert_eq!((incoming.ready, incoming.early_bytes), (stream, 0));
    }
}
