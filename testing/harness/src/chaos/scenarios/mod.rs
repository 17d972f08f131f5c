//! The scenarios, by subject.
//!
//! A scenario must stay true when a busy host evicts a healthy node. `kill_and_fail_over`, `fail_over` and
//! `kill_arbiter_while_all_serve` inject their fault again if a false eviction came first. A scenario that allows no eviction but
//! its own uses `relaxed`, which raises the limits to 700 ms of silence, 10 s of a hung disk and 100 ms of skew.

use anyhow::{Result, bail};

use crate::chaos::setup::{Because, Setup, grid};
use crate::rig::Harness;

/// Declares a module's scenarios: for each, one sentence, a name, its setup and its steps.
macro_rules! scenarios {
    ($(#[doc = $about:literal] $name:ident($harness:ident: $setup:expr) $steps:block)+) => {
        pub(super) const SCENARIOS: &[$crate::chaos::Scenario] = &[$($crate::chaos::Scenario {
            name: stringify!($name),
            about: $about.trim_ascii(),
            setup: |_| $setup,
            script: |$harness| $steps,
        }),+];
    };
}

mod changes;
mod clocks;
mod crashes;
mod datagram_transport;
mod disks;
mod elsewhere;
mod isolation;
mod neighbours;
mod network;
mod operators;
mod overload;
mod pauses;
mod random;
mod rejoining;
mod routers;
mod security;
mod sites;
mod spares;
mod splits;
mod upgrades;
mod voters;

/// A script of faults, with the cluster that it runs on.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// What `--scenario` takes.
    pub name: &'static str,
    /// What it shows, in a sentence.
    pub about: &'static str,
    /// Takes the seed.
    pub(crate) setup: fn(u64) -> Setup,
    pub(crate) script: fn(&mut Harness) -> Result<()>,
}

impl Scenario {
    /// The mix of faults that the seed draws.
    pub const RANDOM: Self = random::MIX;

    /// Goes beyond f failures and loses answers, so that a test can see the harness notice. It must fail.
    pub const BEYOND_THE_PROMISE: Self = Self {
        name: "lone_survivor_rolled_back",
        about: "The disk of a lone survivor is rolled back within its epoch, which no node can see.",
        setup: |_| grid(2, 1),
        script: lose_answers,
    };

    /// Fails with unknowns unsettled and no wrong answer, so that a test can see the harness say so.
    pub const STUCK: Self = Self {
        name: "stuck",
        about: "Every node is frozen, and the script gives up.",
        setup: |_| grid(2, 1),
        script: |harness| {
            harness.nodes().iter().for_each(|node| harness.freeze(node));
            harness.let_run(200)?;
            bail!("nothing is decided")
        },
    };

    /// Loses answers and then fails for another reason, which must not hide the loss.
    pub const STUCK_BEYOND_THE_PROMISE: Self = Self {
        name: "stuck_after_losing_answers",
        about: "A lone survivor loses answers and serves on, and the script gives up.",
        setup: |_| grid(2, 1),
        script: |harness| {
            lose_answers(harness)?;
            harness.start("r0s0")?;
            harness.expect_service()?;
            bail!("r1s0 does not serve")
        },
    };

    /// Every scenario that must pass.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        let subjects = [
            crashes::SCENARIOS,
            pauses::SCENARIOS,
            network::SCENARIOS,
            clocks::SCENARIOS,
            overload::SCENARIOS,
            isolation::SCENARIOS,
            routers::SCENARIOS,
            rejoining::SCENARIOS,
            spares::SCENARIOS,
            voters::SCENARIOS,
            sites::SCENARIOS,
            disks::SCENARIOS,
            operators::SCENARIOS,
            changes::SCENARIOS,
            splits::SCENARIOS,
            neighbours::SCENARIOS,
            upgrades::SCENARIOS,
            security::SCENARIOS,
            datagram_transport::SCENARIOS,
            elsewhere::SCENARIOS,
            &[random::MIX_WITH_DRAINS, random::MIX_WITH_SPARES, Self::RANDOM],
        ];
        subjects.into_iter().flatten()
    }

    /// Whether it goes from one release to another.
    pub fn upgrades(&self) -> bool {
        (self.setup)(0).has_two_releases
    }

    /// Why it runs with longer timeouts than a production cluster has, if it does.
    pub fn relaxed_because(&self) -> Option<&'static str> {
        (self.setup)(0).relaxed.map(Because::reason)
    }

    /// The scenario with this name.
    pub fn find(name: &str) -> Option<&'static Self> {
        Self::all().find(|scenario| scenario.name == name)
    }
}

fn lose_answers(harness: &mut Harness) -> Result<()> {
    harness.kill_and_fail_over(&["r1s0"])?;
    harness.expect_service()?;
    harness.save_disk("r0s0")?;
    let enough = harness.counts().approved + 500;
    harness.wait("more is approved", |harness| Ok(harness.counts().approved > enough))?;
    harness.roll_back("r0s0")
}
