//! The 128 fields of ISO 8583:1987. No field says where it ends, so even those that we ignore need their shapes.

use std::fmt;

/// A field's number, from 2 to 128.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Field(pub(super) u8);

/// How long a field is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    /// This many characters.
    Fixed(usize),
    /// As many as its first digits say.
    Counted { digits: usize, most: usize },
    /// 64 bits, written as the bitmap is.
    Bits,
}

impl Field {
    /// The primary account number.
    pub const CARD: Self = Self(2);
    /// Its first two digits say what is asked for.
    pub const PROCESSING_CODE: Self = Self(3);
    /// In minor units.
    pub const AMOUNT: Self = Self(4);
    /// The same in the cardholder's currency.
    pub const BILLING_AMOUNT: Self = Self(6);
    /// The transmission time, as month, day, hour, minute and second.
    pub const SENT_AT: Self = Self(7);
    /// A fee for the cardholder, in the cardholder's currency.
    pub const BILLING_FEE: Self = Self(8);
    /// The system trace audit number.
    pub const TRACE: Self = Self(11);
    /// The merchant category code.
    pub const CATEGORY: Self = Self(18);
    /// The point of service condition code.
    pub const CONDITION: Self = Self(25);
    /// The acquirer's fee, such as a cash machine's, in the amount's currency. `D` or `C` comes first.
    pub const TRANSACTION_FEE: Self = Self(28);
    /// The acquiring institution.
    pub const ACQUIRER: Self = Self(32);
    /// The second magnetic track, which begins with the card's number.
    pub const TRACK_2: Self = Self(35);
    /// The retrieval reference number.
    pub const RETRIEVAL_NUMBER: Self = Self(37);
    /// The authorization identification response.
    pub const APPROVAL_CODE: Self = Self(38);
    /// How the request ended.
    pub const RESPONSE_CODE: Self = Self(39);
    /// The card acceptor's terminal.
    pub const TERMINAL: Self = Self(41);
    /// The card acceptor's ID.
    pub const MERCHANT: Self = Self(42);
    /// The card acceptor's name and location.
    pub const MERCHANT_NAME: Self = Self(43);
    /// Additional response data.
    pub const REASON: Self = Self(44);
    /// The currency of the amount.
    pub const CURRENCY: Self = Self(49);
    /// The currency of the billing amount.
    pub const BILLING_CURRENCY: Self = Self(51);
    /// Additional amounts.
    pub const BALANCES: Self = Self(54);
    /// One of the private fields: `PARTIAL` if less than the amount will do, or if more completions follow.
    pub const OPTIONS: Self = Self(60);
    /// Another: the purchase's ID, and the message's step.
    pub const LIFE_CYCLE: Self = Self(62);
    /// Another: the slot and the place of a decision.
    pub const POSITION: Self = Self(63);
    /// The network management code: what an 0800 is for.
    pub const NETWORK_CODE: Self = Self(70);
    /// The replacement amounts: what a partial reversal leaves standing.
    pub const REPLACEMENT: Self = Self(95);

    /// Whether a response repeats it, so that the sender can match the two.
    pub(super) fn is_echoed(self) -> bool {
        matches!(self.0, 2..=4 | 6 | 7 | 11..=13 | 25 | 32 | 33 | 37 | 41 | 42 | 49 | 51 | 62 | 70 | 90 | 95)
    }

    pub(super) fn shape(self) -> Shape {
        use Shape::{Bits, Counted, Fixed};
        match self.0 {
            27 | 66 | 91 => Fixed(1),
            25 | 26 | 39 | 67 | 92 => Fixed(2),
            19..=24 | 40 | 49..=51 | 68..=70 => Fixed(3),
            13..=18 | 71 | 72 => Fixed(4),
            93 => Fixed(5),
            3 | 11 | 12 | 38 | 73 => Fixed(6),
            94 => Fixed(7),
            8..=10 | 41 => Fixed(8),
            28..=31 => Fixed(9),
            7 | 74..=81 => Fixed(10),
            4..=6 | 37 | 82..=85 => Fixed(12),
            42 => Fixed(15),
            53 | 86..=89 => Fixed(16),
            97 => Fixed(17),
            98 => Fixed(25),
            43 => Fixed(40),
            90 | 95 => Fixed(42),
            2 => Counted { digits: 2, most: 19 },
            32 | 33 => Counted { digits: 2, most: 11 },
            // Networks stretch the standard's limits on these, and nothing here depends on them.
            34 | 35 | 44 | 45 | 99..=103 => Counted { digits: 2, most: 99 },
            36 | 46..=48 | 54..=63 | 104..=127 => Counted { digits: 3, most: 999 },
            52 | 64 | 65 | 96 | 128 => Bits,
            _ => unreachable!("a bitmap names the fields from 2 to 128"),
        }
    }

    /// Its bit in the two bitmaps.
    pub(super) fn bit(self) -> u128 {
        1 << (128 - self.0)
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "field {}", self.0)
    }
}
