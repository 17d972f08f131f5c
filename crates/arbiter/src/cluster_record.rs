//! What the voters keep about the cluster as a whole, in a chain of its own.

use serde::{Deserialize, Serialize};
use types::{Grid, ShardId, Version, VersionState};

/// The value of the cluster's record. It is written last when a cluster begins, so it also shows that every shard has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// The version in use. A program reads the rest only if it speaks that, so it never writes a successor that lacks a field.
    pub versions: VersionState,
    /// How many shards the cluster began with. That fixes the processes' numbers for life.
    pub first_shards: u16,
    /// The shards that it has now.
    pub shards: Vec<ShardId>,
}

impl ClusterRecord {
    /// That of a cluster which begins with this `version`.
    pub fn first(grid: Grid, version: Version) -> Self {
        Self {
            versions: VersionState::first(version),
            first_shards: grid.shards,
            shards: grid.first_shards().collect(),
        }
    }
}
