//! Running one open-loop load to any plan, as a benchmark does.

use anyhow::{Context, Result};
use load::{Load, Plan, Progress, Source, Stage};

use super::Harness;

impl Harness {
    /// Starts the load, which first opens its accounts, and does not wait for it.
    pub fn start_load_with(&mut self, plan: Plan, source: Source) -> Result<()> {
        self.load = Some(Load::start(self.cluster(), plan, source)?);
        Ok(())
    }

    /// How far the load has got, if there is one.
    pub fn load_progress(&self) -> Option<Progress> {
        self.load.as_ref().map(Load::progress)
    }

    /// Whether the load has come to `stage`, or has ended without.
    pub fn has_load_reached(&self, stage: Stage) -> bool {
        !self.is_loading() || self.load_progress().is_some_and(|progress| progress.stage >= stage)
    }

    /// Whether there is a load that has yet to finish.
    pub fn is_loading(&self) -> bool {
        self.load.as_ref().is_some_and(|load| !load.is_finished())
    }

    /// Asks the load to send nothing new. It goes on to settle its unknowns and read the accounts.
    pub fn ask_load_to_stop(&self) {
        self.load.iter().for_each(Load::stop);
    }

    /// Waits until the load has finished, and returns what it measured.
    pub fn finish_load(&mut self) -> Result<load::Report> {
        self.wait_without_timeout(|harness| Ok(!harness.is_loading()))?;
        self.load.take().context("no load was started")?.wait().context("the load did not start")
    }
}
