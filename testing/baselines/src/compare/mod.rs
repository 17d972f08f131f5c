//! The search for each peer's rates, and the table.

mod comparison;
mod csv;
mod servers;
mod system;

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;
use clap::ValueEnum;
use config::Override;
use load::Latency;
use signal_hook::consts::{SIGINT, SIGTERM};

use self::comparison::{Comparison, Fault, Finding};
use crate::{database, raft};

/// How often the gap above the highest rate that holds is halved.
const HALVINGS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Peer {
    /// Clockwork's ledger on five members of openraft
    Raft,
    /// Five members of etcd
    Etcd,
    /// PostgreSQL with a synchronous standby
    Postgres,
    /// Clockwork itself, measured the same way
    Clockwork,
}

impl Peer {
    fn is_database(self) -> bool {
        matches!(self, Self::Etcd | Self::Postgres)
    }

    /// A light load, and the rate from which the search doubles.
    fn first_rates(self) -> (u32, u32) {
        if self.is_database() { (1_000, 10_000) } else { (10_000, 500_000) }
    }
}

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Which to measure
    #[arg(default_values = ["raft", "etcd", "postgres", "clockwork"])]
    peers: Vec<Peer>,
    /// How long each rate is measured, after two seconds that are not
    #[arg(long, value_name = "S", default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Try these rates instead of searching
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    rates: Vec<NonZero<u32>>,
    /// In how many more trials the leader, or a replica of Clockwork, is killed
    #[arg(long, value_name = "N", default_value_t = 1)]
    kills: usize,
    /// How many accounts [default: 10 million; 250,000 for a database, which takes long to open them]
    #[arg(long, value_name = "N")]
    accounts: Option<u32>,
    /// How many gateways send
    #[arg(long, value_name = "N", default_value_t = 2_000)]
    gateways: u32,
    /// Where the data goes, and so which disk it uses
    #[arg(long, value_name = "D", default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Set a key of every peer's cluster file. Routers have 2 threads and send windows up to 3 ms apart unless this says
    /// otherwise
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Add a row for each trial without a kill to this file, for `testing/harness/scripts/plot`
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,

    /// The `clockwork` to measure
    #[arg(long, value_name = "FILE", default_value = "target/release/clockwork", help_heading = "Clockwork")]
    clockwork: PathBuf,
    /// Its replicas. Three survive two crashes, as five members of Raft do
    #[arg(long, value_name = "R", default_value_t = 3, help_heading = "Clockwork")]
    replicas: u8,
    /// Its shards. One is the like of one Raft group
    #[arg(long, value_name = "P", default_value_t = 1, help_heading = "Clockwork")]
    shards: u16,

    /// How many transactions run at once [default: 8 on etcd, 16 on PostgreSQL]
    #[arg(long, value_name = "N", help_heading = "Tuning a database")]
    partitions: Option<NonZero<usize>>,
    /// The requests at which a transaction is full
    #[arg(long, value_name = "N", default_value = "2048", help_heading = "Tuning a database")]
    transaction_size: NonZero<usize>,

    #[command(flatten)]
    raft: raft::Tuning,
}

impl Args {
    /// etcd applies one transaction at a time, so it gains less from having many.
    fn database_tuning(&self, peer: Peer) -> database::Tuning {
        let partitions = self.partitions.map_or(if peer == Peer::Etcd { 8 } else { 16 }, NonZero::get);
        database::Tuning { partitions, transaction_size: self.transaction_size.get() }
    }
}

/// Measures each peer, with a line for each trial on standard error, and prints the table.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let is_stopped = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&is_stopped))?;
    }
    let mut rows =
        vec![["", "light load", "highest with p99 within 10 ms", "at saturation", "stall"].map(String::from)];
    for &peer in args.peers.iter().take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        match measure(&Comparison { args, peer, is_stopped: &is_stopped }) {
            Ok(row) => rows.push(row),
            Err(error) => eprintln!("error: {error:#}"),
        }
    }
    print_table(&rows);
    ensure!(rows.len() > args.peers.len(), "the table is incomplete; the reason is above it");
    Ok(())
}

fn print_table(rows: &[[String; 5]]) {
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or_default();
    for row in rows {
        let cells: Vec<_> = (0..row.len()).map(|at| format!("{:1$}", row[at], width(at))).collect();
        println!("{}", cells.join(" | ").trim_end());
    }
}

fn measure(comparison: &Comparison<'_>) -> anyhow::Result<[String; 5]> {
    let Comparison { args, peer, .. } = *comparison;
    let steady = |rate| comparison.run(rate, Fault::None);
    let findings = if args.rates.is_empty() {
        search(peer, steady)?
    } else {
        args.rates.iter().map(|rate| steady(rate.get())).collect::<anyhow::Result<_>>()?
    };
    let lightest = findings.iter().min_by_key(|finding| finding.rate).expect("a rate was tried");
    let holding = highest_holding(&findings);
    let busiest =
        findings.iter().max_by_key(|finding| finding.answered_per_s as u64).expect("a rate was tried");
    let stall = if args.kills == 0 || peer.is_database() {
        "not measured".into()
    } else {
        let rate = holding.map_or(0, |finding| finding.rate / 2).max(lightest.rate);
        let stalls =
            (0..args.kills).map(|_| Ok(Latency(comparison.run(rate, Fault::Kill)?.longest_ms).to_string()));
        format!("{} at {rate}/s", stalls.collect::<anyhow::Result<Vec<_>>>()?.join(", "))
    };
    let at_least = if findings.iter().any(Finding::is_saturated) { "" } else { "over " };
    Ok([
        comparison.name(),
        format!("p99 {} at {}/s", Latency(lightest.p99_ms), lightest.rate),
        holding.map_or("none".into(), |it| format!("{}/s, p99 {}, {}", it.rate, Latency(it.p99_ms), it.cost)),
        format!("{at_least}{:.0}/s, {}", busiest.answered_per_s, busiest.cost),
        stall,
    ])
}

/// Doubles the rate until the peer falls behind, then narrows down on the highest that holds.
fn search(peer: Peer, run: impl Fn(u32) -> anyhow::Result<Finding>) -> anyhow::Result<Vec<Finding>> {
    let (light, mut rate) = peer.first_rates();
    let mut findings = vec![run(light)?];
    while !findings.last().is_some_and(Finding::is_saturated) {
        findings.push(run(rate)?);
        rate *= 2;
    }
    // Up to twice too much may cost a peer some of what it can do, so it also gets less than that.
    if let [.., kept_up, fell_behind] = findings.as_slice() {
        findings.push(run(kept_up.rate.midpoint(fell_behind.rate))?);
    }
    for _ in 0..HALVINGS {
        let Some(held) = highest_holding(&findings).map(|finding| finding.rate) else { break };
        let Some(missed) = findings.iter().map(|it| it.rate).filter(|&rate| rate > held).min() else { break };
        findings.push(run(held.midpoint(missed))?);
    }
    Ok(findings)
}

fn highest_holding(findings: &[Finding]) -> Option<&Finding> {
    findings.iter().filter(|finding| finding.holds()).max_by_key(|finding| finding.rate)
}
