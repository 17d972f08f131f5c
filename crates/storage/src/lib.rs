//! A replica's log and checkpoints, over a disk that the simulator can fail.
//!
//! The crate has two halves. [`Log`] does no I/O and lives in the protocol core: it builds batches and
//! knows where things are. [`Store`] runs each [`Job`] on a [`Disk`], blocking, and returns a [`Done`].
//!
//! What goes wrong falls in two classes (Rule 11). A write or a sync that fails is a [`StoreError`], and
//! the process must stop. Damage found by reading is an ordinary result, which the protocol repairs from
//! another replica. `docs/internals/storage.md` describes the files.

mod backlog;
mod buffer;
mod checked;
mod checkpoint;
mod disk;
mod early_load;
mod error;
mod feed;
mod folder;
mod identity;
pub mod inspect;
mod job;
mod log;
mod manifest;
mod parts;
mod read_ahead;
mod recovery;
mod resting;
mod saved;
mod spares;
mod store;

pub use backlog::BacklogFile;
pub use checkpoint::{Checkpoint, PartId};
pub use disk::{Access, Activity, Device, Disk, DiskFault, DiskFaults, DiskFile, FileDisk};
#[cfg(feature = "simulated")]
pub use disk::{DiskSnapshot, FileKind, MemoryDisk};
pub use early_load::CopyAttempt;
pub use error::StoreError;
pub use feed::{Allowance, FeedRepair, Remake};
pub use identity::Identity;
pub use job::{Done, Job, Queue};
pub use log::{Batch, Log, LogPosition, LogRead, LogScrub, Synced};
pub use recovery::{Recovered, Recovery, Stretch};
pub use saved::{Saved, Saving};
pub use store::{Store, conversion};

/// The version of the on-disk formats that this program reads and writes.
pub const FORMAT: u32 = 14;
pub use store::XT;
