//! The only code of a gateway that touches a socket.

use std::io::{self, ErrorKind, Read};
use std::net::SocketAddr;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use trust::{Session, SessionError};

/// A non-blocking TLS connection to a node. It remembers what the poll said, to make no call that would block.
#[derive(Debug)]
pub struct Stream {
    socket: TcpStream,
    /// Boxed, since a gateway has a place for a stream to each node, and uses two.
    session: Box<Session>,
    is_writable: bool,
}

impl Stream {
    pub fn connect(
        address: SocketAddr,
        session: Session,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { socket, session: Box::new(session), is_writable: false })
    }

    /// Passes on all that has arrived, by way of `buffer`. An error means that the connection is over.
    pub fn handle_event(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        mut received: impl FnMut(&[u8]),
    ) -> Result<(), SessionError> {
        self.is_writable |= event.is_writable();
        if !self.session.shake_hands(&mut self.socket)? {
            return Ok(());
        }
        let is_ending = event.is_read_closed() || event.is_error();
        if !event.is_readable() && !is_ending {
            return Ok(());
        }
        loop {
            let count = match self.socket.read(buffer) {
                Ok(0) => {
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection").into());
                }
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            };
            self.session.receive(&buffer[..count], &mut received)?;
            // A short read has emptied the socket, so the call that would only confirm it is saved.
            if count < buffer.len() && !is_ending {
                return Ok(());
            }
        }
    }

    /// Writes as much as the socket takes; the rest must be offered again. A failure is left to the event that
    /// comes with it, so that the node's last words are still read.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        if !(self.is_writable && self.session.is_established()) {
            return 0;
        }
        let written = self.session.send(bytes, &mut self.socket).unwrap_or(0);
        self.is_writable = written == bytes.len();
        written
    }
}
