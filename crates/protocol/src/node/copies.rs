//! Calls for checkpoints, entries and the feed: who serves those that come in, and whom this node may ask.

use types::planted::Bug;
use types::{NodeId, ReplicaId, ReplicaSet, Slot};

use super::{LocalCopy, Node, Role, ShardState};
use crate::membership::keep;
use crate::recovery::join::{Rebuild, Shortage, Sources, would_stop_a_copier};
use crate::transport::datagram::{Report, Standing};
use crate::{Action, BackupReadRequest, CallId, CopyReply, CopyRequest, Event, Now, PeerRequest, Unhealthy};

impl Node {
    /// Takes a joiner's call. It gets exactly one [`Action::Reply`].
    pub fn handle_call(&mut self, now: Now, from: NodeId, call: CallId, request: PeerRequest) {
        self.observe(now);
        let is_its_name = self.cx.grid().replica_id(from, self.cx.shard()) == Some(request.from.as_replica());
        let is_known =
            is_its_name && request.shard == self.cx.shard() && self.cx.known().contains(request.from);
        // The reply has the pledges that the log has now, and no entry that is not yet durable.
        if let (CopyRequest::Entries { .. }, ShardState::Loaded(copy, Role::Open(open))) =
            (&request.request, &mut self.shard_state)
        {
            open.note_fetch(copy.log());
        }
        if let Some(job) = self.job_for_feed(call, &request.request).filter(|_| is_known) {
            return self.cx.run(job);
        }
        if is_known && let CopyRequest::PastEntries { epoch, after } = request.request {
            return self.serve_past_entries((request.from, call), epoch, after);
        }
        if let CopyRequest::Entries { epoch, after, .. } = request.request
            && is_known
            && after < self.report.log_from
            && self.closed_stretches_after(after).contains(self.cx.me())
        {
            return self.serve_past_entries((request.from, call), epoch, after);
        }
        match (&self.shard_state, &self.configuration) {
            (ShardState::Loaded(copy, _), Some(configuration)) if is_known => {
                self.source.handle_call(
                    &mut self.cx,
                    (copy, configuration),
                    (request.from, call),
                    request.request,
                );
            }
            _ => self.cx.act(Action::Reply { call, reply: CopyReply::NotNow }),
        }
    }

    /// Takes a backup's call. It gets exactly one [`Action::Reply`].
    pub fn handle_backup_read(&mut self, call: CallId, request: BackupReadRequest) {
        if let BackupReadRequest::Committed { needed, .. } = request {
            self.want_entry(needed);
        }
        let is_withheld = |replica| {
            matches!(request, BackupReadRequest::Checkpoint)
                && self.configuration.as_ref().is_some_and(|it| would_stop_a_copier(&self.cx, replica, it))
        };
        match &self.shard_state {
            ShardState::Loaded(LocalCopy::Replica(replica), Role::Open(_) | Role::Sealed)
                if !self.has_diverged && !is_withheld(replica) =>
            {
                self.backup_source.handle_call(&mut self.cx, replica, call, request);
            }
            _ => self.cx.act(Action::Reply { call, reply: CopyReply::NotNow }),
        }
    }

    /// Takes the reply to an [`Action::Call`], or `None` if the call failed.
    pub fn handle_reply(&mut self, now: Now, call: CallId, reply: Option<CopyReply>) {
        self.observe(now);
        self.paths.handle_reply(call, reply.is_some());
        self.handle_reply_for_feed(call, reply.as_ref());
        match &mut self.shard_state {
            ShardState::Empty(rebuild) => rebuild.handle_reply(&mut self.cx, call, reply),
            ShardState::Loaded(_, Role::Joiner(catch_up)) => catch_up.handle_reply(&self.cx, call, reply),
            _ => {}
        }
    }

    /// Lets go of its ledger, to copy a checkpoint from `source`, if that may serve one and it would help.
    ///
    /// A member's disk is one of those that the epoch's answers rest on, and the source's may be corrupt, so it waits for the
    /// next epoch. A retired replica copies beside its own files (Rule 18). It first gives a witness time to turn up, as
    /// fetching from one is much quicker. Any other replica does so too if its state might fill a gap in the feed.
    pub(super) fn give_up_replica(&mut self, source: ReplicaId) {
        let (Some(configuration), Some(replica)) = (&self.configuration, self.shard_state.replica()) else {
            return;
        };
        let (cx, end) = (&self.cx, replica.log.end().slot);
        let theirs = self.peers.report(source, self.epoch()).and_then(|report| report.checkpoint);
        let is_reckless = Bug::GiveUpListedDisk.is_planted();
        if (theirs.is_none_or(|it| it.slot <= end) && !is_reckless)
            || !self.checkpoint_sources().contains(source)
            || self.is_behind_witness()
        {
            return;
        }
        let mut rebuild = Rebuild::new(cx, Some(source));
        if let ShardState::Loaded(_, Role::Joiner(catch_up)) = &self.shard_state {
            rebuild.follow(catch_up);
        }
        let since = self.stranded.filter(|&(at, _)| at == end).map_or(cx.awake, |(_, since)| since);
        let shortage = self.shortage.filter(|it| it.end == end);
        if !keep::may_clear_disk(configuration, cx.me()) && !is_reckless {
            self.stranded = Some((end, since));
            let is_due = cx.since(since) >= cx.timing.hung && !Bug::RetiredNeverCopies.is_planted();
            if !is_due || !configuration.retired.contains_key(&cx.me()) || replica.checkpoints.is_under_way()
            {
                return;
            }
            rebuild.keep_files_of(cx, replica);
            if shortage.is_some() {
                // The witness may be gone for good. If the shard has stopped for that, the disk may yet have more than its budget.
                let is_needed = self.peers.report(source, self.epoch()).is_some_and(|it| it.needs_copies);
                if !is_needed || cx.since(since) < cx.timing.replace_after {
                    return;
                }
                rebuild.disregard_budget();
            }
        } else if !self.is_listed() && self.keeps_state_for_feed(end, shortage) {
            let shortage = shortage.filter(|it| it.is_for_gap);
            self.stranded = shortage.and(Some((end, since)));
            let waits_for_room = shortage.is_some() && cx.since(since) < cx.timing.replace_after;
            if replica.checkpoints.is_under_way() || waits_for_room {
                return;
            }
            rebuild.keep_files_of(cx, replica);
            rebuild.allow_clearing();
            if shortage.is_some() {
                rebuild.disregard_budget();
            }
        }
        self.stranded = None;
        let empty = ShardState::Empty(rebuild);
        let ShardState::Loaded(LocalCopy::Replica(replica), _) =
            std::mem::replace(&mut self.shard_state, empty)
        else {
            return;
        };
        self.cx.tell(Event::TooFarBehind { from: self.cx.name(source), after: replica.log.end().slot });
        replica.discard(&mut self.cx);
        self.source.unpin_all(&mut self.cx);
        // An epoch might yet name it on the strength of the log that it has just given up.
        self.cx.reincarnate();
        self.refresh_report();
    }

    /// Whether a replica that is not listed, and whose log has this `end`, copies beside its files. With no room for that, it
    /// clears them only once its source has had all the feed that it lacks, or if no witness can have the entries of the rest.
    fn keeps_state_for_feed(&self, end: Slot, shortage: Option<Shortage>) -> bool {
        let is_needed = |it: Shortage| match it.is_for_gap {
            true => self.cx.grid().spares > 0 && !Bug::UnlistedClearsStateForRoom.is_planted(),
            // It was listed then, and gave up before it had looked at its source's feed.
            false => !Bug::EarlierShortageClearsState.is_planted(),
        };
        self.may_state_fill_a_gap(end)
            && shortage.is_none_or(is_needed)
            && !Bug::UnlistedClearsOldState.is_planted()
    }

    /// The members of this node's shard that it can talk with.
    pub(super) fn member_sources(&self) -> ReplicaSet {
        self.shard_peers_such_that(|report| report.standing.is_member())
    }

    /// The replicas whose checkpoints it may copy: members, or retired ones while the only members left are witnesses. Any
    /// checkpoint is of a committed entry, and the next epoch may need every replica that is left.
    fn checkpoint_sources(&self) -> ReplicaSet {
        let members = self.member_sources();
        let are_witnesses = !members.is_empty() && members.replicas().is_empty();
        match &self.configuration {
            Some(configuration)
                if are_witnesses && !self.cx.is_witness() && !Bug::CopyOnlyFromMembers.is_planted() =>
            {
                let with_log = self.shard_peers_such_that(|report| report.standing.durable().is_some());
                with_log.replicas().filter(|it| configuration.retired.contains_key(&it))
            }
            _ => members.replicas(),
        }
    }

    /// A hung disk may never yield its checkpoint, so a retired replica goes back to its own files once a witness continues those.
    fn needless_hung_sources(&self, rebuild: &Rebuild) -> ReplicaSet {
        let Some(end) = rebuild.own_end().filter(|_| self.is_listed() && !Bug::CopyFromHungDisk.is_planted())
        else {
            return ReplicaSet::EMPTY;
        };
        let hung = self.shard_peers_such_that(|it| it.unhealthy == Some(Unhealthy::Disk));
        let listed = self.configuration.as_ref().map_or(ReplicaSet::EMPTY, |it| it.listed());
        let reaching = self.shard_peers_such_that(|it| it.log_from <= end);
        let longer = self.shard_peers_such_that(|it| it.standing.durable().is_some_and(|it| it.slot > end));
        let former = ((listed & reaching) | self.closed_stretches_after(end)) & longer;
        let former = former.filter(|_| !Bug::HungSourceOutranksRetiredWitness.is_planted());
        let continuing = (self.member_sources() & reaching) | former;
        hung.filter(|_| !(continuing.witnesses() - hung).is_empty())
    }

    /// The nodes that a joiner may fetch from: members, as a rule. In a cold start they are the nodes with longer logs
    /// (Rule 10). A joiner that no member's log reaches back to may turn to those that are retired (Rule 17).
    pub(super) fn sources(&self) -> Sources {
        let only = |nodes| Sources { nodes, partial: ReplicaSet::EMPTY };
        let (copy, configuration) = match (&self.shard_state, &self.configuration) {
            (ShardState::Empty(rebuild), _) => {
                return only(self.checkpoint_sources() - self.needless_hung_sources(rebuild));
            }
            (ShardState::Loaded(copy, Role::Joiner(_)), Some(configuration))
                if !self.peers.is_resting && !self.may_be_too_old(copy) =>
            {
                (copy, configuration)
            }
            _ => return only(ReplicaSet::EMPTY),
        };
        let (members, end) = (self.member_sources(), copy.log().end().slot);
        // A standby is most often called because a member has fallen silent, which it has yet to notice itself.
        let prompt = members & self.peers.heard_within(&self.cx, self.cx.timing.missed);
        // Only the entries that are not yet committed are still in memory.
        let cannot_read = |it: &Report| {
            it.unhealthy == Some(Unhealthy::Disk)
                && it.committed.slot > end
                && !Bug::AwaitHungWitness.is_planted()
        };
        let unreadable = self.shard_peers_such_that(cannot_read);
        let reaching = self.shard_peers_such_that(|report| report.log_from <= end) - unreadable.witnesses();
        let longer = self.shard_peers_such_that(|it| it.standing.durable().is_some_and(|it| it.slot > end));
        let trusted =
            self.shard_peers_such_that(|it| matches!(it.standing, Standing::Joining { trusted: true, .. }));
        // A member that has restarted is in the same position: it has its log, and adds nothing to it.
        let active =
            if Bug::NoFetchFromRestartedWitness.is_planted() { configuration.member_set() } else { members };
        let retired = configuration.listed() - active;
        let usual = if members.is_empty() { longer & trusted } else { members };
        // Sealed logs differ in length, and the cut may be the end of any of them.
        let furthest =
            (usual & reaching & longer).filter(|_| self.cx.is_witness() || !Bug::FollowShortLog.is_planted());
        // No report shows whether a closed stretch is still there, so its witness is asked in turn with those that have a checkpoint.
        let closed = self.closed_stretches_after(end) & (longer - unreadable);
        // If nobody reaches back, a replica is told so and copies a checkpoint, and a witness skips ahead.
        let too_late = match self.cx.is_witness() {
            true => usual,
            false => usual.replicas() | (self.checkpoint_sources() & longer) | closed,
        };
        let last_resort = self.witnesses_of_last_resort();
        let from_retired = ((retired & reaching & longer) - unreadable)
            .filter(|it| configuration.listed().contains(self.cx.me()) || last_resort.contains(it));
        // A replica whose disk is hung may never answer, so it is asked only for what no retired node has.
        let are_hung = ((usual & reaching) - unreadable).is_empty() && !Bug::AwaitHungReplica.is_planted();
        let choices = [from_retired.filter(|_| are_hung), furthest, usual & reaching, from_retired, too_late];
        let choices = choices.map(|nodes| if self.is_displaced() { nodes.witnesses() } else { nodes });
        let nodes = choices.into_iter().find(|nodes| !nodes.is_empty()).unwrap_or_default();
        let nodes = if self.cx.is_witness() && !(nodes & prompt).is_empty() { nodes & prompt } else { nodes };
        Sources { nodes, partial: (retired | (closed - members)).filter(|_| !members.is_empty()) }
    }

    /// The witnesses with a closed stretch that has the entry after that of the slot `end`.
    fn closed_stretches_after(&self, end: Slot) -> ReplicaSet {
        let closed = self.configuration.iter().flat_map(|it| &it.closed_stretches);
        closed.filter(|it| it.continues(end)).map(|it| it.witness).collect()
    }

    /// Whether it is a replica with a witness among its sources that has the entries after its end.
    pub(super) fn is_behind_witness(&self) -> bool {
        let Some(end) = self.shard_state.replica().map(|replica| replica.log.durable().slot) else {
            return false;
        };
        let goes_on =
            |it: &Report| it.log_from <= end && it.standing.durable().is_some_and(|theirs| theirs.slot > end);
        !(self.sources().nodes.witnesses() & self.shard_peers_such_that(goes_on)).is_empty()
    }

    /// Whether it is a replica outside a shard that seems to have stopped without one. An accepted loss would go on from its log,
    /// listed or not, so it takes all that the witnesses have.
    fn may_be_last(&self) -> bool {
        matches!(self.shard_state, ShardState::Loaded(LocalCopy::Replica(_), Role::Joiner(_)))
            && self.member_sources().replicas().is_empty()
            && self.shard_peers_such_that(|it| it.standing == Standing::Open).is_empty()
            && !Bug::DisplacedIgnoresWitness.is_planted()
    }

    /// The witnesses that the shard counts on, if this replica [may be the last](Self::may_be_last).
    pub(super) fn witnesses_of_last_resort(&self) -> ReplicaSet {
        let is_due = self.may_be_last() && !Bug::UnlistedIgnoresRetiredWitness.is_planted();
        self.configuration
            .as_ref()
            .filter(|_| is_due)
            .map_or(ReplicaSet::EMPTY, |it| it.relied_on().witnesses())
    }

    /// Whether it fetches no entries, as it has lost its place.
    pub(super) fn has_left_the_log(&self) -> bool {
        self.is_displaced() && !self.may_be_last()
    }

    /// A member's disk that is short of the last cut was rolled back. Brought up to the cut, it would pass for good
    /// in a cold start (Rule 10), so it waits for the next epoch. Only the arbiter knows which cut is the last.
    fn may_be_too_old(&self, copy: &LocalCopy) -> bool {
        let is_current =
            self.arbiter_client.has_seen_configuration() || Bug::FetchBeforeConfiguration.is_planted();
        self.configuration.as_ref().filter(|_| is_current).is_none_or(|configuration| {
            !Bug::OldDiskFetches.is_planted()
                && configuration.members.contains_key(&self.cx.me())
                && copy.born_in() < configuration.epoch
                && copy.log().end().slot < configuration.last_cut().slot
        })
    }

    pub(super) fn shard_peers_such_that(&self, test: impl Fn(&Report) -> bool) -> ReplicaSet {
        let me = self.cx.me();
        self.peers
            .such_that(self.cx.known(), self.epoch(), |report| report.hears.contains(me) && test(report))
    }
}
