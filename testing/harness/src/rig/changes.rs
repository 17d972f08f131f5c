//! What a scenario needs to drain nodes, and to follow an operator's changes to the cluster file.

use anyhow::{Result, ensure};
use types::NodeId;

use super::Harness;

impl Harness {
    /// Waits until the node has handed over and ended well.
    pub fn expect_drained(&mut self, name: &str) -> Result<()> {
        let exit = self.wait_until_ended(name)?;
        ensure!(exit.success(), "{name} ended with {exit}");
        ensure!(self.is_left_out(name), "{name} ended while it was a member");
        Ok(())
    }

    /// A port that is this cluster's on every loopback address, as are the four after it.
    pub fn first_port(&self) -> String {
        self.cluster().node(NodeId(0)).frames.port().to_string()
    }

    /// Takes up the nodes that the file has now.
    pub fn reread_cluster_file(&mut self) -> Result<()> {
        Ok(self.local.reread()?)
    }
}
