//! The sending half of a link.

use std::collections::VecDeque;
use std::ops::Range;

use types::planted::Bug;

/// This many lost rounds of one retransmission, each sent K+1 times, are not bad luck.
const DOUBTFUL_ROUNDS: u32 = 8;
/// The longest run of losses that a link learns to outlast.
const LONGEST_BURST: u32 = 63;

/// A range of the stream that goes into one datagram. It may be empty.
#[derive(Clone, Debug, Default)]
pub struct Piece {
    pub range: Range<u64>,
    pub is_retransmission: bool,
}

/// Its size is bounded by the sequencers, which frame only so much before they get answers. A replica closes the session of a router that
/// lets it grow.
pub struct Outgoing {
    /// The stream from `received` on.
    bytes: VecDeque<u8>,
    received: u64,
    sent: u64,
    /// How far past `received` the receiver has space.
    window: u64,
    /// Gaps that the receiver has asked for, lowest first.
    asked: VecDeque<Range<u64>>,
    /// Retransmissions under way, each with the number of its datagram. The receiver asks in every frame, so without
    /// this a gap would be sent once for each slot of the round trip.
    retransmitting: Vec<(u64, Range<u64>)>,
    /// K, until longer runs of losses have held up the stream.
    loss_bound: u32,
    /// How many more times the next piece of a retransmission is sent.
    repeats: u32,
    /// How many times in a row the retransmission that the stream waits for has been lost.
    rounds_lost: u32,
}

impl Outgoing {
    pub fn new(window: u64, loss_bound: u32) -> Self {
        Self {
            bytes: VecDeque::new(),
            received: 0,
            sent: 0,
            window,
            asked: VecDeque::new(),
            retransmitting: vec![],
            loss_bound,
            repeats: 0,
            rounds_lost: 0,
        }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
    }

    pub fn end(&self) -> u64 {
        self.received + self.bytes.len() as u64
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    fn may_send_to(&self, limit: u64) -> u64 {
        self.end().min(self.received + self.window).min(limit).max(self.sent)
    }

    /// Here and in `next_piece`, nothing past `limit` is sent for the first time.
    pub fn has_more(&self, limit: u64) -> bool {
        !self.asked.is_empty() || self.sent < self.may_send_to(limit)
    }

    pub fn next_piece(&mut self, number: u64, space: usize, limit: u64) -> Piece {
        // A piece as large as the window would, with its header, never fit the receiver's buffer.
        let most = if Bug::PieceFillsWindow.is_planted() { self.window } else { self.window / 2 };
        let space = (space as u64).min(most);
        let cut = |range: Range<u64>| range.start..range.end.min(range.start + space);
        if let Some(gap) = self.asked.pop_front() {
            let range = cut(gap.clone());
            if self.repeats > 0 && !Bug::RetransmitOnce.is_planted() {
                self.repeats -= 1;
                self.asked.push_front(gap);
            } else if range.end < gap.end {
                self.asked.push_front(range.end..gap.end);
            }
            self.retransmitting.push((number, range.clone()));
            return Piece { range, is_retransmission: true };
        }
        let range = cut(self.sent..self.may_send_to(limit));
        self.sent = range.end;
        Piece { range, is_retransmission: false }
    }

    pub fn bytes_of(&self, piece: &Piece) -> [&[u8]; 2] {
        let is_kept = self.received <= piece.range.start && piece.range.end <= self.sent;
        assert!(is_kept, "a piece lies between what was received and what was sent");
        let [start, end] = [piece.range.start, piece.range.end].map(|at| (at - self.received) as usize);
        let (front, back) = self.bytes.as_slices();
        let split = front.len();
        [
            &front[start.min(split)..end.min(split)],
            &back[start.saturating_sub(split)..end.saturating_sub(split)],
        ]
    }

    pub fn handle_received(&mut self, received: u64, window: u64) {
        assert!(received <= self.sent, "bytes are forgotten only once they have been sent");
        self.bytes.drain(..received.saturating_sub(self.received) as usize);
        if received > self.received {
            (self.received, self.rounds_lost) = (received, 0);
        }
        self.window = window;
    }

    /// Takes the receiver's list of gaps, which it made after it had seen datagram `as_of`.
    pub fn handle_gaps(&mut self, gaps: &[Range<u64>], as_of: u64) {
        // Losses that come in step with the requests could take every retransmission. So once the one that holds up
        // the stream has been lost, it goes K+1 times in a row, of which one must arrive.
        let lost = self.retransmitting.iter().filter(|(_, range)| range.contains(&self.received));
        let is_lost = lost.map(|(number, _)| *number).max().is_some_and(|last| last <= as_of);
        if is_lost {
            (self.repeats, self.rounds_lost) = (self.loss_bound, self.rounds_lost + 1);
        }
        self.retransmitting.retain(|(number, range)| *number > as_of && range.end > self.received);
        self.retransmitting.sort_unstable_by_key(|(_, range)| range.start);
        self.asked.clear();
        for gap in gaps {
            let (mut start, end) = (gap.start.max(self.received), gap.end.min(self.sent));
            for (_, under_way) in self.retransmitting.iter().take_while(|(_, range)| range.start < end) {
                if start < under_way.start {
                    self.asked.push_back(start..under_way.start);
                }
                start = start.max(under_way.end);
            }
            if start < end {
                self.asked.push_back(start..end);
            }
        }
    }

    pub fn take_doubt(&mut self) -> bool {
        let is_doubtful = self.rounds_lost >= DOUBTFUL_ROUNDS && !Bug::NoPathProbe.is_planted();
        self.rounds_lost %= DOUBTFUL_ROUNDS;
        // A burst may take the start of every frame, where the retransmissions are, and spare the heartbeat at its end.
        if is_doubtful && self.loss_bound < LONGEST_BURST {
            self.loss_bound = (2 * self.loss_bound + 1).min(LONGEST_BURST);
        }
        is_doubtful
    }

    pub fn unreceived_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_received(&self) -> bool {
        self.bytes.is_empty()
    }
}
