//! What `status` says of the archive and its archivers. They are in no cluster file, but each notes itself in the archive.

use std::sync::mpsc;
use std::time::{Duration, UNIX_EPOCH};
use std::{env, thread};

use anyhow::{Context, ensure};
use archive::{Archive, Archiver, Place};
use config::Cluster;
use serde_json::{Value, json};
use types::{ShardSet, UnixTime};

use super::shards_named;

/// A bucket that is away must not keep `status` from its other news.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// An archiver notes itself every second or two, by a clock that may differ from this one.
const SILENT_AFTER: Duration = Duration::from_secs(10);
const BEHIND_AFTER: Duration = Duration::from_secs(60);

/// The archive of a cluster that waits for one.
pub struct Archiving {
    found: anyhow::Result<archive::Status>,
    now: UnixTime,
}

impl Archiving {
    pub fn look(cluster: &Cluster) -> Option<Self> {
        cluster.archiver.as_ref()?;
        let now = UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
        Some(Self { found: read(cluster), now })
    }

    /// Each archiver, with its state in a word.
    pub fn archivers(&self) -> impl Iterator<Item = (&Archiver, &'static str)> {
        let all = self.found.iter().flat_map(|status| &status.archivers);
        all.map(|it| (it, if it.seen + SILENT_AFTER < self.now { "down" } else { "serving" }))
    }

    pub fn to_json(&self) -> Vec<Value> {
        self.archivers()
            .map(|(it, state)| json!({ "name": it.name, "state": state, "shards": it.shards, "version": it.release }))
            .collect()
    }

    pub fn notes(&self) -> Vec<String> {
        let status = match &self.found {
            Ok(status) => status,
            Err(error) => return vec![format!("the archivers are not shown: {error:#}")],
        };
        let shards = status.shards.iter();
        let behind: ShardSet = shards
            .filter(|(_, it)| it.through_wall + BEHIND_AFTER < self.now)
            .map(|(&shard, _)| shard)
            .collect();
        let notes = [
            // One that reaches no shard falls silent, and so cannot be told from one that has ended.
            self.archivers().all(|(_, state)| state == "down").then(|| {
                "no archiver runs, or none reaches a shard, so payments stop once the feed is full; see that \
                 `clockwork archive` runs, and read its log"
                    .to_owned()
            }),
            (!behind.is_empty()).then(|| {
                format!(
                    "the archive is over {} s behind for {}",
                    BEHIND_AFTER.as_secs(),
                    shards_named(behind)
                )
            }),
            (!status.broken_files.is_empty()).then(|| {
                format!(
                    "the archive has missing or damaged files, so {}; put back a sound copy of {}",
                    if status.is_held_up { "nothing more is published" } else { "whatever needs them fails" },
                    Vec::from_iter(status.broken_files.iter().cloned()).join(", ")
                )
            }),
            (!status.notices.is_empty()).then(|| {
                format!(
                    "the archive refuses its readers until an archiver has dealt with {}",
                    status.notices.join(", ")
                )
            }),
        ];
        notes.into_iter().flatten().collect()
    }
}

fn read(cluster: &Cluster) -> anyhow::Result<archive::Status> {
    let name = cluster.archive.clone().context("the cluster file names no `archive`")?;
    // Without a key, the library would wait for a cloud's metadata service, which an operator's machine may not have.
    ensure!(
        !name.contains("://") || env::var_os("AWS_ACCESS_KEY_ID").is_some(),
        "set AWS_ACCESS_KEY_ID and the other AWS_ variables of {name}"
    );
    let (sender, found) = mpsc::sync_channel(1);
    thread::spawn(move || _ = sender.send((|| anyhow::Ok(Archive::at(Place::at(&name)?).status()?))()));
    found.recv_timeout(READ_TIMEOUT).context("the archive does not answer")?
}
