//! How soon a call is sent again.
//!
//! Hedging is load, and most of it is handshakes, which cost etcd far more than calls. At a fixed pace the nodes
//! would keep an etcd that is merely slow from ever catching up. So a caller runs up a debt with each hedge, which
//! lengthens the gap to the next, whichever call that belongs to, and which only time pays off.
//!
//! When a whole zone fails, every shard calls at the same moment. So in a wide grid a healthy etcd may take longer,
//! and the gaps start longer.

use std::time::{Duration, Instant};

/// A few times what a swap takes on a healthy etcd, and a small part of what a failover may take.
pub(super) const LEAST_GAP: Duration = Duration::from_millis(10);

/// About what one call costs etcd.
const GAP_FOR_A_NODE: Duration = Duration::from_millis(2);

/// The gap doubles after this many hedges. An election is over before the second doubling.
const HEDGES_PER_DOUBLING: u32 = 6;
const MOST_DOUBLINGS: u32 = 4;
/// A call still reaches three members before it times out.
const LONGEST_GAP: Duration = LEAST_GAP.saturating_mul(1 << MOST_DOUBLINGS);
const PAID_OFF_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Pace {
    first_gap: Duration,
    paid_off_at: Instant,
}

impl Pace {
    pub fn new(now: Instant, nodes: usize) -> Self {
        Self { first_gap: (GAP_FOR_A_NODE * nodes as u32).max(LEAST_GAP), paid_off_at: now }
    }

    /// How long to wait for a reply before hedging.
    pub fn gap(&self, now: Instant) -> Duration {
        let doublings = (self.debt(now) / HEDGES_PER_DOUBLING).min(MOST_DOUBLINGS);
        (self.first_gap * (1 << doublings)).min(LONGEST_GAP)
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
    fn a_wide_grid_hedges_no_more_often_than_a_narrow_one() {
        let now = Instant::now();
        let hedges_per_s = |nodes| nodes as u128 * 1_000 / Pace::new(now, nodes).gap(now).as_millis();
        assert_eq!([6, 24, 63].map(hedges_per_s), [500; 3]);
    }

    #[test]
    fn hedges_are_close_through_an_election_and_few_through_an_outage() {
        let began = Instant::now();
        let (mut pace, mut now) = (Pace::new(began, 3), began);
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
