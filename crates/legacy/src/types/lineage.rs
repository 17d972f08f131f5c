//! Which history a shard's log has.
//!
//! A shard normally has one history. After `recover accept-loss` or a restore it has another, which shares only a beginning
//! with the first, and whatever was read from the first must not be believed any more. Slots cannot tell the two apart, as both
//! may use the same ones. Nor can epochs, as a rebuilt configuration uses their numbers again.
//!
//! But a history changes course only between two epochs, and an entry's digest covers all before it. So an epoch's entries,
//! a *branch*, are named by the first of them. Two logs that have the same branch agree as far as both go in it.

use serde::{Deserialize, Serialize};

use crate::types::{ClusterId, Digest, Malformed, Point, Reader, Slot};

/// The entries that a log has of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// The first of them.
    pub first: Point,
    /// They reach this slot.
    pub through: Slot,
}

impl Branch {
    /// The length of its encoding: `first slot u64 | first digest u64 | through u64`.
    pub(crate) const BYTES: usize = 24;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster that it was taken of.
    pub cluster: ClusterId,
    /// Its slot.
    pub slot: Slot,
    /// The old shards that this one comes from began no branch between this slot and the backup's, and so accepted no loss.
    pub settled: Slot,
}

/// The latest branches of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    pub(crate) const BRANCHES: usize = 16;

    /// Oldest first.
    pub fn branches(&self) -> impl DoubleEndedIterator<Item = Branch> + use<> {
        self.branches.into_iter().filter(|branch| *branch != Branch::default())
    }

    /// The branch that the log ends in.
    pub(crate) fn newest(&self) -> Option<Branch> {
        self.branches().next_back()
    }

    /// Notes that the log now ends as `branch` does: further on in its newest branch, or in a new one.
    pub(crate) fn reach(&mut self, branch: Branch) {
        if self.newest().is_none_or(|newest| newest.first != branch.first) {
            self.branches.rotate_left(1);
        }
        self.branches[Self::BRANCHES - 1] = branch;
    }

    /// Notes that the log has a further entry at `point`, which may be the first of its epoch.
    pub(crate) fn append(&mut self, point: Point, begins_epoch: bool) {
        let first = self.newest().filter(|_| !begins_epoch).map_or(point, |branch| branch.first);
        self.reach(Branch { first, through: point.slot });
    }

    /// How far the log goes in the branch that begins with `first`, if it has that one.
    pub(crate) fn end_of(&self, first: Point) -> Option<Slot> {
        self.branches().find(|branch| branch.first == first).map(|branch| branch.through)
    }

    /// Whether whoever has read as far as `read` has read this very history. The newest branch may have grown since.
    pub(crate) fn has(&self, read: Branch) -> bool {
        self.newest().is_some_and(|newest| newest.first == read.first)
            || self.end_of(read.first).is_some_and(|end| read.through <= end)
    }

    /// Appends it to `out`, as the payload of an answer.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let origin = self.origin.map_or([0; 3], |origin| [origin.cluster.0, origin.slot.0, origin.settled.0]);
        out.extend(origin.map(u64::to_le_bytes).as_flattened());
        self.branches().for_each(|branch| branch.encode(out));
    }
}
