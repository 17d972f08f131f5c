//! The threads that make and take the protocol's calls: to the arbiter, and between the copies of a shard.
//!
//! Each other copy has callers of its own, so a source that is frozen holds up only the calls to itself. A
//! caller keeps one stream, with one call in flight on it.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use config::Cluster;
use crossbeam_channel::{Receiver, Sender, bounded};
use net::{Caller, Link, Service, Terms};
use protocol::{CallId, TransferRequest};
use wire::{ArbiterRequest, NodeId, NodeSet};

use crate::NodeError;
use crate::inbox::{Inbox, Input};
use crate::threads::{self, Priority};

/// Holds the largest entry or part, and the list of parts of the largest checkpoint.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Streams to one source beyond those for parts: for its log, and for calls that the protocol has given up.
const SPARE_STREAMS: usize = 2;

const WAITING_CALLS_PER_SOURCE: usize = 64;

/// Other nodes choose their own number of streams, so this is generous.
const SEATS: usize = 128;

struct Outgoing {
    call: CallId,
    request: TransferRequest,
    asked: Instant,
}

/// The core thread's end of the threads that make calls. Each reply comes back through the inbox.
pub(crate) struct Callers {
    arbiter: Sender<ArbiterRequest>,
    sources: BTreeMap<NodeId, Sender<Outgoing>>,
}

impl Callers {
    pub(crate) fn start(cluster: &Cluster, me: NodeId, inbox: &Inbox) -> Result<Self, NodeError> {
        let mut sources = BTreeMap::new();
        for source in other_copies(cluster, me).iter() {
            let (queue, calls) = bounded(WAITING_CALLS_PER_SOURCE);
            for _ in 0..usize::from(cluster.tuning.copy_streams) + SPARE_STREAMS {
                let link = Link::new(cluster.node(source).transfer.clone(), terms(cluster), Caller::Node(me));
                let (calls, inbox) = (calls.clone(), inbox.clone());
                threads::spawn("transfer-call", Priority::Normal, move || {
                    call_source(source, link, &calls, &inbox)
                })?;
            }
            sources.insert(source, queue);
        }
        Ok(Self { arbiter: start_arbiter_caller(cluster, inbox.clone())?, sources })
    }

    pub(crate) fn ask_arbiter(&self, request: ArbiterRequest) {
        self.arbiter.try_send(request).expect("the protocol has one request to the arbiter in flight");
    }

    /// False if too many calls to that source are waiting already.
    pub(crate) fn call(&self, call: CallId, source: NodeId, request: TransferRequest) -> bool {
        let queue =
            self.sources.get(&source).expect("a node fetches only from the other copies of its shard");
        queue.try_send(Outgoing { call, request, asked: Instant::now() }).is_ok()
    }
}

fn start_arbiter_caller(cluster: &Cluster, inbox: Inbox) -> Result<Sender<ArbiterRequest>, NodeError> {
    let (queue, requests) = bounded(1);
    let mut arbiter = arbiter::connect(cluster);
    threads::spawn("arbiter-call", Priority::Urgent, move || {
        for request in requests {
            inbox.post(Input::Arbiter(arbiter.call(&request)));
        }
    })?;
    Ok(queue)
}

fn call_source(source: NodeId, mut link: Link<config::Address>, calls: &Receiver<Outgoing>, inbox: &Inbox) {
    for Outgoing { call, request, asked } in calls {
        // A source that thaws should get the calls that matter now, not those that piled up meanwhile.
        let is_fresh = asked.elapsed() < CALL_TIMEOUT;
        let reply = is_fresh.then(|| link.call(&request)).and_then(|outcome| {
            outcome.inspect_err(|error| tracing::debug!("a call to node {} failed: {error}", source.0)).ok()
        });
        inbox.post(Input::Reply(source, call, reply));
    }
}

/// Takes the other copies' calls to the core thread, and its replies back.
pub(crate) fn serve(
    listener: TcpListener,
    cluster: &Cluster,
    me: NodeId,
    inbox: Inbox,
) -> Result<(), NodeError> {
    let (terms, copies) = (terms(cluster), other_copies(cluster, me));
    threads::spawn("transfer-accept", Priority::Normal, move || {
        net::serve(listener, terms, SEATS, move |caller, request| match caller {
            Caller::Node(from) if copies.contains(from) => {
                inbox.ask(CALL_TIMEOUT, |responder| Input::Call(from, request, responder))
            }
            _ => None,
        })
    })
}

fn other_copies(cluster: &Cluster, me: NodeId) -> NodeSet {
    cluster.grid.copies_of(cluster.grid.shard_of(me)).without(me)
}

fn terms(cluster: &Cluster) -> Terms {
    Terms {
        cluster: cluster.id,
        service: Service::Transfer,
        message_bytes: MAX_MESSAGE_BYTES,
        timeout: CALL_TIMEOUT,
    }
}
