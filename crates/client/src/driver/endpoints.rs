//! Where a cluster's routers listen for gateways, and what to show them.
//!
//! Routers move, come and go. A thread keeps up with that, so that a slow file or resolver cannot hold
//! up payments. A name is looked up again only when a gateway dials it, so a calm cluster costs no look-ups.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use net::names;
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
    /// The `host:port` of every entry point that there has been.
    places: Mutex<BTreeMap<NodeId, String>>,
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
        directory.check()?;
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

    pub(super) fn knows_nodes(&self) -> bool {
        self.directory.places().contains_key(&NodeId(0))
    }

    /// The `host:port` of `node`. It is empty for a node that was added after the source had stopped giving the nodes' addresses.
    pub(super) fn place(&self, node: NodeId) -> String {
        self.directory.places().get(&node).cloned().unwrap_or_default()
    }

    /// Where to dial `node`. It never waits.
    pub(super) fn address(&self, node: NodeId) -> io::Result<SocketAddr> {
        names::last_known(&self.place(node))
    }
}

impl Directory {
    fn update(&self, EntryPoints { grid, addresses, near }: EntryPoints) -> Result<(), Error> {
        let grid = Grid { shards: self.layout().0.shards, ..grid };
        let with_disks = grid.size() + usize::from(grid.spares);
        let entry_points = if grid.routers == 0 { with_disks } else { grid.routers.into() };
        let has_nodes_too = grid.routers > 0 && addresses.len() == entry_points + with_disks;
        Error::check_address_count(
            grid,
            if has_nodes_too { addresses.len() } else { entry_points },
            addresses.len(),
        )?;
        let is_new = |(node, place): &(NodeId, String)| self.places().get(node) != Some(place);
        let (nodes, places): (Vec<_>, Vec<_>) =
            grid.router_ids().iter().chain(grid.with_disks().iter()).zip(addresses).filter(is_new).unzip();
        names::look_up_any(&places);
        self.places().extend(nodes.into_iter().zip(places));
        if std::mem::replace(&mut *self.layout(), (grid, near)) != (grid, near) {
            self.changes.fetch_add(1, Release);
        }
        Ok(())
    }

    /// A machine that is down may have lost its name. So it is a mistake only if no name resolves, or if an address is misspelt.
    fn check(&self) -> Result<(), Error> {
        let (grid, places) = (self.layout().0, self.places());
        let failures =
            places.iter().filter_map(|(&node, place)| Some((node, names::last_known(place).err()?)));
        let failures = Vec::from_iter(failures);
        let have_all_failed = failures.len() == places.len();
        match failures
            .into_iter()
            .find(|(_, cause)| have_all_failed || cause.kind() == io::ErrorKind::InvalidInput)
        {
            Some((node, cause)) => {
                Err(Error::Unresolved { node: grid.name(node), address: places[&node].clone(), cause })
            }
            None => Ok(()),
        }
    }

    fn layout(&self) -> MutexGuard<'_, (Grid, NodeSet)> {
        self.layout.lock().expect("nothing panics while it holds the layout")
    }

    fn places(&self) -> MutexGuard<'_, BTreeMap<NodeId, String>> {
        self.places.lock().expect("nothing panics while it holds the addresses")
    }
}
