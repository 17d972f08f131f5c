//! The built-in arbiter's process.

use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::{Mutex, mpsc};
use std::time::SystemTime;
use std::{process, thread};

use config::Cluster;
use net::Server;
use tls::{Identity, Role};
use types::{ClusterId, Configuration, Grid, UnixTime};

use super::folder::Folder;
use super::message::{Call, Reply, TERMS};
use crate::{ArbiterError, decide};

/// Every node of the largest grid, as many stale streams of their former selves, and operators.
const MAX_CONNECTIONS: usize = 4 * Grid::MAX_NODES;

/// Runs the built-in arbiter. It returns only if it cannot start or its disk fails, and then the process must
/// exit: a sync that failed once cannot be trusted when it is tried again.
pub fn serve(cluster: &Cluster) -> Result<Infallible, ArbiterError> {
    let address = cluster.arbiter.built_in().ok_or(ArbiterError::NotBuiltIn)?;
    let data_dir = &cluster.arbiter.data_dir;
    let credentials = cluster.credentials_of(&Identity::named_after(cluster.id, Role::Arbiter))?;
    let folder = Folder::open(data_dir, cluster.id)?;
    let listener = address.listen_on().and_then(TcpListener::bind);
    let server = listener.and_then(|listener| Server::new(listener, TERMS, credentials, MAX_CONNECTIONS));
    let server = server.map_err(|error| ArbiterError::Listen(address.clone(), error))?;
    match folder.configuration() {
        Some(configuration) => {
            tracing::info!("the arbiter listens on {address}, in epoch {}", configuration.epoch)
        }
        None => tracing::error!(
            "the arbiter listens on {address}, but has no configuration in {}; for a new cluster run \
             `clockwork init --configuration` or `restore --configuration`, and for one that has run before \
             `clockwork recover rebuild-configuration`",
            data_dir.display()
        ),
    }

    let (failures, failure) = mpsc::sync_channel(1);
    let arbiter_state =
        ArbiterState { cluster: cluster.id, grid: cluster.grid, folder: Mutex::new(Some(folder)), failures };
    thread::spawn(move || {
        server.run(move |session, call| arbiter_state.handle(session.peer().identity(), call))
    });
    Err(failure.recv().expect("the arbiter lives for ever"))
}

struct ArbiterState {
    cluster: ClusterId,
    grid: Grid,
    /// Locked across the sync, so that no reader sees a configuration before it is durable. `None` after a failure.
    folder: Mutex<Option<Folder>>,
    failures: mpsc::SyncSender<ArbiterError>,
}

impl ArbiterState {
    fn handle(&self, caller: &Identity, call: Call) -> Option<Reply> {
        if !call.is_allowed_for(caller) {
            tracing::warn!("hung up on {caller}, whose role does not allow its call");
            return None;
        }
        let mut guard = self.folder.lock().expect("nothing panics while it holds the folder");
        let folder = guard.as_mut()?;
        let next = match (&call, folder.configuration()) {
            (Call::Ask(request), Some(stored)) => decide(stored, request),
            (Call::Create(configuration), None) if configuration.cluster != self.cluster => return None,
            (Call::Create(configuration), None) => Some(configuration),
            (Call::Ask(_), None) | (Call::Create(_), Some(_)) => None,
        };
        if let Some(next) = next
            && let Err(error) = folder.store(next.clone())
        {
            *guard = None;
            self.failures.send(error).expect("`serve` waits for the first failure, and there is no second");
            return None;
        }
        let configuration = folder.configuration().cloned();
        drop(guard);
        if let Some(next) = next {
            announce(self.grid, next);
        }
        Some(Reply { configuration, clock: wall_clock(), pid: process::id() })
    }
}

fn announce(grid: Grid, configuration: &Configuration) {
    let members: Vec<_> = configuration.members.keys().map(|&node| grid.name(node)).collect();
    tracing::info!("epoch {} has the members [{}]", configuration.epoch, members.join(", "));
}

fn wall_clock() -> UnixTime {
    UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
