//! Rules U1 to U4: finalizing, against processes that go back, rival commands, and kills at any step.
//!
//! The decisions are the shipped [`VersionState::next`] and [`Admission`]. The cluster's record is one register, of which each of
//! three voters has a copy that may lag, and one copy may go back. A process hears the later of any two copies. A command asks the
//! voters and then the processes, one at a time. Every process's disk counts, and may lose its mark.

use std::fmt;

use stateright::{Model, Property};
use types::{Admission, Version, VersionState, Versions};

const VOTERS: usize = 3;
const NEW: Version = Version::CURRENT;

/// A simpler protocol, which must fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shortcut {
    /// One survey and one swap.
    OneSurvey,
    /// The survey does not wait for the voters to have the record.
    NoWaitForVoters,
    /// A swap compares all but the revision.
    NoRevision,
}

#[derive(Clone, Copy, Debug)]
pub struct Upgrades {
    processes: usize,
    commands: usize,
    swaps: u64,
    shortcut: Option<Shortcut>,
}

impl Upgrades {
    const SMALL: Self = Self { processes: 1, commands: 2, swaps: 4, shortcut: None };
    pub const SUITE: [Self; 2] =
        [Self { processes: 2, swaps: 6, ..Self::SMALL }, Self { processes: 3, commands: 1, ..Self::SMALL }];

    fn swap(&self, state: &mut State, read: VersionState, all_follow: bool) {
        let revision =
            if self.shortcut == Some(Shortcut::NoRevision) { state.record.revision } else { read.revision };
        let times = if self.shortcut == Some(Shortcut::OneSurvey) { 2 } else { 1 };
        if state.record == (VersionState { revision, ..read }) && revision < self.swaps {
            state.record = (0..times).fold(state.record, |it, _| it.next(NEW, all_follow).unwrap_or(it));
        }
    }
}

impl fmt::Display for Upgrades {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { processes, commands, swaps, .. } = self;
        write!(f, "an upgrade of {processes} processes by {commands} commands in {swaps} swaps")
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    record: VersionState,
    voters: [VersionState; VOTERS],
    has_voter_gone_back: bool,
    processes: Vec<Process>,
    /// What each command that runs has read, and how many voters and processes it has found able to follow since.
    commands: Vec<Option<(VersionState, usize)>>,
    shard: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Process {
    life: Option<Life>,
    is_marked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Life {
    speaks: Versions,
    admission: Admission,
    /// The version in its reports, once it has joined.
    reports: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Start(usize, Versions),
    Kill(usize),
    LoseMark(usize),
    /// The process hears all voters but this one.
    Hear(usize, usize),
    VoterLearns(usize),
    VoterGoesBack,
    /// The command reads, asks the next voter or process, or swaps.
    Command(usize),
    /// It ends as `--cancel` does.
    Cancel(usize),
    KillCommand(usize),
}

impl Model for Upgrades {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let record = VersionState::first(Version::PREVIOUS);
        vec![State {
            record,
            voters: [record; VOTERS],
            has_voter_gone_back: false,
            processes: vec![Process::default(); self.processes],
            commands: vec![None; self.commands],
            shard: Version::PREVIOUS,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for it in 0..self.processes {
            steps.extend([Versions::PREVIOUS, Versions::CURRENT].map(|speaks| Step::Start(it, speaks)));
            steps.extend([Step::Kill(it), Step::LoseMark(it)]);
            steps.extend((0..VOTERS).map(|voter| Step::Hear(it, voter)));
        }
        steps.extend((0..VOTERS).map(Step::VoterLearns).chain([Step::VoterGoesBack]));
        steps.extend(
            (0..self.commands).flat_map(|it| [Step::Command(it), Step::Cancel(it), Step::KillCommand(it)]),
        );
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Start(it, speaks) => {
                let may_start = !state.processes[it].is_marked || speaks.contains(NEW);
                state.processes[it].life =
                    may_start.then(|| Life { speaks, admission: Admission::new(speaks), reports: None });
            }
            Step::Kill(it) => state.processes[it].life = None,
            Step::LoseMark(it) => state.processes[it] = Process::default(),
            Step::Hear(it, silent) => {
                let heard =
                    (0..VOTERS).filter(|&voter| voter != silent).map(|voter| state.voters[voter]).max()?;
                state.processes[it].hear(heard);
                // Any process that has joined may be the only member of an epoch.
                state.shard = state.lives().filter_map(|it| it.reports).fold(state.shard, Ord::max);
            }
            Step::VoterLearns(voter) => state.voters[voter] = state.record,
            Step::VoterGoesBack if state.has_voter_gone_back => return None,
            Step::VoterGoesBack => {
                (state.voters[0], state.has_voter_gone_back) = (VersionState::first(Version::PREVIOUS), true)
            }
            Step::Command(it) => match state.commands[it].take() {
                None => state.commands[it] = Some((state.record, 0)),
                Some((read, asked)) if asked == VOTERS + self.processes => self.swap(&mut state, read, true),
                Some((read, asked)) => {
                    let follows = match state.voters.get(asked) {
                        Some(&stored) => stored >= read || self.shortcut == Some(Shortcut::NoWaitForVoters),
                        None => {
                            state.processes[asked - VOTERS].life.is_some_and(|it| it.speaks.contains(NEW))
                        }
                    };
                    if follows {
                        state.commands[it] = Some((read, asked + 1))
                    } else {
                        self.swap(&mut state, read, false)
                    }
                }
            },
            Step::Cancel(it) => {
                let (read, _) = state.commands[it].take()?;
                self.swap(&mut state, read, false);
            }
            Step::KillCommand(it) => state.commands[it] = None,
        }
        assert!(state.record >= before.record, "the version in use never falls");
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no old program takes part once the version has risen", |_, it: &State| {
                it.lives()
                    .all(|life| life.reports.is_none() || life.speaks.contains(it.record.version_in_use))
            }),
            Property::always(
                "until then nothing new is used, and any process can go back",
                |_, it: &State| {
                    let cancelled = it.record.next(NEW, false).unwrap_or(it.record);
                    it.record.version_in_use == NEW
                        || (it.shard < NEW
                            && it.processes.iter().all(|process| !process.is_marked)
                            && Admission::new(Versions::PREVIOUS).check(cancelled).is_ok())
                },
            ),
            Property::always("the command can be run again to its end", |_, it: &State| {
                (0..2).fold(it.record, |record, _| record.next(NEW, true).unwrap_or(record)).version_in_use
                    == NEW
            }),
            Property::sometimes("a shard takes up the version", |_, it: &State| it.shard == NEW),
            Property::sometimes("it rises at a second try", |_, it: &State| {
                it.shard == NEW && it.record.revision > 2
            }),
        ]
    }
}

impl State {
    fn lives(&self) -> impl Iterator<Item = Life> {
        self.processes.iter().filter_map(|it| it.life)
    }
}

impl Process {
    fn hear(&mut self, heard: VersionState) {
        self.life.take_if(|life| life.admission.join(Some(heard)).is_err());
        if let Some(life) = &mut self.life {
            self.is_marked |= heard.version_in_use == NEW;
            life.reports = life.reports.max(Some(heard.version_in_use));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;

    #[test]
    fn no_old_program_takes_part_after_finalizing() {
        let found = search(Upgrades::SMALL, 1);
        assert_eq!((found.broken, found.witnessed.len()), (None, 2));
    }

    #[test]
    fn each_shortcut_lets_an_old_program_in() {
        for shortcut in [Shortcut::OneSurvey, Shortcut::NoWaitForVoters, Shortcut::NoRevision] {
            let (promise, trace) =
                search(Upgrades { shortcut: Some(shortcut), ..Upgrades::SMALL }, 1).broken.unwrap();
            println!("{shortcut:?} fails in {} steps:\n{trace}", trace.lines().count());
            assert!(promise.starts_with("no old program"), "{shortcut:?}: {promise}");
        }
    }
}
