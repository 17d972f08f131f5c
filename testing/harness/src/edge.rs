//! The edge that a local cluster can have.

use std::net::TcpStream;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;

use config::Address;

use crate::LocalError;
use crate::ports::Ports;

/// Where an edge listens, and how it is run.
#[derive(Debug)]
pub struct LocalEdge {
    /// Its HTTP listener.
    pub http: Address,
    /// Its ISO 8583 listener.
    pub iso8583: Address,
    /// Its metrics and health pages.
    pub metrics: Address,
    /// Whether both speak TLS.
    pub is_secure: bool,
    /// If given, it is kept to this many of the cores that its owner may use.
    pub cores: Option<NonZero<usize>>,
    /// If given, it uses the archive in this folder, and the cluster has a process that writes that.
    pub archive: Option<PathBuf>,
    /// Whether that archive may begin although the feed has dropped its start.
    pub begins_archive_late: bool,
    _ports: Ports,
}

impl LocalEdge {
    /// An edge on free ports, without TLS.
    pub fn new() -> Result<Self, LocalError> {
        let (ports, [http, iso8583, metrics]) = Ports::reserve_apart()?;
        Ok(Self {
            http,
            iso8583,
            metrics,
            is_secure: false,
            cores: None,
            archive: None,
            begins_archive_late: false,
            _ports: ports,
        })
    }

    /// Whether both listeners take connections.
    pub(crate) fn is_listening(&self) -> bool {
        [&self.http, &self.iso8583].iter().all(|it| TcpStream::connect((it.host(), it.port())).is_ok())
    }

    pub(crate) fn command(&self, binary: &Path, identity: &Path) -> Command {
        let mut command = self.cores.map_or_else(|| Command::new(binary), |cores| confined(binary, cores));
        command.args(["edge", "--http", &self.http.to_string(), "--iso8583", &self.iso8583.to_string()]);
        command.args(["--metrics", &self.metrics.to_string()]).arg("--identity").arg(identity);
        command.args(self.is_secure.then_some("--tls"));
        command.args(self.archive.iter().flat_map(|folder| [Path::new("--archive"), folder]));
        command
    }
}

fn confined(binary: &Path, cores: NonZero<usize>) -> Command {
    let allowed = rustix::thread::sched_getaffinity(None).expect("a thread may ask where it runs");
    let chosen = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(cores.get());
    let mut command = Command::new("taskset");
    command
        .arg("--cpu-list")
        .arg(chosen.map(|core| core.to_string()).collect::<Vec<_>>().join(","))
        .arg(binary);
    command
}
