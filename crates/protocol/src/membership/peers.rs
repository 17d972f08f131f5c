//! What a node has heard from each of the others, and whether its own clock is the odd one among them.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use types::planted::Bug;
use types::{Epoch, Incarnation, Moment, Patience, ReplicaId, ReplicaSet, UnixTime};

use crate::Now;
use crate::clock::Reading;
use crate::clock::{PeerClock, WINDOW, difference};
use crate::context::Context;
use crate::membership::crash_limit::CrashLimit;
use crate::membership::path_health::{PathHealth, Verdict};
use crate::transport::datagram::{Clocks, FrameHeader, Report, Standing};

/// A clock is skewed once it has been outside the bound for this many windows in a row.
const SKEWED_WINDOWS: u32 = 4;

/// A member is suspected after this many times the longest silence that is usual among the peers.
const JITTER_MARGIN: u32 = 3;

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
    /// When its last three silences ended that would have made it late, the oldest first.
    stalls: [Option<Moment>; 3],
    /// The silence before its last burst of datagrams, and when that burst began.
    last_silence: (Duration, Moment),
    newest_datagram: u64,
    newest_heartbeat: u64,
    clock: PeerClock,
    /// When its last heartbeat came, and for how long its wall clock had then been steady.
    steadiness: (Moment, Duration),
    /// The pace that it last asked for.
    pace: u8,
    path: PathHealth,
    /// What it makes of the path from this node.
    its_verdict: Verdict,
    /// From when until when it rested with a trial of the path to this node yet to pass, if that was so when it last rested.
    untried: Option<(Moment, Moment)>,
}

impl Peer {
    fn has_drained(&self) -> bool {
        let report = self.heard.report;
        report.is_draining && !report.standing.is_member() && !Bug::DrainedStaysAlive.is_planted()
    }
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<ReplicaId, Peer>,
    /// Whether this node is a resting witness, to which the others speak only when spoken to.
    pub is_resting: bool,
    /// The [pace](crate::witness_pace) that this node asks for, or zero.
    pub own_pace: u8,
    /// The nodes that have not been given up for their silence.
    alive: ReplicaSet,
    /// It follows the silences of those that are awake.
    patience: Patience,
    crash_limit: CrashLimit,
    window_began: Moment,
    skewed_windows: u32,
}

impl Peers {
    pub fn alive(&self) -> ReplicaSet {
        self.alive
    }

    /// Those that are alive and not resting.
    pub fn awake(&self) -> ReplicaSet {
        self.alive.filter(|node| !self.peers[&node].heard.report.is_resting)
    }

    /// The pace of the path to `node`, which is the slower of those that its ends ask for. A silence does not end it, as the spare may
    /// only be behind with its datagrams.
    pub fn pace_with(&self, node: ReplicaId) -> u8 {
        self.peers.get(&node).map_or(0, |peer| peer.pace).max(self.own_pace).max(1)
    }

    /// The nodes that have sent something within `span`.
    pub fn heard_within(&self, cx: &Context, span: Duration) -> ReplicaSet {
        self.alive.filter(|node| cx.since(self.peers[&node].heard_at) < span)
    }

    /// A member that is silent for this long is given up, if the shard can go on at once without it.
    pub fn patience(&self, cx: &Context) -> Duration {
        let least = if Bug::NoQuickFailover.is_planted() { cx.timing.crash } else { cx.timing.suspect };
        self.patience.limit(JITTER_MARGIN, least..=cx.timing.crash)
    }

    /// The nodes whose present silence is not much longer than the one just before. One that is falling behind with its work shows
    /// that at once, whereas the patience takes a tenth of a second to follow.
    pub fn keeping_pace(&self, cx: &Context) -> ReplicaSet {
        let keeps_pace = |peer: &Peer| cx.since(peer.heard_at) < peer.last_silence.0 * JITTER_MARGIN;
        self.alive.filter(|node| keeps_pace(&self.peers[&node]))
    }

    /// Trouble that a member only hears of must last this long before it acts. That grows with the [`CrashLimit`].
    pub fn patience_with_trouble(&self, cx: &Context) -> Duration {
        cx.timing.settle + (self.crash_limit.of_members(cx) - cx.timing.crash)
    }

    /// The nodes that keep stalling. One pause, however long, does not count.
    pub fn stuttering(&self, cx: &Context) -> ReplicaSet {
        self.alive
            .filter(|node| self.peers[&node].stalls[0].is_some_and(|at| cx.since(at) < cx.timing.stutter))
    }

    /// The nodes whose last round trip took this much longer than their shortest.
    pub fn delayed_by(&self, delay: Duration) -> ReplicaSet {
        self.alive.filter(|node| self.round_trip(node).is_some_and(|(_, queue)| queue >= delay))
    }

    /// The latest word of each node that is alive.
    pub fn all_heard(&self) -> impl Iterator<Item = (ReplicaId, Heard)> {
        self.alive.iter().map(|node| (node, self.peers[&node].heard))
    }

    /// The shortest round trip to a node that is alive, and how much longer the last one took.
    pub fn round_trip(&self, node: ReplicaId) -> Option<(Duration, Duration)> {
        let clock = &self.peer(node)?.clock;
        Some((clock.delay()? * 2, clock.queue()))
    }

    /// Once a slot: keeps the [record of each path](crate::membership::path_health).
    pub fn judge_paths(&mut self, cx: &Context, is_own_disk_late: bool) {
        if !cx.config.tuning.evict_slow_replicas {
            return;
        }
        for (&node, peer) in &mut self.peers {
            if self.is_resting || peer.heard.report.is_resting {
                peer.path.rest();
            } else if !self.alive.contains(node) {
                peer.path.handle_silence(cx);
            }
            peer.path.tick(cx, is_own_disk_late);
        }
    }

    /// What to tell `node` about the path from it.
    pub fn verdict_on(&self, node: ReplicaId) -> Verdict {
        self.peers.get(&node).map(|peer| peer.path.verdict()).unwrap_or_default()
    }

    /// The nodes that are alive, and whose paths have one of these `verdicts` from the end that thinks worse of them.
    pub fn with_path(&self, verdicts: impl RangeBounds<Verdict>) -> ReplicaSet {
        self.alive.filter(|node| verdicts.contains(&self.verdict_on(node).min(self.peers[&node].its_verdict)))
    }

    /// Whether `node` is alive, and has not said that a [trial](crate::transport::Trial) of its path to this node has yet to pass.
    pub fn has_tried_path(&self, node: ReplicaId) -> bool {
        self.peer(node).is_some_and(|peer| peer.untried.is_none())
    }

    /// Whether it has said so for longer than a trial takes. A standby that is called as soon as it starts has had no time for one.
    pub fn has_failed_trial(&self, cx: &Context, node: ReplicaId) -> bool {
        let untried = self.peer(node).and_then(|peer| peer.untried);
        untried.is_some_and(|(since, until)| until - since >= cx.timing.resting_crash)
    }

    /// Stops hearing all but `nodes`.
    pub fn keep_only(&mut self, nodes: ReplicaSet) {
        self.alive = self.alive & nodes;
    }

    fn peer(&self, node: ReplicaId) -> Option<&Peer> {
        self.peers.get(&node).filter(|_| self.alive.contains(node))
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
        (nodes & self.alive).filter(|node| self.report(node, epoch).is_some_and(&test))
    }

    /// Notes a datagram. Returns whether it has the newest heartbeat so far.
    pub fn handle_header(&mut self, cx: &mut Context, from: ReplicaId, header: &FrameHeader) -> bool {
        let known = self.peers.get(&from);
        if known.is_none_or(|peer| peer.heard.incarnation != header.incarnation) {
            // Incarnations have no order, so a straggler from an old one must not displace one that is alive. Between
            // rare heartbeats that would keep a new one waiting for long, and nothing depends on them.
            let is_rarely_heard = self.is_resting || known.is_some_and(|peer| peer.heard.report.is_resting);
            if (self.alive.contains(from) && !is_rarely_heard) || header.heartbeat.is_none() {
                return false;
            }
            self.peers.remove(&from);
        }
        let peer = self.peers.entry(from).or_insert_with(|| Peer {
            heard: Heard::default(),
            heard_at: cx.awake,
            stalls: [None; 3],
            last_silence: (Duration::ZERO, cx.awake),
            newest_datagram: header.number,
            newest_heartbeat: 0,
            clock: PeerClock::UNKNOWN,
            steadiness: (cx.awake, Duration::ZERO),
            pace: 0,
            path: PathHealth::default(),
            its_verdict: Verdict::default(),
            untried: None,
        });
        let is_heard = self.alive.contains(from)
            || (header.heartbeat.is_some() && header.number > peer.newest_heartbeat);
        if is_heard && !peer.heard.report.is_resting && !self.is_resting {
            let silence =
                cx.since(peer.heard_at).saturating_sub(cx.timing.wait_at(peer.pace.max(self.own_pace)));
            self.patience.observe(cx.awake, silence);
            if silence > peer.last_silence.0 || cx.since(peer.last_silence.1) > cx.timing.slot {
                peer.last_silence = (silence, cx.awake);
            }
            if silence > cx.timing.late {
                peer.stalls = [peer.stalls[1], peer.stalls[2], Some(cx.awake)];
            }
        }
        let lost = header.number.saturating_sub(peer.newest_datagram).saturating_sub(1);
        cx.counters.datagrams_lost = cx.counters.datagrams_lost.saturating_add(lost);
        cx.counters.losses_beyond_bound += u64::from(lost > cx.config.tuning.loss_bound.into());
        if header.number < peer.newest_datagram {
            peer.path.handle_straggler();
        } else {
            peer.path.handle_datagram(lost);
        }
        peer.newest_datagram = peer.newest_datagram.max(header.number);
        let heartbeat = header.heartbeat.as_ref().filter(|_| header.number > peer.newest_heartbeat);
        if let Some(heartbeat) = heartbeat {
            peer.newest_heartbeat = header.number;
            peer.its_verdict = heartbeat.verdict;
            peer.pace = heartbeat.pace;
            peer.steadiness = (cx.awake, Duration::from_secs(heartbeat.steady_seconds.into()));
            if heartbeat.report.is_resting {
                let since = peer.untried.map_or(cx.awake, |(since, _)| since);
                peer.untried = (heartbeat.verdict == Verdict::UNTRIED).then_some((since, cx.awake));
                if peer.untried.is_some() {
                    peer.its_verdict = Verdict::default();
                }
            }
            peer.heard =
                Heard { incarnation: header.incarnation, epoch: header.epoch, report: heartbeat.report };
        }
        if is_heard {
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
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let is_open = peer.heard.epoch == epoch && peer.heard.report.standing == Standing::Open;
        // A witness closes no slots, so its slot clock matters to nobody.
        let keeps_schedule = is_open && !from.is_witness() && !cx.is_witness();
        if !peer.clock.handle_reading(cx.incarnation, now, theirs) {
            return;
        }
        if keeps_schedule {
            peer.clock.compare(cx, now, own, theirs);
        }
    }

    /// The number of the newest heartbeat that came from `node`.
    pub fn newest_heartbeat_of(&self, node: ReplicaId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.newest_heartbeat)
    }

    /// What to tell `node` about the frames that come from it.
    pub fn lag_of(&self, node: ReplicaId) -> Option<(Incarnation, i64)> {
        let peer = self.peers.get(&node)?;
        Some((peer.heard.incarnation, peer.clock.lag()?))
    }

    /// The wall clock of a node that is alive.
    pub fn wall_of(&self, node: ReplicaId) -> Option<Reading> {
        self.peer(node)?.clock.wall()
    }

    /// When that was heard, and for how long it had been steady.
    pub fn steadiness_of(&self, node: ReplicaId) -> Option<(Moment, Duration)> {
        self.peer(node).map(|it| it.steadiness)
    }

    /// The slot clock of a node that is alive, and whether that is a member of `epoch` or a later one.
    pub fn slot_clock_of(&self, node: ReplicaId, epoch: Epoch) -> Option<(Reading, bool)> {
        let Peer { heard, clock, .. } = self.peer(node)?;
        Some((clock.slot_clock()?, heard.epoch >= epoch && heard.report.standing.is_member()))
    }

    /// Takes the `members` of a new epoch, and whether the last one ended because a member `was_silent`. A witness may have given a
    /// member up before it learns of the epoch, and takes that back if it is now to wait longer.
    pub fn handle_new_epoch(&mut self, cx: &Context, members: ReplicaSet, was_silent: bool) {
        self.crash_limit.handle_new_epoch(cx, members, was_silent);
        let is_reprieved = |node| {
            let extension = cx.timing.crash..self.crash_limit.of(cx, node);
            self.peers.get(&node).is_some_and(|peer| extension.contains(&cx.since(peer.heard_at)))
        };
        self.alive = self.alive | members.filter(is_reprieved);
    }

    /// After this node's own pause: gives each of the others a whole `crash_after` again.
    pub fn listen_afresh(&mut self, awake: Moment) {
        self.peers.values_mut().for_each(|peer| peer.heard_at = awake);
    }

    /// Once a slot. `own` is what this node's slot clock shows. A sound one has a `usual_lead` over a sound wall clock.
    pub fn tick(&mut self, cx: &Context, now: Now, own: UnixTime, usual_lead: i64) {
        self.alive = self.alive.filter(|node| {
            let peer = &self.peers[&node];
            let limit = if peer.has_drained() {
                cx.timing.drained
            } else if self.is_resting || peer.heard.report.is_resting {
                cx.timing.resting_crash
            } else {
                self.crash_limit.of(cx, node)
            };
            cx.since(peer.heard_at) < limit
        });
        if cx.since(self.window_began) < WINDOW {
            return;
        }
        self.window_began = cx.awake;
        self.peers.values_mut().for_each(|peer| peer.clock.end_window(cx));
        let odd = self.own_clock_is_odd(cx, difference(own.0, now.wall.0), usual_lead);
        self.skewed_windows = if odd { self.skewed_windows + 1 } else { 0 };
    }

    /// Whether most members' clocks were intolerably far from this one in the last window. In a tie the blame goes to the
    /// side whose lead over its wall clocks is further from the usual one.
    fn own_clock_is_odd(&self, cx: &Context, own_lead: i64, usual_lead: i64) -> bool {
        let own_wall_error = own_lead.abs_diff(usual_lead);
        let (mut near, mut far, mut far_wall_error) = (1, 0, u64::MAX);
        for peer in self.alive.iter().filter_map(|node| self.peer(node)) {
            match peer
                .clock
                .skew()
                .map(|skew| Duration::from_nanos(skew.unsigned_abs()) <= cx.timing.intolerable_skew)
            {
                Some(true) => near += 1,
                Some(false) => {
                    (far, far_wall_error) =
                        (far + 1, far_wall_error.min(peer.clock.lead().abs_diff(usual_lead)))
                }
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
