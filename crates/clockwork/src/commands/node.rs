//! `clockwork node`, `clockwork spare` and `clockwork router`.

use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode};

use anyhow::ensure;
use server::admin::AfterDrain;
use tls::Role;

use crate::cluster_file::ClusterFile;
use crate::stop::Stop;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "SIGTERM drains the node, and it exits once the others have gone on without it. The last replica of \
    a shard stays until there is another. A second SIGTERM, or any other signal, ends it at once, and loses nothing."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Which node to run, such as r1s0 for replica 1 of shard 0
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

#[derive(Clone, Copy, Debug, Default, clap::Args)]
struct Replay {
    /// Go on although requests up to this slot replay with other results than they were answered with. Use it only as the runbook's
    /// "A replay differs" says
    #[arg(long, value_name = "SLOT")]
    trust_replay_through: Option<u64>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    run_as(Role::Node, &args.cluster, &args.name, args.replay)
}

pub fn run_spare(args: &SpareArgs) -> anyhow::Result<ExitCode> {
    run_as(Role::Spare, &args.cluster, &args.name, args.replay)
}

pub fn run_router(args: &RouterArgs) -> anyhow::Result<ExitCode> {
    run_as(Role::Router, &args.cluster, &args.name, Replay::default())
}

fn run_as(role: Role, file: &ClusterFile, name: &str, replay: Replay) -> anyhow::Result<ExitCode> {
    let stop = Stop::on_termination()?;
    let scheduling = net::host::Scheduling::current();
    let mut cluster = file.load()?;
    cluster.tuning.trust_replay_through = replay.trust_replay_through.map(types::Slot);
    let process = cluster.find(name)?;
    let actual = Role::of(process);
    ensure!(actual == role, "{name} is a {actual}; run `clockwork {actual} --name {name}`");
    match server::run(&cluster.seen_by_process_in(&cluster.node(process).zone), process, || stop.is_asked())?
    {
        AfterDrain::Exit => Ok(ExitCode::SUCCESS),
        AfterDrain::Restart => {
            scheduling.restore();
            Err(start_again(role.name()))
        }
    }
}

/// Executes the program again in place of this process, with the same arguments. It returns only if that fails.
pub fn start_again(what: &str) -> anyhow::Error {
    // The path by which it was started, with its links unresolved: a new release may have replaced the file or any of those.
    let program = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    let error = Command::new(program).args(env::args_os().skip(1)).exec();
    anyhow::Error::new(error)
        .context(format!("cannot start {} again; start the {what} by hand", program.display()))
}
