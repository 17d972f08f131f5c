//! The archive as one manifest lists it.

use std::ops::Range;

use client::Decision;
use client::feed::{Change, FeedPosition};
use place::Place;
use types::{AccountId, Branch, Lineage, RequestId, ShardId, Slot, UnixTime};

use crate::manifest::Manifest;
use crate::{Archive, ArchiveError, Coverage, History, Result};

/// The archive at one moment.
#[derive(Debug)]
pub struct View<'a> {
    archive: &'a Archive,
    manifest: &'a Manifest,
}

/// What the archive has of a shard whose history it is known to have read.
#[derive(Clone, Copy, Debug)]
pub struct Confirmed {
    /// The time of which it has every change of that shard's accounts.
    pub coverage: Coverage,
    /// The branch that vouches for them.
    pub branch: Branch,
    /// Nobody could tell whether the shard still has the changes up to this slot, so no request may be settled with them.
    pub unconfirmed_through: Slot,
}

impl Archive {
    /// Shows `look` the archive as it is now. It is called again if a merge has removed a file that it was about to read.
    pub fn read<T>(&self, look: impl FnMut(&View) -> Result<T>) -> Result<T> {
        let look = std::cell::RefCell::new(look);
        self.with_manifest(|manifest| look.borrow_mut()(&View { archive: self, manifest }))
    }

    /// Where it is kept.
    pub fn place(&self) -> &Place {
        &self.place
    }
}

impl View<'_> {
    /// For each account and ID, the changes that have that ID or name it as their hold, in the feed's order.
    pub fn records(&self, keys: &[(AccountId, RequestId)]) -> Result<Vec<Vec<Change>>> {
        let record = |&(account, id): &_| Ok(self.archive.history_in(self.manifest, account, id)?.changes);
        keys.iter().map(record).collect()
    }

    /// Fails unless the archive has the history of the shard that gave this answer to [`Lineage::request`].
    pub fn confirm(&self, lineage: &Decision) -> Result<Confirmed> {
        let shard = FeedPosition::from(lineage.position).shard();
        self.confirm_shard(
            shard,
            &Lineage::decode(&lineage.payload).or(Err(ArchiveError::Unconfirmed(shard)))?,
        )
    }

    /// The same for a shard that has said which lineage is `theirs`.
    pub fn confirm_shard(&self, shard: ShardId, theirs: &Lineage) -> Result<Confirmed> {
        let Manifest { lineages, complete_slot, unconfirmed_through, .. } = self.manifest;
        let branch = lineages.get(shard.index()).and_then(|read| read.at(*complete_slot));
        let branch = branch.filter(|&it| theirs.has(it)).ok_or(ArchiveError::Unconfirmed(shard))?;
        Ok(Confirmed {
            coverage: Coverage::of(self.manifest)?,
            branch,
            unconfirmed_through: *unconfirmed_through,
        })
    }

    /// Shows `take` each exception once, in no order.
    pub fn for_each_exception(&self, mut take: impl FnMut(&Change)) -> Result<()> {
        self.for_each_change(UnixTime(0)..UnixTime(u64::MAX), |change| {
            if change.kind_name() == "exception" {
                take(change);
            }
        })
    }

    /// Shows `take` each change of these `times` once, in no order.
    pub fn for_each_change(&self, times: Range<UnixTime>, mut take: impl FnMut(&Change)) -> Result<()> {
        for run in crate::manifest::runs(&self.archive.place, &self.manifest.entries, |_: &_| true) {
            self.archive.open(&run?)?.for_each(|change| {
                if times.contains(&change.time) {
                    take(&change);
                }
            })?;
        }
        Ok(())
    }
}

impl History {
    /// The part of a [record](View::records) that has this very `id`.
    pub fn of(id: RequestId, mut record: Vec<Change>, coverage: Coverage) -> Self {
        record.retain(|change| change.id == id && !change.is_expiry());
        Self { changes: record, coverage }
    }
}
