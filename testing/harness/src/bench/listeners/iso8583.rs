//! One ISO 8583 connection of the benchmark. It sends each message when it is due, whatever is in flight.

use anyhow::{Context, ensure};
use check::Record;
use edge::Stream;
use edge::iso8583::{Field, Message, MessageType};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use types::{Outcome, Position, RequestId, Slot};

use super::{Clock, note_answer, note_sending};

/// A message's trace number is its index here, and has six digits.
const MOST_MESSAGES: usize = 1_000_000;

pub async fn converse(stream: Stream, records: Vec<Record>, clock: Clock) -> anyhow::Result<Vec<Record>> {
    ensure!(records.len() <= MOST_MESSAGES, "too many messages for each connection; use more --connections");
    let (input, output) = tokio::io::split(stream);
    let answers = tokio::spawn(receive(BufReader::new(input), records.clone(), clock));
    let sent = send(output, records, clock).await?;
    let whole =
        |(answered, Record { id_low, id_high, sent_ns, .. })| Record { id_low, id_high, sent_ns, ..answered };
    Ok(answers.await??.into_iter().zip(sent).map(whole).collect())
}

async fn send(
    mut output: impl AsyncWrite + Unpin,
    mut records: Vec<Record>,
    clock: Clock,
) -> anyhow::Result<Vec<Record>> {
    let mut bytes = Vec::new();
    for (trace, record) in records.iter_mut().enumerate() {
        let mut message = Message::new(MessageType(200));
        message.set(Field::CARD, format!("{:016}", record.account));
        message.set(Field::PROCESSING_CODE, "000000");
        message.set(Field::AMOUNT, format!("{:012}", record.amount));
        message.set(Field::TRACE, format!("{trace:06}"));
        message.set(Field::ACQUIRER, "4711");
        message.set(Field::TERMINAL, format!("{:08}", record.gateway));
        message.set(Field::CURRENCY, "978");
        let purchase = RequestId::new(record.at_ns / 1_000_000, rand::random());
        message.set(Field::LIFE_CYCLE, format!("{:032x}P01", purchase.0));
        bytes.clear();
        message.encode(&mut bytes);
        clock.wait_until(record.at_ns).await;
        note_sending(record, clock, purchase);
        output.write_all(&bytes).await?;
        output.flush().await?;
    }
    Ok(records)
}

async fn receive(
    mut input: impl AsyncRead + Unpin,
    mut records: Vec<Record>,
    clock: Clock,
) -> anyhow::Result<Vec<Record>> {
    let mut bytes = Vec::new();
    for _ in 0..records.len() {
        bytes.resize(input.read_u16().await?.into(), 0);
        input.read_exact(&mut bytes).await?;
        let (response, soundness) = Message::decode(&bytes).context("a response has no type")?;
        soundness?;
        let record = records.get_mut(response.number(Field::TRACE)? as usize);
        let record = record.filter(|it| it.answered_ns == 0).context("a response matches no open request")?;
        let (outcome, position, balance) = read(&response).context("a response is not as documented")?;
        note_answer(record, clock, outcome, position, balance);
    }
    Ok(records)
}

fn read(response: &Message) -> Option<(Outcome, Position, i64)> {
    let text = |field| str::from_utf8(response.get(field)?).ok();
    let name = if text(Field::RESPONSE_CODE)? == "00" { "ok" } else { text(Field::REASON)? };
    let outcome = (0..=u8::MAX).map(Outcome).find(|outcome| outcome.name() == Some(name))?;
    let Some(position) = text(Field::POSITION) else { return Some((outcome, Position::default(), 0)) };
    let (slot, place) = position.split_at_checked(20)?;
    let position = Position { slot: Slot(slot.parse().ok()?), place: place.parse().ok()? };
    Some((outcome, position, text(Field::BALANCES)?.strip_prefix("0002978C")?.parse().ok()?))
}
