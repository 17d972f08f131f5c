//! `clockwork arbiter`.

use std::ffi::OsString;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{self, Command, ExitCode};
use std::{env, io};

use anyhow::bail;
use arbiter::etcd::{Guard, MemberStart};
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
    #[arg(long, hide = true, requires_all = ["member", "child_of"])]
    guard: Option<SocketAddr>,
    /// End with the process that has this ID. Without `--guard`, become the command after `--`
    #[arg(long, hide = true)]
    child_of: Option<u32>,
    /// More flags for etcd. They win over the usual ones
    #[arg(last = true, requires = "member", value_name = "ETCD FLAGS")]
    flags: Vec<OsString>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let Some(member) = args.member else { match arbiter::serve(&cluster)? {} };
    if let Some(parent) = args.child_of {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        return match (args.guard, &args.flags[..]) {
            _ if parent_id() != parent => Ok(ExitCode::SUCCESS),
            (Some(inner), _) => {
                Guard::new(&cluster, member, inner)?.run(&io::stdin().as_fd().try_clone_to_owned()?.into())
            }
            (None, [program, flags @ ..]) => become_etcd(Command::new(program).args(flags)),
            (None, []) => bail!("--child-of needs --guard or a command"),
        };
    }
    // For etcd and its guard alike, as each connection takes a descriptor of both.
    net::host::raise_descriptor_limit();
    let as_child = |etcd: &Command| {
        let mut child = child(args, member)?;
        child.arg("--").arg(etcd.get_program()).args(etcd.get_args());
        Ok(child)
    };
    // The guard gets the member's port as its standard input.
    let start_guard = |listener: TcpListener, inner| {
        child(args, member)?.arg(format!("--guard={inner}")).stdin(OwnedFd::from(listener)).spawn().map(drop)
    };
    become_etcd(&mut MemberStart::new(&cluster, member, &args.flags).prepare(as_child, start_guard)?)
}

fn become_etcd(etcd: &mut Command) -> anyhow::Result<ExitCode> {
    let error = etcd.exec();
    bail!(
        "cannot start {}: {error}; install Debian's etcd-server, or name the program in {}",
        etcd.get_program().display(),
        config::ETCD_VARIABLE
    )
}

/// This process becomes etcd, so whatever else the member needs is a child, which ends with it.
fn child(args: &Args, member: usize) -> io::Result<Command> {
    let mut child = Command::new(env::current_exe()?);
    child.args(["arbiter", "--cluster"]).arg(&args.cluster.path);
    child.args([format!("--member={member}"), format!("--child-of={}", process::id())]);
    Ok(child)
}
