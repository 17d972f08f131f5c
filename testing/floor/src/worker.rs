//! One of a replica's like threads. It serves its own gateways, and may apply a part of the accounts.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, unbounded};
use net::udp::{Arrivals, Departures};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, IntoBytes};

use crate::Args;
use crate::ledger::{Ledger, owner};
use crate::log::Merge;
use crate::schedule::{NAP_NS, SLOT_NS, Schedule};
use crate::wire::{Answer, Cipher, Command, Frame, Head};

/// A slot closes this long before its end, and is answered no sooner than the skew bound after it.
const LEAD_NS: u64 = SLOT_NS / 4;
const SKEW_BOUND_NS: u64 = SLOT_NS / 2;
/// This bounds every queue between the threads.
const MOST_UNANSWERED_SLOTS: usize = 64;
/// So many fit an MTU of 60,000 bytes.
const COMMANDS_IN_A_DATAGRAM: usize = 1_400;

pub enum Message {
    Frame(Arc<Frame>),
    /// One ledger's balances for the receiver's frame of a slot, and its digest of the whole slot.
    Results {
        slot: u64,
        ledger: usize,
        balances: Vec<i64>,
        digest: u64,
    },
    /// The log has so many slots.
    Durable(u64),
}

/// The ways to a replica's threads. A send fails only when the run is over.
#[derive(Clone)]
pub struct Colleagues {
    workers: Vec<Sender<Message>>,
    log: Sender<Arc<Frame>>,
}

impl Colleagues {
    pub fn new(threads: usize) -> (Self, Vec<Receiver<Message>>, Receiver<Arc<Frame>>) {
        let ((workers, inboxes), (log, frames)) = ((0..threads).map(|_| unbounded()).unzip(), unbounded());
        (Self { workers, log }, inboxes, frames)
    }

    pub fn count(&self) -> usize {
        self.workers.len()
    }

    pub fn tell_durable(&self, slots: u64) {
        self.workers.iter().for_each(|worker| _ = worker.send(Message::Durable(slots)));
    }

    fn share(&self, frame: &Arc<Frame>, ledgers: usize) {
        self.workers[..ledgers].iter().for_each(|worker| _ = worker.send(Message::Frame(frame.clone())));
        _ = self.log.send(frame.clone());
    }
}

pub struct Sockets {
    pub gateways: UdpSocket,
    pub twin: UdpSocket,
}

/// A closed slot, until this worker has answered its own commands.
struct Unanswered {
    frame: Arc<Frame>,
    /// Each message's sender, link and number of commands.
    messages: Vec<(SocketAddr, usize, usize)>,
    /// Where the frame has each command, in the order of their arrival.
    places: Vec<usize>,
    balances: BTreeMap<usize, Vec<i64>>,
    digest: u64,
    is_confirmed: bool,
    twins_digest: Option<u64>,
}

pub struct Worker<'a> {
    number: usize,
    ledgers: usize,
    sockets: &'a Sockets,
    twin: (SocketAddr, Cipher),
    colleagues: Colleagues,
    inbox: Receiver<Message>,
    ciphers: Vec<Cipher>,
    departures: Departures,
    open_slot: u64,
    commands: Vec<Command>,
    messages: Vec<(SocketAddr, usize, usize)>,
    twins_commands: Vec<Command>,
    merge: Merge,
    ledger: Ledger,
    unanswered: VecDeque<Unanswered>,
    durable: u64,
}

impl<'a> Worker<'a> {
    /// `number` counts the workers of both replicas.
    pub fn new(
        args: &Args,
        number: usize,
        sockets: &'a Sockets,
        twin: SocketAddr,
        colleagues: Colleagues,
        inbox: Receiver<Message>,
    ) -> Self {
        let ledgers = args.ledgers();
        let own =
            (1..=u64::from(args.accounts)).filter(|&it| owner(it, ledgers) == number % colleagues.count());
        Self {
            ledger: Ledger::new(&Vec::from_iter(own), args.rate as usize / ledgers),
            number,
            ledgers,
            sockets,
            twin: (twin, Cipher::new(0)),
            colleagues,
            inbox,
            ciphers: (0..args.gateways).map(Cipher::new).collect(),
            departures: Departures::default(),
            open_slot: 0,
            commands: Vec::new(),
            messages: Vec::new(),
            twins_commands: Vec::new(),
            merge: Merge::default(),
            unanswered: VecDeque::new(),
            durable: 0,
        }
    }

    /// Returns how many cores it took.
    pub fn run(mut self, schedule: &Schedule) -> f64 {
        let (mut requests, mut frames) = (Arrivals::default(), Arrivals::default());
        schedule.repeat(|now_ns| {
            let has_more = self.hear_gateways(&mut requests);
            if now_ns >= self.closes_at() {
                self.close_slot();
            }
            self.hear_twin(&mut frames);
            self.hear_colleagues();
            self.confirm();
            self.answer(schedule.now_ns());
            Some(if has_more { now_ns } else { self.closes_at().min(now_ns + NAP_NS) })
        })
    }

    fn closes_at(&self) -> u64 {
        let has_room = self.unanswered.len() < MOST_UNANSWERED_SLOTS;
        if has_room { (self.open_slot + 1) * SLOT_NS - LEAD_NS } else { u64::MAX }
    }

    fn hear_gateways(&mut self, arrivals: &mut Arrivals<64, 1_536>) -> bool {
        let has_more = arrivals.receive(&self.sockets.gateways);
        for (from, datagram) in arrivals.iter_mut() {
            let link = Cipher::link_of(datagram);
            let Some(plain) = self.ciphers.get(link).and_then(|it| it.open(datagram)) else { continue };
            let commands = <[Command]>::ref_from_bytes(plain).expect("a gateway wrote them");
            self.commands.extend_from_slice(commands);
            self.messages.push((from, link, commands.len()));
        }
        has_more
    }

    fn close_slot(&mut self) {
        let mut next = vec![0; self.ledgers + 1];
        let mut places = Vec::from_iter(self.commands.iter().map(|it| owner(it.account, self.ledgers)));
        places.iter().for_each(|&owner| next[owner + 1] += 1);
        (1..self.ledgers).for_each(|owner| next[owner] += next[owner - 1]);
        let mut commands = vec![Command::default(); places.len()];
        for (command, place) in self.commands.drain(..).zip(&mut places) {
            let next = &mut next[*place];
            (*place, commands[*next]) = (*next, command);
            *next += 1;
        }

        let head = Head { slot: self.open_slot, commands: commands.len() as u32, digest: 0 };
        for start in (0..commands.len().max(1)).step_by(COMMANDS_IN_A_DATAGRAM) {
            self.tell_twin(head, &commands[start..commands.len().min(start + COMMANDS_IN_A_DATAGRAM)]);
        }
        let frame = Arc::new(Frame { slot: self.open_slot, source: self.number, commands });
        self.colleagues.share(&frame, self.ledgers);
        let (messages, (balances, digest, is_confirmed, twins_digest)) =
            (mem::take(&mut self.messages), Default::default());
        self.unanswered.push_back(Unanswered {
            frame,
            messages,
            places,
            balances,
            digest,
            is_confirmed,
            twins_digest,
        });
        self.open_slot += 1;
    }

    fn tell_twin(&mut self, head: Head, commands: &[Command]) {
        let (address, cipher) = &mut self.twin;
        let write =
            |out: &mut Vec<u8>| [head.as_bytes(), commands.as_bytes()].iter().for_each(|it| out.extend(*it));
        self.departures.push(*address, |out| cipher.seal(out, write));
        self.departures.send(&self.sockets.twin);
    }

    fn slot(&mut self, slot: u64) -> &mut Unanswered {
        let index = self.unanswered.len() - (self.open_slot - slot) as usize;
        &mut self.unanswered[index]
    }

    fn hear_twin(&mut self, arrivals: &mut Arrivals<8, 65_536>) {
        arrivals.receive(&self.sockets.twin);
        for (_, datagram) in arrivals.iter_mut() {
            let Some(plain) = self.twin.1.open(datagram) else { continue };
            let (head, commands) = Head::read_from_prefix(plain).expect("the twin wrote it");
            self.twins_commands.extend_from_slice(<[Command]>::ref_from_bytes(commands).expect("and those"));
            if head.commands == Head::CONFIRMATION {
                self.slot(head.slot).twins_digest = Some(head.digest);
            } else if self.twins_commands.len() == head.commands as usize {
                let source = (self.number + self.colleagues.count()) % (2 * self.colleagues.count());
                let frame = Frame { slot: head.slot, source, commands: mem::take(&mut self.twins_commands) };
                self.colleagues.share(&Arc::new(frame), self.ledgers);
            }
        }
    }

    fn hear_colleagues(&mut self) {
        while let Ok(message) = self.inbox.try_recv() {
            match message {
                Message::Frame(frame) => self.merge.add(frame),
                Message::Durable(slots) => self.durable = slots,
                Message::Results { slot, ledger, balances, digest } => {
                    let slot = self.slot(slot);
                    slot.balances.insert(ledger, balances);
                    slot.digest ^= digest;
                }
            }
            self.merge.take(2 * self.colleagues.count()).into_iter().for_each(|frames| self.apply(&frames));
        }
    }

    fn apply(&mut self, frames: &[Arc<Frame>]) {
        let (ledger, slot) = (self.number % self.colleagues.count(), frames[0].slot);
        let results = Vec::from_iter(frames.iter().map(|frame| {
            let start_of =
                |ledger| frame.commands.partition_point(|it| owner(it.account, self.ledgers) < ledger);
            self.ledger.apply(&frame.commands[start_of(ledger)..start_of(ledger + 1)])
        }));
        let digest =
            results.iter().fold(ledger as u64, |digest, it| xxh3_64_with_seed(it.as_bytes(), digest));
        for (worker, balances) in
            self.colleagues.workers.iter().zip(results.into_iter().skip(self.number - ledger))
        {
            _ = worker.send(Message::Results { slot, ledger, balances, digest });
        }
    }

    fn confirm(&mut self) {
        while let Some(next) = self.unanswered.iter_mut().find(|it| !it.is_confirmed)
            && next.frame.slot < self.durable
            && next.balances.len() == self.ledgers
        {
            next.is_confirmed = true;
            let head = Head { slot: next.frame.slot, commands: Head::CONFIRMATION, digest: next.digest };
            self.tell_twin(head, &[]);
        }
    }

    fn answer(&mut self, now_ns: u64) {
        let is_due = |it: &mut Unanswered| {
            it.is_confirmed
                && it.twins_digest.is_some()
                && now_ns >= (it.frame.slot + 1) * SLOT_NS + SKEW_BOUND_NS
        };
        while let Some(slot) = self.unanswered.pop_front_if(is_due) {
            assert_eq!(slot.twins_digest, Some(slot.digest), "the replicas have diverged");
            let balances = Vec::from_iter(slot.balances.into_values()).concat();
            let mut answers = slot.places.into_iter().map(|place| Answer {
                due_ns: slot.frame.commands[place].due_ns,
                position: [slot.frame.slot, place as u64],
                balance: balances[place],
            });
            for (to, link, count) in slot.messages {
                let write =
                    |out: &mut Vec<u8>| answers.by_ref().take(count).for_each(|it| out.extend(it.as_bytes()));
                self.departures.push(to, |out| self.ciphers[link].seal(out, write));
            }
            self.departures.send(&self.sockets.gateways);
        }
    }
}
