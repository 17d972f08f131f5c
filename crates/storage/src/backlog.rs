//! The files of a backlog: committed entries that a joiner still needs, copied out before the ring overwrites them.
//!
//! The folder's own state never rests on them. So they lie in the scratch directory, and a disk that is short of space gets none.

use types::{Entry, Slot};

use crate::error::{ReadError, survive};
use crate::folder::{Folder, SCRATCH};
use crate::log::LogFile;
use crate::{Access, Disk, LogRead, StoreError, checked};

/// One file of a backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BacklogFile {
    /// It has every entry after this slot, up to its last.
    pub after: Slot,
    /// The slot of its last entry.
    pub through: Slot,
    /// Its length.
    pub bytes: u64,
}

impl BacklogFile {
    fn name(self) -> String {
        format!("{SCRATCH}/backlog-{}-{}", self.after.0, self.through.0)
    }

    /// Copies the entries of `read` to a new file. `None` if they cannot be read or written, or if that would leave fewer than `spare_bytes`
    /// free.
    pub(crate) fn write<D: Disk>(
        folder: &Folder<D>,
        log: &LogFile<D::File>,
        read: &LogRead,
        spare_bytes: u64,
    ) -> Result<Option<Self>, StoreError> {
        let entries = survive(log.read_entries(read))?.unwrap_or_default();
        let Some(last) = entries.last() else { return Ok(None) };
        let contents = checked::encode_entries(&entries);
        let file = Self { after: read.after, through: last.point.slot, bytes: contents.len() as u64 };
        if folder.free_bytes() < spare_bytes.saturating_add(file.bytes) {
            return Ok(None);
        }
        file.remove(folder)?;
        // Nothing needs the sync, but pages that pile up unwritten would hold up the log when they all go at once.
        match folder
            .create(&file.name(), file.bytes, Access::Buffered)
            .and_then(|it| it.write_whole(&contents))
        {
            Ok(()) => Ok(Some(file)),
            // Nothing rests on this file. If the disk is failing, the log's own writes will show that.
            Err(_) => file.remove(folder).map(|()| None),
        }
    }

    /// Its entries after the slot `after`.
    pub(crate) fn read<D: Disk>(self, folder: &Folder<D>, after: Slot) -> Result<Vec<Entry>, ReadError> {
        let mut entries = checked::read_entries(folder, &self.name())?;
        entries.retain(|entry| entry.point.slot > after);
        Ok(entries)
    }

    pub(crate) fn remove<D: Disk>(self, folder: &Folder<D>) -> Result<(), StoreError> {
        folder.remove(&self.name())
    }
}
