//! Answering calls, with a thread for each call under way and a bound on the streams.
//!
//! Only a caller whose certificate has the right role is served. Each role has limits of its own, so no backup can
//! push a node out.

use std::cell::LazyCell;
use std::io;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::{Credentials, Role, Session};

use crate::guests::Guests;
use crate::readers::Readers;
use crate::waiting_room::{Caller, WaitingRoom};
use crate::{
    Connection, HandshakeQueue, HandshakeQueueLimits, NetError, Service, Terms, TimedStream,
    descriptor_limit, greeting, versions,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// An edge sends its greeting with the end of its handshake.
const EDGE_GREETS_WITHIN: Duration = Duration::from_millis(500);
/// Any more are turned away unheard.
const MOST_WAITING_EDGES: usize = 16;

/// A port that is ready to be served.
pub struct Server {
    handshake_queue: HandshakeQueue,
    waiting_room: Arc<WaitingRoom<Conversation>>,
    terms: Terms,
    max_connections: usize,
    /// Further services on the port.
    others: Vec<Arc<ServicePool>>,
}

impl Server {
    /// A server for at most `max_connections` streams of each role at once.
    pub fn new(
        listener: TcpListener,
        terms: Terms,
        credentials: Credentials,
        max_connections: usize,
    ) -> io::Result<Self> {
        let places = (descriptor_limit() / 64).clamp(16, 1_024);
        let handshake_queue = HandshakeQueue::new(
            listener,
            credentials,
            HandshakeQueueLimits { places, timeout: HANDSHAKE_TIMEOUT },
        )?;
        let waiting_room = WaitingRoom::new(terms.service.to_string())?;
        Ok(Self { handshake_queue, waiting_room, terms, max_connections, others: Vec::new() })
    }

    /// Adds a service, for callers whose role the first one is not for.
    #[must_use]
    pub fn also<Request: DeserializeOwned, Reply: Serialize>(
        mut self,
        terms: Terms,
        max_connections: usize,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Self {
        self.others.push(ServicePool::new(terms, max_connections, handler));
        self
    }

    /// Answers calls for ever. If `handler` gives `None`, the caller is hung up on.
    pub fn run<Request: DeserializeOwned, Reply: Serialize>(
        mut self,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> ! {
        let pools = [vec![ServicePool::new(self.terms, self.max_connections, handler)], self.others].concat();
        let (service, mut arrivals) = (self.terms.service, 0);
        let edges = (service == Service::Transfer).then(|| LazyCell::new(|| hear_edges(self.terms)));
        loop {
            self.handshake_queue.round(|socket, mut session| {
                let mut socket = TcpStream::from(socket);
                if let (Some(edges), Role::Gateway | Role::Issuer) =
                    (&edges, session.peer().identity().role())
                {
                    match edges.try_send((socket, session)) {
                        Ok(()) => return,
                        Err(mpsc::TrySendError::Full(it) | mpsc::TrySendError::Disconnected(it)) => {
                            (socket, session) = it
                        }
                    }
                }
                let caller = session.peer().identity();
                let Some(pool) = pools.iter().find(|pool| pool.terms.service.is_for(caller.role())) else {
                    tracing::debug!("the {service} service is not for {caller}");
                    _ = session.send(&greeting::encode(service, false), &mut socket);
                    return;
                };
                arrivals += 1;
                if let Err(error) = pool.welcome(Arc::clone(&self.waiting_room), arrivals, (socket, session))
                {
                    tracing::warn!("the {} service could not take a connection: {error}", pool.terms.service);
                }
            });
        }
    }
}

/// An edge greets only to learn the version in use, and stops if it does not speak that. So an older one is noted, to hold up
/// the finalizing that would stop it.
fn hear_edges(terms: Terms) -> mpsc::SyncSender<(TcpStream, Session)> {
    let hear = move |(socket, session): (TcpStream, Session)| -> Result<(), NetError> {
        let (name, host) =
            (format!("an edge of {}", session.peer().identity().name()), socket.peer_addr()?.ip());
        let stream = TimedStream::new(socket, Instant::now() + EDGE_GREETS_WITHIN)?;
        versions::note_reader(&name, host, Connection::turn_away(stream, session, terms)?.speaks);
        Ok(())
    };
    let (edges, waiting) = mpsc::sync_channel(MOST_WAITING_EDGES);
    let hear_all = move || waiting.into_iter().for_each(|edge| _ = hear(edge));
    if let Err(error) = thread::Builder::new().name("edges".into()).spawn(hear_all) {
        tracing::warn!("cannot note which releases the edges run: {error}");
    }
    edges
}

/// Answers one call, and returns whether the stream goes on. The number is that of its arrival among the guests, and the flag says
/// whether it has called before.
type Answer =
    Box<dyn Fn(&mut Connection, IpAddr, &Guests, u64, bool) -> Result<bool, NetError> + Send + Sync>;

/// One service, and those who are using it.
struct ServicePool {
    terms: Terms,
    answer: Answer,
    guests: Guests,
}

impl ServicePool {
    fn new<Request: DeserializeOwned, Reply: Serialize>(
        terms: Terms,
        max_connections: usize,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let readers = Mutex::new(Readers::default());
        let answer =
            Box::new(move |connection: &mut Connection, host, guests: &Guests, arrival, has_called: bool| {
                let role = connection.session().peer().identity().role();
                let is_reader = matches!(role, Role::Backup | Role::Settlement);
                let request = connection.receive_request()?;
                if is_reader && !guests.begin_read(arrival) {
                    return Ok(false);
                }
                // A reader may get every account, so the log names it.
                let holder = connection.session().peer().identity();
                if is_reader
                    && !has_called
                    && readers.lock().unwrap().is_worth_a_line(holder.name(), host, Instant::now())
                {
                    let what = if role == Role::Backup { "backs the ledger up" } else { "reads the feed" };
                    tracing::info!(event = "read", "{holder} at {host} {what}");
                }
                let Some(reply) = handler(connection.session(), request) else { return Ok(false) };
                connection.send(&reply)?;
                if is_reader {
                    let speaks = connection.greeting().speaks;
                    versions::note_reader(connection.session().peer().identity().name(), host, speaks);
                    connection.release_memory();
                    guests.end_read(arrival);
                }
                Ok(true)
            });
        Arc::new(Self { terms, answer, guests: Guests::new(max_connections) })
    }

    fn welcome(
        self: &Arc<Self>,
        room: Arc<WaitingRoom<Conversation>>,
        arrival: u64,
        (socket, session): (TcpStream, Session),
    ) -> io::Result<()> {
        let (holder, terms) = (session.peer().identity(), self.terms);
        if !self.guests.enter(arrival, holder, socket.try_clone()?) {
            tracing::debug!("{holder} has too many calls under way at the {} service", terms.service);
            return Ok(());
        }
        let visit = Visit { pool: Arc::clone(self), arrival };
        let greet = move || {
            let host = socket.peer_addr()?.ip();
            let stream = TimedStream::new(socket, Instant::now() + terms.timeout)?;
            Ok((host, Box::new(Connection::greet(stream, session, terms)?)))
        };
        let begin = move || {
            let (host, connection) = visit.unless_failed(greet())?;
            let conversation = Conversation { connection, host, visit, has_called: false };
            let has_called = conversation.connection.has_unread();
            room.seat(if has_called { conversation.attend()? } else { conversation });
            Some(())
        };
        thread::Builder::new().name(terms.service.to_string()).spawn(begin).map(drop)
    }
}

/// A place among a service's guests, until this is dropped.
struct Visit {
    pool: Arc<ServicePool>,
    arrival: u64,
}

impl Visit {
    fn unless_failed<T>(&self, outcome: Result<T, NetError>) -> Option<T> {
        let service = self.pool.terms.service;
        outcome
            .inspect_err(|error| tracing::debug!("a connection to the {service} service ended: {error}"))
            .ok()
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.pool.guests.leave(self.arrival);
    }
}

/// A stream that has been greeted.
struct Conversation {
    connection: Box<Connection>,
    host: IpAddr,
    visit: Visit,
    has_called: bool,
}

impl AsFd for Conversation {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.connection.socket()
    }
}

impl Caller for Conversation {
    fn attend(mut self) -> Option<Self> {
        let Visit { pool, arrival } = &self.visit;
        while self.visit.unless_failed((pool.answer)(
            &mut self.connection,
            self.host,
            &pool.guests,
            *arrival,
            std::mem::replace(&mut self.has_called, true),
        ))? {
            if !self.connection.has_unread() {
                return Some(self);
            }
        }
        None
    }

    fn is_trusted(&mut self) -> bool {
        self.visit.unless_failed(self.connection.session().check_standing().map_err(Into::into)).is_some()
    }
}
