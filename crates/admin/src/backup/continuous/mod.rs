//! A backup that never ends, and can be restored to any moment that it keeps.
//!
//! The crate `volumes` decides, and this module does the I/O. The `follower` fetches from the cluster, and its `keeper` does all that is done
//! to the place. For a restore `moment` makes an ordinary backup's manifest of the files, in memory. `simulation` runs the keeper and the
//! restore against a faulty place.

mod follower;
mod keeper;
mod moment;
mod reader;
mod records;
#[cfg(test)]
mod sample;
#[cfg(test)]
mod simulation;
mod times;

pub use follower::{Follower, Pace, Retention, Watch};
pub(super) use moment::Moment;
pub use moment::{Kept, When};
pub use records::Progress;
