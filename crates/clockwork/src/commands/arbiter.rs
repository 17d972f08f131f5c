//! `clockwork arbiter`.

use std::process::ExitCode;

use crate::cluster_file::ClusterFile;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    match arbiter::serve(&args.cluster.load()?)? {}
}
