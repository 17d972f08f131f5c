//! Every named scenario on real processes, and the random mix with some seeds.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use check::{Promise, Report};
use harness::chaos::{Options, Scenario, Verdict};
use libtest_mimic::{Arguments, Trial};

/// A slice of the random mix. Add the seed of every run that has failed.
const RANDOM_SEEDS: &[u64] = &[1, 2, 3, 5003, 5004, 5007, 5009, 5010];

/// Each test keeps a whole cluster and its load on a schedule of 1 ms.
const CORES_PER_TEST: usize = 4;

fn main() -> ExitCode {
    let named = Scenario::all().filter(|scenario| scenario.name != Scenario::RANDOM.name);
    // `cargo xtask test` builds it.
    let previous = std::env::var_os("CLOCKWORK_0_5").map(PathBuf::from);
    let named = named.map(|it| test(it.name.into(), it, 1, previous.clone().filter(|_| it.upgrades())));
    let random =
        RANDOM_SEEDS.iter().map(|&seed| test(format!("random_{seed}"), &Scenario::RANDOM, seed, None));

    let mut arguments = Arguments::from_args();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    arguments.test_threads.get_or_insert((cores / CORES_PER_TEST).max(1));
    libtest_mimic::run(&arguments, named.chain(random).chain(tests_of_the_harness()).collect()).exit_code()
}

fn test(name: String, scenario: &'static Scenario, seed: u64, previous: Option<PathBuf>) -> Trial {
    Trial::test(name, move || {
        let verdict = run(scenario, seed, previous)?;
        if verdict.failure.is_some() { Err(verdict.into()) } else { Ok(()) }
    })
}

/// Scenarios that must fail, each with what its verdict must show.
fn tests_of_the_harness() -> [Trial; 3] {
    [
        must_fail("lost_answers_are_noticed", &Scenario::BEYOND_THE_PROMISE, |_, report| {
            report.broken.contains_key(&Promise::EffectsSurvive)
        }),
        must_fail("a_stuck_run_says_that_no_answer_was_wrong", &Scenario::STUCK, |reason, report| {
            reason.contains("No answer was wrong") && report.decided > 0 && report.unsettled_requests > 0
        }),
        must_fail("a_stuck_run_names_its_wrong_answers", &Scenario::STUCK_BEYOND_THE_PROMISE, |reason, _| {
            reason.contains("does not serve") && reason.contains("WRONG")
        }),
    ]
}

fn must_fail(name: &str, scenario: &'static Scenario, is_right: fn(&str, &Report) -> bool) -> Trial {
    Trial::test(name, move || {
        let verdict = run(scenario, 1, None)?;
        match (&verdict.failure, &verdict.check) {
            (Some(failure), Some(report)) if is_right(&failure.reason, report) => {
                Ok(std::fs::remove_dir_all(&failure.folder)?)
            }
            _ => Err(format!("it did not fail as it must: {verdict}").into()),
        }
    })
}

fn run(scenario: &Scenario, seed: u64, previous: Option<PathBuf>) -> anyhow::Result<Verdict> {
    let (binary, parent) = (env!("CARGO_BIN_EXE_clockwork").into(), env!("CARGO_TARGET_TMPDIR").into());
    harness::chaos::run(scenario, &Options { binary, previous, parent, seed, rate: None })
}
