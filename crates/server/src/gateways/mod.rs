//! The threads and sockets that serve gateways. Every decision is the [`router`] crate's.
//!
//! Thousands of sockets cost more than everything else that a node does, so they get threads of their own. The core
//! thread holds the other end, [`RouterHandle`], and never waits for a socket or a lock.
//!
//! ```text
//! acceptor --> groups, each with a router::Sessions == handoff ==> RouterHandle (the core thread)
//!                stream: a TCP socket and TLS       <== handoff ==
//!                socket: UDP, for all of its connections
//!              served by a crew of I/O threads, as many as the load needs
//! ```
//!
//! Where nodes share a process, every group has a queue to each of their cores, and every core one to each group.

mod acceptor;
mod crew;
mod group;
mod handoff;
mod io_thread;
mod read_timer;
mod socket;
mod stream;

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use net::metrics::Histogram;
use net::{HandshakeQueue, HandshakeQueueLimits, RoleQuotas, Wakeup, descriptor_limit};
use router::{
    ConnectionLimits, Controller, MAX_IO_THREADS, Neighbours, Parcel, RouterConfig, RouterStats, Shared,
    Takers, Verdict,
};
use tls::Credentials;
use types::{Moment, ShardMap};

use self::acceptor::Acceptor;
use self::crew::Crew;
use self::group::{Group, Queues};
use self::handoff::{BundleReceiver, BundleSender};
use self::io_thread::IoThread;
use crate::monitor::RouterStages;

/// New connections that may wait for one group. More wait in the listener's backlog.
const QUEUED_ARRIVALS: usize = 256;
/// The heap that an I/O thread prepares for its connections, in a router that is busy enough to have several.
const BUSY_HEAP_MEBIBYTES: usize = 12;

/// What gateways may cost the process.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Until their handshakes are over.
    pub handshake_queue: HandshakeQueueLimits,
    /// From then on.
    pub connected: ConnectionLimits,
}

impl Default for Limits {
    fn default() -> Self {
        Self::for_one_of(1)
    }
}

impl Limits {
    /// For one of so many `routers` in a process. It leaves an eighth of the descriptors alone: a node that cannot open its own files stops.
    pub(crate) fn for_one_of(routers: usize) -> Self {
        let (descriptors, usual) = (descriptor_limit() / routers, ConnectionLimits::default());
        Self {
            handshake_queue: HandshakeQueueLimits {
                places: (descriptors / 8).min(4_096),
                timeout: Duration::from_secs(5),
            },
            connected: ConnectionLimits {
                connections: (descriptors / 4 * 3).min(usual.connections),
                ..usual
            },
        }
    }
}

/// What the core thread, the acceptor and the I/O threads have in common.
#[derive(Debug)]
struct Common {
    shared: Arc<Shared>,
    crew: Crew,
    origin: Instant,
    is_closed: AtomicBool,
    /// When the core next takes requests, as it last said.
    intake: AtomicU64,
    stages: RouterStages,
}

impl Common {
    fn now(&self) -> Moment {
        Moment(0) + self.origin.elapsed()
    }

    fn intake(&self) -> Moment {
        Moment(self.intake.load(Relaxed))
    }

    fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }
}

/// What has a core look for requests.
pub type Wake = Arc<dyn Fn() + Send + Sync>;

/// What one router is opened with.
pub(crate) struct Opening {
    pub listener: TcpListener,
    pub config: RouterConfig,
    pub credentials: Credentials,
    pub limits: Limits,
    pub takers: Takers,
    pub wake: Wake,
}

/// Starts the router's threads. The node counts as not serving until [`RouterHandle::flush`] says otherwise.
///
/// The core is expected to look for requests in every slot. `wake` is called only if they pile up.
pub fn open(
    listener: TcpListener,
    config: RouterConfig,
    credentials: Credentials,
    wake: Wake,
) -> io::Result<RouterHandle> {
    open_with_limits(listener, config, credentials, Limits::default(), wake)
}

/// As [`open`], with other limits than the usual.
pub fn open_with_limits(
    listener: TcpListener,
    config: RouterConfig,
    credentials: Credentials,
    limits: Limits,
    wake: Wake,
) -> io::Result<RouterHandle> {
    let takers = Neighbours::none().takers();
    Ok(open_together(vec![Opening { listener, config, credentials, limits, takers, wake }])?.remove(0))
}

/// Opens the routers of a process, in the order of their nodes' numbers.
pub(crate) fn open_together(openings: Vec<Opening>) -> io::Result<Vec<RouterHandle>> {
    let groups = openings.iter().map(|it| it.config.threads).sum();
    let (mut cores, mut routers, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    for Opening { config, limits, wake, .. } in &openings {
        if !(1..=MAX_IO_THREADS).contains(&config.threads) {
            return Err(io::Error::other(format!("a router needs between 1 and {MAX_IO_THREADS} threads")));
        }
        let common = Arc::new(Common {
            shared: Arc::new(Shared::new(*config, limits.connected)),
            crew: Crew::new(config.threads)?,
            origin: Instant::now(),
            is_closed: false.into(),
            intake: 0.into(),
            stages: RouterStages::default(),
        });
        let (give_requests, requests) = handoff::channel(groups);
        let (give_answers, answers) = (0..config.threads).map(|_| handoff::channel(openings.len())).unzip();
        cores.push((give_requests, Arc::clone(wake)));
        routers.push(WayBack { common: Arc::clone(&common), groups: give_answers });
        ends.push(Ends { common, requests, answers });
    }
    openings.into_iter().zip(ends).map(|(opening, ends)| start(opening, ends, &cores, &routers)).collect()
}

/// The receiving ends of one router's queues.
struct Ends {
    common: Arc<Common>,
    requests: BundleReceiver<Parcel>,
    /// By group.
    answers: Vec<BundleReceiver<Verdict>>,
}

fn start(
    Opening { listener, config, credentials, limits, takers, .. }: Opening,
    Ends { common, requests, answers }: Ends,
    cores: &[(BundleSender<Parcel>, Wake)],
    routers: &[WayBack],
) -> io::Result<RouterHandle> {
    let mut sockets = bind_datagrams(listener.local_addr()?, config.threads).into_iter();
    let (mut groups, mut inboxes) = (Vec::new(), Vec::new());
    for (number, answers) in (0..).zip(answers) {
        let (arrive, arrivals) = crossbeam_channel::bounded(QUEUED_ARRIVALS);
        let requests = cores.iter().map(|(requests, wake)| (requests.another(), Arc::clone(wake))).collect();
        let queues = Queues { takers: takers.clone(), requests, answers, answered_at: None };
        groups.push(Mutex::new(Group::new(
            number,
            Arc::clone(&common.shared),
            arrivals,
            queues,
            sockets.next(),
        )?));
        inboxes.push(arrive);
    }
    let handshake_queue = HandshakeQueue::new(listener, credentials, limits.handshake_queue)?;
    let quotas = RoleQuotas::new(limits.connected.connections);
    let acceptor = Acceptor { common: Arc::clone(&common), arrivals: inboxes, quotas };

    let mut router = RouterHandle {
        controller: Controller::new(Arc::clone(&common.shared)),
        common,
        requests,
        routers: routers.iter().map(WayBack::another).collect(),
        wake_acceptor: handshake_queue.wakeup(),
        threads: Vec::new(),
    };
    let heap_mebibytes = if config.threads > 1 { BUSY_HEAP_MEBIBYTES } else { 0 };
    let groups = Arc::from(groups);
    for number in 0..config.threads {
        let io_thread = IoThread {
            number,
            common: Arc::clone(&router.common),
            groups: Arc::clone(&groups),
            slot: config.slot,
        };
        router.threads.push(thread::Builder::new().name(format!("router-{number}")).spawn(move || {
            net::host::touch_heap(heap_mebibytes);
            io_thread.run();
        })?);
    }
    router
        .threads
        .push(thread::Builder::new().name("router-accept".into()).spawn(|| acceptor.run(handshake_queue))?);
    Ok(router)
}

/// A socket for each group, or none: a router works without datagrams, at about twice the cost.
fn bind_datagrams(address: SocketAddr, groups: usize) -> Vec<UdpSocket> {
    net::udp::bind_steered(address, groups).unwrap_or_else(|error| {
        tracing::warn!(
            "gateways will use TCP alone, as UDP at {address} cannot be had ({error}); free that port"
        );
        Vec::new()
    })
}

/// The core's end of an open router. No call blocks. Dropping it closes every connection.
#[derive(Debug)]
pub struct RouterHandle {
    common: Arc<Common>,
    requests: BundleReceiver<Parcel>,
    /// All of the process's, its own among them.
    routers: Vec<WayBack>,
    controller: Controller,
    wake_acceptor: Arc<Wakeup>,
    threads: Vec<JoinHandle<()>>,
}

/// One core's way to the groups of one router.
#[derive(Debug)]
struct WayBack {
    common: Arc<Common>,
    groups: Vec<BundleSender<Verdict>>,
}

impl WayBack {
    fn another(&self) -> Self {
        Self {
            common: Arc::clone(&self.common),
            groups: self.groups.iter().map(BundleSender::another).collect(),
        }
    }
}

impl RouterHandle {
    /// Passes on the requests that have been admitted. Each of their tickets must come back to `answer` exactly once.
    pub fn take_parcels(&mut self, sink: impl FnMut(Parcel, &[u8])) {
        if let Some(sent) = self.requests.take(sink) {
            self.common.stages.handover.record(sent.elapsed(), 1);
        }
    }

    /// Keeps a verdict and its results for the next `flush`.
    pub fn answer(&mut self, verdict: Verdict, results: &[u8]) {
        net::trace::add(8, verdict.count.into());
        let (router, verdict) = Takers::return_address(verdict);
        self.routers[router].groups[router::io_thread_of(verdict.ticket)].push(verdict, results);
    }

    /// How many of those answers have had each outcome, by its number.
    pub fn outcomes(&self) -> Vec<u64> {
        self.common.shared.outcomes()
    }

    /// Says how long it is until requests must be here for their slot. Busy I/O threads time their reads by that.
    pub fn expect_requests_in(&self, time: Duration) {
        self.common.intake.store((self.common.now() + time).0, Relaxed);
    }

    /// Says that another router's gateways are about to come here.
    pub fn expect_surge(&self) {
        self.common.crew.muster(self.common.now());
    }

    /// What sets the limits of its I/O threads.
    pub fn controller(&mut self) -> &mut Controller {
        &mut self.controller
    }

    /// Sends the answers on their way, and says whether gateways should use this node: they should if it gives
    /// the shard map by which it is `serving`.
    ///
    /// This is also the core's heartbeat. Unless it is called in every slot, the router falls silent.
    pub fn flush(&mut self, serving: Option<ShardMap>) {
        let (now, period) = (self.common.now(), self.controller.period());
        let has_changed = self.controller.advance(now, serving);
        if self.controller.period() > period {
            self.common.crew.muster(now);
        }
        for WayBack { common, groups } in &mut self.routers {
            let has_news = has_changed && Arc::ptr_eq(common, &self.common);
            for (number, answers) in groups.iter_mut().enumerate() {
                if answers.flush() || has_news {
                    common.crew.ring(number);
                }
            }
        }
    }

    /// How the router is doing.
    pub fn stats(&self) -> RouterStats {
        self.common.shared.stats()
    }

    pub(crate) fn stages(&self) -> &RouterStages {
        &self.common.stages
    }

    /// How long each admitted request was here: from when it was read until its whole batch was answered.
    pub fn latencies(&self) -> Histogram {
        self.common.shared.latencies()
    }
}

impl Drop for RouterHandle {
    fn drop(&mut self) {
        self.common.is_closed.store(true, SeqCst);
        self.common.crew.ring_all();
        self.wake_acceptor.ring();
        for thread in self.threads.drain(..) {
            // A thread that panicked has said so already.
            let _ = thread.join();
        }
    }
}
