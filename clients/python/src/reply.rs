//! Replies as plain values, from which `_replies.py` makes its own types.

use client::{Currency, OpenHold, Outcome};
use pyo3::IntoPyObject;

/// The outcome's code, and the rest if it was decided.
#[derive(IntoPyObject)]
pub struct Reply(u8, Option<Decision>);

/// The balance, the position, the node, and the payload unless it is empty.
#[derive(IntoPyObject)]
struct Decision(i64, (u64, u64), u16, Option<Payload>);

/// The optional fields are readings of it, which mean nothing if it is a profile.
#[derive(IntoPyObject)]
struct Payload {
    amount: Option<u64>,
    statement: Option<Statement>,
    posting: Option<(u64, u64)>,
    card: Option<(u64, bool)>,
    applied: Option<(u64, i64, i64, i64)>,
    payload: Vec<u8>,
}

#[derive(IntoPyObject)]
struct Statement {
    posted: i64,
    limit: i64,
    payment_cap: Option<u64>,
    daily_cap: Option<u64>,
    spent_today: u64,
    day_starts: u32,
    frozen: bool,
    open_holds: u8,
    holds: Vec<(u128, u64, u64, u64)>,
    arrears: u64,
    pending_refunds: u64,
    currency: Option<u16>,
    closed: bool,
}

impl From<client::Reply> for Reply {
    fn from(reply: client::Reply) -> Self {
        match reply {
            client::Reply::Decided(decision) => Self(decision.outcome.0, Some(decision.into())),
            client::Reply::Refused(outcome) => Self(outcome.0, None),
            client::Reply::Unknown => Self(Outcome::UNKNOWN.0, None),
        }
    }
}

impl From<client::Decision> for Decision {
    fn from(decision: client::Decision) -> Self {
        let client::Decision { balance, position, node, .. } = decision;
        let payload = (!decision.payload.is_empty()).then(|| decision.into());
        Self(balance, (position.slot.0, position.place), node.0, payload)
    }
}

impl From<client::Decision> for Payload {
    fn from(decision: client::Decision) -> Self {
        Self {
            amount: decision.amount(),
            statement: decision.statement().map(Statement::from),
            posting: decision.posting().map(|posting| (posting.from_hold, posting.to_arrears)),
            card: decision.card().map(|card| (card.account.0, card.is_blocked)),
            applied: decision
                .applied()
                .map(|it| (it.approved, it.posted_change, it.held_change, it.arrears_change)),
            payload: decision.payload,
        }
    }
}

impl From<client::Statement> for Statement {
    fn from(statement: client::Statement) -> Self {
        let fields = |hold: &OpenHold| (hold.id.0, hold.remaining, hold.captured, hold.expires_millis);
        Self {
            posted: statement.posted,
            limit: statement.limit,
            payment_cap: statement.payment_cap,
            daily_cap: statement.daily_cap,
            spent_today: statement.spent_today,
            day_starts: statement.day_starts,
            frozen: statement.is_frozen,
            open_holds: statement.open_holds,
            holds: statement.holds.iter().map(fields).collect(),
            arrears: statement.arrears,
            pending_refunds: statement.pending_refunds,
            currency: statement.currency.map(Currency::code),
            closed: statement.is_closed,
        }
    }
}
