//! Rule 9: one reference is posted once within a purchase.
//!
//! A network gives each presentment a reference of its own. So two rows with one reference are versions of one payment, whatever their
//! steps and amounts, and nobody can overrule that. A mistake in a [doubt](crate::doubt) therefore cannot post a payment twice.

use types::{Event, EventClass, RowName};

use crate::Record;

/// Whether both are rows, and have the same reference.
pub fn have_one_reference(one: &Event, other: &Event) -> bool {
    let are_rows = one.class == EventClass::Row && other.class == EventClass::Row;
    // A row that an earlier release took without a step has kept only a part of its reference's digest.
    let is_comparable = one.digest == other.digest || one.has_a_name() || other.has_a_name();
    let is_alike = match one.row_name() {
        RowName::None => false,
        // These are two rows of one file, unless a reference's digest only looks like a file's name.
        RowName::File(_) => one.digest == other.digest,
        name => name == other.row_name(),
    };
    are_rows && is_comparable && is_alike
}

impl Record {
    /// Whether it has a row with the reference of this one.
    pub fn has_reference_of(&self, row: &Event) -> bool {
        self.events().any(|it| have_one_reference(it, row))
    }
}

#[cfg(test)]
mod tests {
    use types::Step;

    use super::*;

    fn row(reference: &str) -> Event {
        Event::new(Step::P01, EventClass::Row, 700).digesting(reference)
    }

    #[test]
    fn a_reference_is_the_same_under_any_step_and_amount_and_without_its_leading_zeros() {
        let corrected = Event { step: Step::presentment(2).unwrap(), amount: 720, ..row("0074") };
        assert!(have_one_reference(&row("74"), &corrected));
        assert!(!have_one_reference(&row("75"), &corrected));
        assert!(!have_one_reference(&row(""), &row("")) && !have_one_reference(&row("0"), &row("0")));
    }

    #[test]
    fn only_a_row_that_was_stored_without_a_step_is_compared_by_a_part_of_its_reference() {
        let digest = RowName::of_reference(row("74").digest).digest(5);
        let stored = Event { step: Step::UNNUMBERED, digest, ..row("") };
        assert!(have_one_reference(&stored, &row("74")) && have_one_reference(&row("74"), &stored));
        assert!(!have_one_reference(&stored, &row("75")));
        assert!(!have_one_reference(&Event { digest: row("74").digest ^ 1, ..row("") }, &row("74")));
    }
}
