//! A mix of faults drawn from the seed.
//!
//! Faults that only stop or delay are piled up freely, far beyond f: the cluster may then refuse, but never be
//! wrong. A disk is destroyed only once its node is dead and the arbiter's configuration has left it out, which is the
//! one moment when it is sure to hold no answer's only copy. What is drawn never depends on what the cluster does,
//! so a seed always gives the same faults.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use storage::DiskFault;
use types::Tuning;

use crate::chaos::Scenario;
use crate::chaos::setup::{Setup, grid};
use crate::rig::{DataFile, Harness};

pub(super) const MIX: Scenario = Scenario {
    name: "random",
    about: "The seed draws a grid, its settings and rounds of faults.",
    setup,
    script: |harness| script(harness, strike),
};

pub(super) const MIX_WITH_DRAINS: Scenario = Scenario {
    name: "random_with_drains",
    about: "The same, but half of the kills are SIGTERM.",
    setup,
    script: |harness| script(harness, strike_or_drain),
};

pub(super) const MIX_WITH_SPARES: Scenario = Scenario {
    name: "random_with_spares",
    about: "The faults hit spares too, and in their midst any machine is destroyed, or absent ones are replaced.",
    setup: setup_with_spares,
    script: script_with_spares,
};

const ROUNDS: usize = 6;
/// How many faults there are to draw from, and how many of those come before the ones that ruin a disk.
const FAULTS: i32 = 19;
const HARMLESS_FAULTS: i32 = 17;
/// Other faults may keep the epoch from changing, so the wait for an eviction has to end.
const EVICTION_WAIT: Duration = Duration::from_millis(800);

struct RandomSource(Xoshiro256PlusPlus);

impl RandomSource {
    fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).expect("there is always a choice").clone()
    }
}

#[derive(Clone, Copy)]
enum Ruin {
    Wipe,
    RollBack,
    Tear,
    Flip(DataFile),
}

fn setup(seed: u64) -> Setup {
    let mut rng = RandomSource::new(!seed);
    let (replicas, shards) = rng.pick(&[(2, 1), (2, 1), (2, 2), (3, 1), (3, 2), (2, 3)]);
    grid(replicas, shards)
        .deadline(rng.pick(&[30, 150, 2_000]))
        .set("crash_after", rng.pick(&[4, 20, 50, 50, 200]))
        .set("mtu", rng.pick(&[1_500, 65_536]))
        .set("part_bytes", rng.pick(&["16 KiB", "2 MiB"]))
        .set("min_copies", rng.pick(&[1, 1, 1, 2]))
}

fn script(harness: &mut Harness, strike: fn(&mut Harness, &mut RandomSource) -> Result<()>) -> Result<()> {
    let mut rng = RandomSource::new(harness.seed);
    harness.nodes().iter().try_for_each(|node| harness.save_disk(node))?;
    for _ in 0..ROUNDS {
        for _ in 0..rng.pick(&[1, 2, 3, 4]) {
            strike(harness, &mut rng)?;
            harness.let_run(rng.pick(&[0, 5, 30, 60, 150, 400]))?;
        }
        harness.heal()?;
        // Otherwise the next round falls on a cluster that is still failing over or rejoining.
        if rng.0.random_bool(0.5) {
            harness.wait_until_all_serve()?;
            harness.expect_service()?;
            // Amid other faults a disk is often spared, so a healthy cluster gets this one more often.
            if rng.0.random_bool(0.5) {
                let node = rng.pick(&harness.nodes());
                ruin_disk(harness, &mut rng, &node)?;
            }
        } else {
            harness.let_run(rng.pick(&[10, 50, 200]))?;
        }
    }
    Ok(())
}

fn setup_with_spares(seed: u64) -> Setup {
    let mut rng = RandomSource::new(!seed);
    let (replicas, shards, spares) =
        rng.pick(&[(2, 1, 1), (2, 1, 2), (2, 2, 1), (2, 3, 2), (3, 1, 2), (3, 2, 1)]);
    grid(replicas, shards)
        .with_spares(spares)
        .with_routers(rng.pick(&[0, 0, 2]))
        .deadline(rng.pick(&[150, 2_000]))
        .set("crash_after", rng.pick(&[4, 20, 50, 50, 200]))
        .set("mtu", rng.pick(&[1_500, 65_536]))
        .set("replace_after_millis", rng.pick(&[500, Tuning::default().replace_after_millis]))
}

/// Each round begins with a whole cluster and has at most one real failure, whoever has been evicted by then. Where replicas are
/// given up quickly, that already counts as one, so no disk is destroyed.
fn script_with_spares(harness: &mut Harness) -> Result<()> {
    let (mut rng, cluster) = (RandomSource::new(harness.seed), harness.cluster());
    let names: Vec<_> = cluster.grid.with_disks().iter().map(|process| cluster.grid.name(process)).collect();
    let is_hasty = cluster.tuning.replace_after_millis < Tuning::default().replace_after_millis;
    harness.allow_alarm("no longer counts as a copy");
    harness.allow_alarm("no spare has room");
    for _ in 0..ROUNDS {
        let strikes = rng.pick(&[1, 2, 3, 4]);
        let (destroyed_at, mut lost) = (rng.0.random_range(0..strikes), types::NodeSet::EMPTY);
        for strike in 0..strikes {
            strike_among(harness, &mut rng, &names, HARMLESS_FAULTS)?;
            harness.let_run(rng.pick(&[0, 5, 30, 60, 150, 400]))?;
            if strike == destroyed_at && !is_hasty {
                let name = rng.pick(&names);
                lost = harness.named(&[&name]);
                harness.wipe(name)?;
            }
        }
        harness.let_run(rng.pick(&[0, 200, 2_500]))?;
        harness.heal()?;
        harness.wait_until_all_serve_without_folders_of(lost)?;
        harness.expect_service()?;
    }
    Ok(())
}

fn strike_or_drain(harness: &mut Harness, rng: &mut RandomSource) -> Result<()> {
    if rng.0.random_bool(0.5) {
        return strike(harness, rng);
    }
    // No node leaves soon after an admission, and each round ends in some.
    harness.let_run(rng.pick(&[0, 1_600]))?;
    harness.terminate(rng.pick(&harness.nodes()));
    harness.let_run(rng.pick(&[0, 10, 15, 100]))
}

fn strike(harness: &mut Harness, rng: &mut RandomSource) -> Result<()> {
    strike_among(harness, rng, &harness.nodes(), FAULTS)
}

/// One of the first so many `faults`, for one of these processes.
fn strike_among(harness: &mut Harness, rng: &mut RandomSource, names: &[String], faults: i32) -> Result<()> {
    use DiskFault::{FailSync, Full, HangSync, Slow};
    let (node, other) = (&rng.pick(names), &rng.pick(names));
    match rng.0.random_range(0..faults) {
        0 | 1 => harness.kill(node),
        2 => {
            harness.kill(node);
            harness.start(node)?;
        }
        3 => harness.kill("arbiter"),
        4 => harness.kill_everything(),
        5 | 6 => harness.pause(node, rng.pick(&[5, 40, 40, 60, 300])),
        7 => harness.freeze(rng.pick(&[node, "arbiter"])),
        8 => harness.partition(node)?,
        9 => harness.cut(node, other)?,
        10 => harness.cut_from_arbiter(node)?,
        11 => harness.lose_bursts(node, rng.pick(&[3, 4, 30]))?,
        12 => harness.add_noise(node, rng.pick(&[1, 5, 30]))?,
        13 | 14 => harness.skew(node, rng.pick(&[1, -1, 10, -10, 300, -300]))?,
        15 | 16 => {
            harness.break_disk(node, rng.pick(&[FailSync, Full, HangSync, Slow { micros: 20_000 }]))?
        }
        _ => ruin_disk(harness, rng, node)?,
    }
    Ok(())
}

fn ruin_disk(harness: &mut Harness, rng: &mut RandomSource, node: &str) -> Result<()> {
    let flip = Ruin::Flip(rng.pick(&[DataFile::Log, DataFile::Part, DataFile::Manifest]));
    let ruin = rng.pick(&[Ruin::Wipe, Ruin::RollBack, Ruin::Tear, flip]);
    harness.kill(node);
    let killed = Instant::now();
    harness
        .wait("the wait ends", |harness| Ok(harness.is_left_out(node) || killed.elapsed() > EVICTION_WAIT))?;
    if !harness.is_left_out(node) {
        harness.note(format_args!("{node} is still needed, so its disk is spared"));
        return Ok(());
    }
    // A node that died halfway through a copy may have no file to damage.
    let is_whole = harness.inspect(node).is_ok_and(|report| {
        report.damage.is_empty() && report.checkpoint.is_some_and(|checkpoint| checkpoint.parts > 0)
    });
    match ruin {
        Ruin::RollBack => harness.roll_back(node)?,
        Ruin::Tear if is_whole => harness.tear_log(node)?,
        Ruin::Flip(kind) if is_whole => harness.flip_bit(node, kind)?,
        _ => harness.wipe(node)?,
    }
    harness.start(node)
}
