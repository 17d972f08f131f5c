//! Filling the old cluster's archive up to a backup, which is usually ahead of it.
//!
//! An archive that lacks one change cannot vouch for any request from before the restore. The backup's log has the missing ones.

use std::collections::{BTreeMap, BTreeSet};

use archive::{ArchiveError, BackupHistory, Filling, Limits, Writer};
use ledger::Trail;
use types::feed::Block;
use types::{ClusterId, ShardId, Slot};

use crate::backup::{Backup, BackupError, Place, Summary, side_by_side};

/// An archiver that still runs begins a new term as it loses the cluster, and work that began before is then done again.
const MOST_TRIES: usize = 5;

impl Backup {
    /// What an archive must know of it. This reads the logs, unless they have been replayed.
    pub fn history(&self) -> Result<BackupHistory, BackupError> {
        let &Summary { cluster, slot, settings, .. } = self.summary();
        Ok(BackupHistory {
            cluster,
            slot,
            lineages: self.lineages()?.unwrap_or_default(),
            children: self.summary().shards().skip(settings.shards.into()).collect(),
            unchanged_after: None,
            place: Some(self.place.full_name()),
        })
    }

    /// Cuts an archive back, if it has gone another way than this backup, from which the cluster `restored` comes.
    pub fn make_room(&self, archive: &Writer, restored: ClusterId) -> Result<(), BackupError> {
        Ok(archive.rewind(restored, &self.history()?, self.summary().shard_map.splits())?)
    }

    /// Adds what it can to the archive at `place`, if that is of the backup's cluster.
    pub fn fill(&self, place: &Place) -> Result<(), BackupError> {
        let &Summary { cluster, slot, .. } = self.summary();
        if archive::end_of(place, cluster)?.is_none_or(|end| end >= slot) {
            return Ok(());
        }
        let writer = Writer::open(place.clone(), cluster, Limits::default())?;
        let (mut left, mut tries) = (BTreeSet::from_iter(self.summary().shards()), 1);
        // A child has a track once its parent's has passed the cut, so it is filled in a later round.
        loop {
            let short =
                BTreeMap::from_iter(writer.short_of(slot)?.into_iter().filter(|it| left.contains(&it.0)));
            if short.is_empty() {
                return Ok(());
            }
            let fill = |shard| match self.fill_shard(&writer, shard, short[&shard]) {
                Err(BackupError::Archive(ArchiveError::Overtaken)) if tries < MOST_TRIES => Ok(None),
                filled => filled.map(|()| Some(shard)),
            };
            // A child's birth begins a new term, which would overtake every other shard.
            let at_once = if writer.has_tracks_of(&left) { self.room_for(1) } else { 1 };
            let filled = side_by_side::for_shards(at_once, short.keys().copied(), fill)?;
            let filled = BTreeSet::from_iter(filled.into_iter().flatten());
            (left, tries) = (&left - &filled, tries + usize::from(filled.is_empty()));
        }
    }

    fn fill_shard(&self, writer: &Writer, shard: ShardId, end: Slot) -> Result<(), BackupError> {
        tracing::info!("adding the changes of shard {} after slot {end} to the archive", shard.0);
        let begin = || writer.fill(shard, self.summary().shard_map.splits());
        let take = |filling: &mut Filling, trail: Trail| {
            let mut block = Vec::new();
            trail.encode(&mut block);
            Ok(filling.take(&Block::take(&mut block.into()).expect("it was just made"))?)
        };
        let retraced = match self.retrace(shard, Slot(end.0.saturating_sub(1)), begin, take)? {
            None => self.retrace(shard, end, begin, take)?,
            with_the_last_entry => with_the_last_entry,
        };
        let why_not = match retraced {
            None => "the backup's log does not reach back to there",
            Some((filling, lineage)) => match filling.commit(self.summary().slot, &lineage)? {
                true => return Ok(()),
                false => {
                    "the backup is of another history, which only `clockwork archive --after-restore` can take up"
                }
            },
        };
        tracing::warn!("the archive of shard {} still ends at slot {end}, as {why_not}", shard.0);
        Ok(())
    }
}
