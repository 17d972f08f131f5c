//! Partial approvals, holds and an issuer's controls.

use std::time::Duration;

use types::{AccountId, Instruction, Kind, RequestId};

use super::{Client, Pending};

impl Client {
    /// Debits as much of `amount` as the funds and the caps allow. The decision's `amount` says how much.
    pub fn authorize_up_to(&self, account: AccountId, id: RequestId, amount: u64) -> Pending {
        self.instruct(account, id, Instruction::AuthorizeUpTo(amount))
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

    /// Gives back all that is left of an open hold.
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

    /// Reads both balances, the limit and the controls, into the decision's `statement`.
    pub fn read_summary(&self, account: AccountId) -> Pending {
        self.read(Kind::READ_SUMMARY, account)
    }

    /// The same, with every open hold.
    pub fn read_statement(&self, account: AccountId) -> Pending {
        self.read(Kind::READ_STATEMENT, account)
    }

    /// Sends any instruction.
    pub fn instruct(&self, account: AccountId, id: RequestId, instruction: Instruction) -> Pending {
        self.send(instruction.request(account, id, &mut [0; 16]))
    }
}

/// A lifetime that does not fit is sent as zero, which the ledger refuses.
fn placing(amount: u64, lifetime: Duration, up_to: bool) -> Instruction {
    Instruction::PlaceHold { amount, lifetime_millis: lifetime.as_millis().try_into().unwrap_or(0), up_to }
}
