//! Where the other nodes are, and how large a datagram reaches each.
//!
//! Nodes start in any order, so a peer's name may not resolve yet, and a replaced machine may come back
//! with another address. A look-up can take seconds, so a thread of its own keeps asking.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::thread;
use std::time::Duration;

use config::{Address, Cluster};
use rustix::net::sockopt;
use trust::ENVELOPE_BYTES;
use wire::NodeId;

use crate::NodeError;
use crate::datagrams::MAX_DATAGRAM;
use crate::inbox::{Inbox, Input};
use crate::threads::{self, Priority};

const RETRY_EVERY: Duration = Duration::from_millis(200);
const REFRESH_EVERY: Duration = Duration::from_secs(5);

/// Assumed for a peer that has no route yet.
const ETHERNET_MTU: usize = 1_500;

/// The IP and UDP headers.
const IPV4_OVERHEAD: usize = 28;
const IPV6_OVERHEAD: usize = 48;

/// Every node's address for frames, as last looked up.
pub(crate) struct Addresses {
    me: NodeId,
    names: Vec<Address>,
    found: Vec<Option<SocketAddr>>,
}

impl Addresses {
    pub(crate) fn look_up(cluster: &Cluster, me: NodeId) -> Self {
        let names: Vec<_> = cluster.nodes.iter().map(|node| node.frames.clone()).collect();
        let found = names.iter().map(|name| {
            name.resolve()
                .inspect_err(|error| tracing::warn!("cannot find {name} yet; still trying: {error}"))
                .ok()
        });
        Self { me, found: found.collect(), names }
    }

    /// The largest datagram for each node, before it is sealed: from `mtu` if the operator gave one, or else from the route.
    pub(crate) fn datagram_bytes(&self, mtu: Option<usize>) -> Vec<usize> {
        let largest = |&address: &Option<SocketAddr>| {
            let mtu = mtu.or_else(|| route_mtu(address?).ok()).unwrap_or(ETHERNET_MTU);
            let overhead =
                if address.is_some_and(|address| address.is_ipv4()) { IPV4_OVERHEAD } else { IPV6_OVERHEAD };
            mtu.saturating_sub(overhead + ENVELOPE_BYTES)
                .clamp(protocol::Config::MIN_DATAGRAM_BYTES, MAX_DATAGRAM)
        };
        self.found.iter().map(largest).collect()
    }

    /// Tells the core thread of every peer's address, now and whenever one changes.
    pub(crate) fn keep_fresh(mut self, inbox: Inbox) -> Result<(), NodeError> {
        let me = self.me;
        let announce = move |index: usize, address| {
            if index != me.index() {
                inbox.post(Input::Address(NodeId(index as u8), address));
            }
        };
        for (index, found) in self.found.iter().enumerate() {
            found.iter().for_each(|&address| announce(index, address));
        }
        threads::spawn("addresses", Priority::Normal, move || {
            loop {
                thread::sleep(if self.found.contains(&None) { RETRY_EVERY } else { REFRESH_EVERY });
                for (index, (name, found)) in self.names.iter().zip(&mut self.found).enumerate() {
                    // A name that stops resolving keeps its last address: the peer is most likely still there.
                    if let Ok(address) = name.resolve()
                        && found.replace(address) != Some(address)
                    {
                        announce(index, address);
                    }
                }
            }
        })
    }
}

/// Connecting a UDP socket sends nothing, but makes the kernel choose a route.
fn route_mtu(peer: SocketAddr) -> io::Result<usize> {
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let probe = UdpSocket::bind((any, 0))?;
    probe.connect(peer)?;
    let mtu = if peer.is_ipv4() { sockopt::ip_mtu(&probe) } else { sockopt::ipv6_mtu(&probe) };
    Ok(mtu? as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_fit_the_operators_mtu_or_the_routes_or_else_ethernets() {
        let found = vec![Some("127.0.0.1:9".parse().unwrap()), None];
        let addresses = Addresses { me: NodeId(0), names: Vec::new(), found };
        assert_eq!(addresses.datagram_bytes(Some(9_000)), [8_940, 8_920]);
        let [loopback, unknown] = addresses.datagram_bytes(None)[..] else { panic!("one for each node") };
        assert!((1_441..=MAX_DATAGRAM).contains(&loopback));
        assert_eq!(unknown, 1_420);
    }
}
