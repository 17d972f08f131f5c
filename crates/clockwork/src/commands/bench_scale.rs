//! `clockwork bench-scale`.

use std::env;
use std::process::ExitCode;

pub use harness::bench::scale::Args;

use crate::output::say;
use crate::stop::Stop;

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let report = harness::bench::scale::run(args, &env::current_exe()?, Stop::on_signals()?.flag())?;
    say!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(ExitCode::SUCCESS)
}
