//! `cargo xtask test`.

use std::fs::File;
use std::process::Command;
use std::time::Instant;
use std::{env, thread};

use crate::tally::{NO_TEST_MATCHED, Tally};
use crate::tools::Tools;
use crate::{cargo, finish, joined, regressions, root};

/// The package whose tests start real processes.
const BINARY: &str = "clockwork";

/// Every other package with Rust tests. They are built apart, or the simulator's planted bugs would get into the binary.
const LIBRARIES: &[&str] = &["--workspace", "--exclude", BINARY, "--exclude", "clockwork-python"];

/// Its tests need no tool, and no verdict of theirs depends on time.
const SIMULATOR: &str = "package(=clockwork-sim)";

const CORES_FOR_TWO_SUITES: usize = 16;

/// Nextest cannot run doc tests, so they share one timeout, which includes their compilation.
const DOC_TESTS_TIMEOUT: &str = "20m";

#[derive(clap::Args)]
pub struct Args {
    /// Run only the tests whose names contain this.
    filter: Option<String>,
    /// Run only the deterministic crates and the simulator's scenarios, which need no network and no cluster.
    #[arg(long)]
    fast: bool,
}

/// The last line of output is the tally, whatever happens.
pub fn run(args: &Args) -> Tally {
    let mut tally = Tally::default();
    let outcome = if args.fast { run_fast(args, &mut tally) } else { run_all(args, &mut tally) };
    if let Err(error) = outcome {
        tally.add_error(&error);
    }
    println!("{tally}");
    tally
}

fn run_fast(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    tally.run(nextest(args)?.args(LIBRARIES).args(["--profile", "fast"]))
}

/// Compilers and simulations take every core, so they share the first stage, and all have ended before the first cluster starts.
fn run_all(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    let start = Instant::now();
    let ended = |stage| println!("After {} s: {stage}", start.elapsed().as_secs());
    let tools = thread::scope(|scope| {
        let tools = scope.spawn(|| Tools::obtain().inspect(|_| ended("the tools are ready")));
        let mut simulator = built_simulator(args)?;
        ended("the libraries are built");
        side_by_side(
            tally,
            |tally| tally.run(&mut simulator).inspect(|()| ended("the simulator is tested")),
            |_| {
                finish(nextest(args)?.args(["--package", BINARY, "--no-run"]))
                    .inspect(|()| ended("the binary is built"))
            },
        )?;
        joined(tools)
    })?;
    let test_rust =
        |packages: &[&str], tally: &mut Tally| tally.run(tools.surround(nextest(args)?)?.args(packages));
    let others = format!("not {SIMULATOR}");
    let others = [LIBRARIES, &["--filterset", &others]].concat();
    side_by_side(tally, |tally| test_rust(&others, tally), |tally| test_docs(args, tally))?;
    ended("the other libraries are tested");
    side_by_side(
        tally,
        |tally| test_rust(&["--package", BINARY], tally),
        |tally| test_end_to_end(&tools, args.filter.as_deref(), tally),
    )?;
    ended("the clusters are tested");
    // Several of these put a cluster under heavy load, so nothing runs beside them.
    regressions::test(&tools, args.filter.as_deref(), tally)
        .inspect(|()| ended("the regression scripts have run"))
}

/// Builds the tests of all libraries. The command that it returns runs the simulator's without building, which would wait for
/// any other build, and yields to the compilers.
fn built_simulator(args: &Args) -> anyhow::Result<Command> {
    let built = env::current_exe()?.with_file_name("library-tests.json");
    let mut list = nextest_program()?;
    list.args(["list", "--list-type=binaries-only", "--message-format=json"]).args(LIBRARIES);
    finish(list.stdout(File::create(&built)?))?;
    let (run, mut nice) = (nextest(args)?, Command::new("nice"));
    nice.current_dir(root()).arg(run.get_program()).args(run.get_args());
    nice.args(["--filterset", SIMULATOR, "--binaries-metadata"]).arg(built);
    Ok(nice)
}

/// Runs two suites at once, or in turn on a small machine.
fn side_by_side(
    tally: &mut Tally,
    first: impl FnOnce(&mut Tally) -> anyhow::Result<()>,
    second: impl FnOnce(&mut Tally) -> anyhow::Result<()> + Send,
) -> anyhow::Result<()> {
    if thread::available_parallelism()?.get() < CORES_FOR_TWO_SUITES {
        return first(tally).and_then(|()| second(tally));
    }
    let mut apart = Tally::default();
    let outcome = thread::scope(|scope| {
        let second = scope.spawn(|| second(&mut apart));
        first(tally).and(joined(second))
    });
    *tally += apart;
    outcome
}

fn test_docs(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    let mut doc_tests = Command::new("timeout");
    doc_tests.arg(DOC_TESTS_TIMEOUT).arg(cargo().get_program()).current_dir(root());
    tally.run(
        doc_tests.args(["test", "--doc", "--no-fail-fast", "--quiet"]).args(LIBRARIES).args(&args.filter),
    )
}

/// Runs each test in a process of its own, with the timeouts in `.config/nextest.toml`.
fn nextest(args: &Args) -> anyhow::Result<Command> {
    let mut command = nextest_program()?;
    command.arg("run").args(&args.filter).args(args.filter.is_some().then_some("--no-tests=pass"));
    Ok(command)
}

/// A machine that lacks nextest gets it built under `target`.
fn nextest_program() -> anyhow::Result<Command> {
    let own = root().join("target/nextest-install");
    let is_there = |command: &mut Command| {
        command.args(["nextest", "show-config", "version"]).output().is_ok_and(|it| it.status.success())
    };
    let mut command = cargo();
    if !is_there(&mut cargo()) {
        let program = own.join("bin/cargo-nextest");
        if !program.exists() {
            finish(cargo().args(["install", "cargo-nextest", "--locked", "--debug", "--root"]).arg(&own))?;
        }
        command = Command::new(program);
    }
    command.current_dir(root()).arg("nextest");
    Ok(command)
}

/// Drives the edge with curl, schemathesis and pyiso8583, the cluster with the Python package, and the nodes'
/// metrics with promtool and Chromium. The binary's own tests have just built it.
fn test_end_to_end(tools: &Tools, filter: Option<&str>, tally: &mut Tally) -> anyhow::Result<()> {
    let mut pytest = tools.python()?;
    // A filter may be a Rust path, which is no expression to pytest.
    let keyword = filter.unwrap_or_default().replace("::", " and ");
    pytest
        .args(["-m", "pytest", "-k", keyword.trim_end_matches(" and ")])
        .current_dir(root().join("testing/end_to_end"));
    pytest.env("CLOCKWORK_BINARY", env::current_exe()?.with_file_name(BINARY));
    tally.run_excusing(pytest.env("PYTHONDONTWRITEBYTECODE", "1"), filter.map(|_| NO_TEST_MATCHED))
}
