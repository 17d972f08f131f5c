//! What the manifest says about ledger time, which a restore or an accepted loss can take back.

use client::feed::Change;
use types::feed::{ClockGaps, ShardGaps};
use types::{RequestId, UnixTime};

use super::{IdRanges, Manifest, Track, progress_of};
use crate::entry::Span;
use crate::{ArchiveError, Coverage, Result};

/// The newest ID that sound clocks let a shard decide before this time.
fn usual_newest_id(time: UnixTime) -> u64 {
    time.millis() + RequestId::MOST_MILLIS_AHEAD
}

impl Manifest {
    /// The time of which it has every change of these `tracks`.
    pub fn coverage(&self, tracks: &[Track]) -> Result<Coverage> {
        let gapless = tracks.iter().map(|it| it.gapless_since.filter(|_| it.time > UnixTime(0)));
        let gapless = gapless.reduce(|one, other| Some(one?.max(other?))).flatten();
        let gapless = gapless.ok_or(ArchiveError::Starting)?;
        let [gapless, horizon] = [gapless, self.horizon].map(|it| (it > UnixTime(0)).then_some(it));
        let never_read = gapless.map(|it| self.clock_gaps.newest_id_before(it));
        Ok(Coverage {
            since: gapless.max(horizon),
            newest_missed_id_millis: never_read.max(horizon.map(usual_newest_id)),
            missed_early_ids: self.expired_early_ids(),
            through: progress_of(tracks),
            through_wall: tracks.iter().map(Track::wall).min().unwrap_or_default(),
        })
    }

    /// The IDs that can have been decided `before` this time only while the wall clocks were ahead, unless none was.
    pub fn possible_early_ids(&self, before: UnixTime) -> Option<Span<u64>> {
        Some(Span(usual_newest_id(before) + 1, self.clock_gaps.newest_id_before(before)))
            .filter(|it| it.0 <= it.1)
    }

    fn expired_early_ids(&self) -> IdRanges {
        self.expired_early_ids.unwrap_or_else(|| IdRanges::from_iter(self.possible_early_ids(self.horizon)))
    }

    /// Lets the changes from `before` a time expire, which have these `early_ids`. Returns whether that is news.
    pub fn raise_horizon(&mut self, before: UnixTime, early_ids: IdRanges) -> bool {
        let is_news = self.horizon < before;
        if is_news {
            let all = self.expired_early_ids().iter().chain(early_ids.iter());
            self.expired_early_ids = Some(all.filter(|range| range.1 > usual_newest_id(before)).collect());
            self.horizon = before;
        }
        is_news
    }

    /// Makes room for new changes from before the horizon. No file may have an expired one, so what is left of the expiry is a gap.
    pub fn lift_horizon(&mut self) {
        let horizon = std::mem::take(&mut self.horizon);
        self.all_tracks_mut()
            .for_each(|it| it.gapless_since = it.gapless_since.map(|since| since.max(horizon)));
        (self.expired_early_ids, self.term) = (None, self.term + 1);
    }

    /// Takes in what the blocks have shown by which the tracks have just moved.
    pub fn add_gaps(&mut self, shared: &ClockGaps, own: &ShardGaps) {
        self.clock_gaps.join(shared);
        let times = || self.tracks.iter().map(|track| track.time);
        if let Some(latest) = times().max().filter(|_| times().all(|it| it > UnixTime(0))) {
            self.clock_gaps.end_at(latest);
        }
        let mut gaps = std::mem::take(&mut self.shard_gaps);
        gaps.join(own);
        gaps.end_broken(|shard, since| {
            self.track(shard).is_some_and(|it| it.time > UnixTime(0) && it.clock_gap_since == Some(since))
        });
        gaps.forget(self.horizon, &self.clock_gaps);
        self.shard_gaps = gaps;
    }

    /// When `change` was truly decided, as far as is known.
    pub fn date_of(&self, &Change { position, time, wall, .. }: &Change) -> UnixTime {
        if wall <= time {
            return time;
        }
        let own = self.shard_gaps.date(position.shard(), position.slot, time, wall);
        own.unwrap_or_else(|| self.clock_gaps.date(position.slot, time, wall))
    }
}
