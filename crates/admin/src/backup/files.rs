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

const IN_FLIGHT: usize = 8;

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
    read_each(place, files, |place, (name, bytes)| read(place, &name, bytes))
}

fn read_each<T: Send + 'static>(
    place: &Place,
    files: Vec<T>,
    read: fn(&Place, T) -> Result<Bytes, BackupError>,
) -> impl Iterator<Item = Result<Bytes, BackupError>> {
    let mut started = files.into_iter().map(move |file| {
        let place = place.clone();
        thread::spawn(move || read(&place, file))
    });
    let mut in_flight = VecDeque::new();
    std::iter::from_fn(move || {
        in_flight.extend(started.by_ref().take(IN_FLIGHT - in_flight.len()));
        in_flight.pop_front().map(wait)
    })
}

fn read_part(place: &Place, (name, id): (String, PartId)) -> Result<Bytes, BackupError> {
    let bytes = read(place, &name, id.bytes())?;
    if PartId::of(&bytes) == id { Ok(bytes) } else { Err(BackupError::altered(&name)) }
}

fn read(place: &Place, name: &str, bytes: u64) -> Result<Bytes, BackupError> {
    if bytes > MOST_FILE_BYTES {
        return Err(BackupError::BadFile(name.into(), "is larger than any file of a backup"));
    }
    let file = place.read_within(name, bytes)?.ok_or_else(|| BackupError::missing(name))?;
    file.map_err(|_| BackupError::altered(name))
}

/// Writes a shard's files, each once.
pub(crate) struct Writer {
    place: Place,
    /// Empty, or a folder and a slash.
    prefix: String,
    shard: ShardId,
    written: BTreeSet<PartId>,
    in_flight: VecDeque<Transfer<()>>,
}

impl Writer {
    pub fn new(place: Place, shard: ShardId) -> Self {
        Self { place, prefix: String::new(), shard, written: BTreeSet::new(), in_flight: VecDeque::new() }
    }

    pub fn within(place: Place, folder: String, shard: ShardId) -> Self {
        Self { prefix: folder + "/", ..Self::new(place, shard) }
    }

    fn name_of(&self, id: PartId) -> String {
        format!("{}{}", self.prefix, part_name(self.shard, id))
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
            let (place, name) = (self.place.clone(), self.name_of(id));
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
            if let Err(error) = self.place.remove(&self.name_of(id)) {
                tracing::warn!("some files that the backup does not need are left: {error}");
                break;
            }
        }
        Ok(())
    }
}
