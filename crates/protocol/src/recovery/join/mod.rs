//! Coming back, by the cheapest way that is safe.
//!
//! A joiner that has a ledger, because it was only paused or could read its own disk, [catches up](CatchUp)
//! from a source's log. One that has none, or is further behind than that log reaches, first
//! [rebuilds](Rebuild) its disk from the source's checkpoint. The [`Source`] keeps what its joiners still need.
//!
//! The joiner pulls and the source keeps next to no state, so either can die at any point: the joiner asks
//! someone else, and goes on from what is on its disk.

mod backlog;
mod catch_up;
mod choice;
mod feed_copy;
mod followers;
mod pipeline;
mod rebuild;
mod source;
mod spare_rate;

use std::time::Duration;

use types::ReplicaSet;

pub use catch_up::{CatchUp, CatchUpFailure};
pub use rebuild::{Rebuild, Shortage};
pub use source::{Source, would_stop_a_copier};
pub use spare_rate::slowest_copy;

/// The nodes that a joiner may fetch entries from.
#[derive(Clone, Copy)]
pub struct Sources {
    pub nodes: ReplicaSet,
    /// Those that have only an old part of the log, so that a joiner which is level with one has not caught up.
    pub partial: ReplicaSet,
}

/// The rate of a copy that would go at `bytes_per_s`, once its source has had to let go of so many earlier attempts.
///
/// A source without room keeps a checkpoint only until the load has replaced it. A copy that is paced more slowly than that would
/// begin again for ever, which costs the disk and the link more than a quick one, and ends with a full witness.
fn hurried(bytes_per_s: u64, copies_lost: u8) -> u64 {
    bytes_per_s.saturating_mul(4u64.saturating_pow(copies_lost.into()))
}

/// How long `left` bytes will take, if `done` took `elapsed`.
fn time_left(done: u64, elapsed: Duration, left: u64) -> Option<Duration> {
    Duration::try_from_secs_f64(elapsed.as_secs_f64() * left as f64 / done as f64).ok()
}
