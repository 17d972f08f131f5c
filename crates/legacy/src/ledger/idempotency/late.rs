//! What has lately been decided under old IDs.
//!
//! The table forgets by the time in an ID, and not by the time of the decision. A request with an old ID may thus be
//! decided now and forgotten a moment later, before any archive has it. A [late](crate::types::Late) request for that ID would
//! then find it in neither place, and give the money back twice.
//!
//! So whatever is decided under an old ID is also filed under a *stand-in* ID, made of the current period of ledger time and
//! a keyed hash of the real one. Those are forgotten in the order of their decisions, like any others, and need no memory or
//! checkpoint of their own. A late request searches the periods from the archive's end until now. An ID is *old* after
//! the retry window, so a decision that left no stand-in was made by then, and the archive must reach past that too.

use crate::types::{AccountId, HashKey, HashUse, Kind, Outcome, RequestId};
use xxhash_rust::xxh3::xxh3_128;

use super::{Detail, Framed, IdempotencyTable, RequestKey, Reservation, StoredResponse};
use crate::ledger::Rules;
use crate::ledger::annex::Day;

const PERIODS_IN_WINDOW: u64 = 8;
/// Bounds the work of a late request, and so how far the archive may lag: four retry windows.
const MOST_PERIODS: u64 = 32;
/// The kind of a stand-in that says only that something was decided.
const MARK: Kind = Kind(Kind::LATE);

/// Proof that there is space for one stand-in.
pub struct LateReservation(Reservation, RequestKey);

impl IdempotencyTable {
    /// Whether a decision under this ID must be [marked](Self::mark).
    pub fn is_old(&self, id: RequestId, now_millis: u64) -> bool {
        id.millis() + self.retry_window_millis < now_millis
    }

    fn period_millis(&self) -> u64 {
        (self.retry_window_millis / PERIODS_IN_WINDOW).max(1)
    }

    fn stand_in(&self, hash_key: &HashKey, account: AccountId, id: RequestId, millis: u64) -> RequestKey {
        let start = millis - millis % self.period_millis();
        // The real ID is not kept, so whoever could make two stand-ins collide would get another request's answer.
        let half = |which| {
            u128::from(hash_key.hash_words(HashUse::StandIn, [id.0 as u64, (id.0 >> 64) as u64, which]))
        };
        let unique =
            if self.rules >= Rules::Sixth { half(1) << 64 | half(0) } else { xxh3_128(&id.0.to_le_bytes()) };
        RequestKey::new(hash_key, account, RequestId::new(start, unique))
    }

    /// Notes that something is about to be decided under the old ID of `key`, or returns the refusal.
    pub fn mark(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        framed: Framed,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        self.mark_with(hash_key, key, 0, framed, now_millis)
    }

    /// The same under its name alone, if it can be a card network's message, which may come again with another time.
    pub fn mark_name(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        framed: Framed,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        if !self.matches_far_repeats(key) {
            return Ok(());
        }
        self.mark_with(hash_key, &name_of(hash_key, key), key.id.millis(), framed, now_millis)
    }

    fn mark_with(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        terms: u64,
        framed: Framed,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        let &RequestKey { account, id, .. } = key;
        let (kind, outcome) = (MARK, Outcome::UNKNOWN);
        let mark = StoredResponse { account, id, kind, terms, outcome, balance: 0, framed, detail: None };
        let reservation = self.reserve_late(hash_key, key, now_millis)?;
        self.remember_late(reservation, &mark, now_millis);
        Ok(())
    }

    /// Refuses unless the archive has all that was decided under old IDs with the name of `key` and another time.
    pub(super) fn check_name_is_archived(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        complete_before_millis: u64,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        let marks =
            self.stand_ins_since(hash_key, &name_of(hash_key, key), complete_before_millis, now_millis)?;
        let is_unseen = |mark: &StoredResponse| {
            mark.terms != key.id.millis() && decided_millis(mark) >= complete_before_millis
        };
        if marks.iter().any(is_unseen) { Err(Outcome::ARCHIVE_BEHIND) } else { Ok(()) }
    }

    /// Refuses unless the archive has all that was decided under the forgotten ID of `key`.
    pub fn check_is_archived(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        complete_before_millis: u64,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        let stand_ins = self.stand_ins_since(hash_key, key, complete_before_millis, now_millis)?;
        let is_unseen = |stored: &StoredResponse| decided_millis(stored) >= complete_before_millis;
        if stand_ins.iter().any(is_unseen) { Err(Outcome::ARCHIVE_BEHIND) } else { Ok(()) }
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
        let is_unseen = |stored: &StoredResponse| decided_millis(stored) >= complete_before_millis;
        match stand_ins.iter().find(|stored| (stored.kind.base(), stored.terms) == (kind, terms)) {
            None if stand_ins.iter().any(is_unseen) => Err(Outcome::ARCHIVE_BEHIND),
            first => Ok(first.copied()),
        }
    }

    /// Those of `key` from the period of the archive's end on, or the refusal if some may be forgotten.
    fn stand_ins_since(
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
            && first * period >= self.horizon_millis
            && self.is_old(key.id, complete_before_millis);
        if !spans_meet {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        Ok((first.max(last.saturating_sub(MOST_PERIODS))..=last)
            .flat_map(|number| self.all_under(&self.stand_in(hash_key, key.account, key.id, number * period)))
            .filter(|stored| stored.kind.is_late())
            .collect())
    }

    /// Makes space for a stand-in for `key`, or returns the refusal.
    pub fn reserve_late(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        now_millis: u64,
    ) -> Result<LateReservation, Outcome> {
        let key = self.stand_in(hash_key, key.account, key.id, now_millis);
        let reservation = self.recall(&key).and_then(|recalled| self.reserve(&key, &recalled, now_millis));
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
        let detail = Some(Detail { day: Day(now_millis), ..stored_response.detail.unwrap_or_default() });
        let kind = Kind(stored_response.kind.0 | Kind::LATE);
        self.remember(reservation, &key, &StoredResponse { id: key.id, kind, detail, ..*stored_response });
    }
}

/// Stands for all its times.
fn name_of(hash_key: &HashKey, key: &RequestKey) -> RequestKey {
    RequestKey::new(hash_key, key.account, RequestId::new(0, key.id.0))
}

/// No reversal goes by a stand-in, so it has the time of its decision in place of the day.
fn decided_millis(stand_in: &StoredResponse) -> u64 {
    stand_in.detail.unwrap_or_default().day.0
}
