//! Which gateway sends a request. Gateway 0 is nine times as busy as the last.

use rand::Rng;

use crate::part::Part;

/// The gateways of one part.
#[derive(Clone, Debug)]
pub(super) struct Senders {
    numbers: Vec<u32>,
    /// The share of all traffic that comes from each and from those before it.
    running_shares: Vec<f64>,
}

impl Senders {
    pub fn new(gateways: u32, part: Part) -> Self {
        // A uniform `u` would pick the gateway `0.2 u + 0.8 u²` of the way along. This is the inverse.
        let share_before =
            |gateway| ((0.04 + 3.2 * f64::from(gateway) / f64::from(gateways)).sqrt() - 0.2) / 1.6;
        let running_shares = part.among(gateways).scan(0.0, |sum, gateway| {
            *sum += share_before(gateway + 1) - share_before(gateway);
            Some(*sum)
        });
        Self { running_shares: running_shares.collect(), numbers: part.among(gateways).collect() }
    }

    /// The share of all traffic that they send.
    pub fn share(&self) -> f64 {
        *self.running_shares.last().expect("every part has a gateway")
    }

    #[inline]
    pub fn draw(&self, random: &mut impl Rng) -> u32 {
        let point = random.random::<f64>() * self.share();
        self.numbers[self.running_shares.partition_point(|&share| share < point)]
    }
}
