//! A replica's sessions with the routers in other processes. Only those that have something to do cost time in a slot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use types::planted::Bug;
use types::{
    Configuration, Digest, Malformed, Moment, NodeId, NodeSet, Request, Requests, TopSenders, tagged,
};

use super::datagram::Header;
use super::link::Message;
use super::session::{DialId, Session, SessionHeader, SessionId, Side, Wait};
use super::{MIN_DATAGRAM_BYTES, SessionPace, SplitNews, session_window};
use crate::context::Context;
use crate::ordering::in_flight::{batch_cost, sequencer_limit};
use crate::ordering::sequencer::{Batch, Origin, Reply, Sequencer};
use crate::{Event, Now};

/// Well over what the replies to an honest router can take, for each unit of the cost that it may have unanswered.
const REPLY_BYTES_FOR_A_COST: usize = 4 * Request::HEAD_BYTES;

/// A replica that wonders whether it is heard needs only one reply, so it asks no more routers than this in a slot.
const MOST_ASKED: usize = 8;

/// A replica tells its news to no more routers at once than this, or it would miss its own slots. Those that wait for answers ask.
const MOST_TOLD: usize = 16;

struct Router {
    session: Option<Session>,
    heard_at: Moment,
    /// What its latest heartbeat said.
    top_senders: Option<TopSenders>,
    datagram_bytes: usize,
    /// A try whose session is gone, if the router has yet to be told.
    reset: Option<DialId>,
    /// Whether the replica has had news since its last datagram to this router.
    is_untold: bool,
}

impl Default for Router {
    fn default() -> Self {
        Self {
            session: None,
            heard_at: Moment(0),
            top_senders: None,
            datagram_bytes: MIN_DATAGRAM_BYTES,
            reset: None,
            is_untold: false,
        }
    }
}

impl Router {
    fn close_session(&mut self, name: NodeId, sequencer: &mut Sequencer) {
        if let Some(id) = self.session.take().and_then(|session| session.id()) {
            sequencer.forget(Origin::Remote(name, id));
        }
    }
}

#[derive(Default)]
pub struct Routers {
    all: BTreeMap<NodeId, Router>,
    /// Those that may have a datagram coming.
    due: BTreeSet<NodeId>,
    /// Those whose sessions may have work at the next tick.
    active: BTreeSet<NodeId>,
    /// Those that may be untold, in the order of their turns.
    to_tell: VecDeque<NodeId>,
    sessions_opened: u64,
    /// The last one that was asked whether it hears this replica.
    last_asked: NodeId,
    /// What each session has been told, or is told first.
    split_news: Option<SplitNews>,
    /// When a router outside the shard last showed that it hears this replica.
    reached_at: Option<Moment>,
    /// When one last showed that its longest datagrams arrive.
    padding_heard_at: Option<Moment>,
    /// How often gateways have shown that they reach this process, and when one last did.
    signs_of_gateways: (u64, Option<Moment>),
    /// The numbers of the attempts that have come since the last `advance`.
    pub new_attempts: Vec<u64>,
}

impl Routers {
    pub fn set_datagram_bytes(&mut self, router: NodeId, bytes: usize) {
        self.all.entry(router).or_default().datagram_bytes = bytes;
    }

    pub fn heard_at(&self, router: NodeId) -> Option<Moment> {
        self.all.get(&router).map(|it| it.heard_at)
    }

    pub fn note_signs_of_gateways(&mut self, cx: &Context, count: u64) {
        if count != self.signs_of_gateways.0 {
            self.signs_of_gateways = (count, Some(cx.awake));
        }
    }

    pub fn gateways_heard_at(&self) -> Option<Moment> {
        self.signs_of_gateways.1
    }

    /// The routers on their own that it has heard within `span`.
    pub fn heard_within(&self, cx: &Context, span: Duration) -> NodeSet {
        self.all
            .iter()
            .filter(|(id, it)| id.is_router() && it.session.is_some() && cx.since(it.heard_at) < span)
            .map(|(&id, _)| id)
            .collect()
    }

    /// When a router outside the shard last showed that it has a path to this replica, for long datagrams if it `needs_padding`.
    pub fn reached_at(&self, needs_padding: bool) -> Option<Moment> {
        if needs_padding { self.padding_heard_at } else { self.reached_at }
    }

    /// Who has sent most through each. What came through a router that has died is forgotten within a retry window.
    pub fn top_senders(&self, cx: &Context) -> impl Iterator<Item = TopSenders> {
        let heard = self.all.values().filter(|it| cx.since(it.heard_at) < cx.config.settings.retry_window());
        heard.filter_map(|router| router.top_senders)
    }

    /// Takes a datagram, and returns the batches that it completes. One that breaks the protocol ends its session.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        (from, is_peer): (NodeId, bool),
        datagram @ (header, _): (&SessionHeader, &[u8]),
    ) -> Result<Vec<(Origin, Batch)>, Malformed> {
        let (router, mut batches) = (self.all.entry(from).or_default(), Vec::new());
        if header.opens_session(router.session.as_ref().map(Session::dial)) {
            router.close_session(from, sequencer);
            self.sessions_opened += 1;
            let session = router.session.insert(open_session(cx, header, self.sessions_opened));
            self.split_news.iter().for_each(|news| session.send(Message::Splits(&tagged::encode(news))));
        }
        let Some(session) = router.session.as_mut().filter(|it| header.belongs_to(it.dial(), it.id())) else {
            router.reset = Some(header.dial);
            self.due.insert(from);
            return Ok(batches);
        };
        let origin = Origin::Remote(from, session.id().expect("a replica's session has an ID"));
        let (most, receipt) =
            (batch_cost(&cx.config.settings).max(Request::MAX_COST), session.newest_receipt());
        let mut received = session.receive(cx.now, datagram, |message| {
            read_batch(message, from, most).map(|batch| batches.push((origin, batch)))
        });
        if session.unreceived_bytes()
            > REPLY_BYTES_FOR_A_COST * sequencer_limit(&cx.config.settings, &cx.config.tuning)
        {
            received = Err(Malformed("a router does not take its replies"));
        }
        if received.is_err() || session.has_output() {
            self.due.insert(from);
        }
        self.active.insert(from);
        if session.newest_receipt() > receipt && !is_peer {
            self.reached_at = Some(cx.awake);
        }
        if header.is_padded() {
            session.pad_next();
        }
        if header.is_padded() && !is_peer {
            self.padding_heard_at = Some(cx.awake);
        }
        match received {
            Ok(heartbeat) => {
                router.top_senders = heartbeat.map_or(router.top_senders, |it| it.top_senders);
                router.heard_at = cx.awake;
                self.new_attempts.extend(batches.iter().map(|(_, batch)| batch.attempt));
                Ok(batches)
            }
            Err(malformed) => {
                router.close_session(from, sequencer);
                router.reset = Some(header.dial);
                cx.tell(Event::SessionBroken { router: cx.grid().name(from), why: malformed.0 });
                Err(malformed)
            }
        }
    }

    pub fn split_news(&self) -> Option<&SplitNews> {
        self.split_news.as_ref()
    }

    /// Tells every router what `configuration` says of splits, unless they know. That may be that a split has been given up.
    pub fn tell_of_splits(&mut self, configuration: &Configuration) {
        let (told, epoch) = (self.split_news.as_ref(), configuration.epoch);
        if told.is_some_and(|told| told.epoch == epoch) {
            return;
        }
        let given_up = told.map(|_| SplitNews { epoch, ..SplitNews::default() });
        let Some(news) = SplitNews::of(configuration).or(given_up) else { return };
        if told.is_none_or(|told| (&told.splits, &told.children) != (&news.splits, &news.children)) {
            let bytes = tagged::encode(&news);
            for session in self.all.values_mut().filter_map(|router| router.session.as_mut()) {
                session.send(Message::Splits(&bytes));
            }
            self.due.extend(self.all.keys());
            self.active.extend(self.all.keys());
        }
        self.split_news = Some(news);
    }

    /// Sends a reply, unless the session that it is for has ended.
    pub fn reply(&mut self, router: NodeId, id: SessionId, attempt: u64, reply: &Reply) {
        let session = self.all.get_mut(&router).and_then(|it| it.session.as_mut());
        if let Some(session) = session.filter(|session| session.id() == Some(id)) {
            session.send(Message::Reply(attempt, reply.with_results(|bytes| bytes)));
            self.due.insert(router);
            self.active.insert(router);
        }
    }

    /// Once a slot. A router that has died would otherwise be asked for ever whether it has its last replies.
    pub fn close_hung_sessions(&mut self, cx: &Context, sequencer: &mut Sequencer) {
        for &name in self.active.iter().filter(|_| !Bug::KeepHungSessions.is_planted()) {
            let router = self.all.get_mut(&name).expect("only known routers are active");
            if cx.since(router.heard_at) > cx.timing.hung
                && router.session.as_ref().is_some_and(|it| !it.is_settled())
            {
                router.close_session(name, sequencer);
            }
        }
    }

    /// Makes the heartbeats of a tick due, and begins to tell every router if the replica `has_news`.
    pub fn prompt(&mut self, wait: Wait, is_tick: bool, has_news: bool) {
        let asked = if is_tick && wait != Wait::Idle { self.next_to_ask() } else { Vec::new() };
        self.active.extend(&asked);
        if has_news {
            self.to_tell.retain(|name| self.all[name].is_untold);
            // Routers on their own have the higher numbers, and come before the nodes that only ask for the time.
            for (&name, router) in
                self.all.iter_mut().rev().filter(|(_, it)| it.session.is_some() && !it.is_untold)
            {
                router.is_untold = true;
                self.to_tell.push_back(name);
            }
        }
        self.tell_next();
        self.active.retain(|&router| {
            let Some(session) = self.all.get_mut(&router).and_then(|it| it.session.as_mut()) else {
                return false;
            };
            if is_tick {
                session.tick(if asked.contains(&router) { wait } else { Wait::Idle });
            }
            if session.has_output() {
                self.due.insert(router);
            }
            !session.is_quiet()
        });
    }

    fn tell_next(&mut self) {
        let untold = std::iter::from_fn(|| self.to_tell.pop_front()).filter(|name| {
            let router = self.all.get_mut(name).expect("only known routers are told");
            let session = router.session.as_mut();
            std::mem::take(&mut router.is_untold) && session.map(Session::hurry).is_some()
        });
        self.active.extend(untold.take(MOST_TOLD));
    }

    fn next_to_ask(&mut self) -> Vec<NodeId> {
        let in_turn =
            self.all.range(NodeId(self.last_asked.0 + 1)..).chain(self.all.range(..=self.last_asked));
        let connected = in_turn.filter(|(_, it)| it.session.is_some()).map(|(&name, _)| name);
        let asked: Vec<_> = connected.take(MOST_ASKED).collect();
        self.last_asked = asked.last().copied().unwrap_or_default();
        asked
    }

    pub fn may_have_output(&self) -> bool {
        !self.due.is_empty()
    }

    /// Replaces `out` with the next datagram for a router, and says which.
    pub fn poll_datagram(&mut self, cx: &Context, now: Now, side: Side, out: &mut Vec<u8>) -> Option<NodeId> {
        while let Some(&name) = self.due.first().filter(|_| !cx.stopped) {
            let router = self.all.get_mut(&name).expect("only known routers are due");
            if let Some(dial) = router.reset.take() {
                let header = SessionHeader {
                    shard: cx.own_shard(),
                    dial,
                    session: None,
                    number: 0,
                    offset: 0,
                    heartbeat: None,
                };
                Header::ToRouter(header).encode([&[], &[]], out);
                return Some(name);
            }
            if let Some(session) = router.session.as_mut().filter(|session| session.has_output()) {
                session.write(now, side, router.datagram_bytes, out);
                router.is_untold = false;
                return Some(name);
            }
            self.due.pop_first();
        }
        None
    }
}

/// The replica's session with this `number`, in reply to a router's try.
fn open_session(cx: &Context, header: &SessionHeader, number: u64) -> Session {
    let config = &cx.config;
    let id = header.session.unwrap_or(SessionId(Digest(config.seed).then(&number.to_le_bytes()).0));
    let window = session_window(config.receive_buffer_bytes, config.grid.routers_of_a_replica());
    let pace = SessionPace::new(config.grid, &config.tuning, &cx.timing);
    Session::new(header.shard, header.dial, Some(id), window, config.tuning.loss_bound)
        .paced(pace, pace.receipt_of_batch)
}

/// Checks a router's batch, so that the ledger will find exactly as many commands in it as the router awaits answers.
fn read_batch(message: Message<'_>, from: NodeId, most_cost: usize) -> Result<Batch, Malformed> {
    let Message::Requests(attempt, refused, commands) = message else {
        return Err(Malformed("a router sent something other than requests"));
    };
    let (mut count, mut cost, mut bytes) = (0, 0, 0);
    for request in Requests::new(commands) {
        if request.kind.is_for_nodes() && from.is_router() {
            return Err(Malformed("a router sent a command that only a node may send"));
        }
        (count, cost, bytes) = (count + 1, cost + request.cost(), bytes + request.encoded_len());
    }
    if count == 0 || bytes != commands.len() || (cost > most_cost && count > 1) {
        return Err(Malformed("a router's batch is empty, malformed or too large"));
    }
    Ok(Batch { attempt, commands: Bytes::copy_from_slice(commands), count, cost, refused })
}
