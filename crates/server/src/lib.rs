//! The process around the protocol: threads, sockets, disks and metrics.
//!
//! One thread, the core, owns the [`router::Process`] and the UDP socket. Everything that can block has other
//! threads, which take work from bounded queues and put the results in the core's inbox:
//!
//! ```text
//!   gateways <-> I/O threads <--+           +--> disk-log, disk-bulk <-> each member's folder
//!                               v           v
//!   peers' frames <-- UDP --> core thread (driver) <--> transfer <-> other members, backups
//!                                ^    |      ^
//!   admin, feed, cluster-file, --+    |      +--> arbiter-call <-> arbiter
//!   addresses, frame-keys             +--> latest report --> monitor
//! ```
//!
//! The simulator does not run this crate, so no promise about the ledger may rest on a decision made here. It
//! decides only who may call what (`calls`, `admin`), and when to renew a key or an address (`keys`, `addresses`).
//! To the protocol, a mistake in the second is one more lost datagram.

mod addresses;
pub mod admin;
mod backups;
mod calls;
mod clock;
mod datagrams;
mod directory;
mod disk;
mod driver;
mod error;
mod events;
mod feed;
pub mod gateways;
mod inbox;
mod keys;
mod ledger_thread;
mod machine;
mod members;
mod monitor;
mod open_calls;
mod pool;
mod ports;
mod start;
mod threads;
mod versions;

pub use backups::Restorable;
pub use calls::{PEER_TERMS, PeerCall, PeerReply};
pub use error::NodeError;
pub use start::run;
pub use versions::{check_version, watch_version};
