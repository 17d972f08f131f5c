//! Matching a completion to a row that knows their authorization by another of its names.
//!
//! A card network's authorization has the names of its 0100, its advice and its increments, and each of those may have been
//! repeated with a new time. A row has one of them and its completion may have another. The message that links the two can
//! come after the row, or never. A terminal may use a trace number again too, so such a completion is never said to be done:
//! if it was another purchase, its own row posts it.

use crate::types::{Alias, FollowUp, Kind, Outcome, RequestId};

use super::LiveAccount;
use super::cleared::Portion;
use crate::ledger::Rules;
use crate::ledger::annex::{Hold, Reference};
use crate::ledger::earlier::Earlier;

impl LiveAccount<'_> {
    /// Whether a remembered row may have posted the card network's completion `id`, which is about `name`, under another name.
    pub(super) fn has_row_by_other_name(
        &self,
        id: RequestId,
        name: RequestId,
        amount: u64,
        portion: Portion,
    ) -> bool {
        let (names, is_open) = (self.names_of(id, name), self.annexes.hold(self.account, name).is_some());
        let is_among_names = |alias: Alias| names.iter().any(|&it| it.is_like(alias));
        let is_its_row = |(key, row): (RequestId, Hold)| {
            // Two holds that were both open are two purchases, whatever their trace numbers. So are a hold and a sale.
            let may_be_one = !((is_open || name == id) && row.has_found_its_hold());
            let has_its_amount = match row.captured {
                0 => row.remaining == amount || self.is_repeat || is_among_names(row.provenance.increment),
                _ => portion.may_be_among(amount, row),
            };
            row.is_refund == (portion == Portion::Refund)
                && has_its_amount
                && (is_among_names(row.provenance.increment)
                    || (may_be_one && [Alias::of(key), row.provenance.alias].into_iter().any(is_among_names)))
        };
        self.rules >= Rules::Sixth && id.has_whole_second() && self.rows().any(is_its_row)
    }

    /// Its own, that which it quotes, and the others of that hold. Some may be none.
    pub(super) fn names_of(&self, id: RequestId, name: RequestId) -> [Alias; 4] {
        let open = self.annexes.hold(self.account, name).unwrap_or_default().provenance;
        [Alias::of(id), Alias::of(name), open.alias, open.increment]
    }

    /// Lets a row go by the name of the advice or increment `id`, which has `quoted` its authorization after it.
    pub fn note_name_after_row(&mut self, id: RequestId, quoted: RequestId) {
        let is_open = self.annexes.hold(self.account, self.resolve_completed(quoted)).is_some();
        if self.rules < Rules::Sixth || !id.has_whole_second() || is_open {
            return;
        }
        let is_quoted = |&(key, row): &(RequestId, Hold)| {
            let names = [Alias::of(row.name_under(key)), row.provenance.alias, row.provenance.increment];
            names.iter().any(|it| it.names(quoted)) && !row.provenance.increment.names(id)
        };
        for (key, mut row) in self.cleared_holds().filter(is_quoted).collect::<Vec<_>>() {
            if row.provenance.increment != Alias::NONE {
                // It has room for one, so only an archive knows the one before.
                self.note_forgotten(self.now_millis);
            }
            row.provenance.increment = Alias::of(id);
            self.annexes.set_hold(self.account, key, row);
        }
    }

    /// Declines the advice or increment `id` if a final row has named it before it came. The sender of an advice then ends the hold.
    pub fn check_link_not_cleared(&self, id: RequestId) -> Result<(), Outcome> {
        let is_cleared = self.rules >= Rules::Sixth && self.row_without_hold(id).is_some();
        if is_cleared { Err(Outcome::ALREADY_POSTED) } else { Ok(()) }
    }

    /// Lets the row of the message `id` go by the name of the 0100 that this has `quoted` too.
    pub fn note_quote_after_row(&mut self, id: RequestId, quoted: RequestId) {
        let Some((key, mut row)) = self.row_without_hold(id).filter(|_| self.rules >= Rules::Sixth) else {
            return;
        };
        if row.provenance.increment != Alias::NONE && !row.provenance.increment.names(quoted) {
            self.note_forgotten(self.now_millis);
        }
        row.provenance.increment = Alias::of(quoted);
        self.annexes.set_hold(self.account, key, row);
        // A declined request ends no hold. That must not pass for unpaid once the row is forgotten.
        let name = self.resolve_completed(quoted);
        if let Some(mut hold) = self.annexes.hold(self.account, name).filter(|hold| !hold.is_refund) {
            (hold.provenance.has_row, hold.provenance.may_be_completed) = (true, true);
            self.annexes.set_hold(self.account, name, hold);
        }
    }

    /// Whether a row has ended the purchase or the refund of the message `id`, by naming that very message.
    pub(super) fn has_own_row(&self, id: RequestId, earlier: &Earlier) -> bool {
        // A refund's row may name any message of the purchase that it refunds, and does not end that.
        let is_refund = earlier.follow_ups.original == Some(Kind::POST_REFUND);
        let has_credited_it =
            |(_, row): (RequestId, Hold)| row.is_refund && row.provenance.alias == Alias::of(id);
        self.rules >= Rules::Sixth
            && if is_refund { self.rows().any(has_credited_it) } else { self.row_without_hold(id).is_some() }
    }

    /// Whether a final row has come to go by the name of this new hold.
    pub(super) fn is_quoted_for_a_row(&self, id: RequestId) -> bool {
        self.rules >= Rules::Sixth
            && id.has_whole_second()
            && self.cleared_holds().any(|(_, row)| {
                row.captured == 0 && !row.is_refund && row.provenance.increment == Alias::of(id)
            })
    }

    /// The final row that has named the card network's message `id`, and found no hold.
    fn row_without_hold(&self, id: RequestId) -> Option<(RequestId, Hold)> {
        let has_named_it = |(key, row): &(RequestId, Hold)| {
            (row.captured, row.is_refund, row.has_found_its_hold()) == (0, false, false)
                && (*key == id || row.provenance.alias == Alias::of(id))
        };
        self.cleared_holds().find(has_named_it).filter(|_| id.has_whole_second())
    }

    /// Whether the completion `id` exceeds its open hold, and a final row of its `amount` has named something unknown from between
    /// the two. That may be the increment which the hold lacks, unless their references tell them apart.
    pub(super) fn has_row_of_missing_increment(&self, id: RequestId, hold: RequestId, amount: u64) -> bool {
        let may_be_its_row = |(name, row): (RequestId, Hold)| {
            (row.remaining, row.captured, row.is_refund, row.has_found_its_hold())
                == (amount, 0, false, false)
                && name.has_whole_second()
                && (hold.millis()..=id.millis()).contains(&name.millis())
                && [self.reference, row.provenance.reference].contains(&Reference::NONE)
        };
        self.annexes.hold(self.account, hold).is_some_and(|it| it.remaining < amount)
            && self.cleared_holds().any(may_be_its_row)
    }

    /// Whether a row has the reference and the `amount` of the refund `id`, and one of the two has a name that found no pending refund.
    pub(super) fn has_refund_by_reference(&self, id: RequestId, quoted: RequestId, amount: u64) -> bool {
        let known = self.annexes.any_hold(self.account, quoted);
        if known.is_some_and(|it| !it.is_refund) {
            return false;
        }
        // An advice follows its request, and soon. A purchase may have several equal refunds, which quote it from further off.
        let is_pending = known.is_some_and(|it| !it.is_cleared);
        let is_its_row = |(name, row): (RequestId, Hold)| {
            let reference = row.provenance.reference;
            let gap_millis = name.millis().checked_sub(quoted.millis());
            let may_name_its_advice =
                gap_millis.is_some_and(|it| is_pending || it <= FollowUp::REPEAT_SECONDS * 1_000);
            let has_reference =
                (reference == self.reference && !is_pending && name.millis() <= quoted.millis())
                    || (reference == self.reference.in_doubt() && may_name_its_advice);
            row.is_refund && row.remaining == amount && name.millis() <= id.millis() && has_reference
        };
        self.reference != Reference::NONE && self.rows().any(is_its_row)
    }

    /// The cleared holds, under the names that their rows had.
    fn rows(&self) -> impl Iterator<Item = (RequestId, Hold)> {
        self.cleared_holds().map(|(key, row)| (row.name_under(key), row))
    }
}
