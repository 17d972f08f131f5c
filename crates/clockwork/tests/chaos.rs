//! Every named scenario on real processes, and the random mix with some seeds.

use std::num::NonZero;
use std::process::ExitCode;

use chaos::{Options, Scenario};
use libtest_mimic::{Arguments, Trial};

/// A slice of the random mix. Add the seed of every run that has failed.
const RANDOM_SEEDS: &[u64] = &[1, 2, 3];

/// Each test keeps a whole cluster and its load on a schedule of 1 ms.
const CORES_PER_TEST: usize = 4;

fn main() -> ExitCode {
    let named = Scenario::all().filter(|scenario| scenario.name != Scenario::RANDOM.name);
    let named = named.map(|scenario| test(scenario.name.into(), scenario, 1));
    let random = RANDOM_SEEDS.iter().map(|&seed| test(format!("random_{seed}"), &Scenario::RANDOM, seed));

    let mut arguments = Arguments::from_args();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    arguments.test_threads.get_or_insert((cores / CORES_PER_TEST).max(1));
    libtest_mimic::run(&arguments, named.chain(random).collect()).exit_code()
}

fn test(name: String, scenario: &'static Scenario, seed: u64) -> Trial {
    Trial::test(name, move || {
        let (binary, parent) = (env!("CARGO_BIN_EXE_clockwork").into(), env!("CARGO_TARGET_TMPDIR").into());
        let verdict = chaos::run(scenario, &Options { binary, parent, seed, rate: None })?;
        if verdict.failure.is_some() { Err(verdict.into()) } else { Ok(()) }
    })
}
