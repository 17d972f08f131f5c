//! What travels, at about the sizes that the product has, and its cipher.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

#[derive(Clone, Copy, Debug, Default, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C, packed)]
pub struct Command {
    pub id: u128,
    pub account: u64,
    pub amount: u64,
    pub due_ns: u64,
}

#[derive(Clone, Copy, Debug, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C, packed)]
pub struct Answer {
    pub due_ns: u64,
    pub position: [u64; 2],
    pub balance: i64,
}

/// What a worker says to its twin. Commands follow it, unless it confirms the slot.
#[derive(Clone, Copy, Debug, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C, packed)]
pub struct Head {
    pub slot: u64,
    /// How many commands the whole frame has, or [`Self::CONFIRMATION`].
    pub commands: u32,
    pub digest: u64,
}

impl Head {
    pub const CONFIRMATION: u32 = u32::MAX;
}

/// One worker's commands of one slot.
#[derive(Debug)]
pub struct Frame {
    pub slot: u64,
    /// The worker's number among those of both replicas.
    pub source: usize,
    /// Sorted by the ledger that has their accounts.
    pub commands: Vec<Command>,
}

/// One end of a link. A datagram is `link u32 | counter u64 | ciphertext | tag`.
#[derive(Debug)]
pub struct Cipher {
    link: u32,
    counter: u64,
    keys: [LessSafeKey; 2],
}

impl Cipher {
    /// The keys are no secret: only their cost matters.
    pub fn new(link: u32) -> Self {
        let key =
            |_| LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[7; 32]).expect("it has the right length"));
        Self { link, counter: 0, keys: std::array::from_fn(key) }
    }

    pub fn link_of(datagram: &[u8]) -> usize {
        datagram.first_chunk().map_or(usize::MAX, |&link| u32::from_le_bytes(link) as usize)
    }

    /// Appends a datagram with what `write` appends.
    pub fn seal(&mut self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        self.counter += 1;
        let start = out.len();
        out.extend(self.link.to_le_bytes());
        out.extend(self.counter.to_le_bytes());
        write(out);
        let (&mut nonce, plain) = out[start..].split_first_chunk_mut().expect("it has just been written");
        let tag =
            self.keys[0].seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), plain);
        tag.map(|tag| out.extend(tag.as_ref())).is_ok()
    }

    pub fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (&mut nonce, sealed) = datagram.split_first_chunk_mut()?;
        Some(self.keys[1].open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), sealed).ok()?)
    }
}
