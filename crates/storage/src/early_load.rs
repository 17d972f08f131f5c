//! Loads a checkpoint while it is being copied, so that the copy is followed by no wait for the ledger.
//!
//! A joiner fetches the parts in the image's order, and each goes to the loader as well as to the disk. That is only a head
//! start: recovery takes it over if the manifest names this very checkpoint, and reads whatever is left from the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use types::Configuration;

use crate::error::{ReadError, survive};
use crate::folder::Folder;
use crate::parts::Parts;
use crate::recovery::{LedgerTerms, Loading};
use crate::{Checkpoint, Disk, PartId, StoreError};

/// How much may wait in memory for an earlier part. Any more is read back from the disk in its turn.
const MOST_WAITING_BYTES: usize = 64 << 20;

/// One attempt to copy a checkpoint.
#[derive(Debug)]
pub struct CopyAttempt {
    /// What is copied.
    pub checkpoint: Arc<Checkpoint>,
    /// Any of the shard's, for the key that its ledger hashes with.
    pub configuration: Configuration,
    /// The parts that the disk had beforehand.
    pub present: Vec<PartId>,
}

pub(crate) struct EarlyLoad {
    attempt: Arc<CopyAttempt>,
    /// `None` once a part has failed to load. Recovery then finds that again, and reports it.
    loading: Option<Loading>,
    stored: BTreeSet<PartId>,
    waiting: BTreeMap<PartId, Bytes>,
}

impl EarlyLoad {
    pub fn begin(terms: &LedgerTerms, attempt: Arc<CopyAttempt>) -> Result<Self, StoreError> {
        let loading = survive(Loading::new(terms, &attempt.configuration, &attempt.checkpoint))?.ok();
        let stored = attempt.present.iter().copied().collect();
        Ok(Self { attempt, loading, stored, waiting: BTreeMap::new() })
    }

    pub fn is_of(&self, attempt: &Arc<CopyAttempt>) -> bool {
        Arc::ptr_eq(&self.attempt, attempt)
    }

    /// Takes a part that has been checked and stored, and loads all that can now be loaded.
    pub fn add<D: Disk>(
        &mut self,
        (folder, parts): (&Folder<D>, &Parts),
        id: PartId,
        bytes: Bytes,
    ) -> Result<(), StoreError> {
        self.stored.insert(id);
        self.waiting.insert(id, bytes);
        if survive(self.advance(folder, parts))?.is_err() {
            self.loading = None;
        }
        if self.loading.is_none() || self.waiting.values().map(Bytes::len).sum::<usize>() > MOST_WAITING_BYTES
        {
            self.waiting.remove(&id);
        }
        Ok(())
    }

    fn advance<D: Disk>(&mut self, folder: &Folder<D>, parts: &Parts) -> Result<(), ReadError> {
        let (Some(loading), checkpoint) = (&mut self.loading, &self.attempt.checkpoint) else {
            return Ok(());
        };
        loop {
            let left = loading.left_of(checkpoint);
            let is_only_on_disk = |id: &&PartId| self.stored.contains(id) && !self.waiting.contains_key(id);
            let on_disk = left.iter().take_while(is_only_on_disk).count();
            loading.read(folder, (parts, None), checkpoint, on_disk)?;
            let Some(bytes) = left.get(on_disk).and_then(|id| self.waiting.remove(id)) else { return Ok(()) };
            loading.add(checkpoint, &bytes)?;
        }
    }

    /// The head start, if it is one for this `checkpoint` under this `configuration`.
    pub fn for_recovery_of(self, configuration: &Configuration, checkpoint: &Checkpoint) -> Option<Loading> {
        let terms = |it: &Configuration| (it.first_ancestor(), it.hash_key);
        let is_same = *self.attempt.checkpoint == *checkpoint
            && terms(&self.attempt.configuration) == terms(configuration);
        self.loading.filter(|_| is_same)
    }
}
