//! A gateway's TCP socket and TLS session.

use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use net::RolePermit;
use router::io::{End, Stream};
use router::{Goodbye, Path};
use socket2::{SockRef, TcpKeepalive};
use tls::{Peer, Session};

use super::socket::Keys;

/// Ends the connection of a gateway whose machine has vanished.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));

/// A non-blocking TLS connection. It remembers what the poll said, to make no call that would block.
#[derive(Debug)]
pub struct TlsStream {
    socket: TcpStream,
    /// Boxed, since it is large and steady traffic does not touch it.
    session: Box<Session>,
    is_readable: bool,
    is_writable: bool,
    is_ending: bool,
    permit: Option<RolePermit>,
}

impl TlsStream {
    /// It starts as readable, because the handshake may have left the first message in the session.
    pub fn new(socket: TcpStream, session: Session) -> io::Result<Self> {
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        Ok(Self {
            socket,
            session: Box::new(session),
            is_readable: true,
            is_writable: true,
            is_ending: false,
            permit: None,
        })
    }

    pub fn keep_until_closed(&mut self, permit: Option<RolePermit>) {
        self.permit = permit;
    }

    pub fn peer(&self) -> &Peer {
        self.session.peer()
    }

    /// A datagram transport to the same gateway, whose datagrams begin with `number`.
    pub fn path(&mut self, number: u64) -> Option<Path<Keys>> {
        Some(Path::new(Keys(self.session.take_gateway_keys(number)?), self.socket.peer_addr().ok()?))
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
        self.is_writable |= event.is_writable() || event.is_error();
    }
}

impl Stream for TlsStream {
    type Cipher = Keys;

    #[inline]
    fn is_readable(&self) -> bool {
        self.is_readable
    }

    #[inline]
    fn is_writable(&self) -> bool {
        self.is_writable
    }

    fn is_distrusted(&self) -> bool {
        self.peer().is_dismissed()
    }

    fn read(
        &mut self,
        buffer: &mut [u8],
        mut handle: impl FnMut(&[u8]) -> Result<(), Goodbye>,
    ) -> Result<(), End> {
        let count = match self.socket.read(buffer) {
            Ok(count @ 1..) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            _ => return Err(End::Broken),
        };
        // A short read has emptied the socket, so the call that would only confirm it is saved.
        self.is_readable = count == buffer.len() || (self.is_ending && count > 0);
        let mut handled = Ok(());
        let received = self.session.receive(&buffer[..count], |bytes| {
            if handled.is_ok() {
                handled = handle(bytes);
            }
        });
        handled.map_err(End::TurnedAway)?;
        received.map_err(|_| End::Broken)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<usize, End> {
        let count = self.session.send(bytes, &mut self.socket).map_err(|_| End::Broken)?;
        self.is_writable = count == bytes.len();
        Ok(count)
    }
}
