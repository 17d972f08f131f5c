//! `cargo xtask test`: runs the stages, each as soon as it may.

use std::process::Command;
use std::sync::OnceLock;
use std::time::Instant;
use std::{fs, thread};

use clap::ValueEnum;

use crate::stage::{self, Choice, Stage};
use crate::tally::Tally;
use crate::times::{self, Row, WHOLE};
use crate::{joined, regressions, root};

#[derive(clap::Args)]
pub struct Args {
    /// Run only the tests whose names contain this.
    filter: Option<String>,
    /// Run only the deterministic crates and the simulator's scenarios, which need no network and no cluster.
    #[arg(long, conflicts_with_all = ["stage", "failed"])]
    fast: bool,
    /// Run the checks of the code too, as `.ci/run` does.
    #[arg(long)]
    checks: bool,
    /// Run only these stages, and what they need.
    #[arg(long, value_delimiter = ',')]
    stage: Vec<Stage>,
    /// Run only what has failed since the last whole run began, and has not passed since.
    #[arg(long, conflicts_with = "filter")]
    failed: bool,
}

/// The last line of output is the tally, whatever happens.
pub fn run(args: &Args) -> Tally {
    let mut tally = Tally::default();
    let outcome = if args.fast { run_fast(args, &mut tally) } else { run_stages(args, &mut tally) };
    if let Err(error) = outcome {
        tally.add_error(&error);
    }
    println!("{tally}");
    tally
}

fn run_fast(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    let [program, word] = stage::nextest()?;
    let mut nextest = Command::new(program);
    nextest.current_dir(root()).arg(word).args(["run", "--profile", "fast", "--workspace"]);
    nextest.args(["--exclude", "clockwork", "--exclude", "clockwork-python", "--exclude", "clockwork-java"]);
    nextest.args(&args.filter).args(args.filter.is_some().then_some("--no-tests=pass"));
    tally.run(&mut nextest, "").map(drop)
}

/// The stages to run, with those that they need.
fn plan<'a>(args: &'a Args, recorded: &[Row]) -> Vec<(Stage, Choice<'a>)> {
    let failures =
        |stage: Stage| recorded.iter().filter(move |it| !it.has_passed && it.stage == stage.to_string());
    let is_wanted = |stage: Stage| {
        let is_named = if args.stage.is_empty() {
            args.checks || !stage.is_check()
        } else {
            args.stage.contains(&stage)
        };
        is_named && (!args.failed || failures(stage).next().is_some())
    };
    let all = || Stage::value_variants().iter().copied();
    let is_planned =
        |stage: &Stage| is_wanted(*stage) || all().any(|it| is_wanted(it) && it.needs().contains(stage));
    let choice = |stage| {
        let failed = Vec::from_iter(failures(stage).filter(|it| it.name != WHOLE).map(|it| it.name.clone()));
        // A stage that was cut short has no row for the tests that it never began.
        let has_ended = !failures(stage).any(|it| *it == Row::unfinished(&it.stage, WHOLE));
        match &args.filter {
            Some(word) => Choice::Containing(word),
            None if args.failed && has_ended && !failed.is_empty() => Choice::Named(failed),
            None => Choice::All,
        }
    };
    all().filter(is_planned).map(|stage| (stage, choice(stage))).collect()
}

fn run_stages(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    let start = Instant::now();
    let plan = plan(args, &times::recorded());
    fs::create_dir_all(root().join("target"))?;
    if args.filter.is_none() && args.stage.is_empty() && !args.failed {
        fs::write(times::path(), "")?;
    }
    plan.iter().try_for_each(|(stage, _)| Row::unfinished(&stage.to_string(), WHOLE).record())?;

    let verdicts = Vec::from_iter(plan.iter().map(|(stage, _)| (*stage, OnceLock::new())));
    let run_in_turn = |stage: Stage, choice, verdict: &OnceLock<bool>| {
        let earlier = verdicts.iter().filter(|(other, _)| stage.follows(*other));
        let is_blocked =
            earlier.filter(|(other, it)| !it.wait() && stage.needs().contains(other)).count() > 0;
        let outcome = if is_blocked { Default::default() } else { run_stage(stage, choice) };
        println!(
            "After {} s: {stage} has {}",
            start.elapsed().as_secs(),
            if is_blocked { "not run" } else { "ended" }
        );
        verdict.get_or_init(|| !is_blocked && outcome.0.has_passed());
        outcome
    };
    let outcomes = thread::scope(|scope| {
        let stages = plan.iter().zip(&verdicts);
        let threads =
            stages.map(|((stage, choice), (_, it))| scope.spawn(|| run_in_turn(*stage, choice, it)));
        Vec::from_iter(Vec::from_iter(threads).into_iter().map(joined))
    });
    for (own, last_lines) in outcomes {
        if !own.has_passed() {
            println!("\n{}", last_lines.join("\n"));
        }
        *tally += own;
    }

    println!();
    let rows = times::recorded();
    let was_run = |row: &&Row| plan.iter().any(|(stage, _)| stage.to_string() == row.stage);
    rows.iter().filter(was_run).filter(|row| row.name == WHOLE || !row.has_passed).for_each(Row::show);
    println!("It took {} s. `cargo xtask times` shows the slowest tests.", start.elapsed().as_secs());
    Ok(())
}

/// Returns its tally, and the end of its output, which the other stages' would otherwise bury.
fn run_stage(stage: Stage, choice: &Choice) -> (Tally, Vec<String>) {
    let mut tally = Tally::default();
    let filter = if let Choice::Containing(word) = choice { Some(*word) } else { None };
    let outcome = if stage == Stage::Regressions && !regressions::can_run() {
        let skipped = Row { has_passed: true, ..Row::unfinished(&stage.to_string(), WHOLE) };
        regressions::skip(filter, &mut tally).and_then(|()| skipped.record()).map(|()| Vec::new())
    } else {
        stage.command(choice).and_then(|mut command| tally.run(&mut command, &format!("[{stage}] ")))
    };
    let last_lines = outcome.inspect_err(|error| tally.add_error(error)).unwrap_or_default();
    (tally, last_lines)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::Task;

    fn planned(line: &str, recorded: &[Row]) -> String {
        let Task::Test(args) = Task::parse_from(format!("xtask test{line}").split(' ')) else { panic!() };
        let describe = |(stage, choice): (Stage, _)| match choice {
            Choice::Named(names) => format!("{stage}{names:?}"),
            _ => stage.to_string(),
        };
        Vec::from_iter(plan(&args, recorded).into_iter().map(describe)).join(" ")
    }

    #[test]
    fn a_whole_run_has_every_stage_whatever_has_failed_before() {
        let (tests, failed) =
            ("simulator libraries docs program end-to-end regressions", [Row::unfinished("program", "x")]);
        assert_eq!(planned("", &failed), format!("build tools {tests}"));
        assert_eq!(planned(" --checks", &failed), format!("build tools dependencies lint rust {tests}"));
    }

    #[test]
    fn one_stage_runs_with_what_it_needs() {
        assert_eq!(planned(" --stage simulator", &[]), "build simulator");
        assert_eq!(planned(" --checks --stage lint", &[]), "tools lint");
    }

    #[test]
    fn a_failed_test_is_repeated_alone_and_a_stage_that_was_cut_short_as_a_whole() {
        let ended = |stage, name, has_passed| Row { has_passed, wall: 1.0, ..Row::unfinished(stage, name) };
        let recorded = [
            ended("simulator", WHOLE, true),
            ended("program", WHOLE, false),
            ended("program", "bad", false),
            ended("program", "good", true),
            Row::unfinished("regressions", WHOLE),
            Row::unfinished("regressions", "under_way.py"),
        ];
        assert_eq!(planned(" --failed", &recorded), r#"build tools program["bad"] regressions"#);
    }

    #[test]
    fn no_stage_waits_for_a_later_one() {
        for (at, stage) in Stage::value_variants().iter().enumerate() {
            assert!(!Stage::value_variants()[at..].iter().any(|later| stage.follows(*later)), "{stage}");
        }
    }
}
