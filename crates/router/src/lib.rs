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
//! gateways <--streams-->  +----------+ --requests--> queue --> the protocol
//!          <-datagrams->  | Sessions | <--answers--- queue <--
//!                         +----------+ <-- quotas, send windows, heartbeat -- Controller
//! ```
//!
//! A request's `connection` checks that it is allowed and valid, and charges its cost to its shard's `in_flight_limit`.
//! It goes to the core with one of the `tickets`, which says where the answer belongs. The answer frees that cost, and
//! waits in the `response_batch` for the others of its message.
//!
//! On the core thread, a [`Forwarder`] sends each admitted request to a replica of its shard, and sends it again if that
//! replica fails. A [`Process`] joins it to the node's own replica, if there is one.

mod config;
mod connection;
mod connection_limits;
mod connection_table;
mod controller;
mod forwarding;
mod holder;
mod id_share;
mod in_flight_limit;
pub mod io;
mod members;
mod path;
mod process;
mod quota_controller;
mod response_batch;
mod send_window;
mod sessions;
mod shard_costs;
mod shared;
mod tickets;

pub use config::{ConnectionLimits, RouterConfig};
pub use connection::Goodbye;
pub use connection_limits::{Admitted, Caller, Permissions};
pub use controller::Controller;
pub use forwarding::{Forwarder, ForwarderConfig, ForwarderCounters, ForwarderStatus};
pub use members::Aftermath;
pub use path::Path;
pub use process::Process;
pub use send_window::SendWindows;
pub use sessions::Sessions;
pub use shared::{RouterStats, Shared};
pub use tickets::{MAX_CONNECTIONS_PER_THREAD, MAX_IO_THREADS, io_thread_of, shard_of};
