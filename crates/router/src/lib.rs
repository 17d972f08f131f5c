//! The router: it holds gateways' sessions, admits their requests fairly, and returns their answers.
//!
//! This crate makes the decisions. It has no socket, thread or clock: the caller passes the time, and supplies streams,
//! datagrams and queues through the traits in [`io`].
//!
//! Thousands of connections cost more than everything else that a node does, so the router is divided into values that
//! can run on different threads, and that share only the counters in [`Shared`]:
//!
//! ```text
//!                      one for each I/O thread               on the core thread
//! gateways <--streams-->  +----------+ --parcels---> queue --> the protocol
//!          <-datagrams->  | Sessions | <--verdicts-- queue <--
//!                         +----------+ <-- quotas, send windows, heartbeat -- Controller
//! ```
//!
//! A request's `admission` checks that it is allowed and valid, and charges its cost to its shard's `in_flight_limit`.
//! The `packer` adds it to that shard's `parcel`, and remembers where the answer belongs. The answer frees that cost, and
//! waits in the `response_batch` for the others of its message.
//!
//! On the core thread, a [`Forwarder`] sends each parcel to a replica of its shard, and sends it again if that
//! replica fails. A [`Process`] joins it to the node's own replica, if there is one.

mod admission;
mod by_shard;
mod config;
mod connection;
mod connection_limits;
mod connection_table;
mod controller;
mod courier;
mod forwarding;
mod holder;
mod id_share;
mod in_flight_limit;
pub mod io;
mod members;
mod neighbours;
mod packer;
mod parcel;
mod path;
mod process;
mod quota_controller;
mod response_batch;
mod send_window;
mod sessions;
mod shared;

pub use config::{ConnectionLimits, RouterConfig};
pub use connection::Goodbye;
pub use connection_limits::{Admitted, Caller, Permissions};
pub use controller::Controller;
pub use forwarding::{Forwarder, ForwarderConfig, ForwarderCounters, ForwarderStatus};
pub use members::Aftermath;
pub use neighbours::{Neighbours, Takers};
pub use packer::{MAX_CONNECTIONS_PER_THREAD, MAX_IO_THREADS, io_thread_of};
pub use parcel::{Bundle, Parcel, Verdict};
pub use path::Path;
pub use process::{Driver, Input, Process};
pub use send_window::SendWindows;
pub use sessions::Sessions;
pub use shared::{RouterStats, Shared};
