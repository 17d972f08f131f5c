//! From each shard's pages to the one total order, with no I/O.
//!
//! A slot comes out once every shard has shown a committed entry in that slot or a later one. Nothing less will do: a
//! slot that a shard closed empty can be used again in its next epoch (Rule 15). So a shard that is idle must be told
//! which slot is [needed](FeedRange::last_change), and one that is unreachable delays everything.

use std::collections::VecDeque;

use types::feed::{Block, BlockHeader, Change, FeedPosition, Page};
use types::planted::Bug;
use types::{Branch, ClusterId, Malformed, Point, ShardId, Slot, UnixTime};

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
    /// The page's first entry.
    first: Option<BlockHeader>,
    /// Only those that have changes.
    blocks: Vec<Block>,
    /// Those of all its entries.
    branches: Vec<Branch>,
    /// The shard has nothing else up to here.
    complete: Progress,
}

impl FeedRange {
    /// The slot that every other shard must reach before all of its changes can come out.
    ///
    /// Entries without changes need nothing. If they did, idle shards would ask each other for empty entries for ever.
    /// A range that has only those may even be dropped, as the next one says again how far the shard has got.
    pub fn last_change(&self) -> Option<Slot> {
        self.blocks.last().map(|block| block.head.point.slot)
    }

    /// The branches that its entries belong to, each as far as they go in it.
    pub fn branches(&self) -> &[Branch] {
        &self.branches
    }

    /// The backup's slot, if this range leaps the slots that the restore of `cluster` skipped, and `position` is
    /// among them.
    pub(super) fn restore_around(&self, position: FeedPosition, cluster: ClusterId) -> Option<Slot> {
        let head = self.first?;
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

    /// The slot after which the next page must start.
    pub fn after(&self) -> Slot {
        self.after.slot
    }

    /// Moves past `page`, unless it is damaged or leaves something out.
    pub fn accept(&mut self, Page { blocks: mut bytes }: Page) -> Result<FeedRange, Malformed> {
        let (mut moved, mut first, mut blocks) = (*self, None, Vec::new());
        let mut branches: Vec<Branch> = Vec::new();
        while !bytes.is_empty() {
            let block = Block::take(&mut bytes)?;
            let head = block.head;
            let follows = moved.last.map_or(head.after.slot <= moved.after(), |last| head.after == last);
            if !follows || head.point.slot <= moved.after() {
                return Err(Malformed("its feed does not go on from what was read"));
            }
            moved =
                Self { after: Progress { slot: head.point.slot, time: head.time }, last: Some(head.point) };
            first.get_or_insert(head);
            branches.pop_if(|branch| branch.first == head.branch_first);
            branches.push(head.branch());
            blocks.extend(block.has_changes().then_some(block));
        }
        *self = moved;
        Ok(FeedRange { first, blocks, branches, complete: self.after })
    }
}

#[derive(Debug)]
struct Intake {
    /// The caller bounds them, by adding only to the shard that [`Merge::awaited`] names.
    blocks: VecDeque<Block>,
    complete: Progress,
}

/// Joins the shards' feeds.
#[derive(Debug)]
pub struct Merge {
    intakes: Vec<Intake>,
    from: FeedPosition,
}

impl Merge {
    /// It gives out nothing before `from`.
    pub fn new(shards: u16, from: FeedPosition) -> Self {
        let intake = |_| Intake { blocks: VecDeque::new(), complete: Cursor::new(from).after };
        Self { intakes: (0..shards).map(intake).collect(), from }
    }

    /// Takes the next range of `shard`.
    pub fn handle(&mut self, shard: ShardId, FeedRange { first, blocks, mut complete, .. }: FeedRange) {
        if Bug::IdleShardIsLevel.is_planted() && first.is_none() {
            complete = self.intakes.iter().map(|intake| intake.complete).fold(complete, Progress::max);
        }
        let intake = &mut self.intakes[shard.index()];
        intake.blocks.extend(blocks);
        intake.complete = intake.complete.max(complete);
    }

    /// The shard that is furthest behind, without which nothing more can come out.
    pub fn awaited(&self) -> ShardId {
        let behind = self.intakes.iter().zip(0..).min_by_key(|(intake, _)| intake.complete);
        ShardId(behind.expect("a cluster has shards").1)
    }

    /// Every change up to here has arrived.
    fn complete(&self) -> Slot {
        self.intakes[self.awaited().index()].complete.slot
    }

    /// The first slot that has changes waiting.
    fn next(&self) -> Option<Slot> {
        self.intakes.iter().filter_map(|intake| Some(intake.blocks.front()?.head.point.slot)).min()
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
        for intake in &mut self.intakes {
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
    use types::feed::BlockWriter;
    use types::{AccountId, Epoch, Kind, Outcome, Position, ReplicaId, RequestId, UnixTime};

    use super::*;

    pub const START: FeedPosition = FeedPosition { slot: Slot(0), place: i64::MIN };

    pub fn request(slot: u64, shard: u16, sequencer: u8) -> FeedPosition {
        Position::new(Slot(slot), ShardId(shard), ReplicaId(sequencer), 0).into()
    }

    /// The entry of `slot`, with changes at these positions, as the first page of its shard.
    pub fn range(slot: u64, positions: &[FeedPosition]) -> FeedRange {
        let (point, time, mut bytes) =
            (Point { slot: Slot(slot), ..Point::default() }, UnixTime(0), Vec::new());
        let mut block = BlockWriter::new(
            BlockHeader { after: Point::default(), point, epoch: Epoch(1), time, branch_first: point },
            &mut bytes,
        );
        for &position in positions {
            block.push(&Change {
                position,
                time,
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
        Cursor::new(START).accept(Page { blocks: bytes.into() }).unwrap()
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
    fn an_entry_without_changes_needs_nothing_of_other_shards() {
        assert_eq!(range(7, &[]).last_change(), None);
        assert_eq!(range(7, &[request(7, 0, 0)]).last_change(), Some(Slot(7)));
    }
}
