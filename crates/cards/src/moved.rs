//! Rule 14: a row that a person posts elsewhere still counts in its own purchase.
//!
//! Its payment may come there again, as a message of its step or as a capture of its hold. Had the row been in the record, the two would
//! have been paid once. So whichever of them comes second is turned away.

use types::{Capture, Event, EventClass, Fact, Outcome};

use crate::Record;

impl Record {
    /// Whether a message of the row's step has posted money, which the row would only correct.
    pub fn has_message_for(&self, row: &Event) -> bool {
        self.is_refund() == Some(row.is_refund)
            && !self.has(row.step, EventClass::Row)
            && self.standing(row.step) != 0
    }

    /// Whether it has a capture that the row would be matched to.
    pub fn has_capture_for(&self, row: &Event) -> bool {
        self.unmatched(row.is_refund).captures.contains(&row.amount.cast_unsigned())
    }

    /// Whether a new event is a message that would post the payment of this `moved` row again.
    pub fn would_pay_again(&self, event: &Event, moved: &Event) -> bool {
        matches!(event.class, EventClass::Request | EventClass::Advice)
            && (event.step, event.is_refund) == (moved.step, moved.is_refund)
            && event.amount > 0
            && !self.has(event.step, EventClass::Row)
    }

    /// [Checks](Self::check_capture) a capture as if the record had the rows that were `moved` to other purchases.
    pub fn check_capture_beside(self, capture: Capture, moved: &[Event]) -> Result<(), Outcome> {
        let alike = moved.iter().filter(|row| row.is_refund == capture.is_refund);
        alike.fold(self, |record, &row| record.with(Fact::of(row))).check_capture(capture)
    }
}
