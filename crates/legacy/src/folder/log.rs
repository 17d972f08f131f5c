//! Reads the log of a data folder: one file used as a ring, in batches of sectors that each have a checksum and a position.
//!
//! Reading stops at the first batch that is not whole. If its sync never finished, nobody relied on it. If it did, dropping it
//! would lose answers. A write that was cut off leaves a narrow pattern, and anything else is damage:
//!
//! - Each of the batch's sectors is either current or stale, and at least one is stale.
//! - No later batch has a sector anywhere, because a batch starts only once the one before is synced.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::Deserialize;

use super::{Unreadable, dense};
use crate::types::{Configuration, Digest, Entry, Epoch, Malformed, Point, Reader, Slot, UnixTime};

const PAGE: u64 = 4096;
const SECTOR: u64 = 512;
/// `checksum u32 | sector number u64 | index in the batch u32 | sectors in the batch u32`
const HEADER: usize = 20;
/// Set in the length of a body that is stored in its dense form.
const DENSE: u32 = 1 << 31;
const READ_BYTES: u64 = 256 << 10;
/// Every sector this close to the end is examined. It is about twice the largest batch.
const NEAR_BYTES: u64 = 32 << 20;
/// How many pages are sampled from the rest of the ring.
const PROBES: u64 = 256;

type Sector = [u8; SECTOR as usize];

/// The shape of one log.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Ring {
    bytes: u64,
    /// Goes into every checksum, so that another log's sectors are garbled in this one.
    salt: u32,
}

/// What a sector turns out to be, when read for some position.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Found {
    /// Written for that position, as part of the batch with this place.
    Current(Range<u64>),
    /// Blank, erased, or left from an earlier lap.
    Stale,
    /// Written in a later lap.
    Overwritten,
    /// No write of this log can have left it so. That includes zeros.
    Garbled,
}

impl Ring {
    /// Whether a ring and a position that were read from a file make sense.
    pub fn admits(self, position: u64) -> bool {
        (32 << 10..1 << 48).contains(&self.bytes)
            && (self.bytes | position).is_multiple_of(PAGE)
            && position < 1 << 62
    }

    fn is_intact(self, sector: &Sector) -> bool {
        sector[..4] == (crc_fast::crc32_iscsi(&sector[4..]) ^ self.salt).to_le_bytes()
    }

    fn examine(self, position: u64, sector: &Sector) -> Found {
        if !self.is_intact(sector) {
            return Found::Garbled;
        }
        match claim(sector) {
            Some((own, batch)) if own == position => Found::Current(batch),
            Some((own, _)) if own % self.bytes != position % self.bytes => Found::Garbled,
            Some((own, _)) if own < position => Found::Stale,
            Some(_) => Found::Overwritten,
            None if sector[4..].iter().all(|&byte| byte == u8::MAX) => Found::Stale,
            None => Found::Garbled,
        }
    }
}

/// Where an intact sector says that it and its batch belong.
fn claim(sector: &Sector) -> Option<(u64, Range<u64>)> {
    let mut header = Reader::new(&sector[4..]);
    let own = header.u64().ok()?.checked_mul(SECTOR)?;
    let before = u64::from(header.u32().ok()?) * SECTOR;
    let length = u64::from(header.u32().ok()?) * SECTOR;
    let start = own.checked_sub(before)?;
    (before < length && (start | length).is_multiple_of(PAGE))
        .then_some((own, start..start.checked_add(length)?))
}

/// What one write contains: `committed u64 | length u32 | notes | count u32 | entries`, and then zeros.
pub struct Batch {
    /// Live entries of this batch and earlier ones are committed up to here.
    committed: Slot,
    /// Voids the entries of earlier batches that lie after this point.
    trim: Option<Point>,
    configuration: Option<Configuration>,
    /// Each is `epoch u64 | slot u64 | digest u64 | time u64 | length u32 | body`.
    pub entries: Vec<Entry>,
}

impl Batch {
    pub fn decode(payload: &Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(payload);
        let committed = Slot(reader.u64()?);
        let (trim, configuration, _seal): (_, _, Option<Epoch>) =
            postcard::from_bytes(reader.sized()?).map_err(|_| Malformed("a batch's notes"))?;
        let mut entries = Vec::new();
        for _ in 0..reader.u32()? {
            entries.push(Entry {
                epoch: Epoch(reader.u64()?),
                point: Point { slot: Slot(reader.u64()?), digest: Digest(reader.u64()?) },
                time: UnixTime(reader.u64()?),
                body: match reader.u32()? {
                    length if length & DENSE == 0 => payload.slice_ref(reader.bytes(length as usize)?),
                    length => dense::decode(reader.bytes((length ^ DENSE) as usize)?)?.into(),
                },
            });
        }
        Ok(Self { committed, trim, configuration, entries })
    }
}

/// An open log.
pub struct Log {
    path: PathBuf,
    file: File,
    ring: Ring,
    /// What was last read, and the position at which that begins.
    window: (u64, Vec<u8>),
}

impl Log {
    pub fn open(path: &Path, ring: Ring) -> Result<Self, Unreadable> {
        let file = File::open(path).map_err(Unreadable::of(path))?;
        // A page follows the ring as a label. Without it, a file that was zeroed could pass for an empty log.
        let mut label = [0; PAGE as usize];
        file.read_exact_at(&mut label, ring.bytes).map_err(Unreadable::of(path))?;
        if !label.as_chunks().0.iter().any(|sector| ring.is_intact(sector)) {
            return Err(Unreadable::damaged(path, "is not the log that the manifest names"));
        }
        Ok(Self { path: path.into(), file, ring, window: (0, Vec::new()) })
    }

    /// Reads from position `start` to the true end, as the continuation of the entry `base` (Rule 9). `take` gets each live entry,
    /// with whether the log marks it as committed. `newest` is replaced by any later configuration, even if damage follows.
    pub fn replay<E: From<Unreadable>>(
        &mut self,
        (start, base): (u64, Point),
        newest: &mut Configuration,
        mut take: impl FnMut(Entry, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut position, limit) = (start, start + self.ring.bytes);
        // A later trim may still void the queued entries, so their digests are checked only as they leave.
        let (mut last, mut queued) = (base, VecDeque::new());
        while let Some((end, batch)) = self.read_batch(position..limit)? {
            if let Some(later) = batch.configuration.filter(|it| it.epoch > newest.epoch) {
                *newest = later;
            }
            if let Some(keep) = batch.trim {
                if keep.slot.max(base.slot) < last.slot {
                    return Err(self.damage(position, "a trim of committed entries").into());
                }
                queued.retain(|entry: &Entry| entry.point.slot <= keep.slot);
            }
            queued.extend(batch.entries.into_iter().filter(|entry| entry.point.slot > base.slot));
            while let Some(entry) = queued.pop_front_if(|entry| entry.point.slot <= batch.committed) {
                last = self.check_follows(&entry, last)?;
                take(entry, true)?;
            }
            position = end;
        }
        self.examine_end(position..limit)?;
        queued.into_iter().try_for_each(|entry| {
            last = self.check_follows(&entry, last)?;
            take(entry, false)
        })
    }

    fn check_follows(&self, entry: &Entry, previous: Point) -> Result<Point, Unreadable> {
        let broken = || Unreadable::damaged(&self.path, &format!("breaks off after slot {}", previous.slot));
        entry.follows(previous).then_some(entry.point).ok_or_else(broken)
    }

    fn damage(&self, position: u64, what: &str) -> Unreadable {
        Unreadable::damaged(&self.path, &format!("has {what} at position {position}"))
    }

    /// The sector at the start of `range`. The rest says how far it is worth reading ahead.
    fn sector(&mut self, range: Range<u64>) -> Result<(Found, &Sector), Unreadable> {
        let (start, bytes) = &mut self.window;
        if !(*start..*start + bytes.len() as u64).contains(&range.start) {
            let offset = range.start % self.ring.bytes;
            bytes.resize(READ_BYTES.min(range.end - range.start).min(self.ring.bytes - offset) as usize, 0);
            self.file.read_exact_at(bytes, offset).map_err(Unreadable::of(&self.path))?;
            *start = range.start;
        }
        let sector = &bytes.as_chunks().0[((range.start - *start) / SECTOR) as usize];
        Ok((self.ring.examine(range.start, sector), sector))
    }

    /// The batch at the start of `range`, and where it ends, if it is whole.
    fn read_batch(&mut self, range: Range<u64>) -> Result<Option<(u64, Batch)>, Unreadable> {
        if range.is_empty() {
            return Ok(None);
        }
        let place = match self.sector(range.clone())?.0 {
            Found::Current(place) if place.start == range.start && place.end <= range.end => place,
            _ => return Ok(None),
        };
        let mut payload = Vec::new();
        for position in place.clone().step_by(SECTOR as usize) {
            match self.sector(position..range.end)? {
                (Found::Current(its), sector) if its == place => payload.extend_from_slice(&sector[HEADER..]),
                _ => return Ok(None),
            }
        }
        let batch =
            Batch::decode(&payload.into()).map_err(|_| self.damage(place.start, "a malformed batch"))?;
        Ok(Some((place.end, batch)))
    }

    /// Fails unless `free`, which runs from the end of the last whole batch to the live data, has at most a torn batch (Rule 11).
    fn examine_end(&mut self, free: Range<u64>) -> Result<(), Unreadable> {
        let near = free.start..free.end.min(free.start + NEAR_BYTES);
        let stride = ((free.end - near.end) / PROBES / PAGE).max(1) * PAGE;
        let probes = (near.end..free.end).step_by(stride as usize).map(|probe| probe..probe + PAGE);
        let (mut torn, mut first_stale, mut garbled) = (None::<Range<u64>>, None, Vec::new());
        for range in std::iter::once(near.clone()).chain(probes) {
            for position in range.clone().step_by(SECTOR as usize) {
                match self.sector(position..range.end)?.0 {
                    Found::Stale => first_stale = first_stale.or(Some(position)),
                    Found::Garbled => garbled.push(position),
                    Found::Overwritten => {
                        return Err(self.damage(position, "a lap that the manifest is too old for"));
                    }
                    Found::Current(batch) => {
                        let is_first = batch.start == free.start && batch.end <= free.end;
                        if !is_first || torn.replace(batch.clone()).is_some_and(|other| other != batch) {
                            return Err(self.damage(free.start, "a broken batch before later ones"));
                        }
                    }
                }
            }
        }
        // A garbled sector outside the torn batch is in dead space. If none is torn, the first page decides, as every batch fills one.
        let garbled_before = |limit| garbled.iter().filter(|&&position| position < limit).count() as u64;
        match torn {
            Some(torn) if garbled_before(torn.end) > 0 => Err(self.damage(garbled[0], "a corrupt sector")),
            Some(torn) if first_stale.is_none_or(|stale| stale >= torn.end) => {
                Err(self.damage(free.start, "a batch that reads differently each time"))
            }
            None if garbled_before(free.start + PAGE) >= PAGE / SECTOR / 2 => {
                Err(self.damage(free.start, "a corrupt page"))
            }
            _ => Ok(()),
        }
    }
}
