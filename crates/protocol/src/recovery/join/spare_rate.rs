//! How fast a member serves a checkpoint: as fast as its own commits allow.
//!
//! A copy shares the disk, the link and the cores with payments, and whichever of them runs short, commits come later. So the
//! rate rises a little in each slot in which they are as prompt as they were before the copy, and falls sharply in any other. It
//! settles where about one slot in a hundred is late. A copy must end on a noisy host too, so there is a least rate.

use std::time::Duration;

use crate::Timing;

/// Any disk and link are taken to have this much to spare.
const LEAST_BYTES_PER_S: f64 = (64 << 20) as f64;
const AFTER_PROMPT_SLOT: f64 = 1.002;
const AFTER_LATE_SLOT: f64 = 0.8;
/// The usual wait is an average over about so many slots.
const SLOTS_IN_AVERAGE: u32 = 256;

#[derive(Default)]
pub struct SpareRate {
    usual_wait: Duration,
    bytes_per_s: f64,
}

impl SpareRate {
    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s.max(LEAST_BYTES_PER_S) as u64
    }

    /// Takes a slot without a copy, in which the oldest uncommitted entry has had this `wait`.
    pub fn observe(&mut self, wait: Duration) {
        self.usual_wait = (self.usual_wait * (SLOTS_IN_AVERAGE - 1) + wait) / SLOTS_IN_AVERAGE;
        self.bytes_per_s = 0.0;
    }

    /// The same during a copy of so many `bytes`. The rate rises only while it `is_the_limit`.
    pub fn adjust(&mut self, timing: &Timing, wait: Duration, bytes: u64, is_the_limit: bool) {
        if wait > self.usual_wait + timing.late_for_copy {
            self.bytes_per_s *= AFTER_LATE_SLOT;
        } else if is_the_limit {
            self.bytes_per_s *= AFTER_PROMPT_SLOT;
        }
        let least = LEAST_BYTES_PER_S.max(bytes as f64 / timing.longest_copy.as_secs_f64());
        self.bytes_per_s = self.bytes_per_s.max(least);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean rate of a copy of 15 GB in MB/s, and how many slots in a thousand were late, where more than `spare` makes them so.
    fn copy(usual: Duration, spare: u64) -> (u64, u64) {
        let (timing, mut rate) =
            (Timing::new(&Default::default(), &Default::default()), SpareRate::default());
        (0..5_000).for_each(|_| rate.observe(usual));
        let (mut sum, mut late) = (0, 0);
        for _ in 0..20_000 {
            let is_late = rate.bytes_per_s() > spare * 1_000_000;
            rate.adjust(&timing, usual + timing.late_for_copy * 2 * is_late.into(), 15_000_000_000, true);
            (sum, late) = (sum + rate.bytes_per_s(), late + u64::from(is_late));
        }
        (sum / 20_000 / 1_000_000, late / 20)
    }

    #[test]
    fn a_copy_takes_most_of_what_is_spare_however_far_apart_the_members_are() {
        for (millis, spare) in [(0, 400), (1, 2_000), (70, 2_000)] {
            let (mean, late) = copy(Duration::from_millis(millis), spare);
            assert!((spare * 8 / 10..spare).contains(&mean) && late < 10, "{mean} {late}");
        }
    }

    #[test]
    fn a_copy_ends_although_every_commit_is_late() {
        assert_eq!(copy(Duration::ZERO, 0), (250, 1_000));
    }
}
