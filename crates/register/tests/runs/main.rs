//! What the model cannot show: that calls end, with late replies, stewards and many proposers. Every run also checks that no
//! version has two records and that no call finds a stale one. `SEEDS=100000` runs more.

mod seats;
mod world;

use std::time::Duration;

use clockwork_register::{Call, Found, VoterId};
use rand::Rng;
use rand::seq::{IndexedRandom, index};
use types::UnixTime;
use types::planted::{Bug, plant};
use world::{REPLACE_AFTER, TIMEOUT, World, count_in, count_on};

/// A few surveys, which is what stewards need.
const SETTLE: Duration = Duration::from_secs(3);

/// With the voters, and the replicas that make their f.
const SIZES: [(usize, u8); 5] = [(3, 2), (4, 2), (5, 2), (5, 3), (9, 3)];

fn each_seed(run: impl Fn(u64)) {
    for seed in 0..std::env::var("SEEDS").map_or(100, |it| it.parse().unwrap()) {
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run(seed)));
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

fn count(found: Found) -> Option<u64> {
    if let Found::Current(record) = found { Some(count_in(&record.value)) } else { None }
}

fn swap_works(world: &mut World) -> bool {
    let before = count_in(&world.latest().value);
    count(world.call(count_on(before, 0))) > Some(before)
}

#[test]
fn after_any_faults_within_f_every_voter_is_named_and_swaps_work() {
    each_seed(|seed| run_with_faults(seed, World::start));
}

#[test]
#[should_panic(expected = "failed")]
fn those_faults_break_plain_majorities() {
    plant(Some(Bug::TrustRestartedVoters));
    each_seed(|seed| run_with_faults(seed, World::start));
}

#[test]
fn heirs_outlast_those_faults_too() {
    each_seed(|seed| run_with_faults(seed, World::start_heir));
}

#[test]
fn heirs_keep_the_quorum_beside_a_dead_voter_however_often_they_restart() {
    each_seed(|seed| {
        let world = &mut World::begun(seed, 3, 2);
        world.kill(2);
        for _ in 0..20 {
            let (voter, micros) = (world.random.random_range(0..2), world.random.random_range(0..12_000));
            world.start_heir(voter);
            world.run_for(Duration::from_micros(micros));
        }
        world.run_for(REPLACE_AFTER + SETTLE);
        assert!(world.names_exactly(&[0, 1]) && swap_works(world));
    });
}

fn run_with_faults(seed: u64, restart: fn(&mut World, usize)) {
    let (voters, replicas) = SIZES[seed as usize % SIZES.len()];
    let world = &mut World::begun(seed, voters, replicas);
    let callers: Vec<_> = (0..4).map(|_| world.add_caller()).collect();
    let mut images: Vec<_> = world.machines.iter().map(|it| vec![it.disk.clone()]).collect();
    world.trouble = *[0.0, 0.05, 0.3].choose(&mut world.random).unwrap();
    for _ in 0..300 {
        let (voter, caller) =
            (world.random.random_range(0..voters), *callers.choose(&mut world.random).unwrap());
        let others_behind =
            world.machines.iter().enumerate().filter(|it| it.0 != voter && it.1.is_behind).count();
        match world.random.random_range(0..20) {
            0 => world.kill(voter),
            1 => restart(world, voter),
            2 | 3 if others_behind < world.f.into() => {
                let image = images[voter].choose(&mut world.random).cloned();
                let image = image.filter(|_| world.random.random_bool(0.7));
                world.swap_disk(voter, image);
                world.start(voter);
            }
            4 => images[voter].push(world.machines[voter].disk.clone()),
            5..9 if !world.is_running(voter) => world.start(voter),
            5..9 => {
                let count = world.random.random_range(0..=voters / 2);
                world.cut_off = index::sample(&mut world.random, voters, count).into_vec();
            }
            _ if world.is_calling(caller) => {}
            9..13 => world.start_call(caller, Call::Read),
            _ => world.start_call(caller, count_on(world.count_of(caller), caller)),
        }
        let micros = *[0, 300, 1_000, 1_000, 5_000, 50_000, 700_000].choose(&mut world.random).unwrap();
        world.run_for(Duration::from_micros(micros));
    }
    (world.trouble, world.cut_off) = (0.0, Vec::new());
    let dead: Vec<_> = (0..voters).filter(|&it| !world.is_running(it)).collect();
    dead.into_iter().for_each(|voter| world.start(voter));
    world.run_for(SETTLE);
    assert!(world.names_exactly(&world.directory) && world.machines.iter().all(|it| !it.is_behind));
    assert!(swap_works(world));
}

/// With `--nocapture`, this shows how long they took.
#[test]
fn rivals_that_all_propose_at_once_all_learn_the_winner() {
    for (rivals, delay_micros) in [(1, 500), (2, 500), (8, 500), (32, 500), (2, 20_000), (8, 20_000)] {
        let times = std::sync::Mutex::new(Vec::new());
        each_seed(|seed| {
            let world = &mut World::begun(seed, 3, 2);
            let callers: Vec<_> = (0..rivals).map(|_| world.add_caller()).collect();
            callers.iter().for_each(|&caller| world.start_call(caller, Call::Read));
            world.run_for(TIMEOUT);
            world.delay = Duration::from_micros(delay_micros);
            world.kill(seed as usize % 5);
            callers.iter().for_each(|&caller| world.start_call(caller, count_on(0, caller)));
            let ends: Vec<_> = callers.iter().map(|&caller| world.finish_call(caller)).collect();
            assert!(
                ends.iter().all(|(found, _)| *found == Found::Current(world.latest().clone())),
                "{ends:?}"
            );
            times.lock().unwrap().push(ends.iter().map(|it| it.1).max().unwrap());
        });
        let mut times = times.into_inner().unwrap();
        times.sort();
        let (median, most) = (times[times.len() / 2], times[times.len() - 1]);
        println!(
            "{rivals} rivals, up to {delay_micros} µs one way: the last knew after {median:?}, and {most:?} at most"
        );
    }
}

#[test]
fn rivals_get_through_although_most_voters_syncs_outlast_a_call() {
    each_seed(|seed| {
        let world = &mut World::begun(seed, 3, 2);
        let sync = Duration::from_millis([300, 700, 1_000][seed as usize % 3]);
        world.slow = [(0, sync), (1, sync)].into();
        let callers: Vec<_> = (0..=seed % 2).map(|_| world.add_caller()).collect();
        let deadline = world.now + sync * 20;
        while callers.iter().any(|&it| world.count_of(it) == 0) {
            for &caller in &callers {
                if !world.is_calling(caller) {
                    world.start_call(caller, count_on(0, caller));
                }
            }
            world.run_for(Duration::from_millis(10));
            assert!(world.now < deadline);
        }
    });
}

#[test]
fn a_swap_that_loses_to_a_change_of_voters_goes_on() {
    each_seed(|seed| {
        let world = &mut World::begun(seed, 3, 2);
        let caller = world.add_caller();
        world.start(0);
        world.run_for(Duration::from_micros(seed % 100 * 80));
        world.start_call(caller, count_on(0, caller));
        assert_eq!(count(world.finish_call(caller).0), Some(1));
    });
}

#[test]
fn rival_and_interrupted_beginnings_make_one_chain() {
    each_seed(|seed| {
        let world = &mut World::empty(seed, 3, 2);
        world.trouble = 0.2;
        for first in 1..=3 {
            let caller = world.add_caller();
            world.start_call(caller, world.begin(first));
            let micros = world.random.random_range(0..6_000);
            world.run_for(Duration::from_micros(micros));
            if world.random.random_bool(0.5) {
                world.start_call(caller, Call::Read);
                (0..3).for_each(|voter| world.start(voter));
            }
        }
        world.trouble = 0.0;
        world.run_for(SETTLE);
        let first = count(world.call(world.begin(4))).unwrap();
        assert_eq!(count(world.call(world.begin(5))), Some(first));
        assert!(swap_works(world));
    });
}

#[test]
fn nothing_begins_by_itself_or_without_every_voter() {
    let world = &mut World::empty(0, 3, 2);
    assert_eq!([Call::Read, count_on(0, 0)].map(|call| world.call(call)), [Found::Missing, Found::Missing]);
    world.kill(2);
    assert_eq!([world.begin(0), Call::Read].map(|call| world.call(call)), [Found::NoQuorum, Found::Missing]);
}

#[test]
fn a_voter_that_goes_back_to_before_the_first_record_begins_nothing() {
    let world = &mut World::empty(0, 3, 2);
    let before = world.machines[0].disk.clone();
    assert_eq!(count(world.call(world.begin(7))), Some(7));
    world.run_for(TIMEOUT);
    world.swap_disk(0, Some(before));
    world.start(0);
    assert_eq!(count(world.call(world.begin(0))), Some(7));
}

#[test]
fn three_voters_stall_while_one_is_down_and_another_has_restarted_and_five_do_not() {
    for (voters, goes_on) in [(3, false), (5, true)] {
        let world = &mut World::begun(0, voters, 2);
        world.kill(0);
        (1..voters).for_each(|voter| world.start(voter));
        assert_eq!(swap_works(world), goes_on);
        world.start(0);
        assert!(swap_works(world));
    }
}

#[test]
fn silent_voters_are_dropped_down_to_2f_and_add_themselves_again() {
    let world = &mut World::begun(0, 5, 2);
    for left in [4, 3, 2] {
        world.kill(left);
        world.run_for(REPLACE_AFTER / 2);
        assert_eq!(world.latest().seats.len(), left + 1);
        world.run_for(REPLACE_AFTER);
        assert!(world.names_exactly(&world.directory[..left]));
    }
    (0..2).for_each(|voter| world.start(voter));
    assert!(swap_works(world));
    world.call(Call::Remove { voter: VoterId(1), f: world.f });
    assert_eq!(world.latest().seats.len(), 2);
    (2..5).for_each(|voter| world.start(voter));
    world.run_for(SETTLE);
    assert!(world.names_exactly(&world.directory));
}

/// As when its disk hangs.
#[test]
fn a_voter_that_answers_nothing_stays_dropped_although_its_steward_runs() {
    each_seed(|seed| {
        let world = &mut World::begun(seed, 3, 2);
        world.cut_off = vec![2];
        world.run_for(REPLACE_AFTER + SETTLE);
        assert!(world.names_exactly(&[0, 1]));
        let settled = world.latest().clone();
        world.run_for(REPLACE_AFTER * 2);
        assert_eq!(*world.latest(), settled);
        world.cut_off.clear();
        world.run_for(SETTLE);
        assert!(world.names_exactly(&world.directory));
    });
}

#[test]
fn f_grows_with_the_cluster_file_as_far_as_the_voters_allow() {
    let world = &mut World::begun(0, 3, 2);
    (world.directory, world.f) = ((0..5).collect(), 2);
    world.hand_out_directory();
    for (newcomer, f) in [(3, 1), (4, 2)] {
        world.start(newcomer);
        world.run_for(SETTLE);
        assert_eq!((world.latest().seats.len(), world.latest().f), (newcomer + 1, f));
    }
    let settled = world.latest().clone();
    world.run_for(SETTLE);
    assert_eq!(*world.latest(), settled, "the voters with the old file take turns with the others");
}

#[test]
fn voters_that_were_all_cut_off_drop_nobody() {
    let world = &mut World::begun(0, 3, 2);
    world.run_for(SETTLE);
    let (before, delay) = (world.latest().clone(), world.delay);
    world.delay = Duration::MAX / 2;
    world.run_for(REPLACE_AFTER * 3);
    world.delay = delay;
    world.run_for(SETTLE);
    assert_eq!(*world.latest(), before);
}

#[test]
fn a_caller_with_an_old_cluster_file_finds_the_voters_that_replaced_most_of_its_own() {
    let world = &mut World::begun(0, 3, 2);
    let stale = world.add_caller();
    for (old, new, after) in [(0, 3, [1, 2, 3]), (1, 4, [2, 3, 4])] {
        world.directory = after.into();
        world.hand_out_directory();
        world.kill(old);
        world.start(new);
        world.run_for(SETTLE);
        world.call(Call::Remove { voter: VoterId(old as u8), f: world.f });
        assert!(world.names_exactly(&after));
    }
    world.start_call(stale, count_on(0, stale));
    assert_eq!(count(world.finish_call(stale).0), Some(1));
}

#[test]
fn a_rebuild_replaces_a_chain_without_a_quorum_for_good_and_no_other() {
    let world = &mut World::begun(0, 3, 2);
    let rebuild = |count: u64| Call::Rebuild {
        value: count.to_le_bytes().to_vec().into(),
        f: 1,
        time: UnixTime(0),
        follows: |next, current| count_in(next) > count_in(current),
    };
    let (stale, old_disk) = (world.add_caller(), world.machines[0].disk.clone());
    world.start_call(stale, count_on(0, stale));
    world.run_for(TIMEOUT);
    assert_eq!(count(world.call(rebuild(0))), Some(1));
    for voter in 0..2 {
        world.swap_disk(voter, None);
        world.start(voter);
    }
    world.run_for(SETTLE);
    assert_eq!([Call::Read, world.begin(0)].map(|call| world.call(call)), [Found::NoQuorum, Found::NoQuorum]);
    assert_eq!([rebuild(5), rebuild(3)].map(|call| count(world.call(call))), [Some(5); 2]);
    world.swap_disk(0, Some(old_disk));
    world.start(0);
    world.start_call(stale, count_on(1, stale));
    assert_eq!(count(world.finish_call(stale).0), Some(5));
}
