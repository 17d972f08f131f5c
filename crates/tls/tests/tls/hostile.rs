//! Peers that choose their own chains and their own pace. They speak plain rustls, and keep to none of our limits.

use std::io::{ErrorKind, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::SystemTime;

use clockwork_tls::fixture::Fixture;
use clockwork_tls::{Credentials, DEFAULT_LIFETIME, Session, SessionError};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

/// One of our sessions, and its hostile peer.
struct Meeting {
    ours: Session,
    theirs: Connection,
    sockets: [UnixStream; 2],
}

/// A holder's chain with so many copies of the authority's certificate, and its key.
fn padded(
    fixture: &Fixture,
    name: &str,
    padding: usize,
) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let chain = [fixture.chain(name), vec![authority(fixture); padding]].concat();
    (chain, PrivateKeyDer::from_pem_file(fixture.folder().holder(name)).unwrap())
}

fn authority(fixture: &Fixture) -> CertificateDer<'static> {
    CertificateDer::from_pem_file(fixture.folder().authorities()).unwrap()
}

impl Meeting {
    fn with_gateway(fixture: &Fixture, node: &Credentials, padding: usize) -> Self {
        let ((chain, key), mut roots) = (padded(fixture, "gateway", padding), RootCertStore::empty());
        roots.add(authority(fixture)).unwrap();
        let config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key);
        let name = node.identity().dns_name().try_into().unwrap();
        let theirs = ClientConnection::new(Arc::new(config.unwrap()), name).unwrap();
        Self::new(Session::accept(node).unwrap(), theirs.into())
    }

    fn with_node(fixture: &Fixture, padding: usize) -> Self {
        let (chain, key) = padded(fixture, "r0s0", padding);
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .unwrap();
        let ours = Session::connect(&fixture.credentials("gateway"), fixture.credentials("r0s0").identity());
        Self::new(ours.unwrap(), ServerConnection::new(Arc::new(config)).unwrap().into())
    }

    fn new(ours: Session, theirs: Connection) -> Self {
        let sockets: [_; 2] = UnixStream::pair().unwrap().into();
        sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        Self { ours, theirs, sockets }
    }

    fn shake_hands(mut self) -> Result<Self, SessionError> {
        while !self.ours.shake_hands(&mut self.sockets[0])? {
            let outcome = self.theirs.complete_io(&mut self.sockets[1]);
            assert!(outcome.err().is_none_or(|error| error.kind() == ErrorKind::WouldBlock));
        }
        Ok(self)
    }
}

fn revoke_gateway(fixture: &Fixture) {
    fixture.authority().revoke(|issued| issued.certificate.identity.name() == "gateway").unwrap();
}

#[test]
fn a_long_chain_is_refused_at_either_end() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0");
    for (padding, is_taken) in [(3, true), (4, false)] {
        assert_eq!(Meeting::with_gateway(&fixture, &node, padding).shake_hands().is_ok(), is_taken);
        assert_eq!(Meeting::with_node(&fixture, padding).shake_hands().is_ok(), is_taken);
    }
}

#[test]
fn a_holder_whose_own_chain_is_too_long_is_told_so() {
    let fixture = Fixture::default();
    let (folder, path) = (fixture.folder(), fixture.folder().holder("gateway"));
    let padding = std::fs::read(folder.authorities()).unwrap().repeat(4);
    std::fs::OpenOptions::new().append(true).open(&path).unwrap().write_all(&padding).unwrap();
    assert!(Credentials::load(&folder, &path).unwrap_err().to_string().contains("at most 3 others"));
}

#[test]
fn sessions_count_for_their_holder_whatever_the_chain_or_the_certificate() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0");
    let meet = |padding| Meeting::with_gateway(&fixture, &node, padding).shake_hands().unwrap();
    let _earlier = [0, 1, 2].map(meet);
    let gateway = fixture.credentials("gateway").identity().clone();
    fixture.authority().issue(&[gateway], SystemTime::now() + DEFAULT_LIFETIME).unwrap();
    assert_eq!(meet(0).ours.peer().sessions(), 4);
}

#[test]
fn a_handshake_that_began_before_a_revocation_does_not_end_after_it() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0");
    let meeting = Meeting::with_gateway(&fixture, &node, 0);
    revoke_gateway(&fixture);
    node.refresh().unwrap();
    assert!(matches!(meeting.shake_hands().err(), Some(SessionError::Dismissed)));
}

#[test]
fn a_revocation_ends_every_session_whatever_its_chain() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0");
    let meetings =
        [3, 0, 1].map(|padding| Meeting::with_gateway(&fixture, &node, padding).shake_hands().unwrap());
    revoke_gateway(&fixture);
    node.refresh().unwrap();
    assert!(meetings.iter().all(|meeting| meeting.ours.peer().is_dismissed()));
}

#[test]
fn the_longest_records_are_taken_a_byte_at_a_time() {
    let fixture = Fixture::default();
    let mut meeting = Meeting::with_gateway(&fixture, &fixture.credentials("r0s0"), 0).shake_hands().unwrap();
    let (mut bytes, mut arrived) = (Vec::new(), 0);
    meeting.theirs.writer().write_all(&[7; 50_000]).unwrap();
    while meeting.theirs.write_tls(&mut bytes).unwrap() > 0 {}
    bytes.chunks(1).for_each(|byte| meeting.ours.receive(byte, |data| arrived += data.len()).unwrap());
    assert_eq!(arrived, 50_000);
}
