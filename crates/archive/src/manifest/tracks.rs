//! How far the archive has got in each shard, through splits.
//!
//! The tracks must have every bucket between them, or the archive would call itself complete while it lacks a shard. So a child gets
//! its track in the very commit that takes its parent's past the cut. It gets it no sooner, so that an account's changes are archived
//! in order.

use serde::{Deserialize, Serialize};
use types::feed::OpenGap;
use types::{Branch, Grid, Lineage, ShardId, ShardSet, Slot, Split, UnixTime};

use super::{FORMAT_WITH_SPLITS, Manifest};
use crate::{ArchiveError, Result};

/// What the archive has of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Track {
    /// It has the shard's changes up to this slot.
    pub slot: Slot,
    /// That slot's ledger time. It is zero after a gap, a loss or a restore, until the feed has told it.
    pub time: UnixTime,
    /// No change of the shard's accounts from this time on is missing. `None` after a gap, until the time of its end is known.
    pub gapless_since: Option<UnixTime>,
    /// Which history was read. It is empty after a gap or a restore, until the feed has told it.
    pub lineage: Lineage,
    /// Nobody could tell whether the shard still has the changes up to this slot, so no request is settled with them.
    pub unconfirmed_through: Slot,
    /// The gap between ledger time and the wall clocks in that slot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_gap: Option<OpenGap>,
    /// The slot in which that opened, unless release 0.5 has committed since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_gap_since: Option<Slot>,
}

/// A child, and the track that it begins with.
pub type Birth = (Split, Track);

impl Track {
    /// That of a shard whose changes before the slot `first` the archive will never get.
    pub fn starting_at(first: Slot) -> Self {
        let slot = Slot(first.0.saturating_sub(1));
        Self { slot, gapless_since: (slot == Slot(0)).then_some(UnixTime(0)), ..Self::default() }
    }

    /// What follows this one after a gap that ends before the slot `first`.
    pub fn skipping_to(self, first: Slot) -> Self {
        let Self { unconfirmed_through, clock_gap, .. } = self;
        Self { unconfirmed_through, clock_gap, ..Self::starting_at(first) }
    }

    /// What is left of it if the changes after slot `kept` are given up.
    pub fn cut_back_to(self, kept: Slot) -> Self {
        let branches = self.lineage.branches().filter(|branch| branch.first.slot <= kept);
        let lineage = branches.map(|it| Branch { through: it.through.min(kept), ..it }).collect();
        let unconfirmed_through = self.unconfirmed_through.min(kept);
        Self { slot: self.slot.min(kept), time: UnixTime(0), lineage, unconfirmed_through, ..self }
    }

    /// What the wall clocks said in its slot.
    pub fn wall(&self) -> UnixTime {
        self.clock_gap.filter(|_| self.time > UnixTime(0)).map_or(self.time, |gap| gap.wall)
    }

    /// The child of `split`, if its parent goes on from this track to an entry past the cut. It inherits only what ends at the cut.
    pub fn bear(self, split: Split) -> Birth {
        (split, if self.slot == split.cut { self } else { self.skipping_to(split.cut.next()) })
    }
}

impl Manifest {
    /// How many shards the cluster began with.
    pub fn first_shards(&self) -> usize {
        self.tracks.len() - self.splits.len()
    }

    /// The shards, in the order of their tracks.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.first_shards() as u16).map(ShardId).chain(self.splits.iter().map(|split| split.child))
    }

    pub fn shards_and_tracks(&self) -> impl Iterator<Item = (ShardId, &Track)> {
        self.shards().zip(&self.tracks)
    }

    /// The tracks of the shards that existed in `slot`.
    pub fn tracks_in(&self, slot: Slot) -> impl Iterator<Item = (ShardId, &Track)> {
        self.shards_and_tracks().filter(move |&(shard, _)| self.born_after(shard) < slot)
    }

    pub fn track(&self, shard: ShardId) -> Option<&Track> {
        Some(&self.tracks[self.shards().position(|it| it == shard)?])
    }

    /// The changes of the shard's accounts up to this slot are in its ancestors' feeds.
    pub fn born_after(&self, shard: ShardId) -> Slot {
        self.splits.iter().find(|split| split.child == shard).map_or(Slot(0), |split| split.cut)
    }

    /// Moves the track of `shard`, if that is still as it was `before`. The children whose cuts it passes are `born`.
    pub fn move_track(&mut self, shard: ShardId, [before, after]: [Track; 2], born: &[Birth]) -> Result<()> {
        let index = self.shards().position(|it| it == shard).filter(|&index| self.tracks[index] == before);
        self.tracks[index.ok_or(ArchiveError::Overtaken)?] = after;
        self.add_children(born);
        Ok(())
    }

    /// Each that is new ends the term, so that some archiver takes it.
    pub fn add_children(&mut self, born: &[Birth]) {
        for &(split, track) in born {
            if self.track(split.child).is_none() {
                self.splits.push(split);
                self.tracks.push(track);
                (self.format, self.term) = (self.format.max(FORMAT_WITH_SPLITS), self.term + 1);
            }
        }
    }

    /// Drops the other children, with their tracks.
    pub fn retain_children(&mut self, is_kept: impl Fn(&Split) -> bool) {
        let tracks = self.tracks.split_off(self.first_shards());
        let children = std::mem::take(&mut self.splits).into_iter().zip(tracks);
        for (split, track) in children.filter(|(split, _)| is_kept(split)) {
            self.splits.push(split);
            self.tracks.push(track);
        }
    }

    pub(super) fn has_possible_tracks(&self) -> bool {
        let are_children_distinct = || {
            self.splits.len() < self.tracks.len()
                && self.shards().all(|shard| shard.index() < Grid::MAX_SHARDS)
                && self.shards().collect::<ShardSet>().len() == self.tracks.len()
        };
        self.tracks.iter().all(|track| track.slot < Slot::NEVER)
            && self.splits.iter().all(|split| split.cut < Slot::NEVER)
            && (self.splits.is_empty() || are_children_distinct())
    }
}
