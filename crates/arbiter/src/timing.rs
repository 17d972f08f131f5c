//! The timeouts of the voters' processes and their clients, and the clocks that they read.

use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use types::{Moment, UnixTime};

/// A read or a swap that takes longer is given up, unless voters have lately replied too late.
pub const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Once a write has taken this long, reads wait for it too. Members then do not seal for a swap that the voter could not store.
pub const SLOW_WRITE: Duration = Duration::from_millis(50);

/// A voter proves its disk with an empty write this often.
pub(crate) const PROVE_DISK_EVERY: Duration = Duration::from_secs(3);

/// A voter that stays down for longer cannot prove that its log is current. So a snapshot of a machine's memory does no harm
/// if the voter had been stopped for this long, or if the clock is set before it starts.
pub(crate) const RECEIPT_LIFETIME: Duration = Duration::from_secs(60);

/// A file that the disk fails to read is read again after this long, a few times, before it counts as damaged.
pub(crate) const BETWEEN_REREADS: Duration = Duration::from_millis(500);

/// Once any write has taken this long, the voter answers nothing until it ends.
pub(crate) const HUNG_WRITE: Duration = Duration::from_secs(3);

/// When many chains are read at once, each further one adds this much.
pub(crate) const TIMEOUT_PER_CHAIN: Duration = Duration::from_millis(4);

/// How long an operator's change may take. It may need every voter, and nothing else waits for it.
pub(crate) const OPERATOR_TIMEOUT: Duration = Duration::from_secs(5);

/// A connection that is kept warm asks for the time after this long without a reply. That is well within a reading's
/// [`MAX_AGE`](types::MachineTime::MAX_AGE).
pub(crate) const WARM_EVERY: Duration = Duration::from_millis(1_500);

/// How long a process that starts waits for its first word from each voter. Only a name server can take that long, since
/// the call has a timeout of its own.
pub(crate) const FIRST_CONTACT: Duration = Duration::from_secs(1);

/// The connection to a voter that the cluster file lacks is closed after it has been idle for this long.
pub(crate) const FORGET_LINK_AFTER: Duration = Duration::from_secs(60);

/// The cluster file is read again this often at most.
pub(crate) const FOLLOW_EVERY: Duration = Duration::from_secs(1);

/// How often an operator's command looks whether the records name a voter.
pub(crate) const POLL_EVERY: Duration = Duration::from_millis(25);

/// A voter that is told to stop has this long to send its reply.
pub(crate) const LAST_REPLY: Duration = Duration::from_millis(100);

pub(crate) fn now() -> Moment {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment(0) + ORIGIN.elapsed()
}

pub(crate) fn wall_clock() -> UnixTime {
    UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}
