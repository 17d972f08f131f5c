//! One change in the index. Numbers are varints, and those that may be negative are zigzagged.
//!
//! ```text
//! row:   key, slot and time, each less that of the row before | high half of the place | low half | body's length | body
//! body:  flags u8 | account | ID's low 80 bits | amount | balance | what the flags add, in their order
//! ```
//!
//! A merge reads only what comes before the body. A reader skips what follows the fields that it knows.

use client::feed::{Change, FeedPosition};
use types::feed::Detail;
use types::packed::zigzag;
use types::{AccountId, EncodedAnnotations, Kind, Malformed, Outcome, Reader, RequestId, Slot, UnixTime};

use super::Key;
use crate::table::{signed_varint, varint};

const UNIQUE_BYTES: usize = 10;
/// A slot usually lasts this long, so that a row's time follows from its slot and the row before.
const SLOT_NANOS: u64 = 1_000_000;

/// The ID's millisecond, which is not the key's.
const HAS_MILLIS: u8 = 1;
/// `kind u8 | outcome u8 | available change | posted change | arrears change`, as it is no approved authorization.
const HAS_KIND: u8 = 1 << 1;
/// `hold u128`
const HAS_HOLD: u8 = 1 << 2;
/// `terms | cap day`
const HAS_TERMS: u8 = 1 << 3;
const HAS_ANNOTATIONS: u8 = 1 << 4;
const HAS_DETAIL: u8 = 1 << 5;
/// The wall time less the ledger time.
const HAS_WALL: u8 = 1 << 6;

#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    pub head: Head,
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    pub key: Key,
    pub slot: Slot,
    pub time: UnixTime,
    pub place: i64,
}

impl Head {
    pub fn position(&self) -> FeedPosition {
        FeedPosition { slot: self.slot, place: self.place }
    }

    /// That of the row of `change`, whose body is appended to `body`.
    pub fn of(key: Key, change: &Change, body: &mut Vec<u8>) -> Self {
        let &Change { position, time, id, kind, outcome, amount, .. } = change;
        let money = [change.available_change, change.posted_change, change.arrears_change];
        let is_usual = (kind, outcome, money) == usual(amount);
        let flag = |flag, is_set: bool| flag * u8::from(is_set);
        let flags = flag(HAS_MILLIS, id.millis() != key.millis())
            | flag(HAS_KIND, !is_usual)
            | flag(HAS_HOLD, change.hold.is_some())
            | flag(HAS_TERMS, change.terms | change.cap_day != 0)
            | flag(HAS_ANNOTATIONS, !change.annotations.as_bytes().is_empty())
            | flag(HAS_DETAIL, change.detail.is_some())
            | flag(HAS_WALL, change.wall != time);
        body.push(flags);
        put(body, change.account.0);
        body.extend_from_slice(&id.0.to_le_bytes()[..UNIQUE_BYTES]);
        [amount, change.balance].into_iter().for_each(|number| put(body, zigzag(number)));
        if flags & HAS_MILLIS != 0 {
            put(body, id.millis());
        }
        if flags & HAS_KIND != 0 {
            body.extend([kind.0, outcome.0]);
            money.into_iter().for_each(|number| put(body, zigzag(number)));
        }
        change.hold.inspect(|hold| body.extend(hold.0.to_le_bytes()));
        if flags & HAS_TERMS != 0 {
            [change.terms, change.cap_day].into_iter().for_each(|number| put(body, number));
        }
        body.extend_from_slice(change.annotations.as_bytes());
        change.detail.iter().for_each(|detail| detail.encode(body));
        if flags & HAS_WALL != 0 {
            put(body, zigzag(change.wall.0.wrapping_sub(time.0).cast_signed()));
        }
        Self { key, slot: position.slot, time, place: position.place }
    }
}

impl<'a> Row<'a> {
    pub fn change(&self) -> Result<Change, Malformed> {
        let reader = &mut Reader::new(self.body);
        let (flags, account) = (reader.u8()?, AccountId(varint(reader)?));
        let has = |flag: u8| flags & flag != 0;
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        let (amount, balance) = (signed_varint(reader)?, signed_varint(reader)?);
        let millis = if has(HAS_MILLIS) { varint(reader)? } else { self.head.key.millis() };
        let (kind, outcome, [available_change, posted_change, arrears_change]) = match has(HAS_KIND) {
            true => (
                Kind(reader.u8()?),
                Outcome(reader.u8()?),
                [signed_varint(reader)?, signed_varint(reader)?, signed_varint(reader)?],
            ),
            false => usual(amount),
        };
        let hold = has(HAS_HOLD).then(|| reader.u128().map(RequestId)).transpose()?;
        let (terms, cap_day) = if has(HAS_TERMS) { (varint(reader)?, varint(reader)?) } else { (0, 0) };
        let annotations = has(HAS_ANNOTATIONS).then(|| EncodedAnnotations::decode(reader)).transpose()?;
        let detail = has(HAS_DETAIL).then(|| Detail::decode(reader).map(Box::new)).transpose()?;
        let gap = if has(HAS_WALL) { signed_varint(reader)? } else { 0 };
        Ok(Change {
            position: self.head.position(),
            time: self.head.time,
            wall: UnixTime(self.head.time.0.wrapping_add_signed(gap)),
            account,
            id: RequestId::new(millis, unique),
            kind,
            outcome,
            amount,
            available_change,
            posted_change,
            arrears_change,
            balance,
            hold,
            annotations: annotations.unwrap_or_default(),
            terms,
            cap_day,
            detail,
        })
    }

    #[inline]
    pub fn encode(&self, before: &Head, out: &mut Vec<u8>) {
        let Head { key, slot, time, place } = self.head;
        let slots = slot.0.wrapping_sub(before.slot.0);
        let drift = time.0.wrapping_sub(before.time.0).wrapping_sub(slots.wrapping_mul(SLOT_NANOS));
        put(out, key.0 - before.key.0);
        [slots.cast_signed(), drift.cast_signed(), place >> 32]
            .into_iter()
            .for_each(|it| put(out, zigzag(it)));
        // The sequencer is in the top byte, and the index is small.
        put(out, (place as u32).rotate_left(8).into());
        put(out, self.body.len() as u64);
        out.extend_from_slice(self.body);
    }

    #[inline]
    pub fn decode(before: &Head, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let key = before.key.0.checked_add(varint(reader)?).ok_or(Malformed("its rows are out of order"))?;
        let (slots, drift) = (signed_varint(reader)?.cast_unsigned(), signed_varint(reader)?);
        let head = Head {
            key: Key(key),
            slot: Slot(before.slot.0.wrapping_add(slots)),
            time: UnixTime(
                before.time.0.wrapping_add(slots.wrapping_mul(SLOT_NANOS)).wrapping_add_signed(drift),
            ),
            place: signed_varint(reader)? << 32 | i64::from((varint(reader)? as u32).rotate_right(8)),
        };
        let length = varint(reader)? as usize;
        Ok(Self { head, body: reader.bytes(length)? })
    }
}

fn usual(amount: i64) -> (Kind, Outcome, [i64; 3]) {
    (Kind::AUTHORIZE, Outcome::OK, [amount.wrapping_neg(), amount.wrapping_neg(), 0])
}

#[inline]
fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}
