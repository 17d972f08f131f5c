//! From a backup's files to each shard's ledger, trusting none of them.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};
use std::{iter, thread};

use bytes::Bytes;
use client::CardKey;
use config::Size;
use ledger::{Ledger, LoadError, Loader, Memory, Stats, Trail};
use serde::Serialize;
use types::{Decided, Digest, Entry, Lineage, Malformed, ShardId, ShardMap, Slot};
use volumes::entries::decode_segment;

use crate::backup::continuous::Moment;
use crate::backup::files::{Shelf, read_unchecked};
use crate::backup::manifest::Contents;
use crate::backup::side_by_side::{self, likely_memory};
use crate::backup::take::Countdown;
use crate::backup::{BackupError, Kept, Manifest, Place, ShardFiles, Summary, When};
use crate::migrate::cards::Census;
use crate::migrate::records::{self, Terms};

/// This part of the machine's memory is left for the files on their way, and for whatever else runs there.
const SPARED_PART: u64 = 16;

/// A finished backup, of which only the manifest has been checked.
#[derive(Debug)]
pub struct Backup {
    pub(super) place: Place,
    contents: Contents,
    summary: Summary,
    /// If it is one moment of a continuous backup, this finds the files.
    moment: Option<Moment>,
    has_old_cards: OnceLock<bool>,
    /// Those of the shards that have been replayed, whose logs then need not be read again.
    lineages: Mutex<BTreeMap<ShardId, Lineage>>,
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
    /// Reads the manifest, or finds the latest moment of a continuous backup.
    pub fn open(place: Place) -> Result<Self, BackupError> {
        Self::open_at(place, When::Latest)
    }

    /// The same for any moment that it has.
    pub fn open_at(place: Place, when: When) -> Result<Self, BackupError> {
        let moment = Moment::find(&place, when)?;
        let (contents, summary) = match &moment {
            Some(moment) => {
                moment.describe().map(|(manifest, summary)| (Contents::Current(manifest), summary))?
            }
            None => Contents::read_from(&place)?,
        };
        if moment.is_none() && ![When::Latest, When::Slot(summary.slot)].contains(&when) {
            return Err(BackupError::NotContinuous(place.to_string(), summary.slot));
        }
        let (memory, warmer) = Memory::warmed();
        thread::spawn(|| warmer.run());
        let usable = net::host::usable_memory();
        Ok(Self {
            place,
            contents,
            summary,
            moment,
            has_old_cards: OnceLock::new(),
            lineages: Mutex::default(),
            memory,
            most_memory: usable - usable / SPARED_PART,
            trust_replay_through: None,
        })
    }

    /// Which backup it is.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// That of any of its shards. A moment names only the wall clocks' time, which may have leapt.
    pub fn latest_ledger_time(&self) -> Option<types::UnixTime> {
        self.moment.is_none().then_some(self.summary.time)
    }

    /// Whether it is a moment of a continuous backup.
    pub fn is_continuous(&self) -> bool {
        self.moment.is_some()
    }

    /// The moments of a continuous backup that its files' names promise, in order.
    pub fn kept(&self) -> Vec<Kept> {
        self.moment.iter().flat_map(Moment::kept).collect()
    }

    /// Copies a moment of a continuous backup into an empty place, where it is an ordinary backup.
    pub fn cut(&self, to: &Place) -> Result<Manifest, BackupError> {
        let ordinary = || BackupError::NotContinuous(self.place.to_string(), self.summary.slot);
        self.moment.as_ref().ok_or_else(ordinary)?.cut(to)
    }

    /// About how much memory its largest shard takes. The early formats do not tell, so their shards are rebuilt in turn.
    pub(super) fn largest_ledger(&self) -> u64 {
        let Contents::Current(manifest) = &self.contents else { return u64::MAX };
        manifest.shards.iter().map(|it| likely_memory(it, manifest.settings.id_memory)).fold(0, u64::max)
    }

    /// Rebuilds every shard in memory, as a restore would.
    pub fn verify(&self) -> Result<Vec<Rebuilt>, BackupError> {
        self.map_shards(|shard, ledger| Rebuilt { shard, stats: ledger.stats() })
    }

    /// What `read` makes of each shard's ledger. It rebuilds as many at once as fit.
    pub(crate) fn map_shards<T: Send>(
        &self,
        read: impl Fn(ShardId, &Ledger) -> T + Sync,
    ) -> Result<Vec<T>, BackupError> {
        let rebuild = |shard| Ok(read(shard, &self.replay(shard)?));
        side_by_side::for_shards(self.room_for(1), self.summary.shards(), rebuild)
    }

    /// By shard, which history it has, unless its format does not say. This reads only the logs.
    pub fn lineages(&self) -> Result<Option<Vec<Lineage>>, BackupError> {
        let of_shard = |shard: ShardId| {
            if let Some(&known) = self.lineages.lock().unwrap().get(&shard) {
                return Ok(Some(known));
            }
            let files = ShardReader { backup: self, shard };
            match &self.contents {
                Contents::Current(manifest) => {
                    files.read(manifest, Slot::NEVER, |stored| files.lineage(stored)).map(Some)
                }
                Contents::Old(old) => Ok(old.lineage(shard.0, &files)?.map(records::lineage)),
            }
        };
        Ok(side_by_side::for_shards(self.room_for(1), self.summary.shards(), of_shard)?.into_iter().collect())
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
                Contents::Current(manifest) => files.read(manifest, slot, |stored| {
                    let mut has_changed = stored.files.checkpoint.image.applied.slot > slot;
                    files.replay(manifest, stored, slot, |trail| {
                        has_changed |= trail.has_changes();
                        Ok(())
                    })?;
                    Ok(has_changed)
                })?,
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
            Contents::Current(manifest) => {
                return files
                    .read(manifest, Slot::NEVER, |it| files.replay(manifest, it, Slot::NEVER, |_| Ok(())));
            }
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

    /// Replays a shard from a checkpoint that is not after the slot `watched`, and gives `take` the trail of each later entry. After a damaged
    /// file it may `begin` again. `None` if the backup does not reach back so far, or is of an early format.
    pub(crate) fn retrace<T>(
        &self,
        shard: ShardId,
        watched: Slot,
        begin: impl Fn() -> T,
        take: impl Fn(&mut T, Trail) -> Result<(), BackupError>,
    ) -> Result<Option<(T, Lineage)>, BackupError> {
        let (Contents::Current(manifest), files) = (&self.contents, ShardReader { backup: self, shard })
        else {
            return Ok(None);
        };
        files.read(manifest, watched, |stored| {
            if stored.files.checkpoint.image.applied.slot > watched {
                return Ok(None);
            }
            let mut taken = begin();
            let ledger = files.replay(manifest, stored, watched, |trail| take(&mut taken, trail))?;
            Ok(Some((taken, ledger.lineage())))
        })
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

/// A shard's list of files, and where they are.
#[derive(Clone, Copy)]
struct Stored<'a> {
    files: &'a ShardFiles,
    shelf: &'a Shelf,
}

impl legacy::Files for ShardReader<'_> {
    type Error = BackupError;

    fn read(&self, files: Vec<(String, u64)>) -> impl Iterator<Item = Result<Bytes, BackupError>> {
        read_unchecked(&self.backup.place, files)
            .map(|file| self.check_memory(net::host::resident_memory()).and(file))
    }
}

impl ShardReader<'_> {
    /// Does `work` on the shard's files. A continuous backup has a choice of those, and prefers a checkpoint that is not after `by`.
    fn read<T>(
        &self,
        manifest: &Manifest,
        by: Slot,
        mut work: impl FnMut(Stored) -> Result<T, BackupError>,
    ) -> Result<T, BackupError> {
        let Self { backup, shard } = *self;
        match &backup.moment {
            Some(moment) => {
                moment.with_plan(shard, by, |plan| work(Stored { files: &plan.files, shelf: &plan.shelf }))
            }
            None => work(Stored {
                files: manifest.files_of(shard),
                shelf: &Shelf::new(backup.place.clone(), shard),
            }),
        }
    }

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
        Stored { files, shelf }: Stored,
        mut take: impl FnMut(&Entry) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let (mut countdown, mut left) = (Countdown::from_now(), &files.segments[..]);
        shelf.read_all(&files.segments).try_for_each(|segment| {
            countdown.report(left, format_args!("to replay in shard {}", self.shard.0));
            left = &left[1..];
            for entry in decode_segment(&segment?).map_err(|Malformed(what)| self.damaged(what))? {
                if !entry.rules.is_known() {
                    return Err(BackupError::OtherRules(entry.rules));
                }
                take(&entry)?;
            }
            self.check_memory(net::host::resident_memory())
        })
    }

    fn lineage(&self, stored: Stored) -> Result<Lineage, BackupError> {
        let image = &stored.files.checkpoint.image;
        let (mut lineage, mut epoch) = (*image.lineage, image.applied_epoch);
        self.for_each_entry(stored, |entry| {
            lineage.append(entry.point, entry.epoch != std::mem::replace(&mut epoch, entry.epoch));
            Ok(())
        })?;
        Ok(lineage)
    }

    /// The shard's ledger. `take` gets the trail of each entry after slot `watched`.
    fn replay(
        &self,
        manifest: &Manifest,
        stored: Stored,
        watched: Slot,
        mut take: impl FnMut(Trail) -> Result<(), BackupError>,
    ) -> Result<Ledger, BackupError> {
        let files @ ShardFiles { end, witness, .. } = stored.files;
        let mut ledger = self.load(manifest, stored)?;
        let mut witnessed: Option<Digest> = None;
        self.for_each_entry(stored, |entry| {
            if !ledger.can_go_on_with(entry) {
                return Err(self.damaged("the log has a gap"));
            }
            if entry.point.slot > watched {
                ledger.leave_trails();
            }
            ledger.apply(entry, |_, _| {});
            ledger.take_trails(usize::MAX).into_iter().try_for_each(&mut take)?;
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
            self.backup.lineages.lock().unwrap().insert(self.shard, ledger.lineage());
            Ok(ledger)
        }
    }

    /// The manifest gives each bucket to one shard. If every ledger agrees, each account is in the backup.
    ///
    /// A ledger learns of a split with its next entry. In a moment before that, it still has the other half's accounts too.
    fn has_its_buckets(&self, ledger: &Ledger) -> bool {
        let map = &self.backup.summary.shard_map;
        let then = map.at(ledger.applied().slot);
        let expected = map.buckets_of(self.shard).and_then(|own| then.buckets_of(then.shard_of(own.first)));
        let unsplit = || ShardMap::from(map.first()).buckets_of(ledger.shard());
        ledger.scope().map(|scope| scope.buckets).or_else(unsplit) == expected
    }

    fn load(
        &self,
        manifest: &Manifest,
        Stored { files: ShardFiles { checkpoint, .. }, shelf }: Stored,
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
        let (mut countdown, parts) = (Countdown::from_now(), shelf.read_all(&checkpoint.parts));
        for (index, (&key, part)) in checkpoint.image.parts.iter().zip(parts).enumerate() {
            countdown.report(&checkpoint.parts[index..], format_args!("to load in shard {}", shard.0));
            loader.add(key, &part?).map_err(failed)?;
            self.check_memory(net::host::resident_memory())?;
        }
        loader.finish().map_err(failed)
    }
}
