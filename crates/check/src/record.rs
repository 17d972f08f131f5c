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
    /// Zero.
    #[serde(skip)]
    pub request_padding: [u8; 3],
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
    /// 0 for the load, 1 for a retry that settles an `unknown`, then [`Record::FINAL_READ`] and [`Record::FIRST_READ`].
    pub phase: u8,
    /// Zero.
    #[serde(skip)]
    pub answer_padding: [u8; 4],
}

impl Record {
    /// The phase of the reads that end a history.
    pub const FINAL_READ: u8 = 2;
    /// The phase of reads before a load. If one is an account's first answer, it stands for the opening balance.
    pub const FIRST_READ: u8 = 3;

    /// The whole ID.
    pub fn id(&self) -> u128 {
        u128::from(self.id_high) << 64 | u128::from(self.id_low)
    }

    /// The Unix millisecond at which the ID was made.
    pub fn id_millis(&self) -> u64 {
        self.id_high >> 16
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
        match self.kind {
            Kind::AUTHORIZE | Kind::CREDIT => (1..=i64::MAX as u64).contains(&self.amount),
            Kind::READ | Kind::REVERSE => true,
            _ => false,
        }
    }

    /// Whether this attempt could be the one that the ledger applied.
    pub(crate) fn may_have_landed(&self) -> bool {
        self.class() != Class::Refused && self.makes_sense()
    }

    /// Whether `other`, which has the same account and ID, asks for the same thing.
    pub(crate) fn asks_the_same_as(&self, other: &Self) -> bool {
        self.kind == other.kind && (self.kind == Kind::REVERSE || self.amount == other.amount)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} on account {}, ID {:032x}: ", self.kind, self.amount, self.account, self.id())?;
        write!(f, "{}", self.outcome)?;
        if self.class() == Class::Decided {
            write!(f, ", balance {} at {}", self.balance, self.position())?;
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
        UNAVAILABLE = 64, "unavailable";
        OVERLOADED = 65, "overloaded";
        TOO_OLD = 66, "too_old";
        ID_CONFLICT = 67, "id_conflict";
        INVALID = 68, "invalid";
    }
}
