//! An exhaustive check of one shard's seal, cut, join and cold start, at small bounds: `cargo xtask model --help`.
//!
//! The simulator samples runs of the whole system. This tries *every* run of the part where a rare order of
//! events could lose an answer. There are no clocks: a member may seal, a process may restart and an old report
//! may be believed at any moment, and a node that takes no more steps has crashed or is cut off.
//!
//! The decisions are the shipped code: [`protocol::plan::plan`], [`protocol::trim::trim`] and [`protocol::recover`].
//! The arbiter is one register, and [`voters`] is its model. What surrounds them is written again here, so **a change to what a node reports, whom it
//! fetches from or how it takes up a configuration must be made here too**.
//!
//! Within an epoch, Rules 1 and 2 are taken as given: all replicas of a shard merge the same entries. Every
//! member applies speculatively, and an entry counts as answered with its last confirmation. To wait for the commit
//! is only to do less.
//!
//! Ten models stand apart: [`results`] for Rule 4, [`calendars`] for Rule 5, [`splits`] for Rules 23 and 24, [`upgrades`] for Rules U1 to U4, [`attempts`] for Rule 13, [`skew`], [`cold_starts`] and [`eras`] for Rule 14, [`witnesses`] for Rules 16 to 19, and [`changes`] for
//! Rule 20 while the cluster changes. Where two of them have too many states, they are only [`walk`]ed through.

mod attempts;
mod bounds;
mod calendars;
mod changes;
mod cold_starts;
mod eras;
mod model;
mod operator;
mod promises;
mod proposals;
mod results;
mod search;
mod skew;
mod splits;
mod steps;
#[cfg(test)]
mod tests;
mod tree;
mod upgrades;
mod voters;
mod walk;
mod witnesses;
mod world;

use std::convert::identity;
use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;

use crate::attempts::Attempts;
use crate::bounds::Bounds;
use crate::changes::Changes;
use crate::model::Protocol;
use crate::search::{Findings, TIME_LIMIT, search_in_depth};
use crate::skew::Skew;
use crate::walk::walk;
use crate::witnesses::Witnesses;

/// Checks every run within the bounds, or random ones where those are too many, and prints the steps that lead to any broken promise.
#[derive(Parser)]
#[command(bin_name = "cargo xtask model")]
struct Args {
    /// Such as replicas=2,entries=2,epochs=3,restarts=2,bad_disks=1,cuts_kept=1,reads=1. Add recover=accept-loss or
    /// recover=rebuild-configuration for an operator who runs that command. By default, the full suite, with the models of Rules 13, 14 and 16 to 20.
    bounds: Vec<Bounds>,
    /// Checks only the model of Rules 16 to 19.
    #[arg(long, conflicts_with = "bounds")]
    witnesses: bool,
    /// Runs only the checks whose names contain this, such as "walks" or "Rule 20".
    #[arg(long, default_value = "")]
    only: String,
    /// How many random runs each check has that cannot try them all.
    #[arg(long, default_value_t = 3_000)]
    walks: u64,
    /// The seed of the first of those.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

/// Each spends its states on something else.
const SUITE: [&str; 15] = [
    "replicas=2,entries=2,epochs=3,restarts=2,bad_disks=2",
    "replicas=2,entries=2,epochs=3,restarts=3,bad_disks=2,cuts_kept=1",
    "replicas=2,entries=3,epochs=3,restarts=1,bad_disks=1",
    "replicas=2,entries=1,epochs=4,restarts=2,bad_disks=2,cuts_kept=2",
    "replicas=3,entries=2,epochs=3",
    "replicas=3,entries=2,epochs=2,restarts=1,bad_disks=1",
    "replicas=3,entries=1,epochs=3,restarts=1,bad_disks=1",
    "replicas=3,entries=1,epochs=2,restarts=3,bad_disks=2",
    "replicas=2,entries=2,epochs=3,restarts=2,bad_disks=1,reads=1",
    "replicas=3,entries=2,epochs=2,restarts=1,reads=1",
    "replicas=2,entries=2,epochs=3,restarts=2,bad_disks=1,recover=accept-loss",
    "replicas=3,entries=1,epochs=2,restarts=3,bad_disks=1,recover=accept-loss",
    "replicas=2,entries=1,epochs=3,restarts=2,bad_disks=1,recover=rebuild-configuration",
    "replicas=2,entries=2,epochs=3,restarts=1,bad_disks=1,recover=rebuild-configuration",
    "replicas=3,entries=1,epochs=2,restarts=1,bad_disks=1,recover=rebuild-configuration",
];

/// A name, and the search or the walks that it stands for.
type Check = (String, Box<dyn FnOnce() -> Findings>);

fn main() -> ExitCode {
    let args = Args::parse();
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().expect("no thread has started yet");
    let chosen = checks(&args, threads).into_iter().filter(|(name, _)| name.contains(&args.only));
    let broken = chosen.map(report).filter(|holds| !holds).count();
    if broken == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn checks(args: &Args, threads: usize) -> Vec<Check> {
    macro_rules! searches {
        ($all:expr, $model:expr) => {
            $all.into_iter().map(|it| -> Check {
                (format!("every run of {it}"), Box::new(move || search_in_depth(|| $model(it), threads)))
            })
        };
    }
    macro_rules! walks {
        ($all:expr, $model:expr) => {
            $all.into_iter().map(|it| -> Check {
                let seeds = args.from..args.from + args.walks;
                (format!("{} walks of {it}", args.walks), Box::new(move || walk(&$model(it), seeds)))
            })
        };
    }
    if !args.bounds.is_empty() {
        return searches!(args.bounds.clone(), Protocol::new).collect();
    }
    let mut checks: Vec<_> = walks!(witnesses::Bounds::WALKED, Witnesses::new).collect();
    checks.extend(searches!(witnesses::Bounds::REPLACEMENT_SUITE, Witnesses::new));
    checks.extend(searches!(witnesses::Bounds::SUITE, Witnesses::new));
    if !args.witnesses {
        let bounds = SUITE.map(|it| it.parse::<Bounds>().expect("the suite is well written"));
        checks.extend(searches!(Attempts::SUITE, identity).chain(searches!(Skew::SUITE, identity)));
        checks.extend(searches!(cold_starts::ColdStarts::SUITE, identity));
        checks.extend(searches!(eras::Eras::SUITE, identity));
        checks.extend(searches!(calendars::Calendars::SUITE, identity));
        checks.extend(searches!(results::Results::SUITE, identity));
        checks.extend(searches!(voters::SUITE, identity));
        checks.extend(searches!(voters::seats::Seats::SUITE, identity));
        checks.extend(searches!(upgrades::Upgrades::SUITE, identity));
        checks.extend(searches!(splits::Splits::SUITE, identity));
        checks.extend(searches!(bounds, Protocol::new));
        checks.extend(searches!(changes::suite::SEARCHED, Changes::new));
        checks.extend(walks!(changes::suite::walked(), Changes::new));
    }
    checks
}

/// Prints what a search finds, and returns whether it has ended and every promise holds.
fn report((name, search): Check) -> bool {
    #[allow(clippy::disallowed_types, reason = "the time is only printed")]
    let began = std::time::Instant::now();
    let Findings { states, witnessed, broken } = search();
    let seconds = began.elapsed().as_secs_f32();
    println!("{name}: {states} states in {seconds:.1} s; seen: {}", witnessed.join(", "));
    if let Some((promise, trace)) = &broken {
        println!("It is not true that {promise}:\n{trace}");
    }
    let is_cut_off = began.elapsed() >= TIME_LIMIT;
    if is_cut_off {
        println!("The time was up, so it may have left out some runs.");
    }
    broken.is_none() && !is_cut_off
}
