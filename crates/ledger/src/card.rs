//! One account with its holds and controls, and the rules that move its money.
//!
//! The balance in an account's row is the *available* one. Placing a hold takes from it at once, as an
//! authorization does, so the limit is checked in one way whatever is held. The *posted* balance, the available one
//! plus all that is held, is kept within range too, and so giving a hold back can never fail.
//!
//! Time acts on an account when the account is next looked at: a [`Card`] is made only after its expired holds have
//! been given back and its day has been turned. So no answer depends on how far the shard's sweep has come.

use types::{Instruction, Kind, NO_CAP, OpenHold, Outcome, RequestId, SECONDS_IN_A_DAY, Statement};

use crate::accounts::Account;
use crate::annex::{Annexes, CONTROLS_BYTES, Controls, Day, HOLD_BYTES, Hold};
use crate::idempotency::{Detail, StoredResponse};
use crate::trail::Expiry;

/// What was done, or the decline.
type Decided = Result<Detail, Outcome>;

/// An account as it is at one moment of ledger time.
pub struct Card<'a> {
    account: &'a mut Account,
    annexes: &'a mut Annexes,
    now_millis: u64,
    /// What was left of `account_memory` when the card was made.
    free_bytes: u64,
}

impl<'a> Card<'a> {
    /// Tells `expired` of each hold that it gives back.
    pub fn new(
        account: &'a mut Account,
        annexes: &'a mut Annexes,
        now_millis: u64,
        free_bytes: u64,
        expired: impl FnMut(Expiry),
    ) -> Self {
        let mut card = Self { account, annexes, now_millis, free_bytes };
        let controls = card.controls();
        if controls.day_ends_millis <= now_millis {
            let day_ends_millis = card.end_of_day(controls.day_starts);
            card.annexes.set_controls(card.account, Controls { day_ends_millis, ..counting_anew(controls) });
        }
        if card.account.next_expiry_millis <= now_millis {
            card.expire_holds(expired);
        }
        card
    }

    /// The available balance and the posted one.
    pub fn balances(&self) -> [i64; 2] {
        [self.account.balance, self.account.posted()]
    }

    fn expire_holds(&mut self, mut tell: impl FnMut(Expiry)) {
        let (expired, open): (Vec<_>, Vec<_>) =
            self.annexes.holds(self.account).partition(|(_, hold)| hold.expires_millis <= self.now_millis);
        for (id, hold) in expired {
            self.give_back(id, hold, hold.remaining, hold.day);
            let (account, balance) = (self.account.number(), self.account.balance);
            tell(Expiry { account, hold: id, given_back: hold.remaining, balance });
        }
        self.account.next_expiry_millis =
            open.iter().map(|(_, hold)| hold.expires_millis).min().unwrap_or(u64::MAX);
    }

    fn controls(&self) -> Controls {
        self.annexes.controls(self.account)
    }

    fn end_of_day(&self, day_starts: u32) -> u64 {
        let (day, start) = (u64::from(SECONDS_IN_A_DAY) * 1_000, u64::from(day_starts) * 1_000);
        self.now_millis + day - (self.now_millis + day - start) % day
    }

    /// A plain authorization, whose answer does not repeat the amount.
    pub fn authorize(&mut self, amount: u64) -> Decided {
        let amount = self.approvable(amount, amount, 0)?;
        Ok(Detail { day: self.spend(amount), ..Detail::default() })
    }

    pub fn credit(&mut self, amount: u64) -> Decided {
        self.account.posted().checked_add_unsigned(amount).ok_or(Outcome::OVERFLOW)?;
        self.account.balance = self.account.balance.strict_add_unsigned(amount);
        Ok(Detail::default())
    }

    /// Carries out the instruction with this `id`.
    pub fn follow(&mut self, id: RequestId, instruction: Instruction) -> Decided {
        let controls = self.controls();
        match instruction {
            Instruction::AuthorizeUpTo(most) => {
                let amount = self.approvable(1, most, 0)?;
                Ok(Detail { day: self.spend(amount), ..Detail::moved(amount) })
            }
            Instruction::PlaceHold { amount, lifetime_millis, up_to } => {
                let least = if up_to { 1 } else { amount };
                self.place_hold(id, least, amount, id.millis() + u64::from(lifetime_millis))
            }
            Instruction::IncreaseHold(hold, amount) => self.increase_hold(hold, amount),
            Instruction::Capture(id, amount) => {
                let hold = self.hold_with(id, amount)?;
                let hold =
                    Hold { remaining: hold.remaining - amount, captured: hold.captured + amount, ..hold };
                self.annexes.set_hold(self.account, id, hold);
                Ok(Detail::moved(amount))
            }
            Instruction::Release(id, amount) => {
                self.hold_with(id, amount).map(|hold| self.give_back(id, hold, amount, hold.day))
            }
            Instruction::CloseHold(id) => {
                self.hold_with(id, 0).map(|hold| self.give_back(id, hold, hold.remaining, hold.day))
            }
            Instruction::Freeze => self.control(Controls { frozen: 1, ..controls }),
            Instruction::Unfreeze => self.control(Controls { frozen: 0, ..controls }),
            Instruction::SetPaymentCap(cap) => {
                self.control(Controls { payment_cap: cap.unwrap_or(NO_CAP), ..controls })
            }
            Instruction::SetDailyCap { cap, day_starts } => self.set_daily_cap(cap, day_starts),
            Instruction::SetLimit(limit) if self.account.balance < limit => Err(Outcome::BALANCE_BELOW_LIMIT),
            Instruction::SetLimit(limit) => {
                self.account.limit = limit;
                Ok(Detail::default())
            }
        }
    }

    /// Gives back what an approved request still costs.
    pub fn reverse(&mut self, original: &StoredResponse) -> Decided {
        let Detail { amount, day, hold: increased, .. } = original.detail.unwrap_or_default();
        let open = |id| self.annexes.hold(self.account, id).ok_or(Outcome::NOTHING_TO_REVERSE);
        match original.kind {
            Kind::AUTHORIZE | Kind::AUTHORIZE_UP_TO | Kind::CAPTURE => {
                let debited = if original.kind == Kind::AUTHORIZE { original.terms } else { amount };
                self.credit(debited)?;
                self.uncount(day, debited);
                Ok(Detail::moved(amount))
            }
            Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO => {
                open(original.id).map(|hold| self.give_back(original.id, hold, hold.remaining, hold.day))
            }
            Kind::INCREASE_HOLD => {
                open(increased).map(|hold| self.give_back(increased, hold, amount.min(hold.remaining), day))
            }
            _ => Err(Outcome::NOTHING_TO_REVERSE),
        }
    }

    /// The most, from `least` to `most`, that may be added to a payment which already comes to `so_far`.
    fn approvable(&self, least: u64, most: u64, so_far: u64) -> Result<u64, Outcome> {
        let controls = self.controls();
        let bounds = [
            (if controls.frozen == 0 { u64::MAX } else { 0 }, Outcome::FROZEN),
            (controls.payment_cap.saturating_sub(so_far), Outcome::OVER_PAYMENT_CAP),
            (controls.daily_cap.saturating_sub(controls.spent_today), Outcome::OVER_DAILY_CAP),
            (self.account.balance.abs_diff(self.account.limit), Outcome::INSUFFICIENT_FUNDS),
            (i64::MAX.cast_unsigned() - so_far, Outcome::OVERFLOW),
        ];
        let within = |most: u64, (allowance, decline)| {
            if allowance < least { Err(decline) } else { Ok(most.min(allowance)) }
        };
        bounds.into_iter().try_fold(most, within)
    }

    /// Takes an approvable amount, and returns the day against which it counts.
    fn spend(&mut self, amount: u64) -> Day {
        self.account.balance = self.account.balance.strict_sub_unsigned(amount);
        let controls = self.controls();
        if controls.daily_cap == NO_CAP {
            return Day::UNCOUNTED;
        }
        self.annexes
            .set_controls(self.account, Controls { spent_today: controls.spent_today + amount, ..controls });
        controls.today
    }

    /// Lowers the count against the daily cap, if `day` is not over.
    fn uncount(&mut self, day: Day, amount: u64) {
        let controls = self.controls();
        if day == controls.today {
            let spent_today = controls.spent_today.strict_sub(amount);
            self.annexes.set_controls(self.account, Controls { spent_today, ..controls });
        }
    }

    fn place_hold(&mut self, id: RequestId, least: u64, most: u64, expires_millis: u64) -> Decided {
        if expires_millis <= self.now_millis {
            return Err(Outcome::ALREADY_EXPIRED);
        }
        if self.account.open_holds == Statement::MOST_HOLDS.into() {
            return Err(Outcome::TOO_MANY_HOLDS);
        }
        let amount = self.approvable(least, most, 0)?;
        if self.free_bytes < HOLD_BYTES || self.annexes.is_full_of_holds() {
            return Err(Outcome::LEDGER_FULL);
        }
        self.set_aside(id, Hold { expires_millis, ..Hold::default() }, amount);
        Ok(Detail::moved(amount))
    }

    fn increase_hold(&mut self, id: RequestId, amount: u64) -> Decided {
        let hold = self.hold_with(id, 0)?;
        self.approvable(amount, amount, hold.remaining + hold.captured)?;
        Ok(Detail { day: self.set_aside(id, hold, amount), hold: id, ..Detail::moved(amount) })
    }

    fn set_aside(&mut self, id: RequestId, hold: Hold, amount: u64) -> Day {
        let day = self.spend(amount);
        let counted = match day {
            Day::UNCOUNTED => 0,
            _ if day == hold.day => hold.counted + amount,
            _ => amount,
        };
        self.annexes.set_hold(
            self.account,
            id,
            Hold { remaining: hold.remaining + amount, day, counted, ..hold },
        );
        day
    }

    /// An open hold that has at least `amount` left.
    fn hold_with(&self, id: RequestId, amount: u64) -> Result<Hold, Outcome> {
        let hold = self.annexes.hold(self.account, id).ok_or(Outcome::UNKNOWN_HOLD)?;
        if amount <= hold.remaining { Ok(hold) } else { Err(Outcome::EXCEEDS_HOLD) }
    }

    /// Makes `amount` of a hold available again. It is taken to have been approved on `day`, as far as it can have.
    fn give_back(&mut self, id: RequestId, hold: Hold, amount: u64, day: Day) -> Detail {
        let uncounted = if day == hold.day { amount.min(hold.counted) } else { 0 };
        self.uncount(hold.day, uncounted);
        let hold = Hold { remaining: hold.remaining - amount, counted: hold.counted - uncounted, ..hold };
        self.annexes.set_hold(self.account, id, hold);
        self.account.balance = self.account.balance.strict_add_unsigned(amount);
        Detail::moved(amount)
    }

    fn set_daily_cap(&mut self, cap: Option<u64>, day_starts: u32) -> Decided {
        let controls = self.controls();
        self.control(match cap {
            Some(daily_cap) => {
                Controls { daily_cap, day_starts, day_ends_millis: self.end_of_day(day_starts), ..controls }
            }
            None if controls.daily_cap == NO_CAP => controls,
            None => Controls {
                daily_cap: NO_CAP,
                day_starts: 0,
                day_ends_millis: u64::MAX,
                ..counting_anew(controls)
            },
        })
    }

    fn control(&mut self, controls: Controls) -> Decided {
        if controls != self.controls() {
            if self.account.controls == 0 && self.free_bytes < CONTROLS_BYTES {
                return Err(Outcome::LEDGER_FULL);
            }
            self.annexes.set_controls(self.account, controls);
        }
        Ok(Detail::default())
    }

    pub fn statement(&self, lists_holds: bool) -> Statement {
        let (controls, cap) = (self.controls(), |cap| (cap != NO_CAP).then_some(cap));
        let listed = |(id, Hold { remaining, captured, expires_millis, .. })| OpenHold {
            id,
            remaining,
            captured,
            expires_millis,
        };
        Statement {
            posted: self.account.posted(),
            limit: self.account.limit,
            payment_cap: cap(controls.payment_cap),
            daily_cap: cap(controls.daily_cap),
            spent_today: controls.spent_today,
            day_starts: controls.day_starts,
            is_frozen: controls.frozen != 0,
            open_holds: self.account.open_holds as u8,
            holds: if lists_holds {
                self.annexes.holds(self.account).map(listed).collect()
            } else {
                Vec::new()
            },
        }
    }
}

fn counting_anew(controls: Controls) -> Controls {
    Controls { today: Day(controls.today.0 + 1), spent_today: 0, ..controls }
}
