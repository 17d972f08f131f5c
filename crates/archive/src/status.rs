//! What an operator is shown of an archive and its archivers.

use std::collections::{BTreeMap, BTreeSet};

use client::feed::Progress;
use types::{ShardId, UnixTime};

use crate::{Archive, Coverage, Result, notice};

/// An archive, as its latest manifest describes it.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Those that have not been seen to stop.
    pub archivers: Vec<Archiver>,
    /// The time is zero for a shard that has yet to begin.
    pub shards: BTreeMap<ShardId, Coverage>,
    /// The changes from before this time have been removed.
    pub expired_before: Option<UnixTime>,
    /// The names of the notices that stop its readers.
    pub notices: Vec<String>,
    /// Some of the files that its archivers have found missing or damaged, and have not written again.
    pub broken_files: BTreeSet<String>,
    /// Whether one of those keeps all later changes from being published.
    pub is_held_up: bool,
    /// How many sequences the index has of late changes. A lookup reads one file of each, and merging keeps them under about 20.
    pub late_runs: usize,
}

/// A process that writes an archive.
#[derive(Clone, Debug)]
pub struct Archiver {
    /// `HOST:PID`
    pub name: String,
    /// The release that it runs.
    pub release: String,
    /// When it last committed, by its own clock. It does so every second or two while it reaches the cluster.
    pub seen: UnixTime,
    /// The shards that it follows. It has none if there are more archivers than shards.
    pub shards: Vec<ShardId>,
}

impl Archive {
    /// It reads only the files, whichever cluster they are of.
    pub fn status(&self) -> Result<Status> {
        let manifest = self.commits.expect_latest()?;
        let archivers = manifest.archivers.iter().enumerate().map(|(rank, member)| Archiver {
            name: format!("{}:{}", member.host, member.pid),
            release: member.release.clone(),
            seen: member.seen,
            shards: manifest.shards_of(rank).collect(),
        });
        let shards = manifest.shards_and_tracks().map(|(shard, &track)| {
            let starting =
                Coverage { through: Progress { slot: track.slot, time: UnixTime(0) }, ..Coverage::default() };
            (shard, manifest.coverage(&[track]).unwrap_or(starting))
        });
        let broken_files = BTreeSet::from_iter(manifest.archivers.iter().flat_map(|it| it.broken.clone()));
        let unpublished = manifest.runs.iter().filter(|run| !run.is_settled());
        let mut names = unpublished.flat_map(|run| run.staged_as.iter().chain([&run.name]));
        Ok(Status {
            is_held_up: names.any(|name| broken_files.contains(name)),
            broken_files,
            archivers: archivers.collect(),
            shards: shards.collect(),
            expired_before: Some(manifest.horizon).filter(|&it| it > UnixTime(0)),
            notices: notice::posted(&self.place)?,
            late_runs: manifest.late.len(),
        })
    }
}
