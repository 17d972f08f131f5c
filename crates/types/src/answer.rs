//! What a request gets back.

use std::fmt;

use crate::codec::named_codes;
use crate::{Malformed, Reader, ReplicaId, ShardId, Slot};

/// What an outcome says about the request's effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    /// It may or may not have been applied. Retry with the same ID, or reverse.
    Unknown,
    /// It has a position in the order, and a retry gets the same answer.
    Decided,
    /// This attempt had no effect.
    Refused,
}

/// How a request ended. The number alone tells the class, so old clients can read new outcomes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Outcome(pub u8);

named_codes! {
    Outcome;
    /// No answer by the deadline.
    UNKNOWN = 0, "unknown";
    /// Carried out: in part, if the request allowed that.
    OK = 1, "ok";
    /// The balance would go below the limit.
    INSUFFICIENT_FUNDS = 2, "insufficient_funds";
    /// No such account. The balance is reported as 0.
    UNKNOWN_ACCOUNT = 3, "unknown_account";
    /// An authorization that came after its reversal.
    ALREADY_REVERSED = 4, "already_reversed";
    /// The authorization was declined or has not been seen, or the ID is not an authorization's.
    NOTHING_TO_REVERSE = 5, "nothing_to_reverse";
    /// The balance would leave its range.
    OVERFLOW = 6, "overflow";
    /// The account was opened before, by another request.
    ACCOUNT_EXISTS = 7, "account_exists";
    /// The profile does not have the size of the first one that was written.
    WRONG_PROFILE_SIZE = 8, "wrong_profile_size";
    /// The shard has used up its memory for accounts, or for holds.
    LEDGER_FULL = 9, "ledger_full";
    /// The account is frozen.
    FROZEN = 10, "frozen";
    /// The authorization, or the hold in all, would come to more than the cap for each payment.
    OVER_PAYMENT_CAP = 11, "over_payment_cap";
    /// The day's payments would come to more than their cap.
    OVER_DAILY_CAP = 12, "over_daily_cap";
    /// No such hold is open: it was never placed, or is used up, given back or expired.
    UNKNOWN_HOLD = 13, "unknown_hold";
    /// The capture or release is for more than is left of the hold.
    EXCEEDS_HOLD = 14, "exceeds_hold";
    /// The account has as many open holds as it may.
    TOO_MANY_HOLDS = 15, "too_many_holds";
    /// The hold's lifetime was over before it arrived.
    ALREADY_EXPIRED = 16, "already_expired";
    /// The available balance is below the new limit.
    BALANCE_BELOW_LIMIT = 17, "balance_below_limit";
    /// The account has arrears, which must be repaid before anything more is approved.
    IN_ARREARS = 18, "in_arrears";
    /// The request names another currency than the account's.
    WRONG_CURRENCY = 19, "wrong_currency";
    /// The account has been closed.
    ACCOUNT_CLOSED = 20, "account_closed";
    /// No such card has been linked to an account.
    UNKNOWN_CARD = 21, "unknown_card";
    /// The card was linked before, by another request.
    CARD_EXISTS = 22, "card_exists";
    /// The request says that its card is blocked.
    CARD_BLOCKED = 23, "card_blocked";
    /// A row of a clearing file has posted this payment, for this very amount, or the payment that this would reverse.
    ALREADY_POSTED = 24, "already_posted";
    /// A row of a clearing file may have posted this payment, for another amount.
    POSTED_OTHERWISE = 25, "posted_otherwise";
    /// A request that came after its step's advice or row.
    OVERTAKEN = 26, "overtaken";
    /// Another choice has been made for this exception.
    ALREADY_RESOLVED = 27, "already_resolved";
    /// A transfer's payee does not exist. The payer has the money again, as after each of the next three.
    UNKNOWN_PAYEE = 28, "unknown_payee";
    /// The payee has been closed.
    PAYEE_CLOSED = 29, "payee_closed";
    /// The payee has another currency than the payer.
    PAYEE_CURRENCY = 30, "payee_has_other_currency";
    /// The payee's balance would leave its range.
    PAYEE_OVERFLOW = 31, "payee_overflow";
    /// An accepted loss has taken the record of whether the payee got a transfer. Only the feed says this.
    VERDICT_LOST = 32, "verdict_lost";
    /// The node is not ready or not a member, or the shard has too few replicas.
    UNAVAILABLE = 64, "unavailable";
    /// The request cannot be admitted just now.
    OVERLOADED = 65, "overloaded";
    /// The ID is behind the horizon. An earlier attempt may have been applied.
    TOO_OLD = 66, "too_old";
    /// This account and ID were used for another kind, amount or payload.
    ID_CONFLICT = 67, "id_conflict";
    /// The amount, kind or payload makes no sense, or the ID is over 60 s in the future.
    INVALID = 68, "invalid";
    /// The role in the sender's certificate does not allow this kind of request.
    FORBIDDEN = 69, "forbidden";
    /// A late request cannot be settled until the archive has come further. Try again.
    ARCHIVE_BEHIND = 70, "archive_behind";
    /// The account is another shard's. Only routers see this, and they send the request on.
    MOVED = 71, "moved";
    /// The sender's card key is not the cluster's, or is out of date. No ledger says this.
    WRONG_CARD_KEY = 90, "wrong_card_key";
    /// A file of the archive is missing or damaged, so a retry will not help until it is repaired. No ledger says this.
    ARCHIVE_DAMAGED = 91, "archive_damaged";
    /// The request names a currency, and the account has none. It may be sent again after `set_currency`.
    NO_CURRENCY = 74, "no_currency";
    /// An advice, reversal or row names another currency than the account's.
    OTHER_CURRENCY = 80, "other_currency";
    /// An advice, reversal or row names an account that does not exist.
    NO_ACCOUNT = 81, "no_account";
    /// A reversal came after its step's row.
    AFTER_ROW = 82, "after_row";
    /// The purchase has as many events as it may.
    RECORD_FULL = 83, "record_full";
    /// The purchase may have begun under the rules of an earlier release.
    BEFORE_UPGRADE = 84, "before_upgrade";
    /// A capture or a posting of the same hold may be this very payment.
    MAY_BE_CAPTURED = 85, "may_be_captured";
    /// An advice, reversal or row would take the balance out of its range.
    OUT_OF_RANGE = 86, "out_of_range";
    /// A message or row names no purchase. Only its sender gives this reason.
    NO_PURCHASE_ID = 87, "no_purchase_id";
    /// A message or row cannot be understood. Only its sender gives this reason.
    UNREADABLE = 88, "unreadable";
    /// A person has dismissed this event, or applied it to another purchase or step.
    RESOLVED = 89, "resolved";
    /// A row says that it clears a hold, and the account has had none with its ID.
    NO_SUCH_HOLD = 92, "no_such_hold";
    /// A transfer has left its payer, and will end without the sender's help. A retry tells how.
    IN_TRANSIT = 128, "in_transit";
}

impl Outcome {
    /// Whether the request is decided, refused or unknown.
    #[inline]
    pub fn class(self) -> Class {
        match self.0 {
            1..=63 => Class::Decided,
            64..=127 => Class::Refused,
            _ => Class::Unknown,
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.name() {
            Some(name) => f.pad(name),
            None => write!(f, "outcome_{}", self.0),
        }
    }
}

impl fmt::Debug for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A place in the one total order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// The slot in which the command was framed.
    pub slot: Slot,
    /// `shard << 32 | sequencer << 24 | index`, where the index counts the commands of one frame.
    pub place: u64,
}

impl Position {
    /// The low bits of a place, which count the commands of one frame.
    pub const INDEX_BITS: u32 = 24;

    /// The position of a frame's command number `index`.
    #[inline]
    pub fn new(slot: Slot, shard: ShardId, sequencer: ReplicaId, index: u32) -> Self {
        debug_assert!(index < 1 << Self::INDEX_BITS, "a frame is bounded by `Settings::frame_bytes`");
        Self {
            slot,
            place: u64::from(shard.0) << 32 | u64::from(sequencer.0) << Self::INDEX_BITS | u64::from(index),
        }
    }

    /// The six digits that a card network gets with an approval at this position. They are not unique.
    pub fn approval_code(self) -> u32 {
        (self.slot.0 % 1_000 * 1_000 + self.place % 1_000) as u32
    }

    /// The shard that gave it.
    pub fn shard(self) -> ShardId {
        ShardId((self.place >> 32) as u16)
    }
}

/// The end of one attempt. Only a decided answer has a position and a balance; in others both are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer<'a> {
    /// How it ended.
    pub outcome: Outcome,
    /// Where it was first applied.
    pub position: Position,
    /// The available balance just after that.
    pub balance: i64,
    /// A profile, a statement, a card, a [`Posting`], or the `u64` amount that an [`Instruction`](crate::Instruction) or its reversal moved.
    pub payload: &'a [u8],
}

/// The payload of an `ok` to a request that [cannot be declined](crate::Kind::is_forced): three `u64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Posting {
    /// What was debited or held, which is all that was asked for.
    pub amount: u64,
    /// How much the arrears grew.
    pub to_arrears: u64,
    /// How much of a hold was used or given back, which can exceed `amount`. Zero if none was found.
    pub from_hold: u64,
}

impl Posting {
    /// The length of its encoding.
    pub const BYTES: usize = 24;

    /// The payload.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let words = [self.amount, self.to_arrears, self.from_hold].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("three words")
    }

    /// Reads an answer's whole payload.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (&[amount, to_arrears, from_hold], []) = payload.as_chunks() else { return None };
        let [amount, to_arrears, from_hold] = [amount, to_arrears, from_hold].map(u64::from_le_bytes);
        Some(Self { amount, to_arrears, from_hold })
    }
}

/// The size of a result with no flag.
const PLAIN_RESULT_BYTES: usize = 10;
const HAS_POSITION: u8 = 1;
const HAS_PAYLOAD: u8 = 2;

impl Answer<'_> {
    /// A refusal, or `unknown`.
    #[inline]
    pub fn undecided(outcome: Outcome) -> Self {
        Self { outcome, position: Position::default(), balance: 0, payload: &[] }
    }

    /// Appends the answer to the results that a replica returns to a sequencer:
    /// `outcome u8 | flags u8 | balance i64 | [slot u64 | place u64] | [length u32 | payload]`.
    ///
    /// The sequencer knows where it `framed` the command, so only a retry's earlier position is spelled out.
    #[inline(always)]
    pub fn encode_result(&self, framed: Position, out: &mut Vec<u8>) {
        let moved = self.position != framed && self.outcome.class() == Class::Decided;
        let mut head = [0; PLAIN_RESULT_BYTES];
        head[0] = self.outcome.0;
        head[1] = (u8::from(moved) * HAS_POSITION) | (u8::from(!self.payload.is_empty()) * HAS_PAYLOAD);
        head[2..].copy_from_slice(&self.balance.to_le_bytes());
        out.extend_from_slice(&head);
        if moved {
            out.extend_from_slice(&self.position.slot.0.to_le_bytes());
            out.extend_from_slice(&self.position.place.to_le_bytes());
        }
        if !self.payload.is_empty() {
            out.extend_from_slice(&(self.payload.len() as u32).to_le_bytes());
            out.extend_from_slice(self.payload);
        }
    }
}

/// The answers to one frame's commands, in order, as written by [`Answer::encode_result`].
#[derive(Clone, Debug)]
pub struct Results<'a> {
    reader: Reader<'a>,
    first: Position,
    taken: u64,
}

impl<'a> Results<'a> {
    /// Reads the results of the frame whose first command is at `first`.
    pub fn new(first: Position, bytes: &'a [u8]) -> Self {
        Self { reader: Reader::new(bytes), first, taken: 0 }
    }

    /// What has not been read yet.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.reader.rest()
    }

    /// Where the next command was framed.
    #[inline]
    fn framed(&self) -> Position {
        Position { place: self.first.place + self.taken, ..self.first }
    }

    /// Cuts off the results of the next `count` commands, or as many as are whole, and says where the first was framed.
    pub fn split_off(&mut self, count: u32) -> (Position, &'a [u8]) {
        let (first, bytes, mut length) = (self.framed(), self.rest(), 0);
        for _ in 0..count {
            let mut rest = Self::new(first, &bytes[length..]);
            match rest.rest().first_chunk::<PLAIN_RESULT_BYTES>() {
                Some([_, 0, ..]) => length += PLAIN_RESULT_BYTES,
                _ if rest.take().is_ok() => length = bytes.len() - rest.rest().len(),
                _ => break,
            }
        }
        *self = Self::new(Position { place: first.place + u64::from(count), ..first }, &bytes[length..]);
        (first, &bytes[..length])
    }

    /// The answer to the next command, if that was decided where it was framed, and has no payload. Nearly all are so.
    #[inline(always)]
    pub fn take_plain(&mut self) -> Option<Answer<'static>> {
        let (&[outcome, flags, ref balance @ ..], rest) =
            self.rest().split_first_chunk::<PLAIN_RESULT_BYTES>()?;
        if flags != 0 || Outcome(outcome).class() != Class::Decided {
            return None;
        }
        let (position, balance) = (self.framed(), i64::from_le_bytes(*balance));
        (self.reader, self.taken) = (Reader::new(rest), self.taken + 1);
        Some(Answer { outcome: Outcome(outcome), position, balance, payload: &[] })
    }

    /// The answer to the next command.
    #[inline]
    pub fn take(&mut self) -> Result<Answer<'a>, Malformed> {
        let (framed, reader) = (self.framed(), &mut self.reader);
        let (outcome, flags, balance) = (Outcome(reader.u8()?), reader.u8()?, reader.i64()?);
        let position = if flags & HAS_POSITION != 0 {
            Position { slot: Slot(reader.u64()?), place: reader.u64()? }
        } else if outcome.class() == Class::Decided {
            framed
        } else {
            Position::default()
        };
        let payload = if flags & HAS_PAYLOAD != 0 { reader.sized()? } else { &[] };
        self.taken += 1;
        Ok(Answer { outcome, position, balance, payload })
    }
}
