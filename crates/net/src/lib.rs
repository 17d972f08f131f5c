//! Calls over TCP between nodes, the arbiter and operators.
//!
//! Every stream that is not a gateway's is made here, so that what is true of one is true of all: it opens
//! with a greeting that names the version, the cluster and the service; a message is `length u32 | postcard`
//! and has a size limit; and every call has a deadline that a slow drip of bytes cannot stretch. All of it
//! blocks, and none of it belongs on the slot path.

mod connection;
mod error;
pub mod greeting;
mod link;
mod server;

use std::time::Duration;

pub use connection::Connection;
pub use error::NetError;
pub use greeting::{Caller, Service};
pub use link::Link;
pub use server::serve;
use wire::ClusterId;

/// What the two ends of a stream agree on, and how much each puts up with from the other.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Streams of other clusters are turned away.
    pub cluster: ClusterId,
    /// So are streams that are meant for another service.
    pub service: Service,
    /// The longest message, either way.
    pub message_bytes: usize,
    /// The longest that a call may take. For a server: the longest that one message may take to pass.
    pub timeout: Duration,
}
