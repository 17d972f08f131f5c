//! Ledger time, as a function of the log (Rule 5).
//!
//! Each entry says what most wall clocks showed. When that leaps, nothing tells a wrong clock from an outage. So ledger time runs on
//! at its usual pace, and follows a gap only once the clocks have held to it for half its size. It thus gets ahead by at most twice as
//! long as the clocks have been wrong, and it is never behind for longer than half of an outage.
//!
//! What cannot be undone goes by ledger time: expiry, forgetting, and a new day. Nothing else waits for it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use types::{Clocks, Digest, Entry, UnixTime};

/// A gap is believed once the clocks have held to it for one part in this many of its size.
const GAP_PER_WAIT: u32 = 2;

/// Where a ledger stands in time. All is in whole microseconds, which is what an archive keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Calendar {
    /// Ledger time. It never falls.
    pub time: UnixTime,
    /// What most wall clocks said in the last entry.
    pub wall: UnixTime,
    /// That entry's [`Entry::slot_time`].
    pub slot_time: UnixTime,
    /// For how long the shard has run since ledger time last was the wall clocks'.
    waited_micros: u64,
}

/// A difference between ledger time and the wall clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// It is negative if they are behind.
    pub wall_ahead_nanos: i64,
    /// How much longer it lasts at most, if the shard runs and the clocks hold to it.
    pub closes_in: Duration,
}

impl Calendar {
    /// See [`Clocks::LONGEST_STEP`].
    pub const LONGEST_STEP: Duration = Clocks::LONGEST_STEP;
    /// Sound clocks and short stalls make differences up to this. They are followed like any other, but are not shown as gaps.
    pub const LEAST_GAP: Duration = Duration::from_secs(1);

    /// A new ledger has no time to keep to, so its first entry takes the wall clocks as they are.
    pub(crate) const BLANK: Self = Self::resuming(UnixTime(0), UnixTime(0));

    /// That of a ledger which was restored at `time`. It goes on as after an outage.
    pub(crate) const fn resuming(time: UnixTime, wall: UnixTime) -> Self {
        Self { time, wall, slot_time: UnixTime(0), waited_micros: 0 }
    }

    /// The calendar as of `entry`. A log has none before its first entry with [`Clocks`], and its slots tell the time until then.
    /// That entry's slot does so for the last time.
    pub fn after(before: Option<Self>, entry: &Entry) -> Option<Self> {
        let slot_time = entry.slot_time;
        let has_begun = before.is_some_and(|it| it.slot_time > UnixTime(0));
        let clocks = entry.clocks().or(has_begun.then(|| Clocks::accepted(slot_time)))?;
        let first = Self { time: slot_time, wall: slot_time, slot_time, waited_micros: 0 };
        Some(before.unwrap_or(first).advanced(slot_time, clocks))
    }

    /// The calendar after an entry of this slot, with these `clocks`.
    #[must_use]
    pub fn advanced(self, slot_time: UnixTime, clocks: Clocks) -> Self {
        let wall = UnixTime(clocks.wall.0 - clocks.wall.0 % 1_000);
        let step = Some(slot_time - self.slot_time).filter(|&it| it <= Self::LONGEST_STEP);
        let step_micros = step.unwrap_or_default().min(clocks.ran).as_micros() as u64;
        let running = self.time + Duration::from_micros(step_micros);
        // Clocks that were behind have earned no trust for being ahead.
        let has_turned = self.wall < self.time && wall > running;
        let waited_micros = step_micros.saturating_add(if has_turned { 0 } else { self.waited_micros });
        let needed = distance(wall, running) / GAP_PER_WAIT;
        // What the machines vouch for counts for this entry alone.
        let is_believed = needed <= Duration::from_micros(waited_micros).max(clocks.vouched);
        let (time, waited_micros) = match is_believed || clocks.is_accepted || self.time == UnixTime(0) {
            false => (running, waited_micros),
            true if wall >= self.time => (wall, 0),
            // Time stands still until the wall clocks reach it.
            true => (self.time, waited_micros.max(needed.as_micros() as u64)),
        };
        Self { time, wall, slot_time, waited_micros }
    }

    /// An ID may be [a minute](types::RequestId::MOST_MILLIS_AHEAD) beyond this.
    pub fn latest(&self) -> UnixTime {
        self.time.max(self.wall)
    }

    /// The open gap, if any.
    pub fn gap(&self) -> Option<Gap> {
        let size = Some(distance(self.wall, self.time)).filter(|&it| it > Self::LEAST_GAP)?;
        let waited = Duration::from_micros(self.waited_micros);
        Some(Gap {
            wall_ahead_nanos: self.wall.0.checked_signed_diff(self.time.0).unwrap_or(i64::MAX),
            closes_in: (size / GAP_PER_WAIT).saturating_sub(waited) + (self.time - self.wall),
        })
    }

    /// What a record gives as its wall time.
    pub(crate) fn recorded_wall(&self) -> UnixTime {
        self.gap().map_or(self.time, |_| self.wall)
    }

    pub(crate) fn add_to(self, digest: Digest) -> Digest {
        let words = [self.time.0, self.wall.0, self.slot_time.0, self.waited_micros];
        digest.then(words.map(u64::to_le_bytes).as_flattened())
    }
}

fn distance(one: UnixTime, other: UnixTime) -> Duration {
    (one - other).max(other - one)
}
