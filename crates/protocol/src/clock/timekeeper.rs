//! All that a node keeps about time: whose clocks it follows, and when those let it close slots.
//!
//! The slot clock is steered across shards, since all share one schedule (Rule 14). Members' clocks have the say. While no member
//! is heard, as when a cluster starts, all follow the first node that they hear. A new process listens for a while before it offers
//! to be a member, so that shards whose wall clocks differ by many slots keep one time from their first answers on.
//!
//! A time that is far *behind* gives wrong answers too: holds that have expired still count, and new IDs look like the
//! future's. A suspended machine wakes like that, with readings that are as old as its slot clock. So it takes most
//! clocks to move ledger time forward, but the node's own is enough to raise a doubt, and it then closes no slot until
//! another clock has spoken against that doubt.
//!
//! Steering goes on without a process that is paused. So a member that wakes from a long pause listens to the others again before
//! it closes a slot or releases an answer, and nobody follows its clock meanwhile.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, ReplicaId, UnixTime};

use super::hearing::{Hearing, RECENT_FOR};
use super::leap_guard::{Findings, LeapGuard};
use super::slot_clock::{Pacers, SlotClock, time_to_part};
use super::{Estimate, PACERS, Reading, Vote, WallClocks, difference, shifted};
use crate::context::Context;
use crate::transport::datagram::Clocks;
use crate::{Contradictor, Now, Timing};

/// A node whose own wall clock is further than this ahead of its slot clock is in doubt.
const MAX_LAG: Duration = Duration::from_secs(5);
/// However wrong the clock layer makes the slot clock, the schedule stays this close to it. Steering cannot see that
/// error, so a larger one would stop a lone survivor for good.
const MAX_ERROR_NANOS: i64 = 1_000_000_000;
/// How often a node that needs the arbiter's clock asks, so that it has the next reading before the last runs out.
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct Timekeeper {
    slot_clock: SlotClock,
    /// When two machines' wall clocks were first heard, and so the slot clock could be set.
    set_at: Option<Moment>,
    /// When it last woke from a pause in which its slot clock may have parted from the other shards'.
    woke_at: Option<Moment>,
    /// The slot clocks of some nodes of other shards.
    other_clocks: Vec<Vote>,
    /// Those that count toward the majority, by machine.
    wall_clocks: WallClocks<u32>,
    /// Since when its own wall clock has said that ledger time is far behind.
    doubted_at: Option<Moment>,
    leaps: LeapGuard,
}

impl Timekeeper {
    pub fn new(now: Now) -> Self {
        Self {
            slot_clock: SlotClock::default(),
            set_at: None,
            woke_at: None,
            other_clocks: Vec::new(),
            wall_clocks: WallClocks::new(),
            doubted_at: None,
            leaps: LeapGuard::new(now.monotonic),
        }
    }

    /// Whether it has yet to hear enough of the other shards' clocks to become a member.
    pub fn is_new_to_other_clocks(&self, cx: &Context) -> bool {
        cx.has_other_shards
            && !cx.is_witness()
            && !Bug::JoinBeforeClockIsSet.is_planted()
            && self.set_at.is_none_or(|at| cx.since(at) < cx.timing.settle.max(cx.timing.timing_pacers))
    }

    /// Whether it is a member that has just woken from a long pause.
    pub fn is_resetting(&self, Hearing { cx, is_member, .. }: Hearing<'_>) -> bool {
        is_member && self.woke_at.is_some_and(|at| cx.since(at) < cx.timing.settle)
    }

    /// Notes that the process has not run for `span`. One that is starved must still get to the end of its listening.
    pub fn note_pause(&mut self, hearing: Hearing<'_>, span: Duration) {
        let cx = hearing.cx;
        let may_have_parted = span > time_to_part(cx.timing.skew_bound).max(cx.timing.crash);
        let keeps_shared_time = cx.has_other_shards && !cx.is_witness();
        if may_have_parted && keeps_shared_time && !self.is_resetting(hearing) {
            self.woke_at = Some(cx.awake).filter(|_| !Bug::TrustClockAfterPause.is_planted());
        }
    }

    /// Returns true once, when it has listened for long enough after such a pause.
    pub fn end_listening(&mut self, cx: &Context) -> bool {
        self.woke_at.take_if(|at| cx.since(*at) >= cx.timing.settle).is_some()
    }

    /// Nobody should steer by a clock that rests on one machine's word, or that has long gone without steering.
    pub fn time_for_others(&self, hearing: Hearing<'_>) -> Option<UnixTime> {
        self.set_at.filter(|_| !self.is_resetting(hearing)).map(|_| self.steered(hearing.now))
    }

    /// What a heartbeat tells `peer`.
    pub fn clocks_for(&self, hearing: Hearing<'_>, peer: ReplicaId) -> Clocks {
        let Hearing { now, peers, .. } = hearing;
        let clocks = Clocks {
            monotonic: now.monotonic,
            wall: now.wall,
            steered: self.time_for_others(hearing),
            reading: self.reading(now),
            steady_lag: None,
            lag: peers.lag_of(peer),
        };
        self.leaps.tell(hearing, peer, clocks)
    }

    /// What the slot clock shows in front of the clock layer.
    pub fn steered(&self, now: Now) -> UnixTime {
        self.slot_clock.time(now.monotonic)
    }

    /// What it shows behind that.
    pub fn reading(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error)
    }

    /// The time by which slots are closed.
    pub fn schedule_time(&self, now: Now) -> UnixTime {
        shifted(self.steered(now), now.slot_clock_error.clamp(-MAX_ERROR_NANOS, MAX_ERROR_NANOS))
    }

    /// Takes the latest readings of other shards' slot clocks.
    pub fn set_other_clocks(&mut self, clocks: impl Iterator<Item = Vote>) {
        self.other_clocks.clear();
        self.other_clocks.extend(clocks);
    }

    /// How many nanoseconds each pacer of another shard is ahead. A reading counts only for what its time on the way cannot explain.
    pub fn skews_of_pacers(&self, now: Now) -> impl Iterator<Item = i64> {
        let (own, pacers) = (self.reading(now), self.other_clocks.iter().filter(|vote| vote.is_member));
        pacers.map(move |vote| difference(vote.reading.estimate(now.monotonic).nearest(own).0, own.0))
    }

    /// Brings the evidence up to date with what has been heard, before anything is decided by it.
    pub fn hear_wall_clocks(&mut self, hearing: Hearing<'_>) {
        let counted = self.leaps.counted_clocks(hearing);
        counted.iter().for_each(|&(machine, reading)| self.wall_clocks.hear(machine, reading));
        self.wall_clocks.forget_silent(|machine| counted.iter().all(|&(other, _)| other != machine));
        if self.set_at.is_none() {
            self.slot_clock.set(hearing.now.monotonic, self.walls(hearing.now).earliest);
            self.set_at = self.wall_clocks.limit().map(|_| hearing.cx.awake);
        }
    }

    fn walls(&self, now: Now) -> Estimate {
        self.wall_clocks.estimate(now.monotonic).expect("a node always hears its own machine")
    }

    /// Once a slot, and at each heartbeat of a resting witness.
    pub fn watch(&mut self, hearing: Hearing<'_>) -> Findings {
        self.leaps.watch(hearing, &self.wall_clocks, self.steered(hearing.now))
    }

    /// Follows a leap of the wall clocks that the monotonic clocks deny now, and no later one.
    pub fn accept_time(&mut self) {
        self.leaps.accept();
    }

    pub fn contradictor(&self) -> Option<Contradictor> {
        self.leaps.contradictor()
    }

    /// The latest time that a slot may have if it is to be closed or confirmed.
    pub fn limit(&self) -> Option<UnixTime> {
        if Bug::TrustOneClock.is_planted() {
            return Some(UnixTime(u64::MAX));
        }
        self.wall_clocks.limit().map(|limit| self.leaps.lower(limit))
    }

    pub fn is_within_limit(&self, time: UnixTime) -> bool {
        self.limit().is_some_and(|limit| time <= limit)
    }

    fn vote_of(&self, hearing: Hearing<'_>, replica: ReplicaId) -> Option<Vote> {
        let Hearing { now, cx, peers, .. } = hearing;
        let (reading, is_member) = if replica == cx.me() {
            let time = self.time_for_others(hearing)?;
            (Reading { time, heard_at: now.monotonic, uncertainty: Duration::ZERO }, hearing.is_member)
        } else {
            peers.slot_clock_of(replica, hearing.epoch())?
        };
        Some(Vote { node: cx.node(replica), shard: cx.shard(), reading, is_member })
    }

    /// Corrects the slot clock, once a slot.
    pub fn steer(&mut self, hearing: Hearing<'_>) {
        let Hearing { now, cx, .. } = hearing;
        let own_shard = cx.replicas().iter().filter_map(|replica| self.vote_of(hearing, replica));
        let mut heard: Vec<_> = own_shard.collect();
        let estimate = |vote: &Vote| vote.reading.estimate(now.monotonic);
        let own_shard: Vec<_> = heard.iter().filter(|vote| vote.is_member).map(estimate).collect();
        if !Bug::IgnoreOtherShardsClocks.is_planted() {
            heard.extend(&self.other_clocks);
        }
        heard.sort_unstable_by_key(|vote| (!vote.is_member, vote.shard, cx.grid().rank_of(vote.node)));
        let count = heard.iter().filter(|vote| vote.is_member).count().clamp(1, PACERS);
        let mut pacers: Vec<_> = heard.iter().take(count).map(estimate).collect();
        let include_other_shards = heard.iter().take(count).any(|vote| vote.shard != cx.shard());
        let include_own_shard = heard.iter().take(count).any(|vote| vote.shard == cx.shard());
        let walls = self.walls(now);
        if heard.first().is_some_and(|first| !first.is_member && first.node == cx.config.me) {
            self.slot_clock.catch_up(now.monotonic, walls);
            pacers.clear();
        }
        if Bug::TrustOneClock.is_planted() {
            self.slot_clock.set(now.monotonic, now.wall);
        } else if !hearing.is_member && Bug::JoinerClockNeverStepsBack.is_planted() {
            let own = self.steered(now);
            self.slot_clock.set(now.monotonic, pacers.first().map_or(own, |first| own.max(first.earliest)));
        } else {
            let pacers = Pacers {
                all: &pacers,
                own_shard: &own_shard,
                include_other_shards,
                include_own_shard,
                has_other_shards: cx.has_other_shards,
            };
            self.slot_clock.steer(now.monotonic, cx.timing.slot, pacers, walls);
        }
    }

    /// Once a slot, for an open replica: returns whether its own wall clock says that ledger time is far behind.
    pub fn note_doubt(&mut self, Hearing { now, cx, .. }: Hearing<'_>) -> bool {
        let is_doubted = self.is_far_behind(now, now.wall) && !Bug::CloseSlotsInDoubt.is_planted();
        self.doubted_at = is_doubted.then(|| self.doubted_at.unwrap_or(cx.awake));
        is_doubted
    }

    /// Whether no other clock has yet spoken against that.
    pub fn doubts_time(&self, hearing: Hearing<'_>) -> bool {
        self.doubted_at.is_some_and(|since| !self.is_overruled(hearing, since))
    }

    fn is_far_behind(&self, now: Now, wall: UnixTime) -> bool {
        wall - self.steered(now) > MAX_LAG
    }

    /// Whether another clock has spoken for the slot clock, against a doubt that arose at `since`. A recent reading of the
    /// arbiter's can do so at once. A peer's counts once each peer has either spoken again or been given up, and the arbiter
    /// has replied or failed to. Silence dismisses nothing.
    fn is_overruled(&self, hearing: Hearing<'_>, since: Moment) -> bool {
        let Hearing { now, cx, peers, arbiter, .. } = hearing;
        let agrees = |wall: Reading| {
            !self.is_far_behind(now, wall.estimate(now.monotonic).earliest) && self.leaps.has_say(wall.time)
        };
        let voters = arbiter.walls_within(cx, RECENT_FOR);
        let has_told_time = !voters.is_empty() && arbiter.has_told_time_within(now, RECENT_FOR);
        let mut fresh = voters.iter().filter(|&&(machine, _)| arbiter.has_read_in_call(machine));
        if has_told_time && fresh.any(|&(_, wall)| agrees(wall)) {
            return true;
        }
        let (waited, Timing { crash, stale_after_waking, .. }) = (cx.since(since), cx.timing);
        if waited <= stale_after_waking + crash || (!has_told_time && arbiter.is_in_touch()) {
            return false;
        }
        // What came at first may have waited in the socket since before the machine was suspended.
        let peers = peers.heard_within(cx, waited - stale_after_waking);
        hearing.walls_of(peers).any(|(_, wall)| agrees(wall)) || Bug::SilenceEndsDoubt.is_planted()
    }

    /// Whether an open member should ask the arbiter for the time now, as the members' clocks are not enough.
    pub fn needs_voters(&self, hearing: Hearing<'_>, is_in_doubt: bool) -> bool {
        let is_needed = is_in_doubt || self.leaps.has_stepped() || !self.members_agree(hearing);
        is_needed && !hearing.arbiter.has_told_time_within(hearing.now, ASK_EVERY)
    }

    /// Whether at least two machines are heard, and all their wall clocks agree with the slot clock.
    fn members_agree(&self, hearing: Hearing<'_>) -> bool {
        let Hearing { now, cx, .. } = hearing;
        let (walls, time) = (|| hearing.walls_of(hearing.timekeepers()), self.steered(now));
        walls().any(|(machine, _)| machine != cx.config.place.machine)
            && walls().all(|(_, wall)| wall.estimate(now.monotonic).agrees_with(time))
    }
}
