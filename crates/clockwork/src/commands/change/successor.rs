//! Having a spare copy a replica's shard before that replica leaves, so that the shard never has a copy fewer.
//!
//! The new host of a move cannot make that copy, as two processes cannot have one name.

use std::time::Duration;

use anyhow::{Context, ensure};
use config::Cluster;
use protocol::Stage;
use server::admin::{self, AfterDrain, Lineup};
use types::{Configuration, NodeId, NodeSet, ReplicaSet};

use super::drain::{expect_dispensable, read_configurations, wait_until_drained};
use super::output_mode::OutputMode;
use super::wait::Timeout;

const TIME_TO_RECRUIT: Duration = Duration::from_secs(20);
const TIME_TO_SETTLE: Duration = Duration::from_secs(10);

/// Whether `node` is a member without which its shard would have fewer than `min_copies` replicas.
pub fn is_needed_as_copy(cluster: &Cluster, node: NodeId) -> anyhow::Result<bool> {
    let Some(configuration) = configuration_with_member(cluster, node)? else { return Ok(false) };
    let others: ReplicaSet =
        configuration.member_set().replicas().filter(|it| cluster.grid.node(it, configuration.shard) != node);
    Ok(configuration.machines(others) < configuration.settings.min_copies.into())
}

/// Whether some shard counts on the disk of `node`, which need not be a member for that (Rule 18).
pub fn is_counted(cluster: &Cluster, node: NodeId) -> anyhow::Result<bool> {
    is_among(cluster, node, Configuration::relied_on)
}

/// Whether `node` is no member, but has a copy of the state that its shard counts on.
pub fn is_retired_replica(cluster: &Cluster, node: NodeId) -> anyhow::Result<bool> {
    is_among(cluster, node, |it| (it.listed() - it.member_set()).replicas())
}

fn is_among(
    cluster: &Cluster,
    node: NodeId,
    list: impl Fn(&Configuration) -> ReplicaSet,
) -> anyhow::Result<bool> {
    let configurations = read_configurations(cluster, NodeSet::only(node))?;
    Ok(configurations.iter().any(|it| cluster.grid.nodes_of(it.shard, list(it)).contains(node)))
}

/// Drains `node` once a spare has caught up with its shard. Returns that spare, when it has the place.
pub fn hand_over(
    cluster: &Cluster,
    node: NodeId,
    timeout: Timeout,
    output_mode: OutputMode,
) -> anyhow::Result<NodeId> {
    let name = cluster.grid.name(node);
    expect_dispensable(cluster, NodeSet::only(node))?;
    let status =
        admin::status(cluster, node).with_context(|| format!("{name} has no replica to hand over"))?.status;
    ensure!(
        !(status.spares_with_room | status.recruits).is_empty(),
        "no spare that stands by has the room to take over from {name}; nothing was changed, so add or start one"
    );
    let (configuration, set) = timeout.at_most(TIME_TO_RECRUIT).until(|| place_of(cluster, node))?;
    output_mode.say(format!(
        "A spare copies shard {} to take over from {name}. `clockwork status` shows how far it is.",
        status.shard.0
    ));
    // If the node is evicted meanwhile, the recruit has its place without any drain.
    let heir = || -> anyhow::Result<Option<NodeId>> {
        let configurations = read_configurations(cluster, NodeSet::only(node))?;
        let now = configurations.iter().find(|it| it.shard == configuration.shard);
        let holder = now
            .map(|it| it.holder_of(set))
            .filter(|&holder| now.is_some_and(|it| it.member_set().contains(holder)));
        Ok(holder.map(|it| cluster.grid.node(it, configuration.shard)).filter(|&it| it != node))
    };
    let ask = || {
        admin::find_successor(cluster, node)?;
        recruit_for(cluster, node)
    };
    // An epoch lasts for `hung_after` before its lists are changed.
    let patience = TIME_TO_RECRUIT + cluster.settings.slot() * cluster.tuning.hung_after;
    timeout.at_most(patience).until(|| heir()?.map_or_else(ask, Ok))?;
    let copy = || {
        if let Some(heir) = heir()? {
            return Ok(heir);
        }
        let successor = ask()?;
        let progress = admin::status(cluster, successor)?.status.progress;
        let is_ready = progress.is_some_and(|it| it.stage == Stage::Ready);
        ensure!(is_ready, "{} has yet to catch up", cluster.grid.name(successor));
        Ok(successor)
    };
    let successor = timeout.until(copy).with_context(|| format!("{name} was not drained"))?;
    // The standbys learn a moment late of the epoch that named the recruit, and until then the node refuses.
    let order = || {
        expect_dispensable(cluster, NodeSet::only(node))?;
        Ok(admin::drain(cluster, node, AfterDrain::Exit)?)
    };
    timeout.at_most(TIME_TO_SETTLE).until(order)?;
    wait_until_drained(cluster, NodeSet::only(node), timeout, output_mode)?;
    let heir = cluster.grid.name(successor);
    let has_place =
        || configuration_with_member(cluster, successor)?.map(drop).context("it has yet to be admitted");
    timeout.until(has_place).with_context(|| format!("{heir} has not taken over, so start {name} again"))?;
    output_mode.say(format!("{heir} has the place of {name}."));
    Ok(successor)
}

/// The recruit for the place of `node`.
fn recruit_for(cluster: &Cluster, node: NodeId) -> anyhow::Result<NodeId> {
    let ((configuration, set), grid) = (place_of(cluster, node)?, cluster.grid);
    let shard = configuration.shard;
    let recruit = configuration.recruits.get(&set).map(|&it| grid.node(it, shard));
    recruit.filter(|&it| grid.with_disks().contains(it)).context(
        "no spare has been recruited; it needs room, and a machine that has no other replica of the shard",
    )
}

/// The configuration in which `node` is a member, and the replica set whose place it has there.
fn place_of(cluster: &Cluster, node: NodeId) -> anyhow::Result<(Configuration, u8)> {
    let configuration = configuration_with_member(cluster, node)?.context("it is no member just now")?;
    let set = cluster.grid.replica_id(node, configuration.shard).and_then(|it| configuration.set_of(it));
    Ok((configuration, set.context("it has no replica's place")?))
}

/// That of the shard in which `node` is a member as a replica.
fn configuration_with_member(cluster: &Cluster, node: NodeId) -> anyhow::Result<Option<Configuration>> {
    let mut configurations = read_configurations(cluster, NodeSet::only(node))?.into_iter();
    Ok(configurations.find(|it| Lineup::recorded(it, cluster.grid).replicas().contains(node)))
}
