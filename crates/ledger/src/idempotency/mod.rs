//! The first answer to every request whose ID is neither behind the horizon nor in a [hole](holes) (Rule 12).
//!
//! Stored responses go into [pages], and [buckets] by ID time find them again. Each has a fixed share of
//! `id_memory` and reuses its own memory, so together they stay within it whatever the traffic does.
//!
//! When either is full, the horizon moves just far enough to free its oldest page or bucket. It always stops
//! between two buckets. So every stored response in a bucket is at or past the horizon, and its page is still there;
//! and the buckets are exactly what a loader builds from the pages, the horizon and the holes.
//!
//! An ID from the future must be kept until its own time is a retry window old. It shares a page only with
//! others like it, and opens no table by itself, so it does not take the space of the timely ones.

mod buckets;
mod chains;
mod holes;
mod late;
mod page;
mod pages;
mod residue;
mod room;
mod runs;
mod stored_response;
mod streams;
mod tables;

use types::planted::Bug;
use types::{HashKey, Kind, Malformed, Outcome, Settings};

pub use buckets::RequestKey;
use buckets::{Buckets, Vacancy};
pub use chains::Note;
use holes::Holes;
pub use pages::PageSpan;
use pages::{Block, Pages};
pub use residue::{page_from, residue_of};
use room::Gauge;
pub use runs::Ids;
use runs::Lately;
pub use stored_response::{Detail, Framed, Origin, StoredEvent, StoredResponse};
use streams::Stream;
pub use streams::Streams;

use crate::image::Sum;
use crate::region::BATCH;
use crate::self_check::Checked;
use crate::undo::{UndoStep, Value};
use crate::{Memory, OutOfMemory};

/// How `id_memory` is divided. A payment takes 21 to 24 bytes in its page and 7 in its bucket.
/// A budget under 4 KiB is taken to be about that.
const PAGES_SHARE: usize = 3;
const BUCKETS_SHARE: usize = 1;

/// Proof that there is space for one stored response.
pub struct Reservation {
    stream: Stream,
    vacancy: Option<Vacancy>,
}

pub struct IdempotencyTable {
    pub pages: Pages,
    streams: Streams,
    buckets: Buckets,
    /// IDs from before this millisecond are too old.
    horizon_millis: Value<Checked<u64>>,
    holes: Value<Checked<Holes>>,
    retry_window_millis: u64,
    /// What the wall clocks said, unless slots tell the time. It is set as each entry begins, and so needs no undoing.
    pub wall_millis: Option<u64>,
    /// How often it had no space for an ID, or none for that sender's. This is no part of the state, and is never undone.
    pub refusals: u64,
    /// Nor are these.
    gauge: Gauge,
    lately: Lately,
    run_blocks: [Block; BATCH],
}

/// What the pages and the buckets get of `budget`.
fn shares_of(budget: u64) -> (usize, usize) {
    let budget = budget as usize;
    let for_buckets = (budget / (PAGES_SHARE + BUCKETS_SHARE) * BUCKETS_SHARE).max(Buckets::LEAST_BYTES);
    (budget.saturating_sub(for_buckets), for_buckets)
}

impl IdempotencyTable {
    pub fn new(settings: &Settings, memory: &Memory) -> Result<Self, OutOfMemory> {
        let (for_pages, for_buckets) = shares_of(settings.id_memory);
        let retry_window_millis = settings.retry_window_millis;
        let pages = Pages::new(for_pages, memory)?;
        let buckets = Buckets::new(for_buckets, pages.last_block(), retry_window_millis as usize, memory)?;
        Ok(Self {
            streams: Streams::new(retry_window_millis, pages.count_in(for_pages)),
            pages,
            buckets,
            horizon_millis: Value::default(),
            holes: Value::default(),
            retry_window_millis,
            wall_millis: None,
            refusals: 0,
            gauge: Gauge::default(),
            lately: Lately::NONE,
            run_blocks: [Block(0); _],
        })
    }

    /// The sizes of pages, segments and buckets stay those that suited the first budget.
    pub fn set_budget(&mut self, budget: u64) {
        let (for_pages, for_buckets) = shares_of(budget);
        self.pages.set_budget(for_pages);
        self.buckets.set_budget(for_buckets);
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self {
            pages,
            streams: _,
            buckets,
            horizon_millis,
            holes,
            retry_window_millis: _,
            wall_millis: _,
            refusals: _,
            gauge: _,
            lately: _,
            run_blocks: _,
        } = self;
        pages.undo_step(undo_step);
        buckets.undo_step(undo_step);
        horizon_millis.undo_step(undo_step);
        holes.undo_step(undo_step);
    }

    pub fn count(&self) -> u64 {
        self.buckets.count()
    }

    pub fn used_bytes(&self) -> u64 {
        self.pages.live_bytes() + self.buckets.used_bytes() as u64
    }

    pub fn horizon_millis(&self) -> u64 {
        **self.horizon_millis
    }

    pub fn has_sound_totals(&self) -> bool {
        self.horizon_millis.is_sound() && self.holes.is_sound()
    }

    /// What is known of this account and ID, or the refusal if that can no longer be told.
    #[inline]
    pub fn recall(&self, key: &RequestKey) -> Result<Vec<StoredResponse>, Outcome> {
        self.check_age(key).map(|()| self.all_under(key))
    }

    /// Every stored response under this key.
    pub fn all_under(&self, key: &RequestKey) -> Vec<StoredResponse> {
        let blocks = if self.holes.has(key.id.millis()) { Vec::new() } else { self.buckets.blocks_of(key) };
        self.pages.find(blocks, key.account, key.id)
    }

    #[inline]
    pub fn check_age(&self, key: &RequestKey) -> Result<(), Outcome> {
        let is_too_old = self.has_forgotten(key.id.millis()) && !Bug::ForgetWithoutHorizon.is_planted();
        if is_too_old { Err(Outcome::TOO_OLD) } else { Ok(()) }
    }

    #[inline(always)]
    fn has_forgotten(&self, millis: u64) -> bool {
        millis < **self.horizon_millis || self.holes.has(millis)
    }

    /// The short way to a reservation, for an ID that is not old, has nothing under it, and fits with nothing forgotten. It changes
    /// nothing, and every replica gets one for the same commands.
    #[inline(always)]
    pub fn claim(&self, key: &RequestKey, kind: Kind, now_millis: u64) -> Option<Reservation> {
        if self.is_old(key.id, now_millis) || self.check_age(key).is_err() {
            return None;
        }
        let stream = self.stream_of(key, now_millis);
        self.pages.place_with(stream, StoredResponse::space_for(kind))?;
        let vacancy = self.buckets.vacancy_for_new(key);
        (vacancy.is_some() || self.is_new_after_all(*key)).then_some(Reservation { stream, vacancy })
    }

    /// About one new ID in a thousand matches another's cell.
    #[cold]
    fn is_new_after_all(&self, key: RequestKey) -> bool {
        self.buckets.takes_at_once(&key) && self.all_under(&key).is_empty()
    }

    /// Makes space for one stored response with this key and kind, or returns the refusal.
    pub fn reserve(&mut self, key: &RequestKey, kind: Kind, now_millis: u64) -> Result<Reservation, Outcome> {
        self.check_age(key)?;
        let (stream, space) = (self.stream_of(key, now_millis), StoredResponse::space_for(kind));
        if !(self.buckets.takes_at_once(key) && self.pages.place_with(stream, space).is_some()) {
            self.forget_until_they_fit(&[*key], stream, space, now_millis)?;
        }
        Ok(Reservation { stream, vacancy: None })
    }

    #[inline(always)]
    fn stream_of(&self, key: &RequestKey, now_millis: u64) -> Stream {
        self.streams.of(key.id.millis(), now_millis, self.wall_millis)
    }

    /// The keys must be in different buckets, as an old ID and its stand-in are.
    #[cold]
    fn forget_until_they_fit(
        &mut self,
        keys: &[RequestKey],
        stream: Stream,
        space: usize,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        if let Some(horizon) = self.buckets.surplus().and_then(|millis| self.horizon_past(millis, now_millis))
        {
            self.move_horizon(horizon);
        }
        loop {
            // The horizon may have passed the very request that moved it.
            keys.iter().try_for_each(|key| self.check_age(key))?;
            let need = keys.iter().map(|key| self.buckets.bytes_for(key)).sum();
            let obstacle = match self.pages.obstacle(stream, keys.len(), space) {
                Some(millis) => millis,
                None if self.buckets.has_space_for(need) => return Ok(()),
                None => self.buckets.oldest().expect("an empty pool has room"),
            };
            if let Some(horizon) = self.horizon_past(obstacle, now_millis) {
                let before = self.used_bytes();
                self.move_horizon(horizon);
                assert!(
                    self.used_bytes() < before,
                    "the horizon frees the page or the bucket that it passes"
                );
            } else if !self.forget_spent(now_millis) {
                self.refusals += 1;
                return Err(Outcome::OVERLOADED);
            }
        }
    }

    /// The nearest horizon that forgets `millis`, unless it is within the retry window.
    fn horizon_past(&self, millis: u64, now_millis: u64) -> Option<u64> {
        let horizon = self.buckets.end_of(millis).max(**self.horizon_millis);
        (horizon <= now_millis.saturating_sub(self.retry_window_millis)).then_some(horizon)
    }

    fn move_horizon(&mut self, horizon: u64) {
        self.horizon_millis.set(horizon);
        self.buckets.forget_before(horizon);
        self.pages.forget_before(horizon);
        self.end_passed_holes();
    }

    #[inline(always)]
    pub fn remember(
        &mut self,
        Reservation { stream, vacancy }: Reservation,
        key: &RequestKey,
        stored_response: &StoredResponse,
    ) {
        if Bug::ForgetWithoutHorizon.is_planted() && self.has_forgotten(key.id.millis()) {
            return;
        }
        self.gauge.count_ids(1);
        self.lately.add(key.hash);
        let block = self.pages.append(stream, stored_response);
        self.buckets.insert(vacancy, key, block);
    }

    /// Moves the horizon to `millis` at least, whatever the retry window.
    pub fn forget_before(&mut self, millis: u64) {
        if millis > **self.horizon_millis {
            self.move_horizon(self.buckets.end_of(millis - 1));
        }
    }

    /// Inserts another shard's stored response, unless it is too old by then. The error is the refusal for lack of
    /// space.
    pub fn adopt(
        &mut self,
        hash_key: &HashKey,
        stored_response: &StoredResponse,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        let key = RequestKey::new(hash_key, stored_response.account, stored_response.id);
        match self.reserve(&key, stored_response.kind, now_millis) {
            Ok(reservation) => self.remember(reservation, &key, stored_response),
            Err(Outcome::TOO_OLD) => {}
            Err(refusal) => return Err(refusal),
        }
        Ok(())
    }

    /// Prepares to load this many pages, taken at this horizon.
    pub fn expect(&mut self, pages: usize, horizon_millis: u64) {
        self.horizon_millis.set(horizon_millis);
        let page_bytes = self.pages.expect(pages);
        self.buckets.expect(page_bytes / PAGES_SHARE * BUCKETS_SHARE);
    }

    /// Adds the next page, and returns its digest.
    pub fn load(&mut self, hash_key: &HashKey, number: u64, bytes: &[u8]) -> Result<Sum, Malformed> {
        let (buckets, mut batch) = (&mut self.buckets, Vec::with_capacity(BATCH));
        let digest = self.pages.load(number, bytes, |account, id, block| {
            if id.millis() >= **self.horizon_millis && !self.holes.has(id.millis()) {
                batch.push((account, id, block));
            }
            if batch.len() == BATCH {
                buckets.load(hash_key, &batch);
                batch.clear();
            }
        })?;
        buckets.load(hash_key, &batch);
        buckets
            .has_space_for(0)
            .then_some(digest)
            .ok_or(Malformed("the checkpoint's IDs do not fit in id_memory"))
    }
}
