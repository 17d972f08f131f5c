//! What the archive had of each cluster that it has left for a restored one, so that a later restore can go on from there.

use serde::{Deserialize, Serialize};
use types::{ClusterId, Grid, Split};

use super::{Loss, Manifest, Track};

/// Those of eight of the largest clusters, which may take over half a megabyte each of every manifest.
const MOST_TRACKS: usize = 8 * Grid::MAX_SHARDS;

/// The tracks of a cluster, as far as they counted once the archive had left it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forebear {
    cluster: ClusterId,
    tracks: Vec<Track>,
    splits: Vec<Split>,
}

impl Manifest {
    /// Takes the tracks out, and keeps them as those of a forebear.
    pub fn leave_cluster(&mut self) {
        let (tracks, splits) = (std::mem::take(&mut self.tracks), std::mem::take(&mut self.splits));
        self.forebears.push(Forebear { cluster: self.cluster, tracks, splits });
        while !self.has_room_for_forebears() {
            self.forebears.remove(0);
        }
    }

    fn has_room_for_forebears(&self) -> bool {
        self.forebears.iter().map(|it| it.tracks.len().max(1)).sum::<usize>() <= MOST_TRACKS
    }

    /// Makes it that of `cluster` again, and gives up all that came after it was left. Returns whether it is of that cluster now.
    ///
    /// Release 0.4 keeps no forebears, and drops those that it finds.
    pub fn return_to(&mut self, cluster: ClusterId) -> bool {
        let forebear = self.forebears.iter().position(|it| it.cluster == cluster);
        let origin = self.origins.iter().position(|it| it.cluster == cluster);
        if let Some((forebear, origin)) = forebear.zip(origin) {
            let Forebear { tracks, splits, .. } = self.forebears.split_off(forebear).swap_remove(0);
            let kept = self.origins.split_off(origin)[0].slot;
            self.give_up(Loss { shard: None, kept });
            (self.cluster, self.tracks, self.splits) = (cluster, tracks, splits);
        }
        self.cluster == cluster
    }

    /// Its own tracks, and those that it may return to.
    pub(super) fn all_tracks_mut(&mut self) -> impl Iterator<Item = &mut Track> {
        self.tracks.iter_mut().chain(self.forebears.iter_mut().flat_map(|it| &mut it.tracks))
    }

    pub(super) fn has_possible_forebears(&self) -> bool {
        let is_possible = |Forebear { tracks, splits, .. }: &Forebear| {
            Self { tracks: tracks.clone(), splits: splits.clone(), ..Self::default() }.has_possible_tracks()
        };
        self.has_room_for_forebears() && self.forebears.iter().all(is_possible)
    }
}
