//! One connection: messages are read as fast as there is room for their responses, which leave as they are ready.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::timeout;
use wire::UnixTime;

use super::{Message, Step, receive};
use crate::Stream;
use crate::caller::Caller;

/// With this many responses owed, the connection is not read until one has left.
const MAX_IN_FLIGHT: usize = 1_024;
/// How long the rest of a message may take after its length. A wrong length would otherwise wait for ever.
const MESSAGE_PATIENCE: Duration = Duration::from_secs(10);

/// Serves a connection until it ends. What has been read by then is still answered.
pub(crate) async fn converse(stream: Stream, caller: Caller) {
    let (input, output) = tokio::io::split(stream);
    let (responses, ready) = channel(MAX_IN_FLIGHT);
    let writer = tokio::spawn(write_responses(ready, output));
    _ = read_requests(BufReader::new(input), responses, &caller).await;
    _ = writer.await;
}

async fn read_requests(
    mut input: impl AsyncRead + Unpin,
    responses: Sender<Message>,
    caller: &Caller,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    while let Ok(room) = responses.clone().reserve_owned().await {
        bytes.resize(input.read_u16().await?.into(), 0);
        timeout(MESSAGE_PATIENCE, input.read_exact(&mut bytes)).await??;
        match receive(&bytes, UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default()) {
            Step::Ask(order, draft) => {
                caller.submit(order.request(), move |reply| _ = room.send(draft.complete(&reply)));
            }
            Step::Respond(response) => _ = room.send(response),
            Step::Ignore => {}
            Step::HangUp => break,
        }
    }
    Ok(())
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
