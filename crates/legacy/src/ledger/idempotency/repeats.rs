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
//!
//! Copies that are further apart meet through the index of [namesakes](super::namesakes), or an archive. They are one payment
//! if they are within a day and have a retrieval number, and otherwise the later to arrive is refused. A repeat becomes a payment
//! of its own only if none like it came in the half year before, by those two and the [forgotten names](super::forgotten_names).
//!
//! A busy shard cannot keep so many names, so without an archive that would lose every advice whose first copy was lost. There
//! a repeat is carried out once it [seems to have its original's time](Search::seems_to_keep_its_time).

use std::ops::RangeInclusive;

use crate::types::{FollowUp, HashKey, Kind, Late, Outcome, RequestId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Detail, Framed, IdempotencyTable, RequestKey, StoredResponse};
use crate::ledger::Rules;

const SECOND: u64 = 1_000;
const PERIOD_MILLIS: u64 = 8 * SECOND;
const SPAN_MILLIS: u64 = FollowUp::REPEAT_SECONDS * SECOND;
const FAR_MILLIS: u64 = FollowUp::FAR_REPEAT_MILLIS;
/// A repeat with a new time arrives within this long of it, and one that has waited for a response does not.
const KEPT_TIME_MILLIS: u64 = 10 * SECOND;
/// Bounds the work for a name that is used again and again.
const MOST_NAMESAKES: usize = 16;

/// Only the age of a repeat tells, so one with a new time that is held up, or is sent again as it is, seems so too.
pub fn seems_to_keep_its_time(repeat: RequestId, now_millis: u64) -> bool {
    repeat.millis() + KEPT_TIME_MILLIS < now_millis
}

/// A repeat that looks for its original.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    pub hash_key: &'a HashKey,
    pub key: &'a RequestKey,
    pub likeness: Likeness,
    /// The word of an archive with the ledger's own history.
    pub late: Option<Late>,
    /// Whether its sender says that it has none to ask.
    pub has_no_archive: bool,
    pub now_millis: u64,
}

impl Search<'_> {
    fn seems_to_keep_its_time(&self) -> bool {
        seems_to_keep_its_time(self.key.id, self.now_millis)
    }

    /// Whether an original far before it is as likely another purchase, whose trace number its terminal has used again.
    fn may_reuse_trace_number(&self) -> bool {
        self.likeness.request.is_some() && self.likeness.reference == 0 && self.seems_to_keep_its_time()
    }
}

/// What all copies of a message have in common besides their name, as far as it is known.
#[derive(Clone, Copy, Default)]
pub struct Likeness {
    /// The kind and the terms of its request.
    pub request: Option<(Kind, u64)>,
    /// See [`Detail::reference`].
    pub reference: u16,
    /// See [`crate::types::Request::earlier_hold`].
    pub earlier_hold: Option<RequestId>,
    /// Whether it is a refund. The advice of one may have another amount than its request, and is of the same kind.
    pub is_refund: bool,
    /// Whether it is the repeat of a request, which no advice comes before.
    pub repeats_a_request: bool,
}

impl Likeness {
    /// The reference of a message with this retrieval number. Two that collide are merely not told apart.
    pub fn reference_of(retrieval_number: &str) -> u16 {
        if retrieval_number.is_empty() { 0 } else { (xxh3_64(retrieval_number.as_bytes()) as u16).max(1) }
    }

    fn rules_out(self, original: StoredResponse) -> bool {
        let reference = original.detail.unwrap_or_default().reference;
        // The advice of an increment may have placed a hold under this ID, with its own amount.
        let request = self
            .request
            .filter(|&(kind, _)| kind == original.kind && kind != Kind::FORCE_HOLD && !self.is_refund);
        (reference != 0 && self.reference != 0 && reference != self.reference)
            || request.is_some_and(|(_, terms)| terms != original.terms)
    }
}

impl IdempotencyTable {
    /// Whether the request that has the name of `key`, but this time, belongs to another payment.
    fn is_another(&self, hash_key: &HashKey, key: &RequestKey, millis: u64, likeness: Likeness) -> bool {
        let original = self.original_at(hash_key, key, millis);
        // A sender whose clock has gone back may quote a later time, and then does so in every copy.
        let is_before = |hold: RequestId| {
            let has_its_terms = original.is_some_and(|it| likeness.request == Some((it.kind, it.terms)));
            let has_its_hold = original.and_then(|it| it.detail).is_some_and(|it| it.hold == hold);
            millis < hold.millis() && !has_its_terms && !has_its_hold
        };
        likeness.earlier_hold.is_some_and(is_before) || original.is_some_and(|it| likeness.rules_out(it))
    }

    fn original_at(&self, hash_key: &HashKey, key: &RequestKey, millis: u64) -> Option<StoredResponse> {
        let recalled = self.recall(&RequestKey::new(hash_key, key.account, RequestId::new(millis, key.id.0)));
        Some(self.read(recalled.ok()?.original?))
    }

    /// Whether nothing has been decided under the name of `key` with this time. A repeat that was then refused leaves it so, and
    /// whichever message takes that ID moves its money once.
    fn is_unused(&self, hash_key: &HashKey, key: &RequestKey, millis: u64) -> bool {
        let key = RequestKey::new(hash_key, key.account, RequestId::new(millis, key.id.0));
        self.recall(&key).is_ok_and(|recalled| recalled.is_new)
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

    pub(super) fn matches_far_repeats(&self, key: &RequestKey) -> bool {
        self.rules >= Rules::Sixth && key.id.has_whole_second()
    }

    /// How far apart two copies of a message are looked for.
    fn reach_millis(&self) -> u64 {
        if self.rules >= Rules::Sixth { FollowUp::REACH_MILLIS } else { FAR_MILLIS }
    }

    /// The times at which the name of `key` may have been used, if they are later than its own by one of these `gaps`.
    fn later_times(&self, key: &RequestKey, gaps: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        let own = key.id.millis();
        let most = if self.matches_far_repeats(key) { MOST_NAMESAKES } else { 0 };
        self.namesakes.times(key.account, key.id, own + gaps.start()..=own + gaps.end()).take(most)
    }

    /// Whether the name of `key` has been used at its time, or within the day after.
    pub fn has_name_since(&self, key: &RequestKey) -> bool {
        self.later_times(key, 0..=FAR_MILLIS).next().is_some()
    }

    /// Whether a repeat that is like this request has overtaken it, and may as well be another payment's.
    pub fn has_doubtful_repeat(&self, hash_key: &HashKey, key: &RequestKey, likeness: Likeness) -> bool {
        if self.rules < Rules::Sixth || likeness.request.is_none() {
            return false;
        }
        let own = key.id.millis();
        let sure_millis = if likeness.reference == 0 { SPAN_MILLIS } else { FAR_MILLIS };
        let is_doubtful = |(repeat, winner): (u64, u64)| {
            winner > own + sure_millis
                && !self.is_another(hash_key, key, winner, likeness)
                && (repeat > own + FAR_MILLIS || !self.is_unused(hash_key, key, winner))
        };
        self.later_times(key, sure_millis..=self.reach_millis())
            .any(|time| self.pointers(hash_key, key, time, time).any(is_doubtful))
    }

    /// Whether a repeat of this request has been given another ID. An archive has no trace of one that is yet to be carried out.
    pub fn is_overtaken(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        likeness: Likeness,
        now_millis: u64,
    ) -> bool {
        let has_lost = || self.winner(hash_key, key, likeness, now_millis).is_some_and(|it| it != key.id);
        self.rules >= Rules::Sixth
            && likeness.request.is_some()
            && (has_lost() || self.has_doubtful_repeat(hash_key, key, likeness))
    }

    /// The ID that has won, if `key` is that of a repeat or has had one.
    pub fn winner(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        likeness: Likeness,
        now_millis: u64,
    ) -> Option<RequestId> {
        let own = Some(key.id).filter(|id| id.has_whole_second())?.millis();
        let last = (own + SPAN_MILLIS).min(now_millis + RequestId::MOST_MILLIS_AHEAD);
        let may_be_its_repeat = |&(repeat, winner): &(u64, u64)| {
            // A repeat keeps the ID that it was given, so that its time has only one pointer.
            repeat == own || (repeat > own && !self.is_another(hash_key, key, winner, likeness))
        };
        let far = self
            .later_times(key, SPAN_MILLIS..=FAR_MILLIS)
            .flat_map(|time| self.pointers(hash_key, key, time, time));
        let (_, winner) =
            self.pointers(hash_key, key, own, last).chain(far).filter(may_be_its_repeat).min()?;
        Some(RequestId::new(winner, key.id.0))
    }

    /// Whether `key` is that of a repeat, and a repeat with a later time has been given its ID.
    pub fn has_new_time(&self, hash_key: &HashKey, key: &RequestKey) -> bool {
        let own = key.id.millis();
        let far = self
            .later_times(key, SPAN_MILLIS..=FAR_MILLIS)
            .flat_map(|time| self.pointers(hash_key, key, time, time));
        let mut later = self.pointers(hash_key, key, own, own + SPAN_MILLIS).chain(far);
        self.pointers(hash_key, key, own, own).any(|pointer| pointer == (own, own))
            && later.any(|(repeat, winner)| repeat > own && winner == own)
    }

    /// Whether a repeat may have overtaken this new ID, and [`Self::winner`] cannot tell.
    pub fn may_miss_repeat(&self, key: &RequestKey, now_millis: u64) -> bool {
        self.matches_far_repeats(key)
            && self.is_old(key.id, now_millis)
            && key.id.millis() + SPAN_MILLIS < self.namesakes.complete_since(self.horizon_millis)
    }

    /// Refuses a late request unless the archive has seen every other copy that its message may have had.
    pub fn check_copies(
        &self,
        hash_key: &HashKey,
        key: &RequestKey,
        late: &Late,
        now_millis: u64,
    ) -> Result<(), Outcome> {
        if !self.matches_far_repeats(key) || late.approval.is_some() {
            return Ok(());
        } else if late.is_ambiguous {
            return Err(Outcome::TOO_OLD);
        }
        let end = late.complete_before_millis;
        if self
            .later_times(key, SECOND..=self.reach_millis())
            .any(|time| !self.is_old(RequestId::new(time, 0), end))
        {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        self.check_name_is_archived(hash_key, key, end, now_millis)
    }

    /// The ID under which a repeat is to be decided, or the refusal. If its original may be forgotten, it needs an archive.
    pub fn find_original(&mut self, search: &Search, framed: Framed) -> Result<RequestId, Outcome> {
        let &Search { hash_key, key, likeness, now_millis, .. } = search;
        let (&RequestKey { account, id, .. }, own) = (key, key.id.millis());
        if self.check_age(key).is_err() && self.matches_far_repeats(key) {
            return self.ask_archive(search).map(|found| found.unwrap_or(id));
        } else if !id.has_whole_second() || self.check_age(key).is_err() || !self.all_under(key).is_empty() {
            return Ok(id);
        } else if let Some(winner) = self.winner(hash_key, key, likeness, now_millis) {
            return Ok(winner);
        }
        let winner = match self.latest_alike(search, own.saturating_sub(SPAN_MILLIS), own) {
            None if self.matches_far_repeats(key) => self.far_original(search)?,
            near => near,
        };
        let winner = winner.unwrap_or(own);

        let key = pointer_key(hash_key, key, own);
        let reservation = self.recall(&key).and_then(|recalled| self.reserve(&key, &recalled, now_millis));
        let (kind, outcome, detail) = (Kind::FIND_ORIGINAL, Outcome::OK, Some(Detail::moved(winner)));
        let pointer =
            StoredResponse { account, id: key.id, kind, terms: own, outcome, balance: 0, framed, detail };
        self.remember(reservation.or(Err(Outcome::OVERLOADED))?, &key, &pointer);
        Ok(RequestId::new(winner, id.0))
    }

    /// The time of the winner among the latest message from `first` until `end` that the repeat is like, and its copies.
    fn latest_alike(
        &self,
        &Search { hash_key, key, likeness, .. }: &Search,
        first: u64,
        end: u64,
    ) -> Option<u64> {
        let is_used = |&millis: &u64| {
            !self
                .all_under(&RequestKey::new(hash_key, key.account, RequestId::new(millis, key.id.0)))
                .is_empty()
        };
        let likeness = Likeness { is_refund: likeness.is_refund && !likeness.repeats_a_request, ..likeness };
        let is_alike = |millis| !self.is_another(hash_key, key, millis, likeness);
        let seconds = (first / SECOND..end / SECOND).rev().map(|second| second * SECOND);
        let used = seconds.filter(is_used).find(|&millis| is_alike(millis));
        let repeated = self.pointers(hash_key, key, first, end).filter(|&(_, winner)| is_alike(winner));
        repeated.chain(used.map(|millis| (millis, millis))).max().map(|(_, winner)| winner)
    }

    /// The time of an original beyond the usual span. `None` if the repeat is to be a payment of its own.
    fn far_original(&self, search: &Search) -> Result<Option<u64>, Outcome> {
        let (key, own) = (search.key, search.key.id.millis());
        let first = own.saturating_sub(self.reach_millis());
        let mut times = self.namesakes.times(key.account, key.id, 0..=own.saturating_sub(SPAN_MILLIS)).rev();
        let alike = |time| Some((time, self.latest_alike(search, time, time + SECOND)?));
        let found = times.by_ref().take(MOST_NAMESAKES).find_map(alike);
        match found {
            Some((time, winner)) if time + FAR_MILLIS >= own && self.is_its_own(search, winner) => {
                Ok(Some(winner))
            }
            // It may as well be another payment with the same trace number.
            Some(_) => Err(Outcome::ID_CONFLICT),
            None if times.next().is_some_and(|time| time >= first) => Err(Outcome::ID_CONFLICT),
            None => self.forgotten_original(search, first),
        }
    }

    /// Whether the message with this time, which is beyond the usual span, can be taken for the repeat's original.
    fn is_its_own(&self, search: &Search, millis: u64) -> bool {
        let Search { hash_key, key, likeness, .. } = *search;
        if self.rules < Rules::Sixth {
            return !search.may_reuse_trace_number();
        }
        // A reversal does not have the retrieval number of the repeat that it quotes.
        let original = self.original_at(hash_key, key, millis).and_then(|it| it.detail).unwrap_or_default();
        likeness.reference != 0
            || (likeness.request.is_none() && original.reference != 0)
            || self.is_unused(hash_key, key, millis)
    }

    /// The time of an original from `first` on that the index has let go. `None` if there can be none.
    fn forgotten_original(&self, search: &Search, first: u64) -> Result<Option<u64>, Outcome> {
        let is_fifth = self.rules >= Rules::Sixth;
        let is_forgotten = if is_fifth {
            self.namesakes.has_forgotten(search.key.account, search.key.id, first)
        } else {
            (self.namesakes.complete_since(self.horizon_millis) <= first).then_some(false)
        };
        match is_forgotten {
            Some(false) => Ok(None),
            None if search.has_no_archive && search.seems_to_keep_its_time() => Ok(None),
            _ if is_fifth && search.late.is_some_and(|late| late.is_ambiguous && !late.is_young) => {
                Err(Outcome::ID_CONFLICT)
            }
            // Its own ID is not too old.
            _ => Ok(self.ask_archive(search).or(Err(Outcome::ARCHIVE_BEHIND))?.map(RequestId::millis)),
        }
    }

    /// The original that the archive has. `None` only if it would have had whatever the table has forgotten.
    fn ask_archive(
        &self,
        &Search { hash_key, key, late, now_millis, .. }: &Search,
    ) -> Result<Option<RequestId>, Outcome> {
        let late = late.ok_or(Outcome::TOO_OLD)?;
        self.check_copies(hash_key, key, &late, now_millis)?;
        let first = key.id.millis().saturating_sub(self.reach_millis());
        if late.is_young && self.namesakes.has_forgotten(key.account, key.id, first) == Some(true) {
            // The name may have been used before the archive began.
            return Err(Outcome::TOO_OLD);
        }
        let mut known_since = self.namesakes.complete_since(self.horizon_millis);
        if !self.is_old(key.id, now_millis) {
            // The usual span has been searched in the table itself, and no copy can be beyond that yet.
            known_since =
                known_since.min(key.id.millis().saturating_sub(SPAN_MILLIS)).max(self.horizon_millis);
        }
        let forgotten = RequestId::new(known_since, 0);
        match late.approval {
            None if !self.is_old(forgotten, late.complete_before_millis) => Err(Outcome::ARCHIVE_BEHIND),
            found => Ok(found.map(|it| it.hold)),
        }
    }
}

/// It has the period's last millisecond, which is no message's, and is forgotten after all of them.
fn pointer_key(hash_key: &HashKey, key: &RequestKey, millis: u64) -> RequestKey {
    let last = millis - millis % PERIOD_MILLIS + PERIOD_MILLIS - 1;
    RequestKey::new(hash_key, key.account, RequestId::new(last, key.id.0))
}
