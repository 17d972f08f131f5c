//! One entry of the idempotency table, in 26 to 29 bytes for a typical payment.
//!
//! `header u24 | the ID's low 80 bits | packed fields`. The header has the fields' widths (17 bits, as the last
//! field is never over four bytes), the kind (3 bits) and the outcome (4 bits). The ID's time and the slot
//! are counted from those of the page's first stored response.
//!
//! What does not fit that has all ones for the kind in its header, and goes on with its [`Detail`]:
//! `kind u8 | outcome u8 | widths u8 | packed amount and day | [hold u128, or a posting's two u64] | [reference u16] | [first shard u8 or u16]`.

use crate::types::packed::{pack, unpack, unzigzag, zigzag};
use crate::types::{AccountId, Kind, Malformed, Outcome, Reader, ReplicaId, RequestId, ShardId, Slot};

use crate::ledger::annex::Day;

const KINDS: [Kind; 5] = [Kind::AUTHORIZE, Kind::CREDIT, Kind::REVERSE, Kind::OPEN, Kind::WRITE_PROFILE];
const DETAILED: u32 = 7;
const KIND_SHIFT: u32 = 17;
const OUTCOME_SHIFT: u32 = 20;
/// The outcomes below this fit in the header.
const SHORT_OUTCOMES: u8 = 16;
const FIXED_BYTES: usize = 3 + 10;
/// This leaves out the first shard's two bytes and the reference's, for which there is always space: neither the ID's time
/// nor the day, which is a count or a time, ever packs into eight, and a day that is a time has no reference beside it.
const DETAIL_BYTES: usize = 3 + 2 * 8 + 16;
/// Set in the widths of a detail that names its first shard.
const HAS_FIRST_SHARD: u8 = 1 << 7;
/// Set too if that takes two bytes.
const FIRST_SHARD_IS_WIDE: u8 = 1 << 6;
/// Set in the outcome of a detail that has a reference. No decided outcome has this bit.
const HAS_REFERENCE: u8 = 1 << 7;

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
    /// The amount of a follow-up, or the one that a partial reversal replaces. Neither has a day, and this takes its bytes.
    pub stated: u64,
    /// For an increase, the hold that it is to add to. For an advice, the hold that it was matched to.
    pub hold: RequestId,
    /// For a request that cannot be declined, as in its [`Posting`](crate::types::Posting).
    pub to_arrears: u64,
    pub from_hold: u64,
    /// Stands for the retrieval number of a card network's message, which its repeats have too. Zero if there is none.
    pub reference: u16,
    /// The shard that gave the first answer, if a restore has moved the account to another.
    pub first_shard: Option<ShardId>,
}

impl Detail {
    pub fn moved(amount: u64) -> Self {
        Self { amount, ..Self::default() }
    }

    /// `None` if a stored response with this kind and outcome can do without it.
    pub fn if_needed(self, kind: Kind, outcome: Outcome) -> Option<Self> {
        (self != Self::default() || !KINDS.contains(&kind) || outcome.0 >= SHORT_OUTCOMES).then_some(self)
    }

    /// The sixteen bytes that some kinds add.
    fn extra(self, kind: Kind) -> Option<u128> {
        match kind {
            _ if kind.names_hold_when_stored() => Some(self.hold.0),
            _ if kind.base().is_forced() => {
                Some(u128::from(self.from_hold) << 64 | u128::from(self.to_arrears))
            }
            _ => None,
        }
    }

    fn encode(self, kind: Kind, outcome: Outcome, out: &mut [u8]) -> usize {
        let (widths, length) =
            pack([self.amount, if states_amount(kind) { self.stated } else { self.day.0 }], &mut out[3..]);
        out[..3].copy_from_slice(&[kind.0, outcome.0, widths as u8]);
        let extra = self.extra(kind).map(u128::to_le_bytes);
        let extra = extra.as_slice().as_flattened();
        out[3 + length..][..extra.len()].copy_from_slice(extra);
        let mut length = 3 + length + extra.len();
        if self.reference != 0 {
            out[1] |= HAS_REFERENCE;
            out[length..][..2].copy_from_slice(&self.reference.to_le_bytes());
            length += 2;
        }
        let Some(shard) = self.first_shard else { return length };
        let ([low, high], is_wide) = (shard.0.to_le_bytes(), shard.0 > u8::MAX.into());
        out[2] = widths as u8 | HAS_FIRST_SHARD | if is_wide { FIRST_SHARD_IS_WIDE } else { 0 };
        out[length..][..2].copy_from_slice(&[low, high]);
        length + 1 + usize::from(is_wide)
    }

    fn decode(reader: &mut Reader) -> Result<(Kind, Outcome, Option<Self>), Malformed> {
        let (kind, outcome) = (Kind(reader.u8()?), reader.u8()?);
        let widths = reader.u8()?;
        let [amount, day] = unpack(widths.into(), reader)?;
        let (day, stated) = if states_amount(kind) { (0, day) } else { (day, 0) };
        let hold = RequestId(if kind.names_hold_when_stored() { reader.u128()? } else { 0 });
        let [to_arrears, from_hold] =
            if kind.base().is_forced() { [reader.u64()?, reader.u64()?] } else { [0; 2] };
        let reference = if outcome & HAS_REFERENCE == 0 { 0 } else { reader.u16()? };
        let first_shard = match (widths & HAS_FIRST_SHARD != 0, widths & FIRST_SHARD_IS_WIDE != 0) {
            (false, _) => None,
            (true, false) => Some(ShardId(reader.u8()?.into())),
            (true, true) => Some(ShardId(reader.u16()?)),
        };
        Ok((
            kind,
            Outcome(outcome & !HAS_REFERENCE),
            Some(Self { amount, day: Day(day), stated, hold, to_arrears, from_hold, reference, first_shard }),
        ))
    }
}

fn states_amount(kind: Kind) -> bool {
    kind == Kind::REVERSE_PART || kind.is_follow_up()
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

    pub fn encode(self, out: &mut [u8]) {
        out.copy_from_slice([self.slot, self.millis].map(u64::to_le_bytes).as_flattened());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { slot: reader.u64()?, millis: reader.u64()? })
    }
}

impl StoredResponse {
    /// The space that encoding needs. It decides where pages end, so the log of every earlier backup relies on it.
    pub const MAX_BYTES: usize = FIXED_BYTES + 5 * 8 + 4 + DETAIL_BYTES;

    /// Returns how many bytes of `out` count. Inlining spares a plain authorization the test for a detail.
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
        let (widths, length) = pack(fields, &mut out[FIXED_BYTES..Self::MAX_BYTES]);
        let (tags, length) = match self.detail {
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
