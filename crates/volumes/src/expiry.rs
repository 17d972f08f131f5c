//! What no kept moment needs.
//!
//! A base takes over the unchanged parts of its shard's previous base, where they lie. So the bases that share a part follow each other,
//! and a base's neighbours tell which of its parts may go with it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use types::{Slot, UnixTime};

use crate::catalog::Catalog;
use crate::names::{Base, Id};
use crate::survey::Survey;

/// What may be removed, oldest first.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Expired {
    /// Each goes with the parts that no kept base has.
    pub bases: Vec<Base>,
    /// Each goes with its segments.
    pub volumes: Vec<Id>,
    /// The bases that the oldest kept moments will rest on.
    heirs: Vec<Base>,
}

impl Expired {
    /// The bases that take over from what goes. Nothing may go until they have been read back.
    pub fn heirs(&self, catalog: &Catalog) -> Vec<Base> {
        let bases = self.bases.iter().map(|base| (base.id.shard, base.slot));
        let going =
            Vec::from_iter(bases.chain(self.volumes.iter().map(|it| (it.shard, catalog.volumes[it].after))));
        // What a shard had before a cut is its children's too.
        let is_shared =
            |&(shard, slot): &_| catalog.splits.iter().any(|it| it.parent == shard && slot <= it.cut);
        let concerns_all = going.iter().any(is_shared);
        let is_concerned = |heir: &Base| concerns_all || going.iter().any(|it| it.0 == heir.id.shard);
        self.heirs.iter().copied().filter(is_concerned).collect()
    }
}

impl Survey {
    /// The oldest moment to keep: the one that lies `keep` before the latest, so a follower that is stuck removes nothing.
    ///
    /// Three measures must agree that a moment is so old: the cluster's wall clocks, the number of slots of this `length` since then, and the
    /// follower's clock, which says `now`. After a cold start all three may rest on one false date, so the caller asks ledger time too.
    pub fn horizon(&self, keep: Duration, length: Duration, now: UnixTime) -> Option<Slot> {
        let (latest, nanos) = (self.latest_by(Slot::NEVER)?, u64::try_from(keep.as_nanos()).ok()?);
        let since = UnixTime(self.time_at_end(latest)?.min(now).0.saturating_sub(nanos));
        let by_slots = Slot(latest.0.saturating_sub(nanos.div_ceil(length.as_nanos() as u64)));
        // No volume is younger than a later one, whatever dates it has.
        let old = self.stretches.iter().filter(|stretch| stretch.span.latest < since);
        Some(old.map(|stretch| stretch.span.last.next()).max()?.min(by_slots))
    }

    /// The volumes and bases that the moments from `horizon` on need, and the oldest of those bases.
    fn needed(&self, horizon: Slot) -> (BTreeSet<Id>, Vec<Base>) {
        // Each stretch that is needed, with the first moment that it must offer.
        let young = self.stretches.iter().enumerate().filter(|(_, it)| it.span.last >= horizon);
        let mut waiting = BTreeMap::from_iter(young.map(|(index, _)| (index, horizon)));
        let (mut needed, mut heirs) = (BTreeSet::new(), Vec::new());
        while let Some((index, first)) = waiting.pop_last() {
            let stretch = &self.stretches[index];
            let oldest = stretch.bases.iter().rposition(|base| base.next <= first);
            needed.insert(stretch.volume);
            needed.extend(stretch.bases[oldest.unwrap_or(0)..].iter().map(|base| base.id));
            heirs.extend(oldest.map(|it| stretch.bases[it]));
            if let (None, Some(previous)) = (oldest, stretch.previous) {
                let earlier = waiting.entry(previous).or_insert(first);
                *earlier = first.min(stretch.span.after).min(*earlier);
            }
        }
        (needed, heirs)
    }
}

impl Catalog {
    /// What can go, if every moment from `horizon` on is to stay, in a cluster that began with so many `first_shards`.
    ///
    /// Damage only ever keeps more. A file stays if it is needed to go round the damaged ones, or would be if they read again.
    pub fn expired(&self, first_shards: u16, horizon: Slot) -> Expired {
        let survey = Survey::of(self, first_shards);
        let (mut needed, heirs) = survey.needed(horizon);
        needed.extend(Survey::of(&self.as_named(), first_shards).needed(horizon).0);
        // The next base will share the parts of the newest.
        needed.extend(survey.shards().filter_map(|(shard, _)| Some(self.bases_of(shard).next_back()?.id)));
        // A young base or volume that leads nowhere may be waiting for a file that is late.
        let has_base_expired = |it: &Base| !needed.contains(&it.id) && it.slot < horizon;
        let has_expired = |it: &Id| !needed.contains(it) && self.volumes[it].after < horizon;
        Expired {
            bases: self.bases.values().copied().filter(has_base_expired).collect(),
            volumes: self.closed().into_iter().rev().filter(has_expired).collect(),
            heirs,
        }
    }

    /// The attempts of earlier runs than this `run`, and those that have been finished or overtaken.
    pub fn ended_attempts(&self, run: u32) -> Vec<Id> {
        let has_ended = |id: &Id| {
            id.run < run
                || self.bases_of(id.shard).next_back().is_some_and(|newest| newest.id >= *id)
                || self.attempts.range(id..).skip(1).any(|later| later.shard == id.shard)
        };
        self.attempts.iter().copied().filter(has_ended).collect()
    }
}

/// Some of the `kept` bases, which between them list every part of the base or attempt `id` that any kept base lists.
///
/// A follower that was replaced may have added a base that its successor never saw. So the nearest of each run counts.
pub fn neighbours(kept: &BTreeMap<Id, Base>, id: Id) -> Vec<Base> {
    let nearest = |bases: &mut dyn Iterator<Item = (&Id, &Base)>| {
        let mut bases = Vec::from_iter(bases.map(|(_, &base)| base).filter(|it| it.id.shard == id.shard));
        bases.dedup_by_key(|it| it.id.run);
        bases
    };
    [nearest(&mut kept.range(..id).rev()), nearest(&mut kept.range(id..))].concat()
}
