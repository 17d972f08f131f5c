//! The steps that every file of a data folder shares, with errors that name the file.

use std::io;

use types::{RulesVersion, Version, Versions};

use crate::buffer::{Buffer, PAGE};
use crate::error::ReadError;
use crate::{Access, Disk, DiskFile, StoreError};

pub(crate) const ROOT: &str = "";
pub(crate) const IDENTITY: &str = "identity";
pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const LOG: &str = "log";
pub(crate) const PARTS: &str = "parts";
pub(crate) const FEED: &str = "feed";
/// Stands between the name and the last slot of a log, and of its manifest, that an accepted loss has made obsolete.
pub(crate) const GIVEN_UP: &str = ".given-up-";
/// Contains files whose contents count for nothing.
pub(crate) const SCRATCH: &str = "scratch";

/// Bulk reads and writes go in requests of this size, so that a sync of the log never queues behind much.
pub(crate) const REQUEST_BYTES: usize = 256 * 1024;

pub(crate) struct Folder<D> {
    disk: D,
}

/// An open file that knows its name.
pub(crate) struct NamedFile<F> {
    file: F,
    pub path: String,
}

impl<D: Disk> Folder<D> {
    pub fn new(disk: D) -> Self {
        Self { disk }
    }

    pub fn describe(&self, name: &str) -> String {
        self.disk.describe(name)
    }

    /// Rules that it does not know are no damage, as the release that wrote them can read the folder.
    pub fn check_rules(&self, found: RulesVersion) -> Result<(), StoreError> {
        if found.is_known() {
            Ok(())
        } else {
            Err(StoreError::UnknownRules { folder: self.describe(ROOT), found })
        }
    }

    /// The same for the version of a configuration.
    pub fn check_version(&self, found: Version) -> Result<(), StoreError> {
        Versions::CURRENT
            .expect(found.once_migrated())
            .map_err(|why| StoreError::WrongRelease { folder: self.describe(ROOT), why })
    }

    pub fn allows_threads(&self) -> bool {
        self.disk.allows_threads()
    }

    fn failed(&self, action: &'static str, name: &str) -> impl FnOnce(io::Error) -> StoreError {
        move |cause| StoreError::of(action, self.describe(name), cause)
    }

    pub fn list(&self, directory: &str) -> Result<Vec<String>, StoreError> {
        self.disk.list(directory).map_err(self.failed("list", directory))
    }

    /// A disk that cannot say has none.
    pub fn free_bytes(&self) -> u64 {
        self.disk.free_bytes().unwrap_or(0)
    }

    /// Whether the folder itself contains this name.
    pub fn has(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.list(ROOT)?.iter().any(|found| found == name))
    }

    pub fn create(&self, name: &str, bytes: u64, access: Access) -> Result<NamedFile<D::File>, StoreError> {
        let file = self.disk.create(name, bytes, access).map_err(self.failed("create", name))?;
        Ok(NamedFile { file, path: self.describe(name) })
    }

    pub fn open(&self, name: &str, access: Access) -> Result<NamedFile<D::File>, ReadError> {
        let path = self.describe(name);
        match self.disk.open(name, access) {
            Ok(file) => Ok(NamedFile { file, path }),
            Err(cause) => Err(ReadError::of(path, cause)),
        }
    }

    /// Opens for direct I/O a file that must have this length.
    pub fn open_sized(&self, name: &str, bytes: u64) -> Result<NamedFile<D::File>, ReadError> {
        let file = self.open(name, Access::Direct)?;
        match file.bytes()? {
            found if found == bytes => Ok(file),
            found => Err(ReadError::Damage(format!("{} has {found} bytes, not {bytes}", file.path))),
        }
    }

    /// False if there is no such file.
    pub fn rename_if_present(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        match self.disk.rename(from, to) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(false),
            other => other.map(|()| true).map_err(self.failed("rename", from)),
        }
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<(), StoreError> {
        self.disk.rename(from, to).map_err(self.failed("rename", from))
    }

    /// Removes a file, if it is there.
    pub fn remove(&self, name: &str) -> Result<(), StoreError> {
        match self.disk.remove(name) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other.map_err(self.failed("remove", name)),
        }
    }

    pub fn sync_directory(&self, directory: &str) -> Result<(), StoreError> {
        self.disk.sync_directory(directory).map_err(self.failed("sync", directory))
    }

    /// Atomically and durably sets the contents of a file of the folder itself.
    pub fn replace(&self, name: &str, bytes: &[u8], access: Access) -> Result<(), StoreError> {
        let temporary = format!("{SCRATCH}/{name}");
        self.remove(&temporary)?;
        self.create(&temporary, bytes.len() as u64, access)?.write_whole(bytes)?;
        self.rename(&temporary, name)?;
        self.sync_directory(ROOT)
    }

    /// Writes, syncs and removes a scratch file. A full disk passes, as the files that have their space still work.
    pub fn probe(&self) -> Result<(), StoreError> {
        let name = format!("{SCRATCH}/probe");
        self.remove(&name)?;
        match self.create(&name, 1, Access::Buffered).and_then(|file| file.write_whole(&[1])) {
            Ok(()) | Err(StoreError::Full { .. }) => self.remove(&name),
            Err(error) => Err(error),
        }
    }

    /// Reads a file that has no right to be longer than `most_bytes`. The buffer ends in arbitrary padding,
    /// so the length is returned.
    pub fn read(
        &self,
        name: &str,
        access: Access,
        most_bytes: u64,
        buffer: &mut Buffer,
    ) -> Result<usize, ReadError> {
        let file = self.open(name, access)?;
        let bytes = file.bytes()?;
        if bytes > most_bytes || (access == Access::Direct && !bytes.is_multiple_of(PAGE as u64)) {
            return Err(ReadError::Damage(format!("{} has the wrong length", file.path)));
        }
        buffer.resize(bytes as usize);
        file.read_at(0, &mut buffer[..bytes as usize])?;
        Ok(bytes as usize)
    }
}

impl<F: DiskFile> NamedFile<F> {
    pub fn bytes(&self) -> Result<u64, ReadError> {
        self.file.bytes().map_err(|cause| ReadError::of(self.path.clone(), cause))
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), ReadError> {
        for (request, offset) in buffer.chunks_mut(REQUEST_BYTES).zip((offset..).step_by(REQUEST_BYTES)) {
            self.file.read_at(offset, request).map_err(|cause| ReadError::of(self.path.clone(), cause))?;
        }
        Ok(())
    }

    pub fn drop_cached_pages(&self) -> Result<(), ReadError> {
        self.file.drop_cached_pages().map_err(|cause| ReadError::of(self.path.clone(), cause))
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        self.file.write_at(offset, bytes).map_err(|cause| StoreError::of("write", self.path.clone(), cause))
    }

    /// Writes from the start, and syncs.
    pub fn write_whole(&self, bytes: &[u8]) -> Result<(), StoreError> {
        for (request, offset) in bytes.chunks(REQUEST_BYTES).zip((0..).step_by(REQUEST_BYTES)) {
            self.write_at(offset, request)?;
        }
        self.sync()
    }

    pub fn start_writeback(&self) -> Result<(), StoreError> {
        self.file.start_writeback().map_err(|cause| StoreError::of("write", self.path.clone(), cause))
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.file.sync().map_err(|cause| StoreError::of("sync", self.path.clone(), cause))
    }
}
