//! The calling side of the links between members. Appends are pipelined, and heartbeats have a link of their own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use bytes::Bytes;
use config::Cluster;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use tls::{Credentials, Session};
use tokio::net::TcpStream;
use tokio::time::timeout;
use types::NodeId;

use super::Types;
use super::pipe::Pipe;
use crate::front::Decided;

/// As many as a follower takes on at once.
pub const APPENDS_IN_FLIGHT: usize = 64;
/// A link that owes a reply for this long is dialled again.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub enum Call {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    /// A batch of commands for the leader.
    Forward(Bytes),
}

/// Calls of one kind are answered in order.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    Appended(StreamAppendResult<Types>),
    Voted(VoteResponse<Types>),
    Decided(Decided),
}

#[derive(Clone)]
pub struct Network {
    cluster: Arc<Cluster>,
    credentials: Credentials,
}

impl Network {
    pub fn new(cluster: Cluster, credentials: Credentials) -> Self {
        Self { cluster: Arc::new(cluster), credentials }
    }

    pub async fn dial(&self, member: NodeId) -> anyhow::Result<Pipe<Call, Reply>> {
        let socket = TcpStream::connect(self.cluster.node(member).transfer.resolve()?).await?;
        let session = Session::connect(&self.credentials, &self.cluster.identity_of(member))?;
        timeout(TIMEOUT, Pipe::shake_hands(socket, session)).await?
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, member: u8, _: &EmptyNode) -> Link {
        Link { network: self.clone(), member: NodeId(member.into()), idle: None }
    }
}

pub struct Link {
    network: Network,
    member: NodeId,
    /// A pipe comes back here only when it owes no reply.
    idle: Option<Pipe<Call, Reply>>,
}

impl Link {
    async fn take_pipe(&mut self) -> Result<Pipe<Call, Reply>, Unreachable<Types>> {
        match self.idle.take() {
            Some(pipe) => Ok(pipe),
            None => self.network.dial(self.member).await.map_err(unreachable),
        }
    }

    async fn ask_for_vote(&mut self, call: Call) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let mut pipe = self.take_pipe().await?;
        pipe.queue(&call);
        let Reply::Voted(response) = reply(&mut pipe).await? else { unreachable!("a vote was asked for") };
        self.idle = Some(pipe);
        Ok(response)
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let mut results = self.stream_append(stream::iter([request]), option).await?;
        Ok(results.try_next().await?.expect("a request has a result"))
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(async move {
            let pipe = self.take_pipe().await?;
            let appends = Appends { link: self, pipe, requests: requests.fuse(), in_flight: 0 };
            Ok(stream::try_unfold(Some(appends), |appends| async {
                let Some(appends) = appends else { return Ok(None) };
                appends.next_result().await
            })
            .boxed())
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Call::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Call::PreVote(request)).await
    }

    /// Snapshots are not sent. To go on without a living member would flatter the group, so that ends the trial.
    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        _: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        self.take_pipe().await?;
        panic!("member {} has fallen behind the entries that are kept", self.member.0)
    }
}

/// A stream of appends to one follower.
struct Appends<'a, S> {
    link: &'a mut Link,
    pipe: Pipe<Call, Reply>,
    requests: stream::Fuse<S>,
    in_flight: usize,
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Appends<'_, S> {
    /// Sends requests until a result comes. A rejection ends the stream, and its pipe with it.
    async fn next_result(mut self) -> Result<Option<(AppendResult<Types>, Option<Self>)>, RPCError<Types>> {
        loop {
            tokio::select! {
                biased;
                Some(request) = self.requests.next(), if self.in_flight < APPENDS_IN_FLIGHT => {
                    self.pipe.queue(&Call::Append(request));
                    self.in_flight += 1;
                }
                reply = reply(&mut self.pipe), if self.in_flight > 0 => {
                    let Reply::Appended(result) = reply? else { unreachable!("an append was asked for") };
                    self.in_flight -= 1;
                    let rest = result.is_ok().then_some(self);
                    return Ok(Some((result.map_err(Into::into), rest)));
                }
                else => {
                    self.link.idle = Some(self.pipe);
                    return Ok(None);
                }
            }
        }
    }
}

async fn reply(pipe: &mut Pipe<Call, Reply>) -> Result<Reply, Unreachable<Types>> {
    let reply = timeout(TIMEOUT, pipe.receive()).await;
    reply.unwrap_or_else(|_| Err(anyhow!("the member is silent"))).map_err(unreachable)
}

fn unreachable(error: anyhow::Error) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(error))
}
