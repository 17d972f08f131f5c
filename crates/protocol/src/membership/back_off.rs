//! The one defence against epochs that never last: a replica that keeps being left out must wait longer each time.
//!
//! While it waits, the shard runs with the members that it has. Those can only get fewer, down to one, which waits for
//! nobody. That alone would miss a member that ends each epoch and is back in time for the next, so one that is blamed for
//! two epochs running is left out too. So the shard makes progress whatever the others do.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::{Incarnation, Moment, ReplicaId, ReplicaSet};

use crate::Timing;
use crate::context::Context;
use crate::membership::peers::Peers;

/// How often a replica was left out lately, and when last.
#[derive(Clone, Copy)]
struct History {
    doublings: u32,
    last: Moment,
    /// Whether that was for being slow. Only a trial shows whether it still is, so the trials are rare.
    was_slow: bool,
    /// Who it was then, if that is known.
    incarnation: Option<Incarnation>,
    /// When it was admitted again.
    back_at: Option<Moment>,
}

impl History {
    fn wait(&self, cx: &Context) -> Duration {
        (if self.was_slow { cx.timing.slow_readmission } else { cx.timing.readmission })
            * (1 << self.doublings)
    }

    /// One more than the last time, less what it has worked off as a member. So false evictions now and then add up to nothing.
    fn next_doublings(&self, cx: &Context) -> u32 {
        let served = self.back_at.filter(|_| !self.was_slow).map_or(Duration::ZERO, |at| cx.since(at));
        let worked_off = served.div_duration_f32(cx.timing.probation) as u32;
        (self.doublings + 1).saturating_sub(worked_off).min(Timing::MAX_DOUBLINGS)
    }

    /// Whether it was slow, and has since been a member for long enough to be found slow again.
    fn has_passed_trial(&self, cx: &Context) -> bool {
        let has_served = self.back_at.is_some_and(|at| cx.since(at) >= cx.timing.slow_window * 3 / 2);
        self.was_slow && has_served && !Bug::SlowOnceIsSlowAgain.is_planted()
    }

    fn is_forgiven(&self, cx: &Context) -> bool {
        cx.since(self.last)
            >= cx.timing.forgiveness + if self.was_slow { self.wait(cx) * 2 } else { Duration::ZERO }
    }
}

#[derive(Default)]
pub struct BackOff {
    histories: BTreeMap<ReplicaId, History>,
    /// The members that were blamed for the end of the last epoch and are still in, and when that was.
    pardoned: (ReplicaSet, Moment),
}

impl BackOff {
    /// Notes members that an epoch has evicted, and joiners that missed their admission. Some may have been `slow`.
    pub fn note_left_out(&mut self, cx: &Context, replicas: ReplicaSet, slow: ReplicaSet) {
        for replica in replicas.iter() {
            let was_slow = slow.contains(replica);
            let recent =
                self.histories.get(&replica).filter(|it| !it.is_forgiven(cx) && (it.was_slow || !was_slow));
            let recent = recent.filter(|it| was_slow || !it.has_passed_trial(cx));
            let was_slow = was_slow || recent.is_some_and(|it| it.was_slow);
            let incarnation = recent.and_then(|it| it.incarnation).filter(|_| !slow.contains(replica));
            let doublings = recent.map_or(0, |history| history.next_doublings(cx));
            self.histories
                .insert(replica, History { doublings, last: cx.awake, was_slow, incarnation, back_at: None });
        }
    }

    /// Once a slot. A restart may well have cured a slow replica, so it then waits only like any other.
    pub fn forget_slowness_of_restarted(&mut self, peers: &Peers) {
        for (&replica, history) in self.histories.iter_mut().filter(|(_, it)| it.was_slow) {
            let Some(heard) = peers.heard(replica).filter(|_| !Bug::SlowForEver.is_planted()) else {
                continue;
            };
            history.was_slow = *history.incarnation.get_or_insert(heard.incarnation) == heard.incarnation;
        }
    }

    /// Once a slot. Notes when the trial of a slow replica begins.
    pub fn note_members(&mut self, cx: &Context, members: ReplicaSet) {
        for (_, history) in self.histories.iter_mut().filter(|(replica, _)| members.contains(**replica)) {
            history.back_at.get_or_insert(cx.awake);
        }
    }

    /// Notes the members of a new epoch that were blamed for the end of the last.
    pub fn note_pardoned(&mut self, cx: &Context, members: ReplicaSet) {
        self.pardoned = (members, cx.awake);
    }

    /// Those of `blamed` that have now ended two epochs in quick succession.
    pub fn repeat_offenders(&self, cx: &Context, blamed: ReplicaSet) -> ReplicaSet {
        let (pardoned, at) = self.pardoned;
        let is_soon = cx.since(at) < cx.timing.repeat_offence && !Bug::PardonEveryTime.is_planted();
        if is_soon { blamed & pardoned } else { ReplicaSet::EMPTY }
    }

    /// Whether `replica` may be admitted again.
    pub fn has_waited(&self, cx: &Context, replica: ReplicaId) -> bool {
        self.histories.get(&replica).is_none_or(|it| cx.since(it.last) >= it.wait(cx))
    }

    /// Whether `replica` is being kept off the path of requests for being slow.
    pub fn is_sidelined(&self, cx: &Context, replica: ReplicaId) -> bool {
        self.histories.get(&replica).is_some_and(|it| it.was_slow) && !self.has_waited(cx, replica)
    }

    /// How long sealed members wait for these joiners' last entries. That grows too, or a replica whose disk takes longer
    /// than the first wait to sync could never be admitted under load.
    pub fn wait_for(&self, cx: &Context, joiners: ReplicaSet) -> Duration {
        let histories = joiners.iter().filter_map(|joiner| self.histories.get(&joiner));
        let doublings =
            histories.map(|it| it.doublings).max().filter(|_| !Bug::FixedWaitForJoiner.is_planted());
        (cx.timing.joiner * (1 << doublings.unwrap_or(0))).min(cx.timing.hung)
    }
}
