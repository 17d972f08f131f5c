//! What one message wants of the ledger, which is always one request.

use types::{
    Annotations, CardId, EncodedAnnotations, Event, Exception, Instruction, Kind, LinkedCard, Outcome,
    RequestId,
};

use crate::Order;

/// A deed, and the card whose account it is for.
#[derive(Debug)]
pub struct Task {
    /// The card's number. Only a message that is reported may lack one.
    pub card: Option<u64>,
    /// The ID in field 62, or 0 if there is none.
    pub purchase: RequestId,
    /// What to do.
    pub deed: Deed,
    /// The currency and the reference.
    pub annotations: EncodedAnnotations,
}

/// What to do on an account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Deed {
    /// Read the balances.
    Inquire,
    /// Ask whether any payment would be declined. It has an ID unless its message has none.
    Verify(Option<RequestId>),
    /// Add this to the purchase's record.
    Apply(Event),
    /// Leave an advice or a reversal that is not understood to a person.
    Report(Exception),
}

impl Task {
    /// Its request, on the account to which `link` leads. An edge without a card key has no ID for the `card`.
    pub fn order(&self, card: Option<CardId>, link: LinkedCard, new_id: impl FnOnce() -> RequestId) -> Order {
        let account = link.account;
        let order = match &self.deed {
            Deed::Inquire => return Order::read(Kind::READ_FULL_SUMMARY, account),
            Deed::Verify(id) => Order::instruct(account, id.unwrap_or_else(new_id), Instruction::Verify),
            Deed::Apply(event) => Order::event(account, self.purchase, event),
            Deed::Report(exception) => Order::exception(account, self.purchase, exception),
        };
        order.annotated(&Annotations { card, is_card_blocked: link.is_blocked, ..self.annotations.get() })
    }

    /// What a person must see if its card leads to no account.
    pub(super) fn exception_without_account(&self) -> Option<Exception> {
        match &self.deed {
            Deed::Inquire | Deed::Verify(_) => None,
            Deed::Apply(event) => crate::exceptions::for_refusal(event, Outcome::UNKNOWN_CARD),
            Deed::Report(exception) => Some(exception.clone()),
        }
    }
}
