//! Writing and reading the log's file.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use types::Entry;

use super::end::NEAR_BYTES;
use super::ring::{Found, HEADER, PAYLOAD, Ring, Sector};
use super::{Batch, Contents, LogPosition, LogRead, LogScrub, Synced};
use crate::buffer::{Buffer, PAGE};
use crate::disk::SECTOR;
use crate::error::{ReadError, survive};
use crate::folder::{Folder, LOG, NamedFile, REQUEST_BYTES, ROOT, SCRATCH};
use crate::{Access, Disk, DiskFile, StoreError};

/// How much of the first lap is written ahead at a time: this part of the ring, up to the most.
const RINGS_FOR_AHEAD: u64 = 256;
const MOST_AHEAD_BYTES: u64 = 256 << 10;

pub(crate) struct LogFile<F> {
    file: NamedFile<F>,
    pub ring: Ring,
    /// How far the first lap has been [written ahead](Self::write_ahead).
    zeroed_to: AtomicU64,
    /// The end of the last batch.
    head: AtomicU64,
}

fn label(ring: Ring) -> Buffer {
    let mut page = Buffer::zeros(PAGE);
    ring.stamp(LogPosition::default(), page.as_chunks_mut().0);
    page
}

impl<F: DiskFile> LogFile<F> {
    /// Makes an empty log. It is a new file, so it contains nothing of an earlier one.
    ///
    /// One page follows the ring, as a label: empty sectors, stamped for position 0. Without it a file that
    /// was zeroed, or another log's, could pass for an empty log.
    pub fn create(folder: &Folder<impl Disk<File = F>>, ring: Ring) -> Result<(), StoreError> {
        Self::create_as(folder, LOG, ring)?.sync()
    }

    fn create_as(
        folder: &Folder<impl Disk<File = F>>,
        name: &str,
        ring: Ring,
    ) -> Result<NamedFile<F>, StoreError> {
        folder.remove(name)?;
        let file = folder.create(name, ring.bytes() + PAGE as u64, Access::Direct)?;
        file.write_at(ring.bytes(), &label(ring))?;
        Ok(file)
    }

    pub fn open(folder: &Folder<impl Disk<File = F>>, ring: Ring) -> Result<Self, ReadError> {
        let file = folder.open_sized(LOG, ring.bytes() + PAGE as u64)?;
        let mut found = Buffer::zeros(PAGE);
        file.read_at(ring.bytes(), &mut found)?;
        // One intact sector is proof enough, and corruption in the others loses nothing.
        if !found.chunks(SECTOR).zip(label(ring).chunks(SECTOR)).any(|(found, expected)| found == expected) {
            return Err(ReadError::Damage(format!("{} is not the log that the manifest names", file.path)));
        }
        Ok(Self { file, ring, zeroed_to: AtomicU64::new(0), head: AtomicU64::new(0) })
    }

    pub(super) fn damage(&self, position: LogPosition, what: &str) -> ReadError {
        ReadError::Damage(format!("{} has {what} at position {position}", self.file.path))
    }

    fn write(&self, position: LogPosition, bytes: &[u8]) -> Result<(), StoreError> {
        // Telling a torn write from corruption rests on both (Rule 11).
        let is_whole = (position.0 | bytes.len() as u64).is_multiple_of(PAGE as u64);
        assert!(is_whole, "the log is written in whole pages");
        assert!(bytes.len() as u64 <= self.ring.bytes(), "a write never overlaps itself in the ring");
        let (offset, fitting) = self.ring.locate(position, bytes.len());
        let (first, wrapped) = bytes.split_at(fitting);
        self.file.write_at(offset, first)?;
        if wrapped.is_empty() { Ok(()) } else { self.file.write_at(0, wrapped) }
    }

    pub fn append(&self, batch: Batch, buffer: &mut Buffer) -> Result<Synced, StoreError> {
        batch.pack(self.ring, buffer);
        self.write(batch.place.start, buffer)?;
        self.write_ahead(&batch.place, buffer)?;
        self.file.sync()?;
        self.head.store(batch.place.end.0, Relaxed);
        Ok(Synced(batch.place))
    }

    /// Writes zeros after a batch of the first lap, where the file has nothing else yet.
    ///
    /// The first write to a block makes the file system sync its own records too, which takes about as long again. This
    /// way one sync pays that for the next several. A batch too large to have several after it goes without.
    fn write_ahead(&self, batch: &Range<LogPosition>, buffer: &mut Buffer) -> Result<(), StoreError> {
        let ahead = (self.ring.bytes() / RINGS_FOR_AHEAD).min(MOST_AHEAD_BYTES) / PAGE as u64 * PAGE as u64;
        let is_worth_it = batch.end.0 > self.zeroed_to.load(Relaxed) && batch.end - batch.start <= ahead / 4;
        if !is_worth_it || batch.end.0 + ahead > self.ring.bytes() {
            return Ok(());
        }
        buffer.resize(ahead as usize);
        buffer.fill(0);
        self.zeroed_to.store(batch.end.0 + ahead, Relaxed);
        self.write(batch.end, buffer)
    }

    /// Erases what is left of a torn batch, and makes all that was read durable. A new batch in that place
    /// could otherwise be completed, when torn in its turn, by sectors of the old one.
    pub fn settle(
        &self,
        live: Range<LogPosition>,
        torn: Option<Range<LogPosition>>,
    ) -> Result<(), StoreError> {
        self.head.store(live.end.0, Relaxed);
        if live.is_empty() {
            self.erase_zeros_before(live.start)?;
        }
        if let Some(torn) = torn {
            let mut pages = Buffer::zeros((torn.end - torn.start) as usize);
            for (page, position) in pages.chunks_mut(PAGE).zip((torn.start.0..).step_by(PAGE)) {
                self.ring.erase(LogPosition(position), page);
            }
            self.write(torn.start, &pages)?;
        }
        self.file.sync()
    }

    /// A checkpoint may have let the log begin behind a batch whose write was then cut off. The zeros that this leaves in the
    /// first lap would count as damage in the second.
    fn erase_zeros_before(&self, start: LogPosition) -> Result<(), StoreError> {
        let first = self.ring.oldest_beside(start).0.max(start.0.saturating_sub(NEAR_BYTES));
        let (end, mut pages) = (start.0.min(self.ring.bytes()), Buffer::default());
        for offset in (first..end).step_by(REQUEST_BYTES) {
            pages.resize(REQUEST_BYTES.min((end - offset) as usize));
            if survive(self.file.read_at(offset, &mut pages))?.is_err() {
                continue;
            }
            for (page, offset) in pages.chunks_mut(PAGE).zip((offset..).step_by(PAGE)) {
                if page.as_chunks().0.contains(&[0; SECTOR]) {
                    self.ring.erase(LogPosition(offset) + self.ring.bytes(), page);
                    self.file.write_at(offset, page)?;
                }
            }
        }
        Ok(())
    }

    /// Puts a copy of this open file in place of whatever has the log's name, and returns that copy. No batch may be
    /// written meanwhile. It fails if anything from `kept_from` on is damaged, as a copy would hide that.
    pub fn replace(
        &self,
        folder: &Folder<impl Disk<File = F>>,
        kept_from: LogPosition,
    ) -> Result<Self, ReadError> {
        let (ring, head) = (self.ring, LogPosition(self.head.load(Relaxed)));
        let mut position = ring.oldest_beside(head);
        self.check(kept_from.max(position)..head)?;
        let name = format!("{SCRATCH}/{LOG}");
        let copy = Self::create_as(folder, &name, ring)?;
        let mut pages = Buffer::default();
        while position < head {
            let (offset, bytes) = ring.locate(position, REQUEST_BYTES.min((head - position) as usize));
            pages.resize(bytes);
            self.read_sound_pages(position, &mut pages, kept_from)?;
            copy.write_at(offset, &pages)?;
            position = position + bytes as u64;
        }
        copy.sync()?;
        folder.rename(&name, LOG)?;
        folder.sync_directory(ROOT)?;
        let file = copy.renamed(folder.describe(LOG));
        Ok(Self { file, ring, zeroed_to: AtomicU64::new(0), head: AtomicU64::new(head.0) })
    }

    /// Reads `pages` from `start` on, and erases those before `kept_from` that are damaged.
    fn read_sound_pages(
        &self,
        start: LogPosition,
        pages: &mut [u8],
        kept_from: LogPosition,
    ) -> Result<(), ReadError> {
        for (page, position) in pages.chunks_mut(PAGE).zip((start.0..).step_by(PAGE).map(LogPosition)) {
            let is_read = survive(self.file.read_at(self.ring.locate(position, PAGE).0, page))?.is_ok();
            let mut sectors = page.as_chunks().0.iter().zip((position.0..).step_by(SECTOR).map(LogPosition));
            if is_read && sectors.all(|(it, at)| matches!(self.ring.examine(at, it), Found::Current(_))) {
                continue;
            }
            if position >= kept_from {
                return Err(self.damage(position, "a corrupt sector"));
            }
            self.ring.erase(position + self.ring.bytes(), page);
        }
        Ok(())
    }

    pub fn read_entries(&self, read: &LogRead) -> Result<Vec<Entry>, ReadError> {
        let mut batches = Batches::new(self, read.batches.clone());
        let mut entries: Vec<Entry> = Vec::new();
        for batch in &mut batches {
            let contents = batch?.contents;
            if let Some(keep) = contents.notes.trim {
                entries.retain(|entry| entry.point.slot <= keep.slot);
            }
            let is_wanted = |entry: &Entry| read.after < entry.point.slot && entry.point.slot <= read.through;
            entries.extend(contents.entries.into_iter().filter(is_wanted));
        }
        if batches.position() != read.batches.end {
            return Err(self.damage(batches.position(), "no whole batch"));
        }
        let mut bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            bytes += entry.body.len();
            bytes <= read.max_bytes
        });
        entries.truncate(fitting.count().max(1));
        Ok(entries)
    }

    /// The log may have come round since the scrub was planned, and what it overwrote is no loss.
    pub fn scrub(&self, scrub: &LogScrub) -> Result<(), ReadError> {
        self.check(scrub.range.clone())
    }

    fn check(&self, range: Range<LogPosition>) -> Result<(), ReadError> {
        let mut sectors = Sectors::new(self, range);
        while let Some((position, found, _)) = sectors.next()? {
            if matches!(found, Found::Stale | Found::Garbled) {
                return Err(self.damage(position, "a corrupt sector"));
            }
        }
        Ok(())
    }
}

/// The sectors of a range of the log, in order.
pub(super) struct Sectors<'a, F> {
    log: &'a LogFile<F>,
    left: Range<LogPosition>,
    window: Buffer,
    /// How many sectors of the window have been handed out.
    taken: usize,
}

impl<'a, F: DiskFile> Sectors<'a, F> {
    pub fn new(log: &'a LogFile<F>, range: Range<LogPosition>) -> Self {
        Self { log, left: range, window: Buffer::default(), taken: 0 }
    }

    pub fn next(&mut self) -> Result<Option<(LogPosition, Found, &Sector)>, ReadError> {
        if self.left.is_empty() {
            return Ok(None);
        }
        let position = self.left.start;
        if self.taken * SECTOR == self.window.len() {
            // Requests start small, as many logs are nearly empty.
            let wanted = (2 * self.window.len()).clamp(REQUEST_BYTES / 16, REQUEST_BYTES);
            let (offset, bytes) =
                self.log.ring.locate(position, wanted.min((self.left.end - position) as usize));
            self.window.resize(bytes);
            self.log.file.read_at(offset, &mut self.window)?;
            self.taken = 0;
        }
        let sector = &self.window.as_chunks().0[self.taken];
        self.taken += 1;
        self.left.start = position + SECTOR as u64;
        Ok(Some((position, self.log.ring.examine(position, sector), sector)))
    }
}

/// A whole batch, read back.
pub(crate) struct Stored {
    pub place: Range<LogPosition>,
    pub contents: Contents,
}

/// The batches of a range of the log, up to the first that is not whole, for whatever reason.
pub(crate) struct Batches<'a, F> {
    sectors: Sectors<'a, F>,
    position: LogPosition,
}

impl<'a, F: DiskFile> Batches<'a, F> {
    pub fn new(log: &'a LogFile<F>, range: Range<LogPosition>) -> Self {
        Self { position: range.start, sectors: Sectors::new(log, range) }
    }

    /// The end of the last whole batch.
    pub fn position(&self) -> LogPosition {
        self.position
    }

    fn read_batch(&mut self) -> Result<Option<Stored>, ReadError> {
        let limit = self.sectors.left.end;
        let Some((_, Found::Current(place), first)) = self.sectors.next()? else { return Ok(None) };
        if place.start != self.position || place.end > limit {
            return Ok(None);
        }
        let count = (place.end - place.start) as usize / SECTOR;
        let mut payload = Vec::with_capacity(count * PAYLOAD);
        payload.extend_from_slice(&first[HEADER..]);
        for _ in 1..count {
            match self.sectors.next()? {
                Some((_, Found::Current(its), sector)) if its == place => {
                    payload.extend_from_slice(&sector[HEADER..]);
                }
                _ => return Ok(None),
            }
        }
        let contents = Contents::decode(&payload.into())
            .map_err(|_| self.sectors.log.damage(place.start, "a malformed batch"))?;
        self.position = place.end;
        Ok(Some(Stored { place, contents }))
    }
}

impl<F: DiskFile> Iterator for Batches<'_, F> {
    type Item = Result<Stored, ReadError>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.read_batch().transpose();
        if !matches!(batch, Some(Ok(_))) {
            self.sectors.left.end = self.position;
        }
        batch
    }
}
