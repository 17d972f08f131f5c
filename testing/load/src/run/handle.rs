//! How a run is started, followed and stopped.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use config::Cluster;

use super::{Run, join, named};
use crate::gateways;
use crate::plan::{Plan, Source};
use crate::progress::{Control, Progress, Stage};
use crate::report::Report;

/// A run, on threads of its own.
#[derive(Debug)]
pub struct Load {
    control: Arc<Control>,
    thread: JoinHandle<anyhow::Result<Report>>,
}

impl Load {
    /// Returns at once. The run begins by waiting for the cluster and opening the accounts.
    pub fn start(cluster: &Cluster, plan: Plan, source: Source) -> anyhow::Result<Self> {
        plan.validate(source.steps())?;
        gateways::make_space_for(plan.part().among(plan.gateways).len() as u32, cluster.grid)?;
        let credentials = cluster.credentials_for(client::Role::Issuer)?.watch()?;
        let run = Run::new(cluster, credentials.clone(), plan, source.steps().to_vec())?;
        let control = run.control.clone();
        let thread = named("load").spawn(move || {
            net::host::avoid_disk_interrupts();
            match run.plan.sharing.clone() {
                Some(sharing) => run.run_as_part(&sharing, credentials, source),
                None => run.run_alone(source),
            }
        })?;
        Ok(Self { control, thread })
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        *self.control.progress()
    }

    /// Waits until the load itself has started. False if the run failed before that; [`Load::wait`] says why.
    pub fn wait_until_started(&self) -> bool {
        while self.progress().stage < Stage::Loading && !self.is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
        self.progress().stage >= Stage::Loading
    }

    /// Sends no further load. The run still settles, reads and reports.
    pub fn stop(&self) {
        self.control.stop();
    }

    /// Stops the load, and neither settles nor reads, for a cluster that is gone. The history still gets every
    /// request that was sent, by its deadline.
    pub fn abandon(&self) {
        self.control.abandon();
    }

    /// Whether [`Load::wait`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// An error means that the load never started. What goes wrong later is in [`Report::failures`].
    pub fn wait(self) -> anyhow::Result<Report> {
        join(self.thread.join())
    }
}
