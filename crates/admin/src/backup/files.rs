//! One shard's files in a [`Place`]. Each is named for its contents, so it checks itself.
//!
//! A bucket takes tens of milliseconds to answer, so several files are on their way at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use storage::PartId;
use types::{Entry, ShardId};
use volumes::entries::encode_segment;

use crate::backup::{BackupError, Place};

pub(crate) const IN_FLIGHT: usize = 8;
const READS: usize = 3;

// Whoever can write to the place can forge these files. No backup comes near these bounds.
/// A part or an entry comes from a node in one message of at most 64 MiB, and a segment has 4 MiB besides.
const MOST_FILE_BYTES: u64 = 80 << 20;

type Transfer<T> = JoinHandle<Result<T, BackupError>>;

pub(crate) fn part_name(shard: ShardId, id: PartId) -> String {
    format!("s{}-{id}", shard.0)
}

fn wait<T>(transfer: Transfer<T>) -> Result<T, BackupError> {
    transfer.join().expect("moving a file does not panic")
}

/// Where one shard's files are read from.
pub(crate) struct Shelf {
    place: Place,
    shard: ShardId,
    /// Those that are not in the place under their own names.
    pub elsewhere: BTreeMap<PartId, Whereabouts>,
}

#[derive(Clone)]
pub(crate) enum Whereabouts {
    File(String),
    Memory(Bytes),
}

impl Shelf {
    pub fn new(place: Place, shard: ShardId) -> Self {
        Self { place, shard, elsewhere: BTreeMap::new() }
    }

    /// The checked contents of these files, in order.
    pub fn read_all(&self, ids: &[PartId]) -> impl Iterator<Item = Result<Bytes, BackupError>> {
        let whereabouts =
            |id| self.elsewhere.get(&id).cloned().unwrap_or(Whereabouts::File(part_name(self.shard, id)));
        let files = ids.iter().map(|&id| (whereabouts(id), id)).collect();
        read_each(&self.place, files, |place, (whereabouts, id)| match whereabouts {
            Whereabouts::File(name) => read_part(place, (name, id)),
            Whereabouts::Memory(bytes) => Ok(bytes),
        })
    }
}

/// The checked contents of the files with these names, in order.
pub(crate) fn read_checked(
    place: &Place,
    files: Vec<(String, PartId)>,
) -> impl Iterator<Item = Result<Bytes, BackupError>> {
    read_each(place, files, read_part)
}

/// The contents of the files with these names and lengths, in order.
pub(crate) fn read_unchecked(
    place: &Place,
    files: Vec<(String, u64)>,
) -> impl Iterator<Item = Result<Bytes, BackupError>> {
    read_each(place, files, |place, (name, bytes)| read(place, &name, bytes, |_| true))
}

fn read_each<T: Send + 'static>(
    place: &Place,
    files: Vec<T>,
    read: fn(&Place, T) -> Result<Bytes, BackupError>,
) -> impl Iterator<Item = Result<Bytes, BackupError>> {
    let (mut files, mut in_flight) = (files.into_iter(), VecDeque::new());
    std::iter::from_fn(move || {
        if place.is_in_memory() {
            return files.next().map(|file| read(place, file));
        }
        in_flight.extend(files.by_ref().take(IN_FLIGHT - in_flight.len()).map(|file| {
            let place = place.clone();
            thread::spawn(move || read(&place, file))
        }));
        in_flight.pop_front().map(wait)
    })
}

fn read_part(place: &Place, (name, id): (String, PartId)) -> Result<Bytes, BackupError> {
    read(place, &name, id.bytes(), |file| PartId::of(file) == id)
}

fn read(
    place: &Place,
    name: &str,
    bytes: u64,
    is_sound: impl Fn(&Bytes) -> bool,
) -> Result<Bytes, BackupError> {
    if bytes > MOST_FILE_BYTES {
        return Err(BackupError::BadFile(name.into(), "is larger than any file of a backup"));
    }
    read_sound(place, name, bytes, is_sound)?.ok_or_else(|| BackupError::missing(name))
}

/// A file of at `most` so many bytes. One reply may be wrong, so it counts as missing or altered only after several.
pub(crate) fn read_sound(
    place: &Place,
    name: &str,
    most: u64,
    is_sound: impl Fn(&Bytes) -> bool,
) -> Result<Option<Bytes>, BackupError> {
    let mut exists = false;
    for _ in 0..READS {
        match place.read_within(name, most)? {
            Some(Ok(file)) if is_sound(&file) => return Ok(Some(file)),
            found => exists |= found.is_some(),
        }
    }
    if exists { Err(BackupError::altered(name)) } else { Ok(None) }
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
            let (place, name) = (self.place.clone(), part_name(self.shard, id));
            self.in_flight.push_back(thread::spawn(move || Ok(place.write(&name, &bytes)?)));
        }
        Ok(id)
    }

    /// The same for a file of the log.
    pub fn write_segment(&mut self, entries: &[Entry]) -> Result<PartId, BackupError> {
        self.write(encode_segment(entries))
    }

    /// Waits for every write, and removes the files that are no longer `needed`.
    pub fn finish(mut self, needed: &BTreeSet<PartId>) -> Result<(), BackupError> {
        self.in_flight.drain(..).try_for_each(wait)?;
        for &id in self.written.difference(needed) {
            // A bucket may rightly forbid the backup's keys to delete anything.
            if let Err(error) = self.place.remove(&part_name(self.shard, id)) {
                tracing::warn!("some files that the backup does not need are left: {error}");
                break;
            }
        }
        Ok(())
    }
}
