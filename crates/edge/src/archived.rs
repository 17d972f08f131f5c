//! The archive, for tasks that must neither block nor wait for long.

use std::sync::Arc;
use std::time::Duration;

use archive::{Archive, ArchiveError};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use types::Outcome;

use crate::complaint::Complaint;
use crate::share::Share;

/// Lookups that run at once. Others wait their turn.
pub(crate) const MAX_LOOKUPS: usize = 32;
/// A bucket that does not answer is retried for minutes, which no caller would wait for.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Why a lookup gave no result. Each reason but damage and ambiguity may pass.
#[derive(Debug, thiserror::Error)]
pub enum Unanswered {
    #[error("the archive took over {LOOKUP_TIMEOUT:?}")]
    Slow,
    /// The cause names files and hosts, so only the log has it.
    #[error("the archive cannot be read; the edge's log says why")]
    Unreadable,
    #[error("a file of the archive is missing or damaged; the edge's log names it")]
    Damaged,
    #[error("the account's shard does not answer, so the archive may have changes that it has given up")]
    Unconfirmed,
    #[error("the archive is not known to have the history of the account's shard; see that an archiver runs")]
    OtherHistory,
    #[error("{}", ArchiveError::Ambiguous)]
    Ambiguous,
}

impl Unanswered {
    /// The refusal that a caller gets.
    pub fn outcome(&self) -> Outcome {
        if let Self::Damaged = self { Outcome::ARCHIVE_DAMAGED } else { Outcome::ARCHIVE_BEHIND }
    }
}

/// What all of an edge's connections share.
#[derive(Debug)]
pub struct Archived {
    archive: Archive,
    lookups: Arc<Semaphore>,
    complaint: Complaint,
}

impl Archived {
    pub fn new(archive: Archive) -> Self {
        Self {
            archive: archive.with_patience(LOOKUP_TIMEOUT),
            lookups: Arc::new(Semaphore::new(MAX_LOOKUPS)),
            complaint: Complaint::default(),
        }
    }

    /// Runs `lookup` on a thread that may block.
    pub async fn look<T: Send + 'static>(
        self: &Arc<Self>,
        share: &Share,
        lookup: impl FnOnce(&Archive) -> Result<T, ArchiveError> + Send + 'static,
    ) -> Result<T, Unanswered> {
        let run = async {
            let acquire =
                async |it: &Arc<Semaphore>| Arc::clone(it).acquire_owned().await.expect("it is never closed");
            let permit = (acquire(&share.lookups).await, acquire(&self.lookups).await);
            let this = Arc::clone(self);
            // The permit stays with the thread, which goes on if its caller gives up.
            spawn_blocking(move || (lookup(&this.archive), permit).0).await
        };
        match timeout(LOOKUP_TIMEOUT, run).await {
            Ok(Ok(Ok(found))) => Ok(found),
            Ok(Ok(Err(ArchiveError::Ambiguous))) => Err(Unanswered::Ambiguous),
            Ok(Ok(Err(error))) => {
                if self.complaint.is_due() {
                    tracing::warn!("lookups and late requests are refused: {error}");
                }
                Err(if error.is_lasting() { Unanswered::Damaged } else { Unanswered::Unreadable })
            }
            Ok(Err(_)) | Err(_) => Err(Unanswered::Slow),
        }
    }
}
