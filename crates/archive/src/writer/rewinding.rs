//! Cutting the archive back to where a backup's history parts from it, so that it can be filled from that backup.
//!
//! The two part if the archive has gone on with a cluster that was restored from an earlier moment, or if a shard has accepted a loss and
//! only one of them has what that gave up. A restore may still be called off, so it only ever adds to the archive. Cutting back is left
//! to `--after-restore`, and the restore's notice tells that where the backup is.

use client::feed::Sources;
use types::{ClusterId, Lineage, ShardId, Slot, Split};

use super::Writer;
use super::restore::{go_back_to, origin_of};
use super::shard::last_common_slot;
use crate::entry::Span;
use crate::manifest::{Loss, Manifest, Track};
use crate::{BackupHistory, Result, notice};

impl Writer {
    /// The place of the backup that `restored` comes from, if that may have changes which the archive lacks. The restore may have failed
    /// to add them, or only [`rewind`](Self::rewind) makes room for them.
    pub fn needed_backup(&self, restored: ClusterId, sources: &Sources) -> Result<Option<String>> {
        let manifest = self.refresh()?;
        if manifest.cluster == restored || manifest.is_blank() {
            return Ok(None);
        }
        let backup = notice::history_of(&self.place, origin_of(sources)?)?;
        Ok(backup
            .filter(|it| {
                manifest.is_rewound || ends_before(&manifest, it) || rewound(&manifest, it, &[]).is_some()
            })
            .and_then(|it| it.place))
    }

    /// Gives up whatever keeps the changes of `backup` from being added, unless the archive is that of the `restored` cluster by now.
    /// The `splits` are all of the backup's.
    pub fn rewind(&self, restored: ClusterId, backup: &BackupHistory, splits: &[Split]) -> Result<()> {
        let edit = |manifest: &mut Manifest| {
            let after = rewound(manifest, backup, splits).filter(|_| manifest.cluster != restored);
            Ok(after.map(|it| *manifest = it).is_some())
        };
        self.insist(|work| work.commit(edit)).map(drop)
    }
}

/// Whether the archive is of the backup's cluster, and ends before some change that the `backup` may have.
fn ends_before(manifest: &Manifest, backup: &BackupHistory) -> bool {
    manifest.cluster == backup.cluster
        && manifest.progress().slot < backup.unchanged_after.unwrap_or(backup.slot)
        && !has_every_entry(manifest, backup)
}

/// How one shard's track compares with a backup's log.
#[derive(Clone, Copy)]
struct Overlap {
    /// The archive has the same as the backup up to this slot.
    through: Slot,
    /// Whether the backup has an entry after that.
    lacks_some: bool,
}

/// `None` if the two lineages cannot tell.
fn overlap(manifest: &Manifest, shard: ShardId, track: &Track, backup: &BackupHistory) -> Option<Overlap> {
    let theirs: &Lineage = track.lineage.newest().and(backup.lineage_of(shard))?;
    let through = last_common_slot(track, theirs)?.min(track.slot).max(manifest.born_after(shard));
    Some(Overlap { through, lacks_some: theirs.newest().is_some_and(|it| it.through > through) })
}

/// Whether the lineages show that the archive, which is of the backup's cluster, has every entry of the backup.
pub(super) fn has_every_entry(manifest: &Manifest, backup: &BackupHistory) -> bool {
    let tracks = || manifest.tracks_in(backup.slot);
    tracks().count() == backup.lineages.len()
        && tracks().all(|(shard, it)| overlap(manifest, shard, it, backup).is_some_and(|it| !it.lacks_some))
}

/// The manifest with only what it shares with `backup`. `None` if nothing in it is in the way of the backup's changes.
pub(super) fn rewound(before: &Manifest, backup: &BackupHistory, splits: &[Split]) -> Option<Manifest> {
    let mut after = before.clone();
    if !go_back_to(&mut after, backup.cluster, Some(backup)) || has_every_entry(&after, backup) {
        return None;
    }
    let tracks = after.shards_and_tracks();
    let overlaps =
        Vec::from_iter(tracks.map(|(shard, &it)| (shard, it, overlap(&after, shard, &it, backup))));
    let was_left_too_early = before.cluster != after.cluster && after.progress().slot < backup.slot;
    let has_parted = |track: &Track, it: Overlap| it.lacks_some && it.through < track.slot;
    if !was_left_too_early
        && !overlaps.iter().any(|(_, track, it)| it.is_some_and(|it| has_parted(track, it)))
    {
        return None;
    }
    for (index, (shard, track, overlap)) in overlaps.into_iter().enumerate() {
        let is_stranger = after.splits.iter().any(|it| it.child == shard && !splits.contains(it));
        let kept =
            if is_stranger { after.born_after(shard) } else { overlap.map_or(backup.slot, |it| it.through) };
        if kept < track.slot {
            after.tracks[index] = track.cut_back_to(kept);
            after.give_up(Loss { shard: Some(shard), kept });
        }
        if overlap.is_some_and(|it| has_parted(&track, it)) {
            after.given_up.push(Span(kept.next(), track.slot));
        }
    }
    after.retain_children(|split| splits.contains(split));
    (after.is_rewound, after.term, after.archivers) = (true, after.term + 1, Vec::new());
    Some(after)
}
