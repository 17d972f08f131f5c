//! Calls for checkpoints, entries and the feed: who serves those that come in, and whom this node may ask.

use types::planted::Bug;
use types::{NodeId, ReplicaId, ReplicaSet};

use super::{Node, Role, ShardState};
use crate::ordering::replica::Replica;
use crate::recovery::join::Rebuild;
use crate::transport::datagram::Standing;
use crate::{Action, BackupReadRequest, CallId, Event, Now, TransferReply, TransferRequest};

impl Node {
    /// Takes a joiner's call. It gets exactly one [`Action::Reply`].
    pub fn handle_call(&mut self, now: Now, from: NodeId, call: CallId, request: TransferRequest) {
        self.observe(now);
        match (&self.shard_state, &self.configuration, self.as_peer(from)) {
            (ShardState::Replica(replica, _), Some(configuration), Some(from))
                if self.cx.others().contains(from) =>
            {
                self.source.handle_call(&mut self.cx, (replica, configuration.epoch), (from, call), request);
            }
            _ => self.cx.act(Action::Reply { call, reply: TransferReply::NotNow }),
        }
    }

    /// Takes a backup's call. It gets exactly one [`Action::Reply`].
    pub fn handle_backup_read(&mut self, call: CallId, request: BackupReadRequest) {
        if let BackupReadRequest::Committed { needed, .. } = request {
            self.want_entry(needed);
        }
        match &self.shard_state {
            ShardState::Replica(replica, Role::Open(_) | Role::Sealed) if !self.has_diverged => {
                self.backup_source.handle_call(&mut self.cx, replica, call, request);
            }
            _ => self.cx.act(Action::Reply { call, reply: TransferReply::NotNow }),
        }
    }

    /// Takes the reply to an [`Action::Call`], or `None` if the call failed.
    pub fn handle_reply(&mut self, now: Now, call: CallId, reply: Option<TransferReply>) {
        self.observe(now);
        if let Some(feed) = self.shard_state.replica_mut().and_then(|replica| replica.feed.as_mut()) {
            feed.handle_reply(&mut self.cx, call, reply.as_ref());
        }
        match &mut self.shard_state {
            ShardState::Empty(rebuild) => rebuild.handle_reply(&mut self.cx, call, reply),
            ShardState::Replica(_, Role::Joiner(catch_up)) => catch_up.handle_reply(&self.cx, call, reply),
            _ => {}
        }
    }

    /// Goes back to having nothing, to copy a checkpoint from `source`, if that is a member and would help.
    ///
    /// While the configuration lists this node, its disk is one of those that the epoch's answers rest on, and the
    /// source's may be corrupt. So it keeps that disk until an epoch has left it out.
    pub(super) fn give_up_replica(&mut self, source: ReplicaId) {
        let is_listed = self
            .configuration
            .as_ref()
            .is_some_and(|configuration| configuration.members.contains_key(&self.cx.me()));
        let theirs = self.peers.report(source, self.epoch()).and_then(|report| report.checkpoint);
        let would_help =
            theirs.zip(self.shard_state.replica()).is_some_and(|(it, replica)| it.slot > replica.end().slot);
        let must_keep = (is_listed || !would_help) && !Bug::GiveUpListedDisk.is_planted();
        if must_keep || !self.member_sources().contains(source) {
            return;
        }
        let empty = ShardState::Empty(Rebuild::new(&self.cx, Some(source)));
        let ShardState::Replica(replica, _) = std::mem::replace(&mut self.shard_state, empty) else { return };
        self.cx.tell(Event::TooFarBehind { from: self.cx.name(source), after: replica.end().slot });
        self.cx.act(Action::Discard(Box::new(replica.ledger)));
        self.source.unpin_all();
        // An epoch might yet name it on the strength of the log that it has just given up.
        self.cx.reincarnate();
        self.refresh_report();
    }

    /// The members of this node's shard that it can talk with.
    pub(super) fn member_sources(&self) -> ReplicaSet {
        self.shard_peers_such_that(|standing| standing.is_member())
    }

    /// The nodes that a joiner may fetch from. In a cold start those are the replicas with longer logs (Rule 10).
    pub(super) fn sources(&self) -> ReplicaSet {
        match (&self.shard_state, self.member_sources()) {
            (ShardState::Replica(replica, _), _) if self.may_be_too_old(replica) => ReplicaSet::EMPTY,
            (ShardState::Replica(replica, _), ReplicaSet::EMPTY) => self.shard_peers_such_that(|standing| {
                matches!(standing, Standing::Joining { durable, trusted: true, .. } if durable.slot > replica.end().slot)
            }),
            (_, members) => members,
        }
    }

    /// A member's disk that is short of the last cut was rolled back. Brought up to the cut, it would pass for good
    /// in a cold start (Rule 10), so it waits for the next epoch. Only the arbiter knows which cut is the last.
    fn may_be_too_old(&self, replica: &Replica) -> bool {
        let is_current =
            self.arbiter_client.has_seen_configuration() || Bug::FetchBeforeConfiguration.is_planted();
        self.configuration.as_ref().filter(|_| is_current).is_none_or(|configuration| {
            !Bug::OldDiskFetches.is_planted()
                && configuration.members.contains_key(&self.cx.me())
                && replica.checkpoints.born_in() < configuration.epoch
                && replica.end().slot < configuration.last_cut().slot
        })
    }

    fn shard_peers_such_that(&self, test: impl Fn(Standing) -> bool) -> ReplicaSet {
        let me = self.cx.me();
        self.peers.such_that(self.cx.others(), self.epoch(), |report| {
            report.hears.contains(me) && test(report.standing)
        })
    }

    /// Once a slot: writes and scrubs the feed, and fills its gaps from other members.
    pub(super) fn maintain_feed(&mut self) {
        let sources =
            if self.report.standing == Standing::Open { self.member_sources() } else { ReplicaSet::EMPTY };
        if let Some(Replica { feed: Some(feed), ledger, .. }) = self.shard_state.replica_mut() {
            feed.write(&mut self.cx, ledger);
            feed.scrub(&mut self.cx);
            feed.repair(&mut self.cx, sources);
        }
    }
}
