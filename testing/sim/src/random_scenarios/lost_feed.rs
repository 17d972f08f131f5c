//! The feed is part of a copy: whoever is away meanwhile, f machines may lose theirs and none of it is lost (Rule 18).

use rand::Rng;
use types::NodeSet;

use super::steps::{pass_some_time, warm_up};
use super::witnesses::{any_shard, any_with_a_part, raise_false_alarm};
use crate::failure::Step;
use crate::fault::Fault;
use crate::world::World;

pub fn amid_false_alarms(world: &mut World) -> Step {
    warm_up(world)?;
    let (shard, mut harmed) = (any_shard(world), NodeSet::EMPTY);
    for _ in 0..world.rng.random_range(4..=14) {
        let victim = any_with_a_part(world, shard);
        if world.rng.one_in(3) {
            raise_false_alarm(world, victim)?;
        } else {
            let fault = world.rng.pick(&[Fault::Pause, Fault::Isolation, Fault::PowerCut]);
            let span = world.rng.span(world.parameters.slots(200), world.parameters.slots(2_000));
            world.inflict(fault, victim, span)?;
            pass_some_time(world)?;
        }
        let loser = world.rng.node(world.roles(shard).replicas).expect("an epoch has a replica");
        let is_allowed = harmed.with(loser).len() < world.parameters.settings.min_copies.into();
        if is_allowed && !world.roles(shard).witnesses.is_empty() {
            harmed = harmed.with(loser);
            world.lose_feed(loser);
        }
        pass_some_time(world)?;
    }
    Ok(())
}
