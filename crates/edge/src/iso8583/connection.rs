//! One connection: messages are read as fast as there is space for their responses, which leave as they are ready.

use std::io;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use client::Outcome;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::task::JoinSet;
use tokio::time::timeout;
use types::{AccountId, LinkedCard, UnixTime};

use super::{Ending, Message, Step, Task, receive};
use crate::caller::Caller;
use crate::closing::Closing;
use crate::share::Charge;
use crate::{Order, Stream};

/// With this many responses owed, the connection is not read until one has left.
const MAX_IN_FLIGHT: usize = 1_024;
/// About what a response takes in memory, besides the fields that it repeats.
const RESPONSE_BYTES: usize = 1_024;
/// What a connection keeps of its buffers for later messages.
const KEPT_BYTES: usize = 16 << 10;
/// How long the rest of a message may take after its length. A wrong length would otherwise wait for ever.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a caller gets to take its last responses and hang up.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves a connection until it ends. What has been read by then is still answered.
pub(crate) async fn converse(stream: Stream, caller: Caller, closing: &Closing) {
    let (input, output) = tokio::io::split(stream);
    let (responses, ready) = channel(MAX_IN_FLIGHT);
    // In a set, the writer ends too if this is dropped.
    let mut writer = JoinSet::new();
    writer.spawn(write_responses(ready, output));
    let mut input = BufReader::new(input);
    _ = read_requests(&mut input, responses, &caller, closing).await;
    _ = writer.join_next().await;
    // Closing a socket with input unread resets it, which can destroy the responses that are still on their way.
    _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut input, &mut tokio::io::sink())).await;
}

async fn read_requests(
    mut input: impl AsyncRead + Unpin,
    responses: Sender<(Message, Charge)>,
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
        let charge = caller.share().reserve(RESPONSE_BYTES + usize::from(length)).await;
        let respond = move |response| _ = permit.send((response, charge));
        bytes.resize(length.into(), 0);
        if !matches!(timeout(MESSAGE_TIMEOUT, input.read_exact(&mut bytes)).await, Ok(Ok(_))) {
            caller.report_unreadable("a message is shorter than its length says");
            break;
        }
        match receive(&bytes, UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default()) {
            Step::Ask(task, draft) => begin(task, caller, move |ending| respond(draft.complete(&ending))),
            Step::Respond(response) => respond(response),
            Step::Object(response) => {
                caller.count_malformed();
                respond(response);
            }
            Step::Ignore => {}
            Step::HangUp => {
                caller.report_unreadable("a message does not begin with four ASCII digits");
                break;
            }
        }
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES);
    }
    Ok(())
}

/// Calls `done` with the ending. A message that is one request does without a task of its own, which takes processor time.
fn begin(mut task: Task, caller: &Caller, done: impl FnOnce(Ending) + Send + 'static) {
    task.has_archive = caller.archive().is_some();
    let caller = &caller.clone().with_id_in_rows(task.id_in_rows).with_undone(task.undone);
    let (runtime, own_caller) = (Handle::current(), caller.clone());
    let order = task.only_order().filter(|_| caller.cards().is_none());
    let in_full = move |done| _ = runtime.spawn(perform_and_tell(task, own_caller, done));
    let Some(order) = order else { return in_full(done) };
    caller.submit(order.request(), move |reply| match reply.outcome() {
        // These take further requests. The first one is then merely retried.
        Outcome::RENAMED | Outcome::ALREADY_REVERSED | Outcome::ALREADY_POSTED => in_full(done),
        _ => done(reply.into()),
    });
}

async fn perform_and_tell(task: Task, caller: Caller, done: impl FnOnce(Ending)) {
    done(perform(&task, &caller).await);
}

/// Finds the card's account, and acts on it. Without a card key, the card's number is the account's.
async fn perform(task: &Task, caller: &Caller) -> Ending {
    let card = match caller.cards() {
        None => LinkedCard { account: AccountId(task.card), is_blocked: false },
        Some(cards) => {
            match cards.find(caller, task.card).await.and_then(|it| it.link.ok_or(Outcome::UNKNOWN_CARD)) {
                Ok(card) => card,
                Err(refusal) => return client::Reply::Refused(refusal).into(),
            }
        }
    };
    task.carry_out(card, |order: Order| caller.send(order.request())).await
}

async fn write_responses(
    mut ready: Receiver<(Message, Charge)>,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let (mut responses, mut bytes) = (Vec::new(), Vec::new());
    while ready.recv_many(&mut responses, MAX_IN_FLIGHT).await > 0 {
        responses.iter().for_each(|(response, _)| response.encode(&mut bytes));
        output.write_all(&bytes).await?;
        output.flush().await?;
        responses.clear();
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES);
    }
    output.shutdown().await
}
