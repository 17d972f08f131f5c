//! One file of the feed: an unbroken run of blocks, and then zeros, or the older blocks that it is being written over.

use std::ops::Range;

use bytes::Bytes;
use types::Slot;
use types::feed::{Block, BlockHeader};

use crate::buffer::PAGE;
use crate::error::{ReadError, survive};
use crate::folder::{FEED, NamedFile, REQUEST_BYTES};
use crate::{DiskFile, StoreError};

const OPEN: &str = "open";

/// What is known of a file without reading it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    /// It has the entries after this slot.
    pub after: Slot,
    /// The last of them, or `after` if it has none.
    pub through: Slot,
    /// Whether it is still named as one that grows.
    pub is_open: bool,
    /// No block lies beyond this offset.
    pub filled: u64,
    /// The length of the file.
    pub bytes: u64,
}

impl Segment {
    /// Names sort by `after`.
    pub fn name(&self) -> String {
        let end = if self.is_open { OPEN.to_owned() } else { format!("{:020}", self.through.0) };
        format!("{FEED}/{:020}-{end}", self.after.0)
    }

    /// What a name in the feed's directory says. An open segment has to be read to tell more.
    pub fn named(name: &str) -> Option<Self> {
        let (after, end) = name.split_once('-')?;
        let (after, is_open) = (Slot(after.parse().ok()?), end == OPEN);
        let through = if is_open { after } else { Slot(end.parse().ok()?) };
        Some(Self { after, through, is_open, filled: 0, bytes: 0 })
    }

    /// Whether `contents` has every block that it should.
    pub fn is_whole_in(&self, contents: &Bytes) -> bool {
        let mut end = Mark { slot: self.after, offset: 0 };
        end.pass(&mut contents.clone(), self.through);
        end.slot == self.through
    }

    /// Whether it is one block that is too long for a message.
    pub fn is_in_pieces(&self) -> bool {
        self.filled > Block::PIECE_BYTES as u64
    }

    pub fn is_empty(&self) -> bool {
        self.after == self.through
    }

    /// Whether it has the entry that comes next after `slot`.
    pub fn follows(&self, slot: Slot) -> bool {
        (self.after..self.through).contains(&slot)
    }
}

/// A place between two blocks of a segment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark {
    /// The last entry before it.
    pub slot: Slot,
    pub offset: u64,
}

impl Mark {
    /// Moves over the sound blocks at the start of `bytes`, as far as they follow on and are not past `through`.
    pub fn pass(&mut self, bytes: &mut Bytes, through: Slot) {
        let mut rest = bytes.clone();
        while let Ok(Block { head, .. }) = Block::take(&mut rest)
            && head.after.slot == self.slot
            && head.point.slot <= through
        {
            (self.slot, self.offset) = (head.point.slot, self.offset + (bytes.len() - rest.len()) as u64);
            *bytes = rest.clone();
        }
    }
}

/// Reads the start of `range`: about `most_bytes`, but the first block whole if it lies within the range.
pub(super) fn read_window<F: DiskFile>(
    file: &NamedFile<F>,
    range: Range<u64>,
    most_bytes: u64,
) -> Result<Bytes, ReadError> {
    let left = range.end.saturating_sub(range.start);
    let mut window = vec![0; left.min(most_bytes) as usize];
    file.read_at(range.start, &mut window)?;
    if let Some(first) = Block::claimed_bytes(&window).filter(|&it| it > window.len() && it as u64 <= left) {
        window.resize(first, 0);
        file.read_at(range.start, &mut window)?;
    }
    Ok(window.into())
}

/// Reads up to `most_bytes` of a file from the disk itself. What cannot be read comes as zeros, or not at all.
pub(super) fn read_from_disk<F: DiskFile>(file: &NamedFile<F>, most_bytes: u64) -> Result<Bytes, StoreError> {
    Ok(read_sound_pages(file, most_bytes)?.0)
}

/// The same, and whether every read succeeded.
pub(super) fn read_sound_pages<F: DiskFile>(
    file: &NamedFile<F>,
    most_bytes: u64,
) -> Result<(Bytes, bool), StoreError> {
    let length = survive(file.drop_cached_pages().and_then(|()| file.bytes()))?;
    let mut is_readable = length.is_ok();
    let mut contents = vec![0; length.unwrap_or(0).min(most_bytes) as usize];
    for (request, offset) in contents.chunks_mut(REQUEST_BYTES).zip((0..).step_by(REQUEST_BYTES)) {
        if survive(file.read_at(offset, request))?.is_ok() {
            continue;
        }
        is_readable = false;
        for (page, offset) in request.chunks_mut(PAGE).zip((offset..).step_by(PAGE)) {
            if survive(file.read_at(offset, page))?.is_err() {
                page.fill(0);
            }
        }
    }
    _ = file.drop_cached_pages();
    Ok((contents.into(), is_readable))
}

/// The headers of the sound blocks at the start of `blocks`.
pub(super) fn headers(mut blocks: Bytes) -> impl Iterator<Item = BlockHeader> {
    std::iter::from_fn(move || Some(Block::take(&mut blocks).ok()?.head))
}

/// Each unbroken run of sound blocks in `contents`, of the entries `after` one slot and `through` another, as a closed
/// segment with its bytes.
///
/// A corrupt block may lie about its length, so the next sound one is sought byte by byte. Runs only go forward: an older
/// block behind one is left from the file's earlier use.
pub(super) fn sound_runs(contents: &Bytes, mut after: Slot, through: Slot) -> Vec<(Segment, Bytes)> {
    let (mut runs, mut offset) = (Vec::new(), 0);
    while offset < contents.len() {
        let is_wanted = |(before, slot): (Slot, Slot)| after <= before && before < slot && slot <= through;
        let Some((before, _)) = Block::claimed_slots(&contents[offset..]).filter(|&slots| is_wanted(slots))
        else {
            offset += 1;
            continue;
        };
        let mut end = Mark { slot: before, offset: 0 };
        end.pass(&mut contents.slice(offset..), through);
        if end.offset > 0 {
            let (filled, bytes) = (end.offset, end.offset);
            let segment = Segment { after: before, through: end.slot, is_open: false, filled, bytes };
            runs.push((segment, contents.slice(offset..offset + bytes as usize)));
            after = end.slot;
        }
        offset += (end.offset as usize).max(1);
    }
    runs
}
