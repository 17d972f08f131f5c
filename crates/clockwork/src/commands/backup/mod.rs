//! `clockwork backup`.

mod follow;

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use admin::backup::{Backup, Kept, Limits, Pace, Rebuilt, Summary, When};
use anyhow::ensure;
use bytesize::ByteSize;
use place::Place;
use serde_json::json;
use types::{Slot, UnixTime};

use crate::cluster_file::ClusterFile;
use crate::output::{count, date, say, size, table};

const WAYS: &str = "\
  clockwork backup --to PLACE --follow                  keep a continuous backup, until it is stopped
  clockwork backup --to PLACE                           take one full backup
  clockwork backup --verify PLACE [--at TIME]           prove that either can be restored
  clockwork backup --cut PLACE [--at TIME] [--to NEW]   copy a moment of a continuous backup, as a full one

A PLACE is a folder, or s3://BUCKET/PREFIX. S3 takes AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION from
the environment, and for a server other than Amazon's AWS_ENDPOINT. A backup holds every account in the clear.";

#[derive(Debug, clap::Args)]
#[command(
    after_help = WAYS,
    group = clap::ArgGroup::new("task").required(true).multiple(true),
    group = clap::ArgGroup::new("reading").conflicts_with_all(["follow", "keep", "metrics", "rate", "wait_seconds"]),
    mut_group("Moment", |moment| moment.requires("reading"))
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Back the running cluster up into this new or empty place
    #[arg(long, value_name = "PLACE", group = "task")]
    to: Option<String>,
    /// Go on for ever, so that any moment can be restored. Kill it at any time: the same command resumes it
    #[arg(long, requires = "to")]
    pub follow: bool,
    /// With --follow: how far back a restore must be able to go, such as 36h
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration, requires = "follow")]
    keep: Duration,
    /// With --follow: serve /metrics here, as plain HTTP for anybody, such as 0.0.0.0:7407
    #[arg(long, value_name = "ADDRESS", requires = "follow")]
    metrics: Option<SocketAddr>,
    /// Check every file of this backup, and rebuild each shard in memory as a restore would. Needs no cluster
    #[arg(long, value_name = "PLACE", groups = ["task", "reading"], conflicts_with = "to")]
    verify: Option<String>,
    /// Copy one moment of this continuous backup to --to, or else to PLACE/cuts/SLOT. The copy never expires. Needs no cluster
    #[arg(long, value_name = "PLACE", groups = ["task", "reading"])]
    cut: Option<String>,
    #[command(flatten)]
    moment: Moment,
    /// The most to read from each shard in a second. It must outrun the checkpoints, and without --follow the log too, at 35
    /// bytes a request [default: 64MiB, which a follower raises as far as it must, up to 512MiB]
    #[arg(long, value_name = "SIZE")]
    rate: Option<ByteSize>,
    /// Give up when a shard has been down for this long. A follower that has begun its backup never does
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    wait_seconds: u32,
    /// Print one JSON object
    #[arg(long, conflicts_with = "follow")]
    json: bool,
}

/// Which moment of a continuous backup a command reads.
#[derive(Debug, clap::Args)]
#[group(multiple = false)]
pub struct Moment {
    /// Take the last moment before the cluster's clocks passed this time in UTC, such as 2027-01-05T09:30:00Z [default: latest]
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    at: Option<When>,
    /// Take the moment that has every answer up to this slot, and no later one
    #[arg(long, value_name = "SLOT")]
    at_slot: Option<u64>,
}

fn parse_moment(text: &str) -> Result<When, &'static str> {
    if text == "latest" { Ok(When::Latest) } else { archive::parse_time(text).map(When::Time) }
}

impl Moment {
    pub fn when(&self) -> When {
        self.at_slot.map(|slot| When::Slot(Slot(slot))).or(self.at).unwrap_or(When::Latest)
    }

    pub fn open(&self, place: &str) -> anyhow::Result<Backup> {
        Ok(Backup::open_at(Place::at(place)?, self.when())?)
    }
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let advice =
        |place| format!("To prove that it can be restored, run `clockwork backup --verify {place}`.");
    if let Some(place) = &args.verify {
        let backup = args.moment.open(place)?;
        report(
            backup.summary(),
            &backup.verify()?,
            &backup.kept(),
            "It is whole, and can be restored.",
            args.json,
        );
    } else if let Some(from) = &args.cut {
        let backup = args.moment.open(from)?;
        let beside = || format!("{}/cuts/{}", from.trim_end_matches('/'), backup.summary().slot);
        let place = args.to.clone().unwrap_or_else(beside);
        let manifest = backup.cut(&Place::at(&place)?)?;
        tracing::info!("the cut is at {place}");
        report(&manifest.summary(), &[], &[], &advice(&place), args.json);
    } else if let Some(place) = &args.to {
        let (rate, pace) = args.rate.map_or((ByteSize::mib(64), Pace::Rising), |rate| (rate, Pace::Fixed));
        ensure!(rate >= ByteSize::kib(1), "--rate is in bytes a second; give one such as 64MiB");
        let longest_outage = Duration::from_secs(args.wait_seconds.into());
        let (cluster, limits) = (args.cluster.load()?, Limits { bytes_per_s: rate.0, longest_outage });
        if args.follow {
            // Each segment is written by a new thread. With a heap for each, the memory creeps up.
            net::host::share_one_heap();
            follow::run(&cluster, Place::at(place)?, args.keep, limits, pace, args.metrics)?;
        } else {
            let manifest = admin::backup::take(&cluster, &Place::at(place)?, limits)?;
            report(&manifest.summary(), &[], &[], &advice(place), args.json);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Says which backup it is, what was `rebuilt` from it, which other moments are `kept`, and the `conclusion`.
pub fn report(summary: &Summary, rebuilt: &[Rebuilt], kept: &[Kept], conclusion: &str, as_json: bool) {
    let &Summary { cluster, slot, time, bytes, .. } = summary;
    if as_json {
        let (cluster, shards) = (cluster.to_string(), summary.shards().count());
        return say!(
            "{}",
            json!({
                "cluster": cluster, "slot": slot, "time_millis": time.millis(), "shards": shards, "bytes": bytes,
                "rebuilt": rebuilt, "kept": kept,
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
    let about = |time: Option<UnixTime>| time.map(|it| format!(" ({})", date(it))).unwrap_or_default();
    for Kept { first, last, times: [since, until] } in kept {
        say!("It keeps every moment from slot {first}{} to slot {last}{}.", about(*since), about(*until));
    }
}
