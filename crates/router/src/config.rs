//! What a router is told when it opens.

use std::time::Duration;

use net::{HandshakeQueueLimits, descriptor_limit};
use types::{ClusterId, Grid, NodeId};

use crate::SendWindows;

/// Whose router it is, and how large.
#[derive(Clone, Copy, Debug)]
pub struct RouterConfig {
    /// Gateways of any other cluster are turned away.
    pub cluster: ClusterId,
    /// Gives the node its name.
    pub grid: Grid,
    /// The node.
    pub me: NodeId,
    /// How many threads share the connections, from 1 to 64.
    pub threads: usize,
    /// The most that the unanswered requests for any one shard may [cost](types::Request::cost), over all connections.
    pub in_flight_limit: usize,
    /// The length of a slot.
    pub slot: Duration,
    /// How gateways are paced.
    pub send_windows: SendWindows,
}

/// What gateways may cost the node.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most connections at one time. One certificate may have three quarters of them.
    pub connections: usize,
    /// What callers may cost until their handshakes are over.
    pub handshake_queue: HandshakeQueueLimits,
    /// How long a connection then has to say hello.
    pub hello: Duration,
    /// How long a connection may go without reading any of the answers that wait for it.
    pub reading: Duration,
}

impl Default for Limits {
    /// Leaves an eighth of the process's descriptors alone: a node that cannot open its own files stops.
    fn default() -> Self {
        let descriptors = descriptor_limit();
        Self {
            connections: (descriptors / 4 * 3).min(16_384),
            handshake_queue: HandshakeQueueLimits {
                places: (descriptors / 8).min(4_096),
                patience: Duration::from_secs(5),
            },
            hello: Duration::from_secs(5),
            reading: Duration::from_secs(10),
        }
    }
}
