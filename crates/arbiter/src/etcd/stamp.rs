//! What tells one doubt in etcd from every other (Rule 21).
//!
//! A vouch names its doubt, so that it cannot end a later one. The term and the value would not do as that name: folders that go
//! back repeat both, and a node that was frozen in the first doubt would end the second with what it had heard then. So the first
//! caller to find a doubt writes a stamp, with a random number in it. Like a value, a stamp lasts only for its term and its runs.

use std::fmt;

use super::run::Run;

/// For how long something that is written will count. It displays as the end of a line.
#[derive(Clone, Debug, Default)]
pub(super) struct Stamp {
    pub term: u64,
    pub runs: Vec<Run>,
}

impl Stamp {
    pub fn is_of_term(line: &[u8], term: u64) -> bool {
        line.ends_with(format!(" term {term}").as_bytes())
    }

    pub fn runs_in(line: &[u8]) -> Vec<Run> {
        let line = String::from_utf8_lossy(line);
        line.split(" run ").skip(1).filter_map(|it| Run::parse(it.split(' ').next()?)).collect()
    }

    /// The same with the runs of `line` too. Callers that hear different members would otherwise undo each other's writes.
    pub fn and_runs_in(mut self, line: &[u8]) -> Self {
        const MOST_RUNS: usize = 16;
        let earlier: Vec<_> = Self::runs_in(line).into_iter().filter(|it| !self.runs.contains(it)).collect();
        self.runs.extend(earlier.into_iter().take(MOST_RUNS.saturating_sub(self.runs.len())));
        self
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.runs.iter().try_for_each(|run| write!(f, " run {run}"))?;
        write!(f, " term {}", self.term)
    }
}
