//! The only code of a door that reads or writes a gateway's socket.

use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

/// Frees the seat of a gateway whose machine has vanished.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));

/// A non-blocking connection. It remembers what the poll said, to make no call that would block.
#[derive(Debug)]
pub struct Stream {
    socket: TcpStream,
    is_readable: bool,
    is_writable: bool,
    is_ending: bool,
}

impl Stream {
    pub fn new(socket: TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        Ok(Self { socket, is_readable: false, is_writable: true, is_ending: false })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    pub fn is_writable(&self) -> bool {
        self.is_writable
    }

    /// Reads once, into `buffer`. An error means that the connection is over.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let count = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            read => unless_blocked(read)?,
        };
        // A short read has emptied the socket, so the call that would only confirm it is saved.
        self.is_readable = count == buffer.len() || (self.is_ending && count > 0);
        Ok(&buffer[..count])
    }

    /// Writes once, and returns how much the socket took. An error means that the connection is over.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = unless_blocked(self.socket.write(bytes))?;
        self.is_writable = count == bytes.len();
        Ok(count)
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        other => other,
    }
}
