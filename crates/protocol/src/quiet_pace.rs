//! How a shard with little to do leaves its machine to the others in its process.
//!
//! An entry costs a replica several datagrams and a sync however few requests it has, and a process with many shards pays that for each
//! of them in every slot. So there a replica asks for a [pace](crate::witness_pace), as a busy spare does, for as long as a beat's
//! requests fit one page of the log. The measurements are in journal/decisions/one-process-for-a-machine.md.

use types::Moment;

use crate::context::Context;
use crate::witness_pace::pace_for;

/// A request waits for a beat, and a crash is noticed after so many beats. Slower paces save little more.
const SLOWEST: u8 = 4;
/// The log writes no less than this.
const BYTES_FOR_A_BEAT: u64 = 4 << 10;
/// The load is measured over so many slots.
const SLOTS_IN_A_LOOK: u32 = 64;
/// The pace slows only after so many looks in a row. It quickens after one.
const CALM_LOOKS: u32 = 8;

#[derive(Debug, Default)]
pub(crate) struct QuietPace {
    /// How many other nodes its process has.
    pub neighbours: usize,
    /// The pace is 2 to this power.
    doublings: u32,
    calm_looks: u32,
    /// The time of the last look, and how much had been logged by then.
    last_look: (Moment, u64),
}

impl QuietPace {
    /// Once a slot: the pace to ask for, or zero.
    pub fn review(&mut self, cx: &Context) -> u8 {
        let (at, logged) = self.last_look;
        if self.neighbours > 0 && cx.since(at) >= cx.timing.slot * SLOTS_IN_A_LOOK {
            let slots = cx.since(at).div_duration_f64(cx.timing.slot) as u64;
            let slowest = pace_for(self.neighbours + 1, &cx.config.settings, &cx.config.tuning).min(SLOWEST);
            self.follow((cx.counters.logged_bytes - logged) / slots, slowest);
            self.last_look = (cx.awake, cx.counters.logged_bytes);
        }
        if self.doublings == 0 { 0 } else { 1 << self.doublings }
    }

    fn follow(&mut self, bytes_in_a_slot: u64, slowest: u8) {
        let fits = |doublings: u32, pages| bytes_in_a_slot << doublings <= pages * BYTES_FOR_A_BEAT;
        // The gap between the two limits keeps a steady load from changing the pace.
        while self.doublings > 0 && !fits(self.doublings, 2) {
            self.doublings -= 1;
        }
        let may_slow = self.doublings < slowest.ilog2() && fits(self.doublings + 1, 1);
        self.calm_looks = if may_slow { self.calm_looks + 1 } else { 0 };
        if self.calm_looks == CALM_LOOKS {
            (self.doublings, self.calm_looks) = (self.doublings + 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_slows_by_steps_under_a_light_load_and_quickens_at_once_under_a_heavy_one() {
        let mut quiet = QuietPace::default();
        let mut after = |looks, bytes_in_a_slot| {
            (0..looks).for_each(|_| quiet.follow(bytes_in_a_slot, SLOWEST));
            1 << quiet.doublings
        };
        assert_eq!([after(CALM_LOOKS - 1, 200), after(1, 200), after(99, 200)], [1, 2, 4]);
        assert_eq!([after(99, 2_000), after(1, 3_000), after(1, 5_000), after(99, 3_000)], [4, 2, 1, 1]);
    }
}
