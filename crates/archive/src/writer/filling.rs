//! Adding the changes that a backup has and the archive lacks, when the cluster is no longer there to be asked.
//!
//! They come from a replay of the backup's log. Only its end shows that the results were those that the cluster gave (Rule 4), and that
//! the log is of the history that the archive has read. So the files are written on the way, and one commit at the end makes them count.

use std::collections::BTreeSet;
use std::mem;

use types::feed::Block;
use types::{Branch, Lineage, Point, ShardId, Slot, Split};

use super::Writer;
use super::batch::{Batch, Staged, Step};
use super::shard::ShardFollower;
use super::work::Work;
use crate::Result;
use crate::manifest::Track;

const RECORDS_IN_MEMORY: usize = 500_000;

/// One shard's changes on their way into the archive.
pub struct Filling<'a> {
    work: Work<'a>,
    /// What the archive had.
    start: Track,
    step: Step,
    staged: Option<Staged>,
    /// The shard's children that have no track yet.
    unborn: Vec<Split>,
    /// The branch of the first block that it was given.
    first_branch: Option<Point>,
}

impl Writer {
    /// The shards of which it has not got to `slot`, each with the slot that it has got to.
    pub fn short_of(&self, slot: Slot) -> Result<Vec<(ShardId, Slot)>> {
        let head = self.refresh()?;
        Ok(head
            .shards_and_tracks()
            .map(|(shard, track)| (shard, track.slot))
            .filter(|it| it.1 < slot)
            .collect())
    }

    /// Whether none of these `shards` is a child that it has yet to get to.
    pub fn has_tracks_of(&self, shards: &BTreeSet<ShardId>) -> bool {
        shards.iter().all(|&shard| self.head().track(shard).is_some())
    }

    /// Begins to add to one of those shards. The `splits` are all of the backup's.
    pub fn fill(&self, shard: ShardId, splits: &[Split]) -> Filling<'_> {
        let work = Work::new(self, self.head());
        let start = *work.manifest.track(shard).expect("it is listed");
        let is_unborn = |split: &&Split| split.parent == shard && work.manifest.track(split.child).is_none();
        let unborn = splits.iter().filter(is_unborn).copied().collect();
        Filling { work, start, step: step_from(shard, start), staged: None, unborn, first_branch: None }
    }
}

fn step_from(shard: ShardId, track: Track) -> Step {
    Step { shard, tracks: [track; 2], ..Step::default() }
}

impl Filling<'_> {
    /// Takes the block of the shard's next entry. The first may be the last that the archive has, which shows whose history this is.
    pub fn take(&mut self, block: &Block) -> Result<()> {
        self.first_branch.get_or_insert(block.head.branch_first);
        if block.head.point.slot <= self.start.slot {
            return Ok(());
        }
        self.work.writer.prepare_for(block, self.work.manifest.term)?;
        self.bear_before(block.head.point.slot);
        // Nobody is left to say that a change of epoch was no loss.
        ShardFollower::take(block, &mut self.step, Vec::new)?;
        if self.step.changes.len() >= RECORDS_IN_MEMORY.min(self.work.writer.limits.records) {
            self.staged = Some(self.stage()?);
        }
        Ok(())
    }

    /// Commits the blocks as all that the shard has up to `slot`. False if the `lineage` of their log is not what the archive has read.
    pub fn commit(mut self, slot: Slot, lineage: &Lineage) -> Result<bool> {
        let Track { lineage: read, slot: end, .. } = self.start;
        // The lineage has only the latest branches, which may all have begun after the archive's end.
        let is_other = |newest: Branch| {
            self.first_branch != Some(newest.first)
                && read.last_common_slot(lineage) < Some(newest.through.min(end))
        };
        if read.newest().is_some_and(is_other) {
            return Ok(false);
        }
        self.bear_before(slot);
        self.step.tracks[1].slot = slot;
        let staged = self.stage()?;
        self.work.add(staged).map(|()| true)
    }

    fn bear_before(&mut self, slot: Slot) {
        let passed = self.unborn.extract_if(.., |split| split.cut < slot);
        self.step.born.extend(passed.map(|split| self.step.tracks[1].bear(split)));
    }

    /// All that it has taken.
    fn stage(&mut self) -> Result<Staged> {
        let (mut batch, next) = (Batch::default(), step_from(self.step.shard, self.step.tracks[1]));
        batch.add(mem::replace(&mut self.step, next));
        let staged = self.work.stage(batch)?;
        Ok(match self.staged.take() {
            Some(earlier) => earlier.join(staged),
            None => staged,
        })
    }
}
