//! Answering calls, with a thread for each stream and a bound on the streams.
//!
//! Only a caller whose certificate has the right role gets a seat. When every seat is taken, the newcomer is let
//! in and the oldest is hung up on. That is most likely a stream of some process's former self, and a caller
//! that is hung up on just dials again.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use trust::{Credentials, Session};

use crate::{
    Connection, Lobby, LobbyLimits, NetError, Service, Terms, TimedStream, descriptor_limit, greeting,
};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

/// A port that is ready to be served.
pub struct Server {
    lobby: Lobby,
    terms: Terms,
    seats: usize,
    /// Further services on the port.
    others: Vec<(Service, Usher)>,
}

/// Seats a caller in the room of one service.
type Usher = Box<dyn Fn(u64, TcpStream, Session) -> io::Result<()> + Send>;

impl Server {
    /// A server for at most `seats` streams at once.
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

    /// Adds a service, with seats of its own, for callers whose role the first one is not for.
    #[must_use]
    pub fn also<Request: DeserializeOwned, Reply: Serialize>(
        mut self,
        terms: Terms,
        seats: usize,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Self {
        let room = Arc::new(Room { terms, seats, handler, guests: Mutex::default() });
        self.others.push((
            terms.service,
            Box::new(move |arrival, socket, session| room.welcome(arrival, socket, session)),
        ));
        self
    }

    /// Answers calls for ever. If `handler` gives `None`, the caller is hung up on.
    pub fn run<Request, Reply>(
        mut self,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> !
    where
        Request: DeserializeOwned,
        Reply: Serialize,
    {
        let service = self.terms.service;
        let room = Arc::new(Room { terms: self.terms, seats: self.seats, handler, guests: Mutex::default() });
        let mut arrivals = 0;
        loop {
            self.lobby.round(|mut socket, mut session| {
                arrivals += 1;
                let role = session.peer().identity().role();
                let seated = if service.is_for(role) {
                    room.welcome(arrivals, socket.into(), session)
                } else if let Some((_, usher)) = self.others.iter().find(|(other, _)| other.is_for(role)) {
                    usher(arrivals, socket.into(), session)
                } else {
                    tracing::debug!("the {service} service is not for {}", session.peer().identity());
                    _ = session.send(&greeting::encode(service, false), &mut socket);
                    Ok(())
                };
                if let Err(error) = seated {
                    tracing::warn!("the {service} service could not take a connection: {error}");
                }
            });
        }
    }
}

struct Room<H> {
    terms: Terms,
    seats: usize,
    handler: H,
    /// The open streams, in order of arrival.
    guests: Mutex<BTreeMap<u64, TcpStream>>,
}

impl<H: Send + Sync + 'static> Room<H> {
    fn welcome<Request, Reply>(
        self: &Arc<Self>,
        arrival: u64,
        socket: TcpStream,
        session: Session,
    ) -> io::Result<()>
    where
        H: Fn(&mut Session, Request) -> Option<Reply>,
        Request: DeserializeOwned,
        Reply: Serialize,
    {
        self.enter(arrival, socket.try_clone()?);
        let room = Arc::clone(self);
        let started = thread::Builder::new().name(self.terms.service.to_string()).spawn(move || {
            if let Err(error) = room.converse(socket, session) {
                tracing::debug!("a connection to the {} service ended: {error}", room.terms.service);
            }
            room.leave(arrival);
        });
        started.map(drop).inspect_err(|_| self.leave(arrival))
    }

    fn converse<Request, Reply>(&self, socket: TcpStream, session: Session) -> Result<(), NetError>
    where
        H: Fn(&mut Session, Request) -> Option<Reply>,
        Request: DeserializeOwned,
        Reply: Serialize,
    {
        let stream = TimedStream::new(socket, Instant::now() + self.terms.timeout)?;
        let mut connection = Connection::greet(stream, session, self.terms)?;
        loop {
            let request = connection.receive()?;
            let Some(reply) = (self.handler)(connection.session(), request) else { return Ok(()) };
            connection.send(&reply)?;
        }
    }

    fn enter(&self, arrival: u64, socket: TcpStream) {
        let mut guests = self.guests();
        if guests.len() >= self.seats
            && let Some((_, oldest)) = guests.pop_first()
        {
            // This wakes the guest's thread, which ends. It fails only if the stream is already shut.
            _ = oldest.shutdown(Shutdown::Both);
        }
        guests.insert(arrival, socket);
    }

    fn leave(&self, arrival: u64) {
        self.guests().remove(&arrival);
    }

    fn guests(&self) -> MutexGuard<'_, BTreeMap<u64, TcpStream>> {
        self.guests.lock().expect("nothing panics while it holds the guests")
    }
}
