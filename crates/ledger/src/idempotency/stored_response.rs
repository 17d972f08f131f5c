//! One entry of the idempotency table, in 26 to 29 bytes for a typical payment.
//!
//! `header u24 | the ID's low 80 bits | packed fields`. The header has the fields' widths (17 bits, as the last
//! field is never over four bytes), the kind (3 bits) and the outcome (4 bits). The ID's time and the slot
//! are counted from those of the page's first stored response.
//!
//! What does not fit that has all ones for the kind in its header, and goes on with its [`Detail`]:
//! `kind u8 | outcome u8 | widths u8 | packed amount and day | [hold u128] | [a posting's two u64] | [first shard u16] | [event]`.
//! An event is its fact, and then the packed changes that it has made.

use types::packed::{self, pack, unpack, unzigzag, zigzag};
use types::{
    AccountId, Applied, Event, Fact, Kind, Malformed, Outcome, Reader, ReplicaId, RequestId, ShardId, Slot,
};

use super::RequestKey;
use crate::annex::Day;

const KINDS: [Kind; 5] = [Kind::AUTHORIZE, Kind::CREDIT, Kind::REVERSE, Kind::OPEN, Kind::WRITE_PROFILE];
const DETAILED: u32 = 7;
const KIND_SHIFT: u32 = 17;
const OUTCOME_SHIFT: u32 = 20;
/// The outcomes below this fit in the header.
const SHORT_OUTCOMES: u8 = 16;
const FIXED_BYTES: usize = 3 + 10;
/// The longest stored response without its detail.
const PLAIN_BYTES: usize = FIXED_BYTES + 5 * 8 + 4;
/// The longest detail with none of its last four fields.
const DETAIL_BYTES: usize = 3 + 2 * 8;
/// The longest event, which has no amount, and whose day is at most a time.
const EVENT_BYTES: usize = 2 + 8 + 2 + 5 * 8 + 2 + 3 * 8;
/// Set in the widths of a detail that names its first shard.
const HAS_FIRST_SHARD: u8 = 1 << 7;
/// Likewise, a hold.
const HAS_HOLD: u8 = 1 << 6;

/// Where a command stands in its shard's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Framed {
    pub slot: Slot,
    pub sequencer: ReplicaId,
    pub index: u32,
}

/// A request and its first answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredResponse {
    pub account: AccountId,
    pub id: RequestId,
    pub kind: Kind,
    /// The amount, or whatever else a retry must repeat.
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
    pub fn if_needed(self, kind: Kind, outcome: Outcome) -> Option<Self> {
        (self != Self::default() || !KINDS.contains(&kind) || outcome.0 >= SHORT_OUTCOMES).then_some(self)
    }

    #[cold]
    fn encode(&self, kind: Kind, outcome: Outcome, out: &mut [u8]) -> usize {
        let (widths, length) = pack([self.amount, self.day.0], &mut out[3..]);
        let has_hold = self.hold != RequestId::default();
        let flags =
            (HAS_HOLD * u8::from(has_hold)) | (HAS_FIRST_SHARD * u8::from(self.first_shard.is_some()));
        out[..3].copy_from_slice(&[kind.0, outcome.0, widths as u8 | flags]);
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
        length
    }

    #[cold]
    fn decode(reader: &mut Reader) -> Result<(Kind, Outcome, Option<Self>), Malformed> {
        let (kind, outcome, widths) = (Kind(reader.u8()?), Outcome(reader.u8()?), reader.u8()?);
        let [amount, day] = unpack(widths.into(), reader)?;
        let hold = RequestId(if widths & HAS_HOLD == 0 { 0 } else { reader.u128()? });
        let [to_arrears, from_hold] =
            if kind.base().is_forced() { [reader.u64()?, reader.u64()?] } else { [0; 2] };
        let first_shard = (widths & HAS_FIRST_SHARD != 0).then(|| reader.u16().map(ShardId)).transpose()?;
        let event = (kind.base() == Kind::EVENT).then(|| StoredEvent::decode(reader)).transpose()?;
        let is_possible = hold == RequestId::default() || StoredResponse::may_have_hold(kind);
        let detail = Self { amount, day: Day(day), hold, to_arrears, from_hold, first_shard, event };
        if is_possible {
            Ok((kind, outcome, Some(detail)))
        } else {
            Err(Malformed("a stored response names a hold in vain"))
        }
    }
}

/// What a page's stored responses count from. It is in the page's header: `slot u64 | millis u64`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin {
    slot: u64,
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
        !self.is_chained() && !self.kind.is_reversal() && self.kind != Self::RESTATEMENT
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
        let Detail { first_shard, event, .. } = self.detail.unwrap_or_default();
        let detail = Some(Detail { first_shard: first_shard.or(Some(shard)), event, ..Detail::default() });
        Self { id, kind: Kind::EVENT, detail, ..*self }
    }

    /// Returns how many bytes of `out` count. Inlining spares a plain authorization the test for a detail.
    #[inline(always)]
    pub fn encode(&self, origin: Origin, out: &mut [u8]) -> usize {
        let Framed { slot, sequencer, index } = self.framed;
        let fields = [
            self.account.0,
            self.terms,
            zigzag(self.balance),
            zigzag(self.id.millis().wrapping_sub(origin.millis) as i64),
            slot.0.wrapping_sub(origin.slot),
            u64::from(index << 8 | u32::from(sequencer.0)),
        ];
        let (widths, length) = pack(fields, &mut out[FIXED_BYTES..FIXED_BYTES + 6 * 8]);
        let (tags, length) = match &self.detail {
            Some(detail) => {
                let detail_bytes = detail.encode(self.kind, self.outcome, &mut out[FIXED_BYTES + length..]);
                (DETAILED << KIND_SHIFT, length + detail_bytes)
            }
            None => {
                let kind =
                    KINDS.iter().position(|&kind| kind == self.kind).expect("other kinds have a detail");
                assert!(self.outcome.0 < SHORT_OUTCOMES, "a stored response has four bits for the outcome");
                ((kind as u32) << KIND_SHIFT | u32::from(self.outcome.0) << OUTCOME_SHIFT, length)
            }
        };
        let head = widths | tags;
        out[..3].copy_from_slice(&head.to_le_bytes()[..3]);
        out[3..FIXED_BYTES].copy_from_slice(&self.id.0.to_le_bytes()[..10]);
        FIXED_BYTES + length
    }

    /// Inlining spares a loader the copy of a detail that most do not have.
    #[inline(always)]
    pub fn decode(origin: Origin, reader: &mut Reader) -> Result<Self, Malformed> {
        let head = u32::from(reader.u16()?) | u32::from(reader.u8()?) << 16;
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        let [account, terms, balance, millis, slot, place] = unpack(head % (1 << KIND_SHIFT), reader)?;
        let (kind, outcome, detail) = match head >> KIND_SHIFT & 7 {
            DETAILED => Detail::decode(reader)?,
            code => {
                let kind =
                    KINDS.get(code as usize).ok_or(Malformed("a stored response's kind is unknown"))?;
                (*kind, Outcome((head >> OUTCOME_SHIFT) as u8), None)
            }
        };
        Ok(Self {
            account: AccountId(account),
            id: RequestId::new(origin.millis.wrapping_add_signed(unzigzag(millis)), unique),
            kind,
            terms,
            outcome,
            detail,
            balance: unzigzag(balance),
            framed: Framed {
                slot: Slot(origin.slot.wrapping_add(slot)),
                sequencer: ReplicaId(place as u8),
                index: (place >> 8) as u32,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_of_each_kind_fits_in_its_space() {
        let event = Event { fee: i64::MIN, ..Event::new(types::Step::P01, types::EventClass::Row, i64::MIN) };
        let fact = Fact { event, approved: u64::MAX, cap_day: u64::MAX, counted: i64::MIN };
        let [posted_change, held_change, arrears_change] = [i64::MIN; 3];
        let applied = Applied { approved: u64::MAX, posted_change, held_change, arrears_change };
        let plain =
            Detail { day: Day((1 << 48) - 1), first_shard: Some(ShardId(511)), ..Detail::moved(u64::MAX) };
        let with_hold = Detail { hold: RequestId(u128::MAX), ..plain };
        for (kind, detail) in [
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
        }
    }
}
