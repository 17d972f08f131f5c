//! The log: one file used as a ring, written in batches.
//!
//! When a sync is slow, the next batch begins beside it. Batches count as durable only in their order.
//!
//! This file is the half that does no I/O. It runs on the protocol's thread, and passes over an entry
//! only once, to make the dense form that gives its length. Sectors and checksums are left to the disk's thread.

mod batch;
mod dense;
mod end;
mod file;
mod index;
mod pledges;
mod replay;
mod ring;

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use types::{Configuration, Decided, Entry, Epoch, Point, Slot};

pub(crate) use batch::Contents;
pub use batch::{Batch, Synced};
pub(crate) use end::examine_end;
pub(crate) use file::{Batches, LogFile, Stored};
use index::{Index, Span};
use pledges::Pledges;
pub(crate) use replay::Replay;
pub use ring::LogPosition;
use ring::Place;
pub(crate) use ring::Ring;

use crate::buffer::PAGE;

/// A batch takes no further entry beyond this many bytes, or an eighth of the ring.
const BATCH_BYTES: u64 = 8 << 20;
/// The first lap is stamped in steps of this many bytes, or a sixteenth of the ring. Each changes the file's
/// metadata, which makes any sync that meets it slower.
const STAMP_BYTES: u64 = 1 << 20;
const MOST_STAMPS_AHEAD: u64 = 16;

/// Builds the batches of a log, and knows where its entries are. Only recovery makes one.
#[derive(Debug)]
pub struct Log {
    ring: Ring,
    index: Index,
    pending: Contents,
    /// The bodies of the pending entries, as they will be stored.
    pending_bodies: Vec<Bytes>,
    /// The encoded length of the pending entries.
    pending_bytes: usize,
    pledges: Pledges,
    /// The last pledge that has been synced since recovery is of this slot.
    pledged: Slot,
    scratch: Vec<u8>,
    /// Where the pending batch will go.
    head: LogPosition,
    /// The last live entry before the pending batch.
    written: Point,
    /// Oldest first. The first is not synced yet.
    in_flight: VecDeque<InFlight>,
    /// The end of what is on disk. It is short of `head` just while a batch is in flight.
    synced_head: LogPosition,
    synced: Point,
    committed: Slot,
    kept_from: LogPosition,
    /// From where parts rest on it. That is protected too, but does not make it full, as they can do without.
    rested_on: Option<LogPosition>,
    scrubbed_to: LogPosition,
    /// The same for the free part of the ring.
    scrubbed_ahead_to: LogPosition,
    /// Whether a batch with entries or pledges may be the last one.
    ends_with_entries: bool,
    /// How far jobs of their own have been asked to stamp the first lap, and whether one is at it.
    stamped_to: LogPosition,
    is_stamping: bool,
}

#[derive(Debug)]
struct InFlight {
    place: Place,
    lane: usize,
    /// The last live entry in it or before it.
    written: Point,
    /// The same for pledges.
    pledged: Slot,
    is_synced: bool,
}

/// Where to find some entries. Made by [`Log::plan_read`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRead {
    pub(crate) batches: Range<LogPosition>,
    pub(crate) after: Slot,
    /// Later entries in those batches were voided by a trim that lies beyond them.
    pub(crate) through: Slot,
    pub(crate) max_bytes: usize,
}

impl LogRead {
    /// Whether there is nothing to read.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// The same read without the entries after `slot`, unless that leaves none.
    pub fn up_to(self, slot: Slot) -> Option<Self> {
        Some(Self { through: self.through.min(slot), ..self }).filter(|it| it.after < it.through)
    }

    /// Where it begins.
    pub fn start(&self) -> LogPosition {
        self.batches.start
    }

    /// How much of the ring it covers.
    pub fn bytes(&self) -> u64 {
        self.batches.end - self.batches.start
    }
}

/// A range of the log to check. Made by [`Log::plan_scrub`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogScrub {
    pub(crate) range: Range<LogPosition>,
    /// A range of the free part of the ring, which a start reads too.
    pub(crate) ahead: Range<LogPosition>,
    /// Nothing before this position is needed.
    pub(crate) kept_from: LogPosition,
}

impl LogScrub {
    /// How much it reads of what is kept.
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Log {
    /// How many batches may be in flight.
    pub const LANES: usize = 2;

    /// A log whose batches fill `live`, all on disk.
    fn resume(ring: Ring, mut index: Index, live: Range<LogPosition>, end: Point, committed: Slot) -> Self {
        index.reserve(ring.bytes() / PAGE as u64);
        Self {
            ring,
            index,
            pending: Contents::default(),
            pending_bodies: Vec::new(),
            pending_bytes: 0,
            pledges: Pledges::default(),
            pledged: Slot(0),
            scratch: Vec::new(),
            head: live.end,
            written: end,
            in_flight: VecDeque::new(),
            synced_head: live.end,
            synced: end,
            committed,
            kept_from: live.start,
            rested_on: None,
            scrubbed_to: live.start,
            scrubbed_ahead_to: live.end,
            ends_with_entries: false,
            stamped_to: live.end,
            is_stamping: false,
        }
    }

    /// Where the next batch will go.
    pub fn head(&self) -> LogPosition {
        self.head
    }

    /// Forgets every entry, and all that is pending, to go on after `base`. No batch may be in flight, and the
    /// manifest must already say that the log begins at [`Self::head`].
    pub fn restart(&mut self, base: Point) {
        assert!(!self.is_writing(), "a log restarts between two batches");
        let empty = Self::resume(self.ring, Index::new(base.slot), self.head..self.head, base, base.slot);
        *self = Self { is_stamping: self.is_stamping, ..empty };
    }

    /// The slot after which every live entry is still here.
    pub fn reaches_back_to(&self) -> Slot {
        self.index.floor()
    }

    /// Adds an entry after [`Self::end`]. There must be space for it.
    pub fn append_entry(&mut self, entry: &Entry) {
        assert!(self.has_space_for(entry.body.len()), "an entry is appended only when there is room");
        assert!(entry.point.slot > self.end().slot, "entries go in the order of their slots");
        let body = batch::stored_body(entry, &mut self.scratch);
        self.pending_bytes += batch::entry_bytes(body.len());
        self.pending_bodies.push(body);
        self.pending.entries.push(entry.clone());
    }

    /// Adds the digests of some entries' results (Rule 4). They ride in the next batch, and cause none.
    pub fn append_pledges(&mut self, pledges: impl IntoIterator<Item = Decided>) {
        self.pledges.add(pledges);
        assert!(self.pledges.last() <= self.end().slot, "a pledge is for an entry of the log");
    }

    /// Those after `slot` that it has not been told to forget, synced or not.
    pub fn pledges_after(&self, slot: Slot) -> impl Iterator<Item = Decided> {
        self.pledges.after(slot)
    }

    /// No pledge is for an entry after this slot.
    pub fn last_pledge(&self) -> Slot {
        self.pledges.last()
    }

    /// The pledges up to this slot are on disk.
    pub fn pledged(&self) -> Slot {
        self.pledged
    }

    /// Whether the next batch has any pledge.
    pub fn has_pending_pledges(&self) -> bool {
        self.pledges.unwritten() > 0
    }

    /// Forgets the pledges whose place the record in a `committed` entry takes.
    pub fn forget_pledges(&mut self, committed: &Entry) {
        self.pledges.forget_recorded_by(committed);
    }

    /// Voids every entry so far whose slot is after `keep`'s (Rule 9).
    pub fn append_trim(&mut self, keep: Point) {
        assert!(keep.slot <= self.end().slot, "a trim cannot lengthen the log");
        self.pending.entries.retain(|entry| entry.point.slot <= keep.slot);
        for voided in self.pending_bodies.drain(self.pending.entries.len()..) {
            self.pending_bytes -= batch::entry_bytes(voided.len());
        }
        self.committed = self.committed.min(keep.slot);
        self.pledges.trim(keep.slot);
        self.pledged = self.pledged.min(keep.slot);
        self.in_flight.iter_mut().for_each(|batch| batch.pledged = batch.pledged.min(keep.slot));
        if keep.slot < self.written.slot {
            self.pending.notes.trim = Some(keep);
            self.index.trim(keep.slot);
            self.written = keep;
            self.in_flight.iter_mut().for_each(|batch| batch.written = batch.written.min(keep));
            self.synced = self.synced.min(keep);
        }
    }

    /// Adds a configuration. Of those in one batch, only the newest is written.
    pub fn append_configuration(&mut self, configuration: &Configuration) {
        if self
            .pending
            .notes
            .configuration
            .as_ref()
            .is_none_or(|pending| pending.epoch <= configuration.epoch)
        {
            self.pending.notes.configuration = Some(configuration.clone());
        }
    }

    /// Adds this node's seal of `epoch`. Of those in one batch, only the newest is written.
    pub fn append_seal(&mut self, epoch: Epoch) {
        self.pending.notes.seal = self.pending.notes.seal.max(Some(epoch));
    }

    /// Whether the next batch adds or voids any entry.
    pub fn has_pending_change(&self) -> bool {
        !self.pending.entries.is_empty() || self.pending.notes.trim.is_some()
    }

    /// Leaves out a pending configuration and seal, unless they are of a later epoch than `epoch`.
    pub fn forget_notes(&mut self, epoch: Epoch) {
        self.pending.notes.configuration.take_if(|it| it.epoch <= epoch);
        self.pending.notes.seal.take_if(|it| *it <= epoch);
    }

    /// Notes that the entries so far are committed up to `slot`. This rides in the next batch, and causes none.
    pub fn note_committed(&mut self, slot: Slot) {
        self.committed = self.committed.max(slot.min(self.end().slot));
    }

    /// The next batch to write, unless nothing is pending, it must wait for one in flight, or it would overwrite what is kept.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        self.assert_invariants();
        if self.pending.is_empty() { None } else { self.take_pending() }
    }

    /// A batch for pledges that have no entry to go with. Like an entry, it leaves the last of the ring to a change of epoch.
    pub fn poll_pledges(&mut self) -> Option<Batch> {
        let is_due = self.has_pending_pledges() && self.pending.is_empty() && self.has_space_for(0);
        if is_due { self.take_pending() } else { None }
    }

    /// The encoded length of the pending entries and pledges.
    fn payload_bytes(&self) -> usize {
        self.pending_bytes + batch::pledge_bytes(self.pledges.unwritten())
    }

    fn take_pending(&mut self) -> Option<Batch> {
        if self.in_flight.len() == Self::LANES {
            return None;
        }
        let note_bytes = self.pending.notes.bytes();
        let bytes = batch::bytes_on_disk(note_bytes, self.payload_bytes());
        // No end mark follows a seal, so that must itself show that the entries before it were synced.
        let may_overlap = note_bytes == 0 && self.bytes_after(self.synced_head) + bytes <= BATCH_BYTES;
        if bytes > self.free_bytes() || self.is_writing() && !may_overlap {
            return None;
        }
        let pledges = self.pledges.write();
        self.ends_with_entries = !self.pending.entries.is_empty() || (note_bytes == 0 && !pledges.is_empty());
        let empty = self.begin_batch(bytes);
        if !self.pending.entries.is_empty() {
            self.index.push(empty.place.start..empty.place.end, &self.pending.entries);
        }
        self.pending_bytes = 0;
        let contents = Contents { committed: self.committed, pledges, ..std::mem::take(&mut self.pending) };
        Some(Batch { contents, bodies: std::mem::take(&mut self.pending_bodies), ..empty })
    }

    /// How far to stamp the first lap now, so that no batch has to. The lead grows with the log, as many logs stay short.
    /// A job makes up for what the lead has lost, so stamping keeps up however long its syncs take.
    pub fn poll_stamp(&mut self) -> Option<LogPosition> {
        let (synced, step) = (self.synced_head, ring::whole_pages(STAMP_BYTES.min(self.ring.bytes() / 16)));
        let wanted = synced + (synced.0 / step).max(types::x::sw("a", 0)).min(MOST_STAMPS_AHEAD) * step;
        let stamped = self.stamped_to.max(synced);
        if self.is_stamping || stamped >= wanted || stamped.0 >= self.ring.bytes() {
            return None;
        }
        let steps = ((wanted - stamped) / step).clamp(1, MOST_STAMPS_AHEAD / 2);
        (self.stamped_to, self.is_stamping) = (stamped + steps * step, true);
        Some(self.stamped_to)
    }

    /// Takes note that the job for that has ended.
    pub fn handle_stamped(&mut self) {
        self.is_stamping = false;
    }

    /// An empty batch to follow the last entries, if they are synced and nothing else is to be written.
    ///
    /// A last batch that has lost a sector looks torn, and is dropped. One with another behind it is known to be damaged.
    pub fn poll_end_mark(&mut self) -> Option<Batch> {
        if !(self.ends_with_entries && self.is_synced() && self.has_space_for(0)) {
            return None;
        }
        self.ends_with_entries = false;
        Some(self.begin_batch(batch::bytes_on_disk(0, 0)))
    }

    /// Moves the head over the pending batch, which takes so many `bytes`. Returns that batch without its contents.
    fn begin_batch(&mut self, bytes: u64) -> Batch {
        let place = Place { start: self.head, end: self.head + bytes, synced_to: self.synced_head };
        let lane = self.in_flight.back().map_or(0, |other| (other.lane + 1) % Self::LANES);
        self.written = self.end();
        self.head = place.end;
        let (written, pledged) = (self.written, self.pledges.written());
        self.in_flight.push_back(InFlight { place, lane, written, pledged, is_synced: false });
        assert!(
            self.ring.oldest_beside(self.head) <= self.kept_from,
            "a batch overwrites nothing that is kept"
        );
        self.index.forget_before(self.ring.oldest_beside(self.head));
        Batch { place, lane, contents: Contents::default(), bodies: Vec::new() }
    }

    fn assert_invariants(&self) {
        assert!(self.synced_head <= self.head, "only what was written is synced");
        assert!(self.synced.slot <= self.written.slot, "only an entry that was written is durable");
        assert!(self.is_writing() || self.synced == self.written, "an entry is durable once its batch is");
        assert!(self.committed <= self.end().slot, "a commit mark lies within the log");
        let first = self.pending.entries.first();
        assert!(first.is_none_or(|it| it.point.slot > self.written.slot), "a batch follows the one before");
        assert_eq!(first.is_none(), self.pending_bytes == 0, "a batch's size counts just its entries");
    }

    /// Takes note that a batch is on disk. It counts once all before it do.
    pub fn handle_synced(&mut self, synced: Synced) {
        let batch = self.in_flight.iter_mut().find(|it| it.place == synced.0);
        batch.expect("a batch that is synced was in flight").is_synced = true;
        while let Some(durable) = self.in_flight.pop_front_if(|it| it.is_synced) {
            (self.synced_head, self.synced, self.pledged) =
                (durable.place.end, durable.written, durable.pledged);
        }
    }

    /// How many batches have begun, and do not count as durable yet.
    pub fn batches_in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// The last live entry, or the checkpoint's point if there is none.
    pub fn end(&self) -> Point {
        self.pending.entries.last().map_or(self.written, |entry| entry.point)
    }

    /// The last live entry that is on disk.
    pub fn synced(&self) -> Point {
        self.synced
    }

    /// Whether a batch is in flight.
    pub fn is_writing(&self) -> bool {
        self.synced_head != self.head
    }

    /// Whether nothing is pending or in flight.
    pub fn is_synced(&self) -> bool {
        !self.is_writing() && self.pending.is_empty()
    }

    /// Whether an entry with such a body may be appended now. Entries leave the last of the ring to trims,
    /// configurations and seals, so that a full log cannot block a change of epoch.
    pub fn has_space_for(&self, body_bytes: usize) -> bool {
        let capacity = self.ring.bytes();
        let entry_bytes = self.payload_bytes() + batch::entry_bytes(body_bytes);
        let reserve = (capacity / 16).clamp(16 << 10, 16 << 20);
        self.fits_batch(body_bytes)
            && batch::bytes_on_disk(self.pending.notes.bytes(), entry_bytes) + reserve <= self.free_bytes()
    }

    /// Whether the next batch could take an entry with such a body. If not, the entry waits only until that batch is begun.
    pub fn fits_batch(&self, body_bytes: usize) -> bool {
        let entry_bytes = self.pending_bytes + batch::entry_bytes(body_bytes);
        self.pending_bytes == 0 || entry_bytes as u64 <= BATCH_BYTES.min(self.ring.bytes() / 8)
    }

    /// The most of a ring that so many entries can take, with so many bytes in their bodies: each may have a batch to itself.
    pub fn most_bytes_for(entries: usize, body_bytes: usize) -> u64 {
        let (entries, body_bytes) = (entries as u64, body_bytes as u64);
        entries * PAGE as u64 + body_bytes + body_bytes / 16
    }

    /// Whether its ring is the one that a setting of so many bytes makes.
    pub fn has_size(&self, bytes: u64) -> bool {
        self.ring.bytes() == Ring::new(bytes, 0).bytes()
    }

    fn free_bytes(&self) -> u64 {
        self.room_before(self.rested_on.map_or(self.kept_from, |it| it.min(self.kept_from)))
    }

    /// The size of its ring.
    pub fn capacity(&self) -> u64 {
        self.ring.bytes()
    }

    /// How much more it can take without overwriting `position`.
    pub fn room_before(&self, position: LogPosition) -> u64 {
        self.ring.bytes() - self.bytes_after(position)
    }

    /// Protects everything from `position` on too, for the parts that rest on it.
    pub fn rest_from(&mut self, position: Option<LogPosition>) {
        self.rested_on = position;
    }

    /// How much of the ring has been taken since `position`.
    pub fn bytes_after(&self, position: LogPosition) -> u64 {
        self.head - position
    }

    /// The share of the ring that may not be overwritten, from 0 to 1.
    pub fn fullness(&self) -> f64 {
        self.share_after(self.kept_from)
    }

    /// The share of the ring that has been taken since `position`.
    pub fn share_after(&self, position: LogPosition) -> f64 {
        self.bytes_after(position) as f64 / self.ring.bytes() as f64
    }

    /// Where reading must start to see every live entry after `slot`. `None` if some are no longer here.
    pub fn position_after(&self, slot: Slot) -> Option<LogPosition> {
        Some(self.index.after(slot)?.next().map_or(self.head, |span| span.place.start))
    }

    /// Protects everything from `position` on, and nothing before it, from being overwritten.
    pub fn keep_from(&mut self, position: LogPosition) {
        let is_in_ring = (self.ring.oldest_beside(self.head)..=self.head).contains(&position);
        assert!(is_in_ring, "only what is still in the ring can be kept");
        self.kept_from = position;
    }

    /// Plans to read the live, synced entries after `after`: at least one if there is any, and then up to
    /// about `max_bytes`. `None` if some are no longer here.
    pub fn plan_read(&self, after: Slot, max_bytes: usize) -> Option<LogRead> {
        let mut spans = self.index.after(after)?.take_while(|span| span.place.end <= self.synced_head);
        let Some(first) = spans.next() else {
            return Some(LogRead { batches: self.head..self.head, after, through: after, max_bytes });
        };
        let start = first.place.start;
        let mut body_bytes = first.body_bytes;
        let fits = |span: &&Span| {
            body_bytes += span.body_bytes;
            (span.place.end - start).max(body_bytes) <= max_bytes as u64
        };
        let last = spans.take_while(fits).last().unwrap_or(first);
        Some(LogRead { batches: start..last.place.end, after, through: last.last_slot, max_bytes })
    }

    /// Plans to read the entries of these `slots`, of which the last has a committed one. `None` unless all are here and synced.
    pub fn plan_read_of(&self, slots: RangeInclusive<Slot>) -> Option<LogRead> {
        let before = |slot: &Slot| slot.0.checked_sub(1).map(Slot);
        let [first, last] = [slots.start(), slots.end()].map(|slot| self.index.after(before(slot)?)?.next());
        let (batches, after, through) =
            (first?.place.start..last?.place.end, before(slots.start())?, *slots.end());
        (!slots.is_empty() && batches.end <= self.synced_head).then_some(LogRead {
            batches,
            after,
            through,
            max_bytes: usize::MAX,
        })
    }

    /// The last slot of each read in a row from `after`, for as long as no further append can change it.
    pub fn ends_of_reads(&self, after: Slot, max_bytes: usize) -> impl Iterator<Item = Slot> {
        let end_of_read = move |&after: &Slot| {
            // A read stops somewhere inside a batch that is too large for it.
            self.index.after(after)?.next().filter(|first| first.body_bytes <= max_bytes as u64)?;
            let through = self.plan_read(after, max_bytes)?.through;
            (after < through && through < self.synced.slot).then_some(through)
        };
        std::iter::successors(end_of_read(&after), end_of_read)
    }

    /// Plans to check the next range of what is kept and synced, round and round. `None` if there is none.
    pub fn plan_scrub(&mut self, max_bytes: usize) -> Option<LogScrub> {
        Some(self.plan_scrub_of_file(max_bytes)).filter(|it| !it.range.is_empty())
    }

    /// The same, but an empty log gets a check of its file and its free pages.
    pub fn plan_scrub_of_file(&mut self, max_bytes: usize) -> LogScrub {
        let (kept_from, head) = (self.kept_from, self.synced_head.max(self.kept_from));
        let bytes = ring::whole_pages(self.ring.bytes().min(max_bytes as u64));
        let step = |cursor: &mut LogPosition, all: Range<LogPosition>| {
            let start = if all.contains(cursor) { *cursor } else { all.start };
            *cursor = all.end.min(start + bytes);
            start..*cursor
        };
        // Most of the first lap has nothing to check yet.
        let near = head + end::NEAR_BYTES;
        let free_to = if near.0 < self.ring.bytes() { near } else { kept_from + self.ring.bytes() };
        LogScrub {
            range: step(&mut self.scrubbed_to, kept_from..head),
            ahead: step(&mut self.scrubbed_ahead_to, head..free_to),
            kept_from,
        }
    }
}
