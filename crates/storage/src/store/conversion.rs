//! Turns a data folder of an earlier format into one of this format, in place, and without reading the old state.
//!
//! Whoever converts a shard first *prepares* all its replicas' folders. That only adds files, which the old program passes over, and
//! ends with a record of the new state. Each folder is then *switched*, which begins by replacing its manifest and ends by replacing
//! its identity. In between, both programs refuse it. Every step can be repeated after a crash.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ledger::Memory;
use serde::{Deserialize, Serialize};
use types::{Configuration, Currency, Ended, Epoch, Settings, Tuning};

use super::Store;
use crate::error::survive;
use crate::folder::{FEED, Folder, IDENTITY, LOG, MANIFEST, PARTS, ROOT, SCRATCH};
use crate::manifest::Manifest;
use crate::{
    Access, Checkpoint, Disk, FileDisk, Identity, PartId, Recovery, Saved, StoreError, checked, recovery,
};

/// The name of the record.
const RECORD: &str = "migration";
/// Has the currency that accounts without one were given, if any. It outlasts the record, as the command may be repeated after that.
const CURRENCY: &str = "migration-currency";

/// The state that a prepared folder is to have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Its parts are in the folder.
    pub checkpoint: Arc<Checkpoint>,
    /// The first under the new format. The checkpoint is at its last cut.
    pub configuration: Configuration,
}

/// Which format a folder has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It has no file that says.
    Unclaimed,
    /// The earlier one.
    Old,
    /// This one, but it has no state from any epoch. A process of this release leaves that wherever it starts on an empty folder.
    Fresh,
    /// Its switch has begun, and has not ended.
    Switching,
    /// This one.
    New,
}

/// How far a folder has come.
#[derive(Debug)]
pub struct Examined {
    /// Its format.
    pub stage: Stage,
    /// Whose it is, if it has this format.
    pub identity: Option<Identity>,
    /// What it was prepared for.
    pub record: Option<Record>,
    /// What accounts without a currency were given then.
    pub currency: Option<Currency>,
}

/// Reads the folder at `path`, and changes nothing.
pub fn examine(path: &Path) -> Result<Examined, StoreError> {
    /// The inner error says that the file is of the earlier format.
    fn unless_old<T>(read: Result<T, StoreError>) -> Result<Result<T, ()>, StoreError> {
        if let Err(StoreError::NotMigrated { .. }) = read { Ok(Err(())) } else { read.map(Ok) }
    }
    let folder = Folder::new(FileDisk::read_only(path));
    let manifest = unless_old(survive(Manifest::read(&folder)).map(|it| it.ok().flatten()))?;
    let (written, record) =
        (unless_old(Identity::read(&folder))?, survive(checked::read(&folder, RECORD))?.ok());
    let has_state = |it: &Manifest| it.published.as_ref().is_some_and(|it| it.configuration.epoch > Epoch(0));
    let stage = match (&manifest, written) {
        (Ok(Some(manifest)), Ok(Some(_))) if has_state(manifest) => Stage::New,
        (Ok(Some(manifest)), _) if has_state(manifest) || record.is_some() => Stage::Switching,
        (Err(()), _) | (_, Err(())) => Stage::Old,
        (Ok(None), Ok(None)) => Stage::Unclaimed,
        _ => Stage::Fresh,
    };
    let identity = manifest.ok().flatten().map(|it| it.identity).or(written.ok().flatten());
    let currency = survive(checked::read(&folder, CURRENCY))?.ok().and_then(Currency::new);
    Ok(Examined { stage, identity, record, currency })
}

/// A replica's folder that is being converted.
pub struct Conversion<D: Disk>(Store<D>);

impl<D: Disk> Conversion<D> {
    /// Takes the folder for that of `identity`, which the caller has checked.
    pub fn open(disk: D, identity: Identity, settings: Settings, tuning: Tuning) -> Result<Self, StoreError> {
        Store::of(Folder::new(disk), identity, settings, tuning, Memory::default()).map(Self)
    }

    /// Begins to prepare it, perhaps anew. Blocks of its feed that lie past the cuts of the epochs that have `ended` are set aside.
    pub fn begin(&self, ended: &[Ended], currency: Option<Currency>) -> Result<(), StoreError> {
        let Store { folder, feed, .. } = &self.0;
        folder.remove(CURRENCY)?;
        self.finish()?;
        if let Some(currency) = currency {
            folder.replace(CURRENCY, &checked::encode(&currency.code()), Access::Buffered)?;
        }
        feed.iter().try_for_each(|feed| feed.list(folder, ended).map(drop))
    }

    /// Adds those of these `blocks` that its feed lacks.
    pub fn add_blocks(&self, blocks: &Bytes) -> Result<(), StoreError> {
        self.0.feed.iter().try_for_each(|feed| feed.add_lacking(&self.0.folder, blocks))
    }

    /// Adds what its feed lacks of that in the folder at `path`, which has the same history.
    pub fn add_feed_of(&self, path: &Path) -> Result<(), StoreError> {
        let other = Folder::new(FileDisk::read_only(path));
        self.0.feed.iter().try_for_each(|feed| feed.add_feed_of(&self.0.folder, &other))
    }

    /// Stores a part of the new checkpoint.
    pub fn write_part(&self, id: PartId, bytes: &[u8]) -> Result<(), StoreError> {
        self.0.parts.write(&self.0.folder, id, bytes)
    }

    /// Loads the new checkpoint, as a node will. The inner error says why it did not load.
    pub fn check(
        &self,
        Record { checkpoint, configuration, .. }: &Record,
    ) -> Result<Result<(), String>, StoreError> {
        let Store { folder, parts, terms, .. } = &self.0;
        survive(recovery::load(folder, (parts, None), terms, configuration, checkpoint).map(drop))
    }

    /// Ends the preparation, once the feed is whole and every part is stored.
    pub fn prepare(&self, record: &Record) -> Result<(), StoreError> {
        let Store { folder, feed, .. } = &self.0;
        folder.sync_directory(PARTS)?;
        feed.iter().try_for_each(|feed| feed.sync(folder))?;
        folder.replace(RECORD, &checked::encode(record), Access::Buffered)
    }

    /// Prepares it again from the `others` that were, if it has lost some of that. The inner error says what none of them has.
    pub fn mend<'a>(
        &self,
        record: &Record,
        others: impl Iterator<Item = &'a Path> + Clone,
    ) -> Result<Result<(), String>, StoreError> {
        let Store { folder, parts, .. } = &self.0;
        others.clone().try_for_each(|other| self.add_feed_of(other))?;
        for &id in &record.checkpoint.parts {
            let Err(damage) = survive(parts.read(folder, None, id))? else { continue };
            let mut copies =
                others.clone().map(|other| parts.read(&Folder::new(FileDisk::read_only(other)), None, id));
            let Some(copy) = copies.find_map(Result::ok) else { return Ok(Err(damage)) };
            self.write_part(id, copy.bytes())?;
        }
        self.prepare(record).map(Ok)
    }

    /// Gives up the old state for the prepared one, and loads that as a node will. The inner error says why it did not load.
    pub fn switch(&self, record: &Record) -> Result<Result<(), String>, StoreError> {
        let (store, Record { checkpoint, configuration, .. }) = (&self.0, record.clone());
        store.mark_blank()?;
        crate::feed::remove_kept_states(&store.folder)?;
        // It has had every entry of the epochs before, as a member that lost its power as this one began would have.
        let born_in = Epoch(configuration.epoch.0 - 1);
        match store.install(checkpoint, configuration, born_in)? {
            Recovery::Damaged { reason, .. } => Ok(Err(reason)),
            _ => store.identity.write(&store.folder).map(Ok),
        }
    }

    /// Removes the record, once nothing is left to convert.
    pub fn finish(&self) -> Result<(), StoreError> {
        self.0.folder.remove(RECORD)?;
        self.0.folder.sync_directory(ROOT)
    }
}

/// Empties an old folder that the shard no longer needs. What was set aside for an operator after an accepted loss stays.
///
/// The files that give its format go last, so a crash leaves a folder that is still known to be old.
pub fn discard(disk: impl Disk) -> Result<(), StoreError> {
    let folder = Folder::new(disk);
    let saved = Saved::list(&folder)?;
    saved.into_iter().try_for_each(|saved| saved.remove(&folder))?;
    for directory in [PARTS, FEED, SCRATCH] {
        for name in folder.list(directory)?.iter().filter(|name| !name.starts_with("given-up-")) {
            folder.remove(&format!("{directory}/{name}"))?;
        }
        folder.sync_directory(directory)?;
    }
    for name in [RECORD, LOG, MANIFEST, IDENTITY] {
        folder.remove(name)?;
        folder.sync_directory(ROOT)?;
    }
    Ok(())
}
