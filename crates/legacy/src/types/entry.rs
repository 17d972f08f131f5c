//! One slot of one shard's log.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::types::{Epoch, Reader, ReplicaId, Slot, UnixTime};

/// A fingerprint by which replicas compare what they have. It guards against faults, not against forgery.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// The digest of everything so far, followed by `bytes`.
    pub(crate) fn then(self, bytes: &[u8]) -> Self {
        Self(xxh3_64_with_seed(bytes, self.0))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The end of a log: its last entry's slot, and the running digest there. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Point {
    /// The slot of the last entry.
    pub slot: Slot,
    /// Covers every entry up to and including that slot.
    pub digest: Digest,
}

/// Every sequencer's commands for one shard in one slot.
///
/// A slot with no commands has no entry, unless a reader waits for one (Rule 15). That entry's frames are empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The epoch in which the slot was closed.
    pub epoch: Epoch,
    /// The slot, and the log's running digest with this entry in it.
    pub point: Point,
    /// The slot's ledger time.
    pub time: UnixTime,
    /// For each sequencer that had commands, lowest first: `sequencer u8 | length u32 | commands`.
    pub body: Bytes,
}

impl Entry {
    /// Whether this entry is intact and is the very next one of the log that ends at `previous`.
    pub(crate) fn follows(&self, previous: Point) -> bool {
        self.point.slot > previous.slot && self.point.digest == self.digest_after(previous.digest)
    }

    fn digest_after(&self, previous: Digest) -> Digest {
        let head = [self.epoch.0, self.point.slot.0, self.time.0].map(u64::to_le_bytes);
        previous.then(head.as_flattened()).then(&self.body)
    }

    /// Each sequencer's encoded commands, in order.
    pub(crate) fn frames(&self) -> impl Iterator<Item = (ReplicaId, &[u8])> {
        let mut reader = Reader::new(&self.body);
        std::iter::from_fn(move || Some((ReplicaId(reader.u8().ok()?), reader.sized().ok()?)))
    }
}
