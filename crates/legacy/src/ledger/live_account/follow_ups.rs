//! What a card network says about a request, before or after that arrives. See [`FollowUp`].
//!
//! Each rule has two halves that come to the same money: a follow-up that comes second changes what its request did, and a
//! request that comes second is [settled](LiveAccount::settle) with the follow-ups that were waiting for it.

use crate::types::{Advice, Alias, Approval, FollowUp, FollowUps, Kind, Outcome, Request, RequestId};

use super::cleared::Portion;
use super::{Decided, LiveAccount};
use crate::ledger::Rules;
use crate::ledger::annex::{Controls, Day, Hold, Provenance, Reference};
use crate::ledger::earlier::Earlier;
use crate::ledger::idempotency::{Detail, are_one_message};

impl LiveAccount<'_> {
    /// The ID of the open hold that goes by this name: its own, its advice's, or its own with a repeat's time.
    pub(super) fn resolve(&self, name: RequestId) -> RequestId {
        if self.annexes.hold(self.account, name).is_some() {
            return name;
        }
        let goes_by_it = |(id, Hold { provenance, .. }): &(RequestId, Hold)| {
            provenance.alias.names(name) || (provenance.is_repeated && are_one_message(*id, name))
        };
        self.annexes.holds(self.account).find(goes_by_it).map_or(name, |(id, _)| id)
    }

    pub(super) fn find_hold(&self, name: RequestId, is_refund: bool) -> Option<(RequestId, Hold)> {
        let id = self.resolve(name);
        let mut hold = self.annexes.hold(self.account, id).filter(|hold| hold.is_refund == is_refund)?;
        if hold.provenance.asked == 0 {
            // It was placed before the third rules, and its request is forgotten.
            let total = hold.remaining + hold.captured;
            hold.provenance = Provenance { asked: total, granted: total, ..hold.provenance };
        }
        Some((id, hold))
    }

    /// Tells a hold from before the third rules what it was `placed` with, which later messages may have changed since.
    pub fn recall_placement(&mut self, id: RequestId, placed: u64) {
        if let Some(mut hold) = self.annexes.hold(self.account, id).filter(|hold| hold.provenance.asked == 0)
        {
            hold.provenance = Provenance { asked: placed, granted: placed, ..hold.provenance };
            self.annexes.set_hold(self.account, id, hold);
        }
    }

    /// Lets an open hold be found under the other times of its request too.
    pub fn note_repeat(&mut self, id: RequestId) {
        if let Some(mut hold) = self.annexes.hold(self.account, id) {
            hold.provenance.is_repeated = true;
            self.annexes.set_hold(self.account, id, hold);
        }
    }

    /// Applies what was waiting for a request that has just been approved, to an account that had `arrears` before.
    pub fn settle(&mut self, request: &Request, done: Detail, earlier: &Earlier, arrears: u64) -> Detail {
        let &Request { kind, id, amount: asked, .. } = request;
        if self.rules < Rules::Sixth || kind.is_follow_up() {
            return done;
        }
        let approved = if kind == Kind::AUTHORIZE { asked } else { done.amount };
        let left = if kind.is_debit() {
            let left = earlier.left_of(kind, approved);
            self.give_back_debit(approved - left, done.day);
            left
        } else if let Some(mut hold) = self.annexes.hold(self.account, id).filter(|_| kind.opens_hold()) {
            hold.provenance = Provenance {
                asked,
                granted: approved,
                fee: self.pricing.unwrap_or_default().fee,
                reference: self.reference,
                is_forced: kind == Kind::FORCE_HOLD && self.reference != Reference::NONE,
                ..hold.provenance
            };
            if self.rules >= Rules::Sixth && self.reference != Reference::NONE {
                hold.approval_code = self.approval_code as u16;
            }
            self.annexes.set_hold(self.account, id, self.awaiting_increments(id, hold, earlier));
            approved - self.trim(id, earlier.follow_ups)
        } else if kind == Kind::INCREASE_HOLD {
            self.deduct_instalments(done.hold, earlier);
            return done;
        } else {
            return done;
        };
        // An archive must be able to give the same answer, and has only the net effect.
        let amount =
            if matches!(kind, Kind::AUTHORIZE_UP_TO | Kind::PLACE_HOLD_UP_TO) { left } else { done.amount };
        Detail { amount, to_arrears: self.account.arrears.saturating_sub(arrears), ..done }
    }

    fn give_back_debit(&mut self, amount: u64, day: Day) {
        if amount > 0 {
            self.add(amount);
            self.uncount(day, amount);
        }
    }

    /// Brings a hold down to its cap and its fee, takes off what postings have used of it, and returns how much less is held.
    pub(super) fn trim(&mut self, id: RequestId, FollowUps { cap, deducted, .. }: FollowUps) -> u64 {
        let Ok(hold) = self.hold_with(id, 0) else { return 0 };
        let cap = if cap == 0 { 0 } else { cap.saturating_add(hold.provenance.fee) };
        let over_cap = if cap == 0 { 0 } else { (hold.remaining + hold.captured).saturating_sub(cap) };
        let given_back = over_cap.saturating_add(deducted).min(hold.remaining);
        let captured = hold.captured + given_back.saturating_sub(over_cap);
        self.give_back(id, Hold { captured, ..hold.reduced_to(cap) }, given_back, hold.day).amount
    }

    /// Carries out the follow-up with this `id`. The error may be a refusal, which leaves no trace.
    pub fn follow_up(&mut self, id: RequestId, follow_up: FollowUp, earlier: &Earlier) -> Decided {
        let waiting = FollowUps::default();
        match follow_up {
            FollowUp::OverruleDebit { amount, hold } => self.overrule_debit(id, amount, hold, earlier),
            FollowUp::Clear(row) => self.clear(row),
            FollowUp::OverruleHold { amount, quoted, advice } => {
                self.overrule_hold(id, amount, quoted, advice, earlier)
            }
            FollowUp::StandIn { amount, lifetime_millis, alias } => {
                let placed = self.force_hold(id, amount, id.millis() + u64::from(lifetime_millis))?;
                let provenance = Provenance { alias, ..Provenance::default() };
                self.annexes.set_hold(self.account, id, Hold { provenance, ..self.hold_with(id, 0)? });
                Ok(placed)
            }
            FollowUp::ReverseRefund => self.reverse_refund(id, earlier),
            FollowUp::CapHold(cap) => self.trim_or_wait(id, FollowUps { cap, ..waiting }, earlier),
            FollowUp::DeductHold { amount, .. } => self.trim_or_wait(
                self.completed_hold(earlier).unwrap_or(id),
                FollowUps { deducted: amount, ..waiting },
                earlier,
            ),
            FollowUp::EndHold => self.end_hold(id, earlier),
            FollowUp::EndPurchase { only_forced, paid } => self.end_purchase(id, only_forced, paid),
            FollowUp::FindCompletion => {
                let is_over = earlier.follow_ups.is_ended || self.has_own_row(id, earlier);
                is_over.then(Detail::default).ok_or(Outcome::ID_CONFLICT)
            }
            FollowUp::NameIncrease(_) if earlier.is_reversed => Err(Outcome::ALREADY_REVERSED),
            FollowUp::NameIncrease(_)
                if earlier.follow_ups.original.is_some() || earlier.approval.is_some() =>
            {
                Err(Outcome::ID_CONFLICT)
            }
            FollowUp::NameIncrease(hold) => Ok(Detail { hold, ..Detail::default() }),
            FollowUp::DeclineHold(amount) => match (self.find_hold(id, false), earlier.approval) {
                (Some((_, hold)), _) if hold.provenance.asked != amount => Err(Outcome::NOTHING_TO_REVERSE),
                (None, None) => Err(Outcome::UNKNOWN_HOLD),
                _ => Ok(Detail::default()),
            },
            FollowUp::ReversePart { .. } | FollowUp::FindOriginal => {
                unreachable!("the rules carry these out")
            }
        }
    }

    fn trim_or_wait(&mut self, name: RequestId, trimming: FollowUps, earlier: &Earlier) -> Decided {
        match self.find_hold(name, false) {
            Some((id, _)) => _ = self.trim(id, trimming),
            // The advice of a declined increase may yet come, and its hold before it.
            None if trimming.deducted > 0 && self.completed_hold(earlier) != earlier.increased() => {
                return Err(Outcome::UNKNOWN_HOLD);
            }
            None if earlier.follow_ups.original == Some(Kind::INCREASE_HOLD) => return Err(Outcome::INVALID),
            // The hold has ended, so nothing needs to be remembered.
            None if earlier.approval.is_some() || earlier.is_reversed => return Err(Outcome::ID_CONFLICT),
            None => return Err(Outcome::UNKNOWN_HOLD),
        }
        Ok(Detail::default())
    }

    fn reverse_refund(&mut self, id: RequestId, earlier: &Earlier) -> Decided {
        if let Some((id, _)) = self.find_hold(id, true) {
            self.close_hold(id);
            return Ok(Detail::default());
        }
        match (earlier.follow_ups.original, earlier.approval) {
            (Some(Kind::CREDIT | Kind::POST_REFUND), Some(credit)) => {
                self.overdraw(credit.amount).map(|()| Detail::default())
            }
            (Some(Kind::CREDIT | Kind::POST_REFUND), None) | (None, None) => Err(Outcome::NOTHING_TO_REVERSE),
            _ => Err(Outcome::ID_CONFLICT),
        }
    }

    /// Its answer names what it took beyond what the request had.
    fn overrule_debit(
        &mut self,
        id: RequestId,
        amount: u64,
        hold: Option<RequestId>,
        earlier: &Earlier,
    ) -> Decided {
        let kind = earlier.follow_ups.original.ok_or(Outcome::TOO_EARLY)?;
        if !kind.is_debit() || kind.is_forced() || earlier.follow_ups.overruled > 0 {
            return Err(Outcome::ID_CONFLICT);
        }
        let (due, taken) = (earlier.left_of(kind, amount), earlier.standing().map_or(0, |it| it.amount));
        if due <= taken {
            self.account.posted().checked_add_unsigned(taken - due).ok_or(Outcome::OVERFLOW)?;
            self.give_back_debit(taken - due, earlier.day);
            return Ok(Detail::default());
        }
        self.check_not_cleared(id, hold, amount, Portion::Partial)?;
        let posted = self.post(due - taken, hold.map(|hold| self.resolve(hold)), false)?;
        // A reversal takes all that it gives back off the request's day.
        let controls = self.controls();
        if self.is_counted(earlier.day) {
            let spent_today = controls.spent_today.saturating_add(due - taken);
            self.annexes.set_controls(self.account, Controls { spent_today, ..controls });
        }
        Ok(posted)
    }

    fn overrule_hold(
        &mut self,
        id: RequestId,
        amount: u64,
        quoted: Option<RequestId>,
        advice: Advice,
        earlier: &Earlier,
    ) -> Decided {
        let FollowUps { original, hold: increased, overruled, .. } = earlier.follow_ups;
        let is_open = self.rules >= Rules::Sixth && self.annexes.hold(self.account, id).is_some();
        let hold = match (original, quoted) {
            _ if overruled > 0 => Err(Outcome::ID_CONFLICT),
            (None, Some(quoted)) => self.match_advice(id, amount, quoted, advice, earlier),
            _ if advice == Advice::Refund => Err(Outcome::ID_CONFLICT),
            // It was declined before the third rules, which did not keep its hold.
            (Some(Kind::INCREASE_HOLD), _) if increased == RequestId::default() => {
                self.overrule_increase(id, amount, quoted.ok_or(Outcome::INVALID)?, earlier)
            }
            (Some(Kind::INCREASE_HOLD), _) => self.overrule_increase(id, amount, increased, earlier),
            (Some(Kind::FORCE_HOLD), Some(quoted))
                if quoted == id && earlier.is_vacated && !earlier.is_reversed && !is_open =>
            {
                self.place_again(id, amount).map(|()| id)
            }
            (Some(Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO | Kind::FORCE_HOLD), _) => {
                self.overrule_placement(id, amount, earlier).map(|()| id)
            }
            _ => Err(Outcome::ID_CONFLICT),
        }?;
        Ok(Detail { hold, ..Detail::default() })
    }

    /// For an advice that has the name of its hold.
    fn overrule_placement(&mut self, id: RequestId, amount: u64, earlier: &Earlier) -> Result<(), Outcome> {
        if earlier.is_reversed {
            return Err(Outcome::ALREADY_REVERSED);
        }
        let Approval { kind, amount: placed, .. } = earlier.approval.ok_or(Outcome::INVALID)?;
        let is_another_advice = kind == Kind::FORCE_HOLD && placed != amount;
        match self.find_hold(id, false) {
            // The hold with this ID has ended. A later advice with its trace number has just placed the one that it quotes.
            Some((found, hold))
                if self.rules >= Rules::Sixth
                    && is_another_advice
                    && found != id
                    && hold.provenance.alias.names(id) =>
            {
                Err(Outcome::ID_CONFLICT)
            }
            // The advice that placed the hold had a name of its own, and turns out to have been an increment's.
            Some((id, mut hold)) if is_another_advice && hold.provenance.alias != Alias::NONE => {
                hold.provenance = Provenance { granted: 0, alias: Alias::NONE, ..hold.provenance };
                self.grant(id, hold, amount)
            }
            Some((id, hold)) if !is_another_advice || hold.provenance.granted == 0 => {
                self.grant(id, hold, amount)
            }
            None if !is_another_advice => Err(Outcome::UNKNOWN_HOLD),
            _ => Err(Outcome::ID_CONFLICT),
        }
    }

    /// For an advice that has the name of an increment. Returns the hold.
    fn overrule_increase(
        &mut self,
        id: RequestId,
        amount: u64,
        increased: RequestId,
        earlier: &Earlier,
    ) -> Result<RequestId, Outcome> {
        let found = self.find_hold(increased, false);
        match found.filter(|(_, hold)| hold.provenance.alias.names(id)) {
            // It came before its hold, and has placed that with its own amount.
            Some((increased, mut hold)) => {
                hold.provenance = Provenance { granted: 0, alias: Alias::NONE, ..hold.provenance };
                self.resize(increased, hold, amount, if earlier.is_reversed { 0 } else { amount })?;
                Ok(increased)
            }
            None if earlier.is_reversed => Err(Outcome::ALREADY_REVERSED),
            None => {
                let (increased, hold) = found.ok_or(Outcome::UNKNOWN_HOLD)?;
                self.advise_increment(
                    id,
                    increased,
                    hold,
                    earlier.approval.map_or(0, |it| it.amount),
                    amount,
                )?;
                if earlier.approval.is_none() {
                    self.deduct_instalments(increased, earlier);
                }
                Ok(increased)
            }
        }
    }

    /// For an advice with a name that no request has had. Its amount tells whether it is the advice of the hold that it
    /// quotes, or of an increment that did not arrive. Returns the hold.
    fn match_advice(
        &mut self,
        id: RequestId,
        amount: u64,
        quoted: RequestId,
        advice: Advice,
        earlier: &Earlier,
    ) -> Result<RequestId, Outcome> {
        let (quoted, mut hold) =
            self.find_hold(quoted, advice == Advice::Refund).ok_or(Outcome::UNKNOWN_HOLD)?;
        let FollowUps { is_refund_reversed, is_ended, .. } = earlier.follow_ups;
        let is_reversed = earlier.is_reversed || is_refund_reversed || is_ended;
        let Provenance { asked, granted, alias, .. } = hold.provenance;
        let has_its_amount = match advice {
            _ if granted == 0 => !is_reversed,
            Advice::Whole => amount == asked,
            Advice::Part => amount <= asked,
            Advice::Refund => true,
        };
        let is_the_holds = alias.names(id) || (alias == Alias::NONE && has_its_amount);
        match (is_the_holds, is_reversed) {
            (true, true) => _ = self.close_hold(quoted),
            (true, false) => {
                hold.provenance.alias = Alias::of(id);
                self.grant(quoted, hold, amount)?;
                self.trim(quoted, earlier.follow_ups);
            }
            (false, _) if hold.is_refund => return Err(Outcome::UNKNOWN_HOLD),
            (false, true) => return Err(Outcome::ALREADY_REVERSED),
            (false, false) => {
                self.advise_increment(id, quoted, hold, 0, amount)?;
                self.deduct_instalments(quoted, earlier);
            }
        }
        Ok(quoted)
    }

    /// Changes what the `increment` adds to the hold `id` `from` one amount `to` another.
    fn advise_increment(
        &mut self,
        increment: RequestId,
        id: RequestId,
        hold: Hold,
        from: u64,
        to: u64,
    ) -> Result<(), Outcome> {
        let mut hold = self.with_increment(hold, increment);
        let to =
            if to > from { from + hold.provenance.overtaken.meet_advice(increment, to - from) } else { to };
        self.resize(id, hold, from, to)?;
        self.finish_reduction(id);
        Ok(())
    }

    /// Makes `amount` what the hold's first authorization adds to it.
    fn grant(&mut self, id: RequestId, mut hold: Hold, amount: u64) -> Result<(), Outcome> {
        let Provenance { asked, granted, .. } = hold.provenance;
        // The network has missed our response, and given a code of its own.
        hold.approval_code = 0;
        hold.provenance = Provenance {
            asked: if granted == 0 { amount } else { asked },
            granted: amount,
            ..hold.provenance
        };
        match hold.remaining + hold.captured {
            // A partial reversal has overtaken the advice, and the total that it set still stands.
            total if total < granted => self.resize(id, hold, total, amount.min(total)),
            _ => self.resize(id, hold, granted, amount),
        }
    }

    /// Stores the hold, with a part of it changed `from` one amount `to` another, whatever the funds.
    fn resize(&mut self, id: RequestId, mut hold: Hold, from: u64, to: u64) -> Result<(), Outcome> {
        if to <= from {
            self.give_back(id, hold, hold.remaining.min(from - to), hold.day);
            return Ok(());
        }
        let mut growth = to - from;
        let room = hold.provenance.ceiling.saturating_sub(hold.remaining + hold.captured);
        if (1..=growth).contains(&room) {
            (growth, hold.provenance.ceiling) = (room, 0);
        }
        (hold.remaining + hold.captured)
            .cast_signed()
            .checked_add_unsigned(growth)
            .ok_or(Outcome::OVERFLOW)?;
        if !hold.is_refund {
            self.overdraw(growth)?;
        }
        self.annexes.set_hold(self.account, id, Hold { remaining: hold.remaining + growth, ..hold });
        Ok(())
    }

    /// Gives back what the increase or the advice `id` added to a hold, or all of the hold if it is that one's advice.
    pub(super) fn reverse_increase(&mut self, id: RequestId, approval: Approval, day: Day) -> Option<Detail> {
        let increased = self.resolve(approval.hold);
        let hold = self.annexes.hold(self.account, increased)?;
        if hold.provenance.alias.names(id) {
            return self.close_hold(increased);
        }
        (!hold.is_refund).then(|| self.give_back(increased, hold, approval.amount.min(hold.remaining), day))
    }
}
