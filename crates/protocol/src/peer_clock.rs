//! How one other node's clocks compare with this node's, judged from readings that are always somewhat late.

use std::time::Duration;

use wire::{Moment, UnixTime};

use crate::Now;
use crate::clock::{SlotClock, difference, shifted};
use crate::context::Context;
use crate::datagram::Clocks;

/// Clock readings are judged over this long. Delay only ever makes a reading look old, so the best one of
/// a window is nearly free of it.
pub const WINDOW: Duration = Duration::from_millis(250);
/// That takes many readings, so a node that ran in fewer than one in this many of a window's slots is no witness. It
/// is starved, and cannot steer its own clock either.
const SLOTS_PER_READING: u32 = 8;
/// Steering allows for a little less than the one-way delay. If it ever allowed for more, two nodes would
/// each think the other ahead, and leapfrog.
const DELAY_MARGIN_NANOS: i64 = 20_000;
const MAX_DELAY_NANOS: i64 = 100_000_000;
/// The least delay of a path is forgotten by this much in each window, in case the path itself has grown longer.
const DELAY_CREEP_NANOS: i64 = 10_000;

/// How long a node's readings take to come, in nanoseconds.
///
/// An overloaded link has a queue that outlasts a window, and often in one direction only. All of it may have held up
/// a reading, or none. So clocks are steered without it, and blamed only for what it cannot explain.
struct Delay {
    /// Half the round trip with no queue on the way.
    least: i64,
    /// What the round trip of the last reading took beyond that.
    queue: i64,
}

impl Delay {
    const UNKNOWN: Self = Self { least: MAX_DELAY_NANOS, queue: 0 };

    fn note(&mut self, half_round_trip: i64) {
        self.least = self.least.min(half_round_trip);
        self.queue = 2 * (half_round_trip - self.least);
    }

    /// The smallest skew that fits the last reading, which `leads` this node's clock as it comes.
    fn skew_of(&self, leads: i64) -> i64 {
        0.clamp(leads + self.least, leads + self.least + self.queue)
    }
}

pub struct PeerClock {
    /// Its wall clock minus this node's monotonic clock.
    wall_offset: i64,
    /// How far its slot clock is from its own wall clock.
    wall_error: u64,
    /// See [`Clocks::lag`]: in this window, and in the one before.
    lags: [Option<i64>; 2],
    delay: Delay,
    /// How far its slot clock is ahead of this node's, by the least delayed reading of this window, and of the last.
    skews: [Option<i64>; 2],
    /// How many readings this window has had, not counting those made in a burst.
    readings: u32,
    /// When the last of them was made, by its own monotonic clock.
    counted_at: Moment,
}

impl PeerClock {
    pub const UNKNOWN: Self = Self {
        wall_offset: 0,
        wall_error: 0,
        lags: [None; 2],
        delay: Delay::UNKNOWN,
        skews: [None; 2],
        readings: 0,
        counted_at: Moment(0),
    };

    /// Takes in what holds whatever schedule the sender keeps.
    pub fn handle_reading(&mut self, now: Now, theirs: &Clocks) {
        self.wall_offset = difference(theirs.wall.0, now.monotonic.0);
        self.wall_error = theirs.reading.0.abs_diff(theirs.wall.0);
        let lag = difference(now.monotonic.0, theirs.monotonic.0);
        self.lags[0] = Some(self.lags[0].map_or(lag, |least| least.min(lag)));
    }

    /// Holds the same reading against this node's slot clock. Returns a time that the sender's has surely reached.
    pub fn compare(&mut self, cx: &Context, now: Now, clock: &SlotClock, theirs: &Clocks) -> UnixTime {
        let Some((_, their_lag)) = theirs.lag.filter(|(about, _)| *about == cx.incarnation) else {
            return theirs.steered;
        };
        let lag = difference(now.monotonic.0, theirs.monotonic.0);
        self.delay.note((lag.saturating_add(their_lag) / 2).clamp(0, MAX_DELAY_NANOS));
        if theirs.monotonic - self.counted_at >= cx.limits.slot / 2 {
            (self.readings, self.counted_at) = (self.readings + 1, theirs.monotonic);
        }
        if self.lags[0] == Some(lag) || self.skews[0].is_none() {
            self.skews[0] = Some(self.delay.skew_of(difference(theirs.reading.0, clock.reading(now).0)));
        }
        let way = if clock.is_ahead() { 0 } else { (self.delay.least - DELAY_MARGIN_NANOS).max(0) };
        shifted(theirs.steered, way)
    }

    pub fn end_window(&mut self, cx: &Context) {
        let is_witness = cx.limits.slot * SLOTS_PER_READING * std::mem::take(&mut self.readings) >= WINDOW;
        self.lags = [None, self.lags[0]];
        self.skews = [None, self.skews[0].filter(|_| is_witness)];
        self.delay.least += DELAY_CREEP_NANOS;
    }

    pub fn lag(&self) -> Option<i64> {
        self.lags.into_iter().flatten().min()
    }

    pub fn wall(&self, now: Now) -> UnixTime {
        shifted(UnixTime(now.monotonic.0), self.wall_offset)
    }

    pub fn wall_error(&self) -> u64 {
        self.wall_error
    }

    /// How long the last reading may have waited in a queue.
    pub fn queue(&self) -> Duration {
        Duration::from_nanos(self.delay.queue.unsigned_abs())
    }

    /// The skew of the last window, if the node was a witness in it.
    pub fn skew(&self) -> Option<i64> {
        self.skews[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_in_either_direction_is_no_skew_but_hides_no_more_than_itself() {
        let (way, queue) = (500, 20_000);
        let mut delay = Delay::UNKNOWN;
        delay.note(way);
        assert_eq!(delay.skew_of(-3_000 - way), -3_000);
        delay.note(way + queue / 2);
        assert_eq!(delay.skew_of(-way - queue), 0);
        assert_eq!(delay.skew_of(-way), 0);
        assert_eq!(delay.skew_of(-3_000 - way - queue), -3_000);
        assert_eq!(delay.skew_of(3_000 - way), 3_000);
    }
}
