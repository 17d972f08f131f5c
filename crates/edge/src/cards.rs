//! Finding a card's account.
//!
//! The edge asks the ledger each time and keeps nothing, so a card that has been blocked is blocked at every edge.

use client::{Outcome, Reply};
use types::{CardId, CardRequest, LinkedCard, RequestId};

use crate::Order;
use crate::caller::Caller;

/// The card's account, or else the reply that a payment with it is to get.
pub async fn find_card(caller: &Caller, card: CardId) -> Result<LinkedCard, Reply> {
    match caller.send(Order::about_card(card, RequestId::default(), CardRequest::Read).request()).await {
        // Only the read was decided. Nothing remembers the payment, so its retry may find the card linked.
        Reply::Decided(decision) => decision.card().ok_or(Reply::Refused(decision.outcome)),
        // The payment has not been sent, so it is not in doubt.
        Reply::Unknown => Err(Reply::Refused(Outcome::UNAVAILABLE)),
        refused => Err(refused),
    }
}
