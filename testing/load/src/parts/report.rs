//! What one part found, and how the parts' reports make one.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::history::Exchange;
use crate::part::Part;
use crate::report::Report;
use crate::statistics::{Figures, Measurements};

const MAGIC: &[u8] = b"clockwork part report 1\n";

/// A hash of a set of balances. That of a union is the sum of its pieces'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fingerprint(u64);

impl Fingerprint {
    pub fn note(&mut self, read: &Exchange) {
        self.add(Self(xxh3_64_with_seed(&read.balance.to_le_bytes(), read.arrival.account.0)));
    }

    fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    /// `None` unless every piece is there.
    fn of_all(pieces: impl Iterator<Item = Option<Self>>) -> Option<String> {
        let mut sum = Self::default();
        for piece in pieces {
            sum.add(piece?);
        }
        Some(format!("{:016x}", sum.0))
    }
}

/// One part's own report: its histograms for every second, and what it found in its buckets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartReport {
    pub(super) part: Part,
    pub(super) seed: Option<u64>,
    pub(super) gateways: u32,
    pub(super) threads: usize,
    pub(super) opened: u64,
    pub(super) steps: Vec<Duration>,
    pub(super) stopped_early: bool,
    pub(super) measurements: Measurements,
    pub(super) unsettled: u64,
    pub(super) clock_error: Duration,
    pub(super) history_share: Option<f64>,
    pub(super) first_balances: Option<Fingerprint>,
    pub(super) final_balances: Option<Fingerprint>,
    pub(super) profiles_verified: u64,
    pub(super) recorded: u64,
    pub(super) checked: Option<check::Report>,
    pub(super) failures: Vec<String>,
}

/// One part's line in a merged report. A machine that cannot keep up shows in its lateness.
#[derive(Clone, Debug, Serialize)]
pub struct PartFigures {
    /// Its index.
    pub part: u32,
    /// Over the whole run.
    #[serde(flatten)]
    pub figures: Figures,
    /// The worst `p99_ms` of any ten consecutive seconds.
    pub worst_10s_p99_ms: f64,
    /// Its own lateness, at the 99th percentile.
    pub late_p99_ms: f64,
    /// The same, at worst.
    pub late_max_ms: f64,
    /// How far its clock may have been from part 0's.
    pub clock_error_ms: f64,
}

/// The verdict on the histories of all parts.
#[derive(Clone, Debug, Serialize)]
pub struct Checked {
    /// Whether every promise was kept.
    pub ok: bool,
    /// The checker's counts and breaches.
    #[serde(flatten)]
    pub report: check::Report,
    /// A hash of the balances before the load, unless it opened every account itself.
    pub first_balances: Option<String>,
    /// The same after the load. The next run begins with it, unless something was lost in between.
    pub final_balances: Option<String>,
}

impl PartReport {
    /// Reads what `clockwork load --report` wrote.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let report = bytes.strip_prefix(MAGIC).and_then(|bytes| postcard::from_bytes(bytes).ok());
        report
            .with_context(|| format!("{} is not a file that `clockwork load --report` wrote", path.display()))
    }

    pub(super) fn write(&self, path: &Path) -> anyhow::Result<()> {
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    /// The report of the whole load. A part that is missing is among its failures.
    pub fn merge(mut parts: Vec<Self>) -> anyhow::Result<Report> {
        parts.sort_by_key(|report| report.part.index());
        let first = parts.first().context("there is no report to merge")?;
        let run = |report: &Self| (report.part.count(), report.measurements.started_ns());
        ensure!(parts.iter().all(|report| run(report) == run(first)), "the reports are from different runs");
        ensure!(
            parts.windows(2).all(|pair| pair[0].part != pair[1].part),
            "one part's report is given twice"
        );
        let mut merged = Self::sum(&parts);
        let is_missing = |index: &u32| parts.iter().all(|report| report.part.index() != *index);
        let missing: Vec<_> = (0..first.part.count()).filter(is_missing).collect();
        if missing.is_empty() {
            merged.check = Self::verdict(&parts, &mut merged.failures);
        } else {
            merged.failures.push(format!("these parts have no report, and are in no figure: {missing:?}"));
        }
        Ok(merged)
    }

    /// The figures and failures of some parts of one run.
    pub(super) fn sum(parts: &[Self]) -> Report {
        let (first, stopped_early) = (&parts[0], parts.iter().any(|report| report.stopped_early));
        let mut measurements = first.measurements.clone();
        parts[1..].iter().for_each(|report| measurements.merge(&report.measurements));
        let mut failures: Vec<_> = parts.iter().flat_map(|report| report.failures.clone()).collect();
        // What fails in a round is told by every part.
        failures.sort();
        failures.dedup();
        let total = |count: fn(&Self) -> u64| parts.iter().map(count).sum();
        Report {
            summary: measurements.summary(if stopped_early { &[] } else { &first.steps }),
            seed: first.seed,
            gateways: parts.iter().map(|report| report.gateways).sum(),
            threads: parts.iter().map(|report| report.threads).sum(),
            opened: total(|report| report.opened),
            stopped_early,
            unsettled: total(|report| report.unsettled),
            history_share: first.history_share,
            profiles_verified: total(|report| report.profiles_verified),
            parts: parts.iter().map(Self::figures).collect(),
            failures,
            ..Report::default()
        }
    }

    fn verdict(parts: &[Self], failures: &mut Vec<String>) -> Option<Checked> {
        let report = (parts.iter())
            .try_fold(check::Report::default(), |sum, report| Some(sum.merge(report.checked.clone()?)))?;
        let recorded: u64 = parts.iter().map(|report| report.recorded).sum();
        if report.records != recorded {
            failures.push(format!("{recorded} records were written, but {} were checked", report.records));
        }
        failures.extend(
            report.broken.iter().map(|(promise, count)| format!("broken ({count} found): {promise}")),
        );
        Some(Checked {
            ok: report.is_clean() && report.records == recorded,
            report,
            first_balances: Fingerprint::of_all(parts.iter().map(|report| report.first_balances)),
            final_balances: Fingerprint::of_all(parts.iter().map(|report| report.final_balances)),
        })
    }

    fn figures(&self) -> PartFigures {
        let summary = self.measurements.summary(if self.stopped_early { &[] } else { &self.steps });
        PartFigures {
            part: self.part.index(),
            figures: summary.figures,
            worst_10s_p99_ms: summary.worst_10s_p99_ms,
            late_p99_ms: summary.late_p99_ms,
            late_max_ms: summary.late_max_ms,
            clock_error_ms: self.clock_error.as_secs_f64() * 1e3,
        }
    }
}
