//! Entries as a backup sees them, and the files that have them.

use bytes::Bytes;
use types::{Entry, Malformed, RulesVersion, UnixTime};

/// A segment ends when its entries take at most 4 MiB of memory, which is over 32 bytes for each.
const MOST_ENTRIES: usize = 1 << 17;

/// What the cluster's wall clocks said as `entry` was made.
pub fn wall_time(entry: &Entry) -> UnixTime {
    entry.clocks().map_or(entry.slot_time, |it| it.wall)
}

/// How much an entry counts toward the size of a segment.
pub fn memory_of(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.body.len()
}

/// Whether a later entry will record its results (Rule 4).
pub fn has_record_to_come(entry: &Entry) -> bool {
    entry.rules >= RulesVersion::CHECKED && entry.frames().any(|(_, it)| !it.is_empty())
}

/// The file that has these `entries`.
pub fn encode_segment(entries: &[Entry]) -> Bytes {
    postcard::to_stdvec(entries).expect("entries can be encoded").into()
}

/// The entries in one file of a shard's log.
pub fn decode_segment(file: &[u8]) -> Result<Vec<Entry>, Malformed> {
    let has_few = postcard::from_bytes(file).is_ok_and(|count: usize| count <= MOST_ENTRIES);
    let entries = has_few.then(|| postcard::from_bytes(file).ok()).flatten();
    entries.ok_or(Malformed("a file of the log holds no entries"))
}
