//! `clockwork wait`, and the waits of the other changes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use config::Cluster;
use protocol::State;
use serde_json::json;
use server::admin::{self, NodeReport};

use super::feed::OlderFeed;
use super::output_mode::{OutputMode, name_list};
use crate::cluster_file::{ClusterFile, names};
use crate::survey::survey;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    older_feed: OlderFeed,
    #[command(flatten)]
    output_mode: OutputMode,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Timeout {
    /// Give up any one wait after this long
    #[arg(long, default_value_t = 900)]
    seconds: u32,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    args.timeout.until_whole(&cluster)?;
    args.older_feed.wait_until_whole(&cluster, args.timeout)?;
    args.output_mode.say(format!("All {} nodes serve.", cluster.grid.size()));
    args.output_mode.report(&json!({ "serving": name_list(&cluster, cluster.grid.nodes()) }));
    Ok(())
}

impl Timeout {
    pub fn until_whole(self, cluster: &Cluster) -> anyhow::Result<()> {
        self.until(|| expect_whole(cluster))
    }

    /// Repeats `look` until it finds nothing wrong. Waiting does not help with a node of another version.
    pub fn until(self, mut look: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let started = Instant::now();
        while let Err(obstacle) = look() {
            if let Some(admin::AdminError::OtherVersion { .. }) = obstacle.downcast_ref() {
                return Err(obstacle);
            }
            if started.elapsed().as_secs() >= self.seconds.into() {
                return Err(obstacle).context(format!("gave up after {} s", self.seconds));
            }
            thread::sleep(BETWEEN_LOOKS);
        }
        Ok(())
    }
}

/// Whether every node serves, with all the others as members, and means to go on.
pub fn expect_whole(cluster: &Cluster) -> anyhow::Result<()> {
    let all = cluster.grid.nodes();
    let reports = survey(all, |node| admin::status(cluster, node));
    let reports = reports.into_iter().map(|(_, report)| report).collect::<Result<Vec<_>, _>>()?;
    for (node, NodeReport { status, .. }) in cluster.nodes.iter().zip(&reports) {
        let name = &node.name;
        ensure!(
            status.replicas == cluster.grid.replicas,
            "{name} has {} replicas in its file",
            status.replicas
        );
        ensure!(status.state == State::Serving, "{name} is {}; see `clockwork status`", status.state.name());
        ensure!(status.drain.is_none(), "{name} is draining");
    }
    let missing = reports.iter().map(|report| all - report.status.members).find(|nodes| !nodes.is_empty());
    missing.map_or(Ok(()), |nodes| anyhow::bail!("{} has yet to be admitted", names(cluster, nodes)))
}
