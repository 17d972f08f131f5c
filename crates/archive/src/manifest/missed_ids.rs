//! The IDs that were decided long before their own time, and whose changes have expired.
//!
//! The archive's silence proves nothing about them. They lie where some wall clocks once were, and not everywhere up to there.

use serde::{Deserialize, Serialize};

use crate::entry::Span;

/// Each leap of the clocks makes one. Beyond so many, the nearest two are joined.
const MOST_RANGES: usize = 8;

/// Ranges of the Unix milliseconds in IDs. They are in order, and no two overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRanges([Option<Span<u64>>; MOST_RANGES]);

impl IdRanges {
    pub(crate) fn iter(self) -> impl Iterator<Item = Span<u64>> {
        self.0.into_iter().flatten()
    }

    pub(crate) fn contains(self, millis: u64) -> bool {
        self.iter().any(|range| range.contains(millis))
    }

    pub(crate) fn add(&mut self, new: Span<u64>) {
        let (met, mut all): (Vec<_>, Vec<_>) = self.iter().partition(|it| it.overlaps(new));
        all.push(met.into_iter().fold(new, Span::join));
        all.sort_by_key(|range| range.0);
        if all.len() > MOST_RANGES
            && let Some(nearest) = (1..all.len()).min_by_key(|&at| all[at].0.abs_diff(all[at - 1].1))
        {
            all[nearest - 1].1 = all.remove(nearest).1;
        }
        self.0 = std::array::from_fn(|at| all.get(at).copied());
    }
}

impl FromIterator<Span<u64>> for IdRanges {
    fn from_iter<T: IntoIterator<Item = Span<u64>>>(ranges: T) -> Self {
        let mut all = Self::default();
        ranges.into_iter().for_each(|range| all.add(range));
        all
    }
}
