//! The paths for a purchase that has a life-cycle ID. The doc comments here are the OpenAPI document's text.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use client::{Outcome, Reply};
use serde::Deserialize;
use types::{Event, EventClass, Exception, Kind, Step};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::Answer;
use super::input::{Body, from_path};
use super::operation::{Operation, zero};
use super::reference::Reference;
use super::routes::ask;
use super::value::{Account, Balance, CurrencyCode};
use super::{Card, Key, Problem};
use crate::caller::Caller;
use crate::cards::find_by_id;
use crate::{Order, exceptions};

pub fn all() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(event)).routes(routes!(event_by_card))
}

/// `A01` to `A99` for an authorization, which holds money, or `P01` to `P99` for a presentment, which posts it.
#[derive(Clone, Copy, Debug, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[AP](0[1-9]|[1-9][0-9])$")]
pub struct StepName(pub Step);

impl TryFrom<String> for StepName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self).map_err(|types::Malformed(advice)| advice)
    }
}

/// A `request` may be declined. An `advice` tells what the network has decided, a `reversal` takes its step back, and a `row`
/// tells what the network has paid.
#[derive(Clone, Copy, Debug, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Request,
    Advice,
    Reversal,
    Row,
}

impl From<Class> for EventClass {
    fn from(class: Class) -> Self {
        Self::ALL[class as usize]
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewEvent {
    step: StepName,
    class: Class,
    /// What the cardholder pays or gets, with the fee. The advice of a decline has 0, and one that lowers a hold has less.
    /// A reversal has what is to stand without the fee, which is 0 if it is in full.
    amount: Balance,
    currency: CurrencyCode,
    /// The part of the amount that is a fee. A partial reversal leaves it standing.
    #[serde(default = "zero")]
    fee: Balance,
    /// Whether the cardholder gets the money. A refund has an ID of its own.
    #[serde(default)]
    refund: bool,
    /// Whether less than this request's amount will do.
    #[serde(default)]
    partial: bool,
    /// Whether the rest of the hold stays held after this advice or row, for further presentments.
    #[serde(default)]
    keep_hold: bool,
    /// Any text that a repeat must repeat. A row must have its acquirer reference number here, and a purchase posts each such number
    /// once. Only its hash is kept.
    #[serde(default)]
    digest: String,
    #[serde(default)]
    reference: Reference,
}

impl NewEvent {
    fn on(self, account: Account, id: Key) -> Operation {
        let Self { step, class, amount, currency, fee, refund, partial, keep_hold, digest, reference } = self;
        Operation::Event {
            account,
            id,
            step,
            class,
            amount,
            currency,
            fee,
            refund,
            partial,
            keep_hold,
            digest,
            reference,
        }
    }
}

/// The purchase that a path names.
struct Purchase(Key);

impl<S: Sync> FromRequestParts<S> for Purchase {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        from_path(parts, "purchase").await.map(Self)
    }
}

/// Add a message or a clearing row to a purchase
///
/// The money follows from the set of a purchase's events, in whichever order they come. An event counts once for its step and
/// class, so this needs no key of its own. Rows, and a refund's presentments, need an issuer's role.
#[utoipa::path(
    post, path = "/v1/accounts/{account}/purchases/{purchase}/events", tag = "gateway", request_body = NewEvent,
    params(Account, ("purchase" = inline(Key), Path, description = "The purchase's life-cycle ID."))
)]
async fn event(
    caller: Caller,
    account: Account,
    Purchase(id): Purchase,
    Body(body): Body<NewEvent>,
) -> Answer {
    ask(&caller, body.on(account, id)).await
}

/// The same on a card's account. If the card is blocked, a new request is declined
#[utoipa::path(
    post, path = "/v1/cards/{card}/purchases/{purchase}/events", tag = "gateway", request_body = NewEvent,
    params(Card, ("purchase" = inline(Key), Path, description = "The purchase's life-cycle ID."))
)]
async fn event_by_card(
    caller: Caller,
    Card(card): Card,
    Purchase(id): Purchase,
    Body(body): Body<NewEvent>,
) -> Answer {
    let refusal = match find_by_id(&caller, card).await {
        Ok(linked) => {
            let order = body.on(Account(linked.account.0), id).by_card(card, linked.is_blocked);
            return ask(&caller, order).await.on_account(linked.account);
        }
        Err(refusal) => refusal,
    };
    let order = Order::from(body.on(Account(card.key().0), id));
    let (request, annotations) = order.request().split().expect("a reference is checked as it is read");
    let event = Event::parse(&request).filter(|_| refusal == Outcome::UNKNOWN_CARD);
    let reply = match event.and_then(|event| exceptions::for_refusal(&event, refusal)) {
        Some(exception) => {
            let order = Order::exception(card.key(), id.0, &Exception { card: Some(card), ..exception });
            exceptions::record(&caller, &order.annotated(&annotations), refusal).await
        }
        None => Reply::Refused(refusal),
    };
    Answer::new(Kind::EVENT, reply)
}
