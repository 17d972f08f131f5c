//! What has lately been decided under old IDs.
//!
//! The table forgets by the time in an ID, and not by the time of the decision. A request with an old ID may thus be
//! decided now and forgotten a moment later, before any archive has it. A [late](types::Late) request for that ID would
//! then find it in neither place, and give the money back twice.
//!
//! So whatever is decided under an old ID is also filed under a *stand-in* ID, made of the current period of ledger time and
//! a keyed hash of the real one. Those are forgotten in the order of their decisions, like any others, and need no memory or
//! checkpoint of their own. A late request searches the periods from the archive's end until now. An ID is *old* after
//! the retry window, so a decision that left no stand-in was made by then, and the archive must reach past that too.
//!
//! The stand-in of an event, or of a late request, has its answer. Any other is a bare *mark*, which makes a late request wait until
//! the archive has passed it.

use std::ops::RangeInclusive;

use types::planted::Bug;
use types::{HashKey, Kind, Outcome, RequestId};

use super::chains::{Chain, derived};
use super::{Detail, Framed, IdempotencyTable, RequestKey, Reservation, StoredResponse};

const PERIODS_IN_WINDOW: u64 = 8;
/// Bounds the work of a late request, and so how far the archive may lag: four retry windows.
const MOST_PERIODS: u64 = 32;
/// How many bare marks an ID gets in one period. The last of them stands for the rest of the period.
const MOST_MARKS: usize = 8;

/// Proof that there is space for one stand-in.
pub struct LateReservation(Reservation, RequestKey);

impl IdempotencyTable {
    /// Whether a decision under this ID must be [marked](Self::mark_if_old).
    #[inline]
    pub fn is_old(&self, id: RequestId, now_millis: u64) -> bool {
        id.millis() + self.retry_window_millis < now_millis
    }

    /// The earliest time of an ID that is not old.
    pub fn start_of_window(&self, now_millis: u64) -> u64 {
        now_millis.saturating_sub(self.retry_window_millis)
    }

    fn period_millis(&self) -> u64 {
        (self.retry_window_millis / PERIODS_IN_WINDOW).max(1)
    }

    /// A restore may have put the horizon a little past what is old, and an ID in a hole is not old at all.
    pub(super) fn must_mark(&self, id: RequestId, now_millis: u64) -> bool {
        (self.is_old(id, now_millis) || self.has_forgotten(id.millis())) && !Bug::NoMarkForOldId.is_planted()
    }

    /// The stand-ins of `key` in the period of `millis`.
    pub(super) fn chain_at(&self, hash_key: &HashKey, key: &RequestKey, millis: u64) -> Chain {
        let id = derived(hash_key, key.id, millis - millis % self.period_millis(), 0);
        let mut chain = self.chain(hash_key, &RequestKey::new(hash_key, key.account, id));
        chain.entries.retain(|stored| stored.kind.is_late());
        chain
    }

    /// Notes that something is about to be decided under the ID of `key`, if that is old, or returns the refusal.
    pub fn mark_if_old(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        framed: Framed,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        if !self.must_mark(key.id, now_millis) {
            return Ok(());
        }
        let stand_ins = self.chain_at(hash_key, key, now_millis).entries;
        let marks = Vec::from_iter(stand_ins.iter().filter(|stored| stored.kind == StoredResponse::MARK));
        if marks.iter().any(|mark| mark.decided_millis() >= now_millis) {
            return Ok(());
        }
        let end_of_period = (now_millis + 1).next_multiple_of(self.period_millis()) - 1;
        let until_millis = if marks.len() + 1 < MOST_MARKS { now_millis } else { end_of_period };
        let reservation = self.reserve_late(hash_key, key, StoredResponse::MARK, now_millis)?;
        let mark = StoredResponse::bare(StoredResponse::MARK, key, framed, Detail::default());
        self.remember_late(reservation, &mark, until_millis);
        Ok(())
    }

    /// The first answer to a late request of this kind and with these terms, if it has had one. It is refused unless nothing
    /// else can have been decided under its ID since the archive's end.
    pub fn recall_late(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        (kind, terms): (Kind, u64),
        complete_before_millis: u64,
        now_millis: u64,
    ) -> Result<Option<StoredResponse>, Outcome> {
        let stand_ins = self.stand_ins_since(hash_key, key, complete_before_millis, now_millis)?;
        let is_unseen = |stored: &StoredResponse| stored.decided_millis() >= complete_before_millis;
        match stand_ins.iter().find(|stored| (stored.kind.base(), stored.terms) == (kind, terms)) {
            None if stand_ins.iter().any(is_unseen) => Err(Outcome::ARCHIVE_BEHIND),
            first => Ok(first.copied()),
        }
    }

    /// Those of `key` from the period of the archive's end on, or the refusal if some may be forgotten.
    pub fn stand_ins_since(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        complete_before_millis: u64,
        now_millis: u64,
    ) -> Result<Vec<StoredResponse>, Outcome> {
        let period = self.period_millis();
        let (first, last) = (complete_before_millis / period, now_millis / period);
        let spans_meet = complete_before_millis <= now_millis
            && last - first < MOST_PERIODS
            && first * period >= self.horizon_millis()
            && !self.holes.meets(&(first * period..now_millis + 1))
            && self.is_old(key.id, complete_before_millis);
        if !spans_meet && !Bug::TrustAnyArchive.is_planted() {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        Ok(self.stand_ins_in(hash_key, key, first.max(last.saturating_sub(MOST_PERIODS))..=last))
    }

    /// Those of `key` in the last retry window.
    pub fn latest_stand_ins(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        now_millis: u64,
    ) -> Vec<StoredResponse> {
        let last = now_millis / self.period_millis();
        self.stand_ins_in(hash_key, key, last.saturating_sub(PERIODS_IN_WINDOW)..=last)
    }

    fn stand_ins_in(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        periods: RangeInclusive<u64>,
    ) -> Vec<StoredResponse> {
        periods
            .flat_map(|number| self.chain_at(hash_key, key, number * self.period_millis()).entries)
            .collect()
    }

    /// Makes space for a stand-in of this kind for `key`, or returns the refusal.
    pub fn reserve_late(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        kind: Kind,
        now_millis: u64,
    ) -> Result<LateReservation, Outcome> {
        let key = self.chain_at(hash_key, key, now_millis).end;
        let reservation = self.reserve(&key, kind, now_millis);
        // It is not the request's own ID that would be too old.
        Ok(LateReservation(reservation.or(Err(Outcome::OVERLOADED))?, key))
    }

    /// Files `stored_response` under its stand-in.
    pub fn remember_late(
        &mut self,
        LateReservation(reservation, key): LateReservation,
        stored_response: &StoredResponse,
        now_millis: u64,
    ) {
        self.remember(reservation, &key, &stored_response.as_stand_in(key.id, now_millis));
    }
}
