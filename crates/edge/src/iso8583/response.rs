//! How a reply reads in ISO 8583.

use client::{Decision, Reply};
use types::{Currency, Event, Outcome, Position};

use super::field::Field;
use super::meaning::Objection;
use super::message::Message;
use super::price::Price;
use super::task::{Deed, Task};

const APPROVED: &str = "00";
const PARTLY_APPROVED: &str = "10";
const NO_REASON_TO_DECLINE: &str = "85";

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
    objection: Option<Objection>,
}

impl Draft {
    /// The draft for `message`, which has become `task`. A response gets none.
    pub(super) fn new(message: Message, task: Option<&Task>, objection: Option<Objection>) -> Option<Self> {
        let deed = task.map(|task| &task.deed);
        let approval = if matches!(deed, Some(Deed::Verify(_))) { NO_REASON_TO_DECLINE } else { APPROVED };
        let may_be_less = matches!(deed, Some(Deed::Apply(Event { up_to: true, .. })));
        let most = may_be_less.then(|| Price::of(&message).ok()).flatten();
        Some(Self { response: message.into_response()?, approval, most, objection })
    }

    /// Whether the part that the ledger has approved comes to 0 in the merchant's currency.
    pub(super) fn approves_nothing(&self, ending: &Ending) -> bool {
        let Reply::Decided(decision) = &ending.reply else { return false };
        let part = self.most.zip(decision.applied()).and_then(|(most, it)| most.approved_part(it.approved));
        part.is_some_and(|(amount, _)| amount == 0)
    }

    /// Adds what became of the task.
    pub fn complete(mut self, ending: &Ending) -> Message {
        let outcome = ending.reply.outcome();
        if matches!(outcome, Outcome::NO_PURCHASE_ID | Outcome::UNREADABLE) && self.objection.is_some() {
            return self.without_the_ledger();
        } else if outcome == Outcome::OK {
            self.response.set(Field::RESPONSE_CODE, self.approval);
        } else {
            self.response.set(Field::RESPONSE_CODE, response_code(outcome));
            self.response.set(Field::REASON, outcome.to_string());
        }
        if let Reply::Decided(decision) = &ending.reply {
            self.describe(decision, ending);
        }
        self.response
    }

    /// States the objection, or else acknowledges the message.
    pub(super) fn without_the_ledger(mut self) -> Message {
        let code = match self.objection {
            None => APPROVED,
            Some(Objection::Unsupported(_) | Objection::Field(..)) => "12",
            Some(Objection::Amount(_)) => "13",
            Some(Objection::Flaw(_)) => "30",
        };
        self.response.set(Field::RESPONSE_CODE, code);
        self.objection.into_iter().for_each(|it| self.response.set(Field::REASON, it.to_string()));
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
        let Some((most, approved)) = self.most.zip(decision.applied().map(|it| it.approved)) else { return };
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
        Outcome::TOO_OLD | Outcome::INVALID | Outcome::RECORD_FULL | Outcome::BEFORE_UPGRADE => "12",
        Outcome::OVERFLOW | Outcome::EXCEEDS_HOLD | Outcome::OUT_OF_RANGE => "13",
        Outcome::UNKNOWN_ACCOUNT | Outcome::UNKNOWN_CARD | Outcome::NO_ACCOUNT => "14",
        Outcome::NOTHING_TO_REVERSE => "25",
        Outcome::ACCOUNT_CLOSED => "46",
        Outcome::INSUFFICIENT_FUNDS | Outcome::IN_ARREARS => "51",
        Outcome::WRONG_CURRENCY | Outcome::NO_CURRENCY | Outcome::OTHER_CURRENCY => "57",
        Outcome::FORBIDDEN => "58",
        Outcome::OVER_PAYMENT_CAP | Outcome::OVER_DAILY_CAP => "61",
        Outcome::FROZEN | Outcome::CARD_BLOCKED => "62",
        Outcome::TOO_MANY_HOLDS => "65",
        Outcome::ID_CONFLICT | Outcome::AFTER_ROW | Outcome::MAY_BE_CAPTURED | Outcome::RESOLVED => "94",
        Outcome::ARCHIVE_DAMAGED => "96",
        _ => match outcome.class() {
            types::Class::Decided => "05",
            types::Class::Unknown => "68",
            types::Class::Refused => "91",
        },
    }
}
