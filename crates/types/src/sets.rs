//! Sets of replicas, of processes and of shards, with one bit for each.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::{Grid, NodeId, ReplicaId, ShardId};

// A generic type would do the same, but would need every derive written out by hand.
macro_rules! set {
    ($(#[$about:meta])* $set:ident of $member:ident below $limit:expr) => {
        $(#[$about])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $set([u64; $limit.div_ceil(64)]);

        impl $set {
            /// No member.
            pub const EMPTY: Self = Self([0; _]);

            /// Just `member`.
            pub fn only(member: $member) -> Self {
                Self::EMPTY.with(member)
            }

            /// Whether `member` is in the set.
            pub fn contains(&self, member: $member) -> bool {
                self.0.get(member.index() / 64).is_some_and(|word| word >> (member.index() % 64) & 1 != 0)
            }

            /// The set and `member`.
            #[inline]
            pub fn with(self, member: $member) -> Self {
                let (word, bit) = (member.index() / 64, member.index() % 64);
                assert!(word < self.0.len(), "a set has a bit for every member");
                // Changing one word in memory would stall the processor when the whole set is next read.
                Self(std::array::from_fn(|at| self.0[at] | u64::from(at == word) << bit))
            }

            /// The set but for `member`.
            pub fn without(self, member: $member) -> Self {
                self - Self::only(member)
            }

            /// How many members it has.
            pub fn len(self) -> usize {
                self.0.iter().map(|word| word.count_ones() as usize).sum()
            }

            /// Whether it has none.
            pub fn is_empty(self) -> bool {
                self == Self::EMPTY
            }

            /// The members, lowest first.
            pub fn iter(self) -> impl Iterator<Item = $member> + Clone {
                let (mut word, mut at) = (self.0[0], 0);
                std::iter::from_fn(move || {
                    while word == 0 {
                        (word, at) = (*self.0.get(at + 1)?, at + 1);
                    }
                    let lowest = at * 64 + word.trailing_zeros() as usize;
                    word &= word - 1;
                    Some($member(lowest as _))
                })
            }

            /// The members for which `keep` holds.
            pub fn filter(self, mut keep: impl FnMut($member) -> bool) -> Self {
                self.iter().filter(|&member| keep(member)).collect()
            }

            fn combine(self, other: Self, words: impl Fn(u64, u64) -> u64) -> Self {
                Self(std::array::from_fn(|at| words(self.0[at], other.0[at])))
            }
        }

        impl FromIterator<$member> for $set {
            fn from_iter<I: IntoIterator<Item = $member>>(members: I) -> Self {
                members.into_iter().fold(Self::EMPTY, Self::with)
            }
        }

        impl BitAnd for $set {
            type Output = Self;

            fn bitand(self, other: Self) -> Self {
                self.combine(other, |ours, theirs| ours & theirs)
            }
        }

        impl BitOr for $set {
            type Output = Self;

            fn bitor(self, other: Self) -> Self {
                self.combine(other, |ours, theirs| ours | theirs)
            }
        }

        impl Sub for $set {
            type Output = Self;

            fn sub(self, other: Self) -> Self {
                self.combine(other, |ours, theirs| ours & !theirs)
            }
        }

        impl fmt::Debug for $set {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.debug_set().entries(self.iter().map(|member| member.0)).finish()
            }
        }
    };
}

set! {
    /// Some of one shard's replicas and witnesses.
    ReplicaSet of ReplicaId below ReplicaId::LIMIT
}

impl ReplicaSet {
    /// Those that are replicas.
    pub fn replicas(self) -> Self {
        Self([self.0[0], self.0[1], 0, 0])
    }

    /// Those that are witnesses.
    pub fn witnesses(self) -> Self {
        self - self.replicas()
    }

    /// Their processes, each by the number that it has as a replica.
    pub fn processes(self) -> Self {
        self.iter().map(ReplicaId::as_replica).collect()
    }
}

set! {
    /// Some of the cluster's processes. It takes 200 bytes, so code on the path of a request does without it.
    NodeSet of NodeId below NodeId::LIMIT
}

set! {
    /// Some of the cluster's shards.
    ShardSet of ShardId below Grid::MAX_SHARDS
}

/// For `#[serde(with)]`: writes a [`NodeSet`] as a list of node numbers, which a person can read.
pub mod node_list {
    use crate::{NodeId, NodeSet};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// Writes the list.
    pub fn serialize<S: Serializer>(nodes: &NodeSet, serializer: S) -> Result<S::Ok, S::Error> {
        nodes.iter().collect::<Vec<_>>().serialize(serializer)
    }

    /// Reads the list, and refuses a number that no process can have.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeSet, D::Error> {
        let nodes = Vec::<NodeId>::deserialize(deserializer)?;
        if nodes.iter().any(|node| node.index() >= NodeId::LIMIT) {
            return Err(D::Error::custom(
                "a node's number is replica * shards + shard, a router's is 1024 more than its own, and a spare's 1536",
            ));
        }
        Ok(nodes.into_iter().collect())
    }
}
