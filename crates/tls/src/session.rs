//! One end of a mutual TLS 1.3 session. The caller owns the socket, which may block or not.
//!
//! After the handshake it makes no system call of its own: the caller reads once and hands over the bytes, and
//! whatever the caller sends at once leaves in one write.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::mem;

use rustls::pki_types::ServerName;
use rustls::{ClientConnection, Connection, ServerConnection, Side};

use crate::policy::Policy;
use crate::{Certificate, Credentials, FrameKeys, GatewayKeys, Identity, Peer, SessionError};

/// Space for a chain of several large RSA certificates. Ours take about 1 KiB.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

/// More than the longest record. A peer that sends this much without one byte for us only takes time and memory.
const MAX_BYTES_WITHOUT_DATA: usize = 24 << 10;

/// The most that is encrypted ahead of the socket.
const MAX_ENCRYPTED_BYTES: usize = 256 << 10;

/// One end of a session. Nothing can be sent or received before [`Session::shake_hands`] has returned true.
#[derive(Debug)]
pub struct Session {
    tls: Connection,
    stage: Stage,
    /// How many of the bytes that the caller has yet to be told of are already encrypted.
    encrypted: usize,
    /// How many bytes have come since the last that brought any data.
    without_data: usize,
    has_given_keys: bool,
}

#[derive(Debug)]
enum Stage {
    Shaking(Handshake),
    Established(Peer),
}

#[derive(Debug)]
struct Handshake {
    credentials: Credentials,
    /// The policy with which it began, and in which second.
    edition: u64,
    began: u64,
    /// Whom a client means to reach.
    wanted: Option<Identity>,
    received_bytes: usize,
}

impl Session {
    /// The client's end of a session that only `server` can take.
    pub fn connect(credentials: &Credentials, server: &Identity) -> Result<Self, SessionError> {
        let name = ServerName::try_from(server.dns_name()).expect("an identity is a DNS name");
        let policy = credentials.policy();
        let tls = ClientConnection::new(policy.client.clone(), name)?;
        Ok(Self::new(tls.into(), credentials, &policy, Some(server.clone())))
    }

    /// The server's end of a session with any holder of this cluster. What that may do is for the caller to say.
    pub fn accept(credentials: &Credentials) -> Result<Self, SessionError> {
        let policy = credentials.policy();
        let tls = ServerConnection::new(policy.server.clone())?;
        Ok(Self::new(tls.into(), credentials, &policy, None))
    }

    fn new(
        mut tls: Connection,
        credentials: &Credentials,
        policy: &Policy,
        wanted: Option<Identity>,
    ) -> Self {
        tls.set_buffer_limit(None);
        let (edition, began) = (policy.edition, policy.now());
        let handshake =
            Handshake { credentials: credentials.clone(), edition, began, wanted, received_bytes: 0 };
        Self { tls, stage: Stage::Shaking(handshake), encrypted: 0, without_data: 0, has_given_keys: false }
    }

    /// Goes on with the handshake until it is over (true) or the socket would block (false).
    ///
    /// It may read past the handshake's end, so call [`receive`](Self::receive) next, if only with no bytes. A
    /// client's last words leave with its first [`send`](Self::send), and the server's verdict comes after them.
    pub fn shake_hands(&mut self, socket: &mut (impl Read + Write)) -> Result<bool, SessionError> {
        let Stage::Shaking(handshake) = &mut self.stage else { return Ok(true) };
        while self.tls.is_handshaking() {
            if handshake.received_bytes > MAX_HANDSHAKE_BYTES {
                return Err(SessionError::LongHandshake);
            }
            if !flush(&mut self.tls, socket)? {
                return Ok(false);
            }
            match self.tls.read_tls(socket) {
                Ok(0) => return Err(closed().into()),
                Ok(count) => handshake.received_bytes += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            }
            // The alert that an error leaves behind tells the other end what is wrong.
            self.tls.process_new_packets().inspect_err(|_| _ = flush(&mut self.tls, socket))?;
        }
        self.stage = Stage::Established(handshake.identify(&self.tls)?);
        Ok(true)
    }

    /// Sends a client's last words now, for one that has nothing to [`send`](Self::send) yet. The socket must block.
    pub fn finish_handshake(&mut self, socket: &mut impl Write) -> io::Result<()> {
        flush(&mut self.tls, socket).map(drop)
    }

    /// Whether the handshake is over.
    #[inline]
    pub fn is_established(&self) -> bool {
        matches!(self.stage, Stage::Established(_))
    }

    /// Who is at the other end.
    #[inline]
    pub fn peer(&self) -> &Peer {
        let Stage::Established(peer) = &self.stage else { panic!("a session is used after its handshake") };
        peer
    }

    /// Takes the next bytes from the socket, and shows `each` whatever they complete, decrypted.
    pub fn receive(&mut self, mut bytes: &[u8], mut each: impl FnMut(&[u8])) -> Result<(), SessionError> {
        self.check_standing()?;
        let mut outcome = Ok(());
        loop {
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let count = plain.len();
                each(plain);
                reader.consume(count);
                self.without_data = 0;
            }
            if self.without_data > MAX_BYTES_WITHOUT_DATA {
                return Err(SessionError::NoData);
            }
            if bytes.is_empty() || outcome.is_err() {
                return outcome;
            }
            let count @ 1.. = self.tls.read_tls(&mut bytes)? else { return Err(closed().into()) };
            self.without_data += count;
            outcome = self.tls.process_new_packets().map(drop).map_err(SessionError::Tls);
        }
    }

    /// Writes until the socket would block, and returns how many of `bytes` have wholly left.
    ///
    /// Some of the rest may be encrypted already, so the next call must begin with that same rest. In return a
    /// caller with nothing left to send knows that nothing is waiting here either.
    pub fn send(&mut self, bytes: &[u8], socket: &mut impl Write) -> Result<usize, SessionError> {
        self.check_standing()?;
        let mut sent = 0;
        while sent < bytes.len() {
            if self.encrypted == 0 {
                let piece = &bytes[sent..bytes.len().min(sent + MAX_ENCRYPTED_BYTES)];
                self.tls.writer().write_all(piece)?;
                self.encrypted = piece.len();
            }
            if !flush(&mut self.tls, socket)? {
                break;
            }
            sent += mem::take(&mut self.encrypted);
        }
        Ok(sent)
    }

    /// Keys for frames to and from the peer. There is no second pair, whose nonces would repeat the first's.
    pub fn take_frame_keys(&mut self) -> Option<FrameKeys> {
        self.claim_keys().map(|side| FrameKeys::export(&self.tls, side, self.peer()))
    }

    /// Keys for a gateway's datagrams, under the `number` that the node has chosen. There is no second pair.
    pub fn take_gateway_keys(&mut self, number: u64) -> Option<GatewayKeys> {
        self.claim_keys().map(|side| GatewayKeys::export(&self.tls, side, number, self.peer().dismissal()))
    }

    /// Which end this is, the first time that keys are asked for.
    fn claim_keys(&mut self) -> Option<Side> {
        let side = if matches!(self.tls, Connection::Client(_)) { Side::Client } else { Side::Server };
        (!mem::replace(&mut self.has_given_keys, true)).then_some(side)
    }

    /// Fails once the peer is dismissed, as sending and receiving do.
    #[inline]
    pub fn check_standing(&self) -> Result<(), SessionError> {
        if self.peer().is_dismissed() { Err(SessionError::Dismissed) } else { Ok(()) }
    }
}

impl Handshake {
    /// rustls has checked the chain. This checks what the chain is for.
    fn identify(&self, tls: &Connection) -> Result<Peer, SessionError> {
        let chain = tls.peer_certificates().expect("both ends must show a certificate");
        let is_welcome = |Certificate { identity, .. }: &Certificate| match &self.wanted {
            Some(wanted) => identity == wanted,
            None => identity.cluster() == self.credentials.identity().cluster(),
        };
        let policy = self.credentials.policy();
        let certificate =
            policy.succession.read(&chain[0]).filter(is_welcome).ok_or(SessionError::Stranger)?;
        // A peer can draw a handshake out, and rustls goes by the files as they were when it began.
        if policy.edition != self.edition && !policy.accepts(chain) {
            return Err(SessionError::Dismissed);
        }
        Ok(self.credentials.roll().enter(certificate, chain, &policy, self.began))
    }
}

/// Returns whether everything has left.
fn flush(tls: &mut Connection, socket: &mut impl Write) -> io::Result<bool> {
    while tls.wants_write() {
        match tls.write_tls(socket) {
            Ok(0) => return Err(closed()),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")
}
