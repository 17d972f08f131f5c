//! Whether an event may join a record: Rules 1, 5 and 10, and what is left to a person.

use types::planted::Bug;
use types::{Event, EventClass, Fact, Outcome, Plain, Step};

use crate::Record;

/// What a record says to an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It is a repeat of this event, and gets its answer.
    Repeat(Event),
    /// It joins the record. If it is a request, funds and controls decide how much is approved.
    New,
    /// It is a request, and joins the record with nothing approved.
    Declined(Outcome),
    /// It stays out, and becomes an exception.
    Refused(Outcome),
}

impl Record {
    /// `is_expired` says whether the hold's lifetime is over.
    pub fn admit(&self, event: &Event, is_expired: bool) -> Admission {
        self.admit_sent(&Fact::of(*event), is_expired)
    }

    /// The same for an event with its former digest. Unless a person has chosen to apply it, ask whether the record
    /// [doubts](Self::doubts) it too.
    pub fn admit_sent(&self, sent: &Fact, is_expired: bool) -> Admission {
        let event = &sent.event;
        if let Some(first) =
            self.facts().events().iter().find(|it| self.is_checked() && it.is_same_event(sent))
        {
            return Admission::Repeat(first.event);
        }
        if let Some(first) = self.events().find(|other| has_one_identity(event, other)) {
            let is_same = first == event || Bug::IgnoreContent.is_planted();
            return if is_same {
                Admission::Repeat(*first)
            } else {
                Admission::Refused(Outcome::ID_CONFLICT)
            };
        }
        let had_its_step =
            sent.former_digest == 0 || (self.tells_names_by_field() && sent.only_looks_named());
        let is_vague = event.lacks_step_or_reference() || !had_its_step;
        let refusals = [
            (self.demands_references() && is_vague && !Bug::TakeVagueRow.is_planted(), Outcome::INVALID),
            (self.is_anothers(event) || self.mixes_up_a_step(event), Outcome::ID_CONFLICT),
            (self.may_repeat_a_row(sent), Outcome::ID_CONFLICT),
            (
                event.class == EventClass::Reversal && self.has(event.step, EventClass::Row),
                Outcome::AFTER_ROW,
            ),
            (self.facts().is_full(), Outcome::RECORD_FULL),
            (self.may_be_captured(event), Outcome::MAY_BE_CAPTURED),
        ];
        let refusal = first_that_applies(refusals).map(Admission::Refused);
        refusal.or_else(|| self.decline(event, is_expired).map(Admission::Declined)).unwrap_or(Admission::New)
    }

    /// Whether the ID is in use for something that this event cannot belong to.
    fn is_anothers(&self, event: &Event) -> bool {
        let is_sent_message = |it: &Event| it.class != EventClass::Row && it.digest != Fact::PLAIN_DIGEST;
        let is_unnumbered = |it: &Event| it.step == Step::UNNUMBERED;
        // Nothing tells which message an unnumbered row would be about.
        let excludes = |row: &Event, other: &Event| {
            is_unnumbered(row) && (is_sent_message(other) || other.class == EventClass::Request)
        };
        let suits_plain = match self.facts().plain {
            None => true,
            Some(Plain::Hold | Plain::PendingRefund) => event.class == EventClass::Row,
            Some(Plain::Other) => false,
        };
        // Any gateway may send a plain reversal, which must not void what only an issuer may credit.
        let credits = event.is_refund && event.step.is_presentment() && event.class == EventClass::Advice;
        !suits_plain
            || (self.is_checked() && credits && self.events().any(Event::is_plain_reversal))
            || self.is_refund().is_some_and(|is_refund| is_refund != event.is_refund)
            || self.events().any(|other| excludes(event, other) || excludes(other, event))
    }

    /// What lowers a hold is a step of its own. In a request's step it would stand for that too, and take all of it off the hold.
    fn mixes_up_a_step(&self, event: &Event) -> bool {
        let clashes =
            |lowering: &Event, other: &Event| lowering.amount < 0 && other.class == EventClass::Request;
        self.of_step(event.step).iter().any(|it| clashes(event, &it.event) || clashes(&it.event, event))
    }

    fn decline(&self, event: &Event, is_expired: bool) -> Option<Outcome> {
        let adds_to_hold = !event.step.is_presentment();
        let heeds_step = !Bug::ApproveOvertakenRequest.is_planted();
        let declines = [
            (heeds_step && self.has(event.step, EventClass::Reversal), Outcome::ALREADY_REVERSED),
            (heeds_step && !self.of_step(event.step).is_empty(), Outcome::OVERTAKEN),
            (adds_to_hold && self.has_ended(), Outcome::ALREADY_REVERSED),
            (adds_to_hold && is_expired, Outcome::ALREADY_EXPIRED),
        ];
        first_that_applies(declines).filter(|_| event.class == EventClass::Request)
    }

    pub(crate) fn has(&self, step: Step, class: EventClass) -> bool {
        self.events().any(|event| (event.step, event.class) == (step, class))
    }
}

/// A step has one request, one advice and one row, but may have several reversals.
fn has_one_identity(one: &Event, other: &Event) -> bool {
    (one.step, one.class) == (other.step, other.class)
        && match one.class {
            EventClass::Reversal => (one.amount, one.digest) == (other.amount, other.digest),
            _ if one.step == Step::UNNUMBERED => {
                one.digest == other.digest || (one.is_final && other.is_final)
            }
            _ => true,
        }
}

fn first_that_applies<const N: usize>(outcomes: [(bool, Outcome); N]) -> Option<Outcome> {
    outcomes.into_iter().find_map(|(applies, outcome)| applies.then_some(outcome))
}
