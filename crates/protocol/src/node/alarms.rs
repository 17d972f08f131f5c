//! Rule 4: noticing that replicas disagree, and stopping their shard.
//!
//! Logs and results are compared on the path of every request, in `open` and `sequencer`. Whole states are compared
//! here.

use types::planted::Bug;
use types::{Point, ReplicaId};

use super::{CatchUp, Node, Role, ShardState};
use crate::transport::datagram::Report;
use crate::{Disagreement, Event};

impl Node {
    /// Rule 4, for what another member's report shows. `earlier` is the checkpoint that it reported before.
    pub(super) fn handle_alarms(&mut self, from: ReplicaId, report: &Report, earlier: Option<Point>) {
        if !(report.standing.is_member() && self.report.standing.is_member()) {
            return;
        }
        if report.has_diverged {
            self.diverge(Disagreement::Reported(self.cx.name(from)));
        }
        if report.checkpoint != earlier {
            self.compare_checkpoint_with(from);
        }
    }

    /// Replicas take their checkpoints at the same slots, so they can compare their whole states now and then.
    pub(super) fn compare_checkpoint_with(&mut self, node: ReplicaId) {
        let theirs = self.peers.report(node, self.epoch());
        let pair = theirs.and_then(|report| report.checkpoint).zip(self.report.checkpoint);
        match pair.filter(|(theirs, own)| theirs.slot == own.slot) {
            Some((theirs, own)) if theirs == own => self.cx.counters.checkpoints_compared += 1,
            Some((_, own)) => self.diverge(Disagreement::Checkpoint(own.slot)),
            None => {}
        }
    }

    /// A witness has no ledger to disagree about, and its process may serve other shards. So once the operator has restarted
    /// every replica, it does as if it had restarted too. The cold start then waits for them all, and they are compared again.
    pub(super) fn follow_restart_after_alarm(&mut self) {
        let (ShardState::Loaded(_, role), Some(configuration)) = (&mut self.shard_state, &self.configuration)
        else {
            return;
        };
        let has_restarted =
            |it| self.peers.heard(it).is_some_and(|heard| !configuration.names(it, heard.incarnation));
        if self.has_diverged && configuration.member_set().replicas().iter().all(has_restarted) {
            (*role, self.has_diverged) = (Role::Joiner(CatchUp::new(&self.cx, None)), false);
            self.cx.reincarnate();
        }
    }

    /// Rule 4: the shard answers nothing more, and no epoch changes, until an operator has looked.
    pub(super) fn diverge(&mut self, about: Disagreement) {
        if !self.has_diverged && !Bug::IgnoreDigests.is_planted() {
            (self.has_diverged, self.takes_requests) = (true, false);
            self.sequencer.give_up();
            self.cx.tell(Event::Diverged { shard: self.cx.shard(), about });
        }
    }
}
