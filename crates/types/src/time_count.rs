//! How much time one machine has seen pass, by which a leap of the wall clocks is told from an outage (Rule 5).
//!
//! It serves only shards whose slots still tell the date, and can go with `protocol::clock::dated`, as can the `VoterClock`.

use std::time::Duration;

use crate::{Moment, UnixTime};

/// Ledger time may get this far beyond a time that is known to have come, on the word of most clocks. Anything more is a leap.
pub const MAX_LEAP: Duration = Duration::from_secs(10);
/// A count runs fast by one part in this many. It thus keeps up with a crystal that is slow, and slowly makes up for short pauses.
pub const GAINS_ONE_IN: u32 = 64;
/// A count that is ahead of its wall clock loses one part in this many, which is more than a crystal gains. So the steps back by
/// which a fast clock is kept right do not add up.
const LOSES_ONE_IN: u32 = 4096;
/// Between two readings a count gains no more than this or than a crystal may, or a clock that was long unheard would bear out a leap.
const MOST_GAIN: Duration = Duration::from_secs(1);
/// A leap that the monotonic clocks deny is followed once it has lasted this long.
pub const LEAP_WAIT: Duration = Duration::from_secs(300);

/// One machine's latest readings, and the time that it had seen come by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TimeCount {
    /// What its monotonic clock showed.
    pub monotonic: Moment,
    /// What its wall clock showed.
    pub wall: UnixTime,
    /// The time that both bear out.
    pub seen: UnixTime,
}

impl TimeCount {
    /// Takes the next readings, unless they are no newer.
    pub fn advance(&mut self, monotonic: Moment, wall: UnixTime) {
        if monotonic > self.monotonic {
            let (ran, turned) = (monotonic - self.monotonic, wall - self.wall);
            // A wall clock keeps the monotonic one in check. One that has been set back does so by its pace.
            let by_wall = wall.max(self.seen + (turned - turned / LOSES_ONE_IN));
            let gain = (ran / GAINS_ONE_IN).min(MOST_GAIN.max(ran / LOSES_ONE_IN));
            *self = Self { monotonic, wall, seen: by_wall.min(self.seen + ran + gain) };
        }
    }
}

/// The wait for a leap to last: when it ends, and how long the leap is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeapWait(Option<(Moment, Duration)>);

impl LeapWait {
    /// Notes that the wall clocks are `gap` beyond the count. A further leap must last by itself.
    pub fn note(&mut self, now: Moment, gap: Duration) {
        let same = self.0.filter(|&(_, leap)| gap.saturating_sub(leap) <= MAX_LEAP);
        self.0 = (gap > MAX_LEAP).then(|| same.unwrap_or((now + LEAP_WAIT, gap)));
    }

    /// Whether there is a leap.
    pub fn has_begun(self) -> bool {
        self.0.is_some()
    }

    /// Whether there is one, and it has lasted.
    pub fn is_over(self, now: Moment) -> bool {
        self.0.is_some_and(|(until, _)| now >= until)
    }

    /// Ends the wait for the present leap, and for no later one.
    pub fn cut_short(&mut self) {
        self.0 = self.0.map(|(_, leap)| (Moment(0), leap));
    }
}
