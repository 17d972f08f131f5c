//! A backup that never ends, and can be restored to any moment that it keeps.
//!
//! The crate `volumes` decides, and this module does the I/O. The `follower` writes the files, and for a restore `moment` makes an ordinary
//! backup's manifest of them, in memory. `simulation` tries the decisions under more faults than a whole simulated cluster can have.

mod follower;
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
