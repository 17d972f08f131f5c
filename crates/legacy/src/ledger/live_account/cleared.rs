//! Remembering the authorizations that a clearing file has posted, since their completions may still be on their way.
//!
//! A *cleared* hold is stored as an open one is, but holds nothing, and is in no statement and not in the feed. It takes only
//! space that nothing else needs, and so the oldest is forgotten early where that runs out. The account then keeps only how
//! recent a row it has forgotten, and a completion that may belong to such a row needs [an archive's word](Checked).
//!
//! A repeat with a new time, or a completion that quotes nothing, may belong to a row that is much older than its own name. To
//! refuse them all without an archive would stop ordinary sales, so the shard keeps the names of the latest rows to be forgotten.

use std::ops::RangeInclusive;

use crate::types::{
    Alias, Checked, CheckedRow, ClearedRow, FollowUp, Kind, Outcome, Request, RequestId, SECONDS_IN_A_DAY,
    Slot, Statement,
};

use super::{Decided, LiveAccount};
use crate::ledger::Rules;
use crate::ledger::annex::{Author, Hold, Provenance, Reference};
use crate::ledger::idempotency::{Name, are_one_message, second_of, seems_to_keep_its_time};

/// As long as the hold of an ISO 8583 message lasts.
const REMEMBERED_MILLIS: u64 = 7 * SECONDS_IN_A_DAY as u64 * 1_000;

/// What a posting is of its purchase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Portion {
    Final,
    Partial,
    Refund,
    /// A part that must find its hold open.
    Capture,
}

impl Portion {
    /// Whether a posting of this `amount` may be among the rows of which `parts` is the sum.
    pub(super) fn may_be_among(self, amount: u64, parts: Hold) -> bool {
        if self == Self::Final { amount == parts.remaining } else { amount <= parts.remaining }
    }
}

impl Hold {
    /// The name that the rows of this cleared hold had, if it is kept under `key`.
    pub(crate) fn name_under(&self, key: RequestId) -> RequestId {
        if self.captured > 0 { key_of_parts(key, self.is_refund) } else { key }
    }
}

impl LiveAccount<'_> {
    /// Posts the row, and leaves a cleared hold in place of the one that it names.
    pub(super) fn clear(&mut self, row: ClearedRow) -> Decided {
        let ClearedRow { amount, is_refund, needs_hold, .. } = row;
        let id = if is_refund { self.resolve(row.hold) } else { self.resolve_completed(row.hold) };
        let open = self.annexes.hold(self.account, id).filter(|hold| hold.is_refund == is_refund);
        let has_ended = open.is_none() && self.find_cleared(id, is_refund).is_none();
        if needs_hold && (has_ended || open.is_some_and(|hold| hold.provenance.may_be_completed)) {
            return Err(Outcome::HOLD_ENDED);
        }
        self.check_not_completed(id, is_refund)?;
        let posted =
            if is_refund { self.post_refund(amount, Some(id)) } else { self.post(amount, Some(id), true) }?;
        // A refund may name its purchase instead, which may have other refunds.
        if is_refund && open.is_none() {
            self.remember_part(id, row, None);
        } else if self.annexes.any_hold(self.account, id).is_none() {
            let mut cleared = self.cleared_hold(row, open).with_file(self.file());
            if open.is_some_and(|hold| self.may_have_any_reference(id, &hold)) {
                cleared.provenance.reference = self.reference;
            }
            self.remember(id, cleared, open.is_some());
        }
        self.note_lost_names(open);
        Ok(posted)
    }

    /// Posts a row that leaves the rest of its hold for others.
    pub(super) fn clear_part(&mut self, amount: u64, id: RequestId) -> Decided {
        self.check_not_completed(id, false)?;
        let (open, posted) = (self.hold_with(id, 0).ok(), self.post(amount, Some(id), false)?);
        let mut alias = Alias::NONE;
        if self.rules >= Rules::Sixth {
            alias = self.checked_row().and_then(|row| row.debit).map_or(alias, Alias::of);
            self.mark_as_possibly_completed(id);
        }
        let row = ClearedRow { amount, hold: id, alias, is_refund: false, needs_hold: false };
        self.remember_part(id, row, open);
        self.note_lost_names(open);
        Ok(posted)
    }

    /// What the sender knows, if the request is a row.
    pub(super) fn checked_row(&self) -> Option<CheckedRow> {
        if let Some(Checked::Row(row)) = self.checked { Some(row) } else { None }
    }

    /// The file of the row that is being decided, under rules that note it.
    fn file(&self) -> Option<u64> {
        self.checked_row().map(|row| row.file).filter(|_| self.rules >= Rules::Sixth)
    }

    /// Refuses a row if the account has had a completion since its sender looked, unless its own hold shows that it has not.
    fn check_not_completed(&self, id: RequestId, is_refund: bool) -> Result<(), Outcome> {
        let Some(row) = self.checked_row() else { return Ok(()) };
        // A sender without history relies on the open hold. Earlier files and earlier rules have left no completion's slot.
        let is_unchecked = row.completions_before == Slot(0)
            && (self.annexes.hold(self.account, id).is_none()
                || (is_refund && self.may_have_had_refund_row(id, row.file)));
        let is_missed = is_unchecked || self.account.has_completion_since(row.completions_before, self.slot);
        if is_missed && !self.is_untouched(id, is_refund) { Err(Outcome::HOLD_ENDED) } else { Ok(()) }
    }

    /// A refund that names its purchase leaves that hold as it was. The rows of its own `file` are other refunds.
    fn may_have_had_refund_row(&self, purchase: RequestId, file: u64) -> bool {
        let earliest_millis = purchase.millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD);
        self.rules >= Rules::Sixth
            && (find_named(self.parts().filter(|(_, it)| it.file() != Some(file)), purchase, true).is_some()
                || self.account.has_forgotten_row_since(earliest_millis))
    }

    fn is_untouched(&self, id: RequestId, is_refund: bool) -> bool {
        self.annexes.hold(self.account, id).is_some_and(|it| it.is_refund == is_refund && it.captured == 0)
    }

    /// Notes that something other than a row has posted what a row may be about to.
    pub fn note_completion(&mut self) {
        if self.rules >= Rules::Sixth && self.checked_row().is_none() {
            self.account.note_completion(self.slot);
        }
    }

    /// Marks the earlier holds with this `reference`, which the card network's `debit` may have completed although it took
    /// nothing from them. A sale at a till is far more often a purchase of its own, so it counts only with a hold's very amount.
    pub fn note_possible_completion(&mut self, debit: &Request, reference: Reference) {
        let may_be_its = |(id, hold): &(RequestId, Hold)| {
            (hold.provenance.reference == reference || self.may_have_any_reference(*id, hold))
                && !hold.is_refund
                && id.millis() <= debit.id.millis()
                && (debit.kind == Kind::POST || debit.amount == hold.remaining)
        };
        if self.rules < Rules::Sixth || reference == Reference::NONE || self.checked_row().is_some() {
            return;
        }
        for (id, _) in self.annexes.holds(self.account).filter(may_be_its).collect::<Vec<_>>() {
            self.mark_as_possibly_completed(id);
        }
    }

    /// Whether a card network may have placed the `hold` while holds kept no reference.
    fn may_have_any_reference(&self, id: RequestId, hold: &Hold) -> bool {
        hold.provenance.reference == Reference::NONE && self.is_from_before_notes(id)
    }

    /// Whether a card network's message with this `name` may have come, or had its row, under rules that kept no note of either.
    fn is_from_before_notes(&self, name: RequestId) -> bool {
        name.has_whole_second()
            && name.millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD) < self.unnoted_until_millis
    }

    /// Marks a hold that comes after the retry window. A completion that has overtaken it could leave no note for it.
    pub fn note_late_hold(&mut self, id: RequestId) {
        if self.rules >= Rules::Sixth
            && id.has_whole_second()
            && self.account.has_completion_since(Slot(0), self.slot)
        {
            self.mark_as_possibly_completed(id);
        }
    }

    /// Has the row of this hold refused until it has been looked up.
    pub fn mark_as_possibly_completed(&mut self, id: RequestId) {
        if let Some(mut hold) = self.annexes.hold(self.account, id).filter(|hold| !hold.is_refund) {
            hold.provenance.may_be_completed = true;
            self.annexes.set_hold(self.account, id, hold);
        }
    }

    /// It keeps the other names that the `open` hold had, and as `granted` what that had left, if the row took more. A row that
    /// has found no hold may have named a lost increment, and keeps its own reference as one [in doubt](Reference::in_doubt).
    fn cleared_hold(&self, row: ClearedRow, open: Option<Hold>) -> Hold {
        let had = open.unwrap_or_default().provenance;
        let alias = if had.alias == Alias::NONE { row.alias } else { had.alias };
        // An advice goes by the times of its repeats too, as it did while the hold was open.
        let is_repeated = had.is_repeated || had.alias != Alias::NONE;
        // Its name may then be that of an earlier increment of a hold that is still open.
        let is_increased = open.is_none() && self.checked_row().is_some_and(|row| row.has_other_names);
        let is_exceeded = |open: &Hold| self.rules >= Rules::Sixth && open.remaining < row.amount;
        let granted = open.filter(is_exceeded).map_or(0, |open| open.remaining);
        Hold {
            remaining: row.amount,
            is_refund: row.is_refund,
            is_cleared: true,
            provenance: Provenance {
                asked: if self.rules >= Rules::Sixth { had.asked.min(1) } else { 0 },
                increment: open.filter(|it| it.is_cleared).map_or(Alias::NONE, |_| had.increment),
                alias,
                is_repeated,
                is_increased,
                granted,
                reference: if open.is_none() && self.rules >= Rules::Sixth {
                    self.reference.in_doubt()
                } else {
                    had.reference
                },
                ..Provenance::default()
            },
            // The reserve is for open holds.
            author: Author::UNKNOWN,
            ..self.new_hold(self.now_millis + REMEMBERED_MILLIS)
        }
    }

    /// It `has_space` if it takes the place of a hold that has just gone.
    fn remember(&mut self, key: RequestId, cleared: Hold, has_space: bool) {
        self.author = Author::UNKNOWN;
        if (has_space || self.check_space_for_hold().is_ok()) && self.find_place_for_hold() {
            self.annexes.set_hold(self.account, key, cleared);
        } else {
            self.keep_names(key, cleared, self.now_millis);
        }
    }

    /// Adds a row that is not its authorization's last to those before it. Their sum is both `remaining` and `captured`.
    fn remember_part(&mut self, id: RequestId, row: ClearedRow, open: Option<Hold>) {
        if self.rules < Rules::Sixth {
            return;
        }
        let key = key_of_parts(id, row.is_refund);
        let before = self.annexes.any_hold(self.account, key);
        if before.is_some_and(|it| !it.is_cleared) {
            return self.keep_names(id, self.cleared_hold(row, open), self.now_millis);
        }
        before.into_iter().for_each(|parts| self.remove(key, parts));
        let sum = row.amount.saturating_add(before.map_or(0, |parts| parts.remaining));
        let parts = Hold { remaining: sum, captured: sum, ..self.cleared_hold(row, open.or(before)) };
        let file = self.file().filter(|_| row.is_refund);
        let file = file.filter(|_| before.is_none_or(|parts| parts.file() == file));
        self.remember(key, parts.with_file(file), before.is_some());
    }

    /// A cleared hold does not have the names of its increments, so only an archive can match a completion that quotes one.
    fn note_lost_names(&mut self, open: Option<Hold>) {
        if open.is_some_and(has_increments) || self.checked_row().is_some_and(|row| row.has_other_names) {
            self.note_forgotten(self.now_millis);
        }
    }

    /// Notes a `cleared` hold as forgotten, with the names by which a later posting could have been matched to it.
    fn keep_names(&mut self, key: RequestId, cleared: Hold, posted_millis: u64) {
        self.note_forgotten(posted_millis);
        let Provenance { alias, reference, .. } = cleared.provenance;
        let is_matched =
            if cleared.is_refund { !cleared.has_found_its_hold() } else { cleared.captured == 0 };
        let reference = if is_matched { reference } else { Reference::NONE };
        // A row that has found no hold may have had another name of one that is still open.
        let own = Some(key.0 as Name).filter(|_| !cleared.has_found_its_hold() && alias != Alias::NONE);
        let names =
            [own, alias.low_bits(), reference.name(), reference.with_amount(cleared.remaining).name()];
        self.note_row_of_open_holds(cleared.name_under(key), cleared);
        for name in names.into_iter().flatten().filter(|_| self.rules >= Rules::Sixth) {
            self.annexes.forgotten_rows.insert(self.account.number(), name, second_of(posted_millis));
        }
    }

    /// Dates the rows that may be of one purchase with the advice or increment `id` from now. An archive can match them to a
    /// completion only by that message, so its word must not count until it has that too.
    pub fn renew_rows_linked_by(&mut self, id: RequestId, quoted: RequestId) {
        if self.rules < Rules::Sixth || !id.has_whole_second() {
            return;
        }
        let hold = self.resolve_completed(quoted);
        let names: Vec<_> = self.names_of(id, hold).into_iter().chain([Alias::of(quoted)]).collect();
        let is_linked = |&(key, row): &(RequestId, Hold)| {
            let own = [Alias::of(row.name_under(key)), row.provenance.alias, row.provenance.increment];
            own.into_iter().any(|it| names.iter().any(|name| name.is_like(it)))
        };
        for (key, row) in self.cleared_holds().filter(is_linked).collect::<Vec<_>>() {
            self.remove(key, row);
            let expires_millis = self.now_millis + REMEMBERED_MILLIS;
            self.annexes.set_hold(self.account, key, Hold { expires_millis, ..row });
        }
        let earliest_millis = hold.millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD);
        if !self.account.has_forgotten_row_since(earliest_millis) {
            return;
        }
        if !self.annexes.hold(self.account, hold).is_some_and(|it| self.has_had_no_row(hold, it.is_refund)) {
            self.note_forgotten(self.now_millis);
        }
        for name in names.into_iter().filter_map(Alias::low_bits) {
            // A name that may have been dropped counts too, unless the hold shows that no such row was forgotten.
            let may_be_dropped = || !self.shows_no_forgotten_row(quoted, id);
            if self.has_forgotten_row_named(name, earliest_millis).unwrap_or_else(may_be_dropped) {
                self.note_forgotten(self.now_millis);
                self.annexes.forgotten_rows.insert(self.account.number(), name, second_of(self.now_millis));
            }
        }
    }

    /// Whether a row with this `name`, from `millis` on, has been forgotten. `None` if that is not known.
    fn has_forgotten_row_named(&self, name: Name, millis: u64) -> Option<bool> {
        let found = self.annexes.forgotten_rows.has_since(self.account.number(), name, second_of(millis));
        found.filter(|_| self.rules >= Rules::Sixth)
    }

    pub(super) fn note_forgotten(&mut self, posted_millis: u64) {
        if self.rules >= Rules::Sixth {
            self.account.note_forgotten_row(posted_millis);
        }
    }

    /// Declines the posting `id` if a row has posted its purchase, or may have. Refuses it if only history can tell.
    pub(super) fn check_not_cleared(
        &self,
        id: RequestId,
        hold: Option<RequestId>,
        amount: u64,
        portion: Portion,
    ) -> Result<(), Outcome> {
        let (name, is_refund) = (hold.unwrap_or(id), portion == Portion::Refund);
        // A batch's rows come in any order, so a part may follow the final row of its own file.
        let is_own =
            |last: Hold| portion == Portion::Partial && last.file().is_some() && last.file() == self.file();
        if !self.find_cleared(name, is_refund).is_some_and(is_own) {
            self.check_not_posted(name, amount, is_refund)?;
        }
        // Without a hold, a row can name only an ISO 8583 message.
        if self.checked_row().is_some() || (hold.is_none() && !id.has_whole_second()) {
            return Ok(());
        }
        if portion != Portion::Refund && self.annexes.hold(self.account, name).is_none() {
            self.check_reference_not_posted(id, amount)?;
        }
        // Any gateway may capture, and few have an archive. They are spared unless this very hold may have had a row.
        let is_spared = portion == Portion::Capture
            && self.annexes.hold(self.account, name).is_some_and(|it| !it.provenance.may_be_completed);
        let has_own_name = self.rules >= Rules::Sixth && hold.is_some() && id.has_whole_second();
        if has_own_name {
            self.check_own_name(id, name, amount, portion)?;
        }
        let is_unknown_hold = !is_refund && hold.is_some() && self.annexes.hold(self.account, name).is_none();
        if self.find_parts(name, is_refund).is_some_and(|parts| portion.may_be_among(amount, parts))
            || self.has_row_by_other_name(id, name, amount, portion)
            || (is_unknown_hold && self.may_be_lost_increment(name, amount))
            || (hold.is_none() && self.may_repeat_a_row(id, amount..=amount, is_refund))
        {
            return Err(Outcome::POSTED_OTHERWISE);
        }
        if hold.is_none() && !is_refund && self.has_young_archive() {
            self.check_reference_not_forgotten(amount)?;
        }
        // No row comes long before the time in a name of its purchase.
        let mut known_millis = name.millis().saturating_sub(RequestId::MOST_MILLIS_AHEAD);
        if hold.is_none() && self.may_have_an_earlier_row(amount, is_refund) {
            known_millis = name.millis().saturating_sub(FollowUp::REACH_MILLIS);
        }
        if let Some(Checked::Completion { before_millis }) = self.checked {
            known_millis = known_millis.max(before_millis);
        }
        let is_unknown = self.account.has_forgotten_row_since(known_millis)
            && (!(is_spared || self.has_had_no_row(name, is_refund))
                || (has_own_name && self.may_have_forgotten_own_name(id, name, amount, known_millis)));
        let may_be_unnoted = id.has_whole_second()
            && self.is_from_before_notes(name)
            && !(is_spared || self.is_untouched(name, is_refund))
            && !matches!(self.checked, Some(Checked::Completion { before_millis }) if before_millis >= self.unnoted_until_millis);
        match hold {
            _ if is_unknown || may_be_unnoted => Err(Outcome::HISTORY_NEEDED),
            None if portion != Portion::Partial => self.check_time_is_kept(id),
            _ => Ok(()),
        }
    }

    /// Declines the completion `id`, which has `quoted` an 0100, if its row may have named the completion or a lost increment instead.
    fn check_own_name(
        &self,
        id: RequestId,
        quoted: RequestId,
        amount: u64,
        portion: Portion,
    ) -> Result<(), Outcome> {
        let is_refund = portion == Portion::Refund;
        self.check_not_posted(id, amount, is_refund)?;
        // Unless it has found its hold, it may quote the increment, and the row the first 0100.
        let earliest_millis = self.annexes.hold(self.account, quoted).map_or(0, |_| quoted.millis());
        let may_be_its_increment = |(name, row): (RequestId, Hold)| {
            (row.provenance.reference, row.remaining) == (self.reference.in_doubt(), amount)
                && (row.captured, row.is_refund, is_refund) == (0, false, false)
                && (earliest_millis..=id.millis()).contains(&name.millis())
        };
        let is_declined =
            self.find_parts(id, is_refund).is_some_and(|parts| portion.may_be_among(amount, parts))
                || self.may_repeat_a_row(id, amount..=amount, is_refund)
                || (!is_refund
                    && self.annexes.hold(self.account, quoted).is_some_and(|it| it.provenance.has_row))
                || (is_refund && self.has_refund_by_reference(id, quoted, amount))
                || (self.reference != Reference::NONE && self.cleared_holds().any(may_be_its_increment))
                || (portion != Portion::Capture
                    && !is_refund
                    && self.has_row_of_missing_increment(id, quoted, amount));
        if is_declined { Err(Outcome::POSTED_OTHERWISE) } else { Ok(()) }
    }

    /// Whether such a row, from `millis` on, may have been forgotten. Where names have been dropped, only one that can have had
    /// the completion's own time counts, unless that is a repeat, whose original may have had any time since its hold's.
    fn may_have_forgotten_own_name(
        &self,
        id: RequestId,
        quoted: RequestId,
        amount: u64,
        millis: u64,
    ) -> bool {
        let sent_millis = if self.is_repeat { quoted.millis() } else { id.millis() };
        let own_millis = millis.max(sent_millis.saturating_sub(RequestId::MOST_MILLIS_AHEAD));
        let by_number = self.reference.in_doubt().with_amount(amount).name();
        let names = self.names_of(id, quoted).map(Alias::low_bits).into_iter().chain([by_number]);
        names.flatten().any(|name| self.has_forgotten_row_named(name, millis) == Some(true))
            || (self.has_forgotten_row_named(id.0 as Name, own_millis).is_none()
                && self.account.has_forgotten_row_since(own_millis)
                && !self.shows_no_forgotten_row(quoted, id))
    }

    /// Whether the sender has asked an archive, and does not say that it reaches back half a year.
    fn has_young_archive(&self) -> bool {
        let has_asked = matches!(self.checked, Some(Checked::Completion { .. }));
        self.rules >= Rules::Sixth && has_asked && !self.has_archive
    }

    /// Declines a completion that quotes nothing, if it would have been declined while a row with its reference was remembered.
    fn check_reference_not_forgotten(&self, amount: u64) -> Result<(), Outcome> {
        let reference =
            if self.is_preauthorized { self.reference } else { self.reference.with_amount(amount) };
        let is_declined = self.has_forgotten_row_of(reference) && !self.may_complete_an_open_hold(amount);
        if is_declined { Err(Outcome::POSTED_OTHERWISE) } else { Ok(()) }
    }

    fn has_forgotten_row_of(&self, reference: Reference) -> bool {
        let earliest_millis = self.now_millis.saturating_sub(FollowUp::REACH_MILLIS);
        reference.name().and_then(|name| self.has_forgotten_row_named(name, earliest_millis)) == Some(true)
    }

    /// Refuses a repeat that may have a forgotten row, if no archive is sure to have that. Where the names of such rows have been
    /// dropped, it is refused only while it seems to have a new time, and there is no archive at all.
    fn check_time_is_kept(&self, id: RequestId) -> Result<(), Outcome> {
        let earliest_millis = id.millis().saturating_sub(FollowUp::REACH_MILLIS);
        let may_have_new_time = self.has_new_time || !seems_to_keep_its_time(id, self.now_millis);
        let is_doubtful = may_have_new_time && !self.has_young_archive();
        let may_have_a_row = self.rules >= Rules::Sixth
            && self.is_repeat
            && !self.has_archive
            && self.account.has_forgotten_row_since(earliest_millis)
            && self.has_forgotten_row_named(id.0 as Name, earliest_millis).unwrap_or(is_doubtful);
        if may_have_a_row { Err(Outcome::ARCHIVE_BEHIND) } else { Ok(()) }
    }

    /// Whether the open hold with this ID shows that.
    fn has_had_no_row(&self, id: RequestId, is_refund: bool) -> bool {
        let may_be_missed = self.annexes.hold(self.account, id).is_some_and(has_increments)
            && self.cleared_holds().any(|(_, cleared)| cleared.provenance.is_increased);
        self.is_untouched(id, is_refund) && !may_be_missed
    }

    /// Declines a posting whose authorization has this `name`, if a final row has posted that.
    fn check_not_posted(&self, name: RequestId, amount: u64, is_refund: bool) -> Result<(), Outcome> {
        match self.find_cleared(name, is_refund) {
            None => Ok(()),
            Some(cleared) if cleared.remaining == amount => Err(Outcome::ALREADY_POSTED),
            Some(_) => Err(Outcome::POSTED_OTHERWISE),
        }
    }

    /// Declines the posting `id` if a final row has posted a hold with its reference. A merchant may have used that again, so
    /// the posting is never said to be done.
    fn check_reference_not_posted(&self, id: RequestId, amount: u64) -> Result<(), Outcome> {
        let has_it = |hold: &Hold| self.may_complete(hold, amount);
        let is_posted = |(key, hold): (RequestId, Hold)| {
            has_it(&hold) && hold.captured == 0 && key.millis() <= id.millis()
        };
        let is_declined = self.cleared_holds().any(is_posted) && !self.may_complete_an_open_hold(amount);
        if is_declined { Err(Outcome::POSTED_OTHERWISE) } else { Ok(()) }
    }

    /// Whether a posting of this `amount` may be for the `hold`, by its reference.
    fn may_complete(&self, hold: &Hold, amount: u64) -> bool {
        self.reference != Reference::NONE
            && (hold.provenance.reference, hold.is_refund) == (self.reference, false)
            && (self.rules < Rules::Sixth || self.is_preauthorized || hold.remaining == amount)
    }

    fn may_complete_an_open_hold(&self, amount: u64) -> bool {
        self.annexes.holds(self.account).any(|(_, hold)| self.may_complete(&hold, amount))
    }

    /// Whether a posting that quotes nothing must be looked for among rows that are older than it: as a repeat, or by its
    /// reference. Without an archive that refuses it, which an ordinary sale is spared.
    fn may_have_an_earlier_row(&self, amount: u64, is_refund: bool) -> bool {
        let may_complete =
            !is_refund && self.reference != Reference::NONE && !self.may_complete_an_open_hold(amount);
        let has_archive = self.has_archive || self.has_young_archive();
        let is_doubtful =
            || self.is_preauthorized || self.has_forgotten_row_of(self.reference.with_amount(amount));
        (self.is_repeat && has_archive) || (may_complete && (has_archive || is_doubtful()))
    }

    /// Credits `amount`, unless it is an ISO 8583 refund that quotes nothing, and its row has come first.
    pub fn credit_once(&mut self, id: RequestId, amount: u64) -> Decided {
        if self.rules < Rules::Sixth || !id.has_whole_second() {
            return self.credit(amount);
        }
        self.check_not_cleared(id, None, amount, Portion::Refund)?;
        self.credit(amount).inspect(|_| self.note_completion())
    }

    /// Declines the debit `id`, which may take from `least` to all of its `amount`, if it is an 0200 that its row has overtaken.
    pub fn check_debit_not_cleared(&self, id: RequestId, least: u64, amount: u64) -> Result<(), Outcome> {
        if self.rules < Rules::Sixth || !id.has_whole_second() {
            return Ok(());
        } else if self.is_delayed(id) || self.may_have_an_earlier_row(amount, false) {
            self.check_not_cleared(id, None, amount, Portion::Final)?;
        } else {
            // No first copy of a payment at a till is to wait for an archive.
            self.check_not_posted(id, amount, false)?;
            self.check_reference_not_posted(id, amount)?;
        }
        let least = if self.rules >= Rules::Sixth { least } else { amount };
        if self.may_repeat_a_row(id, least..=amount, false)
            || (self.is_repeat && self.has_row_by_other_name(id, id, amount, Portion::Final))
        {
            Err(Outcome::POSTED_OTHERWISE)
        } else {
            self.check_time_is_kept(id)
        }
    }

    /// Whether rows have credited `amount` or more under the name of the pending refund `id`, before that has come.
    pub(super) fn is_refund_cleared(&self, id: RequestId, amount: u64) -> bool {
        self.rules >= Rules::Sixth && self.find_parts(id, true).is_some_and(|parts| amount <= parts.remaining)
    }

    /// Whether nobody waits at a till for the request with this ID any longer.
    pub fn is_delayed(&self, id: RequestId) -> bool {
        id.millis() + FollowUp::REPEAT_SECONDS * 1_000 < self.now_millis
    }

    /// Whether a final row of this `amount` has exceeded a hold that was open at the time in the `name`.
    fn may_be_lost_increment(&self, name: RequestId, amount: u64) -> bool {
        name.has_whole_second()
            && self.cleared_holds().any(|(id, it)| {
                let latest_millis = it.expires_millis - REMEMBERED_MILLIS + RequestId::MOST_MILLIS_AHEAD;
                (it.remaining, it.captured, it.is_refund) == (amount, 0, false)
                    && it.provenance.granted > 0
                    && (id.millis()..=latest_millis).contains(&name.millis())
            })
    }

    /// Whether the posting `id` is a repeat with a new time, and a row of one of these `amounts` has named its lost original.
    fn may_repeat_a_row(&self, id: RequestId, amounts: RangeInclusive<u64>, is_refund: bool) -> bool {
        self.is_repeat
            && self.rules >= Rules::Sixth
            && self.cleared_holds().any(|(key, it)| {
                let is_parts = it.captured > 0;
                let sent_millis = if is_parts { key_of_parts(key, it.is_refund) } else { key }.millis();
                amounts.contains(&it.remaining)
                    && it.is_refund == is_refund
                    && sent_millis < id.millis()
                    && it.provenance.alias == Alias::of(RequestId::new(sent_millis, id.0))
            })
    }

    fn find_cleared(&self, name: RequestId, is_refund: bool) -> Option<Hold> {
        let finals = self.cleared_holds().filter(|(_, hold)| hold.captured == 0);
        // An open hold with this very name is another purchase than one whose name is merely like it.
        find_named(finals, name, is_refund).filter(|_| self.annexes.hold(self.account, name).is_none())
    }

    fn find_parts(&self, name: RequestId, is_refund: bool) -> Option<Hold> {
        find_named(self.parts(), name, is_refund)
    }

    /// The sums of rows, under the names that those had.
    fn parts(&self) -> impl Iterator<Item = (RequestId, Hold)> {
        let parts = self.cleared_holds().filter(|(_, hold)| hold.captured > 0);
        parts.map(|(key, hold)| (key_of_parts(key, hold.is_refund), hold))
    }

    pub(super) fn cleared_holds(&self) -> impl Iterator<Item = (RequestId, Hold)> {
        self.annexes.all_holds(self.account).filter(|(_, hold)| hold.is_cleared)
    }

    /// Whether the account can have one more hold, if need be in place of a cleared one.
    pub(super) fn find_place_for_hold(&mut self) -> bool {
        if self.account.open_holds == Statement::MOST_HOLDS {
            self.forget_oldest_cleared();
        }
        self.account.open_holds < Statement::MOST_HOLDS
    }

    pub fn forget_oldest_cleared(&mut self) {
        let oldest = self.cleared_holds().min_by_key(|(_, hold)| hold.expires_millis);
        oldest.into_iter().for_each(|(id, hold)| self.forget(id, hold));
    }

    pub(super) fn forget(&mut self, id: RequestId, cleared: Hold) {
        self.keep_names(id, cleared, cleared.expires_millis.saturating_sub(REMEMBERED_MILLIS));
        self.remove(id, cleared);
    }

    fn remove(&mut self, id: RequestId, cleared: Hold) {
        self.annexes.set_hold(self.account, id, Hold { remaining: 0, ..cleared });
    }
}

fn has_increments(hold: Hold) -> bool {
    hold.provenance.is_increased || hold.provenance.increment != Alias::NONE
}

/// The parts are kept beside their hold, which may still be open, under a time that no request has. This is its own inverse.
fn key_of_parts(id: RequestId, is_refund: bool) -> RequestId {
    RequestId(id.0 ^ (1 << (127 - u32::from(is_refund))))
}

fn find_named(
    mut cleared: impl Iterator<Item = (RequestId, Hold)>,
    name: RequestId,
    is_refund: bool,
) -> Option<Hold> {
    let goes_by_it = |(id, hold): &(RequestId, Hold)| {
        let Provenance { alias, is_repeated, .. } = hold.provenance;
        let is_a_repeat = is_repeated && (are_one_message(*id, name) || alias.names(name));
        hold.is_refund == is_refund && (alias == Alias::of(name) || *id == name || is_a_repeat)
    };
    cleared.find(goes_by_it).map(|(_, hold)| hold)
}
