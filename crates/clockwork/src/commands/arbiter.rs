//! `clockwork arbiter`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;

use anyhow::bail;

use crate::cluster_file::ClusterFile;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Run this member of the cluster file's etcd, counting from 0. The program is $CLOCKWORK_ETCD, or `etcd`
    #[arg(long, value_name = "N")]
    member: Option<usize>,
    /// More flags for etcd. They win over the usual ones
    #[arg(last = true, requires = "member", value_name = "ETCD FLAGS")]
    flags: Vec<OsString>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let Some(member) = args.member else { match arbiter::serve(&cluster)? {} };
    let mut etcd = arbiter::etcd::member_command(&cluster, member)?;
    let error = etcd.args(&args.flags).exec();
    bail!(
        "cannot start {}: {error}; install Debian's etcd-server, or name the program in {}",
        etcd.get_program().display(),
        config::ETCD_VARIABLE
    )
}
