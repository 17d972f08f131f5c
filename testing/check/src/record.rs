//! One record of a history, laid out as in the file.
//!
//! `docs/reference/load.md` has the layout for the first four kinds. The others use the spare bytes. The trace record's last three
//! are a `u24` with its top bit set, and below that the *detail*: a lifetime in milliseconds, the second at which a capped day
//! starts, or, in a request that names a hold, by how many milliseconds the hold is older (all ones if it names none). The hold's
//! ID is then the request's with that time, and with zeros in its lowest 16 bits. The history record's last four bytes are a `u32`
//! that stops at its greatest value:
//!
//! | Answer to | That number |
//! | --- | --- |
//! | A summary; a statement | How far apart the posted and the available balance are; all that is held. |
//! | A full summary; a full statement | The arrears; the pending refunds. |
//! | A posting or a forced hold | What went to arrears, plus what came off the hold. |
//! | Anything else | The amount that it names. |
//!
//! The load tool leaves the top four bits of `phase` zero. They are 16 if the request named euros, 32 for dollars, 64 for a blocked
//! card, and 128 if it was late.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const _: () = assert!(size_of::<Record>() == 96 && cfg!(target_endian = "little"));

/// One attempt at a request, and how it ended. Times are Unix nanoseconds.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Serialize,
    Deserialize,
)]
#[repr(C)]
pub struct Record {
    /// When it was due.
    pub at_ns: u64,
    /// The low half of the ID.
    pub id_low: u64,
    /// The high half of the ID, whose top 48 bits are the Unix millisecond at which it was made.
    pub id_high: u64,
    /// The account's number.
    pub account: u64,
    /// Minor units. Reads and reversals ignore it.
    pub amount: u64,
    /// The gateway that sent it.
    pub gateway: u32,
    /// What it asked for.
    pub kind: Kind,
    /// Zero for kinds 1 to 4. A further kind is known only if the top bit is set; the rest is [`Record::detail`].
    pub detail: [u8; 3],
    /// Taken before it first left.
    pub sent_ns: u64,
    /// Taken after the answer arrived, or the gateway gave up.
    pub answered_ns: u64,
    /// The first half of a decided answer's position.
    pub slot: u64,
    /// The second half.
    pub place: u64,
    /// The balance just after a decided request.
    pub balance: i64,
    /// The node that answered.
    pub node: u16,
    /// How it ended.
    pub outcome: Outcome,
    /// Why it was sent: [`Record::LOAD`], [`Record::SETTLING`], [`Record::FINAL_READ`] or [`Record::FIRST_READ`]. The
    /// top four bits say what else it carried, and are the constants from [`Record::IN_EUROS`] on.
    pub phase: u8,
    /// One figure of the answer's payload, up to 2^32-1: the amount that it names, unless the table above gives another.
    pub moved: u32,
}

impl Record {
    /// The phase of the requests in a trace or in generated traffic.
    pub const LOAD: u8 = 0;
    /// The phase of the retries that settle an `unknown`.
    pub const SETTLING: u8 = 1;
    /// The phase of the reads that end a history.
    pub const FINAL_READ: u8 = 2;
    /// The phase of reads before a load. If one is an account's first answer, it stands for the opening balance.
    pub const FIRST_READ: u8 = 3;

    /// Added to the phase of a request that named currency 978.
    pub const IN_EUROS: u8 = 16;
    /// The same for currency 840.
    pub const IN_DOLLARS: u8 = 32;
    /// The same for a request that said its card was blocked.
    pub const WITH_BLOCKED_CARD: u8 = 64;
    /// The same for a request that had been `too_old`, and was sent again with what an archive has under its ID.
    pub const LATE: u8 = 128;

    /// The greatest [`Record::detail`].
    pub const MOST_DETAIL: u32 = (1 << 23) - 1;
    /// The detail of a posting or a posted refund that names no hold.
    pub const NO_HOLD: u32 = Self::MOST_DETAIL;

    /// The record with this detail, and marked as having one.
    #[must_use]
    pub fn with_detail(self, detail: u32) -> Self {
        assert!(detail <= Self::MOST_DETAIL, "a detail has 23 bits");
        let [low, middle, high, _] = detail.to_le_bytes();
        Self { detail: [low, middle, high | 0x80], ..self }
    }

    /// The whole ID.
    pub fn id(&self) -> u128 {
        u128::from(self.id_high) << 64 | u128::from(self.id_low)
    }

    /// The Unix millisecond at which the ID was made.
    pub fn id_millis(&self) -> u64 {
        self.id_high >> 16
    }

    /// A hold's lifetime in milliseconds, or the second at which a capped day starts. In a request that names a
    /// hold, how many milliseconds older that is. A transfer has its payee.
    pub fn detail(&self) -> u32 {
        let [low, middle, high] = self.detail;
        u32::from_le_bytes([low, middle, high, 0]) & Self::MOST_DETAIL
    }

    /// The hold that it names. That has the same ID, but for the time and for zeros in the lowest 16 bits.
    pub fn hold(&self) -> u128 {
        self.id().wrapping_sub(u128::from(self.detail()) << 80) & !0xffff
    }

    /// The same, for the kinds that need not name one.
    pub(crate) fn hold_if_any(&self) -> Option<u128> {
        (self.detail() != Self::NO_HOLD).then(|| self.hold())
    }

    /// Whether `mark` has been added to its phase.
    pub(crate) fn has(&self, mark: u8) -> bool {
        self.phase & mark != 0
    }

    /// The number of the currency that it names.
    pub(crate) fn currency(&self) -> Option<u64> {
        self.has(Self::IN_EUROS).then_some(978).or(self.has(Self::IN_DOLLARS).then_some(840))
    }

    /// Where a decided request is in the order.
    pub fn position(&self) -> Position {
        Position { slot: self.slot, place: self.place }
    }

    /// Whether it was decided, refused or unknown.
    pub fn class(&self) -> Class {
        match self.outcome.0 {
            0 => Class::Unknown,
            1..=63 => Class::Decided,
            _ => Class::Refused,
        }
    }

    /// Whether the kind is known, and the amount is one that the kind allows.
    pub(crate) fn makes_sense(&self) -> bool {
        let is_money = (1..=i64::MAX as u64).contains(&self.amount);
        match self.kind {
            Kind::AUTHORIZE | Kind::CREDIT => is_money,
            Kind::READ | Kind::REVERSE => true,
            _ if self.detail[2] & 0x80 == 0 => false,
            Kind::AUTHORIZE_UP_TO | Kind::INCREASE_HOLD | Kind::CAPTURE | Kind::RELEASE => is_money,
            Kind::REVERSE_PART | Kind::POST | Kind::POST_PART | Kind::POST_REFUND => is_money,
            kind if kind.opens_hold() => is_money && self.detail() > 0,
            Kind::TRANSFER => is_money && u64::from(self.detail()) != self.account,
            Kind::REDUCE_HOLD => is_money || self.amount == 0,
            Kind::CLOSE_HOLD | Kind::FREEZE | Kind::UNFREEZE | Kind::VERIFY | Kind::CLOSE_ACCOUNT => {
                self.amount == 0
            }
            Kind::SET_CURRENCY => (1..=999).contains(&self.amount),
            Kind::SET_DAILY_CAP => self.detail() < 86_400,
            Kind::SET_PAYMENT_CAP | Kind::SET_LIMIT => true,
            kind => kind.is_read(),
        }
    }

    /// Whether this attempt could be the one that the ledger applied.
    pub(crate) fn may_have_landed(&self) -> bool {
        self.class() != Class::Refused && self.makes_sense()
    }

    /// Whether its account needs more than the rules of plain payments.
    pub(crate) fn uses_cards(&self) -> bool {
        (!self.kind.is_plain() || self.has(Self::WITH_BLOCKED_CARD) || self.currency().is_some())
            && self.may_have_landed()
    }

    pub(crate) fn is_declined_hold(&self) -> bool {
        matches!(self.kind, Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO)
            && self.class() == Class::Decided
            && self.outcome != Outcome::OK
    }

    /// Whether `other`, which has the same account and ID, asks for the same thing.
    pub(crate) fn asks_the_same_as(&self, other: &Self) -> bool {
        self.kind == other.kind
            && (self.kind == Kind::REVERSE || (self.amount, self.detail) == (other.amount, other.detail))
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} on account {}, ID {:032x}: ", self.kind, self.amount, self.account, self.id())?;
        write!(f, "{}", self.outcome)?;
        if self.class() == Class::Decided {
            write!(f, ", balance {} at {}", self.balance, self.position())?;
        }
        if !self.kind.is_plain() || self.moved > 0 {
            write!(f, ", detail {}, moved {}", self.detail(), self.moved)?;
        }
        let Self { gateway, node, phase, sent_ns, answered_ns, .. } = self;
        write!(f, " (gateway {gateway}, node {node}, phase {phase}, sent {sent_ns}, answered {answered_ns})")
    }
}

/// A place in the one total order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Compared first.
    pub slot: u64,
    /// Compared within a slot.
    pub place: u64,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "slot {} place {:#x}", self.slot, self.place)
    }
}

/// What an outcome says about an attempt's effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// It may or may not have been applied.
    Unknown,
    /// It has a position and a balance.
    Decided,
    /// It had no effect.
    Refused,
}

macro_rules! named_byte {
    ($(#[$doc:meta])* $type:ident { $($constant:ident = $code:literal, $name:literal;)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable, KnownLayout)]
        #[derive(Deserialize)]
        #[repr(transparent)]
        pub struct $type(pub u8);

        impl $type {
            $(#[doc = concat!("`", $name, "`")] pub const $constant: Self = Self($code);)*
        }

        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self.0 {
                    $($code => f.write_str($name),)*
                    code => write!(f, "{}_{code}", stringify!($type).to_lowercase()),
                }
            }
        }

        /// People get the name. Only the code is ever read back.
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
            }
        }
    };
}

named_byte! {
    /// What a request asks for.
    Kind {
        AUTHORIZE = 1, "authorize";
        CREDIT = 2, "credit";
        READ = 3, "read";
        REVERSE = 4, "reverse";
        AUTHORIZE_UP_TO = 5, "authorize_up_to";
        PLACE_HOLD = 6, "place_hold";
        PLACE_HOLD_UP_TO = 7, "place_hold_up_to";
        INCREASE_HOLD = 8, "increase_hold";
        CAPTURE = 9, "capture";
        RELEASE = 10, "release";
        CLOSE_HOLD = 11, "close_hold";
        READ_SUMMARY = 12, "read_summary";
        VERIFY = 13, "verify";
        REDUCE_HOLD = 14, "reduce_hold";
        REVERSE_PART = 15, "reverse_part";
        FREEZE = 19, "freeze";
        UNFREEZE = 20, "unfreeze";
        SET_PAYMENT_CAP = 21, "set_payment_cap";
        SET_DAILY_CAP = 22, "set_daily_cap";
        SET_LIMIT = 23, "set_limit";
        READ_STATEMENT = 24, "read_statement";
        CLOSE_ACCOUNT = 25, "close_account";
        SET_CURRENCY = 26, "set_currency";
        READ_FULL_STATEMENT = 27, "read_full_statement";
        POST_REFUND = 28, "post_refund";
        TRANSFER = 33, "transfer";
        POST = 40, "post";
        POST_PART = 41, "post_part";
        FORCE_HOLD = 42, "force_hold";
        AUTHORIZE_REFUND = 43, "authorize_refund";
        READ_FULL_SUMMARY = 44, "read_full_summary";
    }
}

impl Kind {
    /// Whether it only reads, so that its ID means nothing.
    pub fn is_read(self) -> bool {
        matches!(
            self,
            Self::READ
                | Self::READ_SUMMARY
                | Self::READ_STATEMENT
                | Self::READ_FULL_SUMMARY
                | Self::READ_FULL_STATEMENT
        )
    }

    /// Whether it has nothing to do with holds, partial approvals, controls or clearing.
    pub(crate) fn is_plain(self) -> bool {
        matches!(self, Self::AUTHORIZE | Self::CREDIT | Self::READ | Self::REVERSE)
    }

    pub(crate) fn needs_a_hold(self) -> bool {
        matches!(self, Self::INCREASE_HOLD | Self::CAPTURE | Self::RELEASE | Self::REDUCE_HOLD)
    }

    pub(crate) fn opens_hold(self) -> bool {
        matches!(self, Self::PLACE_HOLD | Self::PLACE_HOLD_UP_TO | Self::FORCE_HOLD | Self::AUTHORIZE_REFUND)
    }

    pub(crate) fn is_debit(self) -> bool {
        matches!(self, Self::AUTHORIZE | Self::AUTHORIZE_UP_TO | Self::CAPTURE | Self::POST | Self::POST_PART)
    }

    pub(crate) fn is_reversible(self) -> bool {
        self.is_debit() || self.opens_hold() || self == Self::INCREASE_HOLD
    }

    pub(crate) fn is_reversal(self) -> bool {
        matches!(self, Self::REVERSE | Self::REVERSE_PART)
    }
}

named_byte! {
    /// How an attempt ended.
    Outcome {
        UNKNOWN = 0, "unknown";
        OK = 1, "ok";
        INSUFFICIENT_FUNDS = 2, "insufficient_funds";
        UNKNOWN_ACCOUNT = 3, "unknown_account";
        ALREADY_REVERSED = 4, "already_reversed";
        NOTHING_TO_REVERSE = 5, "nothing_to_reverse";
        OVERFLOW = 6, "overflow";
        LEDGER_FULL = 9, "ledger_full";
        FROZEN = 10, "frozen";
        OVER_PAYMENT_CAP = 11, "over_payment_cap";
        OVER_DAILY_CAP = 12, "over_daily_cap";
        UNKNOWN_HOLD = 13, "unknown_hold";
        EXCEEDS_HOLD = 14, "exceeds_hold";
        TOO_MANY_HOLDS = 15, "too_many_holds";
        ALREADY_EXPIRED = 16, "already_expired";
        BALANCE_BELOW_LIMIT = 17, "balance_below_limit";
        IN_ARREARS = 18, "in_arrears";
        WRONG_CURRENCY = 19, "wrong_currency";
        ACCOUNT_CLOSED = 20, "account_closed";
        CARD_BLOCKED = 23, "card_blocked";
        UNKNOWN_PAYEE = 28, "unknown_payee";
        UNAVAILABLE = 64, "unavailable";
        OVERLOADED = 65, "overloaded";
        TOO_OLD = 66, "too_old";
        ID_CONFLICT = 67, "id_conflict";
        INVALID = 68, "invalid";
        ARCHIVE_BEHIND = 70, "archive_behind";
        NO_CURRENCY = 74, "no_currency";
    }
}
