//! A gateway's sockets to one node: the TLS stream, and the datagram transport beside it if the node offers one.

use std::io::{self, ErrorKind, Read};
use std::net::SocketAddr;
use std::time::Duration;

use datagram::GatewayEnd;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use tls::{Session, SessionError};
use types::{Malformed, Moment};

use super::path::{Buffers, Path};

/// Why a connection is over.
#[derive(Debug, thiserror::Error)]
pub enum End {
    #[error(transparent)]
    Session(#[from] SessionError),
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// A non-blocking connection to a node. It remembers what the poll said, to make no call that would block.
#[derive(Debug)]
pub struct Stream {
    path: Option<Path>,
    end: GatewayEnd,
    is_writable: bool,
    /// Boxed, since it is large and steady traffic does not touch it.
    tls: Box<Tls>,
}

#[derive(Debug)]
struct Tls {
    socket: TcpStream,
    session: Session,
    node: SocketAddr,
    path_token: Token,
}

impl Stream {
    /// The `tokens` are for the stream's socket and the datagram transport's.
    pub fn connect(
        node: SocketAddr,
        session: Session,
        registry: &Registry,
        [token, path_token]: [Token; 2],
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(node)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let tls = Box::new(Tls { socket, session, node, path_token });
        Ok(Self { path: None, end: GatewayEnd::default(), is_writable: false, tls })
    }

    /// Starts to fetch what a datagram that is sent, or else received, will use.
    #[inline]
    pub fn prefetch(&self, to_send: bool) {
        let Some(Path { keys, .. }) = &self.path else { return };
        if to_send {
            keys.prefetch_to_encrypt();
            self.end.prefetch();
        } else {
            keys.prefetch_to_decrypt();
        }
    }

    /// Passes on the messages that have come by datagram.
    #[inline]
    pub fn read_datagrams(
        &mut self,
        buffers: &mut Buffers,
        received: &mut impl FnMut(&[u8]),
    ) -> Result<(), End> {
        Ok(self.path.as_mut().map_or(Ok(()), |path| path.receive(&mut self.end, buffers, received))?)
    }

    /// Takes an event of the stream's socket, and passes on every whole message that has arrived.
    pub fn handle_event(
        &mut self,
        now: Moment,
        event: &Event,
        registry: &Registry,
        buffers: &mut Buffers,
        received: &mut impl FnMut(&[u8]),
    ) -> Result<(), End> {
        let is_established = self.tls.session.shake_hands(&mut self.tls.socket)?;
        self.is_writable = is_established && (self.is_writable || event.is_writable());
        let is_ending = event.is_read_closed() || event.is_error();
        if !(is_established && (event.is_readable() || is_ending)) {
            return Ok(());
        }
        // Datagrams first, or a note on the stream would make them seem lost.
        self.read_datagrams(buffers, received)?;
        loop {
            let count = match self.tls.socket.read(&mut buffers.stream) {
                Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result,
            };
            let count = count.map_err(SessionError::from)?;
            if let Some(number) = self.decrypt(&buffers.stream[..count], received)? {
                self.accept_offer(now, number, registry);
            }
            // A short read has emptied the socket, so the call that would only confirm it is saved.
            if count < buffers.stream.len() && !is_ending {
                return Ok(());
            }
        }
    }

    /// Takes all of some whole messages, or none while the stream is backed up. Returns how many bytes it took.
    #[inline]
    pub fn send(&mut self, messages: &[u8], buffers: &mut Buffers) -> usize {
        self.write();
        if !self.is_writable {
            return 0;
        }
        self.end.send(messages, |note| self.path.iter_mut().for_each(|path| path.send(note, buffers)));
        messages.len()
    }

    /// As [`GatewayEnd::ask_by_datagram`].
    pub fn ask_by_datagram(&mut self) -> bool {
        self.end.ask_by_datagram()
    }

    /// Sends what is due, and returns when to come back.
    #[inline]
    pub fn flush(
        &mut self,
        now: Moment,
        awaits_answers: bool,
        period: Duration,
        buffers: &mut Buffers,
    ) -> Option<Moment> {
        let send = |note: &[&[u8]]| self.path.iter_mut().for_each(|path| path.send(note, buffers));
        let due = self.end.advance(now, awaits_answers, period, send);
        self.write();
        due
    }

    /// Returns the number in the node's offer, if one is among the messages.
    fn decrypt(&mut self, bytes: &[u8], received: &mut impl FnMut(&[u8])) -> Result<Option<u64>, End> {
        let mut offered = Ok(None);
        self.tls.session.receive(bytes, |plain| {
            offered = offered.and_then(|earlier| Ok(self.end.handle_bytes(plain, received)?.or(earlier)))
        })?;
        offered.map_err(End::Malformed)
    }

    fn accept_offer(&mut self, now: Moment, number: u64, registry: &Registry) {
        let Some(keys) = self.tls.session.take_gateway_keys(number) else { return };
        match Path::open(self.tls.node, keys, registry, self.tls.path_token) {
            Ok(path) => {
                self.path = Some(path);
                self.end.accept_offer(now);
            }
            Err(error) => tracing::debug!("no datagrams to {}, only the stream: {error}", self.tls.node),
        }
    }

    /// A failure is left to the event that comes with it, so that the node's last words are still read.
    #[inline]
    fn write(&mut self) {
        let unsent = self.end.outbox().unsent();
        if self.is_writable && !unsent.is_empty() {
            net::trace::add(10, 1);
let written = self.tls.session.send(unsent, &mut self.tls.socket).unwrap_or(0);
            self.is_writable = written == unsent.len();
            self.end.outbox().mark_sent(written);
        }
    }
}
