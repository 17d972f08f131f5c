//! One of the router's threads, and the connections that it keeps.
//!
//! It works in rounds: take the core's answers, read each socket once, hand the requests to the core, write
//! each socket once. One read for each means that a flood cannot keep the others waiting. When busy it starts
//! only a few rounds in a slot and rests between them, so that neither a packet nor the core has to wake it.
//!
//! It speaks only while the core's heartbeat is fresh. A pong, or even a refusal, tells a gateway that the
//! node is alive, and the gateways of a frozen node must go elsewhere.

use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst, fence};
use std::time::Duration;
use std::{io, mem, thread};

use crossbeam_channel::Receiver;
use mio::{Events, Poll, Token, Waker};
use net::udp::{Arrivals, Departures};
use rustix::event::{PollFd, PollFlags, Timespec};
use types::Moment;
use types::gateway::MAX_MESSAGE_BYTES;

use crate::connection::{Connection, Intake};
use crate::connection_table::ConnectionTable;
use crate::handoff::{BatchReceiver, BatchSender};
use crate::in_flight_limit::ByShard;
use crate::path;
use crate::send_window::Phase;
use crate::shared::{Shared, Tally};
use crate::stream::Stream;
use crate::tickets::Tickets;

const WAKEUP: Token = Token(usize::MAX);
/// Enough to take in what a pause has left, so that no note on a stream makes it seem lost.
const DATAGRAM_READS_IN_A_ROUND: usize = 128;
const ROUNDS_IN_A_SLOT: u32 = 4;
const LONGEST_REST: Duration = Duration::from_micros(500);
/// How often an I/O thread looks whether a frozen core is back, or whether answers have gathered for long enough.
const WATCH_EVERY: Duration = Duration::from_millis(1);
/// How often connections are checked against their time limits.
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// Wakes an I/O thread, at the cost of a system call only if it is asleep.
#[derive(Debug)]
pub struct Wakeup {
    waker: Waker,
    is_asleep: AtomicBool,
}

impl Wakeup {
    /// Call it after leaving the news where the I/O thread will look.
    pub fn ring(&self) {
        fence(SeqCst);
        if self.is_asleep.swap(false, SeqCst) {
            self.waker.wake().expect("an event counter that is still open can be written");
        }
    }
}

/// An I/O thread's ends of its queues.
pub struct Queues {
    pub arrivals: Receiver<(Stream, Phase)>,
    pub requests: BatchSender,
    pub answers: BatchReceiver,
    pub wake_core: Arc<dyn Fn() + Send + Sync>,
}

pub struct IoThread {
    number: u8,
    shared: Arc<Shared>,
    queues: Queues,
    poll: Poll,
    wakeup: Arc<Wakeup>,
    connection_table: ConnectionTable,
    tickets: Tickets,
    was_serving: bool,
    next_sweep: Moment,
    buffer: Vec<u8>,
    /// For the datagrams of all its connections. Without it they are offered no datagram transport.
    socket: Option<UdpSocket>,
    has_datagrams: bool,
    arrivals: Arrivals,
    departures: Departures,
}

impl IoThread {
    pub fn new(
        number: u8,
        shared: Arc<Shared>,
        queues: Queues,
        socket: Option<UdpSocket>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let wakeup =
            Wakeup { waker: Waker::new(poll.registry(), WAKEUP)?, is_asleep: AtomicBool::new(false) };
        Ok(Self {
            number,
            connection_table: ConnectionTable::new(Arc::clone(&shared)),
            tickets: Tickets::default(),
            shared,
            queues,
            poll,
            wakeup: Arc::new(wakeup),
            was_serving: false,
            next_sweep: Moment::default(),
            buffer: vec![0; MAX_MESSAGE_BYTES],
            socket,
            has_datagrams: false,
            arrivals: Arrivals::default(),
            departures: Departures::default(),
        })
    }

    pub fn wakeup(&self) -> Arc<Wakeup> {
        Arc::clone(&self.wakeup)
    }

    pub fn run(mut self) {
        let rhythm = (self.shared.config.slot / ROUNDS_IN_A_SLOT).min(LONGEST_REST);
        let mut events = Events::with_capacity(4_096);
        let mut has_more_to_read = false;
        while !self.shared.is_closed() {
            let idle_since = self.shared.now();
            self.wait(&mut events, has_more_to_read);
            let start = self.shared.now();
            has_more_to_read = self.round(start, &events);
            let is_busy = start - idle_since < rhythm;
            if is_busy && !has_more_to_read {
                thread::sleep(start + rhythm - self.shared.now());
            }
        }
    }

    fn wait(&mut self, events: &mut Events, has_more_to_read: bool) {
        // Whoever leaves news after this look at the queues finds the flag set, and wakes the poll.
        self.wakeup.is_asleep.store(true, SeqCst);
        fence(SeqCst);
        let has_work = !self.queues.answers.is_empty()
            || !self.queues.arrivals.is_empty()
            || self.shared.is_serving() != self.was_serving
            || self.shared.is_closed();
        let timeout = if has_work || has_more_to_read {
            Duration::ZERO
        } else if !self.connection_table.any_is_stirred()
            && !self.connection_table.any_is_batching()
            && self.queues.requests.is_empty()
        {
            SWEEP_EVERY
        } else {
            WATCH_EVERY
        };
        let has_events = self.wait_for_sockets(timeout);
        self.wakeup.is_asleep.store(false, SeqCst);
        events.clear();
        if has_events {
            self.poll.poll(events, Some(Duration::ZERO)).expect("an open poll can be read");
        }
    }

    /// The datagrams' socket is kept out of the poll, whose lock would be taken for each datagram in or out.
    /// Returns whether the poll has events.
    fn wait_for_sockets(&mut self, timeout: Duration) -> bool {
        let poll = self.poll.registry().as_fd();
        let both = [poll, self.socket.as_ref().map_or(poll, AsFd::as_fd)];
        let mut both = both.map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
        let timeout = Timespec::try_from(timeout).expect("it is under a second");
        if let Err(error) = rustix::event::poll(&mut both, Some(&timeout)) {
            assert_eq!(error, rustix::io::Errno::INTR, "open sockets can be waited for");
        }
        let [has_events, has_datagrams] = both.map(|source| !source.revents().is_empty());
        self.has_datagrams = has_datagrams && self.socket.is_some();
        has_events
    }

    /// Returns whether a socket has more to read.
    fn round(&mut self, now: Moment, events: &Events) -> bool {
        for event in events.iter().filter(|event| event.token() != WAKEUP) {
            if let Some((stream, _)) = self.connection_table.stir(event.token().0) {
                stream.handle_event(event);
            }
        }
        self.add_arrivals(now);
        self.take_answers(now);
        self.connection_table.stir_impatient(now);
        let serving = self.shared.is_serving();
        if mem::replace(&mut self.was_serving, serving) != serving {
            self.connection_table.stir_all();
        }
        self.read_requests(now);
        if self.queues.requests.flush() && self.queues.requests.is_filling_up() {
            (self.queues.wake_core)();
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.connection_table.sweep(|connection| connection.check_time(now, &self.shared));
        }
        (self.shared.core_is_alive(now) && self.write_answers(now)) || self.has_datagrams
    }

    fn add_arrivals(&mut self, now: Moment) {
        for (mut stream, phase) in self.queues.arrivals.try_iter().take(self.queues.arrivals.len()) {
            self.connection_table.add(|connection_index| {
                stream.register(self.poll.registry(), Token(connection_index)).ok()?;
                let role = stream.peer().identity().role();
                let path = self
                    .socket
                    .as_ref()
                    .and_then(|_| stream.path(path::number_of(self.number, connection_index)));
                Some((stream, Connection::new(self.number, connection_index, role, phase, path, now)))
            });
        }
    }

    fn take_answers(&mut self, now: Moment) {
        self.queues.answers.take(|mut handed| {
            let (mut costs, mut counts) = (ByShard::default(), ByShard::default());
            while let Some((ticket, answer)) = handed.next_item() {
                let origin = self.tickets.redeem(ticket);
                self.connection_table.deliver(now, origin, &answer);
                costs[origin.shard] += origin.cost;
                counts[origin.shard] += 1;
            }
            for (shard, cost) in costs.among(self.shared.config.grid) {
                self.shared.in_flight_limits[shard.index()].give_back(cost, counts[shard] as usize);
            }
        });
    }

    fn read_requests(&mut self, now: Moment) {
        let (core, tickets) = (&mut self.queues.requests, &mut self.tickets);
        let mut intake = Intake { now, shared: &self.shared, core, tickets, tally: Tally::default() };
        let mut arrived = 0;
        for _ in 0..DATAGRAM_READS_IN_A_ROUND {
            let Some(socket) = self.socket.as_ref().filter(|_| self.has_datagrams) else { break };
            self.has_datagrams = self.arrivals.receive(socket);
            for (from, datagram) in self.arrivals.iter_mut() {
                self.connection_table.receive(from, datagram, &mut intake);
                arrived += 1;
            }
        }
        self.connection_table.visit_stirred(|stream, connection| {
            if stream.is_readable() && connection.takes_input() {
                stream.read(&mut self.buffer, |bytes| connection.handle_bytes(bytes, &mut intake))?;
            }
            Ok(true)
        });
        self.shared.counters.add(&intake.tally);
        self.shared.counters.datagrams_dropped.add(arrived - intake.tally.datagrams);
    }

    /// Returns whether a socket has more to read.
    fn write_answers(&mut self, now: Moment) -> bool {
        let (mut writes, mut datagrams) = (0, 0);
        let mut send = |departures: &mut Departures| {
            datagrams += self.socket.as_ref().map_or(0, |it| departures.send(it))
        };
        self.connection_table.visit_stirred(|stream, connection| {
            if stream.is_writable() {
                let output = connection.output(now, &self.shared, &mut self.departures);
                // Datagrams leave first, or a note on the stream would make them seem lost.
                if self.departures.is_full() || !output.is_empty() {
                    send(&mut self.departures);
                }
                if !output.is_empty() {
                    let written = stream.write(output)?;
                    connection.handle_written(now, written);
                    writes += 1;
                }
            }
            Ok(stream.is_readable() && connection.takes_input())
        });
        send(&mut self.departures);
        self.shared.counters.datagrams_sent.add(datagrams);
        self.shared.counters.writes.add(writes);
        self.connection_table.any_is_stirred()
    }
}
