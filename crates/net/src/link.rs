//! A connection that is kept between calls, and made again when it has gone stale.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::{Credentials, Identity};

use crate::{Connection, NetError, Terms};

/// Those of TCP, TLS and the greeting.
const ROUND_TRIPS_TO_CONNECT: u32 = 3;

/// Calls to one address. A request may arrive twice, so it must be safe to repeat.
#[derive(Debug)]
pub struct Link<A> {
    address: A,
    server: Identity,
    terms: Terms,
    credentials: Credentials,
    kept: Option<Connection>,
    added_round_trip: Duration,
}

impl<A: ToSocketAddrs> Link<A> {
    /// Connects at the first call. `address` is resolved again for every new connection.
    pub fn new(address: A, server: Identity, terms: Terms, credentials: Credentials) -> Self {
        Self { address, server, terms, credentials, kept: None, added_round_trip: Duration::ZERO }
    }

    /// Makes the server seem a `round_trip` further away, for sites that are played on one machine.
    #[must_use]
    pub fn at_distance(self, round_trip: Duration) -> Self {
        Self { added_round_trip: round_trip, ..self }
    }

    /// Sends `request` and waits for the reply. One timeout covers connecting too.
    pub fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        let deadline = Instant::now() + self.terms.timeout;
        if let Some(kept) = self.kept.take() {
            match self.call_on(kept, deadline, request) {
                // The server may have restarted or changed its certificate, which says nothing about this call.
                Err(NetError::Closed | NetError::Io(_) | NetError::Untrusted(_)) => {}
                outcome => return outcome,
            }
        }
        let fresh = self.dial(deadline)?;
        self.call_on(fresh, deadline, request)
    }

    /// Connects now unless it has a connection, so that the next call need not.
    pub fn connect(&mut self) -> Result<(), NetError> {
        if self.kept.is_none() {
            self.kept = Some(self.dial(Instant::now() + self.terms.timeout)?);
        }
        Ok(())
    }

    /// Closes the connection, if it has one. The next call makes another.
    pub fn hang_up(&mut self) {
        self.kept = None;
    }

    fn dial(&self, deadline: Instant) -> Result<Connection, NetError> {
        let address = look_up(&self.address)?;
        thread::sleep(self.added_round_trip * ROUND_TRIPS_TO_CONNECT);
        Connection::dial_by(deadline, address, &self.server, self.terms, &self.credentials)
    }

    fn call_on<R: DeserializeOwned>(
        &mut self,
        mut connection: Connection,
        deadline: Instant,
        request: &impl Serialize,
    ) -> Result<R, NetError> {
        thread::sleep(self.added_round_trip / 2);
        let reply = connection.call_by(deadline, request)?;
        thread::sleep(self.added_round_trip / 2);
        self.kept = Some(connection);
        Ok(reply)
    }
}

/// Makes all `calls` at once, and returns the first answer within `timeout`. Nobody waits for the slower ones.
pub fn first_answer<T: Send + 'static>(
    calls: impl Iterator<Item = impl FnOnce() -> Option<T> + Send + 'static>,
    timeout: Duration,
) -> Option<T> {
    let (answers, answer) = mpsc::sync_channel(1);
    for call in calls {
        let answers = answers.clone();
        _ = thread::Builder::new()
            .name("first-answer".into())
            .spawn(move || call().map(|it| answers.try_send(it)));
    }
    drop(answers);
    answer.recv_timeout(timeout).ok()
}

/// Where to dial `name`. If it has addresses of both kinds, as `localhost` does, a node listens on IPv4.
pub fn look_up(name: impl ToSocketAddrs) -> io::Result<SocketAddr> {
    name.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| ErrorKind::NotFound.into())
}
