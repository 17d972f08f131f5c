//! Measures a cluster of real processes on this machine. `docs/reference/benchmarks.md` says what each figure means.
//!
//! The flags and the machine make a `setup`. A `measurement` starts the cluster and one unbroken load, and takes a
//! `sample` of the processes now and then. The `scenario` meanwhile brings its fault about, and notes when. Only
//! afterwards are the latencies and the samples cut into spans, and the history checked, so that none of that work
//! is in the figures.

mod archiver;
mod args;
mod comeback;
mod history;
pub mod listeners;
mod machine;
mod measurement;
mod overload;
mod report;
mod sample;
pub mod scale;
mod scenario;
mod setup;
pub mod transfers;
mod units;
mod upgrade;
mod usage;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use args::Args;
pub use report::Report;

use history::History;
use machine::Machine;
use measurement::Measurement;
use setup::Setup;

/// Runs one benchmark on nodes of the `clockwork` at `binary`, with progress on standard error. It ends early,
/// with an error, once `interrupt` is set.
pub fn run(args: &Args, binary: &Path, interrupt: Arc<AtomicBool>) -> anyhow::Result<Report> {
    let machine = Machine::inspect(&args.parent())?;
    let setup = Setup::choose(args, machine)?;
    let history = History::create(args, &setup, machine)?;
    eprintln!("defaults are at {:.0}% of the peak, for {machine}\n{setup}", 100.0 * setup.scale);
    if !crate::spawner::avoid_forks() {
        eprintln!(
            "without `setpriv` of util-linux, starting a process stalls the load, which shows as latency"
        );
    }

    let mut measurement = Measurement::new(args, &setup, binary, interrupt)?;
    let played = measurement.start(&history).and_then(|()| scenario::play(&mut measurement, &history));
    let (looks, folder) = (measurement.end_archiver(), measurement.end());
    let report = played.and_then(|(run, finding)| Report::new(&setup, run, finding, &looks?, &history));
    if args.keep_logs || !report.as_ref().is_ok_and(Report::is_sound) {
        eprintln!("the nodes' logs are in {}", folder.keep().display());
    }
    report
}
