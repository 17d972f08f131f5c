//! A checkpoint: the ledger's image, and the files that contain its parts.

use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::ledger::Image;

/// Names a file by its contents.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct PartId {
    hash: [u8; 16],
    pub bytes: u64,
}

impl PartId {
    /// Whether these are its contents. The hash is the first half of a SHA-256, or up to backups of format 4 an XXH3-128.
    pub fn names(self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.bytes
            && (digest(&SHA256, bytes).as_ref().starts_with(&self.hash)
                || xxh3_128(bytes).to_be_bytes() == self.hash)
    }
}

impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}-{}", u128::from_be_bytes(self.hash), self.bytes)
    }
}

/// A shard's exact state at one committed slot.
#[derive(Clone, Debug, Deserialize)]
pub struct Checkpoint {
    pub image: Image,
    /// `parts[i]` contains `image.parts[i]`.
    pub parts: Vec<PartId>,
}

impl Checkpoint {
    pub fn is_consistent(&self) -> bool {
        self.parts.len() == self.image.parts.len() && self.image.parts.is_sorted()
    }
}
