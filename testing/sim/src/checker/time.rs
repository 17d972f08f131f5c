//! Rule 5, checked from outside.
//!
//! Whatever wall time a process puts into a frame is at most 5 s ahead of the latest readings that it was given of two machines'
//! wall clocks. So is each slot that it closes or confirms, while slots tell the date.
//!
//! Ledger time is held to two bounds on its *lead* over true time. While every monotonic clock is sound, it may take only a lead
//! that one process has heard from two machines at once. And whatever any clock does, it leads by at most 5 s plus twice the time
//! for which two machines' wall clocks have been wrong. Only a shard's first entry, an operator and dated slots may go beyond that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use ledger::Calendar;
use types::fault_injection::ClockFaults;
use types::{Configuration, Incarnation, NodeId, ShardId, UnixTime};

use crate::clock::lead;
use crate::failure::{Step, demand};

/// The rule's own figure, which the checker does not take from the code that it checks.
const MAX_LEAD: Duration = Duration::from_secs(5);
/// For delays in passing readings on, and for the crystals' drift.
const SLACK_NANOS: i64 = 250_000_000;
/// An operator's word is forgotten after a second of running.
const ACCEPTANCE_LASTS: Duration = Duration::from_secs(2);
/// No fault makes a monotonic clock run faster than this.
const FASTEST_CLOCK: f64 = 1.1;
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

    /// Checks the `time` of a slot that the process has closed or confirmed.
    pub fn demand_allowed(&self, what: impl Fn() -> String, time: UnixTime) -> Step {
        let heard = self.by_two_machines(|heard| heard.time);
        let is_allowed = heard.is_some_and(|heard| time <= heard + MAX_LEAD);
        demand!(is_allowed, LedgerTime, "{} at {time:?}, but two machines had said only {heard:?}", what());
        Ok(())
    }
}

/// What has been seen of one shard's calendar.
#[derive(Debug, Default)]
struct ShardTime {
    /// The true time at which each slot was last closed, by when it begins. Those before `newest` are dropped.
    closed_at: BTreeMap<UnixTime, Duration>,
    newest: Option<Calendar>,
}

#[derive(Debug, Default)]
pub struct LedgerTime {
    shards: BTreeMap<ShardId, ShardTime>,
    /// For how long two machines' wall clocks have been wrong, as of the last look, and when that was if they were then.
    wrong_for: (Duration, Option<Duration>),
    /// The greatest lead that needed no wait.
    granted: i64,
    /// Until when an operator's word may reach the log.
    accepted_until: Duration,
    /// The greatest lead and lag of the wall time in any entry.
    wall_error: (i64, i64),
    /// The greatest lead that two machines have vouched for.
    vouched: i64,
    has_bad_monotonic_clock: bool,
    /// The lead of the latest ledger time.
    lead: i64,
    greatest_lead: i64,
    greatest_lag: i64,
    /// The greatest distance of ledger time from true time, either way.
    error: u64,
}

impl LedgerTime {
    pub fn note_clock_faults(&mut self, faults: ClockFaults) {
        self.has_bad_monotonic_clock |= faults.monotonic_jump_millis > 0 || faults.monotonic_drift_ppm != 0;
    }

    pub fn note_heard(&mut self, heard: &HeardClocks) {
        self.vouched = self.vouched.max(heard.by_two_machines(|heard| heard.lead).unwrap_or(0));
    }

    /// Takes every machine's wall clock.
    pub fn note_walls(&mut self, now: Duration, walls: impl Iterator<Item = (u32, UnixTime)>) {
        let wrong: BTreeSet<_> = walls
            .filter(|&(_, wall)| lead(wall, now).abs() > SLACK_NANOS)
            .map(|(machine, _)| machine)
            .collect();
        self.wrong_for = (self.time_wrong(now), (wrong.len() > 1).then_some(now));
    }

    fn time_wrong(&self, now: Duration) -> Duration {
        self.wrong_for.0 + self.wrong_for.1.map_or(Duration::ZERO, |since| now - since)
    }

    /// The operator has run `recover accept-time`.
    pub fn note_acceptance(&mut self, now: Duration) {
        self.accepted_until = now + ACCEPTANCE_LASTS;
    }

    /// A replica has just closed the slots that begin in this span. One whose clock was ahead may have closed any of them before.
    pub fn note_closed(&mut self, now: Duration, shard: ShardId, slot_times: RangeInclusive<UnixTime>) {
        let closed_at = &mut self.shards.entry(shard).or_default().closed_at;
        closed_at.insert(*slot_times.end(), now);
        closed_at.range_mut(slot_times).for_each(|(_, at)| *at = now);
    }

    /// Takes a replica's `calendar`, which counts if its entry is the newest of the shard.
    pub fn note_calendar(&mut self, now: Duration, who: NodeId, shard: ShardId, calendar: Calendar) -> Step {
        let ShardTime { closed_at, newest } = self.shards.entry(shard).or_default();
        let closed = closed_at.range(calendar.slot_time..).next().map(|(_, &at)| at);
        let Some(closed) = closed.filter(|_| newest.is_none_or(|it| it.slot_time < calendar.slot_time))
        else {
            return Ok(());
        };
        *closed_at = closed_at.split_off(&calendar.slot_time);
        let (lead, wall_lead) = (lead(calendar.time, closed), lead(calendar.wall, closed));
        if newest.replace(calendar).is_none() || closed < self.accepted_until {
            self.granted = self.granted.max(lead);
        }
        self.wall_error = (self.wall_error.0.max(wall_lead), self.wall_error.1.max(-wall_lead));
        // A monotonic clock that runs fast counts the wait as fast.
        let waited =
            self.time_wrong(now).mul_f64(if self.has_bad_monotonic_clock { FASTEST_CLOCK } else { 1.0 });
        let most = self.granted + (MAX_LEAD + 2 * waited).as_nanos() as i64;
        demand!(
            lead <= most,
            LedgerTime,
            "{who:?} is {lead} ns ahead, but clocks were wrong for only {waited:?}"
        );
        self.note_lead(who, lead)
    }

    fn note_lead(&mut self, who: NodeId, lead: i64) -> Step {
        (self.lead, self.error) = (lead, self.error.max(lead.unsigned_abs()));
        let most = self.vouched + SLACK_NANOS;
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

    /// How far the wall time of any entry has been ahead.
    pub fn greatest_wall_lead(&self) -> Duration {
        Duration::from_nanos(self.wall_error.0 as u64)
    }

    /// The same either way.
    pub fn greatest_wall_error(&self) -> Duration {
        Duration::from_nanos(self.wall_error.0.max(self.wall_error.1) as u64)
    }

    /// How far the latest ledger time was from the true time, either way.
    pub fn latest_error(&self) -> Duration {
        Duration::from_nanos(self.lead.unsigned_abs())
    }

    /// How far it was ahead.
    pub fn lead(&self) -> Duration {
        Duration::from_nanos(self.lead.max(0) as u64)
    }

    /// How far ledger time has been ahead.
    pub fn greatest_lead(&self) -> Duration {
        Duration::from_nanos(self.greatest_lead.max(0) as u64)
    }

    /// How far ledger time has been behind.
    pub fn greatest_lag(&self) -> Duration {
        Duration::from_nanos(self.greatest_lag as u64)
    }

    /// How far ledger time may have been from the true time. The last slot closed is up to two behind the clock.
    pub fn error(&self) -> Duration {
        Duration::from_nanos(self.error) + Duration::from_millis(20)
    }
}
