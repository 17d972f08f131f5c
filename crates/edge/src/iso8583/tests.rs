//! What messages become, without a ledger.

use types::{Event, EventClass, Exception, Outcome, RequestId, Step};

use super::field::Shape;
use super::*;

const PURCHASE: &str = "01aa263d00001ae979c535484921c64c";
const AMOUNT: &str = "000000001250";
const REFUND: (u8, &str) = (3, "200000");
/// 12.50 euros for 2,000 yen.
const FOREIGN: [(u8, &str); 4] = [(4, "000000002000"), (49, "392"), (6, AMOUNT), (51, "978")];
/// As a field's value, it leaves the field out.
const ABSENT: &str = "absent";

fn encoded(message_type: u16, step: &str, more: &[(u8, &str)]) -> Vec<u8> {
    let (mut message, mut bytes, id) =
        (Message::new(MessageType(message_type)), Vec::new(), [PURCHASE, step].concat());
    let usual = [(2, "42"), (3, "000000"), (4, AMOUNT), (11, "000007"), (49, "978"), (62, &id)];
    let fields = std::collections::BTreeMap::from_iter(usual.into_iter().chain(more.iter().copied()));
    fields
        .into_iter()
        .filter(|it| it.1 != ABSENT)
        .for_each(|(field, value)| message.set(Field(field), value));
    message.encode(&mut bytes);
    bytes.split_off(2)
}

/// What a purchase with `more` fields becomes, or else the code and the reason of its refusal.
fn task(message_type: u16, step: &str, more: &[(u8, &str)]) -> Result<Task, String> {
    let response = match receive(&encoded(message_type, step, more)) {
        Handling::Ask(Task { deed: Deed::Report(it), .. }, draft) => {
            draft.complete(&client::Reply::Refused(it.reason).into())
        }
        Handling::Ask(task, _) => return Ok(task),
        Handling::Object(response) => response,
        other => panic!("{other:?}"),
    };
    let [code, reason] = [39, 44].map(|field| str::from_utf8(response.get(Field(field)).unwrap()).unwrap());
    assert!(reason.len() <= 25, "the standard gives field 44 no more");
    Err(format!("{code} {reason}"))
}

fn event(message_type: u16, step: &str, more: &[(u8, &str)]) -> Event {
    match task(message_type, step, more).unwrap().deed {
        Deed::Apply(event) => event,
        other => panic!("{other:?}"),
    }
}

fn reported(bytes: &[u8]) -> (Task, Exception) {
    let Handling::Ask(task, _) = receive(bytes) else { panic!("nobody would see it") };
    let Deed::Report(exception) = task.deed.clone() else { panic!("{task:?}") };
    (task, exception)
}

#[track_caller]
fn assert_refused(message_type: u16, step: &str, more: &[(u8, &str)], reason: &str) {
    assert_eq!(task(message_type, step, more).unwrap_err(), reason);
}

#[test]
fn each_type_is_one_event_of_the_step_in_field_62() {
    use EventClass::{Advice, Request, Reversal};
    let (partial, declined, leaving) = ((60, "PARTIAL"), (39, "05"), format!("{:012}{:030}", 1_000, 0));
    for (message_type, step, more, expected) in [
        (100, "A02", &[][..], (Request, 1_250, false, false)),
        (101, "A01", &[partial], (Request, 1_250, false, true)),
        (120, "A01", &[(39, "10")], (Advice, 1_250, false, false)),
        (120, "A01", &[declined, (4, "000000000000")], (Advice, 0, false, false)),
        (200, "P01", &[], (Request, 1_250, false, false)),
        (220, "P02", &[], (Advice, 1_250, true, false)),
        (221, "P01", &[partial], (Advice, 1_250, false, false)),
        (220, "P01", &[declined], (Advice, 0, false, false)),
        (400, "A01", &[(4, ABSENT)], (Reversal, 0, false, false)),
        (420, "P01", &[(95, &leaving)], (Reversal, 1_000, false, false)),
        (420, "A03", &[(95, &leaving), (28, "D00000200")], (Advice, -250, false, false)),
    ] {
        let it = event(message_type, step, more);
        assert_eq!((it.class, it.amount, it.is_final, it.up_to), expected, "{message_type} {step} {more:?}");
        assert_eq!((it.step, it.check()), (step.parse().unwrap(), Ok(())));
    }
    assert_refused(100, "P01", &[], "12 field 62: not an A step");
    assert_refused(220, "A01", &[], "12 field 62: not a P step");
    assert_refused(420, "A01", &[(95, &leaving)], "12 field 62: not a new step");
}

#[test]
fn only_inquiries_and_verifications_may_lack_the_id_or_the_currency() {
    for (message_type, step) in
        [(100, "A01"), (120, "A01"), (200, "P01"), (220, "P01"), (400, "P01"), (420, "A01")]
    {
        assert_refused(message_type, step, &[(62, ABSENT)], "30 field 62: missing");
        assert_refused(message_type, step, &[(49, ABSENT)], "30 field 49: missing");
    }
    for bad in ["", PURCHASE, &format!("{PURCHASE}P00"), &format!("{PURCHASE}P011"), &format!("{:032}P01", 0)]
    {
        assert_refused(200, "P01", &[(62, bad)], "30 field 62: bad ID or step");
    }
    let bare = |more| task(100, "", &[(62, ABSENT), (49, ABSENT), more]).unwrap().deed;
    assert_eq!([bare((3, "310000")), bare((4, "000000000000"))], [Deed::Inquire, Deed::Verify(None)]);
}

#[test]
fn an_advice_for_nothing_that_names_a_step_is_never_taken_for_a_verifications() {
    for (odd, reason) in [
        ((49, ABSENT), "30 field 49: missing"),
        ((39, "87"), "12 field 39: unsupported"),
        ((39, "XX"), "12 field 39: unsupported"),
        ((62, PURCHASE), "30 field 62: bad ID or step"),
    ] {
        assert_refused(120, "A01", &[(4, "000000000000"), odd], reason);
    }
}

#[test]
fn a_verifications_advice_may_leave_its_id_unfilled() {
    for unfilled in [format!("{:032}A01", 0), "0".repeat(35), " ".repeat(35)] {
        let advice = encoded(120, "A01", &[(4, "000000000000"), (62, &unfilled)]);
        assert!(matches!(receive(&advice), Handling::Respond(_)), "{unfilled}");
    }
}

#[test]
fn a_full_reversal_may_leave_its_currency_unfilled() {
    for unfilled in ["000", "   "] {
        assert_eq!(event(420, "P01", &[(49, unfilled)]), event(420, "P01", &[]));
    }
}

#[test]
fn a_holds_partial_reversal_that_rounds_to_nothing_asks_for_nothing() {
    let leaving = format!("{:012}{:030}", 849_950, 0);
    let rupiah = [(4, "000000850000"), (49, "360"), (6, "000000005000"), (51, "978"), (95, &leaving)];
    assert!(matches!(receive(&encoded(420, "A02", &rupiah)), Handling::Respond(_)));
}

#[test]
fn a_repeat_is_known_by_its_trace_number_acquirer_terminal_and_merchant_alone() {
    let digest = |message_type, more: &[(u8, &str)]| {
        event(message_type, "P01", &[&[(32, "4711")], more].concat()).digest
    };
    assert_eq!(digest(200, &[]), digest(201, &[(7, "0101000000"), (32, "004711"), (37, "000000000001")]));
    for other in [(11, "000008"), (32, "4712"), (41, "TILL 2  "), (42, "ANOTHER SHOP   ")] {
        assert_ne!(digest(200, &[]), digest(200, &[other]), "{other:?}");
    }
}

#[test]
fn an_advice_that_is_not_understood_is_shown_to_a_person_without_any_field_that_may_be_misread() {
    let (task, exception) = reported(&encoded(221, "P02", &[(62, ABSENT)]));
    assert_eq!((task.purchase, exception.reason), (RequestId(0), Outcome::NO_PURCHASE_ID));
    assert_eq!(exception.event, event(220, "P01", &[]));
    assert_eq!(exception.note, "0220 with trace number 000007: field 62: missing");

    let (_, exception) = reported(&encoded(220, "P02", &[(54, "0040978C000000000500")]));
    assert_eq!((exception.reason, exception.event.step.to_string()), (Outcome::UNREADABLE, "P02".into()));

    let (task, exception) = reported(&[&encoded(220, "P02", &[(37, "411111111111")])[..], b"0"].concat());
    assert_eq!(
        exception.event,
        Event { digest: exception.event.digest, ..Event::new(Step::P01, EventClass::Advice, 0) }
    );
    assert!(task.annotations.get().is_empty());
}

#[test]
fn advices_without_an_id_or_a_time_of_sending_are_told_apart_by_their_details() {
    for message_type in [220, 420] {
        let note =
            |message_type, detail| reported(&encoded(message_type, "P01", &[(62, ABSENT), detail])).1.note;
        let details = [(12, "071500"), (12, "072200"), (13, "0104"), (37, "000000000001"), (38, "123456")];
        let notes = std::collections::BTreeSet::from(details.map(|it| note(message_type, it)));
        assert!(notes.len() == details.len() && notes.contains(&note(message_type + 1, details[0])));
    }
}

#[test]
fn the_longest_name_of_a_message_leaves_room_in_its_note_for_any_objection() {
    for time in [ABSENT, "0000000000", "0104071500"] {
        let fields = [(62, ABSENT), (4, "999999999999"), (7, time), (37, "000000000001")];
        let note = reported(&encoded(420, "P01", &fields)).1.note;
        assert!(note.find(": ").unwrap() + 2 + 25 <= Exception::MAX_NOTE_BYTES, "{note}");
    }
}

#[test]
fn an_unreadable_advice_is_shown_with_its_amounts_own_currency_and_its_direction() {
    let shown = |more: &[(u8, &str)]| {
        let (task, it) = reported(&encoded(220, "P01", &[&[(54, "0040978C000000000500")], more].concat()));
        (it.event.amount, task.annotations.get().currency.unwrap().code(), it.event.is_refund)
    };
    assert_eq!(shown(&FOREIGN), (1_250, 978, false));
    assert_eq!(shown(&[&FOREIGN[..], &[(6, ABSENT)]].concat()), (2_000, 392, false));
    assert_eq!(shown(&[REFUND]), (1_250, 978, true));
}

#[test]
fn the_cardholder_pays_the_billing_amount_and_the_fees() {
    let price = |more: &[(u8, &str)]| {
        let Event { amount, fee, .. } = event(200, "P01", &[&FOREIGN, more].concat());
        (amount, fee)
    };
    assert_eq!(price(&[(5, "000000001400"), (29, "D00000099"), (50, "840")]), (1_250, 0));
    assert_eq!(price(&[(8, "00000025"), (28, "D00000220")]), (1_250 + 25 + 138, 25 + 138));
    assert_eq!(price(&[(28, "C00000220")]), (1_250 - 138, -138));
    assert_eq!(price(&[REFUND, (8, "00000050")]), (1_200, -50));
    assert_eq!(task(200, "P01", &FOREIGN).unwrap().annotations.get().currency.unwrap().code(), 978);
}

#[test]
fn an_amount_whose_currency_is_in_doubt_is_not_debited_at_face_value() {
    assert_refused(200, "P01", &[(6, "000000000008")], "30 field 51: missing");
    assert_refused(200, "P01", &[(51, "392")], "30 field 6: missing");
    assert_refused(200, "P01", &[(49, ABSENT), (51, "978")], "30 field 6: missing");
    assert_refused(200, "P01", &[(49, "EUR")], "30 field 49: not digits");
    assert_refused(200, "P01", &[(28, "C00001250")], "13 field 28: out of range");
}

#[test]
fn a_partial_reversal_leaves_its_share_of_the_billing_amount_unless_it_names_one() {
    let leaving = |field: &str| event(400, "P01", &[&FOREIGN[..], &[(95, field)]].concat()).amount;
    assert_eq!(leaving("000000000800000000000000C00000000C00000000"), 500);
    assert_eq!(leaving("000000000800000000000000000000000499000000"), 499);
    let with_a_fee = (95, "000000000800000000000000D00000100C00000000");
    assert_refused(400, "P01", &[with_a_fee], "12 field 95: fee is not 0");
    assert_refused(400, "P01", &[(95, &format!("{AMOUNT:0<42}"))], "13 field 95: out of range");
}

#[test]
fn codes_that_mean_something_else_are_not_taken_for_a_purchase() {
    for code in ["020000", "090000", "220000", "009000", "000060"] {
        assert_refused(200, "P01", &[(3, code)], "12 field 3: unsupported");
    }
    assert_refused(100, "A01", &[(25, "51")], "13 field 4: out of range");
    assert_refused(200, "P01", &[(25, "17")], "12 field 25: unsupported");
    assert_refused(100, "A01", &[(35, "43=2812")], "12 field 35: not field 2");
    assert_refused(800, "", &[(70, "201")], "12 field 70: unsupported");
    assert_eq!(event(200, "P01", &[(3, "012000"), (25, "02"), (35, "042=2812")]).amount, 1_250);
}

#[test]
fn every_field_that_does_not_bear_on_money_is_passed_over() {
    let is_passed_over = |&field: &u8| {
        let length = match Field(field).shape() {
            Shape::Fixed(length) => length,
            Shape::Counted { .. } | Shape::Bits => 16,
        };
        let deed = task(200, "P01", &[(field, &"7".repeat(length))]).map(|task| task.deed);
        deed == Ok(Deed::Apply(event(200, "P01", &[])))
    };
    let read = [2, 3, 4, 6, 8, 11, 25, 28, 32, 33, 35, 41, 42, 49, 51, 62];
    let declined = (2..=128).filter(|field| !read.contains(field) && !is_passed_over(field));
    assert_eq!(Vec::from_iter(declined), [34, 39, 54, 95, 102, 103]);
}
