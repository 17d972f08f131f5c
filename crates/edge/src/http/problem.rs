//! Every answer that is not a decision, as RFC 9457 has it.

use std::fmt::Display;

use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use types::{Class, Outcome};
use utoipa::ToSchema;

pub const MEDIA_TYPE: &str = "application/problem+json";

/// A request that was not decided. `class` says whether it can have had an effect.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// `urn:clockwork:` and the outcome.
    r#type: String,
    /// The same for every problem of this type.
    title: &'static str,
    /// The HTTP status, which in a batch is what a single call would have got.
    status: u16,
    /// What was wrong, and what to do next.
    detail: String,
    class: Undecided,
    /// `unknown`, `unavailable`, `overloaded`, `too_old`, `id_conflict`, `invalid`, `forbidden`, `archive_behind`, `archive_damaged`, `wrong_card_key`, `no_currency`,
    /// for an event the reason of its exception, for a
    /// payment with a card `unknown_card`, for a link `unknown_account`, or for a lookup `not_found`.
    outcome: String,
    /// The outcome's number.
    code: u8,
}

/// `refused`: this call had no effect. `unknown`: it may have been applied, or may still be.
#[derive(Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Undecided {
    Refused,
    Unknown,
}

impl Problem {
    /// A refusal by the cluster, or `unknown`.
    pub(super) fn of(outcome: Outcome) -> Self {
        let (status, title, detail) = wording(outcome);
        Self {
            r#type: format!("urn:clockwork:{outcome}"),
            title,
            status: status.as_u16(),
            detail: detail.into(),
            class: if outcome.class() == Class::Unknown { Undecided::Unknown } else { Undecided::Refused },
            outcome: outcome.to_string(),
            code: outcome.0,
        }
    }

    /// A call that the edge itself finds invalid.
    pub(super) fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        Self { status: status.as_u16(), ..Self::of(Outcome::INVALID) }.saying(detail)
    }

    /// A lookup that found nothing. It has no outcome of the ledger's, and so takes the number of `invalid`.
    pub(super) fn not_found(detail: String) -> Self {
        let (r#type, outcome) = ("urn:clockwork:not_found".into(), "not_found".into());
        Self {
            r#type,
            outcome,
            title: "The archive has no such request",
            ..Self::new(StatusCode::NOT_FOUND, detail)
        }
    }

    pub(super) fn malformed(place: &str, mistake: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, format!("{place}: {mistake}"))
    }

    pub(super) fn saying(self, detail: impl Into<String>) -> Self {
        Self { detail: detail.into(), ..self }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("it was a status");
        let mut response = (status, [(CONTENT_TYPE, MEDIA_TYPE)], Json(self)).into_response();
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

fn wording(outcome: Outcome) -> (StatusCode, &'static str, &'static str) {
    match outcome {
        Outcome::INVALID => (StatusCode::CONFLICT, "The request is invalid", "the ledger cannot use it"),
        Outcome::TOO_OLD => (
            StatusCode::CONFLICT,
            "The key is too old",
            "an earlier call with this key may have been applied; if the key is new, check your clock",
        ),
        Outcome::ID_CONFLICT => (
            StatusCode::CONFLICT,
            "The key was used for another request",
            "repeat the first request exactly, or use a fresh key",
        ),
        Outcome::UNKNOWN_CARD => (StatusCode::CONFLICT, "The card is unknown", "link it to an account first"),
        Outcome::WRONG_CARD_KEY => {
            (StatusCode::SERVICE_UNAVAILABLE, "The edge has the wrong card key", client::CardKey::ADVICE)
        }
        Outcome::UNKNOWN_ACCOUNT => (StatusCode::CONFLICT, "The account is unknown", "open it first"),
        Outcome::FORBIDDEN => (
            StatusCode::FORBIDDEN,
            "The caller may not do this",
            "both the caller and the edge need an issuer's certificate for it",
        ),
        Outcome::ARCHIVE_BEHIND => (
            StatusCode::SERVICE_UNAVAILABLE,
            "The archive is behind",
            "the key is too old for the ledger alone; retry later with the same key",
        ),
        Outcome::ARCHIVE_DAMAGED => (
            StatusCode::INTERNAL_SERVER_ERROR,
            "The archive is damaged",
            "a file of the archive is missing or damaged; the edge's log names it",
        ),
        Outcome::NO_CURRENCY => {
            (StatusCode::CONFLICT, "The account has no currency", "give it one, and send the request again")
        }
        Outcome::BEFORE_UPGRADE => (
            StatusCode::CONFLICT,
            "The purchase began before the upgrade",
            "it has moved no money; an event is now an exception, and a posting or capture is left to its clearing row",
        ),
        Outcome::RESOLVED => (
            StatusCode::CONFLICT,
            "The event has been resolved",
            "a person has dismissed it, or applied it elsewhere; do not send it again",
        ),
        _ if (Outcome::OTHER_CURRENCY..=Outcome::OUT_OF_RANGE).contains(&outcome) => (
            StatusCode::CONFLICT,
            "The event cannot be applied",
            "it has moved no money, and `clockwork exceptions` lists it for a person",
        ),
        Outcome::OVERLOADED => (
            StatusCode::TOO_MANY_REQUESTS,
            "There is no room just now",
            "slow down, and retry with the same key",
        ),
        _ if outcome.class() == Class::Refused => {
            (StatusCode::SERVICE_UNAVAILABLE, "The cluster did not take it", "retry later with the same key")
        }
        _ => (
            StatusCode::GATEWAY_TIMEOUT,
            "The outcome is unknown",
            "it may have been applied; retry with the same key, or reverse it",
        ),
    }
}
