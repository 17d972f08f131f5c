//! Encrypting and decrypting datagrams.

use clockwork_tls::fixture::{Fixture, pair};
use clockwork_tls::{ENVELOPE_BYTES, Encryptor, Keyring, Rejection};
use types::NodeId;

const SENDER: NodeId = NodeId(0);
const FRAME: &[u8] = b"a frame";

/// Gives `keyring` one more key, and returns the sender's half of it.
fn exchange(fixture: &Fixture, keyring: &mut Keyring) -> Encryptor {
    let [sender, receiver] = fixture.frame_keys();
    keyring.add(SENDER, receiver.decryptor);
    sender.encryptor
}

fn encrypt(encryptor: &mut Encryptor) -> Vec<u8> {
    let mut envelope = Vec::new();
    assert!(encryptor.encrypt(FRAME, &mut envelope));
    envelope
}

fn decrypt(keyring: &mut Keyring, envelope: &[u8]) -> Result<(), Rejection> {
    keyring.decrypt(&mut envelope.to_vec()).map(|opened| assert_eq!(opened, (SENDER, FRAME)))
}

#[test]
fn datagrams_open_in_any_order_but_only_once() {
    let mut keyring = Keyring::default();
    let mut encryptor = exchange(&Fixture::default(), &mut keyring);
    let envelopes: Vec<_> = (0..8_000).map(|_| encrypt(&mut encryptor)).collect();
    assert_eq!(envelopes[0].len(), FRAME.len() + ENVELOPE_BYTES);
    assert!(envelopes.iter().rev().all(|envelope| decrypt(&mut keyring, envelope).is_ok()));
    assert!(envelopes.iter().all(|envelope| decrypt(&mut keyring, envelope) == Err(Rejection::Replayed)));
}

#[test]
fn no_flipped_bit_or_cut_end_passes_or_spoils_the_genuine_one() {
    let mut keyring = Keyring::default();
    let genuine = encrypt(&mut exchange(&Fixture::default(), &mut keyring));
    for bit in 0..8 * genuine.len() {
        let mut altered = genuine.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(
            decrypt(&mut keyring, &altered).is_err() && decrypt(&mut keyring, &genuine[..bit / 8]).is_err()
        );
    }
    assert_eq!(decrypt(&mut keyring, &genuine), Ok(()));
}

#[test]
fn a_key_serves_one_direction_of_one_session_and_is_given_once() {
    let fixture = Fixture::default();
    let [mut session, _] = pair(&fixture.credentials("r0s0"), &fixture.credentials("r1s0")).unwrap();
    let mut keys = session.take_frame_keys().unwrap();
    assert!(session.take_frame_keys().is_none());

    let mut keyring = Keyring::default();
    keyring.add(SENDER, keys.decryptor);
    let (reflected, of_another_session) =
        (encrypt(&mut keys.encryptor), encrypt(&mut fixture.frame_keys()[1].encryptor));
    for envelope in [reflected, of_another_session] {
        assert_eq!(decrypt(&mut keyring, &envelope), Err(Rejection::UnknownKey));
    }
}

#[test]
fn failed_exchanges_never_push_out_the_key_in_use_but_new_keys_in_use_do() {
    let (fixture, mut keyring) = (Fixture::default(), Keyring::default());
    let mut working = exchange(&fixture, &mut keyring);
    for _ in 0..10 {
        assert_eq!(decrypt(&mut keyring, &encrypt(&mut working)), Ok(()));
        exchange(&fixture, &mut keyring);
    }
    let stragglers = [(); 3].map(|()| {
        let envelope = encrypt(&mut exchange(&fixture, &mut keyring));
        assert_eq!(decrypt(&mut keyring, &envelope), Ok(()));
        decrypt(&mut keyring, &encrypt(&mut working))
    });
    assert_eq!(stragglers, [Ok(()), Ok(()), Err(Rejection::UnknownKey)]);
}

#[test]
fn a_revoked_node_is_neither_heard_nor_spoken_to() {
    let (fixture, mut keyring) = (Fixture::default(), Keyring::default());
    let node = fixture.credentials("r1s0");
    let ends = pair(&fixture.credentials("r0s0"), &node).unwrap();
    let [mut revoked, mut own] = ends.map(|mut end| end.take_frame_keys().unwrap());
    keyring.add(SENDER, own.decryptor);
    fixture.authority().revoke(|issued| issued.certificate.identity.name() == "r0s0").unwrap();
    node.refresh().unwrap();
    assert_eq!(decrypt(&mut keyring, &encrypt(&mut revoked.encryptor)), Err(Rejection::UnknownKey));
    assert!(!own.encryptor.encrypt(FRAME, &mut Vec::new()));
}
