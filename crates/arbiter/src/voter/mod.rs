//! A voter's process: its port, its steward and its metrics.

mod clock;
mod guard;
pub mod log;
mod monitor;
mod part;
mod steward;
mod store;

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{process, thread};

use config::{Address, Cluster, VoterConfig};
use crossbeam_channel::{Sender, bounded};
use guard::Guard;
use net::Server;
use steward::Outlook;
pub(crate) use store::Store;
use tls::{Credentials, Identity, Role};
use types::{Grid, Steadiness, Versions};

use crate::message::{FromVoter, MOST_REQUESTS, Status, TERMS, ToVoter};
use crate::timing::{LAST_REPLY, PROVE_DISK_EVERY};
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
    credentials.keep_revocations_in(&voter.data_dir)?;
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
    let outlook = Arc::new(Outlook::new(cluster));
    let port = Port {
        cluster: cluster.clone(),
        credentials: credentials.clone(),
        number: voter.number,
        store: Arc::clone(&store),
        outlook: Arc::clone(&outlook),
        is_stopping: AtomicBool::new(false),
        ends: ends.clone(),
    };
    thread::spawn(move || {
        server.run(move |session, message| port.handle(session.peer().identity(), message))
    });
    let (followed, seat, own) = (cluster.clone(), store.seat(), credentials.clone());
    let (shared, proven) = (Arc::clone(&outlook), Arc::clone(&store));
    thread::spawn(move || steward::run(&followed, seat, own, &shared));
    thread::spawn(move || _ = ends.try_send(Err(prove_disk_until_it_fails(&proven))));
    let watched = Arc::clone(&store);
    thread::spawn(move || watch_clock(&watched));
    let follower = std::sync::Mutex::new(cluster.follow());
    thread::spawn(move || {
        net::http::serve(metrics, move |path| {
            monitor::get(
                path,
                &store,
                outlook.is_cut_off(),
                follower.lock().expect("a look does not panic").look(),
                &credentials,
            )
        })
    });

    let ending = end.recv().expect("the port is served for ever")?;
    thread::sleep(LAST_REPLY);
    Ok(ending)
}

/// A voter can vouch for an outage only if it has seen that time pass.
fn watch_clock(store: &Store) -> ! {
    loop {
        thread::sleep(Steadiness::LOOK_EVERY);
        store.watch_clock();
    }
}

fn prove_disk_until_it_fails(store: &Store) -> ArbiterError {
    loop {
        thread::sleep(PROVE_DISK_EVERY);
        if let Err(error) = store.prove_disk() {
            return error;
        }
    }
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
    credentials: Credentials,
    number: u8,
    store: Arc<Store>,
    outlook: Arc<Outlook>,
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
                // The lines about each record do not say who asked for it.
                let is_swap = |request: &&register::Request| matches!(request.ask, register::Ask::Accept(..));
                if let Some(swap) = requests.iter().find(is_swap).filter(|_| caller.role() == Role::Operator)
                {
                    tracing::info!("{caller} asks to change the record of {:?}", swap.chain);
                }
                let guard = Guard { cluster: self.cluster.id, grid: self.outlook.grid() };
                let replies = self.store.handle(
                    &requests,
                    |request| guard.allows(caller, request, &|chain| self.store.record(chain)),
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
                    misses: self.store.misses(),
                    roll: self.store.roll(),
                    lacks_revocation_list: self.credentials.lacks_revocation_list(),
                })
            }
            ToVoter::Stop(ending) if caller.role() == Role::Operator => {
                if ending == Ending::Restart
                    && let Err(why) = self
                        .cluster
                        .check_restart(&self.credentials, |it| Some(&it.voter(self.number)?.data_dir))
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
