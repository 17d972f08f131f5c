//! Every timeout and period of the archive.

use std::time::Duration;

/// How often lookups are given the newest changes, and an idle shard is asked for an entry. A late request waits for about this long.
pub const BETWEEN_FLUSHES: Duration = Duration::from_secs(1);
/// How often an archiver commits although it has nothing to add, to show that it runs.
pub const BETWEEN_HEARTBEATS: Duration = Duration::from_millis(1_200);
/// How many of those it makes while the work of a term winds down. With [`SILENCE`], that has a stuck one replaced within 10 s.
pub const BEATS_BETWEEN_TERMS: u8 = 3;
/// An archiver that has committed nothing for this long loses its shards. A wrong guess costs only the work that was under way.
pub const SILENCE: Duration = Duration::from_secs(5);
/// An archiver that no shard has answered for this long falls silent, so that one which reaches the cluster takes over. So does
/// one whose call to the place has hung for as long. A shard whose archive has stood still for as long is asked by every archiver.
pub const CUT_OFF: Duration = Duration::from_secs(3);
/// How often an archiver reads the other archivers' commits.
pub const BETWEEN_REFRESHES: Duration = Duration::from_millis(250);
/// How often an archiver tells the other archivers' shards how far they are archived. Theirs may have another certificate, or another name for the place.
pub const BETWEEN_CONFIRMS_FOR_OTHERS: Duration = Duration::from_secs(3);
/// How often an archiver tries again what needs an operator, such as a shard with a gap or a file that the feed cannot replace, and says so.
pub const BETWEEN_TRIES_WHEN_STUCK: Duration = Duration::from_secs(10);
/// The longest that a writer waits after a commit, to let others make theirs.
pub const LONGEST_PAUSE: Duration = Duration::from_millis(1_500);
/// How often a thread looks whether another has done something.
pub const BETWEEN_LOOKS: Duration = Duration::from_millis(20);
/// How long a file stays after the manifest has ceased to list it, for the lookups that are under way.
pub const GRACE: Duration = Duration::from_secs(10);
/// How long a shard that answers may take to get as far as the archive.
pub const TIME_TO_CATCH_UP: Duration = Duration::from_secs(2);
/// How long a reader waits for a change that has been answered. The archive is usually a second or two behind.
pub const TIME_TO_ARCHIVE: Duration = Duration::from_secs(3);
/// How long a lookup may go on when its caller's patience is over.
pub const OVERTIME: Duration = Duration::from_secs(60);
/// Queries are told that a shard lags once its archive is this far behind another's.
pub const MOST_LAG: Duration = Duration::from_secs(10);
