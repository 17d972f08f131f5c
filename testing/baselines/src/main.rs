//! Measures what Kestrel could run instead of Clockwork. `README.md` says how each peer is set up.
//!
//! Every peer stands behind Clockwork's own router and gives each answer a position. So one load tool drives them
//! all, one checker checks them all, and only what is behind the router differs.
//!
//! ```text
//!   compare --starts--> node --> front --batches--> raft      (five such processes)
//!                                             or -> database --> etcd or PostgreSQL
//! ```

mod compare;
mod database;
mod front;
mod raft;

use std::fs;
use std::path::{Path, PathBuf};

use clap::Parser;
use config::Cluster;
use serde::{Deserialize, Serialize};

#[derive(Debug, Parser)]
#[command(name = "testing/baselines/run")]
enum Command {
    /// Finds each peer's highest rate with p99 within 10 ms, its rate at saturation, and its stall in a crash
    Compare(Box<compare::Args>),
    /// One process with a router. It takes the flags of `clockwork node`, so that a `LocalCluster` can start it.
    #[command(hide = true)]
    Node {
        #[arg(long)]
        name: String,
        #[arg(long)]
        cluster: PathBuf,
    },
}

/// What stands behind a node's router. It is kept in a file beside the cluster file.
#[derive(Debug, Serialize, Deserialize)]
enum Backend {
    Raft(raft::Tuning),
    Etcd { ports: Vec<u16>, tuning: database::Tuning },
    Postgres { port: u16, tuning: database::Tuning },
}

impl Backend {
    fn file_beside(cluster_file: &Path) -> PathBuf {
        cluster_file.with_file_name("backend.json")
    }
}

fn main() -> anyhow::Result<()> {
    net::host::raise_descriptor_limit();
    match Command::parse() {
        Command::Compare(args) => compare::run(&args),
        Command::Node { name, cluster } => run_node(&name, &cluster),
    }
}

/// It gets the allocator and the priority that a Clockwork node takes for itself.
fn run_node(name: &str, cluster_file: &Path) -> anyhow::Result<()> {
    net::host::keep_freed_memory();
    net::host::Priority::Urgent.adopt();
    net::host::avoid_disk_interrupts();
    let cluster = Cluster::load(cluster_file)?;
    let me = cluster.find(name)?;
    match serde_json::from_slice(&fs::read(Backend::file_beside(cluster_file))?)? {
        Backend::Raft(tuning) => raft::run(&cluster, me, tuning),
        Backend::Etcd { ports, tuning } => {
            database::run(&cluster, me, tuning, |partition| database::Etcd::connect(&ports, partition))
        }
        Backend::Postgres { port, tuning } => {
            database::run(&cluster, me, tuning, |_| database::Postgres::connect(port))
        }
    }
}
