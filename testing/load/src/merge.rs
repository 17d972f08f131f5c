//! `clockwork merge`.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::PartReport;

/// Merges the reports of a load's parts into the report of one load
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The files that `clockwork load --report` wrote, in any order
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

/// Runs the command. It fails if the load did, or if a part is missing.
pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let parts = args.reports.iter().map(|path| PartReport::read(path)).collect::<anyhow::Result<_>>()?;
    crate::command::print(&PartReport::merge(parts)?, args.json)
}
