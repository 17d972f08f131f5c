//! How soon a call is sent again.
//!
//! Hedging is load, and most of it is handshakes, which cost etcd far more than calls. At a fixed pace the nodes
//! would keep an etcd that is merely slow from ever catching up. So a caller runs up a debt with each hedge, which
//! lengthens the gap to the next, whichever call that belongs to, and which only time pays off.

use std::time::{Duration, Instant};

/// A few times what a swap takes on a healthy etcd, and a small part of what a failover may take.
pub(super) const LEAST_GAP: Duration = Duration::from_millis(10);

/// The gap doubles after this many hedges. An election is over before the second doubling.
const HEDGES_PER_DOUBLING: u32 = 6;
/// At the longest gap, a call still reaches three members before it times out.
const MOST_DOUBLINGS: u32 = 4;
const PAID_OFF_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Pace {
    paid_off_at: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { paid_off_at: now }
    }

    /// How long to wait for a reply before hedging.
    pub fn gap(&self, now: Instant) -> Duration {
        LEAST_GAP * (1 << (self.debt(now) / HEDGES_PER_DOUBLING).min(MOST_DOUBLINGS))
    }

    pub fn note_hedge(&mut self, now: Instant) {
        if self.debt(now) <= HEDGES_PER_DOUBLING * MOST_DOUBLINGS {
            self.paid_off_at = self.paid_off_at.max(now) + PAID_OFF_EVERY;
        }
    }

    /// In hedges.
    fn debt(&self, now: Instant) -> u32 {
        self.paid_off_at.saturating_duration_since(now).div_duration_f64(PAID_OFF_EVERY).ceil() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CALL_TIMEOUT;

    #[test]
    fn hedges_are_close_through_an_election_and_few_through_an_outage() {
        let began = Instant::now();
        let (mut pace, mut now) = (Pace::new(began), began);
        while now - began < Duration::from_secs(60) {
            let gap = pace.gap(now);
            match (now - began).as_millis() {
                ..150 => assert!(gap <= 2 * LEAST_GAP),
                150..2_000 => {}
                _ => assert!(gap >= 16 * LEAST_GAP && 3 * gap < CALL_TIMEOUT),
            }
            now += gap;
            pace.note_hedge(now);
        }
        assert_eq!(pace.gap(now + Duration::from_secs(5)), LEAST_GAP);
    }
}
