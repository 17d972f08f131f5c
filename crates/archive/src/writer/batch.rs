//! Adding changes to the archive: about a second of some shards' feeds at a time.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::thread;

use client::feed::{Change, Progress};
use types::feed::{ClockGaps, ShardGaps};
use types::{Kind, SECONDS_IN_A_DAY, ShardId, Slot, UnixTime};

use super::work::Work;
use super::{Writer, joined};
use crate::entry::{Entry, Role, Span};
use crate::manifest::{Birth, List, Track};
use crate::{ArchiveError, Result, index};

/// A new part has room for as many more changes as its batch has so far, up to this.
const MOST_SPARE_RECORDS: usize = 1 << 19;

/// Whole slots of one shard's feed.
#[derive(Default)]
pub(super) struct Step {
    pub shard: ShardId,
    pub changes: Vec<Change>,
    /// What the archive must have of the shard, and what it has with these changes.
    pub tracks: [Track; 2],
    /// The slots in which the shard may have had another history, as far as this step has shown that.
    pub given_up: Vec<Span<Slot>>,
    /// The children whose cuts it passes.
    pub born: Vec<Birth>,
    pub clock_gaps: ClockGaps,
    pub shard_gaps: ShardGaps,
}

#[derive(Default)]
pub(super) struct Batch {
    parts: Vec<Vec<Change>>,
    pub records: usize,
    /// The latest wall time with which a step ended.
    newest: UnixTime,
    tracks: BTreeMap<ShardId, ([Track; 2], Vec<Birth>)>,
    given_up: Vec<Span<Slot>>,
    clock_gaps: ClockGaps,
    shard_gaps: ShardGaps,
}

/// A batch whose files are durable.
pub(super) struct Staged {
    /// Without its changes.
    batch: Batch,
    entries: Vec<(List, Entry)>,
    exceptions: usize,
}

impl Batch {
    pub fn add(&mut self, Step { shard, changes, tracks, given_up, born, clock_gaps, shard_gaps }: Step) {
        let ([_, after], children) = self.tracks.entry(shard).or_insert((tracks, Vec::new()));
        *after = tracks[1];
        children.extend(born);
        self.given_up.extend(given_up);
        self.clock_gaps.join(&clock_gaps);
        self.shard_gaps.join(&shard_gaps);
        self.records += changes.len();
        self.newest = changes.last().map_or(self.newest, |last| last.wall.max(self.newest));
        self.gather(changes);
    }

    /// A busy feed's changes are moved into a few large parts, which can lie in huge pages. The steps' memory is then soon used again.
    fn gather(&mut self, mut changes: Vec<Change>) {
        match self.parts.last_mut() {
            _ if changes.is_empty() => {}
            Some(last) if last.capacity() - last.len() >= changes.len() => last.append(&mut changes),
            _ => {
                changes.reserve(self.records.min(MOST_SPARE_RECORDS));
                self.parts.push(changes);
            }
        }
    }

    /// Whether lookups of some shard are refused until it is committed, as at the first start, or after a loss or a split.
    pub fn is_awaited(&self) -> bool {
        self.tracks.values().any(|([before, _], born)| before.time == UnixTime(0) || !born.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.tracks.is_empty()
    }
}

impl Staged {
    /// Lets one commit add both this and the `next`.
    pub fn join(mut self, next: Self) -> Self {
        for (shard, (tracks, born)) in next.batch.tracks {
            self.batch.add(Step { shard, tracks, born, ..Step::default() });
        }
        self.batch.given_up.extend(next.batch.given_up);
        self.batch.clock_gaps.join(&next.batch.clock_gaps);
        self.batch.shard_gaps.join(&next.batch.shard_gaps);
        self.entries.extend(next.entries);
        Self { exceptions: self.exceptions + next.exceptions, ..self }
    }
}

pub(super) fn day_of(change: &Change) -> u64 {
    change.time.millis() / 1_000 / u64::from(SECONDS_IN_A_DAY)
}

impl Work<'_> {
    /// Writes a run for each day of the batch, and its index. This is most of the work, and several batches can be at it at once.
    pub fn stage(&self, mut batch: Batch) -> Result<Staged> {
        let parts = std::mem::take(&mut batch.parts);
        let mut days: BTreeMap<u64, Vec<&[Change]>> = BTreeMap::new();
        for some in parts.iter().flat_map(|part| part.chunk_by(|one, next| day_of(one) == day_of(next))) {
            days.entry(day_of(&some[0])).or_default().push(some);
        }
        let newest = batch.newest;
        let mut entries = Vec::new();
        thread::scope(|scope| {
            let indexing = scope.spawn(|| index::write(self, parts.iter().flatten(), newest));
            for day in days.values() {
                let run = self.write_run(Role::Recent, day.iter().copied().flatten())?;
                entries.extend(run.map(|run| (List::Runs, run)));
            }
            for (list, files) in joined(indexing.join())? {
                entries.extend(self.entries_for(list, files)?.into_iter().map(|entry| (list, entry)));
            }
            Ok::<_, ArchiveError>(())
        })?;
        let exceptions = parts.iter().flatten().filter(|change| change.kind == Kind::EXCEPTION).count();
        Ok(Staged { batch, entries, exceptions })
    }

    /// Commits a batch, if each of its shards goes on exactly where the archive ends. This is why no change is archived twice.
    pub fn add(&self, Staged { batch, entries, exceptions }: Staged) -> Result<()> {
        self.commit(|manifest| {
            for (&shard, (tracks, born)) in &batch.tracks {
                manifest.move_track(shard, *tracks, born)?;
            }
            manifest.given_up.extend(&batch.given_up);
            manifest.add_gaps(&batch.clock_gaps, &batch.shard_gaps);
            entries.iter().for_each(|(list, entry)| manifest.list_mut(*list).push(entry.clone()));
            Ok(true)
        })?;
        self.writer.exceptions.fetch_add(exceptions as u64, Ordering::Relaxed);
        Ok(())
    }
}

impl Writer {
    /// Archives made-up `changes`, in the feed's order, as all of any shard up to `progress`. Tests and benchmarks need no cluster with it.
    pub fn append(&self, changes: Vec<Change>, progress: Progress) -> Result<()> {
        let work = Work::new(self, self.head());
        if work.manifest.tracks.is_empty() {
            let start = Track { gapless_since: Some(UnixTime(0)), ..Track::default() };
            work.commit(|manifest| {
                manifest.tracks = vec![start];
                Ok(true)
            })?;
        }
        let (mut batch, mut changes) = (Batch::default(), Some(changes));
        for (shard, &track) in self.head().shards_and_tracks() {
            let tracks = [track, Track { slot: progress.slot, time: progress.time, ..track }];
            batch.add(Step { shard, changes: changes.take().unwrap_or_default(), tracks, ..Step::default() });
        }
        work.add(work.stage(batch)?)
    }
}
