//! What can go wrong, and what to do about it.

use std::path::PathBuf;

use config::Size;
use ledger::{Misfit, OutOfMemory};
use place::PlaceError;
use storage::StoreError;
use tls::{Identity, TrustError};
use types::{ClusterId, RulesVersion, ShardId, Slot};

/// Why a backup could not be taken, verified or restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The folder or the bucket could not be used.
    #[error(transparent)]
    Place(PlaceError),
    /// The place confirmed a write, and then did not have those bytes.
    #[error("{0} did not read back as it was written")]
    NotKept(String),
    /// The requests of this slot do not have the results that the log records (Rule 4).
    #[error(
        "the replay differs: shard {} decides the requests of slot {} otherwise than they were answered; use another backup, or \
         follow \"A replay differs\" in the runbook", .0.0, .1
    )]
    ReplayDiffers(ShardId, types::Slot),
    /// Backups are never mixed or overwritten.
    #[error("{0} is not empty; give each backup a new folder or prefix")]
    NotEmpty(String),
    /// The certificate cannot be used.
    #[error("{0}; `clockwork certificate issue backup --role backup` makes a certificate for backups")]
    Certificate(#[from] TrustError),
    /// The certificate has another role.
    #[error("{0} may not copy the ledger; use a certificate with the role `backup`")]
    WrongRole(Identity),
    /// The cluster file is not that of the running cluster, which has so many shards.
    #[error(
        "the cluster has {0} shards, and the cluster file says otherwise; use the file that the nodes have"
    )]
    OtherShards(u16),
    /// No node takes requests.
    #[error("a backup needs a cluster that is serving: {0}")]
    NotServing(#[from] client::Error),
    /// A shard did not answer, for this reason.
    #[error("shard {} cannot be backed up ({}); see `clockwork status`, and try again, perhaps with more --wait-seconds", .0.0, .1)]
    ShardDown(ShardId, String),
    /// The copy kept losing the race with the shard's log.
    #[error("shard {} changes faster than it is copied; raise --rate, or use a faster place", .0.0)]
    TooSlow(ShardId),
    /// A replica's log does not go on from what was fetched.
    #[error("shard {}'s log changed after slot {}, as it does if a loss is accepted; try again", .0.0, .1)]
    Forked(ShardId, Slot),
    /// There is no manifest.
    #[error("{0} has no manifest, so it is no backup, or one that never finished")]
    Unfinished(String),
    /// The manifest is of another release.
    #[error("the backup has format {0}, which this release cannot read; use the release that took it")]
    OtherFormat(u32),
    /// This program does not speak the cluster's version.
    #[error(transparent)]
    WrongRelease(#[from] types::WrongRelease),
    /// Its log is of a later release.
    #[error(
        "the backup has a log under version {0} of the ledger's rules, which this release does not know; use the release that took it"
    )]
    OtherRules(RulesVersion),
    /// Something is missing, or is not what it was.
    #[error("the backup is damaged: {0}; use another")]
    Damaged(String),
    /// The same for the file of this name.
    #[error("the backup is damaged: {0} {1}; use another")]
    BadFile(String, &'static str),
    /// A continuous backup does not have the moment that was asked for.
    #[error("the backup cannot restore that moment, as {why}")]
    Unrestorable {
        /// The cause, and what to do.
        why: String,
        /// The latest moment before it that it has.
        possible: Option<Slot>,
    },
    /// Its follower has not finished a base of every shard.
    #[error("{0} has no moment yet, as its follower has not copied every shard; use another backup")]
    NoMoment(String),
    /// The wall clocks went back across this time. They passed it after each of these slots.
    #[error(
        "the cluster's clocks went back across {}, and passed it after {}; choose a slot with --at-slot",
        .0, Vec::from_iter(.1.iter().map(|it| format!("slot {it}"))).join(" and after ")
    )]
    AmbiguousTime(String, Vec<Slot>),
    /// An ordinary backup has one moment, in this slot.
    #[error("{0} is no continuous backup, and has only slot {1}")]
    NotContinuous(String, Slot),
    /// The place has the continuous backup of this cluster.
    #[error("{0} has the backup of another cluster, {1}; give each cluster a new folder or prefix")]
    OtherCluster(String, ClusterId),
    /// A follower has started later than this one.
    #[error("another follower has taken over {0}; give each follower a place of its own")]
    Replaced(String),
    /// The follower's path leads to another backup than the one that it has been writing.
    #[error("another folder has been moved or mounted to {0}; start the follower again to go on in that one")]
    Exchanged(String),
    /// The archive could not be filled.
    #[error(transparent)]
    Archive(#[from] archive::ArchiveError),
    /// This machine lacks the memory for one old shard.
    #[error("shard {} of the backup takes over {} of memory; use a machine with more", .0.0, .1)]
    TooLittleMemory(ShardId, Size),
    /// This machine might lack the memory to decode it.
    #[error("the backup's manifest has over {0}; unless it is damaged, use a machine with more memory")]
    LongManifest(Size),
    /// The address space for a budget was refused.
    #[error(transparent)]
    OutOfMemory(#[from] OutOfMemory),
    /// The new cluster's budgets are too small.
    #[error("cannot make the new shard {}: {}", .0.0, .1)]
    Misfit(ShardId, Misfit),
    /// The old cluster's nodes could mix with the new one's.
    #[error(
        "the backup is of this very cluster, {0}; restore into a new one, from `clockwork init --no-configuration`"
    )]
    SameCluster(ClusterId),
    /// A data folder already contains a shard.
    #[error("{0} already holds a shard, and was left as it is; restore only into a new cluster")]
    Occupied(PathBuf),
    /// A data folder could not be written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// What was written to a data folder did not load again.
    #[error("{0} does not read back as it was written; check that disk, empty the folder and try again")]
    NotReadBack(PathBuf),
}

impl BackupError {
    pub(crate) fn missing(name: &str) -> Self {
        Self::BadFile(name.into(), "is missing")
    }

    pub(crate) fn altered(name: &str) -> Self {
        Self::BadFile(name.into(), "has been altered")
    }

    /// The file that is missing or damaged, if that is the trouble.
    pub(crate) fn file(&self) -> Option<&str> {
        if let Self::BadFile(name, _) = self { Some(name) } else { None }
    }

    /// What is wrong with that file, for a caller that has better advice than to use another backup.
    pub(crate) fn of_file(&self) -> String {
        if let Self::BadFile(name, what) = self { format!("{name} {what}") } else { self.to_string() }
    }

    /// Whether it is the place's, and may be gone at the next try.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(self, Self::Place(_) | Self::NotKept(_))
    }

    /// The moment that it offers instead, if any.
    pub(crate) fn possible(&self) -> Option<Slot> {
        if let Self::Unrestorable { possible, .. } = self { *possible } else { None }
    }
}

impl From<PlaceError> for BackupError {
    fn from(error: PlaceError) -> Self {
        match error.unreadable_file() {
            Some(name) => Self::BadFile(name.into(), "cannot be read from its disk"),
            None => Self::Place(error),
        }
    }
}

impl From<legacy::Damage> for BackupError {
    fn from(legacy::Damage(what): legacy::Damage) -> Self {
        Self::Damaged(what)
    }
}
