//! Handshakes, and the bytes after them.

use std::io::{self, ErrorKind, Read, Write};
use std::time::SystemTime;

use clockwork_tls::fixture::{CLUSTER, Fixture, pair, pair_wanting};
use clockwork_tls::{DEFAULT_LIFETIME, Identity, Role, Session, SessionError};
use proptest::prelude::*;

use crate::objection;

#[test]
fn each_end_learns_who_the_other_is() {
    let fixture = Fixture::default();
    let [client, server] = pair(&fixture.credentials("issuer"), &fixture.credentials("r1s0")).unwrap();
    assert_eq!(client.peer().identity().name(), "r1s0");
    assert_eq!(*server.peer().identity(), Identity::named_after(CLUSTER, Role::Issuer));
}

#[test]
fn a_client_takes_no_other_holder_for_the_server_that_it_called() {
    let fixture = Fixture::default();
    let (client, wanted) = (fixture.credentials("gateway"), fixture.credentials("r0s0"));
    for other in ["r1s0", "arbiter", "issuer"] {
        assert!(pair_wanting(wanted.identity(), &client, &fixture.credentials(other)).is_err(), "{other}");
    }
    assert!(objection(&client, &Fixture::default().credentials("r0s0")).contains("unknown authority"));
}

#[test]
fn a_holder_of_another_cluster_under_the_same_authority_is_a_stranger() {
    let fixture = Fixture::default();
    let neighbour = Identity::new(types::ClusterId(8), Role::Issuer, "neighbour").unwrap();
    fixture.authority().issue(&[neighbour], SystemTime::now() + DEFAULT_LIFETIME).unwrap();
    assert!(pair(&fixture.credentials("neighbour"), &fixture.credentials("r0s0")).is_err());
}

/// Takes a few bytes, and then has no space until the next write.
struct Narrow {
    taken: Vec<u8>,
    space: usize,
}

impl Write for Narrow {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count @ 1.. = bytes.len().min(self.space) else { return Err(ErrorKind::WouldBlock.into()) };
        self.space -= count;
        self.taken.write(&bytes[..count])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn bytes_arrive_whole_and_once_however_the_socket_cuts_them() {
    let fixture = Fixture::default();
    let (gateway, node) = (fixture.credentials("gateway"), fixture.credentials("r0s0"));
    let size = || prop_oneof![0usize..50, 0usize..400_000];
    proptest!(ProptestConfig::with_cases(40), |(steps in prop::collection::vec((size(), size()), 1..12))| {
        let [mut client, mut server] = pair(&gateway, &node).unwrap();
        let (mut offered, mut sent, mut arrived) = (Vec::new(), 0, Vec::new());
        for (more, space) in steps.into_iter().chain([(0, usize::MAX)]) {
            offered.extend((0..more).map(|index| (index % 251) as u8));
            let mut socket = Narrow { taken: Vec::new(), space };
            sent += client.send(&offered[sent..], &mut socket).unwrap();
            server.receive(&socket.taken, |bytes| arrived.extend_from_slice(bytes)).unwrap();
            prop_assert!(arrived.len() >= sent, "what is reported as sent has wholly left");
        }
        prop_assert!(arrived == offered);
    });
}

/// Sends a first message that is said to be as long as TLS allows, in records of one byte.
struct Endless(std::vec::IntoIter<u8>);

impl Read for Endless {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        (&[22, 3, 1, 0, 1, self.0.next().unwrap_or(0)][..]).read(bytes)
    }
}

impl Write for Endless {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_handshake_that_goes_on_and_on_is_cut_off() {
    let mut server = Session::accept(&Fixture::default().credentials("r0s0")).unwrap();
    let outcome = server.shake_hands(&mut Endless(vec![1, 0, 0xff, 0xf0].into_iter()));
    assert!(matches!(outcome, Err(SessionError::LongHandshake)), "{outcome:?}");
}
