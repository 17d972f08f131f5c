//! How one other node's clocks compare with this node's, estimated from readings that are always somewhat late.

use std::time::Duration;

use types::planted::Bug;
use types::{Incarnation, Moment, UnixTime};

use crate::Now;
use crate::clock::{Reading, difference, shifted};
use crate::context::Context;
use crate::transport::datagram::Clocks;

/// Clock readings are compared over this long. Delay only ever makes a reading look old, so the best one of
/// a window is nearly free of it.
pub const WINDOW: Duration = Duration::from_millis(250);
/// That takes many readings, so a node that ran in fewer than one in this many of a window's slots does not count. It
/// is starved, and cannot steer its own clock either.
const SLOTS_PER_READING: u32 = 8;
/// Steering takes a reading to be uncertain by at least this much either way. Otherwise two nodes could each think
/// the other behind, and keep stepping back.
const DELAY_MARGIN_NANOS: i64 = 20_000;
const MAX_DELAY_NANOS: i64 = 100_000_000;
/// How old a reading may be while the round trip is unknown.
const UNKNOWN_AGE: Duration = Duration::from_secs(3_600);
/// The least delay of a path is forgotten by this much in each window, in case the path itself has grown longer.
const DELAY_CREEP_NANOS: i64 = 10_000;

/// The first of these may have been cut short, so a whole one has passed only after the second.
const WINDOWS_TO_TRUST: u32 = 2;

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
        // A round trip that took less than no time spans a jump of a monotonic clock, and says nothing of the path.
        if half_round_trip >= 0 {
            self.least = self.least.min(half_round_trip);
        }
        self.queue = 2 * (half_round_trip - self.least).max(0);
    }

    /// The smallest skew that fits the last reading, which `leads` this node's clock as it comes.
    fn skew_of(&self, leads: i64) -> i64 {
        if Bug::QueueIsSkew.is_planted() {
            return leads + self.least + self.queue / 2;
        }
        0.clamp(leads + self.least, leads + self.least + self.queue)
    }
}

pub struct PeerClock {
    wall: Option<Reading>,
    /// Its slot clock, allowing for the reading's way. That is known only once it has heard this node too.
    slot_clock: Option<Reading>,
    /// How far its slot clock is ahead of its own wall clock.
    lead: i64,
    /// See [`Clocks::lag`]: in this window, and in the one before.
    lags: [Option<i64>; 2],
    delay: Delay,
    /// In how many windows its round trip has been measured.
    windows_measured: u32,
    /// How far its slot clock is ahead of this node's, by the least delayed reading of this window, and of the last.
    skews: [Option<i64>; 2],
    /// How many readings this window has had, not counting those made in a burst.
    readings: u32,
    /// When the last of them was made, by its own monotonic clock.
    counted_at: Moment,
}

impl PeerClock {
    pub const UNKNOWN: Self = Self {
        wall: None,
        slot_clock: None,
        lead: 0,
        lags: [None; 2],
        delay: Delay::UNKNOWN,
        windows_measured: 0,
        skews: [None; 2],
        readings: 0,
        counted_at: Moment(0),
    };

    /// Takes in the readings of a heartbeat. Returns whether they came with a round trip, and so can be compared.
    pub fn handle_reading(&mut self, me: Incarnation, now: Now, theirs: &Clocks) -> bool {
        let (heard_at, lag) = (now.monotonic, difference(now.monotonic.0, theirs.monotonic.0));
        self.lags[0] = Some(self.lags[0].map_or(lag, |least| least.min(lag)));
        self.lead = difference(theirs.reading.0, theirs.wall.0);
        let Some((_, their_lag)) = theirs.lag.filter(|(about, _)| *about == me) else {
            self.wall = Some(Reading { time: theirs.wall, heard_at, uncertainty: UNKNOWN_AGE });
            self.slot_clock = None;
            return false;
        };
        let half_round_trip = (lag.saturating_add(their_lag) / 2).min(i64::MAX / 4);
        self.delay.note(half_round_trip);
        let (round_trip, nanos) =
            (2 * self.delay.least + self.delay.queue, |it: i64| Duration::from_nanos(it as u64));
        self.wall = Some(Reading { time: theirs.wall, heard_at, uncertainty: nanos(round_trip) });
        // The first round trips may all have spanned a pause. Until a whole window has passed, the way may be nothing.
        // So it may while they cannot be timed. Two nodes that both allowed for too long a way would chase each other's clocks.
        let is_timed = self.windows_measured >= WINDOWS_TO_TRUST && half_round_trip >= 0;
        let way = if is_timed { self.delay.least } else { 0 } - DELAY_MARGIN_NANOS;
        let uncertainty = nanos(round_trip - 2 * way);
        self.slot_clock =
            theirs.steered.map(|time| Reading { time: shifted(time, way), heard_at, uncertainty });
        true
    }

    /// Holds the same readings against what this node's slot clock shows behind the clock layer.
    pub fn compare(&mut self, cx: &Context, now: Now, own: UnixTime, theirs: &Clocks) {
        if theirs.monotonic - self.counted_at >= cx.timing.slot / 2 {
            (self.readings, self.counted_at) = (self.readings + 1, theirs.monotonic);
        }
        if self.lags[0] == Some(difference(now.monotonic.0, theirs.monotonic.0)) || self.skews[0].is_none() {
            self.skews[0] = Some(self.delay.skew_of(difference(theirs.reading.0, own.0)));
        }
    }

    pub fn end_window(&mut self, cx: &Context) {
        let ran_enough = cx.timing.slot * SLOTS_PER_READING * std::mem::take(&mut self.readings) >= WINDOW;
        let has_measured = self.slot_clock.is_some() && self.lags[0].is_some();
        self.windows_measured = self.windows_measured.saturating_add(has_measured.into());
        self.skews = [None, self.skews[0].filter(|_| ran_enough || Bug::TrustStarvedNode.is_planted())];
        self.forget_old_delays();
    }

    /// Says that enough round trips have been timed one after another for the shortest to be the path's own.
    pub fn trust_delay(&mut self) {
        self.windows_measured = WINDOWS_TO_TRUST;
    }

    /// Once in each [`WINDOW`].
    pub fn forget_old_delays(&mut self) {
        self.lags = [None, self.lags[0]];
        self.delay.least += DELAY_CREEP_NANOS;
    }

    /// Half the shortest round trip, once one has been timed.
    pub fn delay(&self) -> Option<Duration> {
        self.slot_clock.map(|_| Duration::from_nanos(self.delay.least.unsigned_abs()))
    }

    /// How much longer than the shortest the last round trip took.
    pub fn queue(&self) -> Duration {
        Duration::from_nanos(self.delay.queue.unsigned_abs())
    }

    pub fn lag(&self) -> Option<i64> {
        self.lags.into_iter().flatten().min()
    }

    pub fn wall(&self) -> Option<Reading> {
        self.wall
    }

    pub fn slot_clock(&self) -> Option<Reading> {
        self.slot_clock
    }

    pub fn lead(&self) -> i64 {
        self.lead
    }

    /// The skew of the last window, if the node ran enough in it.
    pub fn skew(&self) -> Option<i64> {
        self.skews[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_across_a_jump_puts_no_clock_ahead() {
        let (me, time, mut clock) = (Incarnation(1), UnixTime(1 << 60), PeerClock::UNKNOWN);
        let (monotonic, lag) = (Moment(0), Some((me, -800_000)));
        let theirs =
            Clocks { monotonic, wall: time, steered: Some(time), reading: time, steady_lag: None, lag };
        clock.trust_delay();
        clock.handle_reading(me, Now::default(), &theirs);
        assert!(clock.slot_clock().unwrap().time <= time);
    }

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
