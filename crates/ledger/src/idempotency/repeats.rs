//! Messages that a card network repeats with a new time.
//!
//! The ID of an ISO 8583 message is a whole second and a hash of its other naming fields. A repeat with a new time
//! therefore differs from its original only in the second, and can look for it one second at a time.
//!
//! That is too slow for every original, although one may arrive after its repeat. So a repeat leaves a *pointer* under the
//! end of its period, with the ID that has won: the original's if that had arrived, and otherwise its own. A request that
//! has lost is refused as `renamed`, and is sent again under the winner's ID.
//!
//! A terminal may use a trace number again, so a repeat passes over any request that it is [not like](Likeness).

use types::{FollowUp, HashKey, Kind, Outcome, RequestId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Detail, Framed, IdempotencyTable, RequestKey, StoredResponse};

const SECOND: u64 = 1_000;
const PERIOD_MILLIS: u64 = 8 * SECOND;
const SPAN_MILLIS: u64 = FollowUp::REPEAT_SECONDS * SECOND;

/// Whether it can be the ID of an ISO 8583 message.
#[inline]
pub fn has_whole_second(id: RequestId) -> bool {
    id.millis().is_multiple_of(SECOND)
}

/// Whether one of these IDs can be that of a repeat of the other.
pub fn are_one_message(one: RequestId, other: RequestId) -> bool {
    RequestId::new(one.millis(), other.0) == one && one.millis().abs_diff(other.millis()) <= SPAN_MILLIS
}

/// What all copies of a message have in common besides their name, as far as it is known.
#[derive(Clone, Copy, Default)]
pub struct Likeness {
    /// The kind and the terms of its request.
    pub request: Option<(Kind, u64)>,
    /// See [`Detail::reference`].
    pub reference: u16,
}

impl Likeness {
    /// The reference of a message with this retrieval number. Two that collide are merely not told apart.
    pub fn reference_of(retrieval_number: &str) -> u16 {
        if retrieval_number.is_empty() { 0 } else { (xxh3_64(retrieval_number.as_bytes()) as u16).max(1) }
    }

    fn rules_out(self, original: StoredResponse) -> bool {
        let reference = original.detail.unwrap_or_default().reference;
        // The advice of an increment may have placed a hold under this ID, with its own amount.
        let request = self.request.filter(|&(kind, _)| kind == original.kind && kind != Kind::FORCE_HOLD);
        (reference != 0 && self.reference != 0 && reference != self.reference)
            || request.is_some_and(|(_, terms)| terms != original.terms)
    }
}

impl IdempotencyTable {
    /// Whether the request that has the name of `key`, but this time, belongs to another payment.
    fn is_another(&self, hash_key: &HashKey, key: &RequestKey, millis: u64, likeness: Likeness) -> bool {
        let recalled = self.recall(&RequestKey::new(hash_key, key.account, RequestId::new(millis, key.id.0)));
        recalled.ok().and_then(|it| it.original).is_some_and(|offset| likeness.rules_out(self.read(offset)))
    }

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
    pub fn winner(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        likeness: Likeness,
        now_millis: u64,
    ) -> Option<RequestId> {
        let own = Some(key.id).filter(|&id| has_whole_second(id))?.millis();
        let last = (own + SPAN_MILLIS).min(now_millis + RequestId::MOST_MILLIS_AHEAD);
        let may_be_its_repeat = |&(repeat, winner): &(u64, u64)| {
            // A repeat keeps the ID that it was given, so that its time has only one pointer.
            repeat == own || (repeat > own && !self.is_another(hash_key, key, winner, likeness))
        };
        let (_, winner) = self.pointers(hash_key, key, own, last).filter(may_be_its_repeat).min()?;
        Some(RequestId::new(winner, key.id.0))
    }

    /// The ID under which the repeat `key` is to be decided, or the refusal.
    pub fn find_original(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        likeness: Likeness,
        framed: Framed,
        now_millis: u64,
    ) -> Result<RequestId, Outcome> {
        let &RequestKey { account, id, .. } = key;
        if !has_whole_second(id) || self.check_age(key).is_err() || !self.all_under(key).is_empty() {
            return Ok(id);
        } else if let Some(winner) = self.winner(hash_key, key, likeness, now_millis) {
            return Ok(winner);
        }
        let (own, first) = (id.millis(), id.millis().saturating_sub(SPAN_MILLIS));
        let is_used = |&millis: &u64| {
            !self.all_under(&RequestKey::new(hash_key, account, RequestId::new(millis, id.0))).is_empty()
        };
        let is_alike = |millis| !self.is_another(hash_key, key, millis, likeness);
        let seconds = (first / SECOND..own / SECOND).rev().map(|second| second * SECOND);
        let used = seconds.filter(is_used).find(|&millis| is_alike(millis));
        let repeated = self.pointers(hash_key, key, first, own).filter(|&(_, winner)| is_alike(winner));
        let latest = repeated.chain(used.map(|millis| (millis, millis))).max();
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
