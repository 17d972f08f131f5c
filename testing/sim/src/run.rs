//! One seed, from beginning to end.

use std::cell::Cell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use clap::ValueEnum;
use types::Digest;

use crate::failure::{Halt, Step};
use crate::parameters::Parameters;
use crate::probe::Probe;
use crate::random_source::RandomSource;
use crate::world::{Death, World};
use crate::{Check, Failure, Profile, Tally, random_scenarios};

/// How much a run prints. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Trace {
    /// Nothing.
    Off,
    /// Faults, configurations, and what the nodes tell their operator.
    Events,
    /// Disk jobs, calls and checkpoints.
    Jobs,
    /// Every answer.
    Answers,
}

/// All that it takes to repeat a run. It is displayed as the command that does so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// Decides everything.
    pub seed: u64,
    /// Overrides the profile that the seed would draw.
    pub profile: Option<Profile>,
    /// Leaves out the holds, controls, clearing, feed and backup that some seeds have.
    pub is_plain: bool,
    /// Whether the cluster has spares, if the profile leaves the choice.
    pub has_spares: bool,
    /// Adds transfers to the traffic, and makes several shards likelier.
    pub has_transfers: bool,
}

/// How a run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The check that it failed, if any.
    pub failure: Option<Failure>,
    /// Whether it ended early, because a race took it beyond what is promised.
    pub was_cut_short: bool,
    /// What it reached.
    pub tally: Tally,
    /// How much time passed in it.
    pub simulated: Duration,
    /// How many requests the nodes decided.
    pub decided: u64,
    /// Covers every datagram and every answer.
    pub fingerprint: Digest,
}

impl Run {
    /// The run that a campaign without spares makes of this seed.
    pub fn new(seed: u64, profile: Option<Profile>) -> Self {
        Self { seed, profile, is_plain: false, has_spares: false, has_transfers: false }
    }

    /// The same without holds, controls or a feed.
    pub fn plain(seed: u64, profile: Profile) -> Self {
        Self { is_plain: true, ..Self::new(seed, Some(profile)) }
    }

    /// The same with spares or without. If that is left open, four seeds in five have them.
    pub fn with_spares(self, has_spares: Option<bool>) -> Self {
        Self { has_spares: has_spares.unwrap_or(!self.seed.is_multiple_of(5)), ..self }
    }

    /// Runs it on this thread. A panic in any crate is a failure like any other.
    pub fn run(self, trace: Trace) -> Report {
        let mut rng = RandomSource::new(self.seed);
        let mut parameters = Parameters::draw(&mut rng, self.profile, self.has_spares);
        if self.has_transfers {
            for _ in 0..2 {
                if parameters.most_shards() == 1 {
                    parameters = Parameters::draw(&mut rng, Some(parameters.profile), self.has_spares);
                }
            }
            parameters.traffic.has_transfers = true;
        }
        if !self.is_plain {
            parameters.add_cards_and_feed(self.seed, &mut rng);
        }
        // No other choice of a seed depends on this one: an operator who sets only `crash_after` gets a fixed count.
        let tuning = &mut parameters.tuning;
        if self.seed % 3 == 2 || tuning.suspect_after > tuning.crash_after {
            tuning.suspect_after = tuning.crash_after;
        }
        let may_upgrade = parameters.profile == Profile::Storm && parameters.spares.neighbours.is_none();
        let is_upgraded = may_upgrade && self.seed % 3 == 1 && !self.is_plain;
        let version = if is_upgraded { types::Version::PREVIOUS } else { types::Version::CURRENT };
        let mut world = World::new(parameters, version, self.seed, trace);
        if self.seed % 7 < 2 && !self.is_plain {
            world.begin_backup();
        }
        world.say(Trace::Events, format_args!("{:?}", world.parameters));

        let ending = world.run_and_check(random_scenarios::tell);
        let decided = world.checker.at_nodes.attempts().iter().filter(|attempt| attempt.is_decided()).count();
        Report {
            was_cut_short: matches!(ending, Err(Halt::BeyondAssumption)),
            failure: if let Err(Halt::Failed(failure)) = ending { Some(failure) } else { None },
            simulated: world.now(),
            decided: decided as u64,
            fingerprint: world.fingerprint,
            tally: world.tally,
        }
    }
}

impl World {
    /// Lets `events` happen, and then checks every answer that was given. A panic is a failure like any other.
    pub(crate) fn run_and_check(&mut self, events: impl FnOnce(&mut Self) -> Step) -> Step {
        catch_panic(|| {
            let ending = events(self);
            self.grid().processes().iter().for_each(|node| self.stop(node, Death::PowerCut));
            // A wrong answer is the better clue, and often the cause of whatever else went wrong.
            if self.checker.check_histories()? {
                self.tally.reach(Probe::ExcusedBySkew);
            }
            ending
        })
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "cargo xtask sim --seed {}{}", self.seed, if self.is_plain { " --plain" } else { "" })?;
        if self.has_transfers {
            f.write_str(" --transfers")?;
        }
        if *self != self.with_spares(None) {
            write!(f, " --spares {}", self.has_spares)?;
        }
        let profile = self.profile.and_then(|profile| profile.to_possible_value());
        profile.map_or(Ok(()), |profile| write!(f, " --profile {}", profile.get_name()))
    }
}

thread_local! {
    /// The message and the place of this thread's last panic. Its payload has only the message.
    static LAST_PANIC: Cell<String> = const { Cell::new(String::new()) };
}

fn catch_panic(body: impl FnOnce() -> Step) -> Step {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            LAST_PANIC.set(panic.to_string());
            usual(panic);
        }));
    });
    panic::catch_unwind(AssertUnwindSafe(body))
        .unwrap_or_else(|_| Err(Halt::Failed(Failure { check: Check::Panic, what: LAST_PANIC.take() })))
}
