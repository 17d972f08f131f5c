//! The project's tasks, run as `cargo xtask NAME`.

mod conda;
mod debian;
mod dependencies;
mod fuzz;
mod java;
mod lint;
mod package;
mod previous_release;
mod python;
mod regressions;
mod stage;
mod tally;
mod test;
mod times;
mod tools;

use std::path::Path;
use std::process::{Command, ExitCode};
use std::thread::ScopedJoinHandle;

use anyhow::{Context, ensure};
use clap::Parser;

/// The project's tasks.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Checks the licences and the sources of all dependencies, and that none is banned.
    Dependencies,
    /// Runs the linter and the type checker of Python.
    Lint,
    /// Runs every test, doc tests included. What they need and the machine lacks is fetched from Debian, PyPI and crates.io.
    Test(test::Args),
    /// Shows how long the stages and the slowest tests of the last run took.
    Times {
        /// Write the slow tests to .config/slow-tests.tsv, so that they start first. Use it after a whole run on an idle machine.
        #[arg(long)]
        keep: bool,
    },
    /// Runs a command, and records its time.
    #[command(hide = true)]
    Timed(times::Timed),
    /// Fetches and builds what the tests need. After `. target/tools.env`, nextest, pytest and the regression scripts can be run by hand.
    Tools,
    /// Runs the scripts that stage past and open bugs on real processes. It needs root.
    Regressions(regressions::Args),
    /// Runs the simulator: `--seeds N` for a campaign, `--seed X` for one run and its trace.
    #[command(disable_help_flag = true)]
    Sim {
        /// Passed on to it.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<String>,
    },
    /// Checks every run of the protocol's rules at small bounds, random runs at larger ones, and every order of a purchase's messages.
    ///
    /// `model purchases ...` runs only the last. Any other arguments are for the protocol's model alone.
    #[command(disable_help_flag = true)]
    Model {
        /// Passed on to it.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<String>,
    },
    /// Builds a Debian package and a portable wheel under target/package, installs both outside the checkout, and tries them.
    Package(package::Args),
    /// Builds the release that testing/previous-releases names, and prints the path of its program.
    PreviousRelease,
    /// Writes the samples of this release's version in testing/formats. Never run it for a version that has been released.
    Samples,
    /// Fuzzes every decoder with libFuzzer.
    Fuzz(fuzz::Args),
}

fn main() -> anyhow::Result<ExitCode> {
    match Task::parse() {
        Task::Dependencies => dependencies::run(),
        Task::Lint => lint::run(),
        Task::Test(args) => return Ok(test::run(&args).exit_code()),
        Task::Times { keep } => times::run(keep),
        Task::Timed(timed) => return timed.run(),
        Task::Tools => tools::obtain(),
        Task::Regressions(args) => regressions::run(&args),
        Task::Sim { args } => {
            finish(cargo().args(["run", "--profile", "sim", "--package", "clockwork-sim", "--"]).args(args))
        }
        Task::Model { args } => model(&args),
        Task::Package(args) => package::run(&args),
        Task::PreviousRelease => previous_release::run(),
        Task::Samples => samples(),
        Task::Fuzz(args) => fuzz::run(&args),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn model(args: &[String]) -> anyhow::Result<()> {
    let run = |package, program, args: &[String]| {
        finish(cargo().args(["run", "--release", "--package", package, "--bin", program, "--"]).args(args))
    };
    let purchases = |args| run("clockwork-purchases", "purchase-model", args);
    match args {
        [first, rest @ ..] if first == "purchases" => purchases(rest),
        [] => run("clockwork-sim", "model", args).and_then(|()| purchases(args)),
        _ => run("clockwork-sim", "model", args),
    }
}

/// The tests that check the samples also write them.
fn samples() -> anyhow::Result<()> {
    let write = |test: &[&str]| {
        finish(cargo().env("CLOCKWORK_WRITE_SAMPLES", "1").args(["test", "--package"]).args(test))
    };
    write(&["clockwork-protocol", "--lib", "as_their_version"])?;
    write(&["clockwork", "--test", "command_line", "formats::"])
}

/// The root of the workspace.
fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is a folder of the workspace")
}

/// The cargo that started this program, set to run at the root of the workspace.
fn cargo() -> Command {
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command.current_dir(root());
    command
}

/// What the thread returns.
fn joined<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Runs `command` to its end, and fails if it does.
fn finish(command: &mut Command) -> anyhow::Result<()> {
    let status = command.status().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(status.success(), "{command:?} ended with {status}");
    Ok(())
}
