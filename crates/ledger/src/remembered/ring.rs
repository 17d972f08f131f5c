//! Memos in the order of their arrival, in a ring of pages.
//!
//! A page only grows, and is the same on every copy. So it is a part of a checkpoint just as it is, and once
//! it is full it is written only once.

use std::collections::VecDeque;
use std::num::Wrapping;
use std::ops::Range;

use wire::{Digest, Malformed, Reader};

use super::memo::{Memo, Origin};
use crate::image::{STEP_BYTES, Sum};
use crate::index::power_of_two_within;
use crate::region::{Address, Region};
use crate::{Memory, OutOfMemory, Part, PartKey};

const URGENT_PAGES: u64 = 4;
/// How far ahead of the newest memo the ring is brought into the cache.
const PREFETCH_LINES: usize = 16;

#[derive(Clone, Copy, Default)]
struct Page {
    origin: Origin,
    length: usize,
    newest_millis: u64,
    /// How much of it the last snapshot has, and the digest of that.
    stored: Option<(usize, Digest)>,
}

pub struct Ring {
    bytes: Region<u8>,
    page_bytes: usize,
    page_count: usize,
    /// By place in the ring.
    pages: Vec<Page>,
    /// The numbers of the pages that are not forgotten. The last is being filled.
    live: Range<u64>,
    /// The place of that page.
    filling: usize,
    scan: Scan,
}

/// The ring's side of the running snapshot, or of the last one.
#[derive(Default)]
struct Scan {
    listed: Range<u64>,
    /// The pages that it has yet to copy, oldest first, and how long they were when it began.
    owed: VecDeque<(u64, usize)>,
    /// What has been copied of the first of them, and the digest of that.
    copied: Vec<u8>,
    digest: Digest,
    /// Polling empties this first. Without polling it is bounded by the pages that were owed.
    ready: VecDeque<Part>,
    sum: Sum,
}

/// A page is hashed in the pieces in which a snapshot copies it.
fn digest_of(number: u64, page: &[u8]) -> Digest {
    page.chunks(STEP_BYTES).fold(Digest(number), Digest::then)
}

impl Ring {
    pub fn new(budget: usize, memory: &Memory) -> Result<Self, OutOfMemory> {
        let page_bytes = power_of_two_within(budget / 64, 256, 2 << 20);
        let page_count = (budget / page_bytes).max(4);
        let bytes = Region::new(page_count * page_bytes, memory)?;
        Ok(Self {
            bytes,
            page_bytes,
            page_count,
            pages: Vec::new(),
            live: 0..0,
            filling: 0,
            scan: Scan::default(),
        })
    }

    /// Every offset is below this.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn live_bytes(&self) -> u64 {
        (self.live.end - self.live.start) * self.page_bytes as u64
    }

    /// Places differ between copies, as a loaded ring puts its oldest page first whatever its number.
    fn place_of(&self, number: u64) -> usize {
        let behind = ((self.live.end - 1 - number) % self.page_count as u64) as usize;
        (self.filling + self.page_count - behind) % self.page_count
    }

    #[inline]
    fn needs_page(&self) -> bool {
        self.pages.get(self.filling).is_none_or(|page| page.length + Memo::ROOM > self.page_bytes)
    }

    #[inline]
    fn is_all_live(&self) -> bool {
        self.live.end - self.live.start == self.page_count as u64
    }

    /// If there is no room for a memo: the time of the newest ID that must be forgotten to make some.
    #[inline]
    pub fn obstacle(&self) -> Option<u64> {
        (self.needs_page() && self.is_all_live())
            .then(|| self.pages[self.place_of(self.live.start)].newest_millis)
    }

    /// Lets go of the oldest pages, as far as all their IDs are from before `millis`.
    pub fn forget_before(&mut self, millis: u64) {
        while self.live.start + 1 < self.live.end
            && self.pages[self.place_of(self.live.start)].newest_millis < millis
        {
            self.live.start += 1;
        }
    }

    /// Returns the memo's offset. There must be no [`Self::obstacle`].
    #[inline]
    pub fn append(&mut self, memo: &Memo) -> usize {
        if self.needs_page() {
            let origin = Origin::of(memo);
            origin.encode(&mut self.turn_page(origin)[..Origin::BYTES]);
        }
        let page = &mut self.pages[self.filling];
        let offset = self.filling * self.page_bytes + page.length;
        Address::of(&self.bytes[offset]).lines_on(PREFETCH_LINES).prefetch();
        page.length += memo.encode(page.origin, &mut self.bytes[offset..offset + Memo::ROOM]);
        page.newest_millis = page.newest_millis.max(memo.id.millis());
        offset
    }

    /// Starts the next page, and returns its memory.
    #[cold]
    fn turn_page(&mut self, origin: Origin) -> &mut [u8] {
        assert!(!self.is_all_live(), "a page is forgotten before it is used again");
        while self.is_about_to_overwrite_owed_page(1) {
            self.step_snapshot();
        }
        self.filling = if self.pages.is_empty() { 0 } else { (self.filling + 1) % self.page_count };
        self.live.end += 1;
        self.pages.resize(self.pages.len().max(self.filling + 1), Page::default());
        self.pages[self.filling] = Page { origin, length: Origin::BYTES, ..Page::default() };
        self.bytes.grow_to(self.pages.len() * self.page_bytes);
        &mut self.bytes[self.filling * self.page_bytes..][..self.page_bytes]
    }

    pub fn read(&self, offset: usize) -> Memo {
        let origin = self.pages[offset >> self.page_bytes.ilog2()].origin;
        Memo::decode(origin, &mut Reader::new(&self.bytes[offset..])).expect("the index points at memos")
    }

    /// A full pass.
    pub fn sum(&self) -> Sum {
        let digest = |number| {
            let place = self.place_of(number);
            Wrapping(digest_of(number, &self.bytes[place * self.page_bytes..][..self.pages[place].length]).0)
        };
        self.live.clone().map(digest).sum()
    }

    /// Makes the snapshot that is about to begin write a page again.
    pub fn give_up_part(&mut self, number: u64) {
        if self.live.contains(&number) {
            let place = self.place_of(number);
            self.pages[place].stored = None;
        }
    }

    pub fn begin_snapshot(&mut self) {
        let mut scan = Scan { listed: self.live.clone(), ..Scan::default() };
        for number in self.live.clone() {
            let page = &self.pages[self.place_of(number)];
            match page.stored {
                Some((length, digest)) if length == page.length => scan.sum += digest.0,
                _ => scan.owed.push_back((number, page.length)),
            }
        }
        self.scan = scan;
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.scan.ready.pop_front()
    }

    /// Whether the snapshot should see to the ring first, lest a command have to wait for a whole page's copy.
    pub fn is_urgent(&self) -> bool {
        self.is_about_to_overwrite_owed_page(URGENT_PAGES)
    }

    fn is_about_to_overwrite_owed_page(&self, within_turns: u64) -> bool {
        let turns_left = |number| number + self.page_count as u64 - self.live.end;
        self.scan.owed.front().is_some_and(|&(number, _)| turns_left(number) < within_turns)
    }

    /// Copies a piece of the oldest page that is owed. False if there was nothing left to do.
    pub fn step_snapshot(&mut self) -> bool {
        let Some(&(number, length)) = self.scan.owed.front() else { return false };
        let place = self.place_of(number);
        let scan = &mut self.scan;
        if scan.copied.is_empty() {
            scan.copied.reserve_exact(length);
            scan.digest = Digest(number);
        }
        let left = &self.bytes[place * self.page_bytes..][scan.copied.len()..length];
        let piece = &left[..left.len().min(STEP_BYTES)];
        scan.copied.extend_from_slice(piece);
        scan.digest = scan.digest.then(piece);
        if scan.copied.len() == length {
            scan.owed.pop_front();
            scan.sum += scan.digest.0;
            scan.ready.push_back(Part {
                key: PartKey::Remembered(number),
                bytes: std::mem::take(&mut scan.copied),
            });
            self.pages[place].stored = Some((length, scan.digest));
        }
        true
    }

    /// Lists the finished snapshot's parts, old and new, and returns its digest.
    pub fn finish_snapshot(&self, parts: &mut Vec<PartKey>) -> Sum {
        parts.extend(self.scan.listed.clone().map(PartKey::Remembered));
        self.scan.sum
    }

    /// Has memory warmed for loading this many pages, and returns how much that is.
    pub fn expect(&mut self, pages: usize) -> usize {
        let bytes = pages.min(self.page_count) * self.page_bytes;
        self.bytes.expect(bytes);
        bytes
    }

    /// Adds the next page, shows each of its memos and their offsets to `found`, and returns its digest.
    pub fn load(
        &mut self,
        number: u64,
        bytes: &[u8],
        mut found: impl FnMut(&Memo, usize) -> Result<(), Malformed>,
    ) -> Result<Sum, Malformed> {
        if self.pages.is_empty() {
            self.live = number..number;
        }
        if number != self.live.end || number > u64::MAX / 2 {
            return Err(Malformed("a page of remembered requests is out of place"));
        }
        if bytes.len() > self.page_bytes || self.is_all_live() {
            return Err(Malformed("the checkpoint's remembered requests do not fit in id_memory"));
        }
        let mut reader = Reader::new(bytes);
        let origin = Origin::decode(&mut reader)?;
        self.turn_page(origin)[..bytes.len()].copy_from_slice(bytes);
        let end = self.filling * self.page_bytes + bytes.len();
        let mut newest_millis = 0;
        while !reader.is_empty() {
            let offset = end - reader.rest().len();
            let memo = Memo::decode(origin, &mut reader)?;
            newest_millis = newest_millis.max(memo.id.millis());
            found(&memo, offset)?;
        }
        let (length, digest) = (bytes.len(), digest_of(number, bytes));
        self.pages[self.filling] = Page { origin, length, newest_millis, stored: Some((length, digest)) };
        Ok(Wrapping(digest.0))
    }
}
