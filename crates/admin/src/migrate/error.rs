//! Why a cluster cannot be migrated, and what to do about it.

use std::io;
use std::path::PathBuf;

use arbiter::ArbiterError;
use ledger::{Misfit, OutOfMemory};
use storage::StoreError;

/// Why a migration has not ended. Whichever it is, it can be run again.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its fields are")]
pub enum MigrateError {
    #[error("the cluster is running, as a process has locked {}; stop every process and `clockwork dev` first", .0.display())]
    Running(PathBuf),
    #[error("cannot read {} ({}); check the disk and the folder's permissions", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    #[error(transparent)]
    Unsettled(#[from] legacy::Refusal),
    #[error("the cluster was made with {key} = {value}, and its file says otherwise; put that back")]
    OtherSetting { key: &'static str, value: u64 },
    #[error(
        "{name} has a place in shard {shard}, and the cluster file does not have it; use the file that the nodes had"
    )]
    UnknownHolder { name: String, shard: u16 },
    #[error(
        "{name} has a place in shard {shard}, and its folder {} is missing; put that back, or if its machine is gone, make an \
         empty folder there for its successor",
        folder.display()
    )]
    MissingHolder { name: String, shard: u16, folder: PathBuf },
    #[error(
        "{} has the old format, and its shard has been migrated without it; if the old program has not served from it since, \
         empty it, and it will be filled from the other replicas",
        .0.display()
    )]
    LeftBehind(PathBuf),
    #[error("{} is not empty, and a voter of the migrated cluster must begin on an empty folder; move it away", .0.display())]
    UsedVoter(PathBuf),
    #[error(
        "an earlier run has converted accounts without that --currency, which cannot be taken back; run this again without the \
         option to finish as that run began, and use `clockwork control currency` afterward"
    )]
    OtherCurrency,
    #[error("cannot convert shard {0}: {1}")]
    Misfit(u16, Misfit),
    #[error("{0}; check that disk, and run this again")]
    NotReadBack(String),
    #[error(transparent)]
    OutOfMemory(#[from] OutOfMemory),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Voters(#[from] ArbiterError),
}
