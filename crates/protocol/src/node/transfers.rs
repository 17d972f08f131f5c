//! Calls for checkpoints, entries and the feed: who serves those that come in, and whom this node may ask.

use types::planted::Bug;
use types::{NodeId, NodeSet};

use super::{Holding, Node, Role};
use crate::ordering::copy::ShardCopy;
use crate::recovery::join::Rebuild;
use crate::transport::datagram::Standing;
use crate::{Action, CallId, Event, LoanRequest, Now, TransferReply, TransferRequest};

impl Node {
    /// Takes a joiner's call. It gets exactly one [`Action::Reply`].
    pub fn handle_call(&mut self, now: Now, from: NodeId, call: CallId, request: TransferRequest) {
        self.observe(now);
        match (&self.holding, &self.record) {
            (Holding::Copy(copy, _), Some(record)) if self.cx.siblings().contains(from) => {
                self.source.handle_call(&mut self.cx, (copy, record.epoch), (from, call), request);
            }
            _ => self.cx.act(Action::Reply { call, reply: TransferReply::NotNow }),
        }
    }

    /// Takes a backup's call. It gets exactly one [`Action::Reply`].
    pub fn handle_loan(&mut self, call: CallId, request: LoanRequest) {
        match &self.holding {
            Holding::Copy(copy, Role::Open(_) | Role::Sealed) if self.diverged.is_empty() => {
                self.lender.handle_call(&mut self.cx, copy, call, request);
            }
            _ => self.cx.act(Action::Reply { call, reply: TransferReply::NotNow }),
        }
    }

    /// Takes the reply to an [`Action::Call`], or `None` if the call failed.
    pub fn handle_reply(&mut self, now: Now, call: CallId, reply: Option<TransferReply>) {
        self.observe(now);
        if let Some(feed) = self.holding.copy_mut().and_then(|copy| copy.feed.as_mut()) {
            feed.handle_reply(&mut self.cx, call, reply.as_ref());
        }
        match &mut self.holding {
            Holding::Bare(rebuild) => rebuild.handle_reply(&mut self.cx, call, reply),
            Holding::Copy(_, Role::Joiner(catch_up)) => catch_up.handle_reply(&self.cx, call, reply),
            _ => {}
        }
    }

    /// Goes back to having nothing, to copy a checkpoint from `source`, if that is a member and would help.
    ///
    /// While the record lists this node, its disk is one of those that the epoch's answers rest on, and the
    /// source's may be rotten. So it keeps that disk until an epoch has left it out.
    pub(super) fn give_up_copy(&mut self, source: NodeId) {
        let is_listed = self.record.as_ref().is_some_and(|record| record.members.contains_key(&self.cx.me()));
        let theirs = self.peers.report(source, self.epoch()).and_then(|report| report.checkpoint);
        let would_help = theirs.zip(self.holding.copy()).is_some_and(|(it, copy)| it.slot > copy.end().slot);
        let must_keep = (is_listed || !would_help) && !Bug::GiveUpListedDisk.is_planted();
        if must_keep || !self.member_sources().contains(source) {
            return;
        }
        let bare = Holding::Bare(Rebuild::new(&self.cx, Some(source)));
        let Holding::Copy(copy, _) = std::mem::replace(&mut self.holding, bare) else { return };
        self.cx.tell(Event::TooFarBehind { from: self.cx.name(source), after: copy.end().slot });
        self.cx.act(Action::Discard(Box::new(copy.ledger)));
        self.source.unpin_all();
        // An epoch might yet name it on the strength of the log that it has just given up.
        self.cx.reincarnate();
        self.refresh_report();
    }

    /// The members of this node's shard that it can talk with.
    pub(super) fn member_sources(&self) -> NodeSet {
        self.siblings_such_that(|standing| standing.is_member())
    }

    /// The nodes that a joiner may fetch from. In a cold start those are the copies with longer logs (Rule 10).
    pub(super) fn sources(&self) -> NodeSet {
        match (&self.holding, self.member_sources()) {
            (Holding::Copy(copy, _), _) if self.may_be_too_old(copy) => NodeSet::EMPTY,
            (Holding::Copy(copy, _), NodeSet::EMPTY) => self.siblings_such_that(|standing| {
                matches!(standing, Standing::Joining { held, believable: true, .. } if held.slot > copy.end().slot)
            }),
            (_, members) => members,
        }
    }

    /// A member's disk that is short of the last cut was rolled back. Brought up to the cut, it would pass for good
    /// in a cold start (Rule 10), so it waits for the next epoch. Only the arbiter knows which cut is the last.
    fn may_be_too_old(&self, copy: &ShardCopy) -> bool {
        let is_current = self.liaison.has_seen_record() || Bug::FetchBeforeRecord.is_planted();
        self.record.as_ref().filter(|_| is_current).is_none_or(|record| {
            !Bug::OldDiskFetches.is_planted()
                && record.members.contains_key(&self.cx.me())
                && copy.checkpoints.born_in() < record.epoch
                && copy.end().slot < record.last_cut(self.cx.shard()).slot
        })
    }

    fn siblings_such_that(&self, test: impl Fn(Standing) -> bool) -> NodeSet {
        let me = self.cx.me();
        self.peers.such_that(self.cx.siblings(), self.epoch(), |report| {
            report.hears.contains(me) && test(report.standing)
        })
    }

    /// Once a slot: writes and scrubs the feed, and fills its gaps from other members.
    pub(super) fn tend_feed(&mut self) {
        let sources =
            if self.report.standing == Standing::Open { self.member_sources() } else { NodeSet::EMPTY };
        if let Some(ShardCopy { feed: Some(feed), ledger, .. }) = self.holding.copy_mut() {
            feed.write(&mut self.cx, ledger);
            feed.scrub(&mut self.cx);
            feed.mend(&mut self.cx, sources);
        }
    }
}
