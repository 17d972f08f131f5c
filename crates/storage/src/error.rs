//! What stops the process, and what is only damage.

use std::io;

use rustix::io::Errno;
use types::{RulesVersion, WrongRelease};

use crate::{FORMAT, Identity};

/// The format that `clockwork migrate` converts.
const FORMAT_TO_MIGRATE: u32 = 13;

/// What the process lacks or has asked for wrongly, and what is wrong with the mount. Damage makes a node give up its folder, so these
/// must not pass for it.
const NO_DAMAGE: &[Errno] = &[
    Errno::ACCESS,
    Errno::PERM,
    Errno::ROFS,
    Errno::NOKEY,
    Errno::KEYEXPIRED,
    Errno::KEYREVOKED,
    Errno::KEYREJECTED,
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
    Errno::NOBUFS,
    Errno::NOSPC,
    Errno::DQUOT,
    Errno::AGAIN,
    Errno::BUSY,
    Errno::INVAL,
    Errno::BADF,
    Errno::FAULT,
    Errno::OPNOTSUPP,
    Errno::NOTDIR,
    Errno::ISDIR,
    Errno::LOOP,
    Errno::NAMETOOLONG,
    Errno::STALE,
    Errno::NOTCONN,
    Errno::CONNABORTED,
    Errno::CONNREFUSED,
    Errno::CONNRESET,
    Errno::HOSTDOWN,
    Errno::HOSTUNREACH,
    Errno::NETDOWN,
    Errno::NETRESET,
    Errno::NETUNREACH,
    Errno::SHUTDOWN,
    Errno::NODEV,
    Errno::NXIO,
    Errno::NOLINK,
    Errno::TIMEDOUT,
];

/// A failure after which the process must stop (Rule 11).
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its fields are")]
pub enum StoreError {
    /// Another job has reported the cause.
    #[error("an earlier write to the feed has failed")]
    FailedBefore,
    #[error("another process is using the data folder {folder}; stop it, or give this node its own folder")]
    Locked { folder: String },
    #[error(
        "the data folder {folder} belongs to {found}, but this is {expected}; correct data_dir in the \
         cluster file, or move that folder away"
    )]
    Foreign { folder: String, found: Identity, expected: Identity },
    #[error(
        "the data folder {folder} has format {found}, but this program knows only format {FORMAT}; run the \
         version that wrote it, or take a backup with that version and restore it with this one"
    )]
    UnknownFormat { folder: String, found: u32 },
    #[error(
        "the data folder {folder} has format {FORMAT_TO_MIGRATE}, but this program knows only format {FORMAT}; stop the whole \
         cluster and run `clockwork migrate`, or empty this folder if the cluster has been migrated without it"
    )]
    NotMigrated { folder: String },
    #[error(
        "the data folder {folder} has a log under version {found} of the ledger's rules, but this program knows only version {}; \
         run the release that wrote it",
        RulesVersion::CURRENT
    )]
    UnknownRules { folder: String, found: RulesVersion },
    #[error("the data folder {folder} shows that {why}")]
    WrongRelease { folder: String, why: WrongRelease },
    #[error("the data folder {folder} was written under other settings than the cluster file's; {found}")]
    OtherSettings { folder: String, found: String },
    #[error(
        "the disk is full, writing {path}; free some space or move the data folder to a larger disk, then \
         start the node again"
    )]
    Full { path: String },
    #[error(
        "the disk failed to sync {path} ({cause}), so nothing written since the last sync can be trusted; \
         check or replace the disk, then start the node again and it will repair itself from another replica"
    )]
    SyncFailed { path: String, cause: io::Error },
    #[error("cannot {action} {path} ({cause}); check the disk and the folder's permissions, then try again")]
    Io { action: &'static str, path: String, cause: io::Error },
    #[error(transparent)]
    OutOfMemory(#[from] ledger::OutOfMemory),
}

impl StoreError {
    pub(crate) fn of_format(folder: String, found: u32) -> Self {
        if found == FORMAT_TO_MIGRATE {
            Self::NotMigrated { folder }
        } else {
            Self::UnknownFormat { folder, found }
        }
    }

    pub(crate) fn of(action: &'static str, path: String, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full { path },
            _ if action == "sync" => Self::SyncFailed { path, cause },
            _ => Self::Io { action, path, cause },
        }
    }
}

/// Why something could not be read.
#[derive(Debug)]
pub(crate) enum ReadError {
    /// The data is gone or wrong, as the text says. Another replica has it.
    Damage(String),
    Fatal(StoreError),
}

impl ReadError {
    /// Devices and file systems report lost data by many numbers, so every number is damage but those that are known to say
    /// nothing of the data.
    pub fn of(path: String, cause: io::Error) -> Self {
        let is_bad_media = Errno::from_io_error(&cause).is_some_and(|it| !NO_DAMAGE.contains(&it));
        match cause.kind() {
            io::ErrorKind::NotFound => Self::Damage(format!("{path} is missing")),
            io::ErrorKind::UnexpectedEof => Self::Damage(format!("{path} is cut short")),
            _ if is_bad_media => Self::Damage(format!("{path} is unreadable ({cause})")),
            _ => Self::Fatal(StoreError::of("read", path, cause)),
        }
    }
}

impl From<StoreError> for ReadError {
    fn from(error: StoreError) -> Self {
        Self::Fatal(error)
    }
}

/// Separates damage, which becomes the inner error, from what is fatal.
pub(crate) fn survive<T>(result: Result<T, ReadError>) -> Result<Result<T, String>, StoreError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(ReadError::Damage(reason)) => Ok(Err(reason)),
        Err(ReadError::Fatal(error)) => Err(error),
    }
}
