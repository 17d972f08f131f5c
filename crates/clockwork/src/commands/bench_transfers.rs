//! `clockwork bench-transfers`.

use std::env;
use std::process::ExitCode;

pub use harness::bench::transfers::Args;

use crate::output::say;

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let report = harness::bench::transfers::run(args, &env::current_exe()?)?;
    say!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(if report.is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
