//! Answering calls, with a thread for each stream and a bound on the streams.
//!
//! When every seat is taken, the newcomer is let in and somebody else is hung up on: the oldest that has not
//! greeted, or else the oldest. Refusing the newcomer would let idle sockets lock out the node that needs the
//! arbiter for a failover, while a caller that is hung up on just dials again.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Caller, Connection, NetError, Terms};

/// Out of descriptors or threads, a retry at once would only spin.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);

/// Answers calls for ever, on at most `seats` streams at once. If `handler` gives `None`, the caller is hung
/// up on.
pub fn serve<Request, Reply>(
    listener: TcpListener,
    terms: Terms,
    seats: usize,
    handler: impl Fn(Caller, Request) -> Option<Reply> + Send + Sync + 'static,
) -> !
where
    Request: DeserializeOwned,
    Reply: Serialize,
{
    let server = Arc::new(Server { terms, handler, room: Room { seats, guests: Mutex::default() } });
    let mut arrivals = 0;
    loop {
        arrivals += 1;
        if let Err(error) = listener.accept().and_then(|(socket, _)| server.welcome(arrivals, socket)) {
            tracing::warn!("the {} service could not take a connection: {error}", terms.service);
            thread::sleep(PAUSE_AFTER_ERROR);
        }
    }
}

struct Server<H> {
    terms: Terms,
    handler: H,
    room: Room,
}

impl<H: Send + Sync + 'static> Server<H> {
    fn welcome<Request, Reply>(self: &Arc<Self>, arrival: u64, socket: TcpStream) -> io::Result<()>
    where
        H: Fn(Caller, Request) -> Option<Reply>,
        Request: DeserializeOwned,
        Reply: Serialize,
    {
        self.room.enter(arrival, socket.try_clone()?);
        let server = Arc::clone(self);
        let started = thread::Builder::new().name(self.terms.service.to_string()).spawn(move || {
            if let Err(error) = server.converse(arrival, socket) {
                tracing::debug!("a connection to the {} service ended: {error}", server.terms.service);
            }
            server.room.leave(arrival);
        });
        started.map(drop).inspect_err(|_| self.room.leave(arrival))
    }

    fn converse<Request, Reply>(&self, arrival: u64, socket: TcpStream) -> Result<(), NetError>
    where
        H: Fn(Caller, Request) -> Option<Reply>,
        Request: DeserializeOwned,
        Reply: Serialize,
    {
        let deadline = Instant::now() + self.terms.timeout;
        let (mut connection, caller) = Connection::greet(socket, deadline, self.terms, Caller::Other)?;
        self.room.note_greeting(arrival);
        while let Some(reply) = (self.handler)(caller, connection.receive()?) {
            connection.send(&reply)?;
        }
        Ok(())
    }
}

/// The open streams, in order of arrival.
struct Room {
    seats: usize,
    guests: Mutex<BTreeMap<u64, Guest>>,
}

struct Guest {
    socket: TcpStream,
    has_greeted: bool,
}

impl Room {
    fn guests(&self) -> MutexGuard<'_, BTreeMap<u64, Guest>> {
        self.guests.lock().expect("nothing panics while it holds the guests")
    }

    fn enter(&self, arrival: u64, socket: TcpStream) {
        let mut guests = self.guests();
        if guests.len() >= self.seats {
            let unwanted = guests.iter().map(|(&arrival, guest)| (guest.has_greeted, arrival)).min();
            if let Some(guest) = unwanted.and_then(|(_, arrival)| guests.remove(&arrival)) {
                // This wakes the guest's thread, which ends. It fails only if the stream is already shut.
                _ = guest.socket.shutdown(Shutdown::Both);
            }
        }
        guests.insert(arrival, Guest { socket, has_greeted: false });
    }

    fn note_greeting(&self, arrival: u64) {
        self.guests().entry(arrival).and_modify(|guest| guest.has_greeted = true);
    }

    fn leave(&self, arrival: u64) {
        self.guests().remove(&arrival);
    }
}
