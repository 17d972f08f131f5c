//! The one file that says what a backup contains: `checksum u64 | magic | format u32 | contents (tagged)`.

use std::ops::RangeInclusive;

use config::Size;
use serde::{Deserialize, Serialize};
use storage::{Checkpoint, PartId};
use types::{
    ClusterId, Digest, Grid, HashKey, Point, Reader, Settings, ShardId, ShardMap, Slot, Split, UnixTime,
    tagged,
};

use crate::backup::{BackupError, Place};
use crate::migrate::records;

const FILE_NAME: &str = "manifest";
const MAGIC: [u8; 8] = *b"CLKWBKUP";
/// It changes with the manifest, the ledger's parts, and what a command does. The test in `sample.rs` says when.
pub(crate) const FORMAT: u32 = 9;
/// That of a backup with children, so that a release which knows of none says why it cannot read it.
pub(crate) const FORMAT_WITH_SPLITS: u32 = 10;
/// The same for one with a calendar in some checkpoint, which release 0.4 would call damaged.
const FORMAT_WITH_CALENDAR: u32 = 11;
/// What a cluster file allows.
const BUDGETS: RangeInclusive<u64> = 1 << 20..=1 << 40;
/// A manifest may be this part of the machine's memory. An honest one has some tens of bytes for each part, and a forged one may grow
/// thirtyfold as it is decoded.
const PART_OF_MEMORY: u64 = 128;

/// What a backup contains.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster that it was taken of.
    pub cluster: ClusterId,
    /// That cluster's settings, on which the effect of its log depends.
    pub settings: Settings,
    /// It contains every command up to and including this slot, and none after.
    pub slot: Slot,
    /// That slot's ledger time.
    pub time: UnixTime,
    /// In the order of the shards' numbers, which may have gaps after those that the cluster began with.
    pub shards: Vec<ShardFiles>,
    /// Every split that came before its slot.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<Split>,
    /// That cluster's secret, on which the effect of its log depends too.
    pub hash_key: HashKey,
    /// Whether that cluster's file named an archive or an archiver. Releases up to 0.3 do not say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_archive: bool,
}

/// One shard of a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardFiles {
    /// Its state at some earlier slot.
    pub checkpoint: Checkpoint,
    /// The log from there, in order. Each file is a list of entries.
    pub segments: Vec<PartId>,
    /// The last of those entries.
    pub end: Point,
    /// The slot of a checkpoint that a replica took during that log, and the digest of its whole state there.
    pub witness: Option<Point>,
    /// What later entries [record](types::Decided::encode) of the last ones' results (Rule 4). Releases up to 0.3 have no records.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_records: Vec<u8>,
}

impl ShardFiles {
    pub(crate) fn ids(&self) -> impl Iterator<Item = PartId> {
        self.checkpoint.parts.iter().chain(&self.segments).copied()
    }
}

impl Manifest {
    /// The size of all the files that it lists.
    pub fn bytes(&self) -> u64 {
        self.shards.iter().flat_map(ShardFiles::ids).fold(0, |sum, id| sum.saturating_add(id.bytes()))
    }

    fn shard_map(&self) -> ShardMap {
        ShardMap::new(self.hash_key, self.settings.shards).with(self.splits.iter().copied())
    }

    pub(crate) fn files_of(&self, shard: ShardId) -> &ShardFiles {
        &self.shards
            [self.shard_map().shard_ids().iter().position(|it| it == shard).expect("it has that shard")]
    }

    /// Finishes the backup in `place`, whose other files have all been written.
    pub(crate) fn write_to(&self, place: &Place) -> Result<(), BackupError> {
        Ok(place.create_alone(FILE_NAME, &self.encode().into())?)
    }

    /// The file's contents.
    pub fn encode(&self) -> Vec<u8> {
        let mut images = self.shards.iter().map(|it| &it.checkpoint.image);
        let has_calendar = images.any(|it| it.applied.slot > Slot(0) && it.calendar().is_some());
        let otherwise = if self.splits.is_empty() { FORMAT } else { FORMAT_WITH_SPLITS };
        seal(if has_calendar { FORMAT_WITH_CALENDAR } else { otherwise }, self)
    }

    /// Reads a file of this release's format that nobody has vouched for.
    pub fn decode(file: &[u8]) -> Result<Self, BackupError> {
        match unseal(file).ok_or_else(garbled)? {
            (FORMAT | FORMAT_WITH_SPLITS | FORMAT_WITH_CALENDAR, contents) => {
                tagged::decode(contents).ok().filter(Self::is_plausible).ok_or_else(garbled)
            }
            (other, _) => Err(BackupError::OtherFormat(other)),
        }
    }

    /// What every format says of itself.
    pub fn summary(&self) -> Summary {
        let &Self { cluster, settings, slot, time, hash_key, .. } = self;
        let unsplit = Summary::new((cluster, settings, slot, time), hash_key, self.bytes(), &self.encode());
        Summary { shard_map: self.shard_map(), has_archive: self.has_archive, ..unsplit }
    }

    fn is_plausible(&self) -> bool {
        let Settings { shards, id_memory, account_memory, .. } = self.settings;
        self.shards.len() == usize::from(shards) + self.splits.len()
            && (1..=Grid::MAX_SHARDS).contains(&shards.into())
            && self.shard_map().at(self.slot).splits() == self.splits
            && [id_memory, account_memory].iter().all(|budget| BUDGETS.contains(budget))
            && self.slot.0 < Slot::NEVER.0 / 2
            && self.shards.iter().all(|shard| shard.checkpoint.is_consistent() && shard.end.slot <= self.slot)
    }
}

/// The manifest of a backup of any format.
#[derive(Debug)]
pub(crate) enum Contents {
    Current(Manifest),
    Old(legacy::Backup),
}

impl Contents {
    pub fn read_from(place: &Place) -> Result<(Self, Summary), BackupError> {
        let most = most_manifest_bytes();
        let file = place.read_within(FILE_NAME, most)?;
        let file = file.ok_or_else(|| BackupError::Unfinished(place.to_string()))?;
        let file = file.or(Err(BackupError::LongManifest(Size(most >> 20 << 20))))?;
        match Manifest::decode(&file) {
            Err(BackupError::OtherFormat(format)) if legacy::Backup::FORMATS.contains(&format) => {
                let old = legacy::Backup::decode(&file).ok_or_else(garbled)?;
                let head = (
                    ClusterId(old.cluster),
                    records::settings(old.settings),
                    Slot(old.slot),
                    UnixTime(old.time),
                );
                let summary = Summary::new(head, HashKey::new(old.hash_key), old.bytes(), &file);
                Ok((Self::Old(old), summary))
            }
            other => other.map(|manifest| (Self::Current(manifest.clone()), manifest.summary())),
        }
    }
}

/// What a backup of any format says of itself.
#[derive(Clone, Debug)]
pub struct Summary {
    /// The cluster that it was taken of.
    pub cluster: ClusterId,
    /// That cluster's settings.
    pub settings: Settings,
    /// It contains every command up to and including this slot, and none after.
    pub slot: Slot,
    /// That slot's ledger time.
    pub time: UnixTime,
    /// The size of all its files.
    pub bytes: u64,
    /// Whether that cluster is known to have had an archive.
    pub has_archive: bool,
    /// Which of its shards has each account.
    pub(crate) shard_map: ShardMap,
    /// The hash key of a cluster which is restored from it.
    pub(crate) next_hash_key: HashKey,
    /// Tells it from every other backup.
    pub(crate) digest: Digest,
}

impl Summary {
    /// A new cluster keeps the key, so accounts keep their buckets. If the old one had none, every machine must still come to the
    /// same, and only those who have the backup know its manifest's `file`.
    fn new(
        (cluster, settings, slot, time): (ClusterId, Settings, Slot, UnixTime),
        hash_key: HashKey,
        bytes: u64,
        file: &[u8],
    ) -> Self {
        let next_hash_key = if hash_key == HashKey::NONE { HashKey::derived_from(file) } else { hash_key };
        Self {
            cluster,
            settings,
            slot,
            time,
            bytes,
            has_archive: false,
            shard_map: ShardMap::new(hash_key, settings.shards),
            next_hash_key,
            digest: Digest::default().then(file),
        }
    }

    /// The shards that the cluster had at its slot, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.shard_map.shard_ids().iter()
    }
}

pub(crate) fn most_manifest_bytes() -> u64 {
    net::host::usable_memory() / PART_OF_MEMORY
}

pub(crate) fn seal(format: u32, contents: &impl Serialize) -> Vec<u8> {
    let rest = [&MAGIC[..], &format.to_le_bytes(), &tagged::encode(contents)].concat();
    [&Digest::default().then(&rest).0.to_le_bytes(), &rest[..]].concat()
}

/// The format and the contents of a file that is intact.
pub(crate) fn unseal(file: &[u8]) -> Option<(u32, &[u8])> {
    let mut reader = Reader::new(file);
    let is_intact =
        reader.u64() == Ok(Digest::default().then(reader.rest()).0) && reader.array() == Ok(MAGIC);
    Some((reader.u32().ok().filter(|_| is_intact)?, reader.rest()))
}

fn garbled() -> BackupError {
    BackupError::Damaged(format!("its {FILE_NAME} is garbled"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_and_every_truncation_is_found() {
        let shard = ShardFiles {
            last_records: Vec::new(),
            checkpoint: Checkpoint::empty(),
            segments: vec![],
            end: Point::default(),
            witness: None,
        };
        let (cluster, settings) = (ClusterId(7), Settings::default());
        let manifest = Manifest {
            has_archive: false,
            cluster,
            settings,
            slot: Slot(9),
            time: UnixTime(11),
            shards: vec![shard],
            splits: Vec::new(),
            hash_key: HashKey::new([5; 16]),
        };
        let file = manifest.encode();
        assert_eq!(Manifest::decode(&file).unwrap(), manifest);
        for bit in 0..file.len() * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(
                Manifest::decode(&flipped).is_err() && Manifest::decode(&file[..bit / 8]).is_err(),
                "{bit}"
            );
        }
    }
}
