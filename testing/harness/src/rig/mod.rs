//! The one way in which chaos scenarios, benchmarks and tests run a real cluster.
//!
//! A [`Harness`] owns a [`LocalCluster`], its temporary folder and any load on it. Every fault goes through the harness,
//! so it can tell a process that was meant to end from one that crashed, and list the steps that led to a failure.
//! Processes are named as an operator names them: `r0s0`, `r1s0`, ..., `router0`, ... and `arbiter0`, ...
//! A fault of `arbiter` strikes every voter.

mod changes;
mod clock_errors;
mod detour;
mod disks;
mod failover;
mod faults;
mod flood;
mod intruders;
mod isolation;
mod open_loop;
mod processes;
mod releases;
mod scenario;
mod splits;
mod storm;
mod strangers;
mod timeline;
mod traffic;
mod waits;
mod wiretap;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use config::Cluster;
use load::Load;
use server::admin::Line;
use tempfile::TempDir;
use types::{NodeId, NodeSet};

use self::clock_errors::ClockErrors;
pub use self::detour::{Detour, Meddling};
pub use self::disks::DataFile;
use self::processes::Life;
pub use self::processes::Target;
pub use self::releases::Release;
pub use self::scenario::ScenarioResult;
pub use self::splits::Splitting;
use self::timeline::Origin;
pub use self::timeline::{Sighting, Step, Timeline};
use self::traffic::Traffic;
pub use self::traffic::{Workload, hash_key};
use self::waits::TIMEOUT;
use crate::{Layout, LocalCluster, LocalEdge, Process};

/// A cluster of real processes under test. Dropping it kills them and removes their folder.
pub struct Harness {
    /// Decides the generated traffic and whatever else is random. The host still decides the timing.
    pub seed: u64,
    load: Option<Load>,
    /// It comes before `temporary`, so that the processes end before their folder goes.
    local: LocalCluster,
    temporary: Option<TempDir>,
    binary: PathBuf,
    /// The old and the new, which the operator uses. They differ only in an upgrade.
    releases: [std::path::PathBuf; 2],
    folder: PathBuf,
    timeout: Duration,
    interrupt: Arc<AtomicBool>,
    lives: BTreeMap<Process, Life>,
    /// How each process ended that had no reason to, until a wait reports it.
    crashes: Vec<String>,
    workload: Workload,
    traffic: Traffic,
    origin: Origin,
    timeline: Timeline,
    /// Alarms whose text has one of these are part of the scenario.
    expected_alarms: Vec<&'static str>,
    clock_errors: ClockErrors,
    /// When a process came back while half of some shard's machines were away. Only such an outage may delay holds.
    half_away_at_ns: Vec<u64>,
    check: Option<check::Report>,
    second_opinion: Option<check::SecondOpinion>,
}

impl Harness {
    /// Lays out a cluster in a new folder under `parent`, whose name has `label` in it. Nothing is started yet.
    pub fn create(binary: &Path, parent: &Path, label: &str, layout: &Layout) -> Result<Self> {
        let folder = TempDir::with_prefix_in(format!("clockwork-{label}-"), parent)
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        let key = layout.hash_key.unwrap_or_else(|| hash_key(crate::next_cluster_number()));
        let local = LocalCluster::create(binary, folder.path(), &layout.clone().hashed_with(key))?;
        let mut harness = Self::new(binary, folder.path(), local);
        harness.temporary = Some(folder);
        Ok(harness)
    }

    /// Takes up the cluster in `folder`, such as one that was restored there. The folder stays the caller's.
    pub fn resume(binary: &Path, folder: &Path) -> Result<Self> {
        Ok(Self::new(binary, folder, LocalCluster::resume(binary, folder, &[])?))
    }

    fn new(binary: &Path, folder: &Path, local: LocalCluster) -> Self {
        Self {
            seed: 0,
            load: None,
            local,
            temporary: None,
            binary: binary.into(),
            releases: [binary; 2].map(Into::into),
            folder: folder.into(),
            timeout: TIMEOUT,
            interrupt: Arc::default(),
            lives: BTreeMap::new(),
            crashes: Vec::new(),
            workload: Workload::default(),
            traffic: Traffic::default(),
            origin: Origin::now(),
            timeline: Timeline::default(),
            expected_alarms: Vec::new(),
            clock_errors: ClockErrors::default(),
            half_away_at_ns: Vec::new(),
            check: None,
            second_opinion: None,
        }
    }

    /// Lets a wait last this long, in place of a minute.
    #[must_use]
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout;
        self
    }

    /// Makes waits fail once `flag` is set, as a handler of Ctrl-C would set it.
    #[must_use]
    pub fn interrupted_by(mut self, flag: Arc<AtomicBool>) -> Self {
        self.interrupt = flag;
        self
    }

    /// Kills every process, and hands over the temporary folder, if it has one, for the caller to keep or drop.
    pub fn into_folder(mut self) -> Option<TempDir> {
        self.temporary.take()
    }

    /// The folder that has the cluster file, the logs and the data folders.
    pub fn path(&self) -> &Path {
        &self.folder
    }

    /// For looking at the processes and their files. Only the harness changes them.
    pub fn local(&self) -> &LocalCluster {
        &self.local
    }

    /// Makes `edge` one of the cluster's processes, and does not start it.
    pub fn add_edge(&mut self, edge: LocalEdge) {
        self.local.add_edge(edge);
    }

    /// What the cluster file says.
    pub fn cluster(&self) -> &Cluster {
        self.local.cluster()
    }

    /// The name of every node.
    pub fn nodes(&self) -> Vec<String> {
        self.local.cluster().nodes.iter().map(|node| node.name.clone()).collect()
    }

    /// A kept connection to each node.
    pub fn lines(&self) -> Result<Vec<Line>> {
        self.cluster().grid.nodes().iter().map(|node| Ok(Line::to(self.local.cluster(), node)?)).collect()
    }

    /// Runs `clockwork` with these words and the cluster file, as an operator would.
    pub fn operate(&mut self, words: &[&str]) -> Result<()> {
        self.note(format_args!("the operator runs `clockwork {}`", words.join(" ")));
        let said = self.output_of(
            std::process::Command::new(self.program(Release::New))
                .args(words)
                .arg("--cluster")
                .arg(self.local.file()),
        )?;
        // The nodes that it has drained may end.
        let drained = said.lines().filter_map(|line| line.strip_prefix("Drained ")?.strip_suffix('.'));
        for name in drained.flat_map(|names| names.split(',')) {
            self.life(self.process(name)).is_terminated = true;
        }
        Ok(())
    }

    /// Lets alarms that mention `text` pass.
    pub fn allow_alarm(&mut self, text: &'static str) {
        self.expected_alarms.push(text);
    }

    /// How many times the process has logged `text`, in all its lives. For `arbiter` it is the least of any voter.
    pub fn count_in_log(&self, name: &str, text: &str) -> usize {
        let count = |process| self.local.log(process).matches(text).count();
        self.processes(name).into_iter().map(count).min().unwrap_or(0)
    }

    /// Puts a remark on the time line.
    pub fn note(&mut self, what: impl Display) {
        self.timeline.steps.push(Step { at: self.origin.elapsed(), what: what.to_string(), is_fault: false });
    }

    fn note_fault(&mut self, what: impl Display) {
        self.timeline.steps.push(Step { at: self.origin.elapsed(), what: what.to_string(), is_fault: true });
    }

    fn output_of(&self, command: &mut Command) -> Result<String> {
        let output = command.output()?;
        let [said, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(output.status.success(), "{command:?} failed: {said}{errors}");
        Ok(String::from_utf8(output.stdout)?)
    }

    /// The processes with these names.
    pub fn named(&self, names: &[&str]) -> NodeSet {
        names.iter().map(|name| self.node(name)).collect()
    }

    fn node(&self, name: &str) -> NodeId {
        self.local.cluster().find(name).expect("a scenario names the nodes of its own grid")
    }
}

impl Drop for Harness {
    /// The folder is about to go, so a test that has failed gets the logs in its output.
    fn drop(&mut self) {
        if thread::panicking() {
            for process in self.local.processes() {
                eprintln!("---- {}\n{}", self.local.name(process), self.local.log(process));
            }
        }
    }
}
