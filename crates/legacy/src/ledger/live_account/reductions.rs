//! A card network's partial reversal of a hold, which may leave out the fee, and may count increments that it has overtaken.

use crate::types::{Pricing, RequestId};

use super::{Decided, LiveAccount};
use crate::ledger::Rules;
use crate::ledger::annex::{Hold, Overtaken, Provenance};
use crate::ledger::earlier::Earlier;
use crate::ledger::idempotency::second_of;

impl LiveAccount<'_> {
    /// Brings the hold `id` down to a `total`, for the request `reversal`.
    pub(super) fn reduce_hold(&mut self, reversal: RequestId, id: RequestId, mut total: u64) -> Decided {
        let mut hold = self.hold_with(id, 0)?;
        if let Some(Pricing { fee, replaced }) = self.pricing {
            let left_out = if fee == 0 { hold.provenance.fee } else { 0 };
            total = total.saturating_add(left_out);
            hold.provenance.overtaken =
                overtaken_by(reversal.millis(), hold, replaced.saturating_add(left_out), total);
        }
        let stays = total.saturating_sub(hold.captured);
        Ok(self.give_back(id, hold.reduced_to(total), hold.remaining.saturating_sub(stays), hold.day))
    }

    /// What an `increment` of `amount` adds to the hold.
    ///
    /// A reversal's field 4 may be wrong. So increments are held in full until they come to the very amount that it misses.
    pub(super) fn meet_request(&self, hold: &mut Hold, increment: RequestId, amount: u64) -> u64 {
        let overtaken = &mut hold.provenance.overtaken;
        if amount == overtaken.amount {
            return overtaken.meet_advice(increment, amount);
        } else if self.rules >= Rules::Sixth && overtaken.may_count(increment, amount) {
            overtaken.amount -= amount;
        }
        amount
    }

    /// Gives back what a partial reversal had left to give of the increments before the last, once that has come.
    pub(super) fn finish_reduction(&mut self, id: RequestId) {
        let Ok(mut hold) = self.hold_with(id, 0) else { return };
        if let Overtaken { amount: 0, given_back: given_back @ 1.., .. } = hold.provenance.overtaken {
            hold.provenance.overtaken = Overtaken::default();
            self.give_back(id, hold, given_back.min(hold.remaining), hold.day);
        }
    }

    /// A new hold, which awaits the increments that the partial reversals before it have counted.
    pub(super) fn awaiting_increments(&self, id: RequestId, mut hold: Hold, earlier: &Earlier) -> Hold {
        let is_of_a_network = self.rules >= Rules::Sixth && id.has_whole_second();
        if let Some(replaced) = earlier.replaced_by_cap().filter(|_| is_of_a_network) {
            let [replaced, total] =
                [replaced, earlier.follow_ups.cap].map(|it| it.saturating_add(hold.provenance.fee));
            hold.provenance.overtaken = overtaken_by(self.now_millis, hold, replaced, total);
        }
        hold
    }
}

/// What the hold awaits after a reversal that was sent by `millis`, says it had `replaced`, and leaves `total`.
fn overtaken_by(millis: u64, hold: Hold, replaced: u64, total: u64) -> Overtaken {
    let Provenance { asked, granted, overtaken: before, .. } = hold.provenance;
    let has = hold.remaining + hold.captured;
    let room = total.saturating_sub(has);
    if before.amount > 0 {
        // What is over the new total goes now, and so is no longer to go when the last increment comes.
        let gone = has.saturating_sub(total).min(before.given_back.saturating_sub(before.amount));
        let given_back = (before.given_back - gone).max(before.amount.saturating_sub(room));
        return Overtaken { given_back, ..before };
    }
    // A reversal may name what was asked for, although less was approved or is left.
    let amount = replaced.saturating_sub(has.saturating_add(asked.saturating_sub(granted)));
    if amount == 0 || asked == 0 || replaced == asked {
        return Overtaken::default();
    }
    Overtaken { amount, given_back: amount.saturating_sub(room), second: second_of(millis) }
}

impl Overtaken {
    /// An increment that was sent after the reversal cannot have been counted.
    fn may_count(&self, increment: RequestId, amount: u64) -> bool {
        amount <= self.amount && second_of(increment.millis()) <= self.second
    }

    /// What an advice that approves `amount` more adds to the hold.
    pub(super) fn meet_advice(&mut self, advice: RequestId, amount: u64) -> u64 {
        if !self.may_count(advice, amount) {
            return amount;
        }
        let given_back = self.given_back.min(amount);
        let rest = Self { amount: self.amount - amount, given_back: self.given_back - given_back, ..*self };
        *self = if (rest.amount, rest.given_back) == (0, 0) { Self::default() } else { rest };
        amount - given_back
    }
}
