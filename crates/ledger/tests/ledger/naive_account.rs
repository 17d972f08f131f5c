//! One account of the naive model. It keeps only the posted balance, and a list of today's approvals, and works
//! everything else out when asked.

use std::collections::{BTreeMap, BTreeSet};

use types::{Currency, Instruction, OpenHold, Outcome, RequestId, Statement};

const DAY_MILLIS: u64 = 86_400_000;

/// The amount that the answer names, or the decline.
pub type Decided = Result<Option<u64>, Outcome>;

#[derive(Clone, Default, PartialEq)]
struct Controls {
    is_frozen: bool,
    payment_cap: Option<u64>,
    daily_cap: Option<u64>,
    day_starts: u32,
}

#[derive(Clone, Default)]
pub struct NaiveAccount {
    posted: i128,
    limit: i128,
    pub holds: BTreeMap<RequestId, OpenHold>,
    /// Each with its amount and expiry.
    pub refunds: BTreeMap<RequestId, (u64, u64)>,
    pub currency: Option<Currency>,
    is_closed: bool,
    /// Of the request that is being decided.
    pub is_card_blocked: bool,
    controls: Controls,
    pub has_had_controls: bool,
    now_millis: u64,
    /// The IDs of today's approvals.
    today: BTreeSet<RequestId>,
    /// What each authorization or hold costs today.
    spent: BTreeMap<RequestId, u64>,
}

impl NaiveAccount {
    pub fn new(balance: i64, limit: i64, now_millis: u64) -> Self {
        Self { posted: balance.into(), limit: limit.into(), now_millis, ..Self::default() }
    }

    pub fn held(&self) -> i128 {
        self.holds.values().map(|hold| i128::from(hold.remaining)).sum()
    }

    pub fn available(&self) -> i128 {
        (self.posted - self.held()).max(self.limit)
    }

    pub fn arrears(&self) -> i128 {
        self.available() + self.held() - self.posted
    }

    fn bar(&self) -> Option<Outcome> {
        let bars = [
            self.is_closed.then_some(Outcome::ACCOUNT_CLOSED),
            self.is_card_blocked.then_some(Outcome::CARD_BLOCKED),
            self.controls.is_frozen.then_some(Outcome::FROZEN),
            (self.arrears() > 0).then_some(Outcome::IN_ARREARS),
        ];
        bars.into_iter().flatten().next()
    }

    pub fn pass_time(&mut self, now_millis: u64) {
        let day = |millis: u64| (millis - u64::from(self.controls.day_starts) * 1_000) / DAY_MILLIS;
        if day(now_millis) != day(self.now_millis) {
            (self.today, self.spent) = Default::default();
        }
        self.now_millis = now_millis;
        self.refunds.retain(|_, &mut (_, expires_millis)| expires_millis > now_millis);
        for hold in self.holds.clone().into_values().filter(|hold| hold.expires_millis <= now_millis) {
            self.release(hold.id, hold.remaining, true);
        }
    }

    pub fn credit(&mut self, amount: u64) -> Decided {
        if self.posted + i128::from(amount) > i64::MAX.into() {
            return Err(Outcome::OVERFLOW);
        }
        self.posted += i128::from(amount);
        Ok(None)
    }

    pub fn authorize(&mut self, id: RequestId, amount: u64, up_to: bool) -> Decided {
        let amount = self.approve(id, id, amount, up_to)?;
        self.posted -= i128::from(amount);
        Ok(up_to.then_some(amount))
    }

    fn approve(
        &mut self,
        id: RequestId,
        payment: RequestId,
        wanted: u64,
        up_to: bool,
    ) -> Result<u64, Outcome> {
        let so_far = self.holds.get(&payment).map_or(0, |hold| i128::from(hold.remaining + hold.captured));
        let spent: i128 = self.spent.values().map(|&spent| i128::from(spent)).sum();
        let passes = |cap: Option<u64>, total: i128| cap.is_some_and(|cap| total > cap.into());
        let decline = |amount: u64| match i128::from(amount) {
            _ if self.bar().is_some() => self.bar(),
            amount if passes(self.controls.payment_cap, so_far + amount) => Some(Outcome::OVER_PAYMENT_CAP),
            amount if passes(self.controls.daily_cap, spent + amount) => Some(Outcome::OVER_DAILY_CAP),
            amount if self.available() - amount < self.limit => Some(Outcome::INSUFFICIENT_FUNDS),
            amount if so_far + amount > i64::MAX.into() => Some(Outcome::OVERFLOW),
            _ => None,
        };
        let try_bit = |amount: u64, bit: u32| {
            Some(amount | 1 << bit)
                .filter(|&more| more <= wanted && decline(more).is_none())
                .unwrap_or(amount)
        };
        let amount = if up_to { (0..63).rev().fold(0, try_bit).max(1) } else { wanted };
        decline(amount).map_or(Ok(()), Err)?;
        if self.controls.daily_cap.is_some() {
            self.today.insert(id);
            *self.spent.entry(payment).or_default() += amount;
        }
        Ok(amount)
    }

    fn release(&mut self, id: RequestId, amount: u64, frees_cap: bool) -> Option<u64> {
        self.holds.get_mut(&id).unwrap().remaining -= amount;
        self.holds.retain(|_, hold| hold.remaining > 0);
        if let Some(spent) = self.spent.get_mut(&id).filter(|_| frees_cap) {
            *spent = spent.saturating_sub(amount);
        }
        Some(amount)
    }

    pub fn follow(&mut self, id: RequestId, instruction: Instruction) -> Decided {
        let remaining = |hold| self.holds.get(&hold).map(|hold| hold.remaining).ok_or(Outcome::UNKNOWN_HOLD);
        match instruction {
            Instruction::Transfer { .. } => unreachable!("transfers have a model of their own"),
            Instruction::AuthorizeUpTo(amount) => return self.authorize(id, amount, true),
            Instruction::PlaceHold { amount, lifetime_millis, up_to } => {
                return self.place_hold(id, amount, up_to, self.expiry(id, lifetime_millis)?);
            }
            Instruction::IncreaseHold(hold, amount) => {
                remaining(hold)?;
                self.approve(id, hold, amount, false)?;
                self.holds.get_mut(&hold).unwrap().remaining += amount;
                return Ok(Some(amount));
            }
            Instruction::Capture(hold, amount) | Instruction::Release(hold, amount)
                if amount > remaining(hold)? =>
            {
                return Err(Outcome::EXCEEDS_HOLD);
            }
            Instruction::Capture(hold, amount) => {
                self.posted -= i128::from(amount);
                self.holds.get_mut(&hold).unwrap().captured += amount;
                return Ok(self.release(hold, amount, false));
            }
            Instruction::Release(hold, amount) => return Ok(self.release(hold, amount, true)),
            Instruction::CloseHold(id) if self.refunds.contains_key(&id) => return Ok(self.cancel_refund(id)),
            Instruction::ReduceHold(hold, total) => {
                let excess = (remaining(hold)? + self.holds[&hold].captured).saturating_sub(total);
                let given_back = excess.min(remaining(hold)?);
                return Ok(self.release(hold, given_back, true).filter(|&amount| amount > 0));
            }
            Instruction::ReversePart(_) => unreachable!("it needs its original"),
            Instruction::Verify => _ = self.clone().authorize(RequestId::default(), 1, false)?,
            Instruction::Post { amount, hold, is_final } => return self.post(amount, hold, is_final),
            Instruction::ForceHold { amount, lifetime_millis } => {
                let expires_millis = self.expiry(id, lifetime_millis)?;
                self.holds.insert(id, OpenHold { id, remaining: amount, captured: 0, expires_millis });
                return Ok(Some(amount));
            }
            Instruction::AuthorizeRefund { amount, lifetime_millis } => {
                let expires_millis = self.expiry(id, lifetime_millis)?;
                self.bar().filter(|_| self.is_closed).map_or(Ok(()), Err)?;
                self.refunds.insert(id, (amount, expires_millis));
                return Ok(Some(amount));
            }
            Instruction::PostRefund { amount, pending } => {
                self.credit(amount)?;
                pending.and_then(|id| self.cancel_refund(id));
                return Ok(Some(amount));
            }
            Instruction::SetCurrency(new) if self.currency.is_some_and(|old| old != new) => {
                return Err(Outcome::WRONG_CURRENCY);
            }
            Instruction::SetCurrency(currency) => self.currency = Some(currency),
            Instruction::CloseAccount => self.is_closed = true,
            Instruction::CloseHold(hold) => return remaining(hold).map(|all| self.release(hold, all, true)),
            Instruction::Freeze => self.controls.is_frozen = true,
            Instruction::Unfreeze => self.controls.is_frozen = false,
            Instruction::SetPaymentCap(cap) => self.controls.payment_cap = cap,
            Instruction::SetDailyCap { cap: None, .. } => {
                (self.controls.daily_cap, self.controls.day_starts, self.today, self.spent) =
                    Default::default();
            }
            Instruction::SetDailyCap { cap, day_starts } => {
                (self.controls.daily_cap, self.controls.day_starts) = (cap, day_starts);
            }
            Instruction::SetLimit(limit) if self.available() < limit.into() => {
                return Err(Outcome::BALANCE_BELOW_LIMIT);
            }
            Instruction::SetLimit(limit) => self.limit = limit.into(),
        }
        self.has_had_controls |= self.controls != Controls::default();
        Ok(None)
    }

    fn expiry(&self, id: RequestId, lifetime_millis: u32) -> Result<u64, Outcome> {
        let expires_millis = id.millis() + u64::from(lifetime_millis);
        if expires_millis <= self.now_millis { Err(Outcome::ALREADY_EXPIRED) } else { Ok(expires_millis) }
    }

    fn cancel_refund(&mut self, id: RequestId) -> Option<u64> {
        self.refunds.remove(&id).map(|(amount, _)| amount)
    }

    fn post(&mut self, amount: u64, hold: Option<RequestId>, is_final: bool) -> Decided {
        self.posted -= i128::from(amount);
        if let Some(hold) = hold.and_then(|id| self.holds.get_mut(&id)) {
            let (id, remaining, covered) = (hold.id, hold.remaining, amount.min(hold.remaining));
            hold.captured += covered;
            self.release(id, covered, false);
            if is_final && remaining > covered {
                self.release(id, remaining - covered, true);
            }
        }
        Ok(Some(amount))
    }

    /// Whether an `i64` can tell its debt.
    pub fn is_in_range(&self) -> bool {
        self.posted - self.held() >= i64::MIN.into() && self.arrears() <= i64::MAX.into()
    }

    fn place_hold(&mut self, id: RequestId, amount: u64, up_to: bool, expires_millis: u64) -> Decided {
        let remaining = self.approve(id, id, amount, up_to)?;
        self.holds.insert(id, OpenHold { id, remaining, captured: 0, expires_millis });
        Ok(Some(remaining))
    }

    /// Gives back `amount` of a debit, which may have named a `hold`.
    pub fn refund(&mut self, id: RequestId, hold: Option<RequestId>, amount: u64) -> Decided {
        self.credit(amount)?;
        if let Some(hold) = hold.and_then(|id| self.holds.get_mut(&id)) {
            hold.captured = hold.captured.saturating_sub(amount);
        }
        self.spent.get_mut(&id).into_iter().for_each(|spent| *spent -= amount);
        Ok(Some(amount))
    }

    /// Reverses an instruction that is no debit, and moved `amount`.
    pub fn reverse(&mut self, id: RequestId, instruction: Instruction, amount: u64) -> Decided {
        let (hold, most, frees_cap) = match instruction {
            Instruction::AuthorizeRefund { .. } => {
                return self.cancel_refund(id).map(Some).ok_or(Outcome::NOTHING_TO_REVERSE);
            }
            Instruction::PlaceHold { .. } | Instruction::ForceHold { .. } => (id, u64::MAX, true),
            Instruction::IncreaseHold(hold, _) => (hold, amount, self.today.contains(&id)),
            _ => return Err(Outcome::NOTHING_TO_REVERSE),
        };
        let remaining = self.holds.get(&hold).ok_or(Outcome::NOTHING_TO_REVERSE)?.remaining;
        Ok(self.release(hold, most.min(remaining), frees_cap))
    }

    pub fn statement(&self, lists_holds: bool) -> Statement {
        let Controls { is_frozen, payment_cap, daily_cap, day_starts } = self.controls;
        Statement {
            posted: self.posted as i64,
            limit: self.limit as i64,
            payment_cap,
            daily_cap,
            spent_today: self.spent.values().sum(),
            day_starts,
            is_frozen,
            open_holds: self.holds.len() as u8,
            holds: self.holds.values().copied().filter(|_| lists_holds).collect(),
            arrears: self.arrears() as u64,
            pending_refunds: self.refunds.values().fold(0, |sum, &(amount, _)| sum.saturating_add(amount)),
            currency: self.currency,
            is_closed: self.is_closed,
        }
    }
}
