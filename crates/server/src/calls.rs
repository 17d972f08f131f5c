//! The threads that make and take the protocol's calls: to the arbiter, and between the members of a shard.
//!
//! Each other process has callers of its own, so a source that is frozen holds up only the calls to itself. A
//! caller keeps one stream, with one call in flight on it.
//!
//! Every request of a shard may be waiting for a standby's first call. So one caller, the *first*, connects in advance, and gets
//! every call that finds it free. The others are started when it is busy.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use arbiter::ArbiterError;
use config::Cluster;
use crossbeam_channel::{Receiver, Select};
use net::host::Priority;
use net::{Link, Server, Service, Terms};
use protocol::{BackupReadRequest, CallId, PeerRequest, TransferReply};
use serde::{Deserialize, Serialize};
use tls::{Credentials, Role, Session};
use types::{ArbiterReply, ArbiterRequest, Grid, NodeId, ShardId};

use crate::directory::{Directory, TransferPort};
use crate::inbox::{Inbox, Input};
use crate::keys::Keys;
use crate::members::Life;
use crate::versions::Gate;
use crate::{NodeError, threads};

/// Holds the largest entry or part, and the list of parts of the largest checkpoint.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// How often a first caller dials a process that it has yet to reach.
const REDIAL: Duration = Duration::from_millis(500);

/// Streams to one source beyond those for parts: for its log, and for calls that the protocol has given up.
const FURTHER_STREAMS: usize = 2;

/// Other nodes choose their own number of streams, and all may want keys at once, so this is generous.
const MAX_CONNECTIONS: usize = 256;

/// How nodes call each other.
pub const PEER_TERMS: Terms =
    Terms { service: Service::Transfer, message_bytes: MAX_MESSAGE_BYTES, timeout: CALL_TIMEOUT };

/// What a node is asked on its transfer port.
#[derive(Serialize, Deserialize)]
pub enum PeerCall {
    /// To send and receive frames under this session's keys.
    FrameKeys,
    /// For state or slots, which only a member of the same shard may have.
    Transfer(PeerRequest),
    /// For state or committed slots, which only a backup may ask for in this way.
    BackupRead(ShardId, BackupReadRequest),
}

/// What it gets back.
#[derive(Serialize, Deserialize)]
pub enum PeerReply {
    /// The keys are in use.
    Done,
    /// What the protocol replies.
    Transfer(TransferReply),
}

pub(crate) struct Outgoing {
    life: Life,
    call: CallId,
    request: PeerRequest,
    asked: Instant,
}

impl Outgoing {
    pub(crate) fn new(life: Life, call: CallId, request: PeerRequest) -> Self {
        Self { life, call, request, asked: Instant::now() }
    }
}

/// Which of the callers of one other process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Callers {
    First,
    Others,
}

/// Starts the threads that make the `calls` to one other process.
pub(crate) fn start_callers(
    cluster: &Cluster,
    (source, callers): (NodeId, Callers),
    calls: &Receiver<Outgoing>,
    directory: &Directory,
    credentials: &Credentials,
    inbox: &Inbox,
) -> Result<(), NodeError> {
    let is_first = callers == Callers::First;
    for _ in 0..if is_first { 1 } else { usize::from(cluster.tuning.copy_streams) + FURTHER_STREAMS } {
        let address = TransferPort(directory.clone(), source);
        let mut link = Link::new(address, cluster.identity_of(source), PEER_TERMS, credentials.clone())
            .at_distance(cluster.added_round_trip_to_process(source));
        let (calls, inbox) = (calls.clone(), inbox.clone());
        threads::spawn("transfer-call", Priority::Normal, move || {
            while is_first && link.connect().is_err() && !wait_to_redial(&calls) {}
            call_source(source, link, &calls, &inbox)
        })?;
    }
    Ok(())
}

pub(crate) fn start_arbiter_caller(
    cluster: &Cluster,
    me: NodeId,
    requests: Receiver<(Life, ArbiterRequest)>,
    credentials: Credentials,
    inbox: Inbox,
) -> Result<(), NodeError> {
    let (mut arbiter, mut gate) = (arbiter::connect(cluster, credentials), Gate::new(cluster, me));
    threads::spawn("arbiter-call", Priority::Urgent, move || {
        // This may wait for a silent voter, and the connections' threads take this one's priority.
        if let Err(error) = arbiter.keep_warm() {
            return inbox.post(Input::Failed(NodeError::Resources(error)));
        }
        // A node keeps calling through an outage. Its log gets one line for all of it.
        let mut is_failing = false;
        for (life, request) in requests {
            let report = arbiter.ask(&request);
            let verdict = match &report {
                Ok(report) => gate.pass(report),
                Err(ArbiterError::WrongRelease(why)) => Err((*why).into()),
                Err(_) => Ok(()),
            };
            if let Err(error) = verdict {
                return inbox.post(Input::Failed(error));
            }
            if !is_failing && let Err(error) = &report {
                tracing::warn!("{error}");
            }
            is_failing = report.is_err();
            inbox.post(Input::Arbiter(life, report.map_or(ArbiterReply::Unreachable, Into::into)));
        }
    })
}

/// Returns early, with true, if the process has no more use for this caller.
fn wait_to_redial(calls: &Receiver<Outgoing>) -> bool {
    let mut select = Select::new();
    select.recv(calls);
    select.ready_timeout(REDIAL).is_ok()
}

fn call_source(source: NodeId, mut link: Link<TransferPort>, calls: &Receiver<Outgoing>, inbox: &Inbox) {
    for Outgoing { life, call, request, asked } in calls {
        // A source that thaws should get the calls that matter now, not those that piled up meanwhile.
        let is_fresh = asked.elapsed() < CALL_TIMEOUT;
        let reply = match is_fresh.then(|| link.call(&PeerCall::Transfer(request))) {
            Some(Ok(PeerReply::Transfer(reply))) => Some(reply),
            Some(Err(error)) => {
                tracing::debug!("a call to node {} failed: {error}", source.0);
                None
            }
            Some(Ok(PeerReply::Done)) | None => None,
        };
        inbox.post(Input::Reply { life, source, call, reply });
    }
}

/// Takes the calls on the transfer port to the core thread, and its replies back.
pub(crate) fn serve(
    listener: TcpListener,
    directory: Directory,
    me: NodeId,
    credentials: Credentials,
    keys: Keys,
    inbox: Inbox,
) -> Result<(), NodeError> {
    let server =
        Server::new(listener, PEER_TERMS, credentials, MAX_CONNECTIONS).map_err(NodeError::Resources)?;
    threads::spawn("transfer-accept", Priority::Normal, move || {
        server.run(move |session, call| answer(directory.grid(), me, &keys, &inbox, session, call))
    })
}

/// Any other node may have keys, only one that may serve a shard a transfer of it, and only a backup a backup read. Whoever
/// asks for more is hung up on.
fn answer(
    grid: Grid,
    me: NodeId,
    keys: &Keys,
    inbox: &Inbox,
    session: &mut Session,
    call: PeerCall,
) -> Option<PeerReply> {
    let caller = session.peer().identity();
    let peer = caller.as_node(grid).filter(|&peer| peer != me);
    match call {
        PeerCall::FrameKeys => keys.accept(peer?, session).map(|()| PeerReply::Done),
        PeerCall::Transfer(request) => {
            let may_serve = |_: &NodeId| !me.is_router() && caller.may_serve(grid, request.shard);
            let replica = peer.filter(may_serve)?;
            inbox
                .ask(CALL_TIMEOUT, |responder| Input::Call(replica, request, responder))
                .map(PeerReply::Transfer)
        }
        PeerCall::BackupRead(shard, request) if caller.role() == Role::Backup && !me.is_router() => inbox
            .ask(CALL_TIMEOUT, |responder| Input::BackupRead(shard, request, responder))
            .map(PeerReply::Transfer),
        PeerCall::BackupRead(..) => None,
    }
}
