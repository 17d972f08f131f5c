//! The phases of a run, one after another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use check::{Class, HistoryFile, Record};
use load::{Accounts, Generated, Plan, Source, Stage};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;
use server::admin::{Line, ProcessReport};
use types::{NodeId, NodeSet};

use super::costs::{Costs, Look};
use super::{Faults, Phase, Report};
use crate::Process;
use crate::rig::Harness;

const ACCOUNTS_FOR_A_SHARD: u32 = 100;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Asking a thousand processes how they are is work for them too.
const BETWEEN_SURVEYS: Duration = Duration::from_millis(500);

pub(super) struct Course<'a> {
    harness: &'a mut Harness,
    lines: BTreeMap<NodeId, Line>,
    /// Of each phase, at least.
    length: Duration,
    /// With their Unix times.
    phases: Vec<(&'static str, Range<Duration>)>,
}

impl<'a> Course<'a> {
    pub fn new(harness: &'a mut Harness, length: Duration) -> Result<Self> {
        let line = |process| Ok((process, Line::with_timeout(harness.cluster(), process, CALL_TIMEOUT)?));
        let lines = harness.cluster().grid.processes().iter().map(line).collect::<Result<_>>()?;
        Ok(Self { harness, lines, length, phases: Vec::new() })
    }

    pub fn run(mut self, rate: u32, faults: Faults) -> Result<Report> {
        let (grid, seed, began) = (self.harness.cluster().grid, self.harness.seed, Instant::now());
        self.harness.start_all()?;
        self.wait_until_whole()?;
        let start_s = began.elapsed().as_secs_f64();
        eprintln!("all serve after {start_s:.1} s");
        self.sleep(self.length)?;
        let idle = self.costs()?;

        let count = ACCOUNTS_FOR_A_SHARD * u32::from(grid.shards);
        let accounts = Accounts { count, opening_balance: 1_000_000, limit: 0, profile_bytes: 0 };
        let history = self.harness.path().join("load.history");
        let plan = Plan {
            history: Some(history.clone()),
            deadline: self.deadline(),
            ..Plan::new(accounts, grid.shards.into())
        };
        let until_stopped = Generated::new(rate.into(), Duration::from_secs(3_600) + self.length * 12, seed);
        self.harness.start_load_with(plan, Source::Generated(until_stopped))?;
        self.harness.wait("the accounts are open", |harness| Ok(harness.has_load_reached(Stage::Loading)))?;
        self.sleep(self.length / 4)?;
        let loaded = self.phase("calm", Self::costs)?;
        // The answers are worth checking even if the cluster has not healed.
        let healed = self.strike(faults);

        self.harness.ask_load_to_stop();
        let load = match self.harness.finish_load() {
            Ok(load) => load,
            Err(error) => return Err(healed.err().unwrap_or(error)),
        };
        self.harness.look_for_deaths()?;
        self.harness.kill_everything();
        let history = HistoryFile::open(&history)?;
        let retry_window = self.harness.cluster().settings.retry_window();
        let check = check::check(history.records(), &check::Terms { retry_window, ..accounts.terms() })?;
        ensure!(check.is_clean(), "{check}");
        ensure!(load.failures.is_empty(), "the load failed: {}", load.failures.join("; "));
        let (processes, slot) =
            (self.harness.local().processes().count(), self.harness.cluster().settings.slot());
        let (slot_ms, phases) = (slot.as_secs_f64() * 1e3, self.sum_up(&load, history.records()));
        let report = Report { grid, processes, slot_ms, rate, seed, start_s, idle, loaded, phases, check };
        if healed.is_err() {
            eprintln!("{report}");
        }
        healed.map(|()| report)
    }

    fn strike(&mut self, faults: Faults) -> Result<()> {
        if faults == Faults::All {
            self.strike_single_processes()?;
        }
        if faults == Faults::None { Ok(()) } else { self.lose_a_zone() }
    }

    /// Failures are timed in slots. With long ones, the gateways' usual deadline would pass before a crash is even noticed.
    fn deadline(&self) -> Duration {
        Duration::from_secs(1).max(self.crash_timeout() * 2)
    }

    fn crash_timeout(&self) -> Duration {
        self.harness.cluster().settings.slot() * self.harness.cluster().tuning.crash_after
    }

    fn strike_single_processes(&mut self) -> Result<()> {
        type Fault = fn(&mut Harness, &str) -> Result<()>;
        let kill: Fault = |harness, name| {
            harness.kill(name);
            Ok(())
        };
        let freeze: Fault = |harness, name| {
            harness.freeze(name);
            Ok(())
        };
        let grid = self.harness.cluster().grid;
        let faults: [(_, _, Fault); 6] = [
            ("a node is killed", grid.nodes(), kill),
            ("a node is paused", grid.nodes(), freeze),
            ("a node is cut off", grid.nodes(), Harness::partition),
            ("a node loses its disk", grid.nodes(), |harness, name| harness.wipe(name)),
            ("a pacer is killed", NodeSet::only(NodeId(0)), kill),
            ("a router is killed", grid.entry_points() - grid.spare_ids(), kill),
        ];
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.harness.seed);
        faults.into_iter().try_for_each(|(name, victims, fault)| {
            let victim = grid.name(victims.iter().choose(&mut random).context("there is no victim")?);
            self.phase(name, |course| {
                fault(course.harness, &victim)?;
                course.sleep((course.length / 2).max(course.crash_timeout() * 3 / 2))?;
                course.heal()
            })
        })
    }

    fn lose_a_zone(&mut self) -> Result<()> {
        let grid = self.harness.cluster().grid;
        let zone = (grid.nodes() | grid.router_ids()).filter(|process| grid.home_of(process).0 == 1);
        self.phase("a zone is lost", |course| {
            course.harness.kill_together(zone.iter().map(Process::Node).chain([Process::Voter(1)]));
            course.sleep(course.deadline())
        })?;
        self.phase("it stays away", |_| Ok(()))?;
        self.phase("it comes back", Self::heal)
    }

    fn heal(&mut self) -> Result<()> {
        self.harness.heal()?;
        self.wait_until_whole()
    }

    fn phase<T>(&mut self, name: &'static str, steps: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        eprintln!("{name}");
        let (began, instant) = (UNIX_EPOCH.elapsed()?, Instant::now());
        let found = steps(self).with_context(|| format!("in the phase `{name}`"))?;
        self.sleep(self.length.saturating_sub(instant.elapsed()))?;
        self.phases.push((name, began..UNIX_EPOCH.elapsed()?));
        Ok(found)
    }

    fn sleep(&mut self, span: Duration) -> Result<()> {
        std::thread::sleep(span);
        self.harness.wait("nothing", |_| Ok(true))
    }

    /// Until every process serves or stands by, and each shard has all its replicas.
    fn wait_until_whole(&mut self) -> Result<()> {
        let replicas = usize::from(self.harness.cluster().grid.replicas);
        let is_well = |report: ProcessReport| match &report.status {
            Some(status) => report.is_serving && status.members.len() == replicas,
            None => {
                report.is_standing_by() || (report.is_serving && report.forwarder.unheard_replicas.is_empty())
            }
        };
        let (grid, mut unwell) = (self.harness.cluster().grid, None);
        let whole = self.harness.wait("the cluster is whole", |_| {
            std::thread::sleep(BETWEEN_SURVEYS);
            let mut lines = self.lines.iter_mut().rev();
            unwell = lines.find_map(|(&it, line)| (!line.process_status().is_ok_and(is_well)).then_some(it));
            Ok(unwell.is_none())
        });
        match unwell {
            Some(process) => whole.with_context(|| format!("while waiting for {}", grid.name(process))),
            None => whole,
        }
    }

    fn costs(&mut self) -> Result<Costs> {
        let first = self.look();
        self.sleep(self.length)?;
        let both = first.into_iter().zip(self.look());
        Ok(Costs::of(both.filter_map(|((kind, first), (_, last))| Some((kind, first?, last?)))))
    }

    fn look(&mut self) -> Vec<(&'static str, Option<Look>)> {
        let local = self.harness.local();
        let voters = Vec::from_iter(
            local.voters().map(|it| ("voters", local.pid(it).and_then(|pid| Look::at(pid, None)))),
        );
        let look = |(&process, line): (&NodeId, &mut Line)| {
            let kind = match process {
                _ if process.is_router() => "routers",
                _ if process.is_spare() => "spares",
                _ => "nodes",
            };
            (kind, line.process_status().ok().and_then(|report| Look::at(report.pid, Some(&report))))
        };
        self.lines.par_iter_mut().map(look).chain(voters).collect()
    }

    fn sum_up(&self, load: &load::Report, records: &[Record]) -> Vec<Phase> {
        let since_start = |time: Duration| time.saturating_sub(Duration::from_nanos(load.summary.started_ns));
        let figures = |it: &Range<Duration>| {
            load.summary.timeline.span(since_start(it.start)..since_start(it.end)).figures
        };
        let slow_ns = (2e6 * figures(&self.phases[0].1).p99_ms) as u64;
        let sum_up = |(name, span): &(&'static str, Range<Duration>)| {
            let is_due =
                |it: &&Record| it.phase == Record::LOAD && span.contains(&Duration::from_nanos(it.at_ns));
            let due = Vec::from_iter(records.iter().filter(is_due));
            let [missed, touched] = [u64::MAX, slow_ns].map(|longest| {
                let is_hit = |it: &&&Record| {
                    it.class() != Class::Decided || it.answered_ns.saturating_sub(it.at_ns) > longest
                };
                due.iter().filter(is_hit).count() as f64 / due.len().max(1) as f64
            });
            Phase {
                name,
                seconds: span.end.saturating_sub(span.start).as_secs_f64(),
                missed,
                touched,
                figures: figures(span),
            }
        };
        self.phases.iter().map(sum_up).collect()
    }
}
