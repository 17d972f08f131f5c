//! What can go wrong, and what to do about it.

use std::fmt::Display;

use client::feed::FeedError;
use place::PlaceError;
use types::{ClusterId, ShardId, Slot};

/// Why the archive could not be written or read.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The folder or the bucket could not be used.
    #[error(transparent)]
    Place(PlaceError),
    /// The feed cannot be read on.
    #[error(transparent)]
    Feed(#[from] FeedError),
    /// It has no manifest.
    #[error("there is no archive at {0}; `clockwork archive --to {0}` writes one")]
    Absent(String),
    /// It has no manifest, but has files that one must have listed.
    #[error(
        "{0} has an archive's files but no manifest; put the folder _commits back, or archive to a new place"
    )]
    NoManifest(String),
    /// Going on from it would publish changes twice.
    #[error(
        "the manifest is older than {0}; put a later one back, or move that file and all later ones elsewhere, and they \
         are written again from the feed"
    )]
    OldManifest(String),
    /// The manifest is of another release.
    #[error("the archive has format {0}, which this release cannot read; use the release that wrote it")]
    OtherFormat(u32),
    /// It was written for another cluster.
    #[error(
        "this is the archive of cluster {0}; use another place, or, if this cluster was restored from a backup of that \
         one, run `clockwork archive --after-restore` once"
    )]
    OtherCluster(ClusterId),
    /// It is this cluster's, but of a time when that had other shards.
    #[error(
        "the archive has {0} shards, and the cluster file has another number; use the cluster's own file"
    )]
    OtherShards(usize),
    /// Nothing says where the old cluster's history and the new one's part.
    #[error(
        "this cluster's feed does not begin with a restore of any cluster whose history the archive has; archive to a new place"
    )]
    NotRestored,
    /// The archive has fallen behind what the nodes keep.
    #[error(
        "the archive of shard {shard} ends at slot {complete}, and its feed now reaches back only to slot {oldest}; raise feed_bytes, and \
         run `clockwork archive --accept-gap` at once to go on without the changes in between"
    )]
    Behind {
        /// Of which shard.
        shard: u16,
        /// The last slot that it has.
        complete: Slot,
        /// The first that it could get.
        oldest: Slot,
    },
    /// The writer was away for so many epochs that nobody can tell whether the shard has accepted a loss, or where.
    #[error(
        "shard {} cannot confirm that it still has what the archive has read; run `clockwork archive --accept-gap` to go on, \
         and late requests from before now are refused",
        .0.0
    )]
    OtherHistory(ShardId),
    /// It may have changes that the shard has given up.
    #[error("the archive is not known to have the history that shard {} has now; see that the archiver runs", .0.0)]
    Unconfirmed(ShardId),
    /// A command has left a [notice](crate::Notice) under this name.
    #[error(
        "the cluster may have given up changes that the archive has, as its file {0} says; see that the archiver runs, with \
         --after-restore once after a restore; if that restore was called off, remove the file"
    )]
    Noticed(String),
    /// A loss was announced, and no writer has asked the old cluster what became of that.
    #[error(
        "the old cluster may have given up changes that the archive has, and nothing says whether its backup has them; add \
         --backup with that backup's place; if even that cannot tell, --accept-gap keeps them, and late requests from before now \
         are refused"
    )]
    UnknownLoss,
    /// The nodes keep the feed for the archive, and yet a new one cannot have its start.
    #[error(
        "this archive is new, but the feed reaches back only to slot {0}; if an earlier archive has what came before, mount it or \
         put that back; otherwise run `clockwork archive --accept-gap` once"
    )]
    StartIsGone(Slot),
    /// The place is empty, although the nodes know of an archive.
    #[error(
        "this archive is new, but the nodes know of one that reaches slot {0}; mount that, or put it back; if it is lost for good, \
         run `clockwork archive --accept-gap` once"
    )]
    NotTheFirst(Slot),
    /// The writer has yet to learn the ledger's time, at its first start or after a gap or a restore.
    #[error("the archive has only just been started; try again")]
    Starting,
    /// Another writer has committed first, or has taken this one's work over. Writers begin again by themselves.
    #[error("another archiver has changed the archive meanwhile; try again")]
    Overtaken,
    /// Changes that have yet to come would expire.
    #[error("the archive is complete only up to {0}; give --before no later time")]
    BeyondTheEnd(String),
    /// The manifest lists a file that is not there.
    #[error("the archive's file {0} is missing; put it back")]
    Missing(String),
    /// The file is sound, but is not the one that the manifest lists under its name.
    #[error("the archive's file {0} is not the one that its manifest lists; put the right one back")]
    Replaced(String),
    /// A file is not what was written.
    #[error("the archive's file {0} is damaged ({1}); put a sound copy back")]
    Damaged(String, String),
    /// A lookup would have to keep more changes in memory than any request has.
    #[error(
        "the archive has too many changes of this account and request to look at; see whether somebody has forged them"
    )]
    TooMany,
    /// An ID alone does not say which request is meant.
    #[error("too many accounts have a request with this ID to show them all; name the account")]
    Ambiguous,
    /// It has not come as far as its reader needs.
    #[error("the archive has only reached {0}; see that an archiver runs, and try again")]
    NotYet(String),
    /// The answer that a reader has named may be that of a transfer.
    #[error("the archive does not have the end of a transfer from that slot yet; try again")]
    InTransit,
    /// A search has outlasted its [patience](crate::Archive::with_patience).
    #[error("a search of the archive took too long; put its files where the edge can read them faster")]
    TooSlow,
    /// The writer would have to keep more changes in memory than it ever puts in a file.
    #[error(
        "the archive's file {0} has too many changes to read at once; give --file-records as it was when that was written, \
         or put a sound copy back"
    )]
    TooLong(String),
    /// It was told to stop before it had all that it was asked for.
    #[error("stopped before the end; the same command resumes it")]
    Stopped,
}

/// A sector that cannot be read is damage like a wrong bit, and is mended in the same way.
impl From<PlaceError> for ArchiveError {
    fn from(error: PlaceError) -> Self {
        match error {
            PlaceError::Unreadable { name, cause, .. } => damaged(&name)(cause),
            error => Self::Place(error),
        }
    }
}

impl ArchiveError {
    /// Whether a person must put a file back, so that trying again is of no use.
    pub fn is_lasting(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Replaced(_) | Self::Damaged(..) | Self::NoManifest(_))
    }

    /// The file that is missing or damaged, if that is the trouble.
    pub(crate) fn file(&self) -> Option<&String> {
        match self {
            Self::Missing(name) | Self::Replaced(name) | Self::Damaged(name, _) => Some(name),
            _ => None,
        }
    }
}

pub(crate) fn damaged<E: Display>(name: &str) -> impl Fn(E) -> ArchiveError {
    move |cause| ArchiveError::Damaged(name.into(), cause.to_string())
}
