//! From each shard's pages to the one total order, with no I/O.
//!
//! A slot comes out once every shard has shown a committed entry in that slot or a later one. Nothing less will do: a
//! slot that a shard closed empty can be used again in its next epoch (Rule 15). So a shard that is idle must be told
//! which slot is [needed](FeedRange::last_change), and one that is unreachable delays everything.
//!
//! The shards of a slot must have every bucket between them. The first shards do until one splits. Each page names its shard's
//! children, and counts only as far as its replica's epoch. So no shard gets past a cut here before its child is waited for too.

use std::collections::{BTreeMap, VecDeque};

use types::feed::{Block, Change, FeedPosition, Page};
use types::planted::Bug;
use types::{Branch, ClusterId, Malformed, Point, ShardId, Slot, Split, UnixTime};

/// How far a reader has got: it has every change up to the end of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// The slot.
    pub slot: Slot,
    /// Its ledger time, or zero if no entry has come yet.
    pub time: UnixTime,
}

/// How far one shard has been fetched, from whichever of its replicas.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    after: Progress,
    /// The last entry that came.
    last: Option<Point>,
}

/// A page that is known to follow the one before.
#[derive(Debug)]
pub struct FeedRange {
    /// Those of all its entries, with or without changes.
    pub(super) blocks: Vec<Block>,
    branches: Vec<Branch>,
    splits: Vec<Split>,
    /// The shard has nothing else up to here.
    complete: Progress,
}

impl FeedRange {
    /// The slot that every other shard must reach before all of its changes can come out.
    ///
    /// Entries without changes need nothing. If they did, idle shards would ask each other for empty entries for ever.
    /// A range that has only those may even be dropped, as the next one says again how far the shard has got.
    pub fn last_change(&self) -> Option<Slot> {
        self.blocks.iter().rfind(|block| block.has_changes()).map(|block| block.head.point.slot)
    }

    /// The branches that its entries belong to, each as far as they go in it.
    pub fn branches(&self) -> &[Branch] {
        &self.branches
    }

    /// The shard's own splits. They include each one that comes before an entry of this range.
    pub fn splits(&self) -> &[Split] {
        &self.splits
    }

    /// The backup's slot, if this range leaps the slots that the restore of `cluster` skipped, and `position` is
    /// among them.
    pub(super) fn restore_around(&self, position: FeedPosition, cluster: ClusterId) -> Option<Slot> {
        let head = self.blocks.first()?.head;
        let (backup, resumed) = (head.after.slot, head.after.slot.first_after_restore(cluster));
        let is_skipped = FeedPosition::start_of(backup.next()) < position && position.slot < resumed;
        (is_skipped && head.point.slot >= resumed).then_some(backup)
    }
}

impl Cursor {
    /// For a reader that starts at `from`.
    pub fn new(from: FeedPosition) -> Self {
        Self { after: Progress { slot: Slot(from.slot.0.saturating_sub(1)), time: UnixTime(0) }, last: None }
    }

    /// The same for the child of `split`, whose feed begins after the cut.
    pub fn of_child(split: Split, from: FeedPosition) -> Self {
        Self::new(from.max(FeedPosition::start_of(split.cut.next())))
    }

    /// The slot after which the next page must start.
    pub fn after(&self) -> Slot {
        self.after.slot
    }

    /// Moves past `page`, unless it is damaged or leaves something out.
    pub fn accept(&mut self, Page { blocks: mut bytes, children }: Page) -> Result<FeedRange, Malformed> {
        let (mut moved, mut blocks) = (*self, Vec::new());
        let mut branches: Vec<Branch> = Vec::new();
        while !bytes.is_empty() {
            let block = Block::take(&mut bytes)?;
            let head = block.head;
            if children.as_ref().is_some_and(|known| known.epoch < head.epoch) {
                if blocks.is_empty() {
                    return Err(Malformed("it has yet to learn the epoch of its next entry"));
                }
                break;
            }
            let follows = moved.last.map_or(head.after.slot <= moved.after(), |last| head.after == last);
            if !follows || head.point.slot <= moved.after() {
                return Err(Malformed("its feed does not go on from what was read"));
            }
            moved =
                Self { after: Progress { slot: head.point.slot, time: head.time }, last: Some(head.point) };
            branches.pop_if(|branch| branch.first == head.branch_first);
            branches.push(head.branch());
            blocks.push(block);
        }
        *self = moved;
        let splits = children.map(|known| known.splits).unwrap_or_default();
        Ok(FeedRange { blocks, branches, splits, complete: self.after })
    }
}

#[derive(Debug)]
struct Intake {
    /// The caller bounds them, by adding only to the shard that [`Merge::awaited`] names.
    blocks: VecDeque<Block>,
    complete: Progress,
}

impl From<Cursor> for Intake {
    fn from(start: Cursor) -> Self {
        Self { blocks: VecDeque::new(), complete: start.after }
    }
}

/// Joins the shards' feeds.
#[derive(Debug)]
pub struct Merge {
    intakes: BTreeMap<ShardId, Intake>,
    from: FeedPosition,
}

impl Merge {
    /// For a cluster that began with so many `shards`. It gives out nothing before `from`.
    pub fn new(shards: u16, from: FeedPosition) -> Self {
        let intake = |shard| (ShardId(shard), Cursor::new(from).into());
        Self { intakes: (0..shards).map(intake).collect(), from }
    }

    /// Takes the next range of `shard`, which is one of the first or a child that an earlier range has named.
    pub fn handle(&mut self, shard: ShardId, FeedRange { blocks, splits, mut complete, .. }: FeedRange) {
        if Bug::IdleShardIsLevel.is_planted() && blocks.is_empty() {
            complete = self.intakes.values().map(|intake| intake.complete).fold(complete, Progress::max);
        }
        for split in splits {
            self.intakes.entry(split.child).or_insert_with(|| Cursor::of_child(split, self.from).into());
        }
        let intake = self.intakes.get_mut(&shard).expect("a parent names its child first");
        intake.blocks.extend(blocks.into_iter().filter(Block::has_changes));
        intake.complete = intake.complete.max(complete);
    }

    /// The shard that is furthest behind, without which nothing more can come out.
    pub fn awaited(&self) -> ShardId {
        let behind = self.intakes.iter().min_by_key(|(_, intake)| intake.complete);
        *behind.expect("a cluster has shards").0
    }

    /// Every change up to here has arrived.
    fn complete(&self) -> Slot {
        self.intakes[&self.awaited()].complete.slot
    }

    /// The first slot that has changes waiting.
    fn next(&self) -> Option<Slot> {
        self.intakes.values().filter_map(|intake| Some(intake.blocks.front()?.head.point.slot)).min()
    }

    /// Every change up to this slot has come out.
    pub fn passed(&self) -> Slot {
        self.complete().min(self.next().map_or(Slot::NEVER, |next| Slot(next.0 - 1)))
    }

    /// Appends the changes of the next slot that is whole, and returns whether there was one.
    pub fn poll_slot(&mut self, out: &mut Vec<Change>) -> Result<bool, Malformed> {
        let Some(next) = self.next().filter(|&next| next <= self.complete()) else {
            return Ok(false);
        };
        let (start, mut is_in_order) = (out.len(), true);
        for intake in self.intakes.values_mut() {
            if let Some(block) = intake.blocks.pop_front_if(|block| block.head.point.slot == next) {
                let first = out.len();
                block.decode(out)?;
                is_in_order &= first == start || out[first - 1].position < out[first].position;
            }
        }
        // A place begins with its shard, so only expiries need moving: those of all shards come before any request.
        if !is_in_order {
            out[start..].sort_by_key(|change| change.position);
        }
        let early = out[start..].partition_point(|change| change.position < self.from);
        out.drain(start..start + early);
        Ok(true)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use types::feed::{BlockHeader, BlockWriter, Children};
    use types::{AccountId, Epoch, Kind, Outcome, Position, ReplicaId, RequestId, UnixTime};

    use super::*;

    pub const START: FeedPosition = FeedPosition { slot: Slot(0), place: i64::MIN };

    pub fn request(slot: u64, shard: u16, sequencer: u8) -> FeedPosition {
        Position::new(Slot(slot), ShardId(shard), ReplicaId(sequencer), 0).into()
    }

    /// The entry of `slot`, with changes at these positions, as the first page of its shard.
    pub fn range(slot: u64, positions: &[FeedPosition]) -> FeedRange {
        Cursor::new(START).accept(page(slot, positions)).unwrap()
    }

    /// The same as it comes, of epoch 1.
    fn page(slot: u64, positions: &[FeedPosition]) -> Page {
        let (point, time, mut bytes) =
            (Point { slot: Slot(slot), ..Point::default() }, UnixTime(0), Vec::new());
        let mut block = BlockWriter::new(
            BlockHeader {
                after: Point::default(),
                point,
                epoch: Epoch(1),
                time,
                wall: time,
                newest_id_millis: None,
                branch_first: point,
            },
            &mut bytes,
        );
        for &position in positions {
            block.push(&Change {
                position,
                time,
                wall: time,
                account: AccountId(1),
                id: RequestId::default(),
                kind: Kind::CREDIT,
                outcome: Outcome::OK,
                amount: 0,
                available_change: 0,
                posted_change: 0,
                balance: 0,
                hold: None,
                arrears_change: 0,
                terms: 0,
                cap_day: 0,
                detail: None,
                annotations: Default::default(),
            });
        }
        block.finish();
        Page { blocks: bytes.into(), children: None }
    }

    /// The range of an entry in `slot` with one change, from a replica that knows `parent` to have made `child` at the slot `cut`.
    fn range_after_split(slot: u64, (parent, child, cut): (u16, u16, u64)) -> FeedRange {
        let (first_bucket, cut) = (types::BucketId(child), Slot(cut));
        let splits = vec![Split { parent: ShardId(parent), child: ShardId(child), first_bucket, cut }];
        FeedRange { splits, ..range(slot, &[request(slot, parent, 0)]) }
    }

    fn drain(merge: &mut Merge) -> Vec<FeedPosition> {
        let mut changes = Vec::new();
        while merge.poll_slot(&mut changes).unwrap() {}
        changes.iter().map(|change| change.position).collect()
    }

    #[test]
    fn a_slot_has_all_expiries_first_and_then_the_requests_by_shard_and_sequencer() {
        let expiry = |shard| FeedPosition::of_expiry(Slot(7), ShardId(shard), 0);
        let ordered = [expiry(0), expiry(1), request(7, 0, 0), request(7, 0, 1), request(7, 1, 0)];
        for skipped in 0..ordered.len() {
            let mut merge = Merge::new(2, ordered[skipped]);
            merge.handle(ShardId(1), range(7, &[ordered[1], ordered[4]]));
            merge.handle(ShardId(0), range(7, &[ordered[0], ordered[2], ordered[3]]));
            assert_eq!(drain(&mut merge), ordered[skipped..]);
        }
    }

    #[test]
    fn only_an_entry_of_every_shard_lets_a_slot_out() {
        let mut merge = Merge::new(2, START);
        merge.handle(ShardId(0), range(7, &[request(7, 0, 0)]));
        merge.handle(ShardId(1), range(6, &[]));
        merge.handle(ShardId(1), Cursor::new(START).accept(Page::default()).unwrap());
        assert_eq!((drain(&mut merge), merge.passed(), merge.awaited()), (vec![], Slot(6), ShardId(1)));

        merge.handle(ShardId(1), range(9, &[]));
        assert_eq!(merge.passed(), Slot(6), "the change has yet to be taken");
        assert_eq!((drain(&mut merge), merge.passed()), (vec![request(7, 0, 0)], Slot(7)));
    }

    #[test]
    fn a_slot_past_a_cut_waits_for_the_child_and_for_its_own_children() {
        let mut merge = Merge::new(1, START);
        merge.handle(ShardId(0), range(5, &[request(5, 0, 0)]));
        merge.handle(ShardId(0), range_after_split(9, (0, 4, 5)));
        assert_eq!((drain(&mut merge), merge.awaited()), (vec![request(5, 0, 0)], ShardId(4)));

        merge.handle(ShardId(4), range_after_split(9, (4, 2, 5)));
        assert_eq!((drain(&mut merge), merge.passed(), merge.awaited()), (vec![], Slot(5), ShardId(2)));
        merge.handle(ShardId(2), range(9, &[request(9, 2, 0)]));
        assert_eq!(drain(&mut merge), [0, 2, 4].map(|shard| request(9, shard, 0)));
    }

    #[test]
    fn an_entry_counts_only_from_a_replica_that_knows_its_epoch() {
        let from = |epoch| Page { children: Some(Children { epoch, splits: Vec::new() }), ..page(7, &[]) };
        let mut cursor = Cursor::new(START);
        assert!(cursor.accept(from(Epoch(0))).is_err() && cursor.after() == Slot(0));
        assert!(cursor.accept(from(Epoch(1))).is_ok() && cursor.after() == Slot(7));
    }

    #[test]
    fn an_entry_without_changes_needs_nothing_of_other_shards() {
        assert_eq!(range(7, &[]).last_change(), None);
        assert_eq!(range(7, &[request(7, 0, 0)]).last_change(), Some(Slot(7)));
    }
}
