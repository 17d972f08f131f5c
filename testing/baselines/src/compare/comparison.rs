//! One rate on a fresh system with a fresh seed, with every answer checked.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use check::{HistoryFile, Record};
use clap::ValueEnum;
use load::traffic::Mix;
use load::{Accounts, Generated, Latency, Plan, Source, Stage};
use tempfile::{NamedTempFile, TempDir};

use super::system::{Cost, System};
use super::{Args, Peer, csv};

const WARMING: Duration = Duration::from_secs(2);
const TARGET_MS: f64 = 10.0;
/// A history on the disk would slow down the peer's syncs.
const MEMORY_FOLDER: &str = "/dev/shm";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// SIGKILL, a third of the way in.
    Kill,
}

/// One system's row in the table.
#[derive(Clone, Copy)]
pub struct Comparison<'a> {
    pub args: &'a Args,
    pub peer: Peer,
    pub is_stopped: &'a Arc<AtomicBool>,
}

#[derive(Debug)]
pub struct Finding {
    pub rate: u32,
    pub answered_per_s: f64,
    pub p50_ms: f64,
    /// The worst of any ten seconds.
    pub p99_ms: f64,
    pub longest_ms: f64,
    /// The load tool's own part of `p99_ms`.
    pub late_ms: f64,
    pub cost: Cost,
}

impl Finding {
    pub fn holds(&self) -> bool {
        self.p99_ms <= TARGET_MS
    }

    pub fn is_saturated(&self) -> bool {
        self.answered_per_s < 0.9 * f64::from(self.rate)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate, answered_per_s, cost, .. } = self;
        let [p50, p99, longest, late] =
            [self.p50_ms, self.p99_ms, self.longest_ms, self.late_ms].map(Latency);
        write!(f, "{rate}/s: answered {answered_per_s:.0}/s, p50 {p50}, p99 {p99} (sent late {late}), ")?;
        write!(f, "longest {longest}, {cost}, {:.0} B to disk for each", cost.written_per_s / answered_per_s)
    }
}

impl Comparison<'_> {
    pub fn name(&self) -> String {
        match self.peer {
            Peer::Clockwork => format!("clockwork {}x{}", self.args.replicas, self.args.shards),
            peer => peer.to_possible_value().expect("none is hidden").get_name().into(),
        }
    }

    pub fn run(&self, rate: u32, fault: Fault) -> anyhow::Result<Finding> {
        let folder = TempDir::with_prefix_in("clockwork-peers-", &self.args.dir)?;
        let history = NamedTempFile::with_prefix_in("clockwork-peers-", MEMORY_FOLDER)?;
        let mut system = System::start(self.peer, self.args, folder.path(), Arc::clone(self.is_stopped))?;
        let measured = self.measure(&mut system, rate, fault, &history);
        let finding = measured
            .map_err(|error| anyhow!("{} at {rate}/s: {error:#}\n{}", self.name(), system.last_words()))?;
        let terms = system.elections().map(|count| format!(", {count} elected")).unwrap_or_default();
        drop(system);

        let records = HistoryFile::open(history.path())?;
        let report = check::check(records.records(), &self.accounts().terms())?;
        ensure!(report.is_clean(), "{} broke a promise at {rate}/s:\n{report}", self.name());
        let killed = if fault == Fault::Kill { ", one killed" } else { "" };
        eprintln!("{} {finding}{killed}{terms}, {} answers checked", self.name(), report.decided);
        if let (Some(path), Fault::None) = (&self.args.csv, fault) {
            csv::append(path, &self.name(), &finding)?;
        }
        Ok(finding)
    }

    fn accounts(&self) -> Accounts {
        let count = self.args.accounts.unwrap_or(if self.peer.is_database() { 250_000 } else { 10_000_000 });
        Accounts { count, opening_balance: 1_000_000, limit: 0, profile_bytes: 0 }
    }

    fn measure(
        &self,
        system: &mut System,
        rate: u32,
        fault: Fault,
        history: &NamedTempFile,
    ) -> anyhow::Result<Finding> {
        let length = Duration::from_secs(self.args.seconds);
        let requests = u64::from(rate) * (WARMING + length).as_secs();
        let plan = Plan {
            history: Some(history.path().into()),
            history_reserve: requests * size_of::<Record>() as u64,
            ..Plan::new(self.accounts(), self.args.gateways)
        };
        let traffic = Generated::new(rate.into(), WARMING + length, rand::random());
        let source = Source::Generated(Generated { mix: Mix::Authorize, ..traffic });
        system.harness.start_load_with(plan, source)?;
        system.wait_until(|harness| harness.has_load_reached(Stage::Loading))?;

        let began = Instant::now();
        system.wait_until(|_| began.elapsed() >= WARMING)?;
        let before = system.usage()?;
        if fault == Fault::Kill {
            system.wait_until(|_| began.elapsed() >= WARMING + length / 3)?;
            system.kill_one()?;
        }
        system.wait_until(|_| began.elapsed() >= WARMING + length)?;
        let cost = system.usage()?.since(&before);
        system.wait_until(|harness| !harness.is_loading())?;

        let report = system.harness.finish_load()?;
        ensure!(report.failures.is_empty(), report.failures.join("; "));
        let span = report.summary.timeline.span(WARMING..WARMING + length);
        Ok(Finding {
            rate,
            answered_per_s: span.figures.answered_per_s,
            p50_ms: span.figures.p50_ms,
            p99_ms: span.worst_10s_p99_ms,
            longest_ms: span.figures.max_ms,
            late_ms: span.late_p99_ms,
            cost,
        })
    }
}
