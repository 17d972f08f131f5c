//! Which accounts requests go to: a Zipf law whose ranking is drawn afresh every few seconds.

use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;
use types::AccountId;

/// The hottest account of generated traffic is always one of 1 to this, whatever the seed. A history that
/// records only a share of the accounts can therefore include it from the start.
pub const HOTTEST_ACCOUNTS: u64 = 64;

const RANKING_LASTS_NS: u64 = 3_000_000_000;

/// Rank `r` is account `1 + (first + r * stride) % accounts`, which needs no table.
#[derive(Clone, Debug)]
pub(super) struct Popularity {
    accounts: u64,
    log_of_ranks: f64,
    first: u64,
    stride: u64,
    until_ns: u64,
    rankings: Xoshiro256PlusPlus,
}

impl Popularity {
    /// With the same `rankings`, the same accounts are hot at the same times, however often they are drawn.
    pub fn new(accounts: u32, rankings: Xoshiro256PlusPlus) -> Self {
        let log_of_ranks = (f64::from(accounts) + 1.0).ln();
        Self { accounts: accounts.into(), log_of_ranks, first: 0, stride: 1, until_ns: 0, rankings }
    }

    #[inline]
    pub fn draw(&mut self, at_ns: u64, random: &mut impl Rng) -> AccountId {
        while at_ns >= self.until_ns {
            self.rank_again();
            self.until_ns += RANKING_LASTS_NS;
        }
        // A uniform logarithm gives the k-th rank a weight of ln(1 + 1/k): Zipf's law with exponent 1.
        let rank = (random.random::<f64>() * self.log_of_ranks).exp() as u64 - 1;
        AccountId(1 + (self.first + rank * self.stride) % self.accounts)
    }

    fn rank_again(&mut self) {
        let random = &mut self.rankings;
        self.first = random.random_range(0..self.accounts.min(HOTTEST_ACCOUNTS));
        // A stride that shares a factor with the number of accounts would never reach some of them.
        self.stride = random.random_range(1..=self.accounts);
        while greatest_common_divisor(self.stride, self.accounts) != 1 {
            self.stride -= 1;
        }
    }
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
