//! The cluster and its load while they run, and what they leave behind.

use std::ops::Range;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use load::{Load, Plan, Progress, Source, Span, Stage};
use local::{Keeper, Layout, LocalCluster, Process};
use tempfile::TempDir;
use wire::NodeSet;

use crate::Args;
use crate::history::History;
use crate::sample::{Sample, Sampler};
use crate::scenario::Scenario;
use crate::setup::Setup;
use crate::units::Count;
use crate::usage::Usage;

const TIME_TO_START: Duration = Duration::from_secs(60);
const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
const BETWEEN_LINES: Duration = Duration::from_secs(10);
const PROFILES_VERIFIED: u32 = 100_000;

pub(crate) struct Trial<'a> {
    pub setup: &'a Setup,
    pub local: LocalCluster,
    folder: TempDir,
    is_stopped: &'a dyn Fn() -> bool,
    sampler: Option<Sampler>,
    load: Option<Load>,
    /// When the load began, to within a tenth of a second.
    began: Instant,
    opening: Duration,
    told_at: Instant,
}

/// What a trial leaves behind.
pub(crate) struct Run {
    pub load: load::Report,
    pub samples: Vec<Sample>,
    /// The instant from which the load's times count.
    pub origin: Instant,
    pub opening: Duration,
    pub retry_window: Duration,
}

impl Run {
    pub fn span(&self, span: Range<Instant>) -> Span {
        self.load.summary.timeline.span(span.start - self.origin..span.end - self.origin)
    }

    pub fn usage(&self, span: Range<Instant>) -> Usage {
        Usage::of(&self.samples, span)
    }

    pub fn instants(&self, times: &Range<Duration>) -> Range<Instant> {
        self.origin + times.start..self.origin + times.end
    }
}

impl<'a> Trial<'a> {
    pub fn new(
        args: &Args,
        setup: &'a Setup,
        binary: &Path,
        is_stopped: &'a dyn Fn() -> bool,
    ) -> Result<Self> {
        let folder = TempDir::with_prefix_in("clockwork-bench-", args.parent())?;
        let layout = Layout::filling(setup.grid, host::usable_memory(), folder.path())?
            .hashed_with(setup.hash_key())
            .set("touch_id_memory", setup.takes_ids_quickly())
            .with(&args.overrides);
        let keeper = if setup.etcd { Keeper::OwnEtcd } else { Keeper::BuiltIn };
        let local = LocalCluster::create(binary, folder.path(), &layout.kept_by(keeper))?;
        let (began, opening) = (Instant::now(), Duration::ZERO);
        Ok(Self {
            setup,
            local,
            folder,
            is_stopped,
            sampler: None,
            load: None,
            began,
            opening,
            told_at: began,
        })
    }

    /// Starts the cluster, and returns when its accounts are open and the load has begun.
    pub fn start(&mut self, history: &History) -> Result<()> {
        let setup = self.setup;
        self.local.start_all()?;
        self.local.wait_until_serving(setup.grid.nodes(), TIME_TO_START)?;
        let plan = Plan {
            threads: setup.threads,
            history: Some(history.path()),
            history_share: history.share,
            history_reserve: history.reserve,
            packs_hot_account: history.packs_hot_account,
            audit: history.share < 1.0 || setup.scenario == Scenario::Wipe,
            verify_profiles: if setup.profile_bytes > 0 { PROFILES_VERIFIED } else { 0 },
            ..Plan::new(setup.accounts(), setup.gateways)
        };
        let source = Source::Steps(setup.traffic(setup.scenario.overtime()));
        self.load = Some(Load::start(self.local.cluster(), plan, source)?);
        self.wait_for_stage(Stage::Opening)?;
        let opening_began = Instant::now();
        self.wait_for_stage(Stage::Resting)?;
        self.opening = opening_began.elapsed();
        self.wait_for_stage(Stage::Loading)?;
        self.began = Instant::now();

        let shortest = setup.steps.iter().map(|step| step.measured.end - step.measured.start).min();
        let period = (shortest.unwrap_or_default() / 60).clamp(load::TICK, Duration::from_secs(1));
        self.sampler = Some(Sampler::start(self.local.cluster().clone(), period)?);
        self.start_nodes(setup.grid.nodes())
    }

    fn wait_for_stage(&mut self, stage: Stage) -> Result<()> {
        while self.load.as_ref().is_some_and(|load| load.progress().stage < stage) {
            if !self.is_loading() {
                return self.finish_load().map(drop);
            }
            self.nap()?;
        }
        Ok(())
    }

    /// Starts those that are not running, and has all of them sampled.
    pub fn start_nodes(&mut self, nodes: NodeSet) -> Result<()> {
        for node in nodes.iter() {
            self.local.start(node)?;
            let pid = self.local.pid(node).expect("it has just been started");
            self.sampler().follow(node, pid);
        }
        Ok(())
    }

    pub fn sampler(&self) -> &Sampler {
        self.sampler.as_ref().expect("the trial has started")
    }

    /// About when so much of the measured time will have passed.
    pub fn instant_at(&self, share: f64) -> Instant {
        self.began + self.setup.steps[0].measured.start + self.setup.length().mul_f64(share)
    }

    pub fn sleep_until(&mut self, instant: Instant) -> Result<()> {
        while Instant::now() < instant {
            self.nap()?;
        }
        Ok(())
    }

    /// Sleeps a moment. It fails if a process has ended by itself, or the user has had enough.
    pub fn nap(&mut self) -> Result<()> {
        thread::sleep(BETWEEN_LOOKS);
        ensure!(!(self.is_stopped)(), "stopped before the end");
        if let Some(&(process, exit)) = self.local.reap().first() {
            bail!(self.local.ending(process, exit));
        }
        if let Some(load) = self.load.as_ref().filter(|_| self.told_at.elapsed() >= BETWEEN_LINES) {
            let Progress { stage, done, .. } = load.progress();
            eprintln!("{}: {}", stage.label(), Count(done as f64));
            self.told_at = Instant::now();
        }
        Ok(())
    }

    pub fn is_loading(&self) -> bool {
        self.load.as_ref().is_some_and(|load| !load.is_finished())
    }

    pub fn stop_load(&self) {
        self.load.iter().for_each(Load::stop);
    }

    /// Waits until the load has ended, settled its unknowns and read the accounts.
    pub fn finish_load(&mut self) -> Result<load::Report> {
        while self.is_loading() {
            self.nap()?;
        }
        self.load.take().expect("a trial has one load").wait().context("the load did not start")
    }

    /// Waits for the load's end, and ends the sampling.
    pub fn finish(&mut self) -> Result<Run> {
        let load = self.finish_load()?;
        Ok(self.finish_after(load))
    }

    pub fn finish_after(&mut self, load: load::Report) -> Run {
        let started = SystemTime::UNIX_EPOCH + Duration::from_nanos(load.summary.started_ns);
        let origin = started.elapsed().ok().and_then(|since| Instant::now().checked_sub(since));
        Run {
            load,
            samples: self.sampler.take().map(Sampler::finish).unwrap_or_default(),
            origin: origin.unwrap_or(self.began),
            opening: self.opening,
            retry_window: Duration::from_millis(self.local.cluster().settings.retry_window_millis),
        }
    }

    /// Ends every process and removes the nodes' data. The folder has the logs.
    pub fn end(mut self) -> TempDir {
        self.stop_load();
        self.local.kill_all();
        for node in self.setup.grid.nodes().iter() {
            if let Err(error) = self.local.wipe(Process::Node(node)) {
                eprintln!("{error}");
            }
        }
        self.folder
    }
}
