//! The paths that the archive answers. The doc comments here are the OpenAPI document's text.

use std::sync::Arc;

use archive::{Change, FeedPosition, History, Query, View, format_time};
use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use types::{AccountId, Annotations, Kind, Outcome, RequestId, Slot, UnixTime};
use utoipa::openapi::schema::{AnyOf, KnownFormat, Object, Schema, SchemaFormat, Type};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::answer::{Integer, integer};
use super::input::{NoBody, QueryText, from_path};
use super::value::{Account, Balance, Bounds};
use super::waiting::{look_for_id, look_until, present_slot};
use super::{Card, Id, Problem};
use crate::archived::{Archived, Unanswered};
use crate::caller::Caller;

const NOT_FOUND: &str = "`not_found`: the archive has no such request, up to the time in `detail`. \
                         `invalid`: this edge has no archive.";
const BEHIND: &str = "The archive cannot be read, or is too far behind. Try again.";

pub fn all() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(find_authorization))
        .routes(routes!(search_authorizations))
        .routes(routes!(list_transactions))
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
    /// The merchant's name for the cardholder.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    merchant_name: Option<String>,
    /// The ID of the card that paid.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    card: Option<String>,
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
        let Annotations {
            currency,
            category,
            retrieval_number,
            merchant,
            merchant_name,
            card,
            author,
            on_behalf_of,
            ..
        } = change.annotations();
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
            merchant_name: given(merchant_name),
            card: card.map(|card| Card(card).to_string()),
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

/// A request that was found by its key alone.
#[derive(Debug, Serialize, ToSchema)]
struct Namesake {
    account: Integer,
    #[serde(flatten)]
    found: Authorization,
}

#[derive(Debug, Serialize, ToSchema)]
struct Namesakes {
    /// One for each account that has the key.
    authorizations: Vec<Namesake>,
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
    /// The `slot` of an answer that the list must include, or `now` for every answer so far.
    #[param(schema_with = through_schema)]
    through: Option<String>,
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

fn through_schema() -> Schema {
    let now = Object::builder().schema_type(Type::String).enum_values(Some(["now"]));
    AnyOf::builder().item(position_schema()).item(now).into()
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
    /// The query, and whether it waits for the archive.
    fn parse(text: &str) -> Result<(Query, bool), Problem> {
        let Self { from, until, before, through, limit } =
            serde_urlencoded::from_str(text).map_err(|error| Problem::malformed("query", error))?;
        let time = |name, text: Option<String>| {
            text.map(|text| parse_time(&text).map_err(|advice| Problem::malformed(name, advice))).transpose()
        };
        let before = before.map(|text| text.parse::<FeedPosition>()).transpose();
        let before = before.map_err(|_| Problem::malformed("before", "give the `next` of a page"))?;
        if through.as_ref().is_some_and(|text| text != "now" && text.parse::<FeedPosition>().is_err()) {
            return Err(Problem::malformed("through", "give the `slot` of an answer, or `now`"));
        }
        let query = Query::new(time("from", from)?, time("until", until)?, before, limit);
        Ok((query.map_err(|advice| Problem::malformed("limit", advice))?, through.is_some()))
    }
}

impl From<Unanswered> for Problem {
    fn from(unanswered: Unanswered) -> Self {
        match unanswered {
            Unanswered::Ambiguous => Self::new(StatusCode::CONFLICT, unanswered.to_string()),
            _ => Self::of(unanswered.outcome()).saying(unanswered.to_string()),
        }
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
        (status = 404, body = Problem, content_type = "application/problem+json", description = NOT_FOUND),
        (status = 503, body = Problem, content_type = "application/problem+json", description = BEHIND)
    )
)]
async fn find_authorization(
    caller: Caller,
    Account(account): Account,
    Named(Id(id)): Named,
    _: NoBody,
) -> Result<Json<Authorization>, Problem> {
    let history = current_history(&caller, AccountId(account), id).await?;
    authorization(&caller, &history)?.map(Json).ok_or_else(|| none_decided(id, history.coverage))
}

/// Find a request by its key alone
///
/// A key counts only within its account, so several accounts may have it. It waits for a recent key as the lookup on an account does.
#[utoipa::path(
    get, path = "/v1/authorizations/{id}", tag = "issuer",
    params(("id" = inline(Id), Path, description = "The request's key.")),
    responses(
        (status = 200, description = "The requests with this key.", body = Namesakes),
        (status = 404, body = Problem, content_type = "application/problem+json", description = NOT_FOUND),
        (
            status = 409, body = Problem, content_type = "application/problem+json",
            description = "Over 100 accounts have this key. Name the account."
        ),
        (status = 503, body = Problem, content_type = "application/problem+json", description = BEHIND)
    )
)]
async fn search_authorizations(
    caller: Caller,
    Named(Id(id)): Named,
    _: NoBody,
) -> Result<Json<Namesakes>, Problem> {
    let archive = archive_for(&caller, Kind::READ_STATEMENT)?;
    let search = move |view: &View| Ok((view.accounts_with(id)?, view.coverage()?));
    let look = || archive.look(caller.share(), move |archive| archive.read(search));
    // Positions follow real time across shards too, so a read of any account comes after every answer.
    let (accounts, coverage) = look_for_id(&caller, AccountId(0), id, look, |it| !it.is_empty()).await?;
    let mut authorizations = Vec::new();
    // Each account's shard must confirm what is shown of it.
    for account in accounts {
        let found = authorization(&caller, &current_history(&caller, account, id).await?)?;
        authorizations.extend(found.map(|found| Namesake { account: integer(account.0), found }));
    }
    if authorizations.is_empty() {
        Err(none_decided(id, coverage))
    } else {
        Ok(Json(Namesakes { authorizations }))
    }
}

/// `None` if the history has no first decision.
fn authorization(caller: &Caller, history: &History) -> Result<Option<Authorization>, Problem> {
    let Some(first) = history.original() else { return Ok(None) };
    let may_see = |change: &&Change| caller.may_request(change.kind_to_permit());
    if !may_see(&first) {
        return Err(Problem::of(Outcome::FORBIDDEN));
    }
    Ok(Some(Authorization {
        first: (&history.as_it_stands(first)).into(),
        reversed: history.is_reversed(),
        reversals: history.reversals().filter(may_see).map(Transaction::from).collect(),
        archive: history.coverage.into(),
    }))
}

fn none_decided(id: RequestId, coverage: archive::Coverage) -> Problem {
    let through = format_time(coverage.through.time);
    Problem::not_found(match coverage.since.filter(|_| coverage.begins_too_late_for(id)).map(format_time) {
        Some(since) => {
            format!("none was decided from {since} to {through}, and the archive may lack earlier ones")
        }
        None => format!("none was decided up to {through}"),
    })
}

/// What the archive has under `id`, once it has the request or has got far enough to say that there was none.
async fn current_history(caller: &Caller, account: AccountId, id: RequestId) -> Result<History, Problem> {
    let archive = archive_for(caller, Kind::AUTHORIZE)?;
    let find = move |view: &View, coverage| Ok((view.history(account, id, coverage)?, coverage));
    let look = || caller.look_up(archive, account, find);
    Ok(look_for_id(caller, account, id, look, |history| history.original().is_some()).await?.0)
}

/// List an account's transactions, newest first
///
/// The archive answers, and is a second or two behind the ledger. With `through` the call waits up to 3 s for it. Declines are listed too.
#[utoipa::path(
    get, path = "/v1/accounts/{account}/transactions", tag = "issuer", params(Account, Paging),
    responses(
        (status = 200, description = "One page.", body = Transactions),
        (status = 503, body = Problem, content_type = "application/problem+json", description = BEHIND)
    )
)]
async fn list_transactions(
    QueryText(text): QueryText,
    caller: Caller,
    Account(account): Account,
    _: NoBody,
) -> Result<Json<Transactions>, Problem> {
    let (query, waits) = Paging::parse(&text)?;
    let archive = archive_for(&caller, Kind::READ_STATEMENT)?;
    let account = AccountId(account);
    // A transfer's answer has the slot of its debit, and only the present is sure to be after its credit.
    let through = if waits { present_slot(&caller, account).await? } else { Slot(0) };
    let list = move |view: &View, coverage: archive::Coverage| {
        let page = (coverage.through.slot >= through).then(|| view.transactions(account, &query, coverage));
        Ok((page.transpose()?, coverage))
    };
    let page = look_until(|| caller.look_up(archive, account, list.clone()), |page, _| page).await?;
    Ok(Json(Transactions {
        transactions: page.changes.iter().map(Transaction::from).collect(),
        next: page.next.map(|position| position.to_string()),
        archive: page.coverage.into(),
    }))
}
