//! An archiver beside the cluster, as every real one has, and what it costs.

use std::fmt;
use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use archive::Archive;
use config::Size;
use place::Place;
use serde::Serialize;
use tempfile::TempDir;
use tls::Role;

use crate::bench::sample::{NodeSample, look_at};
use crate::bench::units::{Bytes, ratio};
use crate::{Layout, LocalCluster, spawner};

const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
/// Nodes refuse payments once the archive is this far behind, which is about 20 s of a shard at the peak.
const FEED_BYTES: u64 = 1 << 30;

/// The folder of an archive that has yet to be written.
pub(crate) struct Folder(TempDir);

/// A running archiver. Dropping it ends the process and removes the archive.
pub(crate) struct Archiver {
    process: Child,
    /// The thread ends when its channel is dropped.
    watcher: Option<(SyncSender<()>, JoinHandle<Vec<Look>>)>,
    _folder: Folder,
}

pub(crate) struct Look {
    at: Instant,
    process: NodeSample,
    /// How old the newest archived change of the slowest shard is. `None` until every shard has one.
    behind: Option<Duration>,
}

/// What the archiver did in a span.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Archived {
    cores: f64,
    most_memory_bytes: u64,
    written_bytes_per_s: f64,
    /// At the span's start it may still be archiving the accounts' openings.
    first_behind_s: Option<f64>,
    most_behind_s: Option<f64>,
}

impl Folder {
    pub fn create(parent: &Path) -> Result<Self> {
        let parent = std::path::absolute(parent)?;
        let folder = TempDir::with_prefix_in("clockwork-archive-", &parent);
        folder.map(Self).with_context(|| format!("cannot make a folder in {}", parent.display()))
    }

    /// Has the nodes keep their feed for this archive.
    pub fn name_in(&self, layout: Layout) -> Layout {
        layout
            .set("archiver", Role::Settlement.name())
            .set("archive", self.0.path().display())
            .set("feed_bytes", Size(FEED_BYTES))
    }
}

impl Archiver {
    pub fn start(binary: &Path, cluster: &LocalCluster, folder: Folder) -> Result<Self> {
        let archive = Archive::at(Place::at(&folder.0.path().to_string_lossy())?);
        let mut command = spawner::command(binary);
        command.arg("archive").arg("--cluster").arg(cluster.file()).env_remove(config::IDENTITY_VARIABLE);
        command.envs(std::env::var("ARCHIVER_TUNABLES").map(|it| ("GLIBC_TUNABLES", it)));
        let log = File::create(cluster.log_file(crate::Process::Archiver))?;
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let mut archiver = Self { process: spawner::spawn(command)?, watcher: None, _folder: folder };

        let (pid, (end, ended)) = (archiver.process.id(), sync_channel(0));
        let watcher = thread::Builder::new().name("archive-watcher".into()).spawn(move || {
            let mut looks = Vec::new();
            while ended.recv_timeout(BETWEEN_LOOKS) == Err(RecvTimeoutError::Timeout) {
                let at = Instant::now();
                looks.extend(look_at(pid).map(|process| Look { at, process, behind: lag_of(&archive) }));
            }
            looks
        })?;
        archiver.watcher = Some((end, watcher));
        Ok(archiver)
    }

    /// Fails if the archiver has ended by itself, as the figures would then be those of a cluster without one.
    pub fn finish(mut self) -> Result<Vec<Look>> {
        ensure!(self.process.try_wait()?.is_none(), "the archiver has ended; see its log");
        let (end, watcher) = self.watcher.take().expect("it is watched from the start");
        drop(end);
        Ok(watcher.join().expect("the watcher does not panic"))
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn lag_of(archive: &Archive) -> Option<Duration> {
    let oldest = archive.status().ok()?.shards.values().map(|shard| shard.through.time.millis()).min()?;
    let reached = SystemTime::UNIX_EPOCH + Duration::from_millis(oldest);
    (oldest > 0).then(|| reached.elapsed().unwrap_or_default())
}

impl Archived {
    /// `None` if fewer than two looks fall in the span.
    pub fn of(looks: &[Look], span: Range<Instant>) -> Option<Self> {
        let [from, to] = [span.start, span.end].map(|at| looks.partition_point(|look| look.at < at));
        let looks @ [first, .., last] = looks.get(from..to)? else { return None };
        let growth = |level: fn(&NodeSample) -> f64| {
            ratio(level(&last.process) - level(&first.process), (last.at - first.at).as_secs_f64())
        };
        Some(Self {
            cores: growth(|it| it.spent.user_s + it.spent.system_s),
            most_memory_bytes: looks.iter().map(|look| look.process.memory_bytes).max()?,
            written_bytes_per_s: growth(|it| it.written_bytes as f64),
            first_behind_s: first.behind.map(|it| it.as_secs_f64()),
            most_behind_s: looks.iter().filter_map(|look| look.behind).max().map(|it| it.as_secs_f64()),
        })
    }
}

impl fmt::Display for Archived {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [memory, written] = [self.most_memory_bytes as f64, self.written_bytes_per_s].map(Bytes);
        let [first, most] = [self.first_behind_s, self.most_behind_s]
            .map(|seconds| seconds.map_or("all".into(), |it| format!("{it:.1} s")));
        write!(f, "archiver  {:.2} cores, {memory}, {written}/s to disk; ", self.cores)?;
        writeln!(f, "behind by {first} at first, and {most} at most")
    }
}
