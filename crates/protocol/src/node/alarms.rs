//! Rule 4: noticing that replicas disagree, and stopping their shard.
//!
//! Logs and results are compared on the path of every request, in `open` and `sequencer`. Whole states are compared
//! here, and a replay is held to what the log records, or else to its pledges.

use types::planted::Bug;
use types::{Point, ReplicaId, Slot, Version};

use super::{CatchUp, LocalCopy, Node, Role, ShardState};
use crate::transport::datagram::Report;
use crate::{Disagreement, Event, Fatal, Finding};

impl Node {
    /// Rule 4, for what another member's report shows. `earlier` is the checkpoint that it reported before as a member.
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

    /// Finds out how far its results agree with the other members' and with the log's records.
    ///
    /// A record is what was answered, so a replica that differs from one stops alone, and the shard goes on with those that do not.
    pub(super) fn check_results(&mut self) {
        let is_displaced = self.is_displaced();
        let ShardState::Loaded(LocalCopy::Replica(replica), role) = &mut self.shard_state else { return };
        let Some(ledger) = replica.ledger.here_mut().filter(|_| !self.is_mute) else { return };
        let trusted = self.cx.config.tuning.trust_replay_through;
        let finding = match (ledger.differs_at().filter(|&it| Some(it) > trusted), &*role) {
            (Some(slot), _) => Finding::Differs(slot),
            (None, Role::Open(open)) => open.judge_replay(self.cx.me(), ledger, &replica.log, trusted),
            (None, _) => Finding::Sound,
        };
        // It pledges after an alarm too, as only that can show a restarted peer that its own pledge was wrong.
        if let (Finding::Sound, Role::Open(open)) = (finding, &*role) {
            open.pledge(ledger, &mut replica.log);
        }
        match finding {
            _ if self.has_diverged => return,
            Finding::Differs(slot) => return self.stop_alone(slot),
            Finding::InDoubt => return,
            Finding::Sound => {}
        }
        let checked = match role {
            Role::Open(open) => match open.check(self.cx.me(), ledger) {
                Ok(checked) => {
                    self.requests.sequencer.handle_checked(checked);
                    checked
                }
                Err(about) => return self.diverge(about),
            },
            Role::Joiner(_) => ledger.recorded_through(),
            Role::Sealed => Default::default(),
        };
        // A log that has just been migrated has no records.
        if self.configuration.as_ref().is_some_and(|it| it.version < Version::CHECKED) {
            ledger.forget_decided_through(checked.min(ledger.applied().slot));
        }
        // Whoever begins from a later checkpoint needs no operator's word.
        if ledger.differs_at() > Some(replica.checkpoints.fingerprint().slot) {
            replica.checkpoints.begin(&self.cx, ledger, &replica.log.file);
        }
        replica.note_checked(&self.cx, checked, is_displaced, matches!(role, Role::Open(_)));
    }

    /// A spare's process has other shards' witnesses, which must go on. So its replica only falls silent, as if it had stopped.
    fn stop_alone(&mut self, slot: Slot) {
        if !self.cx.config.me.is_spare() {
            return self.cx.stop(Fatal::ReplayDiffers { slot });
        }
        self.has_diverged = true;
        self.is_mute = !Bug::DifferingReplayIsHeard.is_planted();
        self.requests.close();
        self.cx.tell(Event::ReplayDiffers { slot });
    }

    /// Replicas take their checkpoints at the same slots, so they can compare their whole states now and then.
    pub(super) fn compare_checkpoint_with(&mut self, node: ReplicaId) {
        let (own, next) =
            (self.report.checkpoint, self.shard_state.replica().and_then(|it| it.checkpoints.status().next));
        let latest = self.peers.report(node, self.epoch()).and_then(|report| report.checkpoint);
        let theirs = latest.into_iter().chain(self.awaited_checkpoints.remove(&node));
        // A faster replica may publish another before this one has finished its own.
        self.awaited_checkpoints.extend(theirs.clone().find(|it| Some(it.slot) == next).map(|it| (node, it)));
        match own.and_then(|own| Some((theirs.into_iter().find(|it| it.slot == own.slot)?, own))) {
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
            self.has_diverged = true;
            self.requests.close();
            self.cx.tell(Event::Diverged { shard: self.cx.shard(), about });
        }
    }
}
