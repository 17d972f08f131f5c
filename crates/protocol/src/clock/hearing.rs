//! Whose wall clocks a node hears.

use std::time::Duration;

use ledger::Calendar;
use types::planted::Bug;
use types::{Configuration, Epoch, ReplicaId, ReplicaSet, UnixTime};

use super::Reading;
use crate::Now;
use crate::context::Context;
use crate::membership::arbiter_client::ArbiterClient;
use crate::membership::peers::Peers;

/// How long a reading of the arbiter's clock counts as recent. If the reading was a second old when it came, that is still
/// well within [`MAX_LEAD`](super::MAX_LEAD).
pub(super) const RECENT_FOR: Duration = Duration::from_secs(3);

/// A reading, and the machine that it is of.
pub(super) type OfMachine = (u32, Reading);

/// All that a node's [`Timekeeper`](super::Timekeeper) may know of the rest of it, at one instant.
#[derive(Clone, Copy)]
pub struct Hearing<'a> {
    pub now: Now,
    pub cx: &'a Context,
    pub peers: &'a Peers,
    pub arbiter: &'a ArbiterClient,
    pub configuration: Option<&'a Configuration>,
    /// Whether that configuration names the node.
    pub is_member: bool,
    /// When the last slot began that its shard is known to have logged.
    pub logged: Option<UnixTime>,
    /// Its ledger's.
    pub calendar: Option<Calendar>,
}

impl<'a> Hearing<'a> {
    pub(super) fn epoch(self) -> Epoch {
        self.configuration.map_or(Epoch(0), |it| it.epoch)
    }

    /// The shard's replicas, its witnesses that are members, and this node.
    pub(super) fn timekeepers(self) -> ReplicaSet {
        let members = self.configuration.map_or(ReplicaSet::EMPTY, Configuration::member_set);
        (self.cx.replicas() | members.witnesses()).with(self.cx.me())
    }

    /// The voters' clocks that were read during the last call, if that was made within `span`, and for how long each has been steady.
    pub(super) fn fresh_voters(self, span: Duration) -> impl Iterator<Item = (Reading, Duration)> {
        let Self { now, cx, arbiter, .. } = self;
        let walls =
            if arbiter.has_told_time_within(now, span) { arbiter.walls_within(cx, span) } else { &[] };
        let all = walls.iter().zip(arbiter.latest_clocks());
        all.filter(|(_, told)| arbiter.has_read_in_call(told.machine))
            .map(|(&(_, wall), told)| (wall, told.steady_for))
    }

    pub(super) fn walls_of(self, nodes: ReplicaSet) -> impl Iterator<Item = OfMachine> {
        nodes.iter().filter_map(move |node| self.wall_of(node))
    }

    pub(super) fn wall_of(self, node: ReplicaId) -> Option<OfMachine> {
        let Self { now, cx, peers, .. } = self;
        // A process may be a replica and a witness of one shard. What its other part last said is no newer reading.
        let is_own_part = node.as_replica() == cx.me().as_replica();
        if node == cx.me() || (is_own_part && !Bug::HeedOwnOlderReading.is_planted()) {
            let own = Reading { time: now.wall, heard_at: now.monotonic, uncertainty: Duration::ZERO };
            return Some((cx.config.place.machine, own));
        }
        Some((peers.heard(node)?.report.place.machine, peers.wall_of(node)?))
    }
}
