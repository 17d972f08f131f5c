//! Starting, signalling and wiping processes, and noticing those that end by themselves.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use storage::DiskFault;
use types::NodeId;
use types::fault_injection::Faults;

use super::Harness;
use crate::{LocalCluster, Process};

const SIGTERM: i32 = 15;
/// How much of its log the report of a crash shows.
const LAST_LINES: usize = 6;

/// What names processes: a name such as `r0s0`, a [`NodeId`] or a [`Process`]. The name `arbiter` stands for every voter.
pub trait Target {
    /// The processes in `local`. It panics if there is none, which is a mistake in the test.
    fn processes_in(&self, local: &LocalCluster) -> Vec<Process>;
}

impl Target for Process {
    fn processes_in(&self, _: &LocalCluster) -> Vec<Process> {
        vec![*self]
    }
}

impl Target for NodeId {
    fn processes_in(&self, _: &LocalCluster) -> Vec<Process> {
        vec![Process::Node(*self)]
    }
}

impl Target for str {
    fn processes_in(&self, local: &LocalCluster) -> Vec<Process> {
        if self == "arbiter" {
            return local.voters().collect();
        }
        let found = local.processes().find(|&process| local.name(process) == self);
        vec![found.unwrap_or_else(|| panic!("the cluster has no process named {self}"))]
    }
}

impl Target for String {
    fn processes_in(&self, local: &LocalCluster) -> Vec<Process> {
        self.as_str().processes_in(local)
    }
}

impl<T: Target + ?Sized> Target for &T {
    fn processes_in(&self, local: &LocalCluster) -> Vec<Process> {
        T::processes_in(self, local)
    }
}

/// What has been done to a process since it was last started.
#[derive(Default)]
pub(super) struct Life {
    /// Where this life begins in its log.
    log_start: usize,
    pub is_frozen: bool,
    pub is_terminated: bool,
    /// Whether it is of a release that the cluster does not admit.
    pub must_refuse: bool,
    pub faults: Faults,
    pub disk_fault: DiskFault,
    /// How it ended, if it did so by itself.
    pub exit: Option<ExitStatus>,
}

impl Life {
    /// Whether the process has been given a reason to stop (Rule 11).
    pub fn is_doomed(&self) -> bool {
        matches!(self.disk_fault, DiskFault::FailSync | DiskFault::Full)
    }

    /// A drain excuses only a clean end, or one by a further SIGTERM.
    fn may_end_with(&self, exit: ExitStatus) -> bool {
        self.is_doomed()
            || self.must_refuse
            || self.is_terminated && (exit.success() || exit.signal() == Some(SIGTERM))
    }
}

impl Harness {
    /// Starts the process, unless it is running, and does not wait for it.
    pub fn start(&mut self, target: impl Target) -> Result<()> {
        let processes = self.processes(target);
        self.note(format!("start {}", self.names(&processes)));
        processes.into_iter().try_for_each(|process| self.start_process(process))
    }

    /// Starts every process that is not running.
    pub fn start_all(&mut self) -> Result<()> {
        self.local.processes().try_for_each(|process| self.start_process(process))
    }

    /// Kills the process and starts it again.
    pub fn restart(&mut self, target: impl Target) -> Result<()> {
        self.kill(&target);
        self.start(target)
    }

    /// Sends SIGKILL, and waits until the process has let go of its ports and its folder.
    pub fn kill(&mut self, target: impl Target) {
        self.kill_together([target]);
    }

    /// Sends SIGKILL to all of them before it waits for any.
    pub fn kill_together(&mut self, targets: impl IntoIterator<Item = impl Target>) {
        let processes: Vec<_> = targets.into_iter().flat_map(|target| self.processes(target)).collect();
        self.note_fault(format!("kill {}", self.names(&processes)));
        self.local.kill_together(processes);
    }

    /// Sends SIGKILL to every process.
    pub fn kill_everything(&mut self) {
        self.note_fault("kill everything");
        self.local.kill_all();
    }

    /// Kills the process and removes its data folder.
    pub fn wipe(&mut self, target: impl Target) -> Result<()> {
        Ok(self.note_fault_of("wipe", target).into_iter().try_for_each(|process| self.local.wipe(process))?)
    }

    /// Sends SIGTERM, which drains a node.
    pub fn terminate(&mut self, target: impl Target) {
        for process in self.note_fault_of("terminate", target) {
            self.local.with_neighbours(process).into_iter().for_each(|it| self.life(it).is_terminated = true);
            self.local.terminate(process);
        }
    }

    /// Sends SIGSTOP.
    pub fn freeze(&mut self, target: impl Target) {
        self.note_fault_of("freeze", target).into_iter().for_each(|process| self.set_frozen(process, true));
    }

    /// Sends SIGCONT.
    pub fn thaw(&mut self, target: impl Target) {
        let processes = self.processes(target);
        self.note(format!("thaw {}", self.names(&processes)));
        processes.into_iter().for_each(|process| self.set_frozen(process, false));
    }

    /// Freezes the process for a while.
    pub fn pause(&mut self, target: impl Target, millis: u64) {
        let processes = self.processes(target);
        self.note_fault(format!("pause {} for {millis} ms", self.names(&processes)));
        processes.iter().for_each(|&process| self.set_frozen(process, true));
        thread::sleep(Duration::from_millis(millis));
        processes.iter().for_each(|&process| self.set_frozen(process, false));
    }

    /// Freezes the processes for 30 ms of every 40, `times` in a row.
    pub fn stutter(&mut self, names: &[&str], times: u32) {
        self.note_fault(format!("{} stutter, {times} times", names.join(", ")));
        let processes: Vec<_> = names.iter().flat_map(|name| self.processes(name)).collect();
        for (is_frozen, millis) in (0..times).flat_map(|_| [(true, 30), (false, 10)]) {
            processes.iter().for_each(|&process| self.set_frozen(process, is_frozen));
            thread::sleep(Duration::from_millis(millis));
        }
    }

    /// How the process ended, if it has done so by itself since it was last started.
    pub fn exit_status(&mut self, target: impl Target) -> Option<ExitStatus> {
        self.reap();
        self.life(self.process(target)).exit
    }

    /// Fails if a process has ended that had no reason to. Waits do this by themselves.
    pub fn look_for_deaths(&mut self) -> Result<()> {
        self.reap();
        if !self.crashes.is_empty() {
            bail!(self.crashes.remove(0));
        }
        Ok(())
    }

    pub(super) fn start_process(&mut self, process: Process) -> Result<()> {
        self.start_process_from(process, &self.local.file())
    }

    pub(super) fn start_process_from(&mut self, process: Process, file: &Path) -> Result<()> {
        self.reap();
        if self.local.pid(process).is_none() {
            self.note_return();
            let log_start = self.local.log(process).len();
            for process in self.local.with_neighbours(process) {
                self.lives.insert(process, Life { log_start, ..Life::default() });
                if let Process::Node(node) = process {
                    self.clock_errors.clear(node);
                }
            }
            self.local.start_from(process, file)?;
        }
        Ok(())
    }

    pub(super) fn set_frozen(&mut self, process: Process, is_frozen: bool) {
        if is_frozen {
            self.local.pause(process)
        } else {
            self.note_return();
            self.local.unpause(process)
        }
        self.local.with_neighbours(process).into_iter().for_each(|it| self.life(it).is_frozen = is_frozen);
    }

    /// A process is about to come back, which may end an outage.
    fn note_return(&mut self) {
        let grid = self.cluster().grid;
        let is_half_away = |shard| {
            let nodes = (grid.home_nodes(shard) | grid.spares_of(shard)).iter().map(Process::Node);
            let machines = Vec::from_iter(nodes.chain(self.local.voters()));
            2 * machines.iter().filter(|&&it| !self.is_awake(it)).count() >= machines.len()
        };
        if grid.first_shards().any(is_half_away) {
            self.half_away_at_ns.push(super::clock_errors::unix_nanos());
        }
    }

    pub(super) fn process(&self, target: impl Target) -> Process {
        let [process] = self.processes(target)[..] else { panic!("this takes the name of one voter") };
        process
    }

    pub(super) fn processes(&self, target: impl Target) -> Vec<Process> {
        target.processes_in(&self.local)
    }

    fn names(&self, processes: &[Process]) -> String {
        processes.iter().map(|&process| self.local.name(process)).collect::<Vec<_>>().join(", ")
    }

    pub(super) fn life(&mut self, process: impl Into<Process>) -> &mut Life {
        self.lives.entry(process.into()).or_default()
    }

    pub(super) fn is_awake(&self, process: impl Into<Process>) -> bool {
        let process = process.into();
        self.local.pid(process).is_some() && !self.lives.get(&process).is_some_and(|it| it.is_frozen)
    }

    /// What the process has logged since it was last started.
    pub(super) fn recent_log(&self, process: Process) -> String {
        self.local.log(process).split_off(self.lives[&process].log_start)
    }

    pub(super) fn note_fault_of(&mut self, what: &str, target: impl Target) -> Vec<Process> {
        let processes = self.processes(target);
        self.note_fault(format!("{what} {}", self.names(&processes)));
        processes
    }

    fn reap(&mut self) {
        for (process, exit) in self.local.reap() {
            self.life(process).exit = Some(exit);
            if !self.local.with_neighbours(process).into_iter().any(|it| self.life(it).may_end_with(exit)) {
                let log = self.recent_log(process);
                let lines: Vec<_> = log.lines().collect();
                let last_lines = lines[lines.len().saturating_sub(LAST_LINES)..].join("\n");
                self.crashes
                    .push(format!("{} ended by itself ({exit}):\n{last_lines}", self.local.name(process)));
            }
        }
    }
}
