//! What the voters keep about the cluster as a whole, in a chain of its own.

use serde::{Deserialize, Serialize};
use types::{Grid, ShardId};

/// The value of the cluster's record. It is written last when a cluster begins, so it also shows that every shard has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The version of the protocol that every process speaks.
    pub version_in_use: u16,
    /// How many shards the cluster began with. That fixes the processes' numbers for life.
    pub first_shards: u16,
    /// The shards that it has now.
    pub shards: Vec<ShardId>,
}

impl ClusterRecord {
    pub(crate) fn first(grid: Grid) -> Self {
        Self { version_in_use: net::VERSION, first_shards: grid.shards, shards: grid.shard_ids().collect() }
    }
}
