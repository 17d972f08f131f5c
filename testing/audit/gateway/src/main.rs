//! A gateway written from docs/gateways/gateways.md, through which the audit calls the Rust client.
//!
//!     audit-gateway CERTIFICATES NUMBER BALLAST REPLICAS ADDRESS...
//!
//! Each line of input is a call, `tag kind account id amount payload`, and each line of output its reply,
//! `tag nanoseconds class outcome slot place balance payload`. Kinds and payloads are those of docs/reference/wire.md,
//! in hexadecimal after an `x`. The same client also carries BALLAST payments a second: see [`ballast`].

mod ballast;

use std::io::stdin;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clockwork_client::{
    AccountId, Client, Credentials, Endpoints, Folder, Grid, Kind, Options, Pending, Reply, RequestId,
};

fn main() -> Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [certificates, number, rate, replicas, addresses @ ..] = &words[..] else {
        bail!("usage: audit-gateway CERTIFICATES NUMBER BALLAST REPLICAS ADDRESS...");
    };
    let (number, rate, replicas) = (number.parse()?, rate.parse()?, replicas.parse()?);
    let folder = Folder(certificates.into());
    let credentials = Credentials::load(&folder, &folder.holder("issuer"))?.watch()?;
    let shards = u16::try_from(addresses.len())? / u16::from(replicas);
    let endpoints = Endpoints::resolve(credentials, Grid::new(replicas, shards), addresses)?;
    let options = Options { number, ..Options::default() };
    let client = Client::connect(endpoints, options)?;
    let ballast = ballast::start(&client, number, rate);
    println!("ready");
    relay(&client)?;
    ballast.finish()
}

/// Makes each call as it is read, until the input ends and every reply is written.
fn relay(client: &Client) -> Result<()> {
    let (calls, replies) = sync_channel(1 << 16);
    let writer = thread::spawn(move || write_replies(&replies));
    for line in stdin().lines() {
        let line = line?;
        let (tag, request) = line.split_once(' ').context("a call has no tag")?;
        calls.send((tag.into(), Instant::now(), call(client, request)?))?;
    }
    drop(calls);
    writer.join().expect("the writer only prints");
    Ok(())
}

/// Writes replies as they end, so that a slow one does not make the others look late.
fn write_replies(calls: &Receiver<(String, Instant, Pending)>) {
    let mut open = Vec::new();
    loop {
        match calls.recv_timeout(Duration::from_micros(250)) {
            Ok(call) => open.push(call),
            Err(RecvTimeoutError::Disconnected) if open.is_empty() => return,
            Err(_) => {}
        }
        for (tag, called, pending) in open.extract_if(.., |(.., pending)| pending.is_ready()) {
            let took = called.elapsed().as_nanos();
            println!("{tag} {took} {}", describe(pending.wait()));
        }
    }
}

/// Goes through the client's named methods, so that their encoding is audited too.
fn call(client: &Client, request: &str) -> Result<Pending> {
    let [kind, account, id, amount, payload] = request.split(' ').collect::<Vec<_>>()[..] else {
        bail!("a call has five fields after its tag");
    };
    let (account, id) = (AccountId(account.parse()?), RequestId(id.parse()?));
    let (amount, mut payload) = (amount.parse()?, hex::decode(&payload[1..])?);
    payload.resize(16, 0);
    let detail = u128::from_le_bytes(payload[..].try_into()?);
    let (hold, lifetime) = (RequestId(detail), Duration::from_millis(detail as u64));
    let cap = Some(amount).filter(|&cap| cap != u64::MAX);
    Ok(match Kind(kind.parse()?) {
        Kind::AUTHORIZE => client.authorize(account, id, amount),
        Kind::CREDIT => client.credit(account, id, amount),
        Kind::READ => client.balance(account),
        Kind::REVERSE => client.reverse(account, id),
        Kind::AUTHORIZE_UP_TO => client.authorize_up_to(account, id, amount),
        Kind::PLACE_HOLD => client.place_hold(account, id, amount, lifetime),
        Kind::PLACE_HOLD_UP_TO => client.place_hold_up_to(account, id, amount, lifetime),
        Kind::INCREASE_HOLD => client.increase_hold(account, id, hold, amount),
        Kind::CAPTURE => client.capture(account, id, hold, amount),
        Kind::RELEASE => client.release(account, id, hold, amount),
        Kind::REDUCE_HOLD => client.reduce_hold(account, id, hold, amount),
        Kind::CLOSE_HOLD => client.close_hold(account, id, hold),
        Kind::READ_SUMMARY => client.read_summary(account),
        Kind::READ_STATEMENT => client.read_statement(account),
        Kind::FREEZE => client.freeze(account, id),
        Kind::UNFREEZE => client.unfreeze(account, id),
        Kind::SET_PAYMENT_CAP => client.set_payment_cap(account, id, cap),
        Kind::SET_LIMIT => client.set_limit(account, id, amount.cast_signed()),
        _ => bail!("the audit does not send kind {kind} this way"),
    })
}

fn describe(reply: Reply) -> String {
    match reply {
        Reply::Decided(decision) => format!(
            "decided {} {} {} {} x{}",
            decision.outcome.0,
            decision.position.slot,
            decision.position.place,
            decision.balance,
            hex::encode(&decision.payload)
        ),
        Reply::Refused(outcome) => format!("refused {} 0 0 0 x", outcome.0),
        Reply::Unknown => "unknown 0 0 0 0 x".into(),
    }
}
