//! Looks at the processes now and then: through `/proc`, in their folders, and at what they say of themselves.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use config::Cluster;
use node::admin::{self, NodeReport};
use procfs::process::{Process, Stat};
use walkdir::WalkDir;
use wire::NodeId;

/// Processor time since a thread or a process began.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spent {
    pub user_s: f64,
    pub system_s: f64,
}

impl Spent {
    fn of(stat: &Stat) -> Self {
        let seconds = |ticks| ticks as f64 / procfs::ticks_per_second() as f64;
        Self { user_s: seconds(stat.utime), system_s: seconds(stat.stime) }
    }
}

/// The name and the time of each thread of a process, by its id.
pub(crate) type Threads = BTreeMap<i32, (String, Spent)>;

pub(crate) struct NodeSample {
    pub spent: Spent,
    pub threads: Threads,
    pub memory_bytes: u64,
    pub written_bytes: u64,
    /// `None` if it is stopped, or did not answer.
    pub report: Option<NodeReport>,
}

pub(crate) struct Sample {
    pub at: Instant,
    /// By process id, because a restarted node counts from zero again.
    pub nodes: BTreeMap<u32, NodeSample>,
    /// The threads of this process that make the load.
    pub load: Threads,
    pub disk_bytes: u64,
}

impl Sample {
    pub fn memory_bytes(&self) -> u64 {
        self.nodes.values().map(|node| node.memory_bytes).sum()
    }
}

/// The thread that takes the samples. It ends when this is dropped.
pub(crate) struct Sampler {
    news: SyncSender<(NodeId, u32)>,
    thread: JoinHandle<Vec<Sample>>,
}

impl Sampler {
    pub fn start(cluster: Cluster, period: Duration) -> io::Result<Self> {
        let (news, started) = sync_channel(cluster.grid.size());
        let thread = thread::Builder::new().name("sampler".into()).spawn(move || {
            let (mut pids, mut samples, mut due) = (BTreeMap::new(), Vec::new(), Instant::now() + period);
            loop {
                match started.recv_timeout(due.saturating_duration_since(Instant::now())) {
                    Ok((node, pid)) => drop(pids.insert(node, pid)),
                    Err(RecvTimeoutError::Timeout) => {
                        samples.push(sample(&cluster, &pids));
                        due = (due + period).max(Instant::now());
                    }
                    Err(RecvTimeoutError::Disconnected) => return samples,
                }
            }
        })?;
        Ok(Self { news, thread })
    }

    /// The node now runs as this process.
    pub fn follow(&self, node: NodeId, pid: u32) {
        self.news.send((node, pid)).expect("the sampler runs until it is finished");
    }

    pub fn finish(self) -> Vec<Sample> {
        drop(self.news);
        self.thread.join().expect("the sampler does not panic")
    }
}

/// The times come first, as they are quick to read and must match the instant.
fn sample(cluster: &Cluster, pids: &BTreeMap<NodeId, u32>) -> Sample {
    let at = Instant::now();
    let mut load = Process::myself().map(|myself| threads(&myself)).unwrap_or_default();
    load.retain(|_, (name, _)| name.starts_with("load"));
    let running: Vec<_> = pids.iter().filter_map(|(&node, &pid)| Some((node, pid, look_at(pid)?))).collect();
    let ask = |(node, pid, (sample, is_stopped)): (NodeId, u32, (NodeSample, bool))| {
        let report = (!is_stopped).then(|| admin::status(cluster, node).ok()).flatten();
        (pid, NodeSample { report: report.filter(|report| report.pid == pid), ..sample })
    };
    let nodes = running.into_iter().map(ask).collect();
    Sample { at, nodes, load, disk_bytes: cluster.nodes.iter().map(|node| disk_bytes(&node.data_dir)).sum() }
}

/// Also says whether the process is stopped.
fn look_at(pid: u32) -> Option<(NodeSample, bool)> {
    let process = Process::new(pid as i32).ok()?;
    let stat = process.stat().ok()?;
    let sample = NodeSample {
        spent: Spent::of(&stat),
        threads: threads(&process),
        memory_bytes: stat.rss * procfs::page_size(),
        written_bytes: process.io().map_or(0, |io| io.write_bytes),
        report: None,
    };
    Some((sample, stat.state == 'T'))
}

/// Numbered threads share a name. A node's first thread is its core thread.
fn threads(process: &Process) -> Threads {
    let stats = process.tasks().into_iter().flatten().filter_map(|task| task.ok()?.stat().ok());
    let name = |stat: &Stat| {
        let unnumbered = stat.comm.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '-');
        if stat.pid == process.pid { "core" } else { unnumbered }.to_owned()
    };
    stats.map(|stat| (stat.pid, (name(&stat), Spent::of(&stat)))).collect()
}

/// Files come and go meanwhile, and those that cannot be read are gone.
fn disk_bytes(folder: &Path) -> u64 {
    const BLOCK_BYTES: u64 = 512;
    let files = WalkDir::new(folder).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    files.map(|file| file.blocks() * BLOCK_BYTES).sum()
}
