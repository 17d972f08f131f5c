//! A disk on which the calls for one file fail or lie.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use storage::{Access, Disk, DiskFile, MemoryDisk};

const EIO: i32 = 5;

/// What is wrong with one file.
#[derive(Default)]
pub struct Trouble {
    pub file: &'static str,
    pub errno: i32,
    pub unreadable: Range<u64>,
    /// What the page cache shows in place of the disk's contents.
    pub cached: Option<Vec<u8>>,
    /// Linux reports a failed write to one sync, and the next succeeds.
    pub fails_next_sync: bool,
}

impl Trouble {
    pub fn of(file: &'static str) -> Self {
        Self { file, errno: EIO, unreadable: 0..0, cached: None, fails_next_sync: false }
    }
}

#[derive(Clone)]
pub struct Troubled<T>(pub T, pub Arc<Mutex<Trouble>>);

impl Disk for Troubled<MemoryDisk> {
    type File = Troubled<<MemoryDisk as Disk>::File>;

    fn describe(&self, name: &str) -> String {
        self.0.describe(name)
    }

    fn allows_threads(&self) -> bool {
        false
    }

    fn create(&self, name: &str, bytes: u64, access: Access) -> io::Result<Self::File> {
        Ok(Troubled(self.0.create(name, bytes, access)?, Arc::default()))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Self::File> {
        let trouble = if name == self.1.lock().unwrap().file { self.1.clone() } else { Arc::default() };
        Ok(Troubled(self.0.open(name, access)?, trouble))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list(directory)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.0.sync_directory(directory)
    }
}

impl<F: DiskFile> DiskFile for Troubled<F> {
    fn bytes(&self) -> io::Result<u64> {
        self.0.bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Trouble { errno, unreadable, cached, .. } = &*self.1.lock().unwrap();
        if offset < unreadable.end && unreadable.start < offset + buffer.len() as u64 {
            return Err(io::Error::from_raw_os_error(*errno));
        }
        let Some(cached) = cached else { return self.0.read_at(offset, buffer) };
        buffer.copy_from_slice(&cached[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        if std::mem::take(&mut self.1.lock().unwrap().fails_next_sync) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.0.sync()
    }

    fn drop_cached_pages(&self) -> io::Result<()> {
        self.1.lock().unwrap().cached = None;
        Ok(())
    }
}
