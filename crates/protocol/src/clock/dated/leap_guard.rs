//! How late the wall clocks let a slot be, where that would be a leap (Rule 5).
//!
//! For a [leap](SteadyTime), *every* clock that is heard must agree, a standby's and each voter's too, and it waits while
//! [no monotonic clock](Denial) has seen that time pass.

use std::iter::once;
use std::time::Duration;

use types::planted::Bug;
use types::{MachineTime, Moment, ReplicaId, Slot, UnixTime};

use super::{ClocksHeard, Denial, MAX_LEAP, SteadyTime, WallClocks};
use crate::clock::hearing::{Hearing, OfMachine, RECENT_FOR};
use crate::clock::timekeeper::Findings;
use crate::transport::datagram::{Clocks, TimeSeen};
use crate::{Contradictor, Event};

/// A slot clock that is further than this beyond the steady time has made a step, which the arbiter is asked about.
const STEP: Duration = Duration::from_secs(1);

/// Who read a wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    /// A process, by its number as a replica.
    Process(ReplicaId),
    /// One of the arbiter's voters, by its machine.
    Arbiter(u32),
}

#[derive(Default)]
pub struct LeapGuard {
    steady: SteadyTime<Reader>,
    /// How far the monotonic clocks bear the wall clocks out.
    denial: Denial<Reader>,
    /// When the steady time was last moved on, by the monotonic clock.
    watched_at: Moment,
    /// The latest time that a slot may have, as far as leaps go.
    limit: Option<UnixTime>,
    /// Since when the time has been a step beyond the steady time.
    stepped_at: Option<Moment>,
    /// Since when a clock has forbidden a leap, and whose that is once it has lasted.
    held_back_at: Option<Moment>,
    contradictor: Option<Contradictor>,
}

impl LeapGuard {
    pub fn new(now: Moment) -> Self {
        Self { watched_at: now, ..Self::default() }
    }

    /// Lowers the `limit` that most wall clocks set.
    pub fn lower(&self, limit: UnixTime) -> UnixTime {
        self.limit.map_or(limit, |leap| leap.min(limit))
    }

    pub fn has_stepped(&self) -> bool {
        self.stepped_at.is_some()
    }

    /// Whether a clock that shows `reading` may be right.
    pub fn has_say(&self, reading: UnixTime) -> bool {
        self.steady.has_say(reading)
    }

    pub fn contradictor(&self) -> Option<Contradictor> {
        self.contradictor
    }

    /// Follows a leap of the wall clocks that the monotonic clocks deny now, and no later one.
    pub fn accept(&mut self) {
        self.denial.accept();
    }

    /// One reading for each machine that counts toward the majority: those of the shard's replicas and witnesses, and of one voter.
    pub fn counted_clocks(&self, hearing: Hearing<'_>) -> Vec<OfMachine> {
        let timekeepers = || hearing.walls_of(hearing.timekeepers());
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
        count_once(&mut counted, hearing.voters_walls().filter(has_say), one_more.max(2));
        if counted.len() < 2 {
            count_once(&mut counted, hearing.walls_of(hearing.peers.alive()).filter(has_say), 2);
        }
        if counted.len() < 2 {
            // Clocks that are behind can only hold the shard back, which they must while no two others speak for it.
            count_once(&mut counted, timekeepers().chain(hearing.voters_walls().take(1)), usize::MAX);
        }
        counted
    }

    /// Moves the steady time on, and works out how far ledger time may leap. The slot clock shows `slot_time`.
    pub fn watch(&mut self, hearing: Hearing<'_>, walls: &WallClocks<u32>, slot_time: UnixTime) -> Findings {
        let Hearing { now, cx, .. } = hearing;
        self.hear_every_clock(hearing);
        let most = walls.estimate(now.monotonic).expect("a node always hears its own machine").earliest;
        let elapsed = now.monotonic - std::mem::replace(&mut self.watched_at, now.monotonic);
        // Anything longer is a pause, or a jump of the monotonic clock.
        if elapsed <= cx.timing.rest * 2 {
            // `most` is carried forward by this machine's own clock, which alone must not take the say from others.
            self.steady.run(elapsed, most.min(walls.limit().unwrap_or_default()));
        }
        let Some(configuration) = hearing.configuration else { return Findings::default() };
        let last_slot = hearing.committed.max(configuration.last_slot_before());
        let committed = configuration.schedule().time_of(last_slot);
        if hearing.is_member && self.steady.time().is_none() {
            // No member was left to tell it, so only the log can. A ledger with no entry has no time to leap from.
            if last_slot == Slot(0) {
                self.steady.reach(most);
            } else {
                self.steady.reach(committed);
                self.denial.check_against_log(&self.steady);
            }
        }
        let has_stepped = self.steady.gap_to(slot_time.max(most)) > STEP;
        self.stepped_at = has_stepped.then(|| self.stepped_at.unwrap_or(cx.awake));
        let has_heard_all = self.has_heard_arbiter_out(hearing);
        self.steady.follow(committed, has_heard_all);
        self.limit = self.steady.limit(has_heard_all).filter(|_| !Bug::LeapOnMajority.is_planted());
        let is_contradicted = self.limit.is_some_and(|it| most > it);
        if let Some(seen) = self.time_seen_to_pass(hearing, walls, most) {
            self.limit = self.limit.min(Some(seen + MAX_LEAP));
        }
        Findings {
            event: self.find_contradictor(hearing, most, has_heard_all, is_contradicted),
            // After a cold start only the log can show that this clock is behind.
            wants_entry: self.steady.hears_wrong_clock() && most - committed > MAX_LEAP / 2,
        }
    }

    /// The latest time that some monotonic clock bears out, where `most` wall clocks show this one.
    fn time_seen_to_pass(
        &mut self,
        Hearing { now, cx, peers, arbiter, .. }: Hearing<'_>,
        walls: &WallClocks<u32>,
        most: UnixTime,
    ) -> Option<UnixTime> {
        let voters = arbiter.latest_clocks();
        let told = peers.alive().iter().filter_map(|node| peers.time_seen_by(node)?.time).max();
        let heard = ClocksHeard {
            awake: cx.awake,
            most,
            is_uncontradicted: walls.limit().min(self.limit).is_some_and(|it| most <= it),
            steady: &self.steady,
            told: told.filter(|_| !Bug::CountTimeAlone.is_planted()),
            voters,
        };
        let slept = if Bug::SleepIsNoTime.is_planted() { Duration::ZERO } else { now.slept };
        let own = (Reader::Process(cx.me()), (cx.incarnation, now.monotonic + slept), now.wall);
        let of_peer = |it| Some((Reader::Process(it), peers.monotonic_of(it)?, peers.wall_of(it)?.time));
        let of_voter = |it: &MachineTime| Some((Reader::Arbiter(it.machine), it.monotonic?, it.time));
        self.denial.watch(&heard, || {
            once(own)
                .chain(peers.alive().iter().filter_map(of_peer))
                .chain(voters.iter().filter_map(of_voter))
        });
        self.denial.seen()
    }

    /// Adds to a heartbeat for `peer` a member's steady time, and the count if this node or the peer denies a leap. The peer may
    /// have started during it, or may not hear who bears it out.
    pub fn tell(&self, hearing: Hearing<'_>, peer: ReplicaId, clocks: Clocks) -> Clocks {
        let (time, denies_leap) = (self.denial.count(), self.denial.denies_leap());
        let is_asked = hearing.peers.time_seen_by(peer).is_some_and(|it| it.denies_leap);
        let seen = (denies_leap || (is_asked && time.is_some())).then_some(TimeSeen { time, denies_leap });
        clocks
            .with_steady_time(self.steady.time().filter(|_| hearing.is_member))
            .with_time_seen(hearing.cx.incarnation, seen)
    }

    fn hear_every_clock(&mut self, hearing: Hearing<'_>) {
        let Hearing { cx, peers, arbiter, .. } = hearing;
        for node in peers.alive().with(cx.me()).iter() {
            if let Some((_, reading)) = hearing.wall_of(node) {
                self.steady.hear(Reader::Process(node.as_replica()), reading.time, cx.awake);
            }
            let theirs = peers.steady_time_of(node).filter(|_| !Bug::KeepOwnSteadyTime.is_planted());
            theirs.into_iter().for_each(|time| self.steady.reach(time));
        }
        if let Some((came_at, walls)) = arbiter.latest_walls() {
            for &(machine, reading) in walls {
                self.steady.hear(Reader::Arbiter(machine), reading.time, came_at);
            }
        }
        self.steady.forget_silent_for(RECENT_FOR, cx.awake);
    }

    /// Whether the arbiter has told the time of late, or has been asked in vain for as long as a reading would count.
    fn has_heard_arbiter_out(&self, hearing: Hearing<'_>) -> bool {
        let has_waited = self.stepped_at.is_some_and(|at| hearing.cx.since(at) >= RECENT_FOR);
        let has_told = hearing.voters_walls().next().is_some() && hearing.arbiter.has_every_clock();
        has_told || (has_waited && !hearing.arbiter.is_in_touch())
    }

    /// Works out which clock holds the shard back from the time that `most` clocks show, and returns that if it is news.
    fn find_contradictor(
        &mut self,
        Hearing { cx, is_member, .. }: Hearing<'_>,
        most: UnixTime,
        has_heard_all: bool,
        is_by_wall_clock: bool,
    ) -> Option<Event> {
        let is_held_back = is_member && has_heard_all && self.limit.is_some_and(|it| most > it);
        let since = is_held_back.then(|| self.held_back_at.unwrap_or(cx.awake));
        self.held_back_at = since;
        // After a pause the latest readings are old, which is no news.
        let has_lasted = since.is_some_and(|at| cx.since(at) >= cx.timing.stall);
        let earliest = self.steady.earliest().filter(|_| has_lasted);
        let contradictor = earliest.map(|(_, reader)| match reader {
            _ if !is_by_wall_clock => Contradictor::Monotonic,
            Reader::Process(replica) => Contradictor::Process(cx.name(replica)),
            Reader::Arbiter(_) => Contradictor::Arbiter,
        });
        let is_news = std::mem::replace(&mut self.contradictor, contradictor).is_none();
        let (clock, (reading, _)) = contradictor.zip(earliest).filter(|_| is_news)?;
        let reading = self.denial.seen().filter(|_| !is_by_wall_clock).unwrap_or(reading);
        Some(Event::TimeContradicted { clock, seconds: (most - reading).as_secs() })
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
