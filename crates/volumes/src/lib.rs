//! Which files a continuous backup has, and which moments they restore.
//!
//! A follower writes each shard's committed log to a place, four *segments* a second. A few minutes of segments are a *volume*, which
//! names the volume that it goes on from. That is how the log continues through a restart of the follower, and from a parent into its
//! child. After a gap or an accepted loss a volume names none, so two histories are never joined. From time to time the follower adds
//! a *base*, which is a checkpoint that lies on the log.
//!
//! A *moment* is one slot for all shards. A shard is *whole* through it if the log has no hole from a base before that slot to an entry
//! in it or after it, and has the records of all results up to there (Rule 4). A moment can be restored if every shard that existed
//! then is whole through it.
//!
//! No such file is ever changed, and its name says all that a decision needs. So everything here is decided without I/O, and runs in the
//! simulator.

pub mod catalog;
pub mod entries;
pub mod expiry;
pub mod names;
pub mod survey;
pub mod tail;
