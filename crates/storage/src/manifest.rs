//! The one file that says what a data folder contains. Replacing it is the only way that this ever changes.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::{Configuration, Epoch, Point, Reader, tagged};
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer::Buffer;
use crate::error::ReadError;
use crate::folder::{Folder, LOG, MANIFEST, ROOT};
use crate::log::Ring;
use crate::{Access, Checkpoint, Disk, FORMAT, Identity, LogPosition, StoreError};

const MAGIC: [u8; 8] = *b"CLKWMNFT";
const CHECKSUM_BYTES: usize = 8;
/// Enough to list millions of parts.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub identity: Identity,
    /// `None` marks the folder as blank, whatever else lies in it.
    pub published: Option<Published>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Published {
    pub checkpoint: Arc<Checkpoint>,
    pub replay_from: LogPosition,
    pub configuration: Configuration,
    pub born_in: Epoch,
    pub ring: Ring,
    pub on_every_replica: Option<Point>,
}

impl Published {
    /// All that the log can contain while this checkpoint is the published one.
    pub fn lap(&self) -> Range<LogPosition> {
        self.replay_from..self.replay_from + self.ring.bytes()
    }

    fn is_consistent(&self) -> bool {
        self.checkpoint.is_consistent() && self.ring.admits(self.replay_from)
    }
}

impl Manifest {
    /// Lays out `checksum u64 | magic | format u32 | length u32 | contents (tagged) | zeros`, in whole pages.
    pub fn write<D: Disk>(&self, folder: &Folder<D>) -> Result<(), StoreError> {
        let (contents, mut buffer) = (tagged::encode(self), Buffer::default());
        let numbers = [FORMAT, contents.len() as u32].map(u32::to_le_bytes);
        buffer.fill_from(&[&[0; CHECKSUM_BYTES][..], &MAGIC, numbers.as_flattened(), &contents].concat());
        let (checksum, rest) = buffer.split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
        folder.replace(MANIFEST, &buffer, Access::Direct)
    }

    /// `None` if the folder is new. A log is never made before a manifest, so beside one it is damage.
    pub fn read<D: Disk>(folder: &Folder<D>) -> Result<Option<Self>, ReadError> {
        if !folder.has(MANIFEST)? && !folder.has(LOG)? {
            return Ok(None);
        }
        let mut buffer = Buffer::default();
        folder.read(MANIFEST, Access::Direct, MOST_BYTES, &mut buffer)?;
        let garbled = || ReadError::Damage(format!("{} is garbled", folder.describe(MANIFEST)));
        let (found, rest) = checked_contents(&buffer).ok_or_else(garbled)?;
        if found != FORMAT {
            return Err(StoreError::of_format(folder.describe(ROOT), found).into());
        }
        let manifest: Self = Reader::new(rest).sized().and_then(tagged::decode).map_err(|_| garbled())?;
        manifest.published.iter().try_for_each(|it| folder.check_version(it.configuration.version))?;
        let is_consistent = manifest.published.as_ref().is_none_or(Published::is_consistent);
        if is_consistent { Ok(Some(manifest)) } else { Err(garbled()) }
    }
}

/// The format, and what is written in it.
fn checked_contents(file: &[u8]) -> Option<(u32, &[u8])> {
    let mut reader = Reader::new(file);
    let is_intact = reader.u64().ok()? == xxh3_64(reader.rest()) && reader.array() == Ok(MAGIC);
    is_intact.then_some((reader.u32().ok()?, reader.rest()))
}
