//! Where a cluster's nodes listen for gateways, and what to show them.
//!
//! Nodes move, and replicas come and go. A thread keeps up with that, so that a slow file or resolver cannot hold
//! up payments. It looks a name up again only after a gateway has dialled it, so a calm cluster costs no look-ups.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use tls::{Credentials, Identity, Session, SessionError};
use types::{ClusterId, Grid, NodeId};

use crate::Error;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// All that a gateway needs to know about a cluster.
#[derive(Clone, Debug)]
pub struct Endpoints {
    credentials: Credentials,
    directory: Arc<Directory>,
}

#[derive(Debug)]
struct Directory {
    replicas: AtomicU8,
    shards: u8,
    /// By node, for the largest grid so far.
    places: Mutex<Vec<Place>>,
}

#[derive(Debug)]
struct Place {
    name: String,
    address: SocketAddr,
    was_dialled: bool,
}

impl Endpoints {
    /// Looks up each node's `host:port` for gateways, given in the order `r0s0`, `r0s1`, ..., `r1s0`, ...
    /// The certificate says which cluster they belong to. A node that moves is found if its name moves with it.
    pub fn resolve(
        credentials: Credentials,
        grid: Grid,
        addresses: impl IntoIterator<Item = impl Display>,
    ) -> Result<Self, Error> {
        let names: Vec<String> = addresses.into_iter().map(|address| address.to_string()).collect();
        Self::follow(credentials, move || (grid, names.clone()))
    }

    /// The same, but asks `source` for the grid and the addresses now and twice a second from now on. So running
    /// gateways learn of new addresses, and of replicas that are added or removed.
    pub fn follow(
        credentials: Credentials,
        mut source: impl FnMut() -> (Grid, Vec<String>) + Send + 'static,
    ) -> Result<Self, Error> {
        let (grid, names) = source();
        let directory =
            Arc::new(Directory { replicas: 0.into(), shards: grid.shards, places: Mutex::default() });
        directory.update(grid.replicas, names)?;
        let followed = Arc::downgrade(&directory);
        thread::Builder::new().name("endpoints".into()).spawn(move || {
            let mut is_failing = false;
            loop {
                thread::sleep(LOOK_EVERY);
                let Some(directory) = followed.upgrade() else { return };
                let (grid, names) = source();
                let outcome = directory.update(grid.replicas, names);
                if !is_failing && let Err(error) = &outcome {
                    tracing::warn!("still trying: {error}");
                }
                is_failing = outcome.is_err();
            }
        })?;
        Ok(Self { credentials, directory })
    }

    pub(super) fn cluster(&self) -> ClusterId {
        self.credentials.identity().cluster()
    }

    pub(super) fn grid(&self) -> Grid {
        Grid { replicas: self.directory.replicas.load(Acquire), shards: self.directory.shards }
    }

    /// A session that only `node` itself can take.
    pub(super) fn session(&self, node: NodeId) -> Result<Session, SessionError> {
        Session::connect(&self.credentials, &Identity::node(self.cluster(), self.grid(), node))
    }

    /// Where to dial `node`.
    pub(super) fn address(&self, node: NodeId) -> SocketAddr {
        let place = &mut self.directory.places()[node.index()];
        place.was_dialled = true;
        place.address
    }
}

impl Directory {
    /// A name that does not resolve keeps its last address, and holds up no other. A new replica counts once all
    /// its names have resolved.
    fn update(&self, replicas: u8, names: Vec<String>) -> Result<(), Error> {
        let grid = Grid { replicas, shards: self.shards };
        Error::check_address_count(grid, names.len())?;
        let mut outcome = Ok(());
        for (node, name) in grid.nodes().iter().zip(names) {
            let refreshed = self.refresh(node, &name);
            outcome = outcome.and(refreshed.map_err(|cause| Error::Unresolved {
                node: grid.name(node),
                address: name,
                cause,
            }));
        }
        if self.places().len() >= grid.size() {
            self.replicas.store(replicas, Release);
        }
        outcome
    }

    fn refresh(&self, node: NodeId, name: &str) -> io::Result<()> {
        if self.places().get(node.index()).is_some_and(|place| place.name == name && !place.was_dialled) {
            return Ok(());
        }
        let place = Place { name: name.to_owned(), address: net::look_up(name)?, was_dialled: false };
        let mut places = self.places();
        if node.index() < places.len() {
            places[node.index()] = place;
        } else if node.index() == places.len() {
            places.push(place);
        }
        Ok(())
    }

    fn places(&self) -> MutexGuard<'_, Vec<Place>> {
        self.places.lock().expect("nothing panics while it holds the addresses")
    }
}
