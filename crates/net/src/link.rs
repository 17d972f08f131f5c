//! A connection that is kept between calls, and made again when it has gone stale.

use std::io::{self, ErrorKind};
use std::net::ToSocketAddrs;
use std::time::Instant;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Caller, Connection, NetError, Terms};

/// Calls to one address. A request may arrive twice, so it must be safe to repeat.
#[derive(Debug)]
pub struct Link<A> {
    address: A,
    terms: Terms,
    caller: Caller,
    kept: Option<Connection>,
}

impl<A: ToSocketAddrs> Link<A> {
    /// Connects at the first call. `address` is resolved again for every new connection.
    pub fn new(address: A, terms: Terms, caller: Caller) -> Self {
        Self { address, terms, caller, kept: None }
    }

    /// Sends `request` and waits for the reply. One timeout covers connecting too.
    pub fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        let deadline = Instant::now() + self.terms.timeout;
        if let Some(kept) = self.kept.take() {
            match self.call_on(kept, deadline, request) {
                // The server may have restarted since the last call, which says nothing about this one.
                Err(NetError::Closed | NetError::Io(_)) => {}
                outcome => return outcome,
            }
        }
        let address = self.address.to_socket_addrs()?.next();
        let address = address.ok_or_else(|| io::Error::from(ErrorKind::AddrNotAvailable))?;
        let fresh = Connection::dial_by(deadline, address, self.terms, self.caller)?;
        self.call_on(fresh, deadline, request)
    }

    fn call_on<R: DeserializeOwned>(
        &mut self,
        mut connection: Connection,
        deadline: Instant,
        request: &impl Serialize,
    ) -> Result<R, NetError> {
        let reply = connection.call_by(deadline, request)?;
        self.kept = Some(connection);
        Ok(reply)
    }
}
