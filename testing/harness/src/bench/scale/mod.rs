//! Runs a cluster of very many processes on this machine: idle, under load, and through faults.
//!
//! It counts what each kind of process does, and says which share of the requests each fault touched. `docs/reference/benchmarks.md` is
//! the guide.

mod costs;
mod course;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use config::Override;
use load::{Figures, Latency};
use serde::Serialize;
use types::Grid;

use self::costs::Costs;
use self::course::Course;
use crate::Layout;
use crate::rig::{Harness, hash_key};

/// A start takes a handshake for each pair of a router and a node.
const LONGEST_WAIT: Duration = Duration::from_secs(600);
/// With room for those that a fault starts.
const THREADS_FOR_A_PROCESS: usize = 26;

/// The size of the cluster and of its load.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The shards, of two replicas each. The default makes 1,000 processes
    #[arg(long, value_name = "P", default_value_t = 415)]
    shards: u16,
    /// Routers that run on their own [default: one for each four shards]
    #[arg(long, value_name = "N")]
    routers: Option<u16>,
    /// Spares [default: one for each four shards, up to 64]
    #[arg(long, value_name = "N")]
    spares: Option<u16>,
    /// Requests a second [default: 100 for each shard]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// How long each phase lasts at least
    #[arg(long, value_name = "S", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Which faults follow the calm phase
    #[arg(long, value_enum, default_value_t)]
    faults: Faults,
    /// Set any key of the cluster file. Slots are as long as this machine's cores demand
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Where the cluster's folder is made [default: the temporary folder]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Keep that folder, as a run that fails always does
    #[arg(long)]
    keep: bool,
    /// Have this program make and run the cluster, to measure the previous release
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Repeat an earlier run's traffic and victims [default: a fresh seed]
    #[arg(long, value_name = "X")]
    seed: Option<u32>,
    /// Print one line of JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
enum Faults {
    /// None
    None,
    /// A replica set, its routers and a voter are killed, and come back
    Zone,
    /// Before that, single processes are killed, paused, cut off and wiped
    #[default]
    All,
}

/// What a run found. Every answer in it kept the promises, or there would be no report.
#[derive(Debug, Serialize)]
pub struct Report {
    grid: Grid,
    processes: usize,
    slot_ms: f64,
    rate: u32,
    seed: u64,
    start_s: f64,
    idle: Costs,
    loaded: Costs,
    phases: Vec<Phase>,
    check: check::Report,
}

/// How the requests fared that were due in one part of the run.
#[derive(Debug, Serialize)]
struct Phase {
    name: &'static str,
    seconds: f64,
    /// The share that was refused or left unknown.
    missed: f64,
    /// The share that was, or that took over twice the calm p99.
    touched: f64,
    #[serde(flatten)]
    figures: Figures,
}

/// Runs it on processes of the `clockwork` at `binary`. It ends early, with an error, once `interrupt` is set.
pub fn run(args: &Args, binary: &Path, interrupt: Arc<AtomicBool>) -> Result<Report> {
    let quarter = args.shards.div_ceil(4);
    let spares = args.spares.unwrap_or(quarter.min(Grid::MAX_SPARES as u16));
    let grid = config::grid(2, args.shards, args.routers.unwrap_or(quarter.max(2)).into(), spares.into())?;
    let (needed, allowed) = (grid.processes().len() * THREADS_FOR_A_PROCESS, procfs::sys::kernel::pid_max()?);
    ensure!(
        needed <= allowed as usize,
        "this takes {needed} threads; raise `kernel.pid_max`, or lower --shards"
    );

    let (seed, parent) =
        (args.seed.unwrap_or_else(rand::random), args.dir.clone().unwrap_or_else(std::env::temp_dir));
    let layout = Layout::small(grid)
        .with_slot_for(net::host::usable_cores())
        .hashed_with(hash_key(seed.into()))
        .set("account_memory", "8MiB")
        .set("id_memory", "64MiB")
        .set("log_bytes", "8MiB")
        .set("witness_bytes", "32MiB")
        .set("frame_bytes", "64KiB")
        .with(&args.overrides);
    let harness = match &args.previous {
        Some(previous) => Harness::made_by(previous, binary, &parent, &layout)?,
        None => Harness::create(binary, &parent, "scale", &layout)?,
    };
    let mut harness = harness.interrupted_by(interrupt).with_timeout(LONGEST_WAIT);
    harness.seed = seed.into();
    let (length, rate) =
        (Duration::from_secs(args.seconds.into()), args.rate.unwrap_or(100 * u32::from(grid.shards)));
    let report = Course::new(&mut harness, length).and_then(|course| course.run(rate, args.faults));
    if args.keep || report.is_err() {
        let folder = harness.into_folder().context("the harness made its own folder")?;
        eprintln!("the cluster's logs and disks are in {}", folder.keep().display());
    }
    report
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { grid: Grid { replicas, shards, routers, spares }, processes, slot_ms, rate, seed, .. } =
            self;
        write!(f, "{processes} processes: {replicas}x{shards} nodes, {routers} routers, {spares} spares; ")?;
        writeln!(f, "slots of {slot_ms} ms, {rate}/s, seed {seed}; all served after {:.1} s", self.start_s)?;
        write!(f, "idle, as median/most, and for a second:\n{}under load:\n{}", self.idle, self.loaded)?;
        for Phase { name, seconds, missed, touched, figures } in &self.phases {
            let [p50, p99, most] = [figures.p50_ms, figures.p99_ms, figures.max_decided_ms].map(Latency);
            write!(
                f,
                "{name:<24}{seconds:5.1} s: {:.3}% missed, {:.3}% touched; ",
                100.0 * missed,
                100.0 * touched
            )?;
            writeln!(f, "p50 {p50}, p99 {p99}, longest {most}")?;
        }
        self.check.fmt(f)
    }
}
