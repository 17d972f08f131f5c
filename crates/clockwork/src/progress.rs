//! How a command that works through a file shows what it is doing.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::{Duration, Instant};

use admin::bulk::{Line, Observer, Pass};
use indicatif::{ProgressBar, ProgressStyle};

use crate::output::say;

const STEPS: f64 = 10_000.0;
/// Where there is no terminal for a bar, the progress is a line this often.
const BETWEEN_LINES: Duration = Duration::from_secs(5);

/// Wrong lines go to standard output, and the progress to standard error.
pub struct Progress<'a> {
    file: &'a Path,
    bar: ProgressBar,
    last_line: Instant,
}

impl<'a> Progress<'a> {
    pub fn new(file: &'a Path) -> Self {
        let style = ProgressStyle::with_template("{msg:9} {wide_bar} {percent}%, {eta} left");
        let bar = ProgressBar::new(STEPS as u64).with_style(style.expect("the template is valid"));
        Self { file, bar, last_line: Instant::now() }
    }
}

impl Observer for Progress<'_> {
    fn advanced(&mut self, pass: Pass, share: f64) {
        let pass = format!("{pass:?}");
        if self.bar.message() != pass {
            self.bar.reset();
            self.bar.set_message(pass.clone());
        }
        self.bar.set_position((share * STEPS) as u64);
        if !io::stderr().is_terminal() && self.last_line.elapsed() >= BETWEEN_LINES {
            self.last_line = Instant::now();
            tracing::info!("{pass}: {:.0}%, about {} s left", share * 100.0, self.bar.eta().as_secs());
        }
    }

    fn found(&mut self, line: Line, why: &dyn Display) {
        self.bar.suspend(|| say!("{}:{}: {why}", self.file.display(), line.0));
    }

    fn passed_over(&mut self, remarks: &[(Line, String)]) {
        for (line, remark) in remarks {
            tracing::warn!("{}:{}: {remark}", self.file.display(), line.0);
        }
    }
}
