//! `clockwork backup`.

use std::process::ExitCode;
use std::time::Duration;

use admin::backup::{Backup, Limits, Rebuilt, Summary};
use bytesize::ByteSize;
use place::Place;
use serde_json::json;

use crate::cluster_file::ClusterFile;
use crate::output::{count, date, say, size, table};

const PLACES: &str = "\
A PLACE is a folder, or s3://BUCKET/PREFIX. S3 takes AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION from
the environment, and for a server other than Amazon's AWS_ENDPOINT. A backup holds every account in the clear.";

#[derive(Debug, clap::Args)]
#[command(after_help = PLACES, group = clap::ArgGroup::new("task").required(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Back the running cluster up into this new or empty place
    #[arg(long, value_name = "PLACE", group = "task")]
    to: Option<String>,
    /// Check every file of this backup, and rebuild each shard in memory as a restore would. Needs no cluster
    #[arg(long, value_name = "PLACE", group = "task")]
    verify: Option<String>,
    /// The most to read from each shard in a second. It must outrun the log, 35 bytes a request, and the checkpoints
    #[arg(long, value_name = "SIZE", default_value = "64MiB", conflicts_with = "verify")]
    rate: ByteSize,
    /// Give up when a shard has been down for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 30, conflicts_with = "verify")]
    wait_seconds: u32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    if let Some(place) = &args.to {
        anyhow::ensure!(args.rate >= ByteSize::kib(1), "--rate is in bytes a second; give one such as 64MiB");
        let longest_outage = Duration::from_secs(args.wait_seconds.into());
        let limits = Limits { bytes_per_s: args.rate.0, longest_outage };
        let manifest = admin::backup::take(&args.cluster.load()?, &Place::at(place)?, limits)?;
        let advice = format!("To prove that it can be restored, run `clockwork backup --verify {place}`.");
        report(&manifest.summary(), &[], &advice, args.json);
    }
    if let Some(place) = &args.verify {
        let backup = Backup::open(Place::at(place)?)?;
        report(backup.summary(), &backup.verify()?, "It is whole, and can be restored.", args.json);
    }
    Ok(ExitCode::SUCCESS)
}

/// Says which backup it is, what was `rebuilt` from it, and the `conclusion`.
pub fn report(summary: &Summary, rebuilt: &[Rebuilt], conclusion: &str, as_json: bool) {
    let &Summary { cluster, slot, time, bytes, .. } = summary;
    if as_json {
        let (cluster, shards) = (cluster.to_string(), summary.shards().count());
        return say!(
            "{}",
            json!({
                "cluster": cluster, "slot": slot, "time_millis": time.millis(), "shards": shards, "bytes": bytes,
                "rebuilt": rebuilt,
            })
        );
    }
    let time = date(time);
    say!("The backup has cluster {cluster} up to slot {slot}, at {time}, in {}.", size(bytes));
    if !rebuilt.is_empty() {
        let row = |Rebuilt { shard, stats }: &Rebuilt| {
            [shard.0.into(), stats.accounts, stats.profiles, stats.holds, stats.idempotency_entries]
                .map(count)
        };
        say!(
            "\n{}\n",
            table(["SHARD", "ACCOUNTS", "PROFILES", "HOLDS", "REMEMBERED"], rebuilt.iter().map(row))
        );
    }
    say!("{conclusion}");
}
