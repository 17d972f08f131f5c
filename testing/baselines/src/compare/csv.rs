//! Findings as `testing/harness/scripts/plot` reads them.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;

use super::comparison::Finding;

const HEADER: &str = "system,offered_per_s,decided_per_s,p50_ms,p99_ms,cores,commit";

/// A new file gets a header first. A percentile that falls among requests that were not decided is `inf`.
pub fn append(path: &Path, system: &str, finding: &Finding) -> io::Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    if file.metadata()?.len() == 0 {
        writeln!(file, "{HEADER}")?;
    }
    let Finding { rate, answered_per_s, p50_ms, p99_ms, cost, .. } = finding;
    let [p50_ms, p99_ms] =
        [*p50_ms, *p99_ms].map(|latency| if latency >= load::MISSED_MS { f64::INFINITY } else { latency });
    let (cores, commit) = (cost.cores(), commit().unwrap_or_default());
    writeln!(file, "{system},{rate},{answered_per_s:.0},{p50_ms:.2},{p99_ms:.2},{cores:.1},{commit}")
}

/// A copy of the sources may have none.
fn commit() -> Option<String> {
    let output = Command::new("git").args(["rev-parse", "--short", "HEAD"]).output().ok()?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}
