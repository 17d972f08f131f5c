//! The scenario of an operator who splits shards, and their halves, during a storm.

use super::steps::{demand_all_serve, pass_some_time, warm_up};
use crate::failure::Step;
use crate::world::World;

/// The storm may leave a split at any stage. It must end or undo itself from there, and a new order must then succeed.
pub fn amid_faults(world: &mut World) -> Step {
    warm_up(world)?;
    world.begin_splits();
    world.begin_storm();
    world.run_for(world.parameters.fault_schedule.length)?;
    world.heal();
    demand_all_serve(world)?;
    world.demand("no spare keeps the folder of a child that was not born", |world| {
        let shards = world.shards();
        world.machines().iter().flat_map(|it| world.disk(it).in_use()).all(|it| shards.contains(it.shard))
    })?;
    // Otherwise spares may have replaced nodes, and too few be left.
    let has_spares_left = !world.parameters.is_replaced_soon();
    for (_, child) in world.parameters.splits().filter(|_| has_spares_left) {
        world.demand("the child is born", |world| {
            world.order_split(child);
            world.shards().contains(child)
        })?;
    }
    pass_some_time(world)
}
