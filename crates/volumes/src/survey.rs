//! Which moments a catalog can restore, and from which files.
//!
//! After an accepted loss two histories may both have a slot. The older one counts. So a slot stands for the ledger as it was when that
//! slot passed, and goes on standing for the same however much is added to the backup.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use types::{ShardId, Slot, Split, UnixTime};

use crate::catalog::Catalog;
use crate::names::{Base, Id, Name, Span};

/// As much of one volume as has no hole.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// The volume that it is part of.
    pub volume: Id,
    /// Its entries.
    pub span: Span,
    /// The index of the stretch that it goes on from.
    pub previous: Option<usize>,
    /// Those that it goes on from, oldest first.
    pub bases: Vec<Base>,
    /// The first moment of the oldest base from which the log leads to its end.
    ground: Option<Slot>,
    /// Whether the log that leads to it begins at a hole, and not at a checkpoint.
    is_after_hole: bool,
}

/// The entries of a volume that lie `after` one slot, and up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    /// The volume.
    pub volume: Id,
    /// The slot before the first.
    pub after: Slot,
    /// The last slot.
    pub through: Slot,
}

/// How to rebuild one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// Where to start.
    pub base: Base,
    /// The log from there, at least until it is whole through the moment.
    pub legs: Vec<Leg>,
}

/// What a shard's next base must be like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    /// The log goes back no further, or a base has this slot already.
    pub not_before: Slot,
    /// Whether the end of the log cannot be restored without it.
    pub is_first: bool,
}

/// A catalog, with its volumes joined.
#[derive(Clone, Debug)]
pub struct Survey {
    /// In the order of their volumes, so each comes after the one that it goes on from.
    pub stretches: Vec<Stretch>,
    /// All that the catalog has.
    pub splits: Vec<Split>,
    first_shards: u16,
}

impl Survey {
    /// That of a cluster which began with so many `first_shards`.
    pub fn of(catalog: &Catalog, first_shards: u16) -> Self {
        let mut bases: BTreeMap<Id, BTreeSet<(Slot, Base)>> = BTreeMap::new();
        let sound = catalog.bases.values().filter(|&&it| !catalog.damaged.contains(&Name::Base(it)));
        sound.for_each(|&it| _ = bases.entry(it.volume).or_default().insert((it.slot, it)));
        let (mut stretches, mut of_volume) = (Vec::<Stretch>::new(), BTreeMap::new());
        for (&volume, opening) in &catalog.volumes {
            let first = stretches.len();
            for span in catalog.spans(volume) {
                let earlier = opening.previous.filter(|_| span.after == opening.after);
                let previous = earlier.and_then(|it| of_volume.get(&it).cloned()).and_then(
                    |mut indexes: std::ops::Range<usize>| indexes.find(|&it| stretches[it].has(span.after)),
                );
                let own = bases.get(&volume).into_iter().flatten().map(|&(_, base)| base);
                let bases =
                    Vec::from_iter(own.filter(|base| span.goes_on_from(base.slot) && base.slot < base.next));
                let inherited = previous.and_then(|it| stretches[it].ground).filter(|&it| it <= span.after);
                let ground = inherited.or(bases.first().map(|base| base.next));
                let is_a_start = opening.previous.is_none() && span.after == opening.after;
                let is_after_hole = previous.map_or(!is_a_start, |it| stretches[it].is_after_hole);
                stretches.push(Stretch { volume, span, previous, bases, ground, is_after_hole });
            }
            of_volume.insert(volume, first..stretches.len());
        }
        Self { stretches, splits: catalog.splits.iter().copied().collect(), first_shards }
    }

    /// Every shard, with the slot up to which its accounts were its parent's.
    pub fn shards(&self) -> impl Iterator<Item = (ShardId, Slot)> {
        let first = (0..self.first_shards).map(|shard| (ShardId(shard), Slot(0)));
        first.chain(self.splits.iter().map(|split| (split.child, split.cut)))
    }

    /// The shards that existed in `slot`, in order.
    pub fn shards_in(&self, slot: Slot) -> BTreeSet<ShardId> {
        self.shards().filter(|&(_, born_after)| born_after < slot).map(|(shard, _)| shard).collect()
    }

    fn indexes_of(&self, shard: ShardId) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.stretches.len()).filter(move |&index| self.stretches[index].volume.shard == shard)
    }

    /// The moments that can be restored, in order. Between two ranges lies a gap.
    pub fn moments(&self) -> Vec<RangeInclusive<Slot>> {
        let mut covers = BTreeMap::from_iter(self.shards().map(|(shard, cut)| (shard, vec![(Slot(1), cut)])));
        for stretch in &self.stretches {
            let cover = stretch.ground.map(|ground| (ground, stretch.span.whole));
            covers.get_mut(&stretch.volume.shard).into_iter().for_each(|it| it.extend(cover));
        }
        let common = covers.into_values().map(merged).reduce(|ours, theirs| {
            let pairs = ours.iter().flat_map(|one| theirs.iter().map(move |other| (one, other)));
            merged(pairs.map(|(one, other)| (one.0.max(other.0), one.1.min(other.1))).collect())
        });
        common.into_iter().flatten().map(|(first, last)| first..=last).collect()
    }

    /// The latest moment that is not after `slot`.
    pub fn latest_by(&self, slot: Slot) -> Option<Slot> {
        self.moments().iter().rfind(|range| *range.start() <= slot).map(|range| slot.min(*range.end()))
    }

    /// What the wall clocks said at about `slot`, if that ends a range of moments.
    pub fn time_at_end(&self, slot: Slot) -> Option<UnixTime> {
        let proofs = self.shards_in(slot).into_iter().filter_map(|shard| self.proof(shard, slot));
        proofs.map(|index| self.stretches[index].span.whole_at).min()
    }

    /// What the wall clocks said at about the moment `slot`, if slots have this `length`.
    pub fn time_of(&self, slot: Slot, length: Duration) -> Option<UnixTime> {
        let proofs = self.shards_in(slot).into_iter().filter_map(|shard| self.proof(shard, slot));
        let time = |Span { whole, whole_at, earliest, .. }| {
            let since = (whole.0 - slot.0).saturating_mul(length.as_nanos() as u64);
            earliest.max(UnixTime(whole_at.0.saturating_sub(since)))
        };
        proofs.map(|index| time(self.stretches[index].span)).min()
    }

    /// The stretch that shows `shard` to be whole through `slot`.
    fn proof(&self, shard: ShardId, slot: Slot) -> Option<usize> {
        self.indexes_of(shard).find(|&index| {
            let Stretch { ground, span, .. } = &self.stretches[index];
            ground.is_some_and(|ground| ground <= slot) && slot <= span.whole
        })
    }

    /// The stretch at `index` and those before it, newest first, each with as much of it as leads there.
    fn ancestry(&self, index: usize) -> impl Iterator<Item = (&Stretch, Leg)> {
        let leg =
            |stretch: &Stretch, through| Leg { volume: stretch.volume, after: stretch.span.after, through };
        let last = &self.stretches[index];
        std::iter::successors(Some((last, leg(last, last.span.last))), move |(later, _)| {
            let stretch = &self.stretches[later.previous?];
            Some((stretch, leg(stretch, later.span.after)))
        })
    }

    /// How to rebuild `shard` as it was in `slot`, from the newest base that is not after `base_by`.
    pub fn route(&self, shard: ShardId, slot: Slot, base_by: Slot) -> Option<Route> {
        let mut legs = Vec::new();
        for (stretch, leg) in self.ancestry(self.proof(shard, slot)?) {
            let fits = |base: &&Base| base.slot < slot.min(leg.through) && base.slot <= base_by;
            let base = stretch.bases.iter().rfind(fits);
            legs.push(Leg { after: base.map_or(leg.after, |base| base.slot), ..leg });
            if let Some(&base) = base {
                legs.reverse();
                return Some(Route { base, legs });
            }
        }
        None
    }

    /// The stretch that was written last.
    pub fn tip(&self, shard: ShardId) -> Option<&Stretch> {
        self.indexes_of(shard).next_back().map(|index| &self.stretches[index])
    }

    /// The log that leads to the tip, newest first.
    pub fn log_so_far(&self, shard: ShardId) -> Vec<Leg> {
        self.indexes_of(shard).next_back().map_or(Vec::new(), |tip| self.log_through(tip, Slot::NEVER))
    }

    /// The log that a follower of `shard` goes on from, newest first. It ends where a restore would, so whatever lies beyond a hole is
    /// fetched again. For a new child it is its parent's, up to the cut.
    pub fn log_to_resume(&self, shard: ShardId) -> Vec<Leg> {
        let is_grounded = |index: &usize| self.stretches[*index].ground.is_some();
        let own = self.indexes_of(shard).filter(is_grounded).max_by_key(|&it| self.stretches[it].span.last);
        let inherited = || {
            let split = self.splits.iter().find(|split| split.child == shard)?;
            let with_cut = self.indexes_of(split.parent).filter(|&it| self.stretches[it].has(split.cut));
            // The parent's first base may be on its way.
            let best =
                with_cut.max_by_key(is_grounded).filter(|it| is_grounded(it) || self.tip(shard).is_none());
            Some((best?, split.cut))
        };
        let end = own.map(|index| (index, Slot::NEVER)).or_else(inherited);
        end.map_or(Vec::new(), |(index, end)| self.log_through(index, end))
    }

    fn log_through(&self, index: usize, end: Slot) -> Vec<Leg> {
        self.ancestry(index).map(|(_, leg)| Leg { through: leg.through.min(end), ..leg }).collect()
    }

    /// A shard needs a base if its log has none, or has outgrown the last. So a restore reads at most about twice a checkpoint's size.
    pub fn need_for_base(&self, shard: ShardId) -> Option<Need> {
        let (mut bytes, mut start) = (0_u64, Slot(0));
        for (stretch, leg) in self.ancestry(self.indexes_of(shard).next_back()?) {
            let Some(base) = stretch.bases.iter().rfind(|base| base.slot < leg.through) else {
                (bytes, start) = (bytes.saturating_add(stretch.span.bytes), leg.after);
                continue;
            };
            let share = (leg.through.0 - base.slot.0) as f64 / (stretch.span.last.0 - leg.after.0) as f64;
            let has_outgrown = bytes as f64 + share * stretch.span.bytes as f64 > base.bytes as f64;
            return has_outgrown.then_some(Need { not_before: base.slot.next(), is_first: false });
        }
        Some(Need { not_before: start, is_first: true })
    }
}

impl Stretch {
    /// Whether a hole parts it from every base, so that appending to it is of no use.
    pub fn is_cut_off(&self) -> bool {
        self.is_after_hole && self.ground.is_none()
    }

    /// Whether the entry in `slot` would be one of its own.
    fn has(&self, slot: Slot) -> bool {
        self.span.after < slot && slot <= self.span.last
    }
}

/// The same slots as these inclusive `ranges`, in order and in as few as can be.
fn merged(mut ranges: Vec<(Slot, Slot)>) -> Vec<(Slot, Slot)> {
    ranges.retain(|(first, last)| first <= last);
    ranges.sort_unstable();
    ranges.dedup_by(|next, kept| {
        let touches = next.0 <= kept.1.next();
        kept.1 = if touches { kept.1.max(next.1) } else { kept.1 };
        touches
    });
    ranges
}
