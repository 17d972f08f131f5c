//! Sending each request to a replica of its shard, and sending it again when that replica fails.
//!
//! Nothing here is needed for safety (Rule 13). The ledger remembers request IDs, so a request may be sent to any
//! replica at any time. What the router must get right is what it reports: a refusal only if *every* attempt was refused.
//!
//! Shards share nothing in the router, so one that is slow or down delays only its own requests. Each has a `route`,
//! which queues `batch`es and chooses among one `target` for each of the shard's replicas.
//!
//! The work in a slot does not depend on how many shards there are. Only the *active* routes are visited: those with
//! requests or open questions, and those to the few nodes whose clocks the process follows. An entry point, which gateways
//! use, opens every route at its start, so that no request waits for a handshake. It then checks them in turn, at a fixed
//! rate. A node behind routers of their own opens a route only when it has a use for it.

mod batch;
mod route;
mod splits;
mod target;
mod turns;

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::clock::{CANDIDATES, PACERS, Vote, median_time, pacer_shards, pacer_shards_of_router};
use protocol::transport::SplitNews;
use protocol::transport::session::{DialId, SessionHeader};
use protocol::transport::{SessionPace, batches_for_a_replica};
use protocol::{AwakeClock, Node, Now, Timing, batch_cost, sequencer_limit};
use serde::{Deserialize, Serialize};
use types::{
    Class, Digest, Epoch, Grid, Malformed, Moment, NodeId, NodeSet, Outcome, Request, Schedule, Settings,
    ShardId, ShardMap, ShardSet, Ticket, TopSenders, Tuning, UnixTime,
};

use self::batch::Pending;
use self::route::Route;
use self::turns::Turns;
use crate::id_share::Crowd;
use crate::{Bundle, Parcel, Verdict};

/// A router asks about so many of the replicas that do not serve in a slot, however many there are.
const QUESTIONS_IN_A_SLOT: u32 = 2;
/// If more replicas than this are late together, the cause is no chance loss but a lost zone or an overload. Insisting would add to it.
const MOST_TO_INSIST_ON: usize = 32;

/// What a router is told once, at its start.
#[derive(Clone, Debug)]
pub struct ForwarderConfig {
    /// The cluster's shape.
    pub grid: Grid,
    /// The process that the router runs in: a node, or a router of its own.
    pub me: NodeId,
    /// As in [`protocol::Config`].
    pub own_site: NodeSet,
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
        let &protocol::Config { grid, me, own_site, settings, tuning, receive_buffer_bytes, seed, .. } =
            config;
        Self { grid, me, own_site, settings, tuning, receive_buffer_bytes, seed: !seed }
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
    /// Requests that it sent again, because a replica failed or refused them, or a split had moved their accounts.
    pub resent: u64,
    /// Sessions with replicas that it gave up.
    pub sessions_lost: u64,
}

/// How a router's forwarding is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwarderStatus {
    /// The shards for which it has no serving replica just now. Unless it is an entry point, it knows that of only a few.
    pub unreachable_shards: Vec<ShardId>,
    /// The replicas that are members as far as it knows, and that it does not reach.
    #[serde(with = "types::node_list")]
    pub unheard_replicas: NodeSet,
    /// Totals since the process started.
    pub counters: ForwarderCounters,
}

impl ForwarderStatus {
    /// Adds the [counts of answers](crate::Shared::outcomes), which only the I/O threads look at.
    #[must_use]
    pub fn with_outcomes(mut self, outcomes: &[u64]) -> Self {
        for (outcome, count) in (0..=u8::MAX).map(Outcome).zip(outcomes) {
            *match outcome.class() {
                Class::Decided => &mut self.counters.decided,
                Class::Refused => &mut self.counters.refused,
                Class::Unknown if outcome == Outcome::IN_TRANSIT => continue,
                Class::Unknown => &mut self.counters.unknown,
            } += count;
        }
        self
    }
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
    /// How far its slot clock had come at the last tick or since, if it is a member. Pacers that are far behind go there.
    time_for_pacers: Option<UnixTime>,
    /// Whether that replica is no member. Its gateways have then been sent elsewhere, and most have repeated their requests there.
    is_deserted: bool,
    /// The shards whose routes are active, in the order of their turns.
    active: Vec<ShardId>,
    turns: Turns,
    /// How long one replica takes to hear every router once, within its budget.
    round_of_routers: Duration,
    pace: SessionPace,
    /// How many replicas were late or did not serve at the last tick.
    open_questions: u32,
    /// How many of them it has yet to give up.
    newly_late: usize,
    /// The largest UDP payload that reaches each process, where that is known.
    datagram_bytes: BTreeMap<NodeId, usize>,
    new_crowds: BTreeMap<ShardId, Option<Crowd>>,
    /// The least latencies that have changed since they were last taken.
    new_least_latencies: BTreeMap<ShardId, Duration>,
    /// What has been heard of splits, and from which shard, until the forwarder has taken it up.
    split_news: BTreeMap<ShardId, SplitNews>,
    /// Likewise the requests that a route has handed back, as they may be another's.
    strays: Vec<(ShardId, Pending)>,
    /// Whether a split has ever been heard of. Until then no result can be `moved`.
    knows_of_splits: bool,
    dials: u64,
    attempts: u64,
    counters: ForwarderCounters,
    verdicts: Bundle<Verdict>,
}

impl Context {
    fn since(&self, earlier: Moment) -> Duration {
        self.awake - earlier
    }

    /// How long it takes to ask each replica that is late or does not serve.
    fn round_of_questions(&self) -> Duration {
        self.timing.slot * (self.open_questions / QUESTIONS_IN_A_SLOT)
    }

    fn ping_again(&self) -> Duration {
        self.timing.ping_again.max(self.round_of_questions()).max(self.round_of_routers * 2)
    }

    /// All routers together then take an eighth of a replica's budget.
    fn idle_ping(&self) -> Duration {
        self.timing.ping.max(self.round_of_routers * 8)
    }

    fn between_probes(&self) -> Duration {
        self.idle_ping().max(self.round_of_questions())
    }

    /// A replica that is busy with many routers is not silent.
    fn no_reply(&self) -> Duration {
        self.timing.no_reply.max(self.round_of_routers * 2)
    }

    /// A replica that is late for one router is most often late for all, and must be able to hear them all out.
    fn may_insist(&self) -> bool {
        let for_all = self.round_of_routers * (self.config.tuning.loss_bound + 1);
        self.newly_late <= MOST_TO_INSIST_ON && for_all <= self.timing.no_reply / 2
    }

    fn note_splits(&mut self, from: ShardId, news: SplitNews) {
        self.knows_of_splits = true;
        if self.split_news.get(&from).is_none_or(|waiting| waiting.epoch <= news.epoch) {
            self.split_news.insert(from, news);
        }
    }

    fn next_dial(&mut self) -> DialId {
        self.dials += 1;
        DialId(Digest(self.config.seed).then(&self.dials.to_le_bytes()).0)
    }

    fn refuse(&mut self, parcel: Parcel, outcome: Outcome) {
        self.verdicts.push(Verdict::undecided(parcel.ticket, parcel.count, outcome), &[]);
    }

    fn next_attempt(&mut self) -> u64 {
        self.attempts += 1;
        self.attempts
    }
}

fn round_of_routers(ForwarderConfig { grid, settings, tuning, .. }: &ForwarderConfig) -> Duration {
    let routers = grid.routers_of_a_replica() as u32 * u32::from(grid.replicas);
    settings.slot() * routers / batches_for_a_replica(tuning).into()
}

/// The half of a router that faces the shards. It does no I/O.
pub struct Forwarder {
    cx: Context,
    clock: AwakeClock,
    /// Only where slots begin matters to a router, not their numbers.
    schedule: Schedule,
    /// Replicas tell it, as it holds a secret that is in no file of the router's.
    shard_map: Option<ShardMap>,
    /// By shard. Beyond the first shards, some may be to shards that do not [exist](Route::exists).
    routes: Vec<Route>,
    /// The shard of the replica that this process has, or last had.
    own_shard: ShardId,
    /// Where it looks for the clocks that it follows.
    pacer_shards: Vec<ShardId>,
    /// The routes that have had news. Between ticks no other is visited.
    stirred: ShardSet,
    /// Those that have been visited since they were last asked for datagrams.
    may_send: ShardSet,
    /// The epoch of each shard's newest news of splits, and the child that it was preparing then.
    news_epochs: BTreeMap<ShardId, Epoch>,
    unborn: BTreeMap<ShardId, ShardId>,
    /// Where among the active routes the search for the next datagram goes on.
    next_to_poll: usize,
    /// The route that is checked next, and when.
    next_check: (usize, Moment),
    /// The longest round trip of the routes that have been checked since the first one was.
    round_trip: Duration,
    /// Whether it is an entry point that has yet to hear from some shard, and has not long tried in vain.
    is_starting: bool,
    /// The fewest shards that it has lacked while it started, and since when.
    fewest_lacking: (usize, Moment),
    next_tick: Moment,
    /// As of the last tick.
    ledger_millis: u64,
    /// What the replica in this process has said since then.
    own_ledger_time: Option<UnixTime>,
}

impl Forwarder {
    /// A router with no sessions yet. An entry point dials every replica at once.
    pub fn new(config: ForwarderConfig, now: Now) -> Self {
        let (settings, tuning) = (&config.settings, &config.tuning);
        let timing = Timing::new(settings, tuning);
        let mut cx = Context {
            timing,
            awake: Moment(0),
            batch_cost: batch_cost(settings),
            route_limit: sequencer_limit(settings, tuning),
            is_setting_clock: false,
            time_for_pacers: None,
            is_deserted: false,
            active: Vec::new(),
            turns: Turns::new(settings.shards, tuning.shards_per_slot),
            round_of_routers: round_of_routers(&config),
            pace: SessionPace::new(config.grid, tuning, &timing),
            open_questions: 0,
            newly_late: 0,
            datagram_bytes: BTreeMap::new(),
            new_crowds: BTreeMap::new(),
            new_least_latencies: BTreeMap::new(),
            split_news: BTreeMap::new(),
            strays: Vec::new(),
            knows_of_splits: false,
            dials: 0,
            attempts: 0,
            counters: ForwarderCounters::default(),
            verdicts: Bundle::default(),
            config,
        };
        let ForwarderConfig { grid, me, .. } = cx.config;
        let mut forwarder = Self {
            routes: grid.first_shards().map(|shard| Route::new(&mut cx, shard)).collect(),
            own_shard: grid.home_member(me).map(|home| home.shard).unwrap_or_default(),
            pacer_shards: Vec::new(),
            stirred: ShardSet::EMPTY,
            may_send: ShardSet::EMPTY,
            clock: AwakeClock::new(now.monotonic),
            schedule: Schedule::new(timing.slot, 0),
            shard_map: None,
            news_epochs: BTreeMap::new(),
            unborn: BTreeMap::new(),
            next_to_poll: 0,
            next_check: (0, cx.awake),
            round_trip: Duration::ZERO,
            is_starting: grid.is_entry_point(me),
            fewest_lacking: (usize::MAX, Moment(0)),
            next_tick: now.monotonic,
            ledger_millis: 0,
            own_ledger_time: None,
            cx,
        };
        forwarder.find_pacer_shards();
        forwarder.open_first_routes();
        forwarder
    }

    /// Handshakes follow this order, so an entry point begins with its pacers, and then each with another pool.
    fn open_first_routes(&mut self) {
        let ForwarderConfig { grid, me, .. } = self.cx.config;
        let first = me.0 % grid.shards.div_ceil(Grid::POOL_SHARDS) * Grid::POOL_SHARDS;
        let all = grid.first_shards().cycle().skip(first.into()).take(grid.shards.into());
        if grid.is_entry_point(me) {
            self.choose_clock_sources();
            all.for_each(|shard| self.routes[shard.index()].activate(&mut self.cx));
        } else if me.is_node() {
            self.routes[self.own_shard.index()].activate(&mut self.cx);
        }
    }

    /// Learns that processes have been added or removed. A removed replica is used until its shard has left it out.
    pub fn set_grid(&mut self, grid: Grid) {
        self.cx.config.grid = grid;
        self.cx.round_of_routers = round_of_routers(&self.cx.config);
        self.cx.pace = SessionPace::new(grid, &self.cx.config.tuning, &self.cx.timing);
        for route in &mut self.routes {
            route.update_targets(&mut self.cx);
            route.check(&mut self.cx);
        }
        self.find_pacer_shards();
    }

    /// Changes the size of the largest datagram for a node, whose network path has been found or has changed.
    pub fn set_datagram_bytes(&mut self, node: NodeId, bytes: usize) {
        self.cx.datagram_bytes.insert(node, bytes);
    }

    /// Which shard has each account, once a replica has said.
    pub fn shard_map(&self) -> Option<ShardMap> {
        self.shard_map.clone()
    }

    pub(crate) fn known_shards(&self) -> usize {
        usize::from(self.cx.config.grid.shards) + self.shard_map.as_ref().map_or(0, |map| map.splits().len())
    }

    /// How much space the shards have for new IDs, where that has changed since the last call.
    pub(crate) fn take_crowds(&mut self) -> BTreeMap<ShardId, Option<Crowd>> {
        std::mem::take(&mut self.cx.new_crowds)
    }

    /// How long an answer takes without any queue, for each shard of which that has changed.
    pub(crate) fn take_least_latencies(&mut self) -> BTreeMap<ShardId, Duration> {
        std::mem::take(&mut self.cx.new_least_latencies)
    }

    /// About the ledger's time, or zero while no replica tells it.
    pub(crate) fn ledger_millis(&self) -> u64 {
        self.ledger_millis
    }

    /// Has `shard` told who has sent it most through this router.
    pub(crate) fn set_own_senders(&mut self, shard: ShardId, senders: TopSenders) {
        self.routes[shard.index()].set_own_senders(&mut self.cx, senders.nonempty());
    }

    /// Takes encoded requests. Each of their tickets comes back exactly once, from [`poll_verdicts`](Self::poll_verdicts).
    pub fn handle_parcel(&mut self, parcel: Parcel, commands: &[u8]) {
        self.routes[parcel.shard.index()].accept(&mut self.cx, parcel, commands);
    }

    /// Takes one request, as a parcel by itself.
    pub fn handle_request(&mut self, shard: ShardId, ticket: Ticket, request: Request<'_>) {
        self.make_route(shard);
        let mut command = Vec::new();
        request.encode(&mut command);
        self.handle_parcel(Parcel::of(shard, ticket, &request), &command);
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
        let shard = datagram.0.shard;
        let replica = grid
            .replica_id(from, shard)
            .ok_or(Malformed("a datagram names a shard that its sender cannot serve"))?;
        // It may be for this process's former self.
        let Some(route) = self.routes.get_mut(shard.index()) else { return Ok(()) };
        self.stirred = self.stirred.with(shard);
        let verdict = route.handle_datagram(&mut self.cx, now, replica, datagram);
        self.shard_map =
            self.shard_map.take().or_else(|| route.shard_map().filter(|map| map.shards() == grid.shards));
        self.follow_splits();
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
            self.choose_clock_sources();
            self.check_next_route();
            let time = median_time(self.slot_clocks().map(|vote| vote.reading), now.monotonic);
            self.next_tick =
                now.monotonic + self.time_to_next_tick(time.unwrap_or(UnixTime(now.monotonic.0)));
            let told = || {
                self.pacer_shards.iter().filter_map(|it| self.routes[it.index()].ledger_time(&self.cx)).min()
            };
            let date = self.own_ledger_time.or_else(told);
            self.own_ledger_time = None;
            self.ledger_millis = date.unwrap_or_default().millis();
        }
        let mut active = std::mem::take(&mut self.cx.active);
        for shard in active.iter().filter(|&&shard| is_tick || self.stirred.contains(shard)) {
            self.routes[shard.index()].advance(&mut self.cx, is_tick);
        }
        if is_tick {
            active.retain(|shard| !self.routes[shard.index()].try_to_rest(&self.cx));
            let questions = active.iter().map(|shard| self.routes[shard.index()].open_questions(&self.cx));
            self.cx.open_questions = questions.sum::<usize>() as u32;
            self.cx.newly_late = active.iter().map(|it| self.routes[it.index()].newly_late(&self.cx)).sum();
            self.stirred = active.iter().copied().collect();
        }
        self.may_send = self.may_send | std::mem::take(&mut self.stirred);
        self.cx.turns.end_tick(&mut active);
        self.cx.active = active;
        if self.is_starting {
            let longest = self.cx.timing.ping_spacing * self.cx.config.grid.size() as u32;
            let lacking = self.active_routes().filter(|route| route.is_unreachable(&self.cx)).count();
            self.fewest_lacking = self.fewest_lacking.min((lacking, self.cx.awake));
            self.is_starting = lacking > 0 && self.cx.since(self.fewest_lacking.1) < longest;
        }
        self.next_to_poll = 0;
        self.next_tick
    }

    /// When requests next leave for other processes.
    pub fn next_tick(&self) -> Moment {
        self.next_tick
    }

    fn active_routes(&self) -> impl Iterator<Item = &Route> {
        self.cx.active.iter().map(|shard| &self.routes[shard.index()])
    }

    fn find_pacer_shards(&mut self) {
        let ForwarderConfig { grid, me, .. } = self.cx.config;
        let mut shards = match me.router_number() {
            Some(number) => pacer_shards_of_router(grid, number),
            None => pacer_shards(grid, self.own_shard),
        };
        // Children come last. They keep the time for a few first shards that all start again.
        let children = self.shard_map.iter().flat_map(ShardMap::splits).map(|split| split.child);
        shards.extend(children.take(CANDIDATES.saturating_sub(shards.len())));
        for former in std::mem::replace(&mut self.pacer_shards, shards) {
            self.routes[former.index()].choose_clock_sources(&mut self.cx, &mut 0, &mut 0);
        }
    }

    /// Goes through the nodes of its pacers' shards, in the [order](Grid::rank_of) that all processes share, until enough have a vote.
    fn choose_clock_sources(&mut self) {
        let (mut candidates, mut pacers) = (CANDIDATES, PACERS);
        for shard in &self.pacer_shards {
            self.routes[shard.index()].choose_clock_sources(&mut self.cx, &mut candidates, &mut pacers);
        }
    }

    fn check_next_route(&mut self) {
        let (index, due) = self.next_check;
        if self.cx.awake >= due {
            self.routes[index].check(&mut self.cx);
            let spacing = self.cx.timing.ping_spacing * self.cx.config.grid.replicas.into();
            self.next_check = ((index + 1) % self.routes.len(), self.cx.awake + spacing);
            self.follow_round_trip(index);
        }
    }

    /// Once every route has had its turn, lets the timeouts follow the farthest replica.
    fn follow_round_trip(&mut self, index: usize) {
        self.round_trip = self.round_trip.max(self.routes[index].longest_round_trip());
        if index + 1 == self.routes.len() {
            let ForwarderConfig { settings, tuning, .. } = &self.cx.config;
            self.cx.timing = Timing::new(settings, tuning).at(std::mem::take(&mut self.round_trip));
        }
    }

    fn time_to_next_tick(&self, time: UnixTime) -> Duration {
        let Timing { slot, close_lead, send_lead, .. } = self.cx.timing;
        let delay = self.active_routes().filter_map(Route::delay).max().unwrap_or_default();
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
        self.make_route(replica.shard());
        let (route, me) = (&mut self.routes[replica.shard().index()], replica.id());
        route.submit_locally(&mut self.cx, me, |batch| replica.submit(now, batch));
        replica.set_local_senders(route.senders_for_local());
    }

    /// Takes the replies and the view of the replica in this process.
    pub fn collect_from(&mut self, replica: &mut Node) {
        let (route, me, view) = (&mut self.routes[replica.shard().index()], replica.id(), replica.view());
        let is_news =
            |news: &&SplitNews| self.news_epochs.get(&replica.shard()).is_none_or(|&it| it < news.epoch);
        if let Some(news) = replica.split_news().filter(is_news) {
            self.cx.note_splits(replica.shard(), news.clone());
        }
        while let Some((attempt, reply)) = replica.poll_reply() {
            route.handle_reply(&mut self.cx, me, attempt, reply);
        }
        route.handle_local_view(&mut self.cx, me, view);
        self.stirred = self.stirred.with(replica.shard());
        if std::mem::replace(&mut self.own_shard, replica.shard()) != replica.shard() {
            self.find_pacer_shards();
        }
        self.cx.time_for_pacers = replica.time_for_pacers();
        self.own_ledger_time = replica.ledger_time();
        self.cx.is_setting_clock = replica.is_setting_clock();
        self.cx.is_deserted = !view.is_member;
        self.shard_map = self.shard_map.take().or(view.shard_map.map(ShardMap::from));
        self.follow_splits();
    }

    /// Takes back what the replica in this process has said of itself, now that it has closed. Gateways go on using the router.
    pub fn forget_replica(&mut self) {
        (self.cx.time_for_pacers, self.cx.is_setting_clock, self.cx.is_deserted) = (None, false, false);
    }

    /// The slot clocks of the first few members that it hears, in the [order](Grid::rank_of) that all processes share. If
    /// it hears no member, all that it hears, as any may have guessed furthest.
    pub fn slot_clocks(&self) -> impl Iterator<Item = Vote> {
        let heard = || self.pacer_shards.iter().flat_map(|it| self.routes[it.index()].slot_clocks(&self.cx));
        let mut members = heard().filter(|vote| vote.is_member).take(PACERS).peekable();
        let others = members.peek().is_none().then(heard);
        members.chain(others.into_iter().flatten())
    }

    /// Replaces `out` with the next datagram to send, and says where to.
    pub fn poll_datagram(&mut self, now: Now, out: &mut Vec<u8>) -> Option<NodeId> {
        while let Some(&shard) = self.cx.active.get(self.next_to_poll) {
            if self.may_send.contains(shard)
                && let Some(to) = self.routes[shard.index()].poll_datagram(&self.cx, now, out)
            {
                return Some(to);
            }
            self.next_to_poll += 1;
        }
        self.may_send = ShardSet::EMPTY;
        None
    }

    /// Hands over every verdict that is ready, with its results.
    pub fn poll_verdicts(&mut self, sink: impl FnMut(Verdict, &[u8])) {
        self.cx.verdicts.drain(sink);
    }

    /// Whether it can get requests decided for some shard.
    pub fn reaches_a_shard(&self) -> bool {
        let is_open =
            |route: &Route| !route.is_unavailable(&self.cx) && !route.is_behind_black_hole(&self.cx);
        self.shard_map.is_some() && self.routes.iter().filter(|it| it.exists()).any(is_open)
    }

    /// Whether a shard has left its site for being sick, and none has a member there. The members' sites keep their routers.
    pub fn is_in_sick_site(&self) -> bool {
        let routes = || self.routes.iter().filter(|route| route.exists());
        self.cx.config.tuning.min_sites.is_some()
            && routes().any(|route| route.has_left_own_site(&self.cx))
            && routes().all(|route| route.is_served_from_elsewhere(&self.cx))
    }

    /// Whether it is an entry point that is still opening its routes. Gateways would be refused for the last of them.
    pub fn is_starting(&self) -> bool {
        self.is_starting
    }

    /// Whether it has a serving replica just now for every shard that it has a use for.
    pub fn reaches_every_shard(&self) -> bool {
        !self.active_routes().any(|route| route.is_unreachable(&self.cx))
    }

    /// Whether every request that it took has ended.
    pub fn is_idle(&self) -> bool {
        self.active_routes().all(Route::is_idle)
    }

    /// How it is doing.
    pub fn status(&self) -> ForwarderStatus {
        let unreachable = self.active_routes().filter(|route| route.is_unreachable(&self.cx));
        let mut unreachable_shards: Vec<_> = unreachable.map(Route::shard).collect();
        unreachable_shards.sort_unstable();
        let unheard =
            self.routes.iter().filter(|it| !it.is_closed()).map(|route| route.unheard_members(&self.cx));
        let unheard_replicas = unheard.fold(NodeSet::EMPTY, |all, some| all | some);
        ForwarderStatus { unreachable_shards, unheard_replicas, counters: self.cx.counters }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use protocol::Reply;
    use protocol::transport::MIN_DATAGRAM_BYTES;
    use protocol::transport::datagram::Header;
    use protocol::transport::session::{Padding, Session, SessionId, ShardView, Side, Wait};
    use types::{AccountId, Kind, ReplicaId, ReplicaSet, RequestId};

    use super::*;

    const GRID: Grid = Grid { replicas: 2, shards: 128, routers: 2, spares: 0 };

    pub fn at(millis: u64) -> Now {
        Now { monotonic: Moment(millis * 1_000_000), wall: UnixTime(0), ..Now::default() }
    }

    fn forwarder(me: NodeId) -> Forwarder {
        forwarder_in(GRID, me)
    }

    pub fn forwarder_in(grid: Grid, me: NodeId) -> Forwarder {
        let (settings, tuning) = (Settings { shards: grid.shards, ..Settings::default() }, Tuning::default());
        Forwarder::new(
            ForwarderConfig {
                grid,
                me,
                own_site: NodeSet::EMPTY,
                settings,
                tuning,
                receive_buffer_bytes: 1 << 20,
                seed: 1,
            },
            at(0),
        )
    }

    /// The shards that it sends anything to in these milliseconds, while nobody replies.
    fn dialled(forwarder: &mut Forwarder, millis: Range<u64>) -> ShardSet {
        let mut shards = ShardSet::EMPTY;
        for now in millis.map(at) {
            forwarder.advance(now);
            while let Some(node) = forwarder.poll_datagram(now, &mut Vec::new()) {
                shards = shards.with(GRID.shard_of(node));
            }
        }
        shards
    }

    #[test]
    fn a_node_behind_routers_dials_only_its_pacers_until_it_has_a_request() {
        let mut node = forwarder(NodeId(100));
        let pacers = pacer_shards(GRID, ShardId(100));
        let own_and_first =
            |count| ShardSet::from_iter(pacers.iter().copied().take(count)).with(ShardId(100));
        assert_eq!(dialled(&mut node, 0..50), own_and_first(4));
        assert_eq!(dialled(&mut node, 50..3_000), own_and_first(11));
        let read = Request {
            kind: Kind::READ,
            id: RequestId::default(),
            account: AccountId(1),
            amount: 0,
            payload: &[],
        };
        node.handle_request(ShardId(50), Ticket(1), read);
        assert_eq!(dialled(&mut node, 3_000..3_020), own_and_first(11).with(ShardId(50)));
        node.poll_verdicts(|verdict, _| {
            panic!("the shard had no time to reply, but the request got {verdict:?}")
        });
    }

    #[test]
    fn a_router_insists_soon_and_allows_for_losses_before_a_pause() {
        let (mut router, node, mut out) = (forwarder(NodeId::router(0)), NodeId(0), Vec::new());
        let Tuning { loss_bound, crash_after, .. } = Tuning::default();
        let view = ShardView { is_member: true, is_serving: true, ..ShardView::default() };
        let (mut replica, mut unanswered, mut last_heard) = (None, Vec::new(), 0);
        // The replica replies for a while, and then falls silent.
        for millis in 0..6_000 {
            let (now, mut count) = (at(millis), 0);
            router.advance(now);
            while let Some(to) = router.poll_datagram(now, &mut out) {
                let (Header::ToReplica(header), piece) = Header::decode(&out).unwrap() else {
                    unreachable!()
                };
                if to != node || millis >= 3_000 {
                    count += u32::from(to == node);
                    continue;
                }
                let open =
                    || Session::new(header.shard, header.dial, Some(SessionId(1)), 1 << 16, loss_bound);
                let session = replica.get_or_insert_with(open);
                session.receive(now, (&header, piece), |_| Ok(())).unwrap();
                session.write(
                    now,
                    Side::Replica(
                        Wait::Idle,
                        view,
                        protocol::transport::session::Times { slots: Some(now.wall), ledger: Some(now.wall) },
                        Padding::None,
                    ),
                    MIN_DATAGRAM_BYTES,
                    &mut out,
                );
                let (Header::ToRouter(header), piece) = Header::decode(&out).unwrap() else { unreachable!() };
                router.handle_datagram(now, node, (&header, piece)).unwrap();
            }
            unanswered.push(count);
            if router.slot_clocks().any(|vote| vote.node == node) {
                last_heard = millis as u32;
            }
        }
        let asks = unanswered.iter().skip_while(|&&count| count == 0);
        let before = asks.clone().take_while(|&&count| count <= loss_bound).count() as u32;
        let insistent = asks.filter(|&&count| count > loss_bound).count();
        assert!(before < crash_after, "it asked singly for {before} slots");
        assert!((1..=3).contains(&insistent), "it insisted in {insistent} slots");
        let silence = unanswered.iter().position(|&count| count > 0).unwrap() as u32;
        assert!(last_heard - silence >= crash_after + loss_bound + 6, "it gave up at {last_heard}");
    }

    #[test]
    fn reads_are_sent_again_by_themselves_if_a_replica_takes_no_payments() {
        let mut node = forwarder(NodeId(0));
        let members = ReplicaSet::EMPTY.with(ReplicaId(0));
        let view =
            ShardView { epoch: Epoch(1), members, is_member: true, is_serving: true, ..ShardView::default() };
        node.routes[0].handle_local_view(&mut node.cx, ReplicaId(0), view);
        for (ticket, kind) in [Kind::READ, Kind::AUTHORIZE, Kind::READ].into_iter().enumerate() {
            let request = Request { kind, id: RequestId(1), account: AccountId(1), amount: 0, payload: &[] };
            node.handle_request(ShardId(0), Ticket(ticket as _), request);
        }
        let mut refuse_all = || {
            let (mut batches, mut refused) = (Vec::new(), Vec::new());
            node.routes[0].submit_locally(&mut node.cx, ReplicaId(0), |batch| batches.push(batch));
            for batch in &batches {
                let refusal = Reply::Undecided(Outcome::OVERLOADED);
                node.routes[0].handle_reply(&mut node.cx, ReplicaId(0), batch.attempt, refusal);
            }
            node.poll_verdicts(|verdict, _| refused.push(verdict.ticket.0));
            (batches.iter().map(|it| it.count).collect(), refused)
        };
        assert_eq!(refuse_all(), (vec![3], vec![1]));
        assert_eq!(refuse_all(), (vec![2], vec![0, 2]));
        assert_eq!(refuse_all(), (vec![], vec![]));
    }

    #[test]
    fn an_entry_point_dials_every_shard_and_waits_only_so_long_for_them() {
        let mut router = forwarder(NodeId::router(0));
        assert_eq!(dialled(&mut router, 0..1).len(), 128);
        assert!(router.is_starting());
        dialled(&mut router, 1..1_300);
        assert!(!router.is_starting());
    }
}
