//! The arbiter's voters: the shipped `Voter` and `Steward`, each on a machine with a disk that may go back or be wiped.
//!
//! The promises hold while at most f voters are *behind*. One is so from the harm to its disk until it has stored, for every
//! shard, a record that names it. Random faults keep within that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use register::{
    Chain, ChainState, DiskId, Life, Peer, Record, Reply, Request, Seat, Steward, Voter, VoterId,
};
use types::{Configuration, Incarnation, MachineTime, Steadiness, UnixTime};

use super::arbiter::Asker;
use super::streams::{Stream, Streams};
use super::{Party, World, WorldEvent};
use crate::Trace;
use crate::clock::Clock;
use crate::failure::Step;
use crate::parameters::Parameters;
use crate::random_source::RandomSource;

const PASTS_KEPT: usize = 64;

/// What a voter finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum VoterDisk {
    Intact,
    /// As it was at `save-voters`.
    Saved,
    /// As it was at any earlier time.
    Old,
    Empty,
}

#[derive(Clone)]
struct Disk {
    id: DiskId,
    chains: BTreeMap<Chain, ChainState>,
}

/// What outlives a voter's process.
pub struct VoterHost {
    /// It goes by this clock's wall time unless it shares a node's machine.
    pub clock: Clock,
    pub is_unplugged: bool,
    /// Each sync takes this much longer.
    pub sync_delay: Duration,
    disk: Disk,
    saved: Disk,
    pasts: Vec<Disk>,
    is_behind: bool,
    process: Option<VoterProcess>,
}

struct VoterProcess {
    voter: Voter,
    steadiness: Steadiness,
    steward: Steward,
    /// The changes that have yet to be synced, oldest first, each with the number of its write.
    unsynced: VecDeque<(u64, ChainState)>,
    writes: u64,
    /// When all of those will be.
    synced_at: Duration,
    /// The one tick in the world's event queue that counts.
    tick_at: Duration,
    /// What waits for it, while it is paused.
    held: Option<Vec<VoterEvent>>,
}

/// Something that reaches one life of a voter.
pub enum VoterEvent {
    Request(Asker, Request),
    /// The writes up to this one are durable, so a reply that rests on them may leave.
    Synced(u64, Asker, Reply),
    ToSteward(Reply),
    Tick,
}

fn machine_of(id: VoterId) -> Stream {
    Stream::Machine(Party::Voter(id))
}

fn disk_of(id: VoterId) -> Stream {
    Stream::Disk(Party::Voter(id))
}

impl VoterHost {
    /// The voters as `init` leaves them. The first records name lives that never run.
    pub fn all(parameters: &Parameters, first: &[Configuration], streams: &mut Streams) -> Vec<Self> {
        let seat = |peer: Peer| {
            let rng = streams.of(machine_of(peer.id));
            Seat { peer, life: Life { incarnation: Incarnation(rng.random()), disk: DiskId(rng.random()) } }
        };
        let seats: Vec<_> = parameters.directory().into_iter().map(seat).collect();
        let state = |it: &Configuration| {
            let chain = Chain::Shard(it.shard);
            let record =
                Record::first(chain, register::value_of(it), parameters.voter_faults(), seats.clone());
            (chain, ChainState::holding(record))
        };
        let host = |seat: &Seat| {
            let disk = Disk { id: seat.life.disk, chains: first.iter().map(state).collect() };
            let (saved, pasts) = (disk.clone(), vec![disk.clone()]);
            Self {
                clock: Clock::draw(streams.of(machine_of(seat.peer.id))),
                sync_delay: Duration::ZERO,
                disk,
                saved,
                pasts,
                is_behind: false,
                is_unplugged: false,
                process: None,
            }
        };
        seats.iter().map(host).collect()
    }

    /// The life that runs, if any.
    pub fn incarnation(&self) -> Option<Incarnation> {
        Some(self.process.as_ref()?.voter.seat().life.incarnation)
    }

    /// Makes the writes up to `last` durable.
    fn sync(&mut self, last: u64, shards: usize, rng: &mut RandomSource) {
        let Some(process) = &mut self.process else { return };
        let count = process.unsynced.iter().take_while(|(write, _)| *write <= last).count();
        if count == 0 {
            return;
        }
        if self.pasts.len() == PASTS_KEPT {
            self.pasts.swap_remove(rng.random_range(0..PASTS_KEPT));
        }
        // A large cluster has many pasts, each of many shards.
        if rng.one_in(shards as u32) {
            self.pasts.push(self.disk.clone());
        }
        self.disk.chains.extend(process.unsynced.drain(..count).map(|(_, state)| (state.chain, state)));
        let is_named = |it: &&ChainState| it.record.as_ref().is_some_and(|it| it.names(process.voter.seat()));
        self.is_behind = self.is_behind && self.disk.chains.values().filter(is_named).count() < shards;
    }

    fn describe(&self) -> String {
        let state = match &self.process {
            None => "down",
            Some(VoterProcess { held: Some(_), .. }) => "paused",
            Some(_) => "running",
        };
        let record = |it: &ChainState| {
            let record = it.record.as_ref()?;
            Some((record.rank.version, record.seats.iter().map(|seat| seat.peer.id.0).collect::<Vec<_>>()))
        };
        let records: Vec<_> = self.disk.chains.values().map(record).collect();
        format!("{state}, behind: {}, versions and their voters: {records:?}", self.is_behind)
    }
}

impl Parameters {
    /// The voters of the cluster file.
    pub fn directory(&self) -> Vec<Peer> {
        self.voter_ids().map(|id| Peer { id, address: String::new() }).collect()
    }

    pub fn voter_ids(&self) -> impl Iterator<Item = VoterId> + Clone + use<> {
        (0..self.voters.len() as u8).map(VoterId)
    }

    /// How many voters may be behind at once.
    pub fn voter_faults(&self) -> u8 {
        register::tolerance(self.voters.len(), self.grid.replicas)
    }
}

impl World {
    pub(super) fn voter(&mut self, id: VoterId) -> &mut VoterHost {
        &mut self.arbiter.voters[usize::from(id.0)]
    }

    pub fn start_voter(&mut self, id: VoterId) {
        if self.voter(id).process.is_some() {
            return;
        }
        self.say(Trace::Events, format_args!("{id}: STARTS"));
        let ((_, wall), clock) = (self.voters_clocks(id), *self.voters_clock(id));
        let (parameters, host) = (&self.parameters, &mut self.arbiter.voters[usize::from(id.0)]);
        let life =
            Life { incarnation: Incarnation(self.streams.of(machine_of(id)).random()), disk: host.disk.id };
        let seat = Seat { peer: Peer { id, address: String::new() }, life };
        host.process = Some(VoterProcess {
            voter: Voter::new(seat.clone(), host.disk.chains.values().cloned()),
            steadiness: Steadiness::new(clock.monotonic(self.now), clock.slept(self.now), wall),
            steward: Steward::new(
                seat,
                parameters.directory(),
                parameters.voter_faults(),
                parameters.replace_after(),
            ),
            unsynced: VecDeque::new(),
            writes: 0,
            synced_at: self.now,
            tick_at: self.now,
            held: None,
        });
        self.send_to_voter(id, Duration::ZERO, VoterEvent::Tick);
    }

    /// Ends the voter's process. Any beginning of what it has not synced may be on its disk.
    pub fn stop_voter(&mut self, id: VoterId) {
        let (shards, host) = (self.parameters.most_shards(), &mut self.arbiter.voters[usize::from(id.0)]);
        let Some(process) = &host.process else { return };
        let last =
            process.writes - self.streams.of(disk_of(id)).random_range(0..=process.unsynced.len() as u64);
        host.sync(last, shards, self.streams.of(disk_of(id)));
        host.process = None;
        self.say(Trace::Events, format_args!("{id}: ENDS"));
    }

    /// Whether the voter's disk may go back or be wiped now, with no more than f behind.
    pub(super) fn may_harm_voter(&self, id: VoterId) -> bool {
        let others = self.parameters.voter_ids().zip(&self.arbiter.voters).filter(|(it, _)| *it != id);
        others.filter(|(_, host)| host.is_behind).count() < self.parameters.voter_faults().into()
    }

    /// Ends the voter's process, and leaves it this disk.
    pub fn replace_voters_disk(&mut self, id: VoterId, disk: VoterDisk) {
        self.stop_voter(id);
        self.say(Trace::Events, format_args!("{id}: its disk is {disk:?}"));
        let host = &mut self.arbiter.voters[usize::from(id.0)];
        host.disk = match disk {
            VoterDisk::Intact => return,
            VoterDisk::Saved => host.saved.clone(),
            VoterDisk::Old => host.pasts.choose(self.streams.of(disk_of(id))).expect("it began").clone(),
            VoterDisk::Empty => {
                Disk { id: DiskId(self.streams.of(disk_of(id)).random()), chains: BTreeMap::new() }
            }
        };
        host.is_behind = true;
        let behind = self.arbiter.voters.iter().filter(|host| host.is_behind).count();
        self.arbiter.may_have_forgotten |= behind > self.parameters.voter_faults().into();
    }

    /// Remembers every voter's disk as it is.
    pub fn save_voters(&mut self) {
        self.arbiter.voters.iter_mut().for_each(|host| host.saved = host.disk.clone());
    }

    pub fn pause_voter(&mut self, id: VoterId) {
        self.say(Trace::Events, format_args!("{id}: PAUSED"));
        self.voter(id).process.iter_mut().for_each(|process| _ = process.held.get_or_insert_default());
    }

    pub fn resume_voter(&mut self, id: VoterId) {
        let Some(process) = &mut self.voter(id).process else { return };
        for event in process.held.take().unwrap_or_default() {
            self.send_to_voter(id, Duration::ZERO, event);
        }
    }

    /// Has `event` reach the voter after `delay`, if the life that runs now still does.
    pub(super) fn send_to_voter(&mut self, id: VoterId, delay: Duration, event: VoterEvent) {
        if let Some(life) = self.voter(id).incarnation() {
            self.after(delay, WorldEvent::AtVoter(id, life, Box::new(event)));
        }
    }

    pub(super) fn run_voter(&mut self, id: VoterId, life: Incarnation, event: VoterEvent) -> Step {
        let (now, shards) = (self.now, self.parameters.most_shards());
        let ((machine, wall), clock) = (self.voters_clocks(id), *self.voters_clock(id));
        let host = &mut self.arbiter.voters[usize::from(id.0)];
        let is_its_life = |it: &&mut VoterProcess| it.voter.seat().life.incarnation == life;
        let Some(process) = host.process.as_mut().filter(is_its_life) else { return Ok(()) };
        if let Some(held) = &mut process.held {
            held.push(event);
            return Ok(());
        }
        process.steadiness.observe(clock.monotonic(now), clock.slept(now), wall);
        match event {
            VoterEvent::Request(asker, request) => {
                let told = MachineTime::fresh(machine, wall);
                let reply = process
                    .voter
                    .handle(&request, MachineTime { steady_for: process.steadiness.steady_for(), ..told });
                for state in process.voter.take_changes() {
                    process.writes += 1;
                    process.unsynced.push_back((process.writes, state));
                    process.synced_at = process.synced_at.max(
                        now + host.sync_delay
                            + self.streams.of(disk_of(id)).about(self.parameters.machines.disk_job),
                    );
                }
                let (wait, last) = (process.synced_at.saturating_sub(now), process.writes);
                if Voter::needs_no_sync(&request) && wait < arbiter::SLOW_WRITE {
                    self.send_reply_of_voter(id, asker, reply);
                } else {
                    self.send_to_voter(id, wait, VoterEvent::Synced(last, asker, reply));
                }
                return Ok(());
            }
            VoterEvent::Synced(last, asker, reply) => {
                host.sync(last, shards, self.streams.of(disk_of(id)));
                self.send_reply_of_voter(id, asker, reply);
                return Ok(());
            }
            VoterEvent::ToSteward(reply) => process.steward.handle(host.clock.monotonic(now), reply),
            VoterEvent::Tick if process.tick_at > now => return Ok(()),
            VoterEvent::Tick => {
                process.tick_at = Duration::MAX;
                process.steward.tick(host.clock.monotonic(now));
            }
        }
        let requests: Vec<_> = std::iter::from_fn(|| process.steward.poll_request()).collect();
        let due = process.steward.deadline().map_or(Duration::MAX, |it| host.clock.when(it).max(now));
        let due = due.min(now + Steadiness::LOOK_EVERY);
        if due < process.tick_at {
            process.tick_at = due;
            self.send_to_voter(id, due - now, VoterEvent::Tick);
        }
        requests.into_iter().try_for_each(|(to, request)| self.ask_voter(Asker::Steward(id), to.id, request))
    }

    /// The clocks of the voter's machine.
    fn voters_clock(&self, id: VoterId) -> &Clock {
        let beside = self.parameters.voters[usize::from(id.0)];
        beside.map_or(&self.arbiter.voters[usize::from(id.0)].clock, |host| &self.hosts[host].clock)
    }

    /// That machine, and its wall clock.
    pub(super) fn voters_clocks(&self, id: VoterId) -> (u32, UnixTime) {
        let (beside, clock) = (self.parameters.voters[usize::from(id.0)], self.voters_clock(id));
        let machine = beside
            .map_or(u32::MAX - u32::from(id.0), |host| self.parameters.spares.machine_of(host).0.into());
        (machine, clock.wall(self.now))
    }

    pub(super) fn describe_voters(&self) -> String {
        let voters = self.parameters.voter_ids().zip(&self.arbiter.voters);
        voters.map(|(id, host)| format!("\n  {id}: {}", host.describe())).collect()
    }
}
