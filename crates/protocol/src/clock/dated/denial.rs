//! Where a node's [count of time](Elapsed) begins, and how long it denies a leap of all wall clocks (Rule 5).
//!
//! A process that starts during a leap has seen nothing that an outage would not have shown it. So it goes by those that ran on:
//! by a peer that denies the leap, or failing that by most of the voters. Only if neither does are the wall clocks believed.

use std::collections::BTreeMap;
use std::time::Duration;

use types::planted::Bug;
use types::time_count::{LEAP_WAIT, LeapWait};
use types::{BrokenCount, Incarnation, MachineTime, Moment, UnixTime, VoterCount};

use super::elapsed::Elapsed;
use super::{MAX_LEAP, SteadyTime};
use crate::clock::TOLERANCE;

/// What a node hears of the time at one instant. `S` names a source of readings.
pub struct ClocksHeard<'a, S> {
    /// For how long this process has run.
    pub awake: Moment,
    /// What most wall clocks show.
    pub most: UnixTime,
    /// Whether the wall clocks alone would let a slot have that time.
    pub is_uncontradicted: bool,
    /// What the log and every wall clock show.
    pub steady: &'a SteadyTime<S>,
    /// The furthest count that a peer tells.
    pub told: Option<UnixTime>,
    /// One reading for each machine with a voter.
    pub voters: &'a [MachineTime],
}

/// The part of Rule 5 that rests on monotonic clocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Denial<S> {
    /// Unknown until there is a time to count from.
    elapsed: Option<Elapsed<S>>,
    seen: Option<UnixTime>,
    wait: LeapWait,
    deniers: Deniers,
    has_heard_voters: bool,
}

impl<S> Default for Denial<S> {
    fn default() -> Self {
        Self {
            elapsed: None,
            seen: None,
            wait: LeapWait::default(),
            deniers: Deniers::default(),
            has_heard_voters: false,
        }
    }
}

impl<S: Copy + Ord> Denial<S> {
    /// The latest time that monotonic clocks bear out. No slot may be a leap beyond it.
    pub fn seen(&self) -> Option<UnixTime> {
        self.seen
    }

    /// The same, if it is this node's own count.
    pub fn count(&self) -> Option<UnixTime> {
        self.elapsed.as_ref().and(self.seen)
    }

    /// Whether most wall clocks are a leap beyond it.
    pub fn denies_leap(&self) -> bool {
        self.wait.has_begun()
    }

    /// Follows the leap that is denied now, and no later one.
    pub fn accept(&mut self) {
        self.wait.cut_short();
    }

    /// Gives up a count that was taken from a peer before the log showed it to be wrong.
    pub fn check_against_log(&mut self, steady: &SteadyTime<S>) {
        self.elapsed.take_if(|it| !steady.has_say(it.furthest()));
    }

    /// Counts on by these `clocks`: the life, the monotonic clock and the wall clock of each process that is heard.
    pub fn watch<C>(&mut self, heard: &ClocksHeard<'_, S>, clocks: impl Fn() -> C)
    where
        C: Iterator<Item = (S, (Incarnation, Moment), UnixTime)>,
    {
        self.count_on(heard, clocks());
        if !heard.voters.is_empty() && !std::mem::replace(&mut self.has_heard_voters, true) {
            // A process hears its peers first. It keeps no count that it would not have begun now, unless that denies a leap.
            let is_kept = self.denies_leap() || Bug::CountOutrunsVoters.is_planted();
            if self.elapsed.take_if(|it| !is_kept && heard.may_be_behind(it.furthest())).is_some() {
                self.count_on(heard, clocks());
            }
        }
        if let Some(time) = self.time_to_count_from(heard) {
            (self.elapsed, self.deniers) = (Some(Elapsed::since(time)), Deniers::default());
            self.count_on(heard, clocks());
        }
    }

    fn count_on(
        &mut self,
        heard: &ClocksHeard<'_, S>,
        clocks: impl Iterator<Item = (S, (Incarnation, Moment), UnixTime)>,
    ) {
        if let Some(elapsed) = &mut self.elapsed {
            // The log may be this far beyond the count by the count's own leave. To go on from there would let small steps add up.
            let leave = if Bug::CountFromLastCommit.is_planted() { Duration::ZERO } else { MAX_LEAP };
            let steady = heard.steady.time().unwrap_or_default();
            elapsed.reach(UnixTime(steady.0.saturating_sub(leave.as_nanos() as u64)));
            clocks.for_each(|(source, monotonic, wall)| elapsed.hear(source, monotonic, wall));
        }
        self.seen = self.elapsed.as_ref().map(Elapsed::furthest).or_else(|| self.deniers.count(heard));
        self.wait.note(heard.awake, self.seen.map_or(Duration::ZERO, |seen| heard.most - seen));
    }

    /// Where the count begins, if it is to begin or to begin afresh.
    fn time_to_count_from(&self, heard: &ClocksHeard<'_, S>) -> Option<UnixTime> {
        let by_walls = heard.is_uncontradicted.then_some(heard.most);
        let taken_over = heard.told.filter(|&time| self.elapsed.is_none() && heard.steady.has_say(time));
        if !self.denies_leap() {
            return taken_over.or(by_walls.filter(|&it| self.elapsed.is_none() && !heard.may_be_behind(it)));
        }
        let borne_out = heard.told.filter(|&time| heard.most - time <= MAX_LEAP);
        borne_out.or(by_walls.filter(|_| self.wait.is_over(heard.awake))).or(taken_over)
    }
}

/// The voters that deny a leap, by machine, each with its last word and when that was heard. A voter that restarts or falls silent
/// has not taken its word back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Deniers(BTreeMap<u32, (MachineTime, Moment)>);

impl Deniers {
    fn hear(&mut self, voters: &[MachineTime], awake: Moment) {
        let life = |it: &MachineTime| (it.machine, it.monotonic.map(|(life, _)| life));
        self.0.retain(|_, (word, at)| {
            awake - *at < LEAP_WAIT && voters.iter().all(|it| life(it) != life(word))
        });
        let denying = voters.iter().filter(|it| matches!(it.count, Some(VoterCount::Leapt(_))));
        self.0.extend(denying.map(|&it| (it.machine, (it, awake))));
    }

    /// The voters' count, if half of them or more deny a leap that the log leaves open.
    fn count<S: Copy + Ord>(&mut self, heard: &ClocksHeard<'_, S>) -> Option<UnixTime> {
        self.hear(heard.voters, heard.awake);
        let all = self.0.len() + heard.voters.iter().filter(|it| !self.0.contains_key(&it.machine)).count();
        // One wrong clock must stop nothing, even while another voter is down.
        if self.0.len() < all.div_ceil(2).max(2).min(all) || Bug::VotersDenyNoLeap.is_planted() {
            return None;
        }
        let left_open = |&(word, at): &(MachineTime, Moment)| {
            let VoterCount::Leapt(counts) = word.count? else { return None };
            let by_now = |it: BrokenCount| BrokenCount { seen: it.seen + (heard.awake - at), ..it };
            let [first, others @ ..] =
                counts.map(|it| it.map(by_now).filter(|it| heard.steady.has_say(it.seen)));
            first.or(others.into_iter().flatten().min())
        };
        let BrokenCount { seen, from } = self.0.values().filter_map(left_open).max()?;
        // They may only have been suspended, which one that kept running shows.
        let ran_on = |it: &&MachineTime| matches!(it.count, Some(VoterCount::Unbroken { since }) if since <= from + TOLERANCE);
        heard.voters.iter().filter(ran_on).map(|it| it.time).chain([seen]).max()
    }
}

impl<S: Copy + Ord> ClocksHeard<'_, S> {
    /// Whether the log or any wall clock is far beyond `time`. To count from there would make a leap of its correction.
    fn may_be_behind(&self, time: UnixTime) -> bool {
        let latest = self.voters.iter().map(|it| it.time).chain(self.steady.latest()).max();
        latest.is_some_and(|it| it - time > MAX_LEAP) && !Bug::CountFromOldClocks.is_planted()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node that starts after an outage denies it, if so many of the voters that it hears have seen a leap.
    fn denies(leapt: u32, heard: u32) -> bool {
        let (from, most) = (UnixTime(0), UnixTime(0) + 3 * MAX_LEAP);
        let voter = |it| {
            let count = if it < leapt {
                VoterCount::Leapt([Some(BrokenCount { from, seen: from }), None, None, None])
            } else {
                VoterCount::Unbroken { since: most }
            };
            MachineTime { count: Some(count), ..MachineTime::fresh(it, most) }
        };
        let (steady, voters) = (&SteadyTime::<u8>::default(), &(0..heard).map(voter).collect::<Vec<_>>());
        let heard =
            ClocksHeard { awake: Moment(0), most, is_uncontradicted: true, steady, told: None, voters };
        let mut denial = Denial::default();
        denial.watch(&heard, std::iter::empty);
        denial.denies_leap()
    }

    #[test]
    fn one_voter_denies_a_leap_only_if_no_other_is_heard() {
        assert!(denies(1, 1) && denies(2, 2) && denies(2, 3) && denies(2, 4));
        assert!(!denies(0, 0) && !denies(1, 2) && !denies(1, 3) && !denies(2, 5));
    }
}
