//! Failure detection and reconfiguration: when an epoch ends, and who is in the next.

pub(crate) mod arbiter_client;
pub(crate) mod failure_detector;
pub(crate) mod peers;
pub mod plan;
pub mod trim;
