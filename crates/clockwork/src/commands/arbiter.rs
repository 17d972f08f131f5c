//! `clockwork arbiter`.

use std::process::ExitCode;

use crate::cluster_file::ClusterFile;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Which voter to run, such as arbiter0. A lone voter needs no name
    #[arg(long)]
    name: Option<String>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    arbiter::serve(&cluster, cluster.find_voter(args.name.as_deref())?)?;
    Ok(ExitCode::SUCCESS)
}
