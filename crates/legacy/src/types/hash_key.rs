//! The cluster's secret key for hashing what callers choose: account numbers, request IDs and payloads.
//!
//! Whoever can predict a hash can pick thousands of inputs that collide, and make every lookup walk past them all.
//! SipHash-1-3 is a pseudorandom function, so without the key its values cannot be predicted, even by a caller who
//! has learned some of them from the answers' positions or timing. journal/decisions/keyed-hashes.md has the alternatives.

use std::fmt;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// A cluster's secret. It is drawn with the first configurations, and never changes. Nodes, operators and backups know
/// it. It must never reach a gateway, the cluster file, a log or a metric.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HashKey(pub [u8; 16]);

/// What a hash is used for. Each use has a function of its own: if the accounts' index shared one with the
/// buckets, all the accounts of a shard would crowd into one range of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashUse {
    /// Places an account or a request in a hash table.
    Table = 2,
    /// Stands for a request's amount and payload, which a retry must repeat.
    Terms = 3,
    /// Makes the ID under which a decision about an old ID is filed.
    StandIn = 4,
    /// Hides an account's profile in the feed.
    Profile = 5,
}

impl HashKey {
    /// Marks a backup of format 1, whose cluster had no key. No configuration may have it.
    pub(crate) const NONE: Self = Self([0; 16]);

    /// A key of these bytes, which must be random and secret.
    pub(crate) const fn new(random: [u8; 16]) -> Self {
        Self(random)
    }

    /// The hash of `bytes`. It is part of the on-disk format.
    pub(crate) fn hash(&self, purpose: HashUse, bytes: &[u8]) -> u64 {
        self.hasher(purpose).hash(bytes)
    }

    /// The hash of these words' little-endian bytes. Knowing how many there are makes it faster.
    pub(crate) fn hash_words<const N: usize>(&self, purpose: HashUse, words: [u64; N]) -> u64 {
        let mut hasher = self.hasher(purpose);
        words.into_iter().for_each(|word| hasher.write_u64(word.to_le()));
        hasher.finish()
    }

    fn hasher(&self, purpose: HashUse) -> SipHasher13 {
        let key = u128::from_le_bytes(self.0);
        SipHasher13::new_with_keys(key as u64 ^ purpose as u64, (key >> 64) as u64)
    }
}

impl fmt::Debug for HashKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("HashKey(secret)")
    }
}
