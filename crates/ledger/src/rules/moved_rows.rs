//! Rule 14 of purchases: the rows that a person has posted under another ID or step, as their own purchase sees them.
//!
//! The table of resolutions has them for good, so they count whatever the idempotency table and the archive have forgotten.

use cards::Record;
use types::planted::Bug;
use types::{Choice, Event, EventClass, Outcome, RequestId, Resolving, RulesVersion};

use super::{State, Valid};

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
