//! One end of a datagram transport: it delivers each message exactly once, by datagram if it can.
//!
//! A batch that goes by datagram is a *payload*. It has a number, and is kept until the other end has it. Every
//! note says how many payloads its writer has sent and which it lacks, so while requests and answers flow no
//! packet is spent on acknowledgments, and any later note reveals a loss.
//!
//! A lost payload is sent again once, on the stream. That needs no timer and cannot fail. It also means that
//! datagrams never add to congestion: what is lost, what is large, and what exceeds a small window all go where
//! TCP's control applies. A payload that was only late arrives twice, and is dropped by its number.
//!
//! A reliable channel acts only on what it hears. Noticing that nothing is heard is the [`crate::PathMonitor`]'s work.

use std::mem;

use types::Malformed;
use types::gateway::{Framed, Outbox};
use types::planted::Bug;

use crate::MAX_NOTE_BYTES;
use crate::note::{self, HEADER_BYTES, Header};

/// The most payloads from the oldest that is unacknowledged to the newest.
const WINDOW: u64 = u32::BITS as u64;
/// A batch that needs more datagrams than this is cheaper on the stream.
const MOST_PIECES: usize = 4;
const MAX_ITEM_BYTES: usize = MAX_NOTE_BYTES - HEADER_BYTES - Framed::OVERHEAD_BYTES;

/// How a note travels. They are ordered by how sure they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// It may be lost, repeated or overtaken.
    Datagram,
    /// It arrives, unless the connection ends.
    Stream,
}

/// What a note has brought.
#[derive(Clone, Copy, Debug)]
pub struct Heard<'a> {
    /// A batch that has not come before.
    pub payload: Option<Framed<'a>>,
    /// How many payloads, of either direction, it has newly shown to be lost or overtaken.
    pub losses: u32,
    /// Whether it says that the gateway has given up on datagrams for now.
    pub closes: bool,
}

/// One end of a datagram transport. It starts closed, and sends everything on the stream until the gateway opens it.
#[derive(Debug, Default)]
pub struct ReliableChannel {
    /// The payloads from `oldest` up to `sent`.
    kept: Outbox,
    oldest: u64,
    sent: u64,
    /// Bit `i` says that payload `oldest + i` must go on the stream, or has.
    lost: u32,
    /// Those of them that have.
    retransmitted: u32,
    known: u64,
    missing: u32,
    switches: u32,
    /// The way by which the other end must get a note now.
    owed: Option<Way>,
    asks: bool,
    /// Whether the next payload asks for a note.
    next_payload_asks: bool,
}

impl ReliableChannel {
    /// The memory for the payloads that the other end has yet to confirm.
    pub fn capacity(&self) -> usize {
        self.kept.capacity()
    }

    /// Gives back the memory that is not in use.
    pub fn shrink(&mut self) {
        self.kept.shrink();
    }

    /// Whether batches go by datagram.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.switches % 2 == 1
    }

    /// Takes a note that is known to be the other end's. After an error the connection is of no more use.
    #[inline]
    pub fn handle_note<'a>(&mut self, way: Way, note: &'a [u8]) -> Result<Heard<'a>, Malformed> {
        let (header, payload) = note::decode(note)?;
        let own_losses = self.handle_acknowledgment(header)?;
        let mut revealed = self.learn_of(header.sent)?;
        let mut is_new = false;
        if payload.is_some() {
            let behind = self.known - header.sent;
            let bit = if behind < WINDOW { 1 << behind } else { 0 };
            is_new = self.missing & bit != 0 || Bug::DeliverPayloadTwice.is_planted();
            self.missing &= !bit;
            revealed &= !bit;
        }
        if header.asks || revealed != 0 {
            self.owe(way);
        }
        let was_open = self.is_open();
        self.set_switches(self.switches.max(header.switches));
        Ok(Heard {
            payload: payload.filter(|_| is_new),
            losses: own_losses + revealed.count_ones(),
            closes: was_open && !self.is_open(),
        })
    }

    /// Whether [`Self::send`] has anything to do even with no messages.
    #[inline]
    pub fn has_output(&self) -> bool {
        self.owed.is_some() || self.lost != self.retransmitted
    }

    /// Starts to fetch the memory that [`Self::send`] will use.
    #[inline]
    pub fn prefetch(&self) {
        self.kept.prefetch();
    }

    /// Sends whole `messages`, each by the way that suits it, then the retransmissions that are due, and a note if one is
    /// still owed. `datagram` is given a note in pieces, and need not succeed.
    #[inline]
    pub fn send(&mut self, mut messages: &[u8], stream: &mut Outbox, mut datagram: impl FnMut(&[&[u8]])) {
        while let Some(message) = Framed::take(&mut messages).expect("an outbox wrote them") {
            let Some(pieces) = self.cut(message) else {
                stream.push_framed(message.whole());
                continue;
            };
            for items in pieces.into_iter().take_while(|items| !items.is_empty()) {
                let start = self.kept.unsent().len();
                self.kept.push_message(message.kind(), &[items]);
                self.sent += 1;
                if mem::take(&mut self.next_payload_asks) {
                    self.ask(Way::Datagram);
                }
                datagram(&[&self.header_for(Way::Datagram).encode(), &self.kept.unsent()[start..]]);
            }
        }
        if self.lost != self.retransmitted {
            self.retransmit(stream);
        }
        match self.owed {
            Some(Way::Datagram) => datagram(&[&self.header_for(Way::Datagram).encode()]),
            Some(Way::Stream) => self.header_for(Way::Stream).write_to_stream(&[], stream),
            None => {}
        }
    }

    /// Makes the other end say what it has sent and what it lacks.
    pub(crate) fn ask(&mut self, way: Way) {
        self.asks = true;
        self.owe(way);
    }

    /// Says whether the next payload does that, which takes no packet of its own.
    #[inline]
    pub(crate) fn ask_with_next_payload(&mut self, asks: bool) {
        self.next_payload_asks = asks;
    }

    /// How many payloads it has sent.
    #[inline]
    pub(crate) fn sent(&self) -> u64 {
        self.sent
    }

    /// Opens a closed datagram transport, or closes an open one. The node learns of an opening from the first payload.
    pub(crate) fn switch(&mut self) {
        self.set_switches(self.switches.saturating_add(1));
        if !self.is_open() {
            self.owe(Way::Stream);
        }
    }

    /// Nobody looks for losses on a closed datagram transport, so whatever is in doubt then counts as lost.
    #[inline]
    fn set_switches(&mut self, switches: u32) {
        if mem::replace(&mut self.switches, switches) != switches && !self.is_open() {
            self.lost = low_bits(self.sent - self.oldest);
        }
    }

    fn owe(&mut self, way: Way) {
        self.owed = self.owed.max(Some(way));
    }

    /// Forgets the payloads before the first that the other end lacks. Returns how many more are to be retransmitted.
    #[inline]
    fn handle_acknowledgment(&mut self, Header { known, missing, .. }: Header) -> Result<u32, Malformed> {
        let first_lacking = known.checked_sub((u32::BITS - missing.leading_zeros()).into());
        let first_lacking = first_lacking
            .filter(|_| known <= self.sent)
            .ok_or(Malformed("a note speaks of payloads that were never sent"))?;
        if first_lacking == self.sent {
            // Usually all have arrived. Reading their lengths would be a cache miss.
            self.kept.mark_sent(self.kept.unsent().len());
            (self.oldest, self.lost, self.retransmitted) = (self.sent, 0, 0);
        }
        while self.oldest < first_lacking {
            let payload = take_kept(&mut self.kept.unsent());
            self.kept.mark_sent(payload.whole().len());
            self.oldest += 1;
            self.lost >>= 1;
            self.retransmitted >>= 1;
        }
        if missing == 0 || known <= self.oldest {
            return Ok(0);
        }
        let lacking = missing.reverse_bits() >> (WINDOW - (known - self.oldest));
        let newly_lost = lacking & !self.lost;
        self.lost |= lacking;
        Ok(newly_lost.count_ones())
    }

    /// Counts the payloads up to `sent` that were not known of as missing, and returns their bits.
    #[inline]
    fn learn_of(&mut self, sent: u64) -> Result<u32, Malformed> {
        let count = sent.saturating_sub(self.known);
        if count > self.missing.leading_zeros().into() {
            return Err(Malformed("a note speaks of more payloads than the window allows"));
        }
        self.known += count;
        self.missing = self.missing.unbounded_shl(count as u32) | low_bits(count);
        Ok(low_bits(count))
    }

    /// The items of each datagram that `message` would take, if it is to go that way.
    #[inline]
    fn cut<'a>(&self, message: Framed<'a>) -> Option<[&'a [u8]; MOST_PIECES]> {
        let most = (WINDOW - (self.sent - self.oldest)).min(MOST_PIECES as u64) as usize;
        let (mut pieces, mut items) = ([&[][..]; MOST_PIECES], message.fields());
        if !(self.is_open() && message.is_batch() && (1..=most * MAX_ITEM_BYTES).contains(&items.len())) {
            return None;
        }
        for piece in &mut pieces[..most] {
            (*piece, items) = items.split_at(message.whole_items(items, MAX_ITEM_BYTES));
        }
        items.is_empty().then_some(pieces)
    }

    /// A retransmission says nothing of later payloads. It may overtake them, and would then call for more.
    #[cold]
    fn retransmit(&mut self, stream: &mut Outbox) {
        let due = self.lost & !mem::replace(&mut self.retransmitted, self.lost);
        let mut kept = self.kept.unsent();
        for number in self.oldest..self.sent {
            let payload = take_kept(&mut kept);
            if due >> (number - self.oldest) & 1 == 1 && !Bug::NeverRetransmitPayload.is_planted() {
                Header { sent: number + 1, ..self.header() }.write_to_stream(payload.whole(), stream);
            }
        }
    }

    /// The header of a note that is about to go by `way`, and so pays what is owed that way.
    #[inline]
    fn header_for(&mut self, way: Way) -> Header {
        let asks = self.owed.take_if(|owed| *owed == way).is_some() && mem::take(&mut self.asks);
        Header { asks, ..self.header() }
    }

    #[inline]
    fn header(&self) -> Header {
        let Self { switches, sent, known, missing, .. } = *self;
        Header { asks: false, switches, sent, known, missing }
    }
}

#[inline]
fn take_kept<'a>(kept: &mut &'a [u8]) -> Framed<'a> {
    Framed::take(kept).ok().flatten().expect("every payload from the oldest on is kept")
}

fn low_bits(count: u64) -> u32 {
    ((1u64 << count) - 1) as u32
}
