//! One record of a history, laid out as in the file.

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
    /// Why it was sent: [`Record::LOAD`], [`Record::SETTLING`], [`Record::FINAL_READ`] or [`Record::FIRST_READ`].
    pub phase: u8,
    /// The amount that the answer names, or what a summary or statement shows to be held, up to 2^32-1.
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

    /// The greatest [`Record::detail`].
    pub const MOST_DETAIL: u32 = (1 << 23) - 1;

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
    /// hold, how many milliseconds older that is.
    pub fn detail(&self) -> u32 {
        let [low, middle, high] = self.detail;
        u32::from_le_bytes([low, middle, high, 0]) & Self::MOST_DETAIL
    }

    /// The hold that it names. That has the same ID, but for the time and for zeros in the lowest 16 bits.
    pub fn hold(&self) -> u128 {
        self.id().wrapping_sub(u128::from(self.detail()) << 80) & !0xffff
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
            Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO => is_money && self.detail() > 0,
            Kind::CLOSE_HOLD | Kind::FREEZE | Kind::UNFREEZE => self.amount == 0,
            Kind::SET_DAILY_CAP => self.detail() < 86_400,
            Kind::SET_PAYMENT_CAP | Kind::SET_LIMIT => true,
            Kind::READ_SUMMARY | Kind::READ_STATEMENT => true,
            _ => false,
        }
    }

    /// Whether this attempt could be the one that the ledger applied.
    pub(crate) fn may_have_landed(&self) -> bool {
        self.class() != Class::Refused && self.makes_sense()
    }

    /// Whether its account needs more than the rules of plain payments.
    pub(crate) fn uses_cards(&self) -> bool {
        !self.kind.is_plain() && self.may_have_landed()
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
        FREEZE = 19, "freeze";
        UNFREEZE = 20, "unfreeze";
        SET_PAYMENT_CAP = 21, "set_payment_cap";
        SET_DAILY_CAP = 22, "set_daily_cap";
        SET_LIMIT = 23, "set_limit";
        READ_STATEMENT = 24, "read_statement";
    }
}

impl Kind {
    /// Whether it only reads, so that its ID means nothing.
    pub fn is_read(self) -> bool {
        matches!(self, Self::READ | Self::READ_SUMMARY | Self::READ_STATEMENT)
    }

    /// Whether it has nothing to do with holds, partial approvals or controls.
    pub(crate) fn is_plain(self) -> bool {
        matches!(self, Self::AUTHORIZE | Self::CREDIT | Self::READ | Self::REVERSE)
    }

    pub(crate) fn names_a_hold(self) -> bool {
        matches!(self, Self::INCREASE_HOLD | Self::CAPTURE | Self::RELEASE | Self::CLOSE_HOLD)
    }

    pub(crate) fn is_reversible(self) -> bool {
        self == Self::AUTHORIZE || (Self::AUTHORIZE_UP_TO.0..=Self::CAPTURE.0).contains(&self.0)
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
        UNAVAILABLE = 64, "unavailable";
        OVERLOADED = 65, "overloaded";
        TOO_OLD = 66, "too_old";
        ID_CONFLICT = 67, "id_conflict";
        INVALID = 68, "invalid";
    }
}
