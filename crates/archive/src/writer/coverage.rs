//! `_coverage.json`: the time of which the published files have every change. Nothing in those files shows a query what they lack.
//!
//! It is written after the files that it speaks of, so a query that reads it first has at least those. A frozen writer may replace it with an older
//! one. That promises less, except about expiry and gaps, so every writer looks at the manifest again afterward.

use serde::Serialize;
use types::{ShardId, UnixTime};

use super::Writer;
use crate::Result;
use crate::manifest::Manifest;
use crate::timing::MOST_LAG;

pub const NAME: &str = "_coverage.json";

#[derive(Debug, PartialEq, Eq, Serialize)]
pub(super) struct PublishedCoverage {
    gapless_since_micros: u64,
    complete_before_micros: u64,
    lagging_shards: Vec<ShardId>,
}

impl PublishedCoverage {
    pub fn of(manifest: &Manifest) -> Self {
        let micros = |time: UnixTime| time.0 / 1_000;
        let coverage = manifest.coverage(&manifest.tracks).ok();
        let unpublished =
            manifest.runs.iter().filter(|run| !run.is_settled()).map(|run| micros(run.extent.times.0));
        let newest = manifest.tracks.iter().map(|track| track.time).max().unwrap_or_default();
        let lagging = manifest.shards_and_tracks().filter(|(_, track)| newest - track.time > MOST_LAG);
        Self {
            gapless_since_micros: micros(coverage.and_then(|it| it.since).unwrap_or_default()),
            complete_before_micros: unpublished
                .fold(coverage.map_or(0, |it| micros(it.through.time) + 1), u64::min),
            lagging_shards: lagging.map(|(shard, _)| shard).collect(),
        }
    }
}

impl Writer {
    /// Returns what it has written.
    pub(super) fn publish_coverage(&self) -> Result<PublishedCoverage> {
        loop {
            let manifest = self.head();
            let coverage = PublishedCoverage::of(&manifest);
            let line = serde_json::to_string(&coverage).expect("it has only numbers") + "\n";
            self.place.write(NAME, &line.into())?;
            let latest = self.refresh()?;
            let is_same_start =
                PublishedCoverage::of(&latest).gapless_since_micros == coverage.gapless_since_micros;
            if is_same_start && (latest.term, latest.generation) == (manifest.term, manifest.generation) {
                return Ok(coverage);
            }
        }
    }
}
