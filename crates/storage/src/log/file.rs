//! Writing and reading the log's file.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, RwLock};

use types::Entry;

use super::ring::{Found, HEADER, PAYLOAD, Place, Ring, Sector, whole_pages};
use super::{Batch, Contents, Log, LogPosition, LogRead, LogScrub, Synced};
use crate::buffer::{Buffer, PAGE};
use crate::disk::SECTOR;
use crate::error::{ReadError, survive};
use crate::folder::{Folder, LOG, NamedFile, REQUEST_BYTES, ROOT, SCRATCH};
use crate::{Access, Disk, DiskFile, StoreError};

/// How far small batches stamp the first lap ahead, if no job of its own has done so: this part of the ring, within the bounds.
const RINGS_FOR_LEAD: u64 = 16;
const LEAST_LEAD_BYTES: u64 = 16 << 10;
const USUAL_LEAD_BYTES: u64 = 256 << 10;
/// The same for large batches. One that is larger still takes a second sync.
const MOST_LEAD_BYTES: u64 = 2 << 20;

pub(crate) struct LogFile<F> {
    /// For all but batches.
    file: NamedFile<F>,
    lanes: Vec<Mutex<Lane<F>>>,
    pub ring: Ring,
    /// Before this offset the file durably has stamped sectors, and none of the zeros that it was made with.
    stamped_to: AtomicU64,
    /// Held by whoever stamps beyond that. No batch lies there.
    blanks: Mutex<Buffer>,
    written: Mutex<Written>,
}

/// What one batch in flight is written with. Each has opened the file by itself, as the kernel reports a failed
/// write only once to each who did.
struct Lane<F> {
    file: NamedFile<F>,
    sectors: Buffer,
}

#[derive(Clone, Copy, Default)]
struct Written {
    /// The end of the batches in a row.
    head: LogPosition,
    /// A batch that has overtaken the one before it.
    early: Option<Place>,
}

fn label(ring: Ring) -> Buffer {
    let mut page = Buffer::zeros(PAGE);
    ring.stamp(LogPosition::default(), 0, page.as_chunks_mut().0);
    page
}

/// How far the first lap is stamped ahead of a batch of so many bytes.
fn lead(ring: Ring, batch_bytes: u64) -> u64 {
    let usual = (ring.bytes() / RINGS_FOR_LEAD).clamp(LEAST_LEAD_BYTES, USUAL_LEAD_BYTES);
    whole_pages((4 * batch_bytes).clamp(usual, MOST_LEAD_BYTES))
}

/// Writes blank sectors over a range of the first lap in which there is no batch.
fn write_blanks<F: DiskFile>(
    file: &NamedFile<F>,
    ring: Ring,
    range: Range<u64>,
    buffer: &mut Buffer,
) -> Result<(), StoreError> {
    for offset in range.clone().step_by(REQUEST_BYTES) {
        buffer.resize(REQUEST_BYTES.min((range.end - offset) as usize));
        ring.erase(LogPosition(offset), buffer);
        file.write_at(offset, buffer)?;
    }
    Ok(())
}

impl<F: DiskFile> LogFile<F> {
    /// Makes an empty log. It is a new file, so it contains nothing of an earlier one.
    ///
    /// One page follows the ring, as a label: empty sectors, stamped for position 0. Without it a file that
    /// was zeroed, or another log's, could pass for an empty log.
    pub fn create(folder: &Folder<impl Disk<File = F>>, ring: Ring) -> Result<(), StoreError> {
        let file = Self::create_as(folder, LOG, ring)?;
        write_blanks(&file, ring, 0..lead(ring, 0), &mut Buffer::default())?;
        file.sync()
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
        let others = (1..Log::LANES).map(|_| folder.open(LOG, Access::Direct));
        let lane = |file| Mutex::new(Lane { file, sectors: Buffer::default() });
        Ok(Self {
            lanes: others.chain([Ok(file)]).map(|file| file.map(lane)).collect::<Result<_, _>>()?,
            file: folder.open(LOG, Access::Unpaced)?,
            ring,
            stamped_to: AtomicU64::new(0),
            blanks: Mutex::default(),
            written: Mutex::default(),
        })
    }

    pub(super) fn damage(&self, position: LogPosition, what: &str) -> ReadError {
        ReadError::Damage(format!("{} has {what} at position {position}", self.file.path))
    }

    fn write(&self, file: &NamedFile<F>, position: LogPosition, bytes: &[u8]) -> Result<(), StoreError> {
        // Telling a torn write from corruption rests on both (Rule 11).
        let is_whole = (position.0 | bytes.len() as u64).is_multiple_of(PAGE as u64);
        assert!(is_whole, "the log is written in whole pages");
        assert!(bytes.len() as u64 <= self.ring.bytes(), "a write never overlaps itself in the ring");
        let (offset, fitting) = self.ring.locate(position, bytes.len());
        let (first, wrapped) = bytes.split_at(fitting);
        file.write_at(offset, first)?;
        if wrapped.is_empty() { Ok(()) } else { file.write_at(0, wrapped) }
    }

    /// Writes and syncs a batch. If the first lap is running out of blank sectors, that sync also makes more of them durable.
    pub fn append(&self, batch: Batch) -> Result<Synced, StoreError> {
        let (place, Lane { file, sectors }) = (batch.place, &mut *self.lanes[batch.lane].lock().unwrap());
        self.prepare_to_end_at(place.end)?;
        batch.pack(self.ring, sectors);
        self.write(file, place.start, sectors)?;
        let lead = lead(self.ring, batch.bytes());
        if !self.may_end_at(place.end + lead / 2)
            && let Ok(mut blanks) = self.blanks.try_lock()
        {
            self.stamp_and_sync(file, place.end + lead, &mut blanks)?;
        } else {
            file.sync()?;
        }
        let written = &mut *self.written.lock().unwrap();
        if place.start == written.head {
            written.head = written.early.take().unwrap_or(place).end;
        } else {
            written.early = Some(place);
        }
        Ok(Synced(place))
    }

    /// Whether no power cut can leave zeros before `end`, or in the page that follows. Recovery takes those for damage.
    pub fn may_end_at(&self, end: LogPosition) -> bool {
        self.stamped_to.load(Relaxed) >= self.ring.bytes().min(end.0 + PAGE as u64)
    }

    /// Makes that so.
    pub fn prepare_to_end_at(&self, end: LogPosition) -> Result<(), StoreError> {
        if self.may_end_at(end) {
            return Ok(());
        }
        self.stamp_and_sync(&self.file, end, &mut self.blanks.lock().unwrap())
    }

    fn stamp_and_sync(
        &self,
        file: &NamedFile<F>,
        end: LogPosition,
        blanks: &mut Buffer,
    ) -> Result<(), StoreError> {
        let unstamped = self.stamped_to.load(Relaxed)..self.ring.bytes().min(end.0 + PAGE as u64);
        write_blanks(file, self.ring, unstamped.clone(), blanks)?;
        file.sync()?;
        self.stamped_to.fetch_max(unstamped.end, Relaxed);
        Ok(())
    }

    /// Erases what is left of torn batches, and makes all that was read durable. A new batch in that place
    /// could otherwise be completed, when torn in its turn, by sectors of the old one.
    pub fn settle(&self, end: LogPosition, torn: Option<Range<LogPosition>>) -> Result<(), ReadError> {
        if let Some(torn) = torn {
            let mut pages = Buffer::zeros((torn.end - torn.start) as usize);
            self.ring.erase(torn.start, &mut pages);
            self.write(&self.file, torn.start, &pages)?;
        }
        let stamped_to = self.end_of_blanks(end)?;
        self.file.sync()?;
        self.written.lock().unwrap().head = end;
        self.stamped_to.store(stamped_to, Relaxed);
        Ok(())
    }

    /// The offset up to which whole pages after the log's `end` are seen to be stamped.
    fn end_of_blanks(&self, end: LogPosition) -> Result<u64, ReadError> {
        let limit = self.ring.bytes().min(end.0 + lead(self.ring, 0));
        let mut sectors = Sectors::new(self, end..LogPosition(limit));
        while let Some((position, found, _)) = sectors.next()? {
            if found != Found::Stale {
                return Ok(position.0 - position.0 % PAGE as u64);
            }
        }
        Ok(limit)
    }

    /// Puts a copy of this open file in place of whatever has the log's name, and returns that copy. No batch may be
    /// written meanwhile. It fails if anything from `kept_from` on is damaged, as a copy would hide that.
    pub fn replace(
        &self,
        folder: &Folder<impl Disk<File = F>>,
        kept_from: LogPosition,
    ) -> Result<Self, ReadError> {
        let (ring, written @ Written { head, early }) = (self.ring, *self.written.lock().unwrap());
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
        let stamped_to = self.stamped_to.load(Relaxed);
        write_blanks(&copy, ring, head.0..stamped_to, &mut pages)?;
        for position in early.iter().flat_map(|it| (it.start.0..it.end.0).step_by(PAGE).map(LogPosition)) {
            pages.resize(PAGE);
            self.read_sound_pages(position, &mut pages, kept_from)?;
            self.write(&copy, position, &pages)?;
        }
        copy.sync()?;
        folder.rename(&name, LOG)?;
        folder.sync_directory(ROOT)?;
        Ok(Self { stamped_to: stamped_to.into(), written: written.into(), ..Self::open(folder, ring)? })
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

    /// Checks the free pages of a scrub, and the one after the log's end. All who write to the file share `writes`.
    pub fn scrub_ahead(&self, scrub: &LogScrub, writes: &RwLock<()>) -> Result<(), ReadError> {
        let head = self.free(scrub.kept_from).start;
        for range in [head..head + PAGE as u64, scrub.ahead.clone()] {
            if self.bad_free_pages(&range, scrub.kept_from)?.is_empty() {
                continue;
            }
            // A read that meets a write may see half a sector.
            let _no_writes = writes.write().unwrap();
            if let Some(&page) = self.bad_free_pages(&range, scrub.kept_from)?.first() {
                return Err(self.damage(page, "a corrupt page"));
            }
        }
        Ok(())
    }

    /// Makes every damaged free page blank. Batches wait for one piece at a time.
    pub fn mend_ahead(&self, kept_from: LogPosition, writes: &RwLock<()>) -> Result<(), StoreError> {
        let (free, mut blank) = (self.free(kept_from), Buffer::default());
        for start in (free.start.0..free.end.0).step_by(REQUEST_BYTES).map(LogPosition) {
            let piece = start..start + REQUEST_BYTES as u64;
            if self.bad_free_pages(&piece, kept_from)?.is_empty() {
                continue;
            }
            let _no_writes = writes.write().unwrap();
            for run in self.bad_free_pages(&piece, kept_from)?.chunk_by(|a, b| *b - *a == PAGE as u64) {
                blank.resize(run.len() * PAGE);
                blank.as_chunks_mut().0.fill(self.ring.blank());
                self.write(&self.file, run[0], &blank)?;
            }
            self.file.sync()?;
        }
        Ok(())
    }

    /// From the end of the batches in a row, as far as the ring is stamped and has nothing that is kept.
    fn free(&self, kept_from: LogPosition) -> Range<LogPosition> {
        let (head, stamped_to) = (self.written.lock().unwrap().head, self.stamped_to.load(Relaxed));
        let end = head.min(kept_from) + self.ring.bytes();
        if stamped_to < self.ring.bytes() {
            head..LogPosition(stamped_to).max(head + PAGE as u64).min(end)
        } else {
            head..end
        }
    }

    /// The free pages of `range` that are garbled or unreadable. Those of a batch that has overtaken another are not free.
    fn bad_free_pages(
        &self,
        range: &Range<LogPosition>,
        kept_from: LogPosition,
    ) -> Result<Vec<LogPosition>, StoreError> {
        let (free, early) = (self.free(kept_from), self.written.lock().unwrap().early);
        let range = range.start.max(free.start)..range.end.min(free.end);
        let mut bad = self.bad_pages(range)?;
        bad.retain(|page| early.is_none_or(|it| !(it.start..it.end).contains(page)));
        Ok(bad)
    }

    fn bad_pages(&self, range: Range<LogPosition>) -> Result<Vec<LogPosition>, StoreError> {
        let (mut sectors, mut pages) = (Sectors::new(self, range), Vec::new());
        while let Some((position, found, _)) = sectors.next()? {
            if found == Found::Garbled {
                pages.push(LogPosition(position.0 - position.0 % PAGE as u64));
            }
        }
        pages.dedup();
        Ok(pages)
    }

    /// Reads whole pages, with zeros for each that cannot be read. Zeros are garbled sectors, so an unreadable page costs just what a
    /// garbled one does: nothing, if the log has no use for it.
    fn read_pages(&self, offset: u64, pages: &mut [u8]) -> Result<(), StoreError> {
        match survive(self.file.read_at(offset, pages))? {
            Ok(()) => {}
            Err(_) if pages.len() <= PAGE => pages.fill(0),
            // A failed read does not say where.
            Err(_) => {
                let (first, second) = pages.split_at_mut(whole_pages(pages.len() as u64 / 2) as usize);
                self.read_pages(offset, first)?;
                self.read_pages(offset + first.len() as u64, second)?;
            }
        }
        Ok(())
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

    pub fn next(&mut self) -> Result<Option<(LogPosition, Found, &Sector)>, StoreError> {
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
            self.log.read_pages(offset, &mut self.window)?;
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
        Ok(Some(Stored { place: place.start..place.end, contents }))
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
