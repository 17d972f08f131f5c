//! What a node has heard from each of the others, and how their clocks compare with its own.

use std::time::Duration;

use wire::{Epoch, Grid, Incarnation, Moment, NodeId, NodeSet, UnixTime};

use crate::Now;
use crate::clock::{SlotClock, difference, shifted};
use crate::context::Context;
use crate::datagram::{Clocks, Header, Report, Standing};

/// Clock readings are judged over this long. Delay only ever makes a reading look old, so the best one of
/// a window is nearly free of it.
const WINDOW: Duration = Duration::from_millis(250);
/// That takes many readings, so a node that ran in fewer than one in this many of a window's slots is no witness. It
/// is starved, and cannot steer its own clock either.
const SLOTS_PER_READING: u32 = 8;
/// A clock is skewed once it has been outside the bound for this many windows in a row.
const SKEWED_WINDOWS: u32 = 4;
/// Steering allows for a little less than the one-way delay. If it ever allowed for more, two nodes would
/// each think the other ahead, and leapfrog.
const DELAY_MARGIN_NANOS: i64 = 20_000;
const MAX_DELAY_NANOS: i64 = 100_000_000;
/// The least delay of a path is forgotten by this much in each window, in case the path itself has grown longer.
const DELAY_CREEP_NANOS: i64 = 10_000;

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

/// How long a node's readings take to come, in nanoseconds.
///
/// An overloaded link has a queue that outlasts a window, and often in one direction only. All of it may have held up
/// a reading, or none. So clocks are steered without it, and blamed only for what it cannot explain.
struct Delay {
    /// Half the round trip with no queue on the way.
    least: i64,
    /// What the round trip of the last reading took beyond that.
    queue: i64,
}

impl Delay {
    const UNKNOWN: Self = Self { least: MAX_DELAY_NANOS, queue: 0 };

    fn note(&mut self, half_round_trip: i64) {
        self.least = self.least.min(half_round_trip);
        self.queue = 2 * (half_round_trip - self.least);
    }

    /// The smallest skew that fits the last reading, which `leads` this node's clock as it comes.
    fn skew_of(&self, leads: i64) -> i64 {
        0.clamp(leads + self.least, leads + self.least + self.queue)
    }
}

/// One incarnation of another node.
struct Peer {
    heard: Heard,
    heard_at: Moment,
    newest_datagram: u64,
    newest_head: u64,
    /// Its wall clock minus this node's monotonic clock.
    wall_offset: i64,
    /// How far its slot clock is from its own wall clock.
    wall_error: u64,
    /// See [`Clocks::lag`]: in this window, and in the one before.
    lags: [Option<i64>; 2],
    delay: Delay,
    /// How far its slot clock is ahead of this node's, by the least delayed reading of this window, and of the last.
    skews: [Option<i64>; 2],
    /// How many readings this window has had, not counting those made in a burst.
    readings: u32,
    /// When the last of them was made, by its own monotonic clock.
    counted_at: Moment,
}

impl Peer {
    fn has_drained(&self) -> bool {
        self.heard.report.is_draining && !self.heard.report.standing.is_member()
    }

    fn lag(&self) -> Option<i64> {
        self.lags.into_iter().flatten().min()
    }
}

pub struct Peers {
    peers: Vec<Option<Peer>>,
    /// The nodes that have not missed `crash_after` frames.
    alive: NodeSet,
    window_began: Moment,
    skewed_windows: u32,
}

impl Peers {
    pub fn new() -> Self {
        let peers = (0..Grid::MAX_NODES).map(|_| None).collect();
        Self { peers, alive: NodeSet::EMPTY, window_began: Moment(0), skewed_windows: 0 }
    }

    pub fn alive(&self) -> NodeSet {
        self.alive
    }

    /// Stops hearing all but `nodes`.
    pub fn keep_only(&mut self, nodes: NodeSet) {
        self.alive = self.alive & nodes;
    }

    fn peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers[node.index()].as_ref().filter(|_| self.alive.contains(node))
    }

    /// The latest word of a node that is alive.
    pub fn heard(&self, node: NodeId) -> Option<&Heard> {
        self.peer(node).map(|peer| &peer.heard)
    }

    /// The latest report of a node that is alive and in `epoch`.
    pub fn report(&self, node: NodeId, epoch: Epoch) -> Option<&Report> {
        self.heard(node).filter(|heard| heard.epoch == epoch).map(|heard| &heard.report)
    }

    /// Those of `nodes` that are alive, in `epoch`, and whose report passes `test`.
    pub fn such_that(&self, nodes: NodeSet, epoch: Epoch, test: impl Fn(&Report) -> bool) -> NodeSet {
        nodes.filter(|node| self.report(node, epoch).is_some_and(&test))
    }

    /// Notes a datagram. Returns whether it has the newest head so far.
    pub fn handle_header(&mut self, cx: &mut Context, header: &Header) -> bool {
        let known = &mut self.peers[header.from.index()];
        if known.as_ref().is_none_or(|peer| peer.heard.incarnation != header.incarnation) {
            // Incarnations have no order, so a straggler from an old one must not displace one that is alive.
            if self.alive.contains(header.from) || header.head.is_none() {
                return false;
            }
            *known = None;
        }
        let peer = known.get_or_insert_with(|| Peer {
            heard: Heard::default(),
            heard_at: cx.awake,
            newest_datagram: header.number,
            newest_head: 0,
            wall_offset: 0,
            wall_error: 0,
            lags: [None; 2],
            delay: Delay::UNKNOWN,
            skews: [None; 2],
            readings: 0,
            counted_at: Moment(0),
        });
        let lost = header.number.saturating_sub(peer.newest_datagram).saturating_sub(1);
        cx.counters.datagrams_lost = cx.counters.datagrams_lost.saturating_add(lost);
        cx.counters.losses_beyond_bound += u64::from(lost > cx.config.tuning.loss_bound.into());
        peer.newest_datagram = peer.newest_datagram.max(header.number);
        let head = header.head.as_ref().filter(|_| header.number > peer.newest_head);
        if let Some(head) = head {
            peer.newest_head = header.number;
            peer.heard = Heard { incarnation: header.incarnation, epoch: header.epoch, report: head.report };
        }
        if head.is_some() || self.alive.contains(header.from) {
            peer.heard_at = cx.awake;
            self.alive = self.alive.with(header.from);
        }
        head.is_some()
    }

    /// Takes in the clock readings of the newest head. If the sender keeps `epoch`'s schedule, returns a time
    /// that its steered clock has surely reached.
    pub fn handle_clocks(
        &mut self,
        cx: &Context,
        now: Now,
        clock: &SlotClock,
        epoch: Epoch,
        (from, theirs): (NodeId, &Clocks),
    ) -> Option<UnixTime> {
        let peer = self.peers[from.index()].as_mut()?;
        peer.wall_offset = difference(theirs.wall.0, now.monotonic.0);
        peer.wall_error = theirs.reading.0.abs_diff(theirs.wall.0);
        let lag = difference(now.monotonic.0, theirs.monotonic.0);
        peer.lags[0] = Some(peer.lags[0].map_or(lag, |least| least.min(lag)));
        if peer.heard.epoch != epoch || peer.heard.report.standing != Standing::Open {
            return None;
        }
        let Some((_, their_lag)) = theirs.lag.filter(|(about, _)| *about == cx.incarnation) else {
            return Some(theirs.steered);
        };
        peer.delay.note((lag.saturating_add(their_lag) / 2).clamp(0, MAX_DELAY_NANOS));
        if theirs.monotonic - peer.counted_at >= cx.limits.slot / 2 {
            (peer.readings, peer.counted_at) = (peer.readings + 1, theirs.monotonic);
        }
        if peer.lags[0] == Some(lag) || peer.skews[0].is_none() {
            peer.skews[0] = Some(peer.delay.skew_of(difference(theirs.reading.0, clock.reading(now).0)));
        }
        let way = if clock.is_ahead() { 0 } else { (peer.delay.least - DELAY_MARGIN_NANOS).max(0) };
        Some(shifted(theirs.steered, way))
    }

    /// The number of the newest head that came from `node`.
    pub fn newest_head_of(&self, node: NodeId) -> u64 {
        self.peers[node.index()].as_ref().map_or(0, |peer| peer.newest_head)
    }

    /// What to tell `node` about the frames that come from it.
    pub fn lag_of(&self, node: NodeId) -> Option<(Incarnation, i64)> {
        let peer = self.peers[node.index()].as_ref()?;
        Some((peer.heard.incarnation, peer.lag()?))
    }

    /// The wall clock of a node that is alive.
    pub fn wall_of(&self, node: NodeId, now: Now) -> Option<UnixTime> {
        self.peer(node).map(|peer| shifted(UnixTime(now.monotonic.0), peer.wall_offset))
    }

    /// The most by which a queue may have made another node's wall clock look slow.
    pub fn longest_queue(&self) -> Duration {
        let queues = self.alive.iter().filter_map(|node| Some(self.peer(node)?.delay.queue));
        Duration::from_nanos(queues.max().unwrap_or(0).unsigned_abs())
    }

    /// After this node's own pause: gives each of the others a whole `crash_after` again.
    pub fn listen_afresh(&mut self, awake: Moment) {
        self.peers.iter_mut().flatten().for_each(|peer| peer.heard_at = awake);
    }

    /// Once a slot.
    pub fn tick(&mut self, cx: &Context, now: Now, clock: &SlotClock, silence_limit: Duration) {
        self.alive = self.alive.filter(|node| {
            self.peers[node.index()].as_ref().is_some_and(|peer| {
                // Until one incarnation is given up, the next is not heard.
                let limit =
                    if peer.has_drained() { silence_limit.min(cx.limits.settle) } else { silence_limit };
                cx.since(peer.heard_at) < limit
            })
        });
        if cx.since(self.window_began) < WINDOW {
            return;
        }
        self.window_began = cx.awake;
        for peer in self.peers.iter_mut().flatten() {
            peer.lags = [None, peer.lags[0]];
            let is_witness =
                cx.limits.slot * SLOTS_PER_READING * std::mem::take(&mut peer.readings) >= WINDOW;
            peer.skews = [None, peer.skews[0].filter(|_| is_witness)];
            peer.delay.least += DELAY_CREEP_NANOS;
        }
        let odd = self.own_clock_is_odd(cx, clock.reading(now).0.abs_diff(now.wall.0));
        self.skewed_windows = if odd { self.skewed_windows + 1 } else { 0 };
    }

    /// Whether most members' clocks were outside the bound in the last window. In a tie the blame goes to the
    /// side that is further from its wall clocks.
    fn own_clock_is_odd(&self, cx: &Context, own_wall_error: u64) -> bool {
        let (mut near, mut far, mut far_wall_error) = (1, 0, u64::MAX);
        for peer in self.alive.iter().filter_map(|node| self.peer(node)) {
            match peer.skews[1].map(|skew| Duration::from_nanos(skew.unsigned_abs()) <= cx.limits.skew) {
                Some(true) => near += 1,
                Some(false) => (far, far_wall_error) = (far + 1, far_wall_error.min(peer.wall_error)),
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
        let skews = self.alive.iter().filter_map(|node| self.peer(node)?.skews[1]);
        skews.max_by_key(|skew| skew.unsigned_abs()).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_in_either_direction_is_no_skew_but_hides_no_more_than_itself() {
        let (way, queue) = (500, 20_000);
        let mut delay = Delay::UNKNOWN;
        delay.note(way);
        assert_eq!(delay.skew_of(-3_000 - way), -3_000);
        delay.note(way + queue / 2);
        assert_eq!(delay.skew_of(-way - queue), 0);
        assert_eq!(delay.skew_of(-way), 0);
        assert_eq!(delay.skew_of(-3_000 - way - queue), -3_000);
        assert_eq!(delay.skew_of(3_000 - way), 3_000);
    }
}
