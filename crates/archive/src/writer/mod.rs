//! Writing the archive, so that it can be killed at any moment.
//!
//! A run is first written under a private name, where it means nothing. Then the manifest is replaced by one that lists
//! it. Only then is it renamed into `changes/`, and are the runs that it supersedes removed. The next writer repeats
//! any rename, and removes every private file that the manifest does not list.

mod batcher;
mod compaction;
mod follower;
#[cfg(test)]
mod forgeries;
mod history;
mod repair;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::fs::File;
use std::thread::{self, JoinHandle};

use client::feed::Change;
use place::{Place, Version};
use types::{ClusterId, Slot, UnixTime};

use self::batcher::Batch;
pub use self::batcher::{Batcher, Limits};
pub use self::follower::{Options, follow};
use crate::error::damaged;
use crate::manifest::{self, Entry, Extent, Manifest, PRIVATE, PUBLISHED, Role, Walk};
use crate::table::Table;
use crate::{ArchiveError, Result, table};

/// The one process that may change an archive.
#[derive(Debug)]
pub struct Writer {
    place: Place,
    limits: Limits,
    manifest: Manifest,
    version: Option<Version>,
    /// Private files that the manifest has ceased to list. Lookups under way get until the next commit to read them.
    superseded: Vec<String>,
    compaction: Option<JoinHandle<Result<Entry>>>,
    /// Runs up to this slot are not merged, since one of them could not be read.
    unmergeable: Slot,
    _lock: Option<File>,
}

/// A batch whose run is durable.
struct Staged {
    entry: Option<Entry>,
    stragglers: Option<Entry>,
    batch: Batch,
}

impl Writer {
    /// Resumes the archive at `place`, or else begins one for `cluster`.
    pub fn open(place: Place, cluster: ClusterId, limits: Limits) -> Result<Self> {
        Self::open_if(place, cluster, limits, |other| Err(ArchiveError::OtherCluster(other.cluster)))
    }

    /// The same, but `may_cross` says whether another cluster's archive will do. Every check comes before the first write,
    /// which in a bucket ends the writer that is running.
    fn open_if(
        place: Place,
        cluster: ClusterId,
        limits: Limits,
        may_cross: impl FnOnce(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        let _lock = place.lock()?;
        // In this order, whatever a running writer publishes meanwhile is in the manifest.
        let published = place.list(PUBLISHED)?;
        let (manifest, version) = Manifest::read(&place)?.unzip();
        if manifest.is_none() && !published.is_empty() {
            return Err(ArchiveError::NoManifest(place.to_string()));
        }
        let mut manifest = manifest.unwrap_or_else(|| Manifest::new(cluster));
        if manifest.cluster != cluster {
            may_cross(&manifest)?;
        }
        if let Some(name) = manifest.first_unknown(&published) {
            return Err(ArchiveError::OldManifest(name.clone()));
        }
        manifest.writer = rand::random();
        let (superseded, compaction, unmergeable) = Default::default();
        let mut writer =
            Self { place, limits, manifest, version, superseded, compaction, unmergeable, _lock };
        writer.commit()?;
        writer.repair()?;
        writer.repair_returned_files()?;
        writer.remove_unlisted()?;
        Ok(writer)
    }

    /// What to divide the feed with, from where the archive ends.
    pub fn batcher(&self) -> Result<Batcher> {
        let recent = self.manifest.entries.iter().filter(|entry| entry.role == Role::Recent);
        Ok(Batcher::new(self.limits, read_runs(&self.place, recent, self.limits)?, self.manifest.progress()))
    }

    /// Adds one batch on the caller's thread.
    pub fn write(&mut self, batch: Batch) -> Result<()> {
        self.add(stage(&self.place, self.manifest.rewinds, batch)?)
    }

    fn add(&mut self, Staged { entry, stragglers, batch }: Staged) -> Result<()> {
        let manifest = &mut self.manifest;
        (manifest.complete_slot, manifest.complete_time) = (batch.progress.slot, batch.progress.time);
        let first_time = entry.as_ref().map_or(batch.progress.time, |entry| entry.extent.times.0);
        manifest.gapless_since = manifest.gapless_since.or(Some(first_time).filter(|&it| it > UnixTime(0)));
        if let Some(lineages) = batch.lineages {
            manifest.lineages = lineages;
        }
        manifest.given_up.extend(batch.given_up);
        let mut superseded = Vec::new();
        for entry in entry.into_iter().chain(stragglers) {
            superseded.extend(self.insert(entry)?);
        }
        superseded.extend(self.compact()?);
        self.commit()?;
        self.remove_superseded()?;
        self.superseded = superseded;
        Ok(())
    }

    /// Puts `entry` in the place of those that it covers, and returns the names of the private ones among them.
    fn insert(&mut self, entry: Entry) -> Result<Vec<String>> {
        let (entries, slots) = (self.manifest.list_for(entry.role), entry.extent.slots);
        let start = entries.partition_point(|it| it.extent.slots.1 < slots.0);
        let end = entries.partition_point(|it| it.extent.slots.0 <= slots.1);
        let is_covered = |it: &Entry| slots.contains(it.extent.slots.0) && slots.contains(it.extent.slots.1);
        // The entries and the changes of earlier runs were read from the archive, so they may be forged.
        if !entries.get(start..end).is_some_and(|covered| covered.iter().all(is_covered)) {
            return Err(damaged(manifest::NAME)("its runs overlap"));
        }
        let covered = entries.splice(start..end, [entry]);
        Ok(covered.filter(|it| it.role != Role::Published).map(|it| it.name).collect())
    }

    /// Replaces the manifest, and then publishes what that promises.
    fn commit(&mut self) -> Result<()> {
        self.version = Some(self.manifest.swap(&self.place, self.version.as_ref())?);
        for entry in &mut self.manifest.entries {
            if let Some(staged_as) = &entry.staged_as {
                self.place.rename(staged_as, &entry.name)?;
            }
            entry.staged_as = None;
        }
        Ok(())
    }

    /// Waits for the compaction that is under way, and leaves no file that is not needed.
    pub fn close(mut self) -> Result<()> {
        let superseded = self.finish_compaction();
        self.superseded.extend(superseded);
        self.commit()?;
        self.remove_superseded()
    }

    fn remove_superseded(&mut self) -> Result<()> {
        self.superseded.drain(..).try_for_each(|name| Ok(self.place.remove(&name)?))
    }

    fn remove_unlisted(&mut self) -> Result<()> {
        let mut unlisted: HashSet<_> = self.place.list(PRIVATE)?.into_iter().collect();
        let mut entries = [&self.manifest.entries[..], &self.manifest.stragglers].concat();
        let mut walk = Walk::default();
        while let Some(entry) = entries.pop() {
            unlisted.remove(&entry.name);
            if entry.level() > 0 {
                entries.extend(walk.read_page(&self.place, &entry)?);
            }
        }
        // In a bucket, a later writer may have written some of them. The swap fails if there is one.
        self.commit()?;
        self.superseded.extend(unlisted);
        self.remove_superseded()
    }
}

/// Sorts, encodes and writes a batch's run. This is most of the work, and several batches can be at it at once.
fn stage(place: &Place, rewinds: u32, mut batch: Batch) -> Result<Staged> {
    let parts = std::mem::take(&mut batch.parts);
    let changes = || parts.iter().flat_map(|part| part.iter());
    let (entry, stragglers) = if batch.is_to_be_published {
        let entry = write_run(place, Role::Published, changes())?.map(|entry| Entry {
            name: entry.extent.published_name(rewinds),
            staged_as: Some(entry.name),
            ..entry
        });
        let stragglers: Vec<_> = changes().filter(|change| Role::Stragglers.answers_for(change)).collect();
        (entry, write_run(place, Role::Stragglers, stragglers.into_iter())?)
    } else {
        (write_run(place, Role::Recent, changes())?, None)
    };
    Ok(Staged { entry, stragglers, batch })
}

/// Writes a run under a new private name, unless it would be empty.
fn write_run<'a>(
    place: &Place,
    role: Role,
    changes: impl Iterator<Item = &'a Change> + Clone,
) -> Result<Option<Entry>> {
    let Some(extent) = Extent::of(role, changes.clone()) else { return Ok(None) };
    let name = manifest::private_name("run");
    place.write(&name, &table::encode(changes))?;
    Ok(Some(Entry { name, role, staged_as: None, extent, losses: Vec::new() }))
}

/// The changes of each of some runs, which together are no more than one file has.
fn read_runs<'a>(
    place: &Place,
    entries: impl IntoIterator<Item = &'a Entry>,
    limits: Limits,
) -> Result<Vec<Vec<Change>>> {
    let mut left = limits.most_to_read();
    let read = |entry| read_run(place, entry, left).inspect(|changes| left -= changes.len());
    entries.into_iter().map(read).collect()
}

fn read_run(place: &Place, entry: &Entry, most: usize) -> Result<Vec<Change>> {
    let table = Table::open(place, &entry.name)?.ok_or_else(|| ArchiveError::Missing(entry.name.clone()))?;
    entry.expect_records(table.records())?;
    table.read_all(most)
}

fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    thread::Builder::new().name("archive".into()).spawn(work).expect("a thread can be started")
}

fn join<T>(thread: JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
