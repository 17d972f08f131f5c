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
    /// Each goes with the parts that no other has.
    pub bases: Vec<Base>,
    /// Each goes with its segments.
    pub volumes: Vec<Id>,
}

impl Survey {
    /// The oldest moment to keep: the one that lies `keep` before the latest, so a follower that is stuck removes nothing.
    ///
    /// What is removed is gone for good, and wall clocks may leap together. So three measures must agree that a moment is so old: the cluster's
    /// wall clocks, the number of slots of this `length` since then, and the follower's clock, which says `now`.
    pub fn horizon(&self, keep: Duration, length: Duration, now: UnixTime) -> Option<Slot> {
        let (latest, nanos) = (self.latest_by(Slot::NEVER)?, u64::try_from(keep.as_nanos()).ok()?);
        let since = UnixTime(self.time_at_end(latest)?.min(now).0.saturating_sub(nanos));
        let by_slots = Slot(latest.0.saturating_sub(nanos.div_ceil(length.as_nanos() as u64)));
        let young = self.stretches.iter().filter(|stretch| stretch.span.latest >= since);
        Some(young.map(|stretch| stretch.span.after.next()).fold(by_slots, Slot::min))
    }

    /// What can go, if every moment from `horizon` on is to stay.
    pub fn expired(&self, catalog: &Catalog, horizon: Slot) -> Expired {
        // Each stretch that is needed, with the first moment that it must offer.
        let young = self.stretches.iter().enumerate().filter(|(_, it)| it.span.last >= horizon);
        let mut waiting = BTreeMap::from_iter(young.map(|(index, _)| (index, horizon)));
        let mut needed = BTreeSet::new();
        while let Some((index, first)) = waiting.pop_last() {
            let stretch = &self.stretches[index];
            let oldest = stretch.bases.iter().rposition(|base| base.next <= first);
            needed.insert(stretch.volume);
            needed.extend(stretch.bases[oldest.unwrap_or(0)..].iter().map(|base| base.id));
            if let (None, Some(previous)) = (oldest, stretch.previous) {
                let earlier = waiting.entry(previous).or_insert(first);
                *earlier = first.min(stretch.span.after).min(*earlier);
            }
        }
        // The next base will share the parts of the newest.
        needed.extend(self.shards().filter_map(|(shard, _)| Some(catalog.bases_of(shard).next_back()?.id)));
        Expired {
            bases: catalog.bases.values().copied().filter(|base| !needed.contains(&base.id)).collect(),
            volumes: catalog.closed().into_iter().rev().filter(|volume| !needed.contains(volume)).collect(),
        }
    }
}

impl Catalog {
    /// Other bases, of which some has each part that `base` shares with any.
    ///
    /// A follower that was replaced may have added a base that its successor never saw. So the first of each later run counts too.
    pub fn neighbours_of(&self, base: Base) -> Vec<Base> {
        let (before, mut later): (Vec<_>, Vec<_>) =
            self.bases_of(base.id.shard).filter(|it| it.id != base.id).partition(|it| it.id < base.id);
        later.dedup_by_key(|it| it.id.run);
        before.last().copied().into_iter().chain(later).collect()
    }

    /// The bases that were begun, and have been finished or overtaken by a later one.
    pub fn ended_attempts(&self) -> Vec<Id> {
        let has_ended = |id: &Id| self.bases_of(id.shard).next_back().is_some_and(|newest| newest.id >= *id);
        self.attempts.iter().copied().filter(has_ended).collect()
    }
}
