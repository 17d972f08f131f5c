//! A rolling upgrade under load: half of the cluster is upgraded and taken back, and then all of it is upgraded and finalized.

use std::fmt;
use std::time::Instant;

use anyhow::{Result, ensure};
use load::{Figures, Latency};
use serde::Serialize;

use crate::Process;
use crate::bench::measurement::{Measurement, Run};
use crate::bench::scenario::Longest;
use crate::bench::units::Seconds;
use crate::rig::Release;

/// One restart, or the finalizing, and what requests met with meanwhile.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct UpgradeStep {
    what: String,
    seconds: f64,
    meanwhile: Figures,
}

/// The steps of an upgrade, each with its end.
pub(crate) struct Upgrade {
    began: Instant,
    steps: Vec<(String, Instant)>,
}

impl Upgrade {
    pub fn play(measurement: &mut Measurement<'_>) -> Result<Self> {
        let mut upgrade = Self { began: Instant::now(), steps: Vec::new() };
        let (grid, voters) = (measurement.setup.grid, measurement.setup.voters);
        let all = Vec::from_iter(measurement.harness.local().processes());
        let half = Vec::from_iter(all.iter().copied().filter(|&process| match process {
            Process::Voter(number) => number < voters.div_ceil(2),
            Process::Node(node) => !node.is_spare() && grid.home_of(node).0 < grid.replicas.div_ceil(2),
            Process::Edge | Process::Archiver => false,
        }));
        for (processes, release) in [(&half, Release::New), (&half, Release::Old), (&all, Release::New)] {
            processes.iter().try_for_each(|&process| upgrade.switch(measurement, process, release))?;
        }
        measurement.harness.operate(&["upgrade", "--finalize"])?;
        upgrade.end_step(measurement, "finalize".into())?;
        Ok(upgrade)
    }

    fn switch(
        &mut self,
        measurement: &mut Measurement<'_>,
        process: Process,
        release: Release,
    ) -> Result<()> {
        let name = measurement.harness.local().name(process).to_owned();
        measurement.harness.restart_with(&name, release)?;
        if let Process::Node(node) = process {
            measurement.follow(node);
        }
        measurement.harness.wait_until_whole()?;
        self.end_step(measurement, format!("{name} {}", if release == Release::New { "up" } else { "back" }))
    }

    fn end_step(&mut self, measurement: &mut Measurement<'_>, what: String) -> Result<()> {
        ensure!(measurement.harness.is_loading(), "the load has ended before the upgrade; raise --seconds");
        eprintln!("upgrade: {what}");
        self.steps.push((what, Instant::now()));
        Ok(())
    }

    pub fn steps(self, run: &Run) -> Vec<UpgradeStep> {
        let mut began = self.began;
        let measure = |(what, ended): (String, Instant)| {
            let began = std::mem::replace(&mut began, ended);
            // A span is rounded to whole ticks, and a voter restarts within one.
            let meanwhile = run.span(began - load::TICK..ended + load::TICK).figures;
            UpgradeStep { what, seconds: (ended - began).as_secs_f64(), meanwhile }
        };
        self.steps.into_iter().map(measure).collect()
    }
}

impl fmt::Display for UpgradeStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { what, seconds, meanwhile } = self;
        let (took, p99) = (Seconds(*seconds), Latency(meanwhile.p99_ms));
        writeln!(f, "step      {what} in {took}; p99 {p99}, longest {}", Longest(meanwhile))
    }
}
