//! Runs real processes under load and faults, and checks every answer. `docs/internals/chaos.md` is the guide.
//!
//! A [`Scenario`] is a setup and a few steps, which [`Harness::run_scenario`] takes on a cluster under load.
//!
//! A script never asserts on speed. It waits for what must happen, with a limit that only a fault can reach.

pub mod command;
mod report;
mod scenarios;
mod setup;

use std::path::PathBuf;
use std::time::Instant;
use std::{fmt, fs};

use crate::rig::{Harness, ScenarioResult, Timeline};
use serde::Serialize;

pub use scenarios::Scenario;

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `clockwork` that runs the nodes.
    pub binary: PathBuf,
    /// The release that upgrades begin with. With none, they go from `binary` to the trial release.
    pub previous: Option<PathBuf>,
    /// Where the run makes its own folder.
    pub parent: PathBuf,
    /// Decides the traffic, the fault layers and the random mix. The host still decides the timing.
    pub seed: u64,
    /// Requests a second, in place of the scenario's own rate.
    pub rate: Option<u32>,
}

/// How one run of a scenario ended.
#[derive(Debug, Serialize)]
pub struct Verdict {
    /// The scenario's name.
    pub scenario: &'static str,
    /// Its seed.
    pub seed: u64,
    /// The grid and the load, in words.
    pub setup: String,
    /// How long it took.
    pub seconds: f64,
    /// What went wrong, if anything did.
    pub failure: Option<Failure>,
    /// What the check found, if the run came so far.
    pub check: Option<check::Report>,
    /// What the search found, if the history was small.
    pub second_opinion: Option<check::SecondOpinion>,
    #[serde(skip)]
    timeline: Timeline,
}

/// What went wrong, and how to look into it.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// The first thing that was not as it must be.
    pub reason: String,
    /// The logs, disks and histories, which are kept.
    pub folder: PathBuf,
    /// The command that runs the same script again.
    pub replay: String,
}

/// Runs `scenario` once. An error means that no cluster could be laid out.
pub fn run(scenario: &Scenario, options: &Options) -> anyhow::Result<Verdict> {
    let started = Instant::now();
    let mut setup = (scenario.setup)(options.seed);
    setup.workload.rate = options.rate.unwrap_or(setup.workload.rate);

    let layout = setup.layout(options.seed);
    let mut harness = if setup.has_two_releases {
        let Some(previous) = &options.previous else {
            anyhow::bail!(
                "`{}` needs --previous, whose program `cargo xtask previous-release` builds",
                scenario.name
            );
        };
        Harness::create_for_upgrade(&options.binary, previous, &options.parent, &layout)?
    } else {
        Harness::create(&options.binary, &options.parent, scenario.name, &layout)?
    };
    harness.seed = options.seed;
    let ScenarioResult { failure, timeline, check, second_opinion } =
        harness.run_scenario(setup.workload, scenario.script);

    let rate = options.rate.map(|rate| format!(" --rate {rate}")).unwrap_or_default();
    let previous =
        options.previous.as_ref().map(|it| format!(" --previous {}", it.display())).unwrap_or_default();
    let failure = failure.map(|error| Failure {
        reason: format!("{error:#}"),
        folder: harness.into_folder().expect("the harness made its own folder").keep(),
        replay: format!(
            "clockwork chaos --scenario {} --seed {}{rate}{previous}",
            scenario.name, options.seed
        ),
    });
    let (seed, setup, seconds) = (options.seed, setup.to_string(), started.elapsed().as_secs_f64());
    let verdict =
        Verdict { scenario: scenario.name, seed, setup, seconds, failure, check, second_opinion, timeline };
    if let Some(failure) = &verdict.failure {
        fs::write(failure.folder.join("report.html"), report::page(std::slice::from_ref(&verdict)))?;
    }
    Ok(verdict)
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = if self.failure.is_some() { "FAILED" } else { "ok" };
        write!(
            f,
            "{word:<6} {} (seed {}; {}) in {:.1} s",
            self.scenario, self.seed, self.setup, self.seconds
        )?;
        let Some(Failure { reason, folder, replay }) = &self.failure else {
            write!(f, ", {} records checked", self.check.as_ref().map_or(0, |check| check.records))?;
            return match self.timeline.faults_repeated {
                0 => Ok(()),
                count => write!(f, ", {count} faults repeated after false evictions"),
            };
        };
        for step in &self.timeline.steps {
            write!(f, "\n  {:7.3} s  {}", step.at.as_secs_f64(), step.what)?;
        }
        write!(f, "\n{reason}\nThe nodes' logs, their disks and report.html are in {}", folder.display())?;
        write!(f, "\nReplay with: {replay}")
    }
}
