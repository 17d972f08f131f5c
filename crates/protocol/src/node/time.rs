//! Connecting a node's [`Timekeeper`] to its log, its sequencer and the arbiter.

use std::time::Duration;

use ledger::Calendar;
use types::planted::Bug;
use types::{Configuration, Moment, Slot, UnixTime};

use super::{Node, Role, ShardState};
use crate::clock::{Errand, Hearing, Timekeeper, Vote, difference, shifted};
use crate::{Now, Timing};

/// A macro borrows only the fields that it names, which leaves the timekeeper free to change.
macro_rules! hearing {
    ($node:ident, $now:expr) => {
        Hearing {
            now: $now,
            cx: &$node.cx,
            peers: &$node.peers,
            arbiter: &$node.arbiter_client,
            configuration: $node.configuration.as_ref(),
            is_member: $node.is_member(),
            logged: $node.logged_time(),
            calendar: $node.calendar(),
        }
    };
}

impl Node {
    pub(super) fn hearing(&self, now: Now) -> Hearing<'_> {
        hearing!(self, now)
    }

    pub(super) fn with_timekeeper<T>(
        &mut self,
        now: Now,
        work: impl FnOnce(&mut Timekeeper, Hearing<'_>) -> T,
    ) -> T {
        let hearing = hearing!(self, now);
        work(&mut self.timekeeper, hearing)
    }

    fn calendar(&self) -> Option<Calendar> {
        self.shard_state.replica()?.ledger.calendar()
    }

    /// When the last slot began that its shard is known to have logged. A restored shard has none before its first.
    fn logged_time(&self) -> Option<UnixTime> {
        let (configuration, copy) = (self.configuration.as_ref()?, self.shard_state.copy());
        let last = copy.map_or(Slot(0), |it| it.log().end().slot).max(configuration.last_slot_before());
        (last > Slot(0)).then(|| configuration.schedule().time_of(last))
    }

    /// About ledger time, if it is a replica that closes slots.
    pub fn ledger_time(&self) -> Option<UnixTime> {
        self.last_closed_slot().map(|_| self.timekeeper.ledger_time(self.hearing(self.cx.now)))
    }

    /// The wall time that a frame would carry, if it hears two machines.
    pub fn wall_time(&self) -> Option<UnixTime> {
        self.timekeeper.stamp(self.cx.now).map(|it| it.wall)
    }

    /// What its router's questions tell the pacers.
    pub fn time_for_pacers(&self) -> Option<UnixTime> {
        self.timekeeper.slots.time_for_pacers(self.hearing(self.cx.now))
    }

    /// Whether it has yet to hear enough of the other shards' clocks to become a member, or to close slots again.
    pub fn is_setting_clock(&self) -> bool {
        self.timekeeper.is_new_to_other_clocks(self.hearing(self.cx.now)) || self.is_resetting_clock()
    }

    /// Whether it is a member that has just woken from a long pause.
    pub fn is_resetting_clock(&self) -> bool {
        self.timekeeper.slots.is_resetting(self.hearing(self.cx.now))
    }

    /// Takes the latest readings of other nodes' slot clocks, as the router in this process has heard them.
    pub fn set_other_clocks(&mut self, clocks: impl Iterator<Item = Vote>) {
        let shard = self.cx.shard();
        self.timekeeper.slots.set_other_clocks(clocks.filter(|vote| vote.shard != shard));
    }

    /// Once a slot, and at each heartbeat of a resting witness.
    pub(super) fn watch_clocks(&mut self, now: Now) {
        let findings = self.with_timekeeper(now, Timekeeper::watch);
        findings.event.into_iter().for_each(|event| self.cx.tell(event));
        // Members whose lease runs out may have been given up, and an entry that nobody needs would then fork their logs (Rule 20).
        if let Some(slot) =
            self.last_closed_slot().filter(|_| findings.wants_entry && !self.is_lease_low(now))
        {
            self.want_entry(slot);
        }
    }

    /// Has ledger time follow the wall clocks as they are now, and no later leap.
    pub fn accept_time(&mut self) {
        self.timekeeper.dates.accept(&self.cx);
    }

    /// Whether it knows the date well enough to close slots.
    pub(super) fn knows_date(&self, now: Now) -> bool {
        self.timekeeper.dates.allow_closing(self.hearing(now))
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
        self.requests.sequencer.release_before(&mut self.cx, first_open);
        self.requests
            .sequencer
            .next_to_release()
            .map_or(never, |slot| now.monotonic + (schedule.end_of(slot) - everywhere))
    }

    /// The time by which slots are closed.
    pub fn schedule_time(&self, now: Now) -> UnixTime {
        self.timekeeper.slots.schedule_time(now)
    }

    /// The earliest slot for a request that arrives now (Rule 14).
    pub(super) fn slot_for_requests(&self, now: Now, configuration: &Configuration) -> Slot {
        configuration.schedule().slot_at(self.schedule_time(now))
    }

    /// When it next closes a slot.
    pub fn next_tick(&self) -> Moment {
        self.next_tick
    }

    /// Just before a slot ends: steers the slot clock and plans the next such moment. Returns the time to close slots by.
    pub(super) fn keep_time(&mut self, now: Now) -> UnixTime {
        let Timing { slot, close_lead, .. } = self.cx.timing;
        let before = self.schedule_time(now) + close_lead;
        self.with_timekeeper(now, Timekeeper::steer);
        self.arbiter_client.set_mark(self.timekeeper.mark(self.hearing(now)), self.is_member());
        match self.timekeeper.slots.errand().filter(|_| self.is_member()) {
            Some(Errand::ReadMark) => self.arbiter_client.read(&mut self.cx, Duration::ZERO),
            // Unlike a read, that waits for the voters' disks.
            Some(Errand::KeepGuess) => self.arbiter_client.prepare(&mut self.cx, Duration::ZERO),
            None => {}
        }
        let after = self.schedule_time(now) + close_lead;
        if let Some(configuration) =
            self.configuration.as_ref().filter(|_| !Bug::WaitForTimeOfArrival.is_planted())
        {
            let shown = self.slot_for_requests(now, configuration);
            self.requests.sequencer.note_clock(shown);
            if self.timekeeper.slots.end_listening(&self.cx) && !Bug::TrustArrivalWhileListening.is_planted()
            {
                self.requests.sequencer.put_off_waiting(shown);
            }
        }
        // A small step back must not put off the slot for whose end the node has just woken.
        let time = if before - after < slot / 2 { before.max(after) } else { after };
        let rest = slot - Duration::from_nanos(time.0 % slot.as_nanos() as u64);
        self.next_tick = now.monotonic + (rest + (time - after)).max(slot / 16);
        time
    }

    /// Once a slot, for an open replica: whether the clocks let it close slots.
    pub(super) fn may_close_slots(&mut self, now: Now) -> bool {
        self.with_timekeeper(now, |it, hearing| it.dates.note_doubt(hearing));
        if self.timekeeper.dates.need_voters(self.hearing(now)) {
            self.arbiter_client.read(&mut self.cx, Duration::ZERO);
        }
        self.knows_date(now) && !self.is_resetting_clock()
    }

    /// The last slot that this node has closed, if its epoch is open and it has closed any.
    pub fn last_closed_slot(&self) -> Option<Slot> {
        if let ShardState::Loaded(_, Role::Open(open)) = &self.shard_state { open.closed() } else { None }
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
    pub(super) fn worst_skew(&self, now: Now) -> i64 {
        let skews = self.timekeeper.slots.skews_of_pacers(now);
        skews.chain([self.peers.worst_skew()]).max_by_key(|skew| skew.unsigned_abs()).unwrap_or(0)
    }

    /// How many nanoseconds ledger time is ahead of this node's own wall clock.
    pub(super) fn lead_over_wall_clock(&self, now: Now) -> i64 {
        difference(self.timekeeper.ledger_time(self.hearing(now)).0, now.wall.0)
    }
}
