//! Money that goes from one account to another.

use types::{Currency, Outcome};

use super::{Decided, LiveAccount};
use crate::idempotency::Detail;

impl LiveAccount<'_> {
    /// Debits a transfer. The caps are for cards, so they neither stop it nor count it.
    pub(super) fn pay_out(&mut self, amount: u64) -> Decided {
        self.check_may_pay()?;
        if self.balance().abs_diff(self.account.limit) < amount {
            return Err(Outcome::INSUFFICIENT_FUNDS);
        }
        self.account.net = self.account.net.strict_sub_unsigned(amount);
        Ok(Detail::default())
    }

    /// Credits a transfer from an account with this `currency`, or returns the verdict that declines it.
    pub fn receive(&mut self, amount: u64, currency: Option<Currency>) -> Decided {
        if self.account.is_closed() {
            Err(Outcome::PAYEE_CLOSED)
        } else if self.account.currency() != currency {
            Err(Outcome::PAYEE_CURRENCY)
        } else {
            self.credit(amount).or(Err(Outcome::PAYEE_OVERFLOW))
        }
    }
}
