//! Completing the feed of a stopped replica, from blocks that were made again and from other replicas' folders.

use bytes::Bytes;
use types::Slot;
use types::feed::{Block, Run};

use super::segment::{Segment, read_from_disk, sound_runs};
use super::{Feed, remake, retention};
use crate::error::survive;
use crate::folder::{FEED, Folder};
use crate::{Access, Disk, StoreError};

impl<D: Disk> Feed<D> {
    /// The test of whether the files have all of a run of entries, or have dropped it to make space.
    fn covering(&self) -> impl Fn(Run) -> bool {
        let ranges = self.ranges();
        move |run| {
            run.through <= ranges.dropped_through
                || ranges.runs.iter().any(|it| it.after <= run.after && run.through <= it.through)
        }
    }

    /// Durably stores the sound blocks in `contents` that it lacks.
    pub fn add_lacking(&self, folder: &Folder<D>, contents: &Bytes) -> Result<(), StoreError> {
        let (is_covered, mut lacking) = (self.covering(), Vec::new());
        for (_, mut run) in sound_runs(contents, Slot(0), Slot::NEVER) {
            let mut rest = run.clone();
            while let Ok(Block { head, .. }) = Block::take(&mut rest) {
                let block = run.split_to(run.len() - rest.len());
                if is_covered(Run { after: head.after.slot, through: head.point.slot }) {
                    continue;
                }
                if (lacking.len() + block.len()) as u64 > self.segment_bytes() {
                    self.store_blocks(folder, std::mem::take(&mut lacking))?;
                }
                lacking.extend_from_slice(&block);
            }
        }
        self.store_blocks(folder, lacking)
    }

    /// The same for all the files of an `other` folder, the newest first, as the oldest may find no space.
    pub fn add_feed_of(&self, folder: &Folder<D>, other: &Folder<impl Disk>) -> Result<(), StoreError> {
        let names = other.list(FEED)?;
        self.note_archived(folder, retention::archived_in(&names))?;
        for segment in names.iter().rev().filter_map(|name| Segment::named(name)) {
            let is_needless =
                !segment.is_open && self.covering()(Run { after: segment.after, through: segment.through });
            if !is_needless && let Ok(file) = survive(other.open(&segment.name(), Access::Buffered))? {
                self.add_lacking(folder, &read_from_disk(&file, u64::MAX)?)?;
            }
        }
        Ok(())
    }
}

/// Removes the earlier states that were kept for gaps in the feed.
pub(crate) fn remove_kept_states<D: Disk>(folder: &Folder<D>) -> Result<(), StoreError> {
    remake::remove_all(folder, remake::BASE)
}
