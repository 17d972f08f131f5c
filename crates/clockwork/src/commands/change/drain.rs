//! `clockwork drain`.
//!
//! The checks here only make for an early and clear refusal. The nodes decide again as they change epoch.

use std::time::Duration;

use anyhow::{Context, ensure};
use config::Cluster;
use protocol::State;
use protocol::change::Change;
use serde_json::json;
use server::admin::{self, AdminError, AfterDrain, ProcessReport};
use tls::Role;
use types::{Configuration, Incarnation, NodeId, NodeSet, ShardId};

use super::feed::OlderFeed;
use super::harm::expect_harmless;
use super::last_router::wait_for_another_router;
use super::output_mode::{OutputMode, name_list};
use super::successor::hand_over;
use super::wait::Timeout;
use crate::cluster_file::{ClusterFile, names, select_processes};
use crate::survey::survey;

/// The replicas no longer say that they hear a process that has been silent for this long.
const FORGOTTEN_WITHIN: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Such as r1s0 or router2, or r1 for a whole replica set
    #[arg(required = true, value_delimiter = ',')]
    nodes: Vec<String>,
    // With this, a shard keeps all its replicas while a node leaves. It is off because it takes a spare with room and a
    // whole copy, which a short absence does not need. The time was not measured. Turn it on before a node is moved, or
    // to give a spare's place back. See journal/bugs/move-drains-before-it-copies.md.
    /// First have a spare copy each one's shard, and take its place for good
    #[arg(long)]
    hand_over: bool,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    older_feed: OlderFeed,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let nodes = select_processes(&cluster, args.nodes.iter().map(String::as_str))?;
    if args.hand_over {
        nodes
            .iter()
            .try_for_each(|node| hand_over(&cluster, node, args.timeout, args.output_mode).map(drop))?;
    } else {
        let members = expect_dispensable(&cluster, nodes)?;
        args.older_feed.expect_another_source(&cluster, nodes).context("nothing was changed")?;
        let unknown = expect_reached_or_unheard(&cluster, nodes - members).unwrap_or_default();
        ensure!(
            unknown.is_empty(),
            "nothing was drained, as neither {} nor a replica that would hear it answers; check their `admin` ports and `clockwork status`",
            names(&cluster, unknown)
        );
        drain(&cluster, nodes, args.timeout, args.output_mode)?;
    }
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
    let members = expect_dispensable(cluster, nodes)?;
    let unknown =
        timeout.at_most(FORGOTTEN_WITHIN).until(|| expect_reached_or_unheard(cluster, nodes - members))?;
    // A move must work while its whole shard is down. It revokes the certificate, as a removal does.
    if !unknown.is_empty() {
        output_mode
            .say(format!("Nobody can tell whether {} runs. See that it is off.", names(cluster, unknown)));
    }
    wait_for_another_router(cluster, nodes)?;
    let shared = shared_processes(cluster, nodes);
    // One order covers a process, which may have ended before a second one came.
    let asked = shared.iter().fold(nodes, |asked, &it| (asked - it) | (it & nodes).iter().take(1).collect());
    let order = |node| match shared.iter().any(|it| it.contains(node)) {
        true => admin::drain_together(cluster, node, nodes),
        false => admin::drain(cluster, node, AfterDrain::Exit),
    };
    for (node, outcome) in survey(asked, order) {
        match outcome {
            Err(AdminError::Unreachable { .. }) if !members.contains(node) => {}
            Err(error @ AdminError::Unreachable { .. }) => {
                anyhow::bail!("{error}; if it has failed, run this again once the others have left it out")
            }
            outcome => outcome?,
        }
    }
    wait_until_drained(cluster, nodes, timeout, output_mode)?;
    for returning in shared.into_iter().map(|it| it - nodes).filter(|it| !it.is_empty()) {
        output_mode.say(format!("The process starts again with {}.", names(cluster, returning)));
    }
    Ok(())
}

/// All the nodes of each running process that has several, if one of those is among `nodes`.
fn shared_processes(cluster: &Cluster, nodes: NodeSet) -> Vec<NodeSet> {
    let grid = cluster.grid;
    let may_share = |node| grid.nodes().without(node).iter().any(|it| cluster.may_be_neighbours(node, it));
    let mut found = Vec::new();
    for (node, report) in survey(nodes.filter(may_share), |node| admin::process_status(cluster, node)) {
        let process = report.map(|it| it.neighbours.with(node)).ok();
        found.extend(process.filter(|it| it.len() > 1 && !found.contains(it)));
    }
    found
}

/// The `nodes`, and those that would drain with them.
pub fn with_neighbours(cluster: &Cluster, nodes: NodeSet) -> NodeSet {
    shared_processes(cluster, nodes).into_iter().fold(nodes, |all, it| all | it)
}

/// A process that the operator does not reach is down only if a replica that would hear it does not. Returns those of which no
/// such replica can be asked.
fn expect_reached_or_unheard(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<NodeSet> {
    let ask = |it| admin::process_status(cluster, it);
    let mut silent = survey(nodes, ask);
    silent.retain(|(_, report)| matches!(report, Err(AdminError::Unreachable { .. })));
    let reports = survey((cluster.grid.with_disks() - nodes).filter(|_| !silent.is_empty()), ask);
    let replicas: Vec<_> = reports.into_iter().filter_map(|(_, report)| report.ok()?.status).collect();
    let mut unknown = NodeSet::EMPTY;
    for (node, report) in silent {
        if replicas.iter().any(|it| (it.hears | it.standbys | it.hears_routers).contains(node)) {
            report
                .context("nothing was drained, as the replicas still hear a process that does not answer")?;
        }
        let talks_to = |shard| match cluster.grid.home_member(node) {
            Some(home) => home.shard == shard,
            None => node.is_router() || cluster.grid.spares_of(shard).contains(node),
        };
        // A replica that is stalled or left out may be the one that is cut off.
        let mut in_touch = replicas.iter().filter(|it| matches!(it.state, State::Serving | State::Sealed));
        if !in_touch.any(|it| it.roster.contains(node) || talks_to(it.shard)) {
            unknown = unknown | NodeSet::only(node);
        }
    }
    Ok(unknown)
}

/// Returns once `nodes`, which drain, are no members and no longer answer.
pub fn wait_until_drained(
    cluster: &Cluster,
    nodes: NodeSet,
    timeout: Timeout,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    timeout.until(|| {
        for (node, report) in survey(nodes, |node| admin::process_status(cluster, node)) {
            report.iter().try_for_each(|report| expect_not_draining(cluster, node, report))?;
        }
        let left = read_members(cluster, nodes)?.into_iter().map(|(node, _)| node).collect::<NodeSet>();
        ensure!(left.is_empty(), "the configuration still names {}", names(cluster, left));
        Ok(())
    })?;
    output_mode.say(format!("Drained {}.", names(cluster, nodes)));
    Ok(())
}

/// Fails with the stage of its drain, if the `report` of `node` shows one.
pub fn expect_not_draining(cluster: &Cluster, node: NodeId, report: &ProcessReport) -> anyhow::Result<()> {
    let stage = report.statuses().find_map(|status| status.drain).map(|stage| format!(": {stage}"));
    let stage = stage
        .or(report.leaves_with_neighbours.then(|| ": it waits for the other nodes of its process".into()));
    ensure!(
        !report.is_draining(),
        "{} is still draining{}",
        cluster.grid.name(node),
        stage.unwrap_or_default()
    );
    Ok(())
}

/// The members among `nodes`, if each shard can do without them and their neighbours.
pub fn expect_dispensable(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<NodeSet> {
    Ok(expect_harmless(cluster, Change::Drain(with_neighbours(cluster, nodes)))? & nodes)
}

/// Whether `node` is a member that neither the operator nor any other process of its shards hears. A shard that cannot leave it
/// out waits for just this node, so it can never be drained.
pub fn is_gone(cluster: &Cluster, node: NodeId) -> anyhow::Result<bool> {
    let is_silent = matches!(admin::process_status(cluster, node), Err(AdminError::Unreachable { .. }));
    if !is_silent || read_members(cluster, NodeSet::only(node))?.is_empty() {
        return Ok(false);
    }
    let reports = survey(cluster.grid.with_disks().without(node), |it| admin::process_status(cluster, it));
    let statuses = reports.iter().flat_map(|(_, report)| report).flat_map(|it| it.statuses());
    let peers: Vec<_> = statuses.filter(|it| it.members.contains(node)).collect();
    Ok(!peers.is_empty() && peers.iter().all(|it| !it.hears.contains(node)))
}

/// The members among `nodes`, as the arbiter has them: each process with every incarnation in which it is one.
pub fn read_members(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<Vec<(NodeId, Incarnation)>> {
    let members = read_configurations(cluster, nodes)?.into_iter().flat_map(|it| {
        it.members.into_iter().map(move |(replica, life)| (cluster.grid.node(replica, it.shard), life))
    });
    Ok(members.filter(|(process, _)| nodes.contains(*process)).collect())
}

/// The configurations of the shards that one of `nodes` may serve.
pub fn read_configurations(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<Vec<Configuration>> {
    let grid = cluster.grid;
    let nodes = nodes & grid.with_disks();
    if nodes.is_empty() {
        return Ok(Vec::new());
    }
    let may_serve = |process, shard| match grid.spares {
        0 => grid.shard_of(process) == shard,
        _ => grid.replica_id(process, shard).is_some(),
    };
    let reports = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?).report_every_shard();
    let read = |(_, report): (ShardId, Result<arbiter::Report, _>)| {
        let report = report.context("no node can hand over without the arbiter")?;
        report.configuration.context("the arbiter has no configuration; see `clockwork status`")
    };
    reports.into_iter().filter(|(shard, _)| nodes.iter().any(|it| may_serve(it, *shard))).map(read).collect()
}
