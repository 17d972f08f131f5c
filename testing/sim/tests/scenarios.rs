//! Runs each file in `scenarios/` as a test: as it is, and with each fix that it names reverted.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{env, fs};

use clockwork_sim::{Script, Trace, on_one_thread};
use libtest_mimic::{Arguments, Failed, Trial};
use similar::TextDiff;
use types::planted::{Bug, plant};

/// Every seed must give the same transcript, which shows that the script and not the seed meets the bug.
const SEEDS: u64 = 4;

fn main() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    let files =
        fs::read_dir(folder).expect("the folder exists").map(|file| file.expect("it can be read").path());
    let mut scripts: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "txt")).collect();
    scripts.sort();
    let all = scripts.clone();
    let coverage = Trial::test("every-probe-has-a-scenario", move || demand_every_probe(&all));
    let trials = scripts.into_iter().map(|path| {
        let name = path.file_stem().expect("a file has a name").to_string_lossy().into_owned();
        let is_open = fs::read_to_string(&path)
            .is_ok_and(|text| text.lines().any(|it| it.starts_with("expect-failure")));
        let name = if is_open { format!("{name}-is-expected-to-fail") } else { name };
        Trial::test(name, move || on_one_thread(|| check(&path)))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.chain([coverage]).collect()).exit();
}

/// No probe may depend on the luck of a campaign.
fn demand_every_probe(paths: &[PathBuf]) -> Result<(), Failed> {
    let parse = |path: &PathBuf| Ok(Script::parse(&fs::read_to_string(path)?)?);
    let scripts: Vec<_> = paths.iter().map(parse).collect::<Result<_, Failed>>()?;
    match &Script::unawaited_probes(&scripts)[..] {
        [] => Ok(()),
        probes => Err(format!("no script has `await reached` for {probes:?}").into()),
    }
}

fn number_in(variable: &str) -> Option<u64> {
    env::var(variable).ok().map(|value| value.parse().expect("it is a number"))
}

fn check(path: &Path) -> Result<(), Failed> {
    let mut expected = fs::read_to_string(path)?;
    let script = Script::parse(&expected)?;
    let (seeds, trace) = match number_in("SCENARIO_TRACE") {
        Some(seed) => (seed..seed + 1, Trace::Events),
        None => (0..number_in("SCENARIO_SEEDS").unwrap_or(SEEDS), Trace::Off),
    };
    if let Some(other) = script.in_other_version() {
        for seed in seeds.clone() {
            if let Some((command, failure)) = other.run(seed, trace).failure {
                return Err(
                    format!("in the other version, seed {seed} fails at `{command}`: {failure}").into()
                );
            }
        }
    }
    if let Some(check) = script.expected_failure() {
        return demand_failure(&script, check, seeds, trace);
    }
    for seed in seeds.clone() {
        let actual = transcribe(&script, seed, trace)?;
        if seed == seeds.start && env::var_os("SCENARIO_REWRITE").is_some() {
            fs::write(path, &actual)?;
            expected = actual;
        } else if actual != expected {
            let diff = TextDiff::from_lines(&expected, &actual).unified_diff().to_string();
            return Err(format!("seed {seed} gives another transcript:\n{diff}").into());
        }
    }
    Ok(())
}

/// An open bug must still show, so that its mark goes with its fix. The mark excuses no other check.
fn demand_failure(script: &Script, check: &str, seeds: Range<u64>, trace: Trace) -> Result<(), Failed> {
    let failures: Vec<_> = seeds.filter_map(|seed| Some((seed, script.run(seed, trace).failure?))).collect();
    for (seed, (command, failure)) in &failures {
        let what = format!("seed {seed} fails at `{command}`: {failure}");
        if format!("{:?}", failure.check) != check {
            return Err(what.into());
        }
        println!("as expected, {what}");
    }
    if failures.is_empty() {
        Err("every seed passes; remove the `expect-failure` line".into())
    } else {
        Ok(())
    }
}

/// The file as this seed would have it. A rewrite can accept neither a failure nor a bug that gets through.
fn transcribe(script: &Script, seed: u64, trace: Trace) -> Result<String, Failed> {
    let sound = script.run(seed, trace);
    if let Some((command, failure)) = &sound.failure {
        return Err(format!("seed {seed} fails at `{command}`: {failure}").into());
    }
    let mut reverted = Vec::new();
    for name in script.reverts() {
        let bug: Bug = name.parse().map_err(|_| format!("{name} is not in types::planted::Bug"))?;
        plant(Some(bug));
        let run = script.run(seed, trace);
        plant(None);
        match &run.failure {
            None => return Err(format!("seed {seed} passes even with {name} planted").into()),
            Some((_, failure)) if trace > Trace::Off => println!("WITH {name}: {failure}"),
            Some(_) => {}
        }
        reverted.push(run);
    }
    Ok(script.render(&sound, &reverted))
}
