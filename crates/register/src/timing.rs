//! Every timeout of the register. The records' safety rests on none of them.

use std::time::Duration;

/// A proposer asks again after this long, of the voters that have not replied.
pub const RESEND: Duration = Duration::from_millis(50);

/// A proposer that meets a rival waits for about as long as its round has taken, but for this long at least. That is
/// doubled each time.
pub const LEAST_BACKOFF: Duration = Duration::from_millis(2);

/// The doubling ends here, so that a call has several tries.
pub const MOST_BACKOFF: Duration = Duration::from_millis(100);

/// On top of that it waits for about this many round trips to its quorum, of which a rival's round takes two. A call has as many
/// more.
pub const BACKOFF_ROUND_TRIPS: u32 = 4;

/// A step that takes longer than this has met a pause or a slow disk, as no voter may be further away.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(100);

/// The most time that a round is given for slow disks. It has two syncs, each of which may wait for an earlier one.
pub const SLOW_ROUND: Duration = Duration::from_secs(4);

/// Calls get that time for this long after a voter has replied too late.
pub const PATIENT_FOR: Duration = Duration::from_secs(10);

/// Promises that were got in advance are used for this long, and some round trips. Later a rival may well have outbid them.
pub const PROMISES_KEPT: Duration = Duration::from_millis(200);

/// How often a steward asks every voter what it has.
pub const SURVEY_EVERY: Duration = Duration::from_secs(1);

/// A steward gives up a call after this long, and makes it again after the next survey.
pub const UPKEEP_TIMEOUT: Duration = Duration::from_millis(900);

/// A voter writes a mark that is this far beyond the one that it keeps. A member tells it once a second, and a survey syncs it within
/// another. So the mark on its disk is at most 4 s behind the slots, like the log of an idle shard.
pub const MARK_EVERY: Duration = Duration::from_secs(2);
