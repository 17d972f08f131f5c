//! Leaving on purpose: send the gateways elsewhere, seal, and be left out of the next epoch.
//!
//! It is an ordinary change of epoch, so no promise rests on anything here. The node says in its reports that it
//! drains, and [`plan`](crate::membership::plan) leaves it out if its shard can do without it. That is decided from
//! the sealed reports and settled by one swap, so replicas that drain at once cannot all go. This file only chooses
//! the moment.

use types::planted::Bug;
use types::{ReplicaId, ReplicaSet};

use super::Node;
use crate::membership::failure_detector::Evidence;
use crate::transport::datagram::{Report, Standing};
use crate::{Drain, DrainBlocker, Event, Heard};

impl Node {
    /// Begins to leave the cluster, as soon as its shard can spare it.
    pub fn drain(&mut self) {
        self.drain.get_or_insert((Drain::Asked, self.cx.awake));
    }

    /// Gives up its drain. If it has left by then, it joins again as after an eviction.
    pub fn stay(&mut self) {
        self.drain = None;
    }

    /// Whether its drain has long waited for a person or another node.
    pub fn is_held_back(&self) -> bool {
        matches!(self.drain, Some((Drain::Staying(_), since)) if self.cx.since(since) >= self.cx.timing.hung)
            && self.need_to_stay().is_some()
    }

    /// Has a spare copy the shard while this replica serves on. The spare gets the place when this replica drains. The wish
    /// lapses unless it is repeated, so that a command which was interrupted does not tie the spare up.
    pub fn find_successor(&mut self) {
        self.successor_asked_at = Some(self.cx.awake);
    }

    pub(super) fn wants_successor(&self) -> bool {
        let stands = |at| self.is_draining() || self.cx.since(at) < self.cx.timing.successor;
        self.successor_asked_at.is_some_and(stands) && !Bug::DrainBeforeCopy.is_planted()
    }

    /// Whether it has begun to leave.
    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    /// Whether another member is about to leave, or seems to have failed, so that its gateways will come to those that stay.
    pub fn is_losing_member(&self) -> bool {
        let is_leaving = |report: &Report| report.is_draining && report.needs_copies;
        self.report.needs_copies
            || !self.peers.such_that(self.cx.replicas(), self.epoch(), is_leaving).is_empty()
    }

    /// Whether it is a witness that drains, but that its shard cannot do without. It may still be recruited, or its log would fill.
    pub fn is_kept_as_witness(&self) -> bool {
        matches!(self.drain, Some((Drain::Staying(DrainBlocker::MinCopies { .. } | DrainBlocker::Sealed), _)))
            && self.cx.is_witness()
            && !Bug::DrainingWitnessIsNoRecruit.is_planted()
    }

    /// Whether the process may end. It has been no member for long enough that no epoch is about to name it, and
    /// that its last answers have left.
    pub fn has_drained(&self) -> bool {
        matches!(self.drain, Some((Drain::Out, since)) if self.cx.since(since) >= self.cx.timing.settle)
    }

    /// Why a drain that began now would not end without a person or another node, if it would not.
    pub fn need_to_stay(&self) -> Option<DrainBlocker> {
        self.need_among(|_, report| !report.is_draining, false)
    }

    /// Once a slot.
    pub(super) fn manage_drain(&mut self) {
        let Some((stage, _)) = self.drain else { return };
        let next = match self.report.standing {
            Standing::Open => self.drain_blocker().map_or(Drain::Leaving, Drain::Staying),
            standing if !standing.is_member() => Drain::Out,
            _ if stage == Drain::Leaving || !self.is_stalled() => stage,
            _ => Drain::Staying(DrainBlocker::Sealed),
        };
        if next != stage {
            self.drain = Some((next, self.cx.awake));
            self.cx.tell(Event::Draining(next));
        }
        if next == Drain::Staying(DrainBlocker::Arbiter) {
            let gap = self.cx.timing.settle;
            self.arbiter_client.read(&mut self.cx, gap);
        }
    }

    pub(super) fn is_leaving(&self) -> bool {
        matches!(self.drain, Some((Drain::Leaving, _)))
    }

    /// Whether its routers have moved and have their answers, or have had time enough.
    pub(super) fn has_handed_over(&self) -> bool {
        let Some((Drain::Leaving, since)) = self.drain else { return false };
        self.cx.since(since)
            >= if self.requests.sequencer.is_idle() { self.cx.timing.handover } else { self.cx.timing.settle }
    }

    fn drain_blocker(&self) -> Option<DrainBlocker> {
        // Of replicas that drain at once, the last in the grid go first, here as in the plan.
        let need = self.need_among(|node, report| !report.is_draining || node < self.cx.me(), true);
        let is_fresh = self.cx.since(self.last_admission) < self.cx.config.tuning.redial();
        need.or((!self.arbiter_client.is_in_touch()).then_some(DrainBlocker::Arbiter))
            .or(is_fresh.then_some(DrainBlocker::Gateways))
    }

    /// Why a member cannot be spared, if only the healthy members that `will_stay` count, and the standbys. To leave
    /// `now`, it needs standbys that have caught up.
    fn need_among(&self, will_stay: impl Fn(ReplicaId, &Report) -> bool, now: bool) -> Option<DrainBlocker> {
        let configuration = self.configuration.as_ref().filter(|_| self.report.standing.is_member())?;
        let others: ReplicaSet = self.peers.alive().filter(|node| {
            self.peers.heard(node).is_some_and(|Heard { incarnation, report, .. }| {
                configuration.names(node, *incarnation)
                    && report.unhealthy.is_none()
                    && will_stay(node, report)
            })
        });
        let (shard, min_copies) = (self.cx.shard(), configuration.settings.min_copies);
        let evidence = Evidence { configuration, peers: &self.peers, own: &self.report };
        let standbys =
            if now { evidence.ready_joiners(&self.cx).witnesses() } else { self.standbys(|_| true) };
        let copies = evidence.machines(&self.cx, others | (standbys - configuration.member_set()));
        match others.replicas().len() {
            _ if self.has_diverged => Some(DrainBlocker::Diverged),
            0 => Some(DrainBlocker::LastReplica { shard }),
            // A witness hears the standbys only once its drain has had them called.
            _ if self.cx.is_witness() && !now => None,
            _ => (copies < min_copies.into()).then_some(DrainBlocker::MinCopies { shard }),
        }
    }
}
