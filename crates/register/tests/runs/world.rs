//! Voters with their stewards, callers, and a network that delays, loses and repeats, all from one seed.

use std::collections::BTreeMap;
use std::time::Duration;

use clockwork_register::{
    Call, Chain, ChainState, Contacts, DiskId, Found, Life, Peer, Proposer, Rank, Record, Reply, Request,
    Seat, Steward, Voter, VoterId, tolerance,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Incarnation, MachineTime, Moment, UnixTime};

pub const CHAIN: Chain = Chain::Cluster;
pub const TIMEOUT: Duration = Duration::from_millis(500);
pub const REPLACE_AFTER: Duration = Duration::from_secs(4);

pub type Disk = (DiskId, Vec<ChainState>);

#[derive(Clone, Copy)]
enum Asker {
    Caller(usize),
    Steward(usize),
}

enum Message {
    Request(Asker, usize, Request),
    Reply(Asker, Reply),
}

pub struct Machine {
    pub disk: Disk,
    running: Option<(Voter, Steward)>,
    /// Since its disk was old or blank, it has stored no record that names it.
    pub is_behind: bool,
}

struct Caller {
    proposer: Proposer,
    /// When its call began, and the latest record that anybody had been told of by then.
    began: (Moment, Option<Rank>),
    result: Option<(Found, Duration)>,
}

pub struct World {
    pub random: Xoshiro256PlusPlus,
    pub now: Moment,
    pub machines: Vec<Machine>,
    /// The voters that the cluster file has.
    pub directory: Vec<usize>,
    /// The machines that have the name of another's voter.
    pub replaces: BTreeMap<usize, usize>,
    pub f: u8,
    /// A message takes from half of this to all of it.
    pub delay: Duration,
    /// How often a message is lost, and how often it also comes much later.
    pub trouble: f64,
    /// The voters that no request reaches.
    pub cut_off: Vec<usize>,
    /// The first one's steward does not reach the second voter.
    pub cuts: Vec<(usize, usize)>,
    /// The voters whose replies have only what the released programs know.
    pub released: Vec<usize>,
    /// How long these voters' syncs take.
    pub slow: BTreeMap<usize, Duration>,
    /// When each voter's last sync begins and ends.
    syncs: BTreeMap<usize, (Moment, Moment)>,
    callers: Vec<Caller>,
    network: BTreeMap<(Moment, u64), Message>,
    /// By generation and version, every record that a voter has stored or a call has found.
    chosen: BTreeMap<(u64, u64), Record>,
    told: Option<Rank>,
}

/// Makes the count in the value one more than `count`, and marks it as the caller's.
pub fn count_on(count: u64, caller: usize) -> Call {
    let value = [(count + 1).to_le_bytes(), (caller as u64).to_le_bytes()].concat().into();
    Call::Swap { value, follows: |next, current| count_in(next) == count_in(current) + 1 }
}

pub fn count_in(value: &[u8]) -> u64 {
    u64::from_le_bytes(*value.first_chunk().unwrap())
}

impl World {
    /// Running voters with empty disks. Two more machines stand by.
    pub fn empty(seed: u64, voters: usize, replicas: u8) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let machine =
            |_| Machine { disk: (DiskId(random.random()), Vec::new()), running: None, is_behind: false };
        let mut world = Self {
            machines: (0..voters + 2).map(machine).collect(),
            random,
            now: Moment(0),
            directory: (0..voters).collect(),
            replaces: BTreeMap::new(),
            f: tolerance(voters, replicas),
            delay: Duration::from_millis(1),
            trouble: 0.0,
            cut_off: Vec::new(),
            cuts: Vec::new(),
            released: Vec::new(),
            slow: BTreeMap::new(),
            syncs: BTreeMap::new(),
            callers: Vec::new(),
            network: BTreeMap::new(),
            chosen: BTreeMap::new(),
            told: None,
        };
        (0..voters).for_each(|voter| world.start(voter));
        world
    }

    /// The same, once the chain has begun with a count of zero.
    pub fn begun(seed: u64, voters: usize, replicas: u8) -> Self {
        let mut world = Self::empty(seed, voters, replicas);
        assert!(matches!(world.call(world.begin(0)), Found::Current(_)));
        world.run_for(TIMEOUT);
        world
    }

    pub fn begin(&self, count: u64) -> Call {
        Call::Begin { value: count.to_le_bytes().to_vec().into(), f: self.f }
    }

    fn peers(&self) -> Vec<Peer> {
        self.directory.iter().map(|&it| self.peer(it)).collect()
    }

    fn peer(&self, machine: usize) -> Peer {
        let voter = self.replaces.get(&machine).copied().unwrap_or(machine);
        Peer { id: VoterId(voter as u8), address: machine.to_string() }
    }

    pub fn start(&mut self, voter: usize) {
        let (peers, (disk, states)) = (self.peers(), self.machines[voter].disk.clone());
        let life = Life { incarnation: Incarnation(self.random.random()), disk };
        let seat = Seat { peer: self.peer(voter), life };
        let steward = Steward::new(seat.clone(), peers, self.f, REPLACE_AFTER);
        self.machines[voter].running = Some((Voter::new(seat, states), steward));
    }

    /// Ends the voter's process, if it runs, and starts its heir.
    pub fn start_heir(&mut self, voter: usize) {
        let line = self.machines[voter].running.as_ref().map(|it| it.0.line()).unwrap_or_default();
        self.start(voter);
        let running = &mut self.machines[voter].running;
        *running = running.take().map(|(heir, steward)| (heir.heir_of(&line), steward));
    }

    /// Gives the running voters the cluster file's list of voters.
    pub fn hand_out_directory(&mut self) {
        let peers = self.peers();
        let running = self.machines.iter_mut().filter_map(|it| it.running.as_mut());
        running.for_each(|(_, steward)| steward.set_directory(peers.clone()));
    }

    pub fn kill(&mut self, voter: usize) {
        self.machines[voter].running = None;
    }

    pub fn is_running(&self, voter: usize) -> bool {
        self.machines[voter].running.is_some()
    }

    /// Kills the voter and gives it this disk, or else an empty one.
    pub fn swap_disk(&mut self, voter: usize, disk: Option<Disk>) {
        let disk = disk.unwrap_or_else(|| (DiskId(self.random.random()), Vec::new()));
        self.machines[voter] = Machine { disk, running: None, is_behind: true };
    }

    /// Whether the latest record lists these voters and no others, each in its running life.
    pub fn names_exactly(&self, voters: &[usize]) -> bool {
        let running = voters.iter().filter_map(|&it| Some(self.machines[it].running.as_ref()?.0.seat()));
        self.latest().seats.iter().eq(running) && self.latest().seats.len() == voters.len()
    }

    pub fn latest(&self) -> &Record {
        self.chosen.values().last().expect("the chain has begun")
    }

    /// A process that knows only the cluster file.
    pub fn add_caller(&mut self) -> usize {
        let proposer = Proposer::new(CHAIN, Incarnation(self.random.random()), self.peers(), TIMEOUT);
        self.callers.push(Caller { proposer, began: (self.now, None), result: None });
        self.callers.len() - 1
    }

    pub fn is_calling(&self, caller: usize) -> bool {
        self.callers[caller].proposer.is_busy()
    }

    /// The count that the caller saw last.
    pub fn count_of(&self, caller: usize) -> u64 {
        self.callers[caller].proposer.latest().map_or(0, |it| count_in(&it.value))
    }

    pub fn start_call(&mut self, caller: usize, call: Call) {
        self.callers[caller].began = (self.now, self.told);
        self.callers[caller].proposer.start(self.now, call);
        self.collect(Asker::Caller(caller));
    }

    /// How the call ends, and how long it took.
    pub fn finish_call(&mut self, caller: usize) -> (Found, Duration) {
        while self.is_calling(caller) {
            self.run_for(self.delay);
        }
        self.callers[caller].result.take().expect("it has made a call")
    }

    /// One call of a fresh process.
    pub fn call(&mut self, call: Call) -> Found {
        let caller = self.add_caller();
        self.start_call(caller, call);
        self.finish_call(caller).0
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let callers =
                self.callers.iter().enumerate().map(|(at, it)| (it.proposer.deadline(), Asker::Caller(at)));
            let steward = |(at, it): (_, &Machine)| {
                (it.running.as_ref().and_then(|it| it.1.deadline()), Asker::Steward(at))
            };
            let timers = callers.chain(self.machines.iter().enumerate().map(steward));
            let timer = timers.filter_map(|(at, asker)| Some((at?, asker))).min_by_key(|it| it.0);
            let arrival = self.network.keys().next().map_or(Moment(u64::MAX), |it| it.0);
            self.now = self.now.max(timer.map_or(arrival, |it| it.0.min(arrival)).min(end));
            match timer {
                _ if arrival <= self.now => {
                    let (_, message) = self.network.pop_first().unwrap();
                    self.deliver(message);
                }
                Some((at, asker)) if at <= self.now => self.wake(asker, None),
                _ => return,
            }
        }
    }

    fn send(&mut self, at: Moment, message: impl Fn() -> Message) {
        let usual = self.delay.mul_f64(self.random.random_range(0.5..1.0));
        let late = TIMEOUT.mul_f64(self.random.random_range(0.0..4.0));
        for (odds, delay) in [(1.0 - self.trouble, usual), (self.trouble, late)] {
            if self.random.random_bool(odds) {
                self.network.insert((at + delay, self.random.random()), message());
            }
        }
    }

    fn deliver(&mut self, message: Message) {
        let (asker, to, request) = match message {
            Message::Reply(asker, reply) => return self.wake(asker, Some(reply)),
            Message::Request(_, to, _) if self.cut_off.contains(&to) => return,
            Message::Request(Asker::Steward(from), to, _) if self.cuts.contains(&(from, to)) => return,
            Message::Request(asker, to, request) => (asker, to, request),
        };
        let Machine { disk, running: Some((voter, _)), is_behind } = &mut self.machines[to] else { return };
        let mut reply = voter.handle(&request, MachineTime::fresh(to as u32, UnixTime(self.now.0)));
        if self.released.contains(&to) {
            reply.contacts = Contacts::default();
        }
        let (begins, ends) = self.syncs.entry(to).or_insert((self.now, self.now));
        if let Some(change) = voter.take_changes().pop() {
            if *begins <= self.now {
                *begins = self.now.max(*ends);
                *ends = *begins + self.slow.get(&to).copied().unwrap_or_default();
            }
            *is_behind &= !change.record.as_ref().is_some_and(|it| it.names(voter.seat()));
            disk.1 = vec![change.clone()];
            change.record.into_iter().for_each(|record| self.note_chosen(record));
        }
        self.send(self.now.max(self.syncs[&to].1), || Message::Reply(asker, reply.clone()));
    }

    fn wake(&mut self, asker: Asker, reply: Option<Reply>) {
        match (asker, reply) {
            (Asker::Caller(at), Some(reply)) => self.callers[at].proposer.handle(self.now, reply),
            (Asker::Caller(at), None) => self.callers[at].proposer.tick(self.now),
            (Asker::Steward(at), reply) => match (&mut self.machines[at].running, reply) {
                (Some((_, steward)), Some(reply)) => steward.handle(self.now, reply),
                (Some((_, steward)), None) => steward.tick(self.now),
                (None, _) => {}
            },
        }
        self.collect(asker);
    }

    fn collect(&mut self, asker: Asker) {
        while let Some((peer, request)) = match asker {
            Asker::Caller(at) => self.callers[at].proposer.poll_request(),
            Asker::Steward(at) => self.machines[at].running.as_mut().and_then(|it| it.1.poll_request()),
        } {
            self.send(self.now, || Message::Request(asker, peer.address.parse().unwrap(), request.clone()));
        }
        if let Asker::Caller(at) = asker
            && let Some(outcome) = self.callers[at].proposer.poll_outcome()
        {
            let (began, floor) = self.callers[at].began;
            if let Found::Current(record) = &outcome.found {
                assert!(
                    Some(record.rank) >= floor,
                    "a call found {:?} after another found {floor:?}",
                    record.rank
                );
                self.told = self.told.max(Some(record.rank));
                self.note_chosen(record.clone());
            }
            self.callers[at].result = Some((outcome.found, self.now - began));
        }
    }

    fn note_chosen(&mut self, record: Record) {
        let earlier =
            self.chosen.entry((record.rank.generation, record.rank.version)).or_insert(record.clone());
        assert_eq!(*earlier, record, "a version has two records");
    }
}
