//! Serving the feed's files to readers, and to a replica that has a gap. Neither can delay the writer.

use bytes::Bytes;
use types::Slot;
use types::feed::{Block, Call, Frontier, Page, Reach, Reply};

use super::Feed;
use super::segment::{Mark, Segment, read_window};
use super::segment_set::SegmentSet;
use crate::error::{ReadError, survive};
use crate::folder::{Folder, NamedFile};
use crate::{Access, Disk, DiskFile, StoreError};

/// About the most that a reader gets for one call.
const PAGE_BYTES: u64 = 1 << 20;

impl<D: Disk> Feed<D> {
    /// Answers a reader, for a replica that stood at `frontier` before this call.
    pub fn answer(&self, folder: &Folder<D>, call: Call, frontier: Frontier) -> Result<Reply, StoreError> {
        Ok(match call {
            Call::Reach => Reply::Reach(self.reach(folder, frontier)?),
            Call::Read { after, .. } => match self.read(folder, after)? {
                Found::Page(blocks) => Reply::Page(Page { blocks }),
                Found::Gap => Reply::Gone(self.whole_after(frontier).max(after).next()),
                Found::Damage => Reply::NotServing,
            },
            Call::Scrub(slot) => Reply::Scrubbed(self.scrub(folder, slot)?),
            // Only the log can answer this. The node asks the files when the log has not.
            Call::Barrier | Call::Lineage => Reply::NotServing,
        })
    }

    /// A reader can follow only the newest run to the present.
    fn whole_after(&self, frontier: Frontier) -> Slot {
        self.segment_set().whole_after().unwrap_or(frontier.applied)
    }

    fn reach(&self, folder: &Folder<D>, frontier: Frontier) -> Result<Reach, StoreError> {
        let first = match self.read(folder, self.whole_after(frontier))? {
            Found::Page(mut blocks) => Block::take(&mut blocks).ok().map(|block| block.head),
            Found::Gap | Found::Damage => None,
        };
        let segment_set = self.segment_set();
        let oldest = segment_set.whole_after().unwrap_or(frontier.applied).next();
        Ok(Reach {
            oldest,
            first_entry: first.map_or(oldest, |head| head.point.slot),
            since: first.map(|head| head.time),
            bytes: segment_set.bytes(),
            stranded_bytes: segment_set.stranded_bytes(),
            has_gap: segment_set.has_gap(self.budget),
            frontier,
        })
    }

    fn read(&self, folder: &Folder<D>, after: Slot) -> Result<Found, StoreError> {
        // The lock keeps the file from being renamed meanwhile. Once open, it outlives its name.
        let segment_set = self.segment_set();
        let Some(segment) = segment_set.following(after) else {
            let is_gap = segment_set.runs().any(|begins| begins > after);
            return Ok(if is_gap { Found::Gap } else { Found::Page(Bytes::new()) });
        };
        let (file, mut mark) =
            (folder.open(&segment.name(), Access::Buffered), segment_set.mark_before(&segment, after));
        drop(segment_set);
        Ok(match survive(file.and_then(|file| read_page(&file, &segment, &mut mark, after)))? {
            Ok(blocks) => {
                self.segment_set().bookmark(&segment, mark);
                Found::Page(blocks)
            }
            Err(reason) => {
                self.segment_set().damage.insert(segment.after, reason);
                Found::Damage
            }
        })
    }

    /// A whole segment that has the entry of slot `gap`. The replica that asked takes only the sound blocks from it.
    pub fn read_segment(&self, folder: &Folder<D>, gap: Slot) -> Result<Option<Bytes>, StoreError> {
        let read =
            self.read_and_check(folder, |segment_set| segment_set.following(Slot(gap.0.saturating_sub(1))))?;
        Ok(read.map(|(_, contents)| contents))
    }

    /// A whole segment that has the oldest of the entries after `slot`, which need not be the very next.
    pub fn read_segment_after(&self, folder: &Folder<D>, slot: Slot) -> Result<Option<Bytes>, StoreError> {
        let oldest = |set: &SegmentSet| set.with_entries().find(|segment| segment.through > slot);
        Ok(self.read_and_check(folder, oldest)?.map(|(_, contents)| contents))
    }
}

/// What follows a slot.
enum Found {
    /// Blocks, of which there may be none yet.
    Page(Bytes),
    /// Entries that this replica lacks.
    Gap,
    /// A damaged file. Until its sound blocks are salvaged, nobody knows whether those entries are among them.
    Damage,
}

/// Returns at least the block that follows `after`, and moves `mark` to the end of what it found sound.
fn read_page<F: DiskFile>(
    file: &NamedFile<F>,
    segment: &Segment,
    mark: &mut Mark,
    after: Slot,
) -> Result<Bytes, ReadError> {
    loop {
        let (start, mut window) = (mark.offset, read_window(file, mark.offset..segment.filled, PAGE_BYTES)?);
        mark.pass(&mut window, after);
        let (first, mut page) = (mark.offset, window.clone());
        mark.pass(&mut window, segment.through);
        if mark.offset > first {
            return Ok(page.split_to((mark.offset - first) as usize));
        }
        if mark.offset == start {
            return Err(ReadError::Damage(format!("{} is corrupt after slot {}", file.path, mark.slot)));
        }
    }
}
