//! Answering calls, with a thread for each stream and a bound on the streams.
//!
//! Only a caller whose certificate has the right role is served. Each role has limits of its own, so no backup can
//! push a node out.

use std::io;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::{Credentials, Role, Session};

use crate::guests::Guests;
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
        Ok(Self { handshake_queue, terms, max_connections, others: Vec::new() })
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
        let edges = (service == Service::Transfer).then(|| hear_edges(self.terms));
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
                if let Err(error) = pool.welcome(arrivals, socket, session) {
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

/// Answers the calls on one stream, until either end hangs up. The number is that of its arrival among the guests.
type Conversation = Box<dyn Fn(Connection, IpAddr, &Guests, u64) -> Result<(), NetError> + Send + Sync>;

/// One service, and those who are using it.
struct ServicePool {
    terms: Terms,
    conversation: Conversation,
    guests: Guests,
}

impl ServicePool {
    fn new<Request: DeserializeOwned, Reply: Serialize>(
        terms: Terms,
        max_connections: usize,
        handler: impl Fn(&mut Session, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let conversation = Box::new(move |mut connection: Connection, host, guests: &Guests, arrival| {
            let role = connection.session().peer().identity().role();
            let is_reader = matches!(role, Role::Backup | Role::Settlement);
            loop {
                let request = connection.receive_request()?;
                if is_reader && !guests.begin_read(arrival) {
                    return Ok(());
                }
                let Some(reply) = handler(connection.session(), request) else { return Ok(()) };
                connection.send(&reply)?;
                if is_reader {
                    let speaks = connection.greeting().speaks;
                    versions::note_reader(connection.session().peer().identity().name(), host, speaks);
                    connection.release_memory();
                    guests.end_read(arrival);
                }
            }
        });
        Arc::new(Self { terms, conversation, guests: Guests::new(max_connections) })
    }

    fn welcome(self: &Arc<Self>, arrival: u64, socket: TcpStream, session: Session) -> io::Result<()> {
        let holder = session.peer().identity();
        if !self.guests.enter(arrival, holder, socket.try_clone()?) {
            tracing::debug!("{holder} has too many calls under way at the {} service", self.terms.service);
            return Ok(());
        }
        let pool = Arc::clone(self);
        let started = thread::Builder::new().name(self.terms.service.to_string()).spawn(move || {
            if let Err(error) = pool.converse(arrival, socket, session) {
                tracing::debug!("a connection to the {} service ended: {error}", pool.terms.service);
            }
            pool.guests.leave(arrival);
        });
        started.map(drop).inspect_err(|_| self.guests.leave(arrival))
    }

    fn converse(&self, arrival: u64, socket: TcpStream, session: Session) -> Result<(), NetError> {
        let host = socket.peer_addr()?.ip();
        let stream = TimedStream::new(socket, Instant::now() + self.terms.timeout)?;
        (self.conversation)(Connection::greet(stream, session, self.terms)?, host, &self.guests, arrival)
    }
}
