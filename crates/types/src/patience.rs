//! How long a silence must last before it is taken for a failure.
//!
//! A fixed limit is either slow on a quiet host or wrong on a busy one. So the limit follows the silences that have lately
//! ended by themselves, between two bounds. The few longest are left out: a pause now and then is what the limit is there to
//! catch, and must not make the next one dearer. journal/decisions/fast-failover.md has the alternatives.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Moment;

/// Of each such time, only the longest silence is kept. A time without any does not count.
const WINDOW: Duration = Duration::from_millis(100);
const WINDOWS: usize = 32;
/// One window in this many is left out, those with the longest silences.
const OUTLIER_IN: usize = 8;

/// A limit that follows the jitter of one party.
#[derive(Clone, Debug, Default)]
pub struct Patience {
    /// The longest silence of the present window, and when that window ends.
    present: (Duration, Moment),
    /// Those of the last windows, in microseconds. It is a ring.
    past: [u32; WINDOWS],
    windows: usize,
    jitter: Duration,
}

impl Patience {
    /// Notes a `silence` that has ended `now`.
    #[inline]
    pub fn observe(&mut self, now: Moment, silence: Duration) {
        self.present.0 = self.present.0.max(silence);
        if now >= self.present.1 {
            self.end_window(now);
        }
    }

    fn end_window(&mut self, now: Moment) {
        let (longest, _) = std::mem::replace(&mut self.present, (Duration::ZERO, now + WINDOW));
        self.past[self.windows % WINDOWS] = longest.as_micros().try_into().unwrap_or(u32::MAX);
        self.windows += 1;
        let mut sorted = self.past;
        sorted.sort_unstable();
        let outliers = self.windows.min(WINDOWS) / OUTLIER_IN;
        self.jitter = Duration::from_micros(sorted[WINDOWS - 1 - outliers].into());
    }

    /// `margin` times the longest silence that is usual, but within the `bounds`.
    #[inline]
    pub fn limit(&self, margin: u32, bounds: RangeInclusive<Duration>) -> Duration {
        (self.jitter * margin).clamp(*bounds.start(), *bounds.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit in milliseconds, after windows with these longest silences.
    fn limit_after(silences: impl IntoIterator<Item = u64>) -> u128 {
        let (mut patience, mut now, millis) = (Patience::default(), Moment(0), Duration::from_millis);
        for silence in silences {
            now = now + WINDOW;
            patience.observe(now, millis(silence));
        }
        patience.limit(3, millis(8)..=millis(50)).as_millis()
    }

    #[test]
    fn the_limit_follows_the_jitter_within_its_bounds() {
        assert_eq!([1, 5, 30].map(|usual| limit_after([usual; 40])), [8, 15, 50]);
        assert_eq!((limit_after([]), limit_after([5])), (8, 15));
    }

    #[test]
    fn a_pause_in_every_second_does_not_raise_it_but_a_stutter_does() {
        let pausing_every = |nth| limit_after((0..100).map(|window| if window % nth == 0 { 40 } else { 1 }));
        assert_eq!((pausing_every(10), pausing_every(5)), (8, 50));
    }

    #[test]
    fn it_falls_again_when_the_host_is_quiet() {
        assert_eq!(limit_after([30; 40].into_iter().chain([1; 28])), 8);
    }
}
