//! What the edge fully understands. Anything else is declined before it reaches the ledger.
//!
//! ISO 8583 has many ways to change what an amount means, such as cash back or a chargeback, and to ignore one would move
//! the wrong money. So a code that is not listed here is declined, and so is a field that bears on money and is not read.

use super::field::Field;
use super::meaning::Objection;
use super::message::Message;

/// The condition code of a message that only asks whether the card is good.
pub(super) const VERIFICATION: &[u8] = b"51";

/// What a message about a card is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Purpose {
    pub stage: Stage,
    pub transaction: Transaction,
    /// Whether it tells of a decision that the network has made, instead of asking for one.
    pub is_advice: bool,
}

/// What the message's type says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// An 0100 or an 0120. The money moves later.
    Authorization,
    /// An 0200 or an 0220. It moves now.
    Financial,
    Reversal,
}

/// What the processing code says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transaction {
    Debit,
    Refund,
    Inquiry,
}

impl Purpose {
    /// The one purpose that the message's type, codes and fields all agree on.
    pub(super) fn of(message: &Message) -> Result<Self, Objection> {
        let stage = match message.message_type.without_repeat().0 {
            100 | 120 => Stage::Authorization,
            200 | 220 => Stage::Financial,
            400 | 420 => Stage::Reversal,
            _ => return Err(Objection::Unsupported("unsupported message type")),
        };
        let (transaction, is_advice) = (transaction(message)?, message.message_type.is_payment_advice());
        if transaction == Transaction::Inquiry && (is_advice || stage == Stage::Reversal) {
            return Err(Objection::Field(Field::PROCESSING_CODE, "only for requests"));
        }
        let purpose = Self { stage, transaction, is_advice };
        for (field, value) in message.fields() {
            purpose.allows(field, value).map_err(|why| Objection::Field(field, why))?;
        }
        Ok(purpose)
    }

    /// The error says why not, in few enough words for field 44.
    fn allows(self, field: Field, value: &[u8]) -> Result<(), &'static str> {
        let is_reversal = self.stage == Stage::Reversal;
        let is_allowed = match field.0 {
            _ if value.is_empty() => true,
            25 => return self.allows_condition(value),
            // In an advice it is the network's decision, and in a reversal the reason.
            39 => is_reversal || self.is_advice,
            // A reversal may repeat field 54 from the response. Elsewhere they could be cash back or another amount.
            54 | 95 => is_reversal,
            // These name another card or account than field 2 does.
            34 | 102 | 103 => false,
            _ => true,
        };
        is_allowed.then_some(()).ok_or("unsupported")
    }

    fn allows_condition(self, condition: &[u8]) -> Result<(), &'static str> {
        match condition {
            VERIFICATION if self.transaction != Transaction::Debit => Err("only for debits"),
            VERIFICATION if self.stage == Stage::Authorization => Ok(()),
            // These say only how the card was presented, or that there is a hold. Others mean a chargeback or the like.
            [b'0', b'0'..=b'6' | b'8'] | b"10" | b"59" => Ok(()),
            _ => Err("unsupported"),
        }
    }
}

/// Whether field 60 asks for partial approval, or says in an 0220 that more completions follow.
pub(super) fn is_partial(message: &Message) -> bool {
    message.get(Field::OPTIONS).is_some_and(|value| value.trim_ascii().eq_ignore_ascii_case(b"PARTIAL"))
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
