//! `clockwork bench`.

use std::env;
use std::process::ExitCode;

use crate::output::say;
use crate::stop::Stop;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    bench: harness::bench::Args,
    /// Print every figure and the time line as one line of JSON. The summary then goes to standard error
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let stop = Stop::on_signals()?;
    let report = harness::bench::run(&args.bench, &env::current_exe()?, stop.flag())?;
    if let Ok(path) = std::env::var("X_AT") { std::fs::write(path + ".json", serde_json::to_string(&report)?)?; }
    if args.json {
        say!("{}", serde_json::to_string(&report)?);
        eprintln!("{report}");
    } else {
        say!("{report}");
    }
    Ok(if report.is_sound() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
