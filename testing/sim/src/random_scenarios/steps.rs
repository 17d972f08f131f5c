//! The steps that several scenarios share.

use std::time::Duration;

use protocol::Stuck;
use types::{NodeId, NodeSet};

use crate::failure::Step;
use crate::world::{Death, Purpose, World};

/// Starts the cluster, and lets it serve for a while with nothing wrong.
pub fn warm_up(world: &mut World) -> Step {
    world.heal();
    demand_all_serve(world)?;
    world.set_traffic(true);
    pass_some_time(world)
}

pub fn pass_some_time(world: &mut World) -> Step {
    let span = world.rng.span(world.parameters.slots(20), world.parameters.slots(300));
    world.run_for(span)
}

/// Evicts `node`, and lets the others answer requests that it never sees. If they are too few for that, they must say so (Rule 16).
pub fn leave_behind(world: &mut World, node: NodeId) -> Step {
    world.stop(node, Death::PowerCut);
    let others = world.members_with(node).without(node);
    let machines = (others | world.standbys()).iter().map(|it| world.parameters.spares.machine_of(it));
    if machines.collect::<NodeSet>().len() >= world.parameters.settings.min_copies.into() {
        world.demand("it is evicted", |world| !world.members().contains(node))?;
    } else {
        world.demand("the others wait for a copy", |world| {
            let reason = |other| world.status(other)?.stuck;
            others.iter().all(|other| matches!(reason(other), Some(Stuck::TooFewCopies { .. })))
        })?;
    }
    pass_some_time(world)
}

pub fn demand_all_serve(world: &mut World) -> Step {
    world.demand("all nodes and routers serve", |world| world.all_serve())
}

pub fn demand_every_shard_decides(world: &mut World) -> Step {
    for shard in world.shards().iter() {
        let proof = world.workload.proof(shard, world.gateways_time());
        world.submit(Duration::ZERO, proof, Purpose::Proof);
    }
    world.demand("every shard decides a new request", |world| world.unfinished(Purpose::Proof) == 0)
}
