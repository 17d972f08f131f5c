//! One authenticated, greeted stream of messages.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use trust::{Credentials, Identity, Session};

use crate::{NetError, Terms, greeting};

const LENGTH_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 64 << 10;

/// Probes find a peer whose machine has gone, and keep firewalls from forgetting a quiet stream.
const KEEPALIVE: Duration = Duration::from_secs(5);

/// A stream whose certificates and greeting have been checked. Drop it after any error.
#[derive(Debug)]
pub struct Connection {
    stream: TimedStream,
    session: Session,
    terms: Terms,
    /// What has been decrypted and not yet taken.
    arrived: Vec<u8>,
    outgoing: Vec<u8>,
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

    /// Sends `request` and waits for the reply, both within one timeout.
    pub fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        self.call_by(Instant::now() + self.terms.timeout, request)
    }

    /// Says who is at the other end, and gives keys that only the two ends have.
    pub fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    pub(crate) fn send(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        self.stream.deadline = Instant::now() + self.terms.timeout;
        self.write_message(message)
    }

    /// Waits for as long as it takes a message to begin, and then gives it one timeout to arrive.
    pub(crate) fn receive<M: DeserializeOwned>(&mut self) -> Result<M, NetError> {
        if self.arrived.is_empty() {
            self.stream.socket.set_read_timeout(None)?;
            uninterrupted(|| self.stream.socket.peek(&mut [0]))?;
        }
        self.stream.deadline = Instant::now() + self.terms.timeout;
        self.read_message()
    }

    pub(crate) fn dial_by(
        deadline: Instant,
        address: SocketAddr,
        server: &Identity,
        terms: Terms,
        credentials: &Credentials,
    ) -> Result<Self, NetError> {
        let socket = TcpStream::connect_timeout(&address, time_left(deadline)?)?;
        Self::greet(socket, Session::connect(credentials, server)?, deadline, terms)
    }

    /// Ends the handshake if a lobby has not, and exchanges greetings.
    pub(crate) fn greet(
        socket: TcpStream,
        mut session: Session,
        deadline: Instant,
        terms: Terms,
    ) -> Result<Self, NetError> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        let mut stream = TimedStream { socket, deadline };
        if !session.shake_hands(&mut stream)? {
            return Err(NetError::TimedOut);
        }
        let mut arrived = Vec::new();
        session.receive(&[], |bytes| arrived.extend_from_slice(bytes))?;
        let outgoing = greeting::encode(terms.service, true);
        let mut connection = Self { stream, session, terms, arrived, outgoing };
        connection.write_outgoing()?;
        greeting::check(terms.service, connection.take_array()?)?;
        Ok(connection)
    }

    pub(crate) fn call_by<R: DeserializeOwned>(
        &mut self,
        deadline: Instant,
        request: &impl Serialize,
    ) -> Result<R, NetError> {
        self.stream.deadline = deadline;
        self.write_message(request)?;
        self.read_message()
    }

    fn write_message(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        self.outgoing.clear();
        self.outgoing.resize(LENGTH_BYTES, 0);
        postcard::to_io(message, &mut self.outgoing).map_err(NetError::Malformed)?;
        let length = self.within_limit(self.outgoing.len() - LENGTH_BYTES)?;
        self.outgoing[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        self.write_outgoing()
    }

    fn write_outgoing(&mut self) -> Result<(), NetError> {
        let sent = self.session.send(&self.outgoing, &mut self.stream)?;
        if sent == self.outgoing.len() { Ok(()) } else { Err(NetError::TimedOut) }
    }

    fn read_message<M: DeserializeOwned>(&mut self) -> Result<M, NetError> {
        let length = u32::from_le_bytes(self.take_array()?);
        let length = self.within_limit(length as usize)?;
        self.wait_for(length)?;
        let message = postcard::from_bytes(&self.arrived[..length]).map_err(NetError::Malformed);
        self.arrived.drain(..length);
        message
    }

    fn take_array<const N: usize>(&mut self) -> Result<[u8; N], NetError> {
        self.wait_for(N)?;
        let taken = *self.arrived.first_chunk().expect("that many have arrived");
        self.arrived.drain(..N);
        Ok(taken)
    }

    fn wait_for(&mut self, count: usize) -> Result<(), NetError> {
        let mut buffer = [0; READ_BYTES];
        while self.arrived.len() < count {
            let read @ 1.. = self.stream.read(&mut buffer)? else { return Err(NetError::Closed) };
            self.session.receive(&buffer[..read], |bytes| self.arrived.extend_from_slice(bytes))?;
        }
        Ok(())
    }

    fn within_limit(&self, length: usize) -> Result<usize, NetError> {
        if length <= self.terms.message_bytes { Ok(length) } else { Err(NetError::TooLong(length)) }
    }
}

/// A socket's own timeouts start again with every byte. This one's deadline stays where it is.
#[derive(Debug)]
struct TimedStream {
    socket: TcpStream,
    deadline: Instant,
}

fn time_left(deadline: Instant) -> io::Result<Duration> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() { Err(ErrorKind::TimedOut.into()) } else { Ok(left) }
}

/// A call with a timeout is interrupted whenever the process has been stopped and continued.
fn uninterrupted(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

impl Read for TimedStream {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        uninterrupted(|| {
            self.socket.set_read_timeout(Some(time_left(self.deadline)?))?;
            self.socket.read(bytes)
        })
    }
}

impl Write for TimedStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        uninterrupted(|| {
            self.socket.set_write_timeout(Some(time_left(self.deadline)?))?;
            self.socket.write_vectored(pieces)
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
