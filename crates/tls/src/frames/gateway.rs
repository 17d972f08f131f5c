//! The same envelope, for the datagrams between a gateway and a node.
//!
//! A router has thousands of these keys, so they are small, and it chooses their number itself: that tells it
//! where the connection is without a search. They last as long as their session.

use rustls::{Connection, Side};

use super::{Header, Key, MAX_ENCRYPTED_BYTES, Rejection};
use crate::peer::Dismissal;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-clockwork-shortcut-1";

/// One end's keys for both directions of a gateway's datagrams.
pub struct GatewayKeys {
    own: Key,
    theirs: Key,
    dismissal: Dismissal,
    counter: u64,
    encrypted_bytes: u64,
    newest: u64,
    /// Bit `i` says that the counter `newest - i` has been seen.
    seen: u64,
}

/// An authentic datagram that has not come before.
#[derive(Debug)]
pub struct Decrypted<'a> {
    /// What was encrypted.
    pub note: &'a [u8],
    /// Whether it was encrypted after all others that have come.
    pub is_newest: bool,
}

impl GatewayKeys {
    pub(crate) fn export(tls: &Connection, side: Side, number: u64, dismissal: Dismissal) -> Self {
        let [own, theirs] = Key::export_pair(tls, side, EXPORTER_LABEL).map(|key| Key { number, ..key });
        Self { own, theirs, dismissal, counter: 0, encrypted_bytes: 0, newest: 0, seen: 0 }
    }

    /// The number of the keys that an envelope claims to be encrypted with.
    #[inline]
    pub fn number_in(envelope: &[u8]) -> Option<u64> {
        envelope.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// The number with which its envelopes begin.
    pub fn number(&self) -> u64 {
        self.own.number
    }

    /// Starts to fetch the key that [`encrypt`](Self::encrypt) uses.
    #[inline]
    pub fn prefetch_to_encrypt(&self) {
        self.own.cipher.prefetch();
    }

    /// Starts to fetch the key that [`decrypt`](Self::decrypt) uses.
    #[inline]
    pub fn prefetch_to_decrypt(&self) {
        self.theirs.cipher.prefetch();
    }

    /// Appends the `pieces` to `out`, in one envelope. False if the key is used up or the peer is dismissed.
    #[must_use]
    #[inline]
    pub fn encrypt(&mut self, pieces: &[&[u8]], out: &mut Vec<u8>) -> bool {
        if self.encrypted_bytes >= MAX_ENCRYPTED_BYTES || self.dismissal.has_come() {
            return false;
        }
        self.counter += 1;
        self.encrypted_bytes += self.own.encrypt(self.counter, pieces, out);
        true
    }

    /// Decrypts a datagram where it lies. One that 64 others have overtaken counts as replayed.
    #[inline]
    pub fn decrypt<'a>(&mut self, envelope: &'a mut [u8]) -> Result<Decrypted<'a>, Rejection> {
        let (header, body) = Header::split(envelope)
            .filter(|(header, _)| header.key == self.theirs.number && !self.dismissal.has_come())
            .ok_or(Rejection::UnknownKey)?;
        let note = self.theirs.decrypt(header, body)?;
        let shift = |by: u64| u32::try_from(by).unwrap_or(u32::MAX);
        let is_newest = header.counter > self.newest;
        if is_newest {
            self.seen = self.seen.unbounded_shl(shift(header.counter - self.newest));
            self.newest = header.counter;
        }
        let unseen = 1u64.unbounded_shl(shift(self.newest - header.counter)) & !self.seen;
        self.seen |= unseen;
        if unseen == 0 { Err(Rejection::Replayed) } else { Ok(Decrypted { note, is_newest }) }
    }
}

impl std::fmt::Debug for GatewayKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("GatewayKeys").field("number", &self.number()).finish_non_exhaustive()
    }
}
