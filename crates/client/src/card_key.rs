//! The secret that keeps card numbers out of the ledger.
//!
//! A plain hash would not do. Once its issuer's prefix is known, a card number has about nine free digits, and trying
//! them all takes minutes.

use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::{fmt, fs};

use aws_lc_rs::hmac;
use types::CardId;

const KEY_BYTES: usize = 32;

/// Turns a card's number into the [`CardId`] by which the ledger knows it. Its file has 64 hexadecimal digits.
#[derive(Clone)]
pub struct CardKey(hmac::Key);

impl CardKey {
    /// Writes a new key to a file that only its owner can read. It never replaces a file, since every card would be lost.
    pub fn create(path: &Path) -> io::Result<()> {
        let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(rand::random::<[u8; KEY_BYTES]>()))?;
        file.sync_all()?;
        durable::sync_name(path)
    }

    /// Reads a key's file.
    pub fn load(path: &Path) -> io::Result<Self> {
        let mut bytes = [0; KEY_BYTES];
        hex::decode_to_slice(fs::read(path)?.trim_ascii(), &mut bytes).map_err(|_| {
            io::Error::other("a card key is 64 hexadecimal digits, from `clockwork card new-key`")
        })?;
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, &bytes)))
    }

    /// The first half of the HMAC-SHA-256 of the number's decimal digits, as a big-endian integer.
    pub fn card_id(&self, number: u64) -> CardId {
        let tag = hmac::sign(&self.0, number.to_string().as_bytes());
        CardId(u128::from_be_bytes(*tag.as_ref().first_chunk().expect("the tag has 32 bytes")))
    }
}

impl fmt::Debug for CardKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("CardKey")
    }
}
