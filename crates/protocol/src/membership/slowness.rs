//! Members that are heard, but keep holding up the slots: starved of CPU, or behind a slow disk or link.
//!
//! A member is *late* in a slot if this replica has long been waiting for it alone. It is *slow* if it is late in a
//! quarter of the slots of a second. So a single pause, which is over by the time that anything could be done about it,
//! does not count. Nor does an [overload](crate::ordering::overload), or a wait that lost datagrams explain.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Moment, ReplicaId, ReplicaSet};

use crate::context::Context;

/// A member is slow if it is late in more than one of this many slots.
const ONE_SLOT_IN: u32 = 4;

#[derive(Default)]
pub struct Slowness {
    window_began: Moment,
    late_slots: BTreeMap<ReplicaId, u32>,
    /// Those that were slow in the last window, and those that already are in this one.
    slow: [ReplicaSet; 2],
    /// How many datagrams were known to be lost, and since when.
    losses: Option<(u64, Moment)>,
}

impl Slowness {
    pub fn slow(&self) -> ReplicaSet {
        self.slow[0] | self.slow[1]
    }

    /// For how long a member may be awaited before it is late.
    pub fn patience(&self, cx: &Context) -> Duration {
        let is_lossy = self.losses.is_some_and(|(_, at)| cx.since(at) < cx.timing.late_amid_losses);
        if is_lossy && !Bug::LossesLookSlow.is_planted() {
            cx.timing.late_amid_losses
        } else if Bug::LateAfterFiveSlots.is_planted() {
            cx.timing.slot * 5
        } else {
            cx.timing.late
        }
    }

    /// Once a slot.
    pub fn tick(&mut self, cx: &Context, late: ReplicaSet) {
        let losses = cx.counters.datagrams_lost.saturating_add(cx.counters.retransmissions_sent);
        self.losses = self.losses.filter(|&(known, _)| known == losses).or(Some((losses, cx.awake)));
        if cx.since(self.window_began) >= cx.timing.slow_window {
            let slow = [self.slow[1], ReplicaSet::EMPTY];
            *self = Self { window_began: cx.awake, late_slots: BTreeMap::new(), slow, ..*self };
        }
        for member in late.iter() {
            let count = self.late_slots.entry(member).or_default();
            *count += 1;
            if cx.timing.slot * *count * ONE_SLOT_IN > cx.timing.slow_window {
                self.slow[1] = self.slow[1].with(member);
            }
        }
    }
}
