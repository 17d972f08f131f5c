//! The first answer to every request whose ID is not behind the horizon (Rule 12).
//!
//! Memos go into a [ring], and [buckets] by ID time find them again. Each has a fixed share of
//! `id_memory` and reuses its own memory, so together they stay within it whatever the traffic does.
//!
//! When either is full, the horizon moves just far enough to free its oldest page or bucket. It always stops
//! between two buckets. So every memo in a bucket is at or past the horizon, and its page is still there; and
//! the buckets are exactly what a loader builds from the pages and the horizon.
//!
//! An ID from the future keeps its page, and all later ones, until its own time is a retry window old.

mod buckets;
mod memo;
mod ring;

use wire::planted::Bug;
use wire::{Kind, Malformed, Outcome, Settings};

pub use buckets::RequestKey;
use buckets::{Buckets, Opening};
pub use memo::{Framed, Memo};
use ring::Ring;

use crate::image::Sum;
use crate::region::Address;
use crate::{Memory, OutOfMemory};

/// How `id_memory` is divided. A payment takes 26 to 29 bytes in the ring and 14 in its bucket.
/// A budget under 4 KiB is taken to be about that.
const RING_SHARE: usize = 2;
const BUCKETS_SHARE: usize = 1;

/// What is remembered under one account and ID.
pub struct Recalled {
    pub original: Option<Offset>,
    pub reversal: Option<Offset>,
    opening: Option<Opening>,
}

/// Where a memo is in the ring.
#[derive(Clone, Copy)]
pub struct Offset(usize);

/// Proof that there is room for one memo. It is almost always right where the search for its ID ended.
pub struct Room(Option<Opening>);

pub struct Remembered {
    pub ring: Ring,
    buckets: Buckets,
    /// IDs from before this millisecond are too old.
    horizon_millis: u64,
    retry_window_millis: u64,
}

impl Remembered {
    pub fn new(settings: &Settings, memory: &Memory) -> Result<Self, OutOfMemory> {
        let budget = settings.id_memory as usize;
        let for_buckets = (budget / (RING_SHARE + BUCKETS_SHARE) * BUCKETS_SHARE).max(Buckets::LEAST_BYTES);
        let retry_window_millis = settings.retry_window_millis;
        let ring = Ring::new(budget.saturating_sub(for_buckets), memory)?;
        let buckets = Buckets::new(for_buckets, ring.capacity(), retry_window_millis as usize, memory)?;
        Ok(Self { ring, buckets, horizon_millis: 0, retry_window_millis })
    }

    pub fn count(&self) -> u64 {
        self.buckets.count()
    }

    pub fn used_bytes(&self) -> u64 {
        self.ring.live_bytes() + self.buckets.used_bytes()
    }

    pub fn horizon_millis(&self) -> u64 {
        self.horizon_millis
    }

    /// Where the search for a key starts.
    #[inline]
    pub fn address_of(&self, key: &RequestKey) -> Address {
        self.buckets.address_of(key)
    }

    /// What is known of this account and ID, or the refusal if that can no longer be told.
    #[inline]
    pub fn recall(&self, key: &RequestKey) -> Result<Recalled, Outcome> {
        self.check_age(key)?;
        let (mut original, mut reversal) = (None, None);
        let opening = self.buckets.visit_candidates(key, |offset| match self.ring.read(offset) {
            memo if (memo.account, memo.id) != (key.account, key.id) => {}
            memo if memo.kind == Kind::REVERSE => reversal = Some(Offset(offset)),
            _ => original = Some(Offset(offset)),
        });
        Ok(Recalled { original, reversal, opening })
    }

    /// A recalled memo. It stays until its ID is too old.
    pub fn read(&self, offset: Offset) -> Memo {
        self.ring.read(offset.0)
    }

    #[inline]
    fn check_age(&self, key: &RequestKey) -> Result<(), Outcome> {
        if key.id.millis() < self.horizon_millis { Err(Outcome::TOO_OLD) } else { Ok(()) }
    }

    /// Makes room for one memo with this key, or returns the refusal.
    #[inline]
    pub fn make_room(
        &mut self,
        key: &RequestKey,
        recalled: &Recalled,
        now_millis: u64,
    ) -> Result<Room, Outcome> {
        if recalled.opening.is_some() && self.ring.obstacle().is_none() {
            return Ok(Room(recalled.opening));
        }
        self.forget_until_it_fits(key, now_millis).map(|()| Room(None))
    }

    #[cold]
    fn forget_until_it_fits(&mut self, key: &RequestKey, now_millis: u64) -> Result<(), Outcome> {
        loop {
            let growth =
                self.buckets.growth(key).filter(|growth| !growth.is_lopsided).ok_or(Outcome::OVERLOADED)?;
            let obstacle = match self.ring.obstacle() {
                Some(millis) => millis,
                None if self.buckets.has_room_for(growth) => return Ok(()),
                None => self.buckets.oldest().expect("an empty pool has room"),
            };
            self.forget_through(obstacle, now_millis)?;
            // The horizon may have passed the very request that moved it.
            self.check_age(key)?;
        }
    }

    fn forget_through(&mut self, millis: u64, now_millis: u64) -> Result<(), Outcome> {
        let horizon = self.buckets.end_of(millis).max(self.horizon_millis);
        if horizon > now_millis.saturating_sub(self.retry_window_millis) {
            return Err(Outcome::OVERLOADED);
        }
        if !Bug::ForgetWithoutHorizon.is_planted() {
            self.horizon_millis = horizon;
        }
        self.buckets.forget_before(horizon);
        self.ring.forget_before(horizon);
        Ok(())
    }

    #[inline]
    pub fn remember(&mut self, Room(opening): Room, key: &RequestKey, memo: &Memo) {
        let offset = self.ring.append(memo);
        match opening {
            Some(opening) => self.buckets.fill(opening, key, offset),
            None => self.buckets.insert(key, offset),
        }
    }

    /// Prepares to load this many pages, taken at this horizon.
    pub fn expect(&mut self, pages: usize, horizon_millis: u64) {
        self.horizon_millis = horizon_millis;
        let ring_bytes = self.ring.expect(pages);
        self.buckets.expect(ring_bytes / RING_SHARE * BUCKETS_SHARE);
    }

    /// Adds the next page, and returns its digest.
    pub fn load(&mut self, number: u64, bytes: &[u8]) -> Result<Sum, Malformed> {
        self.ring.load(number, bytes, |memo, offset| {
            if memo.id.millis() >= self.horizon_millis {
                let key = RequestKey::new(memo.account, memo.id);
                let growth = self.buckets.growth(&key).filter(|&growth| self.buckets.has_room_for(growth));
                growth.ok_or(Malformed("the checkpoint's IDs do not fit in id_memory"))?;
                self.buckets.insert(&key, offset);
            }
            Ok(())
        })
    }
}
