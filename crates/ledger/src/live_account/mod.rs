//! One account with its holds and controls, and the rules that move its money.
//!
//! An account's balance is the *available* one. Placing a hold takes from it at once, as an
//! authorization does, so the limit is checked in one way whatever is held. The *posted* balance, the available one
//! plus all that is held, is kept within range too, and so giving a hold back can never fail.
//!
//! What a [posting](postings) takes beyond the limit becomes *arrears*. A row has only the [net](Account::net) of the two, so no
//! rule can forget to repay them.
//!
//! Time acts on an account when the account is next looked at: a [`LiveAccount`] is made only after its expired holds have
//! been given back and its day has been turned. So no answer depends on how far the shard's sweep has come.

mod events;
mod postings;
mod transfers;

use types::planted::Bug;
use types::{
    Approval, Currency, Instruction, Kind, NO_CAP, OpenHold, Outcome, RequestId, SECONDS_IN_A_DAY, Statement,
};

use crate::accounts::{Account, Status};
use crate::annex::{Annexes, Author, CONTROLS_BYTES, Controls, Day, HOLD_BYTES, History, Hold};
use crate::idempotency::Detail;
use crate::trail::{Balances, Expiry};

/// What was done, or the decline.
pub type Decided = Result<Detail, Outcome>;

/// An account as it is at one moment of ledger time.
pub struct LiveAccount<'a> {
    account: &'a mut Account,
    annexes: &'a mut Annexes,
    now_millis: u64,
    /// What annexes may take of `account_memory`.
    annex_budget: u64,
    /// Whether the request that is being decided was made with a blocked card.
    pub is_card_blocked: bool,
    /// Who has sent it.
    pub author: Author,
}

impl<'a> LiveAccount<'a> {
    /// Tells `expired` of each hold that it gives back.
    #[inline(always)]
    pub fn new(
        account: &'a mut Account,
        annexes: &'a mut Annexes,
        now_millis: u64,
        annex_budget: u64,
        expired: impl FnMut(Expiry),
    ) -> Self {
        let (is_card_blocked, author) = (false, Author::UNKNOWN);
        let may_have_expired = annexes.may_have_expired(now_millis) && account.annex.is_some();
        if may_have_expired || annexes.controls(account).day_ends_millis <= now_millis {
            LiveAccount { account, annexes, now_millis, annex_budget, is_card_blocked, author }
                .catch_up(expired);
        }
        Self { account, annexes, now_millis, annex_budget, is_card_blocked, author }
    }

    /// For an account without holds and controls, to which time does nothing. It has no memory for any.
    #[inline(always)]
    pub fn of_bare(account: &'a mut Account, annexes: &'a mut Annexes, now_millis: u64) -> Self {
        assert!(account.annex.is_none(), "the account is bare");
        Self {
            account,
            annexes,
            now_millis,
            annex_budget: 0,
            is_card_blocked: false,
            author: Author::UNKNOWN,
        }
    }

    #[cold]
    fn catch_up(mut self, expired: impl FnMut(Expiry)) {
        let controls = self.controls();
        if controls.day_ends_millis <= self.now_millis {
            let day_ends_millis = self.end_of_day(controls.day_starts);
            self.annexes.set_controls(self.account, Controls { day_ends_millis, ..counting_anew(controls) });
        }
        self.expire_holds(expired);
    }

    /// What is left of `account_memory`.
    fn free_bytes(&self) -> u64 {
        self.annex_budget.saturating_sub(self.annexes.charged_bytes())
    }

    pub fn arrears(&self) -> u64 {
        self.account.arrears()
    }

    /// The available one.
    #[inline(always)]
    pub fn balance(&self) -> i64 {
        self.account.balance()
    }

    pub fn balances(&self) -> Balances {
        self.annexes.balances(self.account)
    }

    fn expire_holds(&mut self, mut tell: impl FnMut(Expiry)) {
        let expired: Vec<_> = self
            .annexes
            .holds(self.account)
            .filter(|(_, hold)| hold.expires_millis <= self.now_millis)
            .collect();
        for (id, hold) in expired {
            let before = self.balances();
            self.give_back(id, hold, hold.remaining, hold.day);
            let (account, balance) = (self.account.number(), self.account.balance());
            let (amount, is_refund, effect) = (hold.remaining, hold.is_refund, self.balances().since(before));
            tell(Expiry { account, hold: id, amount, is_refund, effect, balance });
        }
    }

    #[inline(always)]
    fn controls(&self) -> Controls {
        *self.annexes.controls(self.account)
    }

    fn end_of_day(&self, day_starts: u32) -> u64 {
        let (day, start) = (u64::from(SECONDS_IN_A_DAY) * 1_000, u64::from(day_starts) * 1_000);
        self.now_millis + day - (self.now_millis + day - start) % day
    }

    /// A plain authorization. Returns the day against which it counts.
    #[inline(always)]
    pub fn authorize(&mut self, amount: u64) -> Result<Day, Outcome> {
        let amount = self.approvable(amount, amount, 0)?;
        Ok(self.spend(amount))
    }

    pub fn credit(&mut self, amount: u64) -> Decided {
        self.balances().posted.checked_add_unsigned(amount).ok_or(Outcome::OVERFLOW)?;
        self.add(amount);
        Ok(Detail::default())
    }

    fn add(&mut self, amount: u64) {
        let before = if Bug::SkipArrears.is_planted() { self.account.balance() } else { self.account.net };
        self.account.net = before.strict_add_unsigned(amount);
    }

    /// Declines a request that names another currency than the account's. The caller refuses it if the account has none.
    pub fn check_currency(&self, named: Option<Currency>) -> Result<(), Outcome> {
        match (named, self.account.currency()) {
            (Some(named), Some(own)) if named != own => Err(Outcome::WRONG_CURRENCY),
            _ => Ok(()),
        }
    }

    /// Carries out the instruction with this `id`, which is not a reversal.
    pub fn follow(&mut self, id: RequestId, instruction: Instruction) -> Decided {
        let (controls, after) = (self.controls(), |lifetime_millis| id.millis() + u64::from(lifetime_millis));
        match instruction {
            Instruction::AuthorizeUpTo(most) => {
                let amount = self.approvable(1, most, 0)?;
                Ok(Detail { day: self.spend(amount), ..Detail::moved(amount) })
            }
            Instruction::Verify => self.check_may_pay().map(|()| Detail::default()),
            Instruction::PlaceHold { amount, lifetime_millis, up_to } => {
                self.place_hold(id, if up_to { 1 } else { amount }, amount, after(lifetime_millis))
            }
            Instruction::IncreaseHold(hold, amount) => self.increase_hold(hold, amount),
            Instruction::Capture(name, amount) => {
                let hold = self.hold_with(name, amount)?;
                self.capture(name, hold, amount);
                Ok(Detail::moved(amount))
            }
            Instruction::Release(id, amount) => {
                self.plain_hold_with(id, amount).map(|hold| self.give_back(id, hold, amount, hold.day))
            }
            Instruction::ReduceHold(hold, total) => self.reduce_hold(hold, total),
            Instruction::CloseHold(id) => self.close_hold(id).ok_or(Outcome::UNKNOWN_HOLD),
            Instruction::Post { amount, hold, is_final } => self.post(amount, hold, is_final),
            Instruction::ForceHold { amount, lifetime_millis } => {
                self.force_hold(id, amount, after(lifetime_millis))
            }
            Instruction::AuthorizeRefund { amount, lifetime_millis } => {
                self.authorize_refund(id, amount, after(lifetime_millis))
            }
            Instruction::PostRefund { amount, pending } => self.post_refund(amount, pending),
            Instruction::Transfer { amount, .. } => self.pay_out(amount),
            Instruction::Freeze => self.control(Controls { frozen: 1, ..controls }),
            Instruction::Unfreeze => self.control(Controls { frozen: 0, ..controls }),
            Instruction::SetPaymentCap(cap) => {
                self.control(Controls { payment_cap: cap.unwrap_or(NO_CAP), ..controls })
            }
            Instruction::SetDailyCap { cap, day_starts } => self.set_daily_cap(cap, day_starts),
            Instruction::SetLimit(limit) => self.set_limit(limit),
            Instruction::SetCurrency(currency) => {
                self.check_currency(Some(currency))?;
                self.account.set_currency(Some(currency));
                Ok(Detail::default())
            }
            Instruction::CloseAccount => {
                self.account.set_status(Status::CLOSED);
                Ok(Detail::default())
            }
            Instruction::ReversePart(_) => unreachable!("a reversal needs its original"),
        }
    }

    /// Gives back what the approved request `id`, which counted against `day`, still costs. Of a debit it leaves `leaving`.
    pub fn reverse(&mut self, id: RequestId, approval: Approval, day: Day, leaving: u64) -> Decided {
        let Approval { kind, amount, .. } = approval;
        let given_back = match kind {
            _ if kind.is_debit() && leaving < amount => {
                self.credit(amount - leaving)?;
                self.uncount(day, amount - leaving);
                let reversal = if leaving == 0 { Kind::REVERSE } else { Kind::REVERSE_PART };
                Some(Detail::moved(if reversal.names_amount_given_back(Some(kind)) {
                    amount - leaving
                } else {
                    0
                }))
            }
            _ if leaving > 0 => None,
            _ if kind.opens_hold() => self.close_hold(id),
            Kind::INCREASE_HOLD => {
                let hold = self.plain_hold_with(approval.hold, 0).ok();
                hold.map(|hold| self.give_back(approval.hold, hold, amount.min(hold.remaining), day))
            }
            _ => None,
        };
        given_back.ok_or(Outcome::NOTHING_TO_REVERSE)
    }

    /// Gives back at once what a partial reversal that came first does not leave of a debit which was `approved` just now.
    pub fn leave(&mut self, leaving: u64, approved: u64, day: Day) {
        self.add(approved.saturating_sub(leaving));
        self.uncount(day, approved.saturating_sub(leaving));
    }

    /// The declines that no smaller amount would avoid.
    #[inline(always)]
    fn check_may_pay(&self) -> Result<(), Outcome> {
        let bar = |applies: bool, decline| if applies { Err(decline) } else { Ok(()) };
        bar(self.account.is_closed(), Outcome::ACCOUNT_CLOSED)?;
        bar(self.is_card_blocked, Outcome::CARD_BLOCKED)?;
        bar(self.controls().frozen != 0, Outcome::FROZEN)?;
        bar(self.account.arrears() > 0, Outcome::IN_ARREARS)
    }

    /// The most, from `least` to `most`, that may be added to a payment which already comes to `so_far`.
    #[inline(always)]
    fn approvable(&self, least: u64, most: u64, so_far: u64) -> Result<u64, Outcome> {
        self.check_may_pay()?;
        let controls = self.controls();
        let within = |most: u64, allowance, decline| {
            if allowance < least { Err(decline) } else { Ok(most.min(allowance)) }
        };
        let most = within(most, controls.payment_cap.saturating_sub(so_far), Outcome::OVER_PAYMENT_CAP)?;
        let most =
            within(most, controls.daily_cap.saturating_sub(controls.spent_today), Outcome::OVER_DAILY_CAP)?;
        let most = within(most, self.balance().abs_diff(self.account.limit), Outcome::INSUFFICIENT_FUNDS)?;
        within(most, i64::MAX.cast_unsigned() - so_far, Outcome::OVERFLOW)
    }

    /// Takes an approvable amount, and returns the day against which it counts.
    #[inline(always)]
    fn spend(&mut self, amount: u64) -> Day {
        self.account.net = self.account.net.strict_sub_unsigned(amount);
        let controls = self.controls();
        if controls.daily_cap == NO_CAP {
            return Day::UNCOUNTED;
        }
        self.annexes
            .set_controls(self.account, Controls { spent_today: controls.spent_today + amount, ..controls });
        controls.today
    }

    /// Whether `day` is the one that the account counts. An account without controls counts none, and must not be given any
    /// here, where nobody has checked that they fit.
    fn is_counted(&self, day: Day) -> bool {
        day == self.controls().today && self.account.has_controls()
    }

    /// Lowers the count against the daily cap, if `day` is not over.
    fn uncount(&mut self, day: Day, amount: u64) {
        let controls = self.controls();
        if self.is_counted(day) {
            // A late reversal's day and amount are an archive's word, which must not be able to stop a replica.
            let spent_today = controls.spent_today.saturating_sub(amount);
            self.annexes.set_controls(self.account, Controls { spent_today, ..controls });
        }
    }

    fn place_hold(&mut self, id: RequestId, least: u64, most: u64, expires_millis: u64) -> Decided {
        self.check_new_hold(expires_millis)?;
        let amount = self.approvable(least, most, 0)?;
        self.check_space_for_hold()?;
        self.set_aside(id, self.new_hold(expires_millis), amount);
        Ok(Detail::moved(amount))
    }

    /// One with nothing in it yet.
    fn new_hold(&self, expires_millis: u64) -> Hold {
        Hold { expires_millis, author: self.author, ..Hold::default() }
    }

    fn check_new_hold(&self, expires_millis: u64) -> Result<(), Outcome> {
        if expires_millis <= self.now_millis {
            Err(Outcome::ALREADY_EXPIRED)
        } else {
            self.check_place_for_hold()
        }
    }

    fn check_place_for_hold(&self) -> Result<(), Outcome> {
        if self.annexes.open_holds(self.account) < Statement::MOST_HOLDS {
            Ok(())
        } else {
            Err(Outcome::TOO_MANY_HOLDS)
        }
    }

    fn check_space_for_hold(&self) -> Result<(), Outcome> {
        if self.free_bytes() < HOLD_BYTES || !self.annexes.has_space_for_hold(self.author) {
            Err(Outcome::LEDGER_FULL)
        } else {
            Ok(())
        }
    }

    /// Returns what is left of the hold.
    fn capture(&mut self, id: RequestId, hold: Hold, amount: u64) -> Hold {
        let rest = Hold { remaining: hold.remaining - amount, captured: hold.captured + amount, ..hold };
        self.annexes.set_hold(self.account, id, rest);
        rest
    }

    /// Notes that a reversal has taken back this much of what was captured from the hold, if that is still open.
    pub fn uncapture(&mut self, id: RequestId, amount: u64) {
        if let Some(hold) = self.annexes.hold(self.account, id).filter(|hold| amount > 0 && !hold.is_refund) {
            let captured = hold.captured.saturating_sub(amount);
            self.annexes.set_hold(self.account, id, Hold { captured, ..hold });
        }
    }

    /// Declines if the least payment would be declined. The rules before 9 [follow](Self::follow) a verification without caps or funds.
    pub fn verify(&self) -> Decided {
        self.approvable(1, 1, 0).map(|_| Detail::default())
    }

    /// Ends a hold or a pending refund, if it is open.
    pub fn close_hold(&mut self, id: RequestId) -> Option<Detail> {
        self.annexes.hold(self.account, id).map(|hold| self.give_back(id, hold, hold.remaining, hold.day))
    }

    fn increase_hold(&mut self, id: RequestId, amount: u64) -> Decided {
        let hold = self.plain_hold_with(id, 0)?;
        self.approvable(amount, amount, hold.remaining + hold.captured)?;
        Ok(Detail { day: self.set_aside(id, hold, amount), hold: id, ..Detail::moved(amount) })
    }

    /// Brings the hold, with its captures, down to `total`.
    fn reduce_hold(&mut self, id: RequestId, total: u64) -> Decided {
        let hold = self.plain_hold_with(id, 0)?;
        let stays = total.saturating_sub(hold.captured);
        Ok(self.give_back(id, hold, hold.remaining.saturating_sub(stays), hold.day))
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
        let hold = self
            .annexes
            .hold(self.account, id)
            .filter(|hold| !hold.is_refund)
            .ok_or(Outcome::UNKNOWN_HOLD)?;
        if amount <= hold.remaining { Ok(hold) } else { Err(Outcome::EXCEEDS_HOLD) }
    }

    /// The same, if a plain request has placed it. Only events can raise or lower a hold that follows from a record.
    fn plain_hold_with(&self, id: RequestId, amount: u64) -> Result<Hold, Outcome> {
        let has_events =
            self.annexes.hold(self.account, id).is_some_and(|hold| hold.history == History::Events);
        if has_events { Err(Outcome::UNKNOWN_HOLD) } else { self.hold_with(id, amount) }
    }

    /// Makes `amount` of a hold available again. It is taken to have been approved on `day`, as far as it can have.
    fn give_back(&mut self, id: RequestId, hold: Hold, amount: u64, day: Day) -> Detail {
        let uncounted = if day == hold.day { amount.min(hold.counted) } else { 0 };
        self.uncount(hold.day, uncounted);
        let hold = Hold { remaining: hold.remaining - amount, counted: hold.counted - uncounted, ..hold };
        self.annexes.set_hold(self.account, id, hold);
        if !hold.is_refund {
            self.add(amount);
        }
        Detail::moved(amount)
    }

    /// A lower limit repays arrears, as a credit does.
    fn set_limit(&mut self, limit: i64) -> Decided {
        if self.account.balance() < limit {
            return Err(Outcome::BALANCE_BELOW_LIMIT);
        }
        self.account.limit = limit;
        Ok(Detail::default())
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
            if !self.account.has_controls() && self.free_bytes() < CONTROLS_BYTES {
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
        let (refunds, holds): (Vec<_>, Vec<_>) =
            self.annexes.holds(self.account).partition(|(_, it)| it.is_refund);
        Statement {
            posted: self.balances().posted,
            limit: self.account.limit,
            payment_cap: cap(controls.payment_cap),
            daily_cap: cap(controls.daily_cap),
            spent_today: controls.spent_today,
            day_starts: controls.day_starts,
            is_frozen: controls.frozen != 0,
            open_holds: holds.len() as u8,
            holds: if lists_holds { holds.into_iter().map(listed).collect() } else { Vec::new() },
            arrears: self.account.arrears(),
            pending_refunds: refunds.iter().fold(0, |sum, (_, refund)| sum.saturating_add(refund.remaining)),
            currency: self.account.currency(),
            is_closed: self.account.is_closed(),
        }
    }
}

fn counting_anew(controls: Controls) -> Controls {
    Controls { today: Day(controls.today.0 + 1), spent_today: 0, ..controls }
}
