//! `clockwork recover accept-time` (Rule 5).

use anyhow::{Context, ensure};

use crate::cluster_file::ClusterFile;
use crate::output::{date, say};
use crate::time_gaps::TimeGaps;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Go ahead. Without this, the command only says what time the ledger would take
    #[arg(long)]
    clocks_are_right: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let gaps = TimeGaps::survey(cluster);
    let time = gaps.latest_wall().context(
        "the ledger time of every shard that answers is not behind its wall clocks, so there is no time to accept",
    )?;
    say!(
        "The wall clocks have leapt to {}. Going on expires every hold that ends before then, and CANNOT BE UNDONE.",
        date(time)
    );
    ensure!(args.clocks_are_right, "nothing was changed; if that is the true time, add --clocks-are-right");
    gaps.accept(cluster)?;
    say!("Ledger time follows them. `clockwork status` shows whether anything else waits.");
    Ok(())
}
