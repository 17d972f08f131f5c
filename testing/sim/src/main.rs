//! The simulator's command line, which `cargo xtask sim` builds and runs.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};

use clap::Parser;
use clockwork_sim::{Campaign, Profile, Run, Trace};
use indicatif::{ProgressBar, ProgressStyle};

/// Runs whole clusters under faults, each from one seed, and checks every promise.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Args {
    /// Run this many seeds, and print what they reached.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop once this many have failed.
    #[arg(long, default_value_t = 10)]
    most_failures: usize,
    /// Run this one seed, and print its trace.
    #[arg(long, conflicts_with_all = ["seeds", "from", "threads", "most_failures"])]
    seed: Option<u64>,
    /// How much of that trace to print.
    #[arg(long, value_enum, default_value_t = Trace::Events, requires = "seed")]
    trace: Trace,
    /// Run this profile, whichever the seed would draw.
    #[arg(long, value_enum)]
    profile: Option<Profile>,
    /// Run with spares, or without [default: four seeds in five have them].
    #[arg(long)]
    spares: Option<bool>,
    /// Leave out the holds, partial approvals and controls of an odd seed, and the feed of every third.
    #[arg(long, requires = "seed")]
    plain: bool,
    /// Add transfers between accounts to the traffic.
    #[arg(long)]
    transfers: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let has_passed = match args.seed {
        Some(seed) => replay(
            Run { is_plain: args.plain, has_transfers: args.transfers, ..Run::new(seed, args.profile) }
                .with_spares(args.spares),
            args.trace,
        ),
        None => campaign(&args),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(run: Run, trace: Trace) -> bool {
    let report = run.run(trace);
    println!(
        "{:.3?} simulated, {} decided, fingerprint {}",
        report.simulated, report.decided, report.fingerprint
    );
    match &report.failure {
        Some(failure) => println!("FAILED {failure}\n  replay: {run}"),
        None if report.was_cut_short => println!("Passed, but ended early with no good disk left."),
        None => println!("Passed."),
    }
    report.failure.is_none()
}

fn campaign(args: &Args) -> bool {
    let campaign = Campaign {
        seeds: args.from..args.from.saturating_add(args.seeds),
        profile: args.profile,
        has_spares: args.spares,
        has_transfers: args.transfers,
        threads: args.threads.or(std::thread::available_parallelism().ok()).unwrap_or(NonZero::<usize>::MIN),
    };
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {msg} failed, {eta} left");
    let bar = ProgressBar::new(args.seeds).with_style(style.expect("the template is well formed"));
    let told = AtomicUsize::new(0);
    let summary = campaign.run(|summary| {
        for (run, failure) in &summary.failures[told.swap(summary.failures.len(), Ordering::Relaxed)..] {
            bar.suspend(|| eprintln!("{:?} failed: {run}", failure.check));
        }
        bar.set_position(summary.runs);
        bar.set_message(summary.failures.len().to_string());
        summary.failures.len() < args.most_failures
    });
    bar.finish_and_clear();
    println!("{summary} It took {:.1?}.", bar.elapsed());
    summary.has_passed()
}
