//! Rows that release 0.4 has stored with a digest of their reference's padding too.
//!
//! The sender of a padded reference gives both digests. If the purchase knows the padded one, the row is decided as that release would
//! have sent it, and any exception shows it so. Such a row is a repeat, a conflict or resolved, so nothing new is stored under that digest.

use types::{Event, Outcome, Request, Requests};

use super::{Change, Command, State, Valid};
use crate::idempotency::{Framed, StoredResponse};

impl State {
    /// The encoded request to decide in place of `whole`, if there is one. `valid` is the same without its wrappings.
    pub(super) fn as_stored_with_padding(
        &mut self,
        whole: &Command,
        valid: &Valid,
    ) -> Result<Option<Vec<u8>>, Outcome> {
        let (Change::Event(row), request) = (valid.change, &valid.command.request) else { return Ok(None) };
        let Some(padded) = Event::padded_in(request) else { return Ok(None) };
        self.afford_record(valid, request.id)?;
        let record = self.purchase(valid, request.id).ok().map(|it| it.record(valid.rules));
        let has_answer = |row| {
            self.is_applied(valid, row, record.as_ref())
                || self.choice_for(&valid.command, (request.id, row), (0, 0), valid.currency).is_some()
        };
        let is_known = has_answer(padded)
            || self.is_dismissed_on_a_card(valid, padded)
            || record.as_ref().is_some_and(|it| self.is_reference_used(valid, it, &padded));
        if !is_known || has_answer(row) {
            return Ok(None);
        }
        let wrappings = &whole.request.payload[..whole.request.payload.len() - request.payload.len()];
        let tag = Event::tag_in(request).to_le_bytes();
        let (payload, mut encoded) = (&[wrappings, &padded.payload(), &tag].concat(), Vec::new());
        Request { payload, ..whole.request }.encode(&mut encoded);
        Ok(Some(encoded))
    }

    /// Decides the `encoded` request, which the feed then has where the command was.
    pub(super) fn change_in_place_of(
        &mut self,
        command: &Command,
        encoded: Vec<u8>,
        framed: Framed,
        now_millis: u64,
    ) -> Result<StoredResponse, Outcome> {
        let request = Requests::new(&encoded).next().expect("it was encoded here");
        let answered = self.change_once(&Command { request, ..*command }, framed, now_millis);
        let position = self.position(framed);
        if let Some(notes) = &mut self.notes {
            notes.remedies.push((position, encoded));
        }
        answered
    }
}
