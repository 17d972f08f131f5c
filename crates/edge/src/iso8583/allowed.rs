//! What the edge fully understands. Anything else is declined before it reaches the ledger.
//!
//! ISO 8583 has many ways to change what an amount means: another currency, a fee, a reference to an earlier message,
//! a private field. Ignoring one would move the wrong money. So these are lists of what is allowed, and a code or a
//! field that nobody has thought about is declined.

use super::field::Field;
use super::meaning::Objection;
use super::message::{Message, number};

/// The value of field 60 that asks for partial approval.
pub(super) const PARTIAL_APPROVAL: &[u8] = b"PARTIAL";

/// What a message about an account is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Debit,
    Refund,
    Inquiry,
    Hold,
    /// Captures from a hold.
    Completion,
    /// Of a debit, a hold or a completion.
    Reversal {
        is_about_hold: bool,
    },
}

/// What the processing code asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Transaction {
    Debit,
    Refund,
    Inquiry,
}

impl Purpose {
    /// The one purpose that the message's type, codes and fields all agree on.
    pub(super) fn of(message: &Message) -> Result<Self, Objection> {
        let message_type = message.message_type.without_repeat().0;
        if ![100, 200, 220, 400, 420].contains(&message_type) {
            return Err(Objection::Unsupported("unsupported message type"));
        }
        let purpose = match (message_type, transaction(message)?, is_about_hold(message)?) {
            (400 | 420, Transaction::Debit, is_about_hold) => Self::Reversal { is_about_hold },
            (400 | 420, ..) => return Err(Objection::Field(Field::PROCESSING_CODE, "not reversible")),
            (100, Transaction::Debit, true) => Self::Hold,
            (_, Transaction::Debit, true) => Self::Completion,
            (_, _, true) => return Err(Objection::Field(Field::CONDITION, "only for debits")),
            (220, ..) => return Err(Objection::Unsupported("0220 only completes holds")),
            (_, Transaction::Debit, false) => Self::Debit,
            (_, Transaction::Refund, false) => Self::Refund,
            (_, Transaction::Inquiry, false) => Self::Inquiry,
        };
        for (field, value) in message.fields() {
            purpose.allows(message, field, value).map_err(|why| Objection::Field(field, why))?;
        }
        Ok(purpose)
    }

    /// The error says why not, in few enough words for field 44.
    fn allows(self, message: &Message, field: Field, value: &[u8]) -> Result<(), &'static str> {
        let only_if = |is_allowed: bool, otherwise| if is_allowed { Ok(()) } else { Err(otherwise) };
        let is_reversal = matches!(self, Self::Reversal { .. });
        let follows_another = is_reversal || self == Self::Completion;
        match field.0 {
            // These make up the request.
            2..=4 | 7 | 11 | 25 | 32 | 35 | 41 | 49 => Ok(()),
            // These describe the time, the card, the merchant and the route, or carry a PIN or a MAC.
            12..=24 | 26 | 27 | 33 | 36 | 37 | 40 | 42..=45 | 52 | 53 | 55 | 64 | 100 | 128 => Ok(()),
            // Amounts, currencies and rates for settlement and billing must say that nothing is converted.
            5 | 6 => only_if(message.get(Field::AMOUNT) == Some(value), "not field 4"),
            50 | 51 => only_if(message.get(Field::CURRENCY) == Some(value), "not field 49"),
            9 | 10 => only_if(is_rate_of_one(value), "rate is not 1"),
            // Fees.
            8 | 28..=31 => only_if(is_zero(value), "fee is not 0"),
            // An approval code or a quotation says that the money has been authorized once already.
            38 | 90 => only_if(follows_another, "not a follow-up"),
            // An advice may tell of a payment that was declined. In a reversal, this is only the reason.
            39 => only_if(is_reversal || self == Self::Completion && value == b"00", "unsupported"),
            // A reversal may repeat them from the response. Elsewhere they could be cash back or a surcharge.
            54 | 63 => only_if(is_reversal, "unsupported"),
            60 => only_if(value == PARTIAL_APPROVAL, "unsupported"),
            95 => only_if(is_reversal && replaces_only_the_amount(value), "unsupported"),
            _ => Err("unsupported"),
        }
    }
}

fn transaction(message: &Message) -> Result<Transaction, Objection> {
    let code =
        message.get(Field::PROCESSING_CODE).map_or(Ok(0), |_| message.number(Field::PROCESSING_CODE))?;
    // Default, savings, cheque and credit all mean the card's one account. Others may be purses or points.
    let has_plain_accounts = [code / 100 % 100, code % 100].iter().all(|kind| [0, 10, 20, 30].contains(kind));
    match code / 10_000 {
        0 | 1 if has_plain_accounts => Ok(Transaction::Debit),
        20 if has_plain_accounts => Ok(Transaction::Refund),
        30 | 31 if has_plain_accounts => Ok(Transaction::Inquiry),
        _ => Err(Objection::Field(Field::PROCESSING_CODE, "unsupported")),
    }
}

fn is_about_hold(message: &Message) -> Result<bool, Objection> {
    match message.get(Field::CONDITION) {
        Some(b"06") => Ok(true),
        // These say only how the card was presented. Others mean a verification, a chargeback or the like.
        None | Some(b"00" | b"01" | b"02" | b"03" | b"04" | b"05" | b"08" | b"10" | b"59") => Ok(false),
        Some(_) => Err(Objection::Field(Field::CONDITION, "unsupported")),
    }
}

/// A rate's first digit says how many of the other seven are decimals.
fn is_rate_of_one(rate: &[u8]) -> bool {
    number(rate).is_some_and(|rate| rate % 10_000_000 == 10_u64.pow((rate / 10_000_000) as u32))
}

/// Fees have a sign, `C` or `D`, and unused amounts are often left blank.
fn is_zero(amounts: &[u8]) -> bool {
    amounts.iter().all(|byte| b"0CD ".contains(byte))
}

/// Field 95 has the amount that is to stand, the same for settlement, and two fees.
fn replaces_only_the_amount(value: &[u8]) -> bool {
    let (amount, settlement, fees) = (&value[..12], &value[12..24], &value[24..]);
    (settlement == amount || is_zero(settlement)) && is_zero(fees)
}

#[cfg(test)]
mod tests {
    use types::{Kind, UnixTime};

    use super::super::field::Shape;
    use super::super::{MessageType, Step, receive, sent_at};
    use super::*;

    const NOW: UnixTime = UnixTime(1_830_297_599_000_000_000);
    const AMOUNT: &str = "000000001250";
    const QUOTE: (u8, &str) = (90, "010000000612312359000000000000000000000000");
    const HOLD: (u8, &str) = (25, "06");
    const REFUND: (u8, &str) = (3, "200000");

    /// The request that a purchase with `more` fields becomes, or else the reason for its decline.
    fn outcome(message_type: u16, more: &[(u8, &str)]) -> Result<Kind, String> {
        let (mut message, mut bytes, now) =
            (Message::new(MessageType(message_type)), Vec::new(), sent_at(NOW));
        let usual = [(2, "42"), (3, "000000"), (4, AMOUNT), (7, &now), (11, "000007"), (49, "978")];
        usual.iter().chain(more).for_each(|&(field, value)| message.set(Field(field), value));
        message.encode(&mut bytes);
        match receive(&bytes[2..], NOW) {
            Step::Ask(order, _) => Ok(order.request().kind),
            Step::Object(response) => {
                let reason = response.get(Field::REASON).unwrap();
                assert!(reason.len() <= 25, "the standard gives field 44 no more");
                assert_eq!(response.get(Field::RESPONSE_CODE), Some(&b"12"[..]));
                Err(String::from_utf8_lossy(reason).into())
            }
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn assert_declined(message_type: u16, more: &[(u8, &str)], reason: &str) {
        assert_eq!(outcome(message_type, more), Err(reason.into()));
    }

    #[test]
    fn a_payment_that_refers_to_an_earlier_one_does_not_debit_again() {
        assert_declined(200, &[QUOTE], "field 90: not a follow-up");
        assert_declined(200, &[(38, "123456")], "field 38: not a follow-up");
        assert_declined(100, &[HOLD, QUOTE], "field 90: not a follow-up");
        assert_declined(220, &[QUOTE], "0220 only completes holds");
        assert_eq!(outcome(220, &[HOLD, QUOTE, (38, "123456"), (39, "00")]), Ok(Kind::CAPTURE));
        assert_declined(220, &[HOLD, QUOTE, (39, "05")], "field 39: unsupported");
    }

    #[test]
    fn a_foreign_amount_or_a_fee_is_not_debited_at_face_value() {
        assert_declined(200, &[(6, "000000000008")], "field 6: not field 4");
        assert_declined(200, &[(6, AMOUNT), (51, "392")], "field 51: not field 49");
        assert_declined(200, &[(10, "61100000")], "field 10: rate is not 1");
        assert_declined(200, &[(28, "D00000150")], "field 28: fee is not 0");
        let domestic = [(6, AMOUNT), (10, "61000000"), (28, "C00000000"), (51, "978")];
        assert_eq!(outcome(200, &domestic), Ok(Kind::AUTHORIZE));
    }

    #[test]
    fn a_refund_credits_or_does_nothing() {
        assert_eq!(outcome(200, &[REFUND]), Ok(Kind::CREDIT));
        assert_declined(200, &[REFUND, HOLD, QUOTE], "field 25: only for debits");
        assert_declined(100, &[REFUND, HOLD], "field 25: only for debits");
        assert_declined(420, &[REFUND, QUOTE], "field 3: not reversible");
    }

    #[test]
    fn codes_that_mean_something_else_are_not_taken_for_a_purchase() {
        for code in ["020000", "090000", "220000", "009000", "000060"] {
            assert_declined(200, &[(3, code)], "field 3: unsupported");
        }
        assert_declined(100, &[(25, "51")], "field 25: unsupported");
        assert_declined(100, &[(35, "43=2812")], "field 35: not field 2");
        assert_declined(800, &[(70, "201")], "field 70: unsupported");
        assert_eq!(outcome(200, &[(3, "012000"), (25, "02"), (35, "042=2812")]), Ok(Kind::AUTHORIZE));
    }

    #[test]
    fn only_the_documented_fields_are_ignored() {
        let is_ignored = |&field: &u8| {
            let length = match Field(field).shape() {
                Shape::Fixed(length) => length,
                Shape::Counted { .. } | Shape::Bits => 16,
            };
            outcome(200, &[(field, &"7".repeat(length))]).is_ok()
        };
        let read = [2, 3, 4, 7, 11, 25, 32, 33, 35, 41, 49];
        let ignored = Vec::from_iter((2..=128).filter(|field| !read.contains(field)).filter(is_ignored));
        let documented = (12..=24).chain([26, 27, 36, 37, 40, 42, 43, 44, 45, 52, 53, 55, 64, 100, 128]);
        assert_eq!(ignored, Vec::from_iter(documented));
    }
}
