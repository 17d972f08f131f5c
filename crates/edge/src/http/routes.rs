//! The paths. The doc comments here are the OpenAPI document's text.

use axum::response::Response;
use client::{Outcome, Reply, why_invalid};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize, Serializer};
use types::RulesVersion;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::Answer;
use super::input::{Body, Hold, NoBody};
use super::operation::{Operation, a_week, midnight, zero};
use super::reference::Reference;
use super::value::{Account, Amount, Balance, Cap, CurrencyCode, Lifetime, Profile, TimeOfDay};
use super::{Batch, Id, Key, Problem, memory};
use crate::caller::Caller;
use crate::{Order, exceptions};

pub fn all() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(open, read))
        .routes(routes!(authorize))
        .routes(routes!(credit))
        .routes(routes!(transfer))
        .routes(routes!(reverse))
        .routes(routes!(place_hold, list_holds))
        .routes(routes!(increase_hold))
        .routes(routes!(capture))
        .routes(routes!(release))
        .routes(routes!(close_hold))
        .routes(routes!(freeze))
        .routes(routes!(unfreeze))
        .routes(routes!(close_account))
        .routes(routes!(set_currency))
        .routes(routes!(set_limit))
        .routes(routes!(set_payment_cap))
        .routes(routes!(set_daily_cap))
        .routes(routes!(read_profile, write_profile))
        .routes(routes!(batch))
        .merge(super::purchases::all())
        .merge(super::events::all())
        .merge(super::cards::all())
}

/// Sends the request at once, whether or not its answer is awaited.
pub(super) fn ask<T: Into<Order>>(caller: &Caller, order: T) -> impl Future<Output = Answer> + use<T> {
    let ending = exceptions::send(caller, order.into());
    async move {
        let (order, reply) = ending.await;
        answer(&order, reply)
    }
}

fn answer(order: &Order, reply: Reply) -> Answer {
    match reply {
        Reply::Refused(Outcome::INVALID) => {
            Answer::Undecided(Problem::of(Outcome::INVALID).saying(why_invalid(&order.request())))
        }
        reply => Answer::new(order.request().kind.base(), reply),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Opening {
    /// The first balance. The default is 0.
    #[serde(default = "zero")]
    balance: Balance,
    /// The balance never goes below this. It is negative for a credit line, and 0 by default.
    #[serde(default = "zero")]
    limit: Balance,
    #[serde(default)]
    profile: Profile,
    /// Without one, the account takes no request that names a currency.
    currency: Option<CurrencyCode>,
}

/// Open an account
#[utoipa::path(
    put, path = "/v1/accounts/{account}", tag = "issuer",
    params(Account, Key), request_body = Opening
)]
async fn open(caller: Caller, account: Account, id: Key, Body(body): Body<Opening>) -> Answer {
    let Opening { balance, limit, profile, currency } = body;
    ask(&caller, Operation::Open { account, id, balance, limit, profile, currency }).await
}

/// Read the balances, the limit and the controls
///
/// The read reflects every request that was answered before it.
#[utoipa::path(get, path = "/v1/accounts/{account}", tag = "gateway", params(Account))]
async fn read(caller: Caller, account: Account, _: NoBody) -> Answer {
    ask(&caller, Operation::Read { account }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Payment {
    amount: Amount,
    /// Whether less will do. The answer's `amount` then says how much was approved.
    #[serde(default)]
    partial: bool,
    /// If the account has another, the request is declined.
    currency: Option<CurrencyCode>,
    #[serde(default)]
    reference: Reference,
}

impl Payment {
    pub(super) fn on(self, account: Account, id: Key) -> Operation {
        let Self { amount, partial, currency, reference } = self;
        Operation::Authorize { account, id, amount, partial, currency, reference }
    }
}

/// Debit an account, if its balance stays at or above its limit
#[utoipa::path(
    post, path = "/v1/accounts/{account}/authorizations", tag = "gateway",
    params(Account, Key), request_body = Payment
)]
async fn authorize(caller: Caller, account: Account, id: Key, Body(body): Body<Payment>) -> Answer {
    ask(&caller, body.on(account, id)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Sum {
    amount: Amount,
    /// If the account has another, the request is declined.
    currency: Option<CurrencyCode>,
    #[serde(default)]
    reference: Reference,
}

/// Add to an account
#[utoipa::path(
    post, path = "/v1/accounts/{account}/credits", tag = "issuer",
    params(Account, Key), request_body = Sum
)]
async fn credit(caller: Caller, account: Account, id: Key, Body(body): Body<Sum>) -> Answer {
    let Sum { amount, currency, reference } = body;
    ask(&caller, Operation::Credit { account, id, amount, currency, reference }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewTransfer {
    /// The account that gets the money. It must have the payer's currency.
    to: Account,
    amount: Amount,
    /// If the payer has another, the request is declined.
    currency: Option<CurrencyCode>,
    #[serde(default)]
    reference: Reference,
}

/// Move money to another account: both sides or neither
///
/// After `ok`, a read of either account reflects it. After a decline, the payer has the money. `balance` is the payer's. A
/// transfer cannot be reversed, and the cluster finishes one that is `unknown`: retry it to learn how.
#[utoipa::path(
    post, path = "/v1/accounts/{account}/transfers", tag = "issuer",
    params(Account, Key), request_body = NewTransfer
)]
async fn transfer(caller: Caller, account: Account, id: Key, Body(body): Body<NewTransfer>) -> Answer {
    let NewTransfer { to, amount, currency, reference } = body;
    ask(&caller, Operation::Transfer { account, id, to, amount, currency, reference }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Reversal {
    /// The key of the request to reverse.
    id: Id,
    /// For a partial reversal of a debit: the amount that is to stand.
    leaving: Option<Amount>,
}

/// Give back an authorization, a hold, an increase, a capture or a posting
///
/// If that has not arrived yet, it will be declined when it does. A request is reversed at most once, so this
/// needs no key of its own. It works while the original's key is remembered, and with an archive at any time.
#[utoipa::path(
    post, path = "/v1/accounts/{account}/reversals", tag = "gateway",
    params(Account), request_body = Reversal
)]
async fn reverse(caller: Caller, account: Account, Body(body): Body<Reversal>) -> Answer {
    ask(&caller, Operation::Reverse { account, id: body.id, leaving: body.leaving }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewHold {
    amount: Amount,
    /// It expires this long after the time in its key. The default is a week.
    #[serde(default = "a_week")]
    lifetime_seconds: Lifetime,
    /// Whether less will do. The answer's `amount` then says how much is held.
    #[serde(default)]
    partial: bool,
    /// If the account has another, the request is declined.
    currency: Option<CurrencyCode>,
    #[serde(default)]
    reference: Reference,
}

impl NewHold {
    pub(super) fn on(self, account: Account, id: Key) -> Operation {
        let Self { amount, lifetime_seconds, partial, currency, reference } = self;
        Operation::PlaceHold { account, id, amount, lifetime_seconds, partial, currency, reference }
    }
}

/// Set money aside
///
/// The key of this request names the hold for as long as it is open.
#[utoipa::path(
    post, path = "/v1/accounts/{account}/holds", tag = "gateway",
    params(Account, Key), request_body = NewHold
)]
async fn place_hold(caller: Caller, account: Account, id: Key, Body(body): Body<NewHold>) -> Answer {
    ask(&caller, body.on(account, id)).await
}

/// Read an account with all its open holds
#[utoipa::path(get, path = "/v1/accounts/{account}/holds", tag = "issuer", params(Account))]
async fn list_holds(caller: Caller, account: Account, _: NoBody) -> Answer {
    ask(&caller, Operation::ListHolds { account }).await
}

/// Set more aside for a hold
#[utoipa::path(
    post, path = "/v1/accounts/{account}/holds/{hold}/increases", tag = "gateway",
    params(Account, Hold, Key), request_body = Sum
)]
async fn increase_hold(
    caller: Caller,
    account: Account,
    Hold(hold): Hold,
    id: Key,
    Body(body): Body<Sum>,
) -> Answer {
    let Sum { amount, currency, reference } = body;
    ask(&caller, Operation::IncreaseHold { account, id, hold, amount, currency, reference }).await
}

/// Turn some or all of a hold into a debit
#[utoipa::path(
    post, path = "/v1/accounts/{account}/holds/{hold}/captures", tag = "gateway",
    params(Account, Hold, Key), request_body = Sum
)]
async fn capture(
    caller: Caller,
    account: Account,
    Hold(hold): Hold,
    id: Key,
    Body(body): Body<Sum>,
) -> Answer {
    let Sum { amount, currency, reference } = body;
    ask(&caller, Operation::Capture { account, id, hold, amount, currency, reference }).await
}

/// Give back some of a hold
#[utoipa::path(
    post, path = "/v1/accounts/{account}/holds/{hold}/releases", tag = "gateway",
    params(Account, Hold, Key), request_body = Sum
)]
async fn release(
    caller: Caller,
    account: Account,
    Hold(hold): Hold,
    id: Key,
    Body(body): Body<Sum>,
) -> Answer {
    let Sum { amount, currency, reference } = body;
    ask(&caller, Operation::Release { account, id, hold, amount, currency, reference }).await
}

/// Give back all that is left of a hold
#[utoipa::path(
    delete,
    path = "/v1/accounts/{account}/holds/{hold}",
    tag = "gateway",
    params(Account, Hold, Key)
)]
async fn close_hold(caller: Caller, account: Account, Hold(hold): Hold, id: Key, _: NoBody) -> Answer {
    ask(&caller, Operation::CloseHold { account, id, hold }).await
}

/// Have authorizations, holds and increases declined
#[utoipa::path(post, path = "/v1/accounts/{account}/freeze", tag = "issuer", params(Account, Key))]
async fn freeze(caller: Caller, account: Account, id: Key, _: NoBody) -> Answer {
    ask(&caller, Operation::Freeze { account, id }).await
}

/// End a freeze
#[utoipa::path(post, path = "/v1/accounts/{account}/unfreeze", tag = "issuer", params(Account, Key))]
async fn unfreeze(caller: Caller, account: Account, id: Key, _: NoBody) -> Answer {
    ask(&caller, Operation::Unfreeze { account, id }).await
}

/// Close an account for good
///
/// Nothing more is approved. Postings, refunds that clear, credits and reversals go on, so that it can be settled.
#[utoipa::path(post, path = "/v1/accounts/{account}/close", tag = "issuer", params(Account, Key))]
async fn close_account(caller: Caller, account: Account, id: Key, _: NoBody) -> Answer {
    ask(&caller, Operation::CloseAccount { account, id }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewCurrency {
    currency: CurrencyCode,
}

/// Give a currency to an account that has none
#[utoipa::path(
    put, path = "/v1/accounts/{account}/currency", tag = "issuer",
    params(Account, Key), request_body = NewCurrency
)]
async fn set_currency(caller: Caller, account: Account, id: Key, Body(body): Body<NewCurrency>) -> Answer {
    ask(&caller, Operation::SetCurrency { account, id, currency: body.currency }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewLimit {
    limit: Balance,
}

/// Change the limit, unless the available balance is below the new one
#[utoipa::path(
    put, path = "/v1/accounts/{account}/limit", tag = "issuer",
    params(Account, Key), request_body = NewLimit
)]
async fn set_limit(caller: Caller, account: Account, id: Key, Body(body): Body<NewLimit>) -> Answer {
    ask(&caller, Operation::SetLimit { account, id, limit: body.limit }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PaymentCap {
    /// `null` removes it.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    cap: Option<Cap>,
}

/// Set the most that one authorization or hold may come to
#[utoipa::path(
    put, path = "/v1/accounts/{account}/payment-cap", tag = "issuer",
    params(Account, Key), request_body = PaymentCap
)]
async fn set_payment_cap(caller: Caller, account: Account, id: Key, Body(body): Body<PaymentCap>) -> Answer {
    ask(&caller, Operation::SetPaymentCap { account, id, cap: body.cap }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DailyCap {
    /// `null` removes it.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    cap: Option<Cap>,
    /// When the account's day starts. The default is midnight UTC.
    #[serde(default = "midnight")]
    day_starts: TimeOfDay,
}

/// Set the most that may be approved in a day
#[utoipa::path(
    put, path = "/v1/accounts/{account}/daily-cap", tag = "issuer",
    params(Account, Key), request_body = DailyCap
)]
async fn set_daily_cap(caller: Caller, account: Account, id: Key, Body(body): Body<DailyCap>) -> Answer {
    let DailyCap { cap, day_starts } = body;
    ask(&caller, Operation::SetDailyCap { account, id, cap, day_starts }).await
}

/// Read the profile
#[utoipa::path(get, path = "/v1/accounts/{account}/profile", tag = "issuer", params(Account))]
async fn read_profile(caller: Caller, account: Account, _: NoBody) -> Answer {
    ask(&caller, Operation::ReadProfile { account }).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewProfile {
    profile: Profile,
}

/// Replace the profile
#[utoipa::path(
    put, path = "/v1/accounts/{account}/profile", tag = "issuer",
    params(Account, Key), request_body = NewProfile
)]
async fn write_profile(caller: Caller, account: Account, id: Key, Body(body): Body<NewProfile>) -> Answer {
    ask(&caller, Operation::WriteProfile { account, id, profile: body.profile }).await
}

#[derive(Serialize, ToSchema)]
struct Answers {
    /// One for each request, in the same order.
    #[schema(value_type = Vec<Answer>)]
    #[serde(serialize_with = "one_at_a_time")]
    answers: Vec<(Order, Reply)>,
}

/// An answer takes many times the memory of its reply.
fn one_at_a_time<S: Serializer>(ended: &[(Order, Reply)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(ended.iter().map(|(order, reply)| answer(order, reply.clone())))
}

/// Send up to 1,000 requests at once
///
/// If any is malformed, none is sent. Otherwise each has an answer of its own: a batch is not a transaction.
#[utoipa::path(
    post, path = "/v1/batch", tag = "gateway", request_body = Batch,
    responses((status = 200, description = "Every request has ended. Read each one's `class`.", body = Answers))
)]
async fn batch(caller: Caller, Body(batch): Body<Batch>) -> Result<Response, Problem> {
    let orders = Vec::from_iter(batch.into_orders());
    if let Some(index) = orders.iter().position(|it| !it.request().is_valid_under(RulesVersion::CURRENT)) {
        let why = why_invalid(&orders[index].request());
        return Err(Problem::of(Outcome::INVALID).saying(format!("requests[{index}]: {why}; none was sent")));
    }
    let needed = orders.iter().map(|order| memory::needed_to_answer(order.request())).sum();
    let charge = memory::reserve(caller.share(), needed).await?;
    // All are awaited together, as one that is refused may have an exception to record.
    let answers = join_all(orders.into_iter().map(|order| exceptions::send(&caller, order))).await;
    Ok(memory::reserved(serde_json::to_vec(&Answers { answers }).expect("answers have a JSON form"), charge))
}
