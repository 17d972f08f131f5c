//! The core's end of the door.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use mio::Waker;
use net::Lobby;
use net::metrics::Histogram;
use tls::Credentials;
use types::{Answer, Request, ShardMap, Ticket};

use crate::acceptor::{Acceptor, Entrance};
use crate::handoff::{self, Giver, Taker};
use crate::keeper::{Bell, Keeper, Queues};
use crate::lane::Lane;
use crate::rationer::Rationer;
use crate::tickets::{Origin, Tickets};
use crate::turns::Pacer;
use crate::{DoorConfig, DoorStats, Limits};

/// New connections that may wait for one keeper. More wait in the listener's backlog.
const QUEUED_ARRIVALS: usize = 256;

/// Starts the door's threads. The node counts as not serving until [`Doors::flush`] says otherwise.
///
/// The core is expected to look for requests in every slot. `wake` is called only if they pile up.
pub fn open(
    listener: TcpListener,
    config: DoorConfig,
    credentials: Credentials,
    wake: Arc<dyn Fn() + Send + Sync>,
) -> io::Result<Doors> {
    open_with_limits(listener, config, credentials, Limits::default(), wake)
}

/// As [`open`], with other limits than the usual.
pub fn open_with_limits(
    listener: TcpListener,
    config: DoorConfig,
    credentials: Credentials,
    limits: Limits,
    wake: Arc<dyn Fn() + Send + Sync>,
) -> io::Result<Doors> {
    if !(1..=Origin::KEEPERS).contains(&config.threads) {
        return Err(io::Error::other(format!("a door needs between 1 and {} threads", Origin::KEEPERS)));
    }
    let lane = Arc::new(Lane::new(config, limits));
    let mut sockets = bind_datagrams(listener.local_addr()?, config.threads).into_iter();
    let (mut keepers, mut entrances, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    for number in 0..config.threads as u8 {
        let (arrive, arrivals) = crossbeam_channel::bounded(QUEUED_ARRIVALS);
        let ((give_requests, requests), (answers, take_answers)) = (handoff::channel(), handoff::channel());
        let queues =
            Queues { arrivals, requests: give_requests, answers: take_answers, wake_core: Arc::clone(&wake) };
        let keeper = Keeper::new(number, Arc::clone(&lane), queues, sockets.next())?;
        entrances.push(Entrance { arrivals: arrive, bell: keeper.bell() });
        ends.push(KeeperEnds { requests, answers, bell: keeper.bell() });
        keepers.push(keeper);
    }
    let lobby = Lobby::new(listener, credentials, limits.lobby)?;
    let (acceptor, wake_acceptor) = (Acceptor::new(Arc::clone(&lane), entrances), lobby.waker()?);

    let mut doors = Doors {
        lane,
        keepers: ends,
        pacer: Pacer::new(config.turns),
        rationers: config.grid.shard_ids().map(|_| Rationer::default()).collect(),
        wake_acceptor,
        threads: Vec::new(),
    };
    for (number, keeper) in keepers.into_iter().enumerate() {
        doors.threads.push(thread::Builder::new().name(format!("door-{number}")).spawn(|| keeper.run())?);
    }
    doors.threads.push(thread::Builder::new().name("door-accept".into()).spawn(|| acceptor.run(lobby))?);
    Ok(doors)
}

/// A socket for each keeper, or none: a door works without datagrams, at about twice the cost.
fn bind_datagrams(address: SocketAddr, keepers: usize) -> Vec<UdpSocket> {
    net::udp::bind_steered(address, keepers).unwrap_or_else(|error| {
        tracing::warn!(
            "gateways will use TCP alone, as UDP at {address} cannot be had ({error}); free that port"
        );
        Vec::new()
    })
}

/// The core's end of an open door. No call blocks. Dropping it closes every connection.
#[derive(Debug)]
pub struct Doors {
    lane: Arc<Lane>,
    keepers: Vec<KeeperEnds>,
    pacer: Pacer,
    /// By shard.
    rationers: Vec<Rationer>,
    wake_acceptor: Waker,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Debug)]
struct KeeperEnds {
    requests: Taker,
    answers: Giver,
    bell: Arc<Bell>,
}

impl Doors {
    /// Passes on the requests that have been admitted. Each ticket must come back to `answer` exactly once.
    pub fn take_requests(&mut self, mut sink: impl FnMut(Ticket, Request<'_>)) {
        for keeper in &self.keepers {
            keeper.requests.take(|mut handed| {
                while let Some((ticket, request)) = handed.next_item() {
                    sink(ticket, request);
                }
            });
        }
    }

    /// Keeps an answer for the next `flush`.
    #[inline]
    pub fn answer(&mut self, ticket: Ticket, answer: Answer<'_>) {
        self.keepers[Tickets::issuer(ticket)].answers.push(ticket, &answer);
    }

    /// Sends the answers on their way, and says whether gateways should use this node: they should if it gives
    /// the shard map by which it is `serving`.
    ///
    /// This is also the core's heartbeat. Unless it is called in every slot, the door falls silent.
    pub fn flush(&mut self, serving: Option<ShardMap>) {
        let now = self.lane.now();
        for (rationer, room) in self.rationers.iter_mut().zip(&self.lane.rooms) {
            rationer.review(now, room);
        }
        let has_changed = self.lane.beat(now, self.pacer.period(now, self.lane.traffic()), serving);
        for keeper in &mut self.keepers {
            if keeper.answers.flush() || has_changed {
                keeper.bell.ring();
            }
        }
    }

    /// How the door is doing.
    pub fn stats(&self) -> DoorStats {
        self.lane.stats()
    }

    /// How long each admitted request was here: from when it was read until its whole batch was answered.
    pub fn waits(&self) -> Histogram {
        self.lane.waits.snapshot()
    }
}

impl Drop for Doors {
    fn drop(&mut self) {
        self.lane.close();
        self.keepers.iter().for_each(|keeper| keeper.bell.ring());
        self.wake_acceptor.wake().expect("an event counter that is still open can be written");
        for thread in self.threads.drain(..) {
            // A thread that panicked has said so already.
            let _ = thread.join();
        }
    }
}
