//! Rule 5 as it was until version 17, while a slot's number told the date. All of this module can go once version 16 is no longer spoken.
//!
//! Such a slot cannot be taken back, so a shard that doubts the date can only stop. Two questions are kept apart:
//!
//! - *How late may a slot be?* [`WallClocks::limit`] answers from what machines were heard to say, and from nothing
//!   else. [`SteadyTime::limit`] lowers that while any clock contradicts a leap, and [`Denial`] while all monotonic clocks do.
//! - *How late is it?* The slot clock is [steered](Steering) toward the same readings, carried forward by the local monotonic clock.
//!   That is only an estimate, which sets the pace. When it is wrong, requests wait until it has been corrected.

mod denial;
mod elapsed;
mod leap_guard;
mod steady_time;
mod steering;
mod wall_clocks;

pub use denial::{ClocksHeard, Denial};
use leap_guard::LeapGuard;
pub use steady_time::SteadyTime;
use steering::{Pacers, Steering};
use types::planted::Bug;
use types::time_count::MAX_LEAP;
use types::{Moment, UnixTime};
use wall_clocks::WallClocks;

use super::hearing::{Hearing, OfMachine};
use super::slot_clock::SlotClock;
use super::timekeeper::Findings;
use super::{Estimate, PACERS, Vote};
use crate::Now;

/// What a node keeps for as long as its shard's slots are dates.
pub(super) struct DatedSlots {
    /// Those that count toward the majority, by machine.
    wall_clocks: WallClocks<u32>,
    steering: Steering,
    pub leaps: LeapGuard,
}

impl DatedSlots {
    pub fn new(now: Moment) -> Self {
        Self { wall_clocks: WallClocks::new(), steering: Steering::default(), leaps: LeapGuard::new(now) }
    }

    /// Brings the evidence up to date with what has been heard, before anything is decided by it.
    pub fn hear_wall_clocks(&mut self, hearing: Hearing<'_>) {
        let counted = self.leaps.counted_clocks(hearing);
        counted.iter().for_each(|&(machine, reading)| self.wall_clocks.hear(machine, reading));
        self.wall_clocks.forget_silent(|machine| counted.iter().all(|&(other, _)| other != machine));
    }

    pub fn walls(&self, now: Now) -> Estimate {
        self.wall_clocks.estimate(now.monotonic).expect("a node always hears its own machine")
    }

    pub fn watch(&mut self, hearing: Hearing<'_>, slot_time: UnixTime) -> Findings {
        self.leaps.watch(hearing, &self.wall_clocks, slot_time)
    }

    /// The latest time that a slot may have if it is to be closed or confirmed. There is none until two machines are heard.
    pub fn limit(&self) -> Option<UnixTime> {
        let limit = self.wall_clocks.limit().map(|limit| self.leaps.lower(limit));
        if Bug::TrustOneClock.is_planted() { Some(UnixTime(u64::MAX)) } else { limit }
    }

    pub fn hears_two_machines(&self) -> bool {
        self.wall_clocks.limit().is_some()
    }

    /// Corrects the `clock` by the slot clocks that are `heard`, in their order, and by the wall clocks.
    pub fn steer(
        &mut self,
        clock: &mut SlotClock,
        Hearing { now, cx, is_member, .. }: Hearing<'_>,
        heard: &[Vote],
    ) {
        let estimate = |vote: &Vote| vote.reading.estimate(now.monotonic);
        let is_own = |vote: &&Vote| vote.shard == cx.shard();
        let own_shard: Vec<_> = heard.iter().filter(is_own).filter(|it| it.is_member).map(estimate).collect();
        let chosen =
            || heard.iter().take(heard.iter().filter(|vote| vote.is_member).count().clamp(1, PACERS));
        let (mut all, walls) = (chosen().map(estimate).collect::<Vec<_>>(), self.walls(now));
        if heard.first().is_some_and(|first| !first.is_member && first.node == cx.config.me) {
            steering::catch_up(clock, now.monotonic, walls);
            all.clear();
        }
        if Bug::TrustOneClock.is_planted() {
            clock.set(now.monotonic, now.wall);
        } else if !is_member && Bug::JoinerClockNeverStepsBack.is_planted() {
            clock.reach(now.monotonic, all.first().map_or(UnixTime(0), |first| first.earliest));
        } else {
            let pacers = Pacers {
                all: &all,
                own_shard: &own_shard,
                include_other_shards: chosen().any(|vote| !is_own(&vote)),
                include_own_shard: chosen().any(|vote| is_own(&vote)),
                has_other_shards: cx.has_other_shards,
            };
            self.steering.steer(clock, now.monotonic, cx.timing.slot, pacers, walls);
        }
    }

    /// Whether the members' clocks are enough: there has been no step, and all agree with `slot_time`.
    pub fn members_agree(&self, hearing: Hearing<'_>, slot_time: UnixTime) -> bool {
        let agrees = |(_, wall): OfMachine| wall.estimate(hearing.now.monotonic).agrees_with(slot_time);
        !self.leaps.has_stepped() && hearing.walls_of(hearing.timekeepers()).all(agrees)
    }
}
