//! A node's five ports. All are opened before any is served, so a node that cannot have one does nothing.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use config::{Address, NodeConfig};

use crate::NodeError;

pub(crate) struct Ports {
    pub(crate) frames: UdpSocket,
    pub(crate) gateways: TcpListener,
    pub(crate) transfer: TcpListener,
    pub(crate) admin: TcpListener,
    pub(crate) metrics: TcpListener,
}

impl Ports {
    pub(crate) fn open(node: &NodeConfig) -> Result<Self, NodeError> {
        Ok(Self {
            frames: open("frames", &node.frames, UdpSocket::bind)?,
            gateways: open("gateways", &node.gateways, TcpListener::bind)?,
            transfer: open("transfer", &node.transfer, TcpListener::bind)?,
            admin: open("admin", &node.admin, TcpListener::bind)?,
            metrics: open("metrics", &node.metrics, TcpListener::bind)?,
        })
    }
}

fn open<S>(
    key: &'static str,
    address: &Address,
    bind: fn(SocketAddr) -> io::Result<S>,
) -> Result<S, NodeError> {
    address.listen_on().and_then(bind).map_err(|cause| NodeError::Listen {
        key,
        address: address.clone(),
        cause,
    })
}
