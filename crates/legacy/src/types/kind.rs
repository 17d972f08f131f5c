//! The kinds of request, and what several of them have in common.

use crate::types::Outcome;
use crate::types::codec::codes;

/// What a request does. Any byte can arrive; the ledger refuses those whose [base](Self::base) has no name here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kind(pub u8);

codes! {
    Kind;
    /// Debits `amount` if the balance stays at or above the limit.
    AUTHORIZE = 1;
    /// Adds `amount`.
    CREDIT = 2;
    /// Reads the balance.
    READ = 3;
    /// Gives back the authorization, hold, increase or capture with the same account and ID.
    REVERSE = 4;
    /// Debits as much of `amount` as it can.
    AUTHORIZE_UP_TO = 5;
    /// Sets `amount` aside. The payload is the lifetime in milliseconds, a `u32`.
    PLACE_HOLD = 6;
    /// The same for as much of `amount` as it can.
    PLACE_HOLD_UP_TO = 7;
    /// Adds `amount` to the hold whose ID is the payload.
    INCREASE_HOLD = 8;
    /// Turns `amount` of that hold into a debit.
    CAPTURE = 9;
    /// Gives `amount` of that hold back.
    RELEASE = 10;
    /// Gives all the rest of that hold back.
    CLOSE_HOLD = 11;
    /// Reads the balance, and returns a [`Statement`](crate::types::Statement) that does not list the holds.
    READ_SUMMARY = 12;
    /// Tells whether a payment would be declined whatever its amount.
    VERIFY = 13;
    /// Gives back as much of the hold as brings it down to `amount`, captures included.
    REDUCE_HOLD = 14;
    /// Gives back all but `amount` of the debit with the same account and ID.
    REVERSE_PART = 15;
    /// Opens the account. `amount` is the opening balance as an `i64`; the payload is the limit as an `i64`,
    /// then the profile, which may be left out.
    OPEN = 16;
    /// Replaces the profile with the payload.
    WRITE_PROFILE = 17;
    /// Reads the balance, and returns the profile as the answer's payload.
    READ_PROFILE = 18;
    /// Has new payments declined.
    FREEZE = 19;
    /// Ends that.
    UNFREEZE = 20;
    /// Caps each payment at `amount`.
    SET_PAYMENT_CAP = 21;
    /// Caps each day's payments at `amount`. The payload is the second of the UTC day at which it starts, a `u32`.
    SET_DAILY_CAP = 22;
    /// Makes `amount`, as an `i64`, the limit.
    SET_LIMIT = 23;
    /// Reads the balance, and returns a whole [`Statement`](crate::types::Statement).
    READ_STATEMENT = 24;
    /// Has new payments declined for good.
    CLOSE_ACCOUNT = 25;
    /// Gives the currency whose number is `amount` to an account that has none.
    SET_CURRENCY = 26;
    /// As `read_statement`, and the statement has its trailer.
    READ_FULL_STATEMENT = 27;
    /// Adds `amount`, and ends the pending refund whose ID is the payload, if there is one.
    POST_REFUND = 28;
    /// Gives a [card](crate::types::CardId) to the account whose number is `amount`.
    LINK_CARD = 30;
    /// Marks a card as blocked.
    BLOCK_CARD = 31;
    /// Takes that mark away.
    UNBLOCK_CARD = 32;
    /// Debits `amount` whatever the funds, and closes the hold whose ID is the payload, if there is one.
    POST = 40;
    /// The same, but what is left of the hold stays held.
    POST_PART = 41;
    /// As `place_hold`, whatever the funds and the controls. It may have the ID of a hold that was declined.
    FORCE_HOLD = 42;
    /// Notes a refund of `amount` that cannot be spent yet. The payload is its lifetime, as for a hold.
    AUTHORIZE_REFUND = 43;
    /// As `read_summary`, and the statement has its trailer.
    READ_FULL_SUMMARY = 44;
    /// Returns a [`LinkedCard`](crate::types::LinkedCard).
    READ_CARD = 45;
    /// Makes `amount` what the debit with the same ID costs. This and the next nine are [follow-ups](crate::types::FollowUp).
    OVERRULE_DEBIT = 46;
    /// Makes `amount` what the hold or the increase with the same ID sets aside.
    OVERRULE_HOLD = 47;
    /// Takes back the credit or the refund with the same ID.
    REVERSE_REFUND = 48;
    /// Brings the hold with the same ID down to `amount`, now or when it is placed.
    CAP_HOLD = 49;
    /// Takes `amount` off that hold, now or when it is placed.
    DEDUCT_HOLD = 50;
    /// Has that hold declined if it is yet to come with `amount`.
    DECLINE_HOLD = 51;
    /// Returns the ID of the request that this one repeats.
    FIND_ORIGINAL = 52;
    /// Notes that the advice with the same ID stands for the increase whose ID is the payload.
    NAME_INCREASE = 53;
    /// Says `ok` if a final completion has quoted this ID before its request came, or a final row has named it.
    FIND_COMPLETION = 54;
    /// Ends the holds that have its retrieval number and merchant.
    END_PURCHASE = 55;
    /// Returns the [`Lineage`](crate::types::Lineage) of the account's shard. The account need not exist.
    READ_LINEAGE = 62;
    /// Raises a shard's [`Budgets`](crate::types::Budgets). Only a node submits it, for an operator.
    RAISE_BUDGETS = 63;
}

impl Kind {
    /// Added to the kind of a request that has [`Annotations`](crate::types::Annotations).
    pub const ANNOTATED: u8 = 64;
    /// Added to the kind of a request that is wrapped in a [`Late`](crate::types::Late).
    pub const LATE: u8 = 128;

    /// The kind without those two.
    pub fn base(self) -> Self {
        Self(self.0 & !(Self::ANNOTATED | Self::LATE))
    }

    /// Whether [`Self::LATE`] has been added.
    pub fn is_late(self) -> bool {
        self.0 & Self::LATE != 0
    }

    /// Whether it only reads, so that it has no stored response and its ID is ignored.
    pub fn is_read(self) -> bool {
        matches!(self, Self::READ | Self::READ_PROFILE | Self::READ_CARD | Self::READ_LINEAGE)
            || self.reads_statement()
    }

    /// Whether its answer has a [`Statement`](crate::types::Statement).
    pub fn reads_statement(self) -> bool {
        matches!(
            self,
            Self::READ_SUMMARY | Self::READ_STATEMENT | Self::READ_FULL_SUMMARY | Self::READ_FULL_STATEMENT
        )
    }

    /// Whether it has the ID of the request that it undoes.
    pub fn is_reversal(self) -> bool {
        matches!(self, Self::REVERSE | Self::REVERSE_PART)
    }

    /// Whether it has the ID of another request, and is no reversal. See [`FollowUp`](crate::types::FollowUp).
    pub fn is_follow_up(self) -> bool {
        (Self::OVERRULE_DEBIT.0..=Self::END_PURCHASE.0).contains(&self.0)
    }

    /// Whether it undoes or completes, and so is about the increase that an advice with its ID has quoted.
    pub fn goes_to_quoted_increase(self) -> bool {
        matches!(self, Self::REVERSE | Self::DEDUCT_HOLD)
    }

    /// Whether it takes money from the posted balance.
    pub fn is_debit(self) -> bool {
        matches!(
            self,
            Self::AUTHORIZE
                | Self::AUTHORIZE_UP_TO
                | Self::CAPTURE
                | Self::POST
                | Self::POST_PART
                | Self::OVERRULE_DEBIT
        )
    }

    /// Whether its ID becomes the name of a hold or of a pending refund.
    pub fn opens_hold(self) -> bool {
        matches!(self, Self::PLACE_HOLD | Self::PLACE_HOLD_UP_TO | Self::FORCE_HOLD | Self::AUTHORIZE_REFUND)
    }

    /// Whether it may have the ID of an earlier request that ended so. A network that has approved a payment in our place
    /// names it as it named the hold that we declined, and everything that follows finds it by that name.
    pub fn overrules(self, earlier: Self, outcome: Outcome) -> bool {
        self == Self::FORCE_HOLD
            && matches!(earlier, Self::PLACE_HOLD | Self::PLACE_HOLD_UP_TO)
            && outcome != Outcome::OK
    }

    /// Whether it can be reversed, and so is declined if its reversal came first.
    pub fn is_reversible(self) -> bool {
        self.is_debit() || self.opens_hold() || self == Self::INCREASE_HOLD
    }

    /// Whether neither funds nor controls can stop it. Its answer has a [`Posting`](crate::types::Posting).
    pub fn is_forced(self) -> bool {
        matches!(self, Self::POST | Self::POST_PART | Self::FORCE_HOLD | Self::OVERRULE_DEBIT)
    }

    /// Whether the ledger keeps a hold's ID with its first answer.
    pub fn names_hold_when_stored(self) -> bool {
        matches!(self, Self::INCREASE_HOLD | Self::OVERRULE_HOLD | Self::NAME_INCREASE)
    }

    /// Whether it leaves the amount to the ledger.
    pub fn names_no_amount(self) -> bool {
        matches!(self, Self::REVERSE | Self::CLOSE_HOLD)
    }
}
