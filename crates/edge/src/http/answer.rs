//! A reply, as JSON.

use axum::Json;
use axum::response::{IntoResponse, Response};
use client::{Decision, Reply};
use serde::{Serialize, Serializer};
use types::{AccountId, Currency, Kind, Outcome};
use utoipa::ToSchema;

use super::{Card, Id, Problem};

/// How one request ended.
#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum Answer {
    Decided(Decided),
    Undecided(Problem),
}

/// An approval or a decline, for good. A retry gets the same again.
#[derive(Debug, Serialize, ToSchema)]
pub struct Decided {
    class: DecidedClass,
    /// `ok`, or why it was declined: `insufficient_funds`, `unknown_account`, `already_reversed`,
    /// `nothing_to_reverse`, `overflow`, `account_exists`, `wrong_profile_size`, `ledger_full`, `frozen`,
    /// `over_payment_cap`, `over_daily_cap`, `unknown_hold`, `exceeds_hold`, `too_many_holds`, `already_expired`,
    /// `balance_below_limit`, `in_arrears`, `wrong_currency`, `account_closed`, `unknown_card`, `card_exists`,
    /// `card_blocked`, `already_posted`, `posted_otherwise`, `overtaken`, `unknown_payee`, `payee_closed`,
    /// `payee_has_other_currency` or `payee_overflow`. Later versions may add declines.
    outcome: String,
    /// The outcome's number: 1 for `ok`, and up to 63 for a decline.
    code: u8,
    /// The available balance just after it.
    balance: Integer,
    /// With `place`, its position in the one total order.
    slot: Integer,
    /// Compared when the slots are equal.
    place: Integer,
    /// What was approved, held, captured or given back, if partial approval, a hold or an event is concerned.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    amount: Option<Integer>,
    /// For a posting or a forced hold: how much the arrears grew.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    to_arrears: Option<Integer>,
    /// For the same: how much of a hold it used or gave back. It is 0 if none was found.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    from_hold: Option<Integer>,
    /// For an event: what it added to the posted balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    posted_change: Option<Integer>,
    /// For an event: what it added to the money that is held.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    held_change: Option<Integer>,
    /// For an event: what it added to the arrears.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    arrears_change: Option<Integer>,
    /// The card's ID, if the request was about a card.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    card: Option<String>,
    /// The card's account, if the card was read or paid with.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Integer, required = false)]
    account: Option<Integer>,
    /// Whether the card that was read is blocked.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = bool, required = false)]
    blocked: Option<bool>,
    /// In hexadecimal, if it was read. It is empty if none has been written.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    profile: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Statement, required = false)]
    statement: Option<Box<Statement>>,
}

#[derive(Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum DecidedClass {
    Decided,
}

/// What a read of an account, or of its holds, found.
#[derive(Debug, Serialize, ToSchema)]
struct Statement {
    /// What can be spent, down to the limit.
    available: Integer,
    /// That and all that is held, less any arrears.
    posted: Integer,
    /// What has been posted or held beyond the limit. Nothing is approved until credits have repaid it.
    arrears: Integer,
    /// Refunds that have not cleared. They are in neither balance.
    pending_refunds: Integer,
    /// Its number in ISO 4217.
    currency: Option<u16>,
    closed: bool,
    limit: Integer,
    frozen: bool,
    payment_cap: Option<Integer>,
    daily_cap: Option<Integer>,
    /// What counts against the daily cap.
    spent_today: Integer,
    /// The account's day starts this many seconds after midnight UTC.
    day_starts: u32,
    open_holds: u8,
    /// Only if the holds were asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    holds: Option<Vec<OpenHold>>,
}

#[derive(Debug, Serialize, ToSchema)]
struct OpenHold {
    /// The key that placed it, in 32 hexadecimal digits, as the feed and the command line write it.
    hold: String,
    /// The same as a UUIDv7 if it is one, and otherwise as a ULID.
    #[schema(deprecated)]
    id: String,
    /// The same, always as a ULID.
    #[schema(deprecated)]
    ulid: String,
    remaining: Integer,
    captured: Integer,
    /// The Unix millisecond at which it is gone.
    expires_ms: Integer,
}

/// A 64-bit integer, in a string so that JavaScript does not round it.
#[derive(Debug, ToSchema)]
#[schema(value_type = String, pattern = "^-?[0-9]+$")]
pub(super) struct Integer(i128);

impl Serialize for Integer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

pub(super) fn integer(value: impl Into<i128>) -> Integer {
    Integer(value.into())
}

impl Answer {
    /// The answer to a request of this kind.
    pub fn new(kind: Kind, reply: Reply) -> Self {
        match reply {
            Reply::Decided(decision) => Self::Decided(Decided::new(kind, &decision)),
            Reply::Refused(outcome) => Self::Undecided(Problem::of(outcome)),
            Reply::Unknown => Self::Undecided(Problem::of(Outcome::UNKNOWN)),
        }
    }

    /// The same, naming the card that it is about.
    pub fn about(mut self, card: Card) -> Self {
        if let Self::Decided(decided) = &mut self {
            decided.card = Some(card.to_string());
        }
        self
    }

    /// The same, naming the account that a card led to.
    pub fn on_account(mut self, account: AccountId) -> Self {
        if let Self::Decided(decided) = &mut self {
            decided.account = Some(integer(account.0));
        }
        self
    }
}

impl IntoResponse for Answer {
    fn into_response(self) -> Response {
        match self {
            Self::Decided(decided) => Json(decided).into_response(),
            Self::Undecided(problem) => problem.into_response(),
        }
    }
}

impl Decided {
    fn new(kind: Kind, decision: &Decision) -> Self {
        let mut decided = Self {
            class: DecidedClass::Decided,
            outcome: decision.outcome.to_string(),
            code: decision.outcome.0,
            balance: integer(decision.balance),
            slot: integer(decision.position.slot.0),
            place: integer(decision.position.place),
            amount: None,
            to_arrears: None,
            from_hold: None,
            posted_change: None,
            held_change: None,
            arrears_change: None,
            card: None,
            account: None,
            blocked: None,
            profile: None,
            statement: None,
        };
        match kind {
            Kind::READ_PROFILE => decided.profile = decision.is_ok().then(|| hex::encode(&decision.payload)),
            Kind::READ_FULL_SUMMARY | Kind::READ_FULL_STATEMENT => {
                decided.statement = Statement::new(decision, kind == Kind::READ_FULL_STATEMENT).map(Box::new);
            }
            Kind::EVENT => {
                let applied = decision.applied();
                decided.amount = applied.filter(|it| it.approved > 0).map(|it| integer(it.approved));
                decided.posted_change = applied.map(|it| integer(it.posted_change));
                decided.held_change = applied.map(|it| integer(it.held_change));
                decided.arrears_change = applied.map(|it| integer(it.arrears_change));
            }
            Kind::READ_CARD => {
                (decided.account, decided.blocked) =
                    decision.card().map(|it| (integer(it.account.0), it.is_blocked)).unzip();
            }
            _ => {
                decided.amount = decision.amount().map(integer);
                (decided.to_arrears, decided.from_hold) =
                    decision.posting().map(|it| (integer(it.to_arrears), integer(it.from_hold))).unzip();
            }
        }
        decided
    }
}

impl Statement {
    fn new(decision: &Decision, with_holds: bool) -> Option<Self> {
        let statement = decision.statement()?;
        Some(Self {
            available: integer(decision.balance),
            posted: integer(statement.posted),
            arrears: integer(statement.arrears),
            pending_refunds: integer(statement.pending_refunds),
            currency: statement.currency.map(Currency::code),
            closed: statement.is_closed,
            limit: integer(statement.limit),
            frozen: statement.is_frozen,
            payment_cap: statement.payment_cap.map(integer),
            daily_cap: statement.daily_cap.map(integer),
            spent_today: integer(statement.spent_today),
            day_starts: statement.day_starts,
            open_holds: statement.open_holds,
            holds: with_holds.then(|| statement.holds.iter().map(OpenHold::new).collect()),
        })
    }
}

impl OpenHold {
    fn new(hold: &types::OpenHold) -> Self {
        let (id, ulid) = (Id(hold.id), Id(hold.id).ulid().to_string());
        Self {
            hold: id.to_string(),
            id: id.uuid_v7().map_or_else(|| ulid.clone(), |uuid| uuid.to_string()),
            ulid,
            remaining: integer(hold.remaining),
            captured: integer(hold.captured),
            expires_ms: integer(hold.expires_millis),
        }
    }
}
