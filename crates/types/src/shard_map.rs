//! Which shard has an account: a keyed hash gives the account a bucket, and each shard has a range of buckets.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Grid, HashKey, HashUse, ShardId, ShardSet, Slot};

/// One of a fixed number of parts of the accounts. An account never changes its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

    /// The lowest hash in `bucket`, if there is such a bucket.
    pub fn first_in(bucket: BucketId) -> Option<Self> {
        Buckets::ALL.contains(bucket).then(|| Self::from_keyed(bucket.0.into()))
    }

    /// The bucket that has the account.
    #[inline]
    pub fn bucket(self) -> BucketId {
        BucketId((self.0 >> (u64::BITS - Self::BUCKET_BITS)) as u16)
    }
}

/// A range of buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Buckets {
    /// The first of them.
    pub first: BucketId,
    /// The one after the last.
    pub end: BucketId,
}

impl Buckets {
    /// Every bucket.
    pub const ALL: Self = Self { first: BucketId(0), end: BucketId(BucketId::COUNT as u16) };
    /// No split leaves a shard with fewer.
    pub const FEWEST: usize = 16;

    /// Whether `bucket` is one of them.
    #[inline]
    pub fn contains(self, bucket: BucketId) -> bool {
        (self.first..self.end).contains(&bucket)
    }

    /// How many they are.
    pub fn len(self) -> usize {
        self.end.0.saturating_sub(self.first.0).into()
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Each of them, in order.
    pub fn iter(self) -> impl Iterator<Item = BucketId> {
        (self.first.0..self.end.0).map(BucketId)
    }

    /// Whether some bucket is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.first.max(other.first) < self.end.min(other.end)
    }

    /// The first bucket of the upper half, which a split gives to the child, unless they are too few to be split.
    pub fn middle(self) -> Option<BucketId> {
        (self.len() >= 2 * Self::FEWEST).then(|| BucketId(self.first.0.midpoint(self.end.0)))
    }
}

/// A split that has been decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Split {
    /// The shard that kept the lower half of its buckets.
    pub parent: ShardId,
    /// The new shard, which took the upper half.
    pub child: ShardId,
    /// The child's first bucket, which stays its first for ever.
    pub first_bucket: BucketId,
    /// The slot of the last entry that the two logs have in common.
    pub cut: Slot,
}

/// How a cluster divided the accounts when it began: evenly, among so many shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstMap {
    key: HashKey,
    shards: u16,
}

impl FirstMap {
    /// How many shards the cluster began with.
    pub fn shards(&self) -> u16 {
        self.shards
    }

    fn first_bucket_of(&self, shard: u16) -> BucketId {
        BucketId((usize::from(shard) * BucketId::COUNT).div_ceil(self.shards.into()) as u16)
    }
}

/// The one function from accounts to shards, as far as its holder has learned of splits. It is part of the on-disk format.
///
/// A shard's first bucket never changes. So splits may be learned in any order, and the best guess for a bucket is the known
/// shard with the greatest first bucket that is not above it. That shard has the bucket, or knows who took it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Listed", into = "Listed")]
pub struct ShardMap {
    first: FirstMap,
    learned: Option<Arc<Learned>>,
}

#[derive(PartialEq, Eq)]
struct Learned {
    /// In the order of their children.
    splits: Vec<Split>,
    /// The shard of each run of `1 << run_bits` buckets. The runs are as long as the ranges allow, to spare the cache.
    owners: Box<[ShardId]>,
    run_bits: u32,
}

impl fmt::Debug for Learned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.splits.fmt(f)
    }
}

#[derive(Serialize, Deserialize)]
struct Listed {
    first: FirstMap,
    splits: Vec<Split>,
}

impl From<ShardMap> for Listed {
    fn from(map: ShardMap) -> Self {
        Self { first: map.first, splits: map.splits().to_vec() }
    }
}

impl From<Listed> for ShardMap {
    fn from(Listed { first, splits }: Listed) -> Self {
        Self::from(first).with(splits)
    }
}

impl From<FirstMap> for ShardMap {
    fn from(first: FirstMap) -> Self {
        Self { first, learned: None }
    }
}

impl ShardMap {
    /// Divides the buckets evenly among the `shards` that a cluster begins with.
    pub fn new(key: HashKey, shards: u16) -> Self {
        FirstMap { key, shards }.into()
    }

    /// The map without any split.
    pub fn first(&self) -> FirstMap {
        self.first
    }

    /// How many shards the cluster began with.
    pub fn shards(&self) -> u16 {
        self.first.shards
    }

    /// The splits that it has learned, in the order of their children's numbers.
    pub fn splits(&self) -> &[Split] {
        self.learned.as_ref().map_or(&[], |learned| &learned.splits)
    }

    /// Adds `split`, and returns whether that was news. One that does not fit what is known is ignored.
    pub fn learn(&mut self, split: Split) -> bool {
        let known = self.splits().len();
        *self = self.clone().with([split]);
        self.splits().len() > known
    }

    /// The map that has also [learned](Self::learn) these splits.
    pub fn with(self, news: impl IntoIterator<Item = Split>) -> Self {
        let mut news = news.into_iter().filter(|split| self.origin_of(split.child).is_none()).peekable();
        if news.peek().is_none() {
            return self.clone();
        }
        let mut splits = self.splits().to_vec();
        let mut firsts: BTreeMap<_, _> = self.first_buckets().collect();
        for split in news {
            let is_new = (self.shards().into()..Grid::MAX_SHARDS).contains(&split.child.index())
                && splits.iter().all(|known| known.child != split.child);
            let is_free =
                Buckets::ALL.contains(split.first_bucket) && !firsts.contains_key(&split.first_bucket);
            if is_new && is_free && split.parent != split.child && split.parent.index() < Grid::MAX_SHARDS {
                firsts.insert(split.first_bucket, split.child);
                splits.push(split);
            }
        }
        splits.sort_by_key(|split| split.child);
        let run_bits = firsts.keys().fold(Buckets::ALL.end.0, |bits, first| bits | first.0).trailing_zeros();
        let owner = |bucket| firsts.range(..=bucket).next_back().map_or(ShardId(0), |(_, &shard)| shard);
        let owners = Buckets::ALL.iter().step_by(1 << run_bits).map(owner).collect();
        let learned = (!splits.is_empty()).then(|| Arc::new(Learned { splits, owners, run_bits }));
        Self { first: self.first, learned }
    }

    /// The map under which the entries of `slot` were decided.
    pub fn at(&self, slot: Slot) -> Self {
        Self::from(self.first).with(self.splits().iter().copied().filter(|split| split.cut < slot))
    }

    /// Every shard that it knows. Their numbers may have gaps.
    pub fn shard_ids(&self) -> ShardSet {
        self.first_buckets().map(|(_, shard)| shard).collect()
    }

    /// The split that made `shard`, if it knows of one.
    pub fn origin_of(&self, shard: ShardId) -> Option<Split> {
        let splits = self.splits();
        splits.binary_search_by_key(&shard, |split| split.child).ok().map(|at| splits[at])
    }

    /// The buckets that it takes `shard` to have, if it knows that shard.
    pub fn buckets_of(&self, shard: ShardId) -> Option<Buckets> {
        let (first, _) = self.first_buckets().find(|&(_, it)| it == shard)?;
        let end = self.first_buckets().map(|(it, _)| it).filter(|&it| it > first).min();
        Some(Buckets { first, end: end.unwrap_or(Buckets::ALL.end) })
    }

    fn first_buckets(&self) -> impl Iterator<Item = (BucketId, ShardId)> {
        let of_first = (0..self.shards()).map(|shard| (self.first.first_bucket_of(shard), ShardId(shard)));
        of_first.chain(self.splits().iter().map(|split| (split.first_bucket, split.child)))
    }

    /// The bucket that has `account`.
    #[inline]
    pub fn bucket_for(&self, account: AccountId) -> BucketId {
        AccountHash::of(&self.first.key, account).bucket()
    }

    /// The shard that has `bucket`.
    #[inline]
    pub fn shard_of(&self, bucket: BucketId) -> ShardId {
        match &self.learned {
            None => ShardId((usize::from(bucket.0) * usize::from(self.shards()) / BucketId::COUNT) as u16),
            Some(learned) => learned.owners[usize::from(bucket.0) >> learned.run_bits],
        }
    }

    /// The shard that has `account`.
    #[inline]
    pub fn shard_for(&self, account: AccountId) -> ShardId {
        let is_alone = self.shards() == 1 && self.learned.is_none();
        if is_alone { ShardId(0) } else { self.shard_of(self.bucket_for(account)) }
    }

    /// The accounts of `shard`, in order, from the number `first` on. They need not be open.
    pub fn accounts_of(&self, shard: ShardId, first: u64) -> impl Iterator<Item = AccountId> + use<> {
        let map = self.clone();
        (first..=u64::MAX).map(AccountId).filter(move |&account| map.shard_for(account) == shard)
    }

    /// The shards of `other` that can have accounts of this map's `shard`.
    pub fn overlap(&self, shard: ShardId, other: &Self) -> ShardSet {
        if self.first.key != other.first.key {
            return other.shard_ids();
        }
        let buckets = self.buckets_of(shard).into_iter().flat_map(Buckets::iter);
        buckets.map(|bucket| other.shard_of(bucket)).collect()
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
            let released = map.first.key.hash_words(HashUse::Bucket, [number]) % (1 << 14);
            assert_eq!(u64::from(map.bucket_for(AccountId(number)).0), released);
        }
    }

    /// Splits each of these shards in turn, at the slots 1, 2 and so on.
    fn split(mut map: ShardMap, parents: &[u16]) -> ShardMap {
        for (&parent, cut) in parents.iter().zip(1..) {
            let (parent, child) = (ShardId(parent), ShardId(map.shard_ids().len() as u16));
            let first_bucket = map.buckets_of(parent).unwrap().middle().unwrap();
            assert!(map.learn(Split { parent, child, first_bucket, cut: Slot(cut) }));
        }
        map
    }

    #[test]
    fn the_ranges_cover_every_bucket_once_and_agree_with_the_lookup() {
        for (shards, parents) in [(1, &[0, 1, 0][..]), (3, &[]), (3, &[2, 3, 0, 4]), (7, &[6, 6])] {
            let map = split(map(b"any", shards), parents);
            let ranges = Vec::from_iter(map.shard_ids().iter().map(|it| (it, map.buckets_of(it).unwrap())));
            assert_eq!(ranges.iter().map(|(_, range)| range.len()).sum::<usize>(), BucketId::COUNT);
            assert!(ranges.iter().all(|(shard, range)| range.iter().all(|it| map.shard_of(it) == *shard)));
        }
    }

    #[test]
    fn splits_are_learned_in_any_order_and_nonsense_is_not() {
        let whole = split(map(b"any", 2), &[1, 2, 1]);
        let mut learner = map(b"any", 2).with(whole.splits().iter().rev().copied());
        let (known, child) = (whole.splits()[0], ShardId(9));
        let misfits = [0, 1 << 14].map(|first| Split { child, first_bucket: BucketId(first), ..known });
        assert!(![known, Split { child, ..known }].iter().chain(&misfits).any(|&it| learner.learn(it)));
        assert_eq!(learner, whole);
        assert_eq!(crate::tagged::decode(&crate::tagged::encode(&whole)), Ok(whole.clone()));
        assert_eq!([1, 2].map(|slot| whole.at(Slot(slot))), [map(b"any", 2), split(map(b"any", 2), &[1])]);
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
                    (0..new.shards()).map(|shard| new.overlap(ShardId(shard), old)).collect();
                for account in (0..2_000).map(AccountId) {
                    assert!(overlaps[new.shard_for(account).index()].contains(old.shard_for(account)));
                }
                assert!(*old != new || overlaps.iter().all(|shards| shards.len() == 1));
            }
        }
    }
}
