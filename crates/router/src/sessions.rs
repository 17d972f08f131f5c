//! One I/O thread's share of the router.
//!
//! It works in iterations: read each stream once, hand the requests to the core, take the core's answers, write each
//! stream once. One read for each, and only so much of any one holder's, means that a flood cannot keep the others waiting.
//!
//! It speaks only while the core's heartbeat is fresh. A pong, or even a refusal, tells a gateway that the node is
//! alive, and the gateways of a frozen node must go elsewhere.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use types::Moment;
use types::gateway::MAX_MESSAGE_BYTES;

use crate::admission::Intake;
use crate::connection::Connection;
use crate::connection_table::ConnectionTable;
use crate::io::{CoreQueues, DatagramSocket, Stream};
use crate::packer::Packer;
use crate::parcel::AnswerWriter;
use crate::shared::Shared;
use crate::{Admitted, Path, path};

/// Enough to take in what a pause has left, so that no note on a stream makes those datagrams seem lost.
const DATAGRAM_READS_IN_AN_ITERATION: usize = 128;
/// So many reads of streams take about as long as one batch of datagrams.
const STREAMS_IN_A_FLUSH: usize = 16;
/// A read takes about as long as so many bytes of messages, even if it brings none.
const BYTES_FOR_A_READ: usize = 512;
/// And so does each piece that is decrypted, which may have a single byte.
const BYTES_FOR_A_PIECE: usize = 32;
/// How often connections are checked against their time limits.
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// The connections of one I/O thread, and every decision about them.
pub struct Sessions<S: Stream> {
    io_thread: u8,
    shared: Arc<Shared>,
    connections: ConnectionTable<S>,
    packer: Packer,
    was_serving: bool,
    iteration: u64,
    next_sweep: Moment,
    buffer: Vec<u8>,
}

impl<S: Stream> Sessions<S> {
    /// How often to look whether a frozen core is back, or whether answers have been batched for long enough.
    pub const POLL_EVERY: Duration = Duration::from_millis(1);

    /// For the I/O thread with this number.
    pub fn new(io_thread: u8, shared: Arc<Shared>) -> Self {
        Self {
            io_thread,
            connections: ConnectionTable::new(io_thread, Arc::clone(&shared)),
            packer: Packer::new(io_thread, &shared),
            shared,
            was_serving: false,
            iteration: 0,
            next_sweep: Moment::default(),
            buffer: vec![0; MAX_MESSAGE_BYTES],
        }
    }

    /// Takes a new connection. `connect` is given its index, for [`mark_ready`](Self::mark_ready), and the number that its
    /// datagrams must begin with. It returns the stream and, if datagrams are to be offered, their path.
    pub fn add(
        &mut self,
        now: Moment,
        admitted: Admitted,
        connect: impl FnOnce(usize, u64) -> Option<(S, Option<Path<S::Cipher>>)>,
    ) {
        self.connections.add(|index| {
            let (stream, path) = connect(index, path::number_of(self.io_thread, index))?;
            Some((
                stream,
                Connection::new(self.io_thread, index, admitted, self.shared.config.grid, path, now),
            ))
        });
    }

    /// Notes that a stream may have become readable or writable, and returns it if it is still open.
    #[inline]
    pub fn mark_ready(&mut self, index: usize) -> Option<&mut S> {
        self.connections.mark_ready(index)
    }

    /// Runs one iteration, and returns how long the next may wait.
    ///
    /// It must come sooner if a stream becomes ready, a datagram or an answer arrives, or
    /// [`Controller::advance`](crate::Controller::advance) reports a change.
    pub fn advance(
        &mut self,
        now: Moment,
        core: &mut impl CoreQueues,
        socket: &mut impl DatagramSocket,
    ) -> Duration {
        let has_more_datagrams = self.read_requests(now, core, socket);
        let wait = self.answer(now, core, socket, || true);
        if has_more_datagrams { Duration::ZERO } else { wait }
    }

    /// The second half of an iteration, which can also run alone. Returns how long the next may wait.
    ///
    /// It asks `has_time` after each system call, and once that says no it leaves the other connections for the next call.
    pub fn answer(
        &mut self,
        now: Moment,
        core: &mut impl CoreQueues,
        socket: &mut impl DatagramSocket,
        has_time: impl FnMut() -> bool,
    ) -> Duration {
        self.take_answers(now, core);
        self.connections.mark_overdue_ready(now);
        let serving = self.shared.is_serving();
        if mem::replace(&mut self.was_serving, serving) != serving {
            self.connections.mark_all_ready();
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.connections.sweep(now);
            self.connections.bound_memory();
        }
        if self.shared.core_is_alive(now) && self.write_answers(now, socket, has_time) {
            Duration::ZERO
        } else if self.connections.any_is_ready() || self.connections.any_is_batching() {
            Self::POLL_EVERY
        } else {
            SWEEP_EVERY
        }
    }

    fn take_answers(&mut self, now: Moment, core: &mut impl CoreQueues) {
        let outcomes = &self.shared.outcomes[usize::from(self.io_thread)];
        core.take_verdicts(|verdict, results| {
            self.packer.redeem(verdict, |shard, origins| {
                let answers = &mut AnswerWriter::new(verdict, results, outcomes);
                let in_flight_limit = &self.shared.in_flight_limits[shard.index()];
                in_flight_limit.give_back(self.connections.deliver(now, shard, origins, answers));
                in_flight_limit.count_answers(origins.len());
                if results.is_empty() {
                    in_flight_limit.note_undecided();
                }
            });
        });
    }

    /// The first half of an iteration. Returns whether more datagrams may be waiting.
    pub fn read_requests(
        &mut self,
        now: Moment,
        core: &mut impl CoreQueues,
        socket: &mut impl DatagramSocket,
    ) -> bool {
        let mut intake = Intake::new(now, &self.shared, &mut self.packer, core);
        let mut arrived = 0;
        let has_more = (0..DATAGRAM_READS_IN_AN_ITERATION).all(|_| {
            // A long read may outlast the slot, and then only its end should miss it.
            intake.flush();
            let has_more = socket.receive();
            self.connections.prefetch_input(socket);
            for (from, datagram) in socket.received() {
                self.connections.receive(from, datagram, &mut intake);
                arrived += 1;
            }
            has_more
        });
        self.iteration += 1;
        let (mut place, mut first_passed_over) = (0, None);
        self.connections.visit_ready(|stream, connection| {
            let has_input = stream.is_readable() && connection.takes_input();
            if has_input && connection.holder().may_be_read(self.io_thread, self.iteration) {
                let mut work = BYTES_FOR_A_READ;
                let outcome = stream.read(&mut self.buffer, |bytes| {
                    work += BYTES_FOR_A_PIECE + bytes.len();
                    connection.handle_bytes(bytes, &mut intake)
                });
                connection.holder().count_read(self.io_thread, self.iteration, work);
                outcome?;
            } else if has_input {
                first_passed_over.get_or_insert(place);
            }
            place += 1;
            if place % STREAMS_IN_A_FLUSH == 0 {
                intake.flush();
            }
            Ok(true)
        });
        self.connections.begin_next_visit_at(first_passed_over.unwrap_or(0));
        intake.flush();
        self.shared.counters.add(&intake.tally);
        self.shared.counters.datagrams_dropped.add(arrived - intake.tally.datagrams);
        has_more
    }

    /// Returns whether a connection has more to read or to write.
    fn write_answers(
        &mut self,
        now: Moment,
        socket: &mut impl DatagramSocket,
        mut has_time: impl FnMut() -> bool,
    ) -> bool {
        let (mut writes, mut datagrams, mut goes_on, mut still_ready) = (0, 0, true, 0);
        self.connections.prefetch_output();
        self.connections.visit_ready(|stream, connection| {
            if !goes_on {
                return Ok(true);
            }
            if stream.is_writable() {
                let output = connection.output(now, &self.shared, socket);
                // Datagrams leave first, or a note on the stream would make them seem lost.
                if socket.is_full() || !output.is_empty() {
                    datagrams += socket.flush();
                    goes_on = has_time();
                }
                if !output.is_empty() {
                    let written = stream.write(output)?;
                    connection.handle_written(now, written);
                    writes += 1;
                }
            }
            let has_input = stream.is_readable() && connection.takes_input();
            still_ready += usize::from(has_input);
            Ok(has_input)
        });
        if !goes_on {
            self.connections.begin_next_visit_at(still_ready);
        }
        self.shared.counters.datagrams_sent.add(datagrams + socket.flush());
        self.shared.counters.writes.add(writes);
        self.connections.any_is_ready()
    }
}

#[cfg(test)]
mod tests;
