//! The part of the router that runs on the core thread.

use std::sync::Arc;

use types::{IdRoom, Moment, ShardId, ShardMap};

use crate::Shared;
use crate::quota_controller::QuotaController;
use crate::send_window::Pacer;

/// Sets what all of a router's [`Sessions`](crate::Sessions) obey: each shard's quota, the period of the send windows,
/// and whether the node serves.
#[derive(Debug)]
pub struct Controller {
    shared: Arc<Shared>,
    pacer: Pacer,
    /// By shard.
    quota_controllers: Vec<QuotaController>,
}

impl Controller {
    /// The node counts as not serving until [`advance`](Self::advance) says otherwise.
    pub fn new(shared: Arc<Shared>) -> Self {
        let quota_controllers = shared.in_flight_limits.iter().map(|_| QuotaController::default()).collect();
        Self { pacer: Pacer::new(shared.config.send_windows), quota_controllers, shared }
    }

    /// Takes up a shard's `room` for IDs, which gateways can use through so many `routers`.
    pub(crate) fn set_id_room(&self, shard: ShardId, room: Option<IdRoom>, routers: usize) {
        self.shared.routers.set(routers as u64);
        self.shared.crowding[shard.index()].set(room, &self.shared.config);
    }

    /// Says whether gateways should use this node: they should if it gives the shard map by which it is `serving`.
    /// Returns whether that has changed, in which case every `Sessions` should advance soon.
    ///
    /// This is also the core's heartbeat. Unless it is called in every slot, the router falls silent.
    pub fn advance(&mut self, now: Moment, serving: Option<ShardMap>) -> bool {
        for (controller, limit) in self.quota_controllers.iter_mut().zip(&self.shared.in_flight_limits) {
            controller.review(now, limit);
        }
        self.shared.beat(now, self.pacer.period(now, self.shared.traffic()), serving)
    }
}
