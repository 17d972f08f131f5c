//! Where the other nodes are, and how large a datagram reaches each.
//!
//! Nodes start in any order, so a peer's name may not resolve yet, and a replaced machine may come back
//! with another address. A look-up can take seconds, so each peer has a thread that keeps asking.

use std::io;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use config::Address;
use net::host::Priority;
use tls::ENVELOPE_BYTES;
use types::NodeId;

use crate::datagrams::MAX_DATAGRAM;
use crate::directory::Directory;
use crate::inbox::{Inbox, Input};
use crate::{NodeError, threads};

const RETRY_EVERY: Duration = Duration::from_millis(200);
const REFRESH_EVERY: Duration = Duration::from_secs(5);

/// How frames reach a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) address: SocketAddr,
    /// The largest datagram, before it is encrypted.
    pub(crate) datagram_bytes: usize,
}

impl Route {
    /// The size comes from `mtu` if the operator gave one, or else from the kernel.
    fn to(name: &Address, mtu: Option<usize>) -> io::Result<Self> {
        let address = name.resolve()?;
        let mtu = mtu.map_or_else(|| net::host::route_mtu(address), Ok)?;
        let space = mtu.saturating_sub(net::host::header_bytes(address) + ENVELOPE_BYTES);
        Ok(Self {
            address,
            datagram_bytes: space.clamp(protocol::transport::MIN_DATAGRAM_BYTES, MAX_DATAGRAM),
        })
    }
}

/// Tells the core thread of the route to `peer`, as soon as it is found and whenever it changes.
pub(crate) fn keep_fresh(
    peer: NodeId,
    directory: Directory,
    mtu: Option<usize>,
    inbox: Inbox,
) -> Result<(), NodeError> {
    threads::spawn("addresses", Priority::Normal, move || {
        let (mut known, mut complained_of) = (None, None);
        loop {
            let name = directory.frames(peer);
            match Route::to(&name, mtu) {
                Ok(route) => {
                    if known.replace(route) != Some(route) {
                        inbox.post(Input::Route(peer, route));
                    }
                    let looked_up = Instant::now();
                    while looked_up.elapsed() < REFRESH_EVERY && directory.frames(peer) == name {
                        thread::sleep(RETRY_EVERY);
                    }
                }
                // A name that stops resolving keeps its last route: the peer is most likely still there.
                Err(error) => {
                    if complained_of.as_ref() != Some(&name) {
                        tracing::warn!("cannot reach {name} yet; still trying: {error}");
                        complained_of = Some(name);
                    }
                    thread::sleep(RETRY_EVERY);
                }
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_fit_the_operators_mtu_or_else_the_routes() {
        let bytes = |name: &str, mtu| Route::to(&name.parse().unwrap(), mtu).unwrap().datagram_bytes;
        assert_eq!(bytes("127.0.0.1:9", Some(9_000)), 8_940);
        assert_eq!(bytes("[::1]:9", Some(9_000)), 8_920);
        assert!((1_441..=MAX_DATAGRAM).contains(&bytes("127.0.0.1:9", None)));
    }
}
