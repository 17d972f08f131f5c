//! `clockwork recover accept-time` (Rule 5).

use anyhow::{Context, ensure};
use protocol::Contradictor;
use server::admin;
use types::NodeSet;

use crate::cluster_file::ClusterFile;
use crate::output::{date, say};
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Go ahead. Without this, the command only says to what time the ledger would leap
    #[arg(long)]
    clocks_are_right: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let reports = survey(cluster.grid.with_disks(), |process| admin::process_status(cluster, process));
    let statuses = reports.iter().flat_map(|(_, report)| report).flat_map(|it| it.statuses());
    let waiting = statuses.filter(|it| it.contradictor == Some(Contradictor::Monotonic));
    let time = (waiting.map(|it| it.ledger_time).max()).context(
        "no shard that answers waits only for a leap of its clocks to last, so there is no time to accept",
    )?;
    let time = date(time);
    say!(
        "The wall clocks have leapt to {time}. Going on expires every hold that ends before then, and CANNOT BE UNDONE."
    );
    ensure!(args.clocks_are_right, "nothing was changed; if that is the true time, add --clocks-are-right");
    let running: NodeSet = reports.iter().filter(|(_, report)| report.is_ok()).map(|it| it.0).collect();
    for (_, outcome) in survey(running, |process| admin::accept_time(cluster, process)) {
        outcome.context("not every process was told, so run this again if a shard still waits")?;
    }
    say!("Ledger time follows them. `clockwork status` shows whether anything else waits.");
    Ok(())
}
