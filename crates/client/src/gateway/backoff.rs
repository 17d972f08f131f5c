//! Waits that grow with each failure.

use std::time::Duration;

use rand::Rng;

const FIRST: Duration = Duration::from_millis(10);
const LONGEST: Duration = Duration::from_millis(500);

/// Counts failures in a row.
#[derive(Debug, Default)]
pub struct Backoff {
    last: Duration,
}

impl Backoff {
    /// The next wait. It is partly random, so that gateways that failed together do not return together.
    pub fn next_wait(&mut self, random: &mut impl Rng) -> Duration {
        self.last = (self.last * 2).clamp(FIRST, LONGEST);
        random.random_range(self.last / 2..=self.last)
    }
}
