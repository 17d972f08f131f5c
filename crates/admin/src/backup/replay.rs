//! From a backup's files to each shard's ledger, trusting none of them.

use std::sync::OnceLock;
use std::{iter, thread};

use bytes::Bytes;
use client::CardKey;
use config::Size;
use ledger::{Ledger, LoadError, Loader, Memory, Stats, Trail};
use serde::Serialize;
use types::{Decided, Digest, Entry, Lineage, Malformed, ShardId, ShardMap, Slot};

use crate::backup::files::{decode_segment, read_all, read_unchecked};
use crate::backup::manifest::Contents;
use crate::backup::{BackupError, Manifest, Place, ShardFiles, Summary};
use crate::migrate::cards::Census;
use crate::migrate::records::{self, Terms};

/// This part of the machine's memory is left for the files on their way, and for whatever else runs there.
const SPARED_PART: u64 = 16;

/// A finished backup, of which only the manifest has been checked.
#[derive(Debug)]
pub struct Backup {
    place: Place,
    contents: Contents,
    summary: Summary,
    has_old_cards: OnceLock<bool>,
    pub(crate) memory: Memory,
    /// How many bytes the process may take.
    pub(crate) most_memory: u64,
    /// The operator's word that up to this slot a replay is right, wherever the log records other results (Rule 4).
    pub trust_replay_through: Option<Slot>,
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
        let (contents, summary) = Contents::read_from(&place)?;
        let (memory, warmer) = Memory::warmed();
        thread::spawn(|| warmer.run());
        let usable = net::host::usable_memory();
        Ok(Self {
            place,
            contents,
            summary,
            has_old_cards: OnceLock::new(),
            memory,
            most_memory: usable - usable / SPARED_PART,
            trust_replay_through: None,
        })
    }

    /// Which backup it is.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Rebuilds every shard in memory, one at a time, as a restore would.
    pub fn verify(&self) -> Result<Vec<Rebuilt>, BackupError> {
        self.summary.shards().map(|shard| Ok(Rebuilt { shard, stats: self.replay(shard)?.stats() })).collect()
    }

    /// By shard, which history it has, unless its format does not say. This reads only the logs.
    pub fn lineages(&self) -> Result<Option<Vec<Lineage>>, BackupError> {
        let of_shard = |shard: ShardId| {
            let files = ShardReader { backup: self, shard };
            match &self.contents {
                Contents::Current(manifest) => files.lineage(manifest.files_of(shard)).map(Some),
                Contents::Old(old) => Ok(old.lineage(shard.0, &files)?.map(records::lineage)),
            }
        };
        self.summary.shards().map(of_shard).collect()
    }

    /// Whether it is known that the feed has no change after `slot`, up to the backup's own. A checkpoint does not say what led to it.
    ///
    /// The log alone cannot tell either, since a retry changes nothing, and a read may make a hold expire. So this rebuilds each shard.
    pub fn is_unchanged_after(&self, slot: Slot) -> Result<bool, BackupError> {
        let has_later_checkpoint = match &self.contents {
            Contents::Current(manifest) => {
                manifest.shards.iter().any(|it| it.checkpoint.image.applied.slot > slot)
            }
            Contents::Old(old) => old.latest_checkpoint() > slot.0,
        };
        if has_later_checkpoint {
            return Ok(false);
        }
        for shard in self.summary.shards() {
            let files = ShardReader { backup: self, shard };
            let has_changed = match &self.contents {
                Contents::Current(manifest) => files.replay(manifest, slot)?.1,
                Contents::Old(old) => old.replay(shard.0, &files, slot.0)?.1,
            };
            if has_changed {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The shard as it was at the backup's slot.
    pub(crate) fn replay(&self, shard: ShardId) -> Result<Ledger, BackupError> {
        tracing::info!("rebuilding shard {} of the backup", shard.0);
        let files = ShardReader { backup: self, shard };
        let old = match &self.contents {
            Contents::Current(manifest) => return Ok(files.replay(manifest, Slot::NEVER)?.0),
            Contents::Old(old) => old,
        };
        let has_mark = self.summary.shard_map.shard_for(CardKey::DEMAND_FOR_PROOF.key()) == shard;
        let demands_proof = has_mark.then(|| self.has_cards(old)).transpose()?;
        let (old, _) = old.replay(shard.0, &files, Slot::NEVER.0)?;
        // Its own budgets are not to decide whether it fits, as today's records may be larger. Those of the new cluster will.
        let (mut settings, Summary { next_hash_key: hash_key, time, .. }) =
            (self.summary.settings, &self.summary);
        if let Some(raised) = old.raised_budgets() {
            (settings.account_memory, settings.id_memory) = (raised.account_memory, raised.id_memory);
        }
        (settings.account_memory, settings.id_memory) = (2 * settings.account_memory, 2 * settings.id_memory);
        // Both ledgers are in memory for a moment.
        files.check_memory(2 * net::host::resident_memory())?;
        let terms = Terms {
            shard,
            settings: &settings,
            hash_key: *hash_key,
            memory: &Memory::default(),
            currency: None,
            upgraded: *time,
            demands_proof,
        };
        records::ledger(&old, &terms, *time)?.map_err(|misfit| BackupError::Misfit(shard, misfit))
    }

    fn has_cards(&self, old: &legacy::Backup) -> Result<bool, BackupError> {
        if let Some(&known) = self.has_old_cards.get() {
            return Ok(known);
        }
        let mut census = Census::default();
        for shard in self.summary.shards() {
            if !census.is_settled() {
                census.count(&old.replay(shard.0, &ShardReader { backup: self, shard }, Slot::NEVER.0)?.0);
            }
        }
        Ok(*self.has_old_cards.get_or_init(|| census.has_cards()))
    }
}

/// Reads the files of one shard.
struct ShardReader<'a> {
    backup: &'a Backup,
    shard: ShardId,
}

impl legacy::Files for ShardReader<'_> {
    type Error = BackupError;

    fn read(&self, files: Vec<(String, u64)>) -> impl Iterator<Item = Result<Bytes, BackupError>> {
        read_unchecked(&self.backup.place, files)
            .map(|file| self.check_memory(net::host::resident_memory()).and(file))
    }
}

impl ShardReader<'_> {
    /// A small file can stand for much memory, and the budgets are only the backup's own word. So what the process has taken is
    /// checked after each file, or else the kernel would end it, or a node on the same machine.
    fn check_memory(&self, bytes: u64) -> Result<(), BackupError> {
        if bytes > self.backup.most_memory {
            return Err(BackupError::TooLittleMemory(self.shard, Size(bytes >> 20 << 20)));
        }
        Ok(())
    }

    fn damaged(&self, what: &str) -> BackupError {
        BackupError::Damaged(format!("in shard {}, {what}", self.shard.0))
    }

    fn for_each_entry(
        &self,
        files: &ShardFiles,
        mut take: impl FnMut(&Entry) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        read_all(&self.backup.place, self.shard, &files.segments).try_for_each(|segment| {
            for entry in decode_segment(&segment?).map_err(|Malformed(what)| self.damaged(what))? {
                if !entry.rules.is_known() {
                    return Err(BackupError::OtherRules(entry.rules));
                }
                take(&entry)?;
            }
            self.check_memory(net::host::resident_memory())
        })
    }

    fn lineage(&self, files: &ShardFiles) -> Result<Lineage, BackupError> {
        let image = &files.checkpoint.image;
        let (mut lineage, mut epoch) = (*image.lineage, image.applied_epoch);
        self.for_each_entry(files, |entry| {
            lineage.append(entry.point, entry.epoch != std::mem::replace(&mut epoch, entry.epoch));
            Ok(())
        })?;
        Ok(lineage)
    }

    /// The shard's ledger, and whether the feed has any change of the entries after slot `watched`.
    fn replay(&self, manifest: &Manifest, watched: Slot) -> Result<(Ledger, bool), BackupError> {
        let files @ ShardFiles { end, witness, .. } = manifest.files_of(self.shard);
        let (mut ledger, mut has_changed) = (self.load(manifest, files)?, false);
        let mut witnessed: Option<Digest> = None;
        self.for_each_entry(files, |entry| {
            if !ledger.can_go_on_with(entry) {
                return Err(self.damaged("the log has a gap"));
            }
            if entry.point.slot > watched {
                ledger.leave_trails();
            }
            ledger.apply(entry, |_, _| {});
            has_changed |= ledger.take_trails(usize::MAX).iter().any(Trail::has_changes);
            if witness.is_some_and(|witness| witness.slot == entry.point.slot) {
                witnessed = Some(ledger.state_digest());
            }
            Ok(())
        })?;
        let differs_at = ledger.differs_with(Decided::decode(&files.last_records));
        if let Some(slot) = differs_at.filter(|&it| Some(it) > self.backup.trust_replay_through) {
            return Err(BackupError::ReplayDiffers(self.shard, slot));
        }
        if ledger.applied() != *end {
            Err(self.damaged("the log does not end where it did"))
        } else if !self.has_its_buckets(&ledger) {
            Err(self.damaged("the log ends with other buckets than the manifest gives it"))
        } else if witnessed != witness.map(|witness| witness.digest) {
            Err(self.damaged("the log does not lead to the state that the cluster had"))
        } else {
            Ok((ledger, has_changed))
        }
    }

    /// The manifest gives each bucket to one shard. If every ledger agrees, no account is in the backup twice or not at all.
    fn has_its_buckets(&self, ledger: &Ledger) -> bool {
        let map = &self.backup.summary.shard_map;
        let unsplit = || ShardMap::from(map.first()).buckets_of(self.shard);
        ledger.scope().map(|scope| scope.buckets).or_else(unsplit) == map.buckets_of(self.shard)
    }

    fn load(
        &self,
        manifest: &Manifest,
        ShardFiles { checkpoint, .. }: &ShardFiles,
    ) -> Result<Ledger, BackupError> {
        let Self { backup, shard } = *self;
        self.check_memory(checkpoint.bytes())?;
        let failed = |error| match error {
            LoadError::OutOfMemory(error) => error.into(),
            LoadError::Malformed(Malformed(what)) => self.damaged(what),
        };
        let parent_of =
            |&child: &ShardId| backup.summary.shard_map.origin_of(child).map(|split| split.parent);
        let ancestors = iter::successors(Some(shard), parent_of).take(manifest.shards.len());
        let mut loader = Loader::untrusting(
            ancestors.last().unwrap_or(shard),
            &manifest.settings,
            manifest.hash_key,
            &backup.memory,
            &checkpoint.image,
        )
        .map_err(failed)?;
        for (&key, part) in
            checkpoint.image.parts.iter().zip(read_all(&backup.place, shard, &checkpoint.parts))
        {
            loader.add(key, &part?).map_err(failed)?;
            self.check_memory(net::host::resident_memory())?;
        }
        loader.finish().map_err(failed)
    }
}
