//! Stored responses in the order of their arrival, in a pool of pages.
//!
//! A page only grows, and is the same on every replica. So it is a part of a checkpoint just as it is, and once
//! it is full it is written only once.
//!
//! A page can be forgotten only when its newest ID can. So IDs from the future fill [pages of their own](super::streams), and
//! pages are forgotten in the order of their newest IDs, whenever they were filled.

use std::collections::VecDeque;
use std::num::Wrapping;

use types::cache::Address;
use types::{Budgets, Digest, Malformed, Reader};

use super::stored_response::{Origin, StoredResponse};
use super::streams::Stream;
use crate::image::{STEP_BYTES, Sum};
use crate::index::power_of_two_within;
use crate::region::Region;
use crate::undo::{Array, Map, UndoStep, Value};
use crate::{Memory, OutOfMemory, Part, PartKey};

/// A page is `stream u8 | origin | stored responses`.
const HEADER_BYTES: usize = 1 + Origin::BYTES;
const LEAST_PAGES: usize = 4;
const URGENT_PAGES: usize = 4;
/// How far ahead of the newest stored response its page is brought into the cache.
const PREFETCH_LINES: usize = 16;

#[derive(Clone, Copy, Default)]
struct Page {
    number: u64,
    origin: Origin,
    length: usize,
    newest_millis: u64,
    /// How much of it the last snapshot has, and the digest of that.
    stored: Option<(usize, Digest)>,
}

/// A page's number is the same on every replica. Its *place* in the pool is not.
pub struct Pages {
    bytes: Array<Region<u8>>,
    page_bytes: usize,
    page_count: usize,
    /// By place.
    pages: Array<Vec<Page>>,
    /// The places of the pages that are not forgotten, by number.
    live: Map<u64, usize>,
    /// The place of each stream's last page, which is never forgotten.
    filling: Value<[Option<usize>; Stream::MOST]>,
    /// The places of the other live pages, in the order of forgetting: by newest time and number.
    full: Map<(u64, u64), usize>,
    /// The places of forgotten pages, in the order of their next use.
    vacant: Value<VecDeque<usize>>,
    snapshot: Snapshot,
}

/// The pages' side of the running snapshot, or of the last one.
#[derive(Default)]
struct Snapshot {
    listed: Vec<u64>,
    /// In the order in which their places are likely to be used again.
    owed: VecDeque<Owed>,
    /// Polling empties this first. Without polling it is bounded by the pages that were owed.
    ready: VecDeque<Part>,
    sum: Sum,
}

/// A page that the snapshot has yet to copy.
struct Owed {
    place: usize,
    /// How long it was when the snapshot began.
    length: usize,
    copied: Vec<u8>,
    /// Of what has been copied.
    digest: Digest,
}

/// A page is hashed in the pieces in which a snapshot copies it.
fn digest_of(number: u64, page: &[u8]) -> Digest {
    page.chunks(STEP_BYTES).fold(Digest(number), Digest::then)
}

impl Pages {
    pub fn new(budget: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        let page_bytes = power_of_two_within(budget / 64, 256, 2 << 20);
        // Shares are rounded down, so that of a raised budget may be a little more than this one's multiple.
        let most_pages = (budget / page_bytes + 1).max(LEAST_PAGES) * Budgets::MOST_GROWTH as usize;
        Ok(Self {
            bytes: Array::new(Region::new(most_pages * page_bytes, memory)?),
            page_bytes,
            page_count: 0,
            pages: Array::new(Vec::new()),
            live: Map::new(),
            filling: Value::default(),
            full: Map::new(),
            vacant: Value::default(),
            snapshot: Snapshot::default(),
        })
    }

    pub fn set_budget(&mut self, budget: usize) {
        self.page_count = self.count_in(budget);
    }

    /// An undo may take back a snapshot's note that a page is stored. The next snapshot then writes it again.
    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { bytes, pages, live, filling, full, vacant, page_bytes: _, page_count: _, snapshot: _ } =
            self;
        bytes.undo_step(undo_step);
        pages.undo_step(undo_step);
        live.undo_step(undo_step);
        filling.undo_step(undo_step);
        full.undo_step(undo_step);
        vacant.undo_step(undo_step);
    }

    /// Every offset is below this.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn live_bytes(&self) -> u64 {
        (self.live.len() * self.page_bytes) as u64
    }

    /// How many pages `budget` has.
    pub fn count_in(&self, budget: usize) -> usize {
        (budget / self.page_bytes).max(LEAST_PAGES)
    }

    pub fn budget(&self) -> usize {
        self.page_count * self.page_bytes
    }

    /// What would be taken if the IDs from before `millis` were forgotten, for an ID that is timely.
    pub fn bytes_from(&self, millis: u64) -> usize {
        let [timely, early @ ..] = *self.filling;
        let whole = self.full.range((millis, 0)..).count() + early.iter().flatten().count();
        whole * self.page_bytes + timely.map_or(0, |place| self.pages[place].length)
    }

    /// The place of the stream's last page, if it has this much `space`.
    #[inline]
    pub fn place_with(&self, stream: Stream, space: usize) -> Option<usize> {
        self.filling[usize::from(stream.0)]
            .filter(|&place| self.pages[place].length + space <= self.page_bytes)
    }

    /// If there is no space for `count` stored responses that each need this `space`: the time of the newest ID that must be
    /// forgotten to make some.
    pub fn obstacle(&self, stream: Stream, count: usize, space: usize) -> Option<u64> {
        let left =
            self.filling[usize::from(stream.0)].map_or(0, |place| self.page_bytes - self.pages[place].length);
        let new_pages = count.saturating_sub(left / space).div_ceil((self.page_bytes - HEADER_BYTES) / space);
        (self.live.len() + new_pages > self.page_count)
            .then(|| self.full.keys().next().expect("there are two more pages than streams").0)
    }

    /// Lets go of the full pages whose IDs are all from before `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        for ((_, number), place) in self.full.extract(..(millis, 0)) {
            self.live.remove(number);
            self.vacant.push_back(place);
        }
    }

    /// Returns the stored response's offset. There must be no [`Self::obstacle`].
    #[inline(always)]
    pub fn append(&mut self, stream: Stream, stored_response: &StoredResponse) -> usize {
        let space = StoredResponse::space_for(stored_response.kind);
        let place = self
            .place_with(stream, space)
            .unwrap_or_else(|| self.turn_page(stream, self.next_number(), Origin::of(stored_response)));
        let page = self.pages.edit(place);
        let offset = place * self.page_bytes + page.length;
        Address::of(&self.bytes[offset]).lines_on(PREFETCH_LINES).prefetch();
        page.length += stored_response.encode(page.origin, self.bytes.edit_span(offset..offset + space));
        page.newest_millis = page.newest_millis.max(stored_response.id.millis());
        offset
    }

    fn next_number(&self) -> u64 {
        self.live.last_key_value().map_or(0, |(number, _)| number + 1)
    }

    /// Starts the stream's next page, and returns its place.
    #[cold]
    fn turn_page(&mut self, stream: Stream, number: u64, origin: Origin) -> usize {
        let place = self.take_place();
        if let Some(last) = self.filling[usize::from(stream.0)].replace(place) {
            self.full.insert((self.pages[last].newest_millis, self.pages[last].number), last);
        }
        self.live.insert(number, place);
        *self.pages.edit(place) = Page { number, origin, length: HEADER_BYTES, ..Page::default() };
        let start = place * self.page_bytes;
        let header = self.bytes.edit_span(start..start + HEADER_BYTES);
        header[0] = stream.0;
        origin.encode(&mut header[1..]);
        place
    }

    /// Unused places go first, which leaves a snapshot the most time for the pages that it is owed.
    fn take_place(&mut self) -> usize {
        if self.pages.len() < self.page_count {
            self.pages.push(Page::default());
            self.bytes.grow_to(self.pages.len() * self.page_bytes);
            return self.pages.len() - 1;
        }
        let place = self.vacant.pop_front().expect("a page is forgotten before its place is used again");
        while let Some(index) = self.snapshot.owed.iter().position(|owed| owed.place == place) {
            self.copy_piece(index);
        }
        place
    }

    pub fn read(&self, offset: usize) -> StoredResponse {
        let origin = self.pages[offset >> self.page_bytes.ilog2()].origin;
        StoredResponse::decode(origin, &mut Reader::new(&self.bytes[offset..]))
            .expect("the index points at stored responses")
    }

    /// Every stored response in a live page, in the order of the pages. Some may be behind the horizon.
    pub fn stored_responses(&self) -> impl Iterator<Item = StoredResponse> {
        self.live.values().flat_map(|&place| {
            let Page { origin, length, .. } = self.pages[place];
            let mut reader = Reader::new(&self.bytes[place * self.page_bytes..][HEADER_BYTES..length]);
            std::iter::from_fn(move || {
                (!reader.is_empty()).then(|| {
                    StoredResponse::decode(origin, &mut reader).expect("a page holds stored responses")
                })
            })
        })
    }

    /// A full pass.
    pub fn sum(&self) -> Sum {
        let digest = |(&number, &place): (&u64, &usize)| {
            Wrapping(digest_of(number, &self.bytes[place * self.page_bytes..][..self.pages[place].length]).0)
        };
        self.live.iter().map(digest).sum()
    }

    /// Makes the snapshot that is about to begin write a page again.
    pub fn give_up_part(&mut self, number: u64) {
        if let Some(&place) = self.live.get(&number) {
            self.pages.edit(place).stored = None;
        }
    }

    pub fn begin_snapshot(&mut self) {
        let mut snapshot = Snapshot { listed: self.live.keys().copied().collect(), ..Snapshot::default() };
        for place in self.full.values().copied().chain(self.filling.into_iter().flatten()) {
            let Page { number, length, stored, .. } = self.pages[place];
            match stored {
                Some((stored_length, digest)) if stored_length == length => snapshot.sum += digest.0,
                _ => snapshot.owed.push_back(Owed {
                    place,
                    length,
                    copied: Vec::new(),
                    digest: Digest(number),
                }),
            }
        }
        self.snapshot = snapshot;
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.snapshot.ready.pop_front()
    }

    /// Whether the snapshot should see to the pages first, lest a command have to wait for a whole page's copy.
    pub fn is_urgent(&self) -> bool {
        let reused_soon = URGENT_PAGES.saturating_sub(self.page_count - self.pages.len());
        let mut next_places = self.vacant.iter().chain(self.full.values()).take(reused_soon);
        self.snapshot.owed.front().is_some_and(|owed| next_places.any(|&place| place == owed.place))
    }

    /// Copies a piece of the first page that is owed. False if there was nothing left to do.
    pub fn step_snapshot(&mut self) -> bool {
        let has_work = !self.snapshot.owed.is_empty();
        if has_work {
            self.copy_piece(0);
        }
        has_work
    }

    /// Copies a piece of the page with this index among the owed.
    fn copy_piece(&mut self, index: usize) {
        let Owed { place, length, ref mut copied, ref mut digest } = self.snapshot.owed[index];
        let left = &self.bytes[place * self.page_bytes..][copied.len()..length];
        let piece = &left[..left.len().min(STEP_BYTES)];
        copied.reserve_exact(left.len());
        copied.extend_from_slice(piece);
        *digest = digest.then(piece);
        if copied.len() == length {
            let page = self.pages.edit(place);
            page.stored = Some((length, *digest));
            self.snapshot.sum += digest.0;
            let bytes = std::mem::take(copied);
            self.snapshot.ready.push_back(Part { key: PartKey::IdempotencyTable(page.number), bytes });
            self.snapshot.owed.remove(index);
        }
    }

    /// Lists the finished snapshot's parts, old and new, and returns its digest.
    pub fn finish_snapshot(&self, parts: &mut Vec<PartKey>) -> Sum {
        parts.extend(self.snapshot.listed.iter().copied().map(PartKey::IdempotencyTable));
        self.snapshot.sum
    }

    /// Has memory warmed for loading this many pages, and returns how much that is.
    pub fn expect(&mut self, pages: usize) -> usize {
        let bytes = pages.min(self.page_count) * self.page_bytes;
        self.bytes.expect(bytes);
        bytes
    }

    /// Adds the next page, shows each of its stored responses and their offsets to `found`, and returns its digest.
    pub fn load(
        &mut self,
        number: u64,
        bytes: &[u8],
        mut found: impl FnMut(&StoredResponse, usize) -> Result<(), Malformed>,
    ) -> Result<Sum, Malformed> {
        if !(self.next_number()..u64::MAX / 2).contains(&number) {
            return Err(Malformed("a page of the idempotency table is out of place"));
        }
        if bytes.len() > self.page_bytes || self.live.len() == self.page_count {
            return Err(Malformed("the checkpoint's idempotency table does not fit in id_memory"));
        }
        let mut reader = Reader::new(bytes);
        let stream = Some(Stream(reader.u8()?))
            .filter(|it| usize::from(it.0) < Stream::MOST)
            .ok_or(Malformed("a page's stream is unknown"))?;
        let origin = Origin::decode(&mut reader)?;
        let place = self.turn_page(stream, number, origin);
        let end = place * self.page_bytes + bytes.len();
        self.bytes.edit_span(end - bytes.len()..end).copy_from_slice(bytes);
        let mut newest_millis = 0;
        while !reader.is_empty() {
            let offset = end - reader.rest().len();
            let stored_response = StoredResponse::decode(origin, &mut reader)?;
            newest_millis = newest_millis.max(stored_response.id.millis());
            found(&stored_response, offset)?;
        }
        let (length, digest) = (bytes.len(), digest_of(number, bytes));
        *self.pages.edit(place) =
            Page { number, origin, length, newest_millis, stored: Some((length, digest)) };
        Ok(Wrapping(digest.0))
    }
}
