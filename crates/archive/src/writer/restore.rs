//! Making the archive that of a cluster: at its first start, and after a restore.

use client::feed::Sources;
use place::Place;
use types::{ClusterId, Lineage, Origin, ShardId, Slot, UnixTime};

use super::rewinding::has_every_entry;
use super::shard::last_common_slot;
use super::work::Work;
use super::{Limits, Options, Writer};
use crate::entry::Span;
use crate::manifest::{Loss, Manifest, Track};
use crate::{ArchiveError, BackupHistory, Result, notice};

impl Writer {
    /// As [`open`](Self::open), but the archive may be that of the cluster from whose backup `cluster` was restored.
    pub fn open_after_restore(
        place: Place,
        cluster: ClusterId,
        limits: Limits,
        sources: &Sources,
    ) -> Result<Self> {
        Self::open_if(place.clone(), cluster, limits, |manifest| {
            if manifest.is_blank() {
                return Ok(());
            }
            let (origin, mut manifest) = (origin_of(sources)?, manifest.clone());
            go_back_to(&mut manifest, origin.cluster, notice::history_of(&place, origin)?.as_ref());
            manifest.reach_in(origin.cluster).map(drop).ok_or(ArchiveError::NotRestored)
        })
    }
}

impl Work<'_> {
    /// Sees to it that the archive has a track for each shard that `cluster` had where the archive ends.
    pub fn take_up(&self, cluster: ClusterId, sources: &Sources, options: Options) -> Result<()> {
        let (before, shards) = (&self.manifest, sources.first_shards().count());
        let (mut after, mut born) = (Manifest::clone(before), Vec::new());
        if before.is_blank() {
            let first = first_slot(sources, options);
            // Another archiver may have begun this very archive meanwhile, and confirmed it.
            if !self.writer.refresh()?.is_blank() {
                return Err(ArchiveError::Overtaken);
            }
            let start = Track::starting_at(first?);
            (after.cluster, after.tracks, after.splits) = (cluster, vec![start], Vec::new());
            let earlier = sources.splits().into_iter().filter(|split| split.cut < start.slot);
            born.extend(earlier.map(|split| (split, start)));
        } else if before.cluster != cluster {
            let origin = origin_of(sources)?;
            let backup = notice::history_of(&self.writer.place, origin)?;
            let notices = notice::posted(&self.writer.place)?;
            let mut announced = notices.iter().filter_map(|name| notice::loss_of(name));
            if !options.accept_gap && !announced.all(|loss| is_known(before, loss, origin, backup.as_ref())) {
                return Err(ArchiveError::UnknownLoss);
            }
            cross_restore(&mut after, cluster, origin, backup.as_ref())?;
        } else if before.first_shards() == shards {
            return Ok(());
        }
        match after.tracks[..] {
            [track] if track.lineage.newest().is_none() => after.tracks = vec![track; shards],
            _ => return Err(ArchiveError::OtherShards(after.first_shards())),
        }
        self.commit(|manifest| {
            if (manifest.cluster, &manifest.tracks) != (before.cluster, &before.tracks) {
                return Err(ArchiveError::Overtaken);
            }
            if manifest.cluster != cluster {
                manifest.archivers.clear();
            }
            let Manifest { tracks, origins, forebears, given_up, generation, losses, .. } = after.clone();
            (manifest.cluster, manifest.tracks, manifest.term) = (cluster, tracks, manifest.term + 1);
            manifest.splits.clear();
            manifest.add_children(&born);
            (manifest.origins, manifest.forebears, manifest.given_up) = (origins, forebears, given_up);
            (manifest.generation, manifest.losses, manifest.is_rewound) = (generation, losses, false);
            manifest.shard_gaps = after.shard_gaps.clone();
            Ok(true)
        })
        .map(drop)
    }
}

/// Where a blank archive begins.
///
/// If the nodes have ever had a confirmation, or the ledger is older than its feed, as after a restore, there may be an archive already.
/// This place may then be an empty mount point, and confirming more would leave a gap in the real archive.
fn first_slot(sources: &Sources, options: Options) -> Result<Slot> {
    let oldest = sources.oldest()?.slot;
    if options.confirms && !options.accept_gap {
        if oldest > Slot(1) {
            return Err(ArchiveError::StartIsGone(oldest));
        }
        if let confirmed @ Slot(1..) = sources.archived()? {
            return Err(ArchiveError::NotTheFirst(confirmed));
        }
    }
    if oldest > Slot(1) {
        tracing::warn!("the archive lacks any changes before slot {oldest}");
    }
    Ok(oldest)
}

pub(super) fn origin_of(sources: &Sources) -> Result<Origin> {
    let origins = sources.lineages()?.into_iter().filter_map(|lineage| lineage.origin);
    origins.max_by_key(|origin| origin.settled).ok_or(ArchiveError::NotRestored)
}

/// Makes `manifest` that of `cluster` again, if it has been or could have been. Returns whether it is now.
///
/// The archive forgets a restored cluster as it goes back past that one's origin. But a `backup` of that cluster names the origin, so the
/// archive can cross that restore once more. Only a cluster that it has left will do for that, as it has seen to all losses of those.
pub(super) fn go_back_to(
    manifest: &mut Manifest,
    cluster: ClusterId,
    backup: Option<&BackupHistory>,
) -> bool {
    if manifest.reach_in(cluster).is_none()
        && let Some(backup) = backup
        && let Some(origin) = backup.lineages.iter().filter_map(|it| it.origin).max_by_key(|it| it.settled)
        && let Some(first_shards @ 1..) = backup.lineages.len().checked_sub(backup.children.len())
        && origin.cluster != manifest.cluster
        && cross_restore(manifest, cluster, origin, None).is_ok()
    {
        manifest.tracks = vec![manifest.tracks[0]; first_shards];
    }
    manifest.return_to(cluster)
}

/// Makes `manifest` that of `cluster`, which was restored from `origin`. The old cluster is not there to be asked, so only the restore's
/// notice can tell which history the `backup` has.
///
/// The new cluster may have other shards. So one track is left for all of them, which promises only what every old one did.
pub(super) fn cross_restore(
    manifest: &mut Manifest,
    cluster: ClusterId,
    origin: Origin,
    backup: Option<&BackupHistory>,
) -> Result<()> {
    let is_own = go_back_to(manifest, origin.cluster, backup);
    let reached = manifest.reach_in(origin.cluster).ok_or(ArchiveError::NotRestored)?;
    tracing::info!("cluster {cluster} was restored from a backup at slot {}", origin.slot);
    let has_all = is_own && backup.is_some_and(|it| has_every_entry(manifest, it));
    // A backup from just before an accepted loss has changes that the archive has given up.
    let is_given_up = !has_all
        && (manifest.given_up.iter().any(|slots| slots.contains(origin.slot))
            || (is_own && may_part_before(manifest, origin, reached, backup)));
    let is_level = is_own
        && reached < origin.slot
        && (has_all || backup.is_some_and(|it| lacks_nothing_of(manifest, reached, origin, it)));
    let has_gap = (reached < origin.slot && !is_level) || is_given_up;
    if has_gap {
        tracing::warn!(
            "the archive lacks changes that the backup has, or may have, up to slot {}",
            origin.slot
        );
    }
    // Some of its own shards may have got further than others.
    let kept = if is_own { origin.slot } else { reached.min(origin.slot) };
    let losses = if is_own { losses_before(manifest, origin, backup) } else { Vec::new() };
    losses.iter().copied().chain([Loss { shard: None, kept }]).for_each(|loss| manifest.give_up(loss));
    let earlier = manifest.origins.iter().take_while(|it| it.cluster != origin.cluster);
    manifest.origins = earlier.copied().chain([origin]).collect();
    manifest.given_up.retain(|slots| slots.0 <= origin.slot);
    if is_level && reached < origin.settled {
        // Another backup from these slots may have changes that were lost before this one was taken.
        manifest.given_up.push(Span(reached.next(), Slot(origin.slot.0 - 1)));
    }
    // A branch that began in the gap may have followed a loss, of which the archive has never heard. And the history
    // that came after a loss may have committed entries that one which was given up had dropped.
    let is_confirmed = (origin.settled <= reached || is_level) && !is_given_up;
    let unconfirmed =
        |track: &Track| if is_confirmed { track.unconfirmed_through } else { track.slot }.min(kept);
    let gapless =
        manifest.tracks.iter().try_fold(UnixTime(0), |since, track| Some(since.max(track.gapless_since?)));
    let track = Track {
        slot: origin.slot,
        gapless_since: gapless.filter(|_| !has_gap),
        unconfirmed_through: manifest.tracks.iter().map(unconfirmed).max().unwrap_or_default(),
        clock_gap: manifest.tracks.iter().filter_map(|track| track.clock_gap).min(),
        ..Track::default()
    };
    if is_own {
        end_tracks_at(manifest, origin.slot, &losses, backup, has_gap);
        manifest.leave_cluster();
    }
    (manifest.cluster, manifest.tracks, manifest.splits) = (cluster, vec![track], Vec::new());
    Ok(())
}

/// Leaves in each track what counts after a restore at `slot`. Without a gap that is all of the `backup`, even where a track ended sooner.
fn end_tracks_at(
    manifest: &mut Manifest,
    slot: Slot,
    losses: &[Loss],
    backup: Option<&BackupHistory>,
    has_gap: bool,
) {
    manifest.retain_children(|split| split.cut < slot);
    let ended = |(shard, track): (ShardId, &Track)| {
        let kept = losses.iter().find(|it| it.shard == Some(shard)).map_or(slot, |it| it.kept);
        let track = track.cut_back_to(kept);
        let lineage = backup.and_then(|it| it.lineage_of(shard)).map_or(track.lineage, |it| *it);
        if has_gap { track } else { Track { slot, lineage, ..track } }
    };
    manifest.tracks = manifest.shards_and_tracks().map(ended).collect();
}

/// Whether the archive is known to have every change of the backup, although some shard has its `end` before that.
///
/// A backup sends reads of its own, so its slot is always beyond the end of an archiver that was stopped first.
fn lacks_nothing_of(manifest: &Manifest, end: Slot, origin: Origin, backup: &BackupHistory) -> bool {
    let has_read = manifest.tracks.iter().any(|track| track.lineage.newest().is_some());
    let is_same_history = if !has_read || backup.lineages.is_empty() {
        origin.settled <= end
    } else {
        let agree = |read: &Lineage, theirs: &Lineage| {
            let needed = theirs.newest().map_or(end, |newest| newest.through.min(end));
            read.last_common_slot(theirs).is_some_and(|common| needed <= common)
        };
        manifest.tracks_in(origin.slot).all(|(shard, track)| {
            backup.lineage_of(shard).is_some_and(|theirs| agree(&track.lineage, theirs))
        })
    };
    is_same_history && backup.unchanged_after.is_some_and(|slot| slot <= end)
}

/// Each shard and its track, with the slot up to which the `backup` has what the archive has read of it.
fn common_slots<'a>(
    manifest: &'a Manifest,
    backup: Option<&'a BackupHistory>,
) -> impl Iterator<Item = (ShardId, &'a Track, Option<Slot>)> {
    manifest.shards_and_tracks().map(move |(shard, track)| {
        let theirs = track.lineage.newest().and(backup).and_then(|it| it.lineage_of(shard));
        (shard, track, theirs.and_then(|theirs| last_common_slot(track, theirs)))
    })
}

/// What the archive has from before the backup at `origin`, and that backup is known to lack.
fn losses_before(manifest: &Manifest, origin: Origin, backup: Option<&BackupHistory>) -> Vec<Loss> {
    let loss = |(shard, track, kept): (ShardId, &Track, Option<Slot>)| {
        let (kept, end) = (kept?, track.slot.min(origin.slot));
        let has_more = track.lineage.branches().any(|it| kept < it.through && it.first.slot <= end);
        (kept < end && has_more).then_some(Loss { shard: Some(shard), kept })
    };
    common_slots(manifest, backup).filter_map(loss).collect()
}

/// Whether anything tells if the backup at `origin` has the changes of a `loss` that was announced. That may never have come, or only
/// after the backup.
fn is_known(manifest: &Manifest, loss: Loss, origin: Origin, backup: Option<&BackupHistory>) -> bool {
    let mut concerned =
        common_slots(manifest, backup).filter(|it| loss.shard.is_none_or(|shard| shard == it.0));
    origin.cluster != manifest.cluster
        || concerned.all(|(_, track, common)| {
            origin.settled <= track.slot || track.slot <= loss.kept || common.is_some()
        })
}

/// Whether the backup at `origin` may be of another history than the one that has been read of its cluster, up to slot `reached`.
///
/// A shard may have lost changes without a record of it, as after its configuration was rebuilt, or in slots that it has used again. But
/// the branch that began last before the backup must be one that was read. And a shard that was between two branches then may have lost
/// the end of the first, unless the `backup` is known to go no further in it.
fn may_part_before(
    manifest: &Manifest,
    origin: Origin,
    reached: Slot,
    backup: Option<&BackupHistory>,
) -> bool {
    let tracks = || manifest.tracks_in(origin.slot);
    let read = Vec::from_iter(tracks().map(|(_, it)| it.lineage).filter(|it| it.newest().is_some()));
    let has_its_end = |shard, read: &Lineage| {
        let end = backup.and_then(|it| it.lineage_of(shard)?.newest());
        end.is_some_and(|end| read.end_of(end.first) >= Some(end.through))
    };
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
    lacks_branch
        || tracks().any(|(shard, it)| was_between_epochs(&it.lineage) && !has_its_end(shard, &it.lineage))
}
