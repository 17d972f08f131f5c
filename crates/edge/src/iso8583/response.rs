//! How a reply reads in ISO 8583.

use client::{Decision, Reply};
use types::{Currency, Instruction, Outcome, Position};

use super::action::Action;
use super::field::Field;
use super::meaning::Objection;
use super::message::Message;
use super::price::Price;

const APPROVED: &str = "00";
const PARTLY_APPROVED: &str = "10";
const NO_REASON_TO_DECLINE: &str = "85";

/// An advice with one of these outcomes has moved nothing, and had nothing to move: it was undone or told of a decline,
/// its hold has ended, or its clearing row came first. The network need not send it again.
const HARMLESS_TO_ADVICE: [Outcome; 5] = [
    Outcome::ALREADY_POSTED,
    Outcome::ALREADY_REVERSED,
    Outcome::NOTHING_TO_REVERSE,
    Outcome::UNKNOWN_HOLD,
    Outcome::ALREADY_EXPIRED,
];

/// The kinds of amount in field 54.
const POSTED: &str = "01";
const AVAILABLE: &str = "02";
const REQUESTED: &str = "57";
/// ISO 4217's code for no currency.
const NO_CURRENCY: &[u8] = b"999";
const LARGEST_AMOUNT: u64 = 999_999_999_999;

/// What became of a message's task.
#[derive(Clone, Debug)]
pub struct Ending {
    /// The reply that the switch is to get.
    pub reply: Reply,
    /// Whether field 54 must be left out, because whoever has the card may have stolen it.
    pub hides_balance: bool,
    /// The account's currency, if it had to be read. Otherwise the ledger has found the message's to be right.
    pub currency: Option<Currency>,
}

impl From<Reply> for Ending {
    fn from(reply: Reply) -> Self {
        Self { reply, hides_balance: false, currency: None }
    }
}

/// A response that has only the fields which it repeats from the request.
#[derive(Debug)]
pub struct Draft {
    response: Message,
    /// The response code for `ok`.
    approval: &'static str,
    /// What was asked for, if less may be approved.
    most: Option<Price>,
}

impl Draft {
    /// The draft for `message`, which has become `action`. A response gets none.
    pub(super) fn new(message: Message, action: Option<Action>) -> Option<Self> {
        let is_verification = matches!(action, Some(Action::Instruct(_, Instruction::Verify)));
        let approval = if is_verification { NO_REASON_TO_DECLINE } else { APPROVED };
        let most = action.filter(|action| action.may_approve_less()).and_then(|_| Price::of(&message).ok());
        Some(Self { response: message.into_response()?, approval, most })
    }

    /// Adds what became of the request.
    pub fn complete(mut self, ending: &Ending) -> Message {
        let outcome = ending.reply.outcome();
        let is_harmless =
            self.response.message_type.is_payment_advice() && HARMLESS_TO_ADVICE.contains(&outcome);
        let code = if outcome == Outcome::OK || is_harmless { self.approval } else { response_code(outcome) };
        self.response.set(Field::RESPONSE_CODE, code);
        if outcome != Outcome::OK {
            self.response.set(Field::REASON, outcome.to_string());
        }
        if let Reply::Decided(decision) = &ending.reply {
            self.describe(decision, ending);
        }
        self.response
    }

    pub(super) fn acknowledge(mut self) -> Message {
        self.response.set(Field::RESPONSE_CODE, APPROVED);
        self.response
    }

    pub(super) fn object(mut self, objection: Objection) -> Message {
        let code = match objection {
            Objection::Unsupported(_) | Objection::Field(..) => "12",
            Objection::Amount(_) => "13",
            Objection::Flaw(_) => "30",
        };
        self.response.set(Field::RESPONSE_CODE, code);
        self.response.set(Field::REASON, objection.to_string());
        self.response
    }

    fn describe(&mut self, decision: &Decision, ending: &Ending) {
        let Position { slot, place } = decision.position;
        self.response.set(Field::POSITION, format!("{:020}{place:020}", slot.0));
        // There is no balance, or it would be shown in the wrong currency or to whoever has a stolen card.
        let withheld = [Outcome::UNKNOWN_ACCOUNT, Outcome::WRONG_CURRENCY, Outcome::CARD_BLOCKED];
        if withheld.contains(&decision.outcome) {
            return;
        }
        let (statement, mut amounts) = (decision.statement(), Vec::new());
        let currency =
            self.currency(statement.as_ref().and_then(|statement| statement.currency).or(ending.currency));
        self.write_amount(AVAILABLE, &currency, decision.balance, &mut amounts);
        if let Some(statement) = statement {
            self.write_amount(POSTED, &currency, statement.posted, &mut amounts);
        } else if decision.is_ok() && !self.response.message_type.is_reversal() {
            self.approve(decision, &mut amounts);
        }
        if !amounts.is_empty() && !ending.hides_balance {
            self.response.set(Field::BALANCES, amounts);
        }
    }

    /// The account's currency if that is known, and otherwise the one in which the message bills.
    fn currency(&self, of_account: Option<Currency>) -> Vec<u8> {
        let billed = self.response.get(Field::BILLING_CURRENCY).or(self.response.get(Field::CURRENCY));
        of_account.map_or_else(|| billed.unwrap_or(NO_CURRENCY).into(), |it| it.to_string().into())
    }

    fn approve(&mut self, decision: &Decision, amounts: &mut Vec<u8>) {
        // It comes from the position, so that a repeat gets the same one.
        self.response.set(Field::APPROVAL_CODE, format!("{:06}", decision.position.approval_code()));
        let Some((most, approved)) = self.most.zip(decision.amount()) else { return };
        let Some((amount, billed)) = most.approved_part(approved) else { return };
        self.response.set(Field::RESPONSE_CODE, PARTLY_APPROVED);
        self.response.set(Field::AMOUNT, format!("{amount:012}"));
        if self.response.get(Field::BILLING_AMOUNT).is_some() {
            self.response.set(Field::BILLING_AMOUNT, format!("{billed:012}"));
        }
        let currency = self.response.get(Field::CURRENCY).unwrap_or(NO_CURRENCY);
        self.write_amount(REQUESTED, currency, most.amount().cast_signed(), amounts);
    }

    /// One part of field 54. An amount that does not fit is left out, rather than told wrongly.
    fn write_amount(&self, kind: &str, currency: &[u8], amount: i64, out: &mut Vec<u8>) {
        if amount.unsigned_abs() <= LARGEST_AMOUNT {
            out.extend(self.response.get(Field::PROCESSING_CODE).map_or(&b"00"[..], |code| &code[2..4]));
            out.extend(kind.bytes());
            out.extend(currency);
            out.extend(
                format!("{}{:012}", if amount < 0 { 'D' } else { 'C' }, amount.unsigned_abs()).bytes(),
            );
        }
    }
}

/// For any outcome but `ok`.
fn response_code(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::TOO_OLD | Outcome::INVALID => "12",
        Outcome::OVERFLOW | Outcome::EXCEEDS_HOLD => "13",
        Outcome::UNKNOWN_ACCOUNT | Outcome::UNKNOWN_CARD => "14",
        Outcome::NOTHING_TO_REVERSE | Outcome::UNKNOWN_HOLD => "25",
        Outcome::ACCOUNT_CLOSED => "46",
        Outcome::INSUFFICIENT_FUNDS | Outcome::IN_ARREARS => "51",
        Outcome::WRONG_CURRENCY => "57",
        Outcome::FORBIDDEN => "58",
        Outcome::OVER_PAYMENT_CAP | Outcome::OVER_DAILY_CAP => "61",
        Outcome::FROZEN | Outcome::CARD_BLOCKED => "62",
        Outcome::TOO_MANY_HOLDS => "65",
        Outcome::ID_CONFLICT
        | Outcome::ALREADY_POSTED
        | Outcome::POSTED_OTHERWISE
        | Outcome::HISTORY_NEEDED => "94",
        _ => match outcome.class() {
            types::Class::Decided => "05",
            types::Class::Unknown => "68",
            types::Class::Refused => "91",
        },
    }
}
