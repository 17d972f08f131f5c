//! Finds out what a data folder contains: loads its checkpoint, and replays its log.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use ledger::{Ledger, LoadError, Loader, Memory};
use types::{Configuration, Entry, Epoch, Point, Settings, ShardId};

use crate::error::ReadError;
use crate::folder::Folder;
use crate::log::{Batches, LogFile, Replay, Stored, examine_end};
use crate::manifest::Published;
use crate::parts::Parts;
use crate::read_ahead::read_ahead;
use crate::{Checkpoint, Disk, DiskFile, Log, LogPosition, PartId, Remake, Saved};

/// What a data folder turned out to contain.
#[derive(Debug)]
pub enum Recovery {
    /// Nothing: it is new, or was cleared.
    Blank,
    /// Less than it once had. It must be cleared, and copied from another node.
    Damaged {
        /// What is wrong, for the operator.
        reason: String,
        /// The newest configuration that could still be read.
        configuration: Option<Configuration>,
    },
    /// Everything that was ever synced to it.
    Intact(Box<Recovered>),
    /// The same for a witness.
    Stretch(Box<Stretch>),
}

/// The part of a shard's log in a witness's folder. All of it is durable.
#[derive(Debug)]
pub struct Stretch {
    /// The entry after which it begins.
    pub base: Point,
    /// The last entry that the log marks as committed, or else the base, and that entry's epoch.
    pub committed: (Point, Epoch),
    /// The rest of the log.
    pub tail: VecDeque<Entry>,
    /// Ready for more. It keeps everything from `replay_from`.
    pub log: Log,
    /// Where the log contains every live entry after the base.
    pub replay_from: LogPosition,
    /// The newest in the manifest or the log.
    pub configuration: Configuration,
    /// The epoch in which the folder was installed.
    pub born_in: Epoch,
    /// The files of earlier entries that the folder has beside it.
    pub saved: Vec<Saved>,
    /// As it was last published.
    pub on_every_replica: Option<Point>,
}

/// Parts whose files rest on the log, each with the position from which it needs that.
pub type Resting = Vec<(LogPosition, PartId)>;

/// The state in an intact folder. All of it is durable.
pub struct Recovered {
    /// With every entry applied that the log marks as committed.
    pub ledger: Ledger,
    /// The rest of the log: not known to be committed, and not applied.
    pub tail: VecDeque<Entry>,
    /// Ready for more. It keeps everything from `replay_from`.
    pub log: Log,
    /// The published checkpoint.
    pub checkpoint: Arc<Checkpoint>,
    /// Where the log contains every live entry after the checkpoint.
    pub replay_from: LogPosition,
    /// The newest in the manifest or the log.
    pub configuration: Configuration,
    /// The epoch in which the folder was installed.
    pub born_in: Epoch,
    /// What it has of the earlier states that it keeps for gaps in its feed.
    pub remake: Vec<Remake>,
    /// The checkpoint's parts that rest on the log.
    pub resting: Resting,
}

impl fmt::Debug for Recovered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Recovered")
            .field("checkpoint", &self.checkpoint.image.applied)
            .field("applied", &self.ledger.applied())
            .field("end", &self.log.end())
            .field("epoch", &self.configuration.epoch)
            .finish_non_exhaustive()
    }
}

impl From<LoadError> for ReadError {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::OutOfMemory(error) => Self::Fatal(error.into()),
            LoadError::Malformed(error) => Self::Damage(format!("the checkpoint does not load ({error})")),
        }
    }
}

/// What a ledger is made with.
pub(crate) struct LedgerTerms {
    pub shard: ShardId,
    pub settings: Settings,
    pub memory: Memory,
}

/// A ledger that has the first parts of a checkpoint. Every method takes that same checkpoint.
pub(crate) struct Loading {
    loader: Loader,
    loaded: usize,
    resting: Resting,
}

impl Loading {
    pub fn new(
        terms: &LedgerTerms,
        configuration: &Configuration,
        checkpoint: &Checkpoint,
    ) -> Result<Self, ReadError> {
        let (shard, hash_key) = (configuration.first_ancestor(), configuration.hash_key);
        let loader = Loader::new(shard, &terms.settings, hash_key, &terms.memory, &checkpoint.image)?;
        Ok(Self { loader, loaded: 0, resting: Vec::new() })
    }

    /// The parts that it lacks, in the order in which it takes them.
    pub fn left_of<'a>(&self, checkpoint: &'a Checkpoint) -> &'a [PartId] {
        &checkpoint.parts[self.loaded..]
    }

    /// Takes the checked contents of the next part.
    pub fn add(&mut self, checkpoint: &Checkpoint, bytes: &[u8]) -> Result<(), ReadError> {
        self.loader.add(checkpoint.image.parts[self.loaded], bytes)?;
        self.loaded += 1;
        Ok(())
    }

    /// Reads the next `count` parts from the disk.
    pub fn read<D: Disk>(
        &mut self,
        folder: &Folder<D>,
        (parts, log): (&Parts, Option<&LogFile<D::File>>),
        checkpoint: &Checkpoint,
        count: usize,
    ) -> Result<(), ReadError> {
        let ids = &self.left_of(checkpoint)[..count];
        parts.read_all(folder, log, ids, |loaded| {
            for (&id, part) in ids.iter().zip(loaded) {
                let part = part?;
                self.resting.extend(part.rests_from().map(|position| (position, id)));
                self.add(checkpoint, part.bytes())?;
            }
            Ok(())
        })
    }

    /// Reads all the rest, and checks the ledger's digest.
    pub fn finish<D: Disk>(
        mut self,
        folder: &Folder<D>,
        files: (&Parts, Option<&LogFile<D::File>>),
        checkpoint: &Checkpoint,
    ) -> Result<(Ledger, Resting), ReadError> {
        self.read(folder, files, checkpoint, self.left_of(checkpoint).len())?;
        Ok((self.loader.finish()?, self.resting))
    }
}

pub(crate) fn load<D: Disk>(
    folder: &Folder<D>,
    files: (&Parts, Option<&LogFile<D::File>>),
    terms: &LedgerTerms,
    configuration: &Configuration,
    checkpoint: &Checkpoint,
) -> Result<(Ledger, Resting), ReadError> {
    Loading::new(terms, configuration, checkpoint)?.finish(folder, files, checkpoint)
}

/// A log that was read to its true end.
pub(crate) struct Replayed {
    pub log: Log,
    pub tail: VecDeque<Entry>,
    /// The place of a last batch whose write was cut off.
    pub torn: Option<Range<LogPosition>>,
}

/// Reads the log behind a checkpoint, and changes nothing. `observe` sees each whole batch, and `committed`
/// each entry that the log marks so.
pub(crate) fn replay<F: DiskFile>(
    file: &LogFile<F>,
    published: &Published,
    folder: &Folder<impl Disk>,
    mut observe: impl FnMut(&Stored),
    mut committed: impl FnMut(Entry),
) -> Result<Replayed, ReadError> {
    let lap = published.lap();
    let mut replay = Replay::new(published.checkpoint.image.applied);
    let mut batches = Batches::new(file, lap.clone());
    read_ahead(folder.allows_threads(), vec![&mut batches], |batches| {
        for batch in batches {
            let batch = batch?;
            batch.contents.notes.configuration.iter().try_for_each(|it| folder.check_version(it.version))?;
            batch.contents.entries.iter().try_for_each(|it| folder.check_rules(it.rules))?;
            observe(&batch);
            replay.add(batch, &mut committed)?;
        }
        Ok::<_, ReadError>(())
    })?;
    let end = batches.position();
    let torn = examine_end(file, end..lap.end)?;
    let (log, tail) = replay.finish(file.ring, lap.start..end)?;
    Ok(Replayed { log, tail, torn })
}

/// Makes `newest` the batch's configuration, if that is newer.
pub(crate) fn note_configuration(newest: &mut Configuration, batch: &Stored) {
    if let Some(configuration) =
        batch.contents.notes.configuration.as_ref().filter(|configuration| configuration.epoch > newest.epoch)
    {
        newest.clone_from(configuration);
    }
}

/// The newest configuration that a damaged folder still shows.
pub(crate) fn salvage_configuration<D: Disk>(folder: &Folder<D>, published: &Published) -> Configuration {
    let mut newest = published.configuration.clone();
    if let Ok(file) = LogFile::open(folder, published.ring) {
        Batches::new(&file, published.lap())
            .flatten()
            .for_each(|batch| note_configuration(&mut newest, &batch));
    }
    newest
}
