//! One connection: messages are read as fast as there is space for their responses, which leave as they are ready.

use std::io;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use client::{Outcome, Reply};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::timeout;
use types::UnixTime;

use super::{Message, Step, receive};
use crate::caller::Caller;
use crate::closing::Closing;
use crate::{Order, Stream};

/// With this many responses owed, the connection is not read until one has left.
const MAX_IN_FLIGHT: usize = 1_024;
/// How long the rest of a message may take after its length. A wrong length would otherwise wait for ever.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a caller gets to take its last responses and hang up.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves a connection until it ends. What has been read by then is still answered.
pub(crate) async fn converse(stream: Stream, caller: Caller, closing: &Closing) {
    let (input, output) = tokio::io::split(stream);
    let (responses, ready) = channel(MAX_IN_FLIGHT);
    let writer = tokio::spawn(write_responses(ready, output));
    let mut input = BufReader::new(input);
    _ = read_requests(&mut input, responses, &caller, closing).await;
    _ = writer.await;
    // Closing a socket with input unread resets it, which can destroy the responses that are still on their way.
    _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut input, &mut tokio::io::sink())).await;
}

async fn read_requests(
    mut input: impl AsyncRead + Unpin,
    responses: Sender<Message>,
    caller: &Caller,
    closing: &Closing,
) -> io::Result<()> {
    let (mut bytes, mut is_closing) = (Vec::new(), pin!(closing.announced()));
    while let Ok(permit) = responses.clone().reserve_owned().await {
        let length = tokio::select! {
            biased;
            () = &mut is_closing => break,
            length = input.read_u16() => length?,
        };
        bytes.resize(length.into(), 0);
        timeout(MESSAGE_TIMEOUT, input.read_exact(&mut bytes)).await??;
        match receive(&bytes, UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default()) {
            Step::Ask(order, draft) => {
                ask(caller, &order, move |reply| _ = permit.send(draft.complete(&reply)));
            }
            Step::Respond(response) => _ = permit.send(response),
            Step::Object(response) => {
                caller.count_malformed();
                permit.send(response);
            }
            Step::Ignore => {}
            Step::HangUp => {
                caller.count_malformed();
                break;
            }
        }
    }
    Ok(())
}

/// A hold that cannot be closed may only have been overtaken, so it is then reversed before the switch is told.
fn ask(caller: &Caller, order: &Order, done: impl FnOnce(Reply) + Send + 'static) {
    let Some(reversal) = order.forestalling() else { return caller.submit(order.request(), done) };
    let same_caller = caller.clone();
    caller.submit(order.request(), move |closed| {
        if closed.outcome() != Outcome::UNKNOWN_HOLD {
            return done(closed);
        }
        same_caller.submit(reversal.request(), |reversed| {
            // A hold whose ID is too old to be reversed is too old to be placed.
            let is_harmless = [Outcome::NOTHING_TO_REVERSE, Outcome::TOO_OLD].contains(&reversed.outcome());
            done(if is_harmless { closed } else { reversed });
        });
    });
}

async fn write_responses(
    mut ready: Receiver<Message>,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let (mut responses, mut bytes) = (Vec::new(), Vec::new());
    while ready.recv_many(&mut responses, MAX_IN_FLIGHT).await > 0 {
        bytes.clear();
        responses.drain(..).for_each(|response| response.encode(&mut bytes));
        output.write_all(&bytes).await?;
        output.flush().await?;
    }
    output.shutdown().await
}
