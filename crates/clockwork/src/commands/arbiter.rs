//! `clockwork arbiter`.

use std::process::ExitCode;

use arbiter::Ending;

use super::node::start_again;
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
    net::host::raise_descriptor_limit();
    let voter = cluster.find_voter(args.name.as_deref())?;
    match arbiter::serve(&cluster.seen_by_process_in(&voter.zone), voter)? {
        Ending::Exit => Ok(ExitCode::SUCCESS),
        Ending::Restart => Err(start_again("voter")),
    }
}
