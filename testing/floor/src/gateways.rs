//! One thread's gateways. They share a socket, and take turns to send what has become due.

use std::iter::Peekable;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use load::Part;
use load::traffic::{Mix, Shape, Traffic};
use net::udp::{Arrivals, Departures};
use zerocopy::{FromBytes, IntoBytes};

use crate::Args;
use crate::ledger::OPENING_BALANCE;
use crate::report::Tally;
use crate::schedule::{NAP_NS, SECOND_NS, Schedule};
use crate::wire::{Answer, Cipher, Command};

const COMMANDS_IN_A_DATAGRAM: usize = 36;
/// What has no answer this long after the load's end is lost.
const PATIENCE_NS: u64 = 20 * SECOND_NS;
/// A prime. Neighbouring gateways are about equally busy, so they must not have neighbouring turns.
const SHUFFLE: u64 = 100_003;

struct Gateway {
    worker: SocketAddr,
    cipher: Cipher,
    due: Vec<Command>,
}

pub struct Gateways {
    socket: UdpSocket,
    traffic: Peekable<Traffic>,
    /// Every `stride`-th of all.
    gateways: Vec<Gateway>,
    stride: usize,
    window_ns: u64,
    turns: u64,
    departures: Departures,
    in_flight: usize,
    tally: Tally,
}

impl Gateways {
    pub fn new(args: &Args, index: u32, socket: UdpSocket, workers: &[SocketAddr]) -> Self {
        let shape = Shape {
            seed: args.seed.into(),
            rate: args.rate.into(),
            duration: Duration::from_secs(1 + args.seconds),
            accounts: args.accounts,
            funds: OPENING_BALANCE as u64,
            gateways: args.gateways,
            part: Part::new(index, args.load_threads).expect("it is one of them"),
            hot_share: 0.0,
            mix: Mix::Authorize,
            pattern: Default::default(),
        };
        let stride = args.load_threads as usize;
        let gateways = (index..args.gateways).step_by(stride).zip(workers.iter().cycle());
        Self {
            socket,
            traffic: Traffic::new(shape).peekable(),
            gateways: gateways
                .map(|(link, &worker)| Gateway { worker, cipher: Cipher::new(link), due: Vec::new() })
                .collect(),
            stride,
            window_ns: args.window_micros * 1_000,
            turns: 0,
            departures: Departures::default(),
            in_flight: 0,
            tally: Tally::default(),
        }
    }

    pub fn run(mut self, schedule: &Schedule) -> Tally {
        let mut arrivals = Arrivals::default();
        self.tally.cores = schedule.repeat(|now_ns| {
            self.send(now_ns, schedule);
            let has_more = self.receive(&mut arrivals, schedule);
            let ends_at = schedule.measured.end + if self.in_flight > 0 { PATIENCE_NS } else { 0 };
            (now_ns < ends_at).then_some(if has_more { now_ns } else { now_ns + NAP_NS })
        });
        self.tally
    }

    fn send(&mut self, now_ns: u64, schedule: &Schedule) {
        while let Some(arrival) = self.traffic.next_if(|it| it.at_ns <= now_ns) {
            let command = Command {
                id: arrival.id.0,
                account: arrival.account.0,
                amount: arrival.amount,
                due_ns: arrival.at_ns,
            };
            self.gateways[arrival.gateway as usize / self.stride].due.push(command);
            self.in_flight += 1;
            self.tally.offered += u64::from(schedule.measured.contains(&arrival.at_ns));
        }
        let count = self.gateways.len() as u64;
        while self.turns * self.window_ns <= now_ns * count {
            let Gateway { worker, cipher, due } = &mut self.gateways[(self.turns * SHUFFLE % count) as usize];
            for commands in due.chunks(COMMANDS_IN_A_DATAGRAM) {
                self.departures.push(*worker, |out| cipher.seal(out, |out| out.extend(commands.as_bytes())));
            }
            due.clear();
            self.turns += 1;
        }
        self.departures.send(&self.socket);
    }

    fn receive(&mut self, arrivals: &mut Arrivals<64, 1_536>, schedule: &Schedule) -> bool {
        let (has_more, now_ns) = (arrivals.receive(&self.socket), schedule.now_ns());
        for (_, datagram) in arrivals.iter_mut() {
            let gateway = self.gateways.get(Cipher::link_of(datagram) / self.stride);
            let Some(plain) = gateway.and_then(|it| it.cipher.open(datagram)) else { continue };
            for &Answer { due_ns, .. } in <[Answer]>::ref_from_bytes(plain).expect("a worker wrote them") {
                self.in_flight -= 1;
                if let Some(since_ns) = due_ns.checked_sub(schedule.measured.start) {
                    self.tally.note(since_ns, now_ns - due_ns);
                }
            }
        }
        has_more
    }
}
