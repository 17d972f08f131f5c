//! An answer has space only for an outcome's number, so the reason for `invalid` is worked out from the request.

use types::{Event, Kind, Request, RulesVersion};

/// What the texts of a reference must be.
pub const REFERENCE_RULE: &str = "a retrieval number is up to 12 printable ASCII characters, and a merchant up to 15; a merchant's name is up to 120 \
     bytes of UTF-8, without control characters";

/// Why a request that was refused as `invalid` was so, and what to do about it.
pub fn why_invalid(request: &Request<'_>) -> String {
    let Some((request, annotations)) = request.split() else { return REFERENCE_RULE.into() };
    let amount = request.amount.cast_signed();
    let limit = request.payload.first_chunk().map(|&limit| i64::from_le_bytes(limit));
    match (request.kind, limit) {
        (Kind::EVENT, _) if request.id.if_given().is_none() => {
            "an ID that begins with 48 zero bits names no purchase".into()
        }
        _ if Event::parse(&request).is_some_and(|it| it.lacks_step_or_reference()) => {
            "a row needs a step, and its acquirer reference number as its `digest`".into()
        }
        (Kind::OPEN | Kind::WRITE_PROFILE, _) if annotations.has_description() => {
            "an opening or a profile names no card and no merchant's name".into()
        }
        (Kind::TRANSFER, Some(to)) if to.cast_unsigned() == request.account.0 => {
            "`to` is the payer; a transfer needs two accounts".into()
        }

        _ if request.is_valid_under(RulesVersion::CURRENT) => {
            "the time in its ID is over 60 s ahead of the ledger's; check the sender's clock".into()
        }
        (Kind::EVENT, _) if let Some(why) = why_senseless(&request) => why.into(),
        (Kind::OPEN, Some(limit)) if amount < limit => format!(
            "the balance {amount} is below the limit {limit}; the limit is the lowest that the balance may go, so \
             a credit line of {size} is a limit of -{size}",
            size = limit.unsigned_abs()
        ),
        _ if Request { amount: 1, ..request }.is_valid_under(RulesVersion::CURRENT) => {
            format!("the amount must be from 1 to {} minor units", i64::MAX)
        }
        _ => "its kind is unknown, or a value other than its amount is out of range".into(),
    }
}

fn why_senseless(request: &Request<'_>) -> Option<&'static str> {
    Event::from_payload(request.amount.cast_signed(), request.payload.try_into().ok()?).ok()?.check().err()
}
