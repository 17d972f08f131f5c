//! All that a node keeps about time: its [`Slots`], its [`Dates`], and the little that needs both.

use std::time::Duration;

use ledger::Calendar;
use types::planted::Bug;
use types::{Clocks, SlotMark, UnixTime};

use super::dates::Dates;
use super::difference;
use super::hearing::Hearing;
use super::slots::Slots;
use crate::{Event, Now};

/// What a node must do once it has looked at the clocks.
pub struct Findings {
    /// For the operator.
    pub event: Option<Event>,
    /// Whether the log should have an entry, even if no command comes.
    pub wants_entry: bool,
}

pub struct Timekeeper {
    pub slots: Slots,
    pub dates: Dates,
}

impl Timekeeper {
    pub fn new(now: Now) -> Self {
        Self { slots: Slots::new(now), dates: Dates::new(now) }
    }

    /// Notes that the process has not run since the clocks showed `before`.
    pub fn note_pause(&mut self, hearing: Hearing<'_>, before: Now) {
        self.slots.note_pause(hearing, before);
        self.dates.note_pause(hearing, before);
    }

    /// Before anything is decided: gives a new slot clock its first setting.
    pub fn hear_wall_clocks(&mut self, hearing: Hearing<'_>) {
        if !self.slots.is_set() {
            self.slots.set(hearing, self.dates.heard_now(hearing));
        }
    }

    /// Once a slot, and at each heartbeat of a resting witness.
    pub fn watch(&mut self, hearing: Hearing<'_>) -> Findings {
        let event = self.dates.watch(hearing, self.slots.run(hearing.now));
        Findings { event, wants_entry: self.is_entry_due(hearing) }
    }

    /// The ledger counts only short steps as time, and sees the wall clocks only in entries. An empty log has no time to keep yet.
    fn is_entry_due(&self, hearing: Hearing<'_>) -> bool {
        let (Hearing { now, cx, .. }, Some(logged)) = (hearing, hearing.logged) else { return false };
        let gap = Duration::from_nanos(self.dates.date(now).0.abs_diff(self.ledger_time(hearing).0));
        let every = if gap > Calendar::LEAST_GAP { cx.timing.entry_in_gap } else { cx.timing.idle_entry };
        self.dates.is_accepted()
            || (self.slots.steered(now) - logged > every && !Bug::IdleShardLogsNothing.is_planted())
    }

    /// Whether it has yet to hear enough of the other shards' clocks to become a member.
    pub fn is_new_to_other_clocks(&self, hearing: Hearing<'_>) -> bool {
        self.slots.is_new_to_other_clocks(hearing, self.dates.heard())
    }

    /// Corrects the slot clock, once a slot.
    pub fn steer(&mut self, hearing: Hearing<'_>) {
        self.slots.steer(hearing, self.dates.heard());
    }

    /// What the voters should keep for a cold start of another shard.
    pub fn mark(&self, hearing: Hearing<'_>) -> Option<SlotMark> {
        Some(SlotMark { time: self.slots.time_for_voters(hearing)?, wall: self.dates.date(hearing.now) })
    }

    /// What its frames say of the clocks in this slot, if it hears two machines.
    pub fn stamp(&self, now: Now) -> Option<Clocks> {
        self.dates.stamp(self.slots.run(now))
    }

    /// How many nanoseconds a sound slot clock is ahead of a sound wall clock.
    pub fn lead_of_slots(&self, now: Now) -> i64 {
        difference(self.slots.steered(now).0, self.dates.date(now).0)
    }

    /// About ledger time. A node that is no member may have an old calendar, so it goes by the clocks.
    pub fn ledger_time(&self, Hearing { now, calendar, is_member, .. }: Hearing<'_>) -> UnixTime {
        match calendar.filter(|_| is_member) {
            // An idle shard has no entry to say how far it has come.
            Some(it) => it.time + (self.slots.steered(now) - it.slot_time).min(Calendar::LONGEST_STEP),
            None => self.dates.date(now),
        }
    }
}
