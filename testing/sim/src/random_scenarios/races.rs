//! Races that the model found and storms do not reach, each told step by step on the real code.

use std::time::Duration;

use rand::seq::SliceRandom;
use types::NodeId;

use super::steps::{demand_every_shard_decides, leave_behind, pass_some_time, warm_up};
use crate::failure::{Step, demand};
use crate::world::{Death, World};

/// A lone survivor comes back with a disk from before its epoch. Its stale peer has everything up to the last
/// cut, and with that the disk would look good. The survivor's own answers are gone, so it must refuse (Rule 10).
pub fn stale_peer(world: &mut World) -> Step {
    let survivor = world.any_node();
    let peer = NodeId(1 - survivor.0);
    warm_up(world)?;
    let past = world.disk(survivor).snapshot();
    demand_every_shard_decides(world)?;
    // With nothing in flight, the peer's log ends at the cut.
    world.set_traffic(false);
    world.demand("every request has its answer", |world| world.unfinished_errands() == 0)?;
    leave_behind(world, peer)?;
    world.set_traffic(true);
    demand_every_shard_decides(world)?;

    let epoch = world.configuration_of(survivor).epoch;
    world.stop(survivor, Death::PowerCut);
    world.disk(survivor).restore(&past);
    for node in [survivor, peer] {
        world.change_layers(node, |faults| faults.network.cut_arbiter = true);
        world.start(node);
    }
    world.run_for(world.parameters.slots(300))?;
    world.heal();
    // Longer than a cold start waits for anything.
    world.run_for(world.parameters.slots(3 * world.parameters.tuning.hung_after))?;
    demand!(
        world.configuration_of(survivor).epoch == epoch,
        Membership,
        "an epoch began from a rolled-back disk"
    );
    world.demand("it says that it is stuck", |world| world.is_stuck(survivor))
}

/// A replica's disk goes back within its epoch, which nothing on that disk shows. Its peers have lost their memories, and it
/// must wait for their disks, in whatever order they start (Rule 10). Only a few storms in a thousand bring all that together.
pub fn old_disk(world: &mut World) -> Step {
    let node = world.any_node();
    warm_up(world)?;
    let past = world.disk(node).snapshot();
    demand_every_shard_decides(world)?;
    pass_some_time(world)?;

    let mut replicas: Vec<_> = world.members_with(node).iter().collect();
    replicas.iter().for_each(|&it| world.stop(it, Death::PowerCut));
    world.count_as_bad(node, &[world.as_replica(node)]);
    world.disk(node).restore(&past);
    replicas.shuffle(&mut world.rng);
    replicas.into_iter().try_for_each(|it| {
        world.start(it);
        pass_some_time(world)
    })
}

/// A joiner's call for a checkpoint is slow, and meanwhile its source goes on to a new epoch and takes one there.
/// The joiner learns of that epoch from nobody. The world itself objects if it installs what it is offered.
pub fn later_checkpoint(world: &mut World) -> Step {
    let joiner = world.any_node();
    warm_up(world)?;
    leave_behind(world, joiner)?;
    world.disk(joiner).wipe();
    world.stall_calls();
    world.start(joiner);
    let source_of_joiner = |world: &World| world.status(joiner)?.progress?.source;
    world.demand("it asks for a checkpoint", |world| source_of_joiner(world).is_some())?;
    let source = source_of_joiner(world).expect("demanded above");

    world.change_layers(joiner, |faults| faults.network.cut_arbiter = true);
    world.pause(joiner, Duration::from_secs(3_600));
    world.lose_datagrams_of(source);
    world.members_with(source).without(source).iter().try_for_each(|third| leave_behind(world, third))?;
    world.demand("the source has a checkpoint of its new epoch", |world| {
        let checkpoint = world.status(source).and_then(|status| status.checkpoint);
        checkpoint.is_some_and(|it| it.slot >= world.configuration_of(source).first_slot)
    })?;

    world.release_calls();
    world.pause(joiner, Duration::ZERO);
    world.run_for(world.parameters.slots(world.parameters.tuning.crash_after))?;
    pass_some_time(world)
}
