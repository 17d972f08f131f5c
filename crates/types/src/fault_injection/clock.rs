//! The clock layer: how wrong a node's slot clock is.
//!
//! The protocol adds this error after it has steered its clock toward the others', so that steering cannot
//! hide it.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Moment;
use crate::fault_injection::ClockFaults;

/// How long one draw of jitter lasts. If every reading drew afresh, a node that read its clock often would
/// close each slot on the luckiest draw, and jitter would be just a skew.
const JITTER_HOLDS: Duration = Duration::from_millis(1);

const NANOS_PER_MICRO: i64 = 1_000;

/// One node's clock layer.
#[derive(Clone, Debug)]
pub struct ClockLayer {
    faults: ClockFaults,
    set_at: Moment,
    jitter: i64,
    next_draw: Moment,
    random: Xoshiro256PlusPlus,
}

impl ClockLayer {
    /// A layer with no faults.
    pub fn new(seed: u64) -> Self {
        Self {
            faults: ClockFaults::default(),
            set_at: Moment(0),
            jitter: 0,
            next_draw: Moment(0),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// Replaces the faults. Drift starts again from nothing.
    pub fn set(&mut self, faults: ClockFaults, now: Moment) {
        self.faults = faults;
        self.set_at = now;
        self.next_draw = now;
    }

    /// How many nanoseconds the slot clock is ahead at `now`.
    #[inline]
    pub fn error(&mut self, now: Moment) -> i64 {
        if self.faults == ClockFaults::default() {
            return 0;
        }
        let skew = self.faults.skew_micros.saturating_mul(NANOS_PER_MICRO);
        skew.saturating_add(self.drift(now)).saturating_add(self.jitter(now))
    }

    fn drift(&self, now: Moment) -> i64 {
        let limit =
            self.faults.drift_limit_micros.map_or(i64::MAX, |micros| i64::from(micros) * NANOS_PER_MICRO);
        let drift = (now - self.set_at).as_nanos() as i128 * i128::from(self.faults.drift_ppm) / 1_000_000;
        drift.clamp((-limit).into(), limit.into()) as i64
    }

    fn jitter(&mut self, now: Moment) -> i64 {
        if now >= self.next_draw {
            let most = i64::from(self.faults.jitter_micros) * NANOS_PER_MICRO;
            self.jitter = self.random.random_range(-most..=most);
            self.next_draw = now + JITTER_HOLDS;
        }
        self.jitter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    fn layer(faults: ClockFaults) -> ClockLayer {
        let mut layer = ClockLayer::new(1);
        layer.set(faults, Moment(SECOND));
        layer
    }

    #[test]
    fn drift_adds_to_skew_from_when_it_was_set_up_to_its_limit() {
        let faults = ClockFaults {
            skew_micros: 40,
            drift_ppm: -100,
            drift_limit_micros: Some(250),
            ..ClockFaults::default()
        };
        let mut layer = layer(faults);
        assert_eq!(layer.error(Moment(SECOND)), 40_000);
        assert_eq!(layer.error(Moment(3 * SECOND)), -160_000);
        assert_eq!(layer.error(Moment(9 * SECOND)), -210_000);
        layer.set(ClockFaults::default(), Moment(9 * SECOND));
        assert_eq!(layer.error(Moment(10 * SECOND)), 0);
    }

    #[test]
    fn jitter_goes_both_ways_within_its_bound_and_holds_between_draws() {
        let mut layer = layer(ClockFaults { jitter_micros: 30, ..ClockFaults::default() });
        let mut errors = Vec::new();
        for draw in 0..1_000 {
            let now = Moment(SECOND) + JITTER_HOLDS * draw;
            let error = layer.error(now);
            assert_eq!(layer.error(now + JITTER_HOLDS / 2), error);
            errors.push(error);
        }
        errors.sort_unstable();
        assert!((-30_000..-25_000).contains(&errors[0]));
        assert!((25_000..=30_000).contains(&errors[999]));
    }
}
