//! Copying one shard: a checkpoint, and the log behind it.
//!
//! The log is the same on every replica, so any of them can go on with it. A checkpoint's parts may differ between
//! replicas, and are not kept for ever. When something is gone, the copier starts again from the newest checkpoint,
//! and keeps the parts that it has.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use storage::{Checkpoint, PartId};
use types::{Decided, Entry, Point, Slot, UnixTime};
use volumes::entries::{has_record_to_come, memory_of};

use super::backup_sources::{BackupSources, LogRange};
use super::{Countdown, PAUSE, parts_in_order};
use crate::backup::files::Writer;
use crate::backup::{BackupError, ShardFiles};

const SEGMENT_BYTES: usize = 2 << 20;
/// Each start finds more of its parts here already. One that needs more than this, and one for each slow replica that it leaves, is not gaining.
const MOST_STARTS: u32 = 10;
/// An idle shard takes a tenth of a second, which is no outage.
const TIME_TO_RECORD: Duration = Duration::from_secs(2);

pub(super) struct Copier {
    backup_sources: BackupSources,
    writer: Writer,
    draft: Option<Draft>,
    starts: u32,
    countdown: Countdown,
}

/// What has been copied since the last start.
struct Draft {
    files: ShardFiles,
    /// The last is fetched first.
    missing: Vec<PartId>,
    /// The entries that are in no segment yet.
    unwritten: Vec<Entry>,
    unwritten_bytes: usize,
    /// Of the last entry.
    time: Option<UnixTime>,
    calendar: Option<ledger::Calendar>,
    /// The last entry with commands, if the record of its results is still to come.
    unrecorded: Option<Slot>,
}

impl Copier {
    pub fn new(backup_sources: BackupSources, writer: Writer) -> Self {
        Self { backup_sources, writer, draft: None, starts: 0, countdown: Countdown::from_now() }
    }

    pub fn sources(&self) -> &BackupSources {
        &self.backup_sources
    }

    pub fn has_checkpoint(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.missing.is_empty())
    }

    /// The ledger time of the last entry, if it has any.
    pub fn time(&self) -> Option<UnixTime> {
        self.draft.as_ref()?.time
    }

    /// Fetches a range of the log, which cannot wait. If that was all of it, fetches a part too. If either is gone,
    /// the draft is dropped, and the next step starts again.
    pub fn step(&mut self) -> Result<(), BackupError> {
        let mut draft = self.draft.take().map_or_else(|| self.start(), Ok)?;
        let Some(LogRange { entries, is_level }) =
            self.backup_sources.entries_after(draft.files.end.slot, Slot(0))?
        else {
            return Ok(());
        };
        self.append(&mut draft, entries)?;
        if is_level && let Some(id) = draft.missing.pop() {
            let Some(part) = self.backup_sources.part(id)? else { return Ok(()) };
            self.writer.write(part)?;
            if draft.missing.is_empty() {
                draft.files.witness = self.find_witness(&draft.files.checkpoint)?;
            }
        } else if is_level {
            thread::sleep(PAUSE);
        }
        self.countdown.report(&draft.missing, format_args!("to copy from {}", self.backup_sources.name()));
        self.draft = Some(draft);
        Ok(())
    }

    fn start(&mut self) -> Result<Draft, BackupError> {
        self.starts += 1;
        if self.starts > MOST_STARTS + self.backup_sources.slow_sources() {
            return Err(BackupError::TooSlow(self.backup_sources.shard()));
        }
        if self.starts == 1 {
            self.backup_sources.turn_to_oldest_checkpoint(Slot(0));
        }
        let checkpoint = Arc::unwrap_or_clone(self.backup_sources.checkpoint()?);
        let (end, calendar) = (checkpoint.image.applied, checkpoint.image.calendar());
        tracing::info!("copying the checkpoint of slot {} from {}", end.slot, self.backup_sources.name());
        let mut missing = parts_in_order(&checkpoint);
        missing.retain(|&id| !self.writer.has(id));
        let files =
            ShardFiles { checkpoint, segments: Vec::new(), end, witness: None, last_records: Vec::new() };
        self.countdown = Countdown::from_now();
        Ok(Draft {
            files,
            missing,
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            time: None,
            calendar,
            unrecorded: None,
        })
    }

    /// A newer checkpoint's digest lets a replay of the log be compared with what the cluster made of it.
    fn find_witness(&mut self, copied: &Checkpoint) -> Result<Option<Point>, BackupError> {
        let newest = &self.backup_sources.checkpoint()?.image;
        let slot = newest.applied.slot;
        Ok((slot > copied.image.applied.slot).then_some(Point { slot, digest: newest.digest }))
    }

    fn append(&mut self, draft: &mut Draft, entries: Vec<Entry>) -> Result<(), BackupError> {
        for entry in entries {
            if !entry.follows(draft.files.end) {
                return Err(BackupError::Forked(self.backup_sources.shard(), draft.files.end.slot));
            }
            draft.calendar = ledger::Calendar::after(draft.calendar, &entry);
            draft.time = Some(draft.calendar.map_or(entry.slot_time, |it| it.time));
            draft.files.end = entry.point;
            draft.take_record_of(&entry);
            if has_record_to_come(&entry) {
                draft.unrecorded = Some(entry.point.slot);
            }
            draft.unwritten_bytes += memory_of(&entry);
            draft.unwritten.push(entry);
            if draft.unwritten_bytes >= SEGMENT_BYTES {
                draft.write_segment(&mut self.writer)?;
            }
        }
        Ok(())
    }

    /// Follows the log up to `slot`, until a committed entry shows that nothing before it is still to come. False if it
    /// has to start again instead.
    pub fn end_at(&mut self, slot: Slot) -> Result<bool, BackupError> {
        let Some(mut draft) = self.draft.take_if(|draft| draft.missing.is_empty()) else { return Ok(false) };
        let mut outage = self.backup_sources.outage_from_now();
        // Asking makes entries, so a log that moves is no sign that it will get there.
        let mut behind_since = None;
        while let Some(LogRange { entries, is_level }) =
            self.backup_sources.entries_after(draft.files.end.slot, slot)?
        {
            let Some(last) = entries.last().map(|last| last.point.slot) else {
                // This replica may be cut off from the others, and not know it.
                self.backup_sources.turn_to_next();
                outage.wait("its log stands still")?;
                continue;
            };
            outage = self.backup_sources.outage_from_now();
            let forked = BackupError::Forked(self.backup_sources.shard(), draft.files.end.slot);
            let entries = through(slot, draft.files.end, entries).ok_or(forked)?;
            self.append(&mut draft, entries)?;
            if last >= slot {
                self.draft = self.fetch_last_records(&mut draft)?.then_some(draft);
                return Ok(self.draft.is_some());
            }
            if is_level {
                let behind = behind_since.get_or_insert_with(|| self.backup_sources.outage_from_now());
                behind.wait("its clock is behind another shard's")?;
            }
        }
        Ok(false)
    }

    /// Rule 4: the records of the last results lie beyond the backup's end. False if the log no longer reaches back to there.
    fn fetch_last_records(&mut self, draft: &mut Draft) -> Result<bool, BackupError> {
        let (mut seen, end) = (draft.files.end, draft.files.end.slot);
        let (due, mut outage) = (Instant::now() + TIME_TO_RECORD, None);
        while draft.unrecorded.is_some() {
            let Some(range) = self.backup_sources.entries_after(seen.slot, Slot(0))? else {
                return Ok(false);
            };
            for entry in &range.entries {
                if !entry.follows(std::mem::replace(&mut seen, entry.point)) {
                    return Err(BackupError::Forked(self.backup_sources.shard(), end));
                }
                draft
                    .files
                    .last_records
                    .extend(Decided::encode(entry.recorded().filter(|it| it.slot <= end)));
                draft.take_record_of(entry);
            }
            if range.entries.is_empty() && Instant::now() < due {
                thread::sleep(PAUSE);
            } else if range.entries.is_empty() {
                self.backup_sources.turn_to_next();
                let outage = outage.get_or_insert_with(|| self.backup_sources.outage_from_now());
                outage.wait("it has not recorded its last results")?;
            }
        }
        Ok(true)
    }

    /// Returns once every file is stored. The log must have been ended.
    pub fn finish(mut self) -> Result<ShardFiles, BackupError> {
        let mut draft = self.draft.expect("a log that has been ended has a draft");
        draft.write_segment(&mut self.writer)?;
        self.writer.finish(&draft.files.ids().collect())?;
        Ok(draft.files)
    }
}

/// Those of `entries` up to `slot`, unless they do not go on from `end`. A later one shows that no more are to come only if it is of
/// the same history, which it need not be after an accepted loss.
fn through(slot: Slot, end: Point, mut entries: Vec<Entry>) -> Option<Vec<Entry>> {
    let goes_on = entries.first().is_none_or(|first| first.follows(end));
    entries.retain(|entry| entry.point.slot <= slot);
    goes_on.then_some(entries)
}

impl Draft {
    fn take_record_of(&mut self, entry: &Entry) {
        self.unrecorded.take_if(|&mut slot| entry.recorded().any(|it| it.slot >= slot));
    }

    fn write_segment(&mut self, writer: &mut Writer) -> Result<(), BackupError> {
        self.files.segments.push(writer.write_segment(&self.unwritten)?);
        self.unwritten.clear();
        self.unwritten_bytes = 0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use types::Epoch;

    use super::*;

    #[test]
    fn only_an_entry_that_follows_the_copy_shows_that_it_is_whole() {
        let after =
            |end: Point, slot| Entry::new(end.digest, Epoch(1), Slot(slot), UnixTime(0), [][..].into());
        let kept = after(Point::default(), 5).point;
        let lost = after(kept, 10).point;
        assert_eq!(through(Slot(20), lost, vec![after(lost, 30)]).map(|it| it.len()), Some(0));
        assert!(through(Slot(20), lost, vec![after(kept, 30)]).is_none());
    }
}
