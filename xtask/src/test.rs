//! `cargo xtask test`.

use std::process::Command;
use std::{env, thread};

use crate::tally::Tally;
use crate::tools::Tools;
use crate::{cargo, finish, joined, regressions, root};

/// The package whose tests start real processes.
const BINARY: &str = "clockwork";

/// Every other package with Rust tests. They are built apart, or the simulator's planted bugs would get into the binary.
const LIBRARIES: &[&str] = &["--workspace", "--exclude", BINARY, "--exclude", "clockwork-python"];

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

/// Everything is fetched and built before the first cluster starts, since compilers and simulations take every core.
fn run_all(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    let tools = thread::scope(|scope| {
        let tools = scope.spawn(Tools::obtain);
        for packages in [LIBRARIES, &["--package", BINARY]] {
            finish(nextest(args)?.args(packages).arg("--no-run"))?;
        }
        joined(tools)
    })?;
    let test_rust =
        |packages: &[&str], tally: &mut Tally| tally.run(tools.surround(nextest(args)?)?.args(packages));
    side_by_side(tally, |tally| test_rust(LIBRARIES, tally), |tally| test_docs(args, tally))?;
    side_by_side(
        tally,
        |tally| test_rust(&["--package", BINARY], tally),
        |tally| test_end_to_end(&tools, args.filter.as_deref(), tally),
    )?;
    // Several of these put a cluster under heavy load, so nothing runs beside them.
    regressions::show_open_bugs(&tools, args.filter.as_deref(), tally)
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

/// Runs each test in a process of its own, with the timeouts in `.config/nextest.toml`. A machine that lacks nextest
/// gets it built under `target`.
fn nextest(args: &Args) -> anyhow::Result<Command> {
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
    command.current_dir(root()).args(["nextest", "run"]).args(&args.filter);
    command.args(args.filter.is_some().then_some("--no-tests=pass"));
    Ok(command)
}

/// Drives the edge with curl, schemathesis and pyiso8583, the cluster with the Python package, and the nodes'
/// metrics with promtool and Chromium. The binary's own tests have just built it.
fn test_end_to_end(tools: &Tools, filter: Option<&str>, tally: &mut Tally) -> anyhow::Result<()> {
    const NO_TEST_MATCHED: i32 = 5;
    let mut pytest = tools.python()?;
    // A filter may be a Rust path, which is no expression to pytest.
    let keyword = filter.unwrap_or_default().replace("::", " and ");
    pytest
        .args(["-m", "pytest", "-k", keyword.trim_end_matches(" and ")])
        .current_dir(root().join("testing/end_to_end"));
    pytest.env("CLOCKWORK_BINARY", env::current_exe()?.with_file_name(BINARY));
    tally.run_excusing(pytest.env("PYTHONDONTWRITEBYTECODE", "1"), filter.map(|_| NO_TEST_MATCHED))
}
