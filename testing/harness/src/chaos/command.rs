//! `clockwork chaos`.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use serde_json::json;

use crate::chaos::{Options, Scenario, report};

/// Runs real processes under load and faults, and checks every answer. Exits with 1 if a run fails.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The scenario to run, or `all`.
    #[arg(long, value_name = "NAME", default_value = Scenario::RANDOM.name)]
    pub scenario: String,
    /// The seed of the first run; each further run takes the next. By default a fresh one.
    #[arg(long, value_name = "X")]
    pub seed: Option<u64>,
    /// Requests a second, in place of the scenario's own rate.
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(100..))]
    pub rate: Option<u32>,
    /// The program of the previous release, for the scenarios that upgrade. Without it, `all` leaves those out.
    #[arg(long, value_name = "PROGRAM")]
    pub previous: Option<PathBuf>,
    /// How many times to run it.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub runs: u64,
    /// Write one web page with the time line of each run.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Where runs keep their files, which are removed unless the run fails. By default the temporary folder.
    #[arg(long, value_name = "D")]
    pub dir: Option<PathBuf>,
    /// Name the scenarios, and run none.
    #[arg(long)]
    pub list: bool,
    /// End with the result as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

/// Runs the command. The nodes are run by this same program.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.list {
        list(args.json);
        return Ok(ExitCode::SUCCESS);
    }
    let scenarios: Vec<_> = match args.scenario.as_str() {
        "all" => Scenario::all().filter(|it| args.previous.is_some() || !it.upgrades()).collect(),
        name => {
            vec![Scenario::find(name).with_context(|| format!("no scenario is named `{name}`; see --list"))?]
        }
    };
    let (binary, parent) = (std::env::current_exe()?, args.dir.unwrap_or_else(std::env::temp_dir));
    let first_seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());

    let mut verdicts = Vec::new();
    for seed in (0..args.runs).map(|run| first_seed.wrapping_add(run)) {
        let options = Options {
            binary: binary.clone(),
            previous: args.previous.clone(),
            parent: parent.clone(),
            seed,
            rate: args.rate,
        };
        for scenario in &scenarios {
            eprintln!("running {} with seed {seed}", scenario.name);
            let verdict = crate::chaos::run(scenario, &options)?;
            println!("{verdict}");
            verdicts.push(verdict);
        }
    }
    if let Some(path) = &args.report {
        fs::write(path, report::page(&verdicts))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let failed = verdicts.iter().filter(|verdict| verdict.failure.is_some()).count();
    println!("{} passed, {failed} failed", verdicts.len() - failed);
    if args.json {
        println!("{}", json!({ "ok": failed == 0, "failed": failed, "runs": verdicts }));
    }
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn list(as_json: bool) {
    let width = Scenario::all().map(|scenario| scenario.name.len()).max().unwrap_or_default();
    for scenario in Scenario::all() {
        let timing = scenario.relaxed_because().map(|reason| format!(" (Relaxed timing: {reason}.)"));
        println!("{:width$}  {}{}", scenario.name, scenario.about, timing.unwrap_or_default());
    }
    if as_json {
        let describe = |it: &Scenario| json!({ "name": it.name, "about": it.about, "relaxed_because": it.relaxed_because() });
        let all: Vec<_> = Scenario::all().map(describe).collect();
        println!("{}", json!({ "scenarios": all }));
    }
}
