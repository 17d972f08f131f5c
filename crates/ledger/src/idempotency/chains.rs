//! The many stored responses that one purchase can have: its events, and the notes of plain requests that name it as their hold.
//!
//! All under one key share one place in a hash table, which can take only a few. So they go on under further keys, which are made
//! from the first. Those have the same time, and so are forgotten together.

use std::collections::BTreeMap;

use types::{Facts, HashKey, HashUse, Kind, Outcome, RequestId};

use super::streams::Stream;
use super::{Detail, Framed, IdempotencyTable, RequestKey, StoredResponse};

/// How many events, notes or stand-ins one key takes.
const IN_ONE_LINK: usize = 4;

/// All that is filed under a key and those that follow from it.
pub struct Chain {
    /// In no particular order.
    pub entries: Vec<StoredResponse>,
    /// Where one more goes.
    pub end: RequestKey,
}

/// What is noted under a hold's ID about a plain request that names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note {
    /// The request, or its reversal, is about to be decided. Only what is under its own ID tells how.
    Pending,
    /// Its kind if it was approved, what reversals have left of it, and its whole amount. No such note is written before rules 9.
    Decided(Option<Kind>, u64, u64),
}

impl Chain {
    /// The last note about each request.
    pub fn notes(&self) -> BTreeMap<RequestId, Note> {
        let mut notes =
            Vec::from_iter(self.entries.iter().filter(|stored| stored.kind == StoredResponse::NOTE));
        notes.sort_by_key(|it| (it.framed.slot, it.framed.sequencer, it.framed.index, it.outcome));
        let (mut last, mut wholes) = (BTreeMap::new(), BTreeMap::new());
        for stored in notes {
            let Detail { hold: id, amount, .. } = stored.detail.unwrap_or_default();
            let mut note = Note::Pending;
            if stored.outcome == Outcome::OK {
                // A late reversal knows only what was left before it.
                let whole: &mut u64 = wholes.entry(id).or_default();
                *whole = stored.balance.cast_unsigned().max(*whole);
                note = Note::Decided((stored.terms != 0).then_some(Kind(stored.terms as u8)), amount, *whole);
            }
            last.insert(id, note);
        }
        last
    }
}

/// Proof that there is space for an event: under its purchase's ID unless that is forgotten, and as a mark if that is old.
pub struct EventReservation {
    stream: Stream,
    own: Option<RequestKey>,
    mark: Option<RequestKey>,
}

impl IdempotencyTable {
    pub fn chain(&self, hash_key: &HashKey, first: &RequestKey) -> Chain {
        self.chain_from(hash_key, first, self.all_under(first))
    }

    /// The same, where the `entries` under its first key are known.
    pub fn chain_from(&self, hash_key: &HashKey, first: &RequestKey, entries: Vec<StoredResponse>) -> Chain {
        let is_full =
            |link: &[StoredResponse]| link.iter().filter(|it| it.is_chained()).count() >= IN_ONE_LINK;
        let (mut chain, mut start) = (Chain { entries, end: *first }, 0);
        for link in 1.. {
            if !is_full(&chain.entries[start..]) {
                break;
            }
            (chain.end, start) = (key_of_link(hash_key, first, link), chain.entries.len());
            chain.entries.extend(self.all_under(&chain.end));
        }
        chain
    }

    /// Whether a chain has more than `count` events or notes, which must fill whole links. It takes one search.
    pub fn is_longer_than(&self, hash_key: &HashKey, first: &RequestKey, count: usize) -> bool {
        !self.all_under(&key_of_link(hash_key, first, (count / IN_ONE_LINK) as u64)).is_empty()
    }

    /// Files a note under the ID of `hold`, unless the last one about its request says the same, or they are too many to be of use.
    pub fn note(
        &mut self,
        hash_key: &HashKey,
        hold: &RequestKey,
        (id, note): (RequestId, Note),
        framed: Framed,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        self.check_age(hold)?;
        let chain = self.chain(hash_key, hold);
        let notes = chain.notes();
        if notes.get(&id).map_or(notes.len() < Facts::MOST, |&last| last != note) {
            let reservation = self.reserve(&chain.end, StoredResponse::NOTE, now_millis)?;
            let (outcome, terms, amount, balance) = match note {
                Note::Pending => (Outcome::UNKNOWN, 0, 0, 0),
                Note::Decided(kind, left, whole) => {
                    (Outcome::OK, kind.map_or(0, |it| it.0.into()), left, whole.cast_signed())
                }
            };
            let detail = Detail { hold: id, ..Detail::moved(amount) };
            let bare = StoredResponse::bare(StoredResponse::NOTE, &chain.end, framed, detail);
            self.remember(reservation, &chain.end, &StoredResponse { outcome, terms, balance, ..bare });
        }
        Ok(())
    }

    /// Makes space for an event under `key`, or returns the refusal.
    pub fn reserve_event(
        &mut self,
        hash_key: &HashKey,
        key: &RequestKey,
        now_millis: u64,
    ) -> Result<EventReservation, Outcome> {
        let mark = self.must_mark(key.id, now_millis).then(|| self.chain_at(hash_key, key, now_millis).end);
        let stream = self.stream_of(key, now_millis);
        loop {
            let own = self.check_age(key).is_ok().then(|| self.chain(hash_key, key).end);
            let keys = Vec::from_iter(own.into_iter().chain(mark));
            match self.forget_until_they_fit(&keys, stream, StoredResponse::MAX_BYTES, now_millis) {
                Ok(()) => return Ok(EventReservation { stream, own, mark }),
                // Its own ID has gone to make space, and the mark alone will do.
                Err(Outcome::TOO_OLD) if own.is_some() => {}
                Err(_) => return Err(Outcome::OVERLOADED),
            }
        }
    }

    pub fn remember_event(
        &mut self,
        reservation: EventReservation,
        answer: &StoredResponse,
        now_millis: u64,
    ) {
        let EventReservation { stream, own, mark } = reservation;
        let reservation = || super::Reservation { stream, vacancy: None };
        if let Some(key) = own {
            self.remember(reservation(), &key, &StoredResponse { id: key.id, ..*answer });
        }
        if let Some(key) = mark {
            self.remember(reservation(), &key, &answer.as_stand_in(key.id, now_millis));
        }
    }
}

fn key_of_link(hash_key: &HashKey, first: &RequestKey, link: u64) -> RequestKey {
    RequestKey::new(hash_key, first.account, derived(hash_key, first.id, first.id.millis(), link))
}

/// An ID with this time that stands for `id`. The real one is not kept, so whoever could make two of them collide would get another
/// request's answer.
pub(super) fn derived(hash_key: &HashKey, id: RequestId, millis: u64, number: u64) -> RequestId {
    let half = |which| {
        u128::from(
            hash_key.hash_words(HashUse::StandIn, [id.0 as u64, (id.0 >> 64) as u64, 2 * number + which]),
        )
    };
    RequestId::new(millis, half(1) << 64 | half(0))
}
