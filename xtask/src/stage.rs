//! The stages of `cargo xtask test` and of `.ci/run`: what each waits for, and what it runs.
//!
//! The workspace is compiled once, so the program under test has the features that the simulator asks for, such as the hooks for
//! planted bugs. Nothing in it plants one, and `.ci/production-build` checks that they stay out of production.
//!
//! A cluster keeps a schedule of 1 ms, so none starts before the builds and the simulator have ended. With all suites at once,
//! syncs took seconds. See journal/decisions/quick-ci.md.

use std::fs;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fmt, thread};

use anyhow::Context;
use clap::ValueEnum;

use crate::{cargo, finish, regressions, root, times, tools};

/// The clients for Python and Java have no Rust tests, and `Tools` builds them as a user would.
const PACKAGES: [&str; 3] = ["--workspace", "--exclude=clockwork-python", "--exclude=clockwork-java"];

/// Nextest cannot run doc tests, so they share one timeout, which includes their compilation.
const DOC_TESTS_TIMEOUT: &str = "20m";

/// Pytest and the runner of the regression scripts end with this code if a filter leaves nothing to run.
const EXCUSE_NO_MATCH: &str = "--excused=5";

const END_TO_END: &str = "testing/end_to_end";

/// With fewer, the stages run in turn.
const CORES_FOR_STAGES_AT_ONCE: usize = 16;

/// Asked once, before any build, as the answer ends in "(deleted)" once cargo has replaced the file.
static OWN_PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| env::current_exe().expect("Linux has /proc"));

/// In the order in which a small machine runs them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Stage {
    /// Compiles the workspace and its tests.
    Build,
    /// Fetches and builds the programs that the tests run beside ours.
    Tools,
    /// The policy for dependencies. This and the next two are checks.
    Dependencies,
    /// Ruff and mypy.
    Lint,
    /// Rustfmt, clippy and the production build.
    Rust,
    /// The simulator and the model.
    Simulator,
    /// The tests of the other libraries.
    Libraries,
    /// Doc tests.
    Docs,
    /// The Rust tests that run the program.
    Program,
    /// The tests in Python, with clients that we did not write.
    EndToEnd,
    /// The regression scripts.
    Regressions,
}

/// Which of a stage's tests run.
pub enum Choice<'a> {
    All,
    Containing(&'a str),
    /// As `times` names them.
    Named(Vec<String>),
}

impl Stage {
    pub fn is_check(self) -> bool {
        matches!(self, Self::Dependencies | Self::Lint | Self::Rust)
    }

    /// It cannot run unless these have passed.
    pub fn needs(self) -> &'static [Self] {
        match self {
            Self::Build | Self::Tools | Self::Dependencies | Self::Rust => &[],
            Self::Lint => &[Self::Tools],
            Self::Simulator | Self::Docs => &[Self::Build],
            Self::Libraries | Self::Program | Self::EndToEnd | Self::Regressions => {
                &[Self::Build, Self::Tools]
            }
        }
    }

    /// Whether it begins only once `other` has ended.
    pub fn follows(self, other: Self) -> bool {
        self.needs().contains(&other)
            || other.phase() < self.phase()
            || (!run_at_once() && (other as u8) < self as u8)
    }

    /// Stages of one phase run side by side. The simulator takes every core, and each later phase as much as one disk can sync.
    fn phase(self) -> u8 {
        match self {
            Self::Build | Self::Tools | Self::Dependencies | Self::Lint | Self::Rust => 0,
            Self::Simulator | Self::Libraries | Self::Docs => 0,
            Self::Program | Self::EndToEnd => 1,
            Self::Regressions => 2,
        }
    }

    /// A command that runs the stage and records its time.
    pub fn command(self, choice: &Choice) -> anyhow::Result<Command> {
        let own = &*OWN_PROGRAM;
        let mut command = Command::new(own);
        command.current_dir(root()).env(times::VARIABLE, times::path()).args(["timed", &self.to_string()]);
        command.args(matches!(choice, Choice::Containing(_)).then_some(EXCUSE_NO_MATCH)).arg("--");
        if self.needs().contains(&Self::Tools) {
            command.args(tools::surrounding());
        }
        let slow = self.slow_tests();
        match self {
            Self::Build => {
                command.args(["sh", "-c", r#"exec "$@" >"$0""#]).arg(binaries()).args(nextest()?);
                command.args(["list", "--list-type=binaries-only", "--message-format=json"]).args(PACKAGES)
            }
            // Nobody debugs an old release.
            Self::Tools => command.arg(own).arg("tools").env("CARGO_PROFILE_DEV_DEBUG", "false"),
            Self::Dependencies => command.arg(own).arg("dependencies"),
            Self::Lint => command.arg(own).arg("lint"),
            Self::Rust => command.args(["nice", ".ci/check-rust"]).envs(few_cores("CARGO_BUILD_JOBS")),
            Self::Simulator => {
                // No verdict of these depends on time, so they yield to everything else.
                command.args(["chrt", "--idle", "0"]);
                self.add_nextest(&mut command, "package(=clockwork-sim)", choice, &slow)?
            }
            Self::Libraries => {
                command.envs(few_cores("NEXTEST_TEST_THREADS"));
                let others = "not package(=clockwork-sim) and not package(=clockwork)";
                self.add_nextest(&mut command, others, choice, &slow)?
            }
            Self::Program => self.add_nextest(&mut command, "package(=clockwork)", choice, &slow)?,
            Self::Docs => {
                command.args(["nice", "timeout", DOC_TESTS_TIMEOUT]).arg(cargo().get_program());
                command.args(["test", "--doc", "--no-fail-fast", "--quiet"]).args(PACKAGES);
                command.args(if let Choice::Containing(word) = choice { Some(word) } else { None })
            }
            Self::EndToEnd => {
                command.current_dir(root().join(END_TO_END)).env("CLOCKWORK_BINARY", program());
                command.args(["python", "-m", "pytest"]).args(pytest_arguments(choice, &slow)?)
            }
            Self::Regressions => {
                command.args(regressions::runner()).arg("--ci");
                match choice {
                    // The runner goes by the order of the words, and every path contains the last.
                    Choice::All => command.args(slow).arg(""),
                    Choice::Containing(word) => command.arg(word),
                    Choice::Named(names) => command.args(names),
                }
            }
        };
        Ok(command)
    }

    /// With the longest first.
    fn slow_tests(self) -> Vec<String> {
        times::kept().into_iter().filter(|row| row.stage == self.to_string()).map(|row| row.name).collect()
    }

    /// Each test runs in a process of its own, with the timeouts and cores in `.config/nextest.toml`. Nothing is built, as that would
    /// wait for any other build.
    fn add_nextest<'a>(
        self,
        command: &'a mut Command,
        packages: &str,
        choice: &Choice,
        slow: &[String],
    ) -> anyhow::Result<&'a mut Command> {
        let order = root().join(format!("target/order-{self}.toml"));
        fs::write(&order, priorities(slow))?;
        let timer = serde_json::json!([&*OWN_PROGRAM, "timed", self.to_string(), "--test", "--"]);
        command
            .args(nextest()?)
            .args(["run", "--filterset", packages, "--binaries-metadata"])
            .arg(binaries());
        command.args(["--config", &format!("target.'cfg(all())'.runner = {timer}")]);
        command.args(["--tool-config-file", &format!("xtask:{}", order.display())]);
        Ok(match choice {
            Choice::All => command,
            Choice::Containing(word) => command.args([word, "--no-tests=pass"]),
            Choice::Named(names) => {
                command.args(["--", "--exact"]).args(names.iter().map(|it| without_binary(it)))
            }
        })
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no stage is hidden").get_name())
    }
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

fn run_at_once() -> bool {
    cores() >= CORES_FOR_STAGES_AT_ONCE
}

/// For a stage that computes without a pause, while the clusters beside it need idle cores.
fn few_cores(variable: &str) -> Option<(&str, String)> {
    run_at_once().then(|| (variable, (cores() / 4).to_string()))
}

/// Where `Build` lists what it has built.
fn binaries() -> PathBuf {
    root().join("target/test-binaries.json")
}

/// The program under test, which cargo puts beside this one.
pub fn program() -> PathBuf {
    OWN_PROGRAM.with_file_name("clockwork")
}

fn without_binary(name: &str) -> &str {
    name.split_once(' ').map_or(name, |(_, test)| test)
}

/// Settings with which nextest starts these tests first, in about this order. Its priorities end at 100.
fn priorities(tests: &[String]) -> String {
    let setting = |(rank, name): (usize, &String)| {
        let (filter, priority) = (format!("test(={})", without_binary(name)), 100 - rank * 100 / tests.len());
        format!("[[profile.default.overrides]]\nfilter = {filter:?}\npriority = {priority}\n")
    };
    tests.iter().enumerate().map(setting).collect()
}

fn pytest_arguments(choice: &Choice, slow: &[String]) -> anyhow::Result<Vec<String>> {
    Ok(match choice {
        Choice::All => {
            let names = fs::read_dir(root().join(END_TO_END))?
                .flatten()
                .map(|it| it.file_name().display().to_string());
            let mut files = Vec::from_iter(names.filter(|it| it.starts_with("test_") && it.ends_with(".py")));
            // A file that is not listed may be new, and so of any length.
            files.sort_by_key(|file| (slow.iter().position(|it| it == file), file.clone()));
            files
        }
        // A filter may be a Rust path, which is no expression to pytest.
        Choice::Containing(word) => {
            vec!["-k".into(), word.replace("::", " and ").trim_end_matches(" and ").into()]
        }
        Choice::Named(names) => names.clone(),
    })
}

/// The words that start nextest. A machine that lacks it gets it built under `target`.
pub fn nextest() -> anyhow::Result<[PathBuf; 2]> {
    let own = root().join("target/nextest-install");
    let usual =
        cargo().args(["nextest", "show-config", "version"]).output().is_ok_and(|it| it.status.success());
    let program = if usual { cargo().get_program().into() } else { own.join("bin/cargo-nextest") };
    if !usual && !program.exists() {
        finish(cargo().args(["install", "cargo-nextest", "--locked", "--debug", "--root"]).arg(&own))
            .context("cannot install nextest")?;
    }
    Ok([program, "nextest".into()])
}
