//! The end of one shard's log, and the files that it becomes.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use storage::PartId;
use types::{Entry, Epoch, Point, ShardId, Slot, Split, UnixTime};

use crate::entries::{encode_segment, has_record_to_come, memory_of, wall_time};
use crate::names::{Id, Name, Opening, Segment, Span};

/// A segment ends sooner than it is due if its entries take this much memory.
pub const SEGMENT_BYTES: usize = 4 << 20;
/// A bucket lists about this many names in one reply.
const SEGMENTS_IN_A_VOLUME: u32 = 1_000;

/// A file to write. Segments may be on their way together. Any other file waits for those before it, and is waited for.
pub type File = (Name, Bytes);

/// Turns entries into files.
#[derive(Debug)]
pub struct Tail {
    /// A volume spans no more than this, since it expires as a whole.
    volume_age: Duration,
    /// The volume that has the last written entry.
    written_to: Option<Id>,
    /// While that volume takes more: the time of its first entry, and how many segments it has.
    open: Option<(UnixTime, u32)>,
    written: Slot,
    end: Point,
    unwritten: Vec<Entry>,
    unwritten_bytes: usize,
    /// The entries whose results have no record yet.
    unrecorded: VecDeque<(Slot, UnixTime)>,
    /// That of the last entry. A shard's splits change only with it.
    epoch: Option<Epoch>,
    splits: BTreeSet<Split>,
}

impl Tail {
    /// A log that begins at a checkpoint, and goes on from no other.
    pub fn at(volume_age: Duration, end: Point) -> Self {
        Self {
            volume_age,
            written_to: None,
            open: None,
            written: end.slot,
            end,
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            unrecorded: VecDeque::new(),
            epoch: None,
            splits: BTreeSet::new(),
        }
    }

    /// A log that goes on from `volume`. Its `last` entries are at least one, and include all that await their records.
    pub fn resuming(shard: ShardId, volume_age: Duration, volume: Id, last: &[Entry]) -> Self {
        let end = last.last().expect("a segment has an entry").point;
        let mut tail = Self { written_to: Some(volume), ..Self::at(volume_age, end) };
        // A parent's results up to the cut are recorded in its own log, which every moment with the child has too.
        last.iter().filter(|_| volume.shard == shard).for_each(|entry| tail.note_results(entry));
        tail
    }

    /// The last entry that it has taken.
    pub fn end(&self) -> Point {
        self.end
    }

    /// Whether a flush would give a file.
    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Takes the very next entry.
    pub fn take(&mut self, entry: Entry, new_id: &mut impl FnMut() -> Id) -> Vec<File> {
        assert!(entry.follows(self.end), "two histories are never joined");
        let mut files = Vec::new();
        if self.epoch.replace(entry.epoch) != Some(entry.epoch) {
            for split in entry.scope().into_iter().flat_map(|scope| scope.splits) {
                if self.splits.insert(split) {
                    // A child goes on from the entries up to the cut, and no later moment may overlook it.
                    files.extend(self.flush(new_id));
                    files.push((Name::Split(split), marker()));
                }
            }
        }
        self.note_results(&entry);
        (self.end, self.unwritten_bytes) = (entry.point, self.unwritten_bytes + memory_of(&entry));
        self.unwritten.push(entry);
        if self.unwritten_bytes >= SEGMENT_BYTES {
            files.extend(self.flush(new_id));
        }
        files
    }

    fn note_results(&mut self, entry: &Entry) {
        let recorded = entry.recorded().map(|it| it.slot).max();
        while self.unrecorded.pop_front_if(|(slot, _)| Some(*slot) <= recorded).is_some() {}
        if has_record_to_come(entry) {
            self.unrecorded.push_back((entry.point.slot, wall_time(entry)));
        }
    }

    /// Ends the segment, if it has an entry.
    pub fn flush(&mut self, new_id: &mut impl FnMut() -> Id) -> Vec<File> {
        let entries = mem::take(&mut self.unwritten);
        let Some(last) = entries.last() else { return Vec::new() };
        let (after, time) = (mem::replace(&mut self.written, last.point.slot), wall_time(last));
        let mut files = Vec::new();
        self.open.take_if(|&mut (began, segments)| {
            segments == SEGMENTS_IN_A_VOLUME || time.0.abs_diff(began.0) as u128 > self.volume_age.as_nanos()
        });
        if self.open.is_none() {
            let id = new_id();
            files
                .push((Name::Volume(Opening { id, after, previous: self.written_to.replace(id) }), marker()));
        }
        self.open.get_or_insert((time, 0)).1 += 1;
        self.unwritten_bytes = 0;
        let before = |&(slot, time): &(Slot, UnixTime)| (Slot(slot.0 - 1), time);
        let (whole, whole_at) = self.unrecorded.front().map_or((last.point.slot, time), before);
        let times = || entries.iter().map(wall_time);
        let (earliest, latest) = (times().fold(time, Ord::min), times().fold(time, Ord::max));
        let span = Span { after, last: last.point.slot, whole, whole_at, earliest, latest, bytes: 0 };
        files.push(segment(self.written_to.expect("a volume is open"), span, &entries));
        files
    }
}

/// The file that has these `entries`, of which `span` tells all but the size.
pub fn segment(volume: Id, span: Span, entries: &[Entry]) -> File {
    let bytes = encode_segment(entries);
    let span = Span { bytes: bytes.len() as u64, ..span };
    (Name::Segment(Segment { volume, span, contents: PartId::of(&bytes) }), bytes)
}

/// The contents of a file whose name says all. A bucket takes an empty file for a folder.
pub fn marker() -> Bytes {
    Bytes::from_static(b"\n")
}
