//! The file of a part that *rests on the log*: a page of the idempotency table without the requests, which the log has already.
//!
//! It has the whole part's name, and reading it yields the whole part. So nobody else can tell the difference.
//!
//! `checksum u64 | magic | length u32 | basis (tagged) | length u32 | residue | zeros to the end of the page`. The checksum covers all
//! the rest of that. The file may be longer.

use serde::{Deserialize, Serialize};
use types::{Reader, Slot, tagged};
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer::{Buffer, PAGE};
use crate::{LogPosition, LogRead, PartId};

const MAGIC: [u8; 8] = *b"CLKWRST1";
const CHECKSUM_BYTES: usize = 8;
/// Files come in so many sizes, so that a new one can nearly always be written over an old one.
const SIZES: u64 = 32;

/// The entries that a part rests on.
#[derive(Serialize, Deserialize)]
struct Basis {
    from: LogPosition,
    to: LogPosition,
    after: Slot,
    through: Slot,
}

/// Returns how long the file should be.
pub(crate) fn encode(id: PartId, read: &LogRead, residue: &[u8], buffer: &mut Buffer) -> u64 {
    let LogRead { ref batches, after, through, .. } = *read;
    let basis = tagged::encode(&Basis { from: batches.start, to: batches.end, after, through });
    let [basis_length, length] = [basis.len(), residue.len()].map(|it| (it as u32).to_le_bytes());
    buffer.fill_from(&[&[0; CHECKSUM_BYTES][..], &MAGIC, &basis_length, &basis, &length, residue].concat());
    let (checksum, rest) = buffer.split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
    (buffer.len() as u64).next_multiple_of((id.bytes().next_power_of_two() / SIZES).max(PAGE as u64))
}

/// The entries and the residue, if this is such a file and is intact.
pub(crate) fn decode(file: &[u8]) -> Option<(LogRead, &[u8])> {
    let mut reader = Reader::new(file);
    let checksum = reader.u64().ok().filter(|_| reader.array() == Ok(MAGIC))?;
    let (basis, residue) = (reader.sized().ok()?, reader.sized().ok()?);
    let written = file.get(CHECKSUM_BYTES..(file.len() - reader.rest().len()).next_multiple_of(PAGE))?;
    let basis = Some(basis).filter(|_| xxh3_64(written) == checksum)?;
    let Basis { from, to, after, through } = tagged::decode(basis).ok()?;
    Some((LogRead { batches: from..to, after, through, max_bytes: usize::MAX }, residue))
}
