//! Connecting [the slot clock](crate::clock) to a node: whom it follows, and when it lets the node close slots.
//!
//! The limit of Rule 5 comes from [`wall_clocks`](super::wall_clocks). The slot clock is steered across shards, since all share one
//! schedule (Rule 14). Members' clocks have the say. While no member is heard, as when a cluster starts, all follow the
//! first node that they hear. A new process listens for a while before it offers to be a member, so that shards whose
//! wall clocks differ by many slots keep one time from their first answers on.
//!
//! A slot that is far *behind* gives wrong answers too: holds that have expired still count, and new IDs look like the
//! future's. A suspended machine wakes like that, with readings that are as old as its slot clock. So it takes most
//! clocks to move ledger time forward, but the node's own is enough to raise a doubt, and it then closes no slot until
//! another clock has spoken against that doubt.
//!
//! Steering goes on without a process that is paused, fastest while the shards make up a lag. So a member that wakes from a
//! long pause listens to the others again before it closes a slot or releases an answer, and nobody follows its clock
//! meanwhile.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Moment, ReplicaId, Slot, UnixTime};

use super::wall_clocks::RECENT_FOR;
use super::{Node, Role, ShardState};
use crate::clock::{Estimate, PACERS, Pacers, Reading, Vote, difference, shifted, time_to_part};
use crate::{Now, Timing};

/// A node whose own wall clock is further than this ahead of its slot clock is in doubt.
const MAX_LAG: Duration = Duration::from_secs(5);
/// However wrong the clock layer makes the slot clock, the schedule stays this close to it. Steering cannot see that
/// error, so a larger one would stop a lone survivor for good.
const MAX_ERROR_NANOS: i64 = 1_000_000_000;

impl Node {
    /// Whether it has yet to hear enough of the other shards' clocks to become a member, or to close slots again.
    pub fn is_setting_clock(&self) -> bool {
        self.is_new_to_other_clocks() || self.is_resetting_clock()
    }

    fn is_new_to_other_clocks(&self) -> bool {
        self.cx.has_other_shards
            && !self.cx.is_witness()
            && !Bug::JoinBeforeClockIsSet.is_planted()
            && self
                .clock_set_at
                .is_none_or(|at| self.cx.since(at) < self.cx.timing.settle.max(self.cx.timing.timing_pacers))
    }

    /// Whether it is a member that has just woken from a long pause.
    pub fn is_resetting_clock(&self) -> bool {
        self.is_member() && self.woke_at.is_some_and(|at| self.cx.since(at) < self.cx.timing.settle)
    }

    /// Notes that the process has not run for `span`. One that is starved must still get to the end of its listening.
    pub(super) fn note_pause(&mut self, span: Duration) {
        let may_have_parted = span > time_to_part(self.cx.timing.skew_bound).max(self.cx.timing.crash);
        let keeps_shared_time = self.cx.has_other_shards && !self.cx.is_witness();
        if may_have_parted && keeps_shared_time && !self.is_resetting_clock() {
            self.woke_at = Some(self.cx.awake).filter(|_| !Bug::TrustClockAfterPause.is_planted());
        }
    }

    /// Nobody should steer by a clock that rests on one machine's word, or that has long gone without steering.
    pub(super) fn time_for_others(&self, now: Now) -> Option<UnixTime> {
        self.clock_set_at.filter(|_| !self.is_resetting_clock()).map(|_| self.clock.time(now.monotonic))
    }

    fn vote_of(&self, replica: ReplicaId, now: Now) -> Option<Vote> {
        let (reading, is_member) = if replica == self.cx.me() {
            let time = self.time_for_others(now)?;
            (Reading { time, heard_at: now.monotonic, uncertainty: Duration::ZERO }, self.is_member())
        } else {
            self.peers.slot_clock_of(replica, self.epoch())?
        };
        Some(Vote { node: self.cx.node(replica), shard: self.cx.shard(), reading, is_member })
    }

    /// Takes the latest readings of other nodes' slot clocks, as the router in this process has heard them.
    pub fn set_other_clocks(&mut self, clocks: impl Iterator<Item = Vote>) {
        let shard = self.cx.shard();
        self.other_clocks.clear();
        self.other_clocks.extend(clocks.filter(|vote| vote.shard != shard));
    }

    pub(super) fn walls(&self, now: Now) -> Estimate {
        self.wall_clocks.estimate(now.monotonic).expect("a node always hears its own machine")
    }

    /// Whether the clock lets the epoch close slots, or soon will. A log may be ahead of a clock that was set back.
    pub(super) fn is_time_for(&self, now: Now, configuration: &Configuration) -> bool {
        self.is_within_limit(self.schedule_time(now))
            && !self.is_early_for(now, configuration)
            && !self.doubts_time(now)
    }

    /// Whether the epoch's first slot is so far ahead that a request would time out before it, as after a restore.
    pub(super) fn is_early_for(&self, now: Now, configuration: &Configuration) -> bool {
        configuration.schedule().time_of(configuration.first_slot) - self.schedule_time(now)
            > self.cx.timing.stall
    }

    pub(super) fn is_within_limit(&self, time: UnixTime) -> bool {
        self.limit().is_some_and(|limit| time <= limit)
    }

    /// The last slot that may be confirmed.
    pub(super) fn last_allowed_slot(&self, configuration: &Configuration) -> Slot {
        if Bug::ConfirmBeyondLimit.is_planted() {
            return Slot::NEVER;
        }
        self.limit().map_or(Slot(0), |limit| configuration.schedule().slot_at(limit))
    }

    /// Rule 14: answers the slots whose end the clock has passed by the skew bound. Whoever gets such an answer and then
    /// sends a request finds every other shard's clock past that slot. Returns when the next may be answered.
    pub(super) fn release_answers(&mut self, now: Now) -> Moment {
        let never = Moment(u64::MAX);
        let Some(schedule) = self.configuration.as_ref().map(Configuration::schedule) else { return never };
        if self.is_resetting_clock() {
            return never;
        }
        let everywhere = shifted(self.schedule_time(now), -(self.cx.timing.skew_bound.as_nanos() as i64));
        let first_open =
            if Bug::ReleaseEarly.is_planted() { Slot::NEVER } else { schedule.slot_at(everywhere) };
        self.sequencer.release_before(&mut self.cx, first_open);
        self.sequencer
            .next_to_release()
            .map_or(never, |slot| now.monotonic + (schedule.end_of(slot) - everywhere))
    }

    /// What the slot clock shows behind the clock layer.
    pub(super) fn clock_reading(&self, now: Now) -> UnixTime {
        shifted(self.clock.time(now.monotonic), now.slot_clock_error)
    }

    /// The time by which slots are closed.
    pub fn schedule_time(&self, now: Now) -> UnixTime {
        shifted(self.clock.time(now.monotonic), now.slot_clock_error.clamp(-MAX_ERROR_NANOS, MAX_ERROR_NANOS))
    }

    /// When it next closes a slot.
    pub fn next_tick(&self) -> Moment {
        self.next_tick
    }

    /// Just before a slot ends: steers the slot clock and plans the next such moment. Returns the time to close slots by.
    pub(super) fn keep_time(&mut self, now: Now) -> UnixTime {
        let Timing { slot, close_lead, settle, .. } = self.cx.timing;
        let before = self.schedule_time(now) + close_lead;
        self.steer_clock(now);
        let after = self.schedule_time(now) + close_lead;
        if let Some(configuration) =
            self.configuration.as_ref().filter(|_| !Bug::WaitForTimeOfArrival.is_planted())
        {
            let shown = configuration.schedule().slot_at(self.schedule_time(now));
            self.sequencer.note_clock(shown);
            let has_listened = self.woke_at.take_if(|at| self.cx.since(*at) >= settle).is_some();
            if has_listened && !Bug::TrustArrivalWhileListening.is_planted() {
                self.sequencer.put_off_waiting(shown);
            }
        }
        // A small step back must not put off the slot for whose end the node has just woken.
        let time = if before - after < slot / 2 { before.max(after) } else { after };
        let rest = slot - Duration::from_nanos(time.0 % slot.as_nanos() as u64);
        self.next_tick = now.monotonic + (rest + (time - after)).max(slot / 16);
        time
    }

    fn steer_clock(&mut self, now: Now) {
        let own_shard = self.cx.replicas().iter().filter_map(|replica| self.vote_of(replica, now));
        let mut heard: Vec<_> = own_shard.collect();
        let estimate = |vote: &Vote| vote.reading.estimate(now.monotonic);
        let own_shard: Vec<_> = heard.iter().filter(|vote| vote.is_member).map(estimate).collect();
        if !Bug::IgnoreOtherShardsClocks.is_planted() {
            heard.extend(&self.other_clocks);
        }
        heard.sort_unstable_by_key(|vote| (!vote.is_member, vote.shard, self.cx.grid().rank_of(vote.node)));
        let count = heard.iter().filter(|vote| vote.is_member).count().clamp(1, PACERS);
        let mut pacers: Vec<_> = heard.iter().take(count).map(estimate).collect();
        let include_other_shards = heard.iter().take(count).any(|vote| vote.shard != self.cx.shard());
        let include_own_shard = heard.iter().take(count).any(|vote| vote.shard == self.cx.shard());
        let walls = self.walls(now);
        if heard.first().is_some_and(|first| !first.is_member && first.node == self.cx.config.me) {
            self.clock.catch_up(now.monotonic, walls);
            pacers.clear();
        }
        if Bug::TrustOneClock.is_planted() {
            self.clock.set(now.monotonic, now.wall);
        } else if !self.report.standing.is_member() && Bug::JoinerClockNeverStepsBack.is_planted() {
            let own = self.clock.time(now.monotonic);
            self.clock.set(now.monotonic, pacers.first().map_or(own, |first| own.max(first.earliest)));
        } else {
            self.clock.steer(
                now.monotonic,
                self.cx.timing.slot,
                Pacers {
                    all: &pacers,
                    own_shard: &own_shard,
                    include_other_shards,
                    include_own_shard,
                    has_other_shards: self.cx.has_other_shards,
                },
                walls,
            );
        }
    }

    /// Once a slot, for an open member: whether it may close the slots before `time`.
    pub(super) fn may_close_by(&mut self, now: Now, time: UnixTime) -> bool {
        let is_doubted = self.is_far_behind(now, now.wall) && !Bug::CloseSlotsInDoubt.is_planted();
        self.time_doubted_at = is_doubted.then(|| self.time_doubted_at.unwrap_or(self.cx.awake));
        let is_allowed = self.is_within_limit(time);
        self.ask_for_time(now, is_doubted || !is_allowed);
        is_allowed && !self.doubts_time(now) && !self.is_resetting_clock()
    }

    fn doubts_time(&self, now: Now) -> bool {
        self.time_doubted_at.is_some_and(|since| !self.is_overruled(now, since))
    }

    fn is_far_behind(&self, now: Now, wall: UnixTime) -> bool {
        wall - self.clock.time(now.monotonic) > MAX_LAG
    }

    /// Whether another clock has spoken for the slot clock, against a doubt that arose at `since`. A recent reading of the
    /// arbiter's can do so at once. A peer's counts once each peer has either spoken again or been given up, and the arbiter
    /// has replied or failed to. Silence dismisses nothing.
    fn is_overruled(&self, now: Now, since: Moment) -> bool {
        let agrees = |wall: Reading| {
            !self.is_far_behind(now, wall.estimate(now.monotonic).earliest) && self.steady.has_say(wall.time)
        };
        let voters = self.arbiter_client.walls_within(&self.cx, RECENT_FOR);
        let has_told_time = !voters.is_empty() && self.arbiter_client.has_told_time_within(now, RECENT_FOR);
        let mut fresh = voters.iter().filter(|&&(machine, _)| self.arbiter_client.has_read_in_call(machine));
        if has_told_time && fresh.any(|&(_, wall)| agrees(wall)) {
            return true;
        }
        let (waited, Timing { crash, stale_after_waking, .. }) = (self.cx.since(since), self.cx.timing);
        if waited <= stale_after_waking + crash || (!has_told_time && self.arbiter_client.is_in_touch()) {
            return false;
        }
        // What came at first may have waited in the socket since before the machine was suspended.
        let peers = self.peers.heard_within(&self.cx, waited - stale_after_waking);
        self.walls_of(peers, now).any(|(_, wall)| agrees(wall)) || Bug::SilenceEndsDoubt.is_planted()
    }

    /// The last slot that this node has closed, if its epoch is open and it has closed any.
    pub fn last_closed_slot(&self) -> Option<Slot> {
        if let ShardState::Loaded(_, Role::Open(open)) = &self.shard_state { open.closed() } else { None }
    }

    /// The same for the entries that it has confirmed.
    pub fn last_confirmed_slot(&self) -> Option<Slot> {
        if let ShardState::Loaded(_, Role::Open(open)) = &self.shard_state {
            open.last_confirmed()
        } else {
            None
        }
    }

    /// Whether the slot clock has been set back so far, behind slots already closed, that a change of epoch is quicker
    /// than waiting. That change gives up the slots past the cuts.
    pub(super) fn has_closed_ahead(&self, now: Now) -> bool {
        let (timing, closed) = (self.cx.timing, self.configuration.as_ref().zip(self.last_closed_slot()));
        let wait = closed
            .map(|(configuration, slot)| configuration.schedule().time_of(slot) - self.schedule_time(now));
        wait.is_some_and(|wait| wait > timing.stall + timing.intolerable_skew * 2)
            && !Bug::WaitForClosedSlots.is_planted()
    }

    /// How many nanoseconds the farthest slot clock is ahead of this one, among its peers' and the pacers' of other shards.
    /// A reading counts only for what its time on the way cannot explain.
    pub(super) fn worst_skew(&self, now: Now) -> i64 {
        let (own, pacers) = (self.clock_reading(now), self.other_clocks.iter().filter(|vote| vote.is_member));
        let skews = pacers.map(|vote| difference(vote.reading.estimate(now.monotonic).nearest(own).0, own.0));
        skews.chain([self.peers.worst_skew()]).max_by_key(|skew| skew.unsigned_abs()).unwrap_or(0)
    }

    /// How many nanoseconds ledger time is ahead of this node's own wall clock. It has come at least as far as the log.
    pub(super) fn lead_over_wall_clock(&self, now: Now) -> i64 {
        let logged = self.configuration.as_ref().zip(self.shard_state.copy());
        let logged = logged.map_or(UnixTime(0), |(configuration, copy)| {
            configuration.schedule().time_of(copy.log().end().slot)
        });
        difference(self.clock.time(now.monotonic).max(logged).0, now.wall.0)
    }
}
