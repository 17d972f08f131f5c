//! Members that are heard, but keep holding up the slots: starved of CPU, or behind a slow disk or link.
//!
//! A member is *late* in a slot if this replica has long been waiting for it alone. It is *slow* if it is late in a
//! quarter of the slots of a second. So a single pause, which is over by the time that anything could be done about it,
//! does not count. Nor does an [overload](crate::ordering::overload), or a wait that lost datagrams explain.
//!
//! A member is late too while it throttles the shard hard for a checkpoint, unless this replica has needed the same.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Moment, ReplicaId, ReplicaSet};

use crate::context::Context;
use crate::membership::failure_detector::Evidence;
use crate::ordering::replica::MAX_THROTTLE;
use crate::transport::datagram::Standing;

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
    /// For each member that throttles the shard, for how long it has done so hard. `None` once this replica has throttled too.
    throttling: BTreeMap<ReplicaId, Option<Duration>>,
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

    /// Once a slot: the members that have throttled the shard hard for `hung_after`, under a load that this replica's disk keeps up with.
    pub fn throttling_alone(&mut self, cx: &Context, evidence: Evidence<'_>) -> ReplicaSet {
        let Evidence { configuration, peers, own } = evidence;
        let may_evict = cx.config.tuning.evict_slow_replicas && !Bug::SlowCheckpointIsHeeded.is_planted();
        let throttle = |it| {
            let report = peers.report(it, configuration.epoch)?;
            (may_evict && [own.standing, report.standing] == [Standing::Open; 2]).then_some(report.throttle)
        };
        let members = configuration.member_set().replicas().filter(|it| throttle(it) > Some(0));
        self.throttling.retain(|&it, _| members.contains(it));
        members.filter(|it| {
            let span = self.throttling.entry(it).or_insert(Some(Duration::ZERO));
            let is_hard = throttle(it) >= Some(MAX_THROTTLE / 2);
            *span = span.filter(|_| own.throttle == 0).map(|span| span + cx.timing.slot * is_hard.into());
            *span > Some(cx.timing.hung)
        })
    }

    /// Once a slot.
    pub fn tick(&mut self, cx: &Context, late: ReplicaSet) {
        let losses = cx.counters.datagrams_lost.saturating_add(cx.counters.retransmissions_sent);
        self.losses = self.losses.filter(|&(known, _)| known == losses).or(Some((losses, cx.awake)));
        if cx.since(self.window_began) >= cx.timing.slow_window {
            (self.window_began, self.slow) = (cx.awake, [self.slow[1], ReplicaSet::EMPTY]);
            self.late_slots.clear();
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
