//! Backups of formats 1, 4 and 8. The manifest is `checksum u64 | magic | format u32 | contents (postcard)`.

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Damage;
use crate::checkpoint::{Checkpoint, PartId};
use crate::ledger::{Image, Ledger, PartKey, Rules, Totals};
use crate::types::{Digest, Entry, Epoch, HashKey, Lineage, Point, Reader, Settings, ShardId, Slot};

const MAGIC: [u8; 8] = *b"CLKWBKUP";
/// A segment ended when its entries took 2 MiB of memory, which is over 16 bytes for each.
const MOST_ENTRIES: usize = 1 << 17;

/// Where a backup's files are.
pub trait Files {
    /// Why one could not be read.
    type Error: From<Damage>;

    /// The contents of the files with these names and lengths, in order. They need not be checked.
    fn read(&self, files: Vec<(String, u64)>) -> impl Iterator<Item = Result<Bytes, Self::Error>>;
}

/// What the manifest of an old backup says.
#[derive(Clone, Debug)]
pub struct Backup {
    /// The cluster that it was taken of.
    pub cluster: u64,
    /// That cluster's settings.
    pub settings: Settings,
    /// It contains every command up to and including this slot, and none after.
    pub slot: u64,
    /// That slot's ledger time, in nanoseconds.
    pub time: u64,
    /// That cluster's secret. One of format 1 had none, and has zeros.
    pub hash_key: [u8; 16],
    shards: Vec<ShardFiles>,
    rules: Rules,
}

#[derive(Clone, Debug, Deserialize)]
struct ShardFiles<C = Checkpoint> {
    checkpoint: C,
    /// The log from there, in order. Each file is a list of entries.
    segments: Vec<PartId>,
    end: Point,
    /// The slot of a checkpoint that a replica took during that log, and the digest of its whole state there.
    witness: Option<Point>,
}

/// A checkpoint up to format 4, whose image has no lineage.
#[derive(Deserialize)]
struct EarlyCheckpoint(Point, Epoch, Digest, Vec<PartKey>, Totals, Vec<PartId>);

impl From<ShardFiles<EarlyCheckpoint>> for ShardFiles {
    fn from(ShardFiles { checkpoint, segments, end, witness }: ShardFiles<EarlyCheckpoint>) -> Self {
        let EarlyCheckpoint(applied, applied_epoch, digest, keys, totals, parts) = checkpoint;
        let image = Image { applied, applied_epoch, digest, parts: keys, totals, lineage: Box::default() };
        Self { checkpoint: Checkpoint { image, parts }, segments, end, witness }
    }
}

impl Backup {
    /// The formats that were released.
    pub const FORMATS: [u32; 3] = [1, 4, 8];

    /// Reads a manifest that nobody has vouched for. `None` if it is garbled, or of another format.
    pub fn decode(file: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(file);
        let is_intact =
            reader.u64() == Ok(Digest::default().then(reader.rest()).0) && reader.array() == Ok(MAGIC);
        let (format, contents) = (reader.u32().ok().filter(|_| is_intact)?, reader.rest());
        match format {
            1 => Self::parse::<EarlyCheckpoint>(&[contents, &[0; 16]].concat(), Rules::First),
            4 => Self::parse::<EarlyCheckpoint>(contents, Rules::Second),
            8 => Self::parse::<Checkpoint>(contents, Rules::Sixth),
            _ => None,
        }
    }

    fn parse<C: DeserializeOwned>(contents: &[u8], rules: Rules) -> Option<Self>
    where
        ShardFiles<C>: Into<ShardFiles>,
    {
        let (cluster, settings, slot, time, shards, hash_key): (_, Settings, _, _, Vec<ShardFiles<C>>, _) =
            postcard::from_bytes(contents).ok()?;
        let shards: Vec<ShardFiles> = shards.into_iter().map(Into::into).collect();
        let is_plausible = settings.is_plausible()
            && shards.len() == usize::from(settings.shards)
            && slot < Slot::NEVER.0 / 2
            && shards.iter().all(|shard| shard.checkpoint.is_consistent() && shard.end.slot.0 <= slot);
        is_plausible.then_some(Self { cluster, settings, slot, time, hash_key, shards, rules })
    }

    /// The size of all the files that it lists.
    pub fn bytes(&self) -> u64 {
        let ids = self.shards.iter().flat_map(|it| it.checkpoint.parts.iter().chain(&it.segments));
        ids.fold(0, |sum, id| sum.saturating_add(id.bytes))
    }

    /// The slot of the latest of its checkpoints.
    pub fn latest_checkpoint(&self) -> u64 {
        self.shards.iter().map(|it| it.checkpoint.image.applied.slot.0).max().unwrap_or_default()
    }

    /// Which history the shard has, unless the format does not say. This reads only the log.
    pub fn lineage<F: Files>(&self, shard: u16, files: &F) -> Result<Option<Lineage>, F::Error> {
        if self.rules < Rules::Sixth {
            return Ok(None);
        }
        let image = &self.shards[usize::from(shard)].checkpoint.image;
        let (mut lineage, mut epoch) = (*image.lineage, image.applied_epoch);
        self.for_each_entry(shard, files, |entry| {
            lineage.append(entry.point, entry.epoch != std::mem::replace(&mut epoch, entry.epoch));
            Ok(())
        })?;
        Ok(Some(lineage))
    }

    /// The shard as it was at the backup's slot, and whether the feed has any change of the entries after slot `watched`.
    pub fn replay<F: Files>(&self, shard: u16, files: &F, watched: u64) -> Result<(Ledger, bool), F::Error> {
        let ShardFiles { checkpoint, end, witness, .. } = &self.shards[usize::from(shard)];
        let terms = (ShardId(shard), &self.settings, HashKey::new(self.hash_key), self.rules);
        let mut ledger = Ledger::load(terms, &checkpoint.image, read_all(files, shard, &checkpoint.parts))?;
        let (mut witnessed, mut has_changed) = (None, false);
        self.for_each_entry(shard, files, |entry| {
            if !entry.follows(ledger.applied()) {
                return Err(damaged(shard, "the log has a gap"));
            }
            if entry.point.slot.0 > watched {
                has_changed |= ledger.apply_and_tell(entry);
            } else {
                ledger.apply(entry, None);
            }
            if witness.is_some_and(|witness| witness.slot == entry.point.slot) {
                witnessed = Some(ledger.state_digest());
            }
            Ok(())
        })?;
        if ledger.applied() != *end {
            Err(damaged(shard, "the log does not end where it did").into())
        } else if witnessed != witness.map(|witness| witness.digest) {
            Err(damaged(shard, "the log does not lead to the state that the cluster had").into())
        } else {
            Ok((ledger, has_changed))
        }
    }

    fn for_each_entry<F: Files>(
        &self,
        shard: u16,
        files: &F,
        mut take: impl FnMut(&Entry) -> Result<(), Damage>,
    ) -> Result<(), F::Error> {
        read_all(files, shard, &self.shards[usize::from(shard)].segments).try_for_each(|file| {
            let file = file?;
            let has_few = postcard::from_bytes(&file).is_ok_and(|count: usize| count <= MOST_ENTRIES);
            let entries = has_few.then(|| postcard::from_bytes::<Vec<Entry>>(&file).ok()).flatten();
            let entries = entries.ok_or_else(|| damaged(shard, "a file of the log holds no entries"))?;
            Ok(entries.iter().try_for_each(&mut take)?)
        })
    }
}

/// The checked contents of these files, in order.
fn read_all<F: Files>(
    files: &F,
    shard: u16,
    ids: &[PartId],
) -> impl Iterator<Item = Result<Bytes, F::Error>> {
    let name = move |id: &PartId| format!("s{shard}-{id}");
    files.read(ids.iter().map(|id| (name(id), id.bytes)).collect()).zip(ids).map(move |(bytes, id)| {
        let checked = Some(bytes?).filter(|bytes| id.names(bytes));
        Ok(checked.ok_or_else(|| Damage(format!("{} has been altered", name(id))))?)
    })
}

fn damaged(shard: u16, what: &str) -> Damage {
    Damage(format!("in shard {shard}, {what}"))
}
