//! What a benchmark found, for programs and for people.

use std::fmt;
use std::time::Duration;

use load::{Audited, Figures, Latency, Span, TICK};
use serde::Serialize;

use crate::bench::archiver::{Archived, Look};
use crate::bench::history::History;
use crate::bench::measurement::Run;
use crate::bench::sample::Sample;
use crate::bench::scenario::Finding;
use crate::bench::setup::{Setup, Step};
use crate::bench::units::{Count, Seconds};
use crate::bench::usage::Usage;

/// The latency that 99% of requests must keep for a rate to count as held.
pub(crate) const P99_LIMIT_MS: f64 = 10.0;
const WINDOW: Duration = Duration::from_secs(10);

/// What a benchmark found. It shows as the summary, and serializes to everything.
#[derive(Debug, Serialize)]
pub struct Report {
    setup: Setup,
    opening_s: f64,
    load_threads: usize,
    /// The latencies before the first step is measured.
    warming: Option<Figures>,
    steps: Vec<Measured>,
    /// The highest rate at which every ten seconds kept [`P99_LIMIT_MS`].
    highest_held: Option<u32>,
    finding: Finding,
    /// The share of accounts whose every answer was checked.
    checked_share: f64,
    checked_hottest: bool,
    check: check::Report,
    audit: Option<Audited>,
    profiles_verified: u64,
    /// What the load found wrong.
    failures: Vec<String>,
    /// When the load began, in nanoseconds since 1970, for lining the ticks up with the nodes' logs.
    started_ns: u64,
    /// Every 100 ms from the start of the load, warming included.
    ticks: Vec<Figures>,
    levels: Vec<Level>,
}

#[derive(Debug, Serialize)]
struct Measured {
    rate: u32,
    from_s: f64,
    to_s: f64,
    #[serde(flatten)]
    span: Span,
    /// Each whole ten seconds, in turn.
    windows: Vec<Figures>,
    usage: Usage,
    archiver: Option<Archived>,
}

/// The memory and the disk of all nodes, at a time from the start of the load.
#[derive(Debug, Serialize)]
struct Level {
    at_s: f64,
    memory_bytes: u64,
    disk_bytes: u64,
}

impl Report {
    pub(crate) fn new(
        setup: &Setup,
        run: Run,
        finding: Finding,
        looks: &[Look],
        history: &History,
    ) -> anyhow::Result<Self> {
        let figures = |times| run.span(run.instants(&times)).figures;
        let warm = setup.steps[0].measured.start;
        let measure = |Step { rate, mut measured }| {
            if let Finding::Returned { measured_until, .. } | Finding::Changed { measured_until, .. } =
                finding
            {
                measured.end =
                    Duration::max(measured.end, TICK * measured_until.div_duration_f64(TICK) as u32);
            }
            let (from_s, to_s, span) =
                (measured.start.as_secs_f64(), measured.end.as_secs_f64(), run.instants(&measured));
            let ends =
                (1..).map(|count| measured.start + WINDOW * count).take_while(|&end| end <= measured.end);
            let windows = ends.map(|end| figures(end - WINDOW..end)).collect();
            let (usage, archiver) = (run.usage(span.clone()), Archived::of(looks, span.clone()));
            Measured { rate, from_s, to_s, span: run.span(span), windows, usage, archiver }
        };
        let steps: Vec<_> = setup.steps.iter().cloned().map(measure).collect();
        let held = steps.iter().filter(|step| step.was_held());
        let level = |sample: &Sample| Level {
            at_s: (sample.at - run.origin).as_secs_f64(),
            memory_bytes: sample.memory_bytes(),
            disk_bytes: sample.disk_bytes,
        };
        Ok(Self {
            setup: setup.clone(),
            opening_s: run.opening.as_secs_f64(),
            load_threads: run.load.threads,
            highest_held: held.map(|step| step.rate).max(),
            warming: (!warm.is_zero()).then(|| figures(Duration::ZERO..warm)),
            steps,
            finding,
            checked_share: history.share,
            checked_hottest: history.records_hottest,
            check: history.check(setup, run.retry_window, run.load.packed.as_ref())?,
            levels: run.samples.iter().map(level).collect(),
            audit: run.load.audit,
            profiles_verified: run.load.profiles_verified,
            failures: run.load.failures,
            started_ns: run.load.summary.started_ns,
            ticks: run.load.summary.ticks,
        })
    }

    /// Whether the run went through and every promise was kept. Speed has no part in it.
    pub fn is_sound(&self) -> bool {
        self.failures.is_empty() && self.check.is_clean()
    }

    /// The step whose costs the summary shows.
    fn chief_step(&self) -> &Measured {
        let fastest = self.steps.iter().map(|step| step.rate).max();
        let is_overload = matches!(self.finding, Finding::Overloaded(_));
        let rate = self.highest_held.filter(|_| !is_overload).or(fastest);
        self.steps.iter().find(|step| Some(step.rate) == rate).expect("there is a step")
    }

    fn describe_steps(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let chief = self.chief_step();
        if let [only] = &self.steps[..] {
            only.describe(f)?;
        } else {
            self.steps.iter().try_for_each(|step| step.describe_briefly(f))?;
            if matches!(self.finding, Finding::Nothing) {
                let highest =
                    self.highest_held.map_or("none".into(), |rate| format!("{}/s", Count(rate.into())));
                let shown = Count(chief.rate.into());
                writeln!(
                    f,
                    "highest   rate that held p99 {P99_LIMIT_MS} ms: {highest}. The costs are of {shown}/s"
                )?;
            }
        }
        chief.usage.describe(f, chief.span.figures.answered_per_s)?;
        chief.archiver.map_or(Ok(()), |archiver| write!(f, "{archiver}"))
    }

    fn describe_check(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_sound() { "clean" } else { "FAILED" };
        write!(f, "check     {verdict}: {} answers, ", Count(self.check.records as f64))?;
        if self.checked_share < 1.0 {
            let hottest = if self.checked_hottest { " and the hottest" } else { "" };
            write!(f, "of {:.1}% of the accounts{hottest}", 100.0 * self.checked_share)?;
        } else {
            write!(f, "every one")?;
        }
        if let Some(Audited { accounts, wrong, in_doubt, .. }) = self.audit {
            write!(f, "; {} balances audited, {wrong} wrong, {in_doubt} in doubt", Count(accounts as f64))?;
        }
        if self.profiles_verified > 0 {
            write!(f, "; {} profiles", Count(self.profiles_verified as f64))?;
        }
        Ok(())
    }
}

impl Measured {
    /// A load that was cut short has good latencies in the part that it never sent.
    fn was_held(&self) -> bool {
        self.span.worst_10s_p99_ms <= P99_LIMIT_MS
            && self.span.figures.offered_per_s >= 0.9 * f64::from(self.rate)
    }

    fn describe(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Span { figures, worst_10s_p99_ms, late_p99_ms, late_max_ms } = self.span;
        let Figures { refused, unknown, .. } = figures;
        let [offered, decided] = [figures.offered_per_s, figures.answered_per_s].map(Count);
        write!(
            f,
            "rate      {offered}/s offered, {decided}/s decided, {refused} refused, {unknown} unknown; "
        )?;
        writeln!(f, "sent late p99 {}, max {}", Latency(late_p99_ms), Latency(late_max_ms))?;
        let [p50, p99, p999, max, worst] =
            [figures.p50_ms, figures.p99_ms, figures.p999_ms, figures.max_ms, worst_10s_p99_ms].map(Latency);
        writeln!(f, "latency   p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}; worst p99 over 10 s {worst}")
    }

    fn describe_briefly(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Span { figures, worst_10s_p99_ms, late_p99_ms, .. } = self.span;
        let [p50, p99, worst, late] =
            [figures.p50_ms, figures.p99_ms, worst_10s_p99_ms, late_p99_ms].map(Latency);
        let (rate, decided) = (format!("{}/s", Count(self.rate.into())), Count(figures.answered_per_s));
        write!(
            f,
            "{rate:<9} {decided}/s decided, {} refused, {} unknown; ",
            figures.refused, figures.unknown
        )?;
        let cores = self.usage.node_cores.total();
        writeln!(f, "p50 {p50}, p99 {p99}, worst 10 s {worst}; late p99 {late}; {cores:.1} cores")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.check.is_clean() {
            writeln!(f, "{}", self.check)?;
        }
        self.failures.iter().try_for_each(|failure| writeln!(f, "failed    {failure}"))?;
        writeln!(f, "{}; opened in {}", self.setup, Seconds(self.opening_s))?;
        match &self.finding {
            Finding::Idle { usage, .. } => usage.describe(f, 0.0)?,
            Finding::Replayed { .. } => {}
            _ => self.describe_steps(f)?,
        }
        self.finding.fmt(f)?;
        self.describe_check(f)
    }
}
