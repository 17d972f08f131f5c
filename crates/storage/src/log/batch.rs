//! What one write to the log contains.
//!
//! A batch counts wholly or not at all, so the order of the calls that built it need not be kept. It contains
//! at most one trim, one configuration and one seal, which bounds it however long it waits.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{
    Configuration, Decided, Digest, Entry, Epoch, Malformed, Point, Reader, RulesVersion, Slot, UnixTime,
    tagged,
};

use super::dense;
use super::ring::{HEADER, PAYLOAD, Place, Ring};
use crate::buffer::{Buffer, PAGE};
use crate::disk::SECTOR;

/// Set in the length of a body that is stored in its dense form.
const DENSE: u32 = 1 << 31;

/// One write to the log.
#[derive(Debug)]
pub struct Batch {
    pub(super) place: Place,
    pub(super) lane: usize,
    pub(super) contents: Contents,
    /// The [`stored_body`] of each entry.
    pub(super) bodies: Vec<Bytes>,
}

/// Proof that a batch is on disk. Only [`Store::run`](crate::Store::run) can make one.
#[derive(Debug)]
pub struct Synced(pub(super) Place);

/// Laid out as `committed u64 | length u32 | notes (tagged) | count u32 | entries`, and then zeros. From version 17 on,
/// `length u32 | pledges` comes before the zeros if there are any.
#[derive(Debug, Default)]
pub(crate) struct Contents {
    pub notes: Notes,
    /// Each is `epoch u64 | slot u64 | digest u64 | slot time u64 | rules u16 | length u32 | body`, with the body
    /// in its dense form if that is shorter.
    pub entries: Vec<Entry>,
    /// Live entries of this batch and earlier ones are committed up to here.
    pub committed: Slot,
    /// For entries of this batch and earlier ones. Its trim voids none of these.
    pub pledges: Vec<Decided>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// Voids the entries of earlier batches that lie after this point.
    pub trim: Option<Point>,
    pub configuration: Option<Configuration>,
    pub seal: Option<Epoch>,
}

impl Notes {
    pub(super) fn bytes(&self) -> usize {
        self.encode().len()
    }

    /// Most batches have none, and then these take no bytes.
    fn encode(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { tagged::encode(self) }
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.is_empty() { Ok(Self::default()) } else { tagged::decode(bytes) }
    }
}

pub(super) fn entry_bytes(body_bytes: usize) -> usize {
    4 * 8 + 2 + 4 + body_bytes
}

pub(super) fn pledge_bytes(count: usize) -> usize {
    if count == 0 { 0 } else { 4 + count * Decided::BYTES }
}

/// The entry's body in its dense form, or as it is if that is no shorter.
pub(super) fn stored_body(entry: &Entry, scratch: &mut Vec<u8>) -> Bytes {
    dense::encode(entry, scratch).unwrap_or_else(|| entry.body.clone())
}

pub(super) fn bytes_on_disk(note_bytes: usize, entry_bytes: usize) -> u64 {
    let sectors = (8 + 4 + note_bytes + 4 + entry_bytes).div_ceil(PAYLOAD);
    (sectors * SECTOR).next_multiple_of(PAGE) as u64
}

/// Writes a stream of bytes into sectors, around their headers.
struct Packer<'a> {
    sectors: &'a mut [u8],
    at: usize,
}

impl Packer<'_> {
    fn put(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.at.is_multiple_of(SECTOR) {
                self.at += HEADER;
            }
            let (now, later) = bytes.split_at(bytes.len().min(SECTOR - self.at % SECTOR));
            self.sectors[self.at..][..now.len()].copy_from_slice(now);
            self.at += now.len();
            bytes = later;
        }
    }
}

impl Batch {
    /// How much it writes.
    pub fn bytes(&self) -> u64 {
        self.place.end - self.place.start
    }

    /// Those that it adds to the log.
    pub fn entries(&self) -> &[Entry] {
        &self.contents.entries
    }

    /// Which of the log's [lanes](crate::Log::LANES) writes it. No other batch in flight has the same.
    pub fn lane(&self) -> usize {
        self.lane
    }

    /// Makes `buffer` the sectors to write.
    pub(super) fn pack(&self, ring: Ring, buffer: &mut Buffer) {
        buffer.resize(self.bytes() as usize);
        let mut packer = Packer { sectors: buffer, at: 0 };
        self.contents.encode_with(self.bodies.iter().cloned(), |bytes| packer.put(bytes));
        packer.sectors[packer.at..].fill(0);
        ring.stamp(self.place.start, self.place.start - self.place.synced_to, buffer.as_chunks_mut().0);
    }
}

impl Contents {
    /// Whether nothing in it is worth a write.
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.notes == Notes::default()
    }

    /// Hands its bytes to `put`, piece by piece.
    pub(crate) fn encode(&self, put: impl FnMut(&[u8])) {
        let mut scratch = Vec::new();
        self.encode_with(self.entries.iter().map(|entry| stored_body(entry, &mut scratch)), put);
    }

    fn encode_with(&self, bodies: impl Iterator<Item = Bytes>, mut put: impl FnMut(&[u8])) {
        let notes = self.notes.encode();
        put(&self.committed.0.to_le_bytes());
        put(&(notes.len() as u32).to_le_bytes());
        put(&notes);
        put(&(self.entries.len() as u32).to_le_bytes());
        for (Entry { epoch, point, slot_time, rules, body }, stored) in self.entries.iter().zip(bodies) {
            put([epoch.0, point.slot.0, point.digest.0, slot_time.0].map(u64::to_le_bytes).as_flattened());
            put(&rules.0.to_le_bytes());
            let form = if stored.len() < body.len() { DENSE } else { 0 };
            put(&(form | stored.len() as u32).to_le_bytes());
            put(&stored);
        }
        if !self.pledges.is_empty() {
            let pledges = Decided::encode(self.pledges.iter().copied());
            put(&(pledges.len() as u32).to_le_bytes());
            put(&pledges);
        }
    }

    /// Reads the payloads of a batch's sectors, joined.
    pub(crate) fn decode(payload: &Bytes) -> Result<Self, Malformed> {
        let mut reader = Reader::new(payload);
        let committed = Slot(reader.u64()?);
        let notes = Notes::decode(reader.sized()?)?;
        let mut entries = Vec::new();
        for _ in 0..reader.u32()? {
            entries.push(Entry {
                epoch: Epoch(reader.u64()?),
                point: Point { slot: Slot(reader.u64()?), digest: Digest(reader.u64()?) },
                slot_time: UnixTime(reader.u64()?),
                rules: RulesVersion(reader.u16()?),
                body: match reader.u32()? {
                    length if length & DENSE == 0 => payload.slice_ref(reader.bytes(length as usize)?),
                    length => dense::decode(reader.bytes((length ^ DENSE) as usize)?)?.into(),
                },
            });
        }
        let length = reader.u32().unwrap_or(0);
        let pledges = Decided::decode(reader.bytes(length as usize)?).collect();
        Ok(Self { notes, entries, committed, pledges })
    }
}
