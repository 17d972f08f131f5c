//! Reads a data folder offline. It changes nothing, takes no lock and needs no cluster file.
//!
//! The log is checked by the very code that recovers it. A folder whose node is running can be read too, but
//! may then seem damaged when it is not.

use std::path::Path;

use ledger::{Ledger, Memory};
use serde::Serialize;
use types::{Configuration, Decided, Digest, Entry, Epoch, Point, Slot};

use crate::error::{ReadError, survive};
use crate::folder::{Folder, ROOT};
use crate::log::{LogFile, Stored};
use crate::manifest::{Manifest, Published};
use crate::parts::Parts;
use crate::recovery::LedgerTerms;
use crate::{Disk, FileDisk, Identity, LogPosition, StoreError, recovery};

/// What a data folder contains.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whose it is. `None` if nothing in it says so.
    pub identity: Option<Identity>,
    /// `None` if the folder is blank, or its manifest is damaged.
    pub checkpoint: Option<CheckpointReport>,
    /// The log behind the checkpoint, as far as it could be read.
    pub log: LogReport,
    /// Each thing that is wrong. Any one would make the node copy the shard afresh.
    pub damage: Vec<String>,
}

/// The published checkpoint.
#[derive(Clone, Debug, Serialize)]
pub struct CheckpointReport {
    /// Its slot, and the log's digest there.
    pub applied: Point,
    /// That slot's epoch.
    pub applied_epoch: Epoch,
    /// The digest of the ledger's state.
    pub state_digest: Digest,
    /// How many parts it has.
    pub parts: usize,
    /// Their length.
    pub bytes: u64,
    /// Whether every part was read and found intact. `None` if they were not read.
    pub verified: Option<bool>,
    /// The newest configuration when it was published.
    pub configuration: Configuration,
    /// The epoch in which the folder was installed.
    pub born_in: Epoch,
}

/// The log from the checkpoint on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LogReport {
    /// The size of the ring.
    pub capacity: u64,
    /// Where replay starts.
    pub replay_from: LogPosition,
    /// How much lies after that, in whole batches.
    pub bytes: u64,
    /// How many live entries follow the checkpoint.
    pub entries: u64,
    /// The last entry known to be committed, or else the checkpoint's point.
    pub committed: Point,
    /// The last live entry, or else the checkpoint's point.
    pub end: Point,
    /// Whether a last batch was cut off before its sync. That is harmless.
    pub has_torn_tail: bool,
    /// Everything but entries, in the order written.
    pub events: Vec<Event>,
    /// Those whose place no record in a committed entry has taken.
    #[serde(skip)]
    pub pledges: Vec<Decided>,
}

/// Something that the log tells besides entries.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Event {
    /// The entries after this point were voided.
    Trim(Point),
    /// The node learned of this epoch.
    Configuration(Configuration),
    /// The node sealed this epoch.
    Seal(Epoch),
}

/// Whether to read the checkpoint's parts, which may take a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verify {
    /// Check only the manifest and the log.
    LogOnly,
    /// Check every part too.
    Everything,
}

/// What the log knows of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Standing {
    /// It is part of the order for good.
    Committed,
    /// It may be committed, or may yet be cut.
    Unconfirmed,
}

/// Reads the folder at `path`. `visit` gets each live entry after the checkpoint, in order.
pub fn folder(
    path: &Path,
    verify: Verify,
    visit: impl FnMut(&Entry, Standing),
) -> Result<Report, StoreError> {
    disk(FileDisk::read_only(path), verify, visit)
}

/// Loads the checkpoint of the folder at `path`, or says why there is none to load.
pub fn ledger(path: &Path) -> Result<Result<Ledger, String>, StoreError> {
    let folder = Folder::new(FileDisk::read_only(path));
    survive(Manifest::read(&folder).and_then(|manifest| {
        let Some(Manifest { identity, published: Some(published) }) = manifest else {
            return Err(ReadError::Damage("it is blank".into()));
        };
        let terms = LedgerTerms {
            shard: identity.shard,
            settings: published.configuration.settings,
            memory: Memory::default(),
        };
        let log = survive(LogFile::open(&folder, published.ring))?.ok();
        recovery::load(
            &folder,
            (&Parts::default(), log.as_ref()),
            &terms,
            &published.configuration,
            &published.checkpoint,
        )
        .map(|(ledger, _)| ledger)
    }))
}

/// Like [`folder`], on any disk.
pub fn disk<D: Disk>(
    disk: D,
    verify: Verify,
    visit: impl FnMut(&Entry, Standing),
) -> Result<Report, StoreError> {
    let folder = Folder::new(disk);
    // A wrong path is an error, not a blank folder.
    folder.list(ROOT)?;
    let mut report = Report { identity: Identity::read(&folder)?, ..Report::default() };
    match survive(Manifest::read(&folder))? {
        Ok(Some(Manifest { identity, published })) => {
            report.identity = Some(identity);
            if let Some(published) = published {
                report.add_checkpoint(&folder, &published, verify)?;
                report.add_log(&folder, &published, visit)?;
            }
        }
        Ok(None) => {}
        Err(reason) => report.damage.push(reason),
    }
    Ok(report)
}

impl Report {
    fn add_checkpoint<D: Disk>(
        &mut self,
        folder: &Folder<D>,
        published: &Published,
        verify: Verify,
    ) -> Result<(), StoreError> {
        let checkpoint = &published.checkpoint;
        if verify == Verify::Everything {
            let log = survive(LogFile::open(folder, published.ring))?.ok();
            Parts::default().read_all(folder, log.as_ref(), &checkpoint.parts, |loaded| {
                for part in loaded {
                    self.damage.extend(survive(part)?.err());
                }
                Ok::<_, StoreError>(())
            })?;
        }
        self.checkpoint = Some(CheckpointReport {
            applied: checkpoint.image.applied,
            applied_epoch: checkpoint.image.applied_epoch,
            state_digest: checkpoint.image.digest,
            parts: checkpoint.parts.len(),
            bytes: checkpoint.bytes(),
            verified: (verify == Verify::Everything).then_some(self.damage.is_empty()),
            configuration: published.configuration.clone(),
            born_in: published.born_in,
        });
        Ok(())
    }

    fn add_log<D: Disk>(
        &mut self,
        folder: &Folder<D>,
        published: &Published,
        mut visit: impl FnMut(&Entry, Standing),
    ) -> Result<(), StoreError> {
        let log = &mut self.log;
        log.capacity = published.ring.bytes();
        log.replay_from = published.replay_from;
        log.committed = published.checkpoint.image.applied;
        let observe = |batch: &Stored| {
            let notes = &batch.contents.notes;
            log.bytes = batch.place.end - published.replay_from;
            log.events.extend(notes.trim.map(Event::Trim));
            log.events.extend(notes.configuration.clone().map(Event::Configuration));
            log.events.extend(notes.seal.map(Event::Seal));
        };
        let committed = |entry: Entry| {
            log.entries += 1;
            log.committed = entry.point;
            visit(&entry, Standing::Committed);
        };
        let replayed = LogFile::open(folder, published.ring)
            .and_then(|file| recovery::replay(&file, published, folder, observe, committed));
        log.end = log.committed;
        match survive(replayed)? {
            Ok(replayed) => {
                replayed.tail.iter().for_each(|entry| visit(entry, Standing::Unconfirmed));
                log.entries += replayed.tail.len() as u64;
                log.end = replayed.log.end();
                log.has_torn_tail = replayed.torn.is_some();
                log.pledges = replayed.log.pledges_after(Slot(0)).collect();
            }
            Err(reason) => self.damage.push(reason),
        }
        Ok(())
    }
}
