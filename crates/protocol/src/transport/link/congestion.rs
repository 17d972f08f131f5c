//! How much of a stream may be inside the network at once.
//!
//! What a sender offers beyond the path's rate waits in some queue on the way. Heartbeats wait there too, and when the queue
//! overflows the path can fall silent for longer than marks a replica as crashed. So the excess must wait at the sender.
//!
//! Each receipt shows a rate: what was in flight when the datagram left, over the time that it took. The window is what that rate
//! carries in the round trip of an *empty* path and a little more. On a path that keeps up, the window thus at least doubles in each
//! round trip, and on a full one the queue is just that little more. (FAST TCP and BBR reason in much this way.)
//!
//! Losses play no part, because a path that loses datagrams at random is not thereby full. For the same reason a datagram has left
//! the network once a later heartbeat has arrived, whether it arrived itself or not.

use std::collections::VecDeque;
use std::time::Duration;

use types::Moment;
use types::planted::Bug;

/// The window after a quiet spell. It has space for 20 ms of a busy shard's payments.
pub const LEAST_WINDOW: u64 = 256 * 1024;
/// The queue that a short path may have, in both directions together. A long path may have a round trip's worth.
const ALLOWED_QUEUE: Duration = Duration::from_millis(16);
/// On a slow path even the least window makes a queue, so this much of its round trip does not count as the path's length. It is
/// less than the allowed queue, so that the window can still grow on a path that really has become longer.
const QUEUE_OF_THE_LEAST: Duration = Duration::from_millis(12);
/// An empty path has become longer once about this many receipts have shown it, as one may only have met a pause.
const RECEIPTS_TO_GROW: u32 = 8;

/// The stream up to `offset` has left the network.
#[derive(Clone, Copy, Default)]
struct Passed {
    offset: u64,
    /// When its last byte was sent. After a quiet spell, when the next one was.
    sent_at: Moment,
}

/// A datagram with a new part of the stream.
struct Departure {
    number: u64,
    at: Moment,
    /// The part of the stream that was in flight once it had left.
    passed: Passed,
    end: u64,
    /// How much of the opposite stream had arrived.
    opposite: u64,
}

/// What a heartbeat says has arrived at the other end.
pub struct Receipt {
    /// The stream up to here.
    pub received: u64,
    /// The heartbeat in this datagram. Only the end of a burst has one, so two busy ends that went by this alone would send
    /// whole windows in turn.
    pub number: u64,
}

#[derive(Default)]
pub struct CongestionWindow {
    in_flight: VecDeque<Departure>,
    passed: Passed,
    measured_bytes: u64,
    empty_round_trip: Option<Duration>,
}

impl CongestionWindow {
    pub fn bytes(&self) -> u64 {
        if Bug::FloodLink.is_planted() { u64::MAX } else { self.measured_bytes.max(LEAST_WINDOW) }
    }

    /// How far the stream may be sent.
    pub fn limit(&self) -> u64 {
        self.passed.offset.saturating_add(self.bytes())
    }

    /// Notes that datagram `number` takes the stream as far as `end`. So much of the `opposite` stream has arrived.
    pub fn handle_departure(&mut self, now: Moment, number: u64, end: u64, opposite: u64) {
        if self.in_flight.is_empty() {
            self.passed.sent_at = now;
        }
        self.in_flight.push_back(Departure { number, at: now, passed: self.passed, end, opposite });
    }

    pub fn handle_receipt(&mut self, now: Moment, receipt: Receipt, opposite: u64) {
        let count =
            self.in_flight.partition_point(|it| it.end <= receipt.received || it.number <= receipt.number);
        let Some(newest) = self.in_flight.drain(..count).next_back() else { return };
        let (bytes, took) =
            (newest.end - newest.passed.offset, (now - newest.at).max(Duration::from_micros(1)));
        // Were either end to take the other's queue for a longer path, they would outbid each other without limit.
        let was_nearly_empty = bytes <= LEAST_WINDOW && opposite - newest.opposite <= 2 * LEAST_WINDOW;
        let round_trip = match self.empty_round_trip.filter(|&known| known < took) {
            None => took,
            Some(known) if was_nearly_empty => {
                known + (took - known).saturating_sub(QUEUE_OF_THE_LEAST) / RECEIPTS_TO_GROW
            }
            Some(known) => known,
        };
        let span = round_trip + round_trip.max(ALLOWED_QUEUE);
        (self.passed, self.empty_round_trip) =
            (Passed { offset: newest.end, sent_at: newest.at }, Some(round_trip));
        // If earlier receipts were held up, much of what seemed in flight had long arrived. It cannot have gone faster than it was sent.
        let took = took.max(newest.at - newest.passed.sent_at);
        self.measured_bytes = (bytes as f64 * span.div_duration_f64(took)) as u64;
    }
}
