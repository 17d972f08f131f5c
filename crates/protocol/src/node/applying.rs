//! A replica's work on its ledger: applying entries, here or by a [loan](crate::ordering::loan), and taking checkpoints.

use types::Epoch;
use types::planted::Bug;

use super::{LocalCopy, Node, Replica, Role, ShardState};
use crate::ordering::pending_results::ResultsOf;
use crate::ordering::replica::Purpose;
use crate::{Action, Applied, Fatal, Now};

impl Role {
    fn purpose(&self) -> Purpose {
        match self {
            Self::Open(_) => Purpose::Serving,
            Self::Sealed => Purpose::Finishing,
            Self::Joiner(_) => Purpose::Replaying,
        }
    }
}

impl Node {
    /// Does one short step of applying, or else of a checkpoint. Returns whether it should advance again at once.
    pub(super) fn work(&mut self, mut has_time: impl FnMut() -> bool) -> bool {
        // Frames and writes start other nodes and the disk on their work, so they leave before this node does its
        // own. That is put off for one call only, or a steady stream of urgent messages would starve it.
        let has_output =
            !self.paths.due.is_empty() || !self.cx.actions.is_empty() || self.requests.has_output();
        let gives_way = !std::mem::take(&mut self.has_put_off_work) && has_output;
        let (ShardState::Loaded(LocalCopy::Replica(replica), role), Some(configuration)) =
            (&mut self.shard_state, &self.configuration)
        else {
            return false;
        };
        let (cx, is_open) = (&mut self.cx, matches!(role, Role::Open(_)));
        replica.settle(cx);
        let run = replica.next_run(cx, role.purpose());
        if let Some(slot) = run.is_none().then(|| replica.forged_slot()).flatten() {
            cx.stop(Fatal::ForgedEntry { slot });
            return false;
        }
        replica.is_ledger_slow &= run.is_some() || replica.ledger.here().is_none();
        let least_loan_bytes = if replica.is_ledger_slow { 0 } else { cx.config.least_loan_bytes };
        let is_large = run.as_ref().is_some_and(|run| run.bytes() >= least_loan_bytes);
        // A checkpoint gets only spare time, so that a burst has the whole ledger, until the log needs the space.
        let may_checkpoint =
            replica.ledger.here().is_some() && (run.is_none() || replica.checkpoints.is_hurried());
        let takes_long =
            (run.is_some() && !is_large) || (may_checkpoint && replica.checkpoints.is_under_way());
        // In a change of epoch, each step may make the next one possible.
        let goes_first = run.is_some() && matches!(role, Role::Open(open) if open.applies_before_sending());
        self.has_put_off_work = gives_way && !goes_first && (takes_long || !is_open);
        if self.has_put_off_work {
            return true;
        }
        if run.is_none() {
            return replica.step_checkpoint(cx, configuration);
        }
        while may_checkpoint && replica.step_checkpoint(cx, configuration) && is_large && has_time() {}
        // A checkpoint that begins undoes what was applied speculatively.
        let Some(run) = (if may_checkpoint { replica.next_run(cx, role.purpose()) } else { run }) else {
            return true;
        };
        match replica.ledger.here_mut().filter(|_| !is_large) {
            Some(ledger) => {
                let mut apply =
                    |it: &mut _| run.apply(it, || has_time() || Bug::ApplyWholeEntries.is_planted());
                let (results, is_slow) = match Bug::SlowLedgerKeepsCoreThread.is_planted() {
                    true => (apply(ledger), false),
                    false => ledger.with_growing_batches(apply),
                };
                replica.is_ledger_slow = is_slow;
                replica.settle(cx);
                self.return_results(results);
            }
            None => cx.lend(replica.ledger.lend(run)),
        }
        !is_large
    }

    /// Takes the result of an [`Action::Apply`].
    pub fn handle_applied(&mut self, now: Now, Applied { ledger, results }: Applied) {
        self.observe(now);
        self.cx.end_loan();
        match self.shard_state.replica_mut() {
            Some(replica) => replica.take_back(&mut self.cx, ledger),
            None => self.cx.act(Action::Discard(ledger)),
        }
        self.return_results(results);
        self.lend_again();
    }

    /// In a burst the ledger has no time to spare, so it leaves with the next entries at once, and not at the end of the
    /// next advance. Only a calm epoch or a joiner that is behind may do that, as they need it for nothing but the duties of a tick.
    /// A courier reads debts and receipts only in an advance, so a ledger that has any waits for that.
    fn lend_again(&mut self) {
        let purpose = match &self.shard_state {
            _ if self.is_calm() => Purpose::Serving,
            ShardState::Loaded(LocalCopy::Replica(replica), Role::Joiner(_))
                if replica.has_backlog() && self.configuration.is_some() && !self.has_diverged =>
            {
                Purpose::Replaying
            }
            _ => return,
        };
        let has_errands = self.ledger().is_some_and(|it| !it.transfers().is_idle());
        if has_errands && !Bug::LoansStarveCourier.is_planted() {
            return;
        }
        self.tend_ledger();
        if let Some(replica) = self.shard_state.replica_mut().filter(|it| !it.checkpoints.is_hurried())
            && let Some(run) = replica.next_run(&self.cx, purpose)
            && run.bytes() >= self.cx.config.least_loan_bytes
        {
            self.cx.lend(replica.ledger.lend(run));
        }
    }

    /// The [`Action::Apply`] that [`handle_applied`](Self::handle_applied) has just led to, if any. It need not wait for
    /// the actions before it.
    pub fn poll_loan(&mut self) -> Option<Action> {
        self.cx.actions.pop_back_if(|action| matches!(action, Action::Apply(_)))
    }

    /// Whether it needs the result of its [`Action::Apply`] at once. If not, that can wait until it next advances anyway.
    pub fn awaits_ledger(&self) -> bool {
        match &self.shard_state {
            ShardState::Loaded(_, Role::Open(open)) if open.has_pledges() => true,
            other => other.replica().is_some_and(Replica::awaits_ledger),
        }
    }

    /// Its own sequencer may want results of an earlier epoch (Rule 7). Only those of an open one are compared (Rule 4).
    fn return_results(&mut self, results: Vec<(Epoch, ResultsOf)>) {
        let current = self.epoch();
        for (epoch, mut results) in results {
            if let Some(own) = results.results.take().filter(|_| !self.has_diverged) {
                self.requests.sequencer.keep_results(epoch, results.slot, own);
            }
            if let Some(open) = self.shard_state.open_mut().filter(|_| epoch == current) {
                open.return_results(results);
            }
        }
        self.check_results();
    }

    /// The duties of a tick that need the ledger. If that is lent, they wait for its return.
    pub(super) fn tend_ledger(&mut self) {
        let is_lent = self.shard_state.replica().is_some_and(|replica| replica.ledger.here().is_none());
        if is_lent || !std::mem::take(&mut self.is_tending_due) {
            return;
        }
        self.check_results();
        self.maintain_feed();
        self.id_room = self.measure_id_room();
        if let Some(Replica { ledger, checkpoints, log, .. }) = self.shard_state.replica_mut()
            && let Some(ledger) = ledger.here_mut().filter(|_| self.configuration.is_some())
        {
            let pinned = self.source.pinned_checkpoints().chain(self.backup_source.served());
            checkpoints.tick(&mut self.cx, ledger, &mut log.file, pinned);
        }
    }
}
