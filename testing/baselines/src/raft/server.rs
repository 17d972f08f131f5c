//! The answering side of the links between members.

use std::pin::pin;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesOrdered};
use tls::{Credentials, Session};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::Raft;
use super::network::{APPENDS_IN_FLIGHT, Call, Reply};
use super::pipe::Pipe;
use super::proposer::Proposer;

pub async fn serve(listener: TcpListener, credentials: Credentials, raft: Raft, proposer: Proposer) {
    loop {
        let (socket, _) = listener.accept().await.expect("a member has descriptors to spare");
        // Any error closes the connection, and the caller tries again.
        tokio::spawn(answer_calls(socket, credentials.clone(), raft.clone(), proposer.clone()));
    }
}

async fn answer_calls(
    socket: TcpStream,
    credentials: Credentials,
    raft: Raft,
    proposer: Proposer,
) -> anyhow::Result<()> {
    let mut pipe = Pipe::<Reply, Call>::shake_hands(socket, Session::accept(&credentials)?).await?;
    let (appends, mut requests) = mpsc::channel(APPENDS_IN_FLIGHT);
    // Openraft ends this stream at a rejection, and the caller closes the connection when it reads that.
    let mut appended = pin!(raft.stream_append(stream::poll_fn(move |it| requests.poll_recv(it))).fuse());
    let mut decisions = FuturesOrdered::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = appended.next() => pipe.queue(&Reply::Appended(result?.map_err(Into::into))),
            Some(decided) = decisions.next() => {
                pipe.queue(&Reply::Decided(Result::context(decided, "this member does not lead")?));
            }
            call = pipe.receive() => match call? {
                Call::Append(request) => _ = appends.send(request).await,
                Call::PreVote(request) => pipe.queue(&Reply::Voted(raft.pre_vote(request).await?)),
                Call::Vote(request) => pipe.queue(&Reply::Voted(raft.vote(request).await?)),
                Call::Forward(commands) => decisions.push_back(proposer.submit(commands)),
            },
        }
    }
}
