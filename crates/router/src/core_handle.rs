//! The core's end of the router.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use mio::Waker;
use net::HandshakeQueue;
use net::metrics::Histogram;
use tls::Credentials;
use types::{Answer, Request, ShardMap, Ticket};

use crate::acceptor::{Acceptor, IoThreadInbox};
use crate::handoff::{self, BatchReceiver, BatchSender};
use crate::io_thread::{IoThread, Queues, Wakeup};
use crate::quota_controller::QuotaController;
use crate::send_window::Pacer;
use crate::shared::Shared;
use crate::tickets::{Origin, Tickets};
use crate::{Limits, RouterConfig, RouterStats};

/// New connections that may wait for one I/O thread. More wait in the listener's backlog.
const QUEUED_ARRIVALS: usize = 256;

/// Starts the router's threads. The node counts as not serving until [`RouterHandle::flush`] says otherwise.
///
/// The core is expected to look for requests in every slot. `wake` is called only if they pile up.
pub fn open(
    listener: TcpListener,
    config: RouterConfig,
    credentials: Credentials,
    wake: Arc<dyn Fn() + Send + Sync>,
) -> io::Result<RouterHandle> {
    open_with_limits(listener, config, credentials, Limits::default(), wake)
}

/// As [`open`], with other limits than the usual.
pub fn open_with_limits(
    listener: TcpListener,
    config: RouterConfig,
    credentials: Credentials,
    limits: Limits,
    wake: Arc<dyn Fn() + Send + Sync>,
) -> io::Result<RouterHandle> {
    if !(1..=Origin::IO_THREADS).contains(&config.threads) {
        return Err(io::Error::other(format!("a router needs between 1 and {} threads", Origin::IO_THREADS)));
    }
    let shared = Arc::new(Shared::new(config, limits));
    let mut sockets = bind_datagrams(listener.local_addr()?, config.threads).into_iter();
    let (mut io_threads, mut entrances, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    for number in 0..config.threads as u8 {
        let (arrive, arrivals) = crossbeam_channel::bounded(QUEUED_ARRIVALS);
        let ((give_requests, requests), (answers, take_answers)) = (handoff::channel(), handoff::channel());
        let queues =
            Queues { arrivals, requests: give_requests, answers: take_answers, wake_core: Arc::clone(&wake) };
        let io_thread = IoThread::new(number, Arc::clone(&shared), queues, sockets.next())?;
        entrances.push(IoThreadInbox { arrivals: arrive, wakeup: io_thread.wakeup() });
        ends.push(IoThreadChannels { requests, answers, wakeup: io_thread.wakeup() });
        io_threads.push(io_thread);
    }
    let handshake_queue = HandshakeQueue::new(listener, credentials, limits.handshake_queue)?;
    let (acceptor, wake_acceptor) = (Acceptor::new(Arc::clone(&shared), entrances), handshake_queue.waker()?);

    let mut router = RouterHandle {
        shared,
        io_threads: ends,
        pacer: Pacer::new(config.send_windows),
        rationers: config.grid.shard_ids().map(|_| QuotaController::default()).collect(),
        wake_acceptor,
        threads: Vec::new(),
    };
    for (number, io_thread) in io_threads.into_iter().enumerate() {
        router
            .threads
            .push(thread::Builder::new().name(format!("router-{number}")).spawn(|| io_thread.run())?);
    }
    router
        .threads
        .push(thread::Builder::new().name("router-accept".into()).spawn(|| acceptor.run(handshake_queue))?);
    Ok(router)
}

/// A socket for each I/O thread, or none: a router works without datagrams, at about twice the cost.
fn bind_datagrams(address: SocketAddr, io_threads: usize) -> Vec<UdpSocket> {
    net::udp::bind_steered(address, io_threads).unwrap_or_else(|error| {
        tracing::warn!(
            "gateways will use TCP alone, as UDP at {address} cannot be had ({error}); free that port"
        );
        Vec::new()
    })
}

/// The core's end of an open router. No call blocks. Dropping it closes every connection.
#[derive(Debug)]
pub struct RouterHandle {
    shared: Arc<Shared>,
    io_threads: Vec<IoThreadChannels>,
    pacer: Pacer,
    /// By shard.
    rationers: Vec<QuotaController>,
    wake_acceptor: Waker,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Debug)]
struct IoThreadChannels {
    requests: BatchReceiver,
    answers: BatchSender,
    wakeup: Arc<Wakeup>,
}

impl RouterHandle {
    /// Passes on the requests that have been admitted. Each ticket must come back to `answer` exactly once.
    pub fn take_requests(&mut self, mut sink: impl FnMut(Ticket, Request<'_>)) {
        for io_thread in &self.io_threads {
            io_thread.requests.take(|mut handed| {
                while let Some((ticket, request)) = handed.next_item() {
                    sink(ticket, request);
                }
            });
        }
    }

    /// Keeps an answer for the next `flush`.
    #[inline]
    pub fn answer(&mut self, ticket: Ticket, answer: Answer<'_>) {
        self.io_threads[Tickets::issuer(ticket)].answers.push(ticket, &answer);
    }

    /// Sends the answers on their way, and says whether gateways should use this node: they should if it gives
    /// the shard map by which it is `serving`.
    ///
    /// This is also the core's heartbeat. Unless it is called in every slot, the router falls silent.
    pub fn flush(&mut self, serving: Option<ShardMap>) {
        let now = self.shared.now();
        for (quota_controller, in_flight_limit) in
            self.rationers.iter_mut().zip(&self.shared.in_flight_limits)
        {
            quota_controller.review(now, in_flight_limit);
        }
        let has_changed = self.shared.beat(now, self.pacer.period(now, self.shared.traffic()), serving);
        for io_thread in &mut self.io_threads {
            if io_thread.answers.flush() || has_changed {
                io_thread.wakeup.ring();
            }
        }
    }

    /// How the router is doing.
    pub fn stats(&self) -> RouterStats {
        self.shared.stats()
    }

    /// How long each admitted request was here: from when it was read until its whole batch was answered.
    pub fn latencies(&self) -> Histogram {
        self.shared.latencies.snapshot()
    }
}

impl Drop for RouterHandle {
    fn drop(&mut self) {
        self.shared.close();
        self.io_threads.iter().for_each(|io_thread| io_thread.wakeup.ring());
        self.wake_acceptor.wake().expect("an event counter that is still open can be written");
        for thread in self.threads.drain(..) {
            // A thread that panicked has said so already.
            let _ = thread.join();
        }
    }
}
