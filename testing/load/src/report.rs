//! What a run found, for programs and for people.

use std::fmt;

use serde::Serialize;

use crate::audit::Audited;
use crate::parts::{Checked, PartFigures};
use crate::statistics::{Figures, MISSED_MS, Summary};

/// What a run found. It is the JSON object that `clockwork load --json` prints.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Counts and latencies.
    #[serde(flatten)]
    pub summary: Summary,
    /// The seed, if the traffic was generated.
    pub seed: Option<u64>,
    /// How many gateways sent.
    pub gateways: u32,
    /// How many threads they shared.
    pub threads: usize,
    /// How many accounts this run opened.
    pub opened: u64,
    /// Whether the load was ended before its time.
    pub stopped_early: bool,
    /// Unknowns that were still unknown when the tool gave up.
    pub unsettled: u64,
    /// The share of accounts in the history, if one was written.
    pub history_share: Option<f64>,
    /// What [`Plan::packs_hot_account`](crate::Plan) kept out of the history.
    #[serde(skip)]
    pub packed: Option<check::Packed>,
    /// What the audit found, if there was one.
    pub audit: Option<Audited>,
    /// How many profiles were read back and found right.
    pub profiles_verified: u64,
    /// For a load in parts, the figures of each.
    pub parts: Vec<PartFigures>,
    /// For a load in parts with histories, what their check found.
    pub check: Option<Checked>,
    /// Everything that went wrong once the load had started. Any of these fails the command.
    pub failures: Vec<String>,
}

/// A latency in milliseconds, for people to read.
#[derive(Clone, Copy, Debug)]
pub struct Latency(pub f64);

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 >= MISSED_MS { f.write_str("missed") } else { write!(f, "{:.2} ms", self.0) }
    }
}

fn line(figures: &Figures, late_p99_ms: f64, late_max_ms: f64) -> String {
    let Figures { offered_per_s, decided_per_s, p50_ms, p99_ms, max_ms, .. } = *figures;
    let [p50, p99, max, late_p99, late_max] = [p50_ms, p99_ms, max_ms, late_p99_ms, late_max_ms].map(Latency);
    format!(
        "{decided_per_s:.0} of {offered_per_s:.0}/s; p50 {p50}, p99 {p99}, max {max}; sent late p99 {late_p99}, \
         max {late_max}"
    )
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { figures, offered, decided, duration_s, outcomes, .. } = &self.summary;
        write!(f, "offered   {:.0}/s: {offered} in {duration_s:.1} s", figures.offered_per_s)?;
        writeln!(
            f,
            " from {} gateways{}",
            self.gateways,
            if self.stopped_early { ", stopped early" } else { "" }
        )?;
        write!(f, "decided   {:.0}/s: {decided}", figures.decided_per_s)?;
        writeln!(f, ", with {:.0} authorizations approved a second", figures.approved_per_s)?;
        writeln!(f, "missed    {} refused, {} unknown", figures.refused, figures.unknown)?;
        let outcomes: Vec<_> = outcomes.iter().map(|(name, count)| format!("{count} {name}")).collect();
        writeln!(f, "outcomes  {}", outcomes.join(", "))?;
        let [p50, p99, p999, max] =
            [figures.p50_ms, figures.p99_ms, figures.p999_ms, figures.max_ms].map(Latency);
        let worst = Latency(self.summary.worst_10s_p99_ms);
        writeln!(f, "latency   p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}; worst p99 over 10 s {worst}")?;
        let [p99, max] = [self.summary.late_p99_ms, self.summary.late_max_ms].map(Latency);
        writeln!(
            f,
            "sent late p99 {p99}, max {max} (the tool's own part of the latency; threads: {})",
            self.threads
        )?;
        for (step, span) in self.summary.steps.iter().enumerate() {
            writeln!(f, "step {step:<4} {}", line(&span.figures, span.late_p99_ms, span.late_max_ms))?;
        }
        for PartFigures { part, figures, late_p99_ms, late_max_ms, clock_error_ms, .. } in &self.parts {
            let line = line(figures, *late_p99_ms, *late_max_ms);
            writeln!(f, "part {part:<4} {line}; clock within {clock_error_ms:.2} ms")?;
        }
        if let Some(checked) = &self.check {
            writeln!(f, "check     {}", checked.report)?;
        }
        if let Some(Audited { accounts, wrong, in_doubt, .. }) = self.audit {
            writeln!(f, "audit     {accounts} balances compared, {wrong} wrong, {in_doubt} left in doubt")?;
        }
        if self.profiles_verified > 0 {
            writeln!(f, "profiles  {} verified", self.profiles_verified)?;
        }
        if let Some(share) = self.history_share.filter(|&share| share < 1.0) {
            writeln!(f, "history   a share of {share} of the accounts, and the hottest")?;
        }
        self.seed.map_or(Ok(()), |seed| writeln!(f, "seed      {seed}"))
    }
}
