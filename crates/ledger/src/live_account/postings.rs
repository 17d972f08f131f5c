//! Money that a card network has already moved or promised, which neither funds nor controls can decline.

use types::planted::Bug;
use types::{Outcome, RequestId};

use super::{Decided, LiveAccount};
use crate::annex::Hold;
use crate::idempotency::Detail;

impl LiveAccount<'_> {
    /// Debits `amount`: first from the hold, then from the funds, and the rest as arrears.
    pub(super) fn post(&mut self, amount: u64, hold: Option<RequestId>, is_final: bool) -> Decided {
        let arrears = self.account.arrears();
        let open = hold.and_then(|id| Some((id, self.hold_with(id, 0).ok()?)));
        let remaining = open.map_or(0, |(_, hold)| hold.remaining);
        let covered = amount.min(remaining);
        self.overdraw(amount - covered)?;
        if let Some((id, hold)) = open {
            let rest = self.capture(id, hold, covered);
            if is_final && rest.remaining > 0 {
                self.give_back(id, rest, rest.remaining, rest.day);
            }
        }
        Ok(self.posting(amount, arrears, if is_final { remaining } else { covered }))
    }

    /// It does not count against the daily cap, which could not have stopped it.
    pub(super) fn force_hold(&mut self, id: RequestId, amount: u64, expires_millis: u64) -> Decided {
        let arrears = self.account.arrears();
        self.check_new_hold(expires_millis)?;
        self.check_space_for_hold()?;
        self.overdraw(amount)?;
        self.annexes.set_hold(self.account, id, Hold { remaining: amount, ..self.new_hold(expires_millis) });
        Ok(self.posting(amount, arrears, 0))
    }

    pub(super) fn authorize_refund(&mut self, id: RequestId, amount: u64, expires_millis: u64) -> Decided {
        self.check_new_hold(expires_millis)?;
        if self.account.is_closed() {
            return Err(Outcome::ACCOUNT_CLOSED);
        }
        self.check_space_for_hold()?;
        if Bug::SpendPendingRefund.is_planted() {
            self.credit(amount)?;
        }
        let pending = Hold { remaining: amount, is_refund: true, ..self.new_hold(expires_millis) };
        self.annexes.set_hold(self.account, id, pending);
        Ok(Detail::moved(amount))
    }

    pub(super) fn post_refund(&mut self, amount: u64, pending: Option<RequestId>) -> Decided {
        self.credit(amount)?;
        if let Some(id) = pending
            && let Some(refund) = self.annexes.hold(self.account, id).filter(|hold| hold.is_refund)
        {
            self.give_back(id, refund, refund.remaining, refund.day);
        }
        Ok(Detail::moved(amount))
    }

    /// Takes `amount` whatever the limit, unless the account's numbers cannot express the debt.
    pub(super) fn overdraw(&mut self, amount: u64) -> Result<(), Outcome> {
        let net = self.account.net.checked_sub_unsigned(amount);
        let net = net.filter(|&net| i128::from(self.account.limit) - i128::from(net) <= i64::MAX.into());
        net.map(|net| self.account.net = net).ok_or(Outcome::OVERFLOW)
    }

    fn posting(&self, amount: u64, arrears_before: u64, from_hold: u64) -> Detail {
        Detail {
            to_arrears: self.account.arrears().saturating_sub(arrears_before),
            from_hold,
            ..Detail::moved(amount)
        }
    }
}
