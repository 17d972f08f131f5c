//! The `--json` option of the changes.

use std::fmt::Display;

use config::Cluster;
use serde_json::Value;
use types::NodeSet;

use crate::output::say;

/// Whether a change speaks to a person or to a script. Warnings and errors go to standard error either way.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct OutputMode {
    /// Print JSON in place of sentences
    #[arg(long)]
    json: bool,
}

impl OutputMode {
    pub fn say(self, sentence: impl Display) {
        if !self.json {
            say!("{sentence}");
        }
    }

    pub fn report(self, object: &Value) {
        if self.json {
            say!("{object}");
        }
    }
}

pub fn name_list(cluster: &Cluster, nodes: NodeSet) -> Vec<String> {
    nodes.iter().map(|node| cluster.grid.name(node)).collect()
}
