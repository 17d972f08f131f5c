//! Plain captures and postings beside a purchase's events.
//!
//! A capture has an ID of its own and no step, so nothing says which row is its own. A row and a capture of one amount are taken to
//! be one payment, which is right for the money even if they are two: each of two payments has a row. Where the amounts differ,
//! whichever comes second is turned away, since it may be the first with a tip or may be another shipment.

use types::planted::Bug;
use types::{Capture, Event, EventClass, Outcome, Plain};

use crate::Record;

/// The amounts that are left when rows and captures of equal amounts are paired off.
pub(crate) struct Unmatched {
    pub captures: Vec<u64>,
    rows: Vec<u64>,
}

impl Record {
    /// Declines a new capture or posting that the network may have presented already. If it has not, a row will post it.
    pub fn check_capture(&self, capture: Capture) -> Result<(), Outcome> {
        if self.is_refund() != Some(capture.is_refund) {
            return Ok(());
        }
        let rows = self.unmatched(capture.is_refund).rows;
        let is_presented = self.facts().has_sent_events() && self.unconfirmed().next().is_some();
        let is_final_row = |event: &Event| event.class == EventClass::Row && event.is_final;
        if rows.contains(&capture.amount) {
            Err(Outcome::ALREADY_POSTED)
        } else if !rows.is_empty() || is_presented || self.events().any(is_final_row) {
            Err(Outcome::POSTED_OTHERWISE)
        } else {
            Ok(())
        }
    }

    /// Declines the reversal of a capture that a row has been matched to. A row is corrected by a refund.
    pub fn check_reversal_of(&self, capture: Capture) -> Result<(), Outcome> {
        let has_row = self.rows(capture.is_refund).any(|amount| amount == capture.amount);
        let is_matched = has_row && !self.unmatched(capture.is_refund).captures.contains(&capture.amount);
        if is_matched { Err(Outcome::ALREADY_POSTED) } else { Ok(()) }
    }

    /// Whether a capture may be, or may yet be, the payment of a row that is posted elsewhere. Only a final row stops further captures.
    pub fn may_capture_another_row(&self) -> bool {
        let facts = self.facts();
        let is_plain =
            matches!(facts.plain, Some(Plain::Hold | Plain::PendingRefund)) || !facts.captures().is_empty();
        let has_ended = self.events().any(|it| it.class == EventClass::Row && it.is_final);
        is_plain && !(has_ended && self.unmatched(self.is_refund().unwrap_or(false)).captures.is_empty())
    }

    /// Whether the event would post money afresh beside a capture that may be the same payment.
    pub(crate) fn may_be_captured(&self, event: &Event) -> bool {
        let posts = event.step.is_presentment() && event.class != EventClass::Reversal && event.amount > 0;
        let is_afresh = event.step == types::Step::UNNUMBERED || self.standing(event.step) == 0;
        let captures = self.unmatched(event.is_refund).captures;
        let is_matched = event.class == EventClass::Row && captures.contains(&event.amount.cast_unsigned());
        posts && is_afresh && !captures.is_empty() && !is_matched
    }

    pub(crate) fn unmatched(&self, is_refund: bool) -> Unmatched {
        let captures = self.facts().captures().iter().filter(|capture| capture.is_refund == is_refund);
        let mut unmatched = Unmatched { captures: captures.map(|it| it.amount).collect(), rows: Vec::new() };
        if Bug::OverlookCaptures.is_planted() {
            unmatched.captures.clear();
        }
        for row in self.rows(is_refund) {
            match unmatched.captures.iter().position(|&capture| capture == row) {
                Some(place) => _ = unmatched.captures.swap_remove(place),
                None => unmatched.rows.push(row),
            }
        }
        unmatched
    }

    fn rows(&self, is_refund: bool) -> impl Iterator<Item = u64> {
        let is_row = move |event: &&Event| (event.class, event.is_refund) == (EventClass::Row, is_refund);
        self.events().filter(is_row).filter(|row| row.amount > 0).map(|row| row.amount.cast_unsigned())
    }
}
