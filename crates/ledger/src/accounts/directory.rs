//! Which segment has a hash. The segments divide the hashes into ranges, at any points at all.
//!
//! Each segment links to the one below it. A few evenly spaced signposts for each say where to enter that list, so that
//! a search nearly always ends at the segment where it enters, or at the next.

use std::hint::select_unpredictable;

use types::AccountHash;

/// How many signposts are set up for each segment. They are set up anew when there are only half as many.
const SIGNPOSTS_PER_SEGMENT: usize = 4;

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Bound {
    /// The segment's lowest hash.
    first: u64,
    /// The segment that ends just before that.
    below: u32,
}

pub struct Directory {
    /// By segment. Segment 0 has the highest hashes.
    bounds: Vec<Bound>,
    /// For each later segment, the hash before which it ends.
    cuts: Vec<AccountHash>,
    /// Each has the segment of the highest hash that leads to it. They cover only the hashes from the lowest cut to
    /// the highest, as a shard may have few of the buckets.
    signposts: Vec<u32>,
    lowest: u64,
    highest: u64,
    /// Signposts for each hash, in units of 2^-64.
    density: u64,
}

impl Directory {
    /// Of one segment.
    pub fn new() -> Self {
        let bounds = vec![Bound { first: 0, below: 0 }];
        Self { bounds, cuts: Vec::new(), signposts: vec![0], lowest: u64::MAX, highest: 0, density: 0 }
    }

    /// The same cuts in the same order make the same directory.
    pub fn cuts(&self) -> &[AccountHash] {
        &self.cuts
    }

    #[inline(always)]
    fn signpost_of(&self, hash: u64) -> usize {
        let distance = hash.min(self.highest).saturating_sub(self.lowest);
        ((u128::from(distance) * u128::from(self.density)) >> u64::BITS) as usize
    }

    #[inline(always)]
    pub fn segment_of(&self, AccountHash(hash): AccountHash) -> usize {
        let entered = self.signposts[self.signpost_of(hash)];
        let Bound { first, below } = self.bounds[entered as usize];
        let mut segment = select_unpredictable(hash < first, below, entered) as usize;
        while hash < self.bounds[segment].first {
            segment = self.bounds[segment].below as usize;
        }
        segment
    }

    /// Gives the hashes before `cut` in its segment to a new one, which has the next number. False if there are none.
    pub fn cut(&mut self, cut: AccountHash) -> bool {
        let (upper, lower) = (self.segment_of(cut), self.bounds.len() as u32);
        let bound = self.bounds[upper];
        if bound.first == cut.0 {
            return false;
        }
        self.bounds.push(bound);
        self.bounds[upper] = Bound { first: cut.0, below: lower };
        self.cuts.push(cut);
        let are_too_few = 2 * self.signposts.len() < SIGNPOSTS_PER_SEGMENT * self.bounds.len();
        if are_too_few || !(self.lowest..=self.highest).contains(&cut.0) {
            (self.lowest, self.highest) = (self.lowest.min(cut.0), self.highest.max(cut.0));
            self.set_up_signposts();
        } else {
            self.point_to(lower as usize);
        }
        true
    }

    fn set_up_signposts(&mut self) {
        let count = SIGNPOSTS_PER_SEGMENT * self.bounds.len();
        let density = ((count as u128) << u64::BITS) / (u128::from(self.highest - self.lowest) + 1);
        self.density = density.try_into().unwrap_or(u64::MAX);
        self.signposts = vec![0; count];
        (1..self.bounds.len()).for_each(|segment| self.point_to(segment));
    }

    fn point_to(&mut self, segment: usize) {
        let own = self.signpost_of(self.bounds[segment].first)..self.signpost_of(self.cuts[segment - 1].0);
        self.signposts[own].fill(segment as u32);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_hash_is_in_the_segment_that_ends_next_however_uneven_the_cuts(points: Vec<(i64, u8)>) {
            let points = Vec::from_iter(points.iter().map(|(point, shift)| (point >> (shift % 64)) as u64));
            let mut directory = Directory::new();
            for &point in &points {
                let is_new = point != 0 && !directory.cuts().contains(&AccountHash(point));
                prop_assert_eq!(directory.cut(AccountHash(point)), is_new);
            }
            for hash in points.iter().flat_map(|&point| [point.wrapping_sub(1), point, !point]) {
                let next = directory.cuts().iter().zip(1..).filter(|(cut, _)| cut.0 > hash).min();
                prop_assert_eq!(directory.segment_of(AccountHash(hash)), next.map_or(0, |it| it.1));
            }
        }
    }
}
