//! One of the processes that share a load.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use anyhow::Context;
use serde::{Deserialize, Serialize};

/// Part `index` of `count`. It has every `count`-th gateway, so that each part gets busy and quiet ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    index: u32,
    count: u32,
}

impl Part {
    /// A load that is not shared.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// `None` unless `index` is below `count`.
    pub fn new(index: u32, count: u32) -> Option<Self> {
        (index < count).then_some(Self { index, count })
    }

    /// Which one it is, from 0.
    pub fn index(self) -> u32 {
        self.index
    }

    /// How many there are.
    pub fn count(self) -> u32 {
        self.count
    }

    /// Its numbers among those below `total`: its gateways, or its buckets.
    pub(crate) fn among(self, total: u32) -> impl ExactSizeIterator<Item = u32> {
        (self.index..total).step_by(self.count as usize)
    }

    /// Where `number` comes among its numbers, if it is one of them.
    #[inline]
    pub(crate) fn place_of(self, number: u32) -> Option<u32> {
        (number % self.count == self.index).then_some(number / self.count)
    }

    /// Its unbroken range of the numbers below `total`.
    pub(crate) fn range(self, total: u32) -> Range<u32> {
        let edge = |index: u32| (u64::from(total) * u64::from(index) / u64::from(self.count)) as u32;
        edge(self.index)..edge(self.index + 1)
    }

    /// What thread `thread` of `threads` has of it.
    pub(crate) fn split(self, thread: u32, threads: u32) -> Self {
        Self { index: self.index + thread * self.count, count: self.count * threads }
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parse = |(index, count): (&str, &str)| Self::new(index.parse().ok()?, count.parse().ok()?);
        text.split_once('/').and_then(parse).context("give I/N, with I from 0 to N - 1")
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_and_their_threads_have_each_number_once() {
        let parts = || (0..7).map(|index| Part::new(index, 7).unwrap());
        for total in [0, 3, 7, 100] {
            assert!(parts().flat_map(|part| part.range(total)).eq(0..total));
            let threads = parts().flat_map(|part| (0..3).map(move |thread| part.split(thread, 3)));
            let mut numbers: Vec<_> = threads.flat_map(|thread| thread.among(total)).collect();
            numbers.sort_unstable();
            assert!(numbers.into_iter().eq(0..total));
        }
    }
}
