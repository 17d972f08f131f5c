//! From a backup's files to each shard's ledger, trusting none of them.

use std::thread;

use config::Size;
use ledger::{Ledger, LoadError, Loader, Memory, Stats, Trail};
use serde::Serialize;
use storage::Checkpoint;
use types::{Digest, Entry, Lineage, Malformed, ShardId, Slot};

use crate::backup::files::{decode_segment, read_all};
use crate::backup::{BackupError, Manifest, Place, ShardFiles};

/// This part of the machine's memory is left for the files on their way, and for whatever else runs there.
const SPARED_PART: u64 = 16;

/// A finished backup, of which only the manifest has been checked.
#[derive(Debug)]
pub struct Backup {
    place: Place,
    manifest: Manifest,
    pub(crate) memory: Memory,
    /// How many bytes the process may take.
    pub(crate) most_memory: u64,
}

/// What a shard turned out to contain.
#[derive(Clone, Debug, Serialize)]
pub struct Rebuilt {
    /// The shard.
    pub shard: ShardId,
    /// Its accounts and idempotency table.
    #[serde(flatten)]
    pub stats: Stats,
}

impl Backup {
    /// Reads the manifest.
    pub fn open(place: Place) -> Result<Self, BackupError> {
        let manifest = Manifest::read_from(&place)?;
        let (memory, warmer) = Memory::warmed();
        thread::spawn(|| warmer.run());
        let usable = net::host::usable_memory();
        Ok(Self { place, manifest, memory, most_memory: usable - usable / SPARED_PART })
    }

    /// What it contains.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Rebuilds every shard in memory, one at a time, as a restore would.
    pub fn verify(&self) -> Result<Vec<Rebuilt>, BackupError> {
        let rebuilt = |shard| Ok(Rebuilt { shard, stats: self.replay(shard)?.stats() });
        self.manifest.grid().shard_ids().map(rebuilt).collect()
    }

    /// By shard, which history it has, unless its format does not say. This reads only the logs.
    pub fn lineages(&self) -> Result<Option<Vec<Lineage>>, BackupError> {
        let of_shard = |shard: ShardId| {
            let image = &self.manifest.shards[shard.index()].checkpoint.image;
            let (mut lineage, mut epoch) = (*image.lineage, image.applied_epoch);
            self.for_each_entry(shard, |entry| {
                lineage.append(entry.point, entry.epoch != std::mem::replace(&mut epoch, entry.epoch));
                Ok(())
            })?;
            Ok(lineage)
        };
        self.manifest
            .has_lineages()
            .then(|| self.manifest.grid().shard_ids().map(of_shard).collect())
            .transpose()
    }

    /// Whether it is known that the feed has no change after `slot`, up to the backup's own. A checkpoint does not say what led to it.
    ///
    /// The log alone cannot tell either, since a retry changes nothing, and a read may make a hold expire. So this rebuilds each shard.
    pub fn is_unchanged_after(&self, slot: Slot) -> Result<bool, BackupError> {
        if self.manifest.shards.iter().any(|files| files.checkpoint.image.applied.slot > slot) {
            return Ok(false);
        }
        for shard in self.manifest.grid().shard_ids() {
            let mut has_changed = false;
            self.replay_with(shard, |ledger, entry| {
                if entry.point.slot > slot {
                    ledger.leave_trails();
                }
                ledger.apply(entry, |_, _| {});
                has_changed |= ledger.take_trails(usize::MAX).iter().any(Trail::has_changes);
            })?;
            if has_changed {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn for_each_entry(
        &self,
        shard: ShardId,
        mut take: impl FnMut(&Entry) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        read_all(&self.place, shard, &self.manifest.shards[shard.index()].segments).try_for_each(|segment| {
            let entries = decode_segment(&segment?).map_err(|Malformed(what)| damaged(shard, what))?;
            entries.iter().try_for_each(&mut take)?;
            self.check_memory(shard, net::host::resident_memory())
        })
    }

    /// A small file can stand for much memory, and the budgets are only the backup's own word. So what the process has taken is
    /// checked after each file, or else the kernel would end it, or a node on the same machine.
    fn check_memory(&self, shard: ShardId, bytes: u64) -> Result<(), BackupError> {
        if bytes > self.most_memory {
            return Err(BackupError::TooLittleMemory(shard, Size(bytes >> 20 << 20)));
        }
        Ok(())
    }

    /// The shard as it was at the backup's slot.
    pub(crate) fn replay(&self, shard: ShardId) -> Result<Ledger, BackupError> {
        self.replay_with(shard, |ledger, entry| ledger.apply(entry, |_, _| {}))
    }

    fn replay_with(
        &self,
        shard: ShardId,
        mut apply: impl FnMut(&mut Ledger, &Entry),
    ) -> Result<Ledger, BackupError> {
        let ShardFiles { checkpoint, end, witness, .. } = &self.manifest.shards[shard.index()];
        let mut ledger = self.load(shard, checkpoint)?;
        ledger.follow(self.manifest.rules());
        let mut witnessed: Option<Digest> = None;
        self.for_each_entry(shard, |entry| {
            if !entry.follows(ledger.applied()) {
                return Err(damaged(shard, "the log has a gap"));
            }
            apply(&mut ledger, entry);
            if witness.is_some_and(|witness| witness.slot == entry.point.slot) {
                witnessed = Some(ledger.state_digest());
            }
            Ok(())
        })?;
        if ledger.applied() != *end {
            Err(damaged(shard, "the log does not end where it did"))
        } else if witnessed != witness.map(|witness| witness.digest) {
            Err(damaged(shard, "the log does not lead to the state that the cluster had"))
        } else {
            Ok(ledger)
        }
    }

    fn load(&self, shard: ShardId, checkpoint: &Checkpoint) -> Result<Ledger, BackupError> {
        self.check_memory(shard, checkpoint.bytes())?;
        tracing::info!("rebuilding shard {} of the backup", shard.0);
        let failed = |error| match error {
            LoadError::OutOfMemory(error) => error.into(),
            LoadError::Malformed(Malformed(what)) => damaged(shard, what),
        };
        let settings = &self.manifest.settings;
        let mut loader =
            Loader::untrusting(shard, settings, self.manifest.hash_key, &self.memory, &checkpoint.image)
                .map_err(failed)?;
        let parts = read_all(&self.place, shard, &checkpoint.parts);
        for (&key, part) in checkpoint.image.parts.iter().zip(parts) {
            loader.add(key, &part?).map_err(failed)?;
            self.check_memory(shard, net::host::resident_memory())?;
        }
        loader.finish().map_err(failed)
    }
}

fn damaged(shard: ShardId, what: &str) -> BackupError {
    BackupError::Damaged(format!("in shard {}, {what}", shard.0))
}
