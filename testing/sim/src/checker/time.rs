//! Rule 5, checked from outside.
//!
//! The rule itself has no exceptions: whatever a process closes or confirms is at most 5 s ahead of the
//! latest readings that it was given of two machines' wall clocks.
//!
//! Steering is held to much less than that, for as long as every monotonic clock is sound. Ledger time runs at the
//! pace of true time, so what matters there is its *lead* over true time. It may take a lead that one process has heard
//! from two machines at once. Any greater lead came from one clock's word.

use std::collections::BTreeMap;
use std::time::Duration;

use types::fault_injection::ClockFaults;
use types::{Configuration, Incarnation, NodeId, UnixTime};

use crate::clock::lead;
use crate::failure::{Step, demand};

/// The rule's own figure, which the checker does not take from the code that it checks.
const MAX_LEAD: Duration = Duration::from_secs(5);
/// For delays in passing readings on, and for the crystals' drift.
const SLACK_NANOS: i64 = 250_000_000;
/// A sequencer that was paused puts new requests into as many of the slots that it missed.
const SLOTS_FILLED_LATE: u32 = 8;

/// The machine of a wall clock, and the process that read it: a replica's, or else a voter.
pub type Source = (u32, Option<(NodeId, Incarnation)>);

#[derive(Clone, Copy, Debug)]
struct Heard {
    /// Orders the readings of one source, which may overtake each other.
    number: u64,
    time: UnixTime,
    lead: i64,
}

/// The latest readings of wall clocks that one process was given.
#[derive(Debug, Default)]
pub struct HeardClocks(BTreeMap<Source, Heard>);

impl HeardClocks {
    pub fn note(&mut self, now: Duration, source: Source, number: u64, time: UnixTime) {
        if self.0.get(&source).is_none_or(|known| known.number <= number) {
            self.0.insert(source, Heard { number, time, lead: lead(time, now) });
        }
    }

    /// The greatest value that two machines have reached.
    fn by_two_machines<T: Copy + Ord>(&self, value: impl Fn(&Heard) -> T) -> Option<T> {
        let values = self.0.iter().map(|(&(machine, _), heard)| (value(heard), machine));
        let (_, foremost) = values.clone().max()?;
        values.filter(|&(_, machine)| machine != foremost).map(|(value, _)| value).max()
    }

    /// Checks a slot of this `time` that the process has closed or confirmed.
    pub fn demand_allowed(&self, what: impl Fn() -> String, time: UnixTime) -> Step {
        let heard = self.by_two_machines(|heard| heard.time);
        let is_allowed = heard.is_some_and(|heard| time <= heard + MAX_LEAD);
        demand!(is_allowed, LedgerTime, "{} at {time:?}, but two machines had said only {heard:?}", what());
        Ok(())
    }
}

#[derive(Debug, Default)]
pub struct LedgerTime {
    /// The greatest lead that two machines have vouched for.
    vouched: i64,
    /// The greatest error that the clock layer has added to a slot clock.
    injected: i64,

    has_bad_monotonic_clock: bool,
    /// The lead of the latest slot, without the clock layer's error.
    lead: i64,
    greatest_lead: i64,
    greatest_lag: i64,
    /// The greatest distance of a slot from true time, either way.
    error: u64,
}

impl LedgerTime {
    pub fn note_clock_faults(&mut self, faults: ClockFaults) {
        self.has_bad_monotonic_clock |= faults.monotonic_jump_millis > 0 || faults.monotonic_drift_ppm != 0;
    }

    pub fn note_heard(&mut self, heard: &HeardClocks) {
        self.vouched = self.vouched.max(heard.by_two_machines(|heard| heard.lead).unwrap_or(0));
    }

    /// Takes the time of a slot that has just been closed, by a clock to which the layer added `injected`.
    pub fn note_slot(&mut self, now: Duration, who: NodeId, time: UnixTime, injected: i64) -> Step {
        let lead = lead(time, now);
        (self.lead, self.error) = (lead - injected, self.error.max(lead.unsigned_abs()));
        self.injected = self.injected.max(injected);
        let most = self.vouched + self.injected + SLACK_NANOS;
        (self.greatest_lead, self.greatest_lag) =
            (self.greatest_lead.max(lead), self.greatest_lag.max(-lead));
        let is_steered = lead <= most || self.has_bad_monotonic_clock;
        demand!(is_steered, LedgerTime, "{who:?} is {lead} ns ahead, but two clocks vouch for only {most}");
        Ok(())
    }

    /// How much further than [`Self::error`] a request's slot may have been behind the time when it was sent.
    pub fn lag(slot: Duration) -> Duration {
        slot * SLOTS_FILLED_LATE
    }

    /// Checks the configuration that follows `old`. It must name no time of its own, which Rule 5 would have to limit:
    /// its first slot follows the cut, and every slot has its time from the schedule.
    pub fn check_configuration(old: &Configuration, new: &Configuration) -> Step {
        let last = new.last_cut().slot;
        let runs_on = new.first_slot == old.first_slot.max(last.next()) && new.schedule() == old.schedule();
        demand!(runs_on, LedgerTime, "epoch {} does not follow slot {last} of {old:?}: {new:?}", new.epoch);
        Ok(())
    }

    /// How far the latest slot was ahead.
    pub fn lead(&self) -> Duration {
        Duration::from_nanos(self.lead.max(0) as u64)
    }

    /// How far any slot has been ahead.
    pub fn greatest_lead(&self) -> Duration {
        Duration::from_nanos(self.greatest_lead.max(0) as u64)
    }

    /// How far any slot has been behind.
    pub fn greatest_lag(&self) -> Duration {
        Duration::from_nanos(self.greatest_lag as u64)
    }

    /// The greatest lead of any slot, in nanoseconds, if right clocks would not have allowed it. Otherwise zero.
    pub fn lead_beyond_limit(&self) -> i64 {
        if self.greatest_lead > MAX_LEAD.as_nanos() as i64 + SLACK_NANOS { self.greatest_lead } else { 0 }
    }

    /// How far any slot's time may have been from the true time. The last slot closed is up to two behind the clock.
    pub fn error(&self) -> Duration {
        Duration::from_nanos(self.error) + Duration::from_millis(20)
    }
}
