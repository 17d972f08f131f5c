//! Stored responses in the order of their arrival, in a pool of pages.
//!
//! A page only grows, and is the same on every replica. So it is a part of a checkpoint just as it is, and once
//! it is full it is written only once.
//!
//! A page can be forgotten only when its newest ID can. So IDs from the future fill [pages of their own](super::streams), and
//! pages are forgotten in the order of their newest IDs, whenever they were filled.

use std::collections::VecDeque;
use std::num::Wrapping;
use std::ops::Range;

use types::cache::Address;
use types::{AccountId, Budgets, Digest, Malformed, RequestId};

use super::holes::Spans;
use super::page::{BLOCK_BYTES, HEADER_BYTES, PageReader, PageWriter};
use super::stored_response::{Origin, StoredResponse};
use super::streams::Stream;
use crate::image::{STEP_BYTES, Sum};
use crate::region::{BATCH, Region};
use crate::self_check::{Checked, Crc};
use crate::undo::{Array, Map, Saved, UndoStep, Value};
use crate::{Damage, Memory, OutOfMemory, Part, PartKey};

const LEAST_PAGES: usize = 4;
/// The pool has so many more places than pages, so that a page's place is seldom taken while an undo could bring it back.
const SPARE_PLACES: usize = 2;
/// A plain copy is much quicker than a step through the accounts.
const PIECES_IN_STEP: usize = 3;
const URGENT_PAGES: usize = 4;
/// How far ahead of the newest stored response its page is brought into the cache.
const PREFETCH_LINES: usize = 16;

/// What a page of the idempotency table covers.
#[derive(Clone, Debug)]
pub struct PageSpan {
    /// The slots of its first request, and of its last so far.
    pub slots: std::ops::RangeInclusive<types::Slot>,
    /// How much it has of all that the table can have, from 0 to 1. It is forgotten once the rest has come.
    pub share_of_table: f64,
}

/// Where a stored response begins: the number of a block in the pool.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block(pub u32);

#[derive(Clone, Copy, Default)]
struct Page {
    number: u64,
    writer: PageWriter,
    newest_millis: u64,
    /// Only a page of an [early](Stream::is_early) stream has any.
    spans: Spans,
    /// How much of it the last snapshot has, and the digest of that.
    stored: Option<Checked<(usize, Digest)>>,
    /// See [`crate::self_check`].
    crc: Crc,
}

impl Page {
    #[inline(always)]
    fn note_id(&mut self, stream: Stream, id: RequestId) {
        self.newest_millis = self.newest_millis.max(id.millis());
        if stream.is_early() {
            self.spans.add(id.millis());
        }
    }
}

/// A page's number is the same on every replica. Its *place* in the pool is not.
pub struct Pages {
    /// Each place has a page, and ends with a byte for each block: where its first stored response begins.
    bytes: Region<u8>,
    place_bytes: usize,
    /// The most that a page has.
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
    vacant: VecDeque<usize>,
    /// An undo only shortens a page, and so saves no bytes. But it may have to bring back one that was written over.
    turnover: Saved<Turnover>,
    /// How many places each entry that can be undone has vacated.
    lately_vacated: VecDeque<usize>,
    snapshot: Snapshot,
}

enum Turnover {
    Vacated,
    /// With what the place had, if that may be needed again.
    Taken(usize, Vec<u8>),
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
    is_damaged: bool,
}

/// A page that the snapshot has yet to copy.
struct Owed {
    place: usize,
    /// The page's when the snapshot began, which says how long it was then.
    expected: Crc,
    copied: Vec<u8>,
    /// Of what has been copied.
    digest: Digest,
    crc: Crc,
}

/// A page is hashed in the pieces in which a snapshot copies it.
fn digest_of(number: u64, page: &[u8]) -> Digest {
    page.chunks(STEP_BYTES).fold(Digest(number), Digest::then)
}

impl Pages {
    pub fn new(budget: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        let place_bytes: usize = 1 << (budget / 64).clamp(BLOCK_BYTES, 2 << 20).ilog2();
        // Shares are rounded down, so that of a raised budget may be a little more than this one's multiple.
        let most_pages = (budget / place_bytes + 1).max(LEAST_PAGES) * Budgets::MOST_GROWTH as usize;
        let spare_bytes = SPARE_PLACES * place_bytes;
        Ok(Self {
            bytes: Region::likely_to_reach(
                budget + spare_bytes,
                most_pages * place_bytes + spare_bytes,
                memory,
            )?,
            place_bytes,
            page_bytes: place_bytes - place_bytes / BLOCK_BYTES,
            page_count: 0,
            pages: Array::new(Vec::new()),
            live: Map::new(),
            filling: Value::default(),
            full: Map::new(),
            vacant: VecDeque::new(),
            turnover: Saved::default(),
            lately_vacated: VecDeque::new(),
            snapshot: Snapshot::default(),
        })
    }

    pub fn set_budget(&mut self, budget: usize) {
        self.page_count = self.count_in(budget);
    }

    /// An undo may take back a snapshot's note that a page is stored. The next snapshot then writes it again.
    pub fn undo_step(&mut self, undo_step: UndoStep) {
        match undo_step {
            UndoStep::Begin => self.lately_vacated.push_back(0),
            UndoStep::Keep => _ = self.lately_vacated.pop_front(),
            UndoStep::Undo => _ = self.lately_vacated.pop_back(),
        }
        for turnover in self.turnover.undo_step(undo_step).into_iter().rev() {
            match turnover {
                Turnover::Vacated => _ = self.vacant.pop_back(),
                Turnover::Taken(place, bytes) => {
                    self.vacant.push_front(place);
                    self.bytes[place * self.place_bytes..][..bytes.len()].copy_from_slice(&bytes);
                }
            }
        }
        self.pages.undo_step(undo_step);
        self.live.undo_step(undo_step);
        self.filling.undo_step(undo_step);
        self.full.undo_step(undo_step);
    }

    /// No block has a higher number.
    pub fn last_block(&self) -> usize {
        (self.bytes.capacity() / BLOCK_BYTES).min(u32::MAX as usize)
    }

    pub fn live_bytes(&self) -> u64 {
        (self.live.len() * self.place_bytes) as u64
    }

    /// How many pages `budget` has.
    pub fn count_in(&self, budget: usize) -> usize {
        let numbered = u32::MAX as usize * BLOCK_BYTES / self.place_bytes - SPARE_PLACES;
        (budget / self.place_bytes).clamp(LEAST_PAGES, numbered)
    }

    pub fn budget(&self) -> usize {
        self.page_count * self.place_bytes
    }

    /// What would be taken if the IDs from before `millis` were forgotten, for an ID that is timely.
    pub fn bytes_from(&self, millis: u64) -> usize {
        let [timely, early @ ..] = *self.filling;
        let whole = self.full_in(millis..u64::MAX).count() + early.iter().flatten().count();
        whole * self.place_bytes + timely.map_or(0, |place| self.pages[place].writer.length)
    }

    /// The place of the stream's last page, if it has this much `space`.
    #[inline(always)]
    pub fn place_with(&self, stream: Stream, space: usize) -> Option<usize> {
        self.filling[usize::from(stream.0)]
            .filter(|&place| self.pages[place].writer.length + space <= self.page_bytes)
    }

    /// If there is no space for `count` stored responses that each need this `space`: the time of the newest ID that must be
    /// forgotten to make some.
    pub fn obstacle(&self, stream: Stream, count: usize, space: usize) -> Option<u64> {
        let left = self.space_in(stream);
        let new_pages = count.saturating_sub(left / space).div_ceil((self.page_bytes - HEADER_BYTES) / space);
        (self.live.len() + new_pages > self.page_count)
            .then(|| self.full.keys().next().expect("there are two more pages than streams").0)
    }

    /// Lets go of the full pages whose IDs are all from before `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        Vec::from_iter(self.full_in(0..millis)).into_iter().for_each(|place| self.vacate(place));
    }

    /// Lets go of the full early pages whose newest IDs are within `millis`, and each of whose spans `is_forgotten`.
    pub fn forget_if(&mut self, millis: Range<u64>, is_forgotten: impl Fn(Range<u64>) -> bool) {
        let is_gone = |spans: &Spans| spans.iter().next().is_some() && spans.iter().all(&is_forgotten);
        let gone = Vec::from_iter(self.full_in(millis).filter(|&place| is_gone(&self.pages[place].spans)));
        gone.into_iter().for_each(|place| self.vacate(place));
    }

    fn vacate(&mut self, place: usize) {
        let Page { newest_millis, number, .. } = self.pages[place];
        self.full.remove((newest_millis, number));
        self.live.remove(number);
        self.vacant.push_back(place);
        self.turnover.save(|| Turnover::Vacated);
        self.lately_vacated.back_mut().into_iter().for_each(|count| *count += 1);
    }

    /// The places of the full pages whose newest IDs are within `millis`, oldest first.
    fn full_in(&self, millis: Range<u64>) -> impl Iterator<Item = usize> {
        self.full.range((millis.start, 0)..(millis.end, 0)).map(|(_, &place)| place)
    }

    /// What those pages take.
    pub fn bytes_of_full(&self, millis: Range<u64>) -> usize {
        self.full_in(millis).count() * self.place_bytes
    }

    /// Where their IDs lie.
    pub fn spans_of_full(&self, millis: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.full_in(millis).flat_map(|place| self.pages[place].spans.iter())
    }

    /// That of the newest ID in any live page.
    pub fn newest_millis(&self) -> u64 {
        let places = self.full.values().next_back().into_iter().chain(self.filling.iter().flatten());
        places.map(|&place| self.pages[place].newest_millis).max().unwrap_or(0)
    }

    /// There must be no [`Self::obstacle`].
    #[inline(always)]
    pub fn append(&mut self, stream: Stream, stored_response: &StoredResponse) -> Block {
        let place = match self.place_with(stream, StoredResponse::space_for(stored_response.kind)) {
            Some(place) => place,
            None => self.turn_page(stream, self.next_number(), Origin::of(stored_response)),
        };
        let (page, start) = (self.pages.edit(place), place * self.place_bytes);
        let (bytes, starts) = self.bytes[start..].split_at_mut(self.page_bytes);
        let block = block_at(start, &page.writer);
        page.note_id(stream, stored_response.id);
        note_start(&page.writer, starts);
        Address::of(&bytes[page.writer.length..]).lines_on(PREFETCH_LINES).prefetch();
        page.writer.append(stored_response, bytes);
        block
    }

    /// How many bytes the stream's last page has left.
    #[inline(always)]
    pub fn space_in(&self, stream: Stream) -> usize {
        self.filling[usize::from(stream.0)]
            .map_or(0, |place| self.page_bytes - self.pages[place].writer.length)
    }

    /// Appends the `response` for each index of a `run` of commands that follow each other, and sets their `blocks`. Their IDs are
    /// timely, and the last page has the space.
    #[inline(never)]
    pub fn append_run(
        &mut self,
        run: Range<usize>,
        response: impl Fn(usize) -> StoredResponse,
        blocks: &mut [Block; BATCH],
    ) {
        let place = self.filling[usize::from(Stream::TIMELY.0)].expect("there is a page");
        let (page, start) = (self.pages.edit(place), place * self.place_bytes);
        let (bytes, starts) = self.bytes[start..].split_at_mut(self.page_bytes);
        let (mut index, end) = (run.start, run.end.min(BATCH));
        let mut newest_millis = page.newest_millis;
        while index < end {
            let block = block_at(start, &page.writer);
            note_start(&page.writer, starts);
            let ahead = Address::of(&bytes[page.writer.length..]).lines_on(PREFETCH_LINES);
            (0..BLOCK_BYTES / 64).for_each(|line| ahead.lines_on(line).prefetch());
            let mut take = |index: usize| {
                let response = response(index);
                (blocks[index], newest_millis) = (block, newest_millis.max(response.id.millis()));
                response
            };
            page.writer.append(&take(index), bytes);
            index = page.writer.fill_block(index + 1..end, take, bytes);
        }
        page.newest_millis = newest_millis;
    }

    /// Extends the CRCs of the pages that are being filled.
    pub fn cover_appended(&mut self) {
        (*self.filling).into_iter().flatten().for_each(|place| self.cover(place));
    }

    fn cover(&mut self, place: usize) {
        let mut crc = self.pages[place].crc;
        if crc.length() < self.pages[place].writer.length {
            crc.extend_to(self.page(place));
            self.pages.edit(place).crc = crc;
        }
    }

    fn next_number(&self) -> u64 {
        self.live.last_key_value().map_or(0, |(number, _)| number + 1)
    }

    /// Starts the stream's next page, and returns its place.
    #[cold]
    fn turn_page(&mut self, stream: Stream, number: u64, origin: Origin) -> usize {
        let place = self.take_place();
        if let Some(last) = self.filling[usize::from(stream.0)].replace(place) {
            self.cover(last);
            self.full.insert((self.pages[last].newest_millis, self.pages[last].number), last);
        }
        self.live.insert(number, place);
        let writer = PageWriter::begin(stream, origin, &mut self.bytes[place * self.place_bytes..]);
        *self.pages.edit(place) = Page { number, writer, ..Page::default() };
        place
    }

    /// Unused places go first, which leaves a snapshot the most time for the pages that it is owed.
    fn take_place(&mut self) -> usize {
        if self.pages.len() < self.page_count + SPARE_PLACES {
            self.pages.push(Page::default());
            self.bytes.grow_to(self.pages.len() * self.place_bytes);
            return self.pages.len() - 1;
        }
        let may_return = self.vacant.len() <= self.lately_vacated.iter().sum();
        let place = self.vacant.pop_front().expect("a page is forgotten before its place is used again");
        let needed = &self.bytes[place * self.place_bytes..][..if may_return { self.place_bytes } else { 0 }];
        self.turnover.save(|| Turnover::Taken(place, needed.to_vec()));
        while let Some(index) = self.snapshot.owed.iter().position(|owed| owed.place == place) {
            self.copy_piece(index);
        }
        place
    }

    fn page(&self, place: usize) -> &[u8] {
        &self.bytes[place * self.place_bytes..][..self.pages[place].writer.length]
    }

    /// The place of the block's page, and where the block begins there.
    fn locate(&self, block: Block) -> (usize, usize) {
        let offset = block.0 as usize * BLOCK_BYTES;
        (offset >> self.place_bytes.ilog2(), offset & (self.place_bytes - 1))
    }

    /// Asks for all that reading the block takes.
    pub fn prefetch(&self, block: Block) {
        let ((place, start), bytes) = (self.locate(block), &*self.bytes);
        let page = &bytes[place * self.place_bytes..];
        Address::of(&page[self.page_bytes + start / BLOCK_BYTES]).prefetch();
        Address::of(&self.pages[place].writer).prefetch();
        (0..=BLOCK_BYTES / 64).for_each(|line| Address::of(&page[start]).lines_on(line).prefetch());
    }

    /// The stored responses in these blocks that have this account and ID, in an order that all replicas share.
    pub fn find(&self, mut blocks: Vec<Block>, account: AccountId, id: RequestId) -> Vec<StoredResponse> {
        let mut found = Vec::with_capacity(blocks.len());
        blocks.sort_by_key(|&block| self.pages[self.locate(block).0].number);
        for (place, start) in blocks.into_iter().map(|block| self.locate(block)) {
            let block = &self.page(place)[start..];
            (0..=BLOCK_BYTES / 64).for_each(|line| Address::of(block).lines_on(line).prefetch());
            let first = self.bytes[place * self.place_bytes + self.page_bytes + start / BLOCK_BYTES];
            let mut reader = PageReader::within(self.pages[place].writer.origin, &block[first.into()..]);
            while reader.rest().len() > block.len().saturating_sub(BLOCK_BYTES) {
                if reader.skip_other_than(id) {
                    continue;
                }
                let stored_response = reader.read().expect("a page holds stored responses");
                if (stored_response.id, stored_response.account) == (id, account) {
                    found.push(stored_response);
                }
            }
        }
        found
    }

    /// Every stored response in a live page, in the order of the pages. Some may be behind the horizon.
    pub fn stored_responses(&self) -> impl Iterator<Item = StoredResponse> {
        self.live.values().flat_map(|&place| {
            let (_, mut reader) = PageReader::open(self.page(place)).expect("a page has a header");
            std::iter::from_fn(move || {
                (!reader.rest().is_empty()).then(|| reader.read().expect("a page holds stored responses"))
            })
        })
    }

    /// A full pass.
    pub fn sum(&self) -> Sum {
        let digest = |(&number, &place): (&u64, &usize)| Wrapping(digest_of(number, self.page(place)).0);
        self.live.iter().map(digest).sum()
    }

    /// What was decided in a live page.
    pub fn span_of(&self, number: u64) -> Option<PageSpan> {
        let writer = self.pages[*self.live.get(&number)?].writer;
        Some(PageSpan { slots: writer.slots(), share_of_table: writer.length as f64 / self.budget() as f64 })
    }

    /// Makes the snapshot that is about to begin write a page again.
    pub fn give_up_part(&mut self, number: u64) {
        if let Some(&place) = self.live.get(&number) {
            self.pages.edit(place).stored = None;
        }
    }

    pub fn begin_snapshot(&mut self) {
        self.cover_appended();
        let (listed, is_damaged) = (self.live.keys().copied().collect(), self.snapshot.is_damaged);
        let mut snapshot = Snapshot { listed, is_damaged, ..Snapshot::default() };
        for place in self.full.values().copied().chain(self.filling.into_iter().flatten()) {
            let Page { number, writer: PageWriter { length, .. }, stored, crc, .. } = self.pages[place];
            match stored {
                Some(stored) if stored.is_sound() && stored.0 == length => snapshot.sum += stored.1.0,
                _ => snapshot.owed.push_back(Owed {
                    place,
                    expected: crc,
                    copied: Vec::new(),
                    digest: Digest(number),
                    crc: Crc::default(),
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
        let reused_soon = URGENT_PAGES.saturating_sub(self.page_count + SPARE_PLACES - self.pages.len());
        let mut next_places = self.vacant.iter().chain(self.full.values()).take(reused_soon);
        self.snapshot.owed.front().is_some_and(|owed| next_places.any(|&place| place == owed.place))
    }

    /// Copies a few pieces of the first pages that are owed. False if there was nothing left to do.
    pub fn step_snapshot(&mut self) -> bool {
        let has_work = !self.snapshot.owed.is_empty();
        types::trial::phase(2);
        for _ in 0..PIECES_IN_STEP {
            if !self.snapshot.owed.is_empty() {
                self.copy_piece(0);
            }
        }
        has_work
    }

    /// Copies a piece of the page with this index among the owed.
    fn copy_piece(&mut self, index: usize) {
        let Owed { place, expected, ref mut copied, ref mut digest, ref mut crc } = self.snapshot.owed[index];
        let length = expected.length();
        let left = &self.bytes[place * self.place_bytes..][copied.len()..length];
        let piece = &left[..left.len().min(STEP_BYTES)];
        copied.reserve_exact(left.len());
        copied.extend_from_slice(piece);
        *digest = digest.then(piece);
        crc.extend_to(copied);
        if copied.len() == length {
            self.snapshot.is_damaged |= *crc != expected;
            let page = self.pages.edit(place);
            page.stored = Some(Checked::new((length, *digest)));
            self.snapshot.sum += digest.0;
            let bytes = std::mem::take(copied);
            self.snapshot.ready.push_back(Part { key: PartKey::IdempotencyTable(page.number), bytes });
            self.snapshot.owed.remove(index);
        }
    }

    /// Lists the finished snapshot's parts, old and new, and returns its digest.
    pub fn finish_snapshot(&self, parts: &mut Vec<PartKey>) -> Result<Sum, Damage> {
        Damage::unless(!self.snapshot.is_damaged, "remembered answers")?;
        parts.extend(self.snapshot.listed.iter().copied().map(PartKey::IdempotencyTable));
        Ok(self.snapshot.sum)
    }

    /// Has memory warmed for loading this many pages, and returns how much that is.
    pub fn expect(&mut self, pages: usize) -> usize {
        let bytes = pages.min(self.page_count) * self.place_bytes;
        self.bytes.expect(bytes);
        bytes
    }

    /// Adds the next page, shows each of its stored responses and their blocks to `found`, and returns its digest.
    pub fn load(
        &mut self,
        number: u64,
        bytes: &[u8],
        mut found: impl FnMut(AccountId, RequestId, Block),
    ) -> Result<Sum, Malformed> {
        if !(self.next_number()..u64::MAX / 2).contains(&number) {
            return Err(Malformed("a page of the idempotency table is out of place"));
        }
        if bytes.len() > self.page_bytes || self.live.len() == self.page_count {
            return Err(Malformed("the checkpoint's idempotency table does not fit in id_memory"));
        }
        let (stream, mut reader) = PageReader::open(bytes)?;
        let place = self.turn_page(stream, number, reader.origin);
        let (page, start) = (self.pages.edit(place), place * self.place_bytes);
        let (space, starts) = self.bytes[start..].split_at_mut(self.page_bytes);
        space[..bytes.len()].copy_from_slice(bytes);
        while !reader.rest().is_empty() {
            let block = block_at(start, &page.writer);
            note_start(&page.writer, starts);
            let StoredResponse { account, id, framed, .. } = reader.read()?;
            page.writer.pass(framed, bytes.len() - reader.rest().len() - page.writer.length);
            page.note_id(stream, id);
            found(account, id, block);
        }
        let digest = digest_of(number, bytes);
        page.stored = Some(Checked::new((bytes.len(), digest)));
        page.crc.extend_to(bytes);
        Ok(Wrapping(digest.0))
    }
}

/// That of the writer's next stored response, in a page at `page_start`.
#[inline(always)]
fn block_at(page_start: usize, writer: &PageWriter) -> Block {
    Block((page_start.wrapping_add(writer.length) / BLOCK_BYTES) as u32)
}

/// Notes where that begins, if it is the first of its block.
#[inline(always)]
fn note_start(writer: &PageWriter, starts: &mut [u8]) {
    const { assert!(StoredResponse::MAX_BYTES <= u8::MAX as usize) };
    if writer.begins_block() {
        starts[writer.length / BLOCK_BYTES] = (writer.length % BLOCK_BYTES) as u8;
    }
}
