//! An exhaustive check of one shard's seal, cut, join and cold start, at small bounds: `cargo xtask model --help`.
//!
//! The simulator samples runs of the whole system. This tries *every* run of the part where a rare order of
//! events could lose an answer. There are no clocks: a member may seal, a process may restart and an old report
//! may be believed at any moment, and a node that takes no more steps has crashed or is cut off.
//!
//! The decisions are the shipped code: [`protocol::plan::plan`], [`protocol::trim::trim`], [`protocol::recover`]
//! and [`arbiter::decide`]. What surrounds them is written again here, so **a change to what a node reports, whom it
//! fetches from or how it takes up a configuration must be made here too**.
//!
//! Within an epoch, Rules 1 and 2 are taken as given: all replicas of a shard merge the same entries. Every
//! member applies speculatively, and an entry counts as answered with its last confirmation. To wait for the commit
//! is only to do less.
//!
//! Three models stand apart: [`attempts`] for Rule 13, [`skew`] for Rule 14, and [`witnesses`] for Rules 16 to 19.

mod attempts;
mod bounds;
mod doubts;
mod model;
mod operator;
mod promises;
mod proposals;
mod search;
mod skew;
mod steps;
#[cfg(test)]
mod tests;
mod tree;
mod witnesses;
mod world;

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;

use crate::attempts::Attempts;
use crate::bounds::Bounds;
use crate::model::Protocol;
use crate::search::{Findings, search};
use crate::skew::Skew;
use crate::witnesses::Witnesses;

/// Checks every run within the bounds, and prints the steps that lead to any broken promise.
#[derive(Parser)]
#[command(bin_name = "cargo xtask model")]
struct Args {
    /// Such as replicas=2,entries=2,epochs=3,restarts=2,bad_disks=1,cuts_kept=1,reads=1. Add recover=accept-loss or
    /// recover=rebuild-configuration for an operator who runs that command. By default, the full suite, with the models of Rules 13, 14, 16 to 19 and 21.
    bounds: Vec<Bounds>,
    /// Checks only the model of Rules 16 to 19.
    #[arg(long, conflicts_with = "bounds")]
    witnesses: bool,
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

fn main() -> ExitCode {
    let mut args = Args::parse();
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let mut holds = true;
    if args.bounds.is_empty() {
        let check = |bounds: witnesses::Bounds| {
            report(&bounds.to_string(), || search(Witnesses::new(bounds), threads))
        };
        holds = witnesses::Bounds::REPLACEMENT_SUITE.into_iter().chain(witnesses::Bounds::SUITE).all(check);
    }
    if args.bounds.is_empty() && holds && !args.witnesses {
        args.bounds = SUITE.map(|bounds| bounds.parse().expect("the suite is well written")).into();
        holds = Attempts::SUITE.into_iter().all(|it| report(&it.to_string(), || search(it, threads)))
            && doubts::Doubts::SUITE.into_iter().all(|it| report(&it.to_string(), || search(it, threads)))
            && Skew::SUITE.into_iter().all(|it| report(&it.to_string(), || search(it, threads)));
    }
    holds =
        holds && args.bounds.iter().all(|&it| report(&it.to_string(), || search(Protocol::new(it), threads)));
    if holds { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Prints what a search finds, and returns whether every promise holds.
fn report(name: &str, search: impl FnOnce() -> Findings) -> bool {
    #[allow(clippy::disallowed_types, reason = "the time is only printed")]
    let began = std::time::Instant::now();
    let Findings { states, witnessed, broken } = search();
    let seconds = began.elapsed().as_secs_f32();
    println!("{name}: {states} states in {seconds:.1} s; seen: {}", witnessed.join(", "));
    if let Some((promise, trace)) = &broken {
        println!("It is not true that {promise}:\n{trace}");
    }
    broken.is_none()
}
