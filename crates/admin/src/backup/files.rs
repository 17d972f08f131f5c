//! One shard's files in a [`Place`]. Each is named for its contents, so it checks itself.
//!
//! A bucket takes tens of milliseconds to answer, so several files are on their way at once.

use std::collections::{BTreeSet, VecDeque};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use storage::PartId;
use types::{Entry, Malformed, ShardId};

use crate::backup::{BackupError, Place};

const IN_FLIGHT: usize = 8;

// Whoever can write to the place can forge these files. No backup comes near these bounds.
/// A part or an entry comes from a node in one message of at most 64 MiB, and a segment has 2 MiB besides.
const MOST_FILE_BYTES: u64 = 80 << 20;
/// A segment ends when its entries take 2 MiB of memory, which is over 16 bytes for each.
const MOST_ENTRIES: usize = 1 << 17;

type Transfer<T> = JoinHandle<Result<T, BackupError>>;

fn file_name(shard: ShardId, id: PartId) -> String {
    format!("s{}-{id}", shard.0)
}

fn wait<T>(transfer: Transfer<T>) -> Result<T, BackupError> {
    transfer.join().expect("moving a file does not panic")
}

/// The checked contents of these files, in order.
pub(crate) fn read_all(
    place: &Place,
    shard: ShardId,
    ids: &[PartId],
) -> impl Iterator<Item = Result<Bytes, BackupError>> {
    let files = ids.iter().map(|&id| (file_name(shard, id), id.bytes())).collect();
    read_unchecked(place, files).zip(ids).map(move |(bytes, &id)| {
        Some(bytes?).filter(|bytes| PartId::of(bytes) == id).ok_or_else(|| altered(&file_name(shard, id)))
    })
}

/// The contents of the files with these names and lengths, in order.
pub(crate) fn read_unchecked(
    place: &Place,
    files: Vec<(String, u64)>,
) -> impl Iterator<Item = Result<Bytes, BackupError>> {
    let mut started = files.into_iter().map(move |(name, bytes)| {
        let place = place.clone();
        thread::spawn(move || read(&place, &name, bytes))
    });
    let mut in_flight = VecDeque::new();
    std::iter::from_fn(move || {
        in_flight.extend(started.by_ref().take(IN_FLIGHT - in_flight.len()));
        in_flight.pop_front().map(wait)
    })
}

fn read(place: &Place, name: &str, bytes: u64) -> Result<Bytes, BackupError> {
    if bytes > MOST_FILE_BYTES {
        return Err(BackupError::Damaged(format!("{name} is larger than any file of a backup")));
    }
    let file =
        place.read_within(name, bytes)?.ok_or_else(|| BackupError::Damaged(format!("{name} is missing")))?;
    file.map_err(|_| altered(name))
}

fn altered(name: &str) -> BackupError {
    BackupError::Damaged(format!("{name} has been altered"))
}

/// The entries in one file of a shard's log.
pub fn decode_segment(file: &[u8]) -> Result<Vec<Entry>, Malformed> {
    let has_few = postcard::from_bytes(file).is_ok_and(|count: usize| count <= MOST_ENTRIES);
    let entries = has_few.then(|| postcard::from_bytes(file).ok()).flatten();
    entries.ok_or(Malformed("a file of the log holds no entries"))
}

/// Writes a shard's files, each once.
pub(crate) struct Writer {
    place: Place,
    shard: ShardId,
    written: BTreeSet<PartId>,
    in_flight: VecDeque<Transfer<()>>,
}

impl Writer {
    pub fn new(place: Place, shard: ShardId) -> Self {
        Self { place, shard, written: BTreeSet::new(), in_flight: VecDeque::new() }
    }

    pub fn has(&self, id: PartId) -> bool {
        self.written.contains(&id)
    }

    /// Starts to write the file with these contents, and returns its ID. An error is an earlier file's.
    pub fn write(&mut self, bytes: Bytes) -> Result<PartId, BackupError> {
        let id = PartId::of(&bytes);
        if self.in_flight.len() == IN_FLIGHT {
            self.in_flight.pop_front().map_or(Ok(()), wait)?;
        }
        if self.written.insert(id) {
            let (place, name) = (self.place.clone(), file_name(self.shard, id));
            self.in_flight.push_back(thread::spawn(move || Ok(place.write(&name, &bytes)?)));
        }
        Ok(id)
    }

    /// The same for a file of the log.
    pub fn write_segment(&mut self, entries: &[Entry]) -> Result<PartId, BackupError> {
        self.write(postcard::to_stdvec(entries).expect("entries can be encoded").into())
    }

    /// Waits for every write, and removes the files that are no longer `needed`.
    pub fn finish(self, needed: &BTreeSet<PartId>) -> Result<(), BackupError> {
        self.in_flight.into_iter().try_for_each(wait)?;
        for &id in self.written.difference(needed) {
            // A bucket may rightly forbid the backup's keys to delete anything.
            if let Err(error) = self.place.remove(&file_name(self.shard, id)) {
                tracing::warn!("some files that the backup does not need are left: {error}");
                break;
            }
        }
        Ok(())
    }
}
