//! Partial approvals, holds, an issuer's controls, and the map from cards to accounts.

use std::time::Duration;

use types::{AccountId, CardId, CardRequest, Currency, Instruction, Kind, RequestId};

use super::{Client, Pending};

impl Client {
    /// Debits as much of `amount` as the funds and the caps allow. The decision's `amount` says how much.
    pub fn authorize_up_to(&self, account: AccountId, id: RequestId, amount: u64) -> Pending {
        self.instruct(account, id, Instruction::AuthorizeUpTo(amount))
    }

    /// Tells whether a payment would be declined whatever its amount.
    pub fn verify(&self, account: AccountId, id: RequestId) -> Pending {
        self.instruct(account, id, Instruction::Verify)
    }

    /// Gives back all but `leaving` of the debit with this `id`. A later reversal gives back only the rest.
    pub fn reverse_part(&self, account: AccountId, id: RequestId, leaving: u64) -> Pending {
        self.instruct(account, id, Instruction::ReversePart(leaving))
    }

    /// Sets `amount` aside until `lifetime` after the time in `id`, which from now on names the hold.
    /// A lifetime under 1 ms or over 49 days is `invalid`.
    pub fn place_hold(&self, account: AccountId, id: RequestId, amount: u64, lifetime: Duration) -> Pending {
        self.instruct(account, id, placing(amount, lifetime, false))
    }

    /// The same for as much of `amount` as the funds and the caps allow.
    pub fn place_hold_up_to(
        &self,
        account: AccountId,
        id: RequestId,
        amount: u64,
        lifetime: Duration,
    ) -> Pending {
        self.instruct(account, id, placing(amount, lifetime, true))
    }

    /// Adds `amount` to an open hold.
    pub fn increase_hold(&self, account: AccountId, id: RequestId, hold: RequestId, amount: u64) -> Pending {
        self.instruct(account, id, Instruction::IncreaseHold(hold, amount))
    }

    /// Turns `amount` of an open hold into a debit. The rest stays held.
    pub fn capture(&self, account: AccountId, id: RequestId, hold: RequestId, amount: u64) -> Pending {
        self.instruct(account, id, Instruction::Capture(hold, amount))
    }

    /// Gives `amount` of an open hold back.
    pub fn release(&self, account: AccountId, id: RequestId, hold: RequestId, amount: u64) -> Pending {
        self.instruct(account, id, Instruction::Release(hold, amount))
    }

    /// Gives back as much as brings an open hold, with its captures, down to `total`.
    pub fn reduce_hold(&self, account: AccountId, id: RequestId, hold: RequestId, total: u64) -> Pending {
        self.instruct(account, id, Instruction::ReduceHold(hold, total))
    }

    /// Gives back all that is left of an open hold, or cancels a pending refund.
    pub fn close_hold(&self, account: AccountId, id: RequestId, hold: RequestId) -> Pending {
        self.instruct(account, id, Instruction::CloseHold(hold))
    }

    /// Has authorizations, holds and increases declined. Everything else goes on.
    pub fn freeze(&self, account: AccountId, id: RequestId) -> Pending {
        self.instruct(account, id, Instruction::Freeze)
    }

    /// Ends a freeze.
    pub fn unfreeze(&self, account: AccountId, id: RequestId) -> Pending {
        self.instruct(account, id, Instruction::Unfreeze)
    }

    /// Sets the most that one authorization or hold may come to, or removes it.
    pub fn set_payment_cap(&self, account: AccountId, id: RequestId, cap: Option<u64>) -> Pending {
        self.instruct(account, id, Instruction::SetPaymentCap(cap))
    }

    /// Sets the most that may be approved in a day, or removes it. The account's day starts `day_starts`
    /// seconds after midnight UTC.
    pub fn set_daily_cap(
        &self,
        account: AccountId,
        id: RequestId,
        cap: Option<u64>,
        day_starts: u32,
    ) -> Pending {
        self.instruct(account, id, Instruction::SetDailyCap { cap, day_starts })
    }

    /// Changes the limit, unless the available balance is below the new one.
    pub fn set_limit(&self, account: AccountId, id: RequestId, limit: i64) -> Pending {
        self.instruct(account, id, Instruction::SetLimit(limit))
    }

    /// Gives the account a currency, unless it has another.
    pub fn set_currency(&self, account: AccountId, id: RequestId, currency: Currency) -> Pending {
        self.instruct(account, id, Instruction::SetCurrency(currency))
    }

    /// Has new payments and refunds declined for good. What settles earlier ones goes on.
    pub fn close_account(&self, account: AccountId, id: RequestId) -> Pending {
        self.instruct(account, id, Instruction::CloseAccount)
    }

    /// Gives a new card to an account, which is not checked to exist.
    pub fn link_card(&self, card: CardId, id: RequestId, account: AccountId) -> Pending {
        self.send(CardRequest::Link(account).request(card, id, &mut [0; 8]))
    }

    /// Marks a card as blocked. It still leads to its account.
    pub fn block_card(&self, card: CardId, id: RequestId) -> Pending {
        self.send(CardRequest::Block.request(card, id, &mut [0; 8]))
    }

    /// Takes that mark away.
    pub fn unblock_card(&self, card: CardId, id: RequestId) -> Pending {
        self.send(CardRequest::Unblock.request(card, id, &mut [0; 8]))
    }

    /// Reads whose card it is, into the decision's `card`.
    pub fn read_card(&self, card: CardId) -> Pending {
        self.send(CardRequest::Read.request(card, RequestId::default(), &mut [0; 8]))
    }

    /// Reads both balances, the arrears, the limit and the controls, into the decision's `statement`.
    pub fn read_summary(&self, account: AccountId) -> Pending {
        self.read(Kind::READ_FULL_SUMMARY, account)
    }

    /// The same, with every open hold.
    pub fn read_statement(&self, account: AccountId) -> Pending {
        self.read(Kind::READ_FULL_STATEMENT, account)
    }

    /// Sends any instruction.
    pub fn instruct(&self, account: AccountId, id: RequestId, instruction: Instruction) -> Pending {
        self.send(instruction.request(account, id, &mut [0; 16]))
    }
}

fn placing(amount: u64, lifetime: Duration, up_to: bool) -> Instruction {
    Instruction::PlaceHold { amount, lifetime_millis: millis(lifetime), up_to }
}

/// A lifetime that does not fit is sent as zero, which the ledger refuses.
pub(super) fn millis(lifetime: Duration) -> u32 {
    lifetime.as_millis().try_into().unwrap_or(0)
}
