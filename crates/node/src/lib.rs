//! The process around the protocol: threads, sockets, disks and metrics.
//!
//! This crate makes no decisions, because the simulator could not test them. One thread, the core, owns the
//! [`protocol::Node`] and the UDP socket. Everything that can block has other threads, which take work from
//! bounded queues and put the results in the core's inbox:
//!
//! ```text
//!   gateways <-> doors <------+           +--> disk-log, disk-bulk <-> data folder
//!                             v           v
//!   peers' frames <-- UDP --> core (driver) <--> transfer <-> the shard's other copies
//!                             ^           ^
//!   admin, monitor <----------+           +--> arbiter-call <-> arbiter
//! ```

mod addresses;
pub mod admin;
mod calls;
mod clock;
mod datagrams;
mod directory;
mod disk;
mod doorbell;
mod driver;
mod error;
mod feed;
mod inbox;
mod keys;
mod machine;
mod monitor;
mod ports;
mod start;
mod threads;

pub use calls::{PEER_TERMS, PeerCall, PeerReply};
pub use error::NodeError;
pub use start::run;
