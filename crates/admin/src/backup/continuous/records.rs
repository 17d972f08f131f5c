//! The few files of a continuous backup whose contents are not entries or parts. Each is sealed as a manifest is.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use storage::{Checkpoint, PartId};
use types::{ClusterId, Grid, HashKey, Settings, Slot, UnixTime};
use volumes::names::{Base, Id, Name};

use crate::backup::files::{part_name, read_sound};
use crate::backup::manifest::{most_manifest_bytes, seal, unseal};
use crate::backup::{BackupError, Place};

/// That of all these files, and of the names of all others.
const FORMAT: u32 = 101;
const HEADER: &str = "continuous";
const PROGRESS: &str = "progress";

/// What never changes in a cluster. A place that has it is a continuous backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub cluster: ClusterId,
    pub hash_key: HashKey,
    pub first_shards: u16,
}

impl Header {
    pub fn read_from(place: &Place) -> Result<Option<Self>, BackupError> {
        read(place, HEADER, |it: &Self| (1..=Grid::MAX_SHARDS).contains(&it.first_shards.into()))
    }

    pub fn create_in(&self, place: &Place) -> Result<(), BackupError> {
        Ok(place.create_alone(HEADER, &seal(FORMAT, self).into())?)
    }

    pub fn write_again(&self, place: &Place) -> Result<(), BackupError> {
        Ok(place.write(HEADER, &seal(FORMAT, self).into())?)
    }
}

/// How far a continuous backup has got. Its follower writes this only once all that it says is durable, so a restore that finds less
/// knows that a file is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The latest moment that can be restored.
    pub slot: Slot,
    /// What the cluster's wall clocks said then.
    pub time: UnixTime,
    /// When the latest gap between the kept moments ended, or damage that costs some of them was found.
    pub last_gap: Option<UnixTime>,
    /// The slot at which the cluster's archive ended a while ago, if it could be read.
    pub archived: Option<Slot>,
}

impl Progress {
    /// `None` until some moment can be restored.
    pub fn read_from(place: &Place) -> Result<Option<Self>, BackupError> {
        read(place, PROGRESS, |it: &Self| it.slot.max(it.archived.unwrap_or_default()) < Slot::NEVER)
    }

    /// The same for a caller that can do without it.
    pub(super) fn read_unless_damaged(place: &Place) -> Result<Option<Self>, BackupError> {
        match Self::read_from(place) {
            Err(BackupError::BadFile(name, what)) => {
                tracing::warn!("{name} {what}, so the loss of the backup's newest files would go unnoticed");
                Ok(None)
            }
            read => read,
        }
    }

    pub(super) fn write_to(&self, place: &Place) -> Result<(), BackupError> {
        Ok(place.write(PROGRESS, &seal(FORMAT, self).into())?)
    }
}

/// The contents of a base's file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BaseRecord {
    pub checkpoint: Checkpoint,
    /// For each part, the base in whose folder it lies.
    pub owners: Vec<Id>,
    /// The cluster's, when it was copied.
    pub settings: Settings,
    /// Whether the cluster's file then named an archive or an archiver.
    pub has_archive: bool,
}

impl BaseRecord {
    pub fn read_from(place: &Place, base: Base) -> Result<Self, BackupError> {
        let name = Name::Base(base).to_string();
        let record = read(place, &name, |it: &Self| {
            it.checkpoint.is_consistent()
                && it.checkpoint.image.applied.slot == base.slot
                && it.owners.len() == it.checkpoint.parts.len()
        });
        record?.ok_or_else(|| BackupError::missing(&name))
    }

    pub fn encode(&self) -> Vec<u8> {
        seal(FORMAT, self)
    }

    /// The file of each part.
    pub fn files(&self) -> impl Iterator<Item = String> {
        let parts = self.owners.iter().zip(&self.checkpoint.parts);
        parts.map(|(&owner, &part)| part_file(owner, part))
    }
}

/// Where a `part` lies that the base `owner` was the first to have.
pub fn part_file(owner: Id, part: PartId) -> String {
    format!("{}/{}", owner.parts_folder(), part_name(owner.shard, part))
}

fn read<T: DeserializeOwned>(
    place: &Place,
    name: &str,
    is_plausible: impl Fn(&T) -> bool,
) -> Result<Option<T>, BackupError> {
    let Some(file) = read_sound(place, name, most_manifest_bytes(), |it| unseal(it).is_some())? else {
        return Ok(None);
    };
    let altered = || BackupError::altered(name);
    match unseal(&file).ok_or_else(altered)? {
        (FORMAT, rest) => types::tagged::decode(rest).ok().filter(is_plausible).map(Some).ok_or_else(altered),
        (other, _) => Err(BackupError::OtherFormat(other)),
    }
}
