//! The link between two members, which lasts for one epoch. A router's [session](super::session) uses one too.
//!
//! Commands, confirmations and results must all arrive, once and in order, so each direction is a stream of
//! bytes that is cut into pieces to fit the path. There are no timers, because the schedule is the timer:
//! a heartbeat goes out in every slot, says how far the stream has been sent, and lists the gaps in the opposite
//! direction. A loss is thus noticed with the next frame that arrives, and asked for until it is retransmitted.
//!
//! Only commands wait for a slot boundary. A confirmation, a result, a new gap or a retransmission is *urgent*:
//! some request is waiting for it, so it gets a frame of its own at once.
//!
//! That a slot is closed is not in the stream but in the heartbeat: "once you have the stream up to here, you
//! have everything for the slots up to there". A lost frame that was empty therefore needs no retransmission,
//! and silence still never stands for an empty slot (Rule 1).
//!
//! Two windows hold the stream back, and neither holds back a heartbeat or a retransmission. One is the space that the receiver
//! has, and the other is [what the path carries](congestion).

mod congestion;
mod incoming;
mod message;
mod outgoing;
#[cfg(test)]
mod tests;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use types::{Malformed, Moment, Slot};

use congestion::{CongestionWindow, LEAST_WINDOW, Receipt};
use incoming::Incoming;
pub use message::Message;
use outgoing::Outgoing;
pub use outgoing::Piece;

/// The most gaps that one heartbeat lists. Later ones are asked for as the first are filled.
const MAX_GAPS: usize = 8;
/// No receiver lets more than this be in flight, and no sender assumes less.
const WINDOWS: Range<u64> = 16 * 1024..16 * 1024 * 1024;

/// "Every slot up to `slot` is closed, and its commands end at `offset` in the stream."
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Closed {
    slot: Slot,
    offset: u64,
}

/// One end of a link, as a heartbeat describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkState {
    closed: Closed,
    /// How much of the stream this end has sent at least once.
    sent: u64,
    /// How much of the opposite stream it has without a gap.
    received: u64,
    /// How far past that the other end may send.
    window: u64,
    /// What it lacks.
    gaps: Vec<Range<u64>>,
    /// The number of the newest heartbeat that this link had taken in when it looked for gaps. That is not always
    /// [`Heartbeat::newest_heartbeat`](crate::transport::datagram::Heartbeat::newest_heartbeat), which also counts
    /// heartbeats of another epoch or incarnation, and so proves nothing about retransmissions.
    as_of: u64,
}

impl LinkState {
    /// The number of the newest heartbeat that has reached this end.
    pub fn as_of(&self) -> u64 {
        self.as_of
    }
}

#[cfg(test)]
impl LinkState {
    pub fn largest() -> Self {
        let most = u64::MAX;
        let (closed, gaps) = (Closed { slot: Slot(most), offset: most }, vec![most..most; MAX_GAPS]);
        Self { closed, sent: most, received: most, window: most, gaps, as_of: most }
    }
}

pub struct Link {
    outgoing: Outgoing,
    incoming: Incoming,
    congestion: CongestionWindow,
    closed: Closed,
    window: u64,
    newest_heartbeat: u64,
    /// Where the last gap that a heartbeat has listed ends.
    asked_to: u64,
    /// How much the last heartbeat said had been received.
    told_received: u64,
}

impl Link {
    /// A link whose other end may have `window` bytes in flight.
    pub fn new(window: usize, loss_bound: u32) -> Self {
        Self {
            outgoing: Outgoing::new(WINDOWS.start, loss_bound),
            incoming: Incoming::default(),
            congestion: CongestionWindow::default(),
            closed: Closed::default(),
            window: window as u64,
            newest_heartbeat: 0,
            asked_to: 0,
            told_received: 0,
        }
    }

    /// How much may be in flight on each of the links on which `senders` share a receiver's `buffer`.
    pub fn window(buffer: usize, senders: usize) -> usize {
        (buffer / senders.max(1)).clamp(WINDOWS.start as usize, WINDOWS.end as usize)
    }

    pub fn send(&mut self, message: Message<'_>) {
        message.encode(|bytes| self.outgoing.push(bytes));
    }

    /// Says that all commands for the slots up to `slot` have been given to `send`.
    pub fn close(&mut self, slot: Slot) {
        assert!(slot > self.closed.slot, "a slot is closed once (Rule 2)");
        self.closed = Closed { slot, offset: self.outgoing.end() };
    }

    /// The piece for datagram `number`, of at most `space` bytes. Retransmissions go first.
    pub fn next_piece(&mut self, now: Moment, number: u64, space: usize) -> Piece {
        let piece = self.outgoing.next_piece(number, space, self.congestion.limit());
        if !piece.is_retransmission && !piece.range.is_empty() {
            self.congestion.handle_departure(now, number, piece.range.end, self.incoming.received());
        }
        piece
    }

    pub fn has_more_to_send(&self) -> bool {
        self.outgoing.has_more(self.congestion.limit())
    }

    /// Whether so much waits to be sent that further commands had better wait with the sequencer.
    pub fn is_backed_up(&self) -> bool {
        self.outgoing.end() - self.outgoing.sent() > self.congestion.bytes()
    }

    /// Whether a frame sent now would carry anything that the other end is waiting for.
    pub fn has_urgent_messages(&self) -> bool {
        let untold = self.incoming.received() - self.told_received;
        let is_window_closing = untold > (self.window / 4).min(LEAST_WINDOW / 2);
        self.has_more_to_send() || is_window_closing || self.gaps().any(|gap| gap.end > self.asked_to)
    }

    fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        self.incoming.gaps().take(MAX_GAPS)
    }

    pub fn bytes_of(&self, piece: &Piece) -> [&[u8]; 2] {
        self.outgoing.bytes_of(piece)
    }

    /// What the next heartbeat says.
    pub fn state(&mut self) -> LinkState {
        let gaps: Vec<_> = self.gaps().collect();
        self.asked_to = self.asked_to.max(gaps.last().map_or(0, |gap| gap.end));
        self.told_received = self.incoming.received();
        LinkState {
            closed: self.closed,
            sent: self.outgoing.sent(),
            received: self.incoming.received(),
            window: self.window,
            gaps,
            as_of: self.newest_heartbeat,
        }
    }

    pub fn handle_piece(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Malformed> {
        if offset.saturating_add(bytes.len() as u64) > self.incoming.received() + self.window {
            return Err(Malformed("a piece lies beyond the window"));
        }
        self.incoming.add(offset, bytes, self.window as usize);
        Ok(())
    }

    /// Takes in the heartbeat of datagram `number`.
    pub fn handle_state(&mut self, now: Moment, number: u64, state: &LinkState) -> Result<(), Malformed> {
        if number <= self.newest_heartbeat {
            return Ok(());
        }
        if state.received > self.outgoing.sent() || state.gaps.len() > MAX_GAPS {
            return Err(Malformed("a heartbeat speaks of bytes that were never sent"));
        }
        self.newest_heartbeat = number;
        self.outgoing.handle_received(state.received, state.window.clamp(WINDOWS.start, WINDOWS.end));
        let receipt = Receipt { received: state.received, number: state.as_of };
        self.congestion.handle_receipt(now, receipt, self.incoming.received());
        self.outgoing.handle_gaps(&state.gaps, state.as_of);
        self.incoming.expect(state.sent, state.closed);
        Ok(())
    }

    /// Whether all that was given to `send` has arrived, and nothing is missing in the other direction.
    pub fn is_settled(&self) -> bool {
        self.outgoing.is_received() && self.gaps().next().is_none()
    }

    /// How much of what was given to `send` is not known to have arrived.
    pub fn unreceived_bytes(&self) -> usize {
        self.outgoing.unreceived_bytes()
    }

    /// The start of a message whose end has not arrived yet.
    pub fn undelivered_bytes(&self) -> usize {
        self.incoming.undelivered_bytes()
    }

    /// Hands over every whole message that has arrived, then says up to which slot the other end is known to
    /// have closed with no commands still to come.
    pub fn deliver(&mut self, handle: impl FnMut(Message<'_>)) -> Result<Slot, Malformed> {
        self.incoming.deliver(handle)
    }

    /// Whether the same retransmission has now been lost so often that chance cannot explain it. Asking starts the
    /// count afresh.
    pub fn take_doubt(&mut self) -> bool {
        self.outgoing.take_doubt()
    }
}
