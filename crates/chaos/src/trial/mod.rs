//! One run of a story: a cluster under load, and the verbs that act on it. Verbs name processes as an operator
//! would: `r0s0`, `r1s0`, ... and `arbiter`, or `etcd0` to `etcd2`.

mod changes;
mod detour;
mod disks;
mod failover;
mod faults;
mod flood;
mod intruders;
mod storm;
mod strangers;
mod traffic;
mod waits;
mod wiretap;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use anyhow::{Error, Result, anyhow, ensure};
use config::Cluster;
use layers::Faults;
use local::{LocalCluster, Process};
use node::admin::Line;
use storage::DiskFault;
use wire::NodeId;

pub(crate) use self::detour::Meddling;
pub(crate) use self::disks::DataFile;
use self::traffic::Traffic;
use crate::setup::Setup;
use crate::timeline::{Origin, Step, Timeline, Watch};

/// The level at which a process logs that a person must act.
const ALARM: &str = " ERROR ";
const SIGTERM: i32 = 15;

pub(crate) struct Trial {
    pub seed: u64,
    local: LocalCluster,
    binary: PathBuf,
    folder: PathBuf,
    setup: Setup,
    lives: BTreeMap<Process, Life>,
    traffic: Traffic,
    origin: Origin,
    timeline: Timeline,
    watch: Watch,
    /// Alarms whose text has this are part of the story.
    expected_alarm: Option<&'static str>,
    check: Option<check::Report>,
    second_opinion: Option<check::SecondOpinion>,
}

/// What has been done to a process since it was last started.
#[derive(Default)]
struct Life {
    /// Where this life begins in its log.
    log_start: usize,
    is_frozen: bool,
    is_terminated: bool,
    faults: Faults,
    disk_fault: DiskFault,
    /// How it ended, if it did so by itself.
    exit: Option<ExitStatus>,
}

impl Life {
    /// Whether the process has been given a reason to stop (Rule 11).
    fn is_doomed(&self) -> bool {
        matches!(self.disk_fault, DiskFault::FailSync | DiskFault::Full)
    }

    /// A drain excuses only a clean end, or one by a further SIGTERM.
    fn may_end_with(&self, exit: ExitStatus) -> bool {
        self.is_doomed() || self.is_terminated && (exit.success() || exit.signal() == Some(SIGTERM))
    }
}

impl Trial {
    pub fn new(binary: &Path, folder: &Path, setup: &Setup, seed: u64) -> Result<Self> {
        let local = LocalCluster::create(binary, folder, &setup.layout(seed))?;
        let origin = Origin::now();
        Ok(Self {
            seed,
            binary: binary.into(),
            folder: folder.into(),
            setup: setup.clone(),
            lives: BTreeMap::new(),
            traffic: Traffic::default(),
            origin,
            timeline: Timeline::default(),
            watch: Watch::start(local.cluster(), origin),
            expected_alarm: None,
            check: None,
            second_opinion: None,
            local,
        })
    }

    /// How every story begins.
    pub fn begin(&mut self) -> Result<()> {
        self.local.processes().try_for_each(|process| self.start_process(process))?;
        self.wait_until_all_serve()?;
        self.start_load()?;
        self.expect_service()
    }

    /// How every story ends.
    pub fn end(&mut self) -> Result<()> {
        self.heal()?;
        self.wait_until_all_serve()?;
        self.expect_service()?;
        self.stop_load()?;
        self.wait_until_copies_agree()?;
        self.timeline.length = self.origin.elapsed();
        self.local.kill_all();
        self.check_histories()?;
        self.expect_no_alarm()?;
        self.expect_no_secret_in_logs()?;
        self.expect_disks_agree()
    }

    /// A story that failed before its check may have given wrong answers too, which is the graver news. Adds to
    /// `failure` whether it did.
    pub fn check_after_failure(&mut self, failure: Error) -> Error {
        if self.check.is_some() {
            return failure;
        }
        self.timeline.length = self.origin.elapsed();
        self.local.kill_all();
        let checked = self.abandon_load().and_then(|()| self.check_histories());
        match (checked, &self.check) {
            (Ok(()), Some(report)) => anyhow!("{failure:#}\nNo answer was wrong. {report}"),
            (Err(breach), Some(_)) => anyhow!("{failure:#}\nSome answers were WRONG.\n{breach}"),
            (Err(error), None) => anyhow!("{failure:#}\nThe answers could not be checked: {error:#}"),
            (Ok(()), None) => unreachable!("a check that passes leaves its report"),
        }
    }

    /// Returns what was found, once the story has ended or its failure has been checked.
    pub fn close(mut self) -> (Timeline, Option<check::Report>, Option<check::SecondOpinion>) {
        self.timeline.nodes = self.watch.finish();
        (self.timeline, self.check, self.second_opinion)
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
        self.setup.grid.nodes().iter().map(|node| Ok(Line::to(self.local.cluster(), node)?)).collect()
    }

    /// Runs `clockwork` with these words and the cluster file, as an operator would.
    pub fn operate(&mut self, words: &[&str]) -> Result<()> {
        self.note(format_args!("the operator runs `clockwork {}`", words.join(" ")));
        let said =
            self.run(Command::new(&self.binary).args(words).arg("--cluster").arg(self.local.file()))?;
        // The nodes that it has drained may end.
        let drained = said.lines().filter_map(|line| line.strip_prefix("Drained ")?.strip_suffix('.'));
        for name in drained.flat_map(|names| names.split(',')) {
            self.life(self.process(name)).is_terminated = true;
        }
        Ok(())
    }

    /// Lets alarms that mention `text` pass.
    pub fn allow_alarm(&mut self, text: &'static str) {
        self.expected_alarm = Some(text);
    }

    /// How many times the process has logged `text`, in all its lives.
    pub fn count_in_log(&self, name: &str, text: &str) -> usize {
        self.local.log(self.process(name)).matches(text).count()
    }

    /// Puts a remark on the time line.
    pub fn note(&mut self, what: impl Display) {
        self.timeline.steps.push(Step { at: self.origin.elapsed(), what: what.to_string(), is_fault: false });
    }

    fn note_fault(&mut self, what: impl Display) {
        self.timeline.steps.push(Step { at: self.origin.elapsed(), what: what.to_string(), is_fault: true });
    }

    fn run(&self, command: &mut Command) -> Result<String> {
        let output = command.output()?;
        ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    fn node(&self, name: &str) -> NodeId {
        self.local.cluster().find(name).expect("a story names the nodes of its own grid")
    }

    fn process(&self, name: &str) -> Process {
        let mut processes = self.local.processes();
        processes.find(|&process| self.local.name(process) == name).expect("a story names its own processes")
    }

    fn life(&mut self, process: impl Into<Process>) -> &mut Life {
        self.lives.get_mut(&process.into()).expect("every process is started before the story")
    }

    fn is_awake(&self, process: impl Into<Process>) -> bool {
        let process = process.into();
        self.local.pid(process).is_some() && !self.lives[&process].is_frozen
    }

    /// What the process has logged since it was last started.
    fn recent_log(&self, process: Process) -> String {
        self.local.log(process).split_off(self.lives[&process].log_start)
    }

    fn expect_no_alarm(&self) -> Result<()> {
        for process in self.local.processes() {
            for line in self.local.log(process).lines() {
                let is_expected = self.expected_alarm.is_some_and(|text| line.contains(text));
                let is_alarm = line.contains(ALARM) || line.contains("panicked");
                ensure!(is_expected || !is_alarm, "{} logged: {line}", self.local.name(process));
            }
        }
        Ok(())
    }
}
