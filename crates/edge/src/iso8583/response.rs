//! How a reply reads in ISO 8583.

use client::{Decision, Reply};
use types::{Outcome, Position};

use super::field::Field;
use super::meaning::Objection;
use super::message::Message;

const APPROVED: &str = "00";
const PARTLY_APPROVED: &str = "10";

/// The kinds of amount in field 54.
const POSTED: &str = "01";
const AVAILABLE: &str = "02";
const REQUESTED: &str = "57";
/// ISO 4217's code for no currency. The ledger knows of none.
const NO_CURRENCY: &[u8] = b"999";
const LARGEST_AMOUNT: u64 = 999_999_999_999;

/// A response that has only the fields which it repeats from the request.
#[derive(Debug)]
pub struct Draft(pub(super) Message);

impl Draft {
    /// Adds what became of the request.
    pub fn complete(mut self, reply: &Reply) -> Message {
        let outcome = reply.outcome();
        self.0.set(Field::RESPONSE_CODE, response_code(outcome));
        if outcome != Outcome::OK {
            self.0.set(Field::REASON, outcome.to_string());
        }
        if let Reply::Decided(decision) = reply {
            self.describe(decision);
        }
        self.0
    }

    pub(super) fn acknowledge(mut self) -> Message {
        self.0.set(Field::RESPONSE_CODE, APPROVED);
        self.0
    }

    pub(super) fn object(mut self, objection: Objection) -> Message {
        let code = match objection {
            Objection::Unsupported(_) | Objection::Field(..) => "12",
            Objection::Amount(_) => "13",
            Objection::Flaw(_) => "30",
        };
        self.0.set(Field::RESPONSE_CODE, code);
        self.0.set(Field::REASON, objection.to_string());
        self.0
    }

    fn describe(&mut self, decision: &Decision) {
        let Position { slot, place } = decision.position;
        self.0.set(Field::POSITION, format!("{:020}{place:020}", slot.0));
        if decision.outcome == Outcome::UNKNOWN_ACCOUNT {
            return;
        }
        let mut amounts = Vec::new();
        self.write_amount(AVAILABLE, decision.balance, &mut amounts);
        if let Some(statement) = decision.statement() {
            self.write_amount(POSTED, statement.posted, &mut amounts);
        } else if decision.is_ok() && !self.0.message_type.is_reversal() {
            self.approve(decision, &mut amounts);
        }
        if !amounts.is_empty() {
            self.0.set(Field::BALANCES, amounts);
        }
    }

    fn approve(&mut self, decision: &Decision, amounts: &mut Vec<u8>) {
        // It comes from the position, so that a repeat gets the same one.
        let Position { slot, place } = decision.position;
        self.0.set(Field::APPROVAL_CODE, format!("{:03}{:03}", slot.0 % 1_000, place % 1_000));
        if let (Some(approved), Ok(requested)) = (decision.amount(), self.0.number(Field::AMOUNT))
            && approved < requested
        {
            self.0.set(Field::RESPONSE_CODE, PARTLY_APPROVED);
            self.0.set(Field::AMOUNT, format!("{approved:012}"));
            self.write_amount(REQUESTED, requested.cast_signed(), amounts);
        }
    }

    /// One part of field 54. An amount that does not fit is left out, rather than told wrongly.
    fn write_amount(&self, kind: &str, amount: i64, out: &mut Vec<u8>) {
        if amount.unsigned_abs() <= LARGEST_AMOUNT {
            out.extend(self.0.get(Field::PROCESSING_CODE).map_or(&b"00"[..], |code| &code[2..4]));
            out.extend(kind.bytes());
            out.extend(self.0.get(Field::CURRENCY).unwrap_or(NO_CURRENCY));
            out.extend(
                format!("{}{:012}", if amount < 0 { 'D' } else { 'C' }, amount.unsigned_abs()).bytes(),
            );
        }
    }
}

fn response_code(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::OK => APPROVED,
        Outcome::TOO_OLD | Outcome::INVALID => "12",
        Outcome::OVERFLOW | Outcome::EXCEEDS_HOLD => "13",
        Outcome::UNKNOWN_ACCOUNT => "14",
        Outcome::NOTHING_TO_REVERSE | Outcome::UNKNOWN_HOLD => "25",
        Outcome::INSUFFICIENT_FUNDS => "51",
        Outcome::FORBIDDEN => "58",
        Outcome::OVER_PAYMENT_CAP | Outcome::OVER_DAILY_CAP => "61",
        Outcome::FROZEN => "62",
        Outcome::TOO_MANY_HOLDS => "65",
        Outcome::ID_CONFLICT => "94",
        _ => match outcome.class() {
            types::Class::Decided => "05",
            types::Class::Unknown => "68",
            types::Class::Refused => "91",
        },
    }
}
