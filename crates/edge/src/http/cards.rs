//! The paths about cards. A card's number is only ever in a body, and a path has the card's ID instead.
//! The doc comments here are the OpenAPI document's text.

use std::str::FromStr;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use client::{Outcome, Reply};
use serde::Deserialize;
use types::{AccountId, CardId, CardRequest, Kind, RequestId};
use utoipa::openapi::path::{Parameter, ParameterIn};
use utoipa::openapi::schema::{Object, Type};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::Answer;
use super::input::{Body, NoBody, from_path, parameter};
use super::operation::Operation;
use super::routes::{NewHold, Payment, ask};
use super::value::{Account, CardNumber};
use super::{Key, Problem};
use crate::caller::Caller;
use crate::cards::find_by_id;
use crate::{Cards, Order};

pub fn all() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(link_card))
        .routes(routes!(look_up_card))
        .routes(routes!(read_card))
        .routes(routes!(block_card))
        .routes(routes!(unblock_card))
        .routes(routes!(authorize_by_card))
        .routes(routes!(place_hold_by_card))
}

/// A card's ID as text: 32 hexadecimal digits.
#[derive(Clone, Copy, Debug)]
pub struct Card(pub CardId);

impl FromStr for Card {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 16];
        hex::decode_to_slice(text, &mut bytes)
            .or(Err("a card's ID is 32 hexadecimal digits, and not its number"))?;
        Ok(Self(CardId(u128::from_be_bytes(bytes))))
    }
}

impl std::fmt::Display for Card {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", self.0.0)
    }
}

impl<S: Sync> FromRequestParts<S> for Card {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        from_path(parts, "card").await
    }
}

impl IntoParams for Card {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let schema = Object::builder().schema_type(Type::String).pattern(Some("^[0-9a-fA-F]{32}$"));
        parameter("card", ParameterIn::Path, "The card's ID, from its link or a lookup.", schema.into())
    }
}

fn cards_of(caller: &Caller) -> Result<&Cards, Problem> {
    let advice = "this edge has no card key; name one as `card_key` in the cluster file, or with --card-key";
    caller.cards().ok_or_else(|| Problem::new(StatusCode::CONFLICT, advice))
}

async fn card_of(caller: &Caller, number: CardNumber) -> Result<Card, Problem> {
    let found = cards_of(caller)?.find(caller, number.0).await.map_err(Problem::of)?;
    // A payment by ID reads one link, so an ID that has yet to be blocked in the ledger must not get out.
    if found.link.is_some_and(|it| it.is_blocked)
        && !find_by_id(caller, found.id).await.map_err(Problem::of)?.is_blocked
    {
        return Err(Problem::new(
            StatusCode::CONFLICT,
            "this card was unblocked just now, or two keys link it to different accounts; if this answer repeats, \
             block it with `clockwork card block`, and replace it",
        ));
    }
    Ok(Card(found.id))
}

async fn ask_about(caller: &Caller, card: Card, id: RequestId, asked: CardRequest) -> Answer {
    ask(caller, Order::about_card(card.0, id, asked)).await.about(card)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Link {
    number: CardNumber,
    account: Account,
}

/// Give a new card to an account, for good
///
/// The answer's `card` is the card's ID. To replace a card, link the new one and block the old.
#[utoipa::path(post, path = "/v1/cards", tag = "issuer", params(Key), request_body = Link)]
async fn link_card(caller: Caller, id: Key, Body(body): Body<Link>) -> Result<Answer, Problem> {
    let (cards, account) = (cards_of(&caller)?, AccountId(body.account.0));
    if !caller.may_request(Kind::LINK_CARD) {
        return Err(Problem::of(Outcome::FORBIDDEN));
    } else if body.number.0 == account.0 {
        return Err(Problem::new(
            StatusCode::CONFLICT,
            "an account that has its card's number would disclose it",
        ));
    }
    // A link cannot be undone, and the card's shard cannot tell whether the account exists.
    Ok(match caller.send(Order::read(Kind::READ, account).request()).await {
        Reply::Decided(read) if read.is_ok() => {
            cards.register(body.number.0, caller.client()).await.map_err(Problem::of)?;
            let card = card_of(&caller, body.number).await?;
            ask_about(&caller, card, id.0, CardRequest::Link(account)).await
        }
        // The link has not been sent, so it is neither decided nor in doubt.
        Reply::Decided(read) => Answer::new(Kind::READ, Reply::Refused(read.outcome)),
        Reply::Unknown => Answer::new(Kind::READ, Reply::Refused(Outcome::UNAVAILABLE)),
        refused => Answer::new(Kind::READ, refused),
    })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CardLookup {
    number: CardNumber,
}

/// Find a card's ID and account by its number
#[utoipa::path(post, path = "/v1/card-lookups", tag = "gateway", request_body = CardLookup)]
async fn look_up_card(caller: Caller, Body(body): Body<CardLookup>) -> Result<Answer, Problem> {
    let card = card_of(&caller, body.number).await?;
    Ok(read_card(caller, card, NoBody).await)
}

/// Read a card's account, and whether it is blocked
#[utoipa::path(get, path = "/v1/cards/{card}", tag = "gateway", params(Card))]
async fn read_card(caller: Caller, card: Card, _: NoBody) -> Answer {
    ask_about(&caller, card, RequestId::default(), CardRequest::Read).await
}

/// Have new payments with a card declined
///
/// Reversals and the clearing of its earlier purchases go on, and so do the account's other cards.
#[utoipa::path(post, path = "/v1/cards/{card}/block", tag = "issuer", params(Card, Key))]
async fn block_card(caller: Caller, card: Card, id: Key, _: NoBody) -> Answer {
    ask_about(&caller, card, id.0, CardRequest::Block).await
}

/// End a block
#[utoipa::path(post, path = "/v1/cards/{card}/unblock", tag = "issuer", params(Card, Key))]
async fn unblock_card(caller: Caller, card: Card, id: Key, _: NoBody) -> Answer {
    ask_about(&caller, card, id.0, CardRequest::Unblock).await
}

/// Debit a card's account, unless the card is blocked
///
/// The answer names the account, by which the payment is reversed or looked up.
#[utoipa::path(
    post, path = "/v1/cards/{card}/authorizations", tag = "gateway",
    params(Card, Key), request_body = Payment
)]
async fn authorize_by_card(caller: Caller, card: Card, id: Key, Body(body): Body<Payment>) -> Answer {
    pay(&caller, card, |account| body.on(account, id)).await
}

/// Set money aside on a card's account, unless the card is blocked
#[utoipa::path(post, path = "/v1/cards/{card}/holds", tag = "gateway", params(Card, Key), request_body = NewHold)]
async fn place_hold_by_card(caller: Caller, card: Card, id: Key, Body(body): Body<NewHold>) -> Answer {
    pay(&caller, card, |account| body.on(account, id)).await
}

async fn pay(caller: &Caller, card: Card, payment: impl FnOnce(Account) -> Operation) -> Answer {
    match find_by_id(caller, card.0).await {
        Ok(linked) => {
            let order = payment(Account(linked.account.0)).by_card(card.0, linked.is_blocked);
            ask(caller, order).await.on_account(linked.account)
        }
        Err(refusal) => Answer::new(Kind::READ_CARD, Reply::Refused(refusal)),
    }
}
