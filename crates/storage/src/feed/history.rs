//! Keeping the feed to the ledger's history.
//!
//! The files outlive the rest of a folder, and may run ahead of its log. So after an accepted loss they can have blocks of
//! entries that the shard has given up. Each of three things shows that:
//!
//! - A block lies past the cut of its epoch.
//! - The ledger applies another entry than the files have in that place. Until then readers get no block that is ahead of it.
//! - Another replica's blocks, which lead up to ours, pass over the end of an older run. That needs no cut, of which a
//!   configuration lists only the latest.
//!
//! Such blocks may be the only record of answers that were given up, so their files are renamed, and not removed.

use std::collections::VecDeque;

use bytes::Bytes;
use ledger::Trail;
use types::feed::{BlockHeader, Run};
use types::planted::Bug;
use types::{Ended, Slot};

use super::Feed;
use super::reading::Found;
use super::segment::{Segment, headers, sound_runs};
use crate::folder::{FEED, Folder};
use crate::{Disk, StoreError};

/// What the files have in the place of an entry.
enum Place {
    ItsBlock,
    Nothing,
    AnotherHistory,
}

impl<D: Disk> Feed<D> {
    /// Compares the files with those of the `trails` that they are ahead of, and fills the gaps among them.
    pub(super) fn reconcile(&self, folder: &Folder<D>, trails: &[Trail]) -> Result<(), StoreError> {
        let end = self.segment_set().end();
        if trails.first().is_none_or(|first| first.after() >= end)
            || Bug::FeedKeepsWhatWasGivenUp.is_planted()
        {
            return Ok(());
        }
        let _mending = self.mending.lock().unwrap();
        let (dropped, mut ahead, mut missing) = (self.ranges().dropped_through, VecDeque::new(), Vec::new());
        for trail in trails.iter().take_while(|trail| trail.after() < end) {
            match self.place_of(folder, trail, &mut ahead)? {
                Place::Nothing if trail.slot() > dropped => self.gather(folder, trail, &mut missing)?,
                Place::ItsBlock | Place::Nothing => {}
                Place::AnotherHistory => {
                    self.store_blocks(folder, std::mem::take(&mut missing))?;
                    self.set_aside(folder, Run { after: trail.after(), through: Slot::NEVER })?;
                    break;
                }
            }
        }
        self.store_blocks(folder, missing)
    }

    /// `ahead` has the blocks that were read along with that of the trail before.
    fn place_of(
        &self,
        folder: &Folder<D>,
        trail: &Trail,
        ahead: &mut VecDeque<BlockHeader>,
    ) -> Result<Place, StoreError> {
        if ahead.is_empty()
            && self.is_believed_to_follow(trail.after())
            && let Found::Page(blocks) = self.read(folder, trail.after(), Slot::NEVER)?
        {
            ahead.extend(headers(blocks));
        }
        let is_passed_over = |segment: Segment| trail.after() < segment.after && segment.after < trail.slot();
        Ok(match ahead.pop_front() {
            Some(head) if head.point == trail.point() => Place::ItsBlock,
            None if !self.segment_set().all().any(is_passed_over) => Place::Nothing,
            _ => Place::AnotherHistory,
        })
    }

    fn is_believed_to_follow(&self, slot: Slot) -> bool {
        let segment_set = self.segment_set();
        segment_set.following(slot).is_some_and(|it| !segment_set.damage.contains_key(&it.after))
    }

    /// Adds the block of `trail` to those that are `missing`, which are stored whenever they would outgrow a segment.
    pub(super) fn gather(
        &self,
        folder: &Folder<D>,
        trail: &Trail,
        missing: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let before = missing.len();
        trail.encode(missing);
        if missing.len() as u64 > self.segment_bytes() {
            self.store_blocks(folder, missing.drain(..before).collect())?;
        }
        Ok(())
    }

    pub(super) fn store_blocks(&self, folder: &Folder<D>, blocks: Vec<u8>) -> Result<(), StoreError> {
        let runs = sound_runs(&blocks.into(), Slot(0), Slot::NEVER);
        runs.into_iter().try_for_each(|(segment, blocks)| self.store_within_budget(folder, segment, &blocks))
    }

    /// Sets aside the blocks that lie past their epochs' cuts. Nothing can follow on from those, so they end a run.
    pub(super) fn set_aside_given_up(&self, folder: &Folder<D>, ended: &[Ended]) -> Result<(), StoreError> {
        let (runs, vouched) = {
            let segment_set = self.segment_set();
            (segment_set.runs(), segment_set.vouched)
        };
        let is_the_ledgers = |run: &Run| vouched > Slot(0) && run.after <= vouched && vouched <= run.through;
        let has_cuts = !ended.is_empty() && !Bug::FeedKeepsWhatWasGivenUp.is_planted();
        for Run { mut through, .. } in runs.into_iter().filter(|run| has_cuts && !is_the_ledgers(run)) {
            while let Some(after) = self.last_before_given_up(folder, through, ended)? {
                self.set_aside(folder, Run { after, through })?;
                through = after;
            }
        }
        Ok(())
    }

    /// The entry before the first one that was given up, in the segment that ends with the entry of slot `end`.
    fn last_before_given_up(
        &self,
        folder: &Folder<D>,
        end: Slot,
        ended: &[Ended],
    ) -> Result<Option<Slot>, StoreError> {
        let read = self.read_and_check(folder, |set| set.with_entries().find(|it| it.through == end))?;
        let Some((segment, contents)) = read else { return Ok(None) };
        // The cut of an epoch that the configuration has forgotten is no later than the oldest that it lists.
        let is_given_up = |head: &BlockHeader| {
            ended.iter().find(|it| it.epoch >= head.epoch).is_some_and(|it| head.point.slot > it.cut.slot)
        };
        let runs = sound_runs(&contents, segment.after, end).into_iter();
        Ok(runs.flat_map(|(_, blocks)| headers(blocks)).find(is_given_up).map(|head| head.after.slot))
    }

    /// Sets aside the end of the run before `gap`, if the `blocks` that lead up to that gap's last entry pass over it.
    pub(super) fn set_aside_passed_over(
        &self,
        folder: &Folder<D>,
        gap: Slot,
        blocks: &Bytes,
    ) -> Result<(), StoreError> {
        loop {
            let through = self.end_before(gap);
            let mut heads = headers(blocks.clone());
            match heads.find(|head| head.after.slot < through && through < head.point.slot) {
                Some(head) => self.set_aside(folder, Run { after: head.after.slot, through })?,
                None => return Ok(()),
            }
        }
    }

    /// Takes the entries of `run` out of the feed. It goes from the newest, so that after a crash what is left still ends a run.
    fn set_aside(&self, folder: &Folder<D>, run: Run) -> Result<(), StoreError> {
        let ends_in_run = |segment: &Segment| run.after < segment.through && segment.through <= run.through;
        let mut tip = self.tip.lock().unwrap();
        let had_tip = tip.take_if(|tip| ends_in_run(&tip.segment)).is_some();
        let given_up: Vec<Segment> = self.segment_set().all().rev().filter(ends_in_run).collect();
        for segment in given_up {
            let (_, contents) = self.read_and_check(folder, |_| Some(segment))?.expect("it was chosen");
            for (kept, blocks) in sound_runs(&contents, segment.after, run.after) {
                self.store(folder, kept, &blocks)?;
            }
            self.segment_set().remove(&segment);
            self.segment_set().forget_bookmarks();
            let name = format!("{FEED}/given-up-{:020}-{:020}", segment.after.0, segment.through.0);
            folder.rename_if_present(&segment.name(), &name)?;
            if segment.is_empty() {
                folder.remove(&name)?;
            }
            folder.sync_directory(FEED)?;
        }
        if had_tip {
            *tip = Some(self.roll(folder, None, run.after, 0)?);
        }
        Ok(())
    }
}
