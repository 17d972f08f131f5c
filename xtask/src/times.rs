//! How long each stage and each test took, and whether it passed.
//!
//! A run appends rows to `target/times.tsv`, as `testing/launcher/times.py` does for the tests in Python. The last row for a name
//! counts. The slow tests of one whole run are kept in the repository, so that a fresh clone knows which to start first.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Instant;
use std::{env, fmt};

use anyhow::Context;
use nix::sys::prctl::set_child_subreaper;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::sys::wait::{WaitPidFlag, WaitStatus, wait, waitpid};

use crate::root;

/// Names the file to the runners in Python.
pub const VARIABLE: &str = "CLOCKWORK_TIMES";

/// Stands for a test's name in the row of a whole stage.
pub const WHOLE: &str = "-";

const KEPT: &str = ".config/slow-tests.tsv";
const KEPT_HEADING: &str = "# The tests that start first, with their seconds of wall time and of CPU. `cargo xtask times --keep` writes this file.";
const SLOW_SECONDS: f64 = 15.0;
const SLOWEST_SHOWN: usize = 30;

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub stage: String,
    pub name: String,
    pub has_passed: bool,
    pub wall: f64,
    pub cpu: f64,
}

impl Row {
    /// It stands until another replaces it, so whatever is killed, or never begins, has failed.
    pub fn unfinished(stage: &str, name: &str) -> Self {
        Self { stage: stage.into(), name: name.into(), has_passed: false, wall: 0.0, cpu: 0.0 }
    }

    /// One write, so that the rows of several processes do not mix.
    pub fn record(&self) -> anyhow::Result<()> {
        let mut file = File::options().create(true).append(true).open(path())?;
        Ok(file.write_all(format!("{self}\n").as_bytes())?)
    }

    fn parse(line: &str) -> Option<Self> {
        let [stage, name, verdict, wall, cpu] = line.split('\t').collect::<Vec<_>>()[..] else { return None };
        let (wall, cpu) = (wall.parse().ok()?, cpu.parse().ok()?);
        Some(Self { has_passed: verdict == "passed", wall, cpu, ..Self::unfinished(stage, name) })
    }

    pub fn show(&self) {
        let verdict = if self.has_passed { "" } else { "FAILED " };
        let name = if self.name == WHOLE { "" } else { &self.name };
        println!("{:6.0} s {:6.0} s of CPU  {verdict}{} {name}", self.wall, self.cpu, self.stage);
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.has_passed { "passed" } else { "failed" };
        write!(f, "{}\t{}\t{verdict}\t{:.1}\t{:.1}", self.stage, self.name, self.wall, self.cpu)
    }
}

pub fn path() -> PathBuf {
    root().join("target/times.tsv")
}

/// The rows of this checkout's runs since the last whole one began, with the longest first.
pub fn recorded() -> Vec<Row> {
    longest_first(&fs::read_to_string(path()).unwrap_or_default())
}

/// The slow tests that the repository lists, with the longest first.
pub fn kept() -> Vec<Row> {
    longest_first(&fs::read_to_string(root().join(KEPT)).unwrap_or_default())
}

fn longest_first(text: &str) -> Vec<Row> {
    let last: BTreeMap<_, _> =
        text.lines().filter_map(Row::parse).map(|row| ((row.stage.clone(), row.name.clone()), row)).collect();
    let mut rows = Vec::from_iter(last.into_values());
    rows.sort_by(|first, second| second.wall.total_cmp(&first.wall));
    rows
}

/// One worker runs all the tests of a file in Python, so those are added up.
fn slow_tests(rows: &[Row]) -> Vec<Row> {
    let mut sums = BTreeMap::new();
    for row in rows.iter().filter(|row| row.name != WHOLE) {
        let name = row.name.find(".py::").map_or(&*row.name, |at| &row.name[..at + ".py".len()]);
        let empty = Row { has_passed: true, ..Row::unfinished(&row.stage, name) };
        let sum = sums.entry((&row.stage, name)).or_insert(empty);
        (sum.wall, sum.cpu) = (sum.wall + row.wall, sum.cpu + row.cpu);
    }
    sums.into_values().filter(|row| row.wall >= SLOW_SECONDS).collect()
}

/// `cargo xtask times`.
pub fn run(keep: bool) -> anyhow::Result<()> {
    let rows = recorded();
    rows.iter().filter(|row| row.name != WHOLE).take(SLOWEST_SHOWN).for_each(Row::show);
    rows.iter().filter(|row| row.name == WHOLE).for_each(Row::show);
    if keep {
        let lines: String = slow_tests(&rows).iter().map(|row| format!("{row}\n")).collect();
        fs::write(root().join(KEPT), format!("{KEPT_HEADING}\n{lines}"))?;
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct Timed {
    stage: String,
    /// Nextest is running a test, and names it in the environment.
    #[arg(long)]
    test: bool,
    /// This exit code counts as success.
    #[arg(long)]
    excused: Option<u8>,
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    command: Vec<OsString>,
}

impl Timed {
    /// Runs the command, and records it.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]);
        let name = match (self.test, env::var("NEXTEST_BINARY_ID"), env::var("NEXTEST_TEST_NAME")) {
            (false, ..) => WHOLE.into(),
            (true, Ok(binary), Ok(test)) => format!("{binary} {test}"),
            // Nextest only wants the list of tests.
            (true, ..) => return Err(command.exec().into()),
        };
        let (row, start) = (Row::unfinished(&self.stage, &name), Instant::now());
        row.record()?;
        let code = exit_code_of(&mut command)?;
        let code = if Some(code) == self.excused { 0 } else { code };
        let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
        let cpu = (usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1000.0;
        Row { has_passed: code == 0, wall: start.elapsed().as_secs_f64(), cpu, ..row }.record()?;
        Ok(code.into())
    }
}

/// This process adopts the orphans, such as the nodes of a killed `clockwork dev`, so that their time counts too.
fn exit_code_of(command: &mut Command) -> anyhow::Result<u8> {
    set_child_subreaper(true)?;
    let child = command.spawn().with_context(|| format!("cannot start {command:?}"))?.id() as i32;
    let code = loop {
        match wait()? {
            WaitStatus::Exited(pid, code) if pid.as_raw() == child => break code as u8,
            WaitStatus::Signaled(pid, signal, _) if pid.as_raw() == child => {
                eprintln!("{command:?} ended by {signal:?}");
                break 128 + signal as u8;
            }
            _ => {}
        }
    };
    while waitpid(None, Some(WaitPidFlag::WNOHANG)).is_ok_and(|it| it != WaitStatus::StillAlive) {}
    Ok(code)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_row_of_a_test_counts_and_one_that_never_ended_has_failed() {
        let text = "a\tends\tfailed\t0\t0\na\thangs\tfailed\t0\t0\na\tends\tpassed\t2.5\t1\n";
        let ends = Row { has_passed: true, wall: 2.5, cpu: 1.0, ..Row::unfinished("a", "ends") };
        assert_eq!(longest_first(text), [ends, Row::unfinished("a", "hangs")]);
    }

    #[test]
    fn a_file_of_quick_tests_in_python_is_kept_as_slow() {
        let text = "a\t-\tpassed\t99\t9\na\tx::y\tpassed\t9\t1\nb\tf.py::x\tpassed\t9\t1\nb\tf.py::y\tpassed\t8\t2\n";
        let kept = slow_tests(&longest_first(text));
        assert_eq!(Vec::from_iter(kept.iter().map(Row::to_string)), ["b\tf.py\tpassed\t17.0\t3.0"]);
    }
}
