//! What ties a card network's increment to its hold, when other messages quote the increment or overtake it.

use crate::types::{Alias, FollowUps, Outcome, Paid, RequestId, SECONDS_IN_A_DAY};

use super::{Decided, LiveAccount};
use crate::ledger::Rules;
use crate::ledger::annex::{Hold, Provenance, Reference};
use crate::ledger::earlier::Earlier;
use crate::ledger::idempotency::Detail;

/// That of the hold of an ISO 8583 message.
const LIFETIME_MILLIS: u64 = 7 * SECONDS_IN_A_DAY as u64 * 1_000;

impl LiveAccount<'_> {
    /// The hold, which now goes by the name of this `increment` too, if that can be a card network's.
    pub(super) fn with_increment(&self, mut hold: Hold, increment: RequestId) -> Hold {
        if self.rules >= Rules::Sixth && increment.has_whole_second() {
            hold.provenance.increment = Alias::of(increment);
        }
        hold
    }

    /// The ID of the open hold that a completion means by this name.
    pub(super) fn resolve_completed(&self, name: RequestId) -> RequestId {
        let id = self.resolve(name);
        let has_its_increment = |(_, hold): &(RequestId, Hold)| hold.provenance.increment == Alias::of(name);
        let increased = self.annexes.holds(self.account).find(has_its_increment);
        increased.filter(|_| self.annexes.hold(self.account, id).is_none()).map_or(id, |(id, _)| id)
    }

    /// The hold that a completion is about, if it quotes an increase or its advice.
    pub(super) fn completed_hold(&self, earlier: &Earlier) -> Option<RequestId> {
        if self.rules >= Rules::Sixth { earlier.named_hold() } else { earlier.increased() }
    }

    pub(super) fn end_hold(&mut self, id: RequestId, earlier: &Earlier) -> Decided {
        let is_fourth = self.rules >= Rules::Sixth;
        let name = self.completed_hold(earlier).or(is_fourth.then_some(id));
        let is_awaited = earlier.follow_ups.original.is_none() && earlier.approval.is_none();
        match name.and_then(|name| self.find_hold(name, false)) {
            Some((id, _)) => _ = self.close_hold(id),
            None if is_fourth && is_awaited => return Err(Outcome::UNKNOWN_HOLD),
            None => return Err(Outcome::ID_CONFLICT),
        }
        Ok(Detail::default())
    }

    /// Ends the holds that a completion has not quoted, but that have its reference. Only an advice can be later than that.
    pub(super) fn end_purchase(
        &mut self,
        completion: RequestId,
        only_forced: bool,
        paid: Option<Paid>,
    ) -> Decided {
        let is_of_it = |(id, hold): &(RequestId, Hold)| {
            let Provenance { reference, is_forced, .. } = hold.provenance;
            reference == self.reference
                && reference != Reference::NONE
                && !hold.is_refund
                && (is_forced || (!only_forced && id.millis() <= completion.millis()))
        };
        let mut holds: Vec<_> = self.annexes.holds(self.account).filter(is_of_it).collect();
        if let Some(paid) = paid {
            holds = self.paid_for(holds, paid, only_forced);
        }
        holds.iter().for_each(|&(id, _)| _ = self.close_hold(id));
        if holds.is_empty() { Err(Outcome::ID_CONFLICT) } else { Ok(Detail::default()) }
    }

    /// Those of the `holds` with a completion's reference that something more shows to be its own.
    fn paid_for(
        &self,
        holds: Vec<(RequestId, Hold)>,
        paid: Paid,
        has_found_its_hold: bool,
    ) -> Vec<(RequestId, Hold)> {
        let approved = Vec::from_iter(holds.iter().copied().filter(|(_, hold)| !hold.provenance.is_forced));
        let may_have_any_code = |(_, hold): &(RequestId, Hold)| hold.approval_code == 0;
        let has_its_code = |it @ (_, hold): &(RequestId, Hold)| {
            !may_have_any_code(it)
                && paid
                    .approval_code
                    .is_some_and(|code| code < 1_000_000 && code as u16 == hold.approval_code)
        };
        let named = approved.iter().copied().find(has_its_code);
        // One purchase has only one first authorization, so the number has been used again.
        if approved.len() > 1 {
            return Vec::from_iter(named);
        }
        let total: u128 = holds.iter().map(|(_, hold)| u128::from(hold.remaining)).sum();
        let is_exact = total == paid.amount.into();
        let are_its_own = match (has_found_its_hold, paid.has_quote) {
            (true, _) => is_exact || (self.is_preauthorized && total < paid.amount.into()),
            (false, true) => named.is_some(),
            (false, false) if approved.iter().all(may_have_any_code) => is_exact || self.is_preauthorized,
            (false, false) => is_exact || paid.is_marked || named.is_some(),
        };
        if are_its_own { holds } else { Vec::new() }
    }

    /// Takes off a hold what the partial completions that have overtaken its increment have used.
    pub(super) fn deduct_instalments(&mut self, hold: RequestId, increment: &Earlier) {
        let deducted = increment.follow_ups.deducted;
        if self.rules >= Rules::Sixth && deducted > 0 {
            self.trim(hold, FollowUps { deducted, ..FollowUps::default() });
        }
    }

    /// Before the third rules an `advice` that placed a hold left no name on it.
    pub fn recall_advice(&mut self, id: RequestId, advice: RequestId) {
        let unnamed = self.annexes.hold(self.account, id).filter(|hold| hold.provenance.alias == Alias::NONE);
        if let Some(mut hold) = unnamed.filter(|hold| hold.provenance.granted > 0) {
            hold.provenance.alias = Alias::of(advice);
            self.annexes.set_hold(self.account, id, hold);
        }
    }

    /// For the advice of a hold that its increment's advice had placed, and that one's reversal has ended.
    pub(super) fn place_again(&mut self, id: RequestId, amount: u64) -> Result<(), Outcome> {
        self.force_hold(id, amount, id.millis() + LIFETIME_MILLIS)?;
        let provenance = Provenance { asked: amount, granted: amount, ..Provenance::default() };
        self.annexes.set_hold(self.account, id, Hold { provenance, ..self.hold_with(id, 0)? });
        Ok(())
    }
}
