//! Which shard has an account: a keyed hash gives the account a bucket, and each shard has a range of buckets.

use serde::{Deserialize, Serialize};

use crate::{AccountId, HashKey, HashUse, ShardId, ShardSet};

/// One of a fixed number of parts of the accounts. An account never changes its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BucketId(pub u16);

impl BucketId {
    /// How many there are: enough for 500 shards to be within 3% of one size.
    pub const COUNT: usize = 1 << 14;
}

/// An account's keyed hash, turned so that hashes sort by bucket. A range of buckets is thus a range of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccountHash(pub u64);

impl AccountHash {
    const BUCKET_BITS: u32 = BucketId::COUNT.ilog2();

    /// That of `account`.
    #[inline]
    pub fn of(key: &HashKey, account: AccountId) -> Self {
        Self::from_keyed(key.hash_words(HashUse::Bucket, [account.0]))
    }

    /// That of the account whose number has this hash under [`HashUse::Bucket`].
    #[inline]
    pub fn from_keyed(hash: u64) -> Self {
        Self(hash.rotate_right(Self::BUCKET_BITS))
    }

    /// The bucket that has the account.
    #[inline]
    pub fn bucket(self) -> BucketId {
        BucketId((self.0 >> (u64::BITS - Self::BUCKET_BITS)) as u16)
    }
}

/// The one function from accounts to shards. It is part of the on-disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    key: HashKey,
    shards: u16,
}

impl ShardMap {
    /// Divides the buckets evenly among so many shards.
    pub fn new(key: HashKey, shards: u16) -> Self {
        Self { key, shards }
    }

    /// How many shards it divides the accounts among.
    pub fn shards(&self) -> u16 {
        self.shards
    }

    /// The bucket that has `account`.
    #[inline]
    pub fn bucket_for(&self, account: AccountId) -> BucketId {
        AccountHash::of(&self.key, account).bucket()
    }

    /// The shard that has `bucket`.
    #[inline]
    pub fn shard_of(&self, bucket: BucketId) -> ShardId {
        ShardId((usize::from(bucket.0) * usize::from(self.shards) / BucketId::COUNT) as u16)
    }

    /// The shard that has `account`.
    #[inline]
    pub fn shard_for(&self, account: AccountId) -> ShardId {
        if self.shards == 1 { ShardId(0) } else { self.shard_of(self.bucket_for(account)) }
    }

    /// The accounts of `shard`, in order, from the number `first` on. They need not be open.
    pub fn accounts_of(self, shard: ShardId, first: u64) -> impl Iterator<Item = AccountId> {
        (first..=u64::MAX).map(AccountId).filter(move |&account| self.shard_for(account) == shard)
    }

    /// The shards of `other` that can have accounts of this map's `shard`.
    pub fn overlap(&self, shard: ShardId, other: &Self) -> ShardSet {
        if self.key != other.key {
            return (0..other.shards).map(ShardId).collect();
        }
        let buckets = (0..BucketId::COUNT as u16).map(BucketId);
        buckets
            .filter(|&bucket| self.shard_of(bucket) == shard)
            .map(|bucket| other.shard_of(bucket))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(key: &[u8], shards: u16) -> ShardMap {
        ShardMap::new(HashKey::derived_from(key), shards)
    }

    #[test]
    fn a_bucket_is_the_low_bits_of_the_hash_as_in_every_release() {
        let map = map(b"any", 3);
        for number in 0..1_000 {
            let released = map.key.hash_words(HashUse::Bucket, [number]) % (1 << 14);
            assert_eq!(u64::from(map.bucket_for(AccountId(number)).0), released);
        }
    }

    #[test]
    fn accounts_that_share_a_shard_under_one_key_are_spread_evenly_under_another() {
        let (guessed, real, mut counts) = (map(b"guessed", 8), map(b"real", 8), [0; 8]);
        for account in guessed.accounts_of(ShardId(0), 0).take(8_000) {
            counts[real.shard_for(account).index()] += 1;
        }
        assert!(counts.iter().all(|count| (850..1_150).contains(count)), "{counts:?}");
    }

    #[test]
    fn every_account_comes_from_a_shard_that_overlaps_its_new_one() {
        let maps = |key: &'static [u8]| [1, 2, 3, 4, 7, 16, 17].map(|shards| map(key, shards));
        for old in maps(b"same").iter().chain(&maps(b"other")) {
            for new in maps(b"same") {
                let overlaps: Vec<_> =
                    (0..new.shards).map(|shard| new.overlap(ShardId(shard), old)).collect();
                for account in (0..2_000).map(AccountId) {
                    assert!(overlaps[new.shard_for(account).index()].contains(old.shard_for(account)));
                }
                assert!(*old != new || overlaps.iter().all(|shards| shards.len() == 1));
            }
        }
    }
}
