//! Scripted scenarios: a short list of outside events, with a transcript of what the cluster made of them.
//!
//! A seed meets a bug by luck, and any change to the code redraws it. A script says what happens, so its seed
//! decides only the noise: latencies, clock offsets and the mix of requests. `scenarios/README.md` is the guide.

mod language;
mod player;
mod setup;
mod transcript;

use clap::Parser;
use strum::VariantArray;

use self::language::{Command, Condition, Line};
use self::player::Player;
use self::setup::Setup;
use crate::probe::Probe;
use crate::world::World;
use crate::{Failure, Trace};

/// Begins each line of a transcript.
const TRANSCRIPT_MARK: &str = "  > ";

/// One scenario's file.
#[derive(Clone)]
pub struct Script {
    /// Without the transcript. Everything below refers to them by index.
    lines: Vec<String>,
    setup: Setup,
    steps: Vec<(usize, Command)>,
    reverts: Vec<(usize, String)>,
    expected_failure: Option<String>,
    holds_in_either_version: bool,
}

/// How one run of a script went.
pub struct Performance {
    /// Each line of the transcript, with the index of the line that it follows.
    transcript: Vec<(usize, String)>,
    /// The check that failed, if any, and the command at which it did.
    pub failure: Option<(String, Failure)>,
}

impl Script {
    /// Reads a script. The error quotes the line that is wrong.
    pub fn parse(text: &str) -> Result<Self, String> {
        let lines: Vec<_> =
            text.lines().filter(|line| !line.starts_with(TRANSCRIPT_MARK)).map(str::to_owned).collect();
        let (mut setup, mut steps, mut reverts) = (None, Vec::new(), Vec::new());
        let (mut expected_failure, mut holds_in_either_version) = (None, false);
        for (index, line) in lines.iter().enumerate() {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            match Line::try_parse_from(line.split_whitespace()).map_err(|why| format!("`{line}`: {why}"))? {
                Line::Cluster(cluster) => setup = Some(cluster),
                Line::Revert { bug } => reverts.push((index, bug)),
                Line::ExpectFailure { check } => expected_failure = Some(check),
                Line::EitherVersion => holds_in_either_version = true,
                Line::Step(command) => steps.push((index, command)),
            }
        }
        let setup = setup.ok_or("a script begins with a `cluster` line")?;
        Ok(Self { lines, setup, steps, reverts, expected_failure, holds_in_either_version })
    }

    /// The name of the check that the script fails, if it shows a bug that is still open.
    pub fn expected_failure(&self) -> Option<&str> {
        self.expected_failure.as_deref()
    }

    /// The same script on the other side of finalizing, if it must pass there too.
    pub fn in_other_version(&self) -> Option<Self> {
        let mut other = self.holds_in_either_version.then(|| self.clone())?;
        other.setup.unfinalized ^= true;
        Some(other)
    }

    /// The names of the planted bugs that the script must catch.
    pub fn reverts(&self) -> impl Iterator<Item = &str> {
        self.reverts.iter().map(|(_, bug)| bug.as_str())
    }

    /// The names of the probes that none of these scripts waits for.
    pub fn unawaited_probes(scripts: &[Self]) -> Vec<&'static str> {
        let awaits = |command: &Command, probe| matches!(command, Command::Await { condition: Condition::Reached { probes }, .. } if probes.contains(probe));
        let steps = scripts.iter().filter(|it| it.expected_failure.is_none()).flat_map(|it| &it.steps);
        let is_awaited = |probe| steps.clone().any(|(_, command)| awaits(command, probe));
        Probe::VARIANTS.iter().filter(|probe| !is_awaited(probe)).map(Into::into).collect()
    }

    /// Runs it on this thread, under all the checks of any other run.
    pub fn run(&self, seed: u64, trace: Trace) -> Performance {
        let mut world = World::new(self.setup.parameters(), self.setup.version(), seed, trace);
        let (mut transcript, mut current) = (Vec::new(), 0);
        let ending = world.run_and_check(|world| {
            let mut player = Player::new(world);
            for (index, command) in &self.steps {
                current = *index;
                let said = player.play(&self.lines[current], command)?;
                transcript.extend(said.into_iter().map(|line| (current, line)));
            }
            Ok(())
        });
        let failure = ending.err().map(|halt| (self.lines[current].clone(), halt.into_failure()));
        Performance { transcript, failure }
    }

    /// The file as it reads with the transcript of `sound`, and with the outcome of each of its reverts in turn.
    pub fn render(&self, sound: &Performance, reverted: &[Performance]) -> String {
        let verdicts = self.reverts.iter().zip(reverted).map(|((index, _), run)| match &run.failure {
            Some((command, failure)) => (*index, format!("{:?} fails at `{command}`", failure.check)),
            None => (*index, "nothing fails".to_owned()),
        });
        let said: Vec<_> = sound.transcript.iter().cloned().chain(verdicts).collect();
        let mut text = String::new();
        for (index, line) in self.lines.iter().enumerate() {
            text += &format!("{line}\n");
            for (_, said) in said.iter().filter(|(after, _)| *after == index) {
                text += &format!("{TRANSCRIPT_MARK}{said}\n");
            }
        }
        text
    }
}
