//! The cluster file: one TOML file that every process and every tool reads.
//!
//! [`Cluster::load`] reads and checks it, and [`Draft`] writes it. A [`Cluster`] has passed every check, so
//! nobody else repeats them.

mod address;
mod certificates;
mod draft;
mod edges;
mod edit;
mod file;
mod follower;
mod place;
mod resolve;
mod sites;
mod size;
mod voters;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use address::Address;
pub use certificates::Certificates;
pub use draft::{Draft, Override};
pub use edges::EdgeConfig;
pub use file::table_of;
pub use follower::Follower;
pub use place::MEMBERS_FOLDER;
pub use resolve::{disk_for, disk_for_saved_entries, grid, witness_padding};
pub use sites::{Harm, SITE_VARIABLE, ShardLayout, SiteRisk};
pub use size::Size;
use types::{Budgets, ClusterId, Grid, NodeId, Settings, Tuning};
pub use voters::{VoterConfig, fewest_voters, voter_name, voter_number};

/// The environment variable that names the cluster file when a command is not given one.
pub const FILE_VARIABLE: &str = "CLOCKWORK_CLUSTER";
/// The one that names a certificate to use in place of a command's usual one.
pub const IDENTITY_VARIABLE: &str = "CLOCKWORK_IDENTITY";
/// What the cluster file is called unless someone says otherwise.
pub const FILE_NAME: &str = "cluster.toml";

/// A checked cluster file.
#[derive(Clone, Debug, PartialEq)]
pub struct Cluster {
    /// The absolute path of the file. Without one, nothing [follows](Self::follow) it.
    pub file: Option<PathBuf>,
    /// Tells this cluster from every other.
    pub id: ClusterId,
    /// Replicas by shards, the routers in front of them and the spares beside them.
    pub grid: Grid,
    /// What every node must agree on.
    pub settings: Settings,
    /// The memory of the settings, or what that has been raised to.
    pub budgets: Budgets,
    /// What may change at a restart.
    pub tuning: Tuning,
    /// Every node of the grid, by `NodeId`.
    pub nodes: Vec<NodeConfig>,
    /// The routers that run on their own, by their numbers.
    pub routers: Vec<NodeConfig>,
    /// The spares, by their numbers.
    pub spares: Vec<NodeConfig>,
    /// The disk that a replica may take for its log and its checkpoints, if the file gives that.
    pub disk_budget: Option<u64>,
    /// The voters, which keep the configurations, by their numbers. There is at least one.
    pub voters: Vec<VoterConfig>,
    /// The edges that the file lists.
    pub edges: Vec<EdgeConfig>,
    /// The file of the secret that turns a card's number into its ID, if the cluster has one. The path is absolute.
    pub card_key: Option<PathBuf>,
    /// The name in the certificate of the archiver for which nodes keep the feed, if there is one.
    pub archiver: Option<String>,
    /// The folder or the bucket of the cluster's archive, if the file names one.
    pub archive: Option<String>,
    /// Where the certificates are.
    pub certificates: Certificates,
    /// How many bytes of frames one key encrypts before it is replaced.
    pub frame_key_bytes: u64,
    /// The largest packet between nodes. `None`: ask the route.
    pub mtu: Option<usize>,
    /// Whether a node takes all of `id_memory` as it starts.
    pub touch_id_memory: bool,
    /// Whether a new file takes all its disk space at once.
    pub reserve_disk: bool,
    /// Threads that talk to gateways. `None`: choose by the number of cores.
    pub router_threads: Option<usize>,
    /// The messages a second that a router aims to get from its gateways.
    pub send_window_budget_per_s: u64,
    /// The longest time between a gateway's send windows.
    pub longest_send_window_micros: u64,
    /// Whether faults may be injected.
    pub allow_faults: bool,
    /// Seeds the clock and network layers.
    pub fault_seed: u64,
    /// What processes add to a round trip between sites that are played on one machine.
    pub site_round_trip: Duration,
    /// The site of the process that has read the file, if that is known.
    pub own_site: Option<String>,
}

/// Where one node or spare listens and keeps its files, or where one router listens.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeConfig {
    /// Such as `r1s0`, `router3` or `spare0`.
    pub name: String,
    /// For frames, and for requests between routers and replicas, over UDP.
    pub frames: Address,
    /// For gateways.
    pub gateways: Address,
    /// For agreeing on the keys of datagrams, and for nodes that copy from this one.
    pub transfer: Address,
    /// For operators' commands.
    pub admin: Address,
    /// For metrics, over HTTP.
    pub metrics: Address,
    /// Its log and checkpoints. The path is absolute, but empty for a router, which keeps no files.
    pub data_dir: PathBuf,
    /// The name of its machine, if the file gives one.
    pub machine: Option<String>,
    /// The name of its site or zone: the machines that may lose their power or their network together.
    pub zone: String,
    /// Whether it is a spare that must never become a replica.
    pub is_witness_only: bool,
    /// The faults that it starts with.
    pub faults: types::fault_injection::Faults,
}

impl NodeConfig {
    /// How many addresses a node has.
    pub const PORTS: usize = 5;

    /// Each address, with its key in the file.
    pub fn addresses(&self) -> impl Iterator<Item = (&'static str, &Address)> {
        let addresses = [&self.frames, &self.gateways, &self.transfer, &self.admin, &self.metrics];
        file::ADDRESS_KEYS.into_iter().zip(addresses)
    }

    /// Where its metrics are served.
    pub fn metrics_url(&self) -> String {
        format!("http://{}/metrics", self.metrics)
    }
}

/// Why a cluster file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// It could not be read.
    #[error("cannot read the cluster file {path}: {error}; `clockwork init` or `clockwork dev` writes one")]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
    /// It could not be written.
    #[error("cannot write the cluster file {path}: {error}")]
    Write {
        /// The file.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
    /// Something in it is wrong.
    #[error("in the cluster file {path}: {mistake}")]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What to change.
        mistake: Mistake,
    },
}

/// Something that a person wrote and must change. The text says how.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Mistake(String);

impl Cluster {
    /// Reads and checks the file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let site = std::env::var(SITE_VARIABLE).ok().filter(|it| !it.is_empty());
        Self::parse(&read(path)?, path)?.seen_from(site).map_err(|mistake| invalid(path, mistake))
    }

    /// Checks `text`, as the contents of the file at `path`.
    pub fn parse(text: &str, path: &Path) -> Result<Self, ConfigError> {
        let located = |error| invalid(path, file::locate(&error, text));
        file::check_for_old_keys(&text.parse().map_err(located)?)
            .map_err(|mistake| invalid(path, mistake))?;
        let file = toml::from_str(text).map_err(located)?;
        resolve::cluster(&file, &absolute(path)?).map_err(|mistake| invalid(path, mistake))
    }

    /// The process that has this number.
    pub fn node(&self, process: NodeId) -> &NodeConfig {
        match (process.router_number(), process.spare_number()) {
            (Some(number), _) => &self.routers[usize::from(number)],
            (_, Some(number)) => &self.spares[usize::from(number)],
            _ => &self.nodes[process.index()],
        }
    }

    /// Every node, then every router and then every spare, in the order of [`Grid::processes`].
    pub fn processes(&self) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().chain(&self.routers).chain(&self.spares)
    }

    /// Where gateways connect, in the order of [`Grid::entry_points`].
    pub fn gateway_addresses(&self) -> impl Iterator<Item = &Address> {
        self.grid.entry_points().iter().map(|process| &self.node(process).gateways)
    }

    /// The process that has this name.
    pub fn find(&self, name: &str) -> Result<NodeId, Mistake> {
        self.grid.find(name).ok_or_else(|| resolve::no_such_node(self.grid, name))
    }
}

fn read(path: &Path) -> Result<String, ConfigError> {
    std::fs::read_to_string(path).map_err(|error| ConfigError::Read { path: path.into(), error })
}

fn absolute(path: &Path) -> Result<PathBuf, ConfigError> {
    std::path::absolute(path).map_err(|error| ConfigError::Read { path: path.into(), error })
}

fn invalid(path: &Path, mistake: Mistake) -> ConfigError {
    ConfigError::Invalid { path: path.into(), mistake }
}
