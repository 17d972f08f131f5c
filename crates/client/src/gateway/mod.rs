//! One gateway's decisions, with no I/O: time is an argument, and connections are runs of bytes.
//!
//! Sending a request twice is always safe, because the ledger remembers its ID. So the gateway can afford to
//! be quick to doubt a node: it repeats what is unanswered on its standby, and takes whichever decided answer
//! comes first. What it must never do is call a request refused while any attempt may have landed.
//!
//! The work has three parts: `link` judges one node (with `lag`), `route` chooses the nodes to be connected to, and
//! `requests` follows each request through its attempts.

mod backoff;
mod lag;
mod link;
mod requests;
mod route;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Answer, ClusterId, Grid, Moment, NodeId, NodeSet, Outcome, Request, RequestId, UnixTime};

use self::link::Link;
use self::requests::Requests;
use self::route::Route;
use crate::{Completion, Trouble};

const NEVER: Moment = Moment(u64::MAX);
/// After a node has failed it, a busy gateway that is still served waits this long before it dials any. Thousands
/// lose a node together, and their handshakes would compete with the backlog that the survivors have just been given.
const LEISURE: Range<Duration> = Duration::from_millis(150)..Duration::from_millis(900);

/// What a gateway's owner may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// Chooses the home node and the standby. Gateways numbered from 0 spread evenly over all nodes.
    pub number: u32,
    /// With this many requests unfinished, more are refused as `overloaded`.
    pub max_outstanding: usize,
    /// How long a node may be silent, or keep taking over each ping, before its requests are repeated elsewhere.
    pub patience: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { number: 0, max_outstanding: 65_536, patience: Duration::from_millis(60) }
    }
}

/// Names one connection. A gateway has at most one to each node, and ignores news of earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// Where it leads.
    pub node: NodeId,
    /// Counts the gateway's connections to that node.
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

/// One gateway. `T` is the caller's token, which comes back with each request's end.
///
/// After any `submit` or `handle_*`, and at [`Gateway::next_deadline`], call [`Gateway::advance`], and then
/// drain `poll_action`, `poll_output` and `poll_completion`.
#[derive(Debug)]
pub struct Gateway<T> {
    cluster: ClusterId,
    options: Options,
    /// By node, for the largest grid so far.
    links: Vec<Link>,
    /// The nodes whose links are open.
    open: NodeSet,
    /// The nodes that requests were last entrusted to.
    usable: NodeSet,
    route: Route,
    requests: Requests<T>,
    /// The turn that the queued requests wait for.
    send_at: Option<Moment>,
    /// Until then it dials only if no node serves it.
    at_leisure_until: Moment,
    actions: VecDeque<Action>,
    random: Xoshiro256PlusPlus,
}

impl<T> Gateway<T> {
    /// A gateway with no connections yet. IDs are drawn from `seed`, so no two gateways may share one.
    pub fn new(cluster: ClusterId, grid: Grid, options: Options, seed: u64) -> Self {
        Self {
            cluster,
            options,
            links: grid.nodes().iter().map(|node| Link::new(node, options.patience)).collect(),
            open: NodeSet::EMPTY,
            usable: NodeSet::EMPTY,
            route: Route::new(grid, options.number),
            requests: Requests::new(options.max_outstanding),
            send_at: None,
            at_leisure_until: Moment::default(),
            actions: VecDeque::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Learns that a replica has been added or removed. It moves to its new home as it would after a failure.
    pub fn set_grid(&mut self, grid: Grid) {
        let new = grid.nodes().iter().skip(self.links.len());
        self.links.extend(new.map(|node| Link::new(node, self.options.patience)));
        self.route = Route::new(grid, self.options.number);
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

    /// Whether requests are waiting for the gateway's turn. Another `submit` then needs no `advance` before
    /// that turn, unless its deadline comes sooner.
    pub fn awaits_send_window(&self) -> bool {
        self.send_at.is_some()
    }

    /// Takes the next bytes that arrived on a connection.
    pub fn handle_bytes(&mut self, now: Moment, connection: ConnectionId, bytes: &[u8]) {
        let node = connection.node;
        let link = &mut self.links[node.index()];
        if link.connection() != Some(connection) {
            return;
        }
        let requests = &mut self.requests;
        let heard = link.receive(now, bytes, |tag, answer| requests.handle_answer(now, node, tag, answer));
        if let Err(trouble) = heard {
            self.close(now, node, Some(trouble));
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
        self.shun_laggards(now);
        self.choose_nodes(now);
        self.send_in_window(now);
    }

    /// The next connection to open or drop.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Offers each connection's unsent bytes to `write`, which returns how many it took.
    pub fn poll_output(&mut self, mut write: impl FnMut(ConnectionId, &[u8]) -> usize) {
        for node in self.open.iter() {
            self.links[node.index()].offer_output(&mut write);
        }
    }

    /// The next request that has ended.
    pub fn poll_completion(&mut self) -> Option<Completion<T>> {
        self.requests.poll_completion()
    }

    /// When to call `advance` if nothing happens before. Ask after `poll_output`, which makes room to send.
    pub fn next_deadline(&self) -> Moment {
        let can_send = self.route.active().is_some_and(|node| self.links[node.index()].has_room());
        let due = |node: NodeId| self.links[node.index()].next_deadline();
        (self.open.iter().map(due))
            .chain((self.route.wanted() - self.open).iter().map(|node| due(node).max(self.dials_from())))
            .chain(self.send_at.filter(|_| can_send))
            .fold(self.requests.next_deadline().min(self.route.next_deadline()), Moment::min)
    }

    /// How many requests have been submitted and have not yet come out of `poll_completion`.
    pub fn outstanding(&self) -> usize {
        self.requests.outstanding()
    }

    /// The node that new requests go to, if any is serving.
    pub fn active(&self) -> Option<NodeId> {
        self.route.active()
    }

    /// The node that would take over from the active one.
    pub fn standby(&self) -> Option<NodeId> {
        self.route.standby()
    }

    /// The nodes that owe it answers.
    pub fn awaited(&self) -> NodeSet {
        self.open.filter(|node| self.links[node.index()].unanswered() > 0)
    }

    /// The time between the turns that `node` gives it, which is zero if it may send at once.
    pub fn period(&self, node: NodeId) -> Duration {
        self.links[node.index()].period()
    }

    /// Whether it has dialled a node that has yet to greet it.
    pub fn is_connecting(&self) -> bool {
        self.links.iter().any(Link::is_greeting)
    }

    /// What was wrong with `node` when it was last tried.
    pub fn trouble(&self, node: NodeId) -> Option<Trouble> {
        self.links[node.index()].trouble()
    }

    fn handle_end(&mut self, now: Moment, connection: ConnectionId, trouble: Trouble) {
        if self.links[connection.node.index()].connection() == Some(connection) {
            self.close(now, connection.node, Some(trouble));
        }
    }

    fn watch_links(&mut self, now: Moment) {
        let trusted = self.route.active().filter(|node| !self.links[node.index()].is_in_doubt());
        for node in self.open.iter() {
            if let Err(trouble) = self.links[node.index()].watch(now) {
                self.close(now, node, Some(trouble));
            }
        }
        if let Some(doubted) = trusted.filter(|node| self.links[node.index()].is_in_doubt()) {
            self.sound_out(now, self.usable.without(doubted));
        }
        while self.requests.is_clogged() {
            let worst = self.open.iter().max_by_key(|node| self.links[node.index()].unanswered());
            self.close(now, worst.expect("only open links hold attempts"), Some(Trouble::Stuck));
        }
    }

    /// Tests together all the nodes that could take over, or each dead one would cost a whole patience in its turn.
    fn sound_out(&mut self, now: Moment, spares: NodeSet) {
        if spares.len() > 1 {
            spares.iter().for_each(|node| self.links[node.index()].share_doubt(now));
        }
    }

    fn shun_laggards(&mut self, now: Moment) {
        for node in self.open.iter() {
            let Some(sent) = self.links[node.index()].lagging_ping(now) else { continue };
            let mut rivals = self.usable.without(node).iter();
            if rivals.any(|rival| self.links[rival.index()].overtakes(now, sent)) {
                self.links[node.index()].shun(now, &mut self.random);
            }
        }
    }

    /// The nodes to entrust requests to. A slow one is better than none.
    fn usable_now(&self) -> NodeSet {
        let usable = self.open.filter(|node| self.links[node.index()].is_usable());
        let prompt = usable.filter(|node| !self.links[node.index()].is_shunned());
        if prompt.is_empty() { usable } else { prompt }
    }

    fn choose_nodes(&mut self, now: Moment) {
        let usable = self.usable_now();
        if !(self.usable - usable).is_empty() {
            self.requests.repeat_unless_sent_to(usable);
            self.take_leisure(now);
        }
        self.usable = usable;

        let greeting = self.open.filter(|node| self.links[node.index()].is_greeting());
        let was_active = self.route.active();
        self.route.choose(now, usable, greeting, &mut self.random);
        if self.route.active() != was_active {
            self.send_at = None;
            self.requests.end_rests();
        }

        let wanted = self.route.wanted();
        for node in (self.open - wanted - greeting).iter() {
            if self.links[node.index()].unanswered() == 0 {
                self.close(now, node, None);
            }
        }
        if now < self.dials_from() {
            return;
        }
        for node in (wanted - self.open).iter() {
            if let Some(connection) = self.links[node.index()].dial(now, self.cluster) {
                self.open = self.open.with(node);
                self.actions.push_back(Action::Connect(connection));
            }
        }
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
        let Some(node) = self.route.active().filter(|_| self.requests.has_queued()) else { return };
        let link = &mut self.links[node.index()];
        if now < *self.send_at.get_or_insert_with(|| link.next_send_window(now)) {
            return;
        }
        while link.has_room() {
            let Some((tag, request)) = self.requests.next_attempt(node) else {
                self.send_at = None;
                return;
            };
            link.send(now, tag, &request);
        }
    }

    fn close(&mut self, now: Moment, node: NodeId, trouble: Option<Trouble>) {
        if trouble.is_some() {
            self.take_leisure(now);
        }
        let link = &mut self.links[node.index()];
        self.open = self.open.without(node);
        self.usable = self.usable.without(node);
        if link.unanswered() > 0 {
            self.requests.lose_attempts_on(node);
            self.requests.repeat_unless_sent_to(self.usable);
        }
        self.actions.push_back(Action::Close(link.close(now, trouble, &mut self.random)));
    }
}
