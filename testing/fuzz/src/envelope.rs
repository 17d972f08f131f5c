//! What arrives at a node's UDP port, before the protocol sees it.

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use tls::fixture::{Fixture, pair};
use tls::{Credentials, Encryptor, Keyring};
use types::NodeId;

use crate::edit::{Edit, edited};

const SENDER: NodeId = NodeId(0);
/// Each takes a handshake.
const MOST_KEYS: usize = 6;

static NODES: LazyLock<[Credentials; 2]> = LazyLock::new(|| {
    let fixture = Fixture::default();
    ["r0s0", "r1s0"].map(|name| fixture.credentials(name))
});

#[derive(Arbitrary, Debug)]
pub enum Step {
    NewKey,
    /// Encrypts a datagram, after this many others that are lost.
    Seal(Vec<u8>, u16),
    /// Delivers one of the encrypted datagrams, edited.
    Deliver(u8, Vec<Edit>),
}

struct Encrypted {
    datagram: Vec<u8>,
    envelope: Vec<u8>,
    has_opened: bool,
}

pub fn open(steps: Vec<Step>) {
    let mut keyring = Keyring::default();
    let (mut encryptor, mut keys) = (exchange(&mut keyring), 1);
    let mut encrypted = Vec::<Encrypted>::new();
    for step in steps {
        match step {
            Step::NewKey if keys < MOST_KEYS => (encryptor, keys) = (exchange(&mut keyring), keys + 1),
            Step::Seal(datagram, lost) => {
                let mut envelope = Vec::new();
                for _ in 0..=lost % 10_000 {
                    envelope.clear();
                    assert!(encryptor.encrypt(&datagram, &mut envelope));
                }
                encrypted.push(Encrypted { datagram, envelope, has_opened: false });
            }
            Step::Deliver(choice, edits) if !encrypted.is_empty() => {
                let arrived = edited(&encrypted[usize::from(choice) % encrypted.len()].envelope, &edits);
                if let Ok(opened) = keyring.decrypt(&mut arrived.clone()) {
                    let genuine =
                        encrypted.iter_mut().find(|it| it.envelope == arrived).expect("no forgery opens");
                    assert_eq!(opened, (SENDER, &genuine.datagram[..]));
                    assert!(!std::mem::replace(&mut genuine.has_opened, true), "no replay opens");
                }
            }
            Step::NewKey | Step::Deliver(..) => {}
        }
    }
    let mut last = Vec::new();
    assert!(encryptor.encrypt(b"last", &mut last));
    assert!(keyring.decrypt(&mut last).is_ok(), "nothing that came before shuts out the sender");
}

fn exchange(keyring: &mut Keyring) -> Encryptor {
    let [sender, receiver] =
        pair(&NODES[0], &NODES[1]).unwrap().map(|mut end| end.take_frame_keys().unwrap());
    keyring.add(SENDER, receiver.decryptor);
    sender.encryptor
}
