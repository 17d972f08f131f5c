//! The upkeep that one archiver does for all: publishing, repairs, merges, notices, and removing what nothing lists.

use std::collections::BTreeSet;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use client::feed::Sources;
use types::{ShardId, Slot};

use super::merges::{Merge, Taken};
use super::shard::{Standing, standing};
use super::work::Work;
use super::{Options, Writer, joined};
use crate::manifest::PRIVATE;
use crate::timing::{BETWEEN_FLUSHES, BETWEEN_LOOKS, BETWEEN_TRIES_WHEN_STUCK, GRACE};
use crate::{ArchiveError, Result, notice};

/// A merge of long sequences takes minutes, and must not hold up the short ones.
const MERGES_AT_ONCE: usize = 4;

impl Work<'_> {
    /// Keeps the archive until the term ends, or this work is cancelled. Returns why.
    pub fn keep(&self) -> ArchiveError {
        thread::scope(|scope| {
            scope.spawn(|| {
                self.sweep().unwrap_or_else(|error| tracing::warn!("unused files are left: {error}"))
            });
            scope.spawn(|| match self.record_missing_digests() {
                Ok(()) | Err(ArchiveError::Overtaken) => {}
                Err(error) => tracing::warn!("some published files are left without a digest: {error}"),
            });
            let (mut taken, mut merges) =
                (Taken::default(), Vec::<ScopedJoinHandle<(Merge, Result<()>)>>::new());
            // Files may have been put back since the last repair.
            let (mut is_repair_due, mut repair_from) = (!self.manifest.losses.is_empty(), Instant::now());
            let mut step = || {
                for merge in merges.extract_if(.., |merge| merge.is_finished()) {
                    let (merge, ending) = joined(merge.join());
                    taken.end(merge, ending)?;
                }
                let work = self.next()?;
                while let Some(merge) = work.next_merge(&taken).filter(|_| merges.len() < MERGES_AT_ONCE) {
                    taken.begin(&merge);
                    let work = work.clone();
                    merges.push(scope.spawn(move || {
                        let ending = work.merge(&merge);
                        (merge, ending)
                    }));
                }
                is_repair_due |= work.manifest.repaired < work.manifest.generation;
                if is_repair_due && repair_from <= Instant::now() {
                    match work.repair() {
                        Err(error) if error.is_lasting() => {
                            tracing::error!("lost changes cannot be taken out yet: {error}");
                            self.writer.suspect(error.file());
                            repair_from = Instant::now() + BETWEEN_TRIES_WHEN_STUCK;
                        }
                        repaired => is_repair_due = repaired.map(|()| false)?,
                    }
                } else if !work.publish_next()? {
                    thread::sleep(BETWEEN_LOOKS);
                }
                self.writer.remove_superseded(GRACE)
            };
            let error = loop {
                if let Err(error) = step() {
                    break error;
                }
            };
            self.is_cancelled.store(true, Ordering::Relaxed);
            error
        })
    }

    pub fn repair_returned_files(&self) -> Result<()> {
        if self.manifest.losses.is_empty() { Ok(()) } else { self.repair() }
    }

    /// Removes the private files that were written in earlier terms and are not listed. No commit can list them any more.
    ///
    /// It removes none while a listed one is missing, as after older commits were put back: they may be the only copies.
    pub fn sweep(&self) -> Result<()> {
        let (place, mut is_whole) = (&self.writer.place, true);
        let mut unlisted = BTreeSet::from_iter(place.list(PRIVATE)?);
        for entry in self.manifest.entries() {
            let has_all = match self.private_files(std::slice::from_ref(entry)) {
                Err(error) if error.is_lasting() => false,
                files => files?.iter().all(|name| unlisted.remove(name)),
            };
            self.writer.suspect((!has_all).then_some(&entry.name));
            is_whole &= has_all;
        }
        let term_of =
            |name: &str| name.strip_prefix(PRIVATE)?.strip_prefix('/')?.split_once('-')?.0.parse().ok();
        unlisted.retain(|name| is_whole && term_of(name).unwrap_or(0) < self.manifest.term);
        unlisted.iter().try_for_each(|name| Ok(place.remove(name)?))
    }
}

impl Writer {
    /// Does all the upkeep that is due, on the caller's thread.
    pub fn tidy(&self) -> Result<()> {
        let mut taken = Taken::default();
        self.insist(|work| {
            while work.next()?.publish_next()? {}
            loop {
                let work = work.next()?;
                let Some(merge) = work.next_merge(&taken) else { return Ok(()) };
                let ending = work.merge(&merge);
                taken.end(merge, ending)?;
            }
        })?;
        self.remove_superseded(Duration::ZERO)
    }

    /// Mends the files that others could not read, until the term `is_over`.
    pub(super) fn keep_mending(
        &self,
        sources: &Sources,
        options: Options,
        is_over: &AtomicBool,
    ) -> Result<()> {
        let (mut tried, mut tried_at) = (BTreeSet::new(), Instant::now());
        while !is_over.load(Ordering::Relaxed) {
            if tried_at.elapsed() >= BETWEEN_TRIES_WHEN_STUCK {
                tried.clear();
            }
            if !self.suspects.lock().unwrap().is_subset(&tried) {
                match self.mend(sources, options.accept_gap) {
                    Err(error)
                        if self.can_go_on_after(&error)
                            || !options.until_now
                                && (error.is_lasting() || matches!(error, ArchiveError::Feed(_))) =>
                    {
                        tracing::error!("a file cannot be written again from the feed: {error}");
                    }
                    mended => mended?,
                }
                (tried, tried_at) = (self.suspects.lock().unwrap().clone(), Instant::now());
            }
            thread::sleep(BETWEEN_FLUSHES / 2);
        }
        Ok(())
    }

    /// Tells queries how far the published files reach, until the term `is_over`.
    pub(super) fn keep_coverage(&self, is_over: &AtomicBool) -> Result<()> {
        let (mut written, mut written_at) = (None, Instant::now());
        while !is_over.load(Ordering::Relaxed) {
            if written_at.elapsed() >= BETWEEN_FLUSHES {
                if written != Some(self.head().number) {
                    written = Some(self.publish_coverage()?);
                }
                written_at = Instant::now();
            }
            thread::sleep(BETWEEN_LOOKS);
        }
        Ok(())
    }

    /// Removes each [notice](crate::Notice) when its time has come, until the term `is_over`.
    ///
    /// A shard waits while a notice of its loss is posted. So one that has decided a barrier since has accepted that loss, or never will. Until
    /// the archive has passed that barrier, changes that were read before the loss may still be on their way into it.
    pub(super) fn watch_notices(&self, sources: &Sources, is_over: &AtomicBool) -> Result<()> {
        let (mut barriers, mut posted) = (HashMap::new(), None);
        while !is_over.load(Ordering::Relaxed) {
            // One may have been removed by hand, without its copies.
            let now = Some(notice::posted(&self.place)?);
            if std::mem::replace(&mut posted, now) != posted {
                notice::spread(&self.place, [])?;
            }
            for name in notice::posted_for(&self.place, self.head().cluster)? {
                let barrier_of = |shard| match barriers.entry((name.clone(), shard)) {
                    Entry::Occupied(known) => Ok(*known.get()),
                    Entry::Vacant(unknown) => Ok(*unknown.insert(sources.barrier(shard)?)),
                };
                match self.clear_notice(&name, barrier_of, sources) {
                    // The shard's reader meets the same trouble, and tells of it.
                    Err(ArchiveError::Feed(_)) => {}
                    cleared => cleared?,
                }
            }
            thread::sleep(BETWEEN_FLUSHES / 2);
        }
        Ok(())
    }

    /// Removes a notice, if the archive has passed a barrier of each shard concerned that was decided after it was posted, and has nothing that those shards lack.
    pub(super) fn clear_notice(
        &self,
        name: &str,
        mut barrier_of: impl FnMut(ShardId) -> Result<Slot>,
        sources: &Sources,
    ) -> Result<()> {
        let head = self.head();
        // A child that the archive lacks is in it by the time that its parent has passed a barrier.
        let named = notice::loss_of(name).and_then(|loss| loss.shard).filter(|&it| head.track(it).is_some());
        let concerned = head.shards_and_tracks().filter(|&(shard, _)| named.is_none_or(|it| it == shard));
        let barriers = concerned.map(|(shard, track)| Ok((shard, track, barrier_of(shard)?)));
        for (shard, track, barrier) in barriers.collect::<Result<Vec<_>>>()? {
            let born_after = head.born_after(shard);
            if track.slot < barrier || !matches!(standing(track, shard, born_after, sources)?, Standing::Same)
            {
                return Ok(());
            }
        }
        if head.repaired == head.generation {
            notice::remove(&self.place, name)?;
            tracing::info!("the archive has nothing that the cluster has given up, and may be read again");
        }
        Ok(())
    }
}
