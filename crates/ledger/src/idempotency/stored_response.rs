//! One entry of the idempotency table, in 21 to 24 bytes for a typical payment.
//!
//! `header u16 | the ID's low 80 bits | packed account, terms, balance and time | [place] | [rest]`. The header has the fields'
//! widths (12 bits), whether a place follows (1 bit), and the form (3 bits). The ID's time and the slot are counted from those of
//! the page's first stored response. The place is `widths u8 | packed slot, and index with sequencer`. It is left out if the command
//! came right after that of the last stored response.
//!
//! The first forms stand for a kind and an outcome, and have no rest. The others are an approval with `width u8 | day`, any
//! plain request with `kind u4 | outcome u4`, and whatever needs a [`Detail`]:
//! `kind u8 | outcome u8 | widths u8 | packed amount and day | [hold u128] | [a posting's two u64] | [first shard u16] | [event] | [currency u16]`.
//! An event is its fact, and then the packed changes that it has made.

use types::packed::{self, pack, unpack, unzigzag, zigzag};
use types::{
    AccountId, Applied, Currency, Event, Fact, FirstAttempt, Kind, Malformed, Outcome, Reader, ReplicaId,
    RequestId, ShardId, Slot,
};

use super::RequestKey;
use crate::annex::Day;

const KINDS: [Kind; 5] = [Kind::AUTHORIZE, Kind::CREDIT, Kind::REVERSE, Kind::OPEN, Kind::WRITE_PROFILE];
/// The first forms.
const COMMON: [(Kind, Outcome); 5] = [
    (Kind::AUTHORIZE, Outcome::OK),
    (Kind::AUTHORIZE, Outcome::INSUFFICIENT_FUNDS),
    (Kind::OPEN, Outcome::OK),
    (Kind::CREDIT, Outcome::OK),
    (Kind::REVERSE, Outcome::OK),
];
const WITH_DAY: u32 = 5;
const WITH_OUTCOME: u32 = 6;
const DETAILED: u32 = 7;
const HAS_PLACE: u32 = 1 << 12;
const FORM_SHIFT: u32 = 13;
/// The outcomes below this need no detail.
const SHORT_OUTCOMES: u8 = 16;
const FIXED_BYTES: usize = 2 + 10;
/// The longest stored response without its rest.
const PLAIN_BYTES: usize = FIXED_BYTES + 4 * 8 + 1 + 8 + 4;
/// The longest detail with none of its last four fields.
const DETAIL_BYTES: usize = 3 + 2 * 8;
/// The longest event, which has no amount, and whose day is at most a time.
const EVENT_BYTES: usize = 2 + 8 + 2 + 5 * 8 + 2 + 3 * 8;
/// Set in the widths of a detail that names its first shard.
const HAS_FIRST_SHARD: u8 = 1 << 7;
/// Likewise, a hold.
const HAS_HOLD: u8 = 1 << 6;
/// Set in the outcome of one that names a currency.
const HAS_CURRENCY: u8 = 1 << 7;

/// Where a command stands in its shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Framed {
    pub slot: Slot,
    pub sequencer: ReplicaId,
    pub index: u32,
}

impl Framed {
    /// That of the frame's next command.
    #[inline(always)]
    pub fn next(self) -> Self {
        self.after(1)
    }

    /// That of the command so many places later.
    #[inline(always)]
    pub fn after(self, count: usize) -> Self {
        Self { index: self.index.wrapping_add(count as u32), ..self }
    }

    /// Whether `other` is this command, or a later one of its frame.
    #[inline(always)]
    pub(super) fn leads_to(self, other: Self) -> bool {
        (self.slot, self.sequencer) == (other.slot, other.sequencer) && self.index <= other.index
    }

    /// `out` must have 17 bytes. Returns how many count.
    #[inline]
    pub(super) fn encode(self, origin: Origin, out: &mut [u8]) -> usize {
        let place = u64::from(self.index << 8 | u32::from(self.sequencer.0));
        let (widths, length) = pack([self.slot.0.wrapping_sub(origin.slot), place], &mut out[1..]);
        out[0] = widths as u8;
        1 + length
    }

    pub(super) fn decode(origin: Origin, reader: &mut Reader) -> Result<Self, Malformed> {
        let [slot, place] = unpack(reader.u8()?.into(), reader)?;
        let slot = Slot(origin.slot.wrapping_add(slot));
        Ok(Self { slot, sequencer: ReplicaId(place as u8), index: place as u32 >> 8 })
    }
}

/// A request and its first answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredResponse {
    pub account: AccountId,
    pub id: RequestId,
    pub kind: Kind,
    /// The amount, or whatever else a retry must repeat. An event has its [tag](Event::tag_in).
    pub terms: u64,
    pub outcome: Outcome,
    pub balance: i64,
    pub framed: Framed,
    /// See [`Detail::if_needed`].
    pub detail: Option<Detail>,
}

/// What a retry or a reversal needs to know of a request, beyond what it does of a plain payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Detail {
    /// The amount that the answer names, or zero.
    pub amount: u64,
    /// The day against whose cap it counts.
    pub day: Day,
    /// The hold that an increase adds to, or that a capture is noted under. A note has the ID that it points to.
    pub hold: RequestId,
    /// For a request that cannot be declined, as in its [`Posting`](types::Posting).
    pub to_arrears: u64,
    pub from_hold: u64,
    /// The shard that gave the first answer, if a restore has moved the account to another.
    pub first_shard: Option<ShardId>,
    pub event: Option<StoredEvent>,
    /// See [`FirstAttempt::currency_to_keep`]. None is kept before rules 9. Only a decline has one, and so has no amount.
    pub currency: Option<Currency>,
}

/// An event, and the payload of its answer if that is `ok`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredEvent {
    pub fact: Fact,
    pub applied: Applied,
}

impl StoredEvent {
    fn to_bytes(self) -> Vec<u8> {
        let (mut bytes, Applied { posted_change, held_change, arrears_change, .. }) =
            (Vec::new(), self.applied);
        self.fact.encode(&mut bytes);
        packed::append([posted_change, held_change, arrears_change].map(zigzag), 0, &mut bytes);
        bytes
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let fact = Fact::decode(reader)?;
        let [posted_change, held_change, arrears_change] = packed::take(reader)?.map(unzigzag);
        Ok(Self {
            fact,
            applied: Applied { approved: fact.approved, posted_change, held_change, arrears_change },
        })
    }
}

impl Detail {
    pub fn moved(amount: u64) -> Self {
        Self { amount, ..Self::default() }
    }

    /// `None` if a stored response with this kind and outcome can do without it.
    #[inline(always)]
    pub fn if_needed(self, kind: Kind, outcome: Outcome) -> Option<Self> {
        (self != Self::default() || !KINDS.contains(&kind) || outcome.0 >= SHORT_OUTCOMES).then_some(self)
    }

    /// Its day, if it has nothing else.
    #[inline(always)]
    pub(super) fn only_day(&self) -> Option<Day> {
        (*self == Self { day: self.day, ..Self::default() }).then_some(self.day)
    }

    #[cold]
    fn encode(self, kind: Kind, outcome: Outcome, out: &mut [u8]) -> usize {
        let (widths, length) = pack([self.amount, self.day.0], &mut out[3..]);
        let has_hold = self.hold != RequestId::default();
        let flags =
            (HAS_HOLD * u8::from(has_hold)) | (HAS_FIRST_SHARD * u8::from(self.first_shard.is_some()));
        let outcome = outcome.0 | (HAS_CURRENCY * u8::from(self.currency.is_some()));
        out[..3].copy_from_slice(&[kind.0, outcome, widths as u8 | flags]);
        let mut length = 3 + length;
        let mut append = |bytes: &[u8]| {
            out[length..][..bytes.len()].copy_from_slice(bytes);
            length += bytes.len();
        };
        if has_hold {
            append(&self.hold.0.to_le_bytes());
        }
        if kind.base().is_forced() {
            append([self.to_arrears, self.from_hold].map(u64::to_le_bytes).as_flattened());
        }
        self.first_shard.into_iter().for_each(|shard| append(&shard.0.to_le_bytes()));
        self.event.into_iter().for_each(|event| append(&event.to_bytes()));
        self.currency.into_iter().for_each(|currency| append(&currency.code().to_le_bytes()));
        length
    }

    #[cold]
    fn decode(reader: &mut Reader) -> Result<(Kind, Outcome, Option<Self>), Malformed> {
        let (kind, outcome, widths) = (Kind(reader.u8()?), reader.u8()?, reader.u8()?);
        let [amount, day] = unpack(widths.into(), reader)?;
        let hold = RequestId(if widths & HAS_HOLD == 0 { 0 } else { reader.u128()? });
        let [to_arrears, from_hold] =
            if kind.base().is_forced() { [reader.u64()?, reader.u64()?] } else { [0; 2] };
        let first_shard = (widths & HAS_FIRST_SHARD != 0).then(|| reader.u16().map(ShardId)).transpose()?;
        let event = (kind.base() == Kind::EVENT).then(|| StoredEvent::decode(reader)).transpose()?;
        let currency =
            (outcome & HAS_CURRENCY != 0).then(|| reader.u16()).transpose()?.and_then(Currency::new);
        let is_possible = hold == RequestId::default() || StoredResponse::may_have_hold(kind);
        let detail =
            Self { amount, day: Day(day), hold, to_arrears, from_hold, first_shard, event, currency };
        if is_possible {
            Ok((kind, Outcome(outcome & !HAS_CURRENCY), Some(detail)))
        } else {
            Err(Malformed("a stored response names a hold in vain"))
        }
    }
}

/// What a page's stored responses count from. It is in the page's header: `slot u64 | millis u64`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin {
    pub(super) slot: u64,
    millis: u64,
}

impl Origin {
    pub const BYTES: usize = 16;

    pub fn of(stored_response: &StoredResponse) -> Self {
        Self { slot: stored_response.framed.slot.0, millis: stored_response.id.millis() }
    }

    /// That of the copy which this hold keeps of its record.
    pub fn at(hold: RequestId) -> Self {
        Self { slot: 0, millis: hold.millis() }
    }

    pub fn encode(self, out: &mut [u8]) {
        out.copy_from_slice([self.slot, self.millis].map(u64::to_le_bytes).as_flattened());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { slot: reader.u64()?, millis: reader.u64()? })
    }
}

impl StoredResponse {
    /// The most space that encoding needs.
    pub const MAX_BYTES: usize = PLAIN_BYTES + DETAIL_BYTES + 2 + EVENT_BYTES;
    /// The kind of a note that a plain request names this ID as its hold.
    pub const NOTE: Kind = Kind(0);
    /// The kind of what a debit costs since an earlier release's follow-ups have changed that. No request can have it.
    pub const RESTATEMENT: Kind = Kind(46);
    /// The kind of a stand-in that says only that something was decided.
    pub const MARK: Kind = Kind(Kind::LATE);

    /// The space that encoding one of this kind needs. It decides where pages end. A day is a count or a time, and never packs into
    /// more than six bytes, which leaves two for the first shard.
    #[inline(always)]
    pub fn space_for(kind: Kind) -> usize {
        match kind.base() {
            Kind::EVENT => Self::MAX_BYTES,
            Kind::POST | Kind::POST_PART => PLAIN_BYTES + DETAIL_BYTES + 2 * 16,
            _ => PLAIN_BYTES + DETAIL_BYTES + 16,
        }
    }

    fn may_have_hold(kind: Kind) -> bool {
        kind.base().captures() || matches!(kind.base(), Self::NOTE | Kind::INCREASE_HOLD | Kind::CLOSE_HOLD)
    }

    /// A note or a mark, which no request gets as its answer.
    pub fn bare(kind: Kind, key: &RequestKey, framed: Framed, detail: Detail) -> Self {
        let (account, id, outcome) = (key.account, key.id, Outcome::UNKNOWN);
        Self { account, id, kind, terms: 0, outcome, balance: 0, framed, detail: Some(detail) }
    }

    /// Whether it is one of the many that an ID can have. See [`Chain`](super::chains::Chain).
    #[inline]
    pub fn is_chained(&self) -> bool {
        self.kind.is_late() || matches!(self.kind, Self::NOTE | Kind::EVENT)
    }

    /// Whether it is the plain request that has its ID as its own.
    pub fn is_original(&self) -> bool {
        !self.is_chained()
            && !self.kind.is_reversal()
            && !matches!(self.kind, Self::RESTATEMENT | Kind::SETTLE)
    }

    /// What a plain request has moved, or what a reversal leaves.
    pub fn amount(&self) -> u64 {
        let is_in_terms = matches!(self.kind, Kind::AUTHORIZE | Kind::CREDIT) || self.kind.is_reversal();
        if is_in_terms { self.terms } else { self.detail.unwrap_or_default().amount }
    }

    pub fn fact(&self) -> Option<Fact> {
        Some(self.detail.as_ref()?.event?.fact)
    }

    pub fn event(&self) -> Option<Event> {
        self.fact().map(|fact| fact.event)
    }

    pub fn first_attempt(&self) -> FirstAttempt {
        let currency = self.detail.and_then(|detail| detail.currency);
        FirstAttempt { kind: self.kind.base(), outcome: self.outcome, event: self.event(), currency }
    }

    /// The same, filed under a stand-in `id`. No reversal goes by a stand-in, so it has the time of its decision in place of the day.
    pub fn as_stand_in(&self, id: RequestId, decided_millis: u64) -> Self {
        let detail = Some(Detail { day: Day(decided_millis), ..self.detail.unwrap_or_default() });
        Self { id, kind: Kind(self.kind.0 | Kind::LATE), detail, ..*self }
    }

    /// When a stand-in's request was decided.
    pub fn decided_millis(&self) -> u64 {
        self.detail.unwrap_or_default().day.0
    }

    /// The answer to an event of the purchase `id`, in one form wherever `shard` has filed it.
    pub fn as_answer(&self, id: RequestId, shard: ShardId) -> Self {
        let Detail { first_shard, event, currency, .. } = self.detail.unwrap_or_default();
        let detail =
            Some(Detail { first_shard: first_shard.or(Some(shard)), event, currency, ..Detail::default() });
        Self { id, kind: Kind::EVENT, detail, ..*self }
    }

    /// The answer to an event as a request with this tag gets it. It has the tag only if the request that was applied had it too.
    pub fn for_sender_of(mut self, tag: u64) -> Self {
        let event = self.detail.as_mut().and_then(|detail| detail.event.as_mut());
        if let Some(event) = event.filter(|_| tag != 0 && tag == self.terms) {
            event.applied.approved = tag;
        }
        self
    }

    /// Returns how many bytes of `out` count.
    pub fn encode(&self, origin: Origin, out: &mut [u8]) -> usize {
        self.encode_with_place(true, origin, out)
    }

    /// The same, with its place only if it `has_place`. Inlining spares a plain authorization the tests for other forms.
    #[inline(always)]
    pub(super) fn encode_with_place(&self, has_place: bool, origin: Origin, out: &mut [u8]) -> usize {
        let millis = zigzag(self.id.millis().wrapping_sub(origin.millis) as i64);
        let fields = [self.account.0, self.terms, zigzag(self.balance), millis];
        let (mut head, mut length) = pack(fields, &mut out[FIXED_BYTES..FIXED_BYTES + 4 * 8]);
        length += FIXED_BYTES;
        if has_place {
            head |= HAS_PLACE;
            length += self.framed.encode(origin, &mut out[length..]);
        }
        let (form, rest) = self.encode_rest(&mut out[length..]);
        out[..2].copy_from_slice(&((head | form << FORM_SHIFT) as u16).to_le_bytes());
        out[2..FIXED_BYTES].copy_from_slice(&self.id.0.to_le_bytes()[..10]);
        length + rest
    }

    /// Returns the form, and how many bytes count.
    #[inline(always)]
    fn encode_rest(&self, out: &mut [u8]) -> (u32, usize) {
        let Self { kind, outcome, .. } = *self;
        let Some(detail) = &self.detail else {
            // No branch may depend on whether the funds were enough.
            let declined = outcome.0.wrapping_sub(Outcome::OK.0);
            if kind == Kind::AUTHORIZE && declined < 2 {
                return (declined.into(), 0);
            } else if let Some(form) = COMMON.iter().position(|&it| it == (kind, outcome)) {
                return (form as u32, 0);
            }
            let code = KINDS.iter().position(|&it| it == kind).expect("other kinds have a detail");
            assert!(outcome.0 < SHORT_OUTCOMES, "other outcomes have a detail");
            out[0] = (code as u8) << 4 | outcome.0;
            return (WITH_OUTCOME, 1);
        };
        let Some(day) = detail.only_day().filter(|_| (kind, outcome) == COMMON[0]) else {
            return (DETAILED, detail.encode(kind, outcome, out));
        };
        let (width, length) = pack([day.0], &mut out[1..]);
        out[0] = width as u8;
        (WITH_DAY, 1 + length)
    }

    pub fn decode(origin: Origin, reader: &mut Reader) -> Result<Self, Malformed> {
        Self::decode_at(Framed::default(), origin, reader)
    }

    /// The same for one that is at `framed` unless it has a place. Inlining spares the copy of a detail that most do not have.
    #[inline(always)]
    pub(super) fn decode_at(framed: Framed, origin: Origin, reader: &mut Reader) -> Result<Self, Malformed> {
        let head = u32::from(reader.u16()?);
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        let [account, terms, balance, millis] = unpack(head, reader)?;
        let framed = if head & HAS_PLACE == 0 { framed } else { Framed::decode(origin, reader)? };
        let mut detail = None;
        let (kind, outcome) = match COMMON.get((head >> FORM_SHIFT) as usize) {
            Some(&common) => common,
            None => Self::decode_rest(head >> FORM_SHIFT, reader, &mut detail)?,
        };
        let id = RequestId::new(origin.millis.wrapping_add_signed(unzigzag(millis)), unique);
        let (account, balance) = (AccountId(account), unzigzag(balance));
        Ok(Self { account, id, kind, terms, outcome, balance, framed, detail })
    }

    /// Whether the one that `bytes` begin with has the low 64 bits of `id`.
    #[inline(always)]
    pub(super) fn may_have_id(bytes: &[u8], id: RequestId) -> bool {
        bytes[2..].first_chunk() == Some(&(id.0 as u64).to_le_bytes())
    }

    /// The outcome, the balance and the length of the one that `bytes` begin with, if it is a plain authorization without a place.
    #[inline(always)]
    pub(super) fn skim_payment(bytes: &[u8]) -> Option<(Outcome, i64, usize)> {
        let bytes = bytes.first_chunk::<PLAIN_BYTES>()?;
        let head = u32::from(u16::from_le_bytes([bytes[0], bytes[1]]));
        let &(_, outcome) =
            COMMON[..2].get((head >> FORM_SHIFT) as usize).filter(|_| head & HAS_PLACE == 0)?;
        let width = |field: u32| (head >> (3 * field) & 7) as usize + 1;
        let at = FIXED_BYTES + width(0) + width(1);
        let balance = u64::from_le_bytes(*bytes[at..].first_chunk()?) & u64::MAX >> (64 - 8 * width(2));
        Some((outcome, unzigzag(balance), at + width(2) + width(3)))
    }

    /// Takes one from `reader`, and returns only where it stands, as [`decode_at`](Self::decode_at) would. It declines those whose
    /// rest has more than an amount and a day.
    #[inline(always)]
    pub(super) fn skim_at(framed: Framed, origin: Origin, reader: &mut Reader) -> Option<Framed> {
        let head = u32::from(reader.u16().ok()?);
        reader.bytes(FIXED_BYTES - 2 + packed::length::<4>(head)).ok()?;
        let framed = if head & HAS_PLACE == 0 { framed } else { Framed::decode(origin, reader).ok()? };
        match head >> FORM_SHIFT {
            ..WITH_DAY => Some(framed),
            DETAILED => {
                let &[kind, outcome, widths] = reader.bytes(3).ok()?.first_chunk()?;
                let has_more = widths & (HAS_HOLD | HAS_FIRST_SHARD) != 0
                    || outcome & HAS_CURRENCY != 0
                    || Kind(kind).base().is_forced()
                    || Kind(kind).base() == Kind::EVENT;
                reader.bytes(packed::length::<2>(widths.into())).ok()?;
                (!has_more).then_some(framed)
            }
            _ => None,
        }
    }

    #[inline(never)]
    fn decode_rest(
        form: u32,
        reader: &mut Reader,
        detail: &mut Option<Detail>,
    ) -> Result<(Kind, Outcome), Malformed> {
        match form {
            WITH_DAY => {
                let [day] = unpack(reader.u8()?.into(), reader)?;
                *detail = Some(Detail { day: Day(day), ..Detail::default() });
                Ok(COMMON[0])
            }
            WITH_OUTCOME => {
                let both = reader.u8()?;
                let kind = KINDS.get(usize::from(both >> 4));
                Ok((*kind.ok_or(Malformed("a stored response's kind is unknown"))?, Outcome(both & 15)))
            }
            _ => {
                let (kind, outcome);
                (kind, outcome, *detail) = Detail::decode(reader)?;
                Ok((kind, outcome))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_of_each_kind_fits_in_its_space_and_is_skimmed_whole_or_not_at_all() {
        let event = Event { fee: i64::MIN, ..Event::new(types::Step::P01, types::EventClass::Row, i64::MIN) };
        let fact = Fact { event, approved: 0, former_digest: u64::MAX, cap_day: u64::MAX, counted: i64::MIN };
        let [posted_change, held_change, arrears_change] = [i64::MIN; 3];
        let applied = Applied { approved: 0, posted_change, held_change, arrears_change };
        let plain =
            Detail { day: Day((1 << 48) - 1), first_shard: Some(ShardId(511)), ..Detail::moved(u64::MAX) };
        let with_hold = Detail { hold: RequestId(u128::MAX), ..plain };
        let declined = Detail { amount: 0, currency: Currency::new(999), ..plain };
        let usual = Detail { first_shard: None, ..plain };
        for (kind, detail) in [
            (Kind::TRANSFER, usual),
            (Kind::TRANSFER, plain),
            (Kind::TRANSFER, Detail { first_shard: None, ..declined }),
            (Kind::INCREASE_HOLD, Detail { first_shard: None, ..with_hold }),
            (Kind::POST, usual),
            (Kind::EVENT, Detail { event: Some(StoredEvent { fact, applied }), ..usual }),
            (Kind::FORCE_HOLD, declined),
            (Kind::EVENT, Detail { event: Some(StoredEvent { fact, applied }), ..declined }),
            (Kind::INCREASE_HOLD, with_hold),
            (Kind::FORCE_HOLD, Detail { to_arrears: 1, ..plain }),
            (Kind::POST, Detail { from_hold: 1, ..with_hold }),
            (Kind::EVENT, Detail { event: Some(StoredEvent { fact, applied }), ..plain }),
        ] {
            let longest = StoredResponse {
                account: AccountId(u64::MAX),
                id: RequestId(u128::MAX),
                kind,
                terms: u64::MAX,
                outcome: Outcome::OK,
                balance: i64::MIN,
                framed: Framed { slot: Slot::NEVER, sequencer: ReplicaId(63), index: (1 << 24) - 1 },
                detail: Some(detail),
            };
            let mut bytes = vec![0; StoredResponse::space_for(kind)];
            let length = longest.encode(Origin::default(), &mut bytes);
            assert_eq!(
                StoredResponse::decode(Origin::default(), &mut Reader::new(&bytes[..length])),
                Ok(longest)
            );
            let reader = &mut Reader::new(&bytes[..length]);
            let skimmed = StoredResponse::skim_at(Framed::default(), Origin::default(), reader);
            let is_usual = detail == usual && kind == Kind::TRANSFER;
            assert_eq!(skimmed, is_usual.then_some(longest.framed));
            assert!(!is_usual || reader.is_empty());
        }
    }
}
