//! Which segment has a hash. The segments divide the hashes into ranges, at any points at all.
//!
//! Each segment links to the one below it, and a few evenly spaced signposts for each say where to enter that list. The
//! accounts push all this out of the cache. So a signpost repeats the first step too, and nearly always settles a search alone.

use std::hint::select_unpredictable;

use types::AccountHash;

/// How many signposts are set up for each segment. They are set up anew when there are only half as many.
const SIGNPOSTS_PER_SEGMENT: usize = 3;

#[derive(Clone, Copy)]
struct Bound {
    /// The segment's lowest hash.
    first: u64,
    /// The segment that ends just before that.
    below: u32,
}

/// Stands for one stretch of hashes.
#[derive(Clone, Copy, Default)]
struct Signpost {
    /// The segment of its highest hash.
    upper: u32,
    /// How far into the stretch that segment begins, in units of 2^-32 of it.
    pivot: u32,
    /// The segment of all that comes before, unless there are [`SEVERAL`].
    lower: u32,
}

const SEVERAL: u32 = u32::MAX;

pub struct Directory {
    /// By segment. Segment 0 has the highest hashes.
    bounds: Vec<Bound>,
    /// For each later segment, the hash before which it ends.
    cuts: Vec<AccountHash>,
    /// They cover only the hashes from the lowest cut to the highest, as a shard may have few of the buckets.
    signposts: Vec<Signpost>,
    lowest: u64,
    highest: u64,
    /// Signposts for each hash, in units of 2^-64.
    density: u64,
}

impl Directory {
    /// Of one segment.
    pub fn new() -> Self {
        let bounds = vec![Bound { first: 0, below: 0 }];
        Self {
            bounds,
            cuts: Vec::new(),
            signposts: vec![Signpost::default()],
            lowest: u64::MAX,
            highest: 0,
            density: 0,
        }
    }

    /// The same cuts in the same order make the same directory.
    pub fn cuts(&self) -> &[AccountHash] {
        &self.cuts
    }

    /// The signpost of `hash`, and how far into its stretch that lies.
    #[inline(always)]
    fn place_of(&self, hash: u64) -> (usize, u32) {
        let distance = hash.min(self.highest).saturating_sub(self.lowest);
        let scaled = u128::from(distance) * u128::from(self.density);
        ((scaled >> u64::BITS) as usize, (scaled >> u32::BITS) as u32)
    }

    #[inline(always)]
    pub fn segment_of(&self, AccountHash(hash): AccountHash) -> usize {
        let (place, within) = self.place_of(hash);
        let Signpost { upper, pivot, lower } = self.signposts[place];
        let segment = select_unpredictable(within < pivot, lower, upper);
        if within == pivot || segment == SEVERAL {
            self.search_from(upper as usize, hash)
        } else {
            segment as usize
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, AccountHash(hash): AccountHash) {
        types::cache::Address::of(&self.signposts[self.place_of(hash).0]).prefetch();
    }

    #[cold]
    fn search_from(&self, mut segment: usize, hash: u64) -> usize {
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
            self.mend_signposts(lower as usize);
        }
        true
    }

    /// The segment's lowest hash, and that of the next one.
    pub fn hashes_of(&self, segment: usize) -> (AccountHash, Option<AccountHash>) {
        (AccountHash(self.bounds[segment].first), segment.checked_sub(1).map(|cut| self.cuts[cut]))
    }

    /// Gives a segment's hashes to the one above it, and its number to the last one.
    pub fn remove(&mut self, segment: usize) {
        let (above, last) = (self.segment_of(self.cuts[segment - 1]), self.cuts.len());
        self.bounds[above] = self.bounds[segment];
        self.mend_signposts(above);
        if segment != last {
            let above_last = self.segment_of(self.cuts[last - 1]);
            self.bounds[above_last].below = segment as u32;
        }
        self.bounds.swap_remove(segment);
        self.cuts.swap_remove(segment - 1);
        if segment != last {
            self.mend_signposts(segment);
        }
    }

    /// Spreads the signposts over the cuts that are left.
    pub fn fit(&mut self) {
        match (self.cuts.iter().min(), self.cuts.iter().max()) {
            (Some(lowest), Some(highest)) => {
                (self.lowest, self.highest) = (lowest.0, highest.0);
                self.set_up_signposts();
            }
            _ => *self = Self::new(),
        }
    }

    fn mend_signposts(&mut self, segment: usize) {
        self.point_to(segment);
        let own = self.places_of(segment);
        (own.start..self.signposts.len().min(own.end + 1)).for_each(|place| self.set_pivot(place));
    }

    /// The signposts whose highest hash is in `segment`.
    fn places_of(&self, segment: usize) -> std::ops::Range<usize> {
        let (first, end) = self.hashes_of(segment);
        self.place_of(first.0).0..end.map_or(self.signposts.len(), |end| self.place_of(end.0).0)
    }

    fn set_up_signposts(&mut self) {
        let count = SIGNPOSTS_PER_SEGMENT * self.bounds.len();
        let density = ((count as u128) << u64::BITS) / (u128::from(self.highest - self.lowest) + 1);
        self.density = density.try_into().unwrap_or(u64::MAX);
        self.signposts = vec![Signpost::default(); count];
        (1..self.bounds.len()).for_each(|segment| self.point_to(segment));
        (0..count).for_each(|place| self.set_pivot(place));
    }

    fn point_to(&mut self, segment: usize) {
        let own = self.places_of(segment);
        self.signposts[own].iter_mut().for_each(|signpost| signpost.upper = segment as u32);
    }

    fn set_pivot(&mut self, place: usize) {
        let upper = self.signposts[place].upper;
        let Bound { first, below } = self.bounds[upper as usize];
        self.signposts[place] = match (self.place_of(first), self.place_of(self.bounds[below as usize].first))
        {
            ((begins, _), _) if begins < place => Signpost { upper, pivot: 0, lower: upper },
            ((_, pivot), (begins, _)) if begins < place => Signpost { upper, pivot, lower: below },
            ((_, pivot), _) => Signpost { upper, pivot, lower: SEVERAL },
        };
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_hash_is_in_the_segment_that_ends_next_however_uneven_the_cuts(points: Vec<(i64, u8)>, removed: Vec<u8>) {
            let points = Vec::from_iter(points.iter().map(|(point, shift)| (point >> (shift % 64)) as u64));
            let mut directory = Directory::new();
            for &point in &points {
                let is_new = point != 0 && !directory.cuts().contains(&AccountHash(point));
                prop_assert_eq!(directory.cut(AccountHash(point)), is_new);
            }
            for pick in removed.into_iter().map(usize::from).take(directory.cuts().len()) {
                directory.remove(1 + pick % directory.cuts().len());
                if pick % 32 == 0 {
                    directory.fit();
                }
            }
            for hash in points.iter().flat_map(|&point| [point.wrapping_sub(1), point, !point]) {
                let next = directory.cuts().iter().zip(1..).filter(|(cut, _)| cut.0 > hash).min();
                prop_assert_eq!(directory.segment_of(AccountHash(hash)), next.map_or(0, |it| it.1));
            }
        }
    }
}
