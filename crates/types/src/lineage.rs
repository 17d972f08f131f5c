//! Which history a shard's log has.
//!
//! A shard normally has one history. After `recover accept-loss` or a restore it has another, which shares only a beginning
//! with the first, and whatever was read from the first must not be believed any more. Slots cannot tell the two apart, as both
//! may use the same ones. Nor can epochs, as a rebuilt configuration uses their numbers again.
//!
//! But a history changes course only between two epochs, and an entry's digest covers all before it. So an epoch's entries,
//! a *branch*, are named by the first of them. Two logs that have the same branch agree as far as both go in it.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BucketId, Buckets, ClusterId, Currency, Digest, Kind, Malformed, Point, Reader, Request,
    RequestId, Slot,
};

/// The entries that a log has of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch {
    /// The first of them.
    pub first: Point,
    /// They reach this slot.
    pub through: Slot,
}

impl Branch {
    /// The length of its encoding: `first slot u64 | first digest u64 | through u64`.
    pub const BYTES: usize = 24;

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.extend(
            [self.first.slot.0, self.first.digest.0, self.through.0].map(u64::to_le_bytes).as_flattened(),
        );
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let first = Point { slot: Slot(reader.u64()?), digest: Digest(reader.u64()?) };
        Ok(Self { first, through: Slot(reader.u64()?) })
    }
}

/// The backup that a cluster was restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster that it was taken of.
    pub cluster: ClusterId,
    /// Its slot.
    pub slot: Slot,
    /// The old shards that this one comes from began no branch between this slot and the backup's, and so accepted no loss.
    pub settled: Slot,
}

/// The latest branches of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Listed", into = "Listed")]
pub struct Lineage {
    /// What came before the log's first entry, if that is known to be a backup.
    pub origin: Option<Origin>,
    /// The newest is the last, and those that are unused come first.
    branches: [Branch; Self::BRANCHES],
}

#[derive(Serialize, Deserialize)]
struct Listed(Option<Origin>, Vec<Branch>);

impl From<Lineage> for Listed {
    fn from(lineage: Lineage) -> Self {
        Self(lineage.origin, lineage.branches().collect())
    }
}

impl From<Listed> for Lineage {
    fn from(Listed(origin, branches): Listed) -> Self {
        Self { origin, ..branches.into_iter().collect() }
    }
}

impl FromIterator<Branch> for Lineage {
    fn from_iter<I: IntoIterator<Item = Branch>>(branches: I) -> Self {
        let mut lineage = Self::default();
        branches.into_iter().for_each(|branch| lineage.reach(branch));
        lineage
    }
}

impl Lineage {
    /// How many branches it keeps. What was last read so many epochs ago can no longer be confirmed by it.
    pub const BRANCHES: usize = 16;
    /// The longest encoding: `origin's cluster u64 | origin's slot u64, or 0 | origin's settled slot u64 | branches, oldest first`.
    pub const MAX_BYTES: usize = 24 + Self::BRANCHES * Branch::BYTES;

    /// The read that returns the lineage of the shard that has `account`.
    pub fn request(account: AccountId) -> Request<'static> {
        Request { kind: Kind::READ_LINEAGE, id: RequestId(0), account, amount: 0, payload: &[] }
    }

    /// The same read, whose answer has the ledger time in place of a balance, in Unix milliseconds. Before rules 10 it has not.
    pub fn request_with_time(account: AccountId) -> Request<'static> {
        Request { amount: Self::WITH_TIME, ..Self::request(account) }
    }

    /// The amount that asks for that.
    pub const WITH_TIME: u64 = 1;

    /// The time in such a `balance`, unless that is a currency.
    pub fn millis_in(balance: i64) -> Option<u64> {
        u64::try_from(balance).ok().filter(|&it| it > u16::MAX.into())
    }

    /// The same read, whose answer has the shard's buckets in place of a balance. Before rules 11 it has not.
    pub fn request_with_buckets(account: AccountId) -> Request<'static> {
        Request { amount: Self::WITH_BUCKETS, ..Self::request(account) }
    }

    /// The amount that asks for that.
    pub const WITH_BUCKETS: u64 = 2;

    /// That balance. It is above the number of any currency.
    pub fn balance_for_buckets(Buckets { first, end }: Buckets) -> i64 {
        i64::from(end.0) << 16 | i64::from(first.0)
    }

    /// The buckets in such a `balance`, unless that is a currency.
    pub fn buckets_in(balance: i64) -> Option<Buckets> {
        let both = u32::try_from(balance).ok().filter(|&it| it > u16::MAX.into())?;
        Some(Buckets { first: BucketId(both as u16), end: BucketId((both >> 16) as u16) })
    }

    /// What the answer to the plain read has in place of a balance, from rules 9 on: the number of the account's currency, or -1.
    pub fn balance_for(currency: Option<Currency>) -> i64 {
        currency.map_or(-1, |it| it.code().into())
    }

    /// Undoes [`Self::balance_for`]. `None` if the answer does not tell whether the account has a currency.
    pub fn currency_in(balance: i64) -> Option<Option<Currency>> {
        (balance != 0).then(|| balance.try_into().ok().and_then(Currency::new))
    }

    /// Oldest first.
    pub fn branches(&self) -> impl DoubleEndedIterator<Item = Branch> + use<> {
        self.branches.into_iter().filter(|branch| *branch != Branch::default())
    }

    /// The branch that the log ends in.
    pub fn newest(&self) -> Option<Branch> {
        self.branches().next_back()
    }

    /// Notes that the log now ends as `branch` does: further on in its newest branch, or in a new one.
    pub fn reach(&mut self, branch: Branch) {
        if self.newest().is_none_or(|newest| newest.first != branch.first) {
            self.branches.rotate_left(1);
        }
        self.branches[Self::BRANCHES - 1] = branch;
    }

    /// Notes that the log has a further entry at `point`, which may be the first of its epoch.
    pub fn append(&mut self, point: Point, begins_epoch: bool) {
        let first = self.newest().filter(|_| !begins_epoch).map_or(point, |branch| branch.first);
        self.reach(Branch { first, through: point.slot });
    }

    /// How far the log goes in the branch that begins with `first`, if it has that one.
    pub fn end_of(&self, first: Point) -> Option<Slot> {
        self.branches().find(|branch| branch.first == first).map(|branch| branch.through)
    }

    /// Whether whoever has read as far as `read` has read this very history. The newest branch may have grown since.
    pub fn has(&self, read: Branch) -> bool {
        self.newest().is_some_and(|newest| newest.first == read.first)
            || self.end_of(read.first).is_some_and(|end| read.through <= end)
    }

    /// The slot up to which both logs are the same, if they still have a branch in common.
    pub fn last_common_slot(&self, other: &Self) -> Option<Slot> {
        self.branches().rev().find_map(|branch| Some(other.end_of(branch.first)?.min(branch.through)))
    }

    /// What vouches for everything up to `slot`: the first branch that gets so far, taken only to there.
    pub fn at(&self, slot: Slot) -> Option<Branch> {
        self.branches().find(|branch| slot <= branch.through).map(|branch| Branch { through: slot, ..branch })
    }

    /// Appends it to `out`, as the payload of an answer.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let origin = self.origin.map_or([0; 3], |origin| [origin.cluster.0, origin.slot.0, origin.settled.0]);
        out.extend(origin.map(u64::to_le_bytes).as_flattened());
        self.branches().for_each(|branch| branch.encode(out));
    }

    /// Reads such a payload.
    pub fn decode(payload: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(payload);
        let origin = Origin {
            cluster: ClusterId(reader.u64()?),
            slot: Slot(reader.u64()?),
            settled: Slot(reader.u64()?),
        };
        let mut lineage = Self { origin: (origin.slot > Slot(0)).then_some(origin), ..Self::default() };
        while ![0, crate::ProfileKey::BYTES].contains(&reader.rest().len()) {
            lineage.reach(Branch::decode(&mut reader)?);
        }
        Ok(lineage)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn branch(first: u64, digest: u64, through: u64) -> Branch {
        Branch { first: Point { slot: Slot(first), digest: Digest(digest) }, through: Slot(through) }
    }

    #[test]
    fn it_has_what_was_read_of_its_own_branches_and_nothing_of_others_in_the_same_slots() {
        let lineage: Lineage = [branch(1, 1, 5), branch(1, 1, 9), branch(20, 2, 30)].into_iter().collect();
        assert!([branch(1, 1, 9), branch(20, 2, 15), branch(20, 2, 99)].iter().all(|&it| lineage.has(it)));
        assert!(![branch(1, 1, 10), branch(20, 3, 25), Branch::default()].iter().any(|&it| lineage.has(it)));
        assert_eq!([10, 31].map(|slot| lineage.at(Slot(slot))), [Some(branch(20, 2, 10)), None]);
    }

    #[test]
    fn it_keeps_the_newest_branches_and_survives_its_encoding() {
        let origin = Some(Origin { cluster: ClusterId(7), slot: Slot(2), settled: Slot(1) });
        let lineage = Lineage { origin, ..(2..40).map(|slot| branch(slot, slot, slot)).collect() };
        assert_eq!(lineage.branches().next(), Some(branch(24, 24, 24)));
        let mut payload = Vec::new();
        lineage.encode(&mut payload);
        assert_eq!((payload.len(), Lineage::decode(&payload)), (Lineage::MAX_BYTES, Ok(lineage)));
    }
}
