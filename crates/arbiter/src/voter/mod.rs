//! A voter's process: its port, its steward and its metrics.

mod guard;
pub mod log;
mod monitor;
mod part;
mod store;

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{process, thread};

use config::{Address, Cluster, VoterConfig};
use crossbeam_channel::{Sender, bounded};
use guard::Guard;
use net::Server;
use register::{Ask, Seat, Steward, tolerance};
pub(crate) use store::Store;
use tls::{Credentials, Identity, Role};
use types::{Grid, Versions};

use crate::links::{Links, Transport};
use crate::message::{FromVoter, MOST_REQUESTS, Status, TERMS, ToVoter, directory_of};
use crate::timing::{FOLLOW_EVERY, LAST_REPLY, now};
use crate::{ArbiterError, Ending};

/// Two for each node of the largest grid, and as many stale streams of their former selves.
const MAX_CONNECTIONS: usize = 4 * Grid::MAX_NODES;

/// Runs one voter, until an operator stops it or its disk fails. The process must then end: a sync that failed once cannot be
/// trusted when it is tried again.
pub fn serve(cluster: &Cluster, voter: &VoterConfig) -> Result<Ending, ArbiterError> {
    let credentials = cluster.credentials_of(&cluster.voter_identity())?;
    crate::check_release(cluster, &credentials)?;
    let store = Arc::new(Store::open(cluster, voter)?);
    take_up_version(&store)?;
    let (listener, metrics) = (listen(&voter.address)?, listen(&voter.metrics)?);
    let server = Server::new(listener, TERMS, credentials.clone(), MAX_CONNECTIONS)
        .map_err(|error| ArbiterError::Listen(voter.address.clone(), error))?;
    tracing::info!("the voter {} listens on {}", voter.name, voter.address);
    if store.summaries().is_empty() {
        tracing::warn!(
            "{} has no record, so it copies those of the other voters; if the cluster is new, start them all and run \
             `clockwork init --configuration`",
            voter.data_dir.display()
        );
    }

    let (ends, end) = bounded(1);
    let guard = Guard { cluster: cluster.id, grid: cluster.grid };
    let is_surveyed = Arc::new(AtomicBool::new(false));
    let port = Port {
        cluster: cluster.clone(),
        number: voter.number,
        store: Arc::clone(&store),
        guard,
        is_surveyed: Arc::clone(&is_surveyed),
        is_stopping: AtomicBool::new(false),
        ends,
    };
    thread::spawn(move || {
        server.run(move |session, message| port.handle(session.peer().identity(), message))
    });
    let (followed, seat, own) = (cluster.clone(), store.seat(), credentials.clone());
    thread::spawn(move || run_steward(&followed, seat, own, &is_surveyed));
    let follower = std::sync::Mutex::new(cluster.follow());
    thread::spawn(move || {
        net::http::serve(metrics, move |path| {
            monitor::get(path, &store, follower.lock().expect("a look does not panic").look(), &credentials)
        })
    });

    let ending = end.recv().expect("the port is served for ever")?;
    thread::sleep(LAST_REPLY);
    Ok(ending)
}

/// Fails if the voter has stored a version in use that this program does not speak.
fn take_up_version(store: &Store) -> Result<(), ArbiterError> {
    Ok(store.versions().map_or(Ok(()), |it| net::versions::take_up(it.version_in_use))?)
}

fn listen(address: &Address) -> Result<TcpListener, ArbiterError> {
    address
        .listen_on()
        .and_then(TcpListener::bind)
        .map_err(|error| ArbiterError::Listen(address.clone(), error))
}

struct Port {
    cluster: Cluster,
    number: u8,
    store: Arc<Store>,
    guard: Guard,
    /// Set by each survey of another voter's steward, and cleared when its own has been told.
    is_surveyed: Arc<AtomicBool>,
    is_stopping: AtomicBool,
    /// `serve` waits for the first only.
    ends: Sender<Result<Ending, ArbiterError>>,
}

impl Port {
    /// With no reply, the caller is hung up on.
    fn handle(&self, caller: &Identity, message: ToVoter) -> Option<FromVoter> {
        if self.is_stopping.load(Ordering::SeqCst) {
            return None;
        }
        let reply = match message {
            ToVoter::Requests(requests) if requests.len() <= MOST_REQUESTS => {
                let own = || self.store.seat().life.incarnation;
                if requests.iter().any(|it| it.ask == Ask::Survey && it.tag.asker != own()) {
                    self.is_surveyed.store(true, Ordering::SeqCst);
                }
                let replies = self.store.handle(
                    &requests,
                    |request| self.guard.allows(caller, request, &|chain| self.store.record(chain)),
                    store::announce,
                );
                let replies = replies.and_then(|it| take_up_version(&self.store).map(|()| it));
                FromVoter::Replies(replies.map_err(|error| _ = self.ends.try_send(Err(error))).ok()?)
            }
            ToVoter::Time => FromVoter::Time(self.store.clock()),
            ToVoter::Status => {
                let (chains, versions) = (self.store.summaries(), self.store.versions());
                let (release, speaks) = (Versions::release().into(), Versions::CURRENT);
                self.store.wait_for_disk().ok()?;
                FromVoter::Status(Status {
                    seat: self.store.seat(),
                    pid: process::id(),
                    chains,
                    release,
                    speaks,
                    versions,
                })
            }
            ToVoter::Stop(ending) if caller.role() == Role::Operator => {
                if ending == Ending::Restart
                    && let Err(why) = self.cluster.check_restart(&self.cluster.voter_identity(), |it| {
                        Some(&it.voter(self.number)?.data_dir)
                    })
                {
                    return Some(FromVoter::Refused(why));
                }
                tracing::info!("stopping, as {caller} asks");
                self.is_stopping.store(true, Ordering::SeqCst);
                _ = self.ends.try_send(Ok(ending));
                FromVoter::Stopping
            }
            _ => {
                tracing::warn!("hung up on {caller}, whose role does not allow its call");
                return None;
            }
        };
        Some(reply)
    }
}

fn run_steward(cluster: &Cluster, seat: Seat, credentials: Credentials, is_surveyed: &AtomicBool) -> ! {
    let (mut links, mut follower) = (Links::new(cluster, credentials), cluster.follow());
    let f_of = |cluster: &Cluster| tolerance(cluster.voters.len(), cluster.grid.replicas);
    let replace_after = Duration::from_millis(cluster.tuning.replace_after_millis.into());
    let mut steward = Steward::new(seat, directory_of(cluster), f_of(cluster), replace_after);
    let mut follow_at = now() + FOLLOW_EVERY;
    loop {
        if now() >= follow_at {
            let cluster = follower.look();
            steward.set_directory(directory_of(cluster));
            steward.set_f(f_of(cluster));
            steward.set_surveyed(is_surveyed.swap(false, Ordering::SeqCst));
            follow_at = now() + FOLLOW_EVERY;
        }
        steward.tick(now());
        while let Some((peer, request)) = steward.poll_request() {
            links.send(peer, request);
        }
        for reply in links.receive(steward.deadline().unwrap_or(follow_at)) {
            steward.handle(now(), reply);
        }
    }
}
