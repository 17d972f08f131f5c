//! What messages become, without a ledger.

use types::{Instruction, UnixTime};

use super::field::Shape;
use super::*;

const NOW: UnixTime = UnixTime(1_830_297_599_000_000_000);
const AMOUNT: &str = "000000001250";
const QUOTE: (u8, &str) = (90, "010000000612312359000000000000000000000000");
const QUOTE_OF_DEBIT: (u8, &str) = (90, "020000000612312359000000000000000000000000");
const HOLD: (u8, &str) = (25, "06");
const REFUND: (u8, &str) = (3, "200000");
/// 12.50 euros for 2,000 yen.
const FOREIGN: [(u8, &str); 4] = [(4, "000000002000"), (49, "392"), (6, AMOUNT), (51, "978")];

/// What a purchase with `more` fields becomes, or else the reason for its decline.
fn task(message_type: u16, more: &[(u8, &str)]) -> Result<Task, String> {
    let (mut message, mut bytes, now) = (Message::new(MessageType(message_type)), Vec::new(), sent_at(NOW));
    let usual = [(2, "42"), (3, "000000"), (4, AMOUNT), (7, &now), (11, "000007"), (49, "978")];
    usual.iter().chain(more).for_each(|&(field, value)| message.set(Field(field), value));
    message.encode(&mut bytes);
    match receive(&bytes[2..], NOW) {
        Step::Ask(task, _) => Ok(task),
        Step::Object(response) => {
            let reason = response.get(Field::REASON).unwrap();
            assert!(reason.len() <= 25, "the standard gives field 44 no more");
            Err(String::from_utf8_lossy(reason).into())
        }
        other => panic!("{other:?}"),
    }
}

fn action(message_type: u16, more: &[(u8, &str)]) -> Action {
    task(message_type, more).unwrap().action
}

#[track_caller]
fn assert_declined(message_type: u16, more: &[(u8, &str)], reason: &str) {
    assert_eq!(task(message_type, more).unwrap_err(), reason);
}

#[test]
fn a_payment_that_refers_to_an_earlier_one_does_not_debit_again() {
    assert_declined(200, &[QUOTE_OF_DEBIT], "field 90: not an 0100");
    assert_declined(220, &[QUOTE_OF_DEBIT], "field 90: not an 0100");
    assert_declined(200, &[(38, "123456")], "field 38: needs field 90");
    assert_declined(200, &[HOLD], "field 25: needs field 90");
    assert!(matches!(action(200, &[QUOTE]), Action::Instruct(_, Instruction::Capture(_, 1_250))));
    assert!(matches!(action(100, &[QUOTE]), Action::Instruct(_, Instruction::IncreaseHold(_, 1_250))));
}

#[test]
fn an_advice_of_a_decline_posts_nothing() {
    assert!(matches!(action(220, &[QUOTE, (38, "123456"), (39, "00")]), Action::Post { hold: Some(_), .. }));
    assert!(matches!(action(120, &[QUOTE, (39, "05")]), Action::DeclineHold { .. }));
    assert!(matches!(action(220, &[QUOTE, (39, "05")]), Action::Reverse { part: None, .. }));
}

#[test]
fn the_cardholder_pays_the_billing_amount_and_the_fees() {
    let debit = |more: &[(u8, &str)]| match action(200, &[&FOREIGN, more].concat()) {
        Action::Debit { amount, .. } => amount,
        other => panic!("{other:?}"),
    };
    assert_eq!(debit(&[(5, "000000001400"), (29, "D00000099"), (50, "840")]), 1_250);
    assert_eq!(debit(&[(8, "00000025"), (28, "D00000220")]), 1_250 + 25 + 138);
    assert_eq!(debit(&[(28, "C00000220")]), 1_250 - 138);
    assert_eq!(task(200, &FOREIGN).unwrap().annotations.get().currency.unwrap().code(), 978);
    assert!(matches!(action(200, &[REFUND, (8, "00000050")]), Action::Credit { amount: 1_200, .. }));
}

#[test]
fn an_amount_whose_currency_is_in_doubt_is_not_debited_at_face_value() {
    assert_declined(200, &[(6, "000000000008")], "field 51: missing");
    assert_declined(200, &[(51, "392")], "field 6: missing");
    assert_declined(200, &[(49, "EUR")], "field 49: not digits");
    assert_declined(200, &[(28, "C00001250")], "field 28: out of range");
}

#[test]
fn a_partial_reversal_leaves_its_share_of_the_billing_amount_unless_it_names_one() {
    let leaving = |field: &str| match action(400, &[&FOREIGN[..], &[QUOTE_OF_DEBIT, (95, field)]].concat()) {
        Action::Reverse { part: Some(part), .. } => part.leaving,
        other => panic!("{other:?}"),
    };
    assert_eq!(leaving("000000000800000000000000C00000000C00000000"), 500);
    assert_eq!(leaving("000000000800000000000000000000000499000000"), 499);
    assert_declined(
        400,
        &[QUOTE, (95, "000000000800000000000000D00000100C00000000")],
        "field 95: fee is not 0",
    );
    assert_declined(400, &[QUOTE, (95, &format!("{AMOUNT:0<42}"))], "field 95: out of range");
}

#[test]
fn a_refund_that_has_been_credited_is_reversed_only_in_full() {
    assert!(matches!(action(420, &[REFUND, QUOTE_OF_DEBIT]), Action::ReverseRefund { .. }));
    assert_declined(
        420,
        &[REFUND, QUOTE_OF_DEBIT, (95, &format!("{:012}{:030}", 1, 0))],
        "field 95: only for debits",
    );
    assert_declined(200, &[REFUND, HOLD, QUOTE], "field 25: only for debits");
}

#[test]
fn codes_that_mean_something_else_are_not_taken_for_a_purchase() {
    for code in ["020000", "090000", "220000", "009000", "000060"] {
        assert_declined(200, &[(3, code)], "field 3: unsupported");
    }
    assert_declined(100, &[(25, "51")], "field 4: out of range");
    assert_declined(200, &[(25, "17")], "field 25: unsupported");
    assert_declined(100, &[(35, "43=2812")], "field 35: not field 2");
    assert_declined(800, &[(70, "201")], "field 70: unsupported");
    assert!(matches!(action(200, &[(3, "012000"), (25, "02"), (35, "042=2812")]), Action::Debit { .. }));
}

#[test]
fn only_the_documented_fields_are_ignored() {
    let is_ignored = |&field: &u8| {
        let length = match Field(field).shape() {
            Shape::Fixed(length) => length,
            Shape::Counted { .. } | Shape::Bits => 16,
        };
        task(200, &[(field, &"7".repeat(length))]).is_ok()
    };
    let read = [2, 3, 4, 6, 7, 8, 11, 18, 25, 28, 32, 33, 35, 37, 41, 42, 49, 51];
    let ignored = Vec::from_iter((2..=128).filter(|field| !read.contains(field)).filter(is_ignored));
    let documented = [5, 9, 10].into_iter().chain(12..=17).chain(19..=24);
    let documented = documented.chain([26, 27, 29, 30, 31, 36, 40, 43, 44, 45, 50, 52, 53, 55, 64, 100, 128]);
    assert_eq!(ignored, Vec::from_iter(documented));
}
