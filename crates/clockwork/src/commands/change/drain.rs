//! `clockwork drain`.
//!
//! The checks here only make for an early and clear refusal. The nodes decide again as they change epoch.

use anyhow::{Context, ensure};
use config::Cluster;
use serde_json::json;
use server::admin::{self, AdminError, AfterDrain};
use tls::Role;
use types::{Configuration, NodeSet};

use super::output_mode::{OutputMode, name_list};
use super::wait::Timeout;
use crate::cluster_file::{ClusterFile, names, select};
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Such as r1s0, or r1 for a whole replica set
    #[arg(required = true, value_delimiter = ',')]
    nodes: Vec<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let nodes = select(&cluster, args.nodes.iter().map(String::as_str))?;
    drain(&cluster, nodes, args.timeout, args.output_mode)?;
    args.output_mode.report(&json!({ "drained": name_list(&cluster, nodes) }));
    Ok(())
}

/// Returns once `nodes` are no members and no longer answer. One that was down and left out already will do.
pub fn drain(
    cluster: &Cluster,
    nodes: NodeSet,
    timeout: Timeout,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    let members = expect_spare(cluster, nodes)?.member_set();
    for (node, outcome) in survey(nodes, |node| admin::drain(cluster, node, AfterDrain::Exit)) {
        match outcome {
            Err(AdminError::Unreachable { .. }) if !members.contains(node) => {}
            Err(error @ AdminError::Unreachable { .. }) => {
                anyhow::bail!("{error}; if it has failed, run this again once the others have left it out")
            }
            outcome => outcome?,
        }
    }
    timeout.until(|| {
        for (node, report) in survey(nodes, |node| admin::status(cluster, node)) {
            let Some(stage) = report.ok().and_then(|report| report.status.drain) else { continue };
            anyhow::bail!("{} is still draining: {stage}", cluster.grid.name(node));
        }
        let left = read_configuration(cluster)?.member_set() & nodes;
        ensure!(left.is_empty(), "the configuration still names {}", names(cluster, left));
        Ok(())
    })?;
    output_mode.say(format!("Drained {}.", names(cluster, nodes)));
    Ok(())
}

/// The configuration, if each shard of `nodes` has enough other members.
pub fn expect_spare(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<Configuration> {
    let configuration = read_configuration(cluster)?;
    for node in (nodes & configuration.member_set()).iter() {
        let (shard, least) = (cluster.grid.shard_of(node), configuration.settings.min_copies);
        let left = ((configuration.member_set() - nodes) & cluster.grid.replicas_of(shard)).len();
        ensure!(
            left >= least.into(),
            "without {}, shard {} would have {left} replicas and needs {least}; nothing was changed, so bring back \
             another replica first, or add a replica",
            names(cluster, nodes),
            shard.0
        );
    }
    Ok(configuration)
}

pub fn read_configuration(cluster: &Cluster) -> anyhow::Result<Configuration> {
    let report = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?).report();
    let report = report.context("no node can hand over without the arbiter")?;
    report.configuration.context("the arbiter has no configuration; see `clockwork status`")
}
