//! Calls over TCP between nodes, the arbiter and operators.
//!
//! Every stream that is not a gateway's is made here, so that what is true of one is true of all: it is mutual
//! TLS; it opens with a greeting that names the versions and the service; a message is `length u32 | tagged`
//! and has a size limit; and every call has a deadline that a slow drip of bytes cannot stretch. All of it
//! blocks, and none of it belongs on the slot path. Every port, the gateways' too, begins with a [`HandshakeQueue`].

mod boot_clock;
mod connection;
mod error;
pub mod greeting;
mod guests;
mod handshake_queue;
pub mod host;
#[cfg(feature = "http")]
pub mod http;
mod link;
pub mod metrics;
pub mod names;
mod quota;
mod readers;
mod server;
mod timed_stream;
pub mod udp;
pub mod versions;
mod waiting_room;
mod wakeup;

use std::time::Duration;

pub use boot_clock::{since_boot, time_asleep, unslewed};
pub use connection::Connection;
pub use error::NetError;
pub use greeting::{Mismatch, Service};
pub use handshake_queue::{HandshakeQueue, HandshakeQueueLimits, descriptor_limit};
pub use link::{Destination, Link, first_answer};
pub use quota::{RolePermit, RoleQuotas};
pub use server::Server;
pub use timed_stream::TimedStream;
pub use wakeup::Wakeup;

/// What the two ends of a stream agree on, and how much each puts up with from the other.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Streams that are meant for another service are turned away.
    pub service: Service,
    /// The longest message, either way.
    pub message_bytes: usize,
    /// The longest that a call may take. For a server: the longest that one message may take to pass.
    pub timeout: Duration,
}

impl Terms {
    /// How a reader of the feed calls a node. A message holds the changes of the largest entry.
    pub const FEED: Self =
        Self { service: Service::Feed, message_bytes: 64 << 20, timeout: Duration::from_secs(2) };

    /// The longest request that a server takes in. Some services give much for a few bytes, and their callers, who
    /// may only read, must not be able to fill a node's memory with a message on every connection.
    fn request_bytes(self) -> usize {
        match self.service {
            Service::Transfer | Service::Feed => 4 << 10,
            Service::Arbiter | Service::Admin | Service::Load => self.message_bytes,
        }
    }
}
