//! `clockwork arbiter`.

use std::ffi::OsString;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{self, Command, ExitCode};
use std::{env, io};

use anyhow::{Context, bail};
use arbiter::etcd::{Guard, MemberStart};
use config::Cluster;
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::cluster_file::ClusterFile;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Run this member of the cluster file's etcd, counting from 0. The program is $CLOCKWORK_ETCD, or `etcd`
    #[arg(long, value_name = "N")]
    member: Option<usize>,
    /// Be the guard of that member, which listens here
    #[arg(long, hide = true, requires_all = ["member", "guard_of"])]
    guard: Option<SocketAddr>,
    /// And has this process ID
    #[arg(long, hide = true)]
    guard_of: Option<u32>,
    /// More flags for etcd. They win over the usual ones
    #[arg(last = true, requires = "member", value_name = "ETCD FLAGS")]
    flags: Vec<OsString>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let Some(member) = args.member else { match arbiter::serve(&cluster)? {} };
    if let Some((inner, parent)) = args.guard.zip(args.guard_of) {
        return guard(&cluster, member, inner, parent);
    }
    // For etcd and its guard alike, as each connection takes a descriptor of both.
    net::host::raise_descriptor_limit();
    let MemberStart { mut etcd, guarded } = MemberStart::prepare(&cluster, member, &args.flags)?;
    if let Some((listener, inner)) = guarded {
        start_guard(args, member, listener, inner).context("cannot start the guard of etcd")?;
    }
    let error = etcd.exec();
    bail!(
        "cannot start {}: {error}; install Debian's etcd-server, or name the program in {}",
        etcd.get_program().display(),
        config::ETCD_VARIABLE
    )
}

/// This process becomes etcd, so the guard is its child. It gets the member's port as its standard input.
fn start_guard(args: &Args, member: usize, listener: TcpListener, inner: SocketAddr) -> io::Result<()> {
    let mut guard = Command::new(env::current_exe()?);
    guard.args(["arbiter", "--cluster"]).arg(&args.cluster.path);
    guard.args([
        format!("--member={member}"),
        format!("--guard={inner}"),
        format!("--guard-of={}", process::id()),
    ]);
    guard.stdin(OwnedFd::from(listener)).spawn().map(drop)
}

fn guard(cluster: &Cluster, member: usize, inner: SocketAddr, parent: u32) -> anyhow::Result<ExitCode> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if parent_id() != parent {
        return Ok(ExitCode::SUCCESS);
    }
    Guard::new(cluster, member, inner)?.run(&io::stdin().as_fd().try_clone_to_owned()?.into())
}
