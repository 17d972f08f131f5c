//! Following one shard, and keeping the archive to the one history that it has.
//!
//! A shard that accepts a loss goes back to some entry, and then on in another way, perhaps in the same slots. The archive gives up what it has of that
//! shard after that entry, and reads on from there. No other shard is concerned.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{mem, thread};

use client::feed::{Change, FeedError, ShardReader, Sources};
use crossbeam_channel::Sender;
use types::feed::{Block, BlockHeader};
use types::{Ended, Epoch, Lineage, Point, ShardId, Slot, Split, UnixTime};

use super::batch::Step;
use super::findings::{Finding, Findings};
use super::follower::wait_out;
use super::mending::Reread;
use super::{Options, Writer};
use crate::entry::Span;
use crate::manifest::{Loss, Manifest, Track};
use crate::timing::{BETWEEN_FLUSHES, BETWEEN_LOOKS, BETWEEN_REFRESHES, BETWEEN_TRIES_WHEN_STUCK};
use crate::{ArchiveError, Result, notice};

/// A step ends with the slot in which it gets this many changes, or an eighth of a file.
const STEP_RECORDS: usize = 8_192;

pub(super) struct ShardFollower {
    writer: Arc<Writer>,
    term: u64,
    shard: ShardId,
    /// The shard's feed has nothing up to this slot.
    born_after: Slot,
    sources: Sources,
    options: Options,
    findings: Arc<Findings>,
    /// What the archive will have of the shard once every step so far is committed.
    track: Track,
}

/// Whether a shard still has what the archive has read of it.
pub(super) enum Standing {
    Same,
    /// Both have the same up to slot `kept`. The lineage is the shard's own.
    Parted {
        kept: Slot,
        lineage: Lineage,
    },
    /// Too many epochs have passed to tell.
    Unknown,
}

impl ShardFollower {
    pub fn new(
        writer: Arc<Writer>,
        manifest: &Manifest,
        shard: ShardId,
        sources: &Sources,
        options: Options,
        findings: Arc<Findings>,
    ) -> Self {
        let (track, born_after) = (*manifest.track(shard).expect("it is listed"), manifest.born_after(shard));
        Self {
            writer,
            term: manifest.term,
            shard,
            born_after,
            sources: sources.clone(),
            options,
            findings,
            track,
        }
    }

    /// Sends the shard's feed in `steps`, until the term `is_over`. It goes on past the `end`, since other shards may take long to get there.
    pub fn follow(mut self, end: Option<Slot>, steps: &Sender<Step>, is_over: &AtomicBool) -> Result<()> {
        loop {
            // A lost payment may be made again, and no query may find both.
            self.wait_until(is_over, |manifest| manifest.repaired == manifest.generation)?;
            let Err(error) = self.read(end, steps, is_over) else { return Ok(()) };
            self.findings.note(self.shard, Finding::Nothing);
            self.wait_until(is_over, |manifest| self.is_level_with(manifest))?;
            self.mend(error, is_over)?;
        }
    }

    /// Checks another archiver's shard, if this one was asked for something that concerns every shard, or must know whether any is left.
    pub fn look_after(mut self, end: Option<Slot>, is_over: &AtomicBool) -> Result<()> {
        let is_asked = self.options.until_now || self.options.accept_gap;
        loop {
            self.wait_until(is_over, |manifest| {
                manifest.repaired == manifest.generation && (is_asked || self.findings.is_any(Finding::Stuck))
            })?;
            self.track = *self.writer.head().track(self.shard).ok_or(ArchiveError::Overtaken)?;
            let (first, expected) = self.resumption();
            let checked = self.sources.entry_from(self.shard, first).and_then(|head| {
                let is_same = expected.is_none_or(|first| first == head.branch_first);
                if is_same { Ok(()) } else { Err(FeedError::OtherHistory(self.shard)) }
            });
            match checked {
                Ok(()) if is_asked && end.is_none_or(|end| self.track.slot >= end) => {
                    self.findings.note(self.shard, Finding::Confirmed);
                    return Ok(());
                }
                Ok(()) => self.findings.note(self.shard, Finding::Nothing),
                // If its own archiver has gone on meanwhile, the error is about nothing.
                Err(error) if self.is_level_with(&*self.writer.refresh()?) => {
                    self.mend(error.into(), is_over)?
                }
                Err(_) => {}
            }
            thread::sleep(BETWEEN_REFRESHES);
        }
    }

    /// Deals with the `error` of a read. One that needs the operator ends the archiver only with `--until-now`, or if no shard is left.
    fn mend(&mut self, error: ArchiveError, is_over: &AtomicBool) -> Result<()> {
        let mended = match error {
            ArchiveError::Feed(FeedError::OtherHistory(_)) => self.rejoin(None),
            ArchiveError::Feed(FeedError::Behind { oldest, .. }) => self.rejoin(Some(oldest)),
            error => Err(error),
        };
        match mended {
            Err(error @ (ArchiveError::Behind { .. } | ArchiveError::OtherHistory(_))) => {
                self.findings.note(self.shard, Finding::Stuck);
                if self.options.until_now || self.findings.are_all(Finding::Stuck) {
                    return Err(error);
                }
                tracing::error!("{error}; the other shards go on");
                let began = Instant::now();
                self.wait_until(is_over, |_| began.elapsed() >= BETWEEN_TRIES_WHEN_STUCK)
            }
            mended => mended.or_else(|error| wait_out(error, self.options)),
        }
    }

    fn is_level_with(&self, manifest: &Manifest) -> bool {
        manifest.track(self.shard) == Some(&self.track)
    }

    /// The slot to read from, and the branch that the first entry must be of. That entry vouches for all that the archive has.
    fn resumption(&self) -> (Slot, Option<Point>) {
        let has_own_entry = self.track.slot > self.born_after;
        let expected = self.track.lineage.newest().filter(|_| has_own_entry).map(|branch| branch.first);
        (if expected.is_some() { self.track.slot } else { self.track.slot.next() }, expected)
    }

    fn wait_until(&self, is_over: &AtomicBool, is_met: impl Fn(&Manifest) -> bool) -> Result<()> {
        while !is_over.load(Ordering::Relaxed) {
            if is_met(&self.writer.head()) {
                return Ok(());
            }
            thread::sleep(BETWEEN_LOOKS);
        }
        Err(ArchiveError::Overtaken)
    }

    /// Reads with one reader, until that fails. After a loss no replica goes on from what it has read, and the next reader finds out why.
    fn read(&mut self, end: Option<Slot>, steps: &Sender<Step>, is_over: &AtomicBool) -> Result<()> {
        let (first, mut expected) = self.resumption();
        let mut reader = ShardReader::start(&self.sources, self.shard, first);
        let (mut needed, mut asked_at) = (end.unwrap_or(self.track.slot.next()), Instant::now());
        let step_records = STEP_RECORDS.min(self.writer.limits.records / 8);
        while !is_over.load(Ordering::Relaxed) {
            // Only an entry says how far a shard has got, so an idle one is asked for one before each flush (Rule 15).
            if asked_at.elapsed() >= BETWEEN_FLUSHES {
                (needed, asked_at) = (needed.max(self.track.slot.next()), Instant::now());
            }
            let (blocks, mut step) = (reader.read(needed)?, self.next_step());
            let mut ends = blocks.first().into_iter().chain(blocks.last());
            ends.try_for_each(|block| self.writer.prepare_for(block, self.term))?;
            let mut unborn = self.unborn();
            for (index, block) in blocks.iter().enumerate() {
                if expected.take().is_some_and(|first| first != block.head.branch_first) {
                    return Err(FeedError::OtherHistory(self.shard).into());
                }
                let passed = unborn.extract_if(.., |split| split.cut < block.head.point.slot);
                step.born.extend(passed.map(|split| step.tracks[1].bear(split)));
                Self::take(block, &mut step, || self.sources.ended(self.shard).unwrap_or_default())?;
                if step.changes.len() > step_records || index + 1 == blocks.len() {
                    self.track = step.tracks[1];
                    steps.send(mem::replace(&mut step, self.next_step())).or(Err(ArchiveError::Overtaken))?;
                }
            }
            if expected.is_none() {
                self.findings.note(self.shard, Finding::Confirmed);
            }
        }
        Ok(())
    }

    fn next_step(&self) -> Step {
        Step { shard: self.shard, tracks: [self.track; 2], ..Step::default() }
    }

    /// The shard's children that the feed has named, and that have no track yet.
    fn unborn(&self) -> Vec<Split> {
        let mut children = self.sources.children_of(self.shard);
        children.retain(|split| self.writer.head().track(split.child).is_none());
        children
    }

    /// Adds the shard's next `block` to `step`. At a change of epoch it asks for the epochs that have `ended`.
    pub fn take(block: &Block, step: &mut Step, ended: impl FnOnce() -> Vec<Ended>) -> Result<()> {
        let (head, track) = (block.head, &mut step.tracks[1]);
        // A backup may have changes between an accepted loss and the next entry, which the archive has never seen. A change of epoch counts as a
        // loss unless the shard still knows that it was none.
        if track.lineage.newest().is_some_and(|newest| newest.first != head.branch_first)
            && !was_ordinary(&ended(), head.after.slot)
        {
            step.given_up.push(Span(head.after.slot.next(), Slot(head.point.slot.0 - 1)));
        }
        if head.point.slot > track.slot {
            block.decode(&mut step.changes).map_err(FeedError::from)?;
        }
        track.lineage.reach(head.branch());
        if track.time == UnixTime(0) {
            // This block does not follow from the one in which a gap was last seen.
            step.clock_gaps.note(&head, track.clock_gap.take());
        }
        (track.slot, track.time) = (head.point.slot, head.time);
        track.clock_gap_since =
            step.shard_gaps.note(step.shard, &head, track.clock_gap, track.clock_gap_since);
        track.clock_gap = step.clock_gaps.note(&head, track.clock_gap);
        // Whatever it lacks came before this block, also if ledger time has been taken back since.
        let next = head.time + Duration::from_micros(1);
        track.gapless_since = Some(track.gapless_since.map_or(head.time, |since| since.min(next)));
        Ok(())
    }

    /// The last slot that the shard keeps by the notices of its losses, if the archive has got further.
    fn announced_loss(&self) -> Result<Option<Slot>> {
        let notices = notice::posted(&self.writer.place)?;
        let losses =
            notices.iter().filter_map(|name| notice::loss_of(name)).filter(|it| it.shard == Some(self.shard));
        Ok(losses.map(|loss| loss.kept.max(self.born_after)).min().filter(|&kept| kept < self.track.slot))
    }

    /// Gives up what the shard has given up, and lets the next reader begin where it can. The feed may reach back only to the slot `oldest`.
    fn rejoin(&mut self, oldest: Option<Slot>) -> Result<()> {
        let (shard, before) = (self.shard, self.track);
        let (mut after, mut lost_after) = (before, None);
        match (standing(&before, shard, self.born_after, &self.sources)?, oldest) {
            (Standing::Parted { kept, lineage }, _) if kept < before.slot => {
                lost_after = Some(kept);
                after = Track { slot: kept, time: UnixTime(0), lineage: up_to(&lineage, kept), ..before };
            }
            (Standing::Parted { lineage, .. }, None) => after.lineage = up_to(&lineage, before.slot),
            (Standing::Same, None) => return Ok(()),
            (_, Some(oldest)) if !self.options.accept_gap => {
                return Err(ArchiveError::Behind { shard: shard.0, complete: before.slot, oldest });
            }
            (Standing::Unknown, None) if !self.options.accept_gap => {
                return Err(ArchiveError::OtherHistory(shard));
            }
            (standing, oldest) => {
                if matches!(standing, Standing::Unknown) {
                    lost_after = self.announced_loss()?;
                    after = lost_after.map_or(before, |kept| before.cut_back_to(kept));
                    tracing::warn!(
                        "late requests of shard {} will not be settled with anything up to slot {}",
                        shard.0,
                        after.slot
                    );
                    after.unconfirmed_through = after.slot;
                }
                let first = oldest.unwrap_or_default().max(after.slot.next());
                tracing::warn!(
                    "the archive lacks any changes of shard {} after slot {} and before {first}",
                    shard.0,
                    after.slot
                );
                after = after.skipping_to(first);
            }
        }
        let mut given_up = None;
        if let Some(kept) = lost_after {
            tracing::warn!("shard {} has given up its changes after slot {kept}", shard.0);
            let resumed = head_from(&self.sources, shard, before.slot.next())?.map(|head| head.point.slot);
            given_up = Some((kept, resumed.map_or_else(|| self.sources.barrier(shard), Ok)?));
        }
        self.writer.commit(self.term, |manifest| {
            // The shard's own archiver must begin again from the new track.
            let rank = self.writer.rank_in(manifest).ok_or(ArchiveError::Overtaken)?;
            let is_own = manifest.shards_of(rank).any(|own| own == shard);
            manifest.term += u64::from(!is_own);
            // A track that has skipped a cut covers no time until its next entry, with which the child is born.
            manifest.move_track(shard, [before, after], &[])?;
            if let Some((kept, resumed)) = given_up {
                manifest.given_up.push(Span(kept.next(), resumed));
                manifest.give_up(Loss { shard: Some(shard), kept });
            }
            Ok(true)
        })?;
        self.track = after;
        Ok(())
    }
}

impl Writer {
    /// Raises the archive's format or lifts its horizon if `block` needs that, before any file has its changes.
    pub(super) fn prepare_for(&self, block: &Block, term: u64) -> Result<()> {
        self.make_room_at(block.head.time)?;
        if block.head.newest_id_millis.is_some() && !self.head().has_wall() {
            self.commit(term, |manifest| Ok(manifest.take_up_wall()))?;
        }
        Ok(())
    }
}

impl Reread for Sources {
    fn reread(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        Span(first, last): Span<Slot>,
        take: &mut dyn FnMut(Vec<Change>) -> Result<()>,
    ) -> Result<bool> {
        let (track, mut reader) =
            (manifest.track(shard).expect("it is listed"), ShardReader::start(self, shard, first));
        loop {
            let blocks = match reader.read(last) {
                Err(FeedError::Behind { .. }) => return Ok(false),
                blocks => blocks?,
            };
            for block in blocks {
                let (slot, mut changes) = (block.head.point.slot, Vec::new());
                if slot <= last {
                    block.decode(&mut changes).map_err(FeedError::from)?;
                    take(changes)?;
                }
                if slot >= last {
                    let standing = standing(track, shard, manifest.born_after(shard), self)?;
                    return Ok(track.unconfirmed_through < first && standing.reaches(last));
                }
            }
        }
    }
}

impl Standing {
    /// Whether the shard has what the archive has read of it up to `slot`.
    fn reaches(&self, slot: Slot) -> bool {
        matches!(self, Self::Same) || matches!(self, Self::Parted { kept, .. } if slot <= *kept)
    }
}

/// The branches of `lineage` up to the one that vouches for `slot`.
fn up_to(lineage: &Lineage, slot: Slot) -> Lineage {
    let count = lineage.branches().take_while(|branch| branch.through < slot).count();
    lineage.branches().take(count + 1).collect()
}

pub(super) fn standing(
    track: &Track,
    shard: ShardId,
    born_after: Slot,
    sources: &Sources,
) -> Result<Standing> {
    // No loss goes back past the cut that made the shard.
    let Some(newest) = track.lineage.newest().filter(|_| track.slot > born_after) else {
        return Ok(Standing::Same);
    };
    if head_from(sources, shard, track.slot)?.is_some_and(|head| head.branch_first == newest.first) {
        return Ok(Standing::Same);
    }
    let lineage = sources.lineage(shard)?;
    Ok(last_common_slot(track, &lineage).map_or(Standing::Unknown, |kept| Standing::Parted { kept, lineage }))
}

/// The slot up to which `other` has what the archive has read of a shard, if that can be told.
pub(super) fn last_common_slot(track: &Track, other: &Lineage) -> Option<Slot> {
    // Two logs that are both known from their start, and have no branch in common, part at that start.
    let is_whole = |it: &Lineage| it.branches().count() < Lineage::BRANCHES;
    let are_whole = is_whole(&track.lineage) && is_whole(other) && track.gapless_since == Some(UnixTime(0));
    let start = other.origin.map_or(Slot(0), |origin| origin.slot);
    track.lineage.last_common_slot(other).or(are_whole.then_some(start))
}

/// Whether the epochs that have `ended` show that no loss came between the entry in slot `kept` and the next.
///
/// An idle shard ends many epochs with one cut. So the list must also have the one before those, or the loss may just have dropped out of it.
fn was_ordinary(ended: &[Ended], kept: Slot) -> bool {
    let mut at_cut = ended.iter().filter(|it| it.cut.slot == kept).peekable();
    let is_after_listed = |first: &Ended| ended.iter().any(|it| it.epoch.next() == first.epoch);
    at_cut.peek().is_some_and(|first| first.epoch == Epoch(0) || is_after_listed(first))
        && at_cut.all(|it| it.loss.is_none())
}

/// The shard's first entry from `slot` on. `None` if the feed no longer reaches back to `slot`.
fn head_from(sources: &Sources, shard: ShardId, slot: Slot) -> Result<Option<BlockHeader>> {
    match sources.entry_from(shard, slot) {
        Err(FeedError::Behind { .. }) => Ok(None),
        head => Ok(Some(head?)),
    }
}

#[cfg(test)]
mod tests {
    use types::Digest;

    use super::*;

    #[test]
    fn a_loss_that_has_dropped_out_of_the_list_is_not_taken_for_the_idle_epochs_after_it() {
        let loss = Some(types::Loss::MembersStopped);
        let epochs =
            [(0, 0, None), (1, 10, loss), (2, 20, None), (3, 30, loss), (4, 30, None), (5, 40, None)];
        let [genesis, first_loss, ordinary, second_loss, idle, last] = epochs.map(|(epoch, slot, loss)| {
            Ended { epoch: Epoch(epoch), cut: Point { slot: Slot(slot), digest: Digest(1) }, loss }
        });
        let verdicts = |ended: &[Ended]| [10, 20, 30, 40].map(|slot| was_ordinary(ended, Slot(slot)));
        let aged = [first_loss.clone(), idle.clone(), last.clone()];
        assert_eq!(
            verdicts(&[genesis, first_loss, ordinary, second_loss, idle, last]),
            [false, true, false, true]
        );
        assert_eq!(verdicts(&aged), [false, false, false, true]);
    }
}
