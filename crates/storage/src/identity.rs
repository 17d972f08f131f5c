//! Whose folder this is, in a small file that a person can read.

use std::fmt;

use serde::{Deserialize, Serialize};
use types::{ClusterId, ReplicaId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer::{Buffer, PAGE};
use crate::error::survive;
use crate::folder::{Folder, IDENTITY, ROOT};
use crate::{Access, Disk, FORMAT, StoreError};

/// The member that a data folder belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Named", into = "Named")]
pub struct Identity {
    /// Its cluster.
    pub cluster: ClusterId,
    /// The shard that it contains.
    pub shard: ShardId,
    /// Who it is to that shard. A witness has a stretch of the log and no ledger.
    pub replica: ReplicaId,
}

/// An identity as it is stored. It has its process's name, which stays the same however processes come to be numbered.
#[derive(Serialize, Deserialize)]
struct Named {
    cluster: ClusterId,
    process: String,
    shard: ShardId,
    is_witness: bool,
}

impl From<Identity> for Named {
    fn from(Identity { cluster, shard, replica }: Identity) -> Self {
        Self { cluster, process: replica.process_name(shard), shard, is_witness: replica.is_witness() }
    }
}

impl TryFrom<Named> for Identity {
    type Error = &'static str;

    fn try_from(Named { cluster, process, shard, is_witness }: Named) -> Result<Self, Self::Error> {
        let mut replicas = (0..=u8::MAX).map(ReplicaId).filter(|it| it.is_witness() == is_witness);
        let replica = replicas
            .find(|it| it.process_name(shard) == process)
            .ok_or("no such process serves the shard")?;
        Ok(Self { cluster, shard, replica })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Named { cluster, process, shard, is_witness } = (*self).into();
        let part = if is_witness { "witness of shard" } else { "shard" };
        write!(f, "{process} ({part} {}) of cluster {cluster}", shard.0)
    }
}

/// The last line. Without it, a flipped bit could make a node's own folder look like another's.
fn checksum_line(lines: &str) -> String {
    format!("checksum {:016x}\n", xxh3_64(lines.as_bytes()))
}

fn checked_lines(bytes: &[u8]) -> Option<&str> {
    let text = str::from_utf8(bytes).ok()?;
    let (lines, last) = text.split_at(text.rfind("checksum ")?);
    (last == checksum_line(lines)).then_some(lines)
}

fn field<'a>(lines: &'a str, name: &str) -> Option<&'a str> {
    lines.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
}

impl Identity {
    pub(crate) fn write<D: Disk>(self, folder: &Folder<D>) -> Result<(), StoreError> {
        let Named { cluster: ClusterId(cluster), process, shard: ShardId(shard), is_witness } = self.into();
        let mut text = format!(
            "Clockwork data folder\nformat {FORMAT}\ncluster {cluster:016x}\nprocess {process}\nshard {shard}\n"
        );
        text += if is_witness { "role witness\n" } else { "" };
        text += &checksum_line(&text);
        folder.replace(IDENTITY, text.as_bytes(), Access::Buffered)
    }

    /// `None` if the file is missing or garbled.
    pub(crate) fn read<D: Disk>(folder: &Folder<D>) -> Result<Option<Self>, StoreError> {
        let mut buffer = Buffer::default();
        let length = survive(folder.read(IDENTITY, Access::Buffered, PAGE as u64, &mut buffer))?;
        let Some(lines) = length.ok().and_then(|length| checked_lines(&buffer[..length])) else {
            return Ok(None);
        };
        match field(lines, "format").and_then(|format| format.parse().ok()) {
            Some(FORMAT) => Ok(Self::parse(lines)),
            Some(found) => Err(StoreError::of_format(folder.describe(ROOT), found)),
            None => Ok(None),
        }
    }

    fn parse(lines: &str) -> Option<Self> {
        let named = Named {
            cluster: ClusterId(u64::from_str_radix(field(lines, "cluster")?, 16).ok()?),
            process: field(lines, "process")?.into(),
            shard: ShardId(field(lines, "shard")?.parse().ok()?),
            is_witness: field(lines, "role") == Some("witness"),
        };
        named.try_into().ok()
    }
}
