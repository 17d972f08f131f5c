//! The shape of a cluster: replicas by shards.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::AccountId;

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

/// A place in the grid: `replica * shards + shard`. It is also the number of the node's lane.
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
    /// Full copies of the ledger.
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

    /// The node that holds `shard` in `replica`.
    pub fn node(self, replica: u8, shard: ShardId) -> NodeId {
        NodeId(replica * self.shards + shard.0)
    }

    /// The replica that `node` is part of.
    pub fn replica_of(self, node: NodeId) -> u8 {
        node.0 / self.shards
    }

    /// The shard that `node` holds.
    pub fn shard_of(self, node: NodeId) -> ShardId {
        ShardId(node.0 % self.shards)
    }

    /// Every node that holds `shard`.
    pub fn copies_of(self, shard: ShardId) -> NodeSet {
        (0..self.replicas).map(|replica| self.node(replica, shard)).collect()
    }

    /// The shard that holds `account`. This is part of the on-disk format.
    #[inline]
    pub fn shard_for(self, account: AccountId) -> ShardId {
        let mixed = (account.0 ^ (account.0 >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ (mixed >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ShardId((((mixed >> 32) * u64::from(self.shards)) >> 32) as u8)
    }

    /// The name that people use, such as `r1s0`.
    pub fn name(self, node: NodeId) -> String {
        format!("r{}s{}", self.replica_of(node), self.shard_of(node).0)
    }

    /// The node with this name, if the grid has one.
    pub fn find(self, name: &str) -> Option<NodeId> {
        self.nodes().iter().find(|&node| self.name(node) == name)
    }
}

/// A set of nodes, one bit each.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeSet(pub u64);

impl NodeSet {
    /// No node.
    pub const EMPTY: Self = Self(0);

    /// Just `node`.
    pub fn only(node: NodeId) -> Self {
        Self(1 << node.0)
    }

    /// Whether `node` is in the set.
    pub fn contains(self, node: NodeId) -> bool {
        self.0 & Self::only(node).0 != 0
    }

    /// The set and `node`.
    pub fn with(self, node: NodeId) -> Self {
        self | Self::only(node)
    }

    /// The set but for `node`.
    pub fn without(self, node: NodeId) -> Self {
        self - Self::only(node)
    }

    /// How many nodes it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The nodes, lowest first.
    pub fn iter(self) -> impl Iterator<Item = NodeId> + Clone {
        let mut left = self.0;
        std::iter::from_fn(move || {
            let lowest = (left != 0).then(|| NodeId(left.trailing_zeros() as u8));
            left &= left.wrapping_sub(1);
            lowest
        })
    }

    /// The nodes for which `keep` holds.
    pub fn filter(self, mut keep: impl FnMut(NodeId) -> bool) -> Self {
        self.iter().filter(|&node| keep(node)).collect()
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self::EMPTY, Self::with)
    }
}

impl BitAnd for NodeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for NodeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for NodeSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}
