//! The command line. Each command has a file in `commands`, or a crate of its own.

mod archive_notice;
mod assurances;
mod cluster_file;
mod commands;
mod feed_survey;
mod hangup;
mod help;
mod hosts;
mod log;
mod network;
mod output;
mod placement;
mod progress;
mod releases;
mod sizing;
mod spare_load;
mod stop;
mod time_gaps;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use commands::{
    arbiter, archive, backup, certificate, change, clear, completions, dev, doctor, edge, exceptions, feed,
    import, init, inspect, lookup, migrate, node, reconcile, recover, request, resolve, restore, status,
};
#[cfg(feature = "rigs")]
use commands::{bench, bench_edge, bench_scale, bench_transfers, demo, fault};
use hangup::Hangup;
use server::admin::survey;

#[global_allocator]
static ALLOCATOR: net::host::Allocator = net::host::Allocator;

/// A replicated ledger for card authorizations.
#[derive(Debug, Parser)]
#[command(name = "clockwork", max_term_width = 110, after_help = log::HELP)]
enum Command {
    /// Start a cluster, pay, kill a replica under load, bring it back, and check every answer
    #[cfg(feature = "rigs")]
    Demo,
    /// Run a whole cluster on this machine, until Ctrl-C
    Dev(dev::Args),
    /// Write a cluster file for given hosts, with certificates and the shards' first configurations
    Init(init::Args),
    /// Measure this host and its links, and recommend the timing
    Doctor(doctor::Args),
    /// Issue, renew and revoke certificates
    Certificate(certificate::Args),
    /// Run one node
    Node(node::Args),
    /// Run one spare, which stands in for replicas that fail
    Spare(node::SpareArgs),
    /// Run one router on its own, in front of the nodes
    Router(node::RouterArgs),
    /// Run one voter of the arbiter
    Arbiter(arbiter::Args),
    /// Serve HTTP and ISO 8583 in front of a cluster
    Edge(edge::Args),
    /// Show what every node is doing
    Status(status::Args),
    #[command(flatten)]
    Change(change::Command),
    #[command(flatten)]
    Request(request::Command),
    /// Link a card to an account, or block it. The ledger knows only a keyed hash of its number
    #[command(subcommand)]
    Card(request::cards::Command),
    /// Stream every decided change in the one total order, for settlement
    Feed(feed::Args),
    /// Follow the feed into Parquet files, for queries, lookups and late reversals
    Archive(archive::Args),
    /// Find a request, or an account's transactions, in the archive
    Lookup(lookup::Args),
    /// Open the accounts of a CSV file
    Import(import::Args),
    /// Post a clearing file in CSV, exactly once, and reconcile it
    Clear(clear::Args),
    /// List the messages and rows that could not be applied, and need a person
    Exceptions(exceptions::Args),
    /// Apply or dismiss an exception, once
    Resolve(resolve::Args),
    /// Prove that the books balance, and list the transfers that have only one side
    Reconcile(reconcile::Args),
    /// Send a trace or generated traffic, and report the latency
    #[cfg(feature = "rigs")]
    Load(load::command::Args),
    /// Merge the reports of a load that ran in parts
    #[cfg(feature = "rigs")]
    Merge(load::merge::Args),
    /// Check histories against the promises
    #[cfg(feature = "rigs")]
    Check(check::command::Args),
    /// Inject clock, network and disk faults into running nodes
    #[cfg(feature = "rigs")]
    Fault(fault::Args),
    /// Run a cluster of its own under load and faults, and check every answer
    #[cfg(feature = "rigs")]
    Chaos(harness::chaos::command::Args),
    /// Measure a cluster of its own under load and a fault, and check the answers
    #[cfg(feature = "rigs")]
    Bench(bench::Args),
    /// Measure one edge in front of a cluster of its own, and check the answers
    #[cfg(feature = "rigs")]
    BenchEdge(bench_edge::Args),
    /// Run 1,000 processes of its own under load and faults, and check the answers
    #[cfg(feature = "rigs")]
    BenchScale(bench_scale::Args),
    /// Measure transfers between the shards of a cluster of its own, and check the money
    #[cfg(feature = "rigs")]
    BenchTransfers(bench_transfers::Args),
    /// Take an online backup, or verify one
    Backup(backup::Args),
    /// Make a new cluster out of a backup
    Restore(restore::Args),
    /// Convert a stopped cluster that is too old for a rolling upgrade, in place
    Migrate(migrate::Args),
    /// Read a data folder offline
    Inspect(inspect::Args),
    /// Go on after more has been lost than the cluster can repair by itself
    #[command(subcommand)]
    Recover(recover::Command),
    /// Print the script with which a shell completes these commands
    Completions(completions::Args),
}

impl Command {
    fn hangup(&self) -> Hangup {
        match self {
            Self::Node(_)
            | Self::Spare(_)
            | Self::Router(_)
            | Self::Arbiter(_)
            | Self::Edge(_)
            | Self::Archive(_) => Hangup::Reloads,
            Self::Backup(args) if args.follow => Hangup::Reloads,
            Self::Dev(_) => Hangup::ReloadsWhileAttended,
            _ => Hangup::Ends,
        }
    }
}

fn main() {
    let matches = help::grouped(Command::command().version(types::Versions::release())).get_matches();
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    command.hangup().arrange().expect("a new process can block a signal and start a thread");
    let (format, outcome) = match log::Format::chosen() {
        Ok(format) => {
            // The last lines of the log often explain the error, so they are written first.
            let _log = format.start();
            (format, run(command).and_then(expect_output))
        }
        Err(error) => (log::Format::Text, Err(error)),
    };
    stop::exit(outcome.unwrap_or_else(|error| {
        format.last_words(&error);
        ExitCode::FAILURE
    }))
}

/// A command has not succeeded if its output was lost.
fn expect_output(code: ExitCode) -> anyhow::Result<ExitCode> {
    match output::failure().filter(|_| code == ExitCode::SUCCESS) {
        Some(error) => anyhow::bail!("the command has done its work, but cannot write its output: {error}"),
        None => Ok(code),
    }
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    #[cfg(feature = "rigs")]
    if let Command::Load(_) | Command::Bench(_) | Command::BenchTransfers(_) = command {
        // The load's page faults would be counted as the cluster's latency.
        net::host::keep_freed_memory();
    }
    match command {
        #[cfg(feature = "rigs")]
        Command::Demo => demo::run(),
        Command::Dev(args) => dev::run(&args),
        Command::Init(args) => init::run(&args),
        Command::Doctor(args) => doctor::run(&args),
        Command::Certificate(args) => certificate::run(&args),
        Command::Node(args) => node::run(&args),
        Command::Spare(args) => node::run_spare(&args),
        Command::Router(args) => node::run_router(&args),
        Command::Arbiter(args) => arbiter::run(&args),
        Command::Edge(args) => edge::run(&args),
        Command::Status(args) => status::run(&args),
        Command::Change(command) => change::run(&command),
        Command::Request(command) => request::run(&command),
        Command::Card(command) => request::cards::run(&command),
        Command::Clear(args) => clear::run(&args),
        Command::Exceptions(args) => exceptions::run(&args),
        Command::Resolve(args) => resolve::run(&args),
        Command::Feed(args) => feed::run(&args),
        Command::Archive(args) => archive::run(&args),
        Command::Lookup(args) => lookup::run(&args),
        Command::Import(args) => import::run(&args),
        #[cfg(feature = "rigs")]
        Command::Load(args) => load::command::run(args),
        #[cfg(feature = "rigs")]
        Command::Merge(args) => load::merge::run(&args),
        #[cfg(feature = "rigs")]
        Command::Check(args) => check::command::run(args),
        #[cfg(feature = "rigs")]
        Command::Fault(args) => fault::run(&args),
        #[cfg(feature = "rigs")]
        Command::Chaos(args) => harness::chaos::command::run(args),
        #[cfg(feature = "rigs")]
        Command::Bench(args) => bench::run(&args),
        #[cfg(feature = "rigs")]
        Command::BenchEdge(args) => bench_edge::run(&args),
        #[cfg(feature = "rigs")]
        Command::BenchScale(args) => bench_scale::run(&args),
        #[cfg(feature = "rigs")]
        Command::BenchTransfers(args) => bench_transfers::run(&args),
        Command::Backup(args) => backup::run(&args),
        Command::Reconcile(args) => reconcile::run(&args),
        Command::Restore(args) => restore::run(&args),
        Command::Migrate(args) => migrate::run(&args),
        Command::Inspect(args) => inspect::run(&args),
        Command::Recover(command) => recover::run(&command),
        Command::Completions(args) => completions::run(&args, Command::command()),
    }
}
