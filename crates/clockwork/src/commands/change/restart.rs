//! `clockwork restart`. Each node or router drains and then executes its program again, so whatever supervises it sees one
//! process throughout, and no login to its host is needed.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use config::Cluster;
use serde_json::json;
use server::admin::{self, AfterDrain};
use types::{NodeId, NodeSet};

use super::drain::{expect_dispensable, expect_not_draining, read_members, with_neighbours};
use super::feed::OlderFeed;
use super::last_router::wait_for_another_router;
use super::output_mode::OutputMode;
use super::voters;
use super::wait::{Timeout, expect_standbys_around, expect_whole_around};
use crate::cluster_file::{ClusterFile, select_processes};

/// A sound path has passed its trials by then.
const TIME_FOR_STANDBYS: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Each process takes up its cluster file afresh, and the release that is now at its program's path. Nodes \
    that share a process restart together."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Such as r1s0, router2 or arbiter0, or r1 for a whole replica set, or voters
    #[arg(default_value = "all", value_delimiter = ',')]
    nodes: Vec<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    older_feed: OlderFeed,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let (of_voters, others): (Vec<_>, Vec<_>) = args
        .nodes
        .iter()
        .map(String::as_str)
        .partition(|name| *name == "voters" || name.starts_with("arbiter"));
    let nodes = select_processes(&cluster, others.iter().copied())?;
    let mut chosen = Vec::new();
    for name in of_voters.iter().filter(|&&name| name != "voters") {
        chosen.push(cluster.find_voter(Some(name))?);
    }
    if of_voters.contains(&"voters") || others.contains(&"all") {
        chosen = cluster.voters.iter().collect();
    }
    if let Some(first) = nodes.iter().next()
        && let Err(obstacle) = expect_whole_around(&cluster, first)
    {
        args.output_mode.say(format!("Waiting, as {obstacle}."));
        args.timeout.until(|| expect_whole_around(&cluster, first)).context("no node was restarted")?;
    }
    for voter in chosen {
        voters::restart(&cluster, voter, args.timeout, args.output_mode)
            .with_context(|| format!("stopped at {}", voter.name))?;
    }
    let mut left = nodes;
    while let Some(first) = left.iter().next() {
        let started = Instant::now();
        let process = restart(&cluster, first, args.timeout, args.older_feed)
            .with_context(|| format!("stopped at {}", cluster.grid.name(first)))?;
        let seconds = started.elapsed().as_secs_f64();
        for node in process.iter() {
            let (name, version) = (cluster.grid.name(node), admin::process_status(&cluster, node)?.version);
            args.output_mode
                .say(format!("{name} serves again after {seconds:.1} s, with version {version}."));
            args.output_mode.report(&json!({ "restarted": name, "seconds": seconds, "version": version }));
        }
        left = left - process;
    }
    Ok(())
}

/// Restarts the process of `node`, and returns all that this runs.
fn restart(
    cluster: &Cluster,
    node: NodeId,
    timeout: Timeout,
    older_feed: OlderFeed,
) -> anyhow::Result<NodeSet> {
    let until_whole = |nodes: NodeSet| {
        for node in nodes.iter() {
            timeout.until(|| expect_whole_around(cluster, node))?;
            // A restart may be the cure for a standby's path. Whether a node can go without one is weighed below.
            _ = timeout.at_most(TIME_FOR_STANDBYS).until(|| expect_standbys_around(cluster, node));
        }
        anyhow::Ok(nodes)
    };
    let alone = until_whole(NodeSet::only(node))?;
    if node.is_router() {
        wait_for_another_router(cluster, alone)?;
        admin::drain(cluster, node, AfterDrain::Restart)?;
        // The old process drains until it ends, so the cluster is whole only with the new one.
        return until_whole(alone);
    }
    let nodes = with_neighbours(cluster, alone);
    until_whole(nodes - alone)?;
    expect_dispensable(cluster, nodes)?;
    older_feed.wait_for_another_source(cluster, nodes, timeout)?;
    let before = read_members(cluster, nodes)?;
    admin::drain(cluster, node, AfterDrain::Restart)?;
    timeout.until(|| {
        nodes.iter().try_for_each(|node| {
            expect_not_draining(cluster, node, &admin::process_status(cluster, node)?)
        })?;
        ensure!(
            !read_members(cluster, nodes)?.iter().any(|member| before.contains(member)),
            "it has yet to leave"
        );
        Ok(())
    })?;
    until_whole(nodes)
}
