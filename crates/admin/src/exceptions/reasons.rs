//! Why an event becomes an exception.

use client::Decision;
use types::{Currency, Outcome};

/// What a reason means, and what to do about it.
pub fn explain(reason: Outcome) -> &'static str {
    match reason {
        Outcome::ID_CONFLICT => {
            "its step or its reference has been used for another event, it was dismissed on an unknown card, its step's row was posted elsewhere, or its purchase has had a row without a reference"
        }
        Outcome::NO_CURRENCY => "its account has no currency; set one, and send it again",
        Outcome::OTHER_CURRENCY => "its account has another currency; correct it, and send it again",
        Outcome::NO_ACCOUNT => "there is no such account; open that, and send it again",
        Outcome::UNKNOWN_CARD => "its card leads to no account; link that, and send it again",
        Outcome::AFTER_ROW => "it reverses what a row has cleared, which only a refund takes back",
        Outcome::RECORD_FULL => "its purchase has as many events as it may",
        Outcome::BEFORE_UPGRADE => "its purchase began before the upgrade; see `clockwork resolve --earlier`",
        Outcome::NO_PURCHASE_ID => {
            "it has no life-cycle ID; for a row from before the upgrade, see `clockwork resolve --earlier`"
        }
        Outcome::MAY_BE_CAPTURED => "its hold has a capture of another amount, which may be this payment",
        Outcome::NO_SUCH_HOLD => {
            "its account has not had that hold; correct the account or the hold, and send it again"
        }
        Outcome::OUT_OF_RANGE => "it would take the balance out of its range",
        Outcome::TOO_OLD => {
            "the archive cannot give its purchase's whole record, as after a gap, so it may have been posted"
        }
        Outcome::INVALID => {
            "the ledger cannot take it, as when the time in its ID is yet to come, or a row lacks its step or its reference"
        }
        Outcome::FORBIDDEN => "its sender was not allowed to send it, and may have made it up",
        Outcome::UNKNOWN => "it was resolved, but the archive no longer has its first record",
        Outcome::UNREADABLE => "its message could not be understood",
        _ => "the ledger has not applied it",
    }
}

/// Whether the cause lies outside the event's purchase, so that the event belongs under its own ID once that is mended.
pub fn is_mendable(reason: Outcome) -> bool {
    use Outcome as O;
    [O::NO_CURRENCY, O::NO_ACCOUNT, O::UNKNOWN_CARD, O::OUT_OF_RANGE, O::FORBIDDEN].contains(&reason)
}

/// Whether the same event can never be applied, whoever sends it again.
pub fn is_lasting(reason: Outcome) -> bool {
    use Outcome as O;
    [O::ID_CONFLICT, O::OTHER_CURRENCY, O::AFTER_ROW, O::BEFORE_UPGRADE, O::NO_PURCHASE_ID, O::UNREADABLE]
        .contains(&reason)
}

/// Why the account of this `summary` would take no event in `currency`.
pub fn obstacle(summary: &Decision, currency: Option<Currency>) -> Option<Outcome> {
    let Some(statement) = summary.statement() else { return Some(Outcome::NO_ACCOUNT) };
    match (statement.currency, currency?) {
        (None, _) => Some(Outcome::NO_CURRENCY),
        (Some(has), named) => (has != named).then_some(Outcome::OTHER_CURRENCY),
    }
}
