//! What the ID of a clearing row says beside its time, so that the ledger's history can tell which row a posting was.

use xxhash_rust::xxh3::xxh3_128;

use crate::RequestId;

const SERIALS: u64 = RowId::SERIALS;

/// The 80 bits after the time are `serial | tag | signature`. Every version must agree on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId {
    /// Counts the file's rows, from a number that its digest gives. So no two rows of a batch have one ID.
    pub serial: u64,
    /// Stands for what tells the row from other purchases, in whichever file it is.
    pub tag: u32,
}

impl RowId {
    /// How many serial numbers there are, and as many signatures.
    pub const SERIALS: u64 = 1 << 24;

    /// That of the row at `index` in the file with this `digest`.
    pub fn new(digest: u128, index: u64, tag: u32) -> Self {
        Self { serial: (digest as u64).wrapping_add(index) % SERIALS, tag }
    }

    /// `None` unless `id` is that of some file's row.
    pub fn of(id: RequestId) -> Option<Self> {
        let high = id.0 / u128::from(SERIALS);
        Some(Self { serial: (high >> 32) as u64 % SERIALS, tag: high as u32 })
            .filter(|it| it.at(id.millis()) == id)
    }

    /// The signature is a hash of all before it, and tells a row from any other request.
    pub fn at(self, millis: u64) -> RequestId {
        let serials = u128::from(SERIALS);
        let signed =
            RequestId::new(millis, (u128::from(self.serial) << 32 | u128::from(self.tag)) * serials).0;
        RequestId(signed + xxh3_128(&signed.to_le_bytes()) % serials)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_same_in_every_version_and_can_be_read_back() {
        let row = RowId::new(u128::MAX, 4, 0x1234_5678);
        let id = row.at(1);
        assert_eq!(id, RequestId(0x1_0000_0312_3456_7821_e055));
        assert_eq!([id, RequestId(id.0 ^ 1)].map(RowId::of), [Some(row), None]);
    }
}
