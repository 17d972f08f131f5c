//! One record of the feed.

use std::fmt;
use std::str::FromStr;

use crate::types::{
    AccountId, EncodedAnnotations, Kind, Malformed, Outcome, Position, RequestId, ShardId, Slot, UnixTime,
};

/// Where a change stands in the one total order, written `SLOT.PLACE`.
///
/// A request has the position that its answer had. Holds expire at the start of a slot, before any of its
/// requests on any shard, so their places are negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FeedPosition {
    /// The slot.
    pub slot: Slot,
    /// The place within it.
    pub place: i64,
}

impl FeedPosition {
    /// The position of a shard's expiry number `index` in `slot`.
    pub fn of_expiry(slot: Slot, shard: ShardId, index: usize) -> Self {
        // A shard's number takes 16 bits above the index's 32, so the sum stays negative, and above `start_of`.
        Self { slot, place: -(1 << 48) + (i64::from(shard.0) << 32) + index as i64 }
    }

    /// Where a reader that has this change goes on.
    pub fn next(self) -> Self {
        Self { place: self.place.saturating_add(1), ..self }
    }
}

impl From<Position> for FeedPosition {
    fn from(Position { slot, place }: Position) -> Self {
        Self { slot, place: place.cast_signed() }
    }
}

impl fmt::Display for FeedPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.place == i64::MIN { self.slot.fmt(f) } else { write!(f, "{}.{}", self.slot, self.place) }
    }
}

impl FromStr for FeedPosition {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let (slot, place) =
            text.split_once('.').map_or((text, Ok(i64::MIN)), |(slot, it)| (slot, it.parse()));
        match (slot.parse().map(Slot), place) {
            (Ok(slot), Ok(place)) if slot < Slot::NEVER => Ok(Self { slot, place }),
            _ => Err(Malformed("a position is SLOT.PLACE, or a SLOT alone for its start")),
        }
    }
}

/// The first decision of a request that is not a read, or the expiry of a hold or of a pending refund.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// Its place in the order.
    pub position: FeedPosition,
    /// The ledger time of its slot.
    pub time: UnixTime,
    /// The account.
    pub account: AccountId,
    /// The request's ID. An expiry has that of its hold.
    pub id: RequestId,
    /// The request's [base](Kind::base) kind, or [`Change::EXPIRY`] or [`Change::REFUND_EXPIRY`].
    pub kind: Kind,
    /// `ok`, or the decline.
    pub outcome: Outcome,
    /// The amount that was asked for. Reversals in full, closings and expiries name none, and have what they gave back.
    pub amount: i64,
    /// What it added to the available balance. An account's changes sum to that balance.
    pub available_change: i64,
    /// What it added to the posted balance, which holds leave alone until they are captured.
    pub posted_change: i64,
    /// What it added to the arrears.
    pub arrears_change: i64,
    /// The available balance just after it.
    pub balance: i64,
    /// The hold or pending refund that it places, names or ends.
    pub hold: Option<RequestId>,
    /// The request's currency, reference and author.
    pub annotations: EncodedAnnotations,
    /// The request's [terms](crate::types::Request::terms), or zero.
    pub terms: u64,
    /// The account's own number for the day against whose cap it counts, or zero. A late reversal needs it.
    pub cap_day: u64,
}

impl Change {
    /// The kind of a hold's expiry. No request can have it.
    pub const EXPIRY: Kind = Kind(128);
    /// The same for a pending refund.
    pub const REFUND_EXPIRY: Kind = Kind(129);
}
