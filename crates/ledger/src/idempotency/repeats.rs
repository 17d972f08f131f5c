//! Messages that a card network repeats with a new time.
//!
//! The ID of an ISO 8583 message is a whole second and a hash of its other naming fields. A repeat with a new time
//! therefore differs from its original only in the second, and can look for it one second at a time.
//!
//! That is too slow for every original, although one may arrive after its repeat. So a repeat leaves a *pointer* under the
//! end of its period, with the ID that has won: the original's if that had arrived, and otherwise its own. A request that
//! has lost is refused as `renamed`, and is sent again under the winner's ID.

use types::{HashKey, Kind, Outcome, RequestId};

use super::{Detail, Framed, IdempotencyTable, RequestKey, StoredResponse};

const SECOND: u64 = 1_000;
const PERIOD_MILLIS: u64 = 8 * SECOND;
/// How much later than its original's the time of a repeat may be: the retry window, and a minute to spare.
const SPAN_MILLIS: u64 = 180 * SECOND;

/// Whether it can be the ID of an ISO 8583 message.
#[inline]
pub fn has_whole_second(id: RequestId) -> bool {
    id.millis().is_multiple_of(SECOND)
}

/// Whether one of these IDs can be that of a repeat of the other.
pub fn are_one_message(one: RequestId, other: RequestId) -> bool {
    RequestId::new(one.millis(), other.0) == one && one.millis().abs_diff(other.millis()) <= SPAN_MILLIS
}

impl IdempotencyTable {
    /// The time of each repeat of `key` from the period of `from` to that of `to`, and of its winner.
    fn pointers(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        from: u64,
        to: u64,
    ) -> impl Iterator<Item = (u64, u64)> {
        (from / PERIOD_MILLIS..=to / PERIOD_MILLIS)
            .flat_map(move |period| self.all_under(&pointer_key(hash_key, key, period * PERIOD_MILLIS)))
            .filter(|stored| stored.kind == Kind::FIND_ORIGINAL)
            .map(|pointer| (pointer.terms, pointer.detail.unwrap_or_default().amount))
    }

    /// The ID that has won, if `key` is that of a repeat or has had one.
    pub fn winner(&self, hash_key: &HashKey, key: &RequestKey, now_millis: u64) -> Option<RequestId> {
        let own = Some(key.id).filter(|&id| has_whole_second(id))?.millis();
        let last = (own + SPAN_MILLIS).min(now_millis + RequestId::MOST_MILLIS_AHEAD);
        let (_, winner) =
            self.pointers(hash_key, key, own, last).filter(|&(repeat, _)| repeat >= own).min()?;
        Some(RequestId::new(winner, key.id.0))
    }

    /// The ID under which the repeat `key` is to be decided, or the refusal.
    pub fn find_original(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        framed: Framed,
        now_millis: u64,
    ) -> Result<RequestId, Outcome> {
        let &RequestKey { account, id, .. } = key;
        if !has_whole_second(id) || self.check_age(key).is_err() || !self.all_under(key).is_empty() {
            return Ok(id);
        } else if let Some(winner) = self.winner(hash_key, key, now_millis) {
            return Ok(winner);
        }
        let (own, first) = (id.millis(), id.millis().saturating_sub(SPAN_MILLIS));
        let is_used = |&millis: &u64| {
            !self.all_under(&RequestKey::new(hash_key, account, RequestId::new(millis, id.0))).is_empty()
        };
        let used = (first / SECOND..own / SECOND).rev().map(|second| second * SECOND).find(is_used);
        let latest =
            self.pointers(hash_key, key, first, own).chain(used.map(|millis| (millis, millis))).max();
        let winner = latest.map_or(own, |(_, winner)| winner);

        let key = pointer_key(hash_key, key, own);
        let reservation = self.recall(&key).and_then(|recalled| self.reserve(&key, &recalled, now_millis));
        let (kind, outcome, detail) = (Kind::FIND_ORIGINAL, Outcome::OK, Some(Detail::moved(winner)));
        let pointer =
            StoredResponse { account, id: key.id, kind, terms: own, outcome, balance: 0, framed, detail };
        self.remember(reservation.or(Err(Outcome::OVERLOADED))?, &key, &pointer);
        Ok(RequestId::new(winner, id.0))
    }
}

/// It has the period's last millisecond, which is no message's, and is forgotten after all of them.
fn pointer_key(hash_key: &HashKey, key: &RequestKey, millis: u64) -> RequestKey {
    let last = millis - millis % PERIOD_MILLIS + PERIOD_MILLIS - 1;
    RequestKey::new(hash_key, key.account, RequestId::new(last, key.id.0))
}
