//! Leaving to a person what cannot be applied.
//!
//! An advice, a reversal or a row tells of money that has moved, so to refuse it is not enough. The ledger writes an exception
//! for what it refuses itself. These are the refusals that it does not see, or cannot know to be final.

use client::{Outcome, Reply};
use types::{Event, EventClass, Exception, RulesVersion};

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
        let mut reply = reply.await;
        if reply.outcome() == Outcome::INVALID
            && let Some(row) = as_release_0_5_sends(&order)
        {
            reply = caller.send(row.request()).await;
        }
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

/// A row without its padded digest, if it has one. A router of release 0.5 calls that invalid, and a gateway is not told its router's release.
fn as_release_0_5_sends(order: &Order) -> Option<Order> {
    let (request, buffer) = (order.request(), &mut Vec::new());
    let row = request.without_padding_under(RulesVersion::RELEASE_0_5, buffer);
    (row != request).then(|| Order::copy_of(row))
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

fn as_forbidden(order: &Order) -> Order {
    let changed = order.request().split().and_then(|(request, annotations)| {
        let exception = Exception { reason: Outcome::FORBIDDEN, ..Exception::parse(&request)? };
        Some(Order::exception(request.account, request.id, &exception).annotated(&annotations))
    });
    changed.unwrap_or_else(|| order.clone())
}
