//! Where a cluster's nodes listen for gateways.

use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use wire::{ClusterId, Grid, NodeId};

use crate::Error;

/// All that a gateway needs to know about a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoints {
    pub(super) cluster: ClusterId,
    pub(super) grid: Grid,
    addresses: Vec<SocketAddr>,
}

impl Endpoints {
    /// Looks up each node's `host:port` for gateways, given in the order `r0s0`, `r0s1`, ..., `r1s0`, ...
    ///
    /// Names are looked up here and never again, so that a slow resolver cannot hold up payments.
    pub fn resolve(
        cluster: ClusterId,
        grid: Grid,
        addresses: impl IntoIterator<Item = impl Display>,
    ) -> Result<Self, Error> {
        let given: Vec<String> = addresses.into_iter().map(|address| address.to_string()).collect();
        if given.len() != grid.size() || !(1..=Grid::MAX_NODES).contains(&given.len()) {
            return Err(Error::WrongAddressCount { nodes: grid.size(), addresses: given.len() });
        }
        let addresses = grid.nodes().iter().zip(given).map(|(node, address)| {
            look_up(&address).map_err(|cause| Error::Unresolved { node: grid.name(node), address, cause })
        });
        Ok(Self { cluster, grid, addresses: addresses.collect::<Result<_, _>>()? })
    }

    pub(super) fn address(&self, node: NodeId) -> SocketAddr {
        self.addresses[node.index()]
    }
}

/// Prefers IPv4, as nodes do when a name such as `localhost` has addresses of both kinds.
fn look_up(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| io::ErrorKind::NotFound.into())
}
