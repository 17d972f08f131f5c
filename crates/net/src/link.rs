//! A connection that is kept between calls, and made again when it has gone stale.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::{Credentials, Identity};

use crate::{Connection, NetError, Terms, names};

/// Those of TCP, TLS and the greeting.
const ROUND_TRIPS_TO_CONNECT: u32 = 3;

/// Where a link leads.
pub trait Destination {
    /// Its `host:port` just now.
    fn address(&self) -> io::Result<String>;
}

impl<T: ToString> Destination for T {
    fn address(&self) -> io::Result<String> {
        Ok(self.to_string())
    }
}

/// Calls to one address. A request may arrive twice, so it must be safe to repeat.
#[derive(Debug)]
pub struct Link<A> {
    address: A,
    server: Identity,
    terms: Terms,
    credentials: Credentials,
    kept: Option<Connection>,
    added_round_trip: Duration,
    added_patience: Duration,
}

impl<A: Destination> Link<A> {
    /// Connects at the first call. `address` is resolved again for every new connection.
    pub fn new(address: A, server: Identity, terms: Terms, credentials: Credentials) -> Self {
        Self {
            address,
            server,
            terms,
            credentials,
            kept: None,
            added_round_trip: Duration::ZERO,
            added_patience: Duration::ZERO,
        }
    }

    /// Makes the server seem a `round_trip` further away, for sites that are played on one machine.
    #[must_use]
    pub fn at_distance(self, round_trip: Duration) -> Self {
        Self { added_round_trip: round_trip, ..self }
    }

    /// Waits so much longer for the first reply on each connection. A server that has just shaken hands is slow, and not gone.
    #[must_use]
    pub fn patient_when_fresh(self, added_patience: Duration) -> Self {
        Self { added_patience, ..self }
    }

    /// Sends `request` and waits for the reply. One timeout covers connecting too, but not the first lookup of a name.
    pub fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        self.call_watching(request, &mut || true)
    }

    /// The same, and calls `on_bytes` whenever more of a long reply has come. The call times out unless that says to go on.
    pub fn call_watching<R: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        on_bytes: &mut dyn FnMut() -> bool,
    ) -> Result<R, NetError> {
        let deadline = Instant::now() + self.terms.timeout;
        if let Some(kept) = self.kept.take() {
            match self.call_on(kept, deadline, request, on_bytes) {
                // The server may have restarted or changed its certificate, which says nothing about this call.
                Err(NetError::Closed | NetError::Io(_) | NetError::Untrusted(_)) => {}
                outcome => return outcome,
            }
        }
        let left = deadline.saturating_duration_since(Instant::now());
        let (address, deadline) = (self.look_up()?, Instant::now() + left);
        let fresh = self.dial(address, deadline)?;
        self.call_on(fresh, deadline + self.added_patience, request, on_bytes)
    }

    /// Connects now unless it has a connection, so that the next call need not.
    pub fn connect(&mut self) -> Result<(), NetError> {
        if self.kept.is_none() {
            self.kept = Some(self.dial(self.look_up()?, Instant::now() + self.terms.timeout)?);
        }
        Ok(())
    }

    /// Closes the connection, if it has one. The next call makes another.
    pub fn hang_up(&mut self) {
        self.kept = None;
    }

    fn look_up(&self) -> io::Result<SocketAddr> {
        names::look_up(&self.address.address()?)
    }

    fn dial(&self, address: SocketAddr, deadline: Instant) -> Result<Connection, NetError> {
        thread::sleep(self.added_round_trip * ROUND_TRIPS_TO_CONNECT);
        Connection::dial_by(deadline, address, &self.server, self.terms, &self.credentials)
    }

    fn call_on<R: DeserializeOwned>(
        &mut self,
        mut connection: Connection,
        deadline: Instant,
        request: &impl Serialize,
        on_bytes: &mut dyn FnMut() -> bool,
    ) -> Result<R, NetError> {
        thread::sleep(self.added_round_trip / 2);
        let reply = connection.call_by(deadline, request, on_bytes)?;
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
