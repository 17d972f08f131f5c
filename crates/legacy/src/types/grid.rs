//! How clusters, shards and processes were numbered.

use serde::{Deserialize, Serialize};

/// Tells one cluster from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// A part of the accounts, with replicas and epochs of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardId(pub u16);

/// Who a process is to one shard. It is also the number of a replica's sequencer.
///
/// | Number | Who |
/// | --- | --- |
/// | 0 to 7 | The shard's home nodes: the `1` of `r1s0` |
/// | 8 to 63 | The nodes of the other shards in its pool of eight, eight numbers for each |
/// | 64 to 127 | The spares |
/// | 128 to 255 | The same processes again, as witnesses |
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaId(pub u8);

impl ReplicaId {
    const SETS: u8 = 8;
    const POOL_SHARDS: u16 = 8;
    const FIRST_SPARE: u8 = 64;
    const WITNESS: u8 = 128;
    /// The number of the first spare among all processes.
    const FIRST_SPARE_NODE: u16 = 1_536;

    pub(crate) fn is_witness(self) -> bool {
        self.0 >= Self::WITNESS
    }

    pub(crate) fn as_witness(self) -> Self {
        Self(self.0 | Self::WITNESS)
    }

    /// Whether it is a replica on one of the shard's home nodes.
    pub(crate) fn is_home(self) -> bool {
        self.0 < Self::SETS
    }

    /// The name of its process, such as `r1s0` or `spare2`, if it is of `shard`.
    pub(crate) fn process_name(self, shard: ShardId) -> String {
        match self.locate(shard) {
            Ok((set, home)) => format!("r{set}s{home}"),
            Err(spare) => format!("spare{spare}"),
        }
    }

    /// The number of that process, in a cluster of so many `shards`.
    pub(crate) fn node(self, shard: ShardId, shards: u16) -> u16 {
        self.locate(shard)
            .map_or_else(|spare| Self::FIRST_SPARE_NODE + spare, |(set, home)| set * shards + home)
    }

    /// A node's replica set and home shard, or else a spare's number.
    fn locate(self, shard: ShardId) -> Result<(u16, u16), u16> {
        let number = self.0 & !Self::WITNESS;
        if let Some(spare) = number.checked_sub(Self::FIRST_SPARE) {
            return Err(spare.into());
        }
        let within_pool = (shard.0 + u16::from(number / Self::SETS)) % Self::POOL_SHARDS;
        Ok(((number % Self::SETS).into(), shard.0 - shard.0 % Self::POOL_SHARDS + within_pool))
    }
}
