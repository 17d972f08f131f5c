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

/// The changes that one shard has given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardLoss {
    /// The shard.
    pub shard: ShardId,
    /// Its last entry before them.
    pub kept: Slot,
}

impl ShardLoss {
    pub(super) fn list(losses: &[Self], verb: &str) -> String {
        let clause = |it: &Self| format!("shard {} {verb} changes after slot {}", it.shard.0, it.kept);
        Vec::from_iter(losses.iter().map(clause)).join(", and ")
    }
}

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

    fn shards(&self) -> Vec<ShardId> {
        self.0.lock().unwrap().keys().copied().collect()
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
        let mut losses = Vec::new();
        for (&shard, next) in &heads {
            losses.extend(self.loss_around(shard, slot, next)?);
        }
        Err(if losses.is_empty() { FeedError::OtherBookmark } else { FeedError::MayBeLost { losses, slot } })
    }

    /// The accepted loss, if `slot` lies between one and the shard's `next` entry. Whoever read that far before has changes that were
    /// given up, and only then can the shard say since when. A restore in that place is an error, as it concerns all shards.
    fn loss_around(
        &self,
        shard: ShardId,
        slot: Slot,
        next: &BlockHeader,
    ) -> Result<Option<ShardLoss>, FeedError> {
        let (kept, begins_epoch) = (next.after.slot, next.point == next.branch_first);
        if slot == next.point.slot {
            Ok(None)
        } else if self.is_first_since_restore(next) {
            Err(FeedError::of_skipped(slot, kept))
        } else if begins_epoch {
            let is_loss = is_loss_after(&self.ended(shard)?, kept).ok_or(FeedError::OtherBookmark)?;
            Ok(is_loss.then_some(ShardLoss { shard, kept }))
        } else {
            Ok(None)
        }
    }

    /// The error for a reader that has `followed` what the shard `parted` does not go on from. The reader ends with it, so it must
    /// name the other shards' losses too.
    pub(super) fn explain_parting(
        &self,
        parted: ShardId,
        followed: &Followed,
    ) -> Result<FeedError, FeedError> {
        let mut losses = Vec::new();
        for shard in followed.shards() {
            let read = followed.all_of(shard);
            // A shard shows a loss only with its next entry. One that does not serve may be about to accept one.
            let theirs = match self.barrier(shard).and_then(|_| self.lineage(shard)) {
                Err(_) if shard != parted => return Ok(FeedError::OtherHistory(parted)),
                theirs => theirs?,
            };
            if shard == parted || have_parted(&read, &theirs) {
                let Some(kept) = read.last_common_slot(&theirs) else {
                    return Ok(FeedError::OtherHistory(shard));
                };
                losses.push(ShardLoss { shard, kept });
            }
        }
        Ok(FeedError::LostInRecovery(losses))
    }
}

impl FeedError {
    /// For a `slot` among those that the restore of a `backup` skipped. Another restored cluster may have begun at an earlier backup, so
    /// it is not enough for its reader to undo what came after this one.
    pub(super) fn of_skipped(slot: Slot, backup: Slot) -> Self {
        if slot < backup.least_after_restore() { Self::LostInRestore(backup) } else { Self::OtherBookmark }
    }
}

/// Whether neither log is a beginning of the other.
fn have_parted(one: &Lineage, other: &Lineage) -> bool {
    one.newest().zip(other.newest()).is_some_and(|(ours, theirs)| !other.has(ours) && !one.has(theirs))
}

/// Whether the epoch whose last entry is in slot `kept` ended in an accepted loss. `None` if it may have, and is no longer listed.
fn is_loss_after(ended: &[Ended], kept: Slot) -> Option<bool> {
    let losses = || ended.iter().filter(|it| it.loss.is_some()).map(|it| it.cut.slot);
    let is_known = ended.iter().any(|it| it.cut.slot == kept) || losses().all(|slot| slot > kept);
    is_known.then(|| losses().any(|slot| slot == kept))
}

#[cfg(test)]
mod tests {
    use types::{ClusterId, Digest, Epoch, Point};

    use super::*;

    fn point(slot: u64) -> Point {
        Point { slot: Slot(slot), digest: Digest(slot) }
    }

    #[test]
    fn only_a_reader_of_the_old_cluster_is_told_that_undoing_is_enough() {
        let (earlier, backup) = (Slot(1_000), Slot(2_000));
        assert!(
            matches!(FeedError::of_skipped(Slot(3_000), backup), FeedError::LostInRestore(it) if it == backup)
        );
        let of_sibling = earlier.first_after_restore(ClusterId(7));
        assert!(matches!(FeedError::of_skipped(of_sibling, backup), FeedError::OtherBookmark));
    }

    #[test]
    fn a_replica_that_is_behind_or_ahead_has_not_parted() {
        let log = |branches: &[(u64, u64)]| -> Lineage {
            branches
                .iter()
                .map(|&(first, through)| Branch { first: point(first), through: Slot(through) })
                .collect()
        };
        let read = log(&[(1, 9), (10, 20)]);
        let others = [
            &[(1, 5)][..],
            &[(1, 9), (10, 25), (30, 40)],
            &[(1, 9), (10, 15), (30, 40)],
            &[(1, 9), (30, 40)],
        ];
        assert_eq!(others.map(|it| have_parted(&read, &log(it))), [false, false, true, true]);
    }

    #[test]
    fn an_epoch_that_is_no_longer_listed_may_have_ended_in_a_loss_if_an_earlier_one_did() {
        let ended = [(10, Some(types::Loss::Risked)), (30, None)].map(|(slot, loss)| Ended {
            epoch: Epoch(slot),
            cut: point(slot),
            loss,
        });
        let answers = [5, 10, 20, 30].map(|kept| is_loss_after(&ended, Slot(kept)));
        assert_eq!(answers, [Some(false), Some(true), None, Some(false)]);
    }
}
