//! One record of the feed.

use std::fmt;
use std::str::FromStr;

use super::Detail;
use crate::{
    AccountId, Annotations, EncodedAnnotations, ExceptionKey, Fact, Kind, Malformed, Outcome, Position,
    RequestId, ShardId, Slot, Transfer, UnixTime,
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
    /// Before every change of `slot`.
    pub fn start_of(slot: Slot) -> Self {
        Self { slot, place: i64::MIN }
    }

    /// The position of a shard's expiry number `index` in `slot`.
    pub fn of_expiry(slot: Slot, shard: ShardId, index: usize) -> Self {
        // A shard's number takes 16 bits above the index's 32, so the sum stays negative, and above `start_of`.
        Self { slot, place: -(1 << 48) + (i64::from(shard.0) << 32) + index as i64 }
    }

    /// Whether it has a place that a change can have, and so is more than the start of a slot.
    pub fn is_within_slot(self) -> bool {
        self >= Self::of_expiry(self.slot, ShardId(0), 0)
    }

    /// The shard that made the change at this position.
    pub fn shard(self) -> ShardId {
        ShardId((self.place >> 32) as u16)
    }

    /// Where a reader that has this change goes on.
    #[must_use]
    pub fn next(self) -> Self {
        Self { place: self.place.saturating_add(1), ..self }
    }
}

impl From<Position> for FeedPosition {
    #[inline]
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

/// The first decision of a request that is not a read, an exception, or the expiry of a hold or of a pending refund.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// Its place in the order.
    pub position: FeedPosition,
    /// The ledger time of its entry.
    pub time: UnixTime,
    /// What the wall clocks said, if that was over a second from `time`, and otherwise `time`. People are shown this.
    pub wall: UnixTime,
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
    /// The hold or pending refund that it places, names or ends. The reversal of a capture or a posting has that one's.
    pub hold: Option<RequestId>,
    /// The request's currency, reference and author.
    pub annotations: EncodedAnnotations,
    /// The request's [terms](crate::Request::terms), or zero.
    pub terms: u64,
    /// The account's own number for the day against whose cap it counts, or zero. A late reversal needs it.
    pub cap_day: u64,
    /// What an event, an exception, a resolution or a transfer says.
    pub detail: Option<Box<Detail>>,
}

impl Change {
    /// The kind of a hold's expiry. No request can have it.
    pub const EXPIRY: Kind = Kind(128);
    /// The same for a pending refund.
    pub const REFUND_EXPIRY: Kind = Kind(129);
    /// The length of the binary form.
    pub const BYTES: usize = 104;

    /// Whether time made it, and no request.
    pub fn is_expiry(&self) -> bool {
        matches!(self.kind, Self::EXPIRY | Self::REFUND_EXPIRY)
    }

    /// Whether it is the answer that a retry of its request gets. An expiry, an exception and the later steps of a transfer are not.
    pub fn is_decision(&self) -> bool {
        !self.is_expiry() && self.kind != Kind::EXCEPTION && !self.kind.is_errand()
    }

    /// The transfer of which it is a step.
    pub fn transfer(&self) -> Option<Transfer> {
        let &Detail::Transfer { counterparty, debited } = self.detail.as_deref()? else { return None };
        let (payer, payee) = if self.kind == Kind::DELIVER {
            (counterparty, self.account)
        } else {
            (self.account, counterparty)
        };
        Some(Transfer { debited, payer, id: self.id, payee, amount: self.amount.cast_unsigned() })
    }

    /// The other account of a transfer.
    pub fn counterparty(&self) -> Option<AccountId> {
        self.transfer().map(|it| if self.kind == Kind::DELIVER { it.payer } else { it.payee })
    }

    /// The change that says how this request has ended: itself, unless it is the debit of a transfer.
    pub fn end_among<'a>(&'a self, changes: &'a [Self]) -> Option<&'a Self> {
        let Some(transfer) = self.transfer().filter(|_| self.outcome == Outcome::OK) else {
            return Some(self);
        };
        changes.iter().find(|it| it.kind == Kind::SETTLE && it.transfer() == Some(transfer))
    }

    /// Its hold as the JSON, the binary form and Parquet give it, in which a reversal has none.
    pub fn named_hold(&self) -> Option<RequestId> {
        self.hold.filter(|_| !self.kind.is_reversal())
    }

    /// What it adds to its purchase's record, if it is an event.
    pub fn fact(&self) -> Option<Fact> {
        let &Detail::Event { event, approved, former_digest, counted } = self.detail.as_deref()? else {
            return None;
        };
        Some(Fact { event, approved, former_digest, cap_day: self.cap_day, counted })
    }

    /// As [`Request::kind_to_permit`](crate::Request::kind_to_permit), for whoever wants to see it. An exception shows its event.
    pub fn kind_to_permit(&self) -> Kind {
        match self.detail.as_deref() {
            Some(Detail::Event { event, .. } | Detail::Exception(crate::Exception { event, .. })) => {
                event.kind_to_permit(self.kind)
            }
            _ => self.kind,
        }
    }

    /// The key of the exception that it is.
    pub fn exception_key(&self) -> Option<ExceptionKey> {
        let Detail::Exception(exception) = self.detail.as_deref()? else { return None };
        Some(exception.key(self.account, self.id, self.annotations().currency))
    }

    /// The request's currency, reference and author.
    #[inline]
    pub fn annotations(&self) -> Annotations<'_> {
        self.annotations.get()
    }

    /// The name of its kind.
    pub fn kind_name(&self) -> &'static str {
        match self.kind {
            Self::EXPIRY => "expire_hold",
            Self::REFUND_EXPIRY => "expire_refund",
            kind => kind.name().or(kind.follow_up_name()).unwrap_or("unknown"),
        }
    }

    /// The name of its outcome.
    pub fn outcome_name(&self) -> &'static str {
        self.outcome.name().unwrap_or("declined")
    }

    /// The binary form, for programs that read a pipe. `docs/gateways/feed.md` lists its fields.
    #[inline]
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let (id, hold) = (self.id.0, self.named_hold().unwrap_or_default().0);
        let words = [
            self.position.slot.0,
            self.position.place.cast_unsigned(),
            self.time.0,
            self.account.0,
            id as u64,
            (id >> 64) as u64,
            hold as u64,
            (hold >> 64) as u64,
            self.amount.cast_unsigned(),
            self.available_change.cast_unsigned(),
            self.posted_change.cast_unsigned(),
            self.balance.cast_unsigned(),
            u64::from_le_bytes([
                self.kind.0,
                self.outcome.0,
                self.named_hold().is_some().into(),
                0,
                0,
                0,
                0,
                0,
            ]),
        ];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("thirteen words")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ReplicaId;

    #[test]
    fn expiries_come_between_one_slots_requests_and_the_next_and_every_position_can_be_written_down() {
        let ordered = [
            Position::new(Slot(6), ShardId(999), ReplicaId(7), 9).into(),
            FeedPosition::start_of(Slot(7)),
            FeedPosition::of_expiry(Slot(7), ShardId(0), 1 << 30),
            FeedPosition::of_expiry(Slot(7), ShardId(999), 0),
            Position::new(Slot(7), ShardId(0), ReplicaId(0), 0).into(),
        ];
        assert!(ordered.is_sorted());
        assert_eq!([0, 2, 3, 4].map(|index| ordered[index].shard().0), [999, 0, 999, 0]);
        assert_eq!(ordered.map(|position| position.to_string().parse()), ordered.map(Ok));
    }
}
