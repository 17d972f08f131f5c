//! The congestion window of a link: slow start, additive increase and multiplicative decrease, as in TCP.
//!
//! The receiver's window protects its buffer, but not the path. A sender that overruns the path fills it with
//! retransmissions, and loses its heartbeats along with its commands.

/// The window starts at this many bytes and never has fewer. That carries 100 MB/s over a round trip of 2.5 ms, so
/// random loss does not throttle a short path.
const FLOOR: u64 = 256 * 1024;
/// After the first loss, the window grows by this many bytes for each window that arrives.
const INCREASE: u64 = 16 * 1024;

/// How many bytes the path is trusted to hold.
pub struct CongestionWindow {
    bytes: u64,
    /// How much had been sent at the last decrease. Losses before that offset have been answered already.
    sent_at_decrease: Option<u64>,
}

impl CongestionWindow {
    pub fn new() -> Self {
        Self { bytes: FLOOR, sent_at_decrease: None }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Takes the news that `count` of the bytes `in_flight` have arrived.
    pub fn handle_arrival(&mut self, count: u64, in_flight: u64) {
        // A window that is mostly unused says nothing about the path. This also bounds it by the receiver's.
        if in_flight < self.bytes / 2 {
            return;
        }
        self.bytes += match self.sent_at_decrease {
            None => count,
            Some(_) => INCREASE * count.min(self.bytes) / self.bytes,
        };
    }

    /// Takes the news of a gap that ends at `gap_end`, when the stream has been sent up to `sent`.
    pub fn handle_loss(&mut self, gap_end: u64, sent: u64) {
        if self.sent_at_decrease.is_none_or(|answered| gap_end > answered) {
            self.bytes = (self.bytes / 2).max(FLOOR);
            self.sent_at_decrease = Some(sent);
        }
    }
}
