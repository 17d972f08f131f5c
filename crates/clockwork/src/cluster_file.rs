//! The `--cluster` and `--identity` options, and the nodes that people name.

use std::path::PathBuf;

use config::{Cluster, ConfigError};
use types::NodeSet;

/// Where the cluster file is, and whom to speak as.
#[derive(Debug, clap::Args)]
pub struct ClusterFile {
    /// The cluster file
    #[arg(long = "cluster", value_name = "FILE", env = config::FILE_VARIABLE)]
    #[arg(default_value = config::FILE_NAME, global = true)]
    pub path: PathBuf,
    /// A file with a certificate and its key [default: the one for this command, in the cluster's folder]
    #[arg(long, value_name = "FILE", env = config::IDENTITY_VARIABLE, global = true)]
    identity: Option<PathBuf>,
}

impl ClusterFile {
    pub fn load(&self) -> Result<Cluster, ConfigError> {
        Ok(Cluster::load(&self.path)?.speaking_as(self.identity.clone()))
    }
}

/// The nodes in a list such as `r0s0,r1s2`. `r1` stands for a whole replica set, and `all` for every node.
pub fn select<'a>(cluster: &Cluster, names: impl IntoIterator<Item = &'a str>) -> anyhow::Result<NodeSet> {
    let grid = cluster.grid;
    names.into_iter().try_fold(NodeSet::EMPTY, |selected, name| {
        let group =
            grid.nodes().filter(|node| name == "all" || name == format!("r{}", grid.replica_set_of(node)));
        Ok(if group.is_empty() { selected.with(cluster.find(name)?) } else { selected | group })
    })
}

/// The names of `nodes`, as `select` reads them.
pub fn names(cluster: &Cluster, nodes: NodeSet) -> String {
    nodes.iter().map(|node| cluster.grid.name(node)).collect::<Vec<_>>().join(",")
}
