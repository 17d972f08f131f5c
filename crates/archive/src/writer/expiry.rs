//! Removing the changes from before some time.
//!
//! One commit moves the horizon, and from then on no lookup shows anything before it. The files follow, while archivers go on.

use std::time::Duration;

use place::Place;
use types::UnixTime;

use super::work::Work;
use super::{Limits, Writer};
use crate::commits::Commits;
use crate::entry::{Entry, Extent, Role};
use crate::manifest::List;
use crate::published::{self, day_of, folder_of};
use crate::table::Table;
use crate::{ArchiveError, Result, digests, format_time, index};

/// Removes the changes from `before` a time from the archive at `place`. Returns how many published files went. It can be repeated.
pub fn expire(place: Place, before: UnixTime, limits: Limits) -> Result<usize> {
    let latest = Commits::at(place.clone()).expect_latest()?;
    let end = latest.coverage(&latest.tracks)?.through.time;
    if before > end {
        return Err(ArchiveError::BeyondTheEnd(format_time(end)));
    }
    let writer = Writer::open(place, latest.cluster, limits)?;
    writer.insist(|work| work.commit(|it| Ok(std::mem::replace(&mut it.horizon, before) < before)))?;
    writer.publish_coverage()?;
    writer.insist(|work| work.publish_all())?;
    let files = published::ever(&writer.place)?;
    let horizon = writer.head().horizon;
    let day = &*day_of(horizon);
    if day_of(UnixTime(horizon.0.saturating_sub(1))) == day {
        for file in files.iter().filter(|file| folder_of(&file.name) == day) {
            writer.insist(|work| work.sift(file))?;
        }
    }
    while writer.insist(|work| work.prune_next())? {}
    let is_old = |name: &String| folder_of(name) < day;
    let count = published::list(&writer.place)?.iter().filter(|file| is_old(&file.name)).count();
    let old_digests = digests::list(&writer.place)?.filter(|(_, file)| is_old(file)).map(|(name, _)| name);
    let mut old = files.into_iter().map(|file| file.name).filter(is_old).chain(old_digests);
    old.try_for_each(|name| writer.place.remove(&name))?;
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
