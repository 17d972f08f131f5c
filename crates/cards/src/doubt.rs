//! Rows that earlier releases have taken without a step or without a reference, of which another row may be a copy or a correction.
//!
//! A row is posted beside such a one only if something shows the two to be different payments: each has a reference of its own, or
//! one file has both. Their amounts and types show nothing, as a correction changes those. Whatever is in doubt is left to a person.

use types::planted::Bug;
use types::{Event, EventClass, Fact, Part, Plain, RowName, Step};

use crate::Record;

/// Whether two different rows may be one payment, if either had no step.
pub fn may_be_one_payment(one: &Event, other: &Event) -> bool {
    match (one.row_name(), other.row_name()) {
        (RowName::Reference(one), RowName::Reference(other)) => one == other,
        (RowName::File(one), RowName::File(other)) => one != other,
        _ => true,
    }
}

impl Record {
    /// Whether a row that is no repeat may be a payment that the record has.
    pub fn doubts(&self, sent: &Fact) -> bool {
        let may_be = |earlier: &Fact| {
            (sent.is_named_row() || earlier.is_named_row() || self.is_vague(&earlier.event))
                && may_be_one_payment(&sent.event, &earlier.event)
        };
        self.is_checked() && sent.event.class == EventClass::Row && self.row_facts().any(may_be)
    }

    /// Whether a stored row casts doubt although it has no name. Otherwise its file would be posted again once it has gained a column.
    pub fn is_vague(&self, stored: &Event) -> bool {
        self.demands_references() && stored.lacks_step_or_reference() && !Bug::TrustVagueRow.is_planted()
    }

    /// The rule for two rows that both have the digests of the earlier rules: whether this may be an earlier one of its amount, from a
    /// file that has been edited since.
    pub(crate) fn may_repeat_a_row(&self, sent: &Fact) -> bool {
        let event = &sent.event;
        let may_be = |Fact { event: earlier, .. }: &Fact| match (Part::of(event), Part::of(earlier)) {
            (Some(part), Some(earlier)) => part.group != earlier.group,
            (Some(part), None) => !(earlier.is_final && part.has_final),
            // A last shipment often has the amount of the one before. A row without a digest has its step from a person.
            (None, Some(_)) => !event.is_final && event.digest != 0,
            (None, None) => {
                matches!(self.facts().plain, Some(Plain::Hold | Plain::PendingRefund))
                    && (event.is_final && earlier.is_final)
                    && (event.digest != 0 && event.digest == earlier.digest)
                    && [event.step, earlier.step].contains(&Step::P01)
            }
        };
        let is_earlier = |it: &Fact| !self.is_checked() || !it.is_named_row();
        let is_alike = |it: &&Fact| is_earlier(it) && it.event.amount == event.amount;
        event.class == EventClass::Row && is_earlier(sent) && self.row_facts().filter(is_alike).any(may_be)
    }

    fn row_facts(&self) -> impl Iterator<Item = &Fact> {
        self.facts().events().iter().filter(|fact| fact.event.class == EventClass::Row)
    }
}
