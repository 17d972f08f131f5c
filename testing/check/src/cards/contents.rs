//! The documented rules for holds, partial approvals, controls and clearing, for one account.
//!
//! Only the posted balance and the holds are kept. The available balance and the arrears are worked out from those, so
//! nothing here has to repay arrears.

use std::collections::BTreeMap;

use crate::{Kind, Outcome, Record, Terms};

const DAY_MILLIS: u64 = 86_400_000;
const MOST_HOLDS: usize = 100;

/// What a record has as `moved`, or the decline.
type Decided = Result<i128, Outcome>;

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    posted: i128,
    limit: i128,
    currency: Option<u64>,
    is_frozen: bool,
    is_closed: bool,
    payment_cap: Option<i128>,
    day: Option<Day>,
    holds: BTreeMap<u128, Hold>,
    refunds: BTreeMap<u128, PendingRefund>,
    /// The approvals that are yet to be reversed.
    reversible: BTreeMap<u128, Approval>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Day {
    cap: i128,
    spent: i128,
    ends_millis: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Hold {
    remaining: i128,
    captured: i128,
    spent_today: i128,
    expires_millis: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct PendingRefund {
    amount: i128,
    expires_millis: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Approval {
    /// What reversals have left of it.
    amount: i128,
    counts_today: bool,
}

/// The first time after `millis` that is a whole number of days from `midnight`.
pub fn next_midnight(millis: u64, midnight: u64) -> u64 {
    let first = millis - millis % DAY_MILLIS + midnight % DAY_MILLIS;
    if first > millis { first } else { first + DAY_MILLIS }
}

pub fn expiry(placing: &Record) -> u64 {
    placing.id_millis() + u64::from(placing.detail())
}

impl Contents {
    pub fn new(balance: i64, terms: &Terms) -> Self {
        Self { posted: balance.into(), limit: terms.limit.into(), ..Self::default() }
    }

    fn held(&self) -> i128 {
        self.holds.values().map(|hold| hold.remaining).sum()
    }

    pub fn available(&self) -> i128 {
        (self.posted - self.held()).max(self.limit)
    }

    pub fn arrears(&self) -> i128 {
        (self.limit - (self.posted - self.held())).max(0)
    }

    pub fn has_other_currency(&self, named: Option<u64>) -> bool {
        named.is_some() && self.currency.is_some() && named != self.currency
    }

    /// Whether `record` names an amount in a currency, although the account has none. It must then be refused.
    pub fn lacks_currency_for(&self, record: &Record) -> bool {
        let names_no_amount = matches!(
            record.kind,
            Kind::REVERSE
                | Kind::CLOSE_HOLD
                | Kind::FREEZE
                | Kind::UNFREEZE
                | Kind::CLOSE_ACCOUNT
                | Kind::SET_CURRENCY
        );
        record.currency().is_some() && self.currency.is_none() && !names_no_amount && !record.kind.is_read()
    }

    /// Every expiry, and the first midnight after `millis`.
    pub fn deadlines(&self, millis: u64) -> impl Iterator<Item = u64> {
        let holds = self.holds.values().map(|hold| hold.expires_millis);
        let refunds = self.refunds.values().map(|refund| refund.expires_millis);
        holds.chain(refunds).chain(self.day.map(|day| next_midnight(millis, day.ends_millis)))
    }

    pub fn pass_time(&mut self, now_millis: u64) {
        if let Some(day) = self.day.filter(|day| day.ends_millis <= now_millis) {
            self.begin_day(Some(Day {
                spent: 0,
                ends_millis: next_midnight(now_millis, day.ends_millis),
                ..day
            }));
        }
        while let Some((&id, hold)) = self.holds.iter().find(|(_, hold)| hold.expires_millis <= now_millis) {
            self.release(id, hold.remaining, true);
        }
        self.refunds.retain(|_, refund| refund.expires_millis > now_millis);
    }

    fn begin_day(&mut self, day: Option<Day>) {
        self.day = day;
        self.holds.values_mut().for_each(|hold| hold.spent_today = 0);
        self.reversible.values_mut().for_each(|approval| approval.counts_today = false);
    }

    fn count(&mut self, amount: i128) {
        self.day.iter_mut().for_each(|day| day.spent += amount);
    }

    /// Carries out anything but a reversal.
    pub fn decide(&mut self, record: &Record, now_millis: u64) -> Decided {
        let amount = i128::from(record.amount);
        match record.kind {
            Kind::AUTHORIZE | Kind::AUTHORIZE_UP_TO => {
                self.approve(record, 0).inspect(|approved| self.posted -= approved)
            }
            Kind::VERIFY => self.clone().approve(&Record { amount: 1, ..*record }, 0).map(|_| 0),
            Kind::CREDIT => self.add(amount).map(|()| 0),
            Kind::POST | Kind::POST_PART => self.post(record),
            Kind::POST_REFUND => {
                self.add(amount)?;
                self.refunds.retain(|&id, _| Some(id) != record.hold_if_any());
                Ok(amount)
            }
            Kind::CLOSE_HOLD => self.close(record.hold()).ok_or(Outcome::UNKNOWN_HOLD),
            kind if kind.opens_hold() => self.open_hold(record, now_millis),
            kind if kind.needs_a_hold() => self.change_hold(record),
            Kind::READ => Ok(0),
            Kind::READ_SUMMARY => Ok((self.posted - self.available()).abs()),
            Kind::READ_STATEMENT => Ok(self.held()),
            Kind::READ_FULL_SUMMARY => Ok(self.arrears()),
            Kind::READ_FULL_STATEMENT => Ok(self.refunds.values().map(|refund| refund.amount).sum()),
            _ => self.control(record, now_millis).map(|()| 0),
        }
    }

    fn control(&mut self, record: &Record, now_millis: u64) -> Result<(), Outcome> {
        let cap = (record.amount != u64::MAX).then_some(i128::from(record.amount));
        match record.kind {
            Kind::FREEZE | Kind::UNFREEZE => self.is_frozen = record.kind == Kind::FREEZE,
            Kind::SET_PAYMENT_CAP => self.payment_cap = cap,
            Kind::SET_DAILY_CAP => match cap {
                None => self.begin_day(None),
                Some(cap) => {
                    let ends_millis = next_midnight(now_millis, u64::from(record.detail()) * 1_000);
                    self.day = Some(Day { cap, spent: self.day.map_or(0, |day| day.spent), ends_millis });
                }
            },
            Kind::SET_LIMIT => match record.amount.cast_signed().into() {
                limit if self.available() < limit => return Err(Outcome::BALANCE_BELOW_LIMIT),
                limit => self.limit = limit,
            },
            Kind::SET_CURRENCY if self.has_other_currency(Some(record.amount)) => {
                return Err(Outcome::WRONG_CURRENCY);
            }
            Kind::SET_CURRENCY => self.currency = Some(record.amount),
            Kind::CLOSE_ACCOUNT => self.is_closed = true,
            _ => {}
        }
        Ok(())
    }

    fn add(&mut self, amount: i128) -> Result<(), Outcome> {
        self.posted = i64::try_from(self.posted + amount).or(Err(Outcome::OVERFLOW))?.into();
        Ok(())
    }

    fn check_may_pay(&self, record: &Record) -> Result<(), Outcome> {
        match () {
            () if self.is_closed => Err(Outcome::ACCOUNT_CLOSED),
            () if record.has(Record::WITH_BLOCKED_CARD) => Err(Outcome::CARD_BLOCKED),
            () if self.is_frozen => Err(Outcome::FROZEN),
            () if self.arrears() > 0 => Err(Outcome::IN_ARREARS),
            () => Ok(()),
        }
    }

    /// Approves what it can of a payment that already comes to `so_far`, and counts that against the day.
    fn approve(&mut self, record: &Record, so_far: i128) -> Decided {
        self.check_may_pay(record)?;
        let for_payment = self.payment_cap.map_or(i128::MAX, |cap| cap - so_far);
        let for_day = self.day.map_or(i128::MAX, |day| day.cap - day.spent);
        let funds = self.available() - self.limit;
        let mut amount = i128::from(record.amount);
        if matches!(record.kind, Kind::AUTHORIZE_UP_TO | Kind::PLACE_HOLD_UP_TO) {
            amount = amount.min(for_payment).min(for_day).min(funds).max(1);
        }
        match amount {
            _ if amount > for_payment => Err(Outcome::OVER_PAYMENT_CAP),
            _ if amount > for_day => Err(Outcome::OVER_DAILY_CAP),
            _ if amount > funds => Err(Outcome::INSUFFICIENT_FUNDS),
            _ if so_far + amount > i64::MAX.into() => Err(Outcome::OVERFLOW),
            _ => {
                self.count(amount);
                Ok(amount)
            }
        }
    }

    /// Declines to take `amount` more only if an `i64` could not tell the debt.
    fn check_range(&self, amount: i128) -> Result<(), Outcome> {
        let net = self.posted - self.held() - amount;
        if net < i64::MIN.into() || self.limit - net > i64::MAX.into() {
            Err(Outcome::OVERFLOW)
        } else {
            Ok(())
        }
    }

    /// Returns the sum of what it added to the arrears and what it took off the hold.
    fn post(&mut self, record: &Record) -> Decided {
        let (amount, arrears, held) = (i128::from(record.amount), self.arrears(), self.held());
        let open = record.hold_if_any().filter(|id| self.holds.contains_key(id));
        let covered = open.map_or(0, |id| self.holds[&id].remaining.min(amount));
        self.check_range(amount - covered)?;
        self.posted -= amount - covered;
        if let Some(id) = open {
            self.capture(id, covered);
            if record.kind == Kind::POST {
                self.close(id);
            }
        }
        Ok((self.arrears() - arrears).max(0) + held - self.held())
    }

    fn open_hold(&mut self, record: &Record, now_millis: u64) -> Decided {
        let (id, amount, expires_millis) = (record.id(), i128::from(record.amount), expiry(record));
        match record.kind {
            _ if expires_millis <= now_millis => Err(Outcome::ALREADY_EXPIRED),
            _ if self.holds.len() + self.refunds.len() == MOST_HOLDS => Err(Outcome::TOO_MANY_HOLDS),
            Kind::AUTHORIZE_REFUND if self.is_closed => Err(Outcome::ACCOUNT_CLOSED),
            Kind::AUTHORIZE_REFUND => {
                self.refunds.insert(id, PendingRefund { amount, expires_millis });
                Ok(amount)
            }
            Kind::FORCE_HOLD => {
                self.check_range(amount)?;
                let arrears = self.arrears();
                self.holds.insert(id, Hold { remaining: amount, expires_millis, ..Hold::default() });
                Ok(self.arrears() - arrears)
            }
            _ => self.set_aside(record, id, Hold { expires_millis, ..Hold::default() }),
        }
    }

    fn set_aside(&mut self, record: &Record, id: u128, hold: Hold) -> Decided {
        let amount = self.approve(record, hold.remaining + hold.captured)?;
        let spent_today = hold.spent_today + self.day.map_or(0, |_| amount);
        self.holds.insert(id, Hold { remaining: hold.remaining + amount, spent_today, ..hold });
        Ok(amount)
    }

    fn change_hold(&mut self, record: &Record) -> Decided {
        let (id, amount) = (record.hold(), i128::from(record.amount));
        let hold = *self.holds.get(&id).ok_or(Outcome::UNKNOWN_HOLD)?;
        match record.kind {
            Kind::INCREASE_HOLD => self.set_aside(record, id, hold),
            Kind::REDUCE_HOLD => {
                Ok(self.release(id, (hold.remaining + hold.captured - amount).clamp(0, hold.remaining), true))
            }
            _ if amount > hold.remaining => Err(Outcome::EXCEEDS_HOLD),
            Kind::RELEASE => Ok(self.release(id, amount, true)),
            _ => Ok(self.capture(id, amount)),
        }
    }

    fn capture(&mut self, id: u128, amount: i128) -> i128 {
        self.holds.entry(id).and_modify(|hold| hold.captured += amount);
        self.posted -= amount;
        self.release(id, amount, false)
    }

    /// Ends a hold or a pending refund, and returns what was left of it.
    fn close(&mut self, id: u128) -> Option<i128> {
        match self.holds.get(&id) {
            Some(hold) => Some(self.release(id, hold.remaining, true)),
            None => self.refunds.remove(&id).map(|refund| refund.amount),
        }
    }

    /// Takes `amount` off an open hold, and returns it.
    fn release(&mut self, id: u128, amount: i128, frees_cap: bool) -> i128 {
        let hold = self.holds.remove(&id).expect("the hold is open");
        let freed = if frees_cap { amount.min(hold.spent_today) } else { 0 };
        self.count(-freed);
        if hold.remaining > amount {
            self.holds.insert(
                id,
                Hold { remaining: hold.remaining - amount, spent_today: hold.spent_today - freed, ..hold },
            );
        }
        amount
    }

    /// Remembers a request that has just been carried out.
    pub fn keep_for_reversal(&mut self, record: &Record, moved: i128) {
        let is_posting = matches!(record.kind, Kind::POST | Kind::POST_PART);
        let amount = if is_posting { record.amount.into() } else { moved };
        let counts_today = self.day.is_some() && !is_posting && record.kind != Kind::CAPTURE;
        self.reversible.insert(record.id(), Approval { amount, counts_today });
    }

    /// Applies a partial reversal that had overtaken this debit, which found `arrears`. Returns what the answer has as `moved`.
    pub fn reduce_at_once(&mut self, debit: &Record, moved: i128, leaving: i128, arrears: i128) -> i128 {
        let (is_kept, grown) = (self.reversible.contains_key(&debit.id()), (self.arrears() - arrears).max(0));
        self.keep_for_reversal(debit, moved);
        let given_back = self.reverse(debit, leaving).unwrap_or(0);
        if !is_kept {
            self.forget(debit.id());
        }
        match debit.kind {
            Kind::AUTHORIZE_UP_TO => moved - given_back,
            Kind::POST | Kind::POST_PART => moved - grown + (self.arrears() - arrears).max(0),
            _ => moved,
        }
    }

    pub fn forget(&mut self, id: u128) {
        self.reversible.remove(&id);
    }

    /// Gives back all but `leaving`.
    pub fn reverse(&mut self, original: &Record, leaving: i128) -> Decided {
        let (id, nothing) = (original.id(), Outcome::NOTHING_TO_REVERSE);
        let approval = *self.reversible.get(&id).ok_or(nothing)?;
        let (excess, frees_cap) = (approval.amount - leaving, approval.counts_today);
        match original.kind {
            kind if kind.is_debit() && excess > 0 => {
                self.add(excess)?;
                self.count(if frees_cap { -excess } else { 0 });
                let named = match kind {
                    Kind::CAPTURE => Some(original.hold()),
                    Kind::POST | Kind::POST_PART => original.hold_if_any(),
                    _ => None,
                };
                if let Some(hold) = named.and_then(|id| self.holds.get_mut(&id)) {
                    hold.captured = (hold.captured - excess).max(0);
                }
                self.reversible.insert(id, Approval { amount: leaving, ..approval });
                Ok(excess)
            }
            kind if kind.is_debit() || leaving > 0 => Err(nothing),
            Kind::INCREASE_HOLD => {
                let remaining = self.holds.get(&original.hold()).ok_or(nothing)?.remaining;
                Ok(self.release(original.hold(), excess.min(remaining), frees_cap))
            }
            _ => self.close(id).ok_or(nothing),
        }
    }
}
