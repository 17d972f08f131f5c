//! Watching the arbiter, and noticing if it has forgotten a swap after all.
//!
//! The voters forget nothing within the faults that they tolerate. Beyond those, or after an operator has rebuilt a configuration at
//! a risk, one epoch may have two configurations. Their fingerprints show that, and nodes of two histories never work together.

use types::planted::Bug;
use types::{Epoch, Point, ReplicaId};

use super::{Node, ShardState};
use crate::recovery::join::Rebuild;
use crate::transport::datagram::{Report, Standing};
use crate::{Disagreement, Event, Fatal};

impl Node {
    /// Once a slot. A witness has only the version in use to learn there, once a peer has a newer one.
    pub(super) fn watch_arbiter(&mut self) {
        let is_behind = || self.peers.all_heard().any(|(_, it)| it.report.version > self.report.version);
        if self.report.standing == Standing::Open && (!self.cx.is_witness() || is_behind()) {
            let needs_lease = self.configuration.as_ref().is_some_and(|it| it.needs_lease());
            let is_idle = !needs_lease && self.arbiter_client.is_in_touch() && !is_behind();
            let gap = if is_idle { self.cx.timing.idle_arbiter_watch } else { self.cx.timing.arbiter_watch };
            self.arbiter_client.read(&mut self.cx, gap);
        }
    }

    /// Whether a peer in `epoch` has a configuration that this node's does not come from. Two members of one epoch that differ
    /// so may both have answered, so they stop (Rule 4).
    pub(super) fn is_of_another_history(&mut self, from: ReplicaId, epoch: Epoch, report: &Report) -> bool {
        let theirs = report.configuration.filter(|_| !Bug::CompareOnlyEpochs.is_planted());
        let differs = match (&self.configuration, theirs) {
            (Some(own), Some(_)) if epoch == own.epoch => theirs != self.fingerprint,
            (Some(own), Some(theirs)) => own.contradicts(epoch, theirs),
            _ => false,
        };
        if differs && epoch == self.epoch() && report.standing.is_member() && self.report.standing.is_member()
        {
            self.diverge(Disagreement::Configuration(self.cx.name(from)));
        }
        differs
    }

    /// Gives up a configuration that the shard has gone on without. A replica's log may then be the only record of some answers,
    /// so it stops. A witness sets its log aside, and a blank node has nothing to lose.
    ///
    /// If the arbiter has `shown` a mere beginning, nothing has gone on and the node's history is the only one. So a witness stops too.
    pub(super) fn leave_history(&mut self, epoch: Epoch, shown: Epoch) {
        let is_only_history = shown == Epoch(0) && epoch > shown;
        let why = if is_only_history { Fatal::BegunAgain { epoch } } else { Fatal::OtherHistory { epoch } };
        match &self.shard_state {
            ShardState::Loaded(..) if !self.cx.is_witness() || is_only_history => return self.cx.stop(why),
            ShardState::Empty(rebuild) if rebuild.has_own_files() => return self.cx.stop(why),
            ShardState::Loaded(..) => self.handle_fork(why),
            ShardState::Empty(_) => self.shard_state = ShardState::Empty(Rebuild::new(&self.cx, None)),
            ShardState::Recovering | ShardState::Leaving(_) => {}
        }
        self.cx.tell(Event::OtherHistory { epoch });
        (self.configuration, self.fingerprint, self.heard_committed) = (None, None, Point::default());
    }
}
