//! The threads that make and take the protocol's calls: to the arbiter, and between the members of a shard.
//!
//! Each other process has a queue of its own, so a source that is frozen holds up only the calls to itself. A stream has one call
//! in flight, and is kept for the next. Every request of a shard may be waiting for a standby's first call, so the first stream is
//! connected in advance.

use std::net::TcpListener;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use arbiter::ArbiterError;
use config::Cluster;
use crossbeam_channel::Receiver;
use net::host::Priority;
use net::{Link, Server, Service, Terms};
use protocol::{BackupReadRequest, CallId, CopyReply, PeerRequest};
use serde::{Deserialize, Serialize};
use tls::{Credentials, Role, Session};
use types::{ArbiterReply, ArbiterRequest, Grid, NodeId, ShardId, SlotMark};

use crate::backups::{self, Restorable};
use crate::directory::{Directory, TransferPort};
use crate::inbox::{Inbox, Input};
use crate::keys::Keys;
use crate::members::Life;
use crate::pool::{Pool, WorkQueue};
use crate::versions::Gate;
use crate::{NodeError, threads};

/// Holds the largest entry or part, and the list of parts of the largest checkpoint.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A call fails once it has stood still for this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the core thread is told that a long reply keeps coming.
const BETWEEN_REPORTS: Duration = Duration::from_millis(100);

/// A reason that keeps changing must not flood the log.
const BETWEEN_REASONS: Duration = Duration::from_secs(5);

/// How often the first stream to a process is dialled, until that is reached.
const REDIAL: Duration = Duration::from_millis(500);

/// Streams to one source beyond those for parts: for its log, and for its feed.
const FURTHER_STREAMS: usize = 3;
/// Calls that the protocol has given up keep their streams until a slow link has carried their replies.
const ROUNDS_IN_FLIGHT: usize = 3;
const WAITING_CALLS_PER_SOURCE: usize = 64;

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
    #[serde(rename = "Transfer")]
    Copy(PeerRequest),
    /// For state or committed slots, which only a backup may ask for in this way.
    BackupRead(ShardId, BackupReadRequest),
    /// To note how far a continuous backup has got. Release 0.4 hangs up on it.
    BackupReached(Restorable),
}

/// What it gets back.
#[derive(Serialize, Deserialize)]
pub enum PeerReply {
    /// The keys are in use, or the news is noted.
    Done,
    /// What the protocol replies.
    #[serde(rename = "Transfer")]
    Copy(CopyReply),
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

/// The queue for the calls to one other process. It does not block.
pub(crate) fn open_queue(
    cluster: &Cluster,
    source: NodeId,
    pool: &Pool,
    directory: &Directory,
    credentials: &Credentials,
    inbox: &Inbox,
) -> WorkQueue<Outgoing> {
    let (identity, distance) = (cluster.identity_of(source), cluster.added_round_trip_to_process(source));
    let (directory, credentials, inbox) = (directory.clone(), credentials.clone(), inbox.clone());
    let new_link = move || {
        Link::new(TransferPort(directory.clone(), source), identity.clone(), PEER_TERMS, credentials.clone())
            .at_distance(distance)
    };
    let idle = Arc::new(IdleLinks::default());
    let (mut first, kept) = (new_link(), Arc::clone(&idle));
    pool.run(move || {
        while first.connect().is_err() && kept.lock().is_empty() {
            thread::sleep(REDIAL);
        }
        kept.lock().push(first);
    });
    let (queue, calls) = WorkQueue::new(WAITING_CALLS_PER_SOURCE);
    let streams = usize::from(cluster.tuning.copy_streams) * ROUNDS_IN_FLIGHT + FURTHER_STREAMS;
    calls.staff(pool, streams, move |outgoing| {
        let Outgoing { life, call, request, asked } = outgoing;
        let mut link = idle.lock().pop().unwrap_or_else(&new_link);
        let mut reported = asked;
        let mut report = || {
            if reported.elapsed() >= BETWEEN_REPORTS {
                reported = Instant::now();
                inbox.post(Input::ReplyProgress(life, call));
            }
            true
        };
        // A source that thaws should get the calls that matter now, not those that piled up meanwhile.
        let reply =
            (asked.elapsed() < CALL_TIMEOUT).then(|| call_source(source, &mut link, request, &mut report));
        idle.lock().push(link);
        inbox.post(Input::Reply { life, source, call, reply: reply.flatten() });
    });
    queue
}

/// The streams to one process that have no call in flight.
#[derive(Default)]
struct IdleLinks(Mutex<Vec<Link<TransferPort>>>);

impl IdleLinks {
    fn lock(&self) -> MutexGuard<'_, Vec<Link<TransferPort>>> {
        self.0.lock().expect("a panic stops the process")
    }
}

pub(crate) fn start_arbiter_caller(
    cluster: &Cluster,
    mut gate: Gate,
    requests: Receiver<(Life, ArbiterRequest, Option<SlotMark>)>,
    credentials: Credentials,
    inbox: Inbox,
) -> Result<(), NodeError> {
    let mut arbiter = arbiter::connect(cluster, credentials);
    threads::spawn("arbiter-call", Priority::Urgent, move || {
        // This may wait for a silent voter, and the connections' threads take this one's priority.
        if let Err(error) = arbiter.keep_warm() {
            return inbox.post(Input::Failed(NodeError::Resources(error)));
        }
        // A node keeps calling through an outage. Its log gets a line whenever the reason changes, as each has its own remedy.
        let mut logged: Option<(Instant, String)> = None;
        for (life, request, mark) in requests {
            if let ArbiterRequest::Swap(configuration) = &request {
                _ = pause::at("swap", configuration.shard.0);
            }
            let report = arbiter.ask_with(&request, mark);
            let verdict = match &report {
                Ok(report) => gate.pass(report),
                Err(ArbiterError::WrongRelease(why)) => Err((*why).into()),
                Err(_) => Ok(()),
            };
            if let Err(error) = verdict {
                return inbox.post(Input::Failed(error));
            }
            match (report.as_ref().map_err(ToString::to_string), &logged) {
                (Ok(_), _) => logged = None,
                (Err(reason), Some((at, last))) if reason == *last || at.elapsed() < BETWEEN_REASONS => {}
                (Err(reason), _) => {
                    tracing::warn!("{reason}");
                    logged = Some((Instant::now(), reason));
                }
            }
            inbox.post(Input::Arbiter(life, report.map_or(ArbiterReply::Unreachable, Into::into)));
        }
    })
}

fn call_source(
    source: NodeId,
    link: &mut Link<TransferPort>,
    request: PeerRequest,
    on_bytes: &mut dyn FnMut() -> bool,
) -> Option<CopyReply> {
    let reply = link.call_watching(&PeerCall::Copy(request), on_bytes);
    match reply.inspect_err(|error| tracing::debug!("a call to node {} failed: {error}", source.0)).ok()? {
        PeerReply::Copy(reply) => Some(reply),
        PeerReply::Done => None,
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
        PeerCall::Copy(request) => {
            let may_serve = |_: &NodeId| !me.is_router() && caller.may_serve(grid, request.shard);
            let replica = peer.filter(may_serve)?;
            inbox.ask(CALL_TIMEOUT, |responder| Input::Call(replica, request, responder)).map(PeerReply::Copy)
        }
        PeerCall::BackupRead(shard, request) if caller.role() == Role::Backup && !me.is_router() => inbox
            .ask(CALL_TIMEOUT, |responder| Input::BackupRead(shard, request, responder))
            .map(PeerReply::Copy),
        PeerCall::BackupReached(latest) if caller.role() == Role::Backup => {
            backups::note(latest);
            Some(PeerReply::Done)
        }
        PeerCall::BackupRead(..) | PeerCall::BackupReached(_) => None,
    }
}
