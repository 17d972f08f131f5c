//! The little that storage asks of a file system.

mod activity;
mod fault;
mod file;
mod io_priority;
#[cfg(feature = "simulated")]
mod memory;
#[cfg(feature = "simulated")]
mod memory_file;
mod writeback;

use std::io;

pub use activity::Activity;
pub use fault::{DiskFault, DiskFaults};
pub use file::{Device, FileDisk};
#[cfg(feature = "simulated")]
pub use memory::{DiskSnapshot, FileKind, MemoryDisk};

/// A disk writes this many bytes wholly or not at all.
pub(crate) const SECTOR: usize = 512;

/// How a file will be read and written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// In any amounts.
    Buffered,
    /// In whole, aligned pages, which bypass the page cache.
    Direct,
    /// The same, but its writes neither wait for a sync of the log nor count as the log's.
    Unpaced,
}

/// One data folder. Names are relative to it, and `""` is the folder itself.
///
/// A power cut keeps what was synced. Of the rest it keeps any sectors, and any changes of name.
pub trait Disk: Send + Sync {
    /// An open file. It outlives its name.
    type File: DiskFile;

    /// How to tell an operator about `name`.
    fn describe(&self, name: &str) -> String;

    /// Whether a job may start threads. It may not where runs must replay from a seed.
    fn allows_threads(&self) -> bool;

    /// Makes a file of `bytes` zeros, with its space set aside. No file has this name.
    fn create(&self, name: &str, bytes: u64, access: Access) -> io::Result<Self::File>;

    /// Opens a file that exists.
    fn open(&self, name: &str, access: Access) -> io::Result<Self::File>;

    /// Atomically gives a file another name, replacing any file of that name. Syncing its new
    /// directory makes this durable.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file that exists.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names within a directory, in order.
    fn list(&self, directory: &str) -> io::Result<Vec<String>>;

    /// How much more its files could take.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Makes the names within a directory durable.
    fn sync_directory(&self, directory: &str) -> io::Result<()>;
}

/// An open file of a [`Disk`].
pub trait DiskFile: Send + Sync {
    /// Its length.
    fn bytes(&self) -> io::Result<u64>;

    /// Fills all of `buffer`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`, within the file's length.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes its contents durable.
    fn sync(&self) -> io::Result<()>;

    /// Starts to move what was written to the disk, so that a later sync has little to do. It makes nothing durable.
    fn start_writeback(&self) -> io::Result<()> {
        Ok(())
    }

    /// Has later reads of what is durable go to the disk, and not to the page cache. They fetch no more than they ask for.
    fn drop_cached_pages(&self) -> io::Result<()>;
}
