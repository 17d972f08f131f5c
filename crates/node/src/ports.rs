//! A node's five ports. All are opened before any is served, so a node that cannot have one does nothing.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use config::{Address, NodeConfig};

use crate::NodeError;

/// After a failover every gateway of the lost node connects at once.
const BACKLOG: i32 = 4_096;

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
            gateways: open("gateways", &node.gateways, listen)?,
            transfer: open("transfer", &node.transfer, listen)?,
            admin: open("admin", &node.admin, listen)?,
            metrics: open("metrics", &node.metrics, listen)?,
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

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}
