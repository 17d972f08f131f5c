//! What a node has heard from each of the others, and whether its own clock is the odd one among them.

use std::time::Duration;

use types::planted::Bug;
use types::{Epoch, Grid, Incarnation, Moment, ReplicaId, ReplicaSet, UnixTime};

use crate::Now;
use crate::clock::Reading;
use crate::clock::{PeerClock, WINDOW};
use crate::context::Context;
use crate::transport::datagram::{Clocks, FrameHeader, Report, Standing};

/// A clock is skewed once it has been outside the bound for this many windows in a row.
const SKEWED_WINDOWS: u32 = 4;

/// A node's latest word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Heard {
    /// Who spoke.
    pub incarnation: Incarnation,
    /// The epoch that the report is about.
    pub epoch: Epoch,
    /// What it said.
    pub report: Report,
}

/// One incarnation of another node.
struct Peer {
    heard: Heard,
    heard_at: Moment,
    newest_datagram: u64,
    newest_heartbeat: u64,
    clock: PeerClock,
}

impl Peer {
    fn has_drained(&self) -> bool {
        let report = self.heard.report;
        report.is_draining && !report.standing.is_member() && !Bug::DrainedStaysAlive.is_planted()
    }
}

pub struct Peers {
    peers: Vec<Option<Peer>>,
    /// The nodes that have not missed `crash_after` frames.
    alive: ReplicaSet,
    window_began: Moment,
    skewed_windows: u32,
}

impl Peers {
    pub fn new() -> Self {
        let peers = (0..Grid::MAX_REPLICAS).map(|_| None).collect();
        Self { peers, alive: ReplicaSet::EMPTY, window_began: Moment(0), skewed_windows: 0 }
    }

    pub fn alive(&self) -> ReplicaSet {
        self.alive
    }

    /// Stops hearing all but `nodes`.
    pub fn keep_only(&mut self, nodes: ReplicaSet) {
        self.alive = self.alive & nodes;
    }

    fn peer(&self, node: ReplicaId) -> Option<&Peer> {
        self.peers[node.index()].as_ref().filter(|_| self.alive.contains(node))
    }

    /// The latest word of a node that is alive.
    pub fn heard(&self, node: ReplicaId) -> Option<&Heard> {
        self.peer(node).map(|peer| &peer.heard)
    }

    /// The latest report of a node that is alive and in `epoch`.
    pub fn report(&self, node: ReplicaId, epoch: Epoch) -> Option<&Report> {
        self.heard(node).filter(|heard| heard.epoch == epoch).map(|heard| &heard.report)
    }

    /// Those of `nodes` that are alive, in `epoch`, and whose report passes `test`.
    pub fn such_that(&self, nodes: ReplicaSet, epoch: Epoch, test: impl Fn(&Report) -> bool) -> ReplicaSet {
        nodes.filter(|node| self.report(node, epoch).is_some_and(&test))
    }

    /// Notes a datagram. Returns whether it has the newest heartbeat so far.
    pub fn handle_header(&mut self, cx: &mut Context, from: ReplicaId, header: &FrameHeader) -> bool {
        let known = &mut self.peers[from.index()];
        if known.as_ref().is_none_or(|peer| peer.heard.incarnation != header.incarnation) {
            // Incarnations have no order, so a straggler from an old one must not displace one that is alive.
            if self.alive.contains(from) || header.heartbeat.is_none() {
                return false;
            }
            *known = None;
        }
        let peer = known.get_or_insert_with(|| Peer {
            heard: Heard::default(),
            heard_at: cx.awake,
            newest_datagram: header.number,
            newest_heartbeat: 0,
            clock: PeerClock::UNKNOWN,
        });
        let lost = header.number.saturating_sub(peer.newest_datagram).saturating_sub(1);
        cx.counters.datagrams_lost = cx.counters.datagrams_lost.saturating_add(lost);
        cx.counters.losses_beyond_bound += u64::from(lost > cx.config.tuning.loss_bound.into());
        peer.newest_datagram = peer.newest_datagram.max(header.number);
        let heartbeat = header.heartbeat.as_ref().filter(|_| header.number > peer.newest_heartbeat);
        if let Some(heartbeat) = heartbeat {
            peer.newest_heartbeat = header.number;
            peer.heard =
                Heard { incarnation: header.incarnation, epoch: header.epoch, report: heartbeat.report };
        }
        if heartbeat.is_some() || self.alive.contains(from) {
            peer.heard_at = cx.awake;
            self.alive = self.alive.with(from);
        }
        heartbeat.is_some()
    }

    /// Takes in the clock readings of the newest heartbeat. `own` is what this node's slot clock shows.
    pub fn handle_clocks(
        &mut self,
        cx: &Context,
        now: Now,
        own: UnixTime,
        epoch: Epoch,
        (from, theirs): (ReplicaId, &Clocks),
    ) {
        let Some(peer) = &mut self.peers[from.index()] else { return };
        let keeps_schedule = peer.heard.epoch == epoch && peer.heard.report.standing == Standing::Open;
        if peer.clock.handle_reading(cx.incarnation, now, theirs) && keeps_schedule {
            peer.clock.compare(cx, now, own, theirs);
        }
    }

    /// The number of the newest heartbeat that came from `node`.
    pub fn newest_heartbeat_of(&self, node: ReplicaId) -> u64 {
        self.peers[node.index()].as_ref().map_or(0, |peer| peer.newest_heartbeat)
    }

    /// What to tell `node` about the frames that come from it.
    pub fn lag_of(&self, node: ReplicaId) -> Option<(Incarnation, i64)> {
        let peer = self.peers[node.index()].as_ref()?;
        Some((peer.heard.incarnation, peer.clock.lag()?))
    }

    /// The wall clock of a node that is alive.
    pub fn wall_of(&self, node: ReplicaId) -> Option<Reading> {
        self.peer(node)?.clock.wall()
    }

    /// The slot clock of a node that is alive, and whether that is a member of `epoch` or a later one.
    pub fn slot_clock_of(&self, node: ReplicaId, epoch: Epoch) -> Option<(Reading, bool)> {
        let Peer { heard, clock, .. } = self.peer(node)?;
        Some((clock.slot_clock()?, heard.epoch >= epoch && heard.report.standing.is_member()))
    }

    /// After this node's own pause: gives each of the others a whole `crash_after` again.
    pub fn listen_afresh(&mut self, awake: Moment) {
        self.peers.iter_mut().flatten().for_each(|peer| peer.heard_at = awake);
    }

    /// Once a slot. `own` is what this node's slot clock shows.
    pub fn tick(&mut self, cx: &Context, now: Now, own: UnixTime) {
        self.alive = self.alive.filter(|node| {
            self.peers[node.index()].as_ref().is_some_and(|peer| {
                // Until one incarnation is given up, the next is not heard.
                let limit =
                    if peer.has_drained() { cx.timing.crash.min(cx.timing.settle) } else { cx.timing.crash };
                cx.since(peer.heard_at) < limit
            })
        });
        if cx.since(self.window_began) < WINDOW {
            return;
        }
        self.window_began = cx.awake;
        self.peers.iter_mut().flatten().for_each(|peer| peer.clock.end_window(cx));
        let odd = self.own_clock_is_odd(cx, own.0.abs_diff(now.wall.0));
        self.skewed_windows = if odd { self.skewed_windows + 1 } else { 0 };
    }

    /// Whether most members' clocks were intolerably far from this one in the last window. In a tie the blame goes to the
    /// side that is further from its wall clocks.
    fn own_clock_is_odd(&self, cx: &Context, own_wall_error: u64) -> bool {
        let (mut near, mut far, mut far_wall_error) = (1, 0, u64::MAX);
        for peer in self.alive.iter().filter_map(|node| self.peer(node)) {
            match peer
                .clock
                .skew()
                .map(|skew| Duration::from_nanos(skew.unsigned_abs()) <= cx.timing.intolerable_skew)
            {
                Some(true) => near += 1,
                Some(false) => (far, far_wall_error) = (far + 1, far_wall_error.min(peer.clock.wall_error())),
                None => {}
            }
        }
        far > near || (far == near && own_wall_error > far_wall_error)
    }

    pub fn own_clock_is_skewed(&self) -> bool {
        self.skewed_windows >= SKEWED_WINDOWS
    }

    /// The largest skew of the last window, with its sign.
    pub fn worst_skew(&self) -> i64 {
        let skews = self.alive.iter().filter_map(|node| self.peer(node)?.clock.skew());
        skews.max_by_key(|skew| skew.unsigned_abs()).unwrap_or(0)
    }
}
