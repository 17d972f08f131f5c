//! The scenario of an operator who changes a healthy cluster. The storms make the same changes amid faults.

use types::{Grid, NodeSet};

use super::steps::{demand_all_serve, demand_every_shard_decides, pass_some_time, warm_up};
use crate::failure::{Step, demand};
use crate::probe::Probe;
use crate::world::{Death, World};

pub fn operate(world: &mut World) -> Step {
    world.checker.slot_clocks.demand_agreement(true);
    warm_up(world)?;
    let (grid, node) = (world.grid(), world.any_node());
    drain(world, NodeSet::only(node))?;
    drain(world, grid.home_nodes(grid.shard_of(node)))?;
    if let Some(router) = world.rng.node(grid.router_ids()) {
        world.drain(router);
        world.demand("the router has left", |world| world.tally.has_reached(Probe::RouterDrained))?;
        demand_all_serve(world)?;
    }
    remove_a_replica(world)
}

/// Each of `nodes` leaves and comes back, and no epoch meanwhile is short of replicas.
fn drain(world: &mut World, nodes: NodeSet) -> Step {
    let (grid, least) = (world.grid(), usize::from(world.parameters.settings.min_copies));
    let incarnation =
        |world: &World, node| world.configuration_of(node).members.get(&grid.replica_of(node)).copied();
    let first: Vec<_> = nodes.iter().map(|node| (node, incarnation(world, node))).collect();
    let mut fewest = usize::MAX;
    nodes.iter().for_each(|node| world.drain(node));
    world.demand("each has left", |world| {
        fewest = nodes.iter().map(|node| world.members_with(node).len()).fold(fewest, usize::min);
        first.iter().all(|&(node, then)| incarnation(world, node) != then)
    })?;
    demand!(fewest >= least, Membership, "a drain left a shard with {fewest} replicas");
    demand_all_serve(world)
}

/// Its nodes come back with their old files and disks. Not even a cold start may count them.
fn remove_a_replica(world: &mut World) -> Step {
    let whole = world.grid();
    let fewer = Grid { replicas: whole.replicas - 1, ..whole };
    for node in whole.processes().iter() {
        world.set_replicas(node, fewer.replicas);
    }
    let has_shrunk = |world: &mut World| {
        let knows = |node| world.status(node).is_some_and(|status| status.replicas == fewer.replicas);
        world.serving() == fewer.nodes() && fewer.nodes().iter().all(knows)
    };
    world.demand("the replica is gone", has_shrunk)?;
    if world.rng.one_in(2) {
        whole.nodes().iter().for_each(|node| world.stop(node, Death::PowerCut));
    }
    whole.nodes().iter().for_each(|node| world.start(node));
    world.demand("the rest serve", has_shrunk)?;
    demand_every_shard_decides(world)?;
    pass_some_time(world)?;
    let members = world.members();
    demand!(members == fewer.nodes(), Membership, "a removed node is among {members:?}");
    Ok(())
}
