//! Where a cluster's nodes listen for gateways, and what to show them.

use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use trust::{Credentials, Identity, Session, SessionError};
use wire::{ClusterId, Grid, NodeId};

use crate::Error;

/// All that a gateway needs to know about a cluster.
#[derive(Clone, Debug)]
pub struct Endpoints {
    credentials: Credentials,
    pub(super) grid: Grid,
    addresses: Vec<SocketAddr>,
}

impl Endpoints {
    /// Looks up each node's `host:port` for gateways, given in the order `r0s0`, `r0s1`, ..., `r1s0`, ...
    /// The certificate says which cluster they belong to.
    ///
    /// Names are looked up here and never again, so that a slow resolver cannot hold up payments.
    pub fn resolve(
        credentials: Credentials,
        grid: Grid,
        addresses: impl IntoIterator<Item = impl Display>,
    ) -> Result<Self, Error> {
        let given: Vec<String> = addresses.into_iter().map(|address| address.to_string()).collect();
        Error::check_address_count(grid, given.len())?;
        let addresses = grid.nodes().iter().zip(given).map(|(node, address)| {
            look_up(&address).map_err(|cause| Error::Unresolved { node: grid.name(node), address, cause })
        });
        Ok(Self { credentials, grid, addresses: addresses.collect::<Result<_, _>>()? })
    }

    pub(super) fn cluster(&self) -> ClusterId {
        self.credentials.identity().cluster()
    }

    /// A session that only `node` itself can take.
    pub(super) fn session(&self, node: NodeId) -> Result<Session, SessionError> {
        Session::connect(&self.credentials, &Identity::node(self.cluster(), self.grid, node))
    }

    pub(super) fn address(&self, node: NodeId) -> SocketAddr {
        self.addresses[node.index()]
    }
}

/// Prefers IPv4, as nodes do when a name such as `localhost` has addresses of both kinds.
fn look_up(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| io::ErrorKind::NotFound.into())
}
