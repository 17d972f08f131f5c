//! The flags.

use std::num::NonZero;
use std::path::PathBuf;

use config::Override;
use load::Extra;
use load::traffic::Pattern;

use crate::bench::scenario::Scenario;

/// What to measure. Whatever is not given is Kestrel's peak, scaled down to this machine.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// What happens to the cluster. A fault comes a third of the way in, to a whole replica set
    #[arg(long, value_enum, default_value_t)]
    pub(crate) scenario: Scenario,
    /// For `pause`: how long the replica set is stopped
    #[arg(long, value_name = "MS", default_value_t = 40)]
    pub(crate) pause_ms: u64,
    /// For `kill` and `freeze`: a voter goes together with the replica set
    #[arg(long)]
    pub(crate) with_voter: bool,
    /// For `kill` and `freeze`: how many replica sets go at once
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub(crate) replicas_lost: u8,
    /// The fault comes to one node, and not to its whole replica set
    #[arg(long, conflicts_with = "replicas_lost")]
    pub(crate) one_node: bool,
    /// For `loss`: the share of datagrams between nodes that is lost
    #[arg(long, value_name = "PERCENT", default_value = "1%", value_parser = percentage)]
    pub(crate) loss: f64,
    /// For `overload`: the rate of the middle third [default: twice --rate]
    #[arg(long, value_name = "R", value_parser = count)]
    pub(crate) overload_rate: Option<u32>,
    /// For `upgrade`: the `clockwork` of the previous release
    #[arg(long, value_name = "PROGRAM", required_if_eq("scenario", "upgrade"), conflicts_with = "voters")]
    pub(crate) previous: Option<PathBuf>,

    /// The replicas of each shard
    #[arg(long, value_name = "R", default_value_t = 2, help_heading = "Cluster")]
    pub(crate) replicas: u8,
    /// The parts into which accounts are divided [default: one for each 16 cores, up to 4]
    #[arg(long, value_name = "P", help_heading = "Cluster")]
    pub(crate) shards: Option<u16>,
    // This lets one node be measured or struck alone. It is off because one process for a replica set is faster. It is on by
    // itself for --one-node and `upgrade`. See journal/decisions/one-process-for-a-machine.md.
    /// Give each node a process, in place of each replica set
    #[arg(long, help_heading = "Cluster")]
    pub(crate) process_per_node: bool,
    /// Routers that run on their own, in front of the nodes
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "Cluster")]
    pub(crate) routers: u16,
    /// Spares. With 0, a lone survivor answers from one disk [default: one fewer than the replicas, or for `replace` one for each
    /// node that is lost]
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    pub(crate) spares: Option<u16>,
    /// The voters [default: one fewer than twice the replicas]
    #[arg(long, value_name = "N", help_heading = "Cluster", value_parser = clap::value_parser!(u8).range(1..))]
    pub(crate) voters: Option<u8>,
    /// Play three sites with this round trip between them
    #[arg(long, value_name = "MS", help_heading = "Cluster")]
    pub(crate) sites_apart_ms: Option<u64>,
    /// Set any key of the cluster file. Sizes otherwise fit this machine, as for `dev`
    #[arg(long = "set", value_name = "KEY=VALUE", help_heading = "Cluster")]
    pub(crate) overrides: Vec<Override>,
    /// Where the cluster's folder is made, and so which disk it uses [default: the temporary folder]
    #[arg(long, value_name = "D", help_heading = "Cluster")]
    dir: Option<PathBuf>,
    // This shows what an archiver costs payments on their own machine. It is off because a cluster's archivers belong on other
    // machines, and the archive grows by 5 GB in a minute of the peak. Turn it on to size a cluster whose archiver shares a node's
    // machine. See journal/decisions/archiver-beside-the-peak.md.
    /// Run an archiver too, which writes to a temporary folder in D [default: beside the cluster's]
    #[arg(long, value_name = "D", help_heading = "Cluster", conflicts_with = "previous")]
    archiver: Option<Option<PathBuf>>,
    /// Keep the cluster file and the nodes' logs, as a run that fails always does
    #[arg(long, help_heading = "Cluster")]
    pub(crate) keep_logs: bool,

    /// How many accounts to open. Counts may end in k or M [default: up to 80M]
    #[arg(long, value_name = "N", value_parser = count, help_heading = "Load")]
    pub(crate) accounts: Option<u32>,
    /// The size of each account's profile
    #[arg(long, value_name = "K", default_value_t = 0, help_heading = "Load")]
    pub(crate) profile_bytes: u16,
    /// How many gateways send [default: up to 2000]
    #[arg(long, value_name = "N", value_parser = count, help_heading = "Load")]
    pub(crate) gateways: Option<u32>,
    /// Authorizations a second [default: up to 3M]
    #[arg(long, value_name = "R", value_parser = count, help_heading = "Load")]
    pub(crate) rate: Option<u32>,
    /// Several rates in turn on one cluster, each for --seconds
    #[arg(long, value_name = "A,B,C", value_parser = count, value_delimiter = ',', help_heading = "Load")]
    #[arg(conflicts_with = "rate")]
    pub(crate) rates: Vec<u32>,
    /// How long to measure
    #[arg(long, value_name = "S", default_value_t = 60, help_heading = "Load")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) seconds: u32,
    /// How long each rate is sent before it is measured
    #[arg(long, value_name = "S", default_value_t = 2, help_heading = "Load")]
    pub(crate) warm_seconds: u32,
    /// Account 1 takes this share of the requests
    #[arg(long, value_name = "F", default_value_t = 0.0, help_heading = "Load")]
    pub(crate) hot_share: f64,
    /// How the requests are spread
    #[arg(long, value_enum, default_value_t, help_heading = "Load")]
    pub(crate) pattern: Pattern,
    /// Give every account this, so that none is plain
    #[arg(long, value_enum, value_name = "EXTRA", help_heading = "Load")]
    pub(crate) on_every_account: Option<Extra>,
    /// How many threads the gateways share [default: from the cores and the rate]
    #[arg(long, value_name = "N", help_heading = "Load")]
    pub(crate) threads: Option<NonZero<usize>>,
    /// Check the answers of at most this share of the accounts, and audit the rest [default: all that fit]
    #[arg(long, value_name = "F", help_heading = "Load")]
    pub(crate) history_share: Option<f64>,
    /// Repeat an earlier run's traffic [default: a fresh seed]
    #[arg(long, value_name = "X", help_heading = "Load")]
    pub(crate) seed: Option<u32>,
}

impl Args {
    pub(crate) fn parent(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(std::env::temp_dir)
    }

    pub(crate) fn parent_of_archive(&self) -> Option<PathBuf> {
        self.archiver.clone().map(|given| given.unwrap_or_else(|| self.parent()))
    }
}

fn count(text: &str) -> Result<u32, &'static str> {
    let scaled = |suffix, factor| text.strip_suffix(suffix).map(|digits| (digits, factor));
    let (digits, factor) = scaled('k', 1e3).or(scaled('M', 1e6)).unwrap_or((text, 1.0));
    let count = digits.parse().ok().map(|number: f64| (number * factor).round());
    let count = count.filter(|count| (1.0..=1e9).contains(count));
    count.map(|count| count as u32).ok_or("give a count from 1 to 1000M, such as 2000, 500k or 3.5M")
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    let percent = text.trim_end_matches('%').parse().ok();
    percent.filter(|percent| (0.0..=100.0).contains(percent)).ok_or("give a percentage from 0 to 100")
}
