//! Answering calls, with a thread for each stream and a bound on the streams.
//!
//! Only a caller whose certificate has the right role gets a seat. When every seat is taken, the newcomer is let
//! in and the oldest is hung up on. That is most likely a stream of some process's former self, and a caller
//! that is hung up on just dials again. Each role has seats of its own, so no backup can push a node out.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::{Credentials, Role, Session};

use crate::{Connection, Lobby, LobbyLimits, NetError, Terms, TimedStream, descriptor_limit, greeting};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

/// A port that is ready to be served.
pub struct Server {
    lobby: Lobby,
    terms: Terms,
    seats: usize,
    /// Further services on the port.
    others: Vec<Arc<Room>>,
}

impl Server {
    /// A server for at most `seats` streams of each role at once.
    pub fn new(
        listener: TcpListener,
        terms: Terms,
        credentials: Credentials,
        seats: usize,
    ) -> io::Result<Self> {
        let places = (descriptor_limit() / 64).clamp(16, 1_024);
        let lobby = Lobby::new(listener, credentials, LobbyLimits { places, patience: HANDSHAKE_PATIENCE })?;
        Ok(Self { lobby, terms, seats, others: Vec::new() })
    }

    /// Adds a service, for callers whose role the first one is not for.
    #[must_use]
    pub fn also<Request: DeserializeOwned, Reply: Serialize>(
        mut self,
        terms: Terms,
        seats: usize,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Self {
        self.others.push(Room::new(terms, seats, handler));
        self
    }

    /// Answers calls for ever. If `handler` gives `None`, the caller is hung up on.
    pub fn run<Request: DeserializeOwned, Reply: Serialize>(
        mut self,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> ! {
        let rooms = [vec![Room::new(self.terms, self.seats, handler)], self.others].concat();
        let (service, mut arrivals) = (self.terms.service, 0);
        loop {
            self.lobby.round(|mut socket, mut session| {
                let caller = session.peer().identity();
                let Some(room) = rooms.iter().find(|room| room.terms.service.is_for(caller.role())) else {
                    tracing::debug!("the {service} service is not for {caller}");
                    _ = session.send(&greeting::encode(service, false), &mut socket);
                    return;
                };
                arrivals += 1;
                if let Err(error) = room.welcome(arrivals, socket.into(), session) {
                    tracing::warn!("the {} service could not take a connection: {error}", room.terms.service);
                }
            });
        }
    }
}

/// Answers the calls on one stream, until either end hangs up.
type Conversation = Box<dyn Fn(Connection) -> Result<(), NetError> + Send + Sync>;

/// One service, and those who are using it.
struct Room {
    terms: Terms,
    seats: usize,
    conversation: Conversation,
    /// In order of arrival.
    guests: Mutex<BTreeMap<u64, Guest>>,
}

struct Guest {
    role: Role,
    socket: TcpStream,
}

impl Room {
    fn new<Request: DeserializeOwned, Reply: Serialize>(
        terms: Terms,
        seats: usize,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let conversation = Box::new(move |mut connection: Connection| {
            loop {
                let request = connection.receive_request()?;
                let Some(reply) = handler(connection.session(), request) else { return Ok(()) };
                connection.send(&reply)?;
            }
        });
        Arc::new(Self { terms, seats, conversation, guests: Mutex::default() })
    }

    fn welcome(self: &Arc<Self>, arrival: u64, socket: TcpStream, session: Session) -> io::Result<()> {
        self.enter(arrival, Guest { role: session.peer().identity().role(), socket: socket.try_clone()? });
        let room = Arc::clone(self);
        let started = thread::Builder::new().name(self.terms.service.to_string()).spawn(move || {
            if let Err(error) = room.converse(socket, session) {
                tracing::debug!("a connection to the {} service ended: {error}", room.terms.service);
            }
            room.leave(arrival);
        });
        started.map(drop).inspect_err(|_| self.leave(arrival))
    }

    fn converse(&self, socket: TcpStream, session: Session) -> Result<(), NetError> {
        let stream = TimedStream::new(socket, Instant::now() + self.terms.timeout)?;
        (self.conversation)(Connection::greet(stream, session, self.terms)?)
    }

    fn enter(&self, arrival: u64, newcomer: Guest) {
        let mut guests = self.guests();
        let is_rival = |guest: &Guest| guest.role == newcomer.role;
        if guests.values().filter(|guest| is_rival(guest)).count() >= self.seats
            && let Some((_, oldest)) = guests.extract_if(.., |_, guest| is_rival(guest)).next()
        {
            // This wakes the guest's thread, which ends. It fails only if the stream is already shut.
            _ = oldest.socket.shutdown(Shutdown::Both);
        }
        guests.insert(arrival, newcomer);
    }

    fn leave(&self, arrival: u64) {
        self.guests().remove(&arrival);
    }

    fn guests(&self) -> MutexGuard<'_, BTreeMap<u64, Guest>> {
        self.guests.lock().expect("nothing panics while it holds the guests")
    }
}
