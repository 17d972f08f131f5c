//! The one file that says what a backup contains: `checksum u64 | magic | format u32 | contents (postcard)`.

use std::ops::RangeInclusive;

use config::Size;
use ledger::{PartKey, Places, Rules};
use serde::{Deserialize, Serialize};
use storage::{Checkpoint, PartId};
use types::{ClusterId, Digest, Epoch, Grid, HashKey, Lineage, Point, Reader, Settings, Slot, UnixTime};

use crate::backup::{BackupError, Place};

const FILE_NAME: &str = "manifest";
const MAGIC: [u8; 8] = *b"CLKWBKUP";
/// It changes with the manifest, the ledger's parts, and what a command does. The test in `sample.rs` says when.
pub(crate) const FORMAT: u32 = 8;
/// The format whose logs go by [`Rules::Fifth`].
const FORMAT_FIFTH_RULES: u32 = 7;
/// The format whose logs go by [`Rules::Fourth`].
const FORMAT_FOURTH_RULES: u32 = 6;
/// The format whose logs go by [`Rules::Third`].
const FORMAT_THIRD_RULES: u32 = 5;
/// The format whose logs go by [`Rules::Second`].
const FORMAT_SECOND_RULES: u32 = 4;
/// The last format whose logs go by [`Rules::First`].
const FORMAT_FIRST_RULES: u32 = 3;
/// The format of release 0.1. It differs from that only in what a position means: see [`Manifest::places`].
const FORMAT_NODE_FIRST: u32 = 2;
/// The format before clusters had a hash key. It differs from that only in lacking the manifest's last field.
const FORMAT_WITHOUT_KEY: u32 = 1;
/// What a cluster file allows.
const BUDGETS: RangeInclusive<u64> = 1 << 20..=1 << 40;
/// A manifest may be this part of the machine's memory. An honest one has 30 bytes for each part, and a forged one may grow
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
    /// By shard.
    pub shards: Vec<ShardFiles>,
    /// That cluster's secret, on which the effect of its log depends too.
    pub hash_key: HashKey,
    /// The format of the file, which is written before the rest. The first counts as the second, once it has been read.
    #[serde(skip)]
    pub format: u32,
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
}

impl ShardFiles {
    pub(crate) fn ids(&self) -> impl Iterator<Item = PartId> {
        self.checkpoint.parts.iter().chain(&self.segments).copied()
    }
}

impl Manifest {
    /// The format of the backups that are taken now.
    pub const FORMAT: u32 = FORMAT;

    /// The size of all the files that it lists.
    pub fn bytes(&self) -> u64 {
        self.shards.iter().flat_map(ShardFiles::ids).fold(0, |sum, id| sum.saturating_add(id.bytes()))
    }

    /// How the old cluster numbered the places of a slot.
    pub(crate) fn places(&self) -> Places {
        if self.format <= FORMAT_NODE_FIRST { Places::NodeFirst } else { Places::ShardFirst }
    }

    /// The rules by which its logs were decided.
    pub(crate) fn rules(&self) -> Rules {
        match self.format {
            ..=FORMAT_FIRST_RULES => Rules::First,
            FORMAT_SECOND_RULES => Rules::Second,
            FORMAT_THIRD_RULES => Rules::Third,
            FORMAT_FOURTH_RULES => Rules::Fourth,
            FORMAT_FIFTH_RULES => Rules::Fifth,
            _ => Rules::Sixth,
        }
    }

    /// Whether its checkpoints say which history they have.
    pub(crate) fn has_lineages(&self) -> bool {
        self.format >= FORMAT_THIRD_RULES
    }

    /// One replica set of the old cluster.
    pub(crate) fn grid(&self) -> Grid {
        Grid::new(1, self.settings.shards)
    }

    /// Finishes the backup in `place`, whose other files have all been written.
    pub(crate) fn write_to(&self, place: &Place) -> Result<(), BackupError> {
        Ok(place.create_alone(FILE_NAME, &self.encode().into())?)
    }

    pub(crate) fn read_from(place: &Place) -> Result<Self, BackupError> {
        let most = net::host::usable_memory() / PART_OF_MEMORY;
        let file = place.read_within(FILE_NAME, most)?;
        let file = file.ok_or_else(|| BackupError::Unfinished(place.to_string()))?;
        Self::decode(&file.or(Err(BackupError::LongManifest(Size(most >> 20 << 20))))?)
    }

    /// The file's contents.
    pub fn encode(&self) -> Vec<u8> {
        let head = [&MAGIC[..], &self.format.to_le_bytes()].concat();
        let rest = postcard::to_extend(self, head).expect("a manifest can be encoded");
        [&Digest::default().then(&rest).0.to_le_bytes(), &rest[..]].concat()
    }

    /// Reads a file that nobody has vouched for.
    pub fn decode(file: &[u8]) -> Result<Self, BackupError> {
        let garbled = || BackupError::Damaged(format!("its {FILE_NAME} is garbled"));
        let mut reader = Reader::new(file);
        let is_intact =
            reader.u64() == Ok(Digest::default().then(reader.rest()).0) && reader.array() == Ok(MAGIC);
        let format = reader.u32().ok().filter(|_| is_intact).ok_or_else(garbled)?;
        let mut contents = match format {
            FORMAT_WITHOUT_KEY..=FORMAT_SECOND_RULES => with_lineages(reader.rest()).ok_or_else(garbled)?,
            FORMAT_THIRD_RULES..=FORMAT => reader.rest().to_vec(),
            other => return Err(BackupError::OtherFormat(other)),
        };
        if format == FORMAT_WITHOUT_KEY {
            contents = postcard::to_extend(&HashKey::NONE, contents).expect("a key can be encoded");
        }
        let manifest = postcard::from_bytes(&contents).ok().filter(Self::is_plausible).ok_or_else(garbled)?;
        Ok(Self { format: format.max(FORMAT_NODE_FIRST), ..manifest })
    }

    fn is_plausible(&self) -> bool {
        let Settings { shards, id_memory, account_memory, .. } = self.settings;
        self.shards.len() == usize::from(shards)
            && (1..=Grid::MAX_SHARDS).contains(&self.shards.len())
            && [id_memory, account_memory].iter().all(|budget| BUDGETS.contains(budget))
            && self.slot.0 < Slot::NEVER.0 / 2
            && self.shards.iter().all(|shard| shard.checkpoint.is_consistent() && shard.end.slot <= self.slot)
    }
}

/// The contents of a manifest up to format 4, with an empty lineage added to each checkpoint's image.
fn with_lineages(contents: &[u8]) -> Option<Vec<u8>> {
    type Head = (ClusterId, Settings, Slot, UnixTime);
    type Image = (Point, Epoch, Digest, Vec<PartKey>, [u64; 5]);
    type RestOfShard = (Vec<PartId>, Vec<PartId>, Point, Option<Point>);
    let ((head, shards), rest) =
        postcard::take_from_bytes::<(Head, Vec<(Image, RestOfShard)>)>(contents).ok()?;
    let shards: Vec<_> = shards.into_iter().map(|(image, rest)| (image, Lineage::default(), rest)).collect();
    Some([&postcard::to_stdvec(&(head, shards)).ok()?, rest].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_and_every_truncation_is_found() {
        let shard = ShardFiles {
            checkpoint: Checkpoint::empty(),
            segments: vec![],
            end: Point::default(),
            witness: None,
        };
        let (cluster, settings) = (ClusterId(7), Settings::default());
        let manifest = Manifest {
            cluster,
            settings,
            slot: Slot(9),
            time: UnixTime(11),
            shards: vec![shard],
            hash_key: HashKey::new([5; 16]),
            format: FORMAT,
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
