//! Sending each request to a replica of its shard, and sending it again when that replica fails.
//!
//! Nothing here is needed for safety (Rule 13). The ledger remembers request IDs, so a request may be sent to any
//! replica at any time. What the router must get right is what it reports: a refusal only if *every* attempt was refused.
//!
//! Shards share nothing in the router, so one that is slow or down delays only its own requests. Each has a `route`,
//! which queues `batch`es and chooses among one `target` for each of the shard's replicas.

mod batch;
mod route;
mod target;

use std::time::Duration;

use protocol::clock::{VOTERS, Vote, median_time};
use protocol::transport::session::{DialId, SessionHeader};
use protocol::{AwakeClock, Node, Now, Timing, batch_cost, sequencer_limit};
use serde::{Deserialize, Serialize};
use types::{
    Answer, Class, Digest, Grid, Malformed, Moment, NodeId, Outcome, ReplicaId, Request, Schedule, Settings,
    ShardId, ShardMap, Ticket, Tuning, UnixTime,
};

use self::batch::Ended;
use self::route::Route;

/// What a router is told once, at its start.
#[derive(Clone, Debug)]
pub struct ForwarderConfig {
    /// The cluster's shape.
    pub grid: Grid,
    /// The process that the router runs in: a node, or a router of its own.
    pub me: NodeId,
    /// What all processes share.
    pub settings: Settings,
    /// Its own choices.
    pub tuning: Tuning,
    /// How many bytes of answers can wait in the socket before the kernel drops one.
    pub receive_buffer_bytes: usize,
    /// It must be fresh for each process.
    pub seed: u64,
}

impl From<&protocol::Config> for ForwarderConfig {
    fn from(config: &protocol::Config) -> Self {
        let &protocol::Config { grid, me, settings, tuning, receive_buffer_bytes, seed, .. } = config;
        Self { grid, me, settings, tuning, receive_buffer_bytes, seed: !seed }
    }
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwarderCounters {
    /// Answers with a position.
    pub decided: u64,
    /// Requests that were refused.
    pub refused: u64,
    /// Requests whose fate the router could not learn.
    pub unknown: u64,
    /// Requests that it sent again, because a replica failed or refused them.
    pub resent: u64,
    /// Sessions with replicas that it gave up.
    pub sessions_lost: u64,
}

/// How a router's forwarding is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwarderStatus {
    /// The shards for which it has no serving replica just now.
    pub unreachable_shards: Vec<ShardId>,
    /// Totals since the process started.
    pub counters: ForwarderCounters,
}

/// What all routes share.
struct Context {
    config: ForwarderConfig,
    timing: Timing,
    /// Every timeout counts in time for which the process was running.
    awake: Moment,
    /// The most that one batch may cost, and the most that one shard may have unanswered.
    batch_cost: usize,
    route_limit: usize,
    /// Whether the replica in this process needs frequent readings of other slot clocks.
    is_setting_clock: bool,
    dials: u64,
    attempts: u64,
    counters: ForwarderCounters,
    ended: Vec<Ended>,
}

impl Context {
    fn since(&self, earlier: Moment) -> Duration {
        self.awake - earlier
    }

    fn next_dial(&mut self) -> DialId {
        self.dials += 1;
        DialId(Digest(self.config.seed).then(&self.dials.to_le_bytes()).0)
    }

    fn next_attempt(&mut self) -> u64 {
        self.attempts += 1;
        self.attempts
    }
}

/// The half of a router that faces the shards. It does no I/O.
pub struct Forwarder {
    cx: Context,
    clock: AwakeClock,
    /// Only where slots begin matters to a router, not their numbers.
    schedule: Schedule,
    /// Replicas tell it, as it holds a secret that is in no file of the router's.
    shard_map: Option<ShardMap>,
    routes: Vec<Route>,
    refused: Vec<(Ticket, Outcome)>,
    /// Where the search for the next datagram goes on.
    next_to_poll: usize,
    next_tick: Moment,
    /// Older IDs are refused here. It stays zero unless the retry window is enforced.
    oldest_id_millis: u64,
}

impl Forwarder {
    /// A router with no sessions yet. It dials every replica at once.
    pub fn new(config: ForwarderConfig, now: Now) -> Self {
        let (settings, tuning) = (&config.settings, &config.tuning);
        let timing = Timing::new(settings, tuning);
        let mut cx = Context {
            timing,
            awake: Moment(0),
            batch_cost: batch_cost(settings),
            route_limit: sequencer_limit(settings, tuning),
            is_setting_clock: false,
            dials: 0,
            attempts: 0,
            counters: ForwarderCounters::default(),
            ended: Vec::new(),
            config,
        };
        Self {
            routes: cx.config.grid.shard_ids().map(|shard| Route::new(&mut cx, shard)).collect(),
            clock: AwakeClock::new(now.monotonic),
            schedule: Schedule::new(timing.slot, 0),
            shard_map: None,
            refused: Vec::new(),
            next_to_poll: 0,
            next_tick: now.monotonic,
            oldest_id_millis: 0,
            cx,
        }
    }

    /// Learns that replica sets have been added or removed. A removed replica is used until its shard has left it out.
    pub fn set_replicas(&mut self, replicas: u8) {
        self.cx.config.grid.replicas = replicas;
        self.routes.iter_mut().for_each(|route| route.add_targets(&mut self.cx));
    }

    /// Changes the size of the largest datagram for a node, whose network path has been found or has changed.
    pub fn set_datagram_bytes(&mut self, node: NodeId, bytes: usize) {
        let (route, replica) = self.route_to(node);
        route.set_datagram_bytes(replica, bytes);
    }

    fn route_to(&mut self, node: NodeId) -> (&mut Route, ReplicaId) {
        let grid = self.cx.config.grid;
        (&mut self.routes[grid.shard_of(node).index()], grid.replica_of(node))
    }

    /// Which shard has each account, once a replica has said.
    pub fn shard_map(&self) -> Option<ShardMap> {
        self.shard_map
    }

    /// Takes a request for `shard`. Its ticket comes back exactly once, from [`poll_answers`](Self::poll_answers).
    #[inline]
    pub fn handle_request(&mut self, shard: ShardId, ticket: Ticket, request: Request<'_>) {
        if request.id.millis() < self.oldest_id_millis && !request.kind.is_read() {
            return self.refused.push((ticket, Outcome::TOO_OLD));
        }
        if let Err(refusal) = self.routes[shard.index()].accept(&self.cx, ticket, request) {
            self.refused.push((ticket, refusal));
        }
    }

    /// Takes a datagram from a replica.
    pub fn handle_datagram(
        &mut self,
        now: Now,
        from: NodeId,
        datagram: (&SessionHeader, &[u8]),
    ) -> Result<(), Malformed> {
        self.observe(now);
        let grid = self.cx.config.grid;
        let route = &mut self.routes[grid.shard_of(from).index()];
        let verdict = route.handle_datagram(&mut self.cx, now, grid.replica_of(from), datagram);
        self.shard_map =
            self.shard_map.or_else(|| route.shard_map().filter(|map| map.shards() == grid.shards));
        verdict
    }

    /// Does what is due. Returns when to be called again at the latest.
    ///
    /// Requests leave once a slot, just early enough to reach the replicas before these close it. So each session has one
    /// datagram in a slot. The price is that a datagram which is a little late waits for the next slot.
    pub fn advance(&mut self, now: Now) -> Moment {
        self.observe(now);
        let is_tick = now.monotonic >= self.next_tick;
        if is_tick {
            let time = median_time(self.slot_clocks().map(|vote| vote.reading), now.monotonic);
            self.next_tick =
                now.monotonic + self.time_to_next_tick(time.unwrap_or(UnixTime(now.monotonic.0)));
            if self.cx.config.me.is_router() {
                self.note_ledger_time(time);
            }
        }
        for route in &mut self.routes {
            route.advance(&mut self.cx, is_tick);
        }
        self.next_to_poll = 0;
        self.next_tick
    }

    /// A shard forgets IDs only when its memory is full (Rule 12). Enforcing the window makes a quiet cluster, such as
    /// one for development, refuse the same IDs as a busy one. The refusal has no effect, so a wrong time here is safe.
    fn note_ledger_time(&mut self, time: Option<UnixTime>) {
        if let Some(time) = time.filter(|_| self.cx.config.tuning.enforce_retry_window) {
            self.oldest_id_millis = time.millis().saturating_sub(self.cx.config.settings.retry_window_millis);
        }
    }

    fn time_to_next_tick(&self, time: UnixTime) -> Duration {
        let Timing { slot, close_lead, send_lead, .. } = self.cx.timing;
        let delay = self.routes.iter().filter_map(Route::delay).max().unwrap_or_default();
        let ahead = time + close_lead + send_lead + delay;
        let rest = self.schedule.end_of(self.schedule.slot_at(ahead)) - ahead;
        // The estimate of the time moves a little, so a tick may find itself just short of the boundary that it is for.
        if rest < slot / 4 { rest + slot } else { rest }
    }

    fn observe(&mut self, now: Now) {
        let was_paused = self.clock.observe(now.monotonic, &self.cx.timing);
        self.cx.awake = self.clock.awake();
        if was_paused {
            self.routes.iter_mut().for_each(|route| route.listen_afresh(&self.cx));
        }
    }

    /// Hands the replica in this process its shard's requests, which take no extra hop and wait for no tick.
    pub fn submit_to(&mut self, now: Now, replica: &mut Node) {
        let (route, me) = (&mut self.routes[replica.shard().index()], replica.id());
        route.submit_locally(&mut self.cx, me, |batch| replica.submit(now, batch));
    }

    /// Takes the replies and the view of the replica in this process.
    pub fn collect_from(&mut self, replica: &mut Node) {
        let (route, me, view) = (&mut self.routes[replica.shard().index()], replica.id(), replica.view());
        while let Some((attempt, reply)) = replica.poll_reply() {
            route.handle_reply(&mut self.cx, me, attempt, reply);
        }
        route.handle_view(me, view);
        let closed = replica.configuration().zip(replica.last_closed_slot());
        self.note_ledger_time(closed.map(|(configuration, slot)| configuration.schedule().time_of(slot)));
        self.cx.is_setting_clock = replica.is_setting_clock();
        self.shard_map = self.shard_map.or(view.shard_map);
    }

    /// The slot clocks of the first few members that it hears, in the [order](Grid::rank_of) that all processes share. If
    /// it hears no member, that of the first node.
    pub fn slot_clocks(&self) -> impl Iterator<Item = Vote> {
        let heard = || self.routes.iter().flat_map(|route| route.slot_clocks(&self.cx));
        let mut members = heard().filter(|vote| vote.is_member).take(VOTERS).peekable();
        let first = if members.peek().is_none() { heard().next() } else { None };
        members.chain(first)
    }

    /// Replaces `out` with the next datagram to send, and says where to.
    pub fn poll_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        while let Some(route) = self.routes.get_mut(self.next_to_poll) {
            if let Some(to) = route.poll_datagram(now, out) {
                return Some(to);
            }
            self.next_to_poll += 1;
        }
        None
    }

    /// Hands over every answer that is ready.
    pub fn poll_answers(&mut self, mut sink: impl FnMut(Ticket, Answer<'_>)) {
        let counters = &mut self.cx.counters;
        let mut give = |ticket, answer: Answer<'_>| {
            match answer.outcome.class() {
                Class::Decided => counters.decided += 1,
                Class::Refused => counters.refused += 1,
                Class::Unknown => counters.unknown += 1,
            }
            sink(ticket, answer);
        };
        self.cx.ended.drain(..).for_each(|ended| ended.answer(&mut give));
        self.refused.drain(..).for_each(|(ticket, outcome)| give(ticket, Answer::undecided(outcome)));
    }

    /// Whether it can get requests decided for some shard.
    pub fn reaches_a_shard(&self) -> bool {
        self.shard_map.is_some() && self.routes.iter().any(|route| !route.is_unavailable(&self.cx))
    }

    /// Whether it has a serving replica for every shard just now.
    pub fn reaches_every_shard(&self) -> bool {
        self.routes.iter().all(|route| route.choice(&self.cx).is_some())
    }

    /// Whether every request that it took has ended.
    pub fn is_idle(&self) -> bool {
        self.routes.iter().all(Route::is_idle)
    }

    /// How it is doing.
    pub fn status(&self) -> ForwarderStatus {
        let unreachable = self.routes.iter().filter(|route| route.choice(&self.cx).is_none());
        ForwarderStatus {
            unreachable_shards: unreachable.map(Route::shard).collect(),
            counters: self.cx.counters,
        }
    }
}
