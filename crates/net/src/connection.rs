//! One authenticated, greeted stream of messages.

use std::io::Read;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::{Credentials, Identity, Session};
use types::tagged;

use crate::greeting::{self, Greeting};
use crate::{Mismatch, NetError, Service, Terms, TimedStream, versions};

const LENGTH_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 64 << 10;
/// What a reader's connection keeps of its buffer between replies.
const KEPT_BYTES: usize = 256 << 10;

/// A stream whose certificates and greeting have been checked. Drop it after any error.
#[derive(Debug)]
pub struct Connection {
    stream: TimedStream,
    session: Session,
    terms: Terms,
    /// What has been decrypted and not yet taken.
    arrived: Vec<u8>,
    outgoing: Vec<u8>,
    /// The other end's, once it has been read.
    greeting: Option<Greeting>,
}

impl Connection {
    /// Connects, makes sure that it is `server` who answers, and greets.
    pub fn dial(
        address: SocketAddr,
        server: &Identity,
        terms: Terms,
        credentials: &Credentials,
    ) -> Result<Self, NetError> {
        Self::dial_by(Instant::now() + terms.timeout, address, server, terms, credentials)
    }

    /// The greeting of `server`, which it gives to every holder of a certificate, whatever its role and release.
    pub fn greeting_of(
        address: SocketAddr,
        server: &Identity,
        terms: Terms,
        credentials: &Credentials,
    ) -> Result<Greeting, NetError> {
        let stream = TimedStream::connect(address, Instant::now() + terms.timeout)?;
        Ok(Self::exchange_greetings(stream, Session::connect(credentials, server)?, terms, true)?.greeting())
    }

    /// What the other end said when the stream was made.
    pub fn greeting(&self) -> Greeting {
        self.greeting.expect("a connection is given out only after the greetings")
    }

    /// Sends `request` and waits for the reply, both within one timeout.
    pub fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        self.call_by(Instant::now() + self.terms.timeout, request, &mut || true)
    }

    /// Says who is at the other end, and gives keys that only the two ends have.
    pub fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    pub(crate) fn send(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        self.stream.deadline = Instant::now() + self.terms.timeout;
        self.write_message(message)
    }

    pub(crate) fn release_memory(&mut self) {
        self.outgoing.clear();
        self.outgoing.shrink_to(KEPT_BYTES);
    }

    /// Whether a request has begun that the socket no longer shows.
    pub(crate) fn has_unread(&self) -> bool {
        !self.arrived.is_empty()
    }

    pub(crate) fn socket(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }

    /// Gives a request that has begun one timeout to arrive.
    pub(crate) fn receive_request<M: DeserializeOwned>(&mut self) -> Result<M, NetError> {
        self.stream.deadline = Instant::now() + self.terms.timeout;
        // An upgrade may have been finalized since the greetings. The caller learns that when it connects again.
        Mismatch::check(self.greeting().speaks, versions::in_use())?;
        self.read_message(self.terms.request_bytes(), &mut || true)
    }

    pub(crate) fn dial_by(
        deadline: Instant,
        address: SocketAddr,
        server: &Identity,
        terms: Terms,
        credentials: &Credentials,
    ) -> Result<Self, NetError> {
        Self::greet(TimedStream::connect(address, deadline)?, Session::connect(credentials, server)?, terms)
    }

    /// Exchanges greetings, and checks the other end's.
    pub(crate) fn greet(stream: TimedStream, session: Session, terms: Terms) -> Result<Self, NetError> {
        let connection = Self::exchange_greetings(stream, session, terms, true)?;
        connection.greeting().check(terms.service).map(|()| connection)
    }

    /// Tells a caller that the service is not for its role, and returns its greeting.
    pub(crate) fn turn_away(
        stream: TimedStream,
        session: Session,
        terms: Terms,
    ) -> Result<Greeting, NetError> {
        Ok(Self::exchange_greetings(stream, session, terms, false)?.greeting())
    }

    /// It first ends the handshake, if a handshake queue has not.
    fn exchange_greetings(
        mut stream: TimedStream,
        mut session: Session,
        terms: Terms,
        is_welcome: bool,
    ) -> Result<Self, NetError> {
        if !session.shake_hands(&mut stream)? {
            return Err(NetError::TimedOut);
        }
        if matches!(terms.service, Service::Feed | Service::Transfer) {
            // A caller cannot choose how long a page, a part or a file is, and may be far away.
            stream = stream.earning(terms.timeout);
        }
        let mut arrived = Vec::new();
        session.receive(&[], |bytes| arrived.extend_from_slice(bytes))?;
        let outgoing = greeting::encode(terms.service, is_welcome);
        let mut connection = Self { stream, session, terms, arrived, outgoing, greeting: None };
        connection.write_outgoing()?;
        connection.greeting = Some(Greeting::read(|| connection.take_array())?);
        Ok(connection)
    }

    pub(crate) fn call_by<R: DeserializeOwned>(
        &mut self,
        deadline: Instant,
        request: &impl Serialize,
        on_bytes: &mut dyn FnMut() -> bool,
    ) -> Result<R, NetError> {
        self.stream.deadline = deadline;
        self.write_message(request)?;
        self.read_message(self.terms.message_bytes, on_bytes)
    }

    fn write_message(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        self.outgoing.clear();
        self.outgoing.resize(LENGTH_BYTES, 0);
        tagged::append(message, &mut self.outgoing);
        let length = within(self.terms.message_bytes, self.outgoing.len() - LENGTH_BYTES)?;
        self.outgoing[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        self.write_outgoing()
    }

    fn write_outgoing(&mut self) -> Result<(), NetError> {
        let sent = self.session.send(&self.outgoing, &mut self.stream)?;
        if sent == self.outgoing.len() { Ok(()) } else { Err(NetError::TimedOut) }
    }

    fn read_message<M: DeserializeOwned>(
        &mut self,
        limit: usize,
        on_bytes: &mut dyn FnMut() -> bool,
    ) -> Result<M, NetError> {
        let length = u32::from_le_bytes(self.take_array()?);
        let length = within(limit, length as usize)?;
        self.wait_for(length, on_bytes)?;
        let message = tagged::decode(&self.arrived[..length]).map_err(NetError::Malformed);
        self.arrived.drain(..length);
        message
    }

    fn take_array<const N: usize>(&mut self) -> Result<[u8; N], NetError> {
        self.wait_for(N, &mut || true)?;
        let taken = *self.arrived.first_chunk().expect("that many have arrived");
        self.arrived.drain(..N);
        Ok(taken)
    }

    fn wait_for(&mut self, count: usize, on_bytes: &mut dyn FnMut() -> bool) -> Result<(), NetError> {
        let mut buffer = [0; READ_BYTES];
        while self.arrived.len() < count {
            let read @ 1.. = self.stream.read(&mut buffer)? else { return Err(NetError::Closed) };
            self.session.receive(&buffer[..read], |bytes| self.arrived.extend_from_slice(bytes))?;
            if !on_bytes() && self.arrived.len() < count {
                return Err(NetError::TimedOut);
            }
        }
        Ok(())
    }
}

fn within(limit: usize, length: usize) -> Result<usize, NetError> {
    if length <= limit { Ok(length) } else { Err(NetError::TooLong(length)) }
}
