//! One HTTP connection of the benchmark. It makes each call when the one before has been answered.
//!
//! It writes its calls by hand and only parses the responses, since a whole HTTP client costs as much as the edge does.

use std::io::Write;

use anyhow::{Context, ensure};
use check::Record;
use edge::Stream;
use edge::http::Key;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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

#[derive(Deserialize)]
struct Answers<'a> {
    #[serde(borrow)]
    answers: Vec<Answer<'a>>,
}

/// Sends the `records` singly, or in batches of the size given, each when its last request is due.
pub async fn converse(
    mut stream: Stream,
    mut records: Vec<Record>,
    batch: Option<usize>,
    clock: Clock,
) -> anyhow::Result<Vec<Record>> {
    let mut bytes = Vec::new();
    for call in records.chunks_mut(batch.unwrap_or(1)) {
        clock.wait_until(call[call.len() - 1].at_ns).await;
        write_call(call, batch.is_some(), clock, &mut bytes)?;
        stream.write_all(&bytes).await?;
        stream.flush().await?;
        let body = read_response(&mut stream, &mut bytes).await?;
        let answers = match batch {
            Some(_) => serde_json::from_slice::<Answers>(body)?.answers,
            None => vec![serde_json::from_slice(body)?],
        };
        ensure!(answers.len() == call.len(), "a batch has not one answer for each request");
        for (record, Answer { code, balance, slot, place }) in call.iter_mut().zip(answers) {
            let [balance, slot, place] = [balance, slot, place].map(|text| text.unwrap_or("0"));
            let position = Position { slot: Slot(slot.parse()?), place: place.parse()? };
            note_answer(record, clock, Outcome(code), position, balance.parse()?);
        }
    }
    Ok(records)
}

fn write_call(call: &mut [Record], is_batch: bool, clock: Clock, out: &mut Vec<u8>) -> std::io::Result<()> {
    let begin = |record: &mut Record| {
        let id = RequestId::new(record.at_ns / 1_000_000, rand::random());
        note_sending(record, clock, id);
        (record.account, Key(id), record.amount)
    };
    out.clear();
    let body = if is_batch {
        out.extend(b"POST /v1/batch HTTP/1.1\r\n");
        let requests = call.iter_mut().map(begin).map(|(account, key, amount)| {
            format!(r#"{{"kind":"authorize","account":"{account}","id":"{key}","amount":"{amount}"}}"#)
        });
        format!(r#"{{"requests":[{}]}}"#, requests.collect::<Vec<_>>().join(","))
    } else {
        let (account, key, amount) = begin(&mut call[0]);
        write!(out, "POST /v1/accounts/{account}/authorizations HTTP/1.1\r\nIdempotency-Key: {key}\r\n")?;
        format!(r#"{{"amount":"{amount}"}}"#)
    };
    write!(
        out,
        "Host: edge\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Returns its body.
async fn read_response<'a>(stream: &mut Stream, bytes: &'a mut Vec<u8>) -> anyhow::Result<&'a [u8]> {
    bytes.clear();
    loop {
        ensure!(stream.read_buf(bytes).await? > 0, "the edge has hung up");
        let mut headers = [httparse::EMPTY_HEADER; 16];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(head) = response.parse(bytes)? else { continue };
        let length = response.headers.iter().find(|it| it.name.eq_ignore_ascii_case("Content-Length"));
        let length: usize = str::from_utf8(length.context("a response has no length")?.value)?.parse()?;
        if bytes.len() >= head + length {
            return Ok(&bytes[head..]);
        }
    }
}
