//! What a router is told when it opens.

use std::time::Duration;

use types::{ClusterId, Grid, NodeId};

use crate::SendWindows;

/// Whose router it is, and how large.
#[derive(Clone, Copy, Debug)]
pub struct RouterConfig {
    /// Gateways of any other cluster are turned away.
    pub cluster: ClusterId,
    /// Gives the process its name.
    pub grid: Grid,
    /// The node.
    pub me: NodeId,
    /// How many [`Sessions`](crate::Sessions) share the connections, and so the most threads that serve them: from 1 to [`MAX_IO_THREADS`](crate::MAX_IO_THREADS).
    pub threads: usize,
    /// The most that the unanswered requests for any one shard may [cost](types::Request::cost), over all connections.
    pub in_flight_limit: usize,
    /// The length of a slot.
    pub slot: Duration,
    /// How long the shards keep a request's ID at least.
    pub retry_window: Duration,
    /// How gateways are paced.
    pub send_windows: SendWindows,
}

/// What gateways' connections may cost the router.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// The most connections at one time. One holder may have three quarters of them.
    pub connections: usize,
    /// How long a new connection has to say hello.
    pub hello: Duration,
    /// How long a connection may go without reading any of the answers that wait for it.
    pub reading: Duration,
    /// The memory for all connections' unread answers and unfinished messages.
    pub buffer_bytes: usize,
}

impl Default for ConnectionLimits {
    fn default() -> Self {
        Self {
            connections: 16_384,
            hello: Duration::from_secs(5),
            reading: Duration::from_secs(10),
            buffer_bytes: 256 << 20,
        }
    }
}
