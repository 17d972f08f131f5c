//! `cargo xtask test`.

use std::env;
use std::process::Command;

use crate::python::Python;
use crate::tally::Tally;
use crate::{cargo, debian, finish, previous_release, regressions, root, seaweedfs};

/// The package whose tests start real processes.
const BINARY: &str = "clockwork";

/// Every other package with Rust tests. They are built apart, or the simulator's planted bugs would get into the binary.
const LIBRARIES: &[&str] = &["--workspace", "--exclude", BINARY, "--exclude", "clockwork-python"];

/// Names the S3 server for the tests of backups. It comes with the Python packages.
const RCLONE_VARIABLE: &str = "CLOCKWORK_RCLONE";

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

fn run_all(args: &Args, tally: &mut Tally) -> anyhow::Result<()> {
    let programs = [debian::SYSTEMD_ANALYZE.obtain()?];
    let previous = previous_release::obtain()?.map(|program| (previous_release::VARIABLE, program));
    let python = Python::obtain()?;
    for packages in [LIBRARIES, &["--package", BINARY]] {
        let mut command = python.surround(nextest(args)?)?;
        command.envs(previous.clone());
        tally.run(
            command.args(packages).env(RCLONE_VARIABLE, python.program("rclone")).envs(programs.clone()),
        )?;
    }
    let mut doc_tests = Command::new("timeout");
    doc_tests.arg(DOC_TESTS_TIMEOUT).arg(cargo().get_program()).current_dir(root());
    tally.run(
        doc_tests.args(["test", "--doc", "--no-fail-fast", "--quiet"]).args(LIBRARIES).args(&args.filter),
    )?;
    test_end_to_end(&python, args.filter.as_deref(), tally)?;
    regressions::show_open_bugs(args.filter.as_deref(), tally)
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
fn test_end_to_end(python: &Python, filter: Option<&str>, tally: &mut Tally) -> anyhow::Result<()> {
    const NO_TEST_MATCHED: i32 = 5;
    python.install_package()?;
    let mut pytest = python.command()?;
    // A filter may be a Rust path, which is no expression to pytest.
    let keyword = filter.unwrap_or_default().replace("::", " and ");
    pytest
        .args(["-m", "pytest", "-k", keyword.trim_end_matches(" and ")])
        .current_dir(root().join("testing/end_to_end"));
    pytest.env("CLOCKWORK_BINARY", env::current_exe()?.with_file_name(BINARY));
    pytest.envs([debian::PROMTOOL.obtain()?, debian::CHROMIUM.obtain()?]);
    pytest.envs(seaweedfs::obtain()?);
    tally.run_excusing(pytest.env("PYTHONDONTWRITEBYTECODE", "1"), filter.map(|_| NO_TEST_MATCHED))
}
