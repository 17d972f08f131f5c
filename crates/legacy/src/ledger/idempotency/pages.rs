//! Stored responses in the order of their arrival, in a pool of pages.
//!
//! A page only grows, and is the same on every replica. So it is a part of a checkpoint just as it is, and once
//! it is full it is written only once.
//!
//! A page can be forgotten only when its newest ID can. So IDs from the future fill pages of their own, and
//! pages are forgotten in the order of their newest IDs, whenever they were filled.

use std::collections::VecDeque;
use std::num::Wrapping;

use crate::types::{Budgets, Digest, Malformed, Reader};

use super::stored_response::{Origin, StoredResponse};
use crate::ledger::array::Array;
use crate::ledger::image::{STEP_BYTES, Sum};
use crate::ledger::index::power_of_two_within;
use std::collections::BTreeMap;

/// A page is `stream u8 | origin | stored responses`.
const HEADER_BYTES: usize = 1 + Origin::BYTES;
const LEAST_PAGES: usize = 4;

/// Stored responses that may share a page.
#[derive(Clone, Copy)]
pub enum Stream {
    Timely,
    /// Their IDs were well ahead of ledger time when they came.
    Early,
}

const STREAMS: [Stream; 2] = [Stream::Timely, Stream::Early];

#[derive(Clone, Copy, Default)]
struct Page {
    number: u64,
    origin: Origin,
    length: usize,
    newest_millis: u64,
}

/// A page's number is the same on every replica. Its *place* in the pool is not.
pub struct Pages {
    bytes: Array<u8>,
    page_bytes: usize,
    page_count: usize,
    /// By place.
    pages: Array<Page>,
    /// The places of the pages that are not forgotten, by number.
    live: BTreeMap<u64, usize>,
    /// The place of each stream's last page, which is never forgotten.
    filling: [Option<usize>; STREAMS.len()],
    /// The places of the other live pages, in the order of forgetting: by newest time and number.
    full: BTreeMap<(u64, u64), usize>,
    /// The places of forgotten pages, in the order of their next use.
    vacant: VecDeque<usize>,
}

/// A page is hashed in the pieces in which a snapshot copies it.
fn digest_of(number: u64, page: &[u8]) -> Digest {
    page.chunks(STEP_BYTES).fold(Digest(number), Digest::then)
}

impl Pages {
    pub fn new(budget: usize) -> Self {
        let page_bytes = power_of_two_within(budget / 64, 256, 2 << 20);
        // Shares are rounded down, so that of a raised budget may be a little more than this one's multiple.
        let most_pages = (budget / page_bytes + 1).max(LEAST_PAGES) * Budgets::MOST_GROWTH as usize;
        Self {
            bytes: Array::new(most_pages * page_bytes),
            page_bytes,
            page_count: 0,
            pages: Array::new(usize::MAX),
            live: BTreeMap::new(),
            filling: Default::default(),
            full: BTreeMap::new(),
            vacant: Default::default(),
        }
    }

    pub fn set_budget(&mut self, budget: usize) {
        self.page_count = (budget / self.page_bytes).max(LEAST_PAGES);
    }

    /// Every offset is below this.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// The place of the stream's last page, if another stored response fits there.
    fn place_with_space(&self, stream: Stream) -> Option<usize> {
        self.filling[stream as usize]
            .filter(|&place| self.pages[place].length + StoredResponse::MAX_BYTES <= self.page_bytes)
    }

    /// If there is no space for a stored response: the time of the newest ID that must be forgotten to make some.
    pub fn obstacle(&self, stream: Stream) -> Option<u64> {
        (self.place_with_space(stream).is_none() && self.live.len() == self.page_count)
            .then(|| self.full.keys().next().expect("there are more pages than streams").0)
    }

    /// Lets go of the full pages whose IDs are all from before `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        for ((_, number), place) in self.full.extract_if(..(millis, 0), |_, _| true) {
            self.live.remove(&number);
            self.vacant.push_back(place);
        }
    }

    /// Returns the stored response's offset. There must be no [`Self::obstacle`].
    pub fn append(&mut self, stream: Stream, stored_response: &StoredResponse) -> usize {
        let place = self
            .place_with_space(stream)
            .unwrap_or_else(|| self.turn_page(stream, self.next_number(), Origin::of(stored_response)));
        let page = self.pages.edit(place);
        let offset = place * self.page_bytes + page.length;
        page.length += stored_response
            .encode(page.origin, self.bytes.edit_span(offset..offset + StoredResponse::MAX_BYTES));
        page.newest_millis = page.newest_millis.max(stored_response.id.millis());
        offset
    }

    fn next_number(&self) -> u64 {
        self.live.last_key_value().map_or(0, |(number, _)| number + 1)
    }

    /// Starts the stream's next page, and returns its place.
    fn turn_page(&mut self, stream: Stream, number: u64, origin: Origin) -> usize {
        let place = self.take_place();
        if let Some(last) = self.filling[stream as usize].replace(place) {
            self.full.insert((self.pages[last].newest_millis, self.pages[last].number), last);
        }
        self.live.insert(number, place);
        *self.pages.edit(place) = Page { number, origin, length: HEADER_BYTES, ..Page::default() };
        let start = place * self.page_bytes;
        let header = self.bytes.edit_span(start..start + HEADER_BYTES);
        header[0] = stream as u8;
        origin.encode(&mut header[1..]);
        place
    }

    fn take_place(&mut self) -> usize {
        if self.pages.len() < self.page_count {
            self.pages.push(Page::default());
            self.bytes.grow_to(self.pages.len() * self.page_bytes);
            return self.pages.len() - 1;
        }
        self.vacant.pop_front().expect("a page is forgotten before its place is used again")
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

    /// Adds the next page, and shows each of its stored responses and their offsets to `found`.
    pub fn load(
        &mut self,
        number: u64,
        bytes: &[u8],
        mut found: impl FnMut(&StoredResponse, usize) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        if !(self.next_number()..u64::MAX / 2).contains(&number) {
            return Err(Malformed("a page of the idempotency table is out of place"));
        }
        if bytes.len() > self.page_bytes || self.live.len() == self.page_count {
            return Err(Malformed("the checkpoint's idempotency table does not fit in id_memory"));
        }
        let mut reader = Reader::new(bytes);
        let stream =
            *STREAMS.get(usize::from(reader.u8()?)).ok_or(Malformed("a page's stream is unknown"))?;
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
        *self.pages.edit(place) = Page { number, origin, length: bytes.len(), newest_millis };
        Ok(())
    }
}
