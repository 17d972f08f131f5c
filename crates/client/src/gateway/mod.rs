//! One gateway's decisions, with no I/O: time is an argument, and connections are runs of bytes.
//!
//! Sending a request twice is always safe, because the ledger remembers its ID. So the gateway can afford to
//! be quick to doubt a node: it repeats what is unanswered on its standby, and takes whichever decided answer
//! comes first. What it must never do is call a request refused while any attempt may have landed.
//!
//! The work has three parts: `link` monitors one node (with `lag`), `route` chooses the nodes to be connected to (with
//! `ranking`), and `requests` follows each request through its attempts (with `repeats`). A *node* here is whatever a gateway dials: a
//! router that runs on its own, or the one that is built into a replica's process.

mod backoff;
mod lag;
mod link;
mod links;
mod ranking;
mod repeats;
mod requests;
mod route;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Answer, ClusterId, Grid, Moment, NodeId, NodeSet, Outcome, Request, RequestId, UnixTime, cache};

use self::link::Link;
use self::links::{LinkId, LinkSet, Links, MAX_CANDIDATES};
pub use self::ranking::kept_connections;
use self::ranking::{ranking, ranking_with_nodes};
use self::repeats::Repeats;
use self::requests::Requests;
use self::route::Route;
use crate::{Completion, Trouble};

const NEVER: Moment = Moment(u64::MAX);
/// After a node has failed it, a busy gateway that is still served waits this long before it dials any. Thousands
/// lose a node together, and their handshakes would compete with the backlog that the survivors have just been given.
const LEISURE: Range<Duration> = Duration::from_millis(150)..Duration::from_millis(900);

/// After a batch of so many requests, a gateway expects to use its next send window too. That spares it an `advance`
/// for the next batch's first request, and costs it one if there is none.
const BUSY_BATCH: usize = 2;

/// What a gateway's owner may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// Chooses the home router and the standby. Gateways numbered from 0 spread evenly over all routers.
    pub number: u32,
    /// With this many requests unfinished, more are refused as `overloaded`.
    pub max_outstanding: usize,
    /// How long a node may be silent, or keep taking over each ping, before its requests are repeated elsewhere. One that
    /// is usually prompt is left for a standby after a fifth of this.
    pub patience: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { number: 0, max_outstanding: 65_536, patience: Duration::from_millis(60) }
    }
}

/// Names one connection. A gateway has at most one to each node, and ignores events of earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// Where it leads.
    pub node: NodeId,
    /// Rises with each of the gateway's connections to that node.
    pub serial: u64,
}

/// What a gateway asks its driver to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a connection. Its first output is ready at once. Report a failure to [`Gateway::handle_closed`].
    Connect(ConnectionId),
    /// Drop a connection. Each `Connect` is followed by one of these, also if the other end closed it.
    Close(ConnectionId),
}

/// Whether a gateway uses the nodes of a grid that has routers. The cluster file names the first routers before they run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fallback {
    /// It lacks the nodes' addresses, or a router has served it. The nodes may be too small for the routers' work.
    Never,
    /// It will if every router is down or does not serve.
    Allowed,
    InUse,
}

/// One gateway. `T` is the caller's token, which comes back with each request's end.
///
/// After any `submit` or `handle_*`, and at [`Gateway::next_deadline`], call [`Gateway::advance`], and then
/// drain `poll_action`, `poll_output` and `poll_completion`.
#[derive(Debug)]
pub struct Gateway<T> {
    cluster: ClusterId,
    options: Options,
    links: Links,
    /// The links that are open.
    open: LinkSet,
    /// The links that requests were last entrusted to.
    usable: LinkSet,
    route: Route,
    layout: (Grid, NodeSet),
    fallback: Fallback,
    requests: Requests<T>,
    repeats: Repeats,
    /// The send window that the queued requests wait for, or the next ones will.
    send_at: Option<Moment>,
    /// Until then it dials only if no node serves it.
    at_leisure_until: Moment,
    actions: VecDeque<Action>,
    random: Xoshiro256PlusPlus,
}

impl<T> Gateway<T> {
    /// A gateway with no connections yet. IDs are drawn from `seed`, so no two gateways may share one.
    pub fn new(cluster: ClusterId, grid: Grid, options: Options, seed: u64) -> Self {
        let (mut links, order) = (Links::default(), ranking(grid, NodeSet::EMPTY, options.number));
        Self {
            cluster,
            options,
            route: Route::new(grid, &order, options, &mut links, LinkSet::EMPTY),
            layout: (grid, NodeSet::EMPTY),
            fallback: Fallback::Never,
            links,
            open: LinkSet::EMPTY,
            usable: LinkSet::EMPTY,
            requests: Requests::new(options.max_outstanding, options.patience),
            repeats: Repeats::new(options.patience),
            send_at: None,
            at_leisure_until: Moment::default(),
            actions: VecDeque::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Learns that a replica or a router has been added or removed. It moves to its new home as it would after a failure.
    pub fn set_grid(&mut self, grid: Grid) {
        self.set_layout(grid, NodeSet::EMPTY);
    }

    /// The same for a gateway in a site, whose home is one of the `near` entry points.
    pub fn set_layout(&mut self, grid: Grid, near: NodeSet) {
        let rank =
            if self.fallback == Fallback::InUse && grid.routers > 0 { ranking_with_nodes } else { ranking };
        let order = rank(grid, near, self.options.number);
        self.route =
            Route::new(grid, &order, self.options, &mut self.links, self.open).following(&self.route);
        self.layout = (grid, near);
    }

    /// Lets it use the nodes until a router has served it, if none is of use.
    pub fn allow_nodes_before_routers(&mut self) {
        self.fallback = Fallback::Allowed;
    }

    /// A fresh ID: the time, and 80 random bits.
    pub fn new_id(&mut self, wall: UnixTime) -> RequestId {
        RequestId::new(wall.millis(), self.random.random())
    }

    /// Takes a request, and tries it until `deadline`. It ends exactly once: in `poll_completion`, or here,
    /// refused, if the gateway is full or the payload is too long.
    pub fn submit(&mut self, request: Request<'_>, deadline: Moment, token: T) -> Result<(), Completion<T>> {
        let refusal = if request.payload.len() > Request::MAX_PAYLOAD_BYTES {
            Outcome::INVALID
        } else if self.requests.is_full() {
            Outcome::OVERLOADED
        } else {
            self.requests.insert(request, deadline, token);
            return Ok(());
        };
        Err(Completion::new(token, Answer::undecided(refusal), None))
    }

    /// Whether it waits for a send window. Another `submit` then needs no `advance` before
    /// that window, unless its deadline comes sooner.
    pub fn awaits_send_window(&self) -> bool {
        self.send_at.is_some()
    }

    /// Takes the next bytes that arrived on a connection. Even none are a sign of life.
    pub fn handle_bytes(&mut self, now: Moment, connection: ConnectionId, bytes: &[u8]) {
        let Some(link) = self.link_of(connection) else { return };
        let period = self.links[link].period();
        if let Err(trouble) = self.links[link].receive(now, link, bytes, &mut self.requests) {
            self.close(now, link, Some(trouble));
        }
        if self.links[link].period() != period && !self.requests.has_queued() {
            self.send_at = None;
        }
    }

    /// Learns that a connection could not be made, or has ended.
    pub fn handle_closed(&mut self, now: Moment, connection: ConnectionId, why: &str) {
        self.handle_end(now, connection, Trouble::Broken(why.to_owned()));
    }

    /// Learns that a connection has ended because one end does not accept the other's certificate.
    pub fn handle_untrusted(&mut self, now: Moment, connection: ConnectionId, why: &str) {
        self.handle_end(now, connection, Trouble::Untrusted(why.to_owned()));
    }

    /// Does what is due. Hand over whatever has arrived first, or a node may be blamed for it.
    pub fn advance(&mut self, now: Moment) {
        self.requests.advance(now);
        self.watch_links(now);
        self.requests.end_refused(|id| self.links[id].is_silent());
        self.shun_laggards(now);
        self.manage_fallback();
        self.choose_nodes(now);
        self.send_in_window(now);
    }

    /// The next connection to open or drop.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Names each connection whose node should show that it is alive. `ask` returns whether it will bring that about by datagram.
    /// Otherwise, or if this is never called, the next `poll_output` has a ping.
    pub fn poll_questions(&mut self, mut ask: impl FnMut(ConnectionId) -> bool) {
        for id in self.open.iter() {
            self.links[id].offer_question(&mut ask);
        }
    }

    /// Offers each connection's unsent bytes to `write`, which returns how many it took.
    pub fn poll_output(&mut self, mut write: impl FnMut(ConnectionId, &[u8]) -> usize) {
        for id in self.open.iter() {
            self.links[id].offer_output(&mut write);
        }
    }

    /// The next request that has ended.
    pub fn poll_completion(&mut self) -> Option<Completion<T>> {
        self.requests.poll_completion()
    }

    /// When to call `advance` if nothing happens before. Ask after `poll_output`, which makes space to send.
    pub fn next_deadline(&self) -> Moment {
        let can_send = self.route.active().is_some_and(|id| self.links[id].has_space());
        let due = |id: LinkId| self.links[id].next_deadline();
        (self.open.iter().map(due))
            .chain((self.route.wanted() - self.open).iter().map(|id| due(id).max(self.dials_from())))
            .chain(self.send_at.filter(|_| can_send))
            .chain([self.repeats.next_deadline()])
            .fold(self.requests.next_deadline().min(self.route.next_deadline()), Moment::min)
    }

    /// How many requests have been submitted and have not yet come out of `poll_completion`.
    pub fn outstanding(&self) -> usize {
        self.requests.outstanding()
    }

    /// The node that new requests go to, if any is serving.
    pub fn active(&self) -> Option<NodeId> {
        self.route.active().map(|link| self.links[link].node())
    }

    /// The node that would take over from the active one.
    pub fn standby(&self) -> Option<NodeId> {
        self.route.standby().map(|link| self.links[link].node())
    }

    /// The nodes that it may dial, best first. In a large cluster they are a few dozen of all.
    pub fn candidates(&self) -> impl Iterator<Item = NodeId> {
        self.route.candidates().map(|link| self.links[link].node())
    }

    /// Whether `node` owes it answers.
    pub fn awaits(&self, node: NodeId) -> bool {
        self.link_to(self.open, node).is_some_and(|link| link.unanswered() > 0)
    }

    /// The time between the send windows that `node` gives it, which is zero if it may send at once.
    pub fn period(&self, node: NodeId) -> Duration {
        self.link_to(self.open, node).map_or(Duration::ZERO, Link::period)
    }

    /// Whether it has dialled a node that has yet to greet it.
    pub fn is_connecting(&self) -> bool {
        self.open.iter().any(|link| self.links[link].is_greeting())
    }

    /// What was wrong with `node` when it was last tried.
    pub fn trouble(&self, node: NodeId) -> Option<Trouble> {
        self.link_to(self.links.all(), node)?.trouble()
    }

    /// Starts to fetch what any `advance` reads, beyond the gateway itself.
    #[inline]
    pub(crate) fn prefetch(&self) {
        self.open.iter().for_each(|id| cache::prefetch(&self.links[id]));
        self.route.prefetch();
        self.requests.prefetch_lists();
    }

    /// The same for what sending reads, once that has come.
    #[inline]
    pub(crate) fn prefetch_to_send(&self) {
        self.route.active().into_iter().for_each(|id| self.links[id].prefetch_outbox());
        self.requests.prefetch_queued();
    }

    pub(crate) fn requests(&self) -> &Requests<T> {
        &self.requests
    }

    fn link_to(&self, among: LinkSet, node: NodeId) -> Option<&Link> {
        self.links.find(among, node).map(|link| &self.links[link])
    }

    fn link_of(&self, connection: ConnectionId) -> Option<LinkId> {
        self.open.iter().find(|&link| self.links[link].connection() == Some(connection))
    }

    fn handle_end(&mut self, now: Moment, connection: ConnectionId, trouble: Trouble) {
        if let Some(link) = self.link_of(connection) {
            self.close(now, link, Some(trouble));
        }
    }

    fn watch_links(&mut self, now: Moment) {
        let trusted = self.route.active().filter(|&id| !self.links[id].is_in_doubt());
        for id in self.open.iter() {
            if let Err(trouble) = self.links[id].watch(now) {
                self.close(now, id, Some(trouble));
            }
        }
        if let Some(doubted) = trusted.filter(|&id| self.links[id].is_in_doubt()) {
            self.sound_out(now, self.usable.without(doubted));
        }
        while self.requests.is_clogged() {
            let worst = self.open.iter().max_by_key(|&id| self.links[id].unanswered());
            self.close(now, worst.expect("only open links hold attempts"), Some(Trouble::Stuck));
        }
    }

    /// Tests together all the nodes that could take over, or each dead one would cost a whole timeout of its own.
    fn sound_out(&mut self, now: Moment, spares: LinkSet) {
        spares.iter().for_each(|id| self.links[id].share_doubt(now));
    }

    fn shun_laggards(&mut self, now: Moment) {
        for id in self.open.iter() {
            let Some(sent) = self.links[id].lagging_ping(now) else { continue };
            let mut rivals = self.usable.without(id).iter();
            if rivals.any(|rival| self.links[rival].overtakes(now, sent)) {
                self.links[id].shun(now, &mut self.random);
            }
        }
    }

    fn manage_fallback(&mut self) {
        let (grid, near) = self.layout;
        if self.fallback == Fallback::Never || grid.routers == 0 {
            return;
        }
        let is_absent = |id: LinkId| {
            matches!(
                self.links[id].trouble(),
                Some(Trouble::Broken(_) | Trouble::Silent | Trouble::NotServing)
            )
        };
        let was_in_use = self.fallback == Fallback::InUse;
        if self.open.iter().any(|id| self.links[id].node().is_router() && self.links[id].is_usable()) {
            self.fallback = Fallback::Never;
        } else if self.route.candidates().all(is_absent) {
            self.fallback = Fallback::InUse;
        }
        if was_in_use != (self.fallback == Fallback::InUse) {
            self.set_layout(grid, near);
        }
    }

    /// The nodes to entrust requests to. A slow one is better than a suspected one, and that is better than none.
    fn usable_now(&self) -> LinkSet {
        let usable = self.open.filter(|id| self.links[id].is_usable());
        // A standby takes over early only once it has answered the ping that the doubt brought it.
        let is_leaving = self.route.active().is_some_and(|id| self.links[id].is_suspected());
        let is_unproven = |id: LinkId| is_leaving && self.links[id].is_in_doubt();
        let heard = usable.filter(|id| !self.links[id].is_suspected() && !is_unproven(id));
        let prompt = heard.filter(|id| !self.links[id].is_shunned());
        [prompt, heard].into_iter().find(|links| !links.is_empty()).unwrap_or(usable)
    }

    fn choose_nodes(&mut self, now: Moment) {
        let usable = self.usable_now();
        self.entrust(now, usable);

        let greeting = self.open.filter(|id| self.links[id].is_greeting());
        let was_active = self.route.active();
        self.route.choose(now, usable, greeting, &mut self.random);
        if self.route.active() != was_active {
            // What has waited for a failed node does not wait for a send window too.
            self.requests.end_rests();
            let has_failed = was_active.is_some_and(|id| !usable.contains(id));
            self.send_at = (has_failed && self.requests.has_queued()).then_some(now);
        }

        let wanted = self.route.wanted();
        for id in (self.open - wanted - greeting).iter() {
            if self.links[id].unanswered() == 0 {
                self.close(now, id, None);
            }
        }
        if now < self.dials_from() {
            return;
        }
        for id in (wanted - self.open).iter() {
            if self.open.len() < MAX_CANDIDATES
                && let Some(connection) = self.links[id].dial(now, self.cluster)
            {
                self.open = self.open.with(id);
                self.actions.push_back(Action::Connect(connection));
            }
        }
    }

    /// Repeats what waits only for other nodes than the `usable` ones, unless their silence may yet end.
    fn entrust(&mut self, now: Moment, usable: LinkSet) {
        let silent = self.open.filter(|id| self.links[id].is_suspected() && self.links[id].unanswered() > 0);
        // One that has spoken again may only have said that it does not serve.
        let has_woken_unfit = !(self.repeats.awaited() - silent - usable).is_empty();
        self.repeats.watch(now, self.open, silent);
        let has_lost_node = !(self.usable - usable).is_empty();
        if self.repeats.take_due(now) || has_lost_node || has_woken_unfit {
            self.requests.repeat_unless_sent_to(usable | self.repeats.awaited());
        }
        if has_lost_node {
            self.take_leisure(now);
        }
        self.usable = usable;
    }

    fn take_leisure(&mut self, now: Moment) {
        if now >= self.at_leisure_until && self.requests.outstanding() > 0 {
            self.at_leisure_until = now + self.random.random_range(LEISURE);
        }
    }

    fn dials_from(&self) -> Moment {
        self.route.active().map_or(Moment::default(), |_| self.at_leisure_until)
    }

    fn send_in_window(&mut self, now: Moment) {
        let Some(active) = self.route.active() else { return };
        if !self.requests.has_queued() {
            self.send_at.take_if(|&mut send_at| send_at <= now);
            return;
        }
        if now < *self.send_at.get_or_insert_with(|| self.links[active].next_send_window(now)) {
            return;
        }
        self.route.note_use();
        let mut standby = self.route.standby().filter(|&id| self.links[id].has_space());
        let is_busy = self.requests.queued() >= BUSY_BATCH && !self.links[active].period().is_zero();
        while self.links[active].has_space() {
            let Some((id, tag, request)) = self.requests.next_attempt(now, active, standby) else {
                self.send_at = is_busy.then(|| self.links[active].next_send_window(Moment(now.0 + 1)));
                return;
            };
            self.links[id].send(now, tag, &request);
            standby.take_if(|standby| *standby == id && !self.links[id].has_space());
        }
    }

    fn close(&mut self, now: Moment, id: LinkId, trouble: Option<Trouble>) {
        if trouble.is_some() {
            self.take_leisure(now);
        }
        let link = &mut self.links[id];
        self.open = self.open.without(id);
        self.usable = self.usable.without(id);
        if link.unanswered() > 0 {
            self.requests.lose_attempts_on(id);
            self.requests.repeat_unless_sent_to(self.usable);
        }
        self.actions.push_back(Action::Close(link.close(now, trouble, &mut self.random)));
    }
}
