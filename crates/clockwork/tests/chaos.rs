//! Every named scenario on real processes, and the random mix with some seeds.

use std::num::NonZero;
use std::process::ExitCode;

use chaos::{Options, Scenario, Verdict};
use check::Promise;
use libtest_mimic::{Arguments, Trial};

/// A slice of the random mix. Add the seed of every run that has failed.
const RANDOM_SEEDS: &[u64] = &[1, 2, 3, 5003, 5004, 5007, 5009, 5010];

/// Each test keeps a whole cluster and its load on a schedule of 1 ms.
const CORES_PER_TEST: usize = 4;

fn main() -> ExitCode {
    let named = Scenario::all().filter(|scenario| scenario.name != Scenario::RANDOM.name);
    let named = named.map(|scenario| test(scenario.name.into(), scenario, 1));
    let random = RANDOM_SEEDS.iter().map(|&seed| test(format!("random_{seed}"), &Scenario::RANDOM, seed));

    let mut arguments = Arguments::from_args();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    arguments.test_threads.get_or_insert((cores / CORES_PER_TEST).max(1));
    libtest_mimic::run(&arguments, named.chain(random).chain([lost_answers_are_noticed()]).collect())
        .exit_code()
}

fn test(name: String, scenario: &'static Scenario, seed: u64) -> Trial {
    Trial::test(name, move || {
        let verdict = run(scenario, seed)?;
        if verdict.failure.is_some() { Err(verdict.into()) } else { Ok(()) }
    })
}

fn lost_answers_are_noticed() -> Trial {
    Trial::test("lost_answers_are_noticed", || {
        let verdict = run(&Scenario::BEYOND_THE_PROMISE, 1)?;
        let is_noticed =
            verdict.check.as_ref().is_some_and(|it| it.broken.contains_key(&Promise::EffectsSurvive));
        match verdict.failure.as_ref().filter(|_| is_noticed) {
            Some(failure) => Ok(std::fs::remove_dir_all(&failure.folder)?),
            None => Err(format!("the check did not name the lost answers: {verdict}").into()),
        }
    })
}

fn run(scenario: &Scenario, seed: u64) -> anyhow::Result<Verdict> {
    let (binary, parent) = (env!("CARGO_BIN_EXE_clockwork").into(), env!("CARGO_TARGET_TMPDIR").into());
    chaos::run(scenario, &Options { binary, parent, seed, rate: None })
}
