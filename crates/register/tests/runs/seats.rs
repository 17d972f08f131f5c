//! Rule V8: who loses a seat, and who gets one, while links stay cut.

use std::time::Duration;

use clockwork_register::timing::SURVEY_EVERY;
use clockwork_register::{Call, VoterId};
use rand::Rng;

use crate::world::{REPLACE_AFTER, World};
use crate::{SETTLE, each_seed, swap_works};

/// Its stewards survey at different moments.
fn out_of_step(seed: u64, voters: usize, replicas: u8) -> World {
    let mut world = World::begun(seed, voters, replicas);
    for voter in 0..voters {
        world.start(voter);
        run_a_little(&mut world);
    }
    world.run_for(SETTLE);
    world
}

fn run_a_little(world: &mut World) {
    let millis = world.random.random_range(100..1_100);
    world.run_for(Duration::from_millis(millis));
}

fn listed(world: &World) -> Vec<usize> {
    world.latest().seats.iter().map(|it| it.peer.id.0.into()).collect()
}

/// Tries every set of cut links. With `is_one_way`, each direction is a link of its own.
fn check_every_cut(voters: usize, replicas: u8, is_one_way: bool) {
    let pairs = (0..voters).flat_map(|a| (0..voters).map(move |b| (a, b)));
    let links: Vec<_> = pairs.filter(|(a, b)| a < b || (is_one_way && a > b)).collect();
    for pattern in 0..1 << links.len() {
        let world = &mut out_of_step(pattern, voters, replicas);
        for (_, &(a, b)) in links.iter().enumerate().filter(|(bit, _)| pattern >> bit & 1 == 1) {
            world.cuts.push((a, b));
            world.cuts.extend((!is_one_way).then_some((b, a)));
        }
        world.run_for(REPLACE_AFTER + SETTLE);
        let (stay, cuts, settled) = (listed(world), world.cuts.clone(), world.latest().clone());
        // A record keeps 2f seats, so one may stay with a voter that most others miss as well. That voter has no say.
        let is_lost = |voter| 2 * cuts.iter().filter(|cut| cut.1 == voter).count() > voters;
        let has_say = |voter: &&usize| stay.len() > settled.fewest_seats() || !is_lost(**voter);
        for dropped in (0..voters).filter(|it| !stay.contains(it)) {
            assert!(
                stay.iter().filter(has_say).all(|&it| cuts.contains(&(it, dropped))),
                "{cuts:?} left {stay:?}"
            );
        }
        world.run_for(REPLACE_AFTER + SETTLE);
        assert_eq!(*world.latest(), settled, "with {cuts:?} the records do not settle");
        world.cuts.clear();
        world.run_for(SETTLE);
        assert!(world.names_exactly(&world.directory), "{cuts:?} has outlasted its repair");
    }
}

#[test]
fn no_cuts_among_three_or_four_voters_drop_one_that_a_remaining_voter_reaches() {
    check_every_cut(3, 2, true);
    check_every_cut(4, 2, true);
}

#[test]
fn no_cuts_among_five_voters_drop_one_that_a_remaining_voter_reaches() {
    check_every_cut(5, 2, false);
    check_every_cut(5, 3, false);
}

#[test]
fn a_dead_voter_is_dropped_beside_a_cut_link() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 5, 2);
        world.cuts = vec![(0, 1), (1, 0)];
        world.kill(4);
        world.run_for(REPLACE_AFTER + SETTLE);
        assert_eq!(listed(world), [0, 1, 2, 3]);
    });
}

#[test]
fn a_voter_that_restarts_behind_a_cut_link_is_named_by_one_that_reaches_all() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 3, 2);
        world.cuts = vec![(0, 1), (1, 0)];
        world.start(0);
        world.run_for(SETTLE);
        assert!(world.names_exactly(&[0, 1, 2]));
    });
}

#[test]
fn a_voter_that_is_silent_for_any_time_behind_a_cut_link_has_its_seat_afterward() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 3, 2);
        let (before, silence) = (world.latest().clone(), Duration::from_millis(seed % 100 * 80));
        (world.cuts, world.cut_off) = (vec![(0, 1), (1, 0)], vec![0]);
        world.run_for(silence);
        world.cut_off.clear();
        world.run_for(SETTLE * 2);
        assert!(world.names_exactly(&[0, 1, 2]));
        assert!(silence >= REPLACE_AFTER - SURVEY_EVERY || *world.latest() == before);
    });
}

#[test]
fn a_voter_that_only_calls_out_stays_dropped_so_that_the_others_may_restart() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 3, 2);
        world.cuts = vec![(0, 2), (1, 2)];
        world.run_for(REPLACE_AFTER + SETTLE);
        world.start(1);
        world.run_for(SETTLE);
        assert!(world.names_exactly(&[0, 1]) && swap_works(world));
    });
}

#[test]
fn a_voter_that_has_returned_is_not_dropped_for_its_earlier_silence() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 5, 3);
        [3, 4].into_iter().for_each(|voter| world.kill(voter));
        world.run_for(REPLACE_AFTER + SETTLE);
        run_a_little(world);
        let mut before = listed(world);
        assert_eq!(before.len(), 4);
        [3, 4].into_iter().for_each(|voter| world.start(voter));
        for _ in 0..SETTLE.as_millis() {
            world.run_for(Duration::from_millis(1));
            let earlier = std::mem::replace(&mut before, listed(world));
            assert!(earlier.iter().all(|it| before.contains(it)));
        }
        assert!(world.names_exactly(&world.directory));
    });
}

#[test]
fn removed_voters_that_return_with_their_old_file_give_each_other_no_seat() {
    let world = &mut out_of_step(0, 5, 2);
    world.directory.truncate(3);
    world.hand_out_directory();
    for voter in [3, 4] {
        world.kill(voter);
        world.call(Call::Remove { voter: VoterId(voter as u8), f: world.f });
    }
    world.run_for(SETTLE);
    let settled = world.latest().clone();
    world.directory.extend([3, 4]);
    [3, 4].into_iter().for_each(|voter| world.start(voter));
    world.run_for(REPLACE_AFTER + SETTLE);
    assert_eq!(*world.latest(), settled);
}

#[test]
fn a_removed_voter_that_returns_before_the_new_file_loses_its_seat_again() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 4, 2);
        world.kill(3);
        world.call(Call::Remove { voter: VoterId(3), f: world.f });
        world.start(3);
        world.run_for(SETTLE);
        world.kill(3);
        world.directory.truncate(3);
        world.hand_out_directory();
        // It and one other voter keep the old file.
        world.directory.push(3);
        [2, 3].into_iter().for_each(|voter| world.start(voter));
        world.run_for(SETTLE);
        let settled = world.latest().clone();
        world.run_for(SETTLE);
        assert!(world.names_exactly(&[0, 1, 2]));
        assert_eq!(*world.latest(), settled);
    });
}

#[test]
fn a_replaced_voter_stays_out_beside_one_with_the_old_file() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 5, 2);
        [3, 4].into_iter().for_each(|voter| world.kill(voter));
        world.replaces.insert(5, 3);
        world.directory[3] = 5;
        world.hand_out_directory();
        world.start(5);
        world.run_for(SETTLE);
        world.directory[3] = 3;
        [3, 4].into_iter().for_each(|voter| world.start(voter));
        world.run_for(SETTLE);
        let settled = world.latest().clone();
        world.run_for(REPLACE_AFTER + SETTLE);
        assert!(world.names_exactly(&[0, 1, 2, 5, 4]));
        assert_eq!(*world.latest(), settled);
    });
}

#[test]
fn a_voter_of_an_earlier_release_agrees_to_no_drop_but_lets_a_dropped_one_back_in() {
    let world = &mut out_of_step(0, 3, 2);
    world.released = vec![1];
    world.kill(2);
    world.run_for(REPLACE_AFTER + SETTLE);
    assert_eq!(listed(world), [0, 1, 2]);
    world.call(Call::Remove { voter: VoterId(2), f: world.f });
    world.released = vec![0, 1];
    world.start(2);
    world.run_for(SETTLE);
    assert!(world.names_exactly(&[0, 1, 2]));
}

#[test]
fn a_dead_voter_is_dropped_beside_one_that_cannot_call_out() {
    each_seed(|seed| {
        let world = &mut out_of_step(seed, 5, 2);
        // In every other run it does not even reach itself.
        world.cuts = (0..5).filter(|&to| to != 3 || seed % 2 == 0).map(|to| (3, to)).collect();
        world.kill(4);
        world.run_for(REPLACE_AFTER + SETTLE * 2);
        assert_eq!(listed(world), [0, 1, 2, 3]);
    });
}
