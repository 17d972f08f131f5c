//! Keeps two clearing files that are posted at once from both having a row.
//!
//! Each run compares its rows with history up to some slot, and its rows say which. The shard refuses one if another file has
//! posted anything since, and that run must then compare again. So nothing is locked, and a run that is killed or paused
//! stands in nobody's way.

use crate::types::{CheckedRow, Digest, Malformed, Outcome, Reader, Slot};

use crate::ledger::Part;

/// Which file has posted a shard's latest row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fence {
    file: u64,
    /// The slot of that row.
    own: Slot,
    /// That of the latest row of any other file.
    others: Slot,
    /// Up to this ledger time the shard had rules under which a row left no note, and a hold no reference. It is 0 if it never had.
    pub unnoted_until_millis: u64,
}

impl Fence {
    fn latest_not_of(self, file: u64) -> Slot {
        if file == self.file { self.others } else { self.own }
    }

    pub fn check(self, row: CheckedRow) -> Result<(), Outcome> {
        if self.latest_not_of(row.file) < row.files_before { Ok(()) } else { Err(Outcome::HISTORY_NEEDED) }
    }

    /// Notes that `row` has been posted in `slot`.
    pub fn note(&mut self, row: CheckedRow, slot: Slot) {
        *self = Self { file: row.file, own: slot, others: self.latest_not_of(row.file), ..*self };
    }

    /// A shard that has had no row has no such part.
    pub fn part(self) -> Option<Part> {
        let upgrade = Some(self.unnoted_until_millis).filter(|&millis| millis > 0);
        let bytes = || {
            [self.file, self.own.0, self.others.0]
                .into_iter()
                .chain(upgrade)
                .flat_map(u64::to_le_bytes)
                .collect()
        };
        (self != Self::default()).then(|| Part { bytes: bytes() })
    }

    pub fn load(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let (file, own, others) = (reader.u64()?, Slot(reader.u64()?), Slot(reader.u64()?));
        let fence = Self {
            file,
            own,
            others,
            unnoted_until_millis: if reader.is_empty() { 0 } else { reader.u64()? },
        };
        if reader.is_empty() { Ok(fence) } else { Err(Malformed("the checkpoint's fence is too long")) }
    }

    /// The digest of a whole state, from that of the `rest`.
    pub fn digest_with(self, rest: Digest) -> Digest {
        self.part().map_or(rest, |part| rest.then(&part.bytes))
    }
}
