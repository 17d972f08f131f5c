//! Keeping the archive to the one history that the cluster has, through `recover accept-loss` and restores.
//!
//! A shard that accepts a loss goes back to some entry, and then on in another way. The archive takes out what it has after that
//! entry. Usually the new entries come after all that it has. But the shard may have gone on from a replica whose log has entries that
//! were never committed, in slots that the archive has passed. Files have all shards' changes, so it then reads them all again.

use std::ops::Range;

use client::feed::{FeedError, Followed, Sources};
use types::feed::BlockHeader;
use types::{ClusterId, Ended, Epoch, Lineage, Origin, ShardId, Slot, UnixTime};

use super::Writer;
use crate::manifest::{Loss, Span};
use crate::{ArchiveError, Result, notice};

/// A shard that no longer has what the archive has read of it.
struct Parting {
    shard: ShardId,
    /// The last slot that both have.
    kept: Slot,
    /// The shard's own.
    lineage: Lineage,
}

/// Some [notices](crate::Notice), and a slot that every shard has reached after they were posted.
///
/// A shard waits while a notice of its loss is posted. So one that has decided a barrier since has accepted that loss, or never will.
pub(super) struct Noticed {
    names: Vec<String>,
    pub barrier: Slot,
}

impl Writer {
    /// Goes on from `first`, without the changes that the archive lacks before it.
    pub(super) fn skip_to(&mut self, first: Slot) -> Result<()> {
        let before = Slot(first.0.saturating_sub(1));
        if before > Slot(0) {
            let complete = self.manifest.complete_slot;
            tracing::warn!("the archive lacks any changes after slot {complete} and before {first}");
        }
        // The next run must have only changes from after the gap, since its first one tells when that ended.
        self.write(self.batcher()?.publish())?;
        self.manifest.complete_slot = before.max(self.manifest.complete_slot);
        self.manifest.complete_time = UnixTime(0);
        self.manifest.gapless_since = (before == Slot(0)).then_some(UnixTime(0));
        self.manifest.lineages.clear();
        self.commit()
    }

    /// Takes out whatever the shards have given up, and sees to it that the archive gets what they have instead.
    ///
    /// The lineages are replaced last, so a writer that is killed here finds the same partings again.
    pub(super) fn rejoin(&mut self, sources: &Sources, accept_gap: bool) -> Result<()> {
        let (complete, (partings, unknown)) = (self.manifest.complete_slot, self.find_partings(sources)?);
        let mut resume_after = complete;
        for &Parting { shard, kept, .. } in &partings {
            let first_from =
                |slot| head_from(sources, shard, slot).map(|head| head.map(|head| head.point.slot));
            if first_from(kept.next())?.is_none_or(|slot| slot <= complete) {
                resume_after = resume_after.min(kept);
            }
            let resumed = first_from(complete.next())?.map_or_else(|| sources.answered(), Ok)?;
            self.manifest.given_up.retain(|slots| !(slots.0 == kept.next() && slots.1 <= resumed));
            self.manifest.given_up.push(Span(kept.next(), resumed));
            self.give_up(Loss { shard: Some(shard), kept, is_read_again: false })?;
            tracing::warn!("shard {} has given up its changes after slot {kept}", shard.0);
        }
        let oldest = sources.oldest()?.slot;
        match unknown {
            None if oldest <= resume_after.next() || partings.is_empty() => {
                self.resume_after(resume_after, &partings, sources)
            }
            Some(shard) if !accept_gap => Err(ArchiveError::OtherHistory(shard)),
            _ if !accept_gap => Err(ArchiveError::Behind { complete, oldest }),
            _ => {
                if unknown.is_some() {
                    tracing::warn!("late requests will not be settled with anything up to slot {complete}");
                    self.manifest.unconfirmed_through = complete;
                }
                self.skip_to(oldest.max(complete.next()))
            }
        }
    }

    /// The notices that are there now, if there are any.
    pub(super) fn find_notices(&self, sources: &Sources) -> Result<Option<Noticed>> {
        let names = notice::posted_for(&self.place, self.manifest.cluster)?;
        Ok(if names.is_empty() { None } else { Some(Noticed { names, barrier: sources.answered()? }) })
    }

    /// Removes them, if the shards have all that the archive has. Nothing that was read before their barrier may be committed afterward.
    pub(super) fn clear_notices(&self, Noticed { names, .. }: Noticed, sources: &Sources) -> Result<()> {
        let (partings, unknown) = self.find_partings(sources)?;
        if partings.is_empty() && unknown.is_none() {
            names.iter().try_for_each(|name| self.place.remove(name))?;
            tracing::info!("the archive has nothing that the cluster has given up, and may be read again");
        }
        Ok(())
    }

    /// Also returns a shard of which nobody can tell, if there is one.
    fn find_partings(&self, sources: &Sources) -> Result<(Vec<Parting>, Option<ShardId>)> {
        let (complete, mut partings, mut unknown) = (self.manifest.complete_slot, Vec::new(), None);
        for (read, shard) in self.manifest.lineages.iter().zip(sources.shards()) {
            let Some(newest) = read.newest() else { continue };
            if head_from(sources, shard, complete)?.is_some_and(|head| head.branch_first == newest.first) {
                continue;
            }
            let lineage = sources.lineage(shard)?;
            match self.last_common_slot(read, &lineage) {
                Some(kept) if kept >= complete => {}
                Some(kept) => partings.push(Parting { shard, kept, lineage }),
                None => unknown = Some(shard),
            }
        }
        Ok((partings, unknown))
    }

    /// The slot up to which `other` has what the archive has `read` of a shard, if that can be told.
    fn last_common_slot(&self, read: &Lineage, other: &Lineage) -> Option<Slot> {
        // Two logs that are both known from their start, and have no branch in common, part at that start.
        let is_whole = |it: &Lineage| it.branches().count() < Lineage::BRANCHES;
        let are_whole = is_whole(read) && is_whole(other) && self.manifest.gapless_since == Some(UnixTime(0));
        let start = other.origin.map_or(Slot(0), |origin| origin.slot);
        read.last_common_slot(other).or(are_whole.then_some(start))
    }

    fn resume_after(&mut self, slot: Slot, partings: &[Parting], sources: &Sources) -> Result<()> {
        let (goes_back, mut lineages) = (slot < self.manifest.complete_slot, self.manifest.lineages.clone());
        for (lineage, shard) in lineages.iter_mut().zip(sources.shards()) {
            let parting = partings.iter().find(|parting| parting.shard == shard);
            if goes_back || parting.is_some() {
                let next = head_from(sources, shard, slot)?.map(|head| head.branch());
                let earlier = parting.map_or(*lineage, |parting| parting.lineage).branches();
                *lineage = earlier
                    .filter(|it| next.is_some_and(|next| it.first.slot < next.first.slot))
                    .chain(next)
                    .collect();
            }
        }
        self.manifest.lineages = lineages;
        if !goes_back {
            return self.commit();
        }
        tracing::warn!(
            "the feed has other changes after slot {slot} than it had, and is read again from there"
        );
        (self.manifest.complete_slot, self.manifest.complete_time) = (slot, UnixTime(0));
        self.manifest.rewinds += 1;
        self.give_up(Loss { shard: None, kept: slot, is_read_again: true })
    }

    /// Makes this the archive of `cluster`, which was restored from `origin`.
    pub(super) fn cross_restore(&mut self, cluster: ClusterId, origin: Origin) -> Result<()> {
        let manifest = &self.manifest;
        let reached = manifest.reach_in(origin.cluster).ok_or(ArchiveError::NotRestored)?;
        tracing::info!("cluster {cluster} was restored from a backup at slot {}", origin.slot);
        // A backup from just before an accepted loss has changes that the archive has given up.
        let is_given_up = manifest.given_up.iter().any(|slots| slots.contains(origin.slot))
            || (origin.cluster == manifest.cluster && may_part_before(&manifest.lineages, origin, reached));
        let is_level = reached < origin.slot && self.lacks_nothing_of(origin)?;
        let has_gap = (reached < origin.slot && !is_level) || is_given_up;
        let kept = reached.min(origin.slot);
        let losses =
            if origin.cluster == manifest.cluster { self.losses_before(origin)? } else { Vec::new() };
        if has_gap {
            tracing::warn!(
                "the archive lacks changes that the backup has, or may have, up to slot {}",
                origin.slot
            );
            self.write(self.batcher()?.publish())?;
            self.manifest.gapless_since = None;
        }
        losses.into_iter().try_for_each(|loss| self.give_up(loss))?;
        let manifest = &mut self.manifest;
        let forebears = manifest.origins.iter().take_while(|it| it.cluster != origin.cluster);
        manifest.origins = forebears.copied().chain([origin]).collect();
        manifest.given_up.retain(|slots| slots.0 <= origin.slot);
        if is_level && reached < origin.settled {
            // Another backup from these slots may have changes that were lost before this one was taken.
            manifest.given_up.push(Span(reached.next(), Slot(origin.slot.0 - 1)));
        }
        // A branch that began in the gap may have followed a loss, of which the archive has never heard. And the history
        // that came after a loss may have committed entries that one which was given up had dropped.
        let is_confirmed = (origin.settled <= reached || is_level) && !is_given_up;
        manifest.unconfirmed_through =
            if is_confirmed { manifest.unconfirmed_through.min(kept) } else { kept };
        // The new cluster may have other shards, and its first entry tells the time.
        manifest.lineages.clear();
        (manifest.cluster, manifest.complete_slot, manifest.complete_time) =
            (cluster, origin.slot, UnixTime(0));
        self.give_up(Loss { shard: None, kept, is_read_again: false })
    }

    /// Whether the archive is known to have every change of the backup at `origin`, although it ends before that.
    ///
    /// A backup sends reads of its own, so its slot is always beyond the end of an archiver that was stopped first.
    fn lacks_nothing_of(&self, origin: Origin) -> Result<bool> {
        let (read, end) = (&self.manifest.lineages, self.manifest.complete_slot);
        let Some(backup) = notice::history_of(&self.place, origin)? else { return Ok(false) };
        let is_same_history = if read.is_empty() || backup.lineages.is_empty() {
            origin.settled <= end
        } else {
            let agree = |(read, theirs): (&Lineage, &Lineage)| {
                let needed = theirs.newest().map_or(end, |newest| newest.through.min(end));
                read.last_common_slot(theirs).is_some_and(|common| needed <= common)
            };
            read.len() == backup.lineages.len() && read.iter().zip(&backup.lineages).all(agree)
        };
        Ok(origin.cluster == self.manifest.cluster
            && is_same_history
            && backup.unchanged_after.is_some_and(|slot| slot <= end))
    }

    /// By shard, the slot up to which the backup at `origin` has what the archive has read. The old cluster is not there to be asked,
    /// so only the restore's notice can tell.
    fn common_slots(&self, origin: Origin) -> Result<Vec<Option<Slot>>> {
        let backup = notice::history_of(&self.place, origin)?.map(|it| it.lineages).unwrap_or_default();
        let of_shard = |(shard, read): (usize, &Lineage)| {
            read.newest().and(self.last_common_slot(read, backup.get(shard)?))
        };
        Ok(self.manifest.lineages.iter().enumerate().map(of_shard).collect())
    }

    /// What the archive has from before the backup at `origin`, and that backup is known to lack.
    fn losses_before(&self, origin: Origin) -> Result<Vec<Loss>> {
        let (end, mut losses) = (self.manifest.complete_slot.min(origin.slot), Vec::new());
        let shards = self.manifest.lineages.iter().zip((0..).map(ShardId));
        for ((read, shard), kept) in shards.zip(self.common_slots(origin)?) {
            let has_more = |&kept: &Slot| read.branches().any(|it| kept < it.through && it.first.slot <= end);
            let kept = kept.filter(|&kept| kept < end).filter(has_more);
            losses.extend(kept.map(|kept| Loss { shard: Some(shard), kept, is_read_again: false }));
        }
        Ok(losses)
    }

    /// Fails if a loss was announced, and nothing tells whether the backup at `origin` has the changes in question. The loss may
    /// never have come, or only after the backup.
    pub(super) fn expect_losses_known(&self, origin: Origin) -> Result<()> {
        let complete = self.manifest.complete_slot;
        if origin.cluster != self.manifest.cluster || origin.settled <= complete {
            return Ok(());
        }
        let common = self.common_slots(origin)?;
        let is_known = |loss: &Loss| match loss.shard {
            Some(shard) => complete <= loss.kept || common.get(shard.index()).is_some_and(Option::is_some),
            None => !common.contains(&None),
        };
        if notice::losses(&self.place)?.iter().all(is_known) {
            Ok(())
        } else {
            Err(ArchiveError::UnknownLoss)
        }
    }
}

/// Whether the backup at `origin` may be of another history than the one that has been `read` of its cluster, up to slot `reached`.
///
/// A shard may have lost changes without a record of it, as after its configuration was rebuilt, or in slots that it has used again. But
/// every shard was serving just before the backup's slot, and the branch that began last before it must be one that was read.
fn may_part_before(read: &[Lineage], origin: Origin, reached: Slot) -> bool {
    let was_between_epochs = |lineage: &Lineage| {
        let mut pairs = lineage.branches().zip(lineage.branches().skip(1));
        pairs.any(|(one, next)| one.through < origin.slot && origin.slot < next.first.slot)
    };
    let firsts = |lineage: &Lineage| lineage.branches().map(|branch| branch.first.slot);
    let can_tell = |lineage| firsts(lineage).next().is_some_and(|oldest| oldest <= origin.settled);
    let lacks_branch = origin.settled <= reached
        && !read.is_empty()
        && read.iter().all(can_tell)
        && !read.iter().flat_map(firsts).any(|first| first == origin.settled);
    lacks_branch || read.iter().any(was_between_epochs)
}

/// What lies between each accepted loss after one of these `slots` and its shard's next entry. A backup may have changes there
/// that the archive has never seen. A change of epoch counts as a loss unless the shard still knows that it was none.
pub(super) fn skipped_by_losses(
    sources: &Sources,
    followed: &Followed,
    slots: &Range<Slot>,
) -> Vec<Span<Slot>> {
    let changes = followed.changes_of_branch(slots).into_iter();
    let losses =
        changes.filter(|&(shard, kept, _)| !was_ordinary(&sources.ended(shard).unwrap_or_default(), kept));
    losses.map(|(_, kept, resumed)| Span(kept.next(), Slot(resumed.0 - 1))).collect()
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
    use types::{Digest, Point};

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
