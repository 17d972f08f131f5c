//! Leaving to a person what cannot be applied.
//!
//! An advice, a reversal or a row tells of money that has moved, so to refuse it is not enough. The ledger writes an exception
//! for what it refuses itself. These are the refusals that it does not see, or cannot know to be final.

use client::{Client, Decision, Outcome, Reply};
use types::{AccountId, CardId, CardRequest, Currency, Event, EventClass, Exception, RequestId};

use crate::Order;
use crate::caller::Caller;

const FINAL_REFUSALS: [Outcome; 4] =
    [Outcome::UNKNOWN_CARD, Outcome::TOO_OLD, Outcome::INVALID, Outcome::FORBIDDEN];

/// The exception that the edge must record before it gives an event this refusal.
pub(crate) fn for_refusal(event: &Event, refusal: Outcome) -> Option<Exception> {
    let needs_one = event.class != EventClass::Request && FINAL_REFUSALS.contains(&refusal);
    needs_one.then(|| Exception::new(*event, refusal))
}

/// Sends any request at once, and records its exception if it is an event that needs one.
pub(crate) fn send(caller: &Caller, order: Order) -> impl Future<Output = (Order, Reply)> + use<> {
    let (reply, caller) = (caller.send(order.request()), caller.clone());
    async move {
        let reply = reply.await;
        let Some((request, annotations)) = order.request().split() else { return (order, reply) };
        let event = Event::parse(&request);
        if event.is_some_and(|it| it.is_exception(reply.outcome())) {
            caller.metrics().exceptions.increment();
        }
        let reply = match event.and_then(|it| for_refusal(&it, reply.outcome())) {
            Some(it) => {
                let exception = Order::exception(request.account, request.id, &it).annotated(&annotations);
                record(&caller, &exception, it.reason).await
            }
            None => reply,
        };
        (order, reply)
    }
}

/// Returns the refusal that its sender is to get. That is `reason` only once the exception is in the feed, and until then
/// one that has the sender try again.
///
/// A caller that may not send the event may record only that it was `forbidden` to.
pub(crate) async fn record(caller: &Caller, exception: &Order, reason: Outcome) -> Reply {
    let (outcome, reason) = match caller.send(exception.request()).await.outcome() {
        Outcome::FORBIDDEN => {
            (caller.send(as_forbidden(exception).request()).await.outcome(), Outcome::FORBIDDEN)
        }
        outcome => (outcome, reason),
    };
    Reply::Refused(match outcome {
        Outcome::OK => {
            caller.metrics().exceptions.increment();
            reason
        }
        Outcome::FORBIDDEN | Outcome::RESOLVED => outcome,
        _ => Outcome::UNAVAILABLE,
    })
}

/// Refuses an event that was dismissed while its card, which has these IDs, was unknown. No account could keep that choice.
///
/// The card's link must have been read first: whoever dismisses it later then finds the link, and goes to the account.
pub(crate) async fn heed_dismissal(
    caller: &Caller,
    cards: Vec<CardId>,
    order: &Order,
) -> Result<(), Outcome> {
    let Some((request, annotations)) = order.request().split() else { return Ok(()) };
    let exception = Event::parse(&request).and_then(|event| for_refusal(&event, Outcome::UNKNOWN_CARD));
    let Some(exception) = exception else { return Ok(()) };
    if !is_dismissed(caller, cards, (request.id, annotations.currency), &exception).await? {
        return Ok(());
    }
    // After a change of the card key, whoever dismissed it may not have seen that it had been applied.
    let retry = caller.send(order.request().for_retry_only(&mut Vec::new()));
    match decided(retry.await) {
        Ok(_) => Ok(()),
        Err(Outcome::UNAVAILABLE) => Err(Outcome::UNAVAILABLE),
        Err(_) => Err(Outcome::RESOLVED),
    }
}

/// Whether the exception has been dismissed under any of these IDs of its card.
///
/// Each dismissal is kept under its key, which may be on any shard, so they are read only if the card's own shard says that there are some.
pub(crate) async fn is_dismissed(
    caller: &Caller,
    cards: Vec<CardId>,
    (purchase, currency): (RequestId, Option<Currency>),
    exception: &Exception,
) -> Result<bool, Outcome> {
    let marks = Vec::from_iter(cards.iter().map(|card| caller.send(card.ask_for_dismissals(&mut [0; _]))));
    for (card, mark) in cards.into_iter().zip(marks) {
        if decided(mark.await)?.balance == 0 {
            continue;
        }
        // An edge's exception has the second of these, and that of `clear` the first. A link after a change of key leaves the third.
        for account in [AccountId(0), card.key(), Client::UNDER_ANOTHER_ID] {
            let key = Exception { card: Some(card), ..exception.clone() }.key(account, purchase, currency);
            let read = Order::about_card(key.card(), RequestId::default(), CardRequest::Read);
            if decided(caller.send(read.request()).await)?.is_ok() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn decided(read: Reply) -> Result<Decision, Outcome> {
    match read {
        Reply::Decided(decision) => Ok(decision),
        Reply::Refused(refusal) => Err(refusal),
        // The event has not been sent, so it is not in doubt.
        Reply::Unknown => Err(Outcome::UNAVAILABLE),
    }
}

fn as_forbidden(order: &Order) -> Order {
    let changed = order.request().split().and_then(|(request, annotations)| {
        let exception = Exception { reason: Outcome::FORBIDDEN, ..Exception::parse(&request)? };
        Some(Order::exception(request.account, request.id, &exception).annotated(&annotations))
    });
    changed.unwrap_or_else(|| order.clone())
}
