//! Removing files: those that no kept moment needs, and small segments that have been packed into one.
//!
//! What is removed is gone for good. So a file goes only after what takes over from it has been read back, and never because it, or any
//! other, cannot be read.

use std::collections::btree_map::Entry::Vacant;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rayon::prelude::*;
use types::{Slot, UnixTime};
use volumes::catalog::Catalog;
use volumes::expiry::{Expired, neighbours};
use volumes::names::{Base, Id, Name, Segment, Span};
use volumes::survey::Survey;
use volumes::tail::{marker, segment};

use super::{Keeper, unless_damaged};
use crate::backup::BackupError;
use crate::backup::continuous::records::BaseRecord;

/// Segments under this size take longer to ask for than to send. A quiet shard has millions of them after a week.
const SMALL_BYTES: u64 = 64 << 10;
const PACK_BYTES: u64 = 1 << 20;

/// What the follower's clocks say.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub wall: UnixTime,
    /// For how long it has run, by a clock that nobody sets.
    pub running: Duration,
}

/// What one run knows of its bases' ages.
pub struct Expiry {
    keep: Duration,
    /// For how long it had run when it first saw each.
    seen: BTreeMap<Id, Duration>,
    /// Those that it has read.
    ledger_times: BTreeMap<Id, Option<UnixTime>>,
}

impl Expiry {
    pub fn keeping(keep: Duration) -> Self {
        Self { keep, seen: BTreeMap::new(), ledger_times: BTreeMap::new() }
    }

    /// Removes what no kept moment needs. It writes nothing, so it also makes room on a full disk.
    pub fn run(&mut self, keeper: &Keeper, now: Now) -> Result<(), BackupError> {
        // All is decided on one view of the catalog, so a base that is finished meanwhile loses nothing.
        let catalog = keeper.catalog().clone();
        let horizon = self.horizon(keeper, &catalog, now)?;
        let mut expired = catalog.expired(keeper.header.first_shards, horizon);
        for id in catalog.ended_attempts(keeper.run) {
            if let Some(parts) = keeper.parts_to_remove(id, BTreeSet::new(), &catalog.bases)? {
                keeper.remove_all(parts)?;
                keeper.remove(Name::Attempt(id))?;
            }
        }
        let parts = keeper.parts_of_expired(&catalog, &mut expired)?;
        for heir in expired.heirs(&catalog) {
            if !keeper.read_base(heir)? {
                // The next round goes by that.
                return Ok(());
            }
        }
        for (base, parts) in expired.bases.into_iter().zip(parts) {
            keeper.remove_all(parts)?;
            keeper.remove(Name::Base(base))?;
        }
        for volume in expired.volumes {
            catalog
                .summaries
                .get(&volume)
                .map_or(Ok(()), |&span| keeper.remove(Name::Summary(volume, span)))?;
            keeper.remove_all(keeper.place.list(&volume.log_folder())?)?;
            keeper.remove(Name::Volume(catalog.volumes[&volume]))?;
        }
        Ok(())
    }

    /// The oldest moment to keep. It is the first of some base that is old by every measure.
    fn horizon(&mut self, keeper: &Keeper, catalog: &Catalog, now: Now) -> Result<Slot, BackupError> {
        let first_seen = |&id: &Id| (id, self.seen.get(&id).copied().unwrap_or(now.running));
        self.seen = catalog.bases.keys().map(first_seen).collect();
        self.ledger_times.retain(|id, _| catalog.bases.contains_key(id));
        let by_clocks =
            Survey::of(catalog, keeper.header.first_shards).horizon(self.keep, keeper.slot_length, now.wall);
        // A restore fills the archive from the log, so that must reach back to where the archive ends.
        let archived = keeper.archived.lock().unwrap().unwrap_or(Slot::NEVER);
        let most = by_clocks.unwrap_or_default().min(archived.next());
        let mut bases = Vec::from_iter(catalog.bases.values().copied().filter(|base| base.next <= most));
        bases.sort_unstable_by_key(|base| base.next);
        while let Some(base) = bases.pop() {
            let newest = catalog.bases_of(base.id.shard).next_back().unwrap_or(base);
            if self.least_age(keeper, base, newest, now)? >= self.keep {
                return Ok(base.next);
            }
        }
        Ok(Slot(0))
    }

    /// How old `base` is by the measures that a false date does not move: how long this run has known it, or else the ledger time from it to
    /// the `newest`, and how long this run has known that one.
    fn least_age(
        &mut self,
        keeper: &Keeper,
        base: Base,
        newest: Base,
        now: Now,
    ) -> Result<Duration, BackupError> {
        let times = self.ledger_time(keeper, base)?.zip(self.ledger_time(keeper, newest)?);
        let known_for = |base: Base| now.running - self.seen[&base.id];
        Ok(known_for(base).max(times.map_or(Duration::ZERO, |(its, later)| later - its + known_for(newest))))
    }

    fn ledger_time(&mut self, keeper: &Keeper, base: Base) -> Result<Option<UnixTime>, BackupError> {
        if let Vacant(unread) = self.ledger_times.entry(base.id)
            && let Ok(record) = unless_damaged(BaseRecord::read_from(&keeper.place, base))?
        {
            unread
                .insert(record.checkpoint.image.calendar().map(|it| it.time).filter(|&it| it > UnixTime(0)));
        }
        Ok(self.ledger_times.get(&base.id).copied().flatten())
    }
}

impl Keeper {
    /// The files that go with each base that has `expired`. A base for which that cannot be told is taken off that list.
    fn parts_of_expired(
        &self,
        catalog: &Catalog,
        expired: &mut Expired,
    ) -> Result<Vec<BTreeSet<String>>, BackupError> {
        let (mut kept, mut all) = (catalog.bases.clone(), Vec::new());
        expired.bases.iter().for_each(|base| _ = kept.remove(&base.id));
        for base in std::mem::take(&mut expired.bases) {
            if let Some(parts) =
                self.parts_to_remove(base.id, self.files_of(base)?.unwrap_or_default(), &kept)?
            {
                expired.bases.push(base);
                all.push(parts);
            }
        }
        Ok(all)
    }

    /// Of the parts that the base or attempt `id` lists or has in its folder, those that no `kept` base lists. `None` while some list cannot
    /// be read.
    fn parts_to_remove(
        &self,
        id: Id,
        mut parts: BTreeSet<String>,
        kept: &BTreeMap<Id, Base>,
    ) -> Result<Option<BTreeSet<String>>, BackupError> {
        parts.extend(self.place.list(&id.parts_folder())?);
        for base in neighbours(kept, id) {
            let Some(needed) = self.files_of(base)? else { return Ok(None) };
            parts.retain(|part| !needed.contains(part));
        }
        Ok(Some(parts))
    }

    fn files_of(&self, base: Base) -> Result<Option<BTreeSet<String>>, BackupError> {
        Ok(unless_damaged(BaseRecord::read_from(&self.place, base))?.ok().map(|it| it.files().collect()))
    }

    /// Packs the small segments of each closed volume, and sums it up.
    pub fn close_volumes(&self) -> Result<(), BackupError> {
        let catalog = self.catalog().clone();
        let (named, closed) = (catalog.as_named(), catalog.closed());
        // One with a hole or with damage gets no summary, so that every reader lists it.
        let is_whole = |it: &Id| matches!(catalog.spans(*it)[..], [span] if named.spans(*it) == [span]);
        let mut due = closed.into_iter().filter(|it| !catalog.summaries.contains_key(it) && is_whole(it));
        due.try_for_each(|volume| self.close(volume))
    }

    fn close(&self, volume: Id) -> Result<(), BackupError> {
        let reader = self.reader();
        let before = reader.catalog.segments(volume);
        for pack in packs(&before) {
            let mut entries = Vec::new();
            for (read, &small) in reader.read(pack.iter().copied()).zip(pack) {
                if !self.judge(Name::Segment(small), read.map(|it| entries.extend(it)))? {
                    return Ok(());
                }
            }
            let span = pack.iter().map(|it| it.span).reduce(Span::join).expect("a pack has segments");
            let (name, bytes) = segment(volume, span, &entries);
            self.add(name, &bytes)?;
        }
        let catalog = self.catalog().clone();
        let segments = catalog.segments(volume);
        let packed = &catalog.listed[&volume] - &BTreeSet::from_iter(segments.iter().copied());
        // A round that was cut short may have written some of the packs long ago.
        let takes_over = |it: &Segment| packed.iter().any(|small| it.span.goes_on_from(small.span.after));
        if !self.read_segments(&Vec::from_iter(
            before.into_iter().filter(|it| segments.contains(it) && takes_over(it)),
        ))? {
            return Ok(());
        }
        packed.into_par_iter().try_for_each(|segment| self.remove(Name::Segment(segment)))?;
        if let [span] = catalog.spans(volume)[..] {
            self.add(Name::Summary(volume, span), &marker())?;
            self.catalog().listed.remove(&volume);
        }
        Ok(())
    }

    fn remove(&self, name: Name) -> Result<(), BackupError> {
        self.place.remove(&name.to_string())?;
        self.catalog().remove(name);
        Ok(())
    }

    /// Their folders go too, once they are empty.
    fn remove_all(&self, names: impl IntoIterator<Item = String>) -> Result<(), BackupError> {
        let names = Vec::from_iter(names);
        names.par_iter().try_for_each(|name| self.place.remove(name))?;
        let folders = BTreeSet::from_iter(names.iter().filter_map(|name| Some(name.rsplit_once('/')?.0)));
        Ok(folders.into_iter().try_for_each(|folder| self.place.remove_empty_folder(folder))?)
    }
}

/// The rows of small segments that should each become one.
fn packs(segments: &[Segment]) -> impl Iterator<Item = &[Segment]> {
    let mut bytes = 0;
    let rows = segments.chunk_by(move |one, next| {
        let is_small = one.span.bytes.max(next.span.bytes) < SMALL_BYTES;
        let goes_on = is_small && bytes + one.span.bytes < PACK_BYTES;
        bytes = if goes_on { bytes + one.span.bytes } else { 0 };
        goes_on
    });
    rows.filter(|row| row.len() > 1)
}
