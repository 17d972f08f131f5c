//! The leader's batching. A few entries are in flight, and every batch that arrives meanwhile joins the next.
//!
//! So a busy leader makes larger entries instead of more of them. Each costs five syncs however small it is, so
//! the leader can also keep to one entry in each millisecond.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;
use types::{Entry, ReplicaId, UnixTime};

use super::Raft;
use super::machine::Proposal;
use crate::front::Decided;

/// The most requests in a member's batch.
pub const BATCH_SIZE: usize = 4_096;
/// Each batch is a sequencer of its entry, which gives its commands their positions.
const BATCHES_IN_AN_ENTRY: usize = 64;
/// An entry takes no more batches once it is this large.
const ENTRY_BYTES: usize = 1 << 20;
/// Clockwork's slot, and the shortest time that tokio can wait.
const PACE: Duration = Duration::from_millis(1);

struct Submitted {
    commands: Bytes,
    tell: oneshot::Sender<Decided>,
}

#[derive(Clone)]
pub struct Proposer(mpsc::UnboundedSender<Submitted>);

impl Proposer {
    pub fn start(raft: Raft, entries_in_flight: usize, is_paced: bool) -> Self {
        let (submit, mut waiting) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut in_flight = FuturesUnordered::new();
            let mut pace = tokio::time::interval(PACE);
            pace.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let mut may_propose = true;
            loop {
                tokio::select! {
                    Some(()) = in_flight.next() => {}
                    _ = pace.tick(), if !may_propose => may_propose = true,
                    Some(first) = waiting.recv(), if may_propose && in_flight.len() < entries_in_flight => {
                        may_propose = !is_paced;
                        let (proposal, listeners) = gather(first, &mut waiting);
                        in_flight.push(propose(&raft, proposal, listeners));
                    }
                    else => return,
                }
            }
        });
        Self(submit)
    }

    /// The receiver fails if this member does not lead. The batch may then be applied or not.
    pub fn submit(&self, commands: Bytes) -> oneshot::Receiver<Decided> {
        let (tell, decided) = oneshot::channel();
        self.0.send(Submitted { commands, tell }).expect("the proposer outlives its handles");
        decided
    }
}

fn gather(
    first: Submitted,
    waiting: &mut mpsc::UnboundedReceiver<Submitted>,
) -> (Proposal, Vec<oneshot::Sender<Decided>>) {
    let (mut body, mut listeners, mut next) = (Vec::new(), Vec::new(), Some(first));
    while let Some(Submitted { commands, tell }) = next {
        Entry::push_frame(&mut body, ReplicaId(listeners.len() as u8), &commands);
        listeners.push(tell);
        let has_space = listeners.len() < BATCHES_IN_AN_ENTRY && body.len() < ENTRY_BYTES;
        next = has_space.then(|| waiting.try_recv().ok()).flatten();
    }
    let now = SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970");
    (Proposal { time: UnixTime(0) + now, body: body.into() }, listeners)
}

async fn propose(raft: &Raft, proposal: Proposal, listeners: Vec<oneshot::Sender<Decided>>) {
    if let Ok(response) = raft.client_write(proposal).await {
        for (listener, decided) in listeners.into_iter().zip(response.data) {
            _ = listener.send(decided);
        }
    }
}
