//! The stories, by subject.

use anyhow::Result;

use crate::setup::Setup;
use crate::trial::Trial;

/// Declares a module's stories: for each, one sentence, a name, its setup and its steps.
macro_rules! stories {
    ($(#[doc = $about:literal] $name:ident($trial:ident: $setup:expr) $steps:block)+) => {
        pub(super) const STORIES: &[$crate::Scenario] = &[$($crate::Scenario {
            name: stringify!($name),
            about: $about.trim_ascii(),
            setup: |_| $setup,
            story: |$trial| $steps,
        }),+];
    };
}

mod crashes;
mod disks;
mod elsewhere;
mod network;
mod operators;
mod pauses;
mod random;
mod rejoining;

/// A story of faults, with the cluster that it is told on.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// What `--scenario` takes.
    pub name: &'static str,
    /// What it shows, in a sentence.
    pub about: &'static str,
    /// Takes the seed.
    pub(crate) setup: fn(u64) -> Setup,
    pub(crate) story: fn(&mut Trial) -> Result<()>,
}

impl Scenario {
    /// The mix of faults that the seed draws.
    pub const RANDOM: Self = random::MIX;

    /// Every scenario.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        let subjects = [
            crashes::STORIES,
            pauses::STORIES,
            network::STORIES,
            rejoining::STORIES,
            disks::STORIES,
            operators::STORIES,
            elsewhere::STORIES,
            &[Self::RANDOM],
        ];
        subjects.into_iter().flatten()
    }

    /// The scenario with this name.
    pub fn find(name: &str) -> Option<&'static Self> {
        Self::all().find(|scenario| scenario.name == name)
    }
}
