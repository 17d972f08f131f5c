//! When requests arrive: a Poisson process with bursts.

use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;

/// Each cycle has one burst, and is slower around it by just enough to keep the mean rate.
const CYCLE_NS: f64 = 250e6;
const BURST_NS: std::ops::Range<f64> = 5e6..25e6;
/// A burst's rate, over the mean.
const BURST_HEIGHT: std::ops::Range<f64> = 1.5..2.0;

/// A span of time with one rate.
#[derive(Clone, Copy, Debug)]
struct Span {
    end_ns: f64,
    mean_gap_ns: f64,
}

#[derive(Clone, Debug)]
pub(super) struct Pace {
    mean_gap_ns: f64,
    now_ns: f64,
    bursts: Xoshiro256PlusPlus,
    /// What is left of this cycle, the last span first.
    spans: Vec<Span>,
}

impl Pace {
    /// Paces with the same `bursts` have them at the same times, whatever their rates.
    pub fn new(per_second: f64, bursts: Xoshiro256PlusPlus) -> Self {
        Self { mean_gap_ns: 1e9 / per_second, now_ns: 0.0, bursts, spans: Vec::new() }
    }

    /// The time of the next arrival.
    #[inline]
    pub fn next(&mut self, random: &mut impl Rng) -> u64 {
        loop {
            let Some(span) = self.spans.last() else {
                self.begin_cycle();
                continue;
            };
            let next_ns = self.now_ns - (1.0 - random.random::<f64>()).ln() * span.mean_gap_ns;
            if next_ns < span.end_ns {
                self.now_ns = next_ns;
                return next_ns as u64;
            }
            // A Poisson process has no memory, so starting again at the boundary changes nothing.
            self.now_ns = span.end_ns;
            self.spans.pop();
        }
    }

    fn begin_cycle(&mut self) {
        let random = &mut self.bursts;
        let (length, height) = (random.random_range(BURST_NS), random.random_range(BURST_HEIGHT));
        let begin = self.now_ns + random.random_range(0.0..CYCLE_NS - length);
        let calm_gap_ns = self.mean_gap_ns * (CYCLE_NS - length) / (CYCLE_NS - length * height);
        self.spans.extend([
            Span { end_ns: self.now_ns + CYCLE_NS, mean_gap_ns: calm_gap_ns },
            Span { end_ns: begin + length, mean_gap_ns: self.mean_gap_ns / height },
            Span { end_ns: begin, mean_gap_ns: calm_gap_ns },
        ]);
    }
}
