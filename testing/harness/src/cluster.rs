//! The folder and the processes of one local cluster.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use config::{Cluster, Draft, NodeConfig, Override, VoterConfig};
use rustix::process::{Pid, Signal, kill_process};
use tls::{Authority, Role};
use types::{NodeId, NodeSet};

use crate::ports::Ports;
use crate::{Layout, LocalEdge, LocalError, spawner};

/// One of a cluster's processes. Wherever one is asked for, a `NodeId` will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    /// A voter, by its number. These sort first, so that they are the first to start and to stop.
    Voter(u8),
    /// A node, a router or a spare.
    Node(NodeId),
    /// The edge, if one has been added.
    Edge,
    /// What writes the edge's archive, if that has one.
    Archiver,
}

impl From<NodeId> for Process {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

/// A cluster on this machine. Dropping it kills its processes and keeps its folder.
///
/// Every method but `start` does nothing to a process that is not running, and `start` does nothing to one
/// that is. A node stands for its whole process, so what is done to it is done to its neighbours.
#[derive(Debug)]
pub struct LocalCluster {
    binary: PathBuf,
    /// For the processes that run another.
    installed: BTreeMap<Process, PathBuf>,
    folder: PathBuf,
    cluster: Cluster,
    edge: Option<LocalEdge>,
    /// The nodes of each process that has several.
    neighbourhoods: Vec<NodeSet>,
    /// Each is under the first of its nodes. A child stays here until it has been waited for, so its pid cannot have passed to another process.
    children: BTreeMap<Process, Child>,
    _ports: Ports,
    folder_lock: File,
}

impl LocalCluster {
    /// Lays out a new cluster in `folder`, to be run by the `clockwork` at `binary`. Nothing is left running.
    pub fn create(binary: &Path, folder: &Path, layout: &Layout) -> Result<Self, LocalError> {
        let (folder, lock) = lock_folder(folder)?;
        let path = Self::file_in(&folder);
        if path.exists() {
            return Err(LocalError::Exists(folder));
        }
        let ports = Ports::reserve(layout.grid, layout.voters.into())?;
        let draft = ports.draft(layout.grid).with(&layout.overrides);
        // The file comes last, so whoever sees it finds a whole cluster.
        let cluster = draft.check(&path)?;
        if layout.has_configuration {
            arbiter::initialize(&cluster, layout.hash_key.unwrap_or_else(crate::new_hash_key))?;
        }
        Authority::create(&cluster.certificates.folder, cluster.id, cluster.grid)?;
        let mut local = Self::new(binary, folder, draft.write(&path)?, ports, lock);
        local.set_neighbours(layout.has_neighbours);
        Ok(local)
    }

    /// Takes up the cluster in `folder`, with `overrides` written to its file. Nothing is started.
    pub fn resume(binary: &Path, folder: &Path, overrides: &[Override]) -> Result<Self, LocalError> {
        let (folder, lock) = lock_folder(folder)?;
        let path = Self::file_in(&folder);
        let (before, written) = (Cluster::load(&path)?, Draft::read(&path)?);
        let (ports, moves) = match Ports::reclaim(&before) {
            Some(ports) => (ports, Vec::new()),
            None => {
                let ports = Ports::reserve(before.grid, before.voters.len())?;
                let moves = ports.moves(&before);
                (ports, moves)
            }
        };
        let draft = written.with(&moves).with(overrides);
        let cluster = draft.check(&path)?;
        if (cluster.id, cluster.grid, cluster.settings) != (before.id, before.grid, before.settings) {
            return Err(LocalError::Fixed(folder));
        }
        if cluster != before {
            draft.write(&path)?;
        }
        Ok(Self::new(binary, folder, cluster, ports, lock))
    }

    fn new(binary: &Path, folder: PathBuf, cluster: Cluster, ports: Ports, lock: File) -> Self {
        let children = BTreeMap::new();
        Self {
            binary: binary.into(),
            installed: BTreeMap::new(),
            folder,
            cluster,
            edge: None,
            neighbourhoods: Vec::new(),
            children,
            _ports: ports,
            folder_lock: lock,
        }
    }

    /// Says whether each replica set runs in one process, before any node has been started.
    pub fn set_neighbours(&mut self, has_neighbours: bool) {
        self.neighbourhoods = self.cluster.neighbourhoods();
        self.neighbourhoods.retain(|nodes| has_neighbours && nodes.len() > 1);
    }

    /// All that run in the same process, the given one included.
    pub fn with_neighbours(&self, process: impl Into<Process>) -> Vec<Process> {
        let process = process.into();
        let has_it = |nodes: &&NodeSet| matches!(process, Process::Node(node) if nodes.contains(node));
        self.neighbourhoods
            .iter()
            .find(has_it)
            .map_or(vec![process], |it| it.iter().map(Process::Node).collect())
    }

    /// The one under whose name they have their child and their log.
    fn first_with(&self, process: impl Into<Process>) -> Process {
        self.with_neighbours(process)[0]
    }

    /// Where a cluster in `folder` has its cluster file.
    pub fn file_in(folder: &Path) -> PathBuf {
        folder.join(config::FILE_NAME)
    }

    /// The path of its cluster file.
    pub fn file(&self) -> PathBuf {
        Self::file_in(&self.folder)
    }

    /// What its cluster file says.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Takes up an operator's changes to that file. A node that it no longer has must have been reaped.
    pub fn reread(&mut self) -> Result<(), LocalError> {
        self.cluster = Cluster::load(&self.file())?;
        Ok(())
    }

    /// Takes up just the next spare of that file, and does not start it.
    pub fn add_spare(&mut self, spare: NodeConfig) {
        self.cluster.grid.spares += 1;
        self.cluster.spares.push(spare);
    }

    /// Its voters, running or not.
    pub fn voters(&self) -> impl Iterator<Item = Process> + use<> {
        self.cluster.voters.iter().map(|voter| Process::Voter(voter.number)).collect::<Vec<_>>().into_iter()
    }

    /// Makes `edge` one of its processes. It is in no file, so a resumed cluster has none.
    pub fn add_edge(&mut self, edge: LocalEdge) {
        self.edge = Some(edge);
    }

    /// Whether the edge runs and does not listen yet. It may be ready later than the nodes.
    pub fn is_edge_starting(&self) -> bool {
        self.pid(Process::Edge).is_some() && self.edge.as_ref().is_some_and(|edge| !edge.is_listening())
    }

    /// Those, every node, router and spare, and any edge and archiver, running or not.
    pub fn processes(&self) -> impl Iterator<Item = Process> + use<> {
        let nodes = self.cluster.grid.processes().iter().map(Process::Node);
        let archiver = self.archive().map(|_| Process::Archiver);
        self.voters().chain(nodes).chain(self.edge.as_ref().map(|_| Process::Edge)).chain(archiver)
    }

    fn archive(&self) -> Option<&Path> {
        self.edge.as_ref()?.archive.as_deref()
    }

    /// Such as `arbiter0`, `r0s0` or `router0`.
    pub fn name(&self, process: impl Into<Process>) -> &str {
        match process.into() {
            Process::Voter(number) => &self.voter(number).name,
            Process::Node(node) => &self.cluster.node(node).name,
            Process::Edge => "edge",
            Process::Archiver => "archiver",
        }
    }

    /// Where the process keeps its files.
    pub fn data_dir(&self, process: impl Into<Process>) -> &Path {
        match process.into() {
            Process::Voter(number) => &self.voter(number).data_dir,
            Process::Node(node) if !node.is_router() => &self.cluster.node(node).data_dir,
            Process::Archiver => self.archive().expect("the edge has an archive"),
            Process::Node(_) | Process::Edge => panic!("routers and edges keep no files"),
        }
    }

    /// The file that gets the process's output, in all its lives.
    pub fn log_file(&self, process: impl Into<Process>) -> PathBuf {
        self.folder.join(format!("{}.log", self.name(self.first_with(process))))
    }

    /// That output so far.
    pub fn log(&self, process: impl Into<Process>) -> String {
        String::from_utf8_lossy(&fs::read(self.log_file(process)).unwrap_or_default()).into_owned()
    }

    /// The process's id, until it is killed or [reaped](Self::reap).
    pub fn pid(&self, process: impl Into<Process>) -> Option<u32> {
        self.children.get(&self.first_with(process)).map(Child::id)
    }

    /// Has the process run `program` from its next start.
    pub fn install(&mut self, process: Process, program: PathBuf) {
        self.installed.insert(self.first_with(process), program);
    }

    /// Starts every process that is not running.
    pub fn start_all(&mut self) -> Result<(), LocalError> {
        self.processes().try_for_each(|process| self.start(process))
    }

    /// Starts the process, and does not wait for it.
    pub fn start(&mut self, process: impl Into<Process>) -> Result<(), LocalError> {
        self.start_from(process, &self.file())
    }

    /// The same, with a cluster file of its own.
    pub fn start_from(&mut self, process: impl Into<Process>, file: &Path) -> Result<(), LocalError> {
        let process = self.first_with(process);
        if self.children.get_mut(&process).is_some_and(|child| exit_of(child).is_none()) {
            return Ok(());
        }
        let program = self.installed.get(&process).unwrap_or(&self.binary).clone();
        let mut command = self.command(process, &program);
        command.env_remove(config::IDENTITY_VARIABLE);
        let path = self.log_file(process);
        let log = File::options().create(true).append(true).open(&path).map_err(about(&path))?;
        command.arg("--cluster").arg(file).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let child = spawner::spawn(command).map_err(|error| LocalError::Start(program, error))?;
        self.children.insert(process, child);
        Ok(())
    }

    /// Sends SIGKILL, and waits until the process has let go of its ports and its folder.
    pub fn kill(&mut self, process: impl Into<Process>) {
        self.kill_together([process]);
    }

    /// Sends SIGKILL to all of them before it waits for any.
    pub fn kill_together(&mut self, processes: impl IntoIterator<Item = impl Into<Process>>) {
        let mut doomed: Vec<_> = processes
            .into_iter()
            .filter_map(|process| self.children.remove(&self.first_with(process)))
            .collect();
        for child in &mut doomed {
            child.kill().expect("a parent may signal its child");
        }
        for child in &mut doomed {
            child.wait().expect("a parent may wait for its child");
        }
    }

    /// Kills everything. The voters go first, so that no node evicts another on the way down.
    pub fn kill_all(&mut self) {
        self.kill_together(self.processes());
    }

    /// Kills the process and starts it again.
    pub fn restart(&mut self, process: impl Into<Process>) -> Result<(), LocalError> {
        let process = process.into();
        self.kill(process);
        self.start(process)
    }

    /// Kills the process and removes its data folder.
    pub fn wipe(&mut self, process: impl Into<Process>) -> Result<(), LocalError> {
        let process = process.into();
        self.kill(process);
        match fs::remove_dir_all(self.data_dir(process)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(about(self.data_dir(process))),
        }
    }

    /// Sends SIGTERM, which drains a node or a router.
    pub fn terminate(&mut self, process: impl Into<Process>) {
        self.signal(process.into(), Signal::TERM);
    }

    /// Freezes the process with SIGSTOP.
    pub fn pause(&mut self, process: impl Into<Process>) {
        self.signal(process.into(), Signal::STOP);
    }

    /// Wakes it with SIGCONT.
    pub fn unpause(&mut self, process: impl Into<Process>) {
        self.signal(process.into(), Signal::CONT);
    }

    /// How the process ended, if that was not by [`kill`](Self::kill) and it has not been [reaped](Self::reap).
    pub fn exit_status(&mut self, process: impl Into<Process>) -> Option<ExitStatus> {
        self.children.get_mut(&self.first_with(process)).and_then(exit_of)
    }

    /// The processes that have ended by themselves, or by somebody else's hand, since the last call.
    pub fn reap(&mut self) -> Vec<(Process, ExitStatus)> {
        let mut ended = Vec::new();
        self.children
            .retain(|&process, child| exit_of(child).map(|exit| ended.push((process, exit))).is_none());
        let each =
            |(first, exit)| self.with_neighbours(first).into_iter().map(move |process| (process, exit));
        ended.into_iter().flat_map(each).collect()
    }

    fn command(&self, process: Process, binary: &Path) -> Command {
        let mut command = spawner::command(binary);
        match process {
            Process::Voter(_) => command.args(["arbiter", "--name", self.name(process)]),
            Process::Node(node) => {
                let names: Vec<_> =
                    self.with_neighbours(process).into_iter().map(|it| self.name(it)).collect();
                command.args([Role::of(node).name(), "--name", &names.join(",")])
            }
            Process::Archiver => {
                let is_late = self.edge.as_ref().is_some_and(|edge| edge.begins_archive_late);
                command.args(["archive", "--file-seconds", "5", "--to"]).arg(self.data_dir(process));
                command.args(is_late.then_some("--accept-gap"))
            }
            Process::Edge => {
                let issuer = self.cluster.certificates.folder.holder(tls::Role::Issuer.name());
                return self.edge.as_ref().expect("an edge was added").command(binary, &issuer);
            }
        };
        command
    }

    fn voter(&self, number: u8) -> &VoterConfig {
        self.cluster.voter(number).expect("the cluster file has this voter")
    }

    fn signal(&mut self, process: Process, signal: Signal) {
        if let Some(child) = self.children.get_mut(&self.first_with(process))
            && exit_of(child).is_none()
        {
            kill_process(Pid::from_child(child), signal).expect("a parent may signal its child");
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all();
        // Closing would leave it locked for as long as a child that another thread has forked has a copy.
        _ = self.folder_lock.unlock();
    }
}

fn exit_of(child: &mut Child) -> Option<ExitStatus> {
    child.try_wait().expect("a parent may wait for its child")
}

fn about(path: &Path) -> impl Fn(io::Error) -> LocalError {
    move |error| LocalError::File(path.into(), error)
}

fn lock_folder(folder: &Path) -> Result<(PathBuf, File), LocalError> {
    fs::create_dir_all(folder).map_err(about(folder))?;
    let folder = std::path::absolute(folder).map_err(about(folder))?;
    let lock = File::open(&folder).map_err(about(&folder))?;
    match lock.try_lock() {
        Ok(()) => Ok((folder, lock)),
        Err(TryLockError::WouldBlock) => Err(LocalError::InUse(folder)),
        Err(TryLockError::Error(error)) => Err(LocalError::File(folder, error)),
    }
}
