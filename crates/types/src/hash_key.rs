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
pub struct HashKey([u8; 16]);

/// What a hash is used for. Each use has a function of its own: if the accounts' index shared one with the
/// buckets, all the accounts of a shard would crowd into one range of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashUse {
    /// Gives an account its bucket, and so its shard.
    Bucket = 1,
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
    pub const NONE: Self = Self([0; 16]);

    /// A key of these bytes, which must be random and secret.
    pub const fn new(random: [u8; 16]) -> Self {
        Self(random)
    }

    /// A key that is as secret as `material` is. Tests make theirs from a seed.
    pub fn derived_from(material: &[u8]) -> Self {
        Self(siphasher::sip128::SipHasher24::new().hash(material).as_bytes())
    }

    /// The hash of `bytes`. It is part of the on-disk format.
    #[inline(always)]
    pub fn hash(&self, purpose: HashUse, bytes: &[u8]) -> u64 {
        self.hasher(purpose).hash(bytes)
    }

    /// The hash of these words' little-endian bytes. Knowing how many there are makes it faster.
    #[inline(always)]
    pub fn hash_words<const N: usize>(&self, purpose: HashUse, words: [u64; N]) -> u64 {
        let mut hasher = self.hasher(purpose);
        // An iterator's `for_each` would not be inlined, and `hash_columns` would then hash one at a time.
        for word in &words {
            hasher.write_u64(word.to_le());
        }
        hasher.finish()
    }

    /// Sets each of `hashes` to the [hash of the words](Self::hash_words) at its place in the `columns`.
    ///
    /// Where the processor has wide registers, it works on up to eight at once. The hashes are the same on any processor.
    #[allow(unsafe_code)]
    pub fn hash_columns<const N: usize>(&self, purpose: HashUse, columns: [&[u64]; N], hashes: &mut [u64]) {
        /// Has the compiler translate the one loop once more, for processors with `$feature`.
        macro_rules! try_with {
            ($feature:tt) => {
                #[cfg(target_arch = "x86_64")]
                if is_x86_feature_detected!($feature) {
                    #[target_feature(enable = $feature)]
                    fn wide<const N: usize>(key: HashKey, purpose: HashUse, from: [&[u64]; N], to: &mut [u64]) {
                        key.hash_each(purpose, from, to);
                    }
                    // SAFETY: the function is safe on a processor with this feature, which has just been detected.
                    return unsafe { wide(*self, purpose, columns, hashes) };
                }
            };
        }
        try_with!("avx512f");
        try_with!("avx2");
        self.hash_each(purpose, columns, hashes);
    }

    #[inline(always)]
    fn hash_each<const N: usize>(self, purpose: HashUse, columns: [&[u64]; N], hashes: &mut [u64]) {
        assert!(columns.iter().all(|column| column.len() >= hashes.len()), "every hash has its words");
        for (place, hash) in hashes.iter_mut().enumerate() {
            *hash = self.hash_words::<N>(purpose, std::array::from_fn(|column| columns[column][place]));
        }
    }

    #[inline(always)]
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_hash_as_their_bytes_do() {
        let (key, words) = (HashKey::derived_from(b"test"), [1, u64::MAX - 7, 0x0102_0304_0506_0708]);
        let bytes = words.map(u64::to_le_bytes);
        assert_eq!(key.hash_words(HashUse::Table, words), key.hash(HashUse::Table, bytes.as_flattened()));
        assert_eq!(key.hash_words(HashUse::Bucket, [words[2]]), key.hash(HashUse::Bucket, &bytes[2]));
    }

    #[test]
    fn columns_of_any_length_hash_as_their_words_do() {
        let key = HashKey::derived_from(b"test");
        let words = Vec::from_iter((0..100).map(|number| key.hash_words(HashUse::Terms, [number])));
        for count in 0..words.len() - 2 {
            let mut hashes = vec![0; count];
            key.hash_columns(HashUse::Table, [&words, &words[1..], &words[2..]], &mut hashes);
            let singly = words.array_windows().map(|&three| key.hash_words::<3>(HashUse::Table, three));
            assert_eq!(hashes, Vec::from_iter(singly.take(count)));
        }
    }
}
