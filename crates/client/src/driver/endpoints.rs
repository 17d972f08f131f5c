//! Where a cluster's routers listen for gateways, and what to show them.
//!
//! Routers move, come and go. A thread keeps up with that, so that a slow file or resolver cannot hold
//! up payments. It looks a name up again only after a gateway has dialled it, so a calm cluster costs no look-ups.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use tls::{Credentials, Identity, Session, SessionError};
use types::{ClusterId, EntryPoints, Grid, NodeId, NodeSet};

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
    /// How often the layout has changed. Every iteration of every driver reads it.
    changes: AtomicU32,
    /// The grid, and the entry points in the gateways' own site.
    layout: Mutex<(Grid, NodeSet)>,
    /// Every entry point that there has been.
    places: Mutex<BTreeMap<NodeId, Place>>,
}

#[derive(Debug)]
struct Place {
    name: String,
    address: SocketAddr,
    was_dialled: bool,
}

impl Endpoints {
    /// Looks up each `host:port` for gateways: those of `router0`, `router1`, ... if the grid has routers, and
    /// otherwise those of the nodes, in the order `r0s0`, `r0s1`, ..., `r1s0`, ..., and then those of the grid's spares.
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
    /// gateways learn of new addresses, and of replicas and routers that are added or removed.
    pub fn follow<E: Into<EntryPoints>>(
        credentials: Credentials,
        mut source: impl FnMut() -> E + Send + 'static,
    ) -> Result<Self, Error> {
        let first: EntryPoints = source().into();
        let layout = Mutex::new((first.grid, first.near));
        let directory = Arc::new(Directory { changes: 0.into(), layout, places: Mutex::default() });
        directory.update(first)?;
        let followed = Arc::downgrade(&directory);
        thread::Builder::new().name("endpoints".into()).spawn(move || {
            let mut is_failing = false;
            loop {
                thread::sleep(LOOK_EVERY);
                let Some(directory) = followed.upgrade() else { return };
                let outcome = directory.update(source().into());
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
        self.layout().0
    }

    pub(super) fn layout(&self) -> (Grid, NodeSet) {
        *self.directory.layout()
    }

    /// A number that changes after the layout has.
    pub(super) fn changes(&self) -> u32 {
        self.directory.changes.load(Acquire)
    }

    /// A session that only `node` itself can take.
    pub(super) fn session(&self, node: NodeId) -> Result<Session, SessionError> {
        Session::connect(&self.credentials, &Identity::node(self.cluster(), self.grid(), node))
    }

    /// Where to dial `node`.
    pub(super) fn address(&self, node: NodeId) -> SocketAddr {
        let mut places = self.directory.places();
        let place = places.get_mut(&node).expect("a grid counts once it has every address");
        place.was_dialled = true;
        place.address
    }
}

impl Directory {
    /// A name that does not resolve keeps its last address, and holds up no other. A new grid counts once all
    /// its names have resolved.
    fn update(&self, EntryPoints { grid, addresses: names, near }: EntryPoints) -> Result<(), Error> {
        let grid = Grid { shards: self.layout().0.shards, ..grid };
        let entry_points =
            if grid.routers == 0 { grid.size() + usize::from(grid.spares) } else { grid.routers.into() };
        Error::check_address_count(grid, entry_points, names.len())?;
        let mut outcome = Ok(());
        for (node, name) in grid.entry_points().iter().zip(names) {
            let refreshed = self.refresh(node, &name);
            outcome = outcome.and(refreshed.map_err(|cause| Error::Unresolved {
                node: grid.name(node),
                address: name,
                cause,
            }));
        }
        let has_all = grid.entry_points().iter().all(|node| self.places().contains_key(&node));
        if has_all && std::mem::replace(&mut *self.layout(), (grid, near)) != (grid, near) {
            self.changes.fetch_add(1, Release);
        }
        outcome
    }

    fn refresh(&self, node: NodeId, name: &str) -> io::Result<()> {
        if self.places().get(&node).is_some_and(|place| place.name == name && !place.was_dialled) {
            return Ok(());
        }
        let place = Place { name: name.to_owned(), address: net::look_up(name)?, was_dialled: false };
        self.places().insert(node, place);
        Ok(())
    }

    fn layout(&self) -> MutexGuard<'_, (Grid, NodeSet)> {
        self.layout.lock().expect("nothing panics while it holds the layout")
    }

    fn places(&self) -> MutexGuard<'_, BTreeMap<NodeId, Place>> {
        self.places.lock().expect("nothing panics while it holds the addresses")
    }
}
