//! What the protocol asks of its disk, and what comes back.

use std::sync::Arc;

use bytes::Bytes;
use ledger::{Part, PartKey, Trail};
use types::feed::{Ranges, Scrubbed};
use types::{Configuration, Ended, Entry, Epoch, Point, Slot};

use crate::{
    Allowance, BacklogFile, Batch, Checkpoint, CopyAttempt, FeedRepair, LogPosition, LogRead, LogScrub,
    PartId, Recovery, Remake, Saved, Saving, Synced,
};

/// Work for [`Store::run`](crate::Store::run).
///
/// `Recover`, `Clear`, `Install` and `Erase` run alone. `Remove` never overlaps `WritePart`, `WritePage` or `StorePart`, nor one
/// `Publish`, `AppendFeed`, `ExtendFeed` or `RepairFeed` another of its kind.
#[derive(Debug, strum::IntoStaticStr)]
pub enum Job {
    /// Write and sync a batch of the log.
    Append(Batch),
    /// Write blank sectors over the log's first lap, up to here.
    StampLog(LogPosition),
    /// Load the checkpoint and replay the log.
    Recover,
    /// Give up this folder's state before copying another's: durably mark it blank, and remove its files.
    Clear {
        /// Parts to spare, if they are intact.
        keep: Vec<PartId>,
    },
    /// Give up the folder for good: remove all its files, and last the one that says whose it is.
    Erase,
    /// Keep the log and the manifest under other names, for an operator, and leave the folder blank.
    SetAside {
        /// The last slot of the log, which is put in the names.
        end: Slot,
    },
    /// Store a part that came from another replica.
    StorePart {
        /// What it should be.
        id: PartId,
        /// What arrived.
        bytes: Bytes,
        /// If given, the part is loaded too, which shortens the recovery from that checkpoint.
        attempt: Option<Arc<CopyAttempt>>,
    },
    /// Start a fresh log in a blank folder, and recover from it.
    Install {
        /// What the log follows. Its parts are all present.
        checkpoint: Arc<Checkpoint>,
        /// The newest configuration. The folder is born in its epoch.
        configuration: Configuration,
    },
    /// Store a part of this replica's own snapshot.
    WritePart(Part),
    /// The same for a page of the idempotency table, whose file may leave out what the log has.
    WritePage {
        /// The page.
        part: Part,
        /// Synced entries, with all its requests.
        read: LogRead,
    },
    /// Replace a part's file, if that rests on the log, with one that does not. That part is not removed meanwhile.
    MakeWhole(PartId),
    /// Atomically and durably make a checkpoint the folder's own.
    Publish {
        /// The checkpoint. Its parts are all present.
        checkpoint: Arc<Checkpoint>,
        /// Where the log contains every live entry after it.
        replay_from: LogPosition,
        /// The newest configuration.
        configuration: Configuration,
        /// The epoch in which the folder was installed.
        born_in: Epoch,
        /// For a witness, the entry that it last skipped to because every retired replica had it.
        on_every_replica: Option<Point>,
    },
    /// Remove parts that the published checkpoint does not list. They need not exist.
    Remove(Vec<PartId>),
    /// Read and check a part.
    ReadPart {
        /// Comes back with the result.
        reader: u64,
        /// The part.
        id: PartId,
    },
    /// Read and check entries of the log.
    ReadLog {
        /// Comes back with the result.
        reader: u64,
        /// Which.
        read: LogRead,
    },
    /// Copy committed entries of the log to a file, for a joiner. It lasts until the folder is next recovered or cleared.
    WriteBacklog {
        /// Which.
        read: LogRead,
        /// How much of the disk must stay free.
        spare_bytes: u64,
    },
    /// Read and check entries of such a file.
    ReadBacklog {
        /// Comes back with the result.
        reader: u64,
        /// The file.
        file: BacklogFile,
        /// The slot after which they are wanted.
        after: Slot,
    },
    /// Remove such files.
    RemoveBacklog(Vec<BacklogFile>),
    /// Say how much of the disk is free.
    MeasureSpace,
    /// Write and sync a file that nothing reads, to find out whether the disk still works. One runs at a time.
    Probe,
    /// Copy committed entries of a witness's log to a file of their own. One runs at a time.
    SaveEntries {
        /// Which.
        read: LogRead,
        /// The most bytes that the file may take.
        room: u64,
    },
    /// Read and check entries that were saved.
    ReadSaved {
        /// Comes back with the result.
        reader: u64,
        /// The file.
        saved: Saved,
        /// The slot that they follow.
        after: Slot,
        /// About how much of them.
        max_bytes: usize,
    },
    /// Remove files of saved entries.
    RemoveSaved(Vec<Saved>),
    /// Check a range of the log for corruption.
    ScrubLog(LogScrub),
    /// After such a check has failed: replace the log's file, if a recovery would not find in it what the open one has.
    MendLog(LogScrub),
    /// Check the manifest for corruption.
    ScrubManifest,
    /// Add committed entries to the feed. The next `Publish` makes them durable.
    AppendFeed(Vec<Trail>),
    /// Remove the feed up to this slot, at which the shard was split from its parent. It never overlaps `AppendFeed`.
    BeginFeedAfter(Slot),
    /// Check the feed's newest file that has entries up to this slot for corruption. `RepairFeed` tells what it found.
    ScrubFeed(Slot),
    /// Replace the feed's damaged files, fill part of a gap, and say what the files then have.
    RepairFeed {
        /// The last entry that the gap lacks.
        gap: Slot,
        /// What another replica had for it, which may be nothing.
        blocks: Bytes,
    },
    /// Read the blocks for another replica's gap in the feed.
    ReadFeed {
        /// Comes back with the result.
        reader: u64,
        /// The last entry that the gap lacks.
        gap: Slot,
    },
    /// Add another replica's blocks to the end of the feed. The next `Publish` makes them durable.
    ExtendFeed {
        /// What `ReadFeedAfter` gave there.
        blocks: Bytes,
        /// The last entry that is wanted.
        through: Slot,
    },
    /// Read the blocks with which another replica can extend its feed.
    ReadFeedAfter {
        /// Comes back with the result.
        reader: u64,
        /// The last entry that it has.
        after: Slot,
    },
    /// Read the next piece of a block that is too long for one message.
    ReadFeedOn {
        /// Comes back with the result.
        reader: u64,
        /// The slot that the block follows.
        after: Slot,
        /// How much of it the other replica has.
        offset: u64,
    },
    /// Keep the published checkpoint and its log, from which a gap in the feed can be made again once another has replaced them.
    KeepForRemake {
        /// The log's last entry that is known to be committed.
        committed: Slot,
        /// The last entry of the other checkpoint.
        through: Slot,
        /// What the entries may take.
        allowance: Allowance,
    },
    /// Add committed entries to what was kept, or without any, fill what it can of the gap.
    Remake {
        /// Those that follow what some state has.
        entries: Vec<Entry>,
        /// What they may take.
        allowance: Allowance,
    },
    /// Let the feed drop its entries up to this slot, which the archiver has confirmed. One runs at a time.
    NoteArchived(Slot),
    /// Say which entries the feed has. It needs no recovered folder.
    ListFeed {
        /// Comes back with the result.
        reader: u64,
        /// The newest configuration's. Blocks that lie past those cuts are set aside first.
        ended: Vec<Ended>,
    },
}

/// Which threads run a job, so that a sync of the log never waits for a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// The appends of one [lane](crate::Log::LANES), one at a time.
    Log(usize),
    /// All else, in parallel and in any order.
    Bulk,
}

impl Job {
    /// Whether no other job may be in flight with it.
    pub fn runs_alone(&self) -> bool {
        matches!(
            self,
            Self::Recover | Self::Clear { .. } | Self::Install { .. } | Self::Erase | Self::SetAside { .. }
        )
    }

    /// Where it should run.
    pub fn queue(&self) -> Queue {
        if let Self::Append(batch) = self { Queue::Log(batch.lane()) } else { Queue::Bulk }
    }
}

/// The result of a [`Job`].
#[derive(Debug)]
pub enum Done {
    /// Of `Append`.
    Synced(Synced),
    /// Of `StampLog`.
    LogStamped,
    /// Of `Recover` and `Install`.
    Recovered(Recovery),
    /// Of `Clear`.
    Cleared {
        /// The parts to keep that are there and intact.
        present: Vec<PartId>,
    },
    /// Of `Probe`.
    Probed,
    /// Of `Erase`.
    Erased,
    /// Of `SetAside`.
    SetAside,
    /// Of `StorePart`.
    PartStored {
        /// The part.
        id: PartId,
        /// False if the bytes were not that part's. Then nothing was stored.
        intact: bool,
    },
    /// Of `WritePart`.
    PartWritten {
        /// The ledger's name for the part.
        key: PartKey,
        /// Its file.
        id: PartId,
    },
    /// Of `WritePage`, unless that ends as `WritePart` does.
    PageRests {
        /// The ledger's name for the part.
        key: PartKey,
        /// Its file.
        id: PartId,
        /// From where the log must be kept for that file's sake.
        from: LogPosition,
        /// How much was written.
        bytes: u64,
    },
    /// Of `MakeWhole`.
    MadeWhole {
        /// The part.
        id: PartId,
        /// False if it could not be read.
        intact: bool,
    },
    /// Of `Publish`.
    Published,
    /// Of `Remove`.
    Removed,
    /// Of `ReadPart`.
    PartRead {
        /// As in the job.
        reader: u64,
        /// The part.
        id: PartId,
        /// `None` if it is missing or corrupt.
        bytes: Option<Bytes>,
    },
    /// Of `ReadLog` and `ReadBacklog`.
    LogRead {
        /// As in the job.
        reader: u64,
        /// `None` if they were overwritten or are corrupt.
        entries: Option<Vec<Entry>>,
    },
    /// Of `WriteBacklog`. `None` if there is no space, the write failed, or the entries were overwritten or are corrupt.
    BacklogWritten(Option<BacklogFile>),
    /// Of `RemoveBacklog`.
    BacklogRemoved,
    /// Of `MeasureSpace`.
    SpaceMeasured {
        /// None at all, if the disk cannot say.
        free_bytes: u64,
    },
    /// Of `SaveEntries`.
    EntriesSaved(Saving),
    /// Of `ReadSaved`.
    SavedRead {
        /// As in the job.
        reader: u64,
        /// `None` if the file is missing or corrupt.
        entries: Option<Vec<Entry>>,
    },
    /// Of `RemoveSaved`.
    SavedRemoved,
    /// Of `AppendFeed` or `BeginFeedAfter`.
    FeedAppended,
    /// Of `RepairFeed`.
    FeedRepaired(FeedRepair),
    /// Of `ScrubFeed`.
    FeedScrubbed(Scrubbed),
    /// Of `ExtendFeed`.
    FeedExtended {
        /// The last entry that the feed now has.
        end: Slot,
        /// Where its newest gap ends.
        whole_after: Slot,
    },
    /// Of `KeepForRemake`.
    KeptForRemake {
        /// If not, nothing is kept.
        had_room: bool,
    },
    /// Of `Remake`.
    Remade {
        /// What is left to do, for each state that is kept.
        left: Vec<Remake>,
        /// If not, the entries were not added.
        had_room: bool,
    },
    /// Of `NoteArchived`.
    ArchivedNoted {
        /// The size of the files that the feed must still keep.
        unconfirmed_bytes: u64,
    },
    /// Of `ListFeed`.
    FeedListed {
        /// As in the job.
        reader: u64,
        /// What the files have.
        ranges: Ranges,
    },
    /// Of `ReadFeed`, `ReadFeedAfter` and `ReadFeedOn`.
    FeedRead {
        /// As in the job.
        reader: u64,
        /// `None` if this replica lacks them too.
        blocks: Option<Bytes>,
    },
    /// Of `ScrubLog`.
    LogScrubbed {
        /// Whether recovery could read that range.
        intact: bool,
    },
    /// Of `MendLog`.
    LogMended {
        /// Whether recovery could now read all that the log keeps. If not, entries are damaged.
        intact: bool,
    },
    /// Of `ScrubManifest`.
    ManifestScrubbed {
        /// Whether recovery could read it.
        intact: bool,
    },
}
