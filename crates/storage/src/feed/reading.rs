//! Serving the feed's files to readers, and to a replica that has a gap. Neither can delay the writer.

use bytes::Bytes;
use types::Slot;
use types::feed::{Block, Call, Frontier, Reach, Reply, Run};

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
            Call::Read { after, .. } => match self.read_vouched(folder, after, frontier)? {
                Found::Page(blocks) => Reply::Page(blocks.into()),
                Found::Gap => Reply::Gone(self.whole_after(frontier).max(after).next()),
                Found::Damage => Reply::NotServing,
            },
            Call::ReadOn { after, offset } => self
                .read_piece(folder, after, offset)?
                .map_or(Reply::NotServing, |blocks| Reply::Page(blocks.into())),
            Call::Ranges => Reply::Ranges(self.ranges()),
            Call::Scrub(slot) => Reply::Scrubbed(self.scrub(folder, slot)?),
            // Only the log can answer this. The node asks the files when the log has not.
            Call::Barrier | Call::Lineage | Call::Ended | Call::Archived(_) => Reply::NotServing,
        })
    }

    /// A reader can follow only the newest run to the present.
    fn whole_after(&self, frontier: Frontier) -> Slot {
        self.segment_set().whole_after().unwrap_or(frontier.applied)
    }

    fn reach(&self, folder: &Folder<D>, frontier: Frontier) -> Result<Reach, StoreError> {
        let first = match self.read_vouched(folder, self.whole_after(frontier), frontier)? {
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

    /// What a reader gets next. The files may have results beyond the `frontier`, which have yet to be checked (Rule 4).
    fn read_vouched(&self, folder: &Folder<D>, after: Slot, frontier: Frontier) -> Result<Found, StoreError> {
        let (vouched, next) = {
            let segment_set = self.segment_set();
            (segment_set.vouched.min(frontier.applied), segment_set.following(after))
        };
        match next.filter(Segment::is_in_pieces) {
            _ if after >= vouched => Ok(Found::Page(Bytes::new())),
            Some(long) if long.through > vouched => Ok(Found::Page(Bytes::new())),
            Some(_) => Ok(self.read_piece(folder, after, 0)?.map_or(Found::Damage, Found::Page)),
            None => self.read(folder, after, vouched),
        }
    }

    /// A piece of the long block that follows the slot `after`. Only whoever has all its pieces can check it.
    pub fn read_piece(
        &self,
        folder: &Folder<D>,
        after: Slot,
        offset: u64,
    ) -> Result<Option<Bytes>, StoreError> {
        let segment_set = self.segment_set();
        let segment = segment_set.following(after).filter(|it| it.is_in_pieces() && offset < it.filled);
        let Some(segment) = segment else { return Ok(None) };
        let file = folder.open(&segment.name(), Access::Buffered);
        drop(segment_set);
        let mut piece = vec![0; Block::PIECE_BYTES.min((segment.filled - offset) as usize)];
        let read = survive(file.and_then(|file| file.read_at(offset, &mut piece)))?;
        Ok(read.ok().map(|()| piece.into()))
    }

    /// The blocks that come next `after` one slot, but none past another.
    pub(super) fn read(&self, folder: &Folder<D>, after: Slot, through: Slot) -> Result<Found, StoreError> {
        // The lock keeps the file from being renamed meanwhile. Once open, it outlives its name.
        let mut segment_set = self.segment_set();
        let Some(segment) = segment_set.following(after) else {
            let is_gap = segment_set.all().any(|it| it.after > after);
            return Ok(if is_gap { Found::Gap } else { Found::Page(Bytes::new()) });
        };
        let _reading = segment_set.begin_reading(&segment);
        let (file, mut mark) =
            (folder.open(&segment.name(), Access::Buffered), segment_set.mark_before(&segment, after));
        let is_old = segment_set.newest_uncached().is_some_and(|it| segment.after <= it.after);
        drop(segment_set);
        let read = file.and_then(|file| {
            let blocks = read_page(&file, &segment, &mut mark, Run { after, through })?;
            if is_old && mark.slot == segment.through {
                _ = file.drop_cached_pages();
            }
            Ok(blocks)
        });
        Ok(match survive(read)? {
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
        self.read_for_peer(folder, |segment_set| segment_set.following(Slot(gap.0.saturating_sub(1))))
    }

    /// A whole segment that has the oldest of the entries after `slot`, which need not be the very next.
    pub fn read_segment_after(&self, folder: &Folder<D>, slot: Slot) -> Result<Option<Bytes>, StoreError> {
        self.read_for_peer(folder, |segment_set| segment_set.with_entries().find(|it| it.through > slot))
    }

    /// The segment that `choose` picks, or its first piece.
    fn read_for_peer(
        &self,
        folder: &Folder<D>,
        choose: impl Fn(&SegmentSet) -> Option<Segment>,
    ) -> Result<Option<Bytes>, StoreError> {
        let long = choose(&self.segment_set()).filter(Segment::is_in_pieces);
        match long {
            Some(segment) => self.read_piece(folder, segment.after, 0),
            None => Ok(self.read_and_check(folder, choose)?.map(|(_, contents)| contents)),
        }
    }
}

/// What follows a slot.
pub(super) enum Found {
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
    Run { after, through }: Run,
) -> Result<Bytes, ReadError> {
    loop {
        let (start, mut window) = (mark.offset, read_window(file, mark.offset..segment.filled, PAGE_BYTES)?);
        mark.pass(&mut window, after);
        let (first, mut page) = (mark.offset, window.clone());
        mark.pass(&mut window, segment.through.min(through));
        if mark.offset > first {
            return Ok(page.split_to((mark.offset - first) as usize));
        }
        if Block::take(&mut window).is_ok_and(|next| next.head.point.slot > through) {
            return Ok(Bytes::new());
        }
        if mark.offset == start {
            return Err(ReadError::Damage(format!("{} is corrupt after slot {}", file.path, mark.slot)));
        }
    }
}
