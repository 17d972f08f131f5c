//! Where gateways enter a node.
//!
//! Thousands of sockets cost more than everything else that a node does, so they get threads of their own.
//! These read requests, refuse what the lane has no room for, and pass the rest to the node's core in batches.
//! The core holds the other end, [`Doors`], and never waits for a socket or a lock.
//!
//! ```text
//! acceptor --> keeper (one for each thread) == handoff ==> Doors (the core's thread)
//!                |  stream: socket and TLS   <== handoff ==
//!                |  connection: the messages, with no I/O
//!                |  path: the shortcut by datagram
//! ```
//!
//! One request: a `keeper` reads it, and its `connection` checks that it is allowed and valid, and takes its cost from the
//! shard's `room`. It crosses the `handoff` with one of the `tickets`. The answer comes back the same way, frees that room, and
//! waits in the `gathering` for the rest of its batch. Meanwhile the core's end sets each room's ration (`rationer`)
//! and the gateways' `turns`.

mod acceptor;
mod config;
mod connection;
mod doors;
mod gathering;
mod handoff;
mod keeper;
mod lane;
mod path;
mod rationer;
mod room;
mod seats;
mod stream;
mod tickets;
mod turns;

pub use config::{DoorConfig, Limits};
pub use doors::{Doors, open, open_with_limits};
pub use lane::DoorStats;
pub use turns::Turns;
