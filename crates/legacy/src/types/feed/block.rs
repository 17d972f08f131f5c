//! The changes of one entry, in the one form that they have on a node's disk and on the way to a reader.
//!
//! ```text
//! length u32 | XXH3-64 of the rest u64 | last slot, digest | slot, digest | epoch | time
//!         | slot, digest of the epoch's first entry | changes
//! change:  header u16 | ID's low 80 bits | ID's age, account, amount, balance | what the header's flags add
//! ```
//!
//! The header has the widths of the four numbers, and flags for whatever is not as usual. A payment takes about 22
//! bytes. Each block names the entry before its own, so that a reader sees for itself that none is missing.

use xxhash_rust::xxh3::xxh3_64;

use super::Change;
use crate::types::packed::{pack, zigzag};
use crate::types::{Epoch, Kind, Outcome, Point, UnixTime};

const PREFIX_BYTES: usize = 12;
const UNIQUE_BYTES: usize = 10;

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
/// `present u8 | [hold u128] | [terms u64] | [cap day u64]` follow.
const HAS_RARITIES: u16 = 1 << 15;
const HAS_HOLD: u8 = 1;
const HAS_TERMS: u8 = 1 << 1;
const HAS_CAP_DAY: u8 = 1 << 2;

/// An approved authorization takes its amount from both balances, and a decline takes nothing.
fn usual_change(kind: Kind, outcome: Outcome, amount: i64) -> i64 {
    if (kind, outcome) == (Kind::AUTHORIZE, Outcome::OK) { amount.wrapping_neg() } else { 0 }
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
    /// The first entry of its epoch, which says [which history](crate::types::Lineage) it belongs to.
    pub branch_first: Point,
}

/// Appends one block to a buffer.
#[derive(Debug)]
pub struct BlockWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    next_place: i64,
}

impl<'a> BlockWriter<'a> {
    /// Begins the block.
    pub fn new(
        BlockHeader { after, point, epoch, time, branch_first }: BlockHeader,
        out: &'a mut Vec<u8>,
    ) -> Self {
        let start = out.len();
        out.extend([0; PREFIX_BYTES]);
        let words = [after.slot.0, after.digest.0, point.slot.0, point.digest.0, epoch.0, time.0];
        out.extend(words.map(u64::to_le_bytes).as_flattened());
        out.extend([branch_first.slot.0, branch_first.digest.0].map(u64::to_le_bytes).as_flattened());
        Self { out, start, next_place: 0 }
    }

    /// Adds a change of the header's slot and time.
    pub fn push(&mut self, change: &Change) {
        const FIELDS: usize = 2 + UNIQUE_BYTES;
        let &Change { position, id, kind, outcome, amount, available_change, posted_change, .. } = change;
        let age = change.time.millis().wrapping_sub(id.millis()).cast_signed();
        let mut fixed = [0; FIELDS + 4 * 8];
        let numbers = [zigzag(age), change.account.0, amount.cast_unsigned(), zigzag(change.balance)];
        let (widths, length) = pack(numbers, &mut fixed[FIELDS..]);
        let flag = |flag, is_set: bool| flag * u16::from(is_set);
        let extras = (HAS_ARREARS * u8::from(change.arrears_change != 0))
            | (HAS_ANNOTATIONS * u8::from(!change.annotations.as_bytes().is_empty()));
        let is_usual =
            extras == 0 && [available_change, posted_change] == [usual_change(kind, outcome, amount); 2];
        let rarities = (HAS_HOLD * u8::from(change.hold.is_some()))
            | (HAS_TERMS * u8::from(change.terms != 0))
            | (HAS_CAP_DAY * u8::from(change.cap_day != 0));
        let head = widths as u16
            | flag(HAS_PLACE, position.place != self.next_place)
            | flag(HAS_KIND, (kind, outcome) != (Kind::AUTHORIZE, Outcome::OK))
            | flag(HAS_CHANGES, !is_usual)
            | flag(HAS_RARITIES, rarities != 0);
        fixed[..2].copy_from_slice(&head.to_le_bytes());
        fixed[2..FIELDS].copy_from_slice(&id.0.to_le_bytes()[..UNIQUE_BYTES]);
        self.out.extend_from_slice(&fixed[..FIELDS + length]);
        self.next_place = position.next().place;

        if head & HAS_PLACE != 0 {
            self.out.extend(position.place.to_le_bytes());
        }
        if head & HAS_KIND != 0 {
            self.out.extend([kind.0, outcome.0]);
        }
        if head & HAS_CHANGES != 0 {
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
            self.out.extend(change.hold.iter().flat_map(|hold| hold.0.to_le_bytes()));
            let numbers = [change.terms, change.cap_day].into_iter().filter(|&number| number != 0);
            self.out.extend(numbers.flat_map(u64::to_le_bytes));
        }
    }

    /// Ends the block.
    pub fn finish(self) {
        let (prefix, rest) = self.out[self.start..].split_at_mut(PREFIX_BYTES);
        prefix[..4].copy_from_slice(&(rest.len() as u32).to_le_bytes());
        prefix[4..].copy_from_slice(&xxh3_64(rest).to_le_bytes());
    }
}
