//! Takes, verifies and restores online backups.
//!
//! A backup is what a data folder is: for each shard a checkpoint, and the committed log behind it. All the logs
//! end at one slot, so together they are a beginning of the cluster's one order. The [`Manifest`] that lists the
//! files is written last, and without it they are no backup.
//!
//! A [`Follower`] keeps a continuous backup, any moment of which opens as such a backup.
//!
//! Verifying and restoring both rebuild every shard's ledger from the files, with the same code and the same
//! checks. `docs/operating/backup.md` is the operator's guide.

mod continuous;
mod error;
mod files;
mod fill;
#[cfg(test)]
mod forgeries;
mod manifest;
mod replay;
mod restore;
#[cfg(test)]
mod sample;
mod side_by_side;
#[cfg(test)]
mod split_sample;
mod take;

pub use continuous::{Follower, Kept, Pace, Progress, Retention, Watch, When};
pub use error::BackupError;
pub use manifest::{Manifest, ShardFiles, Summary};
use place::Place;
pub use replay::{Backup, Rebuilt};
pub use take::{Limits, take};
pub use volumes::entries::{decode_segment, encode_segment};
