//! The decisions of a continuous backup's follower, on what the simulated backup is given.
//!
//! Every moment that its catalog offers must name the shards of that slot, and lead from a base through one history to an entry in that slot or
//! after it. The records of all results up to there must be on the way (Rule 4), and the moment must never change or go before it expires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use types::{Entry, Point, ShardId, Slot};
use volumes::catalog::Catalog;
use volumes::entries::{decode_segment, has_record_to_come};
use volumes::names::{Base, Id, Name, Segment};
use volumes::survey::{Leg, Survey};
use volumes::tail::{File, Tail};

use crate::failure::{Step, demand, fail};

const VOLUME_AGE: Duration = Duration::from_millis(200);
/// A segment ends with every so many replies.
const REPLIES_IN_A_SEGMENT: u32 = 3;
/// So many slots are kept.
const KEPT: u64 = 1_000;

#[derive(Default)]
pub struct Follower {
    first_shards: u16,
    catalog: Catalog,
    segments: BTreeMap<Segment, Vec<Entry>>,
    bases: BTreeMap<Id, Point>,
    tails: BTreeMap<ShardId, Tail>,
    /// The checkpoints that have been copied, and that the log has yet to pass.
    copied: BTreeMap<ShardId, Point>,
    ids: u32,
    replies: u32,
    /// A moment that was offered, and where each shard ended in it.
    promised: Option<(Slot, Vec<Point>)>,
}

impl Follower {
    pub fn of(first_shards: u16) -> Self {
        Self { first_shards, ..Self::default() }
    }

    /// It loses what it has not written of `shard`, as by a kill.
    pub fn interrupt(&mut self, shard: ShardId) {
        self.tails.remove(&shard);
    }

    /// It is given no entries until the checkpoint's parts are copied.
    pub fn note_base(&mut self, shard: ShardId, checkpoint: Point) {
        self.copied.insert(shard, checkpoint);
    }

    /// Takes the `entries` that follow the one at `after`, of which it may have some. Returns whether a later moment was offered and checked.
    pub fn take(&mut self, shard: ShardId, after: Point, entries: Vec<Entry>) -> Step<bool> {
        if !self.tails.contains_key(&shard) && self.survey().shards().all(|(known, _)| known != shard) {
            return Ok(false);
        }
        let resumed = self.tails.remove(&shard).or_else(|| self.resume(shard));
        let mut tail =
            resumed.filter(|it| it.end().slot >= after.slot).unwrap_or(Tail::at(VOLUME_AGE, after));
        let (end, mut files, mut ids) = (tail.end(), Vec::new(), self.ids);
        let mut new_id = || {
            ids += 1;
            Id { run: 1, number: ids, shard }
        };
        for entry in entries.into_iter().filter(|it| it.point.slot > end.slot) {
            demand!(
                entry.follows(tail.end()),
                Replicas,
                "a backup gets {:?} after {:?}",
                entry.point,
                tail.end()
            );
            files.extend(tail.take(entry, &mut new_id));
        }
        self.replies += 1;
        if self.replies.is_multiple_of(REPLIES_IN_A_SEGMENT) {
            files.extend(tail.flush(&mut new_id));
        }
        self.ids = ids;
        self.tails.insert(shard, tail);
        if files.is_empty() {
            return Ok(false);
        }
        files.into_iter().for_each(|file| self.store(file));
        self.add_base(shard);
        self.check()
    }

    fn survey(&self) -> Survey {
        Survey::of(&self.catalog, self.first_shards)
    }

    fn store(&mut self, (name, bytes): File) {
        if let Name::Segment(segment) = name {
            self.segments.insert(segment, decode_segment(&bytes).expect("it was just encoded"));
        }
        self.catalog.add(Name::parse(&name.to_string()).expect("it is a file of a backup"));
    }

    fn entries_of(&self, segment: Segment, leg: Leg) -> impl Iterator<Item = &Entry> + use<'_> {
        self.segments[&segment]
            .iter()
            .filter(move |it| leg.after < it.point.slot && it.point.slot <= leg.through)
    }

    fn log_of(&self, leg: Leg) -> impl Iterator<Item = &Entry> + use<'_> {
        self.catalog.segments_of(leg).flat_map(move |segment| self.entries_of(segment, leg))
    }

    fn resume(&self, shard: ShardId) -> Option<Tail> {
        let legs = self.survey().log_to_resume(shard);
        let log = Vec::from_iter(legs.iter().rev().flat_map(|&leg| self.log_of(leg)).cloned());
        Some(Tail::resuming(shard, VOLUME_AGE, legs.first().filter(|_| !log.is_empty())?.volume, &log))
    }

    fn add_base(&mut self, shard: ShardId) {
        let (Some(&point), survey) = (self.copied.get(&shard), self.survey()) else { return };
        let is_needed = survey.need_for_base(shard).is_some_and(|need| need.not_before <= point.slot);
        let leg = survey.log_so_far(shard).into_iter().find(|leg| is_needed && leg.after <= point.slot);
        let Some(leg) = leg else { return };
        let next = self.log_of(Leg { after: point.slot, ..leg }).next().filter(|it| it.follows(point));
        if let Some(next) = next.map(|it| it.point.slot) {
            self.ids += 1;
            let id = Id { run: 1, number: self.ids, shard };
            self.bases.insert(id, point);
            self.catalog.add(Name::Base(Base { id, volume: leg.volume, slot: point.slot, next, bytes: 0 }));
        }
    }

    /// Checks the latest moment, if it is well past the last that was checked. It first expires what that one does not need.
    fn check(&mut self) -> Step<bool> {
        let latest = self.survey().latest_by(Slot::NEVER);
        let promised = self.promised.as_ref().map(|it| it.0);
        demand!(latest >= promised, Replicas, "a backup has lost the moment {promised:?}");
        let Some(latest) = latest.filter(|it| promised.is_none_or(|last| last.0 + KEPT / 10 < it.0)) else {
            return Ok(false);
        };
        if let Some((slot, ends)) = self.promised.take() {
            self.expire(slot.min(Slot(latest.0.saturating_sub(KEPT))));
            demand!(self.restore(slot)? == ends, Replicas, "the moment {slot} of a backup has changed");
        }
        self.promised = Some((latest, self.restore(latest)?));
        Ok(true)
    }

    fn expire(&mut self, horizon: Slot) {
        let expired = self.catalog.expired(self.first_shards, horizon);
        expired.bases.into_iter().for_each(|base| self.catalog.remove(Name::Base(base)));
        for volume in expired.volumes {
            self.catalog.remove(Name::Volume(self.catalog.volumes[&volume]));
            self.segments.retain(|segment, _| segment.volume != volume);
        }
    }

    /// Where each shard's log ends in the moment `slot`.
    fn restore(&self, slot: Slot) -> Step<Vec<Point>> {
        let (survey, mut ends) = (self.survey(), Vec::new());
        let shards = survey.shards_in(slot);
        for &shard in &shards {
            let Some(route) = survey.route(shard, slot, Slot::NEVER) else {
                fail!(Replicas, "a backup has no way to the moment {slot} of {shard:?}");
            };
            let pieces = self.catalog.pieces(&route, slot);
            let log = Vec::from_iter(pieces.flat_map(|(segment, leg)| self.entries_of(segment, leg)));
            let (base, mut seen) = (self.bases[&route.base.id], self.bases[&route.base.id]);
            let is_whole = log.iter().all(|it| it.follows(std::mem::replace(&mut seen, it.point)));
            demand!(
                is_whole && seen.slot >= slot,
                Replicas,
                "the log to the moment {slot} of {shard:?} has a hole"
            );

            let within = || log.iter().filter(|it| it.point.slot <= slot);
            let is_own = |entry: &Entry| entry.scope().is_none_or(|it| it.shard == shard);
            let last_result =
                within().rfind(|it| has_record_to_come(it) && is_own(it)).map(|it| it.point.slot);
            let recorded = log.iter().flat_map(|it| it.recorded()).map(|it| it.slot).max();
            demand!(
                last_result <= recorded,
                Replicas,
                "in the moment {slot}, a result of {shard:?} lacks its record"
            );
            let splits = log.last().and_then(|it| it.scope()).into_iter().flat_map(|it| it.splits);
            let children = BTreeSet::from_iter(splits.filter(|it| it.cut < slot).map(|it| it.child));
            demand!(children.is_subset(&shards), Replicas, "the moment {slot} lacks one of {children:?}");
            ends.push(within().next_back().map_or(base, |it| it.point));
        }
        Ok(ends)
    }
}
