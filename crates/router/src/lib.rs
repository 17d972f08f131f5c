//! Where gateways enter a node.
//!
//! Thousands of sockets cost more than everything else that a node does, so they get threads of their own.
//! These read requests, refuse what the sequencer has no room for, and pass the rest to the node's core in batches.
//! The core holds the other end, [`RouterHandle`], and never waits for a socket or a lock.
//!
//! ```text
//! acceptor --> I/O thread (one for each thread) == handoff ==> Routers (the core's thread)
//!                |  stream: socket and TLS   <== handoff ==
//!                |  connection: the messages, with no I/O
//!                |  path: the datagram transport by datagram
//! ```
//!
//! One request: a `io_thread` reads it, and its `connection` checks that it is allowed and valid, and takes its cost from the
//! shard's `in_flight_limit`. It crosses the `handoff` with one of the `tickets`. The answer comes back the same way, frees that room, and
//! waits in the `response_batch` for the rest of its batch. Meanwhile the core's end sets each room's quota (`quota_controller`)
//! and the gateways' `send_window`.

mod acceptor;
mod config;
mod connection;
mod connection_table;
mod core_handle;
mod handoff;
mod in_flight_limit;
mod io_thread;
mod path;
mod quota_controller;
mod response_batch;
mod send_window;
mod shared;
mod stream;
mod tickets;

pub use config::{Limits, RouterConfig};
pub use core_handle::{RouterHandle, open, open_with_limits};
pub use send_window::SendWindows;
pub use shared::RouterStats;
