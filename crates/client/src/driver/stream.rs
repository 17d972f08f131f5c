//! The only code of a gateway that touches a socket.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

/// A non-blocking connection to a node. It remembers what the poll said, to make no call that would block.
#[derive(Debug)]
pub struct Stream {
    socket: TcpStream,
    is_writable: bool,
}

impl Stream {
    pub fn connect(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { socket, is_writable: false })
    }

    /// Passes on all that has arrived, by way of `buffer`. An error means that the connection is over.
    pub fn handle_event(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        mut received: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        self.is_writable |= event.is_writable();
        let is_ending = event.is_read_closed() || event.is_error();
        if !event.is_readable() && !is_ending {
            return Ok(());
        }
        loop {
            let count = match self.socket.read(buffer) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            received(&buffer[..count]);
            // A short read has emptied the socket, so the call that would only confirm it is saved.
            if count < buffer.len() && !is_ending {
                return Ok(());
            }
        }
    }

    /// Writes as much as the socket takes. A failure is left to the event that comes with it, so that the
    /// node's last words are still read.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        let written = if self.is_writable { self.socket.write(bytes).unwrap_or(0) } else { 0 };
        self.is_writable = written == bytes.len();
        written
    }
}
