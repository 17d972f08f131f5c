//! Encrypting and decrypting gateways' datagrams.

use clockwork_tls::fixture::{Fixture, pair};
use clockwork_tls::{Credentials, GatewayKeys, Rejection};

const NUMBER: u64 = 7;

/// The gateway's keys, and the node's.
fn keys(fixture: &Fixture, node: &Credentials) -> [GatewayKeys; 2] {
    pair(&fixture.credentials("gateway"), node).unwrap().map(|mut end| end.take_gateway_keys(NUMBER).unwrap())
}

fn encrypt(keys: &mut GatewayKeys) -> Vec<u8> {
    let mut envelope = Vec::new();
    assert!(keys.encrypt(&[b"a ", b"note"], &mut envelope));
    envelope
}

/// Whether it is the newest.
fn decrypt(keys: &mut GatewayKeys, envelope: &[u8]) -> Result<bool, Rejection> {
    let mut envelope = envelope.to_vec();
    let opened = keys.decrypt(&mut envelope)?;
    assert_eq!(opened.note, b"a note");
    Ok(opened.is_newest)
}

#[test]
fn a_datagram_opens_once_unless_too_many_have_overtaken_it() {
    let fixture = Fixture::default();
    let [mut gateway, mut node] = keys(&fixture, &fixture.credentials("r0s0"));
    let envelopes: Vec<_> = (0..100).map(|_| encrypt(&mut gateway)).collect();
    let opened: Vec<_> = envelopes.iter().rev().map(|envelope| decrypt(&mut node, envelope)).collect();
    assert_eq!(opened, [vec![Ok(true)], vec![Ok(false); 63], vec![Err(Rejection::Replayed); 36]].concat());
    assert!(envelopes.iter().all(|envelope| decrypt(&mut node, envelope) == Err(Rejection::Replayed)));
}

#[test]
fn nothing_altered_reflected_or_from_another_session_opens_or_spoils_the_genuine_one() {
    let fixture = Fixture::default();
    let [[mut gateway, mut node], [_, mut later]] =
        [(); 2].map(|()| keys(&fixture, &fixture.credentials("r0s0")));
    let genuine = encrypt(&mut gateway);
    for bit in 0..8 * genuine.len() {
        let mut altered = genuine.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(decrypt(&mut node, &altered).is_err() && decrypt(&mut node, &genuine[..bit / 8]).is_err());
    }
    assert_eq!([&mut gateway, &mut later].map(|keys| decrypt(keys, &genuine)), [Err(Rejection::Forged); 2]);
    assert_eq!(decrypt(&mut node, &genuine), Ok(true));
}

#[test]
fn keys_count_as_no_session_and_end_when_the_certificate_is_revoked() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0");
    let mut ends = pair(&fixture.credentials("gateway"), &node).unwrap();
    let [mut revoked, mut own] = ends.each_mut().map(|end| end.take_gateway_keys(NUMBER).unwrap());
    assert!(ends[1].take_gateway_keys(NUMBER).is_none() && ends[1].peer().sessions() == 1);
    fixture.authority().revoke(|issued| issued.certificate.identity.name() == "gateway").unwrap();
    node.refresh().unwrap();
    assert_eq!(decrypt(&mut own, &encrypt(&mut revoked)), Err(Rejection::UnknownKey));
    assert!(!own.encrypt(&[], &mut Vec::new()));
}
