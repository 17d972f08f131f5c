//! The connections of one I/O thread, by the number that their tickets carry.
//!
//! A seat is not given to another connection until every ticket of the last one is back. So a late answer
//! finds its own connection or an empty seat, and never a stranger.

use std::collections::VecDeque;
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use types::{Answer, Moment};

use crate::connection::{Connection, Goodbye, Intake};
use crate::path;
use crate::response_batch::Progress;
use crate::shared::Shared;
use crate::stream::{End, Stream};
use crate::tickets::Origin;

/// How long an answer may wait for the others of its message.
const BATCHING_SLOTS: u32 = 2;

pub struct ConnectionTable {
    shared: Arc<Shared>,
    all: Vec<ConnectionEntry>,
    free: Vec<usize>,
    /// The seats that have something to read or write.
    stirred: Vec<usize>,
    patience: Duration,
    /// The seats whose answers began to gather within `patience`, and when that runs out for each.
    response_batch: VecDeque<(Moment, usize)>,
}

#[derive(Default)]
struct ConnectionEntry {
    guest: Option<(Stream, Connection)>,
    /// The cost of the requests that the core still holds for a connection that has ended.
    orphans: usize,
    is_stirred: bool,
}

impl ConnectionTable {
    pub fn new(shared: Arc<Shared>) -> Self {
        let patience = BATCHING_SLOTS * shared.config.slot;
        Self {
            shared,
            all: Vec::new(),
            free: Vec::new(),
            stirred: Vec::new(),
            patience,
            response_batch: VecDeque::new(),
        }
    }

    /// Seats a new connection, which `connect` makes from the seat's number.
    pub fn add(&mut self, connect: impl FnOnce(usize) -> Option<(Stream, Connection)>) {
        let number = self.free.pop().unwrap_or_else(|| {
            self.all.push(ConnectionEntry::default());
            self.all.len() - 1
        });
        self.all[number].guest = if number < Origin::MAX_CONNECTIONS { connect(number) } else { None };
        if self.all[number].guest.is_none() {
            self.shared.counters.connections.decrement();
            self.free.push(number);
        }
    }

    /// Marks a seat as having something to do, and returns its connection if it has one.
    #[inline]
    pub fn stir(&mut self, number: usize) -> Option<&mut (Stream, Connection)> {
        let connection_index = &mut self.all[number];
        if !mem::replace(&mut connection_index.is_stirred, true) {
            self.stirred.push(number);
        }
        connection_index.guest.as_mut()
    }

    pub fn stir_all(&mut self) {
        for number in 0..self.all.len() {
            self.stir(number);
        }
    }

    pub fn any_is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    pub fn any_is_batching(&self) -> bool {
        !self.response_batch.is_empty()
    }

    /// Stirs the seats whose answers have waited long enough for the rest.
    pub fn stir_impatient(&mut self, now: Moment) {
        while let Some((_, number)) = self.response_batch.pop_front_if(|(due, _)| *due <= now) {
            if self.all[number].guest.as_ref().is_some_and(|(_, connection)| connection.has_output(now)) {
                self.stir(number);
            }
        }
    }

    /// Hands a datagram to the connection that it names, if there is one.
    #[inline]
    pub fn receive(&mut self, from: SocketAddr, datagram: &mut [u8], intake: &mut Intake<'_>) {
        let Some(number) = path::connection_index_of(datagram) else { return };
        let Some(ConnectionEntry { guest: Some((_, connection)), .. }) = self.all.get_mut(number) else {
            return;
        };
        match connection.handle_datagram(from, datagram, intake) {
            Ok(()) if connection.has_output(intake.now) => _ = self.stir(number),
            Ok(()) => {}
            Err(goodbye) => self.end(number, End::TurnedAway(goodbye)),
        }
    }

    #[inline]
    pub fn deliver(&mut self, now: Moment, origin: Origin, answer: &Answer<'_>) {
        let number = origin.connection_index;
        if let Some((_, connection)) = &mut self.all[number].guest {
            match connection.handle_answer(now, self.patience, origin, answer) {
                Ok(Progress::Begun(due)) => self.response_batch.push_back((due, number)),
                Ok(Progress::Waiting) => {}
                Ok(Progress::Complete { came, requests }) => {
                    self.shared.latencies.record(now - came, requests.into());
                    self.stir(number);
                }
                Err(goodbye) => self.end(number, End::TurnedAway(goodbye)),
            }
        } else {
            let orphans = self.all[number].orphans.checked_sub(origin.cost as usize);
            self.leave_orphans(number, orphans.expect("a ticket is answered once"));
        }
    }

    /// Calls `visit` for each stirred connection. It says whether the connection stays stirred, or ends it.
    pub fn visit_stirred(
        &mut self,
        mut visit: impl FnMut(&mut Stream, &mut Connection) -> Result<bool, End>,
    ) {
        let mut stirred = mem::take(&mut self.stirred);
        stirred.retain(|&number| {
            let guest = self.all[number].guest.as_mut();
            let visited = guest.map_or(Ok(false), |(stream, connection)| visit(stream, connection));
            self.all[number].is_stirred = visited.unwrap_or_else(|end| {
                self.end(number, end);
                false
            });
            self.all[number].is_stirred
        });
        self.stirred = stirred;
    }

    /// Ends each connection that fails `check`, or whose certificate is no longer trusted.
    pub fn sweep(&mut self, check: impl Fn(&Connection) -> Result<(), Goodbye>) {
        for number in 0..self.all.len() {
            let Some((stream, connection)) = &self.all[number].guest else { continue };
            if stream.peer().is_dismissed() {
                // It will learn why from its next handshake.
                self.end(number, End::Broken);
            } else if let Err(goodbye) = check(connection) {
                self.end(number, End::TurnedAway(goodbye));
            }
        }
    }

    fn end(&mut self, number: usize, end: End) {
        let (mut stream, mut connection) = self.all[number].guest.take().expect("a connection ends once");
        self.shared.counters.connections.decrement();
        if let End::TurnedAway(goodbye) = end {
            self.shared.counters.turned_away.add(1);
            tracing::debug!("turned a gateway away: {}", goodbye.text);
            // A gateway that does not read gets no more than this one try.
            let _ = stream.write(connection.say_goodbye(&goodbye));
        }
        self.leave_orphans(number, connection.in_flight());
    }

    fn leave_orphans(&mut self, number: usize, orphans: usize) {
        self.all[number].orphans = orphans;
        if orphans == 0 {
            self.free.push(number);
        }
    }
}
