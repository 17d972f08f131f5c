//! A replica's side of its routers: their batches in, and replies and the state of the shard out.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, IdRoom, Malformed, NodeId, Outcome, ReplicaId, ReplicaSet, Version};

use super::Node;
use crate::Now;
use crate::ordering::sequencer::{Batch, Origin, Reply};
use crate::transport::SplitNews;
use crate::transport::datagram::Standing;
use crate::transport::session::{Padding, SessionHeader, ShardView, Side, Times, Wait};

impl Node {
    /// Takes a batch from the router in this process. Its reply comes from [`poll_reply`](Self::poll_reply).
    pub fn submit(&mut self, now: Now, batch: Batch) {
        self.accept(now, Origin::Local, batch);
    }

    /// The next reply to the router in this process, with the number of its attempt.
    pub fn poll_reply(&mut self) -> Option<(u64, Reply)> {
        self.requests.poll_local_reply()
    }

    /// What it tells routers of its shard.
    pub fn view(&self) -> ShardView {
        let configuration = self.configuration.as_ref().filter(|_| !self.cx.follows_parent());
        ShardView {
            epoch: self.epoch(),
            members: configuration.map_or(ReplicaSet::EMPTY, |it| it.member_set().replicas()),
            replacements: configuration.map_or_else(Default::default, |it| {
                (
                    it.replacements.keys().map(|&set| ReplicaId(set)).collect(),
                    it.replacements.values().copied().collect(),
                )
            }),
            is_member: self.is_member() && !self.cx.is_witness(),
            is_serving: self.is_serving(),
            sick: self.sick_replica,
            shard_map: configuration.map(|it| it.shard_map().first()),
            id_room: self.id_room,
            top_senders: self.senders.total.nonempty(),
            commit_millis: self.commit_millis,
        }
    }

    /// What it tells routers of splits. It is no older than any reply that it has given.
    pub fn split_news(&self) -> Option<&SplitNews> {
        self.requests.routers.split_news()
    }

    pub(super) fn measure_id_room(&mut self) -> Option<IdRoom> {
        let now = self.ledger_time()?;
        self.shard_state.replica_mut()?.ledger.here_mut()?.id_room(now)
    }

    /// `now` must have been read after the batch arrived (Rule 14).
    fn accept(&mut self, now: Now, origin: Origin, batch: Batch) {
        let slot = match self.configuration.as_ref().filter(|_| self.requests.takes_requests()) {
            None => Err(Outcome::UNAVAILABLE),
            // A router would send it again and again if it were `unavailable`, as this replica says that it serves.
            Some(_) if !self.has_space_in_feed_for(&batch) => Err(Outcome::OVERLOADED),
            Some(configuration) => Ok(self.slot_for_requests(now, configuration)),
        };
        self.requests.accept(&self.cx, origin, batch, slot);
    }

    /// Takes a datagram from a router. One that breaks the protocol ends its session.
    pub fn handle_router_datagram(
        &mut self,
        now: Now,
        from: NodeId,
        datagram: (&SessionHeader, &[u8]),
    ) -> Result<(), Malformed> {
        self.observe(now);
        let from = (from, self.is_peer(from));
        let batches =
            self.requests.routers.receive(&mut self.cx, &mut self.requests.sequencer, from, datagram)?;
        // A router on its own is nobody's member.
        let told =
            datagram.0.heartbeat.as_ref().and_then(|it| it.clocks.steered).filter(|_| !from.0.is_router());
        told.into_iter().for_each(|time| self.timekeeper.slots.hear_follower(time));
        batches.into_iter().for_each(|(origin, batch)| self.accept(now, origin, batch));
        Ok(())
    }

    /// The numbers of the attempts that it has taken from other processes since the last [`advance`](Self::advance).
    pub fn new_attempts(&self) -> &[u64] {
        &self.requests.routers.new_attempts
    }

    /// Whether it is a member whose epoch is ending, and no router elsewhere has since shown that it is heard.
    ///
    /// A member that it misses may only have padded its heartbeats, so then it takes a padded datagram to show that.
    pub(super) fn may_be_unreachable(&self) -> bool {
        let misses_member = self.misses_member();
        let needs_padding = misses_member && !Bug::ShortDatagramsProveReach.is_planted();
        let reached_at = self.requests.routers.reached_at(needs_padding);
        let is_ending = self.is_member()
            && !self.cx.is_witness()
            && (misses_member || self.report.standing != Standing::Open);
        let has_routers = self.has_routers() && !Bug::ProposeUnheardByRouters.is_planted();
        is_ending && has_routers && reached_at.is_none_or(|at| at <= self.whole_at)
    }

    /// Whether it is a replica that only witnesses link to another, and that requests have long had no way to. They come from
    /// routers elsewhere, or in a cluster without those, from the gateways themselves.
    ///
    /// A joiner says so first, so that it does not seem the better replica when all of those have died.
    pub(super) fn is_cut_off(&self) -> bool {
        let (cx, haste) = (&self.cx, if self.is_member() { 1 } else { 2 });
        if self.has_routers() {
            return self.is_unanswered_for(cx.timing.hung / haste);
        }
        let is_silent = self
            .requests
            .routers
            .gateways_heard_at()
            .is_none_or(|at| cx.since(at) > cx.timing.no_gateways / haste);
        is_silent && !cx.is_witness() && self.is_linked_by_witness()
    }

    /// Takes a count that rises whenever a gateway sends anything to the router in this process.
    pub fn note_signs_of_gateways(&mut self, count: u64) {
        self.requests.routers.note_signs_of_gateways(&self.cx, count);
    }

    fn is_unanswered_for(&self, span: Duration) -> bool {
        // Requests come in long datagrams, so it takes a padded one. A joiner that went by less would always seem the better replica.
        let needs_padding = !Bug::ShortDatagramsKeepOnlyReplica.is_planted()
            && (self.is_member() || !Bug::JoinerGoesByShortDatagrams.is_planted());
        let reached_at = self.requests.routers.reached_at(needs_padding);
        let is_unanswered = self.cx.since(reached_at.unwrap_or_default()) > span;
        is_unanswered && self.has_routers() && !self.cx.is_witness() && self.is_linked_by_witness()
    }

    /// Whether a member witness hears a replica that this one cannot talk with.
    fn is_linked_by_witness(&self) -> bool {
        let Some(members) = self.configuration.as_ref().map(Configuration::member_set) else { return false };
        let others = self.cx.replicas().without(self.cx.me());
        let unheard =
            others - self.peers.such_that(others, self.epoch(), |it| it.hears.contains(self.cx.me()));
        !self
            .peers
            .such_that(members.witnesses(), self.epoch(), |it| !(it.hears & unheard).is_empty())
            .is_empty()
    }

    fn has_routers(&self) -> bool {
        self.cx.grid().routers > 0 || self.cx.has_other_shards
    }

    fn misses_member(&self) -> bool {
        self.configuration.as_ref().is_some_and(|it| !(it.member_set() - self.report.hears).is_empty())
    }

    /// A member that may be unreachable asks its routers, until it says that it does not serve. From then on they ask it.
    /// A replica also asks before it takes itself to be cut off, as the routers of a large cluster seldom ask an idle one.
    fn wait_for_routers(&self) -> Wait {
        let is_in_doubt = self.is_unanswered_for(self.cx.timing.hung / 4);
        if (self.report.may_be_unreachable && !self.is_stalled()) || is_in_doubt {
            Wait::Asking
        } else {
            Wait::Idle
        }
    }

    /// Puts each of the sequencer's replies on the session that it is for, and tells all routers if the shard has changed.
    pub(super) fn serve_routers(&mut self, is_tick: bool) {
        self.requests.routers.new_attempts.clear();
        if let Some(configuration) = self.configuration.as_ref().filter(|_| !self.cx.follows_parent()) {
            self.requests.routers.tell_of_splits(configuration);
        }
        self.requests.send_replies(&self.cx, is_tick);
        if is_tick {
            self.sum_senders();
        }
        let view = self.view();
        let has_changed = self.requests.note_view(view);
        if is_tick || has_changed {
            self.requests.routers.prompt(self.wait_for_routers(), is_tick, has_changed);
        }
    }

    /// Replaces `out` with the next datagram for a router, and says which.
    pub(super) fn poll_router_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        if !self.requests.routers.may_have_output() {
            return None;
        }
        let wants_padding = (self.report.may_be_unreachable && self.misses_member())
            || self.is_unanswered_for(self.cx.timing.hung / 4);
        let padding = if wants_padding { Padding::Wanted } else { Padding::None };
        let slots = self.timekeeper.slots.time_for_others(self.hearing(now));
        let time = Times {
            slots,
            ledger: self.ledger_time().filter(|_| self.report.version >= Version::RELEASE_0_5),
        };
        let side = Side::Replica(self.wait_for_routers(), self.requests.told_view(), time, padding);
        self.requests.routers.poll_datagram(&self.cx, now, side, out)
    }
}
