//! A checkpoint: the ledger's image, and the files that hold its parts.

use std::fmt;

use ledger::Image;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// Names a part by its contents, so that a part checks itself and equal parts share one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    hash: [u8; 16],
    bytes: u64,
}

impl PartId {
    /// The ID of a part with these contents.
    pub fn of(bytes: &[u8]) -> Self {
        Self { hash: xxh3_128(bytes).to_be_bytes(), bytes: bytes.len() as u64 }
    }

    /// The length of the part.
    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// The part that a file of this name holds.
    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let (hash, bytes) = name.split_once('-')?;
        Some(Self { hash: u128::from_str_radix(hash, 16).ok()?.to_be_bytes(), bytes: bytes.parse().ok()? })
    }
}

impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}-{}", u128::from_be_bytes(self.hash), self.bytes)
    }
}

impl fmt::Debug for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A shard's exact state at one committed slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Everything small, and the keys of the parts.
    pub image: Image,
    /// `parts[i]` holds `image.parts[i]`.
    pub parts: Vec<PartId>,
}

impl Checkpoint {
    /// The checkpoint of a new ledger.
    pub fn empty() -> Self {
        Self { image: Image::empty(), parts: Vec::new() }
    }

    /// Whether it has a file for each of the image's parts. One that was read or received may not.
    pub fn is_consistent(&self) -> bool {
        self.parts.len() == self.image.parts.len()
    }

    /// The length of all its parts.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| sum.saturating_add(part.bytes))
    }
}
