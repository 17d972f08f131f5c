//! How fast a member serves a checkpoint: as fast as its own commits allow.
//!
//! A copy shares the disk, the link and the cores with payments, and whichever of them runs short, commits come later. So the
//! rate rises a little in each slot in which they are as prompt as they were before the copy, and falls sharply in any other. It
//! settles where about one slot in a hundred is late, beyond those that a noisy host makes late anyway. A copy must end
//! whatever happens, so there is a least rate.

use std::time::Duration;

use types::Tuning;

use crate::Timing;
use crate::context::Context;

/// Any disk and link are taken to have this much to spare. A copy begins at this rate.
const LEAST_BYTES_PER_S: f64 = (64 << 20) as f64;
const AFTER_PROMPT_SLOT: f64 = 1.002;
/// The share of slots that a copy may make late.
const LATE_SHARE: f64 = 0.008;
/// Noise varies, so this many times the usual share is put down to it.
const NOISE_ALLOWANCE: f64 = 1.5;
/// The usual wait is an average over about so many slots.
const SLOTS_IN_AVERAGE: u32 = 256;
/// Likewise the usual share of late slots, which come in bunches.
const SLOTS_IN_SHARE: f64 = 4_096.0;

#[derive(Default)]
pub struct SpareRate {
    usual_wait: Duration,
    usual_late_share: f64,
    late_in_a_row: u32,
    /// While a copy is under way.
    bytes_per_s: Option<f64>,
}

impl SpareRate {
    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s.unwrap_or(LEAST_BYTES_PER_S) as u64
    }

    fn is_late(&self, timing: &Timing, wait: Duration) -> bool {
        wait > self.usual_wait + timing.late_for_copy
    }

    /// Takes a slot without a copy, in which the oldest uncommitted entry has had this `wait`.
    pub fn observe(&mut self, timing: &Timing, wait: Duration) {
        self.usual_late_share *= 1.0 - 1.0 / SLOTS_IN_SHARE;
        if self.is_late(timing, wait) {
            self.late_in_a_row = self.late_in_a_row.saturating_add(1);
        } else if let slots @ ..SLOTS_IN_AVERAGE = std::mem::take(&mut self.late_in_a_row) {
            // A longer run is no noise, but a change of the usual wait.
            self.usual_late_share += f64::from(slots) / SLOTS_IN_SHARE;
        }
        self.usual_wait = (self.usual_wait * (SLOTS_IN_AVERAGE - 1) + wait) / SLOTS_IN_AVERAGE;
        self.bytes_per_s = None;
    }

    /// The same during a copy of so many `bytes`. The rate rises only while it `is_the_limit`.
    pub fn adjust(
        &mut self,
        (timing, tuning): (&Timing, &Tuning),
        wait: Duration,
        bytes: u64,
        is_the_limit: bool,
    ) {
        let mut rate = self.bytes_per_s.unwrap_or(LEAST_BYTES_PER_S);
        if self.is_late(timing, wait) {
            // With this share of late slots, the rises and the falls cancel out.
            let share = (LATE_SHARE + NOISE_ALLOWANCE * self.usual_late_share).min(0.5);
            rate /= 1.0 + (AFTER_PROMPT_SLOT - 1.0) * (1.0 - share) / share;
        } else if is_the_limit {
            rate *= AFTER_PROMPT_SLOT;
        }
        self.bytes_per_s = Some(rate.max(least_rate(timing, tuning, bytes)));
    }
}

/// How long a copy of so many `bytes` takes if payments leave nothing to spare.
pub fn slowest_copy(cx: &Context, bytes: u64) -> Duration {
    let tuning = &cx.config.tuning;
    let rate = match tuning.is_copy_rate_fixed {
        true => tuning.copy_bytes_per_s as f64,
        false => least_rate(&cx.timing, tuning, bytes),
    };
    Duration::from_secs_f64(bytes as f64 / rate.max(1.0))
}

fn least_rate(timing: &Timing, tuning: &Tuning, bytes: u64) -> f64 {
    // Many processes on one machine may all be copied at once, so each has been given only a share of the usual rate.
    let share = tuning.copy_bytes_per_s as f64 / Tuning::default().copy_bytes_per_s as f64;
    let share = if tuning.is_copy_rate_fixed { 1.0 } else { share.min(1.0) };
    (LEAST_BYTES_PER_S * share).max(bytes as f64 / timing.longest_copy.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean rate of a copy of 15 GB in MB/s, and how many slots in a thousand were late, where more than `spare` makes them so.
    fn copy(usual: Duration, spare: u64) -> (u64, u64) {
        let (timing, mut rate) =
            (Timing::new(&Default::default(), &Default::default()), SpareRate::default());
        (0..5_000).for_each(|_| rate.observe(&timing, usual));
        let (mut sum, mut late) = (0, 0);
        for _ in 0..20_000 {
            let is_late = rate.bytes_per_s() > spare * 1_000_000;
            rate.adjust(
                (&timing, &Tuning::default()),
                usual + timing.late_for_copy * 2 * is_late.into(),
                15_000_000_000,
                true,
            );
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
    fn noise_that_was_there_before_does_not_hold_a_copy_back() {
        let (timing, mut rate) =
            (Timing::new(&Default::default(), &Default::default()), SpareRate::default());
        let wait = |slot: u32| timing.late_for_copy * 3 * (slot % 100 < 8).into();
        (0..20_000).for_each(|slot| rate.observe(&timing, wait(slot)));
        (0..5_000).for_each(|slot| rate.adjust((&timing, &Tuning::default()), wait(slot), 0, true));
        assert!(rate.bytes_per_s() > 1 << 30, "{}", rate.bytes_per_s());
    }

    #[test]
    fn on_a_machine_that_many_share_a_copy_gives_way_further() {
        let least = |sharers: u64| {
            let tuning = Tuning {
                copy_bytes_per_s: Tuning::default().copy_bytes_per_s / sharers,
                ..Tuning::default()
            };
            let (timing, mut rate) = (Timing::new(&Default::default(), &tuning), SpareRate::default());
            (0..100).for_each(|_| rate.adjust((&timing, &tuning), timing.late_for_copy * 2, 0, true));
            rate.bytes_per_s() >> 20
        };
        assert_eq!([1, 32].map(least), [64, 2]);
    }

    #[test]
    fn a_copy_ends_although_every_commit_is_late() {
        assert_eq!(copy(Duration::ZERO, 0), (250, 1_000));
    }
}
