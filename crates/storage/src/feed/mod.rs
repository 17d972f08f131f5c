//! The feed's files: the changes of committed entries, kept for longer than the log keeps their commands.
//!
//! No answer waits for these files. The log can make their newest part again, so they must be durable only as far
//! as a checkpoint goes, by the time that it is published. Recovery then adds whatever is missing as it replays.
//!
//! Blocks are the same on every replica and never change. So the files are kept when the rest of a folder is given
//! up, and a gap, which a copied checkpoint or corruption leaves, is filled with another replica's segments. For the same reason
//! they may run ahead of the log, when a replica has extended them for a checkpoint that it then did not take.
//! Only an accepted loss can make a block untrue, and [`history`] deals with that.

mod birth;
mod completing;
mod history;
mod reading;
mod remake;
mod repair;
mod retention;
mod segment;
mod segment_set;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use ledger::Trail;
use types::feed::Block;
use types::{Ended, Epoch, Slot, Tuning};

pub(crate) use self::completing::remove_kept_states;
pub use self::remake::{Allowance, Remake};
pub use self::repair::FeedRepair;
use self::segment::{Mark, Segment, read_sound_pages, sound_runs};
use self::segment_set::SegmentSet;
use crate::buffer::PAGE;
use crate::error::{ReadError, survive};
use crate::folder::{FEED, Folder, NamedFile, REQUEST_BYTES};
use crate::read_ahead::read_ahead;
use crate::{Access, Disk, DiskFile, StoreError};

/// The oldest segment goes as a whole, so there are at least this many.
const LEAST_SEGMENTS: u64 = 16;
/// A segment travels between replicas as one message.
const MOST_SEGMENT_BYTES: u64 = Block::PIECE_BYTES as u64;
/// The disk is given the blocks in steps of this size, as the log's syncs would wait behind larger ones. No step is synced, or the feed
/// could not keep up with the log once syncs took some milliseconds.
const WRITEBACK_BYTES: u64 = REQUEST_BYTES as u64;
/// Most requests take longer to encode than to decide. So a backlog gets a thread for each part of this size, up to the most.
const TRAIL_BYTES_FOR_A_THREAD: usize = 2 << 20;
const MOST_ENCODING_THREADS: usize = 3;

/// The segment that grows.
struct Tip<F> {
    file: NamedFile<F>,
    segment: Segment,
    /// Blocks that `segment` counts through, and that are yet to be written.
    pending: Vec<u8>,
    /// How much of the file is on the disk, or on its way there.
    written_back: u64,
    /// False if a part of the file could not be read. A write there might fail at every start, so it takes no more blocks.
    is_readable: bool,
}

pub(crate) struct Feed<D: Disk> {
    budget: u64,
    awaits_archiver: bool,
    /// The only lock that readers take. Nobody holds it while reading or writing a file's contents.
    segment_set: Mutex<SegmentSet>,
    /// Taken before that by whoever needs both.
    tip: Mutex<Option<Tip<D::File>>>,
    /// From then on there is a tip, unless a failed call has taken it along. It changes under the tip's lock.
    has_begun: AtomicBool,
    /// Taken first of all, by whoever stores or replaces closed segments. It has the last ended epoch by whose cut the
    /// files have been checked.
    mending: Mutex<Option<Epoch>>,
}

impl<D: Disk> Feed<D> {
    /// Finds the segments in `folder`.
    pub fn open(folder: &Folder<D>, tuning: &Tuning) -> Result<Self, StoreError> {
        let (mut segment_set, mut tip) = (SegmentSet::default(), None);
        let names = folder.list(FEED)?;
        segment_set.archived = retention::archived_in(&names);
        for named in names.iter().filter_map(|name| Segment::named(name)) {
            match survive(Self::examine(folder, named))? {
                Ok(found) => {
                    segment_set.insert(found.segment);
                    tip = Some(found).filter(|it| it.segment.is_open).or(tip);
                }
                Err(_) => folder.remove(&named.name())?,
            }
        }
        Ok(Self {
            budget: tuning.feed_bytes,
            awaits_archiver: tuning.feed_awaits_archiver,
            segment_set: Mutex::new(segment_set),
            has_begun: AtomicBool::new(tip.is_some()),
            tip: Mutex::new(tip),
            mending: Mutex::default(),
        })
    }

    fn examine(folder: &Folder<D>, named: Segment) -> Result<Tip<D::File>, ReadError> {
        let file = folder.open(&named.name(), Access::Buffered)?;
        let bytes = file.bytes()?;
        if !named.is_open {
            return Ok(Tip::new(file, Segment { filled: bytes, bytes, ..named }));
        }
        // After a failed sync, the page cache shows blocks that the disk never got, and no later sync writes them.
        file.sync()?;
        let (mut contents, is_readable) = read_sound_pages(&file, bytes)?;
        let mut end = Mark { slot: named.after, offset: 0 };
        end.pass(&mut contents, Slot::NEVER);
        let segment = Segment { through: end.slot, filled: end.offset, bytes, ..named };
        Ok(Tip { is_readable, ..Tip::new(file, segment) })
    }

    fn segment_set(&self) -> MutexGuard<'_, SegmentSet> {
        self.segment_set.lock().unwrap()
    }

    fn segment_bytes(&self) -> u64 {
        (self.budget / LEAST_SEGMENTS).min(MOST_SEGMENT_BYTES)
    }

    /// Takes note that the ledger starts at `slot`, so that whatever is missing before it shows as a gap. Its epochs have `ended` so.
    pub fn begin(&self, folder: &Folder<D>, slot: Slot, ended: &[Ended]) -> Result<(), StoreError> {
        let _mending = self.mending.lock().unwrap();
        // A segment is synced before the next is opened, and before a checkpoint is published.
        let durable = self.tip.lock().unwrap().as_ref().map_or(slot, |tip| tip.segment.after.max(slot));
        self.salvage_open_segments(folder, durable)?;
        self.segment_set().vouched = Slot(0);
        self.set_aside_given_up(folder, ended)?;
        let (mut tip, end) = (self.tip.lock().unwrap(), self.segment_set().end().max(slot));
        self.has_begun.store(true, Relaxed);
        if tip.as_ref().is_none_or(|tip| tip.segment.through < end) {
            *tip = Some(self.roll(folder, tip.take(), end, 0)?);
        }
        self.segment_set().vouched = slot;
        Ok(())
    }

    /// Adds the entries that it does not have yet.
    pub fn append(&self, folder: &Folder<D>, trails: &[Trail]) -> Result<(), StoreError> {
        let Some(last) = trails.last() else { return Ok(()) };
        self.reconcile(folder, trails)?;
        self.grow(|mut tip| {
            let new = &trails[trails.partition_point(|trail| trail.slot() <= tip.segment.through)..];
            let bytes: usize = new.iter().map(Trail::bytes).sum();
            let threads = (bytes / TRAIL_BYTES_FOR_A_THREAD).clamp(1, MOST_ENCODING_THREADS);
            let shares = (0..threads).map(|first| new.iter().skip(first).step_by(threads).map(block_of));
            read_ahead(threads > 1 && folder.allows_threads(), shares.collect(), |blocks| {
                for (trail, block) in new.iter().zip(blocks) {
                    tip = self.push(folder, tip, (trail.after(), trail.slot()), &block)?;
                }
                Ok(tip)
            })
        })?;
        self.segment_set().vouched = last.slot();
        Ok(())
    }

    /// Adds the sound blocks in another replica's `contents` that it does not have yet, up to the entry of slot `through`.
    /// Returns the last entry that it then has.
    pub fn extend(&self, folder: &Folder<D>, contents: &Bytes, through: Slot) -> Result<Slot, StoreError> {
        self.grow(|mut tip| {
            for (_, mut run) in sound_runs(contents, tip.segment.through, through) {
                let mut rest = run.clone();
                while let Ok(Block { head, .. }) = Block::take(&mut rest) {
                    let block = run.split_to(run.len() - rest.len());
                    if head.point.slot > tip.segment.through {
                        tip = self.push(folder, tip, (head.after.slot, head.point.slot), &block)?;
                    }
                }
            }
            Ok(tip)
        })
    }

    /// Lets `add` push blocks, and then writes them and shows them to readers. Returns the last entry.
    fn grow(
        &self,
        add: impl FnOnce(Tip<D::File>) -> Result<Tip<D::File>, StoreError>,
    ) -> Result<Slot, StoreError> {
        let mut guard = self.tip.lock().unwrap();
        assert!(self.has_begun.load(Relaxed), "recovery begins the feed");
        let mut tip = add(guard.take().ok_or(StoreError::FailedBefore)?)?;
        tip.write()?;
        self.segment_set().insert(tip.segment);
        Ok(guard.insert(tip).segment.through)
    }

    /// Adds the `block` of the entry in `slot`, which comes next `after` another.
    fn push(
        &self,
        folder: &Folder<D>,
        mut tip: Tip<D::File>,
        (after, slot): (Slot, Slot),
        block: &[u8],
    ) -> Result<Tip<D::File>, StoreError> {
        let end = tip.segment.filled + (tip.pending.len() + block.len()) as u64;
        if after != tip.segment.through || end > tip.segment.bytes || !tip.is_readable {
            tip = self.roll(folder, Some(tip), after, block.len() as u64)?;
        }
        tip.pending.extend_from_slice(block);
        tip.segment.through = slot;
        if tip.pending.len() >= REQUEST_BYTES {
            tip.write()?;
        }
        Ok(tip)
    }

    /// Makes all that was appended durable.
    pub fn sync(&self, folder: &Folder<D>) -> Result<(), StoreError> {
        let mut guard = self.tip.lock().unwrap();
        if self.has_begun.load(Relaxed) {
            // What went with a tip was never synced, so no checkpoint may pass it. A second sync would not say so.
            let mut tip = guard.take().ok_or(StoreError::FailedBefore)?;
            tip.sync()?;
            *guard = Some(tip);
        }
        drop(guard);
        folder.sync_directory(FEED)
    }

    /// Closes the `old` segment, and opens one that has space for at least `least_bytes`.
    fn roll(
        &self,
        folder: &Folder<D>,
        old: Option<Tip<D::File>>,
        after: Slot,
        least_bytes: u64,
    ) -> Result<Tip<D::File>, StoreError> {
        if let Some(mut old) = old {
            old.write()?;
            old.sync()?;
            self.close(folder, old.segment)?;
        }
        let bytes = self.segment_bytes().max(least_bytes);
        let segment = Segment { after, through: after, is_open: true, filled: 0, bytes };
        folder.remove(&segment.name())?;
        let reused = self.reuse_oldest(folder, segment)?;
        self.make_space(folder, bytes, None)?;
        let file = reused.map_or_else(|| folder.create(&segment.name(), bytes, Access::Buffered), Ok)?;
        // Recovery goes on from the newest segment, so a power cut must not keep that and lose one before it.
        folder.sync_directory(FEED)?;
        self.segment_set().insert(segment);
        let old = self.segment_set().newest_uncached();
        // A file that fails here is left to the scrub.
        _ = old.map(|old| folder.open(&old.name(), Access::Buffered)?.drop_cached_pages());
        Ok(Tip::new(file, segment))
    }

    /// If the oldest segment must go for the `new` one, gives that its file. Removing a file makes the disk discard its
    /// blocks, and the log's syncs wait behind that for milliseconds.
    ///
    /// The blocks that are left in it lie before the new segment, so nobody takes them for its own.
    fn reuse_oldest(
        &self,
        folder: &Folder<D>,
        new: Segment,
    ) -> Result<Option<NamedFile<D::File>>, StoreError> {
        let suits = |segment_set: &SegmentSet, old: &Segment| {
            [old.bytes, new.bytes] == [self.segment_bytes(); 2]
                && !old.is_open
                && old.through <= new.after
                && !segment_set.is_being_read(old)
                && !segment_set.damage.contains_key(&old.after)
        };
        let Some(old) = self.take_oldest(new.bytes, suits) else { return Ok(None) };
        folder.rename_if_present(&old.name(), &new.name())?;
        let file = survive(folder.open(&new.name(), Access::Buffered))?.ok();
        let whole = file.filter(|file| file.bytes().is_ok_and(|bytes| bytes == new.bytes));
        if whole.is_none() {
            folder.remove(&new.name())?;
        }
        Ok(whole)
    }

    /// Names a segment as ending for good, or removes it if it is empty.
    fn close(&self, folder: &Folder<D>, old: Segment) -> Result<(), StoreError> {
        let (mut segment_set, closed) = (self.segment_set(), Segment { is_open: false, ..old });
        if !segment_set.remove(&old) {
            return Ok(());
        }
        if old.is_empty() {
            return folder.remove(&old.name());
        }
        if folder.rename_if_present(&old.name(), &closed.name())? {
            segment_set.insert(closed);
        }
        Ok(())
    }

    /// Removes the oldest segments until `bytes` more are within the budget. The one named `tip` stays.
    fn make_space(&self, folder: &Folder<D>, bytes: u64, tip: Option<String>) -> Result<(), StoreError> {
        while let Some(oldest) = self.take_oldest(bytes, |_, it| Some(it.name()) != tip) {
            folder.remove(&oldest.name())?;
        }
        Ok(())
    }

    /// Takes the oldest segment out of the feed, if it `suits`, may be dropped, and must be for `bytes` more to fit.
    fn take_oldest(&self, bytes: u64, suits: impl Fn(&SegmentSet, &Segment) -> bool) -> Option<Segment> {
        let mut segment_set = self.segment_set();
        let is_over = segment_set.bytes() + bytes > self.budget;
        let last = self.last_to_drop(segment_set.archived);
        let may_go = |it: &Segment| suits(&segment_set, it) && (it.through <= last || it.is_empty());
        let oldest = segment_set.oldest().filter(|oldest| is_over && may_go(oldest))?;
        segment_set.remove(&oldest);
        segment_set.removed_through = segment_set.removed_through.max(oldest.through);
        Some(oldest)
    }
}

fn block_of(trail: &Trail) -> Vec<u8> {
    let mut block = Vec::with_capacity(trail.bytes());
    trail.encode(&mut block);
    block
}

impl<F: DiskFile> Tip<F> {
    fn new(file: NamedFile<F>, segment: Segment) -> Self {
        Self { file, segment, pending: Vec::new(), written_back: 0, is_readable: true }
    }

    fn write(&mut self) -> Result<(), StoreError> {
        if !self.pending.is_empty() {
            let (start, end) = (self.segment.filled, self.segment.filled + self.pending.len() as u64);
            // For a part of a page, the kernel would first read the rest from the disk.
            let padded_end = end.next_multiple_of(PAGE as u64).min(self.segment.bytes);
            self.pending.resize((padded_end - start) as usize, 0);
            self.file.write_at(start, &self.pending)?;
            self.segment.filled = end;
            self.pending.clear();
        }
        if self.segment.filled - self.written_back >= WRITEBACK_BYTES {
            self.written_back = self.segment.filled;
            self.file.start_writeback()?;
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.written_back = self.segment.filled;
        self.file.sync()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_file_that_is_being_read_is_not_written_over() {
        for is_being_read in [false, true] {
            let folder = Folder::new(MemoryDisk::new(0));
            let feed =
                Feed::open(&folder, &Tuning { feed_bytes: LEAST_SEGMENTS, ..Tuning::default() }).unwrap();
            feed.begin(&folder, Slot(0), &[]).unwrap();
            let fill_a_file = |number: u8| {
                let after = Slot(number.into());
                feed.grow(|tip| feed.push(&folder, tip, (after, after.next()), &[number])).unwrap();
            };
            (0..2).for_each(fill_a_file);
            let oldest = feed.segment_set().oldest().unwrap();
            let _reading = is_being_read.then(|| feed.segment_set().begin_reading(&oldest));
            let (file, mut found) = (folder.open(&oldest.name(), Access::Buffered).ok().unwrap(), [0]);
            (2..20).for_each(fill_a_file);
            assert!(file.read_at(0, &mut found).is_ok());
            assert_eq!(found == [0], is_being_read);
        }
    }
}
