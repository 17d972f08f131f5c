//! One count of the tests that nextest, rustdoc, pytest and the runner of the regression scripts have run.

use std::fmt;
use std::io::{self, BufRead, BufReader};
use std::ops::AddAssign;
use std::process::{Command, ExitCode, Stdio};

use anyhow::Context;

const LAST_LINES: usize = 150;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    passed: u64,
    failed: u64,
    skipped: u64,
}

impl Tally {
    /// Runs a test runner, passes its output on behind `label`, and adds what it reports. Returns its last lines.
    pub fn run(&mut self, runner: &mut Command, label: &str) -> anyhow::Result<Vec<String>> {
        let (output, input) = io::pipe()?;
        let child = runner.env("NO_COLOR", "1").env("CARGO_TERM_COLOR", "never");
        let child = child.stdout(input.try_clone()?).stderr(input).spawn();
        // The command keeps its ends of the pipe open until it is given others.
        runner.stdout(Stdio::null()).stderr(Stdio::null());
        let mut child = child.with_context(|| format!("cannot start {runner:?}"))?;

        let (failed_before, mut lines) = (self.failed, Vec::new());
        for line in BufReader::new(output).split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned();
            println!("{label}{line}");
            lines.push(format!("{label}{line}"));
            self.add_if_summary(&line);
        }
        let status = child.wait()?;
        if !status.success() && self.failed == failed_before {
            self.add_error(&anyhow::anyhow!("{label}ended with {status}"));
        }
        Ok(lines.split_off(lines.len().saturating_sub(LAST_LINES)))
    }

    /// What kept tests from running, such as a build that failed, counts as one failed test.
    pub fn add_error(&mut self, error: &anyhow::Error) {
        println!("error: {error:#}");
        self.failed += 1;
    }

    pub fn add_skipped(&mut self, count: u64) {
        self.skipped += count;
    }

    pub fn has_passed(&self) -> bool {
        self.failed == 0
    }

    pub fn exit_code(&self) -> ExitCode {
        if self.has_passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }

    /// Every runner sums up in counts such as `3 passed`. The output of a test that nextest shows is indented and
    /// may have a summary of its own, which is why the start of the line matters.
    fn add_if_summary(&mut self, line: &str) {
        let is_nextest = line.trim_start().starts_with("Summary [");
        let is_rustdoc = line.starts_with("test result: ");
        let is_pytest = line.starts_with(|it: char| it.is_ascii_digit()) && line.contains(" in ");
        if !(is_nextest || is_rustdoc || is_pytest) {
            return;
        }
        let words: Vec<_> = line.split([' ', ',', ';']).collect();
        for (count, word) in words.windows(2).filter_map(|pair| Some((pair[0].parse::<u64>().ok()?, pair[1])))
        {
            match word {
                "passed" => self.passed += count,
                "failed" | "timed" | "exec" | "error" | "errors" => self.failed += count,
                "skipped" | "xfailed" | "ignored" | "filtered" | "deselected" => self.skipped += count,
                _ => {}
            }
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.passed += other.passed;
        self.failed += other.failed;
        self.skipped += other.skipped;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} passed, {} failed, {} skipped", self.passed, self.failed, self.skipped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally_of(script: &str) -> String {
        let mut tally = Tally::default();
        tally.run(Command::new("sh").args(["-c", script]), "").unwrap();
        tally.to_string()
    }

    #[test]
    fn the_summaries_of_all_runners_add_up() {
        let script = "
            echo '    test result: FAILED. 0 passed; 1 failed; 0 ignored; 0 measured; 7 filtered out'
            echo '     Summary [  9.1s] 9 tests run: 6 passed (1 slow), 2 failed, 1 timed out, 4 skipped' >&2
            echo 'test result: ok. 10 passed; 0 failed; 1 ignored; 0 measured; 0 filtered out; finished in 1s'
            echo '1 failed, 100 passed, 2 deselected, 1 error in 61.20s (0:01:01)'
            exit 1";
        assert_eq!(tally_of(script), "116 passed, 5 failed, 7 skipped");
    }

    #[test]
    fn a_runner_that_fails_without_a_summary_counts_as_a_failure() {
        assert_eq!(tally_of("echo 'could not compile'; exit 101"), "0 passed, 1 failed, 0 skipped");
    }
}
