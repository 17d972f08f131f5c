//! Which gateway sends a request. Gateway 0 is the busiest.

use rand::Rng;

use super::Pattern;
use crate::part::Part;

/// With this many signposts for each gateway, a search nearly always ends where it begins.
const SIGNPOSTS_PER_GATEWAY: usize = 8;

/// The gateways of one part.
#[derive(Clone, Debug)]
pub(super) struct GatewayShares {
    numbers: Vec<u32>,
    /// The share of all traffic that comes from each and from those before it.
    running_shares: Vec<f64>,
    /// For each of many equal ranges of the shares, the first gateway that reaches into it.
    signposts: Vec<u32>,
}

impl GatewayShares {
    pub fn new(gateways: u32, part: Part, pattern: Pattern) -> Self {
        let share_before = |gateway: u32| match pattern {
            Pattern::Together => f64::from(gateway + 1).log(f64::from(gateways) + 1.0),
            // A uniform `u` would pick the gateway `0.2 u + 0.8 u²` of the way along. This is the inverse.
            _ => ((0.04 + 3.2 * f64::from(gateway) / f64::from(gateways)).sqrt() - 0.2) / 1.6,
        };
        let running_shares = part.among(gateways).scan(0.0, |sum, gateway| {
            *sum += share_before(gateway + 1) - share_before(gateway);
            Some(*sum)
        });
        let running_shares: Vec<f64> = running_shares.collect();
        let ranges = (running_shares.len() * SIGNPOSTS_PER_GATEWAY).next_power_of_two();
        let whole = *running_shares.last().expect("every part has a gateway");
        let signposts = (0..ranges)
            .map(|range| range as f64 / ranges as f64 * whole)
            .map(|start| running_shares.partition_point(|&share| share < start) as u32);
        Self { signposts: signposts.collect(), running_shares, numbers: part.among(gateways).collect() }
    }

    /// The share of all traffic that they send.
    pub fn share(&self) -> f64 {
        *self.running_shares.last().expect("every part has a gateway")
    }

    #[inline]
    pub fn draw(&self, random: &mut impl Rng) -> u32 {
        let fraction = random.random::<f64>();
        let mut place = self.signposts[(fraction * self.signposts.len() as f64) as usize] as usize;
        while self.running_shares[place] < fraction * self.share() {
            place += 1;
        }
        self.numbers[place]
    }
}
