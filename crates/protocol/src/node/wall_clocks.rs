//! Whose wall clocks a node hears, and how late they let a slot be (Rule 5).
//!
//! Two questions are put to them. *Most* machines must have nearly reached a slot's time. Those are the machines of the
//! shard's replicas and witnesses and of one of the arbiter's voters, each counted once. And for a [leap](crate::clock::SteadyTime), *every*
//! clock that is heard must agree, a standby's and each voter's too, and it waits while [no monotonic clock](crate::clock::Denial) has seen that time pass.

use std::iter::once;
use std::time::Duration;

use types::planted::Bug;
use types::{Configuration, MachineTime, ReplicaId, ReplicaSet, Slot, UnixTime};

use super::Node;
use crate::clock::{ClocksHeard, MAX_LEAP, Reading};
use crate::transport::datagram::TimeSeen;
use crate::{Contradictor, Event, Now};

/// How long a reading of the arbiter's clock counts as recent, and how long a silent clock still forbids a leap. If the
/// reading was a second old when it came, that is still well within the lead that a slot may have.
pub(super) const RECENT_FOR: Duration = Duration::from_secs(3);
/// How often a node that needs the arbiter's clock asks, so that it has the next reading before the last runs out.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A slot clock that is further than this beyond the steady time has made a step, which the arbiter is asked about.
const STEP: Duration = Duration::from_secs(1);

/// Who read a wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    /// A process, by its number as a replica.
    Process(ReplicaId),
    /// One of the arbiter's voters, by its machine.
    Arbiter(u32),
}

/// A reading, and the machine that it is of.
type OfMachine = (u32, Reading);

impl Node {
    /// Brings the evidence up to date with what has been heard, before anything is decided by it.
    pub(super) fn hear_wall_clocks(&mut self, now: Now) {
        let counted = self.counted_clocks(now);
        counted.iter().for_each(|&(machine, reading)| self.wall_clocks.hear(machine, reading));
        self.wall_clocks.forget_silent(|machine| counted.iter().all(|&(other, _)| other != machine));
        if self.clock_set_at.is_none() {
            self.clock.set(now.monotonic, self.walls(now).earliest);
            self.clock_set_at = self.wall_clocks.limit().map(|_| self.cx.awake);
        }
    }

    /// One reading for each machine that counts toward the majority.
    fn counted_clocks(&self, now: Now) -> Vec<OfMachine> {
        let timekeepers = || self.walls_of(self.timekeepers(), now);
        // A machine that is heard twice, as a replica and as a witness, must not keep its say by the older reading.
        let is_behind = |&(_, reading): &OfMachine| !self.steady.has_say(reading.time);
        let behind: Vec<u32> = timekeepers()
            .filter(|it| is_behind(it) && !Bug::HeedOwnOlderReading.is_planted())
            .map(|(machine, _)| machine)
            .collect();
        let has_say = |it: &OfMachine| !is_behind(it) && !behind.contains(&it.0);
        let mut counted = Vec::new();
        count_once(&mut counted, timekeepers().filter(has_say), usize::MAX);
        // The voters are heard too seldom to steer by, so they must not outnumber the others.
        let one_more = counted.len() + 1;
        count_once(&mut counted, self.arbiters_walls().filter(has_say), one_more.max(2));
        if counted.len() < 2 {
            count_once(&mut counted, self.walls_of(self.peers.alive(), now).filter(has_say), 2);
        }
        if counted.len() < 2 {
            // Clocks that are behind can only hold the shard back, which they must while no two others speak for it.
            count_once(&mut counted, timekeepers().chain(self.arbiters_walls().take(1)), usize::MAX);
        }
        counted
    }

    /// The shard's replicas, its witnesses that are members, and this node.
    fn timekeepers(&self) -> ReplicaSet {
        let members = self.configuration.as_ref().map_or(ReplicaSet::EMPTY, Configuration::member_set);
        (self.cx.replicas() | members.witnesses()).with(self.cx.me())
    }

    pub(super) fn walls_of(&self, nodes: ReplicaSet, now: Now) -> impl Iterator<Item = OfMachine> {
        nodes.iter().filter_map(move |node| self.wall_of(node, now))
    }

    fn wall_of(&self, node: ReplicaId, now: Now) -> Option<OfMachine> {
        // A process may be a replica and a witness of one shard. What its other part last said is no newer reading.
        let is_own_part = node.as_replica() == self.cx.me().as_replica();
        if node == self.cx.me() || (is_own_part && !Bug::HeedOwnOlderReading.is_planted()) {
            let own = Reading { time: now.wall, heard_at: now.monotonic, uncertainty: Duration::ZERO };
            return Some((self.cx.config.place.machine, own));
        }
        Some((self.peers.heard(node)?.report.place.machine, self.peers.wall_of(node)?))
    }

    fn arbiters_walls(&self) -> impl Iterator<Item = OfMachine> {
        let apart = if Bug::CountArbitersMachineTwice.is_planted() { u32::MAX } else { 0 };
        let walls = self.arbiter_client.walls_within(&self.cx, RECENT_FOR);
        walls.iter().map(move |&(machine, reading)| (machine ^ apart, reading))
    }

    /// Once a slot, and at each heartbeat of a resting witness: moves the steady time on, and works out how far ledger time
    /// may leap.
    pub(super) fn watch_for_leaps(&mut self, now: Now) {
        self.hear_every_clock(now);
        let (most, elapsed) = (self.walls(now).earliest, now.monotonic - self.watched_at);
        self.watched_at = now.monotonic;
        // Anything longer is a pause, or a jump of the monotonic clock.
        if elapsed <= self.cx.timing.rest * 2 {
            // `most` is carried forward by this machine's own clock, which alone must not take the say from others.
            self.steady.run(elapsed, most.min(self.wall_clocks.limit().unwrap_or_default()));
        }
        let Some(configuration) = &self.configuration else { return };
        let last_slot = self.report.committed.slot.max(configuration.last_slot_before());
        let committed = configuration.schedule().time_of(last_slot);
        if self.is_member() && self.steady.time().is_none() {
            // No member was left to tell it, so only the log can. A ledger with no entry has no time to leap from.
            if last_slot == Slot(0) {
                self.steady.reach(most);
            } else {
                self.steady.reach(committed);
                self.denial.check_against_log(&self.steady);
            }
        }
        let has_stepped = self.steady.gap_to(self.clock.time(now.monotonic).max(most)) > STEP;
        self.stepped_at = has_stepped.then(|| self.stepped_at.unwrap_or(self.cx.awake));
        let has_heard_all = self.has_heard_arbiter_out();
        self.steady.follow(committed, has_heard_all);
        self.leap_limit = self.steady.limit(has_heard_all).filter(|_| !Bug::LeapOnMajority.is_planted());
        let is_contradicted = self.leap_limit.is_some_and(|it| most > it);
        if let Some(seen) = self.time_seen_to_pass(now, most) {
            self.leap_limit = self.leap_limit.min(Some(seen + MAX_LEAP));
        }
        self.tell_contradiction(most, has_heard_all, is_contradicted);
        // After a cold start only the log can show that this clock is behind.
        if self.steady.hears_wrong_clock() && most - committed > MAX_LEAP / 2 {
            self.last_closed_slot().into_iter().for_each(|slot| self.want_entry(slot));
        }
    }

    /// The latest time that some monotonic clock bears out, where `most` wall clocks show this one.
    fn time_seen_to_pass(&mut self, now: Now, most: UnixTime) -> Option<UnixTime> {
        let (peers, voters) = (&self.peers, self.arbiter_client.latest_clocks());
        let told = peers.alive().iter().filter_map(|node| peers.time_seen_by(node)?.time).max();
        let heard = ClocksHeard {
            awake: self.cx.awake,
            most,
            is_uncontradicted: self.wall_clocks.limit().min(self.leap_limit).is_some_and(|it| most <= it),
            steady: &self.steady,
            told: told.filter(|_| !Bug::CountTimeAlone.is_planted()),
            voters,
        };
        let slept = if Bug::SleepIsNoTime.is_planted() { Duration::ZERO } else { now.slept };
        let own = (Reader::Process(self.cx.me()), (self.cx.incarnation, now.monotonic + slept), now.wall);
        let of_peer = |it| Some((Reader::Process(it), peers.monotonic_of(it)?, peers.wall_of(it)?.time));
        let of_voter = |it: &MachineTime| Some((Reader::Arbiter(it.machine), it.monotonic?, it.time));
        self.denial.watch(&heard, || {
            once(own)
                .chain(peers.alive().iter().filter_map(of_peer))
                .chain(voters.iter().filter_map(of_voter))
        });
        self.denial.seen()
    }

    /// The count, if this node or the peer denies a leap. The peer may have started during it, or may not hear who bears it out.
    pub(super) fn time_seen_for(&self, peer: ReplicaId) -> Option<TimeSeen> {
        let (time, denies_leap) = (self.denial.count(), self.denial.denies_leap());
        let is_asked = self.peers.time_seen_by(peer).is_some_and(|it| it.denies_leap);
        (denies_leap || (is_asked && time.is_some())).then_some(TimeSeen { time, denies_leap })
    }

    /// Follows a leap of the wall clocks that the monotonic clocks deny now, and no later one.
    pub fn accept_time(&mut self) {
        self.denial.accept();
    }

    fn hear_every_clock(&mut self, now: Now) {
        let awake = self.cx.awake;
        for node in self.peers.alive().with(self.cx.me()).iter() {
            if let Some((_, reading)) = self.wall_of(node, now) {
                self.steady.hear(Reader::Process(node.as_replica()), reading.time, awake);
            }
            let theirs = self.peers.steady_time_of(node).filter(|_| !Bug::KeepOwnSteadyTime.is_planted());
            theirs.into_iter().for_each(|time| self.steady.reach(time));
        }
        if let Some((came_at, walls)) = self.arbiter_client.latest_walls() {
            for &(machine, reading) in walls {
                self.steady.hear(Reader::Arbiter(machine), reading.time, came_at);
            }
        }
        self.steady.forget_silent_for(RECENT_FOR, awake);
    }

    /// Whether the arbiter has told the time of late, or has been asked in vain for as long as a reading would count.
    fn has_heard_arbiter_out(&self) -> bool {
        let has_waited = self.stepped_at.is_some_and(|at| self.cx.since(at) >= RECENT_FOR);
        let has_told = self.arbiters_walls().next().is_some() && self.arbiter_client.has_every_clock();
        has_told || (has_waited && !self.arbiter_client.is_in_touch())
    }

    /// Tells the operator which clock holds the shard back from the time that `most` clocks show.
    fn tell_contradiction(&mut self, most: UnixTime, has_heard_all: bool, is_by_wall_clock: bool) {
        let is_held_back = self.is_member() && has_heard_all && self.leap_limit.is_some_and(|it| most > it);
        let since = is_held_back.then(|| self.held_back_at.unwrap_or(self.cx.awake));
        self.held_back_at = since;
        // After a pause the latest readings are old, which is no news.
        let has_lasted = since.is_some_and(|at| self.cx.since(at) >= self.cx.timing.stall);
        let earliest = self.steady.earliest().filter(|_| has_lasted);
        let contradictor = earliest.map(|(_, reader)| match reader {
            _ if !is_by_wall_clock => Contradictor::Monotonic,
            Reader::Process(replica) => Contradictor::Process(self.cx.name(replica)),
            Reader::Arbiter(_) => Contradictor::Arbiter,
        });
        if let (None, Some(clock), Some((reading, _))) = (self.contradictor, contradictor, earliest) {
            let reading = self.denial.seen().filter(|_| !is_by_wall_clock).unwrap_or(reading);
            self.cx.tell(Event::TimeContradicted { clock, seconds: (most - reading).as_secs() });
        }
        self.contradictor = contradictor;
    }

    /// The latest time that a slot may have if it is to be closed or confirmed.
    pub(super) fn limit(&self) -> Option<UnixTime> {
        if Bug::TrustOneClock.is_planted() {
            return Some(UnixTime(u64::MAX));
        }
        self.wall_clocks.limit().map(|limit| self.leap_limit.map_or(limit, |leap| leap.min(limit)))
    }

    /// Once a slot, for an open member: asks the arbiter for the time if the members' clocks are not enough.
    pub(super) fn ask_for_time(&mut self, now: Now, is_in_doubt: bool) {
        let is_needed = is_in_doubt || self.stepped_at.is_some() || !self.members_agree_on_time(now);
        if is_needed && !self.arbiter_client.has_told_time_within(now, ASK_EVERY) {
            self.arbiter_client.read(&mut self.cx, Duration::ZERO);
        }
    }

    /// Whether at least two machines are heard, and all their wall clocks agree with the slot clock.
    fn members_agree_on_time(&self, now: Now) -> bool {
        let (walls, time) = (|| self.walls_of(self.timekeepers(), now), self.clock.time(now.monotonic));
        walls().any(|(machine, _)| machine != self.cx.config.place.machine)
            && walls().all(|(_, wall)| wall.estimate(now.monotonic).agrees_with(time))
    }
}

/// Adds the first reading of each machine that is not yet `counted`, until there are `most`.
fn count_once(counted: &mut Vec<OfMachine>, readings: impl Iterator<Item = OfMachine>, most: usize) {
    for (machine, reading) in readings {
        if counted.len() < most && counted.iter().all(|&(other, _)| other != machine) {
            counted.push((machine, reading));
        }
    }
}
