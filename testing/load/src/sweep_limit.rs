//! How many accounts a sweep may ask at once.
//!
//! A request that misses its deadline is sent again, and the shard must work through both. So a queue that outlasts the deadline
//! feeds itself, and the limit keeps far below that. It goes by *rounds*. A round ends when all that was sent before it began is
//! decided, so it takes as long as the slowest shard does.

use std::ops::Range;
use std::time::Duration;

use types::UnixTime;

const FEWEST: usize = 16;

pub(crate) struct SweepLimit {
    accounts: usize,
    round_began: UnixTime,
    /// The first tag that is not part of this round.
    round_end: u64,
    quickest_round: Duration,
    /// A round may take this long, and twice as long as the quickest did besides.
    longest_queue: Duration,
    halved_at: UnixTime,
}

impl SweepLimit {
    pub fn new(now: UnixTime, deadline: Duration) -> Self {
        Self {
            accounts: FEWEST,
            round_began: now,
            round_end: FEWEST as u64,
            quickest_round: Duration::MAX,
            longest_queue: deadline / 4,
            halved_at: now,
        }
    }

    pub fn accounts(&self) -> usize {
        self.accounts
    }

    /// Takes the tags from the first that is undecided to the next that is to be sent. Call it after sending.
    pub fn note_outstanding(&mut self, now: UnixTime, tags: Range<u64>) {
        if tags.start < self.round_end || tags.is_empty() {
            return;
        }
        let (round, outstanding) = (now - self.round_began, (tags.end - tags.start) as usize);
        self.quickest_round = self.quickest_round.min(round);
        let longest = self.longest_queue + 2 * self.quickest_round;
        if round > longest {
            self.halve(now, outstanding);
        } else if round < longest / 2 && self.halved_at <= self.round_began {
            self.accounts = self.accounts.max(outstanding + outstanding / 2);
        }
        (self.round_began, self.round_end) = (now, tags.end);
    }

    /// Takes note that a request was refused, or missed its deadline. Of those that were `sent` under one limit, only the first counts.
    pub fn note_failure(&mut self, now: UnixTime, sent: UnixTime, outstanding: usize) {
        if sent >= self.halved_at {
            self.halve(now, outstanding);
        }
    }

    fn halve(&mut self, now: UnixTime, outstanding: usize) {
        (self.accounts, self.halved_at) = ((self.accounts.min(outstanding) / 2).max(FEWEST), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs rounds against a cluster that decides so many requests in a millisecond. Returns how long the last took.
    fn settle(limit: &mut SweepLimit, in_a_milli: usize, round_trip_millis: u64) -> Duration {
        let mut round = Duration::ZERO;
        for _ in 0..100 {
            round = Duration::from_millis(round_trip_millis + (limit.accounts() / in_a_milli) as u64);
            let tags = limit.round_end..limit.round_end + limit.accounts() as u64;
            limit.note_outstanding(limit.round_began + round, tags);
        }
        round
    }

    #[test]
    fn the_queue_keeps_a_cluster_busy_and_stays_far_below_the_deadline() {
        for round_trip_millis in [3, 400] {
            let mut limit = SweepLimit::new(UnixTime(0), Duration::from_secs(1));
            for in_a_milli in [4_000, 5, 300] {
                let queue =
                    settle(&mut limit, in_a_milli, round_trip_millis).as_millis() as u64 - round_trip_millis;
                assert!((100..=250 + round_trip_millis).contains(&queue), "{queue} ms at {in_a_milli}");
            }
        }
    }

    #[test]
    fn failures_halve_the_limit_once_for_all_that_were_sent_together() {
        let mut limit = SweepLimit::new(UnixTime(0), Duration::from_secs(1));
        settle(&mut limit, 1_000, 3);
        let (before, mut sent) = (limit.accounts(), limit.round_began);
        for halvings in 1..4 {
            let now = sent + Duration::from_secs(2);
            (0..before).for_each(|_| limit.note_failure(now, sent, before));
            assert_eq!(limit.accounts(), before >> halvings);
            sent = now;
        }
    }
}
