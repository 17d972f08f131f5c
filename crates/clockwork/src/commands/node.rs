//! `clockwork node`.

use std::process::ExitCode;

use crate::cluster_file::ClusterFile;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Which node to run, such as r1s0 for replica 1 of shard 0
    #[arg(long)]
    name: String,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    match node::run(&cluster, cluster.find(&args.name)?)? {}
}
