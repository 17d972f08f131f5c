//! Takes one member's batches to the leader, and the results back.
//!
//! It keeps each batch until it is decided, and sends it again to a new leader, as a Clockwork sequencer does in a new
//! epoch. Request IDs make that safe, and gateways need not notice an election.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future;
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::Sender;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use types::{NodeId, Ticket};

use super::Raft;
use super::network::{Call, Network, Reply};
use super::pipe::Pipe;
use super::proposer::Proposer;
use crate::front::{Batch, Decided, Finished};

const BETWEEN_TRIES: Duration = Duration::from_millis(2);

pub struct Sequencer {
    me: NodeId,
    network: Network,
    proposer: Proposer,
    batches: UnboundedReceiver<Batch>,
    finished: Sender<Finished>,
    undecided: VecDeque<(Vec<Ticket>, Bytes)>,
}

impl Sequencer {
    pub fn new(
        me: NodeId,
        network: Network,
        proposer: Proposer,
        batches: UnboundedReceiver<Batch>,
        finished: Sender<Finished>,
    ) -> Self {
        Self { me, network, proposer, batches, finished, undecided: VecDeque::new() }
    }

    pub async fn run(mut self, raft: Raft) {
        let mut metrics = raft.server_metrics();
        loop {
            let leader = metrics.borrow_watched().current_leader;
            let change = async {
                while metrics.changed().await.is_ok() && metrics.borrow_watched().current_leader == leader {}
            };
            tokio::select! {
                () = change => {}
                _ = self.follow(leader.map(|leader| NodeId(leader.into()))) => tokio::time::sleep(BETWEEN_TRIES).await,
            }
        }
    }

    async fn follow(&mut self, leader: Option<NodeId>) -> anyhow::Result<Infallible> {
        let mut route = match leader {
            None => future::pending().await,
            Some(leader) if leader == self.me => Route::Here(self.proposer.clone(), FuturesOrdered::new()),
            Some(leader) => Route::Away(Box::new(self.network.dial(leader).await?)),
        };
        self.undecided.iter().for_each(|(_, commands)| route.send(commands.clone()));
        loop {
            tokio::select! {
                biased;
                Some(Batch { tickets, commands }) = self.batches.recv() => {
                    let commands = Bytes::from(commands);
                    route.send(commands.clone());
                    self.undecided.push_back((tickets, commands));
                }
                decided = route.next_decision(), if !self.undecided.is_empty() => {
                    let decided = Some(decided?);
                    let (tickets, _) = self.undecided.pop_front().expect("one is undecided");
                    self.finished.send(Finished { tickets, decided })?;
                }
            }
        }
    }
}

/// The way to one leader. Decisions come back in the order of their batches.
enum Route {
    Here(Proposer, FuturesOrdered<oneshot::Receiver<Decided>>),
    Away(Box<Pipe<Call, Reply>>),
}

impl Route {
    fn send(&mut self, commands: Bytes) {
        match self {
            Self::Here(proposer, decisions) => decisions.push_back(proposer.submit(commands)),
            Self::Away(pipe) => pipe.queue(&Call::Forward(commands)),
        }
    }

    async fn next_decision(&mut self) -> anyhow::Result<Decided> {
        match self {
            Self::Here(_, decisions) => Ok(decisions.next().await.expect("one is undecided")?),
            Self::Away(pipe) => match pipe.receive().await? {
                Reply::Decided(decided) => Ok(decided),
                _ => unreachable!("a batch was forwarded"),
            },
        }
    }
}
