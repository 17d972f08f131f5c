//! The first answer to every request whose ID is not behind the horizon (Rule 12).
//!
//! Stored responses go into [pages], and [buckets] by ID time find them again. Each has a fixed share of
//! `id_memory` and reuses its own memory, so together they stay within it whatever the traffic does.
//!
//! When either is full, the horizon moves just far enough to free its oldest page or bucket. It always stops
//! between two buckets. So every stored response in a bucket is at or past the horizon, and its page is still there;
//! and the buckets are exactly what a loader builds from the pages and the horizon.
//!
//! An ID from the future must be kept until its own time is a retry window old. It shares a page only with
//! others like it, and opens no table by itself, so it does not take the space of the timely ones.

mod buckets;
mod forgotten_names;
mod late;
mod namesakes;
mod pages;
mod repeats;
mod stored_response;

use crate::types::{HashKey, Kind, Malformed, Outcome, Settings};

pub use crate::types::are_one_message;
use buckets::Buckets;
pub use buckets::RequestKey;
pub use forgotten_names::ForgottenNames;
use namesakes::Namesakes;
pub use namesakes::{Name, second_of};
use pages::{Pages, Stream};
pub use repeats::{Likeness, Search, seems_to_keep_its_time};
pub use stored_response::{Detail, Framed, StoredResponse};

use crate::ledger::index::Vacancy;
use crate::ledger::{Part, Rules};

/// How `id_memory` is divided. A payment takes 26 to 29 bytes in its page and 14 in its bucket.
/// A budget under 4 KiB is taken to be about that.
const PAGES_SHARE: usize = 2;
const BUCKETS_SHARE: usize = 1;
/// An ID is early if it is ahead by more than this part of the retry window. One that is not keeps its whole
/// page that much longer.
const TIMELY_PART_OF_WINDOW: u64 = 32;

/// What the table has under one account and ID, but for partial reversals and follow-ups, of which there can be several.
pub struct Recalled {
    /// Of a declined hold and the forced one that [overruled](Kind::overrules) it, this is the latter.
    pub original: Option<Offset>,
    pub reversal: Option<Offset>,
    /// Whether it has nothing at all.
    pub is_new: bool,
    vacancy: Option<Vacancy>,
}

/// Where a stored response is among the pages.
#[derive(Clone, Copy)]
pub struct Offset(usize);

/// Proof that there is space for one stored response. It is almost always right where the search for its ID ended.
pub struct Reservation {
    stream: Stream,
    vacancy: Option<Vacancy>,
}

pub struct IdempotencyTable {
    pub pages: Pages,
    buckets: Buckets,
    namesakes: Namesakes,
    /// IDs from before this millisecond are too old.
    horizon_millis: u64,
    retry_window_millis: u64,
    /// See [`Ledger::follow`](crate::ledger::Ledger::follow).
    pub rules: Rules,
}

/// What the pages and the buckets get of `budget`.
fn shares_of(budget: u64) -> (usize, usize) {
    let budget = budget as usize;
    let for_buckets = (budget / (PAGES_SHARE + BUCKETS_SHARE) * BUCKETS_SHARE).max(Buckets::LEAST_BYTES);
    (budget.saturating_sub(for_buckets), for_buckets)
}

impl IdempotencyTable {
    pub fn new(settings: &Settings) -> Self {
        let (for_pages, for_buckets) = shares_of(settings.id_memory);
        let retry_window_millis = settings.retry_window_millis;
        let pages = Pages::new(for_pages);
        let buckets = Buckets::new(for_buckets, pages.capacity(), retry_window_millis as usize);
        Self {
            pages,
            buckets,
            namesakes: Namesakes::new(settings.id_memory),
            horizon_millis: 0,
            retry_window_millis,
            rules: Rules::Sixth,
        }
    }

    /// The sizes of pages, segments and buckets stay those that suited the first budget.
    pub fn set_budget(&mut self, budget: u64) {
        let (for_pages, for_buckets) = shares_of(budget);
        self.pages.set_budget(for_pages);
        self.buckets.set_budget(for_buckets);
    }

    pub fn horizon_millis(&self) -> u64 {
        self.horizon_millis
    }

    /// What is known of this account and ID, or the refusal if that can no longer be told.
    pub fn recall(&self, key: &RequestKey) -> Result<Recalled, Outcome> {
        self.check_age(key)?;
        let (mut original, mut reversal, mut has_others) = (None, None, false);
        let vacancy = self.buckets.visit_candidates(key, |offset| match self.pages.read(offset) {
            stored_response if (stored_response.account, stored_response.id) != (key.account, key.id) => {}
            stored_response if stored_response.kind == Kind::REVERSE => reversal = Some(Offset(offset)),
            StoredResponse { kind, .. } if kind == Kind::REVERSE_PART || kind.is_follow_up() => {
                has_others = true
            }
            stored_response if stored_response.kind.is_late() => {}
            stored_response if original.is_some() && stored_response.kind != Kind::FORCE_HOLD => {}
            _ => original = Some(Offset(offset)),
        });
        Ok(Recalled {
            original,
            reversal,
            is_new: original.is_none() && reversal.is_none() && !has_others,
            vacancy,
        })
    }

    /// Every stored response under this key, in no particular order.
    pub fn all_under(&self, key: &RequestKey) -> Vec<StoredResponse> {
        let mut all = Vec::new();
        self.buckets.visit_candidates(key, |offset| all.push(self.pages.read(offset)));
        all.retain(|stored_response| (stored_response.account, stored_response.id) == (key.account, key.id));
        all
    }

    /// A recalled stored response. It stays until its ID is too old.
    pub fn read(&self, offset: Offset) -> StoredResponse {
        self.pages.read(offset.0)
    }

    fn check_age(&self, key: &RequestKey) -> Result<(), Outcome> {
        if key.id.millis() < self.horizon_millis { Err(Outcome::TOO_OLD) } else { Ok(()) }
    }

    /// Makes space for one stored response with this key, or returns the refusal.
    pub fn reserve(
        &mut self,
        key: &RequestKey,
        recalled: &Recalled,
        now_millis: u64,
    ) -> Result<Reservation, Outcome> {
        let is_early = key.id.millis() > now_millis + self.retry_window_millis / TIMELY_PART_OF_WINDOW;
        let stream = if is_early { Stream::Early } else { Stream::Timely };
        if recalled.vacancy.is_some() && self.pages.obstacle(stream).is_none() {
            return Ok(Reservation { stream, vacancy: recalled.vacancy });
        }
        self.forget_until_it_fits(key, stream, now_millis).map(|()| Reservation { stream, vacancy: None })
    }

    fn forget_until_it_fits(
        &mut self,
        key: &RequestKey,
        stream: Stream,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        if let Some(horizon) = self.buckets.surplus().and_then(|millis| self.horizon_past(millis, now_millis))
        {
            self.move_horizon(horizon);
        }
        loop {
            // The horizon may have passed the very request that moved it.
            self.check_age(key)?;
            let need = self.buckets.need(key).filter(|need| !need.is_lopsided).ok_or(Outcome::OVERLOADED)?;
            let obstacle = match self.pages.obstacle(stream) {
                Some(millis) => millis,
                None if self.buckets.has_space_for(need) => return Ok(()),
                None => self.buckets.oldest().expect("an empty pool has room"),
            };
            let horizon = self.horizon_past(obstacle, now_millis);
            self.move_horizon(horizon.ok_or(Outcome::OVERLOADED)?);
        }
    }

    /// The nearest horizon that forgets `millis`, unless it is within the retry window.
    fn horizon_past(&self, millis: u64, now_millis: u64) -> Option<u64> {
        let horizon = self.buckets.end_of(millis).max(self.horizon_millis);
        (horizon <= now_millis.saturating_sub(self.retry_window_millis)).then_some(horizon)
    }

    fn move_horizon(&mut self, horizon: u64) {
        self.horizon_millis = horizon;
        self.buckets.forget_before(horizon);
        self.namesakes.forget_before(horizon, self.keeps_names());
        self.pages.forget_before(horizon);
    }

    pub fn remember(
        &mut self,
        Reservation { stream, vacancy }: Reservation,
        key: &RequestKey,
        stored_response: &StoredResponse,
    ) {
        let offset = self.pages.append(stream, stored_response);
        self.namesakes.note(stored_response, self.horizon_millis, self.keeps_names());
        match vacancy {
            Some(vacancy) => self.buckets.fill(vacancy, key, offset),
            None => self.buckets.insert(key, offset),
        }
    }

    fn keeps_names(&self) -> bool {
        self.rules >= Rules::Sixth
    }

    /// Notes the name of a late request, whose decision is only under a stand-in.
    pub fn note_late_name(&mut self, stored_response: &StoredResponse) {
        if self.keeps_names() {
            self.namesakes.note_forgotten(stored_response);
        }
    }

    /// The part of a checkpoint that has the forgotten names.
    pub fn names_part(&self) -> Option<Part> {
        self.namesakes.forgotten.part()
    }

    pub fn load_names(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        self.namesakes.forgotten.load(bytes)
    }

    /// Prepares to load pages that were taken at this horizon.
    pub fn expect(&mut self, horizon_millis: u64) {
        self.horizon_millis = horizon_millis;
    }

    /// Adds the next page.
    pub fn load(&mut self, hash_key: &HashKey, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        self.pages.load(number, bytes, |stored_response, offset| {
            // The checkpoint has the forgotten names already.
            self.namesakes.note(stored_response, self.horizon_millis, false);
            if stored_response.id.millis() >= self.horizon_millis {
                self.buckets
                    .load(RequestKey::new(hash_key, stored_response.account, stored_response.id), offset)?;
            }
            Ok(())
        })
    }
}
