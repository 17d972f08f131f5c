//! Finding corruption in the feed's files, and filling the gaps that it or a copied checkpoint leaves.
//!
//! Whoever reads a file and finds it damaged only notes that, which takes the file out of the replica's reach at once.
//! One job at a time then repairs it. That job keeps every sound block, so that two replicas with different damage
//! still have the whole feed between them, and what is left is an ordinary gap for another replica to fill.

use bytes::Bytes;
use types::feed::{Ranges, Scrubbed};
use types::{Ended, Slot};

use super::Feed;
use super::segment::{Segment, read_from_disk, sound_runs};
use super::segment_set::SegmentSet;
use crate::error::survive;
use crate::folder::{FEED, Folder, SCRATCH};
use crate::{Access, Disk, StoreError};

/// What one step of repairing the feed found.
#[derive(Debug)]
pub struct FeedRepair {
    /// What the files now have.
    pub ranges: Ranges,
    /// What was wrong with each damaged file that it replaced.
    pub damage: Vec<String>,
    /// Whether the feed still lacks entries that it has space for, with older ones before them.
    pub has_gap: bool,
}

impl<D: Disk> Feed<D> {
    /// Checks the newest segment that has entries up to `slot`. Going backward, a round ends however fast the feed grows.
    pub fn scrub(&self, folder: &Folder<D>, slot: Slot) -> Result<Scrubbed, StoreError> {
        Ok(match self.read_and_check(folder, |segment_set| segment_set.newest_through(slot))? {
            Some((segment, contents)) => Scrubbed { bytes: contents.len() as u64, next: Some(segment.after) },
            None => Scrubbed { bytes: 0, next: None },
        })
    }

    /// Reads the segment that `choose` picks from the disk, and notes it if it is damaged.
    pub(super) fn read_and_check(
        &self,
        folder: &Folder<D>,
        choose: impl FnOnce(&SegmentSet) -> Option<Segment>,
    ) -> Result<Option<(Segment, Bytes)>, StoreError> {
        // The lock keeps the file from being renamed meanwhile. Once open, it outlives its name.
        let mut segment_set = self.segment_set();
        let Some(segment) = choose(&segment_set) else { return Ok(None) };
        let _reading = segment_set.begin_reading(&segment);
        let file = survive(folder.open(&segment.name(), Access::Buffered))?;
        drop(segment_set);
        let contents = file.as_ref().map_or(Ok(Bytes::new()), |file| read_from_disk(file, segment.filled))?;
        if !segment.is_whole_in(&contents) {
            let reason = file.map_or_else(|reason| reason, |file| format!("{} is corrupt", file.path));
            self.segment_set().damage.insert(segment.after, reason);
        }
        Ok(Some((segment, contents)))
    }

    /// Replaces the damaged files, and stores what another replica's `blocks` have of the gap that ends with the
    /// entry of slot `gap`.
    pub fn repair(&self, folder: &Folder<D>, gap: Slot, blocks: Bytes) -> Result<FeedRepair, StoreError> {
        let _mending = self.mending.lock().unwrap();
        self.salvage_all(folder)?;
        if let Some((_, blocks)) = sound_runs(&blocks, Slot(0), gap).pop().filter(|(it, _)| it.through == gap)
        {
            self.set_aside_passed_over(folder, gap, &blocks)?;
            if let Some((segment, blocks)) = sound_runs(&blocks, self.end_before(gap), gap).pop() {
                self.store_within_budget(folder, segment, &blocks)?;
            }
        }
        let (ranges, mut segment_set) = (self.ranges(), self.segment_set());
        let damage = std::mem::take(&mut segment_set.salvaged);
        Ok(FeedRepair { ranges, damage, has_gap: segment_set.has_gap(self.budget) })
    }

    /// What another replica may count on or fetch, without what is damaged or was given up when the epochs `ended`.
    pub fn list(&self, folder: &Folder<D>, ended: &[Ended]) -> Result<Ranges, StoreError> {
        let (mut checked, last) = (self.mending.lock().unwrap(), ended.last().map(|it| it.epoch));
        if std::mem::replace(&mut *checked, last) != last {
            self.set_aside_given_up(folder, ended)?;
        }
        self.salvage_all(folder)?;
        Ok(self.ranges())
    }

    /// What the files have, as far as is known.
    pub fn ranges(&self) -> Ranges {
        let segment_set = self.segment_set();
        let is_full = segment_set.bytes() + self.segment_bytes() > self.budget;
        let oldest = segment_set.oldest().filter(|_| is_full).map_or(Slot(0), |oldest| oldest.after);
        let (runs, is_damaged) = (segment_set.runs(), !segment_set.damage.is_empty());
        let archived = segment_set.archived;
        let dropped_through = oldest.max(segment_set.removed_through).min(self.last_to_drop(archived));
        Ranges { runs, dropped_through: dropped_through.max(segment_set.born_after), archived, is_damaged }
    }

    /// The last entry of the newest segment that ends before `slot`.
    pub(super) fn end_before(&self, slot: Slot) -> Slot {
        self.segment_set()
            .with_entries()
            .map(|it| it.through)
            .filter(|&end| end < slot)
            .max()
            .unwrap_or_default()
    }

    fn salvage_all(&self, folder: &Folder<D>) -> Result<(), StoreError> {
        let noted: Vec<Slot> = self.segment_set().damage.keys().copied().collect();
        for after in noted {
            self.salvage(folder, after)?;
            let mut segment_set = self.segment_set();
            let reason = segment_set.damage.remove(&after);
            segment_set.salvaged.extend(reason);
        }
        Ok(())
    }

    /// Replaces each damaged segment that begins `after` this slot with files of its sound blocks.
    fn salvage(&self, folder: &Folder<D>, after: Slot) -> Result<(), StoreError> {
        let mut tip = self.tip.lock().unwrap();
        if let Some(old) = tip.take_if(|tip| tip.segment.after == after && !tip.segment.is_empty()) {
            let end = old.segment.through;
            *tip = Some(self.roll(folder, Some(old), end, 0)?);
        }
        let suspects: Vec<Segment> =
            self.segment_set().with_entries().filter(|it| it.after == after).collect();
        drop(tip);
        for suspect in suspects {
            let read = self.read_and_check(folder, |_| Some(suspect))?;
            let Some((_, contents)) = read.filter(|(_, contents)| !suspect.is_whole_in(contents)) else {
                continue;
            };
            for (segment, blocks) in sound_runs(&contents, after, suspect.through) {
                self.store(folder, segment, &blocks)?;
            }
            self.segment_set().remove(&suspect);
            folder.remove(&suspect.name())?;
        }
        Ok(())
    }

    /// At the start, an open segment is taken to end at its first bad block, as a power cut may have torn it there. But
    /// nothing up to the `durable` slot can be torn, or be made again, so this keeps the sound blocks up to there.
    pub(super) fn salvage_open_segments(&self, folder: &Folder<D>, durable: Slot) -> Result<(), StoreError> {
        let short: Vec<Segment> =
            self.segment_set().open().filter(|segment| segment.through < durable).collect();
        for open in short {
            let Ok(file) = survive(folder.open(&open.name(), Access::Buffered))? else { continue };
            for (segment, blocks) in sound_runs(&read_from_disk(&file, open.bytes)?, open.through, durable) {
                self.store(folder, segment, &blocks)?;
            }
        }
        Ok(())
    }

    /// Durably adds a closed segment, and removes the oldest if they are then too many.
    pub(super) fn store_within_budget(
        &self,
        folder: &Folder<D>,
        segment: Segment,
        blocks: &[u8],
    ) -> Result<(), StoreError> {
        self.store(folder, segment, blocks)?;
        let tip = self.tip.lock().unwrap();
        self.make_space(folder, 0, tip.as_ref().map(|tip| tip.segment.name()))
    }

    /// Durably adds a closed segment, unless it is the parent's.
    pub(super) fn store(
        &self,
        folder: &Folder<D>,
        segment: Segment,
        blocks: &[u8],
    ) -> Result<(), StoreError> {
        if segment.after < self.segment_set().born_after {
            return Ok(());
        }
        let temporary = format!("{SCRATCH}/{FEED}");
        folder.remove(&temporary)?;
        folder.create(&temporary, segment.bytes, Access::Buffered)?.write_whole(blocks)?;
        // This may replace a longer file of the same name, whose length a reader must not find on the shelf.
        let mut segment_set = self.segment_set();
        folder.rename(&temporary, &segment.name())?;
        segment_set.insert(segment);
        drop(segment_set);
        folder.sync_directory(FEED)
    }
}
