//! The documented rules for holds, partial approvals and controls, for one account.

use std::collections::BTreeMap;

use crate::{Kind, Outcome, Record};

const DAY_MILLIS: u64 = 86_400_000;

/// What was moved, or the decline.
type Decided = Result<i128, Outcome>;

/// An answer, as a record has it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Expected {
    pub outcome: Outcome,
    pub balance: i128,
    pub moved: u32,
}

/// An account, and a time that the ledger's is known to have reached.
#[derive(Clone)]
pub struct Book {
    pub now_millis: u64,
    pub contents: Contents,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    posted: i128,
    limit: i128,
    is_frozen: bool,
    payment_cap: Option<i128>,
    day: Option<Day>,
    holds: BTreeMap<u128, Hold>,
    /// The approvals that are yet to be reversed: how much each was for, and whether it counts today.
    reversible: BTreeMap<u128, (i128, bool)>,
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

/// The first time after `millis` that is a whole number of days from `midnight`.
fn next_midnight(millis: u64, midnight: u64) -> u64 {
    let first = millis - millis % DAY_MILLIS + midnight % DAY_MILLIS;
    if first > millis { first } else { first + DAY_MILLIS }
}

fn expiry(placing: &Record) -> u64 {
    placing.id_millis() + u64::from(placing.detail())
}

impl Book {
    pub fn new(balance: i64, limit: i64) -> Self {
        Self {
            now_millis: 0,
            contents: Contents { posted: balance.into(), limit: limit.into(), ..Contents::default() },
        }
    }

    /// The start of each span of time, up to `latest`, in which `record` would find the book otherwise.
    pub fn moments(&self, record: &Record, earliest: u64, latest: u64) -> Vec<u64> {
        let first = earliest.max(self.now_millis);
        let own = match record.kind {
            Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO => Some(expiry(record)),
            Kind::SET_DAILY_CAP => Some(next_midnight(first, u64::from(record.detail()) * 1_000)),
            _ => None,
        };
        let midnight = self.contents.day.map(|day| next_midnight(first, day.ends_millis));
        let expiries = self.contents.holds.values().map(|hold| hold.expires_millis);
        let later = expiries.chain(own).chain(midnight).filter(|&moment| first < moment && moment <= latest);
        let mut moments: Vec<_> = later.chain([first]).collect();
        moments.sort_unstable();
        moments
    }

    pub fn pass_time(&mut self, now_millis: u64) {
        let contents = &mut self.contents;
        self.now_millis = now_millis;
        if let Some(day) = contents.day.filter(|day| day.ends_millis <= now_millis) {
            contents.begin_day(Some(Day {
                spent: 0,
                ends_millis: next_midnight(now_millis, day.ends_millis),
                ..day
            }));
        }
        while let Some((&id, hold)) =
            contents.holds.iter().find(|(_, hold)| hold.expires_millis <= now_millis)
        {
            contents.release(id, hold.remaining, true);
        }
    }

    /// Whether more is available than `record` can have found. Expiry only adds to that.
    pub fn has_too_much_for(&self, record: &Record) -> bool {
        let most_taken = if record.kind.is_reversible() { record.amount } else { 0 };
        self.contents.available() > i128::from(record.balance) + i128::from(most_taken)
    }

    /// Whether `record` is a decline for want of memory, which a history cannot tell to be wrong.
    pub fn may_lack_memory(&self, record: &Record) -> bool {
        let takes_memory = matches!(
            record.kind,
            Kind::PLACE_HOLD
                | Kind::PLACE_HOLD_UP_TO
                | Kind::FREEZE
                | Kind::SET_PAYMENT_CAP
                | Kind::SET_DAILY_CAP
        );
        takes_memory
            && (record.outcome, record.balance.into()) == (Outcome::LEDGER_FULL, self.contents.available())
    }

    /// Carries out a request. Its `partner` is its decided reversal, or the other way round.
    pub fn answer(&mut self, record: &Record, partner: Option<&Record>) -> Expected {
        let contents = &mut self.contents;
        let earlier = partner.filter(|partner| partner.position() < record.position());
        let decided = match (record.kind, earlier) {
            (Kind::REVERSE, Some(original)) => contents.reverse(original),
            (Kind::REVERSE, None) => Err(Outcome::NOTHING_TO_REVERSE),
            (kind, Some(_)) if kind.is_reversible() => Err(Outcome::ALREADY_REVERSED),
            _ => contents.decide(record, self.now_millis),
        };
        if let (Ok(amount), Some(_), true) = (decided, partner, record.kind.is_reversible()) {
            let counts_today = contents.day.is_some() && record.kind != Kind::CAPTURE;
            contents.reversible.insert(record.id(), (amount, counts_today));
        }
        let is_plain =
            earlier.filter(|_| record.kind == Kind::REVERSE).unwrap_or(record).kind == Kind::AUTHORIZE;
        Expected {
            outcome: decided.err().unwrap_or(Outcome::OK),
            balance: contents.available(),
            moved: decided.ok().filter(|_| !is_plain).map_or(0, |moved| moved.try_into().unwrap_or(u32::MAX)),
        }
    }
}

impl Contents {
    fn held(&self) -> i128 {
        self.holds.values().map(|hold| hold.remaining).sum()
    }

    fn available(&self) -> i128 {
        self.posted - self.held()
    }

    fn begin_day(&mut self, day: Option<Day>) {
        self.day = day;
        self.holds.values_mut().for_each(|hold| hold.spent_today = 0);
        self.reversible.values_mut().for_each(|(_, counts_today)| *counts_today = false);
    }

    fn count(&mut self, amount: i128) {
        self.day.iter_mut().for_each(|day| day.spent += amount);
    }

    fn decide(&mut self, record: &Record, now_millis: u64) -> Decided {
        let amount = i128::from(record.amount);
        let cap = (record.amount != u64::MAX).then_some(amount);
        match record.kind {
            Kind::AUTHORIZE | Kind::AUTHORIZE_UP_TO => {
                return self.approve(record, 0).inspect(|approved| self.posted -= approved);
            }
            Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO => {
                return match expiry(record) {
                    expiry if expiry <= now_millis => Err(Outcome::ALREADY_EXPIRED),
                    _ if self.holds.len() == 100 => Err(Outcome::TOO_MANY_HOLDS),
                    expires_millis => {
                        self.set_aside(record, record.id(), Hold { expires_millis, ..Hold::default() })
                    }
                };
            }
            kind if kind.names_a_hold() => return self.change_hold(record),
            Kind::READ_SUMMARY | Kind::READ_STATEMENT => return Ok(self.held()),
            Kind::CREDIT => self.add(amount)?,
            Kind::FREEZE | Kind::UNFREEZE => self.is_frozen = record.kind == Kind::FREEZE,
            Kind::SET_PAYMENT_CAP => self.payment_cap = cap,
            Kind::SET_DAILY_CAP if cap.is_none() => self.begin_day(None),
            Kind::SET_DAILY_CAP => {
                let ends_millis = next_midnight(now_millis, u64::from(record.detail()) * 1_000);
                self.day = Some(Day { cap: amount, spent: self.day.map_or(0, |day| day.spent), ends_millis });
            }
            Kind::SET_LIMIT => match record.amount.cast_signed().into() {
                limit if self.available() < limit => return Err(Outcome::BALANCE_BELOW_LIMIT),
                limit => self.limit = limit,
            },
            _ => {}
        }
        Ok(0)
    }

    fn add(&mut self, amount: i128) -> Result<(), Outcome> {
        self.posted = i64::try_from(self.posted + amount).or(Err(Outcome::OVERFLOW))?.into();
        Ok(())
    }

    /// Approves what it can of a payment that already comes to `so_far`, and counts that against the day.
    fn approve(&mut self, record: &Record, so_far: i128) -> Decided {
        let for_payment = self.payment_cap.map_or(i128::MAX, |cap| cap - so_far);
        let for_day = self.day.map_or(i128::MAX, |day| day.cap - day.spent);
        let funds = self.available() - self.limit;
        let mut amount = i128::from(record.amount);
        if matches!(record.kind, Kind::AUTHORIZE_UP_TO | Kind::PLACE_HOLD_UP_TO) {
            amount = amount.min(for_payment).min(for_day).min(funds).max(1);
        }
        match amount {
            _ if self.is_frozen => Err(Outcome::FROZEN),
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
            Kind::CLOSE_HOLD => Ok(self.release(id, hold.remaining, true)),
            _ if amount > hold.remaining => Err(Outcome::EXCEEDS_HOLD),
            Kind::RELEASE => Ok(self.release(id, amount, true)),
            _ => {
                self.holds.insert(id, Hold { captured: hold.captured + amount, ..hold });
                self.posted -= amount;
                Ok(self.release(id, amount, false))
            }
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

    fn reverse(&mut self, original: &Record) -> Decided {
        let (amount, counts_today) =
            self.reversible.remove(&original.id()).ok_or(Outcome::NOTHING_TO_REVERSE)?;
        let (id, most, frees_cap) = match original.kind {
            Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO => (original.id(), i128::MAX, true),
            Kind::INCREASE_HOLD => (original.hold(), amount, counts_today),
            _ => {
                self.add(amount)?;
                self.count(if counts_today { -amount } else { 0 });
                return Ok(amount);
            }
        };
        let remaining = self.holds.get(&id).ok_or(Outcome::NOTHING_TO_REVERSE)?.remaining;
        Ok(self.release(id, most.min(remaining), frees_cap))
    }
}
