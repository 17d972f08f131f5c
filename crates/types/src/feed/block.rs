//! The changes of one entry, in the one form that they have on a node's disk and on the way to a reader.
//!
//! ```text
//! length u32 | XXH3-64 of the rest u64 | last slot, digest | slot, digest | epoch | time
//!         | slot, digest of the epoch's first entry | [widths u8 | wall | newest ID] | changes
//! change:  header u16 | ID's low 80 bits | ID's age, account, amount, balance | what the header's flags add
//! ```
//!
//! The header has the widths of the four numbers, and flags for whatever is not as usual. A payment takes about 22
//! bytes. Each block names the entry before its own, so that a reader sees for itself that none is missing.
//!
//! What is in brackets comes with rules 10, and the top bit of the first slot then says so. Both numbers are packed, as their distances
//! from what is usual.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{Change, Detail, FeedPosition};
use crate::packed::{pack, unpack, unzigzag, zigzag};
use crate::{
    AccountId, Branch, Digest, EncodedAnnotations, Epoch, Kind, Malformed, Outcome, Point, Reader, Request,
    RequestId, Slot, UnixTime,
};

const PREFIX_BYTES: usize = 12;
const HAS_WALL: u64 = 1 << 63;
const UNIQUE_BYTES: usize = 10;
const NUMBERS_AT: usize = 2 + UNIQUE_BYTES;
/// The most of a change up to its kind and outcome.
const MOST_START_BYTES: usize = NUMBERS_AT + 4 * 8 + 8 + 2;

/// `place i64` follows, as it is not the one after the last.
const HAS_PLACE: u16 = 1 << 12;
/// `kind u8 | outcome u8` follow, as it is not an approved authorization.
const HAS_KIND: u16 = 1 << 13;
/// `widths u8 | available change | posted change` follow, as they are not [`usual_change`], or as one of the next
/// two flags is set in those widths.
const HAS_CHANGES: u16 = 1 << 14;
/// `arrears change i64` follows the other two.
const HAS_ARREARS: u8 = 1 << 6;
/// The annotations follow that.
const HAS_ANNOTATIONS: u8 = 1 << 7;
/// `present u8 | [hold u128] | [terms u64] | [cap day u64] | [detail]` follow.
const HAS_RARITIES: u16 = 1 << 15;
const HAS_HOLD: u8 = 1;
const HAS_TERMS: u8 = 1 << 1;
const HAS_CAP_DAY: u8 = 1 << 2;
const HAS_DETAIL: u8 = 1 << 3;

/// An approved authorization takes its amount from both balances, and a decline takes nothing.
#[inline]
fn usual_change(kind: Kind, outcome: Outcome, amount: i64) -> i64 {
    if (kind, outcome) == (Kind::AUTHORIZE, Outcome::OK) { amount.wrapping_neg() } else { 0 }
}

fn usual_newest_id(time: UnixTime) -> u64 {
    time.millis() + RequestId::MOST_MILLIS_AHEAD
}

#[inline]
fn flag(flag: u16, is_set: bool) -> u16 {
    flag * u16::from(is_set)
}

/// Writes a change up to where the `flags` add to it, and returns that length. `millis` is the block's time.
#[inline(always)]
fn put_start(
    out: &mut [u8; MOST_START_BYTES],
    millis: u64,
    unusual_place: Option<i64>,
    (Request { kind, id, account, amount, .. }, outcome, balance): (Request, Outcome, i64),
    flags: u16,
) -> usize {
    let age = millis.wrapping_sub(id.millis()).cast_signed();
    let (widths, length) = pack([zigzag(age), account.0, amount, zigzag(balance)], &mut out[NUMBERS_AT..]);
    let has_kind = (kind, outcome) != (Kind::AUTHORIZE, Outcome::OK);
    let head = widths as u16 | flag(HAS_PLACE, unusual_place.is_some()) | flag(HAS_KIND, has_kind) | flags;
    out[..2].copy_from_slice(&head.to_le_bytes());
    out[2..NUMBERS_AT].copy_from_slice(&id.0.to_le_bytes()[..UNIQUE_BYTES]);
    let mut end = NUMBERS_AT + length;
    if let Some(place) = unusual_place {
        out[end..][..8].copy_from_slice(&place.to_le_bytes());
        end += 8;
    }
    // These are written even if they do not count, as no branch can predict a decline.
    out[end..][..2].copy_from_slice(&[kind.0, outcome.0]);
    end + 2 * usize::from(has_kind)
}

/// Which entry a block tells of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockHeader {
    /// The entry before it in the shard's log.
    pub after: Point,
    /// The entry itself.
    pub point: Point,
    /// Its epoch.
    pub epoch: Epoch,
    /// Its ledger time.
    pub time: UnixTime,
    /// See [`Change::wall`].
    pub wall: UnixTime,
    /// No ID that has been decided so far is from after this Unix millisecond. It is `None` before rules 10, when that was
    /// always [a minute](RequestId::MOST_MILLIS_AHEAD) beyond `time`, and `wall` was `time`.
    pub newest_id_millis: Option<u64>,
    /// The first entry of its epoch, which says [which history](crate::Lineage) it belongs to.
    pub branch_first: Point,
}

impl BlockHeader {
    /// Its branch, as far as this entry.
    pub fn branch(&self) -> Branch {
        Branch { first: self.branch_first, through: self.point.slot }
    }
}

/// Appends one block to a buffer.
#[derive(Debug)]
pub struct BlockWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    millis: u64,
    next_place: i64,
}

impl<'a> BlockWriter<'a> {
    /// Begins the block.
    pub fn new(
        BlockHeader { after, point, epoch, time, wall, newest_id_millis, branch_first }: BlockHeader,
        out: &'a mut Vec<u8>,
    ) -> Self {
        let start = out.len();
        out.extend([0; PREFIX_BYTES]);
        let first = after.slot.0 | newest_id_millis.map_or(0, |_| HAS_WALL);
        let words = [first, after.digest.0, point.slot.0, point.digest.0, epoch.0, time.0];
        out.extend(words.map(u64::to_le_bytes).as_flattened());
        out.extend([branch_first.slot.0, branch_first.digest.0].map(u64::to_le_bytes).as_flattened());
        if let Some(newest) = newest_id_millis {
            let (gap, mut packed) = (zigzag(wall.0.wrapping_sub(time.0).cast_signed()), [0; 2 * 8]);
            let (widths, length) = pack([gap, newest.wrapping_sub(usual_newest_id(time))], &mut packed);
            out.push(widths as u8);
            out.extend_from_slice(&packed[..length]);
        }
        Self { out, start, millis: time.millis(), next_place: 0 }
    }

    /// Adds a change of the header's slot and time.
    pub fn push(&mut self, change: &Change) {
        let &Change { position, id, account, kind, outcome, amount, balance, .. } = change;
        let &Change { available_change, posted_change, .. } = change;
        let extras = (HAS_ARREARS * u8::from(change.arrears_change != 0))
            | (HAS_ANNOTATIONS * u8::from(!change.annotations.as_bytes().is_empty()));
        let is_usual =
            extras == 0 && [available_change, posted_change] == [usual_change(kind, outcome, amount); 2];
        let rarities = (HAS_HOLD * u8::from(change.hold.is_some()))
            | (HAS_TERMS * u8::from(change.terms != 0))
            | (HAS_CAP_DAY * u8::from(change.cap_day != 0))
            | (HAS_DETAIL * u8::from(change.detail.is_some()));
        let request = Request { kind, id, account, amount: amount.cast_unsigned(), payload: &[] };
        let flags = flag(HAS_CHANGES, !is_usual) | flag(HAS_RARITIES, rarities != 0);
        let mut fixed = [0; MOST_START_BYTES];
        let place = Some(position.place).filter(|&place| place != self.next_place);
        let length = put_start(&mut fixed, self.millis, place, (request, outcome, balance), flags);
        self.out.extend_from_slice(&fixed[..length]);
        self.next_place = position.next().place;

        if !is_usual {
            let (widths, length) = pack([available_change, posted_change].map(zigzag), &mut fixed);
            self.out.push(widths as u8 | extras);
            self.out.extend_from_slice(&fixed[..length]);
            if extras & HAS_ARREARS != 0 {
                self.out.extend(change.arrears_change.to_le_bytes());
            }
            self.out.extend_from_slice(change.annotations.as_bytes());
        }
        if rarities != 0 {
            self.out.push(rarities);
            if let Some(hold) = change.hold {
                self.out.extend_from_slice(&hold.0.to_le_bytes());
            }
            for number in [change.terms, change.cap_day].into_iter().filter(|&number| number != 0) {
                self.out.extend_from_slice(&number.to_le_bytes());
            }
            change.detail.iter().for_each(|detail| detail.encode(self.out));
        }
    }

    /// Adds the changes of requests in a row, from the position `first` on, and returns how many there were. Each comes with its
    /// outcome and the balance, has no payload, and did only what is usual.
    #[inline(never)]
    pub fn push_usual<'r>(
        &mut self,
        first: FeedPosition,
        decisions: impl Iterator<Item = (Request<'r>, Outcome, i64)>,
    ) -> usize {
        const GROWTH_BYTES: usize = 16 * MOST_START_BYTES;
        let mut place = Some(first.place).filter(|&place| place != self.next_place);
        let (millis, mut end, mut count) = (self.millis, self.out.len(), 0);
        for decision in decisions {
            if self.out.len() - end < MOST_START_BYTES {
                self.out.resize(end + GROWTH_BYTES, 0);
            }
            let fixed = self.out[end..].first_chunk_mut().expect("there is space");
            end += put_start(fixed, millis, place.take(), decision, 0);
            count += 1;
        }
        self.out.truncate(end);
        if count > 0 {
            self.next_place = first.place + count as i64;
        }
        count
    }

    /// Ends the block.
    pub fn finish(self) {
        let (prefix, rest) = self.out[self.start..].split_at_mut(PREFIX_BYTES);
        prefix[..4].copy_from_slice(&(rest.len() as u32).to_le_bytes());
        prefix[4..].copy_from_slice(&xxh3_64(rest).to_le_bytes());
    }
}

/// A block whose checksum is right.
#[derive(Clone, Debug)]
pub struct Block {
    /// Which entry it tells of.
    pub head: BlockHeader,
    changes: Bytes,
}

impl Block {
    /// The most of the feed that travels in one message. A longer block is alone in its file, and travels in such pieces.
    pub const PIECE_BYTES: usize = 16 << 20;

    /// If `bytes` are the first pieces of a longer block, the slot that it follows. This checks nothing.
    pub fn unfinished(bytes: &[u8]) -> Option<Slot> {
        let is_cut =
            bytes.len().is_multiple_of(Self::PIECE_BYTES) && Self::claimed_bytes(bytes)? > bytes.len();
        Some(Self::claimed_slots(bytes).filter(|_| is_cut)?.0)
    }

    /// How long the block at the start of `bytes` says that it is.
    pub fn claimed_bytes(bytes: &[u8]) -> Option<usize> {
        Some(PREFIX_BYTES + Reader::new(bytes).u32().ok()? as usize)
    }

    /// The slots that the block at the start of `bytes` says that it follows, and that it has. This checks nothing.
    pub fn claimed_slots(bytes: &[u8]) -> Option<(Slot, Slot)> {
        let mut reader = Reader::new(bytes.get(PREFIX_BYTES..)?);
        let (after, _digest) = (reader.u64().ok()?, reader.u64().ok()?);
        Some((Slot(after & !HAS_WALL), Slot(reader.u64().ok()?)))
    }

    /// Takes the block at the start of `bytes`, which stay as they are if there is none.
    pub fn take(bytes: &mut Bytes) -> Result<Self, Malformed> {
        let mut outer = Reader::new(bytes);
        let (length, checksum) = (outer.u32()?, outer.u64()?);
        let mut reader = Reader::new(outer.bytes(length as usize)?);
        if xxh3_64(reader.rest()) != checksum {
            return Err(Malformed("a block of the feed has the wrong checksum"));
        }
        let mut point = || Ok(Point { slot: Slot(reader.u64()?), digest: Digest(reader.u64()?) });
        let (mut after, point) = (point()?, point()?);
        let has_wall = after.slot.0 & HAS_WALL != 0;
        after.slot.0 &= !HAS_WALL;
        if after.slot >= point.slot || point.slot >= Slot::NEVER {
            return Err(Malformed("a block of the feed has an impossible slot"));
        }
        let (epoch, time) = (Epoch(reader.u64()?), UnixTime(reader.u64()?));
        let branch_first = Point { slot: Slot(reader.u64()?), digest: Digest(reader.u64()?) };
        let [gap, early] = if has_wall { unpack(reader.u8()?.into(), &mut reader)? } else { [0; 2] };
        let wall = UnixTime(time.0.wrapping_add_signed(unzigzag(gap)));
        let newest_id_millis = has_wall.then(|| usual_newest_id(time).wrapping_add(early));
        let head = BlockHeader { after, point, epoch, time, wall, newest_id_millis, branch_first };
        let (end, changes) = (bytes.len() - outer.rest().len(), reader.rest().len());
        Ok(Self { head, changes: bytes.split_to(end).split_off(end - changes) })
    }

    /// Whether its entry changed anything. One that is empty, or has only reads and retries, did not.
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Appends its changes to `out`, in order.
    pub fn decode(&self, out: &mut Vec<Change>) -> Result<(), Malformed> {
        let mut reader = Reader::new(&self.changes);
        let mut usual = FeedPosition { slot: self.head.point.slot, place: 0 };
        while !reader.is_empty() {
            let change = self.take_change(usual, &mut reader)?;
            usual = change.position.next();
            out.push(change);
        }
        Ok(())
    }

    #[inline]
    fn take_change(&self, usual: FeedPosition, reader: &mut Reader) -> Result<Change, Malformed> {
        let (head, time) = (reader.u16()?, self.head.time);
        let unique = u128::from(reader.u64()?) | u128::from(reader.u16()?) << 64;
        let [age, account, amount, balance] = unpack(head.into(), reader)?;
        let amount = amount.cast_signed();
        let place = if head & HAS_PLACE == 0 { usual.place } else { reader.i64()? };
        let (kind, outcome) = match head & HAS_KIND {
            0 => (Kind::AUTHORIZE, Outcome::OK),
            _ => (Kind(reader.u8()?), Outcome(reader.u8()?)),
        };
        let widths = if head & HAS_CHANGES == 0 { 0 } else { reader.u8()? };
        let [available_change, posted_change] = match head & HAS_CHANGES {
            0 => [usual_change(kind, outcome, amount); 2],
            _ => unpack(widths.into(), reader)?.map(unzigzag),
        };
        let arrears_change = if widths & HAS_ARREARS == 0 { 0 } else { reader.i64()? };
        let annotations = match widths & HAS_ANNOTATIONS {
            0 => EncodedAnnotations::default(),
            _ => EncodedAnnotations::decode(reader)?,
        };
        let rarities = if head & HAS_RARITIES == 0 { 0 } else { reader.u8()? };
        Ok(Change {
            position: FeedPosition { place, ..usual },
            time,
            wall: self.head.wall,
            account: AccountId(account),
            id: RequestId::new(time.millis().wrapping_sub_signed(unzigzag(age)), unique),
            kind,
            outcome,
            amount,
            available_change,
            posted_change,
            arrears_change,
            annotations,
            balance: unzigzag(balance),
            hold: if rarities & HAS_HOLD == 0 { None } else { Some(RequestId(reader.u128()?)) },
            terms: if rarities & HAS_TERMS == 0 { 0 } else { reader.u64()? },
            cap_day: if rarities & HAS_CAP_DAY == 0 { 0 } else { reader.u64()? },
            detail: if rarities & HAS_DETAIL == 0 { None } else { Some(Box::new(Detail::decode(reader)?)) },
        })
    }
}
