//! What a story needs to drain nodes, and to follow an operator's changes to the cluster file.

use std::process::ExitStatus;

use anyhow::{Result, ensure};
use wire::NodeId;

use super::Trial;

impl Trial {
    /// Sends SIGTERM.
    pub fn terminate(&mut self, name: &str) {
        self.note_fault(format_args!("terminate {name}"));
        let process = self.process(name);
        self.life(process).is_terminated = true;
        self.local.terminate(process);
    }

    /// Waits until the process has ended by itself.
    pub fn wait_until_ended(&mut self, name: &str) -> Result<ExitStatus> {
        let process = self.process(name);
        self.wait(&format!("{name} stops"), |trial| Ok(trial.life(process).exit.is_some()))?;
        self.note(format_args!("{name} has stopped"));
        Ok(self.life(process).exit.expect("waited for above"))
    }

    /// Waits until the node has handed over and ended well.
    pub fn expect_drained(&mut self, name: &str) -> Result<()> {
        let exit = self.wait_until_ended(name)?;
        ensure!(exit.success(), "{name} ended with {exit}");
        ensure!(self.is_left_out(name), "{name} ended while it was a member");
        Ok(())
    }

    /// Demands service, and that the load has had no refusal and no unknown since `before`.
    pub fn expect_no_miss_since(&mut self, before: load::Counts) -> Result<()> {
        self.expect_service()?;
        let now = self.counts();
        ensure!((now.refused, now.unknown) == (before.refused, before.unknown), "{before:?} became {now:?}");
        Ok(())
    }

    /// A port that is this cluster's on every loopback address, as are the four after it.
    pub fn first_port(&self) -> String {
        self.local.cluster().node(NodeId(0)).frames.port().to_string()
    }

    /// Takes up the nodes that the file has now.
    pub fn reread_cluster_file(&mut self) -> Result<()> {
        self.local.reread()?;
        self.setup.grid = self.local.cluster().grid;
        Ok(())
    }
}
