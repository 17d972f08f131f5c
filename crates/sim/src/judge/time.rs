//! Rule 5, judged from outside.
//!
//! Ledger time runs at the pace of true time, so what matters is its *lead* over true time. It may take a lead
//! that two wall clocks have shown at some time, since a reading can be acted on long after it was made. Any
//! greater lead came from one clock's word.

use std::time::Duration;

use wire::{Record, UnixTime};

use crate::clock::{lead, true_time};
use crate::failure::{Step, demand};

/// For delays in passing readings on, and for the crystals' drift.
const SLACK_NANOS: i64 = 250_000_000;
/// A lane that was paused puts new requests into as many of the slots that it missed.
const SLOTS_FILLED_LATE: u32 = 8;

#[derive(Debug, Default)]
pub struct LedgerTime {
    /// The greatest lead that two clocks have vouched for.
    vouched: i64,
    /// The greatest error that the clock layer has added.
    injected: i64,
    /// What such errors may have added up to, as each epoch starts where a slot clock left the last.
    inherited: i64,
    /// The lead at the latest reading.
    lead: i64,
    /// The greatest distance from true time, either way.
    error: u64,
    /// The most that a node was behind as it began an epoch.
    lag_at_beginning: Duration,
}

impl LedgerTime {
    /// Takes the lead of every wall clock that the nodes can learn of: their own and the arbiter's.
    pub fn note_wall_clocks(&mut self, mut leads: Vec<i64>) {
        leads.sort_unstable();
        self.vouched = self.vouched.max(leads[leads.len() - 2]);
    }

    pub fn note_injected_error(&mut self, nanos: i64) {
        self.injected = self.injected.max(nanos.abs());
    }

    /// Takes a reading of ledger time.
    pub fn note_reading(&mut self, now: Duration, who: &str, reading: UnixTime) -> Step {
        self.lead = lead(reading, now);
        self.error = self.error.max(self.lead.unsigned_abs());
        let (lead, most) = (self.lead, self.vouched + self.injected + self.inherited + SLACK_NANOS);
        demand!(lead <= most, LedgerTime, "{who} is {lead} ns ahead, but two clocks vouch for only {most}");
        Ok(())
    }

    /// Takes the reading of a node that begins an epoch.
    pub fn note_beginning(&mut self, now: Duration, reading: UnixTime) {
        self.lag_at_beginning = self.lag_at_beginning.max(true_time(now) - reading);
    }

    /// How much further than [`Self::error`] a request's slot may have been behind the time when it was sent.
    pub fn lag(&self, slot: Duration) -> Duration {
        self.lag_at_beginning.saturating_sub(Duration::from_nanos(self.error)) + slot * SLOTS_FILLED_LATE
    }

    /// Judges the record that follows `old`.
    pub fn note_record(&mut self, now: Duration, old: &Record, new: &Record) -> Step {
        let cuts = new.ended.last().into_iter().flat_map(|ended| &ended.cuts);
        let last = cuts.map(|cut| cut.slot).max().unwrap_or_default();
        let runs_on = new.first_slot > last && new.first_time >= old.time_of(last);
        demand!(runs_on, LedgerTime, "epoch {} begins before slot {last} of {old:?}: {new:?}", new.epoch);
        self.inherited += self.injected;
        self.note_reading(now, "the record", new.first_time)
    }

    /// How far ledger time was ahead at the latest reading.
    pub fn lead(&self) -> Duration {
        Duration::from_nanos(self.lead.max(0) as u64)
    }

    /// How far any slot's time may have been from the true time. Readings are taken only now and then.
    pub fn error(&self) -> Duration {
        Duration::from_nanos(self.error + self.injected as u64) + Duration::from_millis(20)
    }
}
