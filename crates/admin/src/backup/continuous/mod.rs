//! A backup that never ends, and can be restored to any moment that it keeps.
//!
//! A follower writes each shard's committed log to a place, four *segments* a second. A few minutes of segments are a *volume*, which
//! names the volume that it goes on from. That is how the log continues through a restart of the follower, and from a parent into its
//! child. After a gap or an accepted loss a volume names none, so two histories are never joined. From time to time the follower adds
//! a *base*, which is a checkpoint that lies on the log.
//!
//! A *moment* is one slot for all shards. A shard is *whole* through it if the log has no hole from a base before that slot to an entry
//! in it or after it, and has the records of all results up to there (Rule 4). A moment can be restored if every shard that existed
//! then is whole through it. A restore makes an ordinary backup's manifest for it, in memory.
//!
//! No file but `progress` is ever changed, and a file's name says all that a decision needs. So `names`, `catalog`, `survey`, `expiry`
//! and `tail` decide everything without I/O, and `simulation` tries them under faults.

mod catalog;
mod expiry;
mod follower;
mod moment;
mod names;
mod reader;
mod records;
#[cfg(test)]
mod sample;
#[cfg(test)]
mod simulation;
mod survey;
mod tail;
mod times;

pub use follower::{Follower, Pace, Retention, Watch};
pub(super) use moment::Moment;
pub use moment::{Kept, When};
pub use records::Progress;

/// What the cluster's wall clocks said as `entry` was made.
fn wall_time(entry: &types::Entry) -> types::UnixTime {
    entry.clocks().map_or(entry.slot_time, |it| it.wall)
}
