//! The part of the router that runs on the core thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use types::{Moment, ShardId, ShardMap, TopSenders, Version};

use crate::Shared;
use crate::id_share::{Crowd, Period};
use crate::quota_controller::QuotaController;
use crate::send_window::Pacer;

/// To find who sends a shard most, it goes through every holder. So it takes one shard at a time.
const BETWEEN_COUNTS: Duration = Duration::from_millis(10);
/// The quotas of so many shards are reviewed so often, in turn. A larger cluster thus takes no more time in a slot.
const SHARDS_IN_A_REVIEW: usize = 32;
const BETWEEN_REVIEWS: Duration = Duration::from_micros(500);
/// Every I/O thread reads the ledger's time, so it changes seldom.
const LEDGER_TIME_STEP_MILLIS: u64 = 128;

/// Sets what all of a router's [`Sessions`](crate::Sessions) obey: each shard's quota, the period of the send windows,
/// and whether the node serves.
#[derive(Debug)]
pub struct Controller {
    shared: Arc<Shared>,
    pacer: Pacer,
    /// By shard.
    quota_controllers: Vec<QuotaController>,
    /// The last of them that had its turn, and when the next ones have theirs.
    reviewed: usize,
    next_review: Moment,
    /// The shards whose memory for IDs is nearly full or just was, in the order of their turns to be counted.
    crowded: VecDeque<ShardId>,
    counted_at: Moment,
}

impl Controller {
    /// The node counts as not serving until [`advance`](Self::advance) says otherwise.
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            pacer: Pacer::new(shared.config.send_windows),
            quota_controllers: Vec::new(),
            reviewed: 0,
            next_review: Moment(0),
            crowded: VecDeque::new(),
            counted_at: Moment(0),
            shared,
        }
    }

    /// Takes up the news of a shard's memory for IDs, which gateways can use through so many `routers`.
    pub(crate) fn set_crowd(&mut self, shard: ShardId, crowd: Option<Crowd>, routers: usize) {
        let crowding = &self.shared.crowding[shard.index()];
        self.shared.routers.set(routers as u64);
        crowding.set(crowd, &self.shared.config);
        if crowding.get().is_some() && !self.crowded.contains(&shard) {
            self.crowded.push_back(shard);
        }
    }

    /// Takes up how long a shard's answers take without any queue.
    pub(crate) fn set_least_latency(&mut self, shard: ShardId, latency: Duration) {
        self.add_quota_controllers(shard.index() + 1);
        self.quota_controllers[shard.index()].least_latency = latency;
    }

    fn add_quota_controllers(&mut self, shards: usize) {
        let grid = self.shared.config.grid;
        let routers = grid.routers_of_a_replica() * usize::from(grid.replicas);
        let shards = shards.max(self.quota_controllers.len());
        self.quota_controllers.resize_with(shards, || QuotaController::among(routers));
    }

    /// Takes up the ledger's time, by which an ID from the future is told.
    pub(crate) fn set_ledger_millis(&self, millis: u64) {
        let rounded = millis.next_multiple_of(LEDGER_TIME_STEP_MILLIS);
        if self.shared.ledger_millis.get() != rounded {
            self.shared.ledger_millis.set(rounded);
        }
    }

    /// Takes up news of the version in use, by whose rules requests are admitted.
    pub fn learn_version(&self, version: Version) {
        self.shared.raise_version_in_use(version);
    }

    /// Who has sent most to the next crowded shard, if that is due. One that is no longer crowded is told of nobody.
    pub(crate) fn poll_top_senders(&mut self) -> Option<(ShardId, TopSenders)> {
        let now = self.shared.last_beat();
        let shard = self.crowded.pop_front_if(|_| now - self.counted_at >= BETWEEN_COUNTS)?;
        if self.shared.crowding[shard.index()].get().is_none() {
            return Some((shard, TopSenders::default()));
        }
        self.counted_at = now;
        self.crowded.push_back(shard);
        Some((shard, self.shared.holders.top_senders(shard, Period::at(now, &self.shared.config))))
    }

    /// How many batches and pings gateways have sent.
    pub(crate) fn signs_of_gateways(&self) -> u64 {
        self.shared.counters.messages.get() + self.shared.counters.pings.get()
    }

    /// The time between a gateway's send windows, as of the last [`advance`](Self::advance).
    pub fn period(&self) -> Duration {
        self.shared.period()
    }

    /// Says whether gateways should use this node: they should if it gives the shard map by which it is `serving`.
    /// Returns whether that has changed, in which case every `Sessions` should advance soon.
    ///
    /// This is also the core's heartbeat. Unless it is called in every slot, the router falls silent.
    pub fn advance(&mut self, now: Moment, serving: Option<ShardMap>) -> bool {
        let traffic = self.shared.traffic();
        if now >= self.next_review {
            self.next_review = now + BETWEEN_REVIEWS;
            let shards = self.shared.shard_limit();
            self.add_quota_controllers(shards);
            // With no gateways there are only old quotas to wind down.
            for _ in 0..shards.min(if traffic.connections == 0 { 1 } else { SHARDS_IN_A_REVIEW }) {
                self.reviewed = (self.reviewed + 1) % shards;
                self.quota_controllers[self.reviewed]
                    .review(now, &self.shared.in_flight_limits[self.reviewed]);
            }
        }
        self.shared.beat(now, self.pacer.period(now, traffic), serving)
    }
}
