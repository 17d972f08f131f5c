//! The envelope of a datagram: `key number u64 | counter u64 | ciphertext | tag`.
//!
//! This is the construction of ESP and DTLS: AES-256-GCM, with the counter as the nonce, the two numbers as
//! associated data, and a sliding window against replay. The one thing that GCM cannot forgive is a nonce used
//! twice. So a key comes from the exporter of one TLS session, serves one direction, is never stored, and lives
//! in one [`Encryptor`] or [`GatewayKeys`], which cannot be cloned.

mod aes_gcm;
mod gateway;
mod keyring;
mod window;

use rustls::{Connection, Side};
use zeroize::Zeroizing;

use self::aes_gcm::{AesGcm, KEY_BYTES, NONCE_BYTES, TAG_BYTES};
pub use self::gateway::{Decrypted, GatewayKeys};
pub use self::keyring::Keyring;
use self::window::Window;
use crate::Peer;

const NUMBER_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = 2 * NUMBER_BYTES;

/// How much longer a datagram is for being encrypted.
pub const ENVELOPE_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// At 2^36 blocks an attacker's advantage is 2^-57, the margin that TLS 1.3 keeps. Keys are replaced long before.
const MAX_ENCRYPTED_BYTES: u64 = 1 << 40;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-clockwork-frames-1";

/// One end's keys for the frames between two nodes.
pub struct FrameKeys {
    /// For what it sends.
    pub encryptor: Encryptor,
    /// For what it receives.
    pub decryptor: Decryptor,
}

impl FrameKeys {
    pub(crate) fn export(tls: &Connection, side: Side, peer: &Peer) -> Self {
        let [own, theirs] = Key::export_pair(tls, side, EXPORTER_LABEL);
        Self {
            encryptor: Encryptor { key: own, peer: peer.clone(), counter: 0, encrypted_bytes: 0 },
            decryptor: Decryptor { key: theirs, peer: peer.clone(), window: Box::default() },
        }
    }
}

struct Key {
    /// Tells the receiver which key to try. It is no secret.
    number: u64,
    cipher: AesGcm,
}

impl Key {
    /// The key with which `side` sends, and the key with which it receives.
    fn export_pair(tls: &Connection, side: Side, label: &[u8]) -> [Self; 2] {
        let senders = if side == Side::Client { [b"client", b"server"] } else { [b"server", b"client"] };
        senders.map(|sender| {
            let mut material = Zeroizing::new([0; NUMBER_BYTES + KEY_BYTES]);
            tls.export_keying_material(&mut *material, label, Some(sender)).expect("the handshake is over");
            let (number, key) = material.split_first_chunk().expect("the number comes first");
            let cipher = AesGcm::new(key.try_into().expect("the key is the rest"));
            Self { number: u64::from_le_bytes(*number), cipher }
        })
    }

    /// Appends an envelope to `out`, and returns its length. No `counter` may be given twice.
    #[inline]
    fn encrypt(&self, counter: u64, pieces: &[&[u8]], out: &mut Vec<u8>) -> u64 {
        let (header, start) = (Header { key: self.number, counter }, out.len());
        out.extend_from_slice(&header.bytes());
        pieces.iter().for_each(|piece| out.extend_from_slice(piece));
        out.extend_from_slice(&[0; TAG_BYTES]);
        self.cipher.seal(header.nonce(), &header.bytes(), &mut out[start + HEADER_BYTES..]);
        (out.len() - start) as u64
    }

    #[inline]
    fn decrypt<'a>(&self, header: Header, body: &'a mut [u8]) -> Result<&'a [u8], Rejection> {
        self.cipher.open(header.nonce(), &header.bytes(), body).ok_or(Rejection::Forged)
    }
}

#[derive(Clone, Copy)]
struct Header {
    key: u64,
    counter: u64,
}

impl Header {
    fn split(envelope: &mut [u8]) -> Option<(Self, &mut [u8])> {
        let (key, rest) = envelope.split_first_chunk_mut()?;
        let (counter, body) = rest.split_first_chunk_mut()?;
        Some((Self { key: u64::from_le_bytes(*key), counter: u64::from_le_bytes(*counter) }, body))
    }

    fn bytes(self) -> [u8; HEADER_BYTES] {
        (u128::from(self.counter) << u64::BITS | u128::from(self.key)).to_le_bytes()
    }

    fn nonce(self) -> [u8; NONCE_BYTES] {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..NUMBER_BYTES].copy_from_slice(&self.counter.to_le_bytes());
        nonce
    }
}

/// Encrypts one node's datagrams to one other.
pub struct Encryptor {
    key: Key,
    peer: Peer,
    counter: u64,
    encrypted_bytes: u64,
}

impl Encryptor {
    /// Appends `datagram` to `out`, in its envelope. False if the key is used up or the receiver is dismissed.
    #[must_use]
    pub fn encrypt(&mut self, datagram: &[u8], out: &mut Vec<u8>) -> bool {
        if self.encrypted_bytes >= MAX_ENCRYPTED_BYTES || self.peer.is_dismissed() {
            return false;
        }
        self.counter += 1;
        self.encrypted_bytes += self.key.encrypt(self.counter, &[datagram], out);
        true
    }

    /// How much it has been used.
    pub fn encrypted_bytes(&self) -> u64 {
        self.encrypted_bytes
    }
}

/// Decrypts what one [`Encryptor`] has encrypted, once. It works from within a [`Keyring`].
pub struct Decryptor {
    key: Key,
    peer: Peer,
    window: Box<Window>,
}

impl Decryptor {
    /// Only a datagram that is authentic moves the window, or a forgery could shut out the real ones.
    fn decrypt<'a>(&mut self, header: Header, body: &'a mut [u8]) -> Result<&'a [u8], Rejection> {
        if self.peer.is_dismissed() {
            return Err(Rejection::UnknownKey);
        }
        let datagram = self.key.decrypt(header, body)?;
        if self.window.admit(header.counter) { Ok(datagram) } else { Err(Rejection::Replayed) }
    }
}

/// Why a datagram is dropped unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It names no key that is in force: it is an outsider's, or meant for this node's former self.
    UnknownKey,
    /// It names a key, but was not encrypted with it, or has been altered.
    Forged,
    /// It has been delivered before, or is too old to tell.
    Replayed,
}
