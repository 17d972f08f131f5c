//! Looks at the processes now and then: through `/proc`, in their folders, and at what they say of themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use config::Cluster;
use procfs::process::{Process, Stat};
use server::admin::{self, NodeReport};
use types::{NodeId, NodeSet};
use walkdir::WalkDir;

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

#[derive(Default)]
pub(crate) struct NodeSample {
    pub spent: Spent,
    pub threads: Threads,
    pub memory_bytes: u64,
    pub written_bytes: u64,
    /// `None` if it has no replica, is frozen, or did not answer.
    pub report: Option<NodeReport>,
}

pub(crate) struct Sample {
    pub at: Instant,
    /// By process id, because a restarted node counts from zero again, and then by node. What a process uses is under its first node.
    pub nodes: BTreeMap<(u32, Option<NodeId>), NodeSample>,
    /// The threads of this process that make the load.
    pub load: Threads,
    pub disk_bytes: u64,
    pub stolen_s: f64,
}

impl Sample {
    pub fn memory_bytes(&self) -> u64 {
        self.nodes.values().map(|node| node.memory_bytes).sum()
    }
}

/// The thread that takes the samples. It ends when this is dropped.
pub(crate) struct Sampler {
    starts: SyncSender<(NodeId, u32)>,
    /// Locked for as long as nodes are being asked.
    frozen: Arc<Mutex<NodeSet>>,
    thread: JoinHandle<Vec<Sample>>,
}

impl Sampler {
    pub fn start(cluster: Cluster, voters: Vec<u32>, period: Duration) -> io::Result<Self> {
        let (starts, started) = sync_channel(cluster.grid.size());
        let frozen = Arc::<Mutex<NodeSet>>::default();
        let spared = Arc::clone(&frozen);
        let thread = thread::Builder::new().name("sampler".into()).spawn(move || {
            let (mut pids, mut samples, mut due) = (BTreeMap::new(), Vec::new(), Instant::now() + period);
            loop {
                match started.recv_timeout(due.saturating_duration_since(Instant::now())) {
                    Ok((node, pid)) => drop(pids.insert(node, pid)),
                    Err(RecvTimeoutError::Timeout) => {
                        samples.push(sample(&cluster, &pids, &voters, &spared));
                        due = (due + period).max(Instant::now());
                    }
                    Err(RecvTimeoutError::Disconnected) => return samples,
                }
            }
        })?;
        Ok(Self { starts, frozen, thread })
    }

    /// The node now runs as this process.
    pub fn follow(&self, node: NodeId, pid: u32) {
        self.starts.send((node, pid)).expect("the sampler runs until it is finished");
    }

    /// From when this returns, these nodes are not asked, and all others are. Call it *before* they are frozen: a
    /// frozen node keeps its caller waiting for a second, and a few of them would leave a short run without samples.
    pub fn spare(&self, frozen: NodeSet) {
        *self.frozen.lock().expect("the sampler does not panic") = frozen;
    }

    pub fn finish(self) -> Vec<Sample> {
        drop(self.starts);
        self.thread.join().expect("the sampler does not panic")
    }
}

/// The times come first, as they are quick to read and must match the instant.
fn sample(
    cluster: &Cluster,
    pids: &BTreeMap<NodeId, u32>,
    voters: &[u32],
    frozen: &Mutex<NodeSet>,
) -> Sample {
    let at = Instant::now();
    let mut load = Process::myself().map(|myself| threads(&myself)).unwrap_or_default();
    load.retain(|_, (name, _)| name.starts_with("load"));
    let mut seen = BTreeSet::new();
    let mut look_once = |pid| if seen.insert(pid) { look_at(pid) } else { Some(NodeSample::default()) };
    let running: Vec<_> =
        pids.iter().filter_map(|(&node, &pid)| Some((node, pid, look_once(pid)?))).collect();
    let voters = Vec::from_iter(voters.iter().filter_map(|&pid| Some(((pid, None), look_at(pid)?))));

    let frozen = frozen.lock().expect("nothing panics while it holds the set");
    let ask = |(node, pid, sample): (NodeId, u32, NodeSample)| {
        let report = (!frozen.contains(node)).then(|| admin::status(cluster, node).ok()).flatten();
        ((pid, Some(node)), NodeSample { report: report.filter(|report| report.pid == pid), ..sample })
    };
    let nodes = running.into_iter().map(ask).chain(voters).collect();
    drop(frozen);

    let folders = cluster.nodes.iter().chain(&cluster.spares).map(|node| disk_bytes(&node.data_dir));
    Sample { at, nodes, load, disk_bytes: folders.sum(), stolen_s: load::stolen_seconds() }
}

pub(crate) fn look_at(pid: u32) -> Option<NodeSample> {
    let process = Process::new(pid as i32).ok()?;
    let stat = process.stat().ok()?;
    Some(NodeSample {
        spent: Spent::of(&stat),
        threads: threads(&process),
        memory_bytes: stat.rss * procfs::page_size(),
        written_bytes: process.io().map_or(0, |io| io.write_bytes),
        report: None,
    })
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

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use crate::{Layout, LocalCluster};
    use types::Grid;

    use super::*;

    #[test]
    fn a_node_that_is_about_to_be_frozen_is_measured_but_not_asked() {
        let (folder, grid) = (tempfile::tempdir().unwrap(), Grid::new(1, 1));
        let local =
            LocalCluster::create(Path::new("clockwork"), folder.path(), &Layout::small(grid)).unwrap();
        let silent = TcpListener::bind(&local.cluster().node(NodeId(0)).admin).unwrap();
        silent.set_nonblocking(true).unwrap();
        let pids = BTreeMap::from([(NodeId(0), std::process::id())]);
        let is_asked = |frozen| {
            assert_eq!(sample(local.cluster(), &pids, &[], &Mutex::new(frozen)).nodes.len(), 1);
            silent.accept().is_ok()
        };
        assert!(!is_asked(grid.nodes()));
        assert!(is_asked(NodeSet::default()));
    }
}
