//! A checkpoint: the ledger's image, and the files that contain its parts.

use std::collections::BTreeMap;
use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use ledger::{Image, Ledger, Part, PartKey, SnapshotStep};
use serde::{Deserialize, Serialize};
use types::{Epoch, Point};

/// Names a part by its contents, so that a part checks itself and equal parts share one file.
///
/// An issuer chooses the bytes of profiles, so the hash is cryptographic. Two parts with one name would lose one of them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    hash: [u8; 16],
    bytes: u64,
}

impl PartId {
    /// The ID of a part with these contents.
    pub fn of(bytes: &[u8]) -> Self {
        let hash = *digest(&SHA256, bytes).as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        Self { hash, bytes: bytes.len() as u64 }
    }

    /// The length of the part.
    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// The part that a file of this name contains.
    pub fn from_name(name: &str) -> Option<Self> {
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
    /// `parts[i]` contains `image.parts[i]`.
    pub parts: Vec<PartId>,
}

impl Checkpoint {
    /// The checkpoint of a new ledger.
    pub fn empty() -> Self {
        Self { image: Image::empty(), parts: Vec::new() }
    }

    /// The first checkpoint of a `ledger` that nothing else uses meanwhile. `store` gets each part.
    pub fn first_of<E>(
        ledger: &mut Ledger,
        part_bytes: usize,
        mut store: impl FnMut(PartId, Part) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut written = BTreeMap::new();
        ledger.begin_snapshot(part_bytes);
        loop {
            match ledger.poll_snapshot() {
                SnapshotStep::Damaged(damage) => panic!("this machine's memory is faulty: {damage}"),
                SnapshotStep::Working => {}
                SnapshotStep::Part(part) => {
                    let id = PartId::of(&part.bytes);
                    written.insert(part.key, id);
                    store(id, part)?;
                }
                SnapshotStep::Done(image) => return Ok(Self::empty().followed_by(image, &written).0),
            }
        }
    }

    /// What a witness publishes in place of a checkpoint: no state, but the entry after which its stretch begins.
    pub fn of_stretch(base: Point, epoch: Epoch) -> Self {
        let mut checkpoint = Self::empty();
        (checkpoint.image.applied, checkpoint.image.applied_epoch) = (base, epoch);
        checkpoint
    }

    /// Whether the image's parts are in order, and it has a file for each. One that was read or received may not.
    pub fn is_consistent(&self) -> bool {
        self.parts.len() == self.image.parts.len() && self.image.parts.is_sorted()
    }

    /// The next checkpoint, whose parts were either `written` or are this one's, and the files that it does not
    /// take over from this one.
    ///
    /// There are thousands of parts and slots wait meanwhile, so it walks the two lists side by side.
    pub fn followed_by(&self, image: Image, written: &BTreeMap<PartKey, PartId>) -> (Self, Vec<PartId>) {
        let mut earlier = self.image.parts.iter().zip(self.parts.iter().copied());
        let mut replaced = Vec::new();
        let file_of = |key| {
            if let Some(&id) = written.get(key) {
                return id;
            }
            loop {
                match earlier.next().expect("a part that was not written is listed by the previous image") {
                    (next, id) if next == key => return id,
                    (_, id) => replaced.push(id),
                }
            }
        };
        let parts = image.parts.iter().map(file_of).collect();
        replaced.extend(earlier.map(|(_, id)| id));
        (Self { image, parts }, replaced)
    }

    /// The length of all its parts.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| sum.saturating_add(part.bytes))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn parts_that_were_made_to_collide_in_a_checksum_have_different_names() {
        // XXH3 adds up each lane's words, and the products of their halves once they are mixed with a public constant. A
        // half that equals the constant makes its product zero, and two such words can then trade any amount.
        let part = |first: u8, second: u8| {
            let mut bytes = vec![0; 1_024];
            bytes[..5].copy_from_slice(&[0xb8, 0xfe, 0x6c, 0x39, first]);
            bytes[64..69].copy_from_slice(&[0x7c, 0x01, 0x81, 0x2c, second]);
            bytes
        };
        let (one, other) = (part(1, 9), part(9, 1));
        assert_eq!(xxh3_128(&one), xxh3_128(&other));
        assert_ne!(PartId::of(&one), PartId::of(&other));
    }
}
