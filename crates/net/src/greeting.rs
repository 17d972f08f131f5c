//! The first bytes on a stream: `magic | version u16 | cluster u64 | service u8 | caller u8`.
//!
//! Both ends send them without waiting for the other, so that when they do not match, each can say what was
//! wrong.

use std::fmt;

use wire::{ClusterId, Grid, Malformed, NodeId, Reader};

use crate::{NetError, Terms};

pub(crate) const BYTES: usize = 16;
const MAGIC: [u8; 4] = *b"CWNT";
const VERSION: u16 = 1;
const NO_NODE: u8 = u8::MAX;

/// What a port is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// The built-in arbiter.
    Arbiter = 1,
    /// Nodes that copy checkpoints and slots from each other.
    Transfer = 2,
    /// A node's status, faults and recovery.
    Admin = 3,
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Arbiter => "arbiter",
            Self::Transfer => "transfer",
            Self::Admin => "admin",
        })
    }
}

/// Who opened a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// This node. Its number is below `Grid::MAX_NODES`, but may be outside the server's grid.
    Node(NodeId),
    /// Someone who does not speak as any one node, such as an operator.
    Other,
}

/// The greeting that `caller` sends.
pub fn encode(terms: &Terms, caller: Caller) -> Vec<u8> {
    let caller = match caller {
        Caller::Node(node) => node.0,
        Caller::Other => NO_NODE,
    };
    let (version, cluster) = (VERSION.to_le_bytes(), terms.cluster.0.to_le_bytes());
    [&MAGIC[..], &version, &cluster, &[terms.service as u8, caller]].concat()
}

/// Who sent this greeting, if it fits `terms`.
pub fn check(terms: &Terms, bytes: &[u8; BYTES]) -> Result<Caller, NetError> {
    let stranger = |_: Malformed| NetError::Stranger;
    let mut reader = Reader::new(bytes);
    if reader.array() != Ok(MAGIC) {
        return Err(NetError::Stranger);
    }
    let version = reader.u16().map_err(stranger)?;
    if version != VERSION {
        return Err(NetError::OtherVersion(version));
    }
    let cluster = ClusterId(reader.u64().map_err(stranger)?);
    if cluster != terms.cluster {
        return Err(NetError::OtherCluster(cluster));
    }
    let [service, caller] = reader.array().map_err(stranger)?;
    if service != terms.service as u8 {
        let known = [Service::Arbiter, Service::Transfer, Service::Admin];
        let meant = known.into_iter().find(|&known| known as u8 == service);
        return Err(meant.map_or(NetError::Stranger, NetError::OtherService));
    }
    match caller {
        NO_NODE => Ok(Caller::Other),
        node if usize::from(node) < Grid::MAX_NODES => Ok(Caller::Node(NodeId(node))),
        _ => Err(NetError::Stranger),
    }
}
