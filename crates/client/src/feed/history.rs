//! Which [history](Lineage) a reader has read, and whether a shard still has it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use types::feed::{BlockHeader, Call, FeedPosition, Reply};
use types::{Branch, Ended, Lineage, ShardId, Slot};

use super::replicas::Replicas;
use super::{BETWEEN_BARRIERS, Bookmark, Cursor, FeedError, HistoryId, Sources, UNFITTING};

/// A reader fetches ahead of what it has returned, so it keeps many more branches than a lineage has.
const MOST_BRANCHES: usize = 1 << 14;

/// The branches that a reader has fetched, by shard. Its clones share them.
#[derive(Clone, Debug, Default)]
pub(super) struct Followed(Arc<Mutex<BTreeMap<ShardId, Fetched>>>);

#[derive(Debug)]
struct Fetched {
    /// The shard has no entry of its own up to this slot.
    born_after: Slot,
    branches: Vec<Branch>,
}

impl Followed {
    /// Adds a shard, with the branch that an `earlier` reader had got to. Returns whether it is new.
    pub(super) fn add(&self, shard: ShardId, born_after: Slot, earlier: Option<Branch>) -> bool {
        let mut shards = self.0.lock().unwrap();
        let is_new = !shards.contains_key(&shard);
        shards.entry(shard).or_insert_with(|| Fetched { born_after, branches: Vec::from_iter(earlier) });
        is_new
    }

    pub(super) fn extend(&self, shard: ShardId, fetched: &[Branch]) {
        let mut shards = self.0.lock().unwrap();
        let branches = &mut shards.get_mut(&shard).expect("a shard is added first").branches;
        for &branch in fetched {
            branches.pop_if(|newest| newest.first == branch.first);
            branches.push(branch);
        }
        let excess = branches.len().saturating_sub(MOST_BRANCHES);
        branches.drain(..excess);
    }

    pub(super) fn all_of(&self, shard: ShardId) -> Lineage {
        self.0.lock().unwrap()[&shard].branches.iter().copied().collect()
    }

    /// For each shard that existed in `slot`, the branch of its first entry in that slot or after it. The reader has passed the slot.
    pub(super) fn reaching(&self, slot: Slot) -> Vec<Branch> {
        let of_shard = |Fetched { branches, .. }: &Fetched| {
            let index = branches.partition_point(|branch| branch.through < slot);
            *branches.get(index).expect("a slot comes out only when every shard has got as far")
        };
        self.0.lock().unwrap().values().filter(|shard| shard.born_after < slot).map(of_shard).collect()
    }
}

impl Sources {
    /// The latest branches of a shard's log.
    pub fn lineage(&self, shard: ShardId) -> Result<Lineage, FeedError> {
        let open = |reply| if let Reply::Lineage(lineage) = reply { Ok(*lineage) } else { Err(UNFITTING) };
        Replicas::new(self, shard).ask(Call::Lineage, open)
    }

    /// Those of the shards that the cluster began with.
    pub fn lineages(&self) -> Result<Vec<Lineage>, FeedError> {
        Ok(self.of_each_shard_in(Slot(0), |shard| self.lineage(shard))?.into_values().collect())
    }

    /// How the shard's latest epochs ended, oldest first. Its first accepted loss is among them, however old.
    pub fn ended(&self, shard: ShardId) -> Result<Vec<Ended>, FeedError> {
        let open = |reply| if let Reply::Ended(ended) = reply { Ok(ended) } else { Err(UNFITTING) };
        Replicas::new(self, shard).ask(Call::Ended, open)
    }

    /// The shard's first entry in `slot` or a later one. An idle shard commits one.
    pub fn entry_from(&self, shard: ShardId, slot: Slot) -> Result<BlockHeader, FeedError> {
        let open = |reply| match reply {
            Reply::Page(page) => Cursor::new(FeedPosition::start_of(slot)).accept(page),
            _ => Err(UNFITTING),
        };
        let (mut replicas, began) = (Replicas::new(self, shard), Instant::now());
        let call = Call::Read { after: Slot(slot.0.saturating_sub(1)), needed: slot };
        loop {
            if let Some(block) = replicas.ask(call, open)?.blocks.first() {
                return Ok(block.head);
            }
            if began.elapsed() > self.patience.max(BETWEEN_BARRIERS) {
                return Err(FeedError::ClocksApart { shard: shard.0, slot });
            }
            thread::sleep(BETWEEN_BARRIERS);
        }
    }

    /// Where the cluster's own changes begin: at the first slot, or behind the backup from which it was restored. Reading from there
    /// fails if the feed no longer reaches back that far.
    pub fn beginning(&self) -> Result<FeedPosition, FeedError> {
        let (oldest, first_slot) = (self.oldest()?, FeedPosition::start_of(Slot(0)));
        if oldest.slot <= first_slot.slot.next() {
            return Ok(first_slot);
        }
        let heads = self.of_each_shard_in(oldest.slot, |shard| self.entry_from(shard, oldest.slot))?;
        Ok(if heads.values().all(|head| self.is_first_since_restore(head)) { oldest } else { first_slot })
    }

    fn is_first_since_restore(&self, head: &BlockHeader) -> bool {
        head.point.slot >= head.after.slot.first_after_restore(self.credentials.identity().cluster())
    }

    /// By shard, the branch that the reader who made `bookmark` had got to. It fails if some shard has another there.
    pub(super) fn branches_at(
        &self,
        Bookmark { position, history }: Bookmark,
    ) -> Result<BTreeMap<ShardId, Branch>, FeedError> {
        let slot = position.slot;
        self.expect_reached(position).map_err(|error| match error {
            FeedError::BeyondTheEnd(_) => FeedError::OtherBookmark,
            error => error,
        })?;
        let heads = self.of_each_shard_in(slot, |shard| self.entry_from(shard, slot))?;
        let branches: BTreeMap<_, _> = heads.iter().map(|(&shard, head)| (shard, head.branch())).collect();
        if HistoryId::of(branches.values()) == history {
            return Ok(branches);
        }
        for (&shard, next) in &heads {
            self.expect_no_loss_around(shard, slot, next)?;
        }
        Err(FeedError::OtherBookmark)
    }

    /// Refuses a `slot` that lies between a restore or an accepted loss and the shard's `next` entry. Whoever read that far before
    /// has changes that were given up, and only then can the shard say since when.
    fn expect_no_loss_around(&self, shard: ShardId, slot: Slot, next: &BlockHeader) -> Result<(), FeedError> {
        let (kept, begins_epoch) = (next.after.slot, next.point == next.branch_first);
        if slot == next.point.slot {
            Ok(())
        } else if self.is_first_since_restore(next) {
            Err(FeedError::LostInRestore(kept))
        } else if begins_epoch && is_loss_after(&self.ended(shard)?, kept) {
            Err(FeedError::MayBeLost { shard, kept, slot })
        } else {
            Ok(())
        }
    }

    /// The error for a reader that has `read` what the shard does not go on from.
    pub(super) fn explain_parting(&self, shard: ShardId, read: &Lineage) -> Result<FeedError, FeedError> {
        let kept = read.last_common_slot(&self.lineage(shard)?);
        Ok(kept.map_or(FeedError::OtherHistory(shard), |kept| FeedError::LostInRecovery { shard, kept }))
    }
}

/// Whether an epoch whose last entry is in slot `kept` is listed as having ended in an accepted loss.
fn is_loss_after(ended: &[Ended], kept: Slot) -> bool {
    ended.iter().any(|it| it.cut.slot == kept && it.loss.is_some())
}
