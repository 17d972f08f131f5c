//! The shape of a cluster: replicas by shards.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{NodeSet, ShardSet};

/// Tells one cluster from another. Drawn at random by `init`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One life of a node. It is random, because a counter on a disk that was rolled back would repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A part of the accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u8);

impl ShardId {
    /// Its place in a list of shards.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// A place in the grid: `replica * shards + shard`. It is also the number of the node's sequencer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u8);

impl NodeId {
    /// Its place in a list of nodes.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// How many replicas and shards a cluster has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid {
    /// Full replicas of the ledger.
    pub replicas: u8,
    /// Nodes in each replica.
    pub shards: u8,
}

impl Grid {
    /// Every node sends to every other in each slot, so larger grids make no sense.
    pub const MAX_NODES: usize = 64;

    /// How many nodes it has.
    pub fn size(self) -> usize {
        usize::from(self.replicas) * usize::from(self.shards)
    }

    /// Every node.
    pub fn nodes(self) -> NodeSet {
        (0..self.size()).map(|index| NodeId(index as u8)).collect()
    }

    /// Every shard.
    pub fn shard_ids(self) -> impl Iterator<Item = ShardId> + Clone {
        (0..self.shards).map(ShardId)
    }

    /// The shards for which `keep` holds.
    pub fn shards_where(self, mut keep: impl FnMut(ShardId) -> bool) -> ShardSet {
        self.shard_ids().filter(|&shard| keep(shard)).collect()
    }

    /// The node that holds `shard` in `replica_set`.
    pub fn node(self, replica_set: u8, shard: ShardId) -> NodeId {
        NodeId(replica_set * self.shards + shard.0)
    }

    /// The replica that `node` is part of.
    pub fn replica_set_of(self, node: NodeId) -> u8 {
        node.0 / self.shards
    }

    /// The shard that `node` holds.
    pub fn shard_of(self, node: NodeId) -> ShardId {
        ShardId(node.0 % self.shards)
    }

    /// Every node that holds `shard`.
    pub fn replicas_of(self, shard: ShardId) -> NodeSet {
        (0..self.replicas).map(|replica_set| self.node(replica_set, shard)).collect()
    }

    /// The name that people use, such as `r1s0`.
    pub fn name(self, node: NodeId) -> String {
        format!("r{}s{}", self.replica_set_of(node), self.shard_of(node).0)
    }

    /// The node with this name, if the grid has one.
    pub fn find(self, name: &str) -> Option<NodeId> {
        self.nodes().iter().find(|&node| self.name(node) == name)
    }
}
