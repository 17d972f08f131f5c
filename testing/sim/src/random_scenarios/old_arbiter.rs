//! Rule 21 at its hardest: an arbiter that has gone back is reached only by those who have missed what it has forgotten.
//!
//! A storm seldom brings that about, as it takes a partition that turns round at the very moment.

use rand::Rng;
use types::{Grid, NodeId, NodeSet};

use super::steps::pass_some_time;
use crate::Trace;
use crate::failure::Step;
use crate::world::{ArbiterDisk, Death, LinkFaults, Observation, Snapshot, World};

/// In half of the runs the operator changes the cluster file meanwhile, and only those on the arbiter's side get the new one.
pub fn goes_back(world: &mut World) -> Step {
    let mut files = draw_files(world).into_iter();
    let (mut file, is_changing) = (files.next().expect("a cluster begins with a file"), files.len() > 0);
    boot(world, file)?;
    let rounds = world.rng.random_range(1..=3);
    let (remembered, mut pasts, mut near) = (world.rng.random_range(0..rounds), Vec::new(), NodeSet::EMPTY);
    for round in 0..rounds {
        if round == remembered {
            pasts = remember_disks(world, is_changing);
        }
        near = world.machines().filter(|_| !world.rng.one_in(3));
        near = whole_machines(world, near);
        if !world.rng.one_in(3) {
            file = files.next().unwrap_or(file);
        }
        hand_out(world, file, near | world.grid().router_ids());
        leave_arbiter_to(world, near, file)?;
    }
    // The machine that goes back with the arbiter is on its side, and so may be some that know better.
    let far = (world.machines() - near) | near.filter(|_| world.rng.one_in(8));
    let far = whole_machines(world, far | pasts.iter().map(|&(process, _)| process).collect());
    restore_disks(world, pasts)?;
    leave_arbiter_to(world, far, file)?;
    hand_out(world, world.grid(), world.grid().processes());
    Ok(())
}

/// The cluster files in the order in which the operator writes them.
fn draw_files(world: &mut World) -> Vec<Grid> {
    let whole = world.grid();
    let (fewer_spares, fewer_replicas) =
        (Grid { spares: whole.spares - 1, ..whole }, Grid { replicas: whole.replicas - 1, ..whole });
    match world.rng.random_range(0..4) {
        0 if whole.spares > 1 => vec![fewer_spares, whole],
        0 | 1 if whole.replicas > 2 => vec![whole, fewer_replicas, whole],
        _ => vec![whole],
    }
}

fn hand_out(world: &mut World, file: Grid, processes: NodeSet) {
    for process in processes.iter() {
        world.set_grid(process, file);
        world.set_min_copies(process, file.replicas);
    }
}

fn boot(world: &mut World, file: Grid) -> Step {
    world.keep_crashed_nodes_down();
    hand_out(world, file, world.grid().processes());
    file.processes().iter().for_each(|process| world.start(process));
    world.demand("all nodes and routers serve", |world| world.all_serve())?;
    world.set_traffic(true);
    pass_some_time(world)
}

fn whole_machines(world: &World, processes: NodeSet) -> NodeSet {
    let spares = world.parameters.spares;
    processes.iter().fold(NodeSet::EMPTY, |all, it| all | spares.on_machine_of(world.grid(), it))
}

/// The arbiter's machine is one of the f, and may have the first spare whether or not the cluster file says so.
fn remember_disks(world: &mut World, is_changing: bool) -> Vec<(NodeId, Snapshot)> {
    world.save_arbiter();
    let (spare, spares) = (NodeId::spare(0), world.parameters.spares);
    let is_alone = whole_machines(world, NodeSet::only(spare)).len() == 1;
    let shares = spares.arbiters_host.is_some() || is_alone;
    let mut failing = NodeSet::only(spare).filter(|_| shares && !world.rng.one_in(4));
    // A cluster that loses a replica is promised one failure fewer, and so is one whose file gives that spare a machine of its own.
    let is_used_up = is_changing || (spares.arbiters_host.is_none() && !failing.is_empty());
    for _ in 2..world.parameters.settings.min_copies - u8::from(is_used_up) {
        failing = failing | NodeSet::only(world.any_machine()).filter(|_| world.rng.one_in(2));
    }
    whole_machines(world, failing).iter().map(|process| (process, world.disk(process).snapshot())).collect()
}

fn restore_disks(world: &mut World, pasts: Vec<(NodeId, Snapshot)>) -> Step {
    let disk = world.rng.weighted(&[(4, ArbiterDisk::Saved), (1, ArbiterDisk::Old), (1, ArbiterDisk::Empty)]);
    // Once the spare has had a place, its machine is one failure with the arbiter's only if the file says so.
    let has_had_place =
        |it| world.observations.iter().filter_map(Observation::epoch).any(|roles| roles.holders.contains(it));
    let is_spared = world.parameters.spares.arbiters_host.is_none() && has_had_place(NodeId::spare(0));
    for (process, past) in pasts.into_iter().filter(|&(it, _)| !(is_spared && it == NodeId::spare(0))) {
        match disk {
            ArbiterDisk::Empty => world.destroy(process)?,
            _ => world.roll_back(process, &past)?,
        }
    }
    world.restart_arbiter(disk);
    Ok(())
}

/// Only the `near` machines reach the arbiter and each other for a while. The others stand still, or run on among themselves.
fn leave_arbiter_to(world: &mut World, near: NodeSet, file: Grid) -> Step {
    for process in world.machines().iter() {
        world.machines().iter().for_each(|other| *world.link_faults(process, other) = LinkFaults::default());
        world.set_reaches_arbiter(process, true);
    }
    file.processes().iter().for_each(|process| world.start(process));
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
    for process in (near & file.processes()).filter(|_| world.rng.one_in(6)).iter() {
        world.stop(process, Death::Killed);
        world.start(process);
    }
    world.run_for(span)
}
