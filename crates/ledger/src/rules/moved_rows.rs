//! Rule 14 of purchases: the rows that a person has posted under another ID or step, as their own purchase sees them.
//!
//! The table of resolutions has them for good, so they count whatever the idempotency table and the archive have forgotten.

use cards::Record;
use types::planted::Bug;
use types::{Choice, Event, EventClass, Outcome, Request, RequestId, Resolving, RulesVersion};

use super::{Command, State, Valid};
use crate::idempotency::Note;

impl State {
    /// Each row that was sent under `purchase` and is posted elsewhere, with the ID that it is posted under.
    fn moved_rows(&self, valid: &Valid, purchase: RequestId) -> impl Iterator<Item = (Event, RequestId)> {
        let counts = self.rules >= RulesVersion::RELEASE_0_6 && !Bug::ForgetMovedRow.is_planted();
        let resolved = self.resolutions.of_purchase(valid.command.request.account, purchase);
        // One with a note has only quoted the fields from which an earlier release made this ID.
        let rows = resolved.filter(move |it| counts && it.note == 0 && it.event.class == EventClass::Row);
        rows.filter_map(|it| Some((it.event, it.choice.remedy(it.event)?.0)))
    }

    /// Those of this `hold` that its record lacks.
    pub(super) fn rows_moved_out_of(&self, valid: &Valid, hold: RequestId) -> Vec<Event> {
        self.moved_rows(valid, hold).filter(|&(_, id)| id != hold).map(|(row, _)| row).collect()
    }

    /// Whether a new event of the request's purchase is a message about the payment of such a row.
    pub(super) fn is_paid_by_a_moved_row(&self, valid: &Valid, record: &Record, event: &Event) -> bool {
        self.moved_rows(valid, valid.command.request.id).any(|(row, _)| record.would_pay_again(event, &row))
    }

    /// Files an empty note under the purchase whose row is to be posted under the ID `to`. The short way and the runs read no resolutions,
    /// but take no ID that has anything under it, or is forgotten.
    pub(super) fn note_move(&mut self, own: &Valid, row: &Event, to: RequestId) -> Result<(), Outcome> {
        let Command { request: Request { account, id, .. }, key, .. } = own.command;
        let moves = self.rules >= RulesVersion::RELEASE_0_6 && row.class == EventClass::Row && to != id;
        if !moves || !self.is_timely(account, id) {
            return Ok(());
        }
        let note = (RequestId::default(), Note::Decided(None, 0, 0));
        match self.idempotency_table.note(&self.hash_key, &key, note, own.framed, own.now_millis) {
            Err(Outcome::TOO_OLD) => Ok(()),
            noted => noted,
        }
    }

    /// Declines to move a row whose payment its own `record` has posted already.
    pub(super) fn check_move(&self, record: &Record, resolving: &Resolving) -> Result<(), Outcome> {
        let (choice, row) = (resolving.resolution.choice, &resolving.event);
        let stays = matches!(choice, Choice::Purchase(id, _) if id == resolving.purchase);
        if self.rules < RulesVersion::RELEASE_0_6
            || choice == resolving.own_choice()
            || Bug::MovePaidRow.is_planted()
        {
            Ok(())
        } else if record.has_message_for(row) {
            Err(Outcome::OVERTAKEN)
        } else if record.has_capture_for(row) && !stays {
            Err(Outcome::MAY_BE_CAPTURED)
        } else {
            Ok(())
        }
    }
}
