//! Listening, and letting callers in.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, thread};

use client::{Client, Credentials};
use net::{Lobby, LobbyLimits};
use socket2::{SockRef, TcpKeepalive};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use trust::Session;

use crate::caller::Caller;
use crate::{Stream, http, iso8583};

const MAX_CONNECTIONS: usize = 4_096;
const MAX_HANDSHAKES: usize = 1_024;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
/// A caller that has vanished, or takes nothing of what is sent to it, loses its seat after about this long.
const SILENCE_PATIENCE: Duration = Duration::from_secs(30);
/// Accepting fails at once for as long as descriptors are short.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// What is spoken at a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Door {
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
    door: Door,
    listener: TcpListener,
    address: SocketAddr,
    is_secure: bool,
}

impl Port {
    /// Binds `address`, which must be a loopback address unless the port is to speak TLS.
    pub fn bind(door: Door, address: SocketAddr, is_secure: bool) -> Result<Self, PortError> {
        if !is_secure && !address.ip().is_loopback() {
            return Err(PortError::Exposed(address));
        }
        let bind = || {
            let listener = TcpListener::bind(address)?;
            SockRef::from(&listener).listen(MAX_CONNECTIONS as i32)?;
            Ok(Self { door, address: listener.local_addr()?, listener, is_secure })
        };
        bind().map_err(|error| PortError::Bind(address, error))
    }

    /// Starts the thread that lets callers in. They are served on the current runtime.
    pub(crate) fn open(self, client: &Client, credentials: &Credentials) -> io::Result<()> {
        // There can be two ports, and each leaves a share for the client and for the files.
        let descriptors = net::descriptor_limit();
        let usher = Usher {
            door: self.door,
            client: client.clone(),
            credentials: credentials.clone(),
            seats: Arc::new(Semaphore::new(MAX_CONNECTIONS.min(descriptors / 3))),
            server: http::Server::new(),
            runtime: Handle::current(),
        };
        let thread = thread::Builder::new().name("usher".into());
        if self.is_secure {
            let places = MAX_HANDSHAKES.min(descriptors / 8);
            let limits = LobbyLimits { places, patience: HANDSHAKE_PATIENCE };
            let lobby = Lobby::new(self.listener, credentials.clone(), limits)?;
            thread.spawn(move || usher.admit_holders(lobby))?;
        } else {
            thread.spawn(move || usher.admit_anybody(&self.listener))?;
        }
        Ok(())
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.door, self.is_secure) {
            (Door::Http, false) => write!(f, "HTTP at http://{}", self.address),
            (Door::Http, true) => write!(f, "HTTP at https://{}", self.address),
            (Door::Iso8583, false) => write!(f, "ISO 8583 at {}", self.address),
            (Door::Iso8583, true) => write!(f, "ISO 8583 over TLS at {}", self.address),
        }
    }
}

struct Usher {
    door: Door,
    client: Client,
    credentials: Credentials,
    seats: Arc<Semaphore>,
    server: http::Server,
    runtime: Handle,
}

impl Usher {
    fn admit_holders(&self, mut lobby: Lobby) {
        loop {
            lobby.round(|socket, session| _ = self.seat(socket.into(), Some(session)));
        }
    }

    fn admit_anybody(&self, listener: &TcpListener) {
        for socket in listener.incoming() {
            match socket {
                Ok(socket) => _ = self.seat(socket, None),
                Err(_) => thread::sleep(RETRY_AFTER),
            }
        }
    }

    /// Closes the socket if there is no seat. An error means that the caller has left already.
    fn seat(&self, socket: TcpStream, session: Option<Session>) -> io::Result<()> {
        let Ok(seat) = Arc::clone(&self.seats).try_acquire_owned() else { return Ok(()) };
        let holder = session.as_ref().map_or(self.credentials.identity(), |it| it.peer().identity());
        let caller = Caller::new(self.client.clone(), holder.role());
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE_PATIENCE))?;
        options.set_tcp_user_timeout(Some(SILENCE_PATIENCE))?;

        let _runtime = self.runtime.enter();
        let (stream, door, server) = (Stream::new(socket, session)?, self.door, self.server.clone());
        tokio::spawn(async move {
            match door {
                Door::Http => server.converse(stream, caller).await,
                Door::Iso8583 => iso8583::converse(stream, caller).await,
            }
            drop(seat);
        });
        Ok(())
    }
}
