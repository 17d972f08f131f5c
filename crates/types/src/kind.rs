//! The kinds of request, and what several of them have in common.

use crate::Outcome;
use crate::codec::named_codes;

/// What a request does. Any byte can arrive; the ledger refuses those whose [base](Self::base) has no name here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kind(pub u8);

named_codes! {
    Kind;
    /// Debits `amount` if the balance stays at or above the limit.
    AUTHORIZE = 1, "authorize";
    /// Adds `amount`.
    CREDIT = 2, "credit";
    /// Reads the balance.
    READ = 3, "read";
    /// Gives back the authorization, hold, increase or capture with the same account and ID.
    REVERSE = 4, "reverse";
    /// Debits as much of `amount` as it can.
    AUTHORIZE_UP_TO = 5, "authorize_up_to";
    /// Sets `amount` aside. The payload is the lifetime in milliseconds, a `u32`.
    PLACE_HOLD = 6, "place_hold";
    /// The same for as much of `amount` as it can.
    PLACE_HOLD_UP_TO = 7, "place_hold_up_to";
    /// Adds `amount` to the hold whose ID is the payload.
    INCREASE_HOLD = 8, "increase_hold";
    /// Turns `amount` of that hold into a debit.
    CAPTURE = 9, "capture";
    /// Gives `amount` of that hold back.
    RELEASE = 10, "release";
    /// Gives all the rest of that hold back.
    CLOSE_HOLD = 11, "close_hold";
    /// Reads the balance, and returns a [`Statement`](crate::Statement) that does not list the holds.
    READ_SUMMARY = 12, "read_summary";
    /// Tells whether a payment would be declined whatever its amount.
    VERIFY = 13, "verify";
    /// Gives back as much of the hold as brings it down to `amount`, captures included.
    REDUCE_HOLD = 14, "reduce_hold";
    /// Gives back all but `amount` of the debit with the same account and ID.
    REVERSE_PART = 15, "reverse_part";
    /// Opens the account. `amount` is the opening balance as an `i64`; the payload is the limit as an `i64`,
    /// then the profile, which may be left out.
    OPEN = 16, "open";
    /// Replaces the profile with the payload.
    WRITE_PROFILE = 17, "write_profile";
    /// Reads the balance, and returns the profile as the answer's payload.
    READ_PROFILE = 18, "read_profile";
    /// Has new payments declined.
    FREEZE = 19, "freeze";
    /// Ends that.
    UNFREEZE = 20, "unfreeze";
    /// Caps each payment at `amount`.
    SET_PAYMENT_CAP = 21, "set_payment_cap";
    /// Caps each day's payments at `amount`. The payload is the second of the UTC day at which it starts, a `u32`.
    SET_DAILY_CAP = 22, "set_daily_cap";
    /// Makes `amount`, as an `i64`, the limit.
    SET_LIMIT = 23, "set_limit";
    /// Reads the balance, and returns a whole [`Statement`](crate::Statement).
    READ_STATEMENT = 24, "read_statement";
    /// Has new payments declined for good.
    CLOSE_ACCOUNT = 25, "close_account";
    /// Gives the currency whose number is `amount` to an account that has none.
    SET_CURRENCY = 26, "set_currency";
    /// As `read_statement`, and the statement has its trailer.
    READ_FULL_STATEMENT = 27, "read_full_statement";
    /// Adds `amount`, and ends the pending refund whose ID is the payload, if there is one.
    POST_REFUND = 28, "post_refund";
    /// Gives a [card](crate::CardId) to the account whose number is `amount`.
    LINK_CARD = 30, "link_card";
    /// Marks a card as blocked.
    BLOCK_CARD = 31, "block_card";
    /// Takes that mark away.
    UNBLOCK_CARD = 32, "unblock_card";
    /// Moves `amount` to the account whose number is the payload, a `u64`.
    TRANSFER = 33, "transfer";
    /// [Delivers](crate::Errand::Deliver) a transfer to its payee.
    DELIVER = 34, "transfer_in";
    /// [Settles](crate::Errand::Settle) it with its payer.
    SETTLE = 35, "transfer_end";
    /// [Asks](crate::Errand::Ask) for a shard's oldest debt.
    ASK_DEBTS = 36, "ask_debts";
    /// Has a shard [forget](crate::Errand::Forget) receipts.
    FORGET_RECEIPTS = 37, "forget_receipts";
    /// Debits `amount` whatever the funds, and closes the hold whose ID is the payload, if there is one.
    POST = 40, "post";
    /// The same, but what is left of the hold stays held.
    POST_PART = 41, "post_part";
    /// As `place_hold`, whatever the funds and the controls. It may have the ID of a hold that was declined.
    FORCE_HOLD = 42, "force_hold";
    /// Notes a refund of `amount` that cannot be spent yet. The payload is its lifetime, as for a hold.
    AUTHORIZE_REFUND = 43, "authorize_refund";
    /// As `read_summary`, and the statement has its trailer.
    READ_FULL_SUMMARY = 44, "read_full_summary";
    /// Returns a [`LinkedCard`](crate::LinkedCard).
    READ_CARD = 45, "read_card";
    /// Adds an [`Event`](crate::Event) to the purchase with this ID.
    EVENT = 56, "event";
    /// Writes an [`Exception`](crate::Exception) to the feed.
    EXCEPTION = 57, "exception";
    /// Keeps a [`Resolution`](crate::Resolution) under its key, where no account's shard heeds it.
    RESOLVE = 58, "resolve";
    /// [Resolves](crate::Resolving) an exception on the shard of its account.
    RESOLVE_EVENT = 59, "resolve_event";
    /// Returns the [`Lineage`](crate::Lineage) of the account's shard. The account need not exist.
    READ_LINEAGE = 62, "read_lineage";
    /// Raises a shard's [`Budgets`](crate::Budgets). Only a node submits it, for an operator.
    RAISE_BUDGETS = 63, "raise_budgets";
}

impl Kind {
    /// Added to the kind of a request that has [`Annotations`](crate::Annotations).
    pub const ANNOTATED: u8 = 64;
    /// Added to the kind of a request that is wrapped in a [`Late`](crate::Late).
    pub const LATE: u8 = 128;

    /// A [follow-up](Self::is_follow_up) that said what a network had approved of a debit.
    pub const OVERRULE_DEBIT: Self = Self(46);
    /// Likewise, of a hold.
    pub const OVERRULE_HOLD: Self = Self(47);
    /// One that took a refund back.
    pub const REVERSE_REFUND: Self = Self(48);

    /// The kind without those two.
    #[inline]
    pub fn base(self) -> Self {
        Self(self.0 & !(Self::ANNOTATED | Self::LATE))
    }

    /// Whether [`Self::LATE`] has been added.
    #[inline]
    pub fn is_late(self) -> bool {
        self.0 & Self::LATE != 0
    }

    /// Whether it only reads, so that it has no stored response and its ID is ignored.
    #[inline]
    pub fn is_read(self) -> bool {
        matches!(self, Self::READ | Self::READ_PROFILE | Self::READ_CARD | Self::READ_LINEAGE)
            || self.reads_statement()
    }

    /// Whether its answer has a [`Statement`](crate::Statement).
    #[inline]
    pub fn reads_statement(self) -> bool {
        matches!(
            self,
            Self::READ_SUMMARY | Self::READ_STATEMENT | Self::READ_FULL_SUMMARY | Self::READ_FULL_STATEMENT
        )
    }

    /// Whether it is an [`Errand`](crate::Errand).
    pub fn is_errand(self) -> bool {
        (Self::DELIVER.0..=Self::FORGET_RECEIPTS.0).contains(&self.0)
    }

    /// Whether only a node may send it, and no client or router.
    pub fn is_for_nodes(self) -> bool {
        self.base() == Self::RAISE_BUDGETS || self.base().is_errand()
    }

    /// Whether it has the ID of the request that it undoes.
    #[inline]
    pub fn is_reversal(self) -> bool {
        matches!(self, Self::REVERSE | Self::REVERSE_PART)
    }

    /// The name of a *follow-up*: a kind with which an earlier release matched a card network's messages. Feeds and archives still have those.
    pub fn follow_up_name(self) -> Option<&'static str> {
        const FIRST: u8 = 46;
        const NAMES: [&str; 10] = [
            "overrule_debit",
            "overrule_hold",
            "reverse_refund",
            "cap_hold",
            "deduct_hold",
            "decline_hold",
            "find_original",
            "name_increase",
            "find_completion",
            "end_purchase",
        ];
        NAMES.get(usize::from(self.0.checked_sub(FIRST)?)).copied()
    }

    /// Whether it is one of those. No request can have it.
    pub fn is_follow_up(self) -> bool {
        self.follow_up_name().is_some()
    }

    /// Whether it takes money from the posted balance.
    pub fn is_debit(self) -> bool {
        matches!(self, Self::AUTHORIZE | Self::AUTHORIZE_UP_TO | Self::CAPTURE | Self::POST | Self::POST_PART)
    }

    /// Whether its ID becomes the name of a hold or of a pending refund.
    pub fn opens_hold(self) -> bool {
        matches!(self, Self::PLACE_HOLD | Self::PLACE_HOLD_UP_TO | Self::FORCE_HOLD | Self::AUTHORIZE_REFUND)
    }

    /// Whether it posts money for the hold or pending refund that it names, and so is a [`Capture`](crate::Capture) of that purchase.
    pub fn captures(self) -> bool {
        matches!(self, Self::CAPTURE | Self::POST | Self::POST_PART | Self::POST_REFUND)
    }

    /// Whether it ends the hold or pending refund that it names.
    pub fn ends_hold(self) -> bool {
        matches!(self, Self::POST | Self::POST_REFUND | Self::CLOSE_HOLD)
    }

    /// The same for a purchase that is known to be a refund, or not to be one. A posting ends only a hold of its own direction.
    pub fn ends_hold_of(self, is_refund: Option<bool>) -> bool {
        self.ends_hold()
            && (self == Self::CLOSE_HOLD || is_refund.is_none_or(|it| it == (self == Self::POST_REFUND)))
    }

    /// Whether it is a reversal that bounds what its original costs, after this outcome.
    ///
    /// Before rules 9, a partial one did not if it found no account. Since then such a one has a `cap_day`, which tells the two apart.
    pub fn counts_as_reversal(self, outcome: Outcome, cap_day: u64) -> bool {
        self.is_reversal()
            && match outcome {
                Outcome::UNKNOWN_ACCOUNT => self == Self::REVERSE || cap_day != 0,
                _ => matches!(outcome, Outcome::OK | Outcome::NOTHING_TO_REVERSE),
            }
    }

    /// Whether it is such a partial reversal from before rules 9. It cannot count, since no payment shows which rules have decided it.
    /// So from rules 10 on, a new debit that meets one is declined.
    pub fn is_lost_part(self, outcome: Outcome, cap_day: u64) -> bool {
        (self, outcome, cap_day) == (Self::REVERSE_PART, Outcome::UNKNOWN_ACCOUNT, 0)
    }

    /// Whether the `ok` to this reversal names what it gave back. An `authorize`'s own answer names no amount, and neither does that
    /// to its reversal in full.
    pub fn names_amount_given_back(self, original: Option<Self>) -> bool {
        (self, original) != (Self::REVERSE, Some(Self::AUTHORIZE))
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

    /// Whether neither funds nor controls can stop it. Its answer has a [`Posting`](crate::Posting).
    #[inline]
    pub fn is_forced(self) -> bool {
        matches!(self, Self::POST | Self::POST_PART | Self::FORCE_HOLD)
    }

    /// Whether it leaves the amount to the ledger.
    pub fn names_no_amount(self) -> bool {
        matches!(self, Self::REVERSE | Self::CLOSE_HOLD)
    }

    /// Whether its amount is money, and so is in the currency that it names.
    pub fn moves_money(self) -> bool {
        let is_listed = matches!(
            self,
            Self::CREDIT
                | Self::TRANSFER
                | Self::VERIFY
                | Self::SET_PAYMENT_CAP
                | Self::SET_DAILY_CAP
                | Self::SET_LIMIT
        );
        (is_listed || self.is_debit() || self.returns_amount()) && !self.names_no_amount()
    }

    /// Whether a gateway may send it, and not only an issuer. A new kind is the issuer's alone until it is listed here.
    ///
    /// So is any late request, since the ledger takes its word for what the archive has.
    pub fn is_for_gateways(self) -> bool {
        let base = self.base();
        let is_listed = base.is_reversible()
            || base.is_reversal()
            || matches!(
                base,
                Self::READ
                    | Self::READ_SUMMARY
                    | Self::READ_FULL_SUMMARY
                    | Self::READ_CARD
                    | Self::VERIFY
                    | Self::RELEASE
                    | Self::REDUCE_HOLD
                    | Self::CLOSE_HOLD
                    | Self::EVENT
                    | Self::EXCEPTION
            );
        is_listed && !self.is_late()
    }

    /// Whether the feed says who sent it: any change that takes an issuer, any that cannot be declined, and any that
    /// opens a hold, which takes memory for weeks.
    pub fn records_author(self) -> bool {
        self.base().is_forced()
            || self.base().opens_hold()
            || matches!(self.base(), Self::EVENT | Self::EXCEPTION)
            || !(self.is_for_gateways() || self.is_read())
    }

    /// Whether its answer may name the amount that it moved.
    pub(crate) fn returns_amount(self) -> bool {
        self.is_reversal() || self == Self::AUTHORIZE_UP_TO || self.changes_hold()
    }

    pub(crate) fn changes_hold(self) -> bool {
        self.opens_hold()
            || self.is_forced()
            || (Self::INCREASE_HOLD.0..=Self::CLOSE_HOLD.0).contains(&self.0)
            || matches!(self, Self::REDUCE_HOLD | Self::POST_REFUND)
    }
}
