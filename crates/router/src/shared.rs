//! What all parts of a router share. The fields are atomic, so that the parts may run on different threads.

use std::sync::Mutex;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use types::histogram::{Histogram, SharedHistogram};
use types::{Grid, Moment, Outcome, ShardMap, Version};

use crate::holder::Holders;
use crate::id_share::Crowding;
use crate::in_flight_limit::InFlightLimit;
use crate::send_window::Traffic;
use crate::{ConnectionLimits, MAX_CONNECTIONS_PER_THREAD, RouterConfig};

/// A core that has not flushed for this long, or for two slots if that is longer, counts as frozen.
const HEARTBEAT: Duration = Duration::from_millis(20);

/// How a router is doing. Counts run from when it opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterStats {
    /// Connections open now.
    pub connections: u64,
    /// The [cost](types::Request::cost) of the requests that wait for their answers now.
    pub in_flight: u64,
    /// The time between a gateway's send windows now. Zero if gateways send at once.
    pub period_micros: u64,
    /// Batches of requests received.
    pub messages: u64,
    /// Requests received, the refused included.
    pub requests: u64,
    /// Writes to streams.
    pub writes: u64,
    /// Requests refused because of the in-flight limit or a quota.
    pub overloaded: u64,
    /// Requests refused because the node was not serving.
    pub unavailable: u64,
    /// Connections that the router closed for a fault of theirs, or because there were too many.
    pub turned_away: u64,
    /// Requests refused because the sender's role does not allow them.
    pub forbidden: u64,
    /// Requests refused because they make no sense.
    pub invalid: u64,
    /// Callers that never got through their handshake.
    pub strangers: u64,
    /// Authentic datagrams from gateways.
    pub datagrams_received: u64,
    /// Datagrams to gateways.
    pub datagrams_sent: u64,
    /// Datagrams dropped unread: unauthenticated, forged, replayed, or from a gateway that reads no answers.
    pub datagrams_dropped: u64,
    /// Datagrams of either direction that were lost or overtaken, and so repeated on the stream.
    pub retransmissions: u64,
    /// Times that a gateway gave up on datagrams for a while.
    pub fallbacks: u64,
}

#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    #[inline]
    pub fn add(&self, count: usize) {
        if count > 0 {
            self.0.fetch_add(count as u64, Relaxed);
        }
    }

    pub fn set(&self, count: u64) {
        self.0.store(count, Relaxed);
    }

    pub fn decrement(&self) {
        self.0.fetch_sub(1, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// See [`RouterStats`].
#[derive(Debug, Default)]
pub struct Counters {
    pub connections: Counter,
    pub connections_ever: Counter,
    pub messages: Counter,
    pub pings: Counter,
    pub requests: Counter,
    pub writes: Counter,
    pub overloaded: Counter,
    pub unavailable: Counter,
    pub turned_away: Counter,
    pub forbidden: Counter,
    pub invalid: Counter,
    pub strangers: Counter,
    pub datagrams_received: Counter,
    pub datagrams_sent: Counter,
    pub datagrams_dropped: Counter,
    pub retransmissions: Counter,
    pub fallbacks: Counter,
}

/// What an I/O thread counts for each message, and adds to the shared [`Counters`] once in an iteration.
#[derive(Debug, Default)]
pub struct Tally {
    pub messages: usize,
    pub requests: usize,
    pub datagrams: usize,
    overloaded: usize,
    unavailable: usize,
    forbidden: usize,
    invalid: usize,
}

impl Tally {
    /// Counts an answer of the router's own.
    #[inline]
    pub fn count_refusal(&mut self, outcome: Outcome) {
        *match outcome {
            Outcome::OVERLOADED => &mut self.overloaded,
            Outcome::UNAVAILABLE => &mut self.unavailable,
            Outcome::FORBIDDEN => &mut self.forbidden,
            _ => &mut self.invalid,
        } += 1;
    }
}

/// How many of the core's answers have had each outcome. Only one I/O thread adds to it.
#[derive(Debug)]
#[repr(align(64))]
pub struct Outcomes([AtomicU64; 256]);

impl Outcomes {
    #[inline]
    pub fn count(&self, outcome: Outcome) {
        let count = &self.0[usize::from(outcome.0)];
        count.store(count.load(Relaxed).wrapping_add(1), Relaxed);
    }
}

impl Counters {
    pub fn add(&self, tally: &Tally) {
        self.messages.add(tally.messages);
        self.requests.add(tally.requests);
        self.datagrams_received.add(tally.datagrams);
        self.overloaded.add(tally.overloaded);
        self.unavailable.add(tally.unavailable);
        self.forbidden.add(tally.forbidden);
        self.invalid.add(tally.invalid);
    }
}

/// One router's settings, in-flight limits and counters.
#[derive(Debug)]
pub struct Shared {
    pub(crate) config: RouterConfig,
    pub(crate) limits: ConnectionLimits,
    /// For every shard that there can be, so that a split adds nothing here.
    pub(crate) in_flight_limits: Vec<InFlightLimit>,
    /// Likewise.
    pub(crate) crowding: Vec<Crowding>,
    /// How many routers a gateway could use.
    pub(crate) routers: Counter,
    /// A little after the ledger's time, or zero until that is known.
    pub(crate) ledger_millis: Counter,
    pub(crate) counters: Counters,
    /// By I/O thread, so that they do not contend for one for each message.
    pub(crate) latencies: Vec<SharedHistogram>,
    /// Likewise.
    pub(crate) outcomes: Vec<Outcomes>,
    pub(crate) holders: Holders,
    /// The memory of the connections' buffers by I/O thread, as each last counted it.
    pub(crate) buffer_bytes: Vec<Counter>,
    heartbeat: AtomicU64,
    period_micros: AtomicU64,
    is_serving: AtomicBool,
    /// Zero until it is known.
    version_in_use: AtomicU16,
    /// Set before the node first serves.
    shard_map: Mutex<Option<ShardMap>>,
    /// How many shards that has. It only grows, so this tells a thread whether its copy is old.
    known_shards: AtomicU64,
    /// No shard of it has a number as high as this.
    shard_limit: AtomicU64,
}

fn shards_in(map: &ShardMap) -> u64 {
    u64::from(map.shards()) + map.splits().len() as u64
}

impl Shared {
    /// A router with no connections, whose node does not serve yet.
    pub fn new(config: RouterConfig, mut limits: ConnectionLimits) -> Self {
        limits.connections = limits.connections.min(config.threads * MAX_CONNECTIONS_PER_THREAD);
        Self {
            config,
            limits,
            in_flight_limits: (0..Grid::MAX_SHARDS)
                .map(|_| InFlightLimit::new(config.in_flight_limit))
                .collect(),
            crowding: (0..Grid::MAX_SHARDS).map(|_| Crowding::default()).collect(),
            routers: Counter::default(),
            ledger_millis: Counter::default(),
            counters: Counters::default(),
            latencies: (0..config.threads).map(|_| SharedHistogram::default()).collect(),
            outcomes: (0..config.threads).map(|_| Outcomes([const { AtomicU64::new(0) }; _])).collect(),
            holders: Holders::default(),
            buffer_bytes: (0..config.threads).map(|_| Counter::default()).collect(),
            heartbeat: AtomicU64::new(0),
            period_micros: AtomicU64::new(0),
            is_serving: AtomicBool::new(false),
            version_in_use: AtomicU16::new(0),
            shard_map: Mutex::new(None),
            known_shards: AtomicU64::new(0),
            shard_limit: AtomicU64::new(config.grid.shards.into()),
        }
    }

    /// The core's heartbeat. Returns whether `serving` has changed.
    pub(crate) fn beat(&self, now: Moment, period: Duration, serving: Option<ShardMap>) -> bool {
        if let Some(map) = serving.as_ref().filter(|&map| shards_in(map) != self.known_shards.load(Relaxed)) {
            let mut shared = self.shard_map.lock().expect("nothing panics while it holds the map");
            self.shard_limit.store(map.shard_ids().iter().max().map_or(0, |it| u64::from(it.0) + 1), Relaxed);
            let is_new = |child| shared.as_ref().is_some_and(|old| old.origin_of(child).is_none());
            for split in map.splits().iter().filter(|it| is_new(it.child)) {
                self.holders.inherit(split.parent, split.child);
            }
            *shared = Some(map.clone());
            self.known_shards.store(shards_in(map), SeqCst);
        }
        self.heartbeat.store(now.0, Relaxed);
        self.period_micros.store(period.as_micros() as u64, Relaxed);
        self.is_serving.swap(serving.is_some(), SeqCst) != serving.is_some()
    }

    /// The time of that heartbeat.
    pub(crate) fn last_beat(&self) -> Moment {
        Moment(self.heartbeat.load(Relaxed))
    }

    pub(crate) fn core_is_alive(&self, now: Moment) -> bool {
        now - self.last_beat() <= HEARTBEAT.max(2 * self.config.slot)
    }

    pub(crate) fn period(&self) -> Duration {
        Duration::from_micros(self.period_micros.load(Relaxed))
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.is_serving.load(SeqCst)
    }

    /// The latest version that it has heard to be in use. A later one may be.
    pub(crate) fn version_in_use(&self) -> Version {
        Version(self.version_in_use.load(Relaxed)).max(Version::OLDEST)
    }

    /// Whether it has heard of any.
    pub(crate) fn knows_version_in_use(&self) -> bool {
        self.version_in_use.load(Relaxed) != 0
    }

    pub(crate) fn raise_version_in_use(&self, version: Version) {
        if self.version_in_use.load(Relaxed) < version.0 {
            self.version_in_use.store(version.0, Relaxed);
        }
    }

    /// The shard map, if it is newer than the one that is `known`.
    pub(crate) fn newer_map(&self, known: Option<&ShardMap>) -> Option<ShardMap> {
        let is_newer = self.known_shards.load(SeqCst) != known.map_or(0, shards_in);
        is_newer.then(|| self.shard_map.lock().expect("nothing panics while it holds the map").clone())?
    }

    /// The number after the highest shard's.
    pub(crate) fn shard_limit(&self) -> usize {
        self.shard_limit.load(Relaxed) as usize
    }

    pub(crate) fn traffic(&self) -> Traffic {
        let Counters { messages, requests, connections, .. } = &self.counters;
        Traffic { messages: messages.get(), requests: requests.get(), connections: connections.get() }
    }

    /// Reports how many callers have failed their handshake so far.
    pub fn set_failed_handshakes(&self, count: u64) {
        self.counters.strangers.set(count);
    }

    /// How long each admitted request was here: from when it was read until its whole batch was answered.
    pub fn latencies(&self) -> Histogram {
        let (mut sum, none) = Default::default();
        self.latencies.iter().for_each(|one| Histogram::add_growth(&mut sum, &none, &one.snapshot()));
        sum
    }

    /// How many of the core's answers have had each outcome, by its number.
    pub fn outcomes(&self) -> Vec<u64> {
        (0..=usize::from(u8::MAX))
            .map(|code| self.outcomes.iter().map(|it| it.0[code].load(Relaxed)).sum())
            .collect()
    }

    /// How the router is doing.
    pub fn stats(&self) -> RouterStats {
        let counters = &self.counters;
        RouterStats {
            connections: counters.connections.get(),
            in_flight: self.in_flight_limits[..self.shard_limit()]
                .iter()
                .map(|in_flight_limit| in_flight_limit.taken() as u64)
                .sum(),
            period_micros: self.period_micros.load(Relaxed),
            messages: counters.messages.get(),
            requests: counters.requests.get(),
            writes: counters.writes.get(),
            overloaded: counters.overloaded.get(),
            unavailable: counters.unavailable.get(),
            turned_away: counters.turned_away.get(),
            forbidden: counters.forbidden.get(),
            invalid: counters.invalid.get(),
            strangers: counters.strangers.get(),
            datagrams_received: counters.datagrams_received.get(),
            datagrams_sent: counters.datagrams_sent.get(),
            datagrams_dropped: counters.datagrams_dropped.get(),
            retransmissions: counters.retransmissions.get(),
            fallbacks: counters.fallbacks.get(),
        }
    }
}
