//! Failure detection and reconfiguration: when an epoch ends, and who is in the next.

pub(crate) mod liaison;
pub(crate) mod peers;
pub mod plan;
pub mod trim;
pub(crate) mod watch;
