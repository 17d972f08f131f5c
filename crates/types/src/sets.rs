//! Sets of nodes and of shards. A grid has at most 64 of either, so a set is one word.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardId};

// A generic type would do the same, but would need every derive written out by hand.
macro_rules! set {
    ($(#[$about:meta])* $set:ident of $member:ident) => {
        $(#[$about])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub struct $set(pub u64);

        impl $set {
            /// No member.
            pub const EMPTY: Self = Self(0);

            /// Just `member`.
            pub fn only(member: $member) -> Self {
                Self(1 << member.0)
            }

            /// Whether `member` is in the set.
            pub fn contains(self, member: $member) -> bool {
                self.0 & Self::only(member).0 != 0
            }

            /// The set and `member`.
            pub fn with(self, member: $member) -> Self {
                self | Self::only(member)
            }

            /// The set but for `member`.
            pub fn without(self, member: $member) -> Self {
                self - Self::only(member)
            }

            /// How many members it has.
            pub fn len(self) -> usize {
                self.0.count_ones() as usize
            }

            /// Whether it has none.
            pub fn is_empty(self) -> bool {
                self.0 == 0
            }

            /// The members, lowest first.
            pub fn iter(self) -> impl Iterator<Item = $member> + Clone {
                let mut left = self.0;
                std::iter::from_fn(move || {
                    let lowest = (left != 0).then(|| $member(left.trailing_zeros() as u8));
                    left &= left.wrapping_sub(1);
                    lowest
                })
            }

            /// The members for which `keep` holds.
            pub fn filter(self, mut keep: impl FnMut($member) -> bool) -> Self {
                self.iter().filter(|&member| keep(member)).collect()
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
                Self(self.0 & other.0)
            }
        }

        impl BitOr for $set {
            type Output = Self;

            fn bitor(self, other: Self) -> Self {
                Self(self.0 | other.0)
            }
        }

        impl Sub for $set {
            type Output = Self;

            fn sub(self, other: Self) -> Self {
                Self(self.0 & !other.0)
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
    /// A set of nodes, one bit each.
    NodeSet of NodeId
}

set! {
    /// A set of shards, one bit each.
    ShardSet of ShardId
}
