//! Removing the changes from before some time.
//!
//! One commit moves the horizon, and from then on no lookup shows anything before it. The files follow, while archivers go on.
//!
//! An expiry concerns only what the archive had. If a restore or a loss takes ledger time back behind the horizon, that is lifted.

use std::time::Duration;

use place::Place;
use types::UnixTime;

use super::work::Work;
use super::{Limits, Writer};
use crate::commits::Commits;
use crate::entry::{Entry, Extent, Role};
use crate::manifest::{List, Manifest};
use crate::published::{self, day_of, folder_of};
use crate::table::Table;
use crate::{Archive, ArchiveError, Result, digests, format_time, index};

/// What [`expire`] would remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// At most so many changes. A file that has some from either side of the time counts whole.
    pub most_changes: u64,
    /// How many the archive has.
    pub all_changes: u64,
    /// The time of the first that would go, if any would.
    pub oldest: Option<UnixTime>,
    /// The time up to which the archive is complete.
    pub end: UnixTime,
}

/// Tells what [`expire`] would remove, and changes nothing.
pub fn preview_expiry(place: &Place, before: UnixTime) -> Result<Expiry> {
    let latest = Commits::at(place.clone()).expect_latest()?;
    let end = end_if_reached(&latest, before)?;
    let mut entries = Vec::from_iter(latest.runs.iter().filter(|it| !latest.has_expired(it)).cloned());
    let all_changes = entries.iter().map(|it| it.extent.records).fold(0, u64::saturating_add);
    let mut going = Vec::new();
    while let Some(entry) = entries.pop() {
        match entry.role {
            _ if entry.extent.times.0.max(latest.horizon) >= before => {}
            Role::Page(_) if entry.extent.times.1 >= before => entries.extend(entry.read_page(place)?),
            _ => going.push(entry.extent),
        }
    }
    let going = going.into_iter().reduce(Extent::join);
    let oldest = going.map(|it| it.times.0.max(latest.horizon));
    Ok(Expiry { most_changes: going.map_or(0, |it| it.records), all_changes, oldest, end })
}

/// Where the archive ends, unless that is `before` this time.
fn end_if_reached(manifest: &Manifest, before: UnixTime) -> Result<UnixTime> {
    let end = manifest.coverage(&manifest.tracks)?.through.time;
    if before > end { Err(ArchiveError::BeyondTheEnd(format_time(end))) } else { Ok(end) }
}

/// Removes the changes from `before` a time from the archive at `place`. Returns how many published files went. It can be repeated.
pub fn expire(place: Place, before: UnixTime, limits: Limits) -> Result<usize> {
    let latest = Commits::at(place.clone()).expect_latest()?;
    end_if_reached(&latest, before)?;
    let writer = Writer::open(place, latest.cluster, limits)?;
    let early_ids =
        Archive::at(writer.place.clone()).ignoring_notices().read(|view| view.early_ids(before))?;
    // A loss may have taken a shard back meanwhile.
    let raise = |it: &mut Manifest| end_if_reached(it, before).map(|_| it.raise_horizon(before, early_ids));
    writer.insist(|work| work.commit(raise))?;
    let count = writer.remove_expired()?;
    writer.remove_superseded(Duration::ZERO)?;
    // A run that was killed has left files unlisted. Only a later term may sweep those away, which any archiver does as that begins.
    writer.insist(|work| {
        work.commit(|manifest| {
            manifest.term += 1;
            Ok(true)
        })
    })?;
    writer.insist(|work| if work.manifest.archivers.is_empty() { work.sweep() } else { Ok(()) })?;
    Ok(count)
}

impl Writer {
    /// Takes all that is from before the horizon out of the files. Returns how many published files went.
    fn remove_expired(&self) -> Result<usize> {
        self.publish_coverage()?;
        self.insist(|work| work.publish_all())?;
        // In this order, no file is listed that came after the horizon was lifted.
        let (files, present) = (published::ever(&self.place)?, published::list(&self.place)?);
        let digests = Vec::from_iter(digests::list(&self.place)?);
        let horizon = self.refresh()?.horizon;
        let day = &*day_of(horizon);
        if day_of(UnixTime(horizon.0.saturating_sub(1))) == day {
            for file in files.iter().filter(|file| folder_of(&file.name) == day) {
                self.insist(|work| work.sift(file))?;
            }
        }
        while self.insist(|work| work.prune_next())? {}
        let is_old = |name: &String| folder_of(name) < day;
        let old_digests = digests.into_iter().filter(|(_, file)| is_old(file)).map(|(name, _)| name);
        let mut old = files.into_iter().map(|file| file.name).filter(is_old).chain(old_digests);
        old.try_for_each(|name| self.place.remove(&name))?;
        Ok(present.iter().filter(|file| is_old(&file.name)).count())
    }

    /// Fails unless a new change of this `time` would be kept. It then lifts the horizon, so that the next term's work succeeds.
    pub(super) fn make_room_at(&self, time: UnixTime) -> Result<()> {
        let horizon = self.head().horizon;
        if time >= horizon {
            return Ok(());
        }
        let _alone = self.lifting.lock().unwrap();
        if self.refresh()?.horizon == horizon {
            tracing::info!("ledger time has gone back to {}, behind the archive's expiry", format_time(time));
            // The expiry may have been interrupted.
            self.remove_expired()?;
            let lift = |it: &mut Manifest| Ok((it.horizon == horizon).then(|| it.lift_horizon()).is_some());
            self.insist(|work| work.commit(lift))?;
        }
        Err(ArchiveError::Overtaken)
    }
}

impl Work<'_> {
    /// Takes the expired changes out of one entry. Returns whether any had some.
    fn prune_next(&self) -> Result<bool> {
        for list in List::ALL {
            for entry in self.manifest.list(list) {
                let (old, left) = (std::slice::from_ref(entry), self.prune(entry));
                if left.as_ref().is_ok_and(|left| left.as_slice() == old) {
                    continue;
                }
                return match left.and_then(|left| self.replace(list, old, left.as_slice())) {
                    Err(ArchiveError::Missing(_)) if !self.writer.refresh()?.list(list).contains(entry) => {
                        Ok(true)
                    }
                    done => done.map(|_| true),
                };
            }
        }
        Ok(false)
    }

    /// What takes the place of `entry`, unless nothing is left of it.
    fn prune(&self, entry: &Entry) -> Result<Option<Entry>> {
        let (place, alone) = (&self.writer.place, std::slice::from_ref(entry));
        match entry.role {
            _ if self.manifest.has_expired(entry) => Ok(None),
            _ if entry.extent.times.0 >= self.manifest.horizon => Ok(Some(entry.clone())),
            Role::Page(_) => {
                let listed = entry.read_page(place)?;
                let left = listed.iter().filter_map(|entry| self.prune(entry).transpose());
                let left = left.collect::<Result<Vec<_>>>()?;
                if left == listed { Ok(Some(entry.clone())) } else { self.write_page(&left) }
            }
            Role::Index => {
                Ok(self.entries_for(List::Late, index::merge(place, &self.manifest, alone, self)?)?.pop())
            }
            Role::Published => {
                let sieve = self.manifest.sieve(entry);
                let mut left = match Table::of(place, entry, &sieve) {
                    // It has been taken away. Its entry stays as it is, so that lookups sift the file if it is put back.
                    Err(ArchiveError::Missing(_)) => return Ok(Some(entry.clone())),
                    table => table?.read_all(self.writer.limits.most_to_read())?,
                };
                left.retain(|change| sieve.keeps(change));
                let extent = Extent::of(&left).map(|it| Extent { id_millis: entry.extent.id_millis, ..it });
                Ok(extent.map(|extent| Entry { extent, ..entry.clone() }))
            }
            role => self.merge_runs(role, alone),
        }
    }
}
