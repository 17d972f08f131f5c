//! What the edge fully understands. Anything else is declined before it reaches the ledger.
//!
//! ISO 8583 has many ways to change what an amount means: another currency, a fee, a reference to an earlier message,
//! a private field. Ignoring one would move the wrong money. So these are lists of what is allowed, and a code or a
//! field that nobody has thought about is declined.

use super::field::Field;
use super::meaning::Objection;
use super::message::Message;

/// The value of field 60 that asks for partial approval, or says in an 0220 that more completions follow.
pub(super) const PARTIAL: &[u8] = b"PARTIAL";
/// The condition code of a message that only asks whether the card is good.
pub(super) const VERIFICATION: &[u8] = b"51";
/// The condition code with which some switches mark a hold and its completion.
pub(super) const PREAUTHORIZATION: &[u8] = b"06";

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
            purpose.allows(message, field, value).map_err(|why| Objection::Field(field, why))?;
        }
        Ok(purpose)
    }

    /// The error says why not, in few enough words for field 44.
    fn allows(self, message: &Message, field: Field, value: &[u8]) -> Result<(), &'static str> {
        let only_if = |is_allowed: bool, otherwise| if is_allowed { Ok(()) } else { Err(otherwise) };
        let (is_reversal, has_quote) =
            (self.stage == Stage::Reversal, message.get(Field::ORIGINAL).is_some());
        match field.0 {
            // These make up the request.
            2..=4 | 6..=8 | 11 | 18 | 28 | 32 | 35 | 37 | 41 | 42 | 49 | 51 | 90 => Ok(()),
            // These describe the time, the card, the merchant and the route, or carry a PIN or a MAC.
            12..=24 | 26 | 27 | 33 | 36 | 40 | 43..=45 | 52 | 53 | 55 | 64 | 100 | 128 => Ok(()),
            // These are between the banks, but for the rate in field 10, whose result is in field 6.
            5 | 9 | 10 | 29..=31 | 50 => Ok(()),
            25 => self.allows_condition(value, has_quote),
            // An approval code says that the money has been authorized once already, and a request must say by what.
            38 => only_if(has_quote || self.is_advice, "needs field 90"),
            // In an advice it is the network's decision, and in a reversal the reason.
            39 => only_if(is_reversal || self.is_advice, "unsupported"),
            // A reversal may repeat them from the response. Elsewhere they could be cash back or a surcharge.
            54 | 63 | 95 => only_if(is_reversal, "unsupported"),
            60 => only_if(value == PARTIAL, "unsupported"),
            _ => Err("unsupported"),
        }
    }

    fn allows_condition(self, condition: &[u8], has_quote: bool) -> Result<(), &'static str> {
        let is_financial_request = self.stage == Stage::Financial && !self.is_advice;
        match condition {
            PREAUTHORIZATION | VERIFICATION if self.transaction != Transaction::Debit => {
                Err("only for debits")
            }
            PREAUTHORIZATION if is_financial_request && !has_quote => Err("needs field 90"),
            PREAUTHORIZATION => Ok(()),
            VERIFICATION if self.stage == Stage::Authorization => Ok(()),
            // These say only how the card was presented. Others mean a chargeback or the like.
            b"00" | b"01" | b"02" | b"03" | b"04" | b"05" | b"08" | b"10" | b"59" => Ok(()),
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
