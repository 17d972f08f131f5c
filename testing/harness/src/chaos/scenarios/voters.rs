//! Voters share machines with replicas and spares, and fail together with them.
//!
//! Machine N has the voter `arbiterN`. The first machines also have a replica set each, and the others a spare.

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::chaos::setup::grid;
use crate::rig::Harness;

const ROUNDS: usize = 5;

scenarios! {
    /// Of three machines, one after another is killed, frozen, rolled back or wiped, at times in a power cut of all.
    one_of_three_machines_fails_with_its_voter(harness: grid(2, 2).with_spares(1).with_cards()) {
        fail_machines(harness, 1)
    }

    /// The same for two of five machines at once, with three replicas.
    two_of_five_machines_fail_with_their_voters(harness: grid(3, 1).with_spares(2).with_cards()) {
        fail_machines(harness, 2)
    }

    /// An evicted replica and its voter go back to before the eviction, while the survivor and its voter are down. They must wait.
    old_replica_and_old_voter_take_nothing_over(harness: grid(2, 1)) {
        ["r0s0", "arbiter0"].into_iter().try_for_each(|process| harness.save_disk(process))?;
        // Only the other two voters learn of the eviction.
        harness.kill("arbiter2");
        harness.kill_and_fail_over(&["r0s0"])?;
        harness.expect_service()?;
        harness.kill_together(["r1s0", "arbiter1"]);
        ["r0s0", "arbiter0"].into_iter().try_for_each(|process| harness.roll_back(process))?;
        ["r0s0", "arbiter0"].into_iter().try_for_each(|process| harness.start(process))?;
        harness.start("arbiter2")?;
        ensure!(harness.configuration().is_none(), "an old disk and a voter that was away made a quorum");
        harness.expect_no_service("r0s0")?;
        harness.heal()?;
        harness.expect_same_answers("the replicas, once the third voter is back")
    }

    /// Every voter loses its disk, one after the other, and the shard then fails over.
    voters_are_wiped_in_turn(harness: grid(2, 1)) {
        for voter in ["arbiter0", "arbiter1", "arbiter2"] {
            harness.wipe(voter)?;
            harness.start(voter)?;
            harness.operate(&["wait"])?;
        }
        harness.kill("arbiter1");
        harness.prove_alone("r0s0")
    }

    /// With five voters, one machine stays down while all others restart, and the shard comes back.
    power_cut_with_one_of_five_voters_gone(harness: grid(2, 1).with_spares(1).with_voters(5)) {
        harness.kill("arbiter0");
        harness.kill_and_fail_over(&["r0s0"])?;
        harness.expect_service()?;
        harness.kill_everything();
        let rest = ["arbiter1", "arbiter2", "arbiter3", "arbiter4", "r1s0", "spare0"];
        rest.into_iter().try_for_each(|process| harness.start(process))?;
        harness.expect_same_answers("one replica and a witness")
    }

    /// With three voters, one that stays away is dropped. Then the other two may restart.
    power_cut_after_a_silent_voter_was_dropped(harness: grid(2, 1).set("replace_after_millis", 3_000)) {
        harness.kill("arbiter2");
        harness.expect_log("arbiter0", "the record of shard 0 no longer lists arbiter2")?;
        harness.kill_everything();
        ["arbiter0", "arbiter1", "r0s0", "r1s0"].into_iter().try_for_each(|process| harness.start(process))?;
        harness.expect_same_answers("both replicas, with two voters")
    }
}

#[derive(Clone, Copy)]
enum Fate {
    Killed,
    Frozen,
    RolledBack,
    Wiped,
}

fn processes_on(harness: &Harness, machine: usize) -> Vec<String> {
    let grid = harness.cluster().grid;
    let others = match machine.checked_sub(grid.replicas.into()) {
        Some(spare) => vec![format!("spare{spare}")],
        None => (0..grid.shards).map(|shard| format!("r{machine}s{shard}")).collect(),
    };
    [vec![format!("arbiter{machine}")], others].concat()
}

/// Each round begins with a whole cluster, and strikes `f` of its 2f+1 machines. Their old disks are from an earlier round.
fn fail_machines(harness: &mut Harness, f: usize) -> Result<()> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(harness.seed);
    let machines: Vec<_> = (0..=2 * f).map(|machine| processes_on(harness, machine)).collect();
    machines.concat().iter().try_for_each(|process| harness.save_disk(process))?;
    harness.allow_alarm("no longer counts as a copy");
    for _ in 0..ROUNDS {
        let mut lost = types::NodeSet::EMPTY;
        for machine in index::sample(&mut random, machines.len(), f) {
            let fates = [Fate::Killed, Fate::Frozen, Fate::RolledBack, Fate::RolledBack, Fate::Wiped];
            let fate = *fates.choose(&mut random).expect("there are some");
            strike(harness, &machines[machine], fate)?;
            if matches!(fate, Fate::RolledBack | Fate::Wiped) {
                let grid = harness.cluster().grid;
                lost = lost | machines[machine].iter().filter_map(|name| grid.find(name)).collect();
            }
            harness.let_run(random.random_range(0..100))?;
        }
        // The others are a majority that has not restarted, so they need neither the struck machines nor an operator.
        harness.expect_service()?;
        if random.random_bool(0.5) {
            harness.kill_everything();
        }
        harness.heal()?;
        harness.wait_until_all_serve_without_folders_of(lost)?;
        if random.random_bool(0.3) {
            machines.concat().iter().try_for_each(|process| harness.save_disk(process))?;
            harness.wait_until_all_serve()?;
        }
    }
    harness.expect_same_answers("the replicas")
}

fn strike(harness: &mut Harness, processes: &[String], fate: Fate) -> Result<()> {
    if !matches!(fate, Fate::Frozen) {
        harness.kill_together(processes);
    }
    for process in processes {
        match fate {
            Fate::Killed => {}
            Fate::Frozen => harness.freeze(process),
            Fate::RolledBack => harness.roll_back(process)?,
            Fate::Wiped => harness.wipe(process)?,
        }
    }
    Ok(())
}
