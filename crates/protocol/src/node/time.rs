//! Connecting [the clocks](crate::clock) to a node: whose readings count, and when the arbiter is asked for its own.
//!
//! The nodes of a replica may share a machine, so a replica counts as one, and its first live node speaks for it. All
//! nodes then go by the same clocks. The arbiter is one more machine, asked only while the replicas' clocks are too few
//! or disagree.
//!
//! A slot that is far *behind* gives wrong answers too: holds that have expired still count, and new IDs look like the
//! future's. A suspended machine wakes like that, with readings that are as old as its slot clock. So it takes most
//! clocks to move ledger time forward, but the node's own is enough to raise a doubt, and it then closes no slot until
//! the others have been heard again.

use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, Moment, NodeId, Slot, UnixTime};

use super::{Node, Role, ShardState};
use crate::Now;
use crate::clock::{Estimate, Reading, TOLERANCE, difference, shifted};

/// A node whose own wall clock is further than this ahead of its slot clock is in doubt.
const MAX_LAG: Duration = Duration::from_secs(5);
/// How long a reading of the arbiter's clock counts as recent. If it was a second old when it came, that is still
/// well within [`MAX_LAG`].
const RECENT_FOR: Duration = Duration::from_secs(3);
/// How often a node that needs the arbiter's clock asks, so that it has the next reading before the last runs out.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// However wrong the clock layer makes the slot clock, the schedule stays this close to it. Steering cannot see that
/// error, so a larger one would stop a lone survivor for good.
const MAX_ERROR_NANOS: i64 = 1_000_000_000;

/// Whose wall clock a reading is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    Replica(u8),
    Arbiter,
}

impl Node {
    /// Brings the evidence up to date with what has been heard, before anything is decided by it.
    pub(super) fn hear_wall_clocks(&mut self, now: Now) {
        let mut heard = 0_u64;
        for replica_set in 0..self.cx.grid().replicas {
            if let Some(reading) = self.wall_of(replica_set, now) {
                self.wall_clocks.hear(Machine::Replica(replica_set), reading);
                heard |= 1 << replica_set;
            }
        }
        let arbiters = self.arbiter_client.wall_within(&self.cx, RECENT_FOR);
        arbiters.into_iter().for_each(|reading| self.wall_clocks.hear(Machine::Arbiter, reading));
        self.wall_clocks.forget_silent(|machine| match machine {
            Machine::Replica(replica_set) => heard & (1 << replica_set) == 0,
            Machine::Arbiter => arbiters.is_none(),
        });
        // With no member to follow, the slot clock is about to begin an epoch, and must not do so on its own word.
        if (0..self.cx.grid().replicas).all(|replica_set| self.slot_clock_of(replica_set, now).is_none()) {
            self.clock.set(now.monotonic, self.walls(now).earliest);
        }
    }

    fn wall_of(&self, replica_set: u8, now: Now) -> Option<Reading> {
        let own = Reading { time: now.wall, heard_at: now.monotonic, uncertainty: Duration::ZERO };
        self.first_of(
            replica_set,
            |node| if node == self.cx.me() { Some(own) } else { self.peers.wall_of(node) },
        )
    }

    fn slot_clock_of(&self, replica_set: u8, now: Now) -> Option<Estimate> {
        let time = self.clock.time(now.monotonic);
        let own = self.report.standing.is_member().then_some(Estimate { earliest: time, latest: time });
        let of_peer = |node| Some(self.peers.slot_clock_of(node, self.epoch())?.estimate(now.monotonic));
        self.first_of(replica_set, |node| if node == self.cx.me() { own } else { of_peer(node) })
    }

    fn first_of<T>(&self, replica_set: u8, reading_of: impl Fn(NodeId) -> Option<T>) -> Option<T> {
        let grid = self.cx.grid();
        grid.shard_ids().find_map(|shard| reading_of(grid.node(replica_set, shard)))
    }

    fn walls(&self, now: Now) -> Estimate {
        self.wall_clocks.estimate(now.monotonic).expect("a node always hears its own machine")
    }

    /// Whether a slot of this time may be proposed, closed or confirmed (Rule 5).
    pub(super) fn is_within_limit(&self, time: UnixTime) -> bool {
        self.wall_clocks.limit().is_some_and(|limit| time <= limit)
    }

    /// The last slot of `configuration`'s epoch that may be confirmed.
    pub(super) fn last_allowed_slot(&self, configuration: &Configuration) -> Slot {
        if Bug::ConfirmBeyondLimit.is_planted() {
            return Slot::NEVER;
        }
        let limit = self.wall_clocks.limit().filter(|&limit| limit >= configuration.first_time);
        limit.map_or(Slot(0), |limit| configuration.slot_at(limit))
    }

    /// The time to propose for the next epoch's first slot.
    pub(super) fn proposed_time(&self, now: Now) -> UnixTime {
        if Bug::TrustOneClock.is_planted() {
            return now.wall;
        }
        // The monotonic clock may have jumped since the slot clock was last steered.
        self.clock.time(now.monotonic).min(self.walls(now).latest + TOLERANCE)
    }

    /// What the slot clock shows behind the clock layer.
    pub(super) fn clock_reading(&self, now: Now) -> UnixTime {
        shifted(self.clock.time(now.monotonic), now.slot_clock_error)
    }

    /// The time by which slots are closed.
    pub(super) fn schedule_time(&self, now: Now) -> UnixTime {
        shifted(self.clock.time(now.monotonic), now.slot_clock_error.clamp(-MAX_ERROR_NANOS, MAX_ERROR_NANOS))
    }

    /// At a slot boundary: steers the slot clock and plans the next boundary. Returns the time to close slots by.
    pub(super) fn keep_time(&mut self, now: Now) -> UnixTime {
        let (slot, before) = (self.cx.limits.slot, self.schedule_time(now));
        self.steer_clock(now);
        let after = self.schedule_time(now);
        // A small step back must not put off the slot for whose end the node has just woken.
        let time = if before - after < slot / 2 { before.max(after) } else { after };
        let phase = time
            .0
            .wrapping_sub(self.configuration.as_ref().map_or(0, |configuration| configuration.first_time.0))
            as i64;
        let rest = slot - Duration::from_nanos(phase.rem_euclid(slot.as_nanos() as i64) as u64);
        self.next_tick = now.monotonic + (rest + (time - after)).max(slot / 16);
        time
    }

    fn steer_clock(&mut self, now: Now) {
        let (replicas, walls) = (0..self.cx.grid().replicas, self.walls(now));
        let members: Vec<_> =
            replicas.filter_map(|replica_set| self.slot_clock_of(replica_set, now)).collect();
        if self.report.standing.is_member() && Bug::BeginAtRecordsTime.is_planted() {
            return;
        }
        let is_joiner = !self.report.standing.is_member() && !members.is_empty();
        if is_joiner && Bug::JoinerClockNeverStepsBack.is_planted() {
            let own = self.clock.time(now.monotonic);
            return self.clock.set(now.monotonic, own.max(members[0].earliest));
        }
        self.clock.steer(now.monotonic, self.cx.limits.slot, &members, walls);
    }

    /// Once a slot, for an open member: whether it may close the slots before `time`.
    pub(super) fn may_close_by(&mut self, now: Now, time: UnixTime) -> bool {
        let is_doubted = self.is_far_behind(now, now.wall)
            && !Bug::CloseSlotsInDoubt.is_planted()
            && !Bug::BeginAtRecordsTime.is_planted();
        self.time_doubted_at = is_doubted.then(|| self.time_doubted_at.unwrap_or(self.cx.awake));
        let is_allowed = self.is_within_limit(time);
        let needs_arbiter = is_doubted || !is_allowed || !self.replicas_agree_on_time(now);
        if needs_arbiter && !self.arbiter_client.has_told_time_within(now, ASK_EVERY) {
            self.arbiter_client.read(&mut self.cx, Duration::ZERO);
        }
        is_allowed && self.time_doubted_at.is_none_or(|since| self.is_overruled(now, since))
    }

    /// Whether at least two replicas are heard, and all their wall clocks agree with the slot clock.
    fn replicas_agree_on_time(&self, now: Now) -> bool {
        let mut walls = (0..self.cx.grid().replicas).filter_map(|replica_set| self.wall_of(replica_set, now));
        let time = self.clock.time(now.monotonic);
        walls.clone().count() >= 2 && walls.all(|wall| wall.estimate(now.monotonic).agrees_with(time))
    }

    fn is_far_behind(&self, now: Now, wall: UnixTime) -> bool {
        wall - self.clock.time(now.monotonic) > MAX_LAG
    }

    /// Whether the other clocks have had their say on a doubt that arose at `since`. A recent reading of the arbiter's
    /// can dismiss it at once. Otherwise it stands until each peer has either spoken again or been given up.
    fn is_overruled(&self, now: Now, since: Moment) -> bool {
        let peers_have_spoken = self.cx.since(since) > self.failure_detector.silence_limit(&self.cx) * 2;
        let arbiters = self.arbiter_client.wall_within(&self.cx, RECENT_FOR);
        match arbiters.filter(|_| self.arbiter_client.has_told_time_within(now, RECENT_FOR)) {
            Some(wall) => {
                peers_have_spoken || !self.is_far_behind(now, wall.estimate(now.monotonic).earliest)
            }
            None => peers_have_spoken && !self.arbiter_client.is_in_touch(),
        }
    }

    /// The last slot that this node has closed, if its epoch is open and it has closed any.
    pub fn last_closed_slot(&self) -> Option<Slot> {
        let (ShardState::Replica(_, Role::Open(open)), Some(configuration)) =
            (&self.shard_state, &self.configuration)
        else {
            return None;
        };
        Some(open.closed()).filter(|&slot| slot >= configuration.first_slot)
    }

    /// The same for the entries that it has confirmed.
    pub fn last_confirmed_slot(&self) -> Option<Slot> {
        if let ShardState::Replica(_, Role::Open(open)) = &self.shard_state {
            open.last_confirmed()
        } else {
            None
        }
    }

    /// Whether the slot clock has been set back so far, behind slots already closed, that a change of epoch is quicker
    /// than waiting. That change gives up the slots past the cuts.
    pub(super) fn has_closed_ahead(&self, now: Now) -> bool {
        let (limits, closed) = (self.cx.limits, self.configuration.as_ref().zip(self.last_closed_slot()));
        let wait = closed.map(|(configuration, slot)| configuration.time_of(slot) - self.schedule_time(now));
        wait.is_some_and(|wait| wait > limits.settle * 2 + limits.skew * 2)
            && !Bug::WaitForClosedSlots.is_planted()
    }

    /// How many nanoseconds ledger time is ahead of this node's own wall clock. It has come at least as far as the log.
    pub(super) fn lead_over_wall_clock(&self, now: Now) -> i64 {
        let logged = self.configuration.as_ref().zip(self.shard_state.replica());
        let logged =
            logged.map_or(UnixTime(0), |(configuration, replica)| configuration.time_of(replica.end().slot));
        difference(self.clock.time(now.monotonic).max(logged).0, now.wall.0)
    }
}
