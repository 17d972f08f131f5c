//! One greeted stream of messages.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};

use crate::{Caller, NetError, Terms, greeting};

const LENGTH_BYTES: usize = size_of::<u32>();

/// Probes find a peer whose machine has gone, and keep firewalls from forgetting a quiet stream.
const KEEPALIVE: Duration = Duration::from_secs(5);

/// A stream whose greeting has been checked. Drop it after any error.
#[derive(Debug)]
pub struct Connection {
    stream: TimedStream,
    terms: Terms,
    buffer: Vec<u8>,
}

impl Connection {
    /// Connects and greets.
    pub fn dial(address: SocketAddr, terms: Terms, caller: Caller) -> Result<Self, NetError> {
        Self::dial_by(Instant::now() + terms.timeout, address, terms, caller)
    }

    /// Sends `request` and waits for the reply, both within one timeout.
    pub fn call<R: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<R, NetError> {
        self.call_by(Instant::now() + self.terms.timeout, request)
    }

    /// Sends one message.
    pub fn send(&mut self, message: &impl Serialize) -> Result<(), NetError> {
        self.stream.deadline = Instant::now() + self.terms.timeout;
        self.write_message(message)
    }

    /// Waits for as long as it takes a message to begin, and then gives it one timeout to arrive.
    pub fn receive<M: DeserializeOwned>(&mut self) -> Result<M, NetError> {
        self.stream.socket.set_read_timeout(None)?;
        while let Err(error) = self.stream.socket.peek(&mut [0]) {
            if error.kind() != ErrorKind::Interrupted {
                return Err(error.into());
            }
        }
        self.stream.deadline = Instant::now() + self.terms.timeout;
        self.read_message()
    }

    pub(crate) fn dial_by(
        deadline: Instant,
        address: SocketAddr,
        terms: Terms,
        caller: Caller,
    ) -> Result<Self, NetError> {
        let socket = TcpStream::connect_timeout(&address, time_left(deadline)?)?;
        Ok(Self::greet(socket, deadline, terms, caller)?.0)
    }

    /// Exchanges greetings, and says who is at the other end.
    pub(crate) fn greet(
        socket: TcpStream,
        deadline: Instant,
        terms: Terms,
        me: Caller,
    ) -> Result<(Self, Caller), NetError> {
        socket.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        let mut stream = TimedStream { socket, deadline };
        stream.write_all(&greeting::encode(&terms, me))?;
        let mut theirs = [0; greeting::BYTES];
        stream.read_exact(&mut theirs)?;
        let peer = greeting::check(&terms, &theirs)?;
        Ok((Self { stream, terms, buffer: Vec::new() }, peer))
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
        self.buffer.clear();
        self.buffer.resize(LENGTH_BYTES, 0);
        postcard::to_io(message, &mut self.buffer).map_err(NetError::Malformed)?;
        let length = self.within_limit(self.buffer.len() - LENGTH_BYTES)?;
        self.buffer[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(self.stream.write_all(&self.buffer)?)
    }

    fn read_message<M: DeserializeOwned>(&mut self) -> Result<M, NetError> {
        let mut length = [0; LENGTH_BYTES];
        self.stream.read_exact(&mut length)?;
        let length = self.within_limit(u32::from_le_bytes(length) as usize)?;
        self.buffer.resize(length, 0);
        self.stream.read_exact(&mut self.buffer)?;
        postcard::from_bytes(&self.buffer).map_err(NetError::Malformed)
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

impl Read for TimedStream {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.socket.set_read_timeout(Some(time_left(self.deadline)?))?;
        self.socket.read(bytes)
    }
}

impl Write for TimedStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.set_write_timeout(Some(time_left(self.deadline)?))?;
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
