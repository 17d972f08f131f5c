//! One benchmark while it runs on the harness, and what it leaves behind.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use load::{Plan, Progress, Source, Span, Stage};
use tempfile::TempDir;
use types::{NodeId, NodeSet};

use crate::bench::Args;
use crate::bench::archiver::{self, Archiver, Look};
use crate::bench::history::History;
use crate::bench::sample::{Sample, Sampler};
use crate::bench::scenario::Scenario;
use crate::bench::setup::{OVERTIME, Setup};
use crate::bench::units::Count;
use crate::bench::usage::Usage;
use crate::rig::Harness;
use crate::{Layout, Process};

const BETWEEN_LINES: Duration = Duration::from_secs(10);
const REPLACE_AFTER: &str = "replace_after_millis";
const PROFILES_VERIFIED: u32 = 100_000;

pub(crate) struct Measurement<'a> {
    pub setup: &'a Setup,
    pub harness: Harness,
    sampler: Option<Sampler>,
    archiver: Option<Archiver>,
    /// When the load began, to within a tenth of a second.
    began: Instant,
    opening: Duration,
    told_at: Instant,
}

/// What a measurement leaves behind.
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

impl<'a> Measurement<'a> {
    pub fn new(args: &Args, setup: &'a Setup, binary: &Path, interrupt: Arc<AtomicBool>) -> Result<Self> {
        let (memory, load) = (net::host::usable_memory(), Some(setup.load()));
        let archive = args.parent_of_archive().as_deref().map(archiver::Folder::create).transpose()?;
        let layout = Layout::fitting(setup.grid, memory, &args.parent(), load, Some(&args.overrides))?
            .hashed_with(setup.hash_key())
            .with_neighbours(!setup.process_per_node)
            .with_feed()
            .set("touch_id_memory", setup.takes_ids_quickly());
        let layout =
            archive.iter().fold(layout, |layout, folder| folder.name_in(layout)).with(&args.overrides);
        // The wait for the decision shows nothing, and would take most of the run.
        let is_hasty =
            setup.scenario == Scenario::Replace && !args.overrides.iter().any(|it| it.sets(REPLACE_AFTER));
        let layout = if is_hasty { layout.set(REPLACE_AFTER, 5_000) } else { layout };
        let layout =
            layout.with_voters(setup.voters).with_sites(args.sites_apart_ms.map(Duration::from_millis));
        let harness = match &args.previous {
            Some(previous) => {
                let layout = Layout { may_archive: false, ..layout };
                Harness::made_by(previous, binary, &args.parent(), &layout)?.with_timeout(OVERTIME)
            }
            None => Harness::create(binary, &args.parent(), "bench", &layout)?,
        };
        let (harness, began) = (harness.interrupted_by(interrupt), Instant::now());
        let archiver = archive.map(|folder| Archiver::start(binary, harness.local(), folder)).transpose()?;
        Ok(Self { setup, harness, sampler: None, archiver, began, opening: Duration::ZERO, told_at: began })
    }

    /// Starts the cluster, and returns when its accounts are open and the load has begun.
    pub fn start(&mut self, history: &History) -> Result<()> {
        let setup = self.setup;
        self.harness.start_all()?;
        self.harness.wait_until_in_service(setup.grid.with_disks())?;
        let plan = Plan {
            threads: setup.threads,
            history: Some(history.path()),
            history_share: history.share,
            records_hottest: history.records_hottest,
            extra: setup.on_every_account,
            history_reserve: history.reserve,
            packs_hot_account: history.packs_hot_account,
            audit: history.share < 1.0 || matches!(setup.scenario, Scenario::Wipe | Scenario::Replace),
            verify_profiles: if setup.profile_bytes > 0 { PROFILES_VERIFIED } else { 0 },
            ..Plan::new(setup.accounts(), setup.gateways)
        };
        let source = Source::Steps(setup.traffic(setup.scenario.overtime()));
        self.harness.start_load_with(plan, source)?;
        self.wait_for_stage(Stage::Opening)?;
        let opening_began = Instant::now();
        self.wait_for_stage(Stage::ReadingFirst)?;
        self.opening = opening_began.elapsed();
        self.wait_for_stage(Stage::Loading)?;
        self.began = Instant::now();

        let shortest = setup.steps.iter().map(|step| step.measured.end - step.measured.start).min();
        let period = (shortest.unwrap_or_default() / 60).clamp(load::TICK, Duration::from_secs(1));
        let voters = (0..setup.voters).filter_map(|voter| self.harness.local().pid(Process::Voter(voter)));
        self.sampler = Some(Sampler::start(self.harness.cluster().clone(), voters.collect(), period)?);
        self.start_nodes(setup.grid.processes())
    }

    fn wait_for_stage(&mut self, stage: Stage) -> Result<()> {
        self.wait(|harness| Ok(harness.has_load_reached(stage)))?;
        if self.harness.load_progress().is_some_and(|progress| progress.stage < stage) {
            self.harness.finish_load()?;
        }
        Ok(())
    }

    /// Starts those that are not running, and has all of them sampled.
    pub fn start_nodes(&mut self, nodes: NodeSet) -> Result<()> {
        for node in nodes.iter() {
            self.harness.start(node)?;
            self.follow(node);
        }
        Ok(())
    }

    /// Has a node sampled that has just been started.
    pub fn follow(&self, node: NodeId) {
        self.sampler().follow(node, self.harness.local().pid(node).expect("it has just been started"));
    }

    pub fn sampler(&self) -> &Sampler {
        self.sampler.as_ref().expect("the measurement has started")
    }

    /// About when so much of the measured time will have passed.
    pub fn instant_at(&self, share: f64) -> Instant {
        self.began + self.setup.steps[0].measured.start + self.setup.length().mul_f64(share)
    }

    pub fn sleep_until(&mut self, instant: Instant) -> Result<()> {
        self.wait(|_| Ok(Instant::now() >= instant))
    }

    /// Waits until `is_so`, and tells now and then how far the load has got.
    pub fn wait(&mut self, mut is_so: impl FnMut(&mut Harness) -> Result<bool>) -> Result<()> {
        self.harness.wait_without_timeout(|harness| {
            let is_due = self.told_at.elapsed() >= BETWEEN_LINES;
            if let Some(Progress { stage, done, .. }) = is_due.then(|| harness.load_progress()).flatten() {
                eprintln!("{}: {}", stage.label(), Count(done as f64));
                self.told_at = Instant::now();
            }
            is_so(harness)
        })
    }

    /// Waits until the load has ended, settled its unknowns and read the accounts.
    pub fn finish_load(&mut self) -> Result<load::Report> {
        self.wait(|harness| Ok(!harness.is_loading()))?;
        self.harness.finish_load()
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
            retry_window: Duration::from_millis(self.harness.cluster().settings.retry_window_millis),
        }
    }

    /// What was seen of the archiver, if there is one.
    pub fn end_archiver(&mut self) -> Result<Vec<Look>> {
        self.archiver.take().map_or(Ok(Vec::new()), Archiver::finish)
    }

    /// Ends every process and removes the nodes' data. The folder has the logs.
    pub fn end(mut self) -> TempDir {
        self.harness.ask_load_to_stop();
        self.harness.kill_everything();
        for node in self.setup.grid.with_disks().iter() {
            if let Err(error) = self.harness.wipe(node) {
                eprintln!("{error}");
            }
        }
        self.harness.into_folder().expect("the harness made its own folder")
    }
}
