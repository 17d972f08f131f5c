//! A source of chance.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Digest, NodeId, NodeSet};

/// A seeded generator, with the draws that a simulation keeps needing.
#[derive(Clone, Debug)]
pub struct RandomSource(Xoshiro256PlusPlus);

impl RandomSource {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// One of a seed's many independent streams.
    pub fn named(seed: u64, name: impl Debug) -> Self {
        Self::new(Digest::default().then(format!("{seed} {name:?}").as_bytes()).0)
    }

    /// About one in `times` of the choices. Each goes by its name, so that a new choice changes no other draw.
    pub fn some_of<T: Copy + Debug>(&mut self, choices: &[T], times: u32) -> Vec<T> {
        let seed = self.random();
        choices.iter().copied().filter(|choice| Self::named(seed, choice).one_in(times)).collect()
    }

    /// True about once in `times`.
    pub fn one_in(&mut self, times: u32) -> bool {
        self.random_ratio(1, times)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self).expect("there is a choice")
    }

    pub fn weighted<T: Copy>(&mut self, choices: &[(u32, T)]) -> T {
        choices.choose_weighted(self, |choice| choice.0).expect("there is a choice").1
    }

    pub fn node(&mut self, nodes: NodeSet) -> Option<NodeId> {
        nodes.iter().choose(self)
    }

    /// A number from `range`, with every power of two about as likely as any other. Bugs live at all scales.
    pub fn spread(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = range.into_inner();
        let power = self.random_range(least.max(1).ilog2()..=most.max(1).ilog2());
        self.random_range(least.max(1 << power).min(most)..=most.min(u64::MAX >> (63 - power)))
    }

    /// Like [`Self::spread`], with either sign.
    pub fn signed(&mut self, range: RangeInclusive<u64>) -> i64 {
        self.spread(range) as i64 * self.pick(&[-1, 1])
    }

    /// Like [`Self::spread`], for a length of time.
    pub fn span(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_nanos(self.spread(least.as_nanos() as u64..=most.as_nanos() as u64))
    }

    /// From half of `most` to all of it.
    pub fn about(&mut self, most: Duration) -> Duration {
        let most = most.as_nanos() as u64;
        Duration::from_nanos(self.random_range(most / 2..=most))
    }
}

impl RngCore for RandomSource {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }
}
