//! `clockwork node`, `clockwork spare` and `clockwork router`.

use std::collections::BTreeMap;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use config::Cluster;
use tls::Role;
use types::{Grid, NodeId, NodeSet, Slot};

use crate::cluster_file::{ClusterFile, names};
use crate::stop::Stop;
use crate::survey::survey;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "SIGTERM drains its nodes, and it exits once the others have gone on without them. The last replica of \
    a shard stays until there is another. A second SIGTERM, or any other signal, ends it at once, and loses nothing."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Which node to run, such as r1s0 for replica 1 of shard 0. One process can run several of a replica set, which is faster:
    /// r1s0,r1s1 names them, and r1 stands for all whose addresses are this machine's
    #[arg(long)]
    name: String,
    #[command(flatten)]
    replay: Replay,
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "SIGTERM sends the router's gateways to other routers, and it exits once they have their answers. It \
    keeps no files, so any other signal loses nothing either."
)]
pub struct RouterArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Which router to run, such as router0
    #[arg(long)]
    name: String,
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "A spare is a witness for each shard that lacks a replica: it syncs that shard's log in the replica's place. If \
    the replica stays away, a spare with room copies the shard and replaces it. SIGTERM drains it as it does a node."
)]
pub struct SpareArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Which spare to run, such as spare0
    #[arg(long)]
    name: String,
    #[command(flatten)]
    replay: Replay,
}

#[derive(Debug, Default, clap::Args)]
struct Replay {
    /// Go on although requests up to this slot replay with other results than they were answered with. Use it only as the runbook's
    /// "A replay differs" says. In a process with several nodes it must name its node, as in r0s1=SLOT, and can be repeated
    #[arg(long, value_name = "[NODE=]SLOT")]
    trust_replay_through: Vec<String>,
}

impl Replay {
    /// All shards share one numbering of slots, so a slot alone would cover a node's neighbours too.
    fn trusted(&self, cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<BTreeMap<NodeId, Slot>> {
        let first = nodes.iter().next().expect("a process has something to run");
        let parse = |text: &String| {
            let (node, slot) = match text.split_once('=') {
                Some((name, slot)) => (cluster.find(name)?, slot),
                None if nodes.len() == 1 => (first, text.as_str()),
                None => anyhow::bail!(
                    "this process runs several nodes, so name the one whose replay is to be trusted, as in \
                     --trust-replay-through {}={text}",
                    cluster.grid.name(first)
                ),
            };
            // A neighbour that has drained is left out when the process starts again, with the same options.
            ensure!(
                node == first || cluster.may_be_neighbours(first, node),
                "--trust-replay-through names {}, which this process cannot run",
                cluster.grid.name(node)
            );
            let slot =
                slot.parse().with_context(|| format!("--trust-replay-through: `{slot}` is no slot"))?;
            Ok((node, Slot(slot)))
        };
        self.trust_replay_through.iter().map(parse).collect()
    }
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    run_as(Role::Node, &args.cluster, &args.name, &args.replay)
}

pub fn run_spare(args: &SpareArgs) -> anyhow::Result<ExitCode> {
    run_as(Role::Spare, &args.cluster, &args.name, &args.replay)
}

pub fn run_router(args: &RouterArgs) -> anyhow::Result<ExitCode> {
    run_as(Role::Router, &args.cluster, &args.name, &Replay::default())
}

fn run_as(role: Role, file: &ClusterFile, name: &str, replay: &Replay) -> anyhow::Result<ExitCode> {
    let stop = Stop::on_termination()?;
    let scheduling = net::host::Scheduling::current();
    let cluster = file.load()?;
    let nodes = find(&cluster, role, name)?;
    let flag = stop.flag();
    let returning =
        server::run(&cluster, nodes, replay.trusted(&cluster, nodes)?, move || flag.load(Relaxed))?;
    // A node may have drained for its neighbour before it has read that its replica set is removed.
    let returning = file.load().map_or(returning, |latest| returning & latest.grid.processes());
    if returning.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    scheduling.restore();
    if returning == nodes {
        return Err(start_again(role.name()));
    }
    Err(execute(role.name(), with_name(env::args_os().skip(1), &names(&cluster, returning))))
}

/// What `--name` says that one process is to run.
fn find(cluster: &Cluster, role: Role, list: &str) -> anyhow::Result<NodeSet> {
    let (grid, mut nodes) = (cluster.grid, NodeSet::EMPTY);
    for name in list.split(',') {
        let set = grid.nodes().filter(|node| name == format!("r{}", grid.replica_of(node).0));
        let named =
            if set.is_empty() { NodeSet::only(cluster.find(name)?) } else { on_this_machine(cluster, set) };
        ensure!(
            !named.is_empty(),
            "no node of {name} has an address of this machine; check the cluster file"
        );
        if let Some(actual) = named.iter().map(Role::of).find(|&it| it != role) {
            anyhow::bail!("{name} is a {actual}; run `clockwork {actual} --name {name}`");
        }
        nodes = nodes | named;
    }
    let (first, most) = (nodes.iter().next().expect("a list has a name"), Grid::MAX_NEIGHBOURS);
    if let Some(other) = nodes.iter().find(|&it| !cluster.may_be_neighbours(first, it)) {
        anyhow::bail!(
            "{} and {} cannot share a process, as they are not nodes of one replica set on one machine; start one for each",
            grid.name(first),
            grid.name(other)
        );
    }
    ensure!(
        nodes.len() <= most,
        "a process runs at most {most} nodes; name fewer, and start another for the rest"
    );
    Ok(nodes)
}

fn on_this_machine(cluster: &Cluster, nodes: NodeSet) -> NodeSet {
    let host = |node: NodeId| cluster.node(node).frames.host();
    // Each host is looked up once, so a name server that fails now and then cannot leave out one of its nodes.
    let asked = nodes.filter(|node| nodes.iter().find(|&it| host(it) == host(node)) == Some(node));
    let found = survey(asked, |node| cluster.node(node).frames.is_on_this_machine());
    nodes.filter(|node| found.iter().any(|&(other, is_here)| is_here && host(other) == host(node)))
}

/// The same `words`, with another value for `--name`.
fn with_name(mut words: impl Iterator<Item = OsString>, name: &str) -> Vec<OsString> {
    let mut kept = Vec::new();
    while let Some(word) = words.next() {
        if word == "--name" {
            words.next();
        } else if !word.as_bytes().starts_with(b"--name=") {
            kept.push(word);
        }
    }
    kept.extend(["--name", name].map(Into::into));
    kept
}

/// Executes the program again in place of this process, with the same arguments. It returns only if that fails.
pub fn start_again(what: &str) -> anyhow::Error {
    execute(what, env::args_os().skip(1).collect())
}

fn execute(what: &str, words: Vec<OsString>) -> anyhow::Error {
    // The path by which it was started, with its links unresolved: a new release may have replaced the file or any of those.
    let program = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    let error = Command::new(program).args(words).exec();
    anyhow::Error::new(error)
        .context(format!("cannot start {} again; start the {what} by hand", program.display()))
}
