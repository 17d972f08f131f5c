//! Listening, and letting callers in.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, thread};

use client::{Client, Credentials};
use net::{HandshakeQueue, HandshakeQueueLimits, RoleQuotas};
use socket2::{SockRef, TcpKeepalive};
use tls::{Dismissal, Peer, Session};
use tokio::sync::Semaphore;

use crate::archived::Archived;
use crate::caller::{Caller, Connection};
use crate::closing::Closing;
use crate::keyless::Keyless;
use crate::metrics::Metrics;
use crate::share::Shares;
use crate::workers::Workers;
use crate::{Cards, Edge, Stream, http, iso8583};

const MAX_CONNECTIONS: usize = 4_096;
const MAX_HANDSHAKES: usize = 1_024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A caller that has vanished, or takes nothing of what is sent to it, loses its connection after about this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a connection looks whether its caller is still trusted.
const CHECK_STANDING_EVERY: Duration = Duration::from_millis(250);
/// Accepting fails at once for as long as descriptors are short.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// What is spoken at a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListenerKind {
    /// HTTP/1.1 and JSON.
    Http,
    /// ISO 8583:1987.
    Iso8583,
}

/// Why a port cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum PortError {
    /// Without TLS, anybody who reaches the port has the edge's role.
    #[error("{0} is not a loopback address; add --tls, or listen on 127.0.0.1")]
    Exposed(SocketAddr),
    /// The address is taken, or is not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Bind(SocketAddr, io::Error),
}

/// A bound port. Callers wait in its backlog until it is served.
#[derive(Debug)]
pub struct Port {
    listener_kind: ListenerKind,
    listener: TcpListener,
    address: SocketAddr,
    is_secure: bool,
}

impl Port {
    /// Binds `address`, which must be a loopback address unless the port is to speak TLS.
    pub fn bind(
        listener_kind: ListenerKind,
        address: SocketAddr,
        is_secure: bool,
    ) -> Result<Self, PortError> {
        if !is_secure && !address.ip().is_loopback() {
            return Err(PortError::Exposed(address));
        }
        let bind = || {
            let listener = TcpListener::bind(address)?;
            SockRef::from(&listener).listen(MAX_CONNECTIONS as i32)?;
            Ok(Self { listener_kind, address: listener.local_addr()?, listener, is_secure })
        };
        bind().map_err(|error| PortError::Bind(address, error))
    }

    /// Starts the thread that lets callers in.
    pub(crate) fn open(self, edge: &Edge, client: &Client) -> io::Result<OpenPort> {
        // There can be two ports, and each leaves a share for the client and for the files.
        let descriptors = net::descriptor_limit();
        let capacity = MAX_CONNECTIONS.min(descriptors / 3);
        let connection_permits = Arc::new(Semaphore::new(capacity));
        let port = OpenPort {
            listener: self.listener.try_clone()?,
            connection_permits: Arc::clone(&connection_permits),
            capacity,
        };
        let usher = Acceptor {
            listener_kind: self.listener_kind,
            client: client.clone(),
            reserve: edge.reserve.clone(),
            archive: edge.archive.clone(),
            credentials: edge.credentials.clone(),
            cards: edge.cards.clone(),
            keyless: edge.keyless.clone(),
            connection_permits,
            share: capacity - capacity / 4,
            quotas: RoleQuotas::new(capacity),
            shares: Arc::clone(&edge.shares),
            server: http::Server::new(),
            workers: edge.workers.clone(),
            metrics: Arc::clone(&edge.metrics),
            closing: edge.closing.clone(),
        };
        let thread = thread::Builder::new().name("usher".into());
        if self.is_secure {
            let places = MAX_HANDSHAKES.min(descriptors / 8);
            let limits = HandshakeQueueLimits { places, timeout: HANDSHAKE_TIMEOUT };
            let handshake_queue = HandshakeQueue::new(self.listener, edge.credentials.clone(), limits)?;
            thread.spawn(move || usher.admit_holders(handshake_queue))?;
        } else {
            thread.spawn(move || usher.admit_anybody(&self.listener))?;
        }
        Ok(port)
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.listener_kind, self.is_secure) {
            (ListenerKind::Http, false) => write!(f, "HTTP at http://{}", self.address),
            (ListenerKind::Http, true) => write!(f, "HTTP at https://{}", self.address),
            (ListenerKind::Iso8583, false) => write!(f, "ISO 8583 at {}", self.address),
            (ListenerKind::Iso8583, true) => write!(f, "ISO 8583 over TLS at {}", self.address),
        }
    }
}

/// A port that is being served.
#[derive(Debug)]
pub(crate) struct OpenPort {
    listener: TcpListener,
    connection_permits: Arc<Semaphore>,
    capacity: usize,
}

impl OpenPort {
    /// The kernel refuses callers from now on, so they know at once that nothing was sent.
    pub(crate) fn stop_listening(&self) {
        _ = SockRef::from(&self.listener).shutdown(Shutdown::Read);
    }

    pub(crate) async fn emptied(&self) {
        _ = self.connection_permits.acquire_many(self.capacity as u32).await;
    }
}

struct Acceptor {
    listener_kind: ListenerKind,
    client: Client,
    reserve: Option<Client>,
    archive: Option<Arc<Archived>>,
    credentials: Credentials,
    cards: Option<Arc<Cards>>,
    keyless: Option<Arc<Keyless>>,
    connection_permits: Arc<Semaphore>,
    /// The most connections for one holder, so that one caller gone wrong cannot lock out the rest.
    share: usize,
    quotas: RoleQuotas,
    shares: Arc<Shares>,
    server: http::Server,
    workers: Workers,
    metrics: Arc<Metrics>,
    closing: Closing,
}

impl Acceptor {
    fn admit_holders(&self, mut handshake_queue: HandshakeQueue) {
        while !self.closing.is_announced() {
            handshake_queue.round(|socket, session| _ = self.accept_connection(socket.into(), Some(session)));
        }
    }

    fn admit_anybody(&self, listener: &TcpListener) {
        for socket in listener.incoming().take_while(|_| !self.closing.is_announced()) {
            match socket {
                Ok(socket) => _ = self.accept_connection(socket, None),
                Err(_) => thread::sleep(RETRY_AFTER),
            }
        }
    }

    /// Closes the socket if the listener is full. An error means that the caller has left already.
    fn accept_connection(&self, socket: TcpStream, session: Option<Session>) -> io::Result<()> {
        // Without TLS all callers have one role, and no quota.
        let peer = session.as_ref().map(Session::peer);
        let permit = peer.and_then(|peer| self.quotas.admit(peer.identity().role()));
        if peer.is_some_and(|peer| permit.is_none() || peer.sessions() > self.share) {
            self.metrics.of(self.listener_kind).turned_away_for_share.increment();
            return Ok(());
        }
        let Ok(connection_permit) = Arc::clone(&self.connection_permits).try_acquire_owned() else {
            self.metrics.of(self.listener_kind).turned_away_as_full.increment();
            return Ok(());
        };
        let holder = session.as_ref().map_or(self.credentials.identity(), |it| it.peer().identity());
        let worker = self.workers.least_busy();
        let caller = Caller::new(Connection {
            client: self.client.clone(),
            reserve: self.reserve.clone(),
            worker: Arc::clone(&worker),
            role: holder.role(),
            share: self.shares.of(holder),
            listener_kind: self.listener_kind,
            metrics: Arc::clone(&self.metrics),
            name: peer.map(|peer| peer.identity().name().into()),
            cards: self.cards.clone(),
            keyless: self.keyless.clone(),
            archive: self.archive.clone(),
        });
        let dismissal = peer.map(Peer::dismissal);
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT))?;
        options.set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;

        let _runtime = worker.runtime.enter();
        let (stream, listener_kind, server) =
            (Stream::new(socket, session)?, self.listener_kind, self.server.clone());
        let (metrics, closing) = (Arc::clone(&self.metrics), self.closing.clone());
        tokio::spawn(async move {
            metrics.of(listener_kind).connections.increment();
            let conversation = async {
                match listener_kind {
                    ListenerKind::Http => server.converse(stream, caller, &closing).await,
                    ListenerKind::Iso8583 => iso8583::converse(stream, caller, &closing).await,
                }
            };
            tokio::select! {
                () = conversation => {}
                () = until_dismissed(dismissal) => {}
            }
            metrics.of(listener_kind).connections.decrement();
            drop((connection_permit, permit));
        });
        Ok(())
    }
}

/// A session notices a revocation only when bytes move, and a silent caller would keep its connection for ever.
async fn until_dismissed(dismissal: Option<Dismissal>) {
    let Some(dismissal) = dismissal else { return std::future::pending().await };
    while !dismissal.has_come() {
        tokio::time::sleep(CHECK_STANDING_EVERY).await;
    }
}
