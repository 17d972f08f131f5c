//! A change as a line of JSON.

use std::io::{self, Write};

use client::feed::{Bookmark, Change};
use serde::Serialize;
use serde_json::json;
use serde_json::ser::{CompactFormatter, Formatter};
use types::feed::Detail;
use types::{Annotations, Choice, Currency, Event, RequestId};

#[derive(Serialize)]
struct Line<'a> {
    /// Whatever `--after` takes.
    position: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    bookmark: Option<String>,
    slot: u64,
    place: i64,
    time_micros: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    wall_micros: Option<u64>,
    account: u64,
    id: &'a str,
    kind: &'static str,
    outcome: &'static str,
    amount: i64,
    available_change: i64,
    posted_change: i64,
    balance: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    arrears_change: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<u16>,
    #[serde(skip_serializing_if = "str::is_empty")]
    retrieval_number: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    merchant: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    merchant_name: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    card: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    category: Option<u16>,
    #[serde(skip_serializing_if = "str::is_empty")]
    author: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    on_behalf_of: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    terms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cap_day: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    repeat: Option<u8>,
    #[serde(flatten)]
    detail: Option<serde_json::Value>,
}

/// Writes a number as a string if a parser with doubles would round it (RFC 7493).
pub struct Exact;

impl Exact {
    const MOST: u64 = (1 << 53) - 1;
}

impl Formatter for Exact {
    fn write_u64<W: ?Sized + Write>(&mut self, out: &mut W, number: u64) -> io::Result<()> {
        if number <= Self::MOST {
            CompactFormatter.write_u64(out, number)
        } else {
            write!(out, "\"{number}\"")
        }
    }

    fn write_i64<W: ?Sized + Write>(&mut self, out: &mut W, number: i64) -> io::Result<()> {
        if number.unsigned_abs() <= Self::MOST {
            CompactFormatter.write_i64(out, number)
        } else {
            write!(out, "\"{number}\"")
        }
    }
}

pub fn write(change: &Change, bookmark: Option<Bookmark>, out: &mut impl Write) -> io::Result<()> {
    let (mut id, mut hold) = ([0; 32], [0; 32]);
    let Annotations {
        currency,
        category,
        retrieval_number,
        merchant,
        merchant_name,
        card,
        on_behalf_of,
        author,
        ..
    } = change.annotations();
    let bookmark = bookmark.map(|it| it.to_string());
    let line = Line {
        position: bookmark.clone().unwrap_or_else(|| change.position.to_string()),
        bookmark,
        slot: change.position.slot.0,
        place: change.position.place,
        time_micros: change.time.0 / 1_000,
        wall_micros: (change.wall != change.time).then_some(change.wall.0 / 1_000),
        account: change.account.0,
        id: digits(change.id, &mut id),
        kind: change.kind_name(),
        outcome: change.outcome_name(),
        amount: change.amount,
        available_change: change.available_change,
        posted_change: change.posted_change,
        balance: change.balance,
        hold: change.named_hold().map(|it| digits(it, &mut hold)),
        arrears_change: Some(change.arrears_change).filter(|&it| it != 0),
        currency: currency.map(Currency::code),
        retrieval_number,
        merchant,
        merchant_name,
        card: card.map(|card| format!("{:032x}", card.0)),
        category,
        author,
        on_behalf_of,
        terms: Some(change.terms).filter(|&it| it != 0),
        cap_day: Some(change.cap_day).filter(|&it| it != 0),
        repeat: change.annotations().is_repeat.then_some(1),
        detail: change.detail.as_deref().map(|detail| fields_of(change, detail)),
    };
    line.serialize(&mut serde_json::Serializer::with_formatter(&mut *out, Exact))?;
    out.write_all(b"\n")
}

/// What an event, an exception or a resolution adds to its line.
fn fields_of(change: &Change, detail: &Detail) -> serde_json::Value {
    let of_event = |&Event { step, class, is_refund, fee, is_final, digest, .. }: &Event,
                    (name, value): (&str, _)| {
        json!({
            "step": step.to_string(), "class": class.name(), "refund": is_refund, "fee": fee, "final": is_final,
            "digest": format!("{digest:016x}"), name: value,
        })
    };
    match detail {
        Detail::Event { event, approved, .. } => of_event(event, ("approved", json!(approved))),
        Detail::Transfer { counterparty, debited } => {
            json!({ "counterparty": counterparty.0, "debited": debited.0 })
        }
        Detail::Exception(exception) => {
            of_event(&exception.event, ("key", json!(change.exception_key().map(|key| key.to_string()))))
        }
        Detail::Resolution(resolution) | Detail::Resolved(resolution) => {
            let (choice, purchase, step) = match resolution.choice {
                Choice::Dismiss => ("dismiss", None, None),
                Choice::Purchase(purchase, step) => ("purchase", Some(purchase), Some(step.to_string())),
                Choice::New(purchase) => ("new", Some(purchase), None),
                Choice::Earlier(posting) => ("earlier", Some(posting), None),
            };
            let purchase = purchase.map(|id| format!("{:032x}", id.0));
            json!({ "key": resolution.key.to_string(), "choice": choice, "purchase": purchase, "step": step })
        }
    }
}

/// The same object, to be part of another.
pub fn to_value(change: &Change) -> serde_json::Value {
    let mut line = Vec::new();
    write(change, None, &mut line).expect("memory takes any write");
    serde_json::from_slice(&line).expect("it is JSON")
}

/// An ID as the other commands spell it.
fn digits(id: RequestId, buffer: &mut [u8; 32]) -> &str {
    hex::encode_to_slice(id.0.to_be_bytes(), buffer).expect("two digits for each byte");
    str::from_utf8(buffer).expect("digits are text")
}
