//! From each shard's pages to the one total order, with no I/O.
//!
//! A slot comes out once every shard has either shown its entry for that slot or a later one, or said that it was
//! idle until then. So an idle shard holds nothing back, and an unreachable one holds back everything.

use std::collections::VecDeque;

use types::feed::{Block, Change, FeedPosition, Page, Stamp};
use types::planted::Bug;
use types::{ClusterId, Malformed, Point, Position, ShardId, Slot};

/// How far one shard has been fetched, from whichever of its replicas.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    after: Slot,
    /// The last entry that came.
    last: Option<Point>,
}

/// A page that is known to follow the one before.
#[derive(Debug)]
pub struct Stretch {
    blocks: Vec<Block>,
    /// The shard has nothing else up to here.
    complete: Stamp,
}

impl Stretch {
    /// The backup's slot, if this stretch leaps the slots that the restore of `cluster` skipped, and `position` is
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
        Self { after: Slot(from.slot.0.saturating_sub(1)), last: None }
    }

    /// The slot after which the next page must start.
    pub fn after(&self) -> Slot {
        self.after
    }

    /// Moves past `page`, unless it is damaged or leaves something out.
    pub fn accept(&mut self, Page { mut blocks, idle_through }: Page) -> Result<Stretch, Malformed> {
        let (mut moved, mut stretch) = (*self, Stretch { blocks: Vec::new(), complete: idle_through });
        while !blocks.is_empty() {
            let block = Block::take(&mut blocks)?;
            let head = block.head;
            let follows = moved.last.map_or(head.after.slot <= moved.after, |last| head.after == last);
            if !follows || head.point.slot <= moved.after {
                return Err(Malformed("its feed does not go on from what was read"));
            }
            moved = Self { after: head.point.slot, last: Some(head.point) };
            stretch.complete = stretch.complete.max(head.stamp());
            stretch.blocks.push(block);
        }
        *self = moved;
        Ok(stretch)
    }
}

#[derive(Debug, Default)]
struct Intake {
    /// The caller bounds them, by adding only to the shard that [`Merge::awaited`] names.
    blocks: VecDeque<Block>,
    complete: Stamp,
    /// Its changes in the slot that is coming out.
    changes: Vec<Change>,
}

/// Joins the shards' feeds.
#[derive(Debug)]
pub struct Merge {
    intakes: Vec<Intake>,
    from: FeedPosition,
    passed: Slot,
}

impl Merge {
    /// It gives out nothing before `from`.
    pub fn new(shards: u8, from: FeedPosition) -> Self {
        let intakes = (0..shards).map(|_| Intake::default()).collect();
        Self { intakes, from, passed: Cursor::new(from).after }
    }

    /// Takes the next stretch of `shard`.
    pub fn handle(&mut self, shard: ShardId, Stretch { blocks, complete }: Stretch) {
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
    fn complete(&self) -> Stamp {
        self.intakes[self.awaited().index()].complete
    }

    /// Every change up to this slot has come out. Only a committed entry moves it, never a shard's word that it is idle.
    pub fn passed(&self) -> Slot {
        self.passed
    }

    /// Appends the changes of the next slot that is whole, and returns whether there was one.
    pub fn poll_slot(&mut self, out: &mut Vec<Change>) -> Result<bool, Malformed> {
        let fronts = self.intakes.iter().filter_map(|intake| intake.blocks.front());
        let is_whole = |next: &Stamp| match Bug::IdleAcrossEpochs.is_planted() {
            true => self.intakes.iter().all(|intake| next.slot <= intake.complete.slot),
            false => *next <= self.complete(),
        };
        let Some(next) = fronts.map(|block| block.head.stamp()).min().filter(is_whole) else {
            return Ok(false);
        };
        for intake in &mut self.intakes {
            intake.changes.clear();
            if let Some(block) = intake.blocks.pop_front_if(|block| block.head.stamp() == next) {
                block.decode(&mut intake.changes)?;
            }
        }
        // A frame's changes are together, so the shards take turns by the frame.
        let frame = |change: &Change| change.position.place >> Position::INDEX_BITS;
        let mut frames: Vec<&[Change]> =
            self.intakes.iter().flat_map(|it| it.changes.chunk_by(|a, b| frame(a) == frame(b))).collect();
        frames.sort_by_key(|changes| changes[0].position);
        for changes in frames {
            out.extend_from_slice(&changes[changes.partition_point(|change| change.position < self.from)..]);
        }
        self.passed = next.slot;
        Ok(true)
    }
}
