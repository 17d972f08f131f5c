//! The paths that the archive answers. The doc comments here are the OpenAPI document's text.

use std::sync::Arc;
use std::time::Duration;

use archive::{Change, FeedPosition, History, Query, format_time};
use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use client::Reply;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use tokio::time::{Instant, sleep};
use types::{AccountId, Annotations, Kind, Outcome, RequestId, Slot, UnixTime};
use utoipa::openapi::schema::{AnyOf, KnownFormat, Object, Schema, SchemaFormat, Type};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Integer, integer};
use super::input::{NoBody, QueryText, from_path};
use super::value::{Account, Balance, Bounds};
use super::{Id, Problem};
use crate::archived::{Archived, Unanswered};
use crate::caller::Caller;
use crate::order::Order;

/// A request is usually decided within this long of the time in its key. Until the archive is past that, a lookup that
/// misses waits for the archive to catch up, so that a caller who has an answer is not told that there was none.
const USUAL_DELAY_MILLIS: u64 = 60_000;
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

pub fn all() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(find_authorization)).routes(routes!(list_transactions))
}

/// One change to an account, as the feed has it.
#[derive(Debug, Serialize, ToSchema)]
struct Transaction {
    /// The request's key. A reversal has that of what it reverses, and an expiry that of its hold.
    id: String,
    /// Such as `authorize`, `place_hold`, `reverse` or `expire_hold`.
    kind: &'static str,
    /// `ok`, or why it was declined.
    outcome: &'static str,
    /// The outcome's number.
    code: u8,
    /// When it was decided, in ledger time and RFC 3339.
    time: String,
    /// The same by the wall clocks, which is the time to show to people. It differs for a while after an outage or a leap of the clocks.
    wall: String,
    /// With `place`, its position in the one total order.
    slot: Integer,
    place: Integer,
    /// What was asked for. Reversals, closings and expiries have what they gave back.
    amount: Integer,
    /// What it added to the available balance.
    available_change: Integer,
    /// What it added to the posted balance.
    posted_change: Integer,
    /// What it added to the arrears.
    arrears_change: Integer,
    /// The available balance just after it.
    balance: Integer,
    /// The hold that it places, names or ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    hold: Option<String>,
    /// For a step of a transfer: the other account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    counterparty: Option<Integer>,
    /// The currency that the request named, by its three digits in ISO 4217.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    currency: Option<String>,
    /// The merchant category code.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    category: Option<String>,
    /// The retrieval reference number.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    retrieval_number: Option<String>,
    /// The merchant's ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    merchant: Option<String>,
    /// The certificate that sent it, if it is an issuer's request, cannot be declined, or came late.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    author: Option<String>,
    /// The certificate of the caller for whom an edge sent it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    on_behalf_of: Option<String>,
}

impl From<&Change> for Transaction {
    fn from(change: &Change) -> Self {
        let Annotations { currency, category, retrieval_number, merchant, author, on_behalf_of, .. } =
            change.annotations();
        let given = |text: &str| (!text.is_empty()).then(|| text.into());
        Self {
            id: Id(change.id).to_string(),
            kind: change.kind_name(),
            outcome: change.outcome_name(),
            code: change.outcome.0,
            time: format_time(change.time),
            wall: format_time(change.wall),
            slot: integer(change.position.slot.0),
            place: integer(change.position.place),
            amount: integer(change.amount),
            available_change: integer(change.available_change),
            posted_change: integer(change.posted_change),
            arrears_change: integer(change.arrears_change),
            balance: integer(change.balance),
            hold: change.hold.map(|hold| Id(hold).to_string()),
            counterparty: change.counterparty().map(|it| integer(it.0)),
            currency: currency.map(|currency| currency.to_string()),
            category: category.map(|code| format!("{code:04}")),
            retrieval_number: given(retrieval_number),
            merchant: given(merchant),
            author: given(author),
            on_behalf_of: given(on_behalf_of),
        }
    }
}

/// What the archive covered when it answered.
#[derive(Debug, Serialize, ToSchema)]
struct Coverage {
    /// It had every change up to the end of this slot.
    through_slot: Integer,
    /// That slot's time.
    through_time: String,
    /// It may lack changes from before this time. Only if it began late or has a gap.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    gapless_since: Option<String>,
}

impl From<archive::Coverage> for Coverage {
    fn from(archive::Coverage { since, through, .. }: archive::Coverage) -> Self {
        Self {
            through_slot: integer(through.slot.0),
            through_time: format_time(through.time),
            gapless_since: since.map(format_time),
        }
    }
}

/// A request's first decision, and what has become of it.
#[derive(Debug, Serialize, ToSchema)]
struct Authorization {
    #[serde(flatten)]
    first: Transaction,
    /// Whether a reversal has given it back in full.
    reversed: bool,
    /// Its reversals in order, with partial and declined ones.
    reversals: Vec<Transaction>,
    archive: Coverage,
}

#[derive(Debug, Serialize, ToSchema)]
struct Transactions {
    /// Newest first. There may be fewer than `limit`, or none, although another page follows.
    transactions: Vec<Transaction>,
    /// Give this as `before` to get the next page. The last page has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    next: Option<String>,
    archive: Coverage,
}

/// The ID that a path names.
struct Named(Id);

impl<S: Sync> FromRequestParts<S> for Named {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        from_path(parts, "id").await.map(Self)
    }
}

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Paging {
    /// Only changes from this time on, such as `2027-01-05T09:30:00Z`. A date is its midnight in UTC.
    #[param(schema_with = time_schema)]
    from: Option<String>,
    /// Only changes from before this time.
    #[param(schema_with = time_schema)]
    until: Option<String>,
    /// The `next` of the previous page.
    #[param(schema_with = position_schema)]
    before: Option<String>,
    /// The most that the page may have. The default is 100.
    #[param(nullable = false, minimum = 1, maximum = 1000)]
    limit: Option<usize>,
}

fn time_schema() -> Schema {
    let text =
        |format| Object::builder().schema_type(Type::String).format(Some(SchemaFormat::KnownFormat(format)));
    AnyOf::builder().item(text(KnownFormat::DateTime)).item(text(KnownFormat::Date)).into()
}

fn position_schema() -> Object {
    let slots = Bounds(0..=i128::from(Slot::NEVER.0) - 1);
    let pattern = format!(r"^{}(\.{})?$", slots.pattern(), Balance::BOUNDS.pattern());
    Object::builder().schema_type(Type::String).pattern(Some(pattern)).build()
}

/// A time outside the ledger's range is before or after every change.
fn parse_time(text: &str) -> Result<UnixTime, &'static str> {
    let parse = |text: &str| OffsetDateTime::parse(text, &Rfc3339);
    let time = parse(text).or_else(|_| parse(&format!("{text}T00:00:00Z")));
    let time =
        time.or(Err("give a date, or a time such as 2027-01-05T09:30:00Z, with %2B for a plus sign"))?;
    Ok(UnixTime(time.unix_timestamp_nanos().clamp(0, u64::MAX.into()) as u64))
}

impl Paging {
    fn parse(text: &str) -> Result<Query, Problem> {
        let Self { from, until, before, limit } =
            serde_urlencoded::from_str(text).map_err(|error| Problem::malformed("query", error))?;
        let time = |name, text: Option<String>| {
            text.map(|text| parse_time(&text).map_err(|advice| Problem::malformed(name, advice))).transpose()
        };
        let before = before.map(|text| text.parse::<FeedPosition>()).transpose();
        let before = before.map_err(|_| Problem::malformed("before", "give the `next` of a page"))?;
        Query::new(time("from", from)?, time("until", until)?, before, limit)
            .map_err(|advice| Problem::malformed("limit", advice))
    }
}

impl From<Unanswered> for Problem {
    fn from(unanswered: Unanswered) -> Self {
        Self::of(unanswered.outcome()).saying(unanswered.to_string())
    }
}

/// The edge's archive, for a caller that may send requests of this kind.
fn archive_for(caller: &Caller, kind: Kind) -> Result<&Arc<Archived>, Problem> {
    if !caller.may_request(kind) {
        return Err(Problem::of(Outcome::FORBIDDEN));
    }
    caller.archive().ok_or_else(|| {
        Problem::new(
            StatusCode::NOT_FOUND,
            "this edge has no archive; name one in the cluster file, or with --archive",
        )
    })
}

/// Look up an authorization, or any other request, by its key
///
/// The archive answers, and is a second or two behind the ledger: `archive` says how far it reached. If it lacks a recent
/// key, the call waits up to 3 s for it to catch up. A transfer has the outcome of its end, or else `in_transit`.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/authorizations/{id}", tag = "gateway",
    params(Account, ("id" = inline(Id), Path, description = "The request's key.")),
    responses(
        (status = 200, description = "The request was decided.", body = Authorization),
        (
            status = 404, body = Problem, content_type = "application/problem+json",
            description = "`not_found`: the archive has no such request, up to the time in `detail`. \
                           `invalid`: this edge has no archive."
        ),
        (
            status = 503, body = Problem, content_type = "application/problem+json",
            description = "The archive cannot be read, or is too far behind. Try again."
        )
    )
)]
async fn find_authorization(
    caller: Caller,
    Account(account): Account,
    Named(Id(id)): Named,
    _: NoBody,
) -> Result<Json<Authorization>, Problem> {
    let history = current_history(&caller, AccountId(account), id).await?;
    let Some(first) = history.original() else {
        let through = format_time(history.coverage.through.time);
        let since = history.coverage.since.filter(|_| history.coverage.begins_too_late_for(id));
        return Err(Problem::not_found(match since.map(format_time) {
            Some(since) => {
                format!("none was decided from {since} to {through}, and the archive may lack earlier ones")
            }
            None => format!("none was decided up to {through}"),
        }));
    };
    let may_see = |change: &&Change| caller.may_request(change.kind_to_permit());
    if !may_see(&first) {
        return Err(Problem::of(Outcome::FORBIDDEN));
    }
    Ok(Json(Authorization {
        first: (&history.as_it_stands(first)).into(),
        reversed: history.is_reversed(),
        reversals: history.reversals().filter(may_see).map(Transaction::from).collect(),
        archive: history.coverage.into(),
    }))
}

/// What the archive has under `id`, once it has the request or has got far enough to say that there was none.
async fn current_history(caller: &Caller, account: AccountId, id: RequestId) -> Result<History, Problem> {
    let archive = archive_for(caller, Kind::AUTHORIZE)?;
    let look = || caller.look_up(archive, account, move |view, coverage| view.history(account, id, coverage));
    let (mut history, deadline) = (look().await?, Instant::now() + LONGEST_WAIT);
    if history.original().is_some()
        || history.coverage.through.time.millis() > id.millis() + USUAL_DELAY_MILLIS
    {
        return Ok(history);
    }
    // Whatever has been answered for this account has an earlier position than a read that is sent now.
    let Reply::Decided(read) = caller.send(Order::read(Kind::READ, account).request()).await else {
        return Err(Problem::of(Outcome::UNAVAILABLE));
    };
    while history.original().is_none() && history.coverage.through.slot < read.position.slot {
        if Instant::now() >= deadline {
            let through = format_time(history.coverage.through.time);
            let detail = format!("the archive has only reached {through}; try again");
            return Err(Problem::of(Outcome::ARCHIVE_BEHIND).saying(detail));
        }
        sleep(BETWEEN_LOOKS).await;
        history = look().await?;
    }
    Ok(history)
}

/// List an account's transactions, newest first
///
/// The archive answers, and is a second or two behind the ledger. Declines are listed too.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/transactions", tag = "issuer", params(Account, Paging),
    responses((status = 200, description = "One page.", body = Transactions))
)]
async fn list_transactions(
    QueryText(text): QueryText,
    caller: Caller,
    Account(account): Account,
    _: NoBody,
) -> Result<Json<Transactions>, Problem> {
    let query = Paging::parse(&text)?;
    let archive = archive_for(&caller, Kind::READ_STATEMENT)?;
    let account = AccountId(account);
    let page = caller
        .look_up(archive, account, move |view, coverage| view.transactions(account, &query, coverage))
        .await?;
    Ok(Json(Transactions {
        transactions: page.changes.iter().map(Transaction::from).collect(),
        next: page.next.map(|position| position.to_string()),
        archive: page.coverage.into(),
    }))
}
