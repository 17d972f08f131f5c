//! What other threads tell the core thread.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use net::Wakeup;
use protocol::recover::{Consent, Testimonies};
use protocol::{BackupReadRequest, CallId, CopyReply, DrainBlocker, FeedService, PeerRequest};
use storage::Done;
use tls::{Decryptor, Encryptor};
use types::fault_injection::Faults;
use types::feed::Call;
use types::{ArbiterReply, Budgets, Configuration, Epoch, Grid, MemberId, NodeId, ShardId, Slot};

use crate::NodeError;
use crate::addresses::Route;
use crate::admin::ProcessReport;
use crate::disk::SharedStore;
use crate::members::Life;

/// More than there are threads that post, so that in practice none of them waits.
pub(crate) const CAPACITY: usize = 1_024;

pub(crate) enum Input {
    /// A disk job is done, and took this long.
    Disk(Life, Done, Duration),
    /// Another thread has met something that the process cannot go on from.
    Failed(NodeError),
    /// One member cannot use its folder.
    MemberFailed(Life, NodeError),
    Arbiter(Life, ArbiterReply),
    /// A peer's call. The caller is hung up on if the responder is dropped.
    Call(NodeId, PeerRequest, Responder<CopyReply>),
    /// A backup's call, likewise.
    BackupRead(ShardId, BackupReadRequest, Responder<CopyReply>),
    /// More of the reply to a member's call has come.
    ReplyProgress(Life, CallId),
    /// How a member's call to a peer ended.
    Reply {
        life: Life,
        source: NodeId,
        call: CallId,
        reply: Option<CopyReply>,
    },
    /// What the cluster file says now.
    Grid(Grid),
    MinCopies(u8),
    Route(NodeId, Route),
    /// One more key that a peer may send frames under.
    Decryptor(NodeId, Box<Decryptor>, Responder<()>),
    /// The key for frames to a peer from now on.
    Encryptor(NodeId, Box<Encryptor>),
    /// What the replica may do for this call of a reader of the feed, which may need a new entry (Rule 15).
    /// It is answered with `None` if this process has no replica of the shard.
    Frontier(ShardId, Call, Responder<Option<(SharedStore, FeedService)>>),
    /// The slot of a read that is put through the log for such a reader, or `None` if that is not decided.
    Barrier(ShardId, Responder<Option<Slot>>),
    /// A reader of the feed asks which history the shard has.
    Lineage(ShardId, Responder<Option<Box<types::Lineage>>>),
    /// Such a reader asks how the shard's epochs ended.
    Ended(ShardId, Responder<Option<Vec<types::Ended>>>),
    Order(Order),
}

/// What an operator wants of the core thread.
pub(crate) enum Order {
    Report(Responder<ProcessReport>),
    Configuration(Responder<Option<Configuration>>),
    /// The shard of its replica, if it has one.
    ReplicaShard(Responder<Option<ShardId>>),
    /// The reply is the slot in which that shard decided it, if it did.
    RaiseBudgets(Budgets, Responder<Option<Slot>>),
    Testify(ShardId, Responder<Testimonies>),
    SetFaults(Box<Faults>, Responder<()>),
    /// Why it would refuse to drain, if it would.
    NeedToStay(Responder<Option<DrainBlocker>>),
    /// These nodes of the process then stay away, and the others start again. It is answered with the reason, if the node refuses.
    Drain(Box<types::NodeSet>, Responder<Option<DrainBlocker>>),
    AcceptLoss(Consent, Responder<()>),
    AcceptTime(Responder<()>),
    FindSuccessor(Responder<()>),
    /// The only epoch in which it holds, the child's number, and the spares that it should get.
    Split(Epoch, ShardId, Box<types::NodeSet>, Responder<Result<(), protocol::SplitRefusal>>),
    CancelSplit(Responder<()>),
    /// It is answered with whether a replica of that shard has taken it.
    GiveUp(MemberId, Epoch, Responder<bool>),
}

/// Takes the core thread's answer back to the thread that asked.
pub(crate) struct Responder<T>(Sender<T>);

impl<T> Responder<T> {
    /// A responder, and where its answer will come.
    pub(crate) fn new() -> (Self, Receiver<T>) {
        let (sender, answer) = bounded(1);
        (Self(sender), answer)
    }

    /// Never blocks. The asker may have given up by now.
    pub(crate) fn respond(self, answer: T) {
        _ = self.0.try_send(answer);
    }
}

/// The end that the other threads hold.
#[derive(Clone)]
pub(crate) struct Inbox {
    inputs: Sender<Input>,
    wakeup: Arc<Wakeup>,
}

impl Inbox {
    pub(crate) fn new() -> io::Result<(Self, Receiver<Input>)> {
        let (inputs, receiver) = bounded(CAPACITY);
        Ok((Self { inputs, wakeup: Arc::new(Wakeup::new()?) }, receiver))
    }

    pub(crate) fn wakeup(&self) -> Arc<Wakeup> {
        Arc::clone(&self.wakeup)
    }

    /// Waits while the inbox is full. Once the core thread has stopped, the process is about to, and the input is dropped.
    pub(crate) fn post(&self, input: Input) {
        _ = self.inputs.send(input);
        self.wakeup.ring();
    }

    /// Posts a question and waits for the answer. `None` if `timeout` runs out first.
    pub(crate) fn ask<T>(
        &self,
        timeout: Duration,
        question: impl FnOnce(Responder<T>) -> Input,
    ) -> Option<T> {
        let (responder, answer) = Responder::new();
        self.inputs.send_timeout(question(responder), timeout).ok()?;
        self.wakeup.ring();
        answer.recv_timeout(timeout).ok()
    }
}
