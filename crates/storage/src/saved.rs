//! Entries that a witness has saved from its log, as a replica may need them to make a part of the feed again.
//!
//! Each file has a run of committed entries, laid out as the payload of a batch. No manifest names
//! the files, so they outlast the log that they came from.

use bytes::Bytes;
use types::feed::Run;
use types::{Entry, Point, Slot};

use crate::error::{ReadError, survive};
use crate::folder::{Folder, ROOT, SCRATCH};
use crate::log::{Contents, LogFile};
use crate::{Access, Disk, LogRead, StoreError, checked};

const SAVED: &str = "saved";
/// What a file must leave free. The witness stops if it cannot write the manifest that lets go of the saved entries.
const SPARE_BYTES: u64 = 1 << 20;

/// One file of saved entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Saved {
    /// Its entries.
    pub run: Run,
    /// Its length.
    pub bytes: u64,
}

/// How an attempt to save entries has ended.
#[derive(Clone, Copy, Debug)]
pub enum Saving {
    /// They are durable in this file, up to this entry.
    Done(Saved, Point),
    /// The disk is full, or the file of the entries after this slot would be longer than was allowed.
    NoRoom(Slot),
    /// The log's entries after this slot were overwritten or are corrupt.
    Unreadable(Slot),
}

impl Saved {
    fn name(self) -> String {
        format!("{SAVED}-{:020}-{:020}-{}", self.run.after.0, self.run.through.0, self.bytes)
    }

    fn from_name(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix(SAVED)?.strip_prefix('-')?.split('-').map(|it| it.parse().ok());
        let run = Run { after: Slot(numbers.next()??), through: Slot(numbers.next()??) };
        Some(Self { run, bytes: numbers.next()?? }).filter(|it| it.name() == name)
    }

    /// All of a folder's, oldest first.
    pub(crate) fn list<D: Disk>(folder: &Folder<D>) -> Result<Vec<Self>, StoreError> {
        Ok(folder.list(ROOT)?.iter().filter_map(|name| Self::from_name(name)).collect())
    }

    /// Copies what `read` finds in the log to a file of at most `room` bytes, unless a file has the first of them already.
    pub(crate) fn write<D: Disk>(
        folder: &Folder<D>,
        log: &LogFile<D::File>,
        read: &LogRead,
        room: u64,
    ) -> Result<Saving, StoreError> {
        let entries = survive(log.read_entries(read))?.unwrap_or_default();
        let Some(last) = entries.last().map(|it| it.point) else { return Ok(Saving::Unreadable(read.after)) };
        if let Some(done) = Self::find(folder, read.after, &entries)? {
            return Ok(done);
        }
        let mut bytes = Vec::new();
        Contents { entries, committed: last.slot, ..Contents::default() }
            .encode(|it| bytes.extend_from_slice(it));
        let bytes = checked::encode(&Bytes::from(bytes));
        let saved = Self { run: Run { after: read.after, through: last.slot }, bytes: bytes.len() as u64 };
        if saved.bytes > room.min(folder.free_bytes().saturating_sub(SPARE_BYTES)) {
            return Ok(Saving::NoRoom(read.after));
        }
        match folder.replace(&saved.name(), &bytes, Access::Buffered) {
            Err(StoreError::Full { .. }) => {
                folder.remove(&format!("{SCRATCH}/{}", saved.name())).map(|()| Saving::NoRoom(read.after))
            }
            written => written.map(|()| Saving::Done(saved, last)),
        }
    }

    /// A file with the first of these `entries`, which follow the slot `after`. A witness that restarts has forgotten how far it had
    /// got, and may have no room to save them twice. The points are compared, as a file may be of a history that was given up.
    fn find<D: Disk>(
        folder: &Folder<D>,
        after: Slot,
        entries: &[Entry],
    ) -> Result<Option<Saving>, StoreError> {
        for file in
            Self::list(folder)?.into_iter().filter(|it| (it.run.after..it.run.through).contains(&after))
        {
            let found = survive(file.read(folder, after, usize::MAX))?.unwrap_or_default();
            if let Some((last, _)) = found.iter().zip(entries).take_while(|(a, b)| a.point == b.point).last()
            {
                return Ok(Some(Saving::Done(file, last.point)));
            }
        }
        Ok(None)
    }

    /// Its entries after the slot `after`: at least one if there is any, and then up to about `max_bytes`.
    pub(crate) fn read<D: Disk>(
        self,
        folder: &Folder<D>,
        after: Slot,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let payload = checked::read::<_, Bytes>(folder, &self.name())?;
        let contents = Contents::decode(&payload).map_err(|why| ReadError::Damage(why.to_string()))?;
        let mut bytes = 0;
        let fits = |entry: &Entry| {
            let is_first = bytes == 0;
            bytes += entry.body.len().max(1);
            is_first || bytes <= max_bytes
        };
        Ok(contents.entries.into_iter().filter(|entry| entry.point.slot > after).take_while(fits).collect())
    }

    pub(crate) fn remove<D: Disk>(self, folder: &Folder<D>) -> Result<(), StoreError> {
        folder.remove(&self.name())
    }
}
