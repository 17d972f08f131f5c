//! One HTTP connection of the benchmark. It sends each request when the one before has been answered.

use check::Record;
use edge::Stream;
use edge::http::Key;
use http_body_util::BodyExt;
use hyper::Request;
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use types::{Outcome, Position, RequestId, Slot};

use super::{Clock, note_answer, note_sending};

/// A problem has only the code.
#[derive(Deserialize)]
struct Answer<'a> {
    code: u8,
    balance: Option<&'a str>,
    slot: Option<&'a str>,
    place: Option<&'a str>,
}

pub async fn converse(stream: Stream, mut records: Vec<Record>, clock: Clock) -> anyhow::Result<Vec<Record>> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    for record in &mut records {
        clock.wait_until(record.at_ns).await;
        let id = RequestId::new(record.at_ns / 1_000_000, rand::random());
        let request = Request::post(format!("/v1/accounts/{}/authorizations", record.account))
            .header("Host", "edge")
            .header("Idempotency-Key", Key(id).to_string())
            .header("Content-Type", "application/json")
            .body(format!(r#"{{"amount":"{}"}}"#, record.amount))?;
        sender.ready().await?;
        note_sending(record, clock, id);
        let body = sender.send_request(request).await?.collect().await?.to_bytes();
        let Answer { code, balance, slot, place } = serde_json::from_slice(&body)?;
        let [balance, slot, place] = [balance, slot, place].map(|text| text.unwrap_or("0"));
        let position = Position { slot: Slot(slot.parse()?), place: place.parse()? };
        note_answer(record, clock, Outcome(code), position, balance.parse()?);
    }
    Ok(records)
}
