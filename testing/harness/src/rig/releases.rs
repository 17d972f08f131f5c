//! Running a cluster on two releases.

use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use config::{Cluster, Draft, Override};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::{Harness, TIMEOUT, Target};
use crate::{Layout, LocalCluster, LocalEdge, Process, spawner};

/// One of the two releases of an upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// The one that has made the cluster.
    Old,
    /// The one after it.
    New,
}

impl Harness {
    /// Has the program at `previous` lay out a cluster, so that every file is as that release writes it. `binary` is the new one.
    pub fn made_by(previous: &Path, binary: &Path, parent: &Path, layout: &Layout) -> Result<Self> {
        let folder = TempDir::with_prefix_in("clockwork-upgrade-", parent)?;
        lay_out(previous, folder.path(), layout)?;
        let mut harness = Self::resume(previous, folder.path())?;
        (harness.temporary, harness.releases) = (Some(folder), [previous, binary].map(Into::into));
        Ok(harness)
    }

    /// The same, with an edge and an archiver.
    pub fn create_for_upgrade(
        binary: &Path,
        previous: &Path,
        parent: &Path,
        layout: &Layout,
    ) -> Result<Self> {
        let mut made = Self::made_by(previous, binary, parent, layout)?;
        let (mut edge, file) = (LocalEdge::new()?, made.local.file());
        edge.archive = Cluster::load(&file)?.archive.map(Into::into);
        Draft::read(&file)?.with(&[Override::new("edges.edge.metrics", &edge.metrics)]).write(&file)?;
        let (path, kept) = (made.path().to_owned(), (made.temporary.take(), made.releases.clone()));
        drop(made);
        let mut harness = Self::resume(previous, &path)?;
        harness.add_edge(edge);
        (harness.temporary, harness.releases) = kept;
        Ok(harness)
    }

    /// The program of that release.
    pub fn program(&self, release: Release) -> &Path {
        &self.releases[release as usize]
    }

    /// Has the process run `release` from its next start.
    pub fn install(&mut self, target: impl Target, release: Release) {
        let process = self.process(target);
        self.note(format!("install the {release:?} release for {}", self.local.name(process)).to_lowercase());
        self.local.install(process, self.program(release).into());
    }

    /// Stops the process as a supervisor would, starts it with `release`, and waits until the cluster is whole.
    pub fn switch(&mut self, name: &str, release: Release) -> Result<()> {
        self.restart_with(name, release)?;
        self.wait_until_whole()
    }

    pub(crate) fn restart_with(&mut self, name: &str, release: Release) -> Result<()> {
        self.install(name, release);
        self.terminate(name);
        self.wait_until_ended(name)?;
        self.start(name)
    }

    pub(crate) fn wait_until_whole(&mut self) -> Result<()> {
        self.operate(&["wait", "--seconds", &self.timeout.as_secs().to_string()])
    }

    /// Starts the process, and demands that it ends with a message that has `text`.
    pub fn expect_refusal_to_start(&mut self, name: &str, text: &'static str) -> Result<()> {
        let process: Process = self.process(name);
        self.start(process)?;
        self.life(process).must_refuse = true;
        self.allow_alarm(text);
        self.expect_exit(name, text)
    }
}

/// Runs `dev` until it has written the cluster file, which it does last.
fn lay_out(
    program: &Path,
    folder: &Path,
    Layout { grid, overrides, may_archive, .. }: &Layout,
) -> Result<()> {
    const BETWEEN_LOOKS: Duration = Duration::from_millis(10);
    let mut command = Command::new(program);
    command.arg("dev").arg("--dir").arg(folder).stdout(Stdio::null());
    let counts = [
        ("replicas", grid.replicas.into()),
        ("shards", grid.shards),
        ("routers", grid.routers),
        ("spares", grid.spares),
    ];
    command.args(counts.map(|(what, count)| format!("--{what}={count}")));
    command.args((!may_archive).then_some("--no-archive"));
    command.args(overrides.iter().map(|it| format!("--set={it}")));
    let (mut dev, started) = (
        spawner::spawn(command).with_context(|| format!("cannot run {}", program.display()))?,
        Instant::now(),
    );
    while !LocalCluster::file_in(folder).exists() && dev.try_wait()?.is_none() && started.elapsed() < TIMEOUT
    {
        thread::sleep(BETWEEN_LOOKS);
    }
    if dev.try_wait()?.is_none() {
        kill_process(Pid::from_child(&dev), Signal::TERM)?;
    }
    let exit = dev.wait()?;
    ensure!(exit.success(), "`{} dev` ended with {exit}", program.display());
    Ok(())
}
