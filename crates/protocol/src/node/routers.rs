//! A replica's side of its routers: their batches in, and replies and the state of the shard out.

use std::time::Duration;

use bytes::Bytes;
use types::planted::Bug;
use types::{
    Configuration, Digest, IdRoom, Kind, Malformed, Moment, NodeId, Outcome, ReplicaId, ReplicaSet, Request,
    Requests, TopSenders,
};

use super::Node;
use crate::ordering::in_flight::{batch_cost, sequencer_limit};
use crate::ordering::sequencer::{Batch, Origin, Reply};
use crate::transport::datagram::{Header, Standing};
use crate::transport::link::Message;
use crate::transport::session::{DialId, Padding, Session, SessionHeader, SessionId, ShardView, Side, Wait};
use crate::transport::{MIN_DATAGRAM_BYTES, session_window};
use crate::{Event, Now};

/// Well over what the replies to an honest router can take, for each unit of the cost that it may have unanswered.
const REPLY_BYTES_FOR_A_COST: usize = 4 * Request::HEAD_BYTES;

/// One router in another process.
pub(super) struct RouterPeer {
    session: Option<Session>,
    pub heard_at: Moment,
    /// What its latest heartbeat said.
    pub top_senders: Option<TopSenders>,
    datagram_bytes: usize,
    /// A try whose session is gone, if the router has yet to be told.
    reset: Option<DialId>,
}

impl Default for RouterPeer {
    fn default() -> Self {
        Self {
            session: None,
            heard_at: Moment(0),
            top_senders: None,
            datagram_bytes: MIN_DATAGRAM_BYTES,
            reset: None,
        }
    }
}

impl Node {
    /// Takes a batch from the router in this process. Its reply comes from [`poll_reply`](Self::poll_reply).
    pub fn submit(&mut self, now: Now, batch: Batch) {
        self.accept(now, Origin::Local, batch);
    }

    /// The next reply to the router in this process, with the number of its attempt.
    pub fn poll_reply(&mut self) -> Option<(u64, Reply)> {
        self.local_replies.pop_front()
    }

    /// What it tells routers of its shard.
    pub fn view(&self) -> ShardView {
        let configuration = self.configuration.as_ref();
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
            shard_map: configuration.map(|it| it.shard_map()),
            id_room: self.id_room,
            top_senders: self.senders.total.nonempty(),
        }
    }

    /// It goes by the last slot that was closed, as an idle shard has no entries to tell it that its IDs grow old.
    fn measure_id_room(&mut self) -> Option<IdRoom> {
        let now = self.configuration.as_ref()?.schedule().time_of(self.last_closed_slot()?);
        self.shard_state.replica_mut()?.ledger.id_room(now)
    }

    /// Changes the size of the largest datagram for a router, whose network path has been found or has changed.
    pub(super) fn set_router_datagram_bytes(&mut self, router: NodeId, bytes: usize) {
        self.routers.entry(router).or_default().datagram_bytes = bytes;
    }

    /// `now` must have been read after the batch arrived (Rule 14).
    fn accept(&mut self, now: Now, origin: Origin, batch: Batch) {
        let Some(configuration) = self.configuration.as_ref().filter(|_| self.takes_requests) else {
            return self.sequencer.refuse(origin, &batch, Outcome::UNAVAILABLE);
        };
        // A router would send it again and again if it were `unavailable`, as this replica says that it serves.
        if !self.has_space_in_feed_for(&batch) {
            return self.sequencer.refuse(origin, &batch, Outcome::OVERLOADED);
        }
        // A router keeps itself within the limit, but may have given up on attempts that still wait here.
        let limit = 2 * sequencer_limit(&self.cx.config.settings, &self.cx.config.tuning);
        self.sequencer.accept(
            origin,
            batch,
            configuration.schedule().slot_at(self.schedule_time(now)),
            limit,
        );
    }

    /// Takes a datagram from a router. One that breaks the protocol ends its session.
    pub fn handle_router_datagram(
        &mut self,
        now: Now,
        from: NodeId,
        datagram @ (header, _): (&SessionHeader, &[u8]),
    ) -> Result<(), Malformed> {
        self.observe(now);
        if header.opens_session(self.session_of(from).map(|session| session.dial())) {
            self.open_session(from, header);
        }
        let (most, mut batches) = (batch_cost(&self.cx.config.settings).max(Request::MAX_COST), Vec::new());
        let most_unreceived =
            REPLY_BYTES_FOR_A_COST * sequencer_limit(&self.cx.config.settings, &self.cx.config.tuning);
        let is_its_own = |it: &&mut Session| header.belongs_to(it.dial(), it.id());
        let Some(session) = self.session_of(from).filter(is_its_own) else {
            self.routers.entry(from).or_default().reset = Some(header.dial);
            self.routers_due.insert(from);
            return Ok(());
        };
        let origin = Origin::Remote(from, session.id().expect("a replica's session has an ID"));
        let receipt = session.newest_receipt();
        let mut received = session
            .receive(now, datagram, |message| read_batch(message, from, most).map(|it| batches.push(it)));
        if session.unreceived_bytes() > most_unreceived {
            received = Err(Malformed("a router does not take its replies"));
        }
        let is_reached = session.newest_receipt() > receipt;
        if received.is_err() || session.has_output() {
            self.routers_due.insert(from);
        }
        self.routers_active.insert(from);
        if is_reached && !self.is_peer(from) {
            self.reached_router_at = Some(self.cx.awake);
        }
        if header.is_padded() && !self.is_peer(from) {
            self.padding_heard_at = Some(self.cx.awake);
        }
        if let Ok(Some(heartbeat)) = received {
            self.routers.entry(from).or_default().top_senders = heartbeat.top_senders;
        }
        if let Err(malformed) = received {
            self.close_session(from);
            self.routers.entry(from).or_default().reset = Some(header.dial);
            self.cx.tell(Event::SessionBroken { router: self.cx.grid().name(from), why: malformed.0 });
            return Err(malformed);
        }
        self.new_attempts.extend(batches.iter().map(|batch| batch.attempt));
        self.routers.entry(from).or_default().heard_at = self.cx.awake;
        batches.into_iter().for_each(|batch| self.accept(now, origin, batch));
        Ok(())
    }

    /// The numbers of the attempts that it has taken from other processes since the last [`advance`](Self::advance).
    pub fn new_attempts(&self) -> &[u64] {
        &self.new_attempts
    }

    /// Whether it is a member whose epoch is ending, and no router elsewhere has since shown that it is heard.
    ///
    /// A member that it misses may only have padded its heartbeats, so then it takes a padded datagram to show that.
    pub(super) fn may_be_unreachable(&self) -> bool {
        let misses_member = self.misses_member();
        let needs_padding = misses_member && !Bug::ShortDatagramsProveReach.is_planted();
        let reached_at = if needs_padding { self.padding_heard_at } else { self.reached_router_at };
        let is_ending = self.is_member()
            && !self.cx.is_witness()
            && (misses_member || self.report.standing != Standing::Open);
        let has_routers = self.has_routers() && !Bug::ProposeUnheardByRouters.is_planted();
        is_ending && has_routers && reached_at.is_none_or(|at| at <= self.whole_at)
    }

    /// Whether it is a replica that only witnesses link to another, and that no router elsewhere has answered for long.
    ///
    /// A joiner says so first, so that it does not seem the better replica when the routers themselves have died.
    pub(super) fn is_cut_off(&self) -> bool {
        self.is_unanswered_for(self.cx.timing.hung / if self.is_member() { 1 } else { 2 })
    }

    fn is_unanswered_for(&self, span: Duration) -> bool {
        // Requests come in long datagrams, so it takes a padded one. A joiner that went by less would always seem the better replica.
        let needs_padding = !Bug::ShortDatagramsKeepOnlyReplica.is_planted()
            && (self.is_member() || !Bug::JoinerGoesByShortDatagrams.is_planted());
        let reached_at = if needs_padding { self.padding_heard_at } else { self.reached_router_at };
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
        self.cx.grid().routers > 0 || self.cx.grid().shards > 1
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

    fn session_of(&mut self, router: NodeId) -> Option<&mut Session> {
        self.routers.get_mut(&router)?.session.as_mut()
    }

    fn open_session(&mut self, router: NodeId, header: &SessionHeader) {
        self.close_session(router);
        self.sessions_opened += 1;
        let fresh = SessionId(Digest(self.cx.config.seed).then(&self.sessions_opened.to_le_bytes()).0);
        let config = &self.cx.config;
        let window = session_window(config.receive_buffer_bytes, config.grid.routers_of_a_replica());
        let session = Session::new(
            header.shard,
            header.dial,
            header.session.or(Some(fresh)),
            window,
            config.tuning.loss_bound,
        )
        .paced(self.cx.timing.slots_in_a_round);
        self.routers.entry(router).or_default().session = Some(session);
    }

    fn close_session(&mut self, router: NodeId) {
        let closed = self.routers.get_mut(&router).and_then(|peer| peer.session.take());
        if let Some(id) = closed.and_then(|session| session.id()) {
            self.sequencer.forget(Origin::Remote(router, id));
        }
    }

    /// A router that has died would otherwise be asked in every slot, for ever, whether it has its last replies.
    fn close_hung_sessions(&mut self) {
        let is_hung = |peer: &RouterPeer| {
            self.cx.since(peer.heard_at) > self.cx.timing.hung
                && peer.session.as_ref().is_some_and(|it| !it.is_settled())
        };
        let hung: Vec<_> =
            self.routers_active.iter().copied().filter(|router| is_hung(&self.routers[router])).collect();
        hung.into_iter().for_each(|router| self.close_session(router));
    }

    /// Puts each of the sequencer's replies on the session that it is for, and tells all routers if the shard has changed.
    pub(super) fn serve_routers(&mut self, is_tick: bool) {
        self.new_attempts.clear();
        while let Some((origin, attempt, reply)) = self.sequencer.poll_reply() {
            match origin {
                Origin::Local => self.local_replies.push_back((attempt, reply)),
                Origin::Remote(router, id) => {
                    if let Some(session) = self.session_of(router).filter(|session| session.id() == Some(id))
                    {
                        session.send(Message::Reply(attempt, reply.with_results(|bytes| bytes)));
                        self.routers_due.insert(router);
                        self.routers_active.insert(router);
                    }
                }
            }
        }
        if is_tick && !Bug::KeepHungSessions.is_planted() {
            self.close_hung_sessions();
        }
        if is_tick {
            self.id_room = self.measure_id_room();
            self.sum_senders();
        }
        let view = self.view();
        let has_changed = std::mem::replace(&mut self.told_view, view) != view;
        if !(is_tick || has_changed) {
            return;
        }
        let wait = self.wait_for_routers();
        if has_changed || wait != Wait::Idle {
            self.routers_active.extend(self.routers.keys());
        }
        self.routers_active.retain(|&router| {
            let Some(session) = self.routers.get_mut(&router).and_then(|peer| peer.session.as_mut()) else {
                return false;
            };
            if is_tick {
                session.tick(wait);
            }
            if has_changed {
                session.hurry();
            }
            if session.has_output() {
                self.routers_due.insert(router);
            }
            !session.is_quiet()
        });
    }

    pub(super) fn has_output_for_routers(&self) -> bool {
        !self.routers_due.is_empty() || !self.local_replies.is_empty()
    }

    /// Replaces `out` with the next datagram for a router, and says which.
    pub(super) fn poll_router_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        self.routers_due.first()?;
        let wants_padding = (self.report.may_be_unreachable && self.misses_member())
            || self.is_unanswered_for(self.cx.timing.hung / 4);
        let padding = if wants_padding { Padding::Wanted } else { Padding::None };
        let side = Side::Replica(self.wait_for_routers(), self.told_view, self.time_for_others(now), padding);
        while let Some(&router) = self.routers_due.first().filter(|_| !self.cx.stopped) {
            let peer = self.routers.get_mut(&router).expect("only known routers are due");
            if let Some(dial) = peer.reset.take() {
                let header = SessionHeader {
                    shard: self.cx.shard(),
                    dial,
                    session: None,
                    number: 0,
                    offset: 0,
                    heartbeat: None,
                };
                Header::ToRouter(header).encode([&[], &[]], out);
                return Some(router);
            }
            if let Some(session) = peer.session.as_mut().filter(|session| session.has_output()) {
                session.write(now, side, peer.datagram_bytes, out);
                return Some(router);
            }
            self.routers_due.pop_first();
        }
        None
    }
}

/// Checks a router's batch, so that the ledger will find exactly as many commands in it as the router awaits answers.
fn read_batch(message: Message<'_>, from: NodeId, most_cost: usize) -> Result<Batch, Malformed> {
    let Message::Requests(attempt, commands) = message else {
        return Err(Malformed("a router sent something other than requests"));
    };
    let (mut count, mut cost, mut bytes) = (0, 0, 0);
    for request in Requests::new(commands) {
        if request.kind.base() == Kind::RAISE_BUDGETS && from.is_router() {
            return Err(Malformed("a router sent an order that only an operator may give, to a node"));
        }
        (count, cost, bytes) = (count + 1, cost + request.cost(), bytes + request.encoded_len());
    }
    if count == 0 || bytes != commands.len() || (cost > most_cost && count > 1) {
        return Err(Malformed("a router's batch is empty, malformed or too large"));
    }
    Ok(Batch { attempt, commands: Bytes::copy_from_slice(commands), count, cost })
}
