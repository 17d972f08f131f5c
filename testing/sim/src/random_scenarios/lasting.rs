//! The promise of f failures, whatever their kind. Nothing that has failed is mended until the rest have shown that they serve.

use rand::Rng;
use rand::seq::IteratorRandom;
use types::{NodeId, NodeSet, ShardId};

use super::steps::{pass_some_time, warm_up};
use super::witnesses::{any_shard, any_with_a_part, demand_lasting_service, raise_false_alarm};
use crate::failure::Step;
use crate::fault::Fault;
use crate::world::World;

const HOUR_NANOS: u64 = 3_600_000_000_000;

/// What can be wrong with one machine for good.
const LASTING: [Fault; 20] = [
    Fault::Kill,
    Fault::PowerCut,
    Fault::Pause,
    Fault::Loss,
    Fault::Bursts,
    Fault::Delay,
    Fault::BlackHole,
    Fault::Isolation,
    Fault::OneWay,
    Fault::PartialCut,
    Fault::Flapping,
    Fault::CutFromArbiter,
    Fault::CutFromArbiter,
    Fault::Skew,
    Fault::Drift,
    Fault::MonotonicJump,
    Fault::MonotonicDrift,
    Fault::SlowDisk,
    Fault::HungDisk,
    Fault::HungDisk,
];

/// What ends a process each time that it is started.
const RECURRING: [Fault; 5] =
    [Fault::Kill, Fault::PowerCut, Fault::FullDisk, Fault::FullDisk, Fault::FailedSync];

pub fn faults(world: &mut World) -> Step {
    warm_up(world)?;
    world.fail_some_voters();
    serve_beside(world, break_machine)
}

/// These leave their machines looking healthy in most ways.
pub fn partial_faults(world: &mut World) -> Step {
    warm_up(world)?;
    world.slow_some_voters();
    serve_beside(world, break_one_part)
}

/// Many faults stop nothing until the next change of epoch, so sound machines keep looking dead for a moment.
fn serve_beside(world: &mut World, strike: fn(&mut World, NodeId) -> Step<NodeSet>) -> Step {
    let (shard, mut failed) = (any_shard(world), NodeSet::EMPTY);
    for _ in 1..world.parameters.settings.min_copies {
        raise_false_alarms(world, shard, failed)?;
        let victim = any_with_a_part(world, shard);
        if !failed.contains(victim) {
            failed = failed | strike(world, victim)?;
        }
    }
    for _ in 0..2 {
        raise_false_alarms(world, shard, failed)?;
        demand_lasting_service(world)?;
        let sound = any_with_a_part(world, shard);
        // A spare that has been asked to leave takes no place, so none is if the witnesses may fill.
        if !failed.contains(sound) && !world.parameters.is_replaced_soon() && world.rng.one_in(3) {
            world.supervise(sound);
            world.drain(sound);
        }
    }
    // The witnesses may be small enough to fill meanwhile, unless a replica is readmitted or replaced.
    if world.parameters.is_replaced_soon() {
        world.run_for(world.parameters.replace_after() * 2 + world.parameters.slots(1_000))?;
    }
    demand_lasting_service(world)
}

/// The end of a false alarm would mend a machine that has `failed`, so those have none.
fn raise_false_alarms(world: &mut World, shard: ShardId, failed: NodeSet) -> Step {
    for _ in 0..world.rng.random_range(0..=2) {
        let victim = any_with_a_part(world, shard);
        if !failed.contains(victim) {
            raise_false_alarm(world, victim)?;
        }
    }
    pass_some_time(world)
}

/// Returns the processes on that machine.
fn break_machine(world: &mut World, victim: NodeId) -> Step<NodeSet> {
    let processes = world.parameters.spares.on_machine_of(world.grid(), victim);
    match world.rng.random_range(0..8) {
        0 => {
            let step = world.rng.signed(1_000_000..=10 * HOUR_NANOS);
            world.step_wall_clocks(processes, step);
        }
        1 | 2 => {
            let fault = world.rng.pick(&RECURRING);
            processes.iter().for_each(|process| world.begin_crash_loop(fault, process));
        }
        _ => {
            let fault = world.rng.pick(&LASTING);
            processes.iter().try_for_each(|process| world.strike_for_good(fault, process))?;
        }
    }
    Ok(processes)
}

/// Returns the processes on that machine.
fn break_one_part(world: &mut World, victim: NodeId) -> Step<NodeSet> {
    let other = (world.members() | world.standbys())
        .without(victim)
        .iter()
        .choose(&mut world.rng)
        .expect("it has a peer");
    match world.rng.random_range(0..4) {
        0 => world.disk_trouble(victim).are_parts_hung = true,
        1 => {
            let delay = world.rng.span(world.parameters.slots(1), world.parameters.slots(2_000));
            world.disk_trouble(victim).part_delay = delay;
        }
        kind => {
            world.change_layers(victim, |faults| {
                faults.network.cut_to = NodeSet::only(other);
                faults.network.cut_from = NodeSet::only(other).filter(|_| kind == 2);
            });
        }
    }
    Ok(world.parameters.spares.on_machine_of(world.grid(), victim))
}
