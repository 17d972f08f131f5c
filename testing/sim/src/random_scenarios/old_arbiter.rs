//! The voters' rules at their hardest: voters that have gone back are reached only by those who have missed what they have forgotten,
//! and the voters that remember are on the other side.
//!
//! A storm seldom brings that about, as it takes a partition that turns round at the very moment.

use rand::Rng;
use rand::seq::SliceRandom;
use register::VoterId;
use types::{Grid, NodeId, NodeSet};

use super::steps::pass_some_time;
use crate::Trace;
use crate::failure::Step;
use crate::world::{Death, LinkFaults, Party, Snapshot, VoterDisk, World};

/// In half of the runs the operator changes the cluster file meanwhile, and only those on the arbiter's side get the new one.
pub fn goes_back(world: &mut World) -> Step {
    let mut files = draw_files(world).into_iter();
    let (mut file, is_changing) = (files.next().expect("a cluster begins with a file"), files.len() > 0);
    boot(world, file)?;
    // Just enough voters are in reach of each side, and the two have only those in common that forget.
    let mut voters: Vec<_> = world.parameters.voter_ids().collect();
    voters.shuffle(&mut world.rng);
    let (majority, f) = (voters.len() / 2 + 1, usize::from(world.parameters.voter_faults()));
    let (first_side, forgetful) = (&voters[..majority], &voters[majority - f..majority]);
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
        leave_voters_to(world, first_side, near, file)?;
    }
    // The machines that go back with those voters are on their side, and so may be some that know better.
    let far = (world.machines() - near) | near.filter(|_| world.rng.one_in(8));
    let far = whole_machines(world, far | pasts.iter().map(|&(process, _)| process).collect());
    restore_disks(world, forgetful, pasts)?;
    leave_voters_to(world, &voters[majority - f..], far, file)?;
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

/// A cluster that loses a replica is promised one failure fewer.
fn remember_disks(world: &mut World, is_changing: bool) -> Vec<(NodeId, Snapshot)> {
    world.save_voters();
    let mut failing = NodeSet::EMPTY;
    for _ in 1..world.parameters.settings.min_copies - u8::from(is_changing) {
        failing = failing | NodeSet::only(world.any_machine()).filter(|_| world.rng.one_in(2));
    }
    whole_machines(world, failing).iter().map(|process| (process, world.disk(process).snapshot())).collect()
}

fn restore_disks(world: &mut World, voters: &[VoterId], pasts: Vec<(NodeId, Snapshot)>) -> Step {
    let disk = world.rng.weighted(&[(4, VoterDisk::Saved), (1, VoterDisk::Old), (1, VoterDisk::Empty)]);
    for (process, past) in pasts {
        match disk {
            VoterDisk::Empty => world.destroy(process)?,
            _ => world.roll_back(process, &past)?,
        }
    }
    voters.iter().for_each(|&voter| world.replace_voters_disk(voter, disk));
    Ok(())
}

/// Only the `near` machines reach these `voters` and each other for a while. The others stand still, or run on among themselves.
fn leave_voters_to(world: &mut World, voters: &[VoterId], near: NodeSet, file: Grid) -> Step {
    for process in world.machines().iter() {
        world.machines().iter().for_each(|other| *world.link_faults(process, other) = LinkFaults::default());
    }
    file.processes().iter().for_each(|process| world.start(process));
    world.parameters.voter_ids().for_each(|voter| world.mend_voter(voter));
    let side: Vec<_> =
        near.iter().map(Party::Process).chain(voters.iter().copied().map(Party::Voter)).collect();
    world.partition_voters(&side);
    world.say(Trace::Events, format_args!("== only {near:?} reach {voters:?}"));
    let (far, stands_still) = (world.machines() - near, world.rng.one_in(2));
    let span = world.rng.span(world.parameters.slots(300), world.parameters.slots(2_000));
    for process in far.iter() {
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
