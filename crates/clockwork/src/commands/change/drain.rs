//! `clockwork drain`.
//!
//! The checks here only make for an early and clear refusal. The nodes decide again as they change epoch.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use config::Cluster;
use serde_json::json;
use server::admin::{self, AdminError, AfterDrain};
use tls::Role;
use types::{Incarnation, NodeId, NodeSet, ShardSet};

use super::output_mode::{OutputMode, name_list};
use super::wait::Timeout;
use crate::cluster_file::{ClusterFile, names, select_processes};
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Such as r1s0 or router2, or r1 for a whole replica set
    #[arg(required = true, value_delimiter = ',')]
    nodes: Vec<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let nodes = select_processes(&cluster, args.nodes.iter().map(String::as_str))?;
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
    let members = expect_spare(cluster, nodes)?.into_keys().collect::<NodeSet>();
    wait_for_spare_router(cluster, nodes)?;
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
        for (node, report) in survey(nodes, |node| admin::process_status(cluster, node)) {
            let Some(report) = report.ok().filter(|report| report.is_draining()) else { continue };
            let stage = report.status.and_then(|status| status.drain).map(|stage| format!(": {stage}"));
            anyhow::bail!("{} is still draining{}", cluster.grid.name(node), stage.unwrap_or_default());
        }
        let left = read_members(cluster, nodes)?.into_keys().collect::<NodeSet>() & nodes;
        ensure!(left.is_empty(), "the configuration still names {}", names(cluster, left));
        Ok(())
    })?;
    output_mode.say(format!("Drained {}.", names(cluster, nodes)));
    Ok(())
}

/// Returns once the gateways of the routers among `leaving` have another to go to. Routers know nothing of each other, so
/// only this check keeps the last one from leaving.
pub fn wait_for_spare_router(cluster: &Cluster, leaving: NodeSet) -> anyhow::Result<()> {
    let routers = cluster.grid.router_ids();
    if (leaving & routers).is_empty() {
        return Ok(());
    }
    let reports = survey(routers, |router| admin::process_status(cluster, router).ok());
    let serving =
        || reports.iter().filter_map(|(id, report)| Some((*id, report.as_ref().filter(|it| it.is_serving)?)));
    if !serving().any(|(router, _)| leaving.contains(router)) {
        return Ok(());
    }
    let spares =
        serving().filter(|(id, it)| !leaving.contains(*id) && it.forwarder.unreachable_shards.is_empty());
    let uptime: Duration = spares.map(|(_, report)| report.uptime).max().with_context(|| {
        format!(
            "without {}, no router would reach every shard; nothing was changed, so bring back another router first",
            names(cluster, leaving & routers)
        )
    })?;
    // Gateways find a router that has just started only when they next dial it.
    thread::sleep(cluster.tuning.redial().saturating_sub(uptime));
    Ok(())
}

/// The members of the shards of `nodes`, if each has enough others.
pub fn expect_spare(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<BTreeMap<NodeId, Incarnation>> {
    let incarnations = read_members(cluster, nodes)?;
    let members: NodeSet = incarnations.keys().copied().collect();
    for node in (nodes & members).iter() {
        let (shard, least) = (cluster.grid.shard_of(node), cluster.settings.min_copies);
        let left = ((members - nodes) & cluster.grid.replicas_of(shard)).len();
        ensure!(
            left >= least.into(),
            "without {}, shard {} would have {left} replicas and needs {least}; nothing was changed, so bring back \
             another replica first, or add a replica",
            names(cluster, nodes),
            shard.0
        );
    }
    Ok(incarnations)
}

/// The members of the shards of `nodes`, as the arbiter has them.
pub fn read_members(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<BTreeMap<NodeId, Incarnation>> {
    let (grid, mut members) = (cluster.grid, BTreeMap::new());
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    for shard in (nodes & grid.nodes()).iter().map(|node| grid.shard_of(node)).collect::<ShardSet>().iter() {
        let report = arbiter.report(shard).context("no node can hand over without the arbiter")?;
        let configuration =
            report.configuration.context("the arbiter has no configuration; see `clockwork status`")?;
        members.extend(
            configuration.members.into_iter().map(|(replica, life)| (grid.node(replica, shard), life)),
        );
    }
    Ok(members)
}
