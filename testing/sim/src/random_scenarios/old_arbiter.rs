//! Rule 21 at its hardest: an arbiter that has gone back is reached only by those who have missed what it has forgotten.
//!
//! A storm seldom brings that about, as it takes a partition that turns round at the very moment.

use rand::Rng;
use types::{NodeId, NodeSet};

use super::steps::warm_up;
use crate::Trace;
use crate::failure::Step;
use crate::world::{ArbiterDisk, Death, Snapshot, World};

pub fn goes_back(world: &mut World) -> Step {
    warm_up(world)?;
    let rounds = world.rng.random_range(1..=3);
    let (remembered, mut pasts, mut near) = (world.rng.random_range(0..rounds), Vec::new(), NodeSet::EMPTY);
    for round in 0..rounds {
        if round == remembered {
            pasts = remember_disks(world);
        }
        near = world.machines().filter(|_| !world.rng.one_in(3) || world.rng.one_in(4));
        near = whole_machines(world, near);
        leave_arbiter_to(world, near)?;
    }
    // The machine that goes back with the arbiter is on its side, and so may be some that know better.
    let far = (world.machines() - near) | near.filter(|_| world.rng.one_in(8));
    let far = whole_machines(world, far | pasts.iter().map(|&(process, _)| process).collect());
    restore_disks(world, pasts)?;
    leave_arbiter_to(world, far)
}

fn whole_machines(world: &World, processes: NodeSet) -> NodeSet {
    let spares = world.parameters.spares;
    processes.iter().fold(NodeSet::EMPTY, |all, it| all | spares.on_machine_of(world.grid(), it))
}

/// The arbiter's machine is one of the f, and may have the first spare whether or not the cluster file says so.
fn remember_disks(world: &mut World) -> Vec<(NodeId, Snapshot)> {
    world.save_arbiter();
    let (spare, spares) = (NodeId::spare(0), world.parameters.spares);
    let is_alone = whole_machines(world, NodeSet::only(spare)).len() == 1;
    let shares =
        spares.arbiters_host.is_some() || (is_alone && world.holders().filter(|it| it == spare).is_empty());
    let mut failing = NodeSet::only(spare).filter(|_| shares && !world.rng.one_in(4));
    for _ in 2..world.parameters.settings.min_copies {
        failing = failing | NodeSet::only(world.any_machine()).filter(|_| world.rng.one_in(2));
    }
    whole_machines(world, failing).iter().map(|process| (process, world.disk(process).snapshot())).collect()
}

fn restore_disks(world: &mut World, pasts: Vec<(NodeId, Snapshot)>) -> Step {
    let disk = world.rng.weighted(&[(4, ArbiterDisk::Saved), (1, ArbiterDisk::Old), (1, ArbiterDisk::Empty)]);
    for (process, past) in pasts {
        match disk {
            ArbiterDisk::Empty => world.destroy(process)?,
            _ => world.roll_back(process, &past)?,
        }
    }
    world.restart_arbiter(disk);
    Ok(())
}

/// Only the `near` machines reach the arbiter and each other for a while. The others stand still, or run on among themselves.
fn leave_arbiter_to(world: &mut World, near: NodeSet) -> Step {
    world.heal();
    world.say(Trace::Events, format_args!("== only {near:?} reach the arbiter"));
    let (far, stands_still) = (world.machines() - near, world.rng.one_in(2));
    let span = world.rng.span(world.parameters.slots(300), world.parameters.slots(2_000));
    for process in far.iter() {
        world.set_reaches_arbiter(process, false);
        for other in near.iter() {
            world.link_faults(process, other).is_cut = true;
            world.link_faults(other, process).is_cut = true;
        }
        if stands_still {
            world.pause(process, span);
        }
    }
    for process in near.filter(|_| world.rng.one_in(6)).iter() {
        world.stop(process, Death::Killed);
        world.start(process);
    }
    world.run_for(span)
}
