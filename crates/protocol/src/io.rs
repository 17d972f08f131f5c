//! What goes into a [`Node`](crate::Node) and what comes out. The driver does the I/O and decides nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::Ledger;
use serde::{Deserialize, Serialize};
use storage::{Checkpoint, Job, PartId};
use types::feed::Ranges;
use types::{
    ArbiterRequest, ClusterId, Decided, Entry, Epoch, Grid, HashKey, Moment, NodeId, Place, Point, ReplicaId,
    Settings, ShardId, Slot, SlotMark, Tuning, UnixTime,
};

use crate::{Event, Fatal, Loan};

/// What a node is told once, at its start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// The cluster's shape.
    pub grid: Grid,
    /// The process that it runs in.
    pub me: NodeId,
    /// Where that runs.
    pub place: Place,
    /// The processes that were in its site when it started. There are none in a cluster without sites.
    pub own_site: types::NodeSet,
    /// Whether that has the memory and the disk to take a lost replica's place.
    pub has_room: bool,
    /// Must equal those in the arbiter's configuration.
    pub settings: Settings,
    /// Its own choices.
    pub tuning: Tuning,
    /// How many bytes of frames can wait in the socket before the kernel drops one.
    pub receive_buffer_bytes: usize,
    /// Entries that have this size together are [applied by the driver](Action::Apply).
    pub least_loan_bytes: usize,
    /// Where incarnations come from. It must be fresh for each process (Rule 8).
    pub seed: u64,
}

/// The host's clocks at one instant.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Never runs backward, and no time daemon changes its pace.
    pub monotonic: Moment,
    /// May be wrong, and may be stepped.
    pub wall: UnixTime,
    /// Nanoseconds that the clock layer adds to the slot clock, after the steering.
    pub slot_clock_error: i64,
    /// How much `monotonic` has missed while the host knew that it was suspended.
    pub slept: Duration,
}

impl Now {
    /// The time since `earlier`, with any suspension that the host knows of.
    pub fn since(self, earlier: Self) -> Duration {
        (self.monotonic - earlier.monotonic) + self.slept.saturating_sub(earlier.slept)
    }
}

/// Something that the driver must do.
pub enum Action {
    /// Run the job, and hand what it returns to `handle_disk`.
    Disk(Job),
    /// Apply it where that delays no slot, and hand what it returns to `handle_applied`.
    Apply(Loan),
    /// Ask the arbiter, telling it the mark, and hand exactly one reply to `handle_arbiter`.
    Arbiter(ArbiterRequest, Option<SlotMark>),
    /// Ask another node, and hand its reply, or the failure, to `handle_reply`.
    Call {
        /// Names the call in `handle_reply`.
        call: CallId,
        /// The source.
        to: NodeId,
        /// What is wanted.
        request: PeerRequest,
    },
    /// End a call that came in through `handle_call`.
    Reply {
        /// As given to `handle_call`.
        call: CallId,
        /// What to send back.
        reply: CopyReply,
    },
    /// Free this, where the time that it takes delays no slot.
    Discard(Box<Ledger>),
    /// Log it.
    Tell(Event),
    /// Drop this member's store. Its folder has been erased, and it asks for nothing more.
    Close,
    /// End the process.
    Stop(Fatal),
}

/// Pairs a reply with its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// A call from one of a shard's nodes to another. Either process may serve several shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerRequest {
    /// The shard.
    pub shard: ShardId,
    /// Who asks.
    pub from: ReplicaId,
    /// Who is asked.
    pub to: ReplicaId,
    /// What is wanted.
    pub request: CopyRequest,
}

/// What a joiner asks of its source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyRequest {
    /// The latest checkpoint's list of parts. The source keeps the parts, and the log behind them.
    Checkpoint,
    /// One part of it.
    Part(PartId),
    /// The entries that follow a slot.
    Entries {
        /// The joiner has trimmed its log by every cut before this epoch. So must the source have.
        epoch: Epoch,
        /// The joiner's last entry. The source keeps its log from there.
        has: Slot,
        /// The same, or a later start that the source has named.
        after: Slot,
    },
    /// Blocks of the feed that lead up to the entry of this slot. They come as a `Part`.
    Feed(Slot),
    /// The oldest blocks of the feed that come after this slot, as a `Part`. It is `Gone` if there are none.
    FeedAfter(Slot),
    /// The next piece of a block that is too long for one `Part`.
    FeedOn {
        /// The slot that the block follows.
        after: Slot,
        /// How much of it the caller has.
        offset: u64,
    },
    /// Which entries the feed has, once the source knows this epoch.
    FeedRanges(Epoch),
    /// A witness's committed entries that follow a slot, even from before its base. They come as `Entries` or `Committed`.
    PastEntries {
        /// It says that they are `Gone` only once it knows this epoch, and so what was committed before it.
        epoch: Epoch,
        /// The caller's last entry.
        after: Slot,
    },
}

/// What a backup asks of a member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupReadRequest {
    /// The latest checkpoint's list of parts. The member keeps the parts while its log reaches back to them.
    Checkpoint,
    /// One part of it.
    Part(PartId),
    /// The committed entries that follow a slot.
    Committed {
        /// The caller's last entry.
        after: Slot,
        /// It waits for an entry in this slot or a later one (Rule 15). A slot up to `after` asks for nothing.
        needed: Slot,
    },
    /// The cluster's secret, without which the log cannot be replayed.
    HashKey,
    /// The settings under which the log was decided.
    Settings,
}

/// What a source sends back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyReply {
    /// The latest checkpoint.
    Checkpoint(Arc<Checkpoint>),
    /// The part's bytes.
    Part(Bytes),
    /// The next range of the log.
    Entries(LogRange),
    /// The source no longer has that. Only a newer checkpoint can help.
    Gone,
    /// The source is in another epoch, or has no log just now.
    NotNow,
    /// The next range of the log, for a backup or from a witness's saved entries.
    Committed {
        /// The entries.
        entries: Vec<Entry>,
        /// Whether they are all that was committed.
        is_level: bool,
    },
    /// The cluster's secret, for a backup.
    HashKey(HashKey),
    /// The cluster's settings, for a backup.
    Settings(Settings),
    /// Which entries the feed has.
    FeedRanges(Ranges),
}

/// A range of a source's log, and where that log stood when it was read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogRange {
    /// The entries. The last few may not be committed yet.
    pub entries: Vec<Entry>,
    /// Entries up to this slot are committed.
    pub committed: Slot,
    /// The last entry on the source's disk.
    pub durable: Point,
    /// About how much of the source's log the joiner lacked when it asked.
    pub lag_bytes: u64,
    /// How much of that these entries took up. Small entries take much more than their own size.
    pub covered_bytes: u64,
    /// The `after` of the next few ranges, so that they can be asked for together.
    pub next_starts: Vec<Slot>,
    /// The source's [pledges](crate::Pledges) for these entries. Since version 17.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pledges: Vec<Decided>,
}
