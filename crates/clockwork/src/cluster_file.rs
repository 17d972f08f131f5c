//! The `--cluster` and `--identity` options, and the nodes that people name.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use archive::Place;
use config::{Cluster, ConfigError, Draft};
use server::admin::Shards;
use types::{NodeSet, ShardId};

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
    /// Whether the operator has chosen a certificate.
    pub fn has_identity(&self) -> bool {
        self.identity.is_some()
    }

    pub fn load(&self) -> Result<Cluster, ConfigError> {
        Ok(Cluster::load(&self.path)?.speaking_as(self.identity.clone()))
    }

    /// The archive that is `given` with this `option`, or else the cluster file's.
    pub fn archive(&self, given: Option<&String>, option: &str) -> anyhow::Result<Place> {
        let advice = || format!("give {option}, or a cluster file that names its `archive`");
        let named = || self.load().with_context(advice)?.archive.with_context(advice);
        Ok(Place::at(&given.cloned().map_or_else(named, Ok)?)?)
    }

    /// Replaces the file, and returns the cluster as [`load`](Self::load) would.
    pub fn write(&self, draft: &Draft) -> Result<Cluster, ConfigError> {
        Ok(draft.write(&self.path)?.speaking_as(self.identity.clone()))
    }
}

/// The processes in a list such as `r0s0,router2`. `r1` stands for a whole replica set, `s1` for a whole shard, `routers`
/// for the routers that run on their own, `spares` for the spares, and `all` for all of these.
pub fn select_processes<'a>(
    cluster: &Cluster,
    names: impl IntoIterator<Item = &'a str>,
) -> anyhow::Result<NodeSet> {
    let grid = cluster.grid;
    names.into_iter().try_fold(NodeSet::EMPTY, |selected, name| {
        let shard = name.strip_prefix('s').and_then(|number| number.parse().ok()).map(ShardId);
        let group = match name {
            "all" => grid.processes(),
            "routers" => grid.router_ids(),
            "spares" => grid.spare_ids(),
            _ if let Some(child) = shard.filter(|&it| grid.is_child(it) && grid.spares > 0) => {
                Shards::learn(cluster)?.replicas(child)
            }
            _ => grid.nodes().filter(|node| {
                name == format!("r{}", grid.replica_of(node).0)
                    || name == format!("s{}", grid.shard_of(node).0)
            }),
        };
        Ok(if group.is_empty() { selected.with(cluster.find(name)?) } else { selected | group })
    })
}

/// The same for a command that needs a disk. `all` then stands for every node and spare.
pub fn select<'a>(cluster: &Cluster, names: impl IntoIterator<Item = &'a str>) -> anyhow::Result<NodeSet> {
    names.into_iter().try_fold(NodeSet::EMPTY, |selected, name| {
        let nodes = select_processes(cluster, [name])? & cluster.grid.with_disks();
        ensure!(!nodes.is_empty(), "a router has no disk; name a node in place of {name}");
        Ok(selected | nodes)
    })
}

/// The names of `nodes`, as `select` reads them.
pub fn names(cluster: &Cluster, nodes: NodeSet) -> String {
    nodes.iter().map(|node| cluster.grid.name(node)).collect::<Vec<_>>().join(",")
}
