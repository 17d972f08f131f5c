//! A cluster's certificates in a temporary folder, and sessions made from them, for tests. Everything here panics
//! where it would fail.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use rustls::pki_types::CertificateDer;
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use tempfile::TempDir;
use types::{ClusterId, Grid};

use crate::files::PemFile;
use crate::{Authority, Credentials, Folder, FrameKeys, Identity, Session, SessionError};

/// The cluster of every fixture. Each has an authority of its own, so two fixtures are impostors to each other.
pub const CLUSTER: ClusterId = ClusterId(7);
/// Its grid.
pub const GRID: Grid = Grid::new(2, 1);

/// What `clockwork init` makes. The folder is removed when this is dropped.
#[derive(Debug)]
pub struct Fixture(TempDir);

impl Default for Fixture {
    fn default() -> Self {
        let fixture = Self(tempfile::tempdir().unwrap());
        Authority::create(&fixture.folder(), CLUSTER, GRID).unwrap();
        fixture
    }
}

impl Fixture {
    /// Where the files are.
    pub fn folder(&self) -> Folder {
        Folder(self.0.path().into())
    }

    /// Its authority, to issue and revoke with.
    pub fn authority(&self) -> Authority {
        Authority::open(&self.folder(), CLUSTER).unwrap()
    }

    /// The credentials of the holder with this name. They change only when they are refreshed.
    pub fn credentials(&self, name: &str) -> Credentials {
        Credentials::load(&self.folder(), &self.folder().holder(name)).unwrap()
    }

    /// The certificates in the file of the holder with this name.
    pub fn chain(&self, name: &str) -> Vec<CertificateDer<'static>> {
        PemFile::read(&self.folder().holder(name)).unwrap().all().unwrap()
    }

    /// Fresh keys of `r0s0` and `r1s0`, for the frames between them.
    pub fn frame_keys(&self) -> [FrameKeys; 2] {
        let ends = pair(&self.credentials("r0s0"), &self.credentials("r1s0")).unwrap();
        ends.map(|mut end| end.take_frame_keys().unwrap())
    }
}

/// Both ends of a session after its handshake, or the first end's objection.
pub fn pair(client: &Credentials, server: &Credentials) -> Result<[Session; 2], SessionError> {
    pair_wanting(server.identity(), client, server)
}

/// As [`pair`], for a client that means to reach `wanted`.
pub fn pair_wanting(
    wanted: &Identity,
    client: &Credentials,
    server: &Credentials,
) -> Result<[Session; 2], SessionError> {
    let (mut client, mut server) = (Session::connect(client, wanted)?, Session::accept(server)?);
    let mut line = Line::default();
    while !client.shake_hands(&mut line)? {
        server.shake_hands(line.turn())?;
        line.turn();
    }
    client.send(b"first", &mut line)?;
    assert!(server.shake_hands(line.turn())?);
    server.receive(line.incoming.make_contiguous(), |bytes| assert_eq!(bytes, b"first"))?;
    Ok([client, server])
}

/// A blocking stream of plain rustls, which shares none of [`Session`]'s code.
pub type Secured<End> = StreamOwned<End, TcpStream>;

/// The client's end, after its handshake.
pub fn secure_client(
    mut socket: TcpStream,
    client: &Credentials,
    server: &Identity,
) -> Secured<ClientConnection> {
    let mut tls =
        ClientConnection::new(client.policy().client.clone(), server.dns_name().try_into().unwrap()).unwrap();
    tls.complete_io(&mut socket).unwrap();
    StreamOwned::new(tls, socket)
}

/// The server's end, which shakes hands when it is first read.
pub fn secure_server(socket: TcpStream, server: &Credentials) -> Secured<ServerConnection> {
    StreamOwned::new(ServerConnection::new(server.policy().server.clone()).unwrap(), socket)
}

/// A socket that never has to wait for space, as one end sees it.
#[derive(Default)]
struct Line {
    incoming: VecDeque<u8>,
    outgoing: VecDeque<u8>,
}

impl Line {
    /// Makes it the other end's.
    fn turn(&mut self) -> &mut Self {
        std::mem::swap(&mut self.incoming, &mut self.outgoing);
        self
    }
}

impl Read for Line {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.incoming.is_empty() { Err(ErrorKind::WouldBlock.into()) } else { self.incoming.read(bytes) }
    }
}

impl Write for Line {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.outgoing.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
