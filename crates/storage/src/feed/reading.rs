//! Serving the feed's files to readers, and to a copy that has a gap. Neither can hold up the writer.

use bytes::Bytes;
use wire::Slot;
use wire::feed::{Block, Call, Frontier, Page, Reach, Reply, Stamp};

use super::Feed;
use super::segment::{Mark, Segment, read_window};
use crate::error::{ReadError, survive};
use crate::folder::{Folder, NamedFile};
use crate::{Access, Disk, DiskFile, StoreError};

/// About the most that a reader gets for one call.
const PAGE_BYTES: u64 = 1 << 20;

impl<D: Disk> Feed<D> {
    /// Answers a reader, for a copy that stood at `frontier` before this call.
    pub fn answer(&self, folder: &Folder<D>, call: Call, frontier: Frontier) -> Result<Reply, StoreError> {
        // A reader can follow only the newest run to the present.
        let newest_run_follows = || self.shelf().runs().last().unwrap_or(frontier.applied);
        Ok(match call {
            Call::Reach => {
                let after = newest_run_follows();
                let first =
                    self.read(folder, after)?.and_then(|(mut blocks, _)| Block::take(&mut blocks).ok());
                let (since, bytes) = (first.map(|block| block.head.time), self.shelf().bytes());
                Reply::Reach(Reach { oldest: after.next(), since, bytes, frontier })
            }
            Call::Read(after) => match self.read(folder, after)? {
                Some((blocks, through)) => {
                    let is_level = through >= frontier.applied;
                    let idle_through = if is_level { frontier.idle_through } else { Stamp::default() };
                    Reply::Page(Page { blocks, idle_through })
                }
                None => Reply::Gone(newest_run_follows().max(after).next()),
            },
            // Only the log can answer this. The node asks the files when the log has not.
            Call::Barrier => Reply::NotServing,
        })
    }

    /// A page of the blocks `after` a slot, and the slot that it reaches. `None` if this copy lacks the first.
    fn read(&self, folder: &Folder<D>, after: Slot) -> Result<Option<(Bytes, Slot)>, StoreError> {
        let (segment, file) = match self.open_following(folder, after)? {
            Found::Nothing => return Ok(Some((Bytes::new(), after))),
            Found::Gap => return Ok(None),
            Found::Segment(segment, file) => (segment, file),
        };
        let mut mark = self.shelf().mark_before(&segment, after);
        let page = survive(read_page(&file, &segment, &mut mark, after))?.ok();
        if page.is_some() {
            self.shelf().bookmark(&segment, mark);
        } else if !segment.is_open {
            // What is left out becomes a gap, which another copy can fill.
            self.close(folder, segment, mark.slot)?;
        }
        Ok(page.map(|blocks| (blocks, mark.slot)))
    }

    /// A whole segment that has the entry of slot `gap`.
    pub fn read_segment(&self, folder: &Folder<D>, gap: Slot) -> Result<Option<Bytes>, StoreError> {
        let Found::Segment(segment, file) = self.open_following(folder, Slot(gap.0.saturating_sub(1)))?
        else {
            return Ok(None);
        };
        Ok(survive(read_window(&file, 0..segment.filled, segment.filled))?.ok())
    }

    fn open_following(&self, folder: &Folder<D>, slot: Slot) -> Result<Found<D::File>, StoreError> {
        // The lock keeps the file from being renamed meanwhile. Once open, it outlives its name.
        let mut shelf = self.shelf();
        let Some(segment) = shelf.following(slot) else {
            return Ok(if shelf.runs().any(|after| after > slot) { Found::Gap } else { Found::Nothing });
        };
        let Ok(file) = survive(folder.open(&segment.name(), Access::Buffered))? else {
            shelf.remove(&segment);
            return Ok(Found::Gap);
        };
        Ok(Found::Segment(segment, file))
    }
}

/// What follows a slot.
enum Found<F> {
    /// Nothing yet.
    Nothing,
    /// Entries that this copy lacks.
    Gap,
    Segment(Segment, NamedFile<F>),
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
            return Err(ReadError::Damage(format!("{} is rotten after slot {}", file.path, mark.slot)));
        }
    }
}
