//! Slots and wall time, on the word of several machines (Rule 5).
//!
//! Any one machine's clocks may be wrong by any amount, and all wall clocks may be wrong together. So two things are kept apart:
//!
//! - The `slots` set the pace and the order. They tell no date, and no wall clock steers or limits them.
//! - The `dates` are input. Frames carry them into the log, and the ledger decides when to believe them.
//!
//! A node's `Timekeeper` owns both, and sees the rest of the node only as a `Hearing`.

mod dates;
pub mod guess;
mod hearing;
mod pause;
mod peer_clock;
mod slot_clock;
mod slots;
mod timekeeper;
mod tree;
mod waking;
mod wall_time;

use std::time::Duration;

pub(crate) use hearing::Hearing;
pub(crate) use peer_clock::{PeerClock, WINDOW};
pub(crate) use timekeeper::Timekeeper;
pub use tree::{pacer_shards, pacer_shards_of_router};
use types::{Moment, NodeId, ShardId, UnixTime};
pub(crate) use waking::Errand;
pub use wall_time::{WallTime, Word};

/// No entry's wall time is further than this ahead of what most wall clocks were heard to say.
pub const MAX_LEAD: Duration = Duration::from_secs(5);
/// Clocks that are this close agree about the time of day.
pub const TOLERANCE: Duration = Duration::from_millis(250);

/// Every process steers by the slot clocks of this many nodes, its *pacers*: the first that it hears in its [`pacer_shards`]. So
/// no few machines decide the time.
pub const PACERS: usize = 7;
/// It looks for them among this many nodes. While a cluster starts no node is a member, and without a limit every process
/// would ask every other.
pub const CANDIDATES: usize = 3 * PACERS;

/// What a clock was heard to say.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The time that it showed.
    pub time: UnixTime,
    /// By the local monotonic clock.
    pub heard_at: Moment,
    /// How much later the clock may have been by then, as the reading was rounded or spent time on its way.
    pub uncertainty: Duration,
}

/// Another node's slot clock, which a process may steer by.
#[derive(Clone, Copy, Debug)]
pub struct Vote {
    /// Whose it is.
    pub node: NodeId,
    /// The shard that it is a replica of.
    pub shard: ShardId,
    /// What it showed.
    pub reading: Reading,
    /// Whether that node closes slots by it. Any other clock is followed only while no member is heard.
    pub is_member: bool,
}

impl Reading {
    /// What the clock shows at `now`, if the local monotonic clock has been right since.
    pub fn estimate(&self, now: Moment) -> Estimate {
        let earliest = self.time + (now - self.heard_at);
        Estimate { earliest, latest: earliest + self.uncertainty }
    }
}

/// The range in which a clock is thought to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// It has come at least this far.
    pub earliest: UnixTime,
    /// And no further than this.
    pub latest: UnixTime,
}

impl Estimate {
    /// The time in the range that is nearest to `time`.
    pub fn nearest(self, time: UnixTime) -> UnixTime {
        time.clamp(self.earliest, self.latest)
    }
}

/// The time that most of these clocks are thought to have reached at `now`.
pub fn median_time(clocks: impl Iterator<Item = Reading>, now: Moment) -> Option<UnixTime> {
    let times: Vec<_> = clocks.map(|clock| clock.estimate(now).earliest).collect();
    reached_by_most(times.iter().copied())
}

/// The latest time that more than half of `times` have reached. That is their median, or the earlier of the middle two.
fn reached_by_most<T: Copy + Ord>(times: impl Iterator<Item = T> + Clone) -> Option<T> {
    let half = times.clone().count() / 2;
    times.clone().filter(|&time| times.clone().filter(|&other| other >= time).count() > half).max()
}

/// `later - earlier` in nanoseconds, for readings that may come from anyone.
pub(crate) fn difference(later: u64, earlier: u64) -> i64 {
    // A quarter of the range lets a few of these be added up.
    (i128::from(later) - i128::from(earlier)).clamp((i64::MIN / 4).into(), (i64::MAX / 4).into()) as i64
}

pub(crate) fn shifted(time: UnixTime, nanos: i64) -> UnixTime {
    UnixTime(time.0.saturating_add_signed(nanos))
}
