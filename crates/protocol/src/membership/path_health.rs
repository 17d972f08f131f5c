//! Sites that are sick, but not dead.
//!
//! Lost datagrams, silences and a slow disk are all *strikes* against a path. Both ends keep the count, and go by the worse
//! verdict. Neither can tell whose fault it is, but a third site can: all paths of a sick site are bad, and a healthy site
//! has a good one. Hence the one rule: **a replica does without those to which its paths are poor, if its paths to enough
//! others are good.** The sick side never meets that condition, and if every site is sick, nobody does.
//!
//! A joiner's path is judged like a member's, so a sick site stays out without any trial that would slow the others.
//!
//! In a cluster without sites, losses within the bound evict nobody. Only the disk counts there, and only against a stand-in.

use serde::{Deserialize, Serialize};
use types::Moment;

use crate::clock::WINDOW;
use crate::context::Context;

/// A period is a strike if more than one in this many of its datagrams were lost.
const ONE_LOSS_IN: u64 = 50;
/// A period lasts until so many were sent, or the share would be a matter of luck.
const LEAST_DATAGRAMS: u64 = 200;
/// It is a strike too if the node's own disk was late for more than one part in this many.
const LATE_PART: u32 = 4;
/// A path is good after so many periods in a row without a strike.
const PERIODS_TO_PROVE: u32 = 4;
/// After so many datagrams the peer is known to send one in every slot. Before that, it may not have noticed this node wake.
const DATAGRAMS_TO_EXPECT_MORE: u64 = 8;

/// What one end makes of a path. The worst comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// It is poor, and has had a strike since any path that is good began its proof.
    Failing,
    /// It has had two strikes within `forgiveness`, and the last is no older than that.
    Poor,
    /// It has had a strike just now, or has only just become busy.
    #[default]
    Unproven,
    /// Its last period had no strike.
    Clean,
    /// Nor had the last second.
    Good,
}

impl Verdict {
    /// What a resting witness says until its [trials](crate::transport::Trial) of the path have passed. It has no clean periods, so
    /// its own record never gives this verdict.
    pub(crate) const UNTRIED: Self = Self::Poor;
}

/// The record of the path from one peer.
#[derive(Default)]
pub struct PathHealth {
    period: Period,
    /// How many datagrams have come since the path was last idle or silent.
    run: u64,
    clean_periods: u32,
    last_strike: Option<Moment>,
    is_poor: bool,
}

#[derive(Default)]
struct Period {
    slots: u32,
    late_slots: u32,
    arrived: u64,
    lost: u64,
}

impl PathHealth {
    pub fn verdict(&self) -> Verdict {
        match self.clean_periods {
            clean if self.is_poor && clean < PERIODS_TO_PROVE - 1 => Verdict::Failing,
            _ if self.is_poor => Verdict::Poor,
            0 => Verdict::Unproven,
            1..PERIODS_TO_PROVE => Verdict::Clean,
            _ => Verdict::Good,
        }
    }

    /// Notes a datagram, just before which so many were `lost`. Those of a silence have been counted as that.
    pub fn handle_datagram(&mut self, lost: u64) {
        self.period.lost = self.period.lost.saturating_add(if self.run > 0 { lost } else { 0 });
        self.period.arrived += 1;
        self.run += 1;
    }

    /// Notes one that was taken for lost, but was only overtaken.
    pub fn handle_straggler(&mut self) {
        self.period.lost = self.period.lost.saturating_sub(1);
    }

    /// The peer has been given up as crashed.
    pub fn handle_silence(&mut self, cx: &Context) {
        if self.run >= DATAGRAMS_TO_EXPECT_MORE {
            self.strike(cx);
        }
        self.rest();
    }

    /// One end rests, so too little comes to judge by.
    pub fn rest(&mut self) {
        (self.period, self.run, self.clean_periods) = Default::default();
    }

    /// Once a slot.
    pub fn tick(&mut self, cx: &Context, is_own_disk_late: bool) {
        if self.last_strike.take_if(|at| cx.since(*at) >= cx.timing.forgiveness).is_some() {
            self.is_poor = false;
        }
        self.period.slots = self.period.slots.saturating_add(1);
        self.period.late_slots += u32::from(is_own_disk_late);
        let Period { slots, late_slots, arrived, lost } = self.period;
        let sent = arrived.saturating_add(lost);
        if sent < LEAST_DATAGRAMS || cx.timing.slot * slots < WINDOW {
            return;
        }
        self.period = Period::default();
        if (has_sites(cx) && lost > sent / ONE_LOSS_IN) || late_slots > slots / LATE_PART {
            self.strike(cx);
        } else {
            self.clean_periods = self.clean_periods.saturating_add(1);
        }
    }

    fn strike(&mut self, cx: &Context) {
        self.is_poor = self.last_strike.replace(cx.awake).is_some() && has_sites(cx);
        self.clean_periods = 0;
    }
}

fn has_sites(cx: &Context) -> bool {
    cx.config.tuning.min_sites.is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_sites() -> Context {
        let mut cx = Context::example();
        cx.config.tuning.min_sites = Some(2);
        cx
    }

    /// Lets so many slots pass, in which the datagram after every `gap` is lost.
    fn run(cx: &mut Context, path: &mut PathHealth, slots: u32, gap: u32) -> Verdict {
        for slot in 1..=slots {
            cx.awake = cx.awake + cx.timing.slot;
            path.handle_datagram(u64::from(slot % gap == 0));
            path.tick(cx, false);
        }
        path.verdict()
    }

    #[test]
    fn a_hundredth_lost_is_good_and_a_twentieth_is_poor_until_long_after() {
        let (cx, path) = (&mut with_sites(), &mut PathHealth::default());
        assert_eq!(run(cx, path, 750, 100), Verdict::Clean);
        assert_eq!(run(cx, path, 250, 100), Verdict::Good);
        assert_eq!(run(cx, path, 500, 20), Verdict::Failing);
        assert_eq!(run(cx, path, 9_000, 100), Verdict::Poor);
        assert_eq!(run(cx, path, 1_000, 100), Verdict::Good);
    }

    #[test]
    fn one_silence_of_any_length_is_one_strike() {
        let (cx, path) = (&mut with_sites(), &mut PathHealth::default());
        run(cx, path, 1_000, u32::MAX);
        path.handle_silence(cx);
        path.handle_datagram(5_000);
        assert_eq!(run(cx, path, 1_000, u32::MAX), Verdict::Good);
        path.handle_silence(cx);
        assert_eq!(path.verdict(), Verdict::Failing);
    }
}
